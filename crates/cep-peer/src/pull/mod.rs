//! Connects a worker state machine to its store and to the pool.
//!
//! Whichever task has an event applies it under one lock and routes the resulting actions, so a
//! response leads to the next pull without a detour through another task.

mod agent;
mod source_handle;
mod sources;
mod storing;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cep_core::worker::{Action, RelayState, Worker};
use cep_layout::{RequestLayout, VersionId};
use cep_messages::dispatch::{Rank, WorkerReport};
use cep_messages::pull::BlockRequest;
use cep_messages::share::Share;
use cep_server::RelayOrigin;
use cep_session::Error;
use cep_store::BlockStore;
use cep_transport::executor::JobQueue;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, mpsc};
use tokio_util::task::TaskTracker;

use crate::pool::Pool;
use source_handle::SourceHandle;

/// What the owner of a [`Receiver`] must handle.
pub enum ReceiverEvent {
    Report(WorkerReport),
    /// A block has failed verification.
    ChecksumFailure,
    RefreshHolders,
    AnnounceUnavailable,
    /// The request has a completion, or the state machine's timeout has moved forward.
    Wake,
    /// The store cannot be written.
    Failed(Error),
}

struct ReceiverState {
    worker: Worker,
    sources: FxHashMap<SocketAddr, SourceHandle>,
    /// The time until which the owner sleeps.
    timeout: Duration,
    has_completion: bool,
    is_stopped: bool,
}

/// The receiving half of a worker or a stage. Call [`Receiver::stop`] to release it.
pub struct Receiver {
    state: Mutex<ReceiverState>,
    store: Arc<dyn BlockStore>,
    version: VersionId,
    /// The share that pays for its pulls.
    share: Share,
    pool: Pool,
    runtime: Handle,
    jobs: JobQueue,
    /// The responses that are being stored.
    writes: TaskTracker,
    /// Signalled when the reader of a stream has reached its end.
    pub stream_consumed: Notify,
    /// Signalled when an agent may have to be told what the request needs.
    pub(crate) demand_changed: Notify,
    agent_bytes: AtomicU64,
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

    fn get_store(&self) -> &dyn BlockStore {
        &*self.store
    }

    fn get_relay_state(&self, rank: Rank, blocks: &[BlockRequest]) -> RelayState {
        self.inspect(|worker| worker.get_relay_state(rank, blocks))
    }

    fn wait_for_change(&self) -> Notified<'_> {
        self.change.notified()
    }

    fn get_job_queue(&self) -> &JobQueue {
        &self.jobs
    }

    fn record_service(&self) {
        *self.served_at.lock() = Instant::now();
    }
}

impl Receiver {
    /// Creates a receiver whose connections run on `runtime`, and whose caller has `waited` so far.
    pub fn new(
        layout: Arc<RequestLayout>,
        store: Arc<dyn BlockStore>,
        pool: Pool,
        runtime: Handle,
        download_limit: Option<u64>,
        share: Share,
        waited: Duration,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<ReceiverEvent>) {
        let (events, event_receiver) = mpsc::unbounded_channel();
        let version = layout.version().id;
        let now = pool.get_origin().elapsed();
        let state = ReceiverState {
            worker: Worker::new(
                now,
                now.saturating_sub(waited),
                layout,
                download_limit,
                rand::random(),
            ),
            sources: FxHashMap::default(),
            timeout: Duration::ZERO,
            has_completion: false,
            is_stopped: false,
        };
        let receiver = Self {
            state: Mutex::new(state),
            store,
            version,
            share,
            pool,
            jobs: JobQueue::new(&runtime),
            writes: TaskTracker::new(),
            stream_consumed: Notify::new(),
            demand_changed: Notify::new(),
            agent_bytes: AtomicU64::new(0),
            runtime,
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
        self.pool.get_origin() + state.timeout
    }

    /// Cancels all pulls, and sends no more.
    pub fn stop(&self) {
        let mut state = self.state.lock();
        state.is_stopped = true;
        state.sources.clear();
    }

    /// Returns whether the response to pull `id` may be stored.
    fn accept_response(&self, id: u64) -> bool {
        self.state.lock().worker.accept_response(id)
    }

    fn update_state(self: &Arc<Self>, function: impl FnOnce(&mut ReceiverState, Duration)) {
        let mut state = self.state.lock();
        let now = self.pool.get_origin().elapsed();
        let revision = state.worker.get_relay_revision();
        function(&mut state, now);
        if now >= state.worker.get_next_check() {
            // A stopped receiver asks no holder for evidence.
            match state.is_stopped {
                true => state.worker.skip_check(now),
                false => (self.pool)
                    .update_monitor(|monitor, _| state.worker.check_holders(now, monitor)),
            }
        }
        while let Some(action) = state.worker.poll_action(now) {
            match action {
                Action::Pull(_) if state.is_stopped => {}
                Action::Pull(pull) => self.send_pull(&mut state, pull),
                Action::Cancel(address, id) => {
                    (state.sources.get(&address)).inspect(|source| source.cancel_pull(id));
                }
                Action::Probe(address) => {
                    // A source whose responses wait for this receiver's disk is not silent.
                    if !(state.sources.get(&address)).is_some_and(SourceHandle::send_probe) {
                        state.worker.handle_probe_reply(now, address);
                    }
                }
                Action::Disconnect(address) => {
                    state
                        .sources
                        .remove(&address)
                        .into_iter()
                        .for_each(SourceHandle::disconnect);
                }
                Action::Report(report) => self.emit_event(ReceiverEvent::Report(report)),
                Action::RefreshHolders => self.emit_event(ReceiverEvent::RefreshHolders),
                Action::AnnounceUnavailable => self.emit_event(ReceiverEvent::AnnounceUnavailable),
            }
        }
        let (timeout, has_completion) = (
            state.worker.poll_timeout(),
            state.worker.get_completion().is_some(),
        );
        if timeout < state.timeout || has_completion != state.has_completion {
            (state.timeout, state.has_completion) = (timeout, has_completion);
            self.emit_event(ReceiverEvent::Wake);
        }
        let has_changed = state.worker.get_relay_revision() != revision;
        drop(state);
        if has_changed {
            self.change.notify_waiters();
        }
    }

    fn emit_event(&self, event: ReceiverEvent) {
        // The owner drops its end only after `stop`.
        let _ = self.events.send(event);
    }
}
