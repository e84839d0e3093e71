//! The stored levels of a segment's tree: from the groups up to the children of the root.
//!
//! Each level is stored as arrays of consecutive nodes, one array for a contiguous segment. Their
//! positions follow from the extent, so a lookup is one read. A segment within one group stores
//! nothing.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cep_layout::{Extent, Hash, RangeSet};
use cep_proof::{GROUP_LEVEL, Node, Row, Tree, get_parents};

use super::groups::list_groups;
use super::open_file::ReadAt;

const HASH_BYTES: u64 = size_of::<Hash>() as u64;
/// The unit in which a proof reads hashes. It needs them in the order of the file.
const HASH_PAGE_BYTES: u64 = 4096;
/// An array continues across fewer missing nodes than this. That bounds the number of arrays of a
/// strided segment to about 4,000.
const MIN_SKIPPED_NODE_COUNT: u64 = 32;

/// The positions of a segment's hashes in a tree file.
pub(super) struct StoredTree {
    /// In the order of the nodes, which is also their order in the file.
    arrays: Vec<HashArray>,
    levels: Range<u8>,
    offsets: Range<u64>,
}

/// The stored hashes of one tree that were read last.
#[derive(Default)]
pub(super) struct HashPage {
    offset: Option<u64>,
    bytes: Vec<u8>,
}

struct HashArray {
    first: Node,
    offset: u64,
}

impl StoredTree {
    /// Describes the tree of the nonempty `extent` that is stored at `offset`.
    pub(super) fn new(extent: &Extent, offset: u64) -> Self {
        let levels = GROUP_LEVEL..Tree::new(extent).get_root().level.max(GROUP_LEVEL);
        let (mut arrays, mut end_offset) = (Vec::new(), offset);
        for (level, indexes) in iter_levels(extent, levels.clone()) {
            let is_close = |left: &Range<u64>, right: &Range<u64>| {
                right.start - left.end < MIN_SKIPPED_NODE_COUNT
            };
            for runs in indexes.ranges().chunk_by(is_close) {
                let first = Node {
                    level,
                    index: runs[0].start,
                };
                arrays.push(HashArray {
                    first,
                    offset: end_offset,
                });
                end_offset += HASH_BYTES * (runs[runs.len() - 1].end - first.index);
            }
        }
        Self {
            arrays,
            levels,
            offsets: offset..end_offset,
        }
    }

    /// Returns the stored levels.
    pub(super) fn get_levels(&self) -> Range<u8> {
        self.levels.clone()
    }

    pub(super) fn get_start_offset(&self) -> u64 {
        self.offsets.start
    }

    /// Returns the offset at which the next tree can start.
    pub(super) fn get_end_offset(&self) -> u64 {
        self.offsets.end
    }

    /// Returns the rows of the stored levels and the root, given the group hashes.
    pub(super) fn fold_rows(&self, groups: Row) -> (Vec<Row>, Hash) {
        let mut rows = Vec::new();
        let mut row = groups;
        for level in self.get_levels() {
            rows.push(row.clone());
            row = row.fold_to(level + 1);
        }
        (rows, row.hashes()[0])
    }

    /// Reads the hash of `node`, which exists and is on a stored level, unless `page` has it.
    pub(super) fn read_hash(
        &self,
        file: &dyn ReadAt,
        node: Node,
        page: &mut HashPage,
    ) -> io::Result<Hash> {
        let offset = self.get_offset(node);
        let start = offset - (offset - self.offsets.start) % HASH_PAGE_BYTES;
        if page.offset != Some(start) {
            let length = HASH_PAGE_BYTES.min(self.offsets.end - start);
            page.offset = None;
            page.bytes.clear();
            file.append_bytes(start..start + length, &mut page.bytes)?;
            page.offset = Some(start);
        }
        Ok(page.bytes.as_chunks().0[((offset - start) / HASH_BYTES) as usize])
    }

    /// Reads the rows of the stored levels of `extent` from the file at `path`. Hashes that are
    /// absent or unreadable become zeros, and the result includes the first error.
    pub(super) fn read_rows(&self, path: &Path, extent: &Extent) -> (Vec<Row>, io::Result<()>) {
        let mut buffer = self.create_buffer();
        let result = self.read_pages(path, buffer.as_flattened_mut());
        let rows = iter_levels(extent, self.get_levels()).map(|(level, indexes)| {
            let runs = indexes
                .iter()
                .map(|run| &buffer[self.get_positions(level, run)]);
            let hashes = runs.flatten().copied().collect();
            Row::new(level, indexes, hashes)
        });
        (rows.collect(), result)
    }

    /// Reads each page by itself after an error, so that a bad sector hides no other hashes.
    fn read_pages(&self, path: &Path, buffer: &mut [u8]) -> io::Result<()> {
        if buffer.is_empty() {
            return Ok(());
        }
        let file = File::open(path)?;
        let result = file.read_exact_at(buffer, self.offsets.start);
        if result.is_err() {
            let page_bytes = HASH_PAGE_BYTES as usize;
            let offsets = self.offsets.clone().step_by(page_bytes);
            for (page, offset) in buffer.chunks_mut(page_bytes).zip(offsets) {
                let _ = file.read_exact_at(page, offset);
            }
        }
        result
    }

    /// Extends a truncated `file` to the end of the tree, because proofs read whole pages. Unlike
    /// `set_len`, this cannot cut off a later tree that another thread has just written.
    pub(super) fn extend_file(&self, file: &File) -> io::Result<()> {
        if file.metadata()?.len() < self.offsets.end {
            file.write_all_at(&[0], self.offsets.end - 1)?;
        }
        Ok(())
    }

    /// Writes the rows of all stored levels.
    pub(super) fn write_rows(&self, file: &File, rows: &[Row]) -> io::Result<()> {
        let mut buffer = self.create_buffer();
        for row in rows {
            for (run, hashes) in row.iter_runs() {
                buffer[self.get_positions(row.level(), run)].copy_from_slice(hashes);
            }
        }
        file.write_all_at(buffer.as_flattened(), self.offsets.start)
    }

    /// Writes those of the ascending `hashes` that are on a stored level.
    pub(super) fn write_hashes(
        &self,
        file: &File,
        hashes: impl Iterator<Item = (Node, Hash)>,
    ) -> io::Result<()> {
        let stored = hashes.filter(|(node, _)| self.levels.contains(&node.level));
        let stored: Vec<_> = stored
            .map(|(node, hash)| (self.get_offset(node), hash))
            .collect();
        let mut runs = stored.chunk_by(|left, right| left.0 + HASH_BYTES == right.0);
        runs.try_for_each(|run| {
            let bytes: Vec<u8> = run.iter().flat_map(|(_, hash)| *hash).collect();
            file.write_all_at(&bytes, run[0].0)
        })
    }

    fn create_buffer(&self) -> Vec<Hash> {
        vec![Hash::default(); ((self.offsets.end - self.offsets.start) / HASH_BYTES) as usize]
    }

    /// Returns where a run of existing nodes lies in the result of [`Self::create_buffer`].
    fn get_positions(&self, level: u8, run: Range<u64>) -> Range<usize> {
        let offset = self.get_offset(Node {
            level,
            index: run.start,
        });
        let start = (offset - self.offsets.start) / HASH_BYTES;
        start as usize..(start + run.end - run.start) as usize
    }

    fn get_offset(&self, node: Node) -> u64 {
        let array = &self.arrays[self.arrays.partition_point(|array| array.first <= node) - 1];
        array.offset + HASH_BYTES * (node.index - array.first.index)
    }
}

/// Iterates over `levels`, from the groups up, each with the indexes of its nodes in `extent`.
fn iter_levels(extent: &Extent, levels: Range<u8>) -> impl Iterator<Item = (u8, RangeSet)> {
    let list_parents = |indexes: &RangeSet| Some(get_parents(indexes));
    levels.zip(std::iter::successors(
        Some(list_groups(extent)),
        list_parents,
    ))
}
