//! A version in memory, a holder that serves it, and helpers that drive a worker store.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::{
    Extent, FileRecord, Hash, RangeSet, RequestId, RequestLayout, SegmentId, SegmentRecord,
    Selection, SelectionItem, VersionId, VersionInfo,
};
use cep_messages::pull::{BlockOutcome, BlockRequest};
use cep_proof::{Anchors, Block, Node, Row, Tree, TreeSource};
use cep_store::BlockSource;
use cep_store::worker::{
    OutputForm, OutputLock, StoreError, StoredRequest, WorkerStore, WriteError,
};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub const VERSION_ID: VersionId = VersionId(7);

pub struct Version {
    files: Vec<FileRecord>,
    contents: Vec<Vec<u8>>,
    segments: Vec<SegmentRecord>,
}

impl Version {
    /// Generates files with the given sorted names, each the union of its segments' offsets.
    pub fn generate(seed: u64, files: &[(&str, Vec<RangeSet>)]) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self::from_files(files.iter().map(|(name, extents)| {
            let mut content = vec![0; extents.iter().map(RangeSet::count).sum::<u64>() as usize];
            random.fill_bytes(&mut content);
            (*name, content, extents.clone())
        }))
    }

    /// Returns the version of the given sorted names, contents and offsets of segments.
    pub fn from_files<'a>(files: impl Iterator<Item = (&'a str, Vec<u8>, Vec<RangeSet>)>) -> Self {
        let (mut records, mut contents, mut segments) = (Vec::new(), Vec::new(), Vec::new());
        for (file, (name, content, extents)) in (0..).zip(files) {
            let length = content.len() as u64;
            for offsets in &extents {
                let extent = Extent::from(offsets);
                let leaves = Row::from_bytes(offsets, &gather_bytes(&content, offsets));
                let id = segments.len() as SegmentId;
                segments.push(SegmentRecord {
                    id,
                    file,
                    root: leaves.fold_to(Tree::new(&extent).get_root().level).hashes()[0],
                    extent,
                    first_cell: id,
                    holders: Vec::new(),
                });
            }
            let name = name.to_owned();
            records.push(FileRecord {
                id: file,
                name,
                length,
            });
            contents.push(content);
        }
        Self {
            files: records,
            contents,
            segments,
        }
    }

    /// Generates one file of 200,000 bytes in two unaligned segments.
    pub fn generate_file(seed: u64) -> Self {
        Self::generate(
            seed,
            &[("a", vec![(0..90_001).into(), (90_001..200_000).into()])],
        )
    }

    pub fn get_content(&self, file: usize) -> &[u8] {
        &self.contents[file]
    }

    /// Returns the layout that selects `offsets` of every file, or all their bytes.
    pub fn select(&self, offsets: Option<&RangeSet>) -> Arc<RequestLayout> {
        let file_count = self.files.len() as u32;
        let info = VersionInfo {
            lineage: Default::default(),
            id: VERSION_ID,
            name: "ocean@v1".parse().unwrap(),
            digest: blake3::hash(&cep_messages::encode(&(&self.files, &self.segments))).into(),
            cell_shift: 30,
            file_count,
            byte_count: self.files.iter().map(|file| file.length).sum(),
        };
        let item = SelectionItem::new(0..file_count, offsets.map(Extent::from));
        let selection = Selection::new([item]).unwrap();
        let layout = RequestLayout::new(info, selection, self.files.clone(), self.segments.clone());
        Arc::new(layout.unwrap())
    }
}

struct Content<'a>(&'a [u8]);

impl TreeSource for Content<'_> {
    type Error = Infallible;

    fn get_stored_hash(&mut self, _: Node) -> Result<Option<Hash>, Infallible> {
        Ok(None)
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> Result<(), Infallible> {
        output.extend(gather_bytes(self.0, offsets));
        Ok(())
    }
}

impl BlockSource for Version {
    fn read_block(
        &self,
        _: VersionId,
        block: &BlockRequest,
        payload: &mut Vec<u8>,
    ) -> BlockOutcome {
        let segment = &self.segments[block.segment as usize];
        let tree = Tree::new(&segment.extent);
        let block = Block::new(tree, &block.leaves, &block.anchors, &block.leaves).unwrap();
        let Ok(()) = block.encode(
            &mut Content(self.get_content(segment.file as usize)),
            payload,
        );
        BlockOutcome::Complete
    }

    fn check_block(&self, _: VersionId, _: &BlockRequest) {}
}

pub fn gather_bytes(content: &[u8], offsets: &RangeSet) -> Vec<u8> {
    let runs = offsets
        .iter()
        .map(|run| &content[run.start as usize..run.end as usize]);
    runs.collect::<Vec<_>>().concat()
}

pub fn stride_offsets(offset: u64, length: u64, stride: u64, end: u64) -> RangeSet {
    let starts = (offset..end).step_by(stride as usize);
    starts.map(|start| start..end.min(start + length)).collect()
}

/// Pulls `leaves` as the transfer does, and returns the requested bytes that arrived.
pub fn pull_block(
    store: &WorkerStore,
    source: &dyn BlockSource,
    segment: SegmentId,
    leaves: RangeSet,
) -> Result<u64, WriteError> {
    let anchors = store.select_anchors(segment, &leaves);
    let request = BlockRequest {
        segment,
        leaves,
        anchors,
    };
    let mut payload = Vec::new();
    let outcome = source.read_block(VERSION_ID, &request, &mut payload);
    let result = store.write_block(&request, outcome.get_served(&request), &payload);
    result.inspect_err(|_| source.check_block(VERSION_ID, &request))
}

/// Returns the members of `leaves` that `store` serves.
pub fn get_held_leaves(store: &WorkerStore, segment: SegmentId, leaves: &RangeSet) -> RangeSet {
    let request = BlockRequest {
        segment,
        leaves: leaves.clone(),
        anchors: Anchors::root(),
    };
    let outcome = store.read_block(store.layout().version().id, &request, &mut Vec::new());
    outcome.get_served(&request).clone()
}

pub fn get_missing_leaves(store: &WorkerStore, segment: SegmentId) -> RangeSet {
    let selected = store.layout().get_selected_leaves(segment, 0..u64::MAX);
    selected.subtract(&get_held_leaves(store, segment, &selected))
}

/// Pulls the missing leaves of `segment` in blocks of 100, and returns the requested bytes.
pub fn pull_segment(store: &WorkerStore, source: &dyn BlockSource, segment: SegmentId) -> u64 {
    let missing = get_missing_leaves(store, segment);
    let starts = missing.bounds().unwrap_or_default().step_by(100);
    let blocks = starts.map(|start| missing.clip(start..start + 100));
    blocks
        .map(|leaves| pull_block(store, source, segment, leaves).unwrap())
        .sum()
}

pub fn pull_missing(store: &WorkerStore, source: &dyn BlockSource) -> u64 {
    let segments = store.layout().segments().iter();
    segments
        .map(|segment| pull_segment(store, source, segment.id))
        .sum()
}

/// Verifies the blocks of earlier runs, and returns their intact requested bytes.
pub fn resume(store: &WorkerStore) -> u64 {
    let mut unreported = store.get_unverified_leaves();
    let mut resumed_bytes = 0;
    while let Some(step) = store.verify_next().unwrap() {
        let (_, leaves) = unreported
            .iter_mut()
            .find(|(id, _)| *id == step.segment)
            .unwrap();
        for reported in [&step.intact, &step.damaged] {
            assert_eq!(reported.subtract(leaves), RangeSet::new());
            *leaves = leaves.subtract(reported);
        }
        resumed_bytes += step.requested_bytes;
    }
    assert!(unreported.iter().all(|(_, leaves)| leaves.is_empty()));
    resumed_bytes
}

/// An output path in a temporary directory.
pub struct Output {
    pub directory: tempfile::TempDir,
    pub path: PathBuf,
    pub form: OutputForm,
}

impl Output {
    pub fn new(form: OutputForm) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("out");
        Self {
            directory,
            path,
            form,
        }
    }

    pub fn get_state_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("out.cep").join(name)
    }

    pub fn try_open(
        &self,
        layout: &Arc<RequestLayout>,
        overwrite: bool,
    ) -> Result<WorkerStore, StoreError> {
        self.open_locked(layout, OutputLock::acquire(&self.path, overwrite)?)
    }

    pub fn try_open_with_index(
        &self,
        layout: &Arc<RequestLayout>,
    ) -> Result<WorkerStore, StoreError> {
        self.open_locked(
            layout,
            OutputLock::acquire(&self.path, false)?.with_index(true),
        )
    }

    pub fn open_locked(
        &self,
        layout: &Arc<RequestLayout>,
        lock: OutputLock,
    ) -> Result<WorkerStore, StoreError> {
        let request = StoredRequest {
            id: RequestId(rand::random()),
            owner: "reader".to_owned(),
            key: Hash::default(),
            form: self.form.clone(),
            layout: layout.clone(),
        };
        WorkerStore::open(lock, request)
    }

    pub fn open(&self, layout: &Arc<RequestLayout>) -> WorkerStore {
        self.try_open(layout, false).unwrap()
    }

    pub fn read(&self) -> Vec<u8> {
        std::fs::read(&self.path).unwrap()
    }
}

/// Resumes, fetches the rest and finishes. Returns the resumed and the received bytes.
pub fn complete(store: &WorkerStore, source: &dyn BlockSource) -> (u64, u64) {
    let byte_counts = (resume(store), pull_missing(store, source));
    store.finish().unwrap();
    byte_counts
}

pub fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(path).unwrap();
    edit(&mut bytes);
    std::fs::write(path, bytes).unwrap();
}
