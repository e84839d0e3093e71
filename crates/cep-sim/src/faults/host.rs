//! A machine of a holder or a worker: what outlasts its processes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_core::worker::PlannedPull;
use cep_messages::cache::{Line, is_cache_peer};
use cep_messages::dispatch::UploadLoad;
use cep_messages::pull::{BLOCKED_READ_THRESHOLD, BlockRequest};
use cep_messages::session::Outcome;
use rand::Rng;
use rand::rngs::SmallRng;

use super::dataset::{Leaves, Query};
use super::ids::{ConnectionId, HostId, ProcessId};
use super::resources::Disk;
use super::schedule::sample_log_uniform;

/// The parameters of a worker that streams. Each of its runs starts at the first byte.
#[derive(Clone)]
pub struct StreamJob {
    pub(super) window_bytes: u64,
    pub(super) consumer_bytes_per_s: f64,
    /// The period in which the consumer takes nothing.
    pub blockage: Range<Duration>,
}

impl StreamJob {
    pub fn generate(rng: &mut SmallRng, start_time: Duration) -> Self {
        let blocked_at = start_time + Duration::from_secs_f64(rng.random_range(0.0..5.0));
        let blocked_s = if rng.random() {
            0.0
        } else {
            rng.random_range(0.0..70.0)
        };
        Self {
            window_bytes: sample_log_uniform(rng, 3e4..3e5) as u64,
            consumer_bytes_per_s: sample_log_uniform(rng, 2e4..1e8),
            blockage: blocked_at..blocked_at + Duration::from_secs_f64(blocked_s),
        }
    }
}

/// A pull that has not been answered.
pub struct QueuedPull {
    pub connection: ConnectionId,
    pub(super) pull: PlannedPull,
    pub(super) blocks: Vec<BlockRequest>,
    /// The worker or stage that serves it, or `None` for a holder's files or cache.
    pub(super) relay: Option<ProcessId>,
    pub(super) arrived_at: Duration,
    pub(super) unassigned_since: Option<Duration>,
    /// The time at which it stops waiting for the relay's own download.
    pub(super) ready_at: Duration,
}

impl QueuedPull {
    pub(super) fn is_cached(&self) -> bool {
        self.relay.is_none() && self.pull.source.is_some_and(is_cache_peer)
    }
}

/// The cache and the demand of one holder. It outlasts the holder's processes.
#[derive(Default)]
pub struct Cache {
    pub store: Store,
    /// Until when it stores nothing.
    pub full_until: Duration,
    pub(super) lines: BTreeSet<Line>,
    /// The lines and the idle time of its victim that the leader knows.
    pub(super) reported: (BTreeSet<Line>, Option<Duration>),
    /// The published leaves that the holder has sent, and the lines that it has yet to report.
    pub(super) sent_leaves: Leaves,
    pub(super) sent_lines: BTreeSet<Line>,
    pub(super) repeated_lines: BTreeSet<Line>,
}

impl Cache {
    pub fn evict_all(&mut self) {
        (self.store, self.lines) = Default::default();
    }

    pub fn handle_attachment(&mut self) {
        self.reported = Default::default();
    }
}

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
