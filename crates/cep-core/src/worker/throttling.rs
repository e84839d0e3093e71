//! The sources that the leader has throttled, and the times of their next pings.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::dispatch::ThrottledSource;

use crate::monitor::SUSPICION_TIMEOUT;

/// A throttled node gets one small pull at a time, unless its round trip is shorter than this. The
/// nodes behind one link each keep one receiver, and the sum of those windows is that link's queue.
const CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(500);

pub(super) const PING_COUNT: u64 = 6;

/// Without a leader, the number of a node's receivers doubles in this time. The handshakes of all
/// waiters at once would keep its heartbeats from a slow link for longer than its lease.
pub(super) const DOUBLING_PERIOD: Duration = Duration::from_secs(10);

/// Behind a queue, that period and the interval of pings are at least one round trip of a ping for each
/// [`PING_COUNT`] receivers, up to this many. A fixed rate would let the queue grow without bound: a
/// ping that waits in it for 5 s costs the link ten SYN-ACKs.
const MAX_BACKOFF_ROUND_TRIPS: u64 = 16;

const MAX_PING_BACKOFF: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct ThrottledSources {
    pub(super) sources: BTreeMap<SocketAddr, ThrottledSource>,
    pub(super) expires_at: Duration,
    /// Those whose holdings the leader had when it made its last list of lost cells.
    pub(super) announced_nodes: BTreeSet<NodeId>,
    /// The number of the interval in which suspect nodes were last pinged.
    pub(super) ping_period: u64,
    pub(super) pinged_at: Option<Duration>,
    /// The start and the path's delay of the latest answered ping of any of them. They may share a link.
    pub(super) ping_reply: (Duration, Duration),
    /// Whether the list is from an earlier session, and the current leader has yet to learn of it.
    pub(super) is_inherited: bool,
    /// The sources that have closed a connection at their limit since the last check.
    pub(super) evicting_sources: BTreeSet<SocketAddr>,
}

impl ThrottledSources {
    pub fn contains(&self, address: SocketAddr) -> bool {
        self.sources.contains_key(&address)
    }

    pub fn is_queued(&self, address: SocketAddr) -> bool {
        (self.sources.get(&address)).is_some_and(|source| !source.is_admitted)
    }

    pub(super) fn iter_queued(&self) -> impl Iterator<Item = &ThrottledSource> {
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
    pub(super) fn is_ping_allowed(&self, now: Duration, seed: u64) -> bool {
        let backoff = self.get_backoff(self.ping_reply.1).min(MAX_PING_BACKOFF);
        let backoff = backoff.mul_f64(0.25 + (seed % 97) as f64 / 64.0);
        self.pinged_at.is_none_or(|time| now >= time + backoff)
    }

    /// Takes the slots that are due without a leader. Only a recent ping shows that a link has room.
    pub(super) fn admit_due_sources(&mut self, now: Duration, seed: u64) {
        let (sent_at, mut round_trip) = self.ping_reply;
        if now >= sent_at + round_trip + SUSPICION_TIMEOUT {
            round_trip = round_trip.max(SUSPICION_TIMEOUT);
        }
        let period = DOUBLING_PERIOD.max(self.get_backoff(round_trip));
        for source in self.sources.values_mut() {
            source.is_admitted |= now >= self.expires_at + get_slot_delay(source, period, seed);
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
pub(super) fn get_slot_delay(source: &ThrottledSource, period: Duration, seed: u64) -> Duration {
    let position = (seed ^ source.node.0) % source.receiver_count.max(1);
    period.mul_f64((position as f64 + 1.0).log2())
}
