//! What the planner knows about a peer as a source: its address, its receivers and its failures.

use std::net::SocketAddr;

use cep_layout::{NodeId, PeerId, VersionId};
use cep_messages::dispatch::Source;

use crate::cells::{CellMask, RegionId};
use crate::uplink::UploadMeter;

slotmap::new_key_type! {
    /// A peer's index in the planner's tables. The key of a removed peer matches nothing.
    pub struct PeerKey;
}

/// The number of consecutive failures, at any receivers, that suspend a source.
const SUSPENSION_FAILURE_COUNT: u32 = 3;

/// A holder, a worker or a stage.
#[derive(Debug)]
pub struct Peer {
    pub id: PeerId,
    /// `None` if the peer accepts no connections.
    pub address: Option<SocketAddr>,
    pub node: Option<NodeId>,
    pub meter: UploadMeter,
    /// The time at which its link has sent the cells that the peer is still receiving.
    pub forwarded_at: f64,
    /// The receiver of each assignment that has this source.
    pub receivers: Vec<PeerKey>,
    pub failures: Backoff,
}

impl Peer {
    pub fn new(id: PeerId, address: Option<SocketAddr>) -> Self {
        Self {
            id,
            address,
            node: None,
            meter: UploadMeter::default(),
            forwarded_at: 0.0,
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

    /// Records a failure at some receiver, and returns the time until which it suspends the peer.
    pub fn record_failure(&mut self, now: f64) -> f64 {
        self.failures.record_failure(now);
        if self.failures.count >= SUSPENSION_FAILURE_COUNT {
            self.failures.retry_at
        } else {
            now
        }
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
