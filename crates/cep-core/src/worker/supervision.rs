//! The periodic check for stalled sources and unavailable ranges.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{Extent, FileId, LEAF_BYTES, RangeSet};
use cep_messages::pull::ProbeReply;

use super::assignment::ActiveAssignment;
use super::availability::{PROBE_BATCH_INTERVAL, PullPurpose};
use super::sources::Silence;
use super::{Action, UnavailableReason, Worker};

/// The interval of the check while there are assignments, and otherwise.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(700);
/// The limit of one sample of the timer's delay.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(50);
/// A check that is this late shows that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);
/// The interval at which the holder list is fetched again while ranges lack evidence.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// Selected bytes of one segment without a reachable, intact source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnavailableExtent {
    pub file: FileId,
    pub bytes: Extent,
    pub reason: UnavailableReason,
}

impl Worker {
    /// Part of a response has arrived from `address`.
    pub fn handle_activity(&mut self, now: Duration, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(address) {
            source.heard_at = now;
        }
    }

    /// The source at `address` has answered a probe.
    pub fn handle_probe_reply(&mut self, now: Duration, address: SocketAddr, reply: ProbeReply) {
        if !reply.is_readable {
            self.availability.handle_blockage(now, address);
            self.disconnect(address);
        } else if let Some(source) = self.sources.get_mut(address) {
            source.is_probe_pending = false;
            source.heard_at = now;
            let has_returned = self.availability.is_failing(address);
            self.availability
                .handle_probe_reply(now, address, reply.node);
            // The answer postpones a report, and the holder may be gone again by the next check.
            if has_returned && self.is_acknowledged {
                self.recover_ranges(now);
            }
        }
    }

    /// The caller has failed to reach the holder at `address` before it created this worker. The
    /// leader's word about that holder then does not postpone a report.
    pub fn handle_earlier_failure(&mut self, address: SocketAddr) {
        self.availability.handle_earlier_failure(address);
    }

    /// Returns the unavailable selected bytes as disjoint extents, in no particular order.
    pub fn list_unavailable(&self) -> Vec<UnavailableExtent> {
        let positions = &self.coverage.positions;
        let mut extents = Vec::new();
        for (reason, set) in &self.unavailable {
            let missing = self.coverage.intersect_missing(set);
            let parts: Vec<_> = missing
                .iter()
                .flat_map(|range| positions.split(range))
                .collect();
            for parts in parts.chunk_by(|left, right| left.0.record.id == right.0.record.id) {
                let segment = parts[0].0;
                let selected = positions.layout().get_selected_extent(segment.record.id);
                let clipped = parts.iter().map(|(_, range)| {
                    let leaves = segment.to_leaves(range);
                    selected.clip(leaves.start * LEAF_BYTES..leaves.end * LEAF_BYTES)
                });
                let clipped = clipped.filter(|extent| !extent.is_empty()).collect();
                extents.push(UnavailableExtent {
                    file: segment.record.file,
                    bytes: Extent::from_extents(clipped).expect("their bounds are disjoint"),
                    reason: *reason,
                });
            }
        }
        extents.retain(|extent| !extent.bytes.is_empty());
        extents
    }

    pub(super) fn get_next_check(&self) -> Duration {
        self.checked_at
            + if self.availability.has_queued_probes() {
                PROBE_BATCH_INTERVAL
            } else if self.assignments.is_empty() {
                IDLE_CHECK_INTERVAL
            } else {
                CHECK_INTERVAL
            }
    }

    /// Runs the check if it is due.
    pub(super) fn check_sources(&mut self, now: Duration) {
        let Some(delay) = now.checked_sub(self.get_next_check()) else {
            return;
        };
        self.checked_at = now;
        self.timer_delay = (self.timer_delay * 3 + delay.min(MAX_TIMER_DELAY)) / 4;
        if delay >= PAUSE_THRESHOLD {
            self.sources.skip_pause(now, delay);
            self.availability.skip_pause(now, delay);
        }
        for (address, silence) in self
            .sources
            .find_silent(now, self.window.get_mean_round_trip())
        {
            match silence {
                Silence::NeedsProbe => self.probe(now, address),
                Silence::Stalled if self.is_awaiting_probe(now, address) => {}
                Silence::Stalled => self.handle_stall(address),
            }
        }
        // Pulls may have become overdue, which frees window.
        self.may_pull |= !self.assignments.is_empty();
        if self.is_acknowledged && !self.coverage.is_complete() {
            self.recover_ranges(now);
            self.update_unavailable(now);
        }
    }

    fn handle_stall(&mut self, address: SocketAddr) {
        let source = self.sources.get_mut(address);
        if let Some(source) = source.filter(|source| source.pull_count > 0) {
            self.availability.handle_stall(source.heard_at);
        }
        self.disconnect(address);
    }

    fn is_awaiting_probe(&mut self, now: Duration, address: SocketAddr) -> bool {
        let source = self.sources.get_mut(address);
        source.is_some_and(|source| source.pull_count == 0)
            && self.availability.is_probe_running(now, address)
    }

    /// Sends a probe unless one is pending.
    fn probe(&mut self, now: Duration, address: SocketAddr) {
        let source = self.sources.open(now, address);
        let is_ping = source.pull_count == 0 && self.availability.allows_ping(address);
        let is_new = !std::mem::replace(&mut source.is_probe_pending, true);
        self.actions.extend(
            self.sources
                .take_evicted()
                .into_iter()
                .map(Action::Disconnect),
        );
        if is_new {
            self.actions.push_back(if is_ping {
                Action::Ping(address)
            } else {
                Action::Probe(address)
            });
        }
    }

    /// Closes the connection of an unanswered probe, unless it has pulls. That is no failure.
    fn cancel_probe(&mut self, address: SocketAddr) {
        if self
            .sources
            .get_mut(address)
            .is_some_and(|source| source.pull_count == 0)
        {
            self.sources.remove(address);
            self.actions.push_back(Action::Disconnect(address));
        }
    }

    fn disconnect(&mut self, address: SocketAddr) {
        self.handle_source_failure(address);
        self.actions.push_back(Action::Disconnect(address));
    }

    /// Probes the holders of ranges without evidence, and pulls directly from those that answer.
    fn recover_ranges(&mut self, now: Duration) {
        let recovery = self.availability.plan_recovery(now, &self.coverage);
        for address in recovery.probes.cancelled {
            self.cancel_probe(address);
        }
        for address in recovery.probes.added {
            self.probe(now, address);
            self.availability.handle_probe_sent(now, address);
        }
        if !recovery.unplanned.is_empty() && now >= self.next_refresh_at {
            self.next_refresh_at = now + REFRESH_INTERVAL;
            self.actions.push_back(Action::RefreshHolders);
        }
        // A direct pull ends as soon as the leader can plan its range again.
        for assignment in self
            .assignments
            .values_mut()
            .filter(|assignment| assignment.message.is_none())
        {
            assignment.revoke(&assignment.positions.subtract(&recovery.unplanned));
        }
        for pull in recovery.direct_pulls {
            let is_keep_alive = pull.purpose == PullPurpose::KeepAlive;
            let direct = ActiveAssignment::direct(pull);
            let identify =
                |assignment: &ActiveAssignment| (assignment.sources[0].node, assignment.priority);
            let mut active = self
                .assignments
                .values()
                .filter(|assignment| assignment.message.is_none());
            if is_keep_alive || !active.any(|assignment| identify(assignment) == identify(&direct))
            {
                self.add_assignment(direct);
            }
        }
    }

    fn update_unavailable(&mut self, now: Duration) {
        let mut unavailable = self.availability.find_unavailable(now, &self.coverage);
        unavailable.retain(|(_, positions)| self.has_selected_leaf(positions));
        // A relay may have some bytes of a reported cell, so the request lasts while any arrive.
        self.is_exhausted = !unavailable.is_empty()
            && !self.coverage.is_verifying()
            && !self.availability.is_relay_delivering(now)
            && !self.has_selected_leaf(&self.subtract_from_missing(&unavailable));
        if unavailable != self.unavailable {
            self.unavailable = unavailable;
            self.actions.push_back(Action::AnnounceUnavailable);
        }
    }

    fn subtract_from_missing(&self, groups: &[(UnavailableReason, RangeSet)]) -> RangeSet {
        let sets = groups.iter().map(|(_, positions)| positions);
        sets.fold(self.coverage.get_missing(), |rest, set| rest.subtract(set))
    }

    fn has_selected_leaf(&self, set: &RangeSet) -> bool {
        let positions = &self.coverage.positions;
        let mut parts = set
            .ranges()
            .iter()
            .flat_map(|range| positions.split(range.clone()));
        parts.any(|(segment, range)| positions.has_selected_leaf(segment, &range))
    }
}
