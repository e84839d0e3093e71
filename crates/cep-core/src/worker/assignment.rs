//! The progress of one assignment through its source and its fallbacks.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{LEAF_BYTES, NodeId, PeerId, RangeSet};
use cep_messages::dispatch::{Assignment, AssignmentResult, Rank, Shortfall, ShortfallCause};
use cep_messages::pull::{MAX_PULL_BLOCK_COUNT, MAX_PULL_LEAF_COUNT};

use super::coverage::{ClaimedBlock, Coverage};
use super::positions::{PositionSet, clip};
use super::window::{MAX_PULL_BYTES, MIN_PULL_BYTES};

/// Orders the active assignments of a worker. The sequence number is local.
pub(super) type AssignmentKey = (u8, u64);

/// How long the few leaves for a fallback wait for more. The children of a relay wait for them too.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(100);

/// The leaves that the previous source has passed to a fallback since that one's last pull.
#[derive(Clone, Copy)]
struct FallbackBatch {
    started_at: Duration,
    byte_count: u64,
}

/// One source of an assignment, and the positions that have yet to be requested from it.
pub(super) struct AssignedSource {
    pub address: SocketAddr,
    pub peer: Option<PeerId>,
    pub node: Option<NodeId>,
    pub pending: PositionSet,
    pub received_bytes: u64,
    /// The mean round trip of the source at its last delivery.
    pub round_trip: Duration,
    /// The number of consecutive responses without data.
    pub empty_response_count: u32,
    batch: Option<FallbackBatch>,
    shortfalls: BTreeMap<ShortfallCause, PositionSet>,
}

impl AssignedSource {
    fn new(address: SocketAddr, peer: Option<PeerId>, node: Option<NodeId>) -> Self {
        Self {
            address,
            peer,
            node,
            pending: PositionSet::new(),
            received_bytes: 0,
            round_trip: Duration::ZERO,
            empty_response_count: 0,
            batch: None,
            shortfalls: BTreeMap::new(),
        }
    }

    pub fn add_shortfall(&mut self, cause: ShortfallCause, positions: &RangeSet) {
        let ranges = positions.iter();
        self.shortfalls.entry(cause).or_default().extend(ranges);
    }

    /// Returns whether it has failed, or has lacked positions that it may get later.
    pub fn has_shortfall(&self) -> bool {
        (self.shortfalls.keys()).any(|&cause| cause != ShortfallCause::Exhausted)
    }

    pub fn add_failure(&mut self, positions: &RangeSet) {
        self.add_shortfall(ShortfallCause::Failed, positions);
    }

    /// Returns whether it is a fallback whose pull of up to `pull_bytes` may wait for more leaves. A relay
    /// with a similar selection lacks a few leaves of each response, and each pull has a fixed cost.
    pub fn may_await_batch(&self, now: Duration, pull_bytes: u64) -> bool {
        self.batch.is_some_and(|batch| {
            now < batch.started_at + MAX_BATCH_DELAY && batch.byte_count < pull_bytes / 2
        })
    }

    /// Removes and returns the pending positions within `range`.
    pub fn take_pending(&mut self, range: Range<u64>) -> RangeSet {
        let positions = clip(&self.pending, range.clone()).collect();
        self.pending.remove(range);
        positions
    }

    /// Stops using the source, and records everything pending as its shortfall.
    pub fn abandon(&mut self, cause: ShortfallCause) {
        let pending = std::mem::take(&mut self.pending);
        self.shortfalls.entry(cause).or_default().extend(pending);
    }
}

pub(super) struct ActiveAssignment {
    /// The leader's message, or none for a direct pull.
    pub message: Option<Assignment>,
    pub priority: u8,
    pub positions: RangeSet,
    /// The source, followed by the fallbacks.
    pub sources: Vec<AssignedSource>,
    pub pull_count: usize,
}

impl ActiveAssignment {
    pub fn from_leader(message: Assignment, coverage: &Coverage) -> Self {
        let sources = std::iter::once(&message.source).chain(&message.fallbacks);
        let sources = sources
            .map(|source| AssignedSource::new(source.address, Some(source.peer), source.node));
        let positions = coverage.positions.expand_cells(&message.cells);
        Self::new(
            sources.collect(),
            positions,
            message.priority,
            Some(message),
        )
    }

    /// It has the lowest priority, so that it does not delay the first copies that a leader has ordered.
    pub fn direct(node: NodeId, address: SocketAddr, positions: RangeSet) -> Self {
        let assigned = AssignedSource::new(address, None, Some(node));
        Self::new(vec![assigned], positions, u8::MAX, None)
    }

    fn new(
        mut sources: Vec<AssignedSource>,
        positions: RangeSet,
        priority: u8,
        message: Option<Assignment>,
    ) -> Self {
        sources[0].pending.extend(positions.iter());
        Self {
            message,
            priority,
            positions,
            sources,
            pull_count: 0,
        }
    }

    pub fn get_rank(&self) -> Option<Rank> {
        self.message.as_ref().map(|message| message.rank)
    }

    /// Whether a child of rank `child_rank` may wait for this assignment. A direct pull comes
    /// from a holder, which never waits, so it cannot close a cycle.
    pub fn precedes(&self, child_rank: Rank) -> bool {
        self.get_rank().is_none_or(|rank| rank < child_rank)
    }

    /// Claims the blocks of the next pull of about `pull_bytes` from the source of `source_index`.
    ///
    /// A direct pull waits for positions that are in flight from another source.
    pub fn claim_blocks(
        &mut self,
        source_index: usize,
        coverage: &mut Coverage,
        pull_bytes: u64,
    ) -> Vec<ClaimedBlock> {
        let assigned = &mut self.sources[source_index];
        // A slightly larger pull saves the small one that would follow it.
        let is_last = (MIN_PULL_BYTES..MAX_PULL_BYTES).contains(&pull_bytes)
            && coverage.has_at_most(&assigned.pending, pull_bytes * 3 / 2);
        let pull_bytes = pull_bytes << u32::from(is_last);
        // Pulls grow while a source serves nothing, which finds the end of a large hole quickly.
        let shift = (pull_bytes / LEAF_BYTES).ilog2() + assigned.empty_response_count;
        let leaf_budget = 1 << shift.min(MAX_PULL_LEAF_COUNT.ilog2());
        let postponed = match self.message {
            Some(_) => RangeSet::new(),
            None => coverage.select_in_flight(&assigned.pending),
        };
        let deferred = coverage.take_deferred(&mut assigned.pending);
        let blocks = coverage.claim(&mut assigned.pending, leaf_budget, MAX_PULL_BLOCK_COUNT);
        assigned.pending.extend(deferred.iter());
        assigned.pending.extend(postponed.iter());
        assigned.batch.take_if(|_| assigned.pending.is_empty());
        blocks
    }

    /// One of the leader also waits for the pulls of other assignments within its cells, so that
    /// the leader does not reassign cells that are about to complete. It does not wait for the
    /// window of a stream, because the leader would take a blocked consumer for a slow source.
    pub fn has_ended(&self, coverage: &Coverage) -> bool {
        let mut pending = self.sources.iter().map(|assigned| &assigned.pending);
        self.pull_count == 0
            && match self.message {
                Some(_) => {
                    !pending.any(|positions| coverage.has_admitted(positions))
                        && !coverage.has_in_flight(&self.positions)
                }
                None => pending.all(PositionSet::is_empty),
            }
    }

    pub fn revoke(&mut self, positions: &RangeSet) {
        self.positions = self.positions.subtract(positions);
        for assigned in &mut self.sources {
            for range in positions.ranges() {
                assigned.pending.remove(range.clone());
            }
        }
    }

    /// Records that the source of `source_index` will never have `positions`, and passes them to
    /// the next fallback. Their leaves have about `byte_count` bytes.
    pub fn mark_exhausted(
        &mut self,
        now: Duration,
        source_index: usize,
        positions: &RangeSet,
        byte_count: u64,
    ) {
        self.sources[source_index].add_shortfall(ShortfallCause::Exhausted, positions);
        if let Some(fallback) = self.sources.get_mut(source_index + 1) {
            fallback.pending.extend(positions.iter());
            let batch = fallback.batch.get_or_insert(FallbackBatch {
                started_at: now,
                byte_count: 0,
            });
            batch.byte_count += byte_count;
        }
    }

    /// Returns the result for the leader, or none for a direct pull.
    pub fn into_result(self, coverage: &Coverage) -> Option<AssignmentResult> {
        let mut result = AssignmentResult {
            id: self.message?.id,
            source_bytes: self.sources[0].received_bytes,
            round_trip_us: u32::try_from(self.sources[0].round_trip.as_micros())
                .unwrap_or(u32::MAX),
            shortfalls: Vec::new(),
        };
        for assigned in self.sources {
            let peer = assigned.peer?;
            for (cause, positions) in assigned.shortfalls {
                let missing = coverage.intersect_missing(&positions.into_iter().collect());
                let cells = coverage.positions.collect_cells(missing.iter());
                if !cells.is_empty() {
                    result.shortfalls.push(Shortfall { peer, cause, cells });
                }
            }
        }
        Some(result)
    }
}
