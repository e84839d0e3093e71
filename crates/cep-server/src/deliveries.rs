//! Records the hosts that large responses reach.
//!
//! To a receiver, a flow that others starve looks like a path that drops large packets. Only the
//! source sees that the other flows to its host get through.

use std::net::IpAddr;
use std::time::Duration;

use cep_messages::liveness::PATH_TIMEOUT;
use cep_transport::{FrameWriter, count_undelivered_bytes};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A payload of this size, which is that of a pull on a slow link, needs large packets.
const MIN_LARGE_RESPONSE_BYTES: u64 = 8 << 10;
/// The shortest interval between two observed responses of one connection.
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(1);

/// When the last large response that each host has acknowledged was sent.
#[derive(Default)]
pub(super) struct Deliveries(Mutex<FxHashMap<IpAddr, Instant>>);

impl Deliveries {
    pub fn has_recent(&self, host: IpAddr) -> bool {
        self.0
            .lock()
            .get(&host)
            .is_some_and(|time| time.elapsed() < PATH_TIMEOUT)
    }

    fn record_delivery(&self, host: IpAddr, sent_at: Instant) {
        let mut times = self.0.lock();
        if times.len() == times.capacity() {
            times.retain(|_, time| time.elapsed() < PATH_TIMEOUT);
            times.reserve(1);
        }
        let time = times.entry(host).or_insert(sent_at);
        *time = sent_at.max(*time);
    }
}

/// Observes one large response of a connection at a time.
#[derive(Default)]
pub(super) struct DeliveryMonitor {
    sent_at: Option<Instant>,
    /// The payload behind that response, until the response is acknowledged.
    following_bytes: Option<u64>,
}

impl DeliveryMonitor {
    pub fn record_response(&mut self, now: Instant, payload_bytes: u64) {
        if let Some(byte_count) = &mut self.following_bytes {
            *byte_count += payload_bytes;
        } else if payload_bytes >= MIN_LARGE_RESPONSE_BYTES
            && self
                .sent_at
                .is_none_or(|time| now >= time + OBSERVATION_INTERVAL)
        {
            (self.sent_at, self.following_bytes) = (Some(now), Some(0));
        }
    }

    /// Adds the observed response to `deliveries` if the peer of `writer` has acknowledged it.
    pub fn check_delivery(&mut self, writer: &FrameWriter, deliveries: &Deliveries) {
        let (Some(sent_at), Some(following_bytes)) = (self.sent_at, self.following_bytes) else {
            return;
        };
        writer.get_ref().with_socket(|socket| {
            if let (Ok(byte_count), Ok(peer)) =
                (count_undelivered_bytes(socket), socket.peer_addr())
                && byte_count + writer.get_queued_bytes() as u64 <= following_bytes
            {
                self.following_bytes = None;
                deliveries.record_delivery(peer.ip(), sent_at);
            }
        });
    }
}
