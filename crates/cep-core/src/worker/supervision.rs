//! The events of the sources' connections, and the periodic check of sources and holders.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::WorkerReport;

use super::sources::Silence;
use super::stall::{Stall, StallReason};
use super::{Action, ReportState, Worker};
use crate::monitor::{CHECK_INTERVAL, HolderMonitor, SUSPICION_TIMEOUT};
use crate::running_clock::PAUSE_THRESHOLD;

/// The limit of one sample of the timer's delay.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(50);
const MAX_FIRST_PING_COUNT: usize = 8;

impl Worker {
    /// The kernel at `address` has accepted a connection. Behind a long queue, that is the first evidence.
    pub fn handle_connected(&mut self, now: Duration, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(address) {
            source.record_packet(now);
        }
    }

    /// The handshake with `address` has completed, or part of a response has arrived.
    pub fn handle_activity(&mut self, now: Duration, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(address) {
            source.record_answer(now);
        }
    }

    /// The source at `address` has answered an [`Action::Probe`].
    pub fn handle_probe_reply(&mut self, now: Duration, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(address) {
            source.handle_probe_reply(now);
        }
    }

    /// The connection to `address` has ended. Its work goes back to the leader.
    pub fn handle_source_failure(&mut self, address: SocketAddr) {
        if (self.sources.get_mut(address)).is_some_and(|source| !source.is_idle()) {
            self.release_source(address);
            self.drop_pulls(address);
        }
        self.sources.remove(address);
    }

    /// Returns when [`Worker::check_holders`] is due.
    pub fn get_next_check(&self) -> Duration {
        self.checked_at + CHECK_INTERVAL
    }

    /// Excludes a pause that has ended at `now` from every timeout. The check stays due.
    pub(super) fn skip_pause(&mut self, now: Duration) {
        let delay = now.saturating_sub(self.get_next_check());
        if delay >= PAUSE_THRESHOLD {
            self.checked_at += delay;
            self.progress_at = now.min(self.progress_at + delay);
            self.sources.skip_pause(now, delay);
            self.leader.skip_pause(now, delay);
            self.watch.skip_pause(delay);
            (self.report.state, self.report.resumed_at) = (ReportState::Pending, Some(now));
        }
    }

    /// Makes the periodic check due.
    pub fn request_check(&mut self, now: Duration) {
        self.checked_at = self.checked_at.min(now.saturating_sub(CHECK_INTERVAL));
    }

    /// Omits the periodic check that is due, for a driver that has stopped the worker.
    pub fn skip_check(&mut self, now: Duration) {
        self.checked_at = now;
    }

    /// Runs the periodic check if it is due. All calls need the same `monitor`, whose clock the worker uses.
    /// The driver then executes the actions of `monitor`.
    pub fn check_holders(&mut self, now: Duration, monitor: &mut HolderMonitor) {
        let Some(delay) = now.checked_sub(self.get_next_check()) else {
            return;
        };
        self.skip_pause(now);
        self.checked_at = now;
        self.timer_delay = (self.timer_delay * 3 + delay.min(MAX_TIMER_DELAY)) / 4;
        if self.has_readable_bytes() {
            self.record_progress(now);
        }
        self.check_admission(now, monitor);
        self.cancel_superseded_pulls();
        if self.delegation.is_some() {
            return self.check_delegated_holders(now, monitor);
        }
        let missing = self.coverage.get_missing();
        let cached = self.get_needed().subtract(&missing);
        if self.coverage.is_complete() && cached.is_empty() {
            if self.demand.is_some() {
                self.watch.suspend(now);
            }
            return;
        }
        self.check_sources(now);
        let unplanned = cached.union(&self.coverage.get_blocked());
        let (watched, mut scope) = (missing.union(&unplanned), self.leader.get_scope(now));
        scope.has_unplanned_positions = !unplanned.is_empty();
        (self.watch).update(now, monitor, &self.coverage.positions, &watched, scope);
        self.ping_unused_holders(now, monitor, &missing);
        self.verify_throttled_nodes(now, monitor);
        self.update_direct_pulls(now, &missing);
        let verdict = self.watch.get_verdict();
        if self.leader.take_refresh(now, &verdict.unsupported) {
            self.actions.push_back(Action::RefreshHolders);
        }
        if self.reporter.is_synchronized()
            && let Some(nodes) = (self.leader)
                .take_unreachable_nodes(&verdict.cut_off_nodes, |node| monitor.is_failing(node))
        {
            self.actions
                .push_back(Action::Report(WorkerReport::Unreachable(nodes)));
        }
        if self.is_acknowledged {
            self.update_report(now, &missing);
        }
    }

    /// Probes the silent sources, and returns the work of the slow ones to the leader.
    fn check_sources(&mut self, now: Duration) {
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
                _ if self.throttled.is_queued(address) => {}
                Silence::NeedsProbe => self.actions.push_back(Action::Probe(address)),
                // The leader moves the work of a throttled node.
                Silence::Slow
                    if self.throttled.contains(address) && self.leader.has_leader(now) => {}
                Silence::Slow => self.release_source(address),
            }
        }
        self.take_over_overdue_pulls(now);
        // Pulls may have become overdue, which frees window.
        self.may_pull |= !self.assignments.is_empty();
    }

    /// A worker that sends its holders no pull would not notice a partition. One that relays serve,
    /// or that has no assignment yet, pings some once. A stream that waits for its consumer pings the next.
    /// A ping also stands in for the connections that are closed before their path could time out.
    fn ping_unused_holders(
        &mut self,
        now: Duration,
        monitor: &mut HolderMonitor,
        missing: &RangeSet,
    ) {
        let mut pinged = Vec::new();
        let is_unused = self.has_relay || self.pull_count == 0;
        if is_unused && self.first_ping_at.take_if(|time| now >= *time).is_some() {
            pinged.extend(self.watch.iter_sources(missing));
            pinged.sort_by_key(|(node, ..)| node.0 ^ self.seed);
            pinged.truncate(MAX_FIRST_PING_COUNT);
        }
        let is_idle = self.pulls.is_empty() && self.has_readable_bytes();
        let mut pinged =
            Vec::from_iter(pinged.into_iter().map(|(node, address, _)| (node, address)));
        if now >= self.next_ping_at && (is_idle || self.evicted_holder.is_some()) {
            self.next_ping_at = now + SUSPICION_TIMEOUT;
            pinged.extend(self.evicted_holder.take().or_else(|| {
                let sources = self.watch.iter_sources(missing);
                let next = sources.min_by_key(|(.., positions)| positions.find_next(0));
                next.map(|(node, address, _)| (node, address))
            }));
        }
        for (node, address) in pinged {
            monitor.request_ping(now, node, address);
        }
    }
}

impl Worker {
    /// Returns the time since the last verified byte, without the pauses of this process.
    pub fn get_idle_time(&self) -> Duration {
        self.checked_at.saturating_sub(self.progress_at)
    }

    /// Like [`Worker::get_idle_time`], and includes the wait for the other tasks of an agent.
    pub fn get_time_without_bytes(&self) -> Duration {
        self.get_idle_time() + self.turn_wait
    }

    pub(super) fn record_progress(&mut self, now: Duration) {
        (self.progress_at, self.turn_wait) = (self.progress_at.max(now), Duration::ZERO);
    }

    /// Returns the cause of the current [`Worker::get_idle_time`].
    pub fn describe_stall(&self) -> Stall {
        let (unsupported, missing) = (&self.get_unsupported(), self.coverage.get_missing());
        let pulls = || self.pulls.values().chain(self.late_pulls.values());
        // The receiver of an agent stores into memory, and has no output.
        if self.demand.is_none() && (missing.is_empty() || self.is_storing()) {
            let (reason, nodes) = (StallReason::SlowOutput, Vec::new());
            return Stall { reason, nodes };
        }
        if let Some(delegation) = &self.delegation {
            return self.describe_agent_stall(&delegation.stall, &missing);
        }
        let (reason, positions) = if !unsupported.is_empty() {
            (StallReason::NoSource, unsupported)
        } else if pulls().next().is_some() {
            (StallReason::SlowSource, &missing)
        } else if self.leader.has_leader(self.checked_at) {
            (StallReason::Queued, &missing)
        } else {
            (StallReason::NoLeader, &missing)
        };
        let mut nodes: Vec<_> = self.watch.iter_holders(positions).collect();
        let is_slow = |node: &NodeId| pulls().any(|pull| pull.node == Some(*node));
        if reason == StallReason::SlowSource && nodes.iter().any(is_slow) {
            nodes.retain(is_slow);
        }
        Stall { reason, nodes }
    }
}
