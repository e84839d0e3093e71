//! The stored levels of a segment's tree: from the groups up to the children of the root.
//!
//! Each level is an array over the segment's bounds, so a lookup is one read at a computed offset.
//! The nodes in which a strided segment has no byte are holes. A segment within one group stores
//! nothing.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use cep_layout::{Extent, Hash, RangeSet};
use cep_proof::{GROUP_LEVEL, Node, Row, Tree, get_covering_leaves};

const HASH_BYTES: u64 = size_of::<Hash>() as u64;
/// Runs of hashes that are closer than this, one page, are read or written with one call.
const MAX_HOLE_NODE_COUNT: u64 = 4096 / HASH_BYTES;

/// The position of a segment's hashes in a tree file.
pub(super) struct StoredTree {
    leaves: Range<u64>,
    root_level: u8,
    offset: u64,
}

impl StoredTree {
    /// Describes the tree of the nonempty `extent` that is stored at `offset`.
    pub(super) fn new(extent: &Extent, offset: u64) -> Self {
        let leaves = get_covering_leaves(extent.bounds());
        Self {
            leaves,
            root_level: Tree::new(extent).get_root().level,
            offset,
        }
    }

    /// Returns the stored levels.
    pub(super) fn get_levels(&self) -> Range<u8> {
        GROUP_LEVEL..self.root_level.max(GROUP_LEVEL)
    }

    /// Returns the offset at which the next tree can start.
    pub(super) fn get_end_offset(&self) -> u64 {
        self.get_level_offset(self.get_levels().end)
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

    /// Reads the hash of `node`, which is on a stored level and within the segment's bounds.
    pub(super) fn read_hash(&self, file: &File, node: Node) -> io::Result<Hash> {
        let mut hash = Hash::default();
        file.read_exact_at(&mut hash, self.get_offset(node.level, node.index))?;
        Ok(hash)
    }

    /// Reads the hashes at `indexes` of a stored level. An unreadable hash becomes zeros.
    pub(super) fn read_row(&self, file: Option<&File>, level: u8, indexes: RangeSet) -> Row {
        let mut hashes = Vec::new();
        for runs in indexes.ranges().chunk_by(is_close) {
            let span = runs[0].start..runs[runs.len() - 1].end;
            let mut buffer = vec![Hash::default(); (span.end - span.start) as usize];
            if let Some(file) = file {
                let offset = self.get_offset(level, span.start);
                // The caller checks every hash, and keeps those that precede a failure.
                let _ = file.read_exact_at(buffer.as_flattened_mut(), offset);
            }
            let members = runs.iter().flat_map(Range::clone);
            hashes.extend(members.map(|index| buffer[(index - span.start) as usize]));
        }
        Row::new(level, indexes, hashes)
    }

    /// Writes all rows of the tree.
    pub(super) fn write_rows(&self, file: &File, rows: &[Row]) -> io::Result<()> {
        for row in rows {
            let runs: Vec<_> = row.iter_runs().collect();
            for runs in runs.chunk_by(|left, right| is_close(&left.0, &right.0)) {
                let start = runs[0].0.start;
                let mut buffer = Vec::new();
                for (run, hashes) in runs {
                    buffer.resize((run.start - start) as usize, Hash::default());
                    buffer.extend_from_slice(hashes);
                }
                file.write_all_at(buffer.as_flattened(), self.get_offset(row.level(), start))?;
            }
        }
        Ok(())
    }

    fn get_indexes(&self, level: u8) -> Range<u64> {
        self.leaves.start >> level..((self.leaves.end - 1) >> level) + 1
    }

    fn get_level_offset(&self, level: u8) -> u64 {
        let lower_levels = (GROUP_LEVEL..level).map(|level| self.get_indexes(level));
        self.offset + HASH_BYTES * lower_levels.map(|row| row.end - row.start).sum::<u64>()
    }

    fn get_offset(&self, level: u8, index: u64) -> u64 {
        self.get_level_offset(level) + HASH_BYTES * (index - self.get_indexes(level).start)
    }
}

fn is_close(left: &Range<u64>, right: &Range<u64>) -> bool {
    right.start - left.end < MAX_HOLE_NODE_COUNT
}
