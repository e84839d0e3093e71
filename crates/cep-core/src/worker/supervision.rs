//! The events of the failure detector, and the periodic check that acts on them.

use std::net::SocketAddr;
use std::time::Duration;

use cep_messages::dispatch::WorkerReport;
use cep_messages::liveness::LivenessReply;
use cep_messages::pull::{Absences, ProbeReply};

use super::assignment::ActiveAssignment;
use super::availability::DirectPull;
use super::sources::{MIN_STALL_TIMEOUT, Silence};
use super::{Action, PathError, Worker};

const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// The limit of one sample of the timer's delay.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(50);
/// A check that is this late shows that the process was paused or starved.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

impl Worker {
    /// The handshake with `address` has completed, or part of a response has arrived.
    pub fn handle_activity(&mut self, now: Duration, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(address) {
            source.heard_at = now;
            if source.is_holder {
                self.availability.handle_activity(now, address);
            }
        }
    }

    /// The source at `address` has answered an [`Action::Probe`].
    pub fn handle_probe_reply(&mut self, now: Duration, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(address) {
            source.handle_probe_reply(now);
            if source.is_holder && !source.is_idle() {
                self.availability.handle_probe_reply(now, address);
            }
        }
    }

    /// An [`Action::Ping`] has ended, however late. A reply counts only for the node that it names.
    pub fn handle_ping_result(
        &mut self,
        now: Duration,
        address: SocketAddr,
        result: Result<ProbeReply, PathError>,
    ) {
        let error = result.err().filter(|&error| error != PathError::Local);
        self.availability.handle_path_test(now, address, error);
        match result {
            Ok(reply) => self.availability.handle_ping(now, address, Some(reply)),
            Err(PathError::Local) => {}
            Err(_) => self.availability.handle_ping(now, address, None),
        }
    }

    /// A replica has answered an [`Action::QueryLiveness`].
    pub fn handle_liveness(&mut self, now: Duration, reply: &LivenessReply) {
        self.availability.handle_liveness(now, reply);
    }

    /// The holder at `address` has answered an [`Action::ListHoldings`].
    pub fn handle_absences(&mut self, now: Duration, address: SocketAddr, absences: &Absences) {
        self.skip_pause(now);
        let absences = self.coverage.positions.locate_absences(absences);
        self.availability
            .handle_absences(now, address, &absences, &self.coverage);
        self.handle_probe_reply(now, address);
    }

    /// The connection to `address` has ended. Its work goes back to the leader.
    pub fn handle_source_failure(&mut self, now: Duration, address: SocketAddr, error: PathError) {
        if error == PathError::Local {
            // The requests of one process would otherwise wait for each other's descriptors.
            self.actions
                .extend(self.sources.take_unused().map(Action::Disconnect));
        }
        let source = self.sources.get_mut(address);
        let Some(source) = source.filter(|source| !source.is_idle()) else {
            return self.sources.remove(address);
        };
        self.availability
            .handle_pull_error(now, source.heard_at, address, error);
        self.release_source(address);
        self.drop_pulls(address);
        self.sources.remove(address);
    }

    /// A pull of the caller from the holder at `address` has failed before this worker existed.
    pub fn handle_earlier_failure(&mut self, now: Duration, address: SocketAddr) {
        self.availability
            .handle_pull_error(now, Duration::ZERO, address, PathError::Rejection);
    }

    pub(super) fn get_next_check(&self) -> Duration {
        self.checked_at + CHECK_INTERVAL
    }

    /// Excludes a pause that has ended at `now` from every timeout. The check stays due.
    pub(super) fn skip_pause(&mut self, now: Duration) {
        let delay = now.saturating_sub(self.get_next_check());
        if delay >= PAUSE_THRESHOLD {
            self.checked_at += delay;
            self.progress_at = now.min(self.progress_at + delay);
            self.sources.skip_pause(now, delay);
            self.availability.skip_pause(now, delay);
        }
    }

    /// Runs the check if it is due.
    pub(super) fn check_sources(&mut self, now: Duration) {
        let Some(delay) = now.checked_sub(self.get_next_check()) else {
            return;
        };
        self.skip_pause(now);
        self.checked_at = now;
        self.timer_delay = (self.timer_delay * 3 + delay.min(MAX_TIMER_DELAY)) / 4;
        if self.has_readable_bytes() {
            self.progress_at = now;
        }
        self.cancel_superseded_pulls();
        if self.coverage.is_complete() {
            return;
        }
        let round_trip = self.window.get_mean_round_trip();
        let pulls = self.pulls.values().chain(self.late_pulls.values());
        let relayed = pulls.filter(|pull| pull.node.is_none() && !pull.is_accepted);
        let relayed: Vec<_> = relayed.map(|pull| (pull.address, pull.sent_at)).collect();
        for (address, sent_at) in relayed {
            let source = self.sources.get_mut(address);
            if source.is_some_and(|source| source.take_relay_timeout(now, sent_at)) {
                self.release_source(address);
            }
        }
        for (address, silence) in self.sources.take_silent(now, round_trip) {
            match silence {
                Silence::NeedsProbe => self.actions.push_back(Action::Probe(address)),
                Silence::Slow => {
                    self.availability
                        .handle_silence(now.saturating_sub(MIN_STALL_TIMEOUT), address);
                    self.release_source(address);
                }
            }
        }
        // Pulls may have become overdue, which frees window.
        self.may_pull |= !self.assignments.is_empty();
        let is_idle = self.pulls.is_empty() && self.has_readable_bytes();
        self.actions.extend(
            self.availability
                .take_idle_test(now, is_idle, &self.coverage),
        );
        let plan = self.availability.plan_probes(now, &self.coverage);
        self.actions.extend(plan.actions);
        for address in plan.queried_holders {
            if self.sources.can_query(now, address) {
                self.availability.record_query(now, address);
                if self.open_source(now, address).take_probe(now) {
                    self.actions.push_back(Action::ListHoldings(address));
                }
            }
        }
        for (node, address) in self.availability.list_sampled_holders() {
            while self.issue_samples(now, node, address).is_some() {}
        }
        self.update_direct_pulls(plan.direct_pulls);
        if self.reporter.is_synchronized()
            && let Some(nodes) = self.availability.take_unreachable_nodes(now)
        {
            self.actions
                .push_back(Action::Report(WorkerReport::Unreachable(nodes)));
        }
        if self.is_acknowledged {
            self.update_report(now);
        }
    }

    /// Restricts the running direct pulls to `planned`, and starts those of it that are due.
    fn update_direct_pulls(&mut self, mut planned: Vec<DirectPull>) {
        let assignments = self.assignments.values_mut();
        for running in assignments.filter(|assignment| assignment.message.is_none()) {
            let index = planned.iter().position(|pull| {
                (Some(pull.node), pull.priority) == (running.sources[0].node, running.priority)
            });
            let kept = index.map(|index| planned.swap_remove(index).positions);
            running.revoke(&running.positions.subtract(&kept.unwrap_or_default()));
        }
        for pull in planned.into_iter().filter(|pull| pull.is_due) {
            if pull.is_probe {
                self.release_for_probe(pull.address, &pull.positions);
            }
            self.add_assignment(ActiveAssignment::direct(pull));
        }
    }
}
