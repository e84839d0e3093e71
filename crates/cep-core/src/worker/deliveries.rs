//! Applies the results of pulls: deferrals and deliveries.

use std::time::Duration;

use cep_layout::{LEAF_BYTES, RangeSet};
use cep_messages::dispatch::ShortfallCause;
use cep_messages::pull::{Absence, BlockOutcome};

use super::{ClaimedBlock, OutstandingPull, Worker};

/// A response whose served leaves are verified and stored.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub id: u64,
    /// One entry per block of the pull.
    pub outcomes: Vec<BlockOutcome>,
    /// The selected bytes among the served leaves.
    pub selected_bytes: u64,
    /// The size of the response.
    pub wire_bytes: u64,
    /// How long the pull waited in the source.
    pub source_wait: Duration,
}

impl Worker {
    /// The source has deferred pull `id`, which therefore no longer occupies the link.
    pub fn handle_deferred(&mut self, now: Duration, id: u64) {
        if let Some(pull) = self.pulls.get_mut(&id) {
            pull.is_deferred = true;
            self.has_relay |= pull.node.is_none();
            let address = pull.address;
            self.handle_activity(now, address);
            self.may_pull = true;
        }
    }

    /// Ends a pull. A delivery for a pull that has already ended is ignored.
    pub fn handle_delivery(&mut self, now: Duration, delivery: &Delivery) {
        self.skip_pause(now);
        let late = self.late_pulls.remove(&delivery.id);
        let late = late.inspect(|pull| self.end_late_pull(pull));
        let Some(pull) = late.or_else(|| self.end_pull(delivery.id)) else {
            return;
        };
        let round_trip = now
            .saturating_sub(pull.sent_at)
            .saturating_sub(delivery.source_wait);
        self.window
            .record_delivery(now, delivery.wire_bytes, round_trip);
        self.rate_meter.record_delivery(now, delivery.wire_bytes);
        let mut mean_round_trip = round_trip;
        if let Some(source) = self.sources.get_mut(pull.address) {
            source
                .window
                .record_delivery(now, delivery.wire_bytes, round_trip);
            source.record_response(now, round_trip);
            if pull.node.is_none() {
                source.relayed_at = now;
            }
            mean_round_trip = source.window.get_mean_round_trip();
        }
        self.has_relay |= pull.node.is_none();
        self.held_bytes += delivery.selected_bytes;
        self.download_reporter
            .record_delivery(now, delivery.selected_bytes);
        self.download_reporter
            .record_delays(round_trip, delivery.source_wait);
        let unserved_bytes = pull.byte_count.saturating_sub(delivery.wire_bytes);
        self.next_pull_at = self
            .next_pull_at
            .saturating_sub(self.get_limited_duration(unserved_bytes));
        for (block, outcome) in pull.blocks.iter().zip(&delivery.outcomes) {
            self.apply_outcome(now, &pull, block, outcome);
        }
        if let Some(assignment) = self.assignments.get_mut(&pull.assignment) {
            let assigned = &mut assignment.sources[pull.source_index];
            assigned.received_bytes += delivery.selected_bytes;
            assigned.round_trip = mean_round_trip;
            assigned.empty_response_count = match delivery.selected_bytes {
                0 if assigned.node.is_some() => (assigned.empty_response_count + 1).min(u64::BITS),
                _ => 0,
            };
        }
    }

    fn apply_outcome(
        &mut self,
        now: Duration,
        pull: &OutstandingPull,
        block: &ClaimedBlock,
        outcome: &BlockOutcome,
    ) {
        let (served, absence) = match outcome {
            BlockOutcome::Complete => (&block.leaves, None),
            BlockOutcome::Partial { served, reason } => (served, Some(*reason)),
        };
        self.coverage.add_held(block.segment, served);
        if !served.is_empty() {
            self.record_progress(now);
        }
        if let Some(absence) = absence {
            self.apply_absence(now, pull, block, served, absence);
        }
    }

    /// Records why the source has not served all of `block`, and passes the rest to the next fallback.
    fn apply_absence(
        &mut self,
        now: Duration,
        pull: &OutstandingPull,
        block: &ClaimedBlock,
        served: &RangeSet,
        absence: Absence,
    ) {
        let unserved_bytes = block.leaves.count().saturating_sub(served.count()) * LEAF_BYTES;
        let served = self.coverage.positions.absorb_gaps(block.segment, served);
        let mut unserved = self
            .coverage
            .intersect_missing(&block.positions)
            .subtract(&served);
        if let Some(node) = pull.node {
            self.watch.add_refusal(node, absence, &unserved);
        }
        // A holder that lacks some leaves for these reasons serves nothing of their segment.
        let segment = self.coverage.positions.get_segment(block.segment);
        let absent_segment = segment
            .filter(|_| {
                matches!(
                    absence,
                    Absence::NotHeld | Absence::Unready | Absence::Blocked | Absence::TimedOut
                ) && pull.node.is_some()
            })
            .map(|segment| segment.get_range());
        let Some(assignment) = self.assignments.get_mut(&pull.assignment) else {
            return;
        };
        let assigned = &mut assignment.sources[pull.source_index];
        if absence == Absence::Unready {
            assigned.add_shortfall(ShortfallCause::Unready, &unserved);
            return assigned.abandon(ShortfallCause::Unready);
        }
        if let Some(segment) = absent_segment {
            unserved = unserved.union(&assigned.take_pending(segment));
        }
        assignment.mark_exhausted(now, pull.source_index, &unserved, unserved_bytes);
    }

    /// Removes pull `id` from every record.
    pub(super) fn end_pull(&mut self, id: u64) -> Option<OutstandingPull> {
        let pull = self.pulls.remove(&id)?;
        for block in &pull.blocks {
            self.coverage.release(block);
        }
        if let Some(source) = self.sources.get_mut(pull.address) {
            source.pull_count -= 1;
            source.outstanding_bytes -= pull.byte_count;
        }
        if let Some(assignment) = self.assignments.get_mut(&pull.assignment) {
            assignment.pull_count -= 1;
        }
        self.relay_revision += 1;
        self.may_pull = true;
        Some(pull)
    }
}
