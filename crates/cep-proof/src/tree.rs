//! The shape of a tree, which depends only on the extent that it covers.

use cep_layout::{Extent, RangeSet};

use crate::node::{Node, get_covering_leaves, get_leaf_bytes};
use crate::row::get_run_siblings;

/// The shape of the tree over the bytes of a segment or a part.
///
/// A node exists if the extent has bytes under it. A node with one child equals that child.
#[derive(Clone, Copy, Debug)]
pub struct Tree<'a> {
    extent: &'a Extent,
}

impl<'a> Tree<'a> {
    pub fn new(extent: &'a Extent) -> Self {
        Self { extent }
    }

    /// Returns the lowest node that covers the whole extent.
    pub fn get_root(&self) -> Node {
        let leaves = get_covering_leaves(self.extent.bounds());
        let differing_bits = leaves.start ^ leaves.end.saturating_sub(1);
        Node::covering(
            leaves.start,
            (u64::BITS - differing_bits.leading_zeros()) as u8,
        )
    }

    /// Returns whether the extent has bytes under `node`.
    #[inline]
    pub fn contains(&self, node: Node) -> bool {
        self.extent.overlaps(&node.get_bytes())
    }

    /// Returns whether the extent has bytes in each of `leaves`, whose offsets are `offsets`.
    pub(crate) fn contains_leaves(&self, leaves: &RangeSet, offsets: &RangeSet) -> bool {
        if self.extent.is_contiguous() {
            return leaves.bounds() == offsets.bounds().map(get_covering_leaves);
        }
        get_leaves(offsets) == *leaves
    }

    /// Returns the file offsets of the extent's bytes in `leaves`.
    pub fn get_offsets(&self, leaves: &RangeSet) -> RangeSet {
        let mut offsets = RangeSet::with_capacity(leaves.ranges().len());
        for run in leaves {
            self.extent
                .for_each_run(get_leaf_bytes(run), |run| offsets.push(run));
        }
        offsets
    }

    /// Returns the existing nodes, in order, that are not above `leaves` but whose parents are.
    pub fn list_siblings(&self, leaves: &RangeSet) -> Vec<Node> {
        self.list_proof_nodes(leaves, u8::MAX)
    }

    /// Returns, in order, the siblings of `leaves` and the nodes above them from `min_own_level` to
    /// below the root.
    pub(crate) fn list_proof_nodes(&self, leaves: &RangeSet, min_own_level: u8) -> Vec<Node> {
        let root_level = self.get_root().level;
        let mut nodes = Vec::with_capacity(6 * leaves.ranges().len() + 2 * usize::from(root_level));
        let mut indexes = leaves.clone();
        for level in 0..root_level {
            let create_node = |index| Node { level, index };
            let push_sibling = |nodes: &mut Vec<Node>, index: Option<u64>| {
                if let Some(node) = index.map(create_node).filter(|&node| self.contains(node)) {
                    nodes.push(node);
                }
            };
            for run in indexes.ranges() {
                let (left, right) = get_run_siblings(run);
                push_sibling(&mut nodes, left);
                if level >= min_own_level {
                    nodes.extend(run.clone().map(create_node));
                }
                push_sibling(&mut nodes, right);
            }
            indexes.halve();
        }
        nodes
    }
}

/// Returns the leaves that overlap the file offsets `offsets`.
pub fn get_leaves(offsets: &RangeSet) -> RangeSet {
    let ranges = offsets.iter();
    ranges.map(get_covering_leaves).collect()
}
