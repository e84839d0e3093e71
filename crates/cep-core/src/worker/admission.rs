//! The receiver's part of admission control: it reports late answers, and obeys the leader's list of
//! throttled nodes. Without a leader the waiters admit themselves in turn, so transfers need none.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::dispatch::{ThrottledSource, WorkerReport};

use super::window::STARVED_TIMER_DELAY;
use super::{Action, Worker};
use crate::monitor::{CHECK_INTERVAL, HolderMonitor, SUSPICION_TIMEOUT, UNAVAILABLE_THRESHOLD};

/// The time for which a silent node that has queued this worker may still answer its pulls.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(6);
/// A throttled node gets one small pull at a time, unless its round trip is shorter than this. The
/// nodes behind one link each keep one receiver, and the sum of those windows is that link's queue.
const CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(500);
pub(super) const CONGESTED_PULL_BYTES: u64 = 4 << 10;
/// A slow receiver treats a new holder like a throttled one for this long, in which the leader can
/// throttle it. A few first windows of the usual size are a queue of 10 s on a link of 12 kB/s.
pub(super) const NEW_HOLDER_DURATION: Duration = Duration::from_secs(5);
/// The interval of the pings of a throttled node that is suspect, and the number of its waiters that
/// send one in each interval. More would fill a slow link, and one reply ends the suspicion of all.
const PING_INTERVAL_MS: u64 = 6_000;
const PING_COUNT: u64 = 6;
/// Without a leader, the number of a node's receivers doubles in this time. The handshakes of all
/// waiters at once would keep its heartbeats from a slow link for longer than its lease.
const DOUBLING_PERIOD: Duration = Duration::from_secs(10);
/// Behind a queue, that period and the interval of pings are at least one round trip of a ping for each
/// [`PING_COUNT`] receivers, up to this many. A fixed rate would let the queue grow without bound: a
/// ping that waits in it for 5 s costs the link ten SYN-ACKs.
const MAX_BACKOFF_ROUND_TRIPS: u64 = 16;
const MAX_PING_BACKOFF: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct ThrottledSources {
    sources: BTreeMap<SocketAddr, ThrottledSource>,
    expires_at: Duration,
    /// Those whose holdings the leader had when it made its last list of lost cells.
    announced_nodes: BTreeSet<NodeId>,
    /// The number of the interval in which suspect nodes were last pinged.
    ping_period: u64,
    pinged_at: Option<Duration>,
    /// The start and the path's delay of the latest answered ping of any of them. They may share a link.
    ping_reply: (Duration, Duration),
    /// Whether the list is from an earlier session, and the current leader has yet to learn of it.
    is_inherited: bool,
    /// The sources that have closed a connection at their limit since the last check.
    evicting_sources: BTreeSet<SocketAddr>,
}

impl ThrottledSources {
    pub fn contains(&self, address: SocketAddr) -> bool {
        self.sources.contains_key(&address)
    }

    pub fn is_queued(&self, address: SocketAddr) -> bool {
        (self.sources.get(&address)).is_some_and(|source| !source.is_admitted)
    }

    fn iter_queued(&self) -> impl Iterator<Item = &ThrottledSource> {
        (self.sources.values()).filter(|source| !source.is_admitted)
    }

    /// A list of lost cells has arrived. It follows the list of throttled nodes of the same moment.
    pub fn handle_lost_cells(&mut self, now: Duration) {
        if now >= self.expires_at {
            self.sources.clear();
        }
        let announced = self.sources.values().filter(|source| source.has_announced);
        self.announced_nodes = announced.map(|source| source.node).collect();
    }

    /// A session has started. Its leader has some time to adopt the list.
    pub fn handle_attached(&mut self, now: Duration) {
        (self.expires_at, self.is_inherited) = (now + SUSPICION_TIMEOUT, true);
    }

    /// Returns the shortest period of any load that all waiters add to a path with `round_trip`.
    fn get_backoff(&self, round_trip: Duration) -> Duration {
        let receiver_counts = self.sources.values().map(|source| source.receiver_count);
        let factor = receiver_counts.max().unwrap_or_default() / PING_COUNT;
        match round_trip >= CONGESTED_ROUND_TRIP {
            true => round_trip * factor.min(MAX_BACKOFF_ROUND_TRIPS) as u32,
            false => Duration::ZERO,
        }
    }

    /// Returns whether the backoff after the last ping has ended. `seed` spreads those of the waiters.
    fn is_ping_allowed(&self, now: Duration, seed: u64) -> bool {
        let backoff = self.get_backoff(self.ping_reply.1).min(MAX_PING_BACKOFF);
        let backoff = backoff.mul_f64(0.25 + (seed % 97) as f64 / 64.0);
        self.pinged_at.is_none_or(|time| now >= time + backoff)
    }

    /// Takes the slots that are due without a leader. Only a recent ping shows that a link has room.
    fn admit_in_turn(&mut self, now: Duration, seed: u64) {
        let (sent_at, mut round_trip) = self.ping_reply;
        if now >= sent_at + round_trip + SUSPICION_TIMEOUT {
            round_trip = round_trip.max(SUSPICION_TIMEOUT);
        }
        let period = DOUBLING_PERIOD.max(self.get_backoff(round_trip));
        for source in self.sources.values_mut() {
            source.is_admitted |= now >= self.expires_at + get_turn_delay(source, period, seed);
        }
    }

    /// An assignment has named `address`.
    pub fn admit(&mut self, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(&address) {
            source.is_admitted = true;
        }
    }

    /// Returns whether the source at `address`, which has `round_trip`, gets one small pull at a time.
    pub fn is_congested(&self, address: SocketAddr, round_trip: Duration, is_new: bool) -> bool {
        (is_new || self.contains(address))
            && (round_trip.is_zero() || round_trip >= CONGESTED_ROUND_TRIP)
    }
}

/// Returns when a waiter takes a slot of `source`, if their number doubles in each `period`. `seed` gives
/// it a position in the queue.
fn get_turn_delay(source: &ThrottledSource, period: Duration, seed: u64) -> Duration {
    let position = (seed ^ source.node.0) % source.receiver_count.max(1);
    period.mul_f64((position as f64 + 1.0).log2())
}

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
            self.throttled.admit_in_turn(now, self.seed);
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
            let turn = period + self.seed / PING_INTERVAL_MS;
            if self.leader.is_current(now) {
                pinged
                    .retain(|it| turn.is_multiple_of(it.waiter_count.div_ceil(PING_COUNT).max(1)));
            } else {
                if pinged.is_empty() {
                    let (origin, seed) = (self.throttled.expires_at, self.seed);
                    let has_turn =
                        |it: &_| now >= origin + get_turn_delay(it, DOUBLING_PERIOD, seed);
                    pinged.extend(self.throttled.iter_queued().filter(|it| has_turn(it)));
                }
                // No leader passes on another worker's reply, so each worker pings one node.
                let index = turn % pinged.len().max(1) as u64;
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
