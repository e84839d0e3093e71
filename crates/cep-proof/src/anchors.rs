//! The nodes at which a proof may end because the receiver has verified their hashes.
//!
//! Verifying a leaf reveals both children of each of its ancestors. The lowest known node above an
//! unverified leaf is therefore the largest one that contains no verified leaf. These nodes are
//! disjoint, so a list of levels describes them: each belongs to the first requested leaf that the
//! previous anchor does not cover.

use cep_layout::RangeSet;
use serde::{Deserialize, Serialize};

use crate::node::{MAX_LEVEL, Node};

/// Disjoint nodes that cover the leaves of a request, at one byte each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchors {
    /// Empty if only the root is known.
    levels: Vec<u8>,
}

impl Anchors {
    /// The anchors of a receiver that knows only the root.
    pub fn root() -> Self {
        Self::default()
    }

    pub(crate) fn is_root(&self) -> bool {
        self.levels.is_empty()
    }

    /// Returns the lowest known nodes above `leaves` for a receiver that has verified `verified`.
    ///
    /// Outside the bounds of `leaves`, only the nearest verified leaf on each side matters.
    pub fn select(leaves: &RangeSet, verified: &RangeSet) -> Self {
        if verified.is_empty() {
            return Self::root();
        }
        let mut levels = Vec::new();
        let mut covered_end = 0;
        while let Some(leaf) = leaves.find_next(covered_end) {
            let level = get_unverified_level(leaf, verified);
            levels.push(level);
            covered_end = Node::covering(leaf, level).get_leaves().end;
        }
        Self { levels }
    }

    /// Returns the anchors of a request for `leaves` in file order, or `None` if they overlap or do
    /// not cover exactly those leaves.
    pub fn resolve(&self, leaves: &RangeSet) -> Option<Vec<Node>> {
        if self.is_root() {
            return Some(vec![Node::covering(0, MAX_LEVEL)]);
        }
        let mut nodes = Vec::with_capacity(self.levels.len());
        let mut covered_end = 0;
        for &level in &self.levels {
            let leaf = leaves.find_next(covered_end)?;
            if level > MAX_LEVEL || leaf >> MAX_LEVEL != 0 {
                return None;
            }
            let node = Node::covering(leaf, level);
            if node.get_leaves().start < covered_end {
                return None;
            }
            covered_end = node.get_leaves().end;
            nodes.push(node);
        }
        leaves.find_next(covered_end).is_none().then_some(nodes)
    }
}

/// Returns the level of the largest node above `leaf` that contains no other verified leaf, or 0 if
/// `leaf` itself is verified.
fn get_unverified_level(leaf: u64, verified: &RangeSet) -> u8 {
    let verified = verified.ranges();
    let (before, after) = verified.split_at(verified.partition_point(|run| run.end <= leaf));
    let previous = before.last().map(|run| run.end - 1);
    let next = after.first().map(|run| run.start.max(leaf));
    let levels = previous.into_iter().chain(next);
    levels
        .map(|neighbor| (neighbor ^ leaf).checked_ilog2().unwrap_or(0) as u8)
        .fold(MAX_LEVEL, u8::min)
}
