//! The queue of an update: the spans that it still has to compare with the earlier output.

use std::collections::{HashMap, HashSet, VecDeque};

use cep_layout::{FileRecord, Hash, RangeSet, SegmentId};
use cep_proof::Node;

pub(super) struct Comparison {
    /// The earlier file.
    pub file: FileRecord,
    /// The nodes that the last round has probed. `None` before the first round.
    pub(super) regions: Option<Vec<Node>>,
    pub(super) round: Option<Round>,
    pub(super) probes: RangeSet,
    /// The spans whose subtrees are equal, and that have yet to be copied.
    pub(super) equal_spans: RangeSet,
    /// The hashes of the new tree that prove the equal subtrees.
    pub(super) verified_hashes: HashMap<Node, Hash>,
    /// The hashes of the earlier bytes in the shape of the new tree, from `BLOCK_LEVEL` up.
    pub(super) earlier_hashes: HashMap<Node, Hash>,
}

/// A round of a comparison, which can take many steps.
#[derive(Default)]
pub(super) struct Round {
    /// The subtrees that have yet to be compared, each with its region.
    pub(super) subtrees: Vec<(Node, Node)>,
    pub(super) equal_subtrees: Vec<Node>,
    pub(super) different_subtrees: Vec<(Node, Node)>,
    /// The regions whose different subtrees are those of the next round.
    pub(super) similar_regions: HashSet<Node>,
}

pub(super) enum Source {
    /// The leaves are held already.
    Link,
    /// This segment of the earlier output has the same root.
    Segment(SegmentId),
    File(Box<Comparison>),
    /// A probe of the comparison is lost, so the leaves are fetched.
    Holders,
}

pub(super) struct Task {
    pub(super) segment: SegmentId,
    /// The spans that no step has reported.
    pub(super) pending: RangeSet,
    pub(super) source: Source,
}

#[derive(Default)]
pub(super) struct ReuseQueue {
    pub(super) ready: VecDeque<Task>,
    /// The comparisons whose probes have yet to arrive.
    pub(super) waiting: Vec<Task>,
}
