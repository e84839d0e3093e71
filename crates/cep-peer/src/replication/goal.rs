//! What a job must achieve for each batch of segments.

use cep_core::replication::{BatchCopies, NodeEntries, Purpose};
use cep_layout::{NodeId, RangeSet, VersionInfo};
use cep_messages::replication::{DrainId, NodeEntry, PinRequester};
use cep_session::{Error, ErrorKind};

#[derive(Clone, Copy)]
pub(super) enum Goal {
    Drain { node: NodeId, drain: DrainId },
    Replicate { copy_count: usize },
    Scrub,
}

impl Goal {
    pub(super) fn get_drained_node(self) -> Option<NodeId> {
        match self {
            Self::Drain { node, .. } => Some(node),
            _ => None,
        }
    }

    pub(super) fn get_purpose(self) -> Purpose {
        (self.get_drained_node()).map_or(Purpose::Replication, Purpose::Removal)
    }

    pub(super) fn get_requester(self) -> PinRequester {
        match self {
            Self::Drain { .. } => PinRequester::Drain,
            _ => PinRequester::Replicate,
        }
    }

    /// Returns the group keys of `copies` that need another copy.
    pub(super) fn find_underreplicated(
        self,
        copies: &BatchCopies,
        nodes: &NodeEntries,
    ) -> RangeSet {
        match self {
            Self::Drain { .. } => copies.find_underreplicated(nodes, 1),
            Self::Replicate { copy_count } => copies.find_underreplicated(nodes, copy_count),
            Self::Scrub => RangeSet::new(),
        }
    }

    /// Iterates over the holders whose check would serve this goal.
    pub(super) fn iter_unchecked(
        self,
        copies: &BatchCopies,
        nodes: &NodeEntries,
    ) -> impl Iterator<Item = NodeId> {
        let is_relevant = move |entry: &NodeEntry| match self {
            // A node that was drained and stopped is not expected to return.
            Self::Scrub => entry.is_alive() || entry.drain.is_none(),
            _ => entry.is_eligible(),
        };
        let unchecked = copies.iter_unchecked(nodes);
        unchecked.filter_map(move |(node, entry)| is_relevant(entry).then_some(node))
    }

    /// Returns the group keys of which the last pass has obtained no intact copy.
    pub(super) fn find_unobtained(self, batch: &Batch, nodes: &NodeEntries) -> RangeSet {
        match self {
            Self::Scrub => batch.copies.find_unverified(),
            _ => (batch.unavailable_keys).intersect(&batch.copies.find_underreplicated(nodes, 1)),
        }
    }

    pub(super) fn is_reached(self, copies: &BatchCopies, nodes: &NodeEntries) -> bool {
        match self {
            Self::Scrub => self.iter_unchecked(copies, nodes).next().is_none(),
            _ => self.find_underreplicated(copies, nodes).is_empty(),
        }
    }

    /// Returns whether `error` only says that a version was removed during a drain.
    pub(super) fn ignores_error(self, error: &Error) -> bool {
        matches!(self, Self::Drain { .. }) && error.kind() == ErrorKind::NotFound
    }
}

/// A batch, and why its last pass has left it incomplete.
pub(super) struct Batch<'a> {
    pub version: &'a VersionInfo,
    pub copies: BatchCopies,
    /// The group keys that a target has obtained from no source.
    pub unavailable_keys: RangeSet,
}
