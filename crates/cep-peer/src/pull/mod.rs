//! Connects a worker state machine to its store and to the connections of its sources.
//!
//! Whichever task has an event applies it under one lock and routes the resulting actions, so a
//! response leads to the next pull without a detour through another task.

mod connection;
mod monitoring;
mod pings;
mod response;
mod storing;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cep_core::worker::{Action, PlannedPull, RelayState, Worker};
use cep_layout::{LEAF_BYTES, RequestLayout, VersionId};
use cep_messages::dispatch::{Rank, WorkerReport};
use cep_messages::liveness::LivenessQuery;
use cep_messages::pull::BlockRequest;
use cep_server::RelayOrigin;
use cep_session::Error;
use cep_store::worker::WorkerStore;
use cep_transport::Endpoint;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use monitoring::Monitoring;
pub(crate) use response::split_response;

/// One TLS connection carries what one core can encrypt or decrypt, so bulk pulls alternate between
/// this many. See `journal/data-path.md`.
const CONNECTIONS_PER_SOURCE: usize = 2;
/// The size from which a pull is bulk. The window allows it from about 100 MB/s.
const MIN_BULK_PULL_BYTES: u64 = 1 << 20;

/// What the owner of a [`Receiver`] must handle.
pub enum ReceiverEvent {
    Report(WorkerReport),
    /// A block has failed verification.
    ChecksumFailure,
    QueryLiveness(LivenessQuery),
    RefreshHolders,
    AnnounceUnavailable,
    /// The request has a completion, or the state machine's timeout has moved forward.
    Wake,
    /// The store cannot be written.
    Failed(Error),
}

/// A request for the task of one connection.
enum SourceRequest {
    Pull(PlannedPull),
    Cancel(u64),
    Probe,
}

impl SourceRequest {
    fn is_bulk(&self) -> bool {
        let Self::Pull(pull) = self else {
            return false;
        };
        let leaf_count: u64 = pull.blocks.iter().map(|block| block.leaves.count()).sum();
        leaf_count * LEAF_BYTES >= MIN_BULK_PULL_BYTES
    }
}

/// The connections to one source. They fail together.
#[derive(Default)]
struct SourceHandle {
    connections: [Option<ConnectionHandle>; CONNECTIONS_PER_SOURCE],
    bulk_pull_count: usize,
    /// The responses that any of them is storing. The first failure closes it.
    responses: TaskTracker,
}

struct ConnectionHandle {
    requests: mpsc::UnboundedSender<SourceRequest>,
    task: AbortOnDropHandle<()>,
}

struct ReceiverState {
    worker: Worker,
    sources: FxHashMap<SocketAddr, SourceHandle>,
    monitoring: Monitoring,
    /// The time until which the owner sleeps.
    timeout: Duration,
    has_completion: bool,
    is_stopped: bool,
}

/// The receiving half of a worker or a stage. Call [`Receiver::stop`] to release it.
pub struct Receiver {
    state: Mutex<ReceiverState>,
    store: Arc<WorkerStore>,
    version: VersionId,
    endpoint: Endpoint,
    runtime: Handle,
    offload_permits: Arc<Semaphore>,
    /// Signalled when the reader of a stream has reached its end.
    pub stream_consumed: Notify,
    origin: Instant,
    change: Notify,
    events: mpsc::UnboundedSender<ReceiverEvent>,
    received_bytes: AtomicU64,
    relayed_bytes: AtomicU64,
    served_at: Mutex<Instant>,
}

impl RelayOrigin for Receiver {
    fn get_version(&self) -> VersionId {
        self.version
    }

    fn get_store(&self) -> &Arc<WorkerStore> {
        &self.store
    }

    fn get_relay_state(&self, rank: Rank, blocks: &[BlockRequest]) -> RelayState {
        self.inspect(|worker| worker.get_relay_state(rank, blocks))
    }

    fn wait_for_change(&self) -> Notified<'_> {
        self.change.notified()
    }

    fn get_disk_permits(&self) -> Arc<Semaphore> {
        self.offload_permits.clone()
    }

    fn record_service(&self) {
        *self.served_at.lock() = Instant::now();
    }
}

impl Receiver {
    /// Creates a receiver whose connections run on `runtime`, and whose caller waits since `origin`.
    pub fn new(
        layout: Arc<RequestLayout>,
        store: Arc<WorkerStore>,
        endpoint: Endpoint,
        runtime: Handle,
        download_limit: Option<u64>,
        origin: Instant,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<ReceiverEvent>) {
        let (events, event_receiver) = mpsc::unbounded_channel();
        let version = layout.version().id;
        let state = ReceiverState {
            worker: Worker::new(
                origin.elapsed(),
                Duration::ZERO,
                layout,
                download_limit,
                rand::random(),
            ),
            monitoring: Monitoring::default(),
            sources: FxHashMap::default(),
            timeout: Duration::ZERO,
            has_completion: false,
            is_stopped: false,
        };
        let receiver = Self {
            state: Mutex::new(state),
            store,
            version,
            endpoint,
            offload_permits: storing::create_offload_permits(&runtime),
            stream_consumed: Notify::new(),
            runtime,
            origin,
            change: Notify::new(),
            events,
            received_bytes: AtomicU64::new(0),
            relayed_bytes: AtomicU64::new(0),
            served_at: Mutex::new(Instant::now()),
        };
        (Arc::new(receiver), event_receiver)
    }

    /// Returns the selected bytes that have arrived, and how many of them came from relays.
    pub fn get_received_bytes(&self) -> (u64, u64) {
        (
            self.received_bytes.load(Ordering::Relaxed),
            self.relayed_bytes.load(Ordering::Relaxed),
        )
    }

    /// Returns the time since a child's pull was last answered.
    pub fn get_idle_duration(&self) -> Duration {
        self.served_at.lock().elapsed()
    }

    pub fn inspect<T>(&self, function: impl FnOnce(&Worker) -> T) -> T {
        function(&self.state.lock().worker)
    }

    /// Applies `function` to the state machine at the current time, and executes its actions.
    pub fn update(self: &Arc<Self>, function: impl FnOnce(&mut Worker, Duration)) {
        self.update_state(|state, now| function(&mut state.worker, now));
    }

    /// Returns when the owner must call [`Receiver::update`] at the latest.
    pub fn poll_timeout(&self) -> Instant {
        let mut state = self.state.lock();
        state.timeout = state.worker.poll_timeout();
        self.origin + state.timeout
    }

    /// Closes all connections to sources, and opens no more.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.sources.clear();
        state.monitoring = Monitoring::default();
    }

    /// Returns whether the response to pull `id` may be stored.
    fn accept_response(&self, id: u64) -> bool {
        self.state.lock().worker.accept_response(id)
    }

    fn update_state(self: &Arc<Self>, function: impl FnOnce(&mut ReceiverState, Duration)) {
        let mut state = self.state.lock();
        let (now, revision) = (self.origin.elapsed(), state.worker.get_relay_revision());
        function(&mut state, now);
        let ReceiverState {
            worker,
            monitoring,
            is_stopped,
            ..
        } = &mut *state;
        worker.check_holders(now, &mut monitoring.monitor);
        if !*is_stopped {
            monitoring.execute_actions(self);
        }
        while let Some(action) = state.worker.poll_action(now) {
            match action {
                Action::Pull(pull) => {
                    if let Some(node) = pull.node {
                        state
                            .monitoring
                            .handle_pull(now, pull.address, pull.id, node);
                    }
                    self.send_request(&mut state, pull.address, SourceRequest::Pull(pull));
                }
                Action::Cancel(address, id) => {
                    let source = state.sources.get(&address).into_iter();
                    for connection in source.flat_map(|source| &source.connections).flatten() {
                        let _ = connection.requests.send(SourceRequest::Cancel(id));
                    }
                }
                Action::Probe(address) => {
                    self.send_request(&mut state, address, SourceRequest::Probe);
                }
                Action::Disconnect(address) => {
                    state.sources.remove(&address);
                    state.monitoring.handle_closure(now, address, None);
                }
                Action::Report(report) => self.emit(ReceiverEvent::Report(report)),
                Action::RefreshHolders => self.emit(ReceiverEvent::RefreshHolders),
                Action::AnnounceUnavailable => self.emit(ReceiverEvent::AnnounceUnavailable),
            }
        }
        let (timeout, has_completion) = (
            state.worker.poll_timeout(),
            state.worker.get_completion().is_some(),
        );
        if timeout < state.timeout || has_completion != state.has_completion {
            (state.timeout, state.has_completion) = (timeout, has_completion);
            self.emit(ReceiverEvent::Wake);
        }
        let has_changed = state.worker.get_relay_revision() != revision;
        drop(state);
        if has_changed {
            self.change.notify_waiters();
        }
    }

    fn send_request(
        self: &Arc<Self>,
        state: &mut ReceiverState,
        address: SocketAddr,
        request: SourceRequest,
    ) {
        if state.is_stopped {
            return;
        }
        let has_spare_thread = state.sources.len() < self.runtime.metrics().num_workers();
        let source = state.sources.entry(address).or_default();
        if matches!(request, SourceRequest::Probe) {
            // The kernel notices that a connection is lost only by sending on that connection.
            for connection in source.connections[1..].iter().flatten() {
                let _ = connection.requests.send(SourceRequest::Probe);
            }
        }
        let mut index = 0;
        if has_spare_thread && request.is_bulk() {
            source.bulk_pull_count += 1;
            index = source.bulk_pull_count % CONNECTIONS_PER_SOURCE;
        }
        let connection = source.connections[index].get_or_insert_with(|| {
            let (requests, request_receiver) = mpsc::unbounded_channel();
            let responses = source.responses.clone();
            let task = self.runtime.spawn(self.clone().run_source(
                address,
                request_receiver,
                responses,
            ));
            ConnectionHandle {
                requests,
                task: AbortOnDropHandle::new(task),
            }
        });
        // If the task has just failed, its failure ends this request too.
        let _ = connection.requests.send(request);
    }

    async fn run_source(
        self: Arc<Self>,
        address: SocketAddr,
        requests: mpsc::UnboundedReceiver<SourceRequest>,
        responses: TaskTracker,
    ) {
        let Err(error) = connection::exchange_messages(&self, address, requests, &responses).await;
        tracing::debug!("the connection to source {address} has ended: {error}");
        self.update_state(|state, now| {
            // The state machine may have replaced this connection already.
            let source = state.sources.get(&address);
            let mut connections = source
                .into_iter()
                .flat_map(|source| source.connections.iter().flatten());
            if connections
                .any(|connection| connection.task.abort_handle().id() == tokio::task::id())
            {
                state.sources.remove(&address);
                state
                    .worker
                    .handle_source_failure(address, error.classify());
                state
                    .monitoring
                    .handle_closure(now, address, Some(error.classify()));
            }
        });
    }

    fn emit(&self, event: ReceiverEvent) {
        // The owner drops its end only after `stop`.
        let _ = self.events.send(event);
    }
}
