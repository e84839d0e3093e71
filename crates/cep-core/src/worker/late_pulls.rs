//! Moves the work of a slow source elsewhere, and keeps its connection and its pulls.
//!
//! A pull of a slow source becomes *late*: its leaves are no longer in flight, so other sources may
//! be asked for them. The first response for a leaf is stored and any other is dropped. A source
//! gets no pull while it has a late one, so slowness repeats at most one window per source.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::dispatch::ShortfallCause;

use super::assignment::AssignedSource;
use super::{Action, OutstandingPull, Worker};

/// A second source takes over a pull only after this many times its duration at the receiver's peak
/// rate. Repeated bytes then cost little, also where all sources are slow.
const TAKEOVER_DURATION_FACTOR: f64 = 16.0;

impl Worker {
    /// Makes each overdue pull late for whose leaves the leader has since assigned another source, and
    /// passes them to that. It applies only while no other pull occupies the link.
    pub(super) fn take_over_overdue_pulls(&mut self, now: Duration) {
        let (min_age, rate) = (self.window.get_overdue_age(), self.get_download_rate());
        let is_overdue = |pull: &OutstandingPull| {
            let age = now.saturating_sub(pull.sent_at);
            age >= min_age
                && age.as_secs_f64() * rate as f64
                    >= TAKEOVER_DURATION_FACTOR * pull.byte_count as f64
        };
        if (self.pulls.values())
            .any(|pull| pull.is_accepted || !pull.is_deferred && !is_overdue(pull))
        {
            return;
        }
        for id in self.select_pulls(is_overdue) {
            let pull = &self.pulls[&id];
            let positions = pull.collect_positions();
            let successor = self.assignments.iter().find(|(key, assignment)| {
                let source = &assignment.sources[0];
                key.1 > pull.assignment.1
                    && assignment.message.is_some()
                    && assignment.pull_count == 0
                    // A partial relay would supersede the pull, and pass its rest back to the same source.
 && (assignment.sources.iter()).all(|other| other.address != pull.address)
                    && !source.has_shortfall()
                    && !self.has_late_pull(source.address, source.node.is_some())
                    && positions.subtract(&assignment.positions).is_empty()
            });
            if let Some((&key, _)) = successor {
                self.release_pull(id, |_, _| {});
                let assignment = self.assignments.get_mut(&key).expect("it was found");
                assignment.sources[0].pending.extend(positions.iter());
            }
        }
    }

    /// Returns whether the driver may store the response to pull `id`. If so, it must then call
    /// [`Worker::handle_delivery`], or fail the connection.
    pub fn accept_response(&mut self, id: u64) -> bool {
        if let Some(pull) = self.pulls.get_mut(&id) {
            pull.is_accepted = true;
            return true;
        }
        let Some(mut pull) = self.late_pulls.remove(&id) else {
            return false;
        };
        let positions = pull.collect_positions();
        let overlaps =
            |other: &OutstandingPull| !other.collect_positions().intersect(&positions).is_empty();
        let mut others = self.pulls.values().chain(self.late_pulls.values());
        let is_first = pull
            .blocks
            .iter()
            .all(|block| self.coverage.is_missing(block))
            && !others.any(|other| other.is_accepted && overlaps(other));
        if !is_first || pull.is_cancelled {
            self.end_late_pull(&pull);
            return false;
        }
        // The assignments of the competing pulls go on with the leaves that this response lacks.
        for id in self.select_pulls(overlaps) {
            self.release_pull(id, |assigned, positions| {
                assigned.pending.extend(positions.iter());
            });
        }
        self.coverage.reclaim(&positions);
        // A source with a pull is not evicted.
        if let Some(source) = self.sources.get_mut(pull.address) {
            source.pull_count += 1;
        }
        pull.is_accepted = true;
        self.late_pulls.insert(id, pull);
        true
    }

    /// Returns whether an accepted response has yet to be delivered.
    pub(super) fn is_storing(&self) -> bool {
        let mut pulls = self.pulls.values().chain(self.late_pulls.values());
        pulls.any(|pull| pull.is_accepted) || self.accepted_block_count > 0
    }

    /// Cancels the late pulls with leaves that have arrived from elsewhere. Their responses would be
    /// dropped, and those of many workers can fill a slow link for minutes.
    pub(super) fn cancel_superseded_pulls(&mut self) {
        for (&id, pull) in &mut self.late_pulls {
            let is_needed = pull
                .blocks
                .iter()
                .all(|block| self.coverage.is_missing(block));
            if !is_needed && !pull.is_accepted && !std::mem::replace(&mut pull.is_cancelled, true) {
                self.actions.push_back(Action::Cancel(pull.address, id));
            }
        }
    }

    /// Returns whether a late pull prevents another one from `address`. A node's cache or stage does
    /// not hold up a pull that `is_from_holder`.
    pub(super) fn has_late_pull(&self, address: SocketAddr, is_from_holder: bool) -> bool {
        let mut pulls = self.late_pulls.values();
        pulls.any(|pull| pull.address == address && (pull.node.is_some() || !is_from_holder))
    }

    /// Returns all work of the source at `address` to the leader. Its pulls become late.
    pub(super) fn release_source(&mut self, address: SocketAddr) {
        for id in self.select_pulls(|pull| pull.address == address && !pull.is_accepted) {
            self.release_pull(id, AssignedSource::add_failure);
        }
        let assignments = self.assignments.values_mut();
        let sources = assignments.flat_map(|assignment| &mut assignment.sources);
        for assigned in sources.filter(|assigned| assigned.address == address) {
            assigned.abandon(ShortfallCause::Failed);
        }
        self.may_pull = true;
    }

    /// Forgets the pulls of a connection that has ended, and returns them to the leader.
    pub(super) fn drop_pulls(&mut self, address: SocketAddr) {
        for id in self.select_pulls(|pull| pull.address == address) {
            self.release_pull(id, AssignedSource::add_failure);
        }
        let late = self
            .late_pulls
            .extract_if(.., |_, pull| pull.address == address);
        for (_, pull) in late.collect::<Vec<_>>() {
            self.end_late_pull(&pull);
        }
    }

    /// Updates the records for a `pull` that has been removed from the late pulls.
    pub(super) fn end_late_pull(&mut self, pull: &OutstandingPull) {
        if pull.is_accepted {
            pull.blocks
                .iter()
                .for_each(|block| self.coverage.release(block));
        }
        if let Some(source) = self.sources.get_mut(pull.address) {
            source.late_pull_count -= 1;
            source.pull_count -= usize::from(pull.is_accepted);
        }
        self.relay_revision += 1;
        self.may_pull = true;
    }

    fn select_pulls(&self, predicate: impl Fn(&OutstandingPull) -> bool) -> Vec<u64> {
        let pulls = self.pulls.iter().filter(|(_, pull)| predicate(pull));
        pulls.map(|(&id, _)| id).collect()
    }

    /// Makes pull `id` late, and passes its positions to `return_positions`.
    fn release_pull(
        &mut self,
        id: u64,
        return_positions: impl FnOnce(&mut AssignedSource, &RangeSet),
    ) {
        let Some(mut pull) = self.end_pull(id) else {
            return;
        };
        pull.is_accepted = false;
        if let Some(assignment) = self.assignments.get_mut(&pull.assignment) {
            let assigned = &mut assignment.sources[pull.source_index];
            return_positions(assigned, &pull.collect_positions());
        }
        if let Some(source) = self.sources.get_mut(pull.address) {
            source.late_pull_count += 1;
        }
        self.late_pulls.insert(id, pull);
    }
}

impl OutstandingPull {
    fn collect_positions(&self) -> RangeSet {
        let blocks = self.blocks.iter();
        blocks.flat_map(|block| block.positions.iter()).collect()
    }
}
