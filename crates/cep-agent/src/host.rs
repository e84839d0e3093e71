//! The state that the tasks of an agent share. Its types refer to each other.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use cep_core::monitor::HolderEvidence;
use cep_core::worker::{Positions, Stall};
use cep_layout::{PeerId, RangeSet, RequestLayout};
use cep_messages::share::JobName;
use cep_peer::Holders;
use cep_peer::internal::Receiver;
use cep_peer::internal::agent_protocol::StreamDemand;
use cep_server::RangeServer;
use cep_session::PeerOptions;
use cep_transport::RateLimiter;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::cache::Cache;
use crate::fetches::Fetches;
use crate::read_versions::ReadVersions;
use crate::receivers::layouts::Footprint;
use crate::subscription::queue::Queue;

/// The size limit of a small request.
pub(crate) const MAX_SMALL_BYTES: u64 = 1 << 20;

pub(crate) struct Group {
    pub footprint: Footprint,
    pub peer: PeerId,
    pub replacement_delay: Duration,
    pub replaceable_at: Mutex<Instant>,
    /// From then on, it may be replaced as soon as its receiver has nothing to pull.
    pub expeditable_at: Instant,
    pub receiver: OnceLock<Weak<Receiver>>,
    /// Among them are tasks that have ended or moved to another group.
    pub tasks: Mutex<Vec<Arc<Subscription>>>,
    pub demand_changed: Notify,
    /// Notified when it has lost a task, or has none left.
    pub group_changed: Arc<Notify>,
    pub has_lost_task: AtomicBool,
    pub is_intact: AtomicBool,
    /// Cancelled under the lock of `tasks`.
    pub retirement: CancellationToken,
}

pub(crate) struct GroupStatus {
    pub evidence: HolderEvidence,
    /// The unsupported positions outside the cache.
    pub uncached: RangeSet,
    pub stall: Stall,
    /// The time since the receiver's last byte.
    pub idle_time: Duration,
    pub checked_at: Instant,
}

/// The subscriptions by their tokens.
#[derive(Default)]
pub(crate) struct Subscriptions {
    table: Mutex<FxHashMap<u128, Arc<Subscription>>>,
    pub count: AtomicUsize,
    /// The sum of their [`SubscriptionState::counted_backlog_bytes`].
    pub backlog_bytes: AtomicU64,
}

impl Subscriptions {
    pub(crate) fn find(&self, token: u128) -> Option<Arc<Subscription>> {
        self.table.lock().get(&token).cloned()
    }

    pub(crate) fn has_large_request(&self) -> bool {
        let table = self.table.lock();
        (table.values()).any(|it| it.layout.requested_bytes() > 2 * MAX_SMALL_BYTES)
    }

    pub(crate) fn set(&self, token: u128, subscription: Option<Arc<Subscription>>) {
        let mut table = self.table.lock();
        table.remove(&token);
        table.extend(subscription.map(|subscription| (token, subscription)));
        self.count.store(table.len(), Ordering::Relaxed);
    }
}

pub(crate) struct Subscription {
    pub host: Arc<Host>,
    pub layout: Arc<RequestLayout>,
    pub cells: RangeSet,
    pub positions: Positions,
    pub holders: Holders,
    pub job: JobName,
    pub download_limit: Option<u64>,
    pub limiter: RateLimiter,
    pub started_at: Instant,
    pub waited: Duration,
    pub state: Mutex<SubscriptionState>,
    /// Notified when the backlog becomes due earlier, or is due and has more than one frame.
    pub due_changed: Notify,
    /// Closes its connections. The task then subscribes again, or goes on by itself.
    pub end: CancellationToken,
}

#[derive(Default)]
pub(crate) struct SubscriptionState {
    pub queue: Queue,
    pub stream: Option<StreamDemand>,
    /// When the backlog is to be sent. It stays due until nothing more can be sent.
    pub due_at: Option<Instant>,
    /// The backlog that makes it due at once.
    pub batch_bytes: u64,
    /// Its part of [`Subscriptions::backlog_bytes`].
    pub counted_backlog_bytes: u64,
    /// Set when the backlog reaches its limit, until it has fallen to half of that.
    pub is_saturated: bool,
    pub group: Weak<Group>,
    /// The last status of any of its groups. A new group has none at first.
    pub status: Option<Arc<GroupStatus>>,
    /// When it last took leaves for its task.
    pub sent_at: Option<Instant>,
    /// When it last began to lack bytes.
    pub activated_at: Option<Instant>,
}

/// What all tasks share, whatever their credentials are.
pub(crate) struct Host {
    pub cache: Arc<Cache>,
    pub subscriptions: Subscriptions,
    pub fetches: Fetches,
    pub read_versions: ReadVersions,
    /// The range server and its address, once a leader has been found. Without relaying, it is none.
    pub relay: tokio::sync::SetOnce<Option<(RangeServer, SocketAddr)>>,
    /// The number of receivers whose tasks lack bytes.
    pub active_receiver_count: AtomicUsize,
    pub peer: PeerOptions,
    /// Runs the connections to sources and to the receivers that it relays to.
    pub data_runtime: Handle,
}
