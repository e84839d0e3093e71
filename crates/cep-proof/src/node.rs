//! Positions in a tree.

use std::ops::Range;

use cep_layout::{GROUP_BYTES, LEAF_BYTES};

/// The base-2 logarithm of the leaf size in bytes.
pub(crate) const LEAF_SHIFT: u8 = LEAF_BYTES.ilog2() as u8;
/// The level whose nodes cover one 16 KiB group. Stores keep the hashes from this level up.
pub const GROUP_LEVEL: u8 = GROUP_BYTES.ilog2() as u8 - LEAF_SHIFT;
/// The level whose single node covers every possible file offset.
pub const MAX_LEVEL: u8 = 64 - LEAF_SHIFT;

/// The node that covers the leaves `index << level` to `(index + 1) << level`.
///
/// Nodes are ordered by level, then by index. That is also their order in a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    /// 0 for a leaf; at most [`MAX_LEVEL`].
    pub level: u8,
    pub index: u64,
}

impl Node {
    /// Returns the node at `level` that covers `leaf`.
    #[inline]
    pub fn covering(leaf: u64, level: u8) -> Self {
        let index = leaf >> level;
        Self { level, index }
    }

    /// Returns the indexes of the leaves under this node.
    #[inline]
    pub fn get_leaves(self) -> Range<u64> {
        self.index << self.level..(self.index + 1) << self.level
    }

    /// Returns the file offsets under this node.
    #[inline]
    pub fn get_bytes(self) -> Range<u64> {
        get_leaf_bytes(self.get_leaves())
    }

    pub fn get_parent(self) -> Self {
        Self {
            level: self.level + 1,
            index: self.index / 2,
        }
    }

    /// Returns the left and the right child. The level must not be 0.
    pub fn get_children(self) -> [Self; 2] {
        [0, 1].map(|side| Self {
            level: self.level - 1,
            index: self.index * 2 + side,
        })
    }
}

/// Returns the file offsets that `leaves` cover, saturating at `u64::MAX`.
#[inline]
pub fn get_leaf_bytes(leaves: Range<u64>) -> Range<u64> {
    leaves.start.saturating_mul(1 << LEAF_SHIFT)..leaves.end.saturating_mul(1 << LEAF_SHIFT)
}

/// Returns the leaves that overlap the nonempty range of file offsets `bytes`.
#[inline]
pub fn get_covering_leaves(bytes: Range<u64>) -> Range<u64> {
    bytes.start >> LEAF_SHIFT..bytes.end.div_ceil(1 << LEAF_SHIFT)
}
