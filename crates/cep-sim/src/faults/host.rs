//! A machine of a holder or a worker: what outlasts its processes.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_messages::dispatch::UploadLoad;
use cep_messages::pull::BLOCKED_READ_THRESHOLD;
use cep_messages::session::Outcome;

use super::cache::Cache;
use super::dataset::{Leaves, Query};
use super::network::{HostId, ProcessId};
use super::resources::Disk;
use super::server::QueuedPull;
use super::stream::StreamJob;

/// The leaves that a holder, worker or stage has stored.
#[derive(Clone, Default)]
pub struct Store {
    pub held: Leaves,
    /// The held leaves whose bytes are wrong.
    pub corrupt: Leaves,
    /// The leaves that a holder has found corrupt, and no longer serves.
    pub retired: Leaves,
    /// Until when a holder verifies each block before sending it.
    pub suspect_until: Duration,
    /// The leaves in a worker's synced journal.
    pub durable: Leaves,
    /// The leaves that a stream no longer stores. They stay in `held`.
    pub discarded: Leaves,
}

/// The history of a worker's request.
pub struct Job {
    pub query: Query,
    pub stream: Option<StreamJob>,
    pub accepts_connections: bool,
    /// How long the worker relays after its output is complete.
    pub linger: Duration,
    pub is_acknowledged: bool,
    pub was_cancelled: bool,
    /// The outcome of the last run, once a leader has confirmed it.
    pub final_outcome: Option<Outcome>,
}

pub struct Host {
    /// The latest process, which may be dead.
    pub process: ProcessId,
    pub store: Store,
    pub cache: Cache,
    /// `None` for a holder.
    pub job: Option<Job>,
    /// Whether the host never starts again.
    pub is_lost: bool,
    pub upload_bytes_per_s: f64,
    pub upload_load: UploadLoad,
    pub send_queue: Vec<QueuedPull>,
    pub uplink_free_at: Duration,
    pub wrong_bytes_until: Duration,
    /// `None` if reads take no time.
    pub disk: Option<Disk>,
    pub disk_blockage: Range<Duration>,
    /// The start of the first read within `disk_blockage`, or of an earlier one.
    pub blocked_read_at: Option<Duration>,
    /// The latest period in which no peer could get an answer from this host.
    pub outage: Range<Duration>,
    /// The end of the latest fault that kept this host from serving what it stores.
    pub disturbed_until: Duration,
    /// When one of its heartbeats or replies last arrived anywhere.
    pub answered_at: Duration,
    /// What a holder has last told the leader.
    pub reported_load: UploadLoad,
    pub reported_blocked: bool,
}

impl Host {
    pub fn new(process: ProcessId, upload_bytes_per_s: f64) -> Self {
        Self {
            process,
            store: Store::default(),
            cache: Cache::default(),
            job: None,
            is_lost: false,
            upload_bytes_per_s,
            upload_load: UploadLoad::default(),
            send_queue: Vec::new(),
            uplink_free_at: Duration::ZERO,
            wrong_bytes_until: Duration::ZERO,
            disk: None,
            disk_blockage: Range::default(),
            outage: Range::default(),
            disturbed_until: Duration::ZERO,
            answered_at: Duration::ZERO,
            reported_load: UploadLoad::default(),
            blocked_read_at: None,
            reported_blocked: false,
        }
    }

    /// Starts a read, and returns when it returns or its pull is answered as blocked.
    pub fn start_read(&mut self, now: Duration) -> Duration {
        if !self.disk_blockage.contains(&now) {
            return now;
        }
        self.blocked_read_at
            .take_if(|time| *time < self.disk_blockage.start);
        let started_at = *self.blocked_read_at.get_or_insert(now);
        (started_at + BLOCKED_READ_THRESHOLD).clamp(now, self.disk_blockage.end)
    }

    pub fn is_blocked(&self, now: Duration) -> bool {
        self.blocked_read_at.is_some_and(|time| {
            time >= self.disk_blockage.start
                && (time + BLOCKED_READ_THRESHOLD..self.disk_blockage.end).contains(&now)
        })
    }

    /// Records that the host answers nobody during `period`.
    pub fn record_outage(&mut self, period: Range<Duration>) {
        self.record_disturbance(period.end);
        extend_period(&mut self.outage, period);
    }

    pub fn record_disturbance(&mut self, until: Duration) {
        self.disturbed_until = self.disturbed_until.max(until);
    }
}

/// Extends `period` by `next` if they overlap, and otherwise replaces it.
pub fn extend_period(period: &mut Range<Duration>, next: Range<Duration>) {
    *period = if next.start <= period.end {
        period.start..period.end.max(next.end)
    } else {
        next
    };
}

/// Returns the address of the range server of `host`. No socket is ever opened for it.
pub fn get_address(host: HostId) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, host as u8], host as u16))
}

pub fn find_host(address: SocketAddr) -> HostId {
    address.port().into()
}
