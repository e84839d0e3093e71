//! Tests of a holder's files. The fixture plays the leader for a version with the single file `a`,
//! and checks every block as a receiver does, against roots computed directly from the content.

mod absences;
mod copies;
mod damage;
mod fragments;
mod orphans;
mod preserved;
mod publication;
mod publication_model;
mod requests;
mod surplus;
mod watches;

use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::{
    Extent, FileRecord, GROUP_BYTES, ManifestBuilder, NamedPattern, Placement, RangeSet,
    SegmentRecord, VersionId, VersionInfo, cut_parts,
};
use cep_messages::publication::{PartSummary, PublicationId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Anchors, Block, MAX_LEVEL, Row, Tree, get_leaves};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::BlockSource;

const VERSION: VersionId = VersionId(7);
const FILE_BYTES: u64 = 40 * GROUP_BYTES + 123;

/// The catalog's view of the sealed version.
struct Sealed {
    version: VersionInfo,
    files: Vec<FileRecord>,
    segments: Vec<SegmentRecord>,
}

impl Sealed {
    /// Seals `content` as if nodes had published `parts`.
    fn new(content: &[u8], parts: &[Extent]) -> Self {
        let length = content.len() as u64;
        let segments = cut_parts(length, parts).unwrap().into_iter().map(|cut| {
            let offsets = cut.extent.expand(0..length);
            let row = Row::from_bytes(&offsets, &select_bytes(content, &offsets));
            (cut.extent, row.fold_to(MAX_LEVEL).hashes()[0])
        });
        let mut builder = ManifestBuilder::new();
        builder.add_file("a", length, segments).unwrap();
        let manifest = builder.finish();
        let get_record = |id| manifest.get_segment_record(id, &Placement::default());
        Self {
            version: manifest.get_version_info(VERSION, "ocean@v1".parse().unwrap()),
            files: vec![manifest.get_file_record(0)],
            segments: (0..manifest.segment_count()).map(get_record).collect(),
        }
    }

    fn get_records(&self) -> SealedRecords<'_> {
        SealedRecords {
            version: &self.version,
            files: &self.files,
            segments: &self.segments,
        }
    }
}

struct Fixture {
    store: Arc<HolderStore>,
    writer: HolderWriter,
    content: Vec<u8>,
    /// A copy of `content`.
    path: PathBuf,
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut content = vec![0; FILE_BYTES as usize];
        StdRng::seed_from_u64(1).fill_bytes(&mut content);
        fs::write(directory.path().join("a"), &content).unwrap();
        Self::open(directory, content)
    }

    /// Returns a node that serves the whole file as one segment.
    fn create_sealed() -> (Self, Sealed) {
        let mut fixture = Self::new();
        fixture.publish(&fixture.describe_source(&[])).unwrap();
        let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
        fixture.writer.bind_parts(&sealed.get_records()).unwrap();
        (fixture, sealed)
    }

    fn open(directory: TempDir, content: Vec<u8>) -> Self {
        let node_directory = NodeDirectory::new(directory.path().join("node"));
        let mut store = HolderStore::open(node_directory, NonZeroUsize::MIN).unwrap();
        // The temporary directory may be on tmpfs.
        store.trust_volatile_storage();
        let store = Arc::new(store);
        let (writer, path) = (HolderWriter::new(store.clone()), directory.path().join("a"));
        Self {
            store,
            writer,
            content,
            path,
            directory,
        }
    }

    fn restart(self) -> Self {
        drop((self.store, self.writer));
        Self::open(self.directory, self.content)
    }

    /// Describes the ranges `patterns` of the file, or all of it.
    fn describe_source(&self, patterns: &[&str]) -> PublicationSource {
        let parse = |text: &&str| NamedPattern {
            file: None,
            pattern: text.parse().unwrap(),
        };
        let selection = (!patterns.is_empty()).then(|| patterns.iter().map(parse).collect());
        PublicationSource {
            path: self.path.clone(),
            selection,
            ..Default::default()
        }
    }

    fn stage(&self, source: &PublicationSource) -> Result<StagedPublication, HolderError> {
        let directory = &self.store.directory;
        StagedPublication::create(
            directory,
            PublicationId(rand::random()),
            source.scan(directory)?,
        )
    }

    fn publish(&mut self, source: &PublicationSource) -> Result<(), HolderError> {
        let staged = self.stage(source)?;
        self.writer.adopt_publication(VERSION, staged.id)
    }

    fn list_parts(&mut self) -> Result<Vec<PartSummary>, HolderError> {
        let page = self.writer.list_parts(VERSION, 0)?.check_files()?;
        Ok(page.parts.into_parts().map(Result::unwrap).collect())
    }

    fn get_version_path(&self, name: &str) -> PathBuf {
        self.store
            .directory
            .get_version_directory(VERSION)
            .join(name)
    }

    /// Returns the node's answer to a pull of `leaves` of the first segment.
    fn get_outcome(&self, leaves: Range<u64>) -> BlockOutcome {
        let request = BlockRequest {
            segment: 0,
            leaves: leaves.into(),
            anchors: Anchors::root(),
        };
        self.store.read_block(VERSION, &request, &mut Vec::new())
    }

    /// Pulls `leaves` of `segment`, and returns the verified offsets. Reports a failed proof.
    fn pull_block(&self, segment: &SegmentRecord, leaves: RangeSet) -> Option<RangeSet> {
        let request = BlockRequest {
            segment: segment.id,
            leaves,
            anchors: Anchors::root(),
        };
        let mut payload = Vec::new();
        let outcome = self.store.read_block(VERSION, &request, &mut payload);
        let served = outcome.get_served(&request);
        if served.is_empty() {
            return Some(RangeSet::new());
        }
        let tree = Tree::new(&segment.extent);
        let block = Block::new(tree, &request.leaves, &request.anchors, served).unwrap();
        if block.verify(&segment.root, &payload, |_| None).is_err() {
            self.store.check_block(VERSION, &request);
            return None;
        }
        assert!(payload.starts_with(&select_bytes(&self.content, block.offsets())));
        Some(block.offsets().clone())
    }

    /// Pulls the whole file in unaligned blocks, each at most twice, and returns what is missing.
    fn find_missing_bytes(&self, sealed: &Sealed) -> Vec<Range<u64>> {
        let mut missing = RangeSet::from(0..FILE_BYTES);
        for segment in &sealed.segments {
            let leaves = get_leaves(&segment.extent.expand(0..FILE_BYTES));
            for start in (0..leaves.bounds().unwrap().end).step_by(101) {
                let pull = || self.pull_block(segment, leaves.clip(start..start + 101));
                missing =
                    missing.subtract(&pull().or_else(pull).expect("a check stops the failure"));
            }
        }
        missing.ranges().to_vec()
    }
}

impl HolderWriter {
    /// Adds a replica to a version without a parent, as the node does for a publisher without a marker.
    fn add_replica(
        &mut self,
        publication: PublicationId,
        records: &SealedRecords,
        fetch_block: &mut FetchBlock,
    ) -> Result<RangeSet, HolderError> {
        self.check_staged_files(publication, records)?;
        let layer = (
            SealedRecords { ..*records },
            Box::new(fetch_block) as Box<FetchBlock>,
        );
        self.stage_replica(publication, std::iter::once(layer), &[].into())?;
        Ok(self.settle_replica(publication)?.remove(0).1)
    }
}

fn select_bytes(content: &[u8], offsets: &RangeSet) -> Vec<u8> {
    offsets
        .iter()
        .flat_map(|run| &content[run.start as usize..run.end as usize])
        .copied()
        .collect()
}

fn parse_extent(pattern: &str) -> Extent {
    Extent::from_patterns([pattern.parse::<cep_layout::Pattern>().unwrap()]).unwrap()
}

fn flip_byte(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
}

fn get_groups(groups: Range<u64>) -> Vec<Range<u64>> {
    vec![groups.start * GROUP_BYTES..FILE_BYTES.min(groups.end * GROUP_BYTES); 1]
}

#[track_caller]
fn assert_error<T>(result: Result<T, HolderError>, fragment: &str) {
    let message = result.err().expect("an error").to_string();
    assert!(message.contains(fragment), "{message}");
}
