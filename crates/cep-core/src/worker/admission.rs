//! The receiver's part of admission control: it reports late answers, and obeys the leader's list of
//! throttled nodes. Without a leader the waiters admit themselves in turn, so transfers need none.

use std::net::SocketAddr;
use std::time::Duration;

use cep_messages::dispatch::{ThrottledSource, WorkerReport};

use super::throttling::{DOUBLING_PERIOD, PING_COUNT, get_slot_delay};
use super::window::STARVED_TIMER_DELAY;
use super::{Action, Worker};
use crate::monitor::{CHECK_INTERVAL, HolderMonitor, SUSPICION_TIMEOUT, UNAVAILABLE_THRESHOLD};

/// The time for which a silent node that has queued this worker may still answer its pulls.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(6);
pub(super) const CONGESTED_PULL_BYTES: u64 = 4 << 10;
/// A slow receiver treats a new holder like a throttled one for this long, in which the leader can
/// throttle it. A few first windows of the usual size are a queue of 10 s on a link of 12 kB/s.
pub(super) const NEW_HOLDER_DURATION: Duration = Duration::from_secs(5);
/// The interval of the pings of a throttled node that is suspect, and the number of its waiters that
/// send one in each interval. More would fill a slow link, and one reply ends the suspicion of all.
const PING_INTERVAL_MS: u64 = 6_000;

impl Worker {
    pub(super) fn handle_throttled(&mut self, now: Duration, sources: &[ThrottledSource]) {
        self.throttled.sources = sources.iter().map(|&it| (it.address, it)).collect();
        (self.throttled.expires_at, self.throttled.is_inherited) = (now + SUSPICION_TIMEOUT, false);
        self.leave_queued_sources(now);
    }

    /// The source at `address` has refused its pulls at its connection limit. Like a late answer, that
    /// shows that it has too many receivers.
    pub fn handle_eviction(&mut self, address: SocketAddr) {
        self.throttled.evicting_sources.insert(address);
    }

    /// The periodic part, which precedes every probe and test.
    pub(super) fn check_admission(&mut self, now: Duration, monitor: &HolderMonitor) {
        let replies = (self.throttled.sources.values()).map(|it| monitor.get_path_delay(it.node));
        self.throttled.ping_reply = replies.fold(self.throttled.ping_reply, Ord::max);
        let has_leader = self.leader.has_leader(now);
        if !has_leader {
            self.throttled.admit_due_sources(now, self.seed);
        }
        // An admitted worker that pulls without an assignment judges the holder itself. Otherwise its
        // pull is its test.
        let pulls_directly = !has_leader || !self.leader.repeatedly_lost.is_empty();
        let nodes = (self.throttled.sources.values())
            .filter(|source| !(source.is_admitted && pulls_directly))
            .map(|&(mut source)| {
                source.has_announced = self.throttled.announced_nodes.contains(&source.node);
                (source.node, source)
            });
        self.leader.queued_nodes = nodes.collect();
        self.leave_queued_sources(now);
        let mut addresses = self.sources.take_late(now);
        // A starved worker causes its late answers itself.
        addresses.retain(|_| self.timer_delay < STARVED_TIMER_DELAY);
        addresses.extend(std::mem::take(&mut self.throttled.evicting_sources));
        let is_reported = self.reporter.is_synchronized();
        if is_reported && std::mem::take(&mut self.throttled.is_inherited) {
            let responsive = self.throttled.sources.values().filter(|it| {
                !it.is_unresponsive || monitor.has_replied(it.node, UNAVAILABLE_THRESHOLD)
            });
            addresses.extend(responsive.map(|source| source.address));
        }
        if is_reported && !addresses.is_empty() {
            let report = WorkerReport::LateAnswers(addresses);
            self.actions.push_back(Action::Report(report));
        }
    }

    /// The leader learns only of the paths that are in use, so no report rests on its judgement alone. A
    /// worker pings the throttled nodes that it suspects, and tells the leader of those that answer.
    /// Without a leader it also pings those whose slot only awaits a prompt reply.
    pub(super) fn verify_throttled_nodes(&mut self, now: Duration, monitor: &mut HolderMonitor) {
        let period = (now.as_millis() as u64 + self.seed % PING_INTERVAL_MS) / PING_INTERVAL_MS;
        let is_due = std::mem::replace(&mut self.throttled.ping_period, period) + 1 == period;
        let verdict = self.watch.get_verdict();
        if is_due && self.throttled.is_ping_allowed(now, self.seed) {
            let suspects = self.watch.iter_suspect_holders(&verdict.unsupported);
            let mut pinged =
                Vec::from_iter(suspects.filter_map(|node| self.leader.queued_nodes.get(&node)));
            let ping_index = period + self.seed / PING_INTERVAL_MS;
            if self.leader.is_current(now) {
                pinged.retain(|it| {
                    ping_index.is_multiple_of(it.waiter_count.div_ceil(PING_COUNT).max(1))
                });
            } else {
                if pinged.is_empty() {
                    let (origin, seed) = (self.throttled.expires_at, self.seed);
                    let is_slot_due =
                        |it: &_| now >= origin + get_slot_delay(it, DOUBLING_PERIOD, seed);
                    pinged.extend(self.throttled.iter_queued().filter(|it| is_slot_due(it)));
                }
                // No leader passes on another worker's reply, so each worker pings one node.
                let index = ping_index % pinged.len().max(1) as u64;
                pinged = Vec::from_iter(pinged.get(index as usize).copied());
            }
            for source in &pinged {
                monitor.request_ping(now, source.node, source.address);
            }
            if !pinged.is_empty() {
                self.throttled.pinged_at = Some(now);
            }
        }
        let answered = self.throttled.sources.values().filter(|source| {
            source.is_unresponsive && monitor.has_replied(source.node, 2 * CHECK_INTERVAL)
        });
        let addresses = Vec::from_iter(answered.map(|source| source.address));
        if !addresses.is_empty() && self.reporter.is_synchronized() {
            let report = WorkerReport::Answers(addresses);
            self.actions.push_back(Action::Report(report));
        }
    }

    /// Returns the work of the nodes that have queued this worker, and closes their connections once no
    /// response is on its way. A handshake in progress would be followed by a whole window.
    fn leave_queued_sources(&mut self, now: Duration) {
        for address in Vec::from_iter(self.throttled.iter_queued().map(|it| it.address)) {
            self.release_source(address);
            let is_unused = self.sources.get_mut(address).is_some_and(|source| {
                let is_draining = source.has_answered && now < source.heard_at + DRAIN_TIMEOUT;
                source.is_idle() || source.pull_count == 0 && !is_draining
            });
            if is_unused {
                self.drop_pulls(address);
                self.sources.remove(address);
                self.actions.push_back(Action::Disconnect(address));
            }
        }
    }
}
