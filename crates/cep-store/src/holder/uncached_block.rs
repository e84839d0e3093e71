//! A block that waits in the queue of its device, and the reads that bring it into the page cache.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{RangeSet, VersionId, intersect_ranges};
use cep_messages::pull::BlockRequest;
use cep_proof::get_covering_leaves;

use super::file_cache::FileCache;
use super::groups::{get_covering_groups, get_group_bytes};
use super::open_file::{ReadMode, ReadableFile, is_disk_error};
use super::segment::HeldSegment;

/// Why a block cannot be read in a [`ReadMode`].
pub enum CacheMiss {
    /// It needs at least [`ReadMode::Cached`].
    MayBlock,
    Uncached(UncachedBlock),
}

/// A block of which some bytes are outside the page cache.
pub struct UncachedBlock {
    pub source: BlockFile,
    /// The positions in the file that a read of the block needs.
    pub positions: RangeSet,
}

/// The open file of one copy of a segment.
#[derive(Clone)]
pub struct BlockFile {
    pub file: Arc<ReadableFile>,
    pub(super) version: VersionId,
    pub(super) copy: Arc<HeldSegment>,
}

impl UncachedBlock {
    /// Describes what a read of `request` needs of the published file of `copy`.
    pub(super) fn locate(
        version: VersionId,
        copy: Arc<HeldSegment>,
        files: &FileCache,
        request: &BlockRequest,
    ) -> io::Result<Self> {
        let file = files.open(&copy.bound.source.path, ReadMode::Cached)?;
        let source = BlockFile {
            file,
            version,
            copy,
        };
        // A proof may need the other leaves of each group.
        let positions = request
            .leaves
            .iter()
            .map(|run| source.get_positions(run))
            .collect();
        Ok(Self { source, positions })
    }
}

impl BlockFile {
    /// Returns the positions in the file of the segment's groups that overlap `leaves`.
    pub fn get_positions(&self, leaves: Range<u64>) -> Range<u64> {
        let leaves = intersect_ranges(
            &leaves,
            &get_covering_leaves(self.copy.bound.extent.bounds()),
        );
        if leaves.is_empty() {
            return 0..0;
        }
        self.get_group_positions(get_covering_groups(leaves))
    }

    fn get_group_positions(&self, groups: Range<u64>) -> Range<u64> {
        let offsets = intersect_ranges(&get_group_bytes(groups), &self.copy.bound.extent.bounds());
        self.copy.bound.source.get_positions(offsets)
    }

    /// Brings `positions` into the page cache, apart from groups whose reads may fail slowly. Returns
    /// whether that has needed the disk. After an `EIO`, which it returns, the groups of that read are untested.
    pub(super) fn prefetch(&self, positions: Range<u64>, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let health = self.copy.health.lock();
        let failed_groups = health
            .damaged_groups
            .iter()
            .chain(health.untested_groups.iter());
        let failed: RangeSet = failed_groups
            .map(|groups| self.get_group_positions(groups))
            .collect();
        drop(health);
        let mut is_uncached = false;
        for run in RangeSet::from(positions).subtract(&failed) {
            match self.file.prefetch(run.clone(), buffer) {
                Err(error) if is_disk_error(&error) => {
                    self.copy.add_untested_groups(&self.find_groups(&run));
                    return Err(error);
                }
                // Any other error is left to the read that needs the bytes.
                result => is_uncached |= result.unwrap_or(true),
            }
        }
        Ok(is_uncached)
    }

    fn find_groups(&self, positions: &Range<u64>) -> RangeSet {
        let groups = self.copy.bound.list_source_groups();
        let groups = groups.iter().flatten().map(|group| group..group + 1);
        groups
            .filter(|groups| {
                !intersect_ranges(&self.get_group_positions(groups.clone()), positions).is_empty()
            })
            .collect()
    }
}
