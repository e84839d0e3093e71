//! What the planner knows about a peer as a source: its address, its link and its failures.

use std::net::SocketAddr;

use cep_layout::{NodeId, PeerId, VersionId};
use cep_messages::dispatch::{Source, UploadLoad};

use crate::cells::{CellMask, RegionId};

slotmap::new_key_type! {
    /// A peer's index in the planner's tables. The key of a removed peer matches nothing.
    pub struct PeerKey;
}

/// The number of consecutive failures, at any receivers, that suspend a source.
const SUSPENSION_FAILURE_COUNT: u32 = 3;
/// A peer counts its link as busy only while responses queue in the process, which starts well
/// above the mean load. The link's utilization is about this power of the busy share.
const UTILIZATION_EXPONENT: f64 = 0.3;
/// The busy share from which the throughput over the utilization estimates the capacity.
const MIN_BUSY_SHARE: f64 = 0.2;
/// The busy share from which a link delays its receivers.
const SATURATED_BUSY_SHARE: f64 = 0.5;
/// The utilization that is assumed at least, which bounds how fast an estimate grows.
const MIN_UTILIZATION: f64 = 0.4;

/// A holder, a worker or a stage.
#[derive(Debug)]
pub struct Peer {
    pub id: PeerId,
    /// `None` if the peer accepts no connections.
    pub address: Option<SocketAddr>,
    pub node: Option<NodeId>,
    /// The peer whose `uplink` carries this peer's uploads: a stage's holder, otherwise itself.
    pub link_owner: PeerKey,
    pub uplink: Uplink,
    /// The receiver of each assignment that has this source.
    pub receivers: Vec<PeerKey>,
    pub failures: Backoff,
}

impl Peer {
    pub fn new(key: PeerKey, id: PeerId, address: Option<SocketAddr>) -> Self {
        Self {
            id,
            address,
            node: None,
            link_owner: key,
            uplink: Uplink::default(),
            receivers: Vec::new(),
            failures: Backoff::default(),
        }
    }

    pub fn get_source(&self) -> Option<Source> {
        Some(Source {
            peer: self.id,
            address: self.address?,
            node: self.node,
        })
    }

    /// Returns whether the peer should be a source only if there is no other.
    pub fn is_suspended(&self, now: f64) -> bool {
        now < self.uplink.silent_until
            || (self.failures.count >= SUSPENSION_FAILURE_COUNT && self.failures.is_active(now))
    }
}

/// Consecutive failures, and the time of the next attempt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    pub count: u32,
    retry_at: f64,
}

impl Backoff {
    const FIRST_DELAY_S: f64 = 0.2;
    const MAX_DOUBLING_COUNT: u32 = 4;

    pub fn record_failure(&mut self, now: f64) {
        let factor = 1 << self.count.min(Self::MAX_DOUBLING_COUNT);
        self.retry_at = now + Self::FIRST_DELAY_S * f64::from(factor);
        self.count = self.count.saturating_add(1);
    }

    pub fn is_active(&self, now: f64) -> bool {
        now < self.retry_at
    }
}

/// The load and the estimated capacity of a peer's upload link.
#[derive(Debug, Default)]
pub struct Uplink {
    /// The bytes that are assigned to this link and not reported complete.
    pub backlog_bytes: u64,
    /// The time at which the link has sent the cells that its peer is still receiving.
    pub forwarded_at: f64,
    /// The estimated capacity, or `None` while the link has not been saturated.
    measured_bytes_per_s: Option<f64>,
    /// A lower bound of the capacity.
    min_bytes_per_s: f64,
    pub load: UploadLoad,
    load_at: Option<f64>,
    /// Exponentially decaying sums of the counters' increments.
    recent_bytes: f64,
    recent_busy_s: f64,
    recent_elapsed_s: f64,
    /// The later of the last report and the time at which the backlog became positive.
    pub report_expected_since: f64,
    /// Set when a report is overdue, for example because the process is paused.
    pub silent_until: f64,
}

impl Uplink {
    /// Returns the estimated capacity. `prior` applies until the link has been saturated.
    pub fn get_rate(&self, prior: f64) -> f64 {
        let rate = self.measured_bytes_per_s.unwrap_or(prior);
        rate.max(self.min_bytes_per_s).max(1.0)
    }

    pub fn get_measured_rate(&self) -> Option<f64> {
        self.measured_bytes_per_s
    }

    /// Returns the rate at which the link is sending. A peer reports only while it sends.
    pub fn get_current_rate(&self, now: f64) -> f64 {
        const IDLE_TIMEOUT_S: f64 = 2.0;
        let is_sending = self.load_at.is_some_and(|time| now - time < IDLE_TIMEOUT_S);
        if is_sending && self.recent_elapsed_s > 0.0 {
            self.recent_bytes / self.recent_elapsed_s
        } else {
            0.0
        }
    }

    pub fn add_backlog(&mut self, now: f64, bytes: u64) {
        if self.backlog_bytes == 0 {
            self.report_expected_since = now;
            self.load_at = self.load_at.map(|_| now);
        }
        self.backlog_bytes += bytes;
    }

    /// Updates the estimate from the peer's counters, averaging over about `window_s`.
    pub fn record_load(&mut self, now: f64, load: UploadLoad, window_s: f64) {
        self.report_expected_since = now;
        self.silent_until = 0.0;
        let previous = std::mem::replace(&mut self.load, load);
        let Some(previous_at) = self.load_at.replace(now) else {
            return;
        };
        let busy_s = load.busy_ms.saturating_sub(previous.busy_ms) as f64 / 1000.0;
        let elapsed_s = (now - previous_at).max(busy_s);
        let decay = (-elapsed_s / window_s).exp();
        let sent_bytes = load.sent_bytes.saturating_sub(previous.sent_bytes);
        self.recent_bytes = self.recent_bytes * decay + sent_bytes as f64;
        self.recent_busy_s = self.recent_busy_s * decay + busy_s;
        self.recent_elapsed_s = self.recent_elapsed_s * decay + elapsed_s;
        if self.recent_elapsed_s < window_s / 4.0 {
            return;
        }
        let busy_share = self.recent_busy_s / self.recent_elapsed_s;
        let utilization = busy_share.powf(UTILIZATION_EXPONENT).max(MIN_UTILIZATION);
        let rate = self.recent_bytes / self.recent_elapsed_s / utilization;
        if busy_share > MIN_BUSY_SHARE && rate > 0.0 {
            (self.measured_bytes_per_s, self.min_bytes_per_s) = (Some(rate), 0.0);
        } else {
            self.min_bytes_per_s = self.min_bytes_per_s.max(rate);
        }
    }

    pub fn is_saturated(&self) -> bool {
        self.recent_busy_s > SATURATED_BUSY_SHARE * self.recent_elapsed_s
    }
}

/// The state of a peer that serves published files.
#[derive(Debug, Default)]
pub struct Holder {
    /// The part of the backlog that is not served by a stage.
    pub direct_bytes: u64,
    pub stages: Vec<Stage>,
    /// The time that the first copies which the flow gives to this holder take.
    pub first_copy_s: f64,
    pub is_queued: bool,
    /// The number of consecutive searches without a result, and the time of the next.
    pub miss_count: u32,
    pub retry_at: f64,
}

/// A cache on a holder that relays cells which the holder does not store.
#[derive(Debug)]
pub struct Stage {
    pub id: u64,
    pub version: VersionId,
    /// Empty for a stage of an earlier term, until it has reported.
    pub cells: Vec<(RegionId, CellMask)>,
    pub byte_count: u64,
    /// `None` until the stage has registered.
    pub peer: Option<PeerKey>,
    pub last_used_at: f64,
}

impl Stage {
    pub fn new(id: u64, version: VersionId, now: f64) -> Self {
        Self {
            id,
            version,
            cells: Vec::new(),
            byte_count: 0,
            peer: None,
            last_used_at: now,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_rate(bytes_per_s: u64, busy_ms_per_s: u64) -> f64 {
        let mut uplink = Uplink::default();
        for second in 0..5 {
            let load = UploadLoad {
                sent_bytes: bytes_per_s * second,
                busy_ms: busy_ms_per_s * second,
            };
            uplink.record_load(second as f64, load, 3.0);
        }
        uplink.get_rate(1000.0).round()
    }

    #[test]
    fn only_a_saturated_link_lowers_the_estimate() {
        assert_eq!(estimate_rate(100, 1000), 100.0);
        assert_eq!(estimate_rate(100, 50), 1000.0);
        assert_eq!(estimate_rate(5000, 0), 12_500.0);
    }
}
