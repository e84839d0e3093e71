//! Decides whether a relay makes a child's pull wait for leaves that it has yet to receive.
//!
//! A pull waits only for an assignment of a lower rank. Ranks decrease along every chain of
//! waits, so no chain is a cycle.

use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::dispatch::Rank;
use cep_messages::pull::BlockRequest;

use super::Worker;
use super::positions::clip;

/// How long a pull waits in [`RelayState::Unassigned`]. The relay's own assignment may be in
/// transit, or about to be replaced.
pub const UNASSIGNED_GRACE: Duration = Duration::from_millis(500);
/// How long a pull waits in all.
pub const MAX_DEFERRAL: Duration = Duration::from_secs(8);

/// Whether a relay has the leaves of a pull that belong to its own selection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RelayState {
    /// It has all of them.
    Ready,
    /// It lacks some, and has no assignment that the pull may wait for.
    Unassigned,
    /// An assignment of a lower rank will deliver some of those that it lacks.
    Receiving,
}

impl Worker {
    /// Returns the state of `blocks` for a child's pull of rank `rank`.
    pub fn get_relay_state(&self, rank: Rank, blocks: &[BlockRequest]) -> RelayState {
        let states = blocks.iter().map(|block| self.get_block_state(rank, block));
        states.max().unwrap_or(RelayState::Ready)
    }

    /// Returns a number that changes whenever the state of some child's pull may have changed.
    pub fn get_relay_revision(&self) -> u64 {
        self.relay_revision
    }

    fn get_block_state(&self, rank: Rank, block: &BlockRequest) -> RelayState {
        let positions = &self.coverage.positions;
        let Some(segment) = positions.get_segment(block.segment) else {
            return RelayState::Ready;
        };
        // Each delivery checks every waiting pull, most of which still lack their last leaf.
        let end_leaf = block.leaves.bounds().unwrap_or_default().end;
        let last = segment.to_positions(&(end_leaf.saturating_sub(1)..end_leaf));
        if positions.has_selected_leaf(segment, &last) {
            let last = RangeSet::from(last);
            if self.coverage.intersect_missing(&last) == last && self.expects_any(rank, &last) {
                return RelayState::Receiving;
            }
        }
        let runs = block.leaves.ranges().iter();
        let asked: RangeSet = runs.map(|run| segment.to_positions(run)).collect();
        let keep_selected = |set: RangeSet| -> RangeSet {
            let ranges = set.iter();
            ranges
                .filter(|range| positions.has_selected_leaf(segment, range))
                .collect()
        };
        let lacking = keep_selected(self.coverage.intersect_missing(&asked));
        if lacking.is_empty() {
            return if keep_selected(self.coverage.intersect_unverified(&asked)).is_empty() {
                RelayState::Ready
            } else {
                RelayState::Unassigned
            };
        }
        if self.expects_any(rank, &lacking) {
            RelayState::Receiving
        } else {
            RelayState::Unassigned
        }
    }

    /// Returns whether an assignment that precedes `rank` will deliver some of `lacking`.
    fn expects_any(&self, rank: Rank, lacking: &RangeSet) -> bool {
        let is_in_flight = self.pulls.values().any(|pull| {
            let mut claimed = pull
                .blocks
                .iter()
                .flat_map(|block| block.positions.ranges());
            claimed.any(|range| lacking.overlaps(range))
                && self.assignments[&pull.assignment].precedes(rank)
        });
        let is_queued = || {
            let unclaimed = lacking.subtract(&self.coverage.intersect_in_flight(lacking));
            let assignments = self
                .assignments
                .values()
                .filter(|assignment| assignment.precedes(rank));
            assignments
                .flat_map(|assignment| &assignment.sources)
                .any(|assigned| {
                    unclaimed
                        .ranges()
                        .iter()
                        .any(|range| clip(&assigned.pending, range.clone()).next().is_some())
                })
        };
        is_in_flight || is_queued()
    }
}
