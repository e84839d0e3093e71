//! The receiver's part of admission control: it reports late answers, and obeys the leader's list of
//! throttled nodes. The list expires without a leader, so transfers need none.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cep_messages::dispatch::{ThrottledSource, WorkerReport};

use super::window::STARVED_TIMER_DELAY;
use super::{Action, Worker};
use crate::monitor::SUSPICION_TIMEOUT;

/// The time for which a silent node that has queued this worker may still answer its pulls.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(6);
/// A throttled node gets one small pull at a time, unless its round trip is shorter than this. The
/// nodes behind one link each keep one receiver, and the sum of those windows is that link's queue.
const CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(500);
pub(super) const CONGESTED_PULL_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(super) struct ThrottledSources {
    sources: BTreeMap<SocketAddr, ThrottledSource>,
    expires_at: Duration,
    /// Whether the list is from an earlier session, and the current leader has yet to learn of it.
    pub is_inherited: bool,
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

    /// An assignment has named `address`.
    pub fn admit(&mut self, address: SocketAddr) {
        if let Some(source) = self.sources.get_mut(&address) {
            source.is_admitted = true;
        }
    }

    /// Returns whether the source at `address`, which has `round_trip`, gets one small pull at a time.
    pub fn is_congested(&self, address: SocketAddr, round_trip: Duration) -> bool {
        self.contains(address) && (round_trip.is_zero() || round_trip >= CONGESTED_ROUND_TRIP)
    }
}

impl Worker {
    pub(super) fn handle_throttled(&mut self, now: Duration, sources: &[ThrottledSource]) {
        self.throttled = ThrottledSources {
            sources: sources.iter().map(|&it| (it.address, it)).collect(),
            expires_at: now + SUSPICION_TIMEOUT,
            is_inherited: false,
        };
        self.leave_queued_sources(now);
    }

    /// The periodic part, which precedes every probe and test.
    pub(super) fn check_admission(&mut self, now: Duration) {
        if now >= self.throttled.expires_at {
            self.throttled.sources.clear();
        }
        // An admitted worker needs the list of a holder that lacks bytes. Otherwise its pull is its test.
        let has_lost_cells = !self.leader.repeatedly_lost.is_empty();
        let nodes = (self.throttled.sources.values())
            .filter(|source| !(source.is_admitted && has_lost_cells))
            .map(|&source| (source.node, source));
        self.leader.queued_nodes = nodes.collect();
        self.leave_queued_sources(now);
        let mut addresses = self.sources.take_late(now);
        // A starved worker causes its late answers itself.
        let is_reported = self.reporter.is_synchronized() && self.timer_delay < STARVED_TIMER_DELAY;
        if is_reported && std::mem::take(&mut self.throttled.is_inherited) {
            let responsive = self
                .throttled
                .sources
                .values()
                .filter(|it| !it.is_unresponsive);
            addresses.extend(responsive.map(|source| source.address));
        }
        if is_reported && !addresses.is_empty() {
            let report = WorkerReport::LateAnswers(addresses);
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
