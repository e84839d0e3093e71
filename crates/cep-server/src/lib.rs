//! The range server that holders and workers share: it answers pulls with blocks and proofs.

mod connection;
mod contention;
mod demand;
mod disk;
mod drain_meter;
mod interface_meter;
mod lease;
mod listener;
mod memory;
mod origin;
mod relay;
mod response;
mod send_queue;
mod socket;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cep_layout::{NodeId, PeerId, VersionId};
use cep_messages::cache::is_cache_peer;
use cep_messages::dispatch::UploadLoad;
use cep_messages::pull::{Absences, FromSource, ProbeReply, Pull};
use cep_session::PeerOptions;
use cep_store::holder::HolderStore;
use cep_transport::Endpoint;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use contention::Contention;
pub use demand::Demand;
use disk::DiskSource;
use lease::LeaseRenewal;
use memory::ServerMemory;
pub use origin::{CacheOrigin, RelayOrigin};
use send_queue::SendQueue;

/// Accepts connections until its last clone is dropped.
#[derive(Clone)]
pub struct RangeServer {
    state: Arc<ServerState>,
    _listener_task: Arc<AbortOnDropHandle<()>>,
}

struct ServerState {
    endpoint: Endpoint,
    holder: OnceLock<(NodeId, DiskSource)>,
    cache: OnceLock<Arc<dyn CacheOrigin>>,
    /// The stages of a holder by peer ID, or the only receiver of a worker under no ID.
    relays: Mutex<HashMap<Option<PeerId>, Arc<dyn RelayOrigin>>>,
    send_queue: SendQueue,
    contention: Contention,
    memory: ServerMemory,
    lease_renewal: LeaseRenewal,
}

/// Where the blocks of a pull come from.
enum Origin<'a> {
    Holder(&'a DiskSource),
    Cache(&'a Arc<dyn CacheOrigin>),
    Relay(Arc<dyn RelayOrigin>),
    None,
}

impl ServerState {
    fn find_origin(&self, source: Option<PeerId>) -> Origin<'_> {
        if source.is_some_and(is_cache_peer) {
            return self.cache.get().map_or(Origin::None, Origin::Cache);
        }
        let relays = self.relays.lock();
        match (relays.get(&source).or(relays.get(&None)), self.holder.get()) {
            (Some(relay), _) => Origin::Relay(relay.clone()),
            (None, Some((_, holder))) => Origin::Holder(holder),
            (None, None) => Origin::None,
        }
    }

    /// Returns whether a request that names `node`, or no node, is meant for this process.
    fn is_addressed(&self, node: Option<NodeId>) -> bool {
        node.is_none() || node == self.holder.get().map(|&(own, _)| own)
    }

    /// Returns the reply to [`ToSource::ListHoldings`](cep_messages::pull::ToSource::ListHoldings).
    async fn list_holdings(&self, version: VersionId, node: Option<NodeId>) -> FromSource {
        match self.holder.get().filter(|_| self.is_addressed(node)) {
            Some((_, disk)) => FromSource::Absences(disk.absences.list_absences(version).await),
            None => FromSource::ProbeReply(self.get_probe_reply()),
        }
    }

    fn get_absence_revision(&self) -> Option<u32> {
        self.holder.get()?.1.absences.get_revision()
    }

    /// Returns the reply to a probe or a ping.
    fn get_probe_reply(&self) -> ProbeReply {
        ProbeReply {
            node: self.holder.get().map(|&(node, _)| node),
            absence_revision: self.get_absence_revision(),
        }
    }
}

impl RangeServer {
    /// Starts to serve on the current runtime. It has no data until a holder or relay is added.
    pub fn start(endpoint: Endpoint, listener: TcpListener, options: &PeerOptions) -> Self {
        let state = Arc::new(ServerState {
            endpoint,
            holder: OnceLock::new(),
            cache: OnceLock::new(),
            relays: Mutex::default(),
            contention: Contention::default(),
            memory: ServerMemory::new(),
            lease_renewal: LeaseRenewal::new(),
            send_queue: SendQueue::new(options.upload_limit),
        });
        socket::select_congestion_control(&listener);
        let task = tokio::spawn(listener::accept_connections(listener, state.clone()));
        Self {
            state,
            _listener_task: Arc::new(AbortOnDropHandle::new(task)),
        }
    }

    /// Serves the published files of `source` as `node`. Only the first call has an effect. A file
    /// counts as lost while a system call on it has lasted for `disk_timeout`.
    pub fn set_holder(
        &self,
        node: NodeId,
        source: Arc<HolderStore>,
        disk_timeout: Duration,
    ) -> std::io::Result<()> {
        let _ = self
            .state
            .holder
            .set((node, DiskSource::start(source, disk_timeout)?));
        Ok(())
    }

    /// Serves `cache`, and tells it the demand for the published files. Only the first call has an
    /// effect.
    pub fn set_cache(&self, cache: Arc<dyn CacheOrigin>) {
        self.state.cache.get_or_init(|| cache);
    }

    /// Returns the holder's [`ProbeReply::absence_revision`].
    pub fn get_absence_revision(&self) -> Option<u32> {
        self.state.get_absence_revision()
    }

    /// Returns what the holder does not serve of `version`, or `None` if there is no holder yet.
    pub async fn list_absences(&self, version: VersionId) -> Option<Absences> {
        let (_, disk) = self.state.holder.get()?;
        Some(disk.absences.list_absences(version).await)
    }

    /// Serves what `receiver` holds: to pulls for the stage `peer`, or to all pulls.
    pub fn add_relay(&self, peer: Option<PeerId>, receiver: Arc<dyn RelayOrigin>) {
        self.state.relays.lock().insert(peer, receiver);
    }

    pub fn remove_relay(&self, receiver: &dyn RelayOrigin) {
        self.state
            .relays
            .lock()
            .retain(|_, relay| !std::ptr::addr_eq(Arc::as_ptr(relay), receiver));
    }

    /// Handles the end of the node's session.
    pub fn record_detachment(&self) {
        self.state.lease_renewal.set_attached(false);
    }

    pub fn get_upload_load(&self) -> UploadLoad {
        self.state.send_queue.get_load()
    }

    /// Sets the rate of this process's download, whose requests share the uplink with responses.
    pub fn set_download_rate(&self, bytes_per_s: u64) {
        self.state.send_queue.set_download_rate(bytes_per_s);
    }

    /// Returns how long this process's packets wait behind its own responses.
    pub fn get_device_delay(&self) -> Duration {
        self.state.send_queue.get_device_delay()
    }

    /// Records that a leader has the holder's announcements, which show any version that it has lost.
    pub fn record_attachment(&self) {
        self.state.lease_renewal.set_attached(true);
        if let Some((_, disk)) = self.state.holder.get() {
            disk.absences.record_attachment();
        }
    }
}

/// Returns the bytes of the leaves of `pull`, saturating.
fn count_pull_bytes(pull: &Pull) -> u64 {
    let counts = pull.blocks.iter().map(|block| block.leaves.count());
    counts
        .fold(0, u64::saturating_add)
        .saturating_mul(cep_layout::LEAF_BYTES)
}
