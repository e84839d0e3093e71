//! Applies the results of pulls: deferrals, deliveries and failed connections.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_messages::dispatch::ShortfallCause;
use cep_messages::pull::{Absence, BlockOutcome};

use super::pulls::OutstandingPull;
use super::{ClaimedBlock, UnavailableReason, Worker};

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
            let address = pull.address;
            self.handle_activity(now, address);
            self.may_pull = true;
        }
    }

    /// Ends a pull. A delivery for a pull that has already ended is ignored.
    pub fn handle_delivery(&mut self, now: Duration, delivery: &Delivery) {
        let Some(pull) = self.end_pull(delivery.id) else {
            return;
        };
        let round_trip = now
            .saturating_sub(pull.sent_at)
            .saturating_sub(delivery.source_wait);
        self.window
            .record_delivery(now, delivery.wire_bytes, round_trip);
        self.rate_meter.record_delivery(now, delivery.wire_bytes);
        if let Some(source) = self.sources.get_mut(pull.address) {
            source
                .window
                .record_delivery(now, delivery.wire_bytes, round_trip);
            source.heard_at = now;
            source.delivered_at = now;
        }
        self.availability.handle_answer(now, pull.address);
        self.held_bytes += delivery.selected_bytes;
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
        let Some(assignment) = self.assignments.get(&pull.assignment) else {
            return;
        };
        let assigned = &assignment.sources[pull.source_index];
        let segment = self
            .coverage
            .positions
            .get_segment(block.segment)
            .map(|segment| segment.get_range());
        if !served.is_empty() {
            self.availability.handle_delivery();
            if assigned.node.is_none() {
                self.availability
                    .handle_relay_delivery(now, &block.positions);
            }
        }
        let Some(absence) = absence else {
            if let Some(node) = assigned.node {
                self.availability.handle_service(node, &block.positions);
            }
            return;
        };
        self.apply_absence(now, pull, block, absence, segment);
    }

    /// Records why the source has not served all of `block`, whose segment has the positions
    /// `segment`, and passes the rest to the next fallback.
    fn apply_absence(
        &mut self,
        now: Duration,
        pull: &OutstandingPull,
        block: &ClaimedBlock,
        absence: Absence,
        segment: Option<Range<u64>>,
    ) {
        let Some(assignment) = self.assignments.get_mut(&pull.assignment) else {
            return;
        };
        let assigned = &mut assignment.sources[pull.source_index];
        let mut unserved = self.coverage.intersect_missing(&block.positions);
        match (absence, assigned.node, segment) {
            (Absence::Unready, ..) => {
                assigned.add_shortfall(ShortfallCause::Unready, &unserved);
                assigned.abandon(ShortfallCause::Unready);
                return;
            }
            // The holder has nothing of the segment.
            (Absence::NotHeld, Some(node), Some(segment)) => {
                unserved = unserved.union(&assigned.take_pending(segment.clone()));
                self.availability.handle_denial(
                    now,
                    node,
                    &segment.into(),
                    UnavailableReason::Missing,
                );
            }
            // The leaves are missing only as long as the segment's other holders do not answer.
            (Absence::NotPublished | Absence::Blocked, Some(node), _) => {
                self.availability.handle_denial(
                    now,
                    node,
                    &unserved,
                    UnavailableReason::Unreachable,
                );
            }
            (Absence::Damaged, Some(node), _) => {
                self.availability
                    .handle_denial(now, node, &unserved, UnavailableReason::Corrupt);
            }
            _ => {}
        }
        assignment.mark_exhausted(pull.source_index, &unserved);
    }

    /// Removes pull `id` from every record.
    fn end_pull(&mut self, id: u64) -> Option<OutstandingPull> {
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

    /// The connection to `address` has failed or has carried an invalid response. Ends its pulls
    /// and stops every assignment from using it.
    pub fn handle_source_failure(&mut self, address: SocketAddr) {
        let Some(source) = self.sources.remove(address) else {
            return;
        };
        if source.is_idle() {
            return;
        }
        self.availability
            .handle_failure(source.heard_at, address, source.pull_count > 0);
        let pulls = self
            .pulls
            .iter()
            .filter(|(_, pull)| pull.address == address);
        for id in pulls.map(|(&id, _)| id).collect::<Vec<_>>() {
            let Some(pull) = self.end_pull(id) else {
                continue;
            };
            let Some(assignment) = self.assignments.get_mut(&pull.assignment) else {
                continue;
            };
            for block in &pull.blocks {
                assignment.sources[pull.source_index]
                    .add_shortfall(ShortfallCause::Failed, &block.positions);
            }
        }
        let sources = self
            .assignments
            .values_mut()
            .flat_map(|assignment| &mut assignment.sources);
        for assigned in sources.filter(|assigned| assigned.address == address) {
            assigned.abandon(ShortfallCause::Failed);
        }
        self.may_pull = true;
    }
}
