//! Pinned copies: segments that a node has pulled from other holders into its data directory.
//!
//! They form a binding like any other. Its file `N.data` has the bytes of its segments without gaps,
//! so strided segments and small files take only their own size.
//!
//! The bytes and the trees are written to `pinning.{data,trees}` and synced. Both are then renamed,
//! and their directory is synced. The index is the commit point, and the catalog entry follows it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cep_layout::{NodeId, RangeSet, SegmentRecord};
use cep_proof::VerifiedBlock;

use super::binding::{BoundSegment, SealedRecords};
use super::directory::NodeDirectory;
use super::download::{Download, FetchBlocks, SegmentGroups};
use super::error::HolderError;
use super::file_names::{DATA_EXTENSION, REPAIR_EXTENSION, TREES_EXTENSION};
use super::fragment::Fragment;
use super::free_space::{MAX_RESERVED_BYTES, check_free_space};
use super::groups::{get_group_bytes, list_groups};
use super::scrub::SkippedCopies;
use super::source_file::SourceFile;
use super::store::HolderStore;
use super::stored_tree::StoredTree;
use crate::files::{get_parent_directory, sync_directory, sync_file, write_file};
use crate::io_error::IoContext;

/// Where a download of pinned copies gets its bytes, and how much space it may use.
pub struct PinOptions {
    pub sources: Vec<NodeId>,
    /// The segments that are downloaded even if the node has an intact published copy.
    pub shared_segments: RangeSet,
    pub is_repair: bool,
}

/// A segment and its positions in the two files.
struct StagedSegment {
    record: SegmentRecord,
    data_offset: u64,
    tree: StoredTree,
    absent_groups: RangeSet,
}

/// Verified and synced copies that are not bound yet. A store has at most one at a time. Dropping
/// it removes its files.
pub struct StagedCopies {
    directory: NodeDirectory,
    segments: Vec<StagedSegment>,
    /// Whether repair may delete the copies.
    pub(super) is_repair: bool,
    /// The sources that have not answered a pull.
    pub unreachable_sources: Vec<NodeId>,
    pub skipped_copies: SkippedCopies,
    _exclusive: Box<dyn Send + Sync>,
}

impl HolderStore {
    /// Checks the node's copies of the segments in `records`, and downloads each segment to which
    /// `sources` can add a group, and each of `shared_segments`. A group without a source stays
    /// absent. So do those of earlier pinned copies, if space is lacking. `exclusive` is the guard of a lock that all callers share, and lasts as long as the
    /// result.
    pub fn stage_copies<F: FetchBlocks>(
        self: &Arc<Self>,
        exclusive: impl Send + Sync + 'static,
        records: &SealedRecords,
        PinOptions {
            sources,
            shared_segments,
            is_repair,
        }: &PinOptions,
        create_fetcher: impl Fn() -> F + Sync,
        written_bytes: &AtomicU64,
    ) -> Result<StagedCopies, HolderError> {
        self.check_durable_directory()?;
        let download = Download {
            sources,
            create_fetcher,
            unreachable_sources: Default::default(),
        };
        let mut staged = StagedCopies {
            directory: self.directory.clone(),
            segments: Vec::new(),
            is_repair: *is_repair,
            unreachable_sources: Vec::new(),
            skipped_copies: SkippedCopies::default(),
            _exclusive: Box::new(exclusive),
        };
        let (mut data_bytes, mut tree_bytes) = (0, 0);
        let mut fetcher = (download.create_fetcher)();
        let ids = records.segments.iter().map(|record| u64::from(record.id));
        let segments = ids.map(|id| id..id + 1).collect();
        staged.skipped_copies = self.scrub_segments(records.version.id, &segments, &Arc::default());
        for record in records.segments {
            let missing =
                self.find_missing_groups(records.version.id, record.id, &staged.skipped_copies);
            // Another task may have pinned it while this one has waited for the lock.
            let is_pinned = || {
                self.find_pinned_groups(records.version.id, record.id, &staged.skipped_copies)
                    == list_groups(&record.extent)
            };
            if (!shared_segments.contains(record.id.into()) || is_pinned())
                && missing
                    .is_some_and(|groups| !download.has_any_source(&mut fetcher, record, groups))
            {
                continue;
            }
            let tree = StoredTree::new(&record.extent, tree_bytes);
            tree_bytes = tree.get_end_offset();
            staged.segments.push(StagedSegment {
                record: record.clone(),
                data_offset: data_bytes,
                tree,
                absent_groups: RangeSet::new(),
            });
            data_bytes += record.extent.byte_count();
        }
        if !staged.is_empty() {
            let check_space = |data_bytes| {
                check_free_space(
                    self.directory.root(),
                    "pinned copies",
                    data_bytes + tree_bytes,
                    if *is_repair {
                        u64::MAX
                    } else {
                        MAX_RESERVED_BYTES
                    },
                )
            };
            // A whole copy is preferred, since it displaces the incomplete ones.
            if check_space(data_bytes).is_err() {
                for segment in &mut staged.segments {
                    let (version, id) = (records.version.id, segment.record.id);
                    segment.absent_groups =
                        self.find_pinned_groups(version, id, &staged.skipped_copies);
                }
                check_space(staged.count_bytes())?;
            }
            staged.write_files(&download, written_bytes)?;
        }
        staged
            .unreachable_sources
            .extend(download.unreachable_sources.into_inner());
        Ok(staged)
    }
}

impl StagedCopies {
    /// Returns the number of bytes outside the absent groups.
    pub fn count_bytes(&self) -> u64 {
        let count = |segment: &StagedSegment| {
            let (extent, absent) = (&segment.record.extent, segment.absent_groups.iter());
            let absent_bytes = absent.map(|groups| extent.count_bytes(get_group_bytes(groups)));
            extent.byte_count() - absent_bytes.sum::<u64>()
        };
        self.segments.iter().map(count).sum()
    }

    pub(super) fn list_segments(&self) -> RangeSet {
        let ids = self.segments.iter().map(|it| u64::from(it.record.id));
        ids.map(|id| id..id + 1).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Durably moves the files to `trees_path` and beside it, and returns their segments.
    pub(super) fn move_files(
        &mut self,
        trees_path: &Path,
    ) -> Result<Vec<BoundSegment>, HolderError> {
        for extension in [DATA_EXTENSION, TREES_EXTENSION] {
            let path = trees_path.with_extension(extension);
            fs::rename(self.directory.get_pinning_path(extension), &path)
                .context("create", &path)?;
        }
        if self.is_repair {
            let path = trees_path.with_extension(REPAIR_EXTENSION);
            write_file(&path, &[]).context("create", &path)?;
        }
        // Both ends of the renames are durable, so no later staging can truncate these files.
        for directory in [get_parent_directory(trees_path), self.directory.root()] {
            sync_directory(directory).context("sync", directory)?;
        }
        let data_path = trees_path.with_extension(DATA_EXTENSION);
        let fingerprint = (&data_path.metadata().context("access", &data_path)?).into();
        let segments = self.segments.drain(..).map(|staged| BoundSegment {
            id: staged.record.id,
            extent: staged.record.extent,
            root: staged.record.root,
            first_cell: staged.record.first_cell,
            source: SourceFile {
                path: PathBuf::new(),
                offset: staged.data_offset,
                fingerprint,
                packed_extent: None,
            },
            tree_offset: staged.tree.get_start_offset(),
            is_verified: true,
            fragment: Fragment::from_absent_groups(staged.absent_groups),
        });
        Ok(segments.collect())
    }

    /// Downloads the segments, drops those of which nothing arrived, and syncs the others.
    fn write_files<F: FetchBlocks>(
        &mut self,
        download: &Download<impl Fn() -> F + Sync>,
        written_bytes: &AtomicU64,
    ) -> Result<(), HolderError> {
        let [data_path, trees_path] = [DATA_EXTENSION, TREES_EXTENSION]
            .map(|extension| self.directory.get_pinning_path(extension));
        // Other users can list the root of the data directory.
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        let data_file = options.open(&data_path).context("create", &data_path)?;
        let trees_file = options.open(&trees_path).context("create", &trees_path)?;
        // Proofs read whole pages of hashes, also beside absent groups.
        let tree_bytes = self
            .segments
            .last()
            .map_or(0, |last| last.tree.get_end_offset());
        trees_file
            .set_len(tree_bytes)
            .context("write", &trees_path)?;
        let write_block = |index: usize, first_offset: u64, block: &VerifiedBlock| {
            written_bytes.fetch_add(block.data.len() as u64, Ordering::Relaxed);
            let segment = &self.segments[index];
            let position =
                segment.data_offset + segment.record.extent.count_bytes_before(first_offset);
            data_file
                .write_all_at(block.data, position)
                .context("write", &data_path)?;
            let result = segment.tree.write_hashes(&trees_file, block.hashes.iter());
            Ok(result.context("write", &trees_path)?)
        };
        let segments = self
            .segments
            .iter()
            .enumerate()
            .map(|(index, segment)| SegmentGroups {
                index,
                record: &segment.record,
                groups: list_groups(&segment.record.extent).subtract(&segment.absent_groups),
            });
        for (index, groups) in download.pull_segments(segments, write_block)? {
            let absent_groups = &mut self.segments[index].absent_groups;
            *absent_groups = absent_groups.union(&groups);
        }
        self.segments
            .retain(|segment| segment.absent_groups != list_groups(&segment.record.extent));
        if self.is_empty() {
            return Ok(());
        }
        sync_file(&data_file).context("write", &data_path)?;
        Ok(sync_file(&trees_file).context("write", &trees_path)?)
    }
}

impl Drop for StagedCopies {
    fn drop(&mut self) {
        self.directory.remove_pinning_files();
    }
}
