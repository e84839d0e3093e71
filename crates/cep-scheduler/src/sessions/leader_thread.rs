//! The thread that owns the [`Leader`]. It handles events in batches, and plans after each.
//!
//! It never waits in order to fill a batch: batches grow only while it is busy. Urgent input is
//! read before every step, so that a backlog of reports does not delay a reassignment.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cep_core::leader::{
    Inbox, Input, Leader, Output, PlannerSettings, RequestedSession, SessionId, StepBudget,
};
use cep_messages::log::{Command, CommandResult, RequestCommand, UnixSeconds};
use cep_messages::session::{CallError, FromScheduler, Leadership};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::client::SessionRoute;
use super::outbox::Outbox;
use crate::raft::RaftHandle;

/// Further callers of [`LeaderHandle::inspect`] wait while this many are queued.
const MAX_QUEUED_INSPECTIONS: usize = 64;

/// Dropped without being called unless this replica is serving.
type Inspection = Box<dyn FnOnce(&Leader, Duration) + Send>;

type AttachRequest = Box<(Arc<SessionRoute>, RequestedSession)>;

#[derive(Default)]
struct SharedInbox {
    inbox: Mutex<Inbox<AttachRequest>>,
    has_input: Notify,
}

/// The sending side of the thread's queues.
pub(super) struct LeaderHandle {
    shared: Arc<SharedInbox>,
    inspections: mpsc::Sender<Inspection>,
    origin: Instant,
}

impl LeaderHandle {
    /// Starts the thread. It ends when the handle is dropped or Raft stops.
    pub(super) fn start(raft: RaftHandle, settings: PlannerSettings) -> io::Result<Self> {
        let (sender, inspections) = mpsc::channel(MAX_QUEUED_INSPECTIONS);
        let shared = Arc::new(SharedInbox::default());
        let origin = Instant::now();
        let handle = Self {
            origin,
            shared: shared.clone(),
            inspections: sender,
        };
        let replica_runtime = runtime::Handle::current();
        let thread_runtime = runtime::Builder::new_current_thread()
            .enable_time()
            .build()?;
        std::thread::Builder::new()
            .name("leader".into())
            .spawn(move || {
                let thread = LeaderThread {
                    raft,
                    outbox: Outbox::start(&replica_runtime),
                    replica_runtime,
                    settings,
                    origin,
                    leader: None,
                    is_serving: false,
                    routes: FxHashMap::default(),
                    shared,
                    batch: Vec::new(),
                };
                thread_runtime.block_on(thread.run(inspections));
            })?;
        Ok(handle)
    }

    /// Returns the time on the leader's clock.
    pub(super) fn read_clock(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Merges `input` into the mailbox of `session`.
    pub(super) fn send(&self, session: SessionId, input: Input<AttachRequest>) {
        self.shared.inbox.lock().push(session, input);
        self.shared.has_input.notify_one();
    }

    /// Asks for the attachment of the session `route`, to which the thread sends the reply.
    pub(super) fn attach(&self, route: Arc<SessionRoute>, attachment: RequestedSession) {
        let (session, kind) = (route.id, attachment.get_kind());
        let request = Box::new((route, attachment));
        self.send(session, Input::Attach { request, kind });
    }

    /// Calls `function` with the leader and its clock. Returns `None` unless this replica is serving.
    pub(super) async fn inspect<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Leader, Duration) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let inspection = move |leader: &Leader, now| drop(sender.send(function(leader, now)));
        self.inspections.send(Box::new(inspection)).await.ok()?;
        receiver.await.ok()
    }

    pub(super) async fn wait_for_exit(&self) {
        self.inspections.closed().await;
    }
}

pub(super) fn describe_not_serving() -> CallError {
    CallError::Retry("this scheduler is not the leader, or has no quorum".into())
}

struct LeaderThread {
    raft: RaftHandle,
    replica_runtime: runtime::Handle,
    outbox: Outbox,
    settings: PlannerSettings,
    origin: Instant,
    /// The term and its leader, which outlasts a temporary loss of the quorum.
    leader: Option<(u64, Leader)>,
    is_serving: bool,
    /// The open sessions that have asked for an attachment.
    routes: FxHashMap<SessionId, Arc<SessionRoute>>,
    shared: Arc<SharedInbox>,
    /// Empty between calls of [`Self::handle_batch`].
    batch: Vec<(SessionId, Input<AttachRequest>)>,
}

impl LeaderThread {
    async fn run(mut self, mut inspections: mpsc::Receiver<Inspection>) {
        let mut leadership = self.raft.watch_leadership();
        let mut applied_index = self.raft.watch_applied_index();
        let mut pending_inspections = Vec::<Inspection>::new();
        loop {
            let started_at = self.origin.elapsed();
            let current = leadership.borrow_and_update().clone();
            self.follow_leadership(&current);
            self.shared.inbox.lock().take_batch(&mut self.batch);
            let event_count = self.batch.len();
            self.handle_batch();
            let now = self.origin.elapsed();
            let budget = StepBudget::new(now, event_count);
            for inspection in pending_inspections.drain(..) {
                if let Some(leader) = self.get_serving_leader() {
                    inspection(leader, now);
                }
            }
            let has_pending_work = self.run_steps(budget) || !self.shared.inbox.lock().is_empty();
            if !has_pending_work {
                self.outbox.flush();
            }
            let busy_time = self.origin.elapsed() - started_at;
            let timeout = self.get_serving_leader().map(|leader| {
                leader.record_busy_time(busy_time);
                leader.poll_timeout()
            });
            let is_running = tokio::select! {
                biased;
                count = inspections.recv_many(&mut pending_inspections, MAX_QUEUED_INSPECTIONS) => count > 0,
                () = std::future::ready(()), if has_pending_work => true,
                () = self.shared.has_input.notified() => true,
                result = leadership.changed() => result.is_ok(),
                result = applied_index.changed(), if self.is_serving => result.is_ok(),
                () = sleep_until(self.origin + timeout.unwrap_or_default()), if self.is_serving => true,
            };
            if !is_running {
                return;
            }
        }
    }

    fn get_serving_leader(&mut self) -> Option<&mut Leader> {
        self.leader
            .as_mut()
            .filter(|_| self.is_serving)
            .map(|(_, leader)| leader)
    }

    fn follow_leadership(&mut self, leadership: &Leadership) {
        let now = self.origin.elapsed();
        // Clients see the new term themselves, and attach again.
        self.leader.take_if(|(term, _)| *term != leadership.term);
        if !leadership.is_serving
            && let Some(leader) = self.get_serving_leader()
        {
            tracing::warn!(
                "no quorum in term {}: closing all sessions",
                leadership.term
            );
            leader.handle_quorum_loss(now);
        }
        self.is_serving = leadership.is_serving;
        self.flush_outputs();
        if self.is_serving {
            self.leader.get_or_insert_with(|| {
                (
                    leadership.term,
                    Leader::with_settings(now, leadership.term, self.settings.clone()),
                )
            });
        }
    }

    fn handle_batch(&mut self) {
        let now = self.origin.elapsed();
        // After the dequeue, so that the leader has every version that an input can refer to.
        if let Some((_, leader)) = self.leader.as_mut().filter(|_| self.is_serving) {
            self.raft.read(|state| leader.synchronize(now, state));
        }
        let mut batch = std::mem::take(&mut self.batch);
        for (session, input) in batch.drain(..) {
            self.handle_input(now, session, input);
        }
        self.batch = batch;
    }

    /// Runs the steps of `budget`, and sends each one's outputs. Returns whether more work is pending.
    fn run_steps(&mut self, mut budget: StepBudget) -> bool {
        loop {
            self.shared.inbox.lock().take_urgent(&mut self.batch);
            if !self.batch.is_empty() {
                self.handle_batch();
            }
            let now = self.origin.elapsed();
            let Some(leader) = self.get_serving_leader() else {
                return false;
            };
            if !budget.take_step(now, leader.has_orphans()) {
                return true;
            }
            let has_pending_work = leader.run_step(now);
            self.flush_outputs();
            if !has_pending_work {
                return false;
            }
        }
    }

    fn handle_input(&mut self, now: Duration, session: SessionId, input: Input<AttachRequest>) {
        let leader = self
            .leader
            .as_mut()
            .filter(|_| self.is_serving)
            .map(|(_, leader)| leader);
        match (input, leader) {
            (Input::Attach { request, .. }, _) if request.0.is_closed() => {}
            (Input::Attach { request, .. }, leader) => {
                let (route, attachment) = *request;
                let result = leader.ok_or_else(describe_not_serving).and_then(|leader| {
                    let caller = &route.client.identity.name;
                    let result = (self.raft).read(|state| {
                        leader.handle_attach(now, state, session, caller, attachment)
                    });
                    *route.download_slot.lock() = leader.open_download_slot(session);
                    result
                });
                self.flush_outputs();
                let id = route.key;
                self.outbox
                    .push(&route.client, FromScheduler::Reply { id, result });
                self.routes.insert(session, route);
            }
            (Input::Close, leader) => {
                self.routes.remove(&session);
                if let Some(leader) = leader {
                    leader.handle_disconnect(now, session);
                }
            }
            (Input::Report(report), Some(leader)) => leader.handle_report(now, session, report),
            (Input::LeaseExpiry, Some(leader)) => leader.handle_lease_expiry(now, session),
            (Input::Report(_) | Input::LeaseExpiry, None) => {}
        }
    }

    fn flush_outputs(&mut self) {
        while let Some(output) = self
            .leader
            .as_mut()
            .and_then(|(_, leader)| leader.poll_output())
        {
            match output {
                Output::Notice(session, notice) => {
                    if let Some(route) = self.routes.get(&session) {
                        self.outbox
                            .push(&route.client, FromScheduler::Notice(route.key, notice));
                    }
                }
                Output::Propose(command) => {
                    let raft = self.raft.clone();
                    self.replica_runtime
                        .spawn(async move { propose_request_command(&raft, command).await });
                }
            }
        }
        self.outbox.flush_if_due();
    }
}

pub(super) fn read_wall_clock() -> UnixSeconds {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed();
    elapsed.unwrap_or_default().as_secs()
}

/// Adds the current wall clock time and the leader's age to `command`.
pub(super) fn add_request_time(raft: &RaftHandle, command: RequestCommand) -> Command {
    let (time, age) = (read_wall_clock(), raft.get_leader_age());
    Command::RequestWithAge { time, age, command }
}

/// Commits `command`, which is idempotent, with the current time.
pub(super) async fn propose_request_command(
    raft: &RaftHandle,
    command: RequestCommand,
) -> CommandResult {
    raft.propose(add_request_time(raft, command)).await
}
