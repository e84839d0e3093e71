//! The range server that holders and workers share: it answers pulls with blocks and proofs.

mod access;
mod connection;
mod connection_usage;
mod contention;
mod demand;
mod disk;
mod drain_meter;
mod interface_meter;
mod lease;
mod listener;
mod memory;
mod origin;
mod pending_pull;
mod relay;
mod response;
mod send_queue;
mod socket;
mod state;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cep_layout::{NodeId, PeerId, VersionId};
use cep_messages::dispatch::UploadLoad;
use cep_messages::pull::Absences;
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
use state::ServerState;

/// Accepts connections until its last clone is dropped.
#[derive(Clone)]
pub struct RangeServer {
    state: Arc<ServerState>,
    _listener_task: Arc<AbortOnDropHandle<()>>,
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

    /// Returns the holder's [`ProbeReply::absence_revision`](cep_messages::pull::ProbeReply::absence_revision).
    pub fn get_absence_revision(&self) -> Option<u32> {
        self.state.get_absence_revision()
    }

    /// Returns what the holder does not serve of `version`, or `None` if there is no holder yet.
    pub async fn list_absences(&self, version: VersionId) -> Option<Absences> {
        self.state.list_absences(version, false).await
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
