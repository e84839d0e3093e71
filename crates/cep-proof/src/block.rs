//! The shape of a block, which its source and its receiver derive independently.

use std::borrow::Cow;

use cep_layout::RangeSet;

use crate::anchors::Anchors;
use crate::node::Node;
use crate::tree::Tree;

/// The limit of the leaves of one block: 16 MiB of data.
pub const MAX_BLOCK_LEAF_COUNT: u64 = 1 << 16;

/// Why a block is malformed or does not match its segment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the block has {leaf_count} leaves; the limit is {MAX_BLOCK_LEAF_COUNT}")]
    TooManyLeaves { leaf_count: u64 },
    #[error("the block has leaves outside its segment")]
    LeavesOutsideSegment,
    #[error("the served leaves are not a subset of the requested leaves")]
    LeavesNotRequested,
    #[error("the anchors overlap or do not cover the requested leaves")]
    InvalidAnchors,
    #[error("the payload has {actual_bytes} bytes; expected {expected_bytes}")]
    PayloadLength {
        actual_bytes: usize,
        expected_bytes: usize,
    },
    #[error("the proof omits node {} of level {}, which is not verified", .0.index, .0.level)]
    UnknownNode(Node),
    #[error("the block does not match the root hash of its segment")]
    RootMismatch,
}

/// The leaves that a source serves, and the hashes that prove them.
///
/// The payload is the leaves' bytes in file order, then the hashes of the siblings that lie below
/// an anchor, in the order of [`Node`]. It has no framing: its length follows from this shape.
#[derive(Clone, Debug)]
pub struct Block<'a> {
    pub(crate) tree: Tree<'a>,
    pub(crate) leaves: &'a RangeSet,
    pub(crate) offsets: RangeSet,
    /// Every sibling up to the root.
    pub(crate) siblings: Vec<Node>,
    /// The siblings whose hashes the payload omits, because the receiver has verified them.
    pub(crate) omitted_siblings: Vec<Node>,
}

impl<'a> Block<'a> {
    /// Describes the response that serves `served` to a request for `requested` with `anchors`.
    pub fn new(
        tree: Tree<'a>,
        requested: &RangeSet,
        anchors: &Anchors,
        served: &'a RangeSet,
    ) -> Result<Self, ProofError> {
        let leaf_count = served.count();
        if leaf_count > MAX_BLOCK_LEAF_COUNT {
            return Err(ProofError::TooManyLeaves { leaf_count });
        }
        if served != requested && !served.subtract(requested).is_empty() {
            return Err(ProofError::LeavesNotRequested);
        }
        let offsets = tree.get_offsets(served);
        if !tree.contains_leaves(served, &offsets) {
            return Err(ProofError::LeavesOutsideSegment);
        }
        let siblings = tree.list_siblings(served);
        let mut omitted_siblings = Vec::new();
        if !anchors.is_root() {
            let anchors = anchors
                .resolve(requested)
                .ok_or(ProofError::InvalidAnchors)?;
            omitted_siblings.extend(
                siblings
                    .iter()
                    .filter(|&&node| !is_below_anchor(node, &anchors)),
            );
        }
        Ok(Self {
            siblings,
            omitted_siblings,
            tree,
            leaves: served,
            offsets,
        })
    }

    /// The file offsets of the data at the start of the payload.
    pub fn offsets(&self) -> &RangeSet {
        &self.offsets
    }

    pub fn count_payload_bytes(&self) -> usize {
        let hash_count = self.siblings.len() - self.omitted_siblings.len();
        self.offsets.count() as usize + hash_count * blake3::OUT_LEN
    }

    /// The siblings that the payload omits because the receiver has verified them.
    pub fn omitted_siblings(&self) -> &[Node] {
        &self.omitted_siblings
    }

    pub(crate) fn list_sent_siblings(&self) -> Cow<'_, [Node]> {
        let mut siblings = Cow::Borrowed(&self.siblings[..]);
        if !self.omitted_siblings.is_empty() {
            let mut omitted = self.omitted_siblings.iter().peekable();
            siblings
                .to_mut()
                .retain(|node| omitted.next_if_eq(&node).is_none());
        }
        siblings
    }
}

fn is_below_anchor(node: Node, anchors: &[Node]) -> bool {
    let leaf = node.get_leaves().start;
    let position = anchors.partition_point(|anchor| anchor.get_leaves().end <= leaf);
    anchors
        .get(position)
        .is_some_and(|anchor| anchor.level > node.level && anchor.get_leaves().contains(&leaf))
}
