//! The path of a pull: the relay's wait for its own data, the source's upload link, and the
//! receiver's download link.
//!
//! An upload link sends one response at a time, by priority and then by rank. A
//! response occupies the download link for its own transmission time, and arrives when both links
//! have carried it. Since every receiver keeps a bounded window, that shares both links fairly.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use cep_core::worker::{MAX_DEFERRAL, UNASSIGNED_GRACE};
use cep_layout::RangeSet;
use cep_messages::dispatch::{Rank, UploadLoad};

use super::Simulation;
use super::events::{Event, HostIndex, PeerIndex};
use super::pull::{Outcome, Pull, Response};

/// The certificates and keys of a TLS handshake in one direction.
const HANDSHAKE_BYTES: u64 = 2000;
/// The round trips of a TCP and a TLS handshake, and the longest time for which each waits behind
/// the payload in the receiver's download queue.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 2;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);

/// The two links of one machine.
#[derive(Default)]
pub(super) struct Links {
    /// The pulls that are ready to be served, by priority, rank and arrival.
    upload_queue: BTreeMap<(u8, Rank, u64), Pull>,
    arrival_count: u64,
    is_uploading: bool,
    upload_busy_time: Duration,
    sent_bytes: u64,
    download_idle_at: Duration,
}

impl Links {
    pub fn get_upload_load(&self) -> UploadLoad {
        UploadLoad {
            sent_bytes: self.sent_bytes,
            busy_ms: self.upload_busy_time.as_millis() as u64,
        }
    }
}

/// A pull that waits for data that its relay has yet to receive.
pub(super) struct DeferredPull {
    pull: Pull,
    arrived_at: Duration,
}

impl Simulation<'_> {
    pub(super) fn send_pull(&mut self, pull: Pull) {
        let mut delay = self.options.latency;
        if pull.is_first_on_connection {
            self.statistics.connection_count += 1;
            let links = &self.hosts[self.peers[pull.receiver].host].links;
            let queue_delay = links.download_idle_at.saturating_sub(self.queue.now());
            let round_trip = 2 * self.options.latency + queue_delay.min(MAX_QUEUE_DELAY);
            delay += HANDSHAKE_ROUND_TRIP_COUNT * round_trip;
        }
        self.queue.schedule_after(delay, Event::PullArrival(pull));
    }

    pub(super) fn handle_pull(&mut self, pull: Pull) {
        let (now, source) = (self.queue.now(), &mut self.peers[pull.source]);
        if let Some(failure_at) = source.failure_detected_at {
            return self.refuse_pull(&pull, Outcome::Failed, failure_at);
        }
        if source.receiver.holds_cells(&pull.cells) {
            return self.enqueue_pull(pull);
        }
        let (id, receiver, relay) = (pull.id, pull.receiver, pull.source);
        source.deferred_pulls.push(DeferredPull {
            pull,
            arrived_at: now,
        });
        let timeout_at = now + self.granularity.scale_timeout(UNASSIGNED_GRACE);
        self.queue.set_timer(
            &mut source.deferral_timer,
            timeout_at,
            Event::DeferralTimeout(relay),
        );
        self.peers[receiver].receiver.handle_deferral(id);
        self.run_receiver(receiver);
    }

    /// Serves the deferred pulls that a delivery of `cells` has made ready.
    pub(super) fn resume_deferred_pulls(&mut self, relay: PeerIndex, cells: &RangeSet) {
        let bounds = cells.bounds().unwrap_or_default();
        let peer = &mut self.peers[relay];
        let is_ready = |DeferredPull { pull, .. }: &mut DeferredPull| {
            pull.cells.overlaps(&bounds) && peer.receiver.holds_cells(&pull.cells)
        };
        let ready: Vec<_> = peer.deferred_pulls.extract_if(.., is_ready).collect();
        ready
            .into_iter()
            .for_each(|deferred| self.enqueue_pull(deferred.pull));
    }

    /// Ends the deferred pulls that have waited too long.
    pub(super) fn expire_deferred_pulls(&mut self, relay: PeerIndex) {
        let now = self.queue.now();
        let grace = self.granularity.scale_timeout(UNASSIGNED_GRACE);
        let max_wait = self.granularity.scale_timeout(MAX_DEFERRAL);
        let peer = &mut self.peers[relay];
        let is_expired = |DeferredPull { pull, arrived_at }: &mut DeferredPull| {
            let wait = now - *arrived_at;
            wait >= max_wait || wait >= grace && !peer.receiver.is_receiving(pull.rank, &pull.cells)
        };
        let expired: Vec<_> = peer.deferred_pulls.extract_if(.., is_expired).collect();
        if !peer.deferred_pulls.is_empty() {
            self.queue.set_timer(
                &mut peer.deferral_timer,
                now + grace / 4,
                Event::DeferralTimeout(relay),
            );
        }
        for deferred in expired {
            self.refuse_pull(&deferred.pull, Outcome::Unready, now);
        }
    }

    fn refuse_pull(&mut self, pull: &Pull, outcome: Outcome, earliest: Duration) {
        self.statistics.refused_pull_count += 1;
        let response = Response {
            id: pull.id,
            receiver: pull.receiver,
            cells: pull.cells.clone(),
            outcome,
            wire_bytes: 0,
        };
        let time = earliest.max(self.queue.now() + self.options.latency);
        self.queue.schedule_at(time, Event::Delivery(response));
    }

    fn enqueue_pull(&mut self, pull: Pull) {
        let host = self.peers[pull.source].host;
        let links = &mut self.hosts[host].links;
        links.arrival_count += 1;
        links
            .upload_queue
            .insert((pull.priority, pull.rank, links.arrival_count), pull);
        if !links.is_uploading {
            self.start_next_upload(host);
        }
    }

    pub(super) fn start_next_upload(&mut self, host: HostIndex) {
        let links = &mut self.hosts[host].links;
        let mut pulls = std::iter::from_fn(|| Some(links.upload_queue.pop_first()?.1));
        let pull = pulls.find(|pull| {
            self.peers[pull.source].is_alive() && self.peers[pull.receiver].is_alive()
        });
        links.is_uploading = pull.is_some();
        if let Some(pull) = pull {
            self.transmit(&pull);
        }
    }

    fn transmit(&mut self, pull: &Pull) {
        let (now, source) = (self.queue.now(), &self.peers[pull.source]);
        let (outcome, mut wire_bytes) = pull.serve(&source.extent);
        wire_bytes += HANDSHAKE_BYTES * u64::from(pull.is_first_on_connection);
        self.statistics.record_upload(now, &source.role, wire_bytes);
        let get_duration =
            |rate: NonZeroU64| Duration::from_secs_f64(wire_bytes as f64 / rate.get() as f64);

        let sender = &mut self.hosts[source.host];
        let upload_time = get_duration(sender.node.upload_bytes_per_s);
        sender.links.sent_bytes += wire_bytes;
        if !sender.links.upload_queue.is_empty() {
            sender.links.upload_busy_time += upload_time;
        }
        self.queue
            .schedule_after(upload_time, Event::UploadIdle(source.host));

        let receiver = &mut self.hosts[self.peers[pull.receiver].host];
        let first_byte_at = now + self.options.latency;
        let idle_at = receiver.links.download_idle_at.max(first_byte_at)
            + get_duration(receiver.node.download_bytes_per_s);
        receiver.links.download_idle_at = idle_at;
        let response = Response {
            id: pull.id,
            receiver: pull.receiver,
            cells: pull.cells.clone(),
            outcome,
            wire_bytes,
        };
        self.queue.schedule_at(
            idle_at.max(first_byte_at + upload_time),
            Event::Delivery(response),
        );
    }
}
