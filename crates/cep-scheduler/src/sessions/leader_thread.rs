//! The thread that owns the [`Leader`]. It handles events in batches, and plans after each.
//!
//! It never waits in order to fill a batch: batches grow only while it is busy. A closed connection
//! bypasses the queued events, so that a backlog of reports does not delay a reassignment.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cep_core::leader::{
    Attachment, ConnectionId, Leader, MAX_BATCH_EVENTS, Output, PlannerSettings, StepBudget,
};
use cep_messages::session::{CallError, CallId, FromScheduler, Leadership, Report};
use rustc_hash::FxHashMap;
use tokio::runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::connection::Client;
use super::propose_request_command;
use crate::raft::RaftHandle;

/// Connections stop reading while this many events wait.
const MAX_QUEUED_EVENTS: usize = 16_384;

type Inspection = Box<dyn FnOnce(&Leader, Duration) + Send>;

/// Input of the leader thread.
pub(super) enum Event {
    Attach {
        client: Arc<Client>,
        id: CallId,
        attachment: Attachment,
    },
    Report(ConnectionId, Report),
    /// The connection has been silent for too long.
    LeaseExpiry(ConnectionId),
    Disconnect(ConnectionId),
    /// Dropped without being called unless this replica is serving.
    Inspect(Inspection),
}

/// The sending side of the thread's queues.
pub(super) struct LeaderHandle {
    events: mpsc::Sender<Event>,
    /// Has at most one item for each queued or waiting [`Event::Disconnect`].
    closed_connections: mpsc::UnboundedSender<ConnectionId>,
}

impl LeaderHandle {
    /// Starts the thread. It ends when the handle is dropped or Raft stops.
    pub(super) fn start(raft: RaftHandle, settings: PlannerSettings) -> io::Result<Self> {
        let (sender, events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let (closed_sender, closed_connections) = mpsc::unbounded_channel();
        let replica_runtime = runtime::Handle::current();
        let thread_runtime = runtime::Builder::new_current_thread()
            .enable_time()
            .build()?;
        std::thread::Builder::new()
            .name("leader".into())
            .spawn(move || {
                let thread = LeaderThread {
                    raft,
                    replica_runtime,
                    settings,
                    origin: Instant::now(),
                    leader: None,
                    is_serving: false,
                    clients: FxHashMap::default(),
                    closed_connections,
                };
                thread_runtime.block_on(thread.run(events));
            })?;
        Ok(Self {
            events: sender,
            closed_connections: closed_sender,
        })
    }

    /// Queues `event`, waiting while the queue is full.
    pub(super) async fn send(&self, event: Event) {
        // If the thread has ended, the replica is stopping.
        let _ = self.events.send(event).await;
    }

    /// Ends the session of `connection`: as a source at once, and entirely after its queued events.
    pub(super) async fn disconnect(&self, connection: ConnectionId) {
        let _ = self.closed_connections.send(connection);
        self.send(Event::Disconnect(connection)).await;
    }

    /// Calls `function` with the leader and its clock. Returns `None` unless this replica is serving.
    pub(super) async fn inspect<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Leader, Duration) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let inspection = move |leader: &Leader, now| drop(sender.send(function(leader, now)));
        self.send(Event::Inspect(Box::new(inspection))).await;
        receiver.await.ok()
    }

    pub(super) async fn wait_for_exit(&self) {
        self.events.closed().await;
    }
}

pub(super) fn describe_not_serving() -> CallError {
    CallError::Retry("this scheduler is not the leader, or has no quorum".into())
}

struct LeaderThread {
    raft: RaftHandle,
    replica_runtime: runtime::Handle,
    settings: PlannerSettings,
    origin: Instant,
    /// The term and its leader, which outlasts a temporary loss of the quorum.
    leader: Option<(u64, Leader)>,
    is_serving: bool,
    /// The open connections that have asked for a session.
    clients: FxHashMap<ConnectionId, Arc<Client>>,
    /// Read before each step. The [`Event::Disconnect`] of the same connection wakes the thread.
    closed_connections: mpsc::UnboundedReceiver<ConnectionId>,
}

impl LeaderThread {
    async fn run(mut self, mut events: mpsc::Receiver<Event>) {
        let mut leadership = self.raft.watch_leadership();
        let mut applied_index = self.raft.watch_applied_index();
        let mut batch = Vec::with_capacity(MAX_BATCH_EVENTS);
        loop {
            let current = leadership.borrow_and_update().clone();
            self.follow_leadership(&current);
            let has_pending_work = self.run_batch(&mut batch);
            let timeout = self
                .get_serving_leader()
                .map(|leader| leader.poll_timeout());
            let is_running = tokio::select! {
                biased;
                event_count = events.recv_many(&mut batch, MAX_BATCH_EVENTS) => event_count > 0,
                () = std::future::ready(()), if has_pending_work => true,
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

    /// Handles and clears `batch`, and runs its steps. Returns whether more work is pending.
    fn run_batch(&mut self, batch: &mut Vec<Event>) -> bool {
        let now = self.origin.elapsed();
        // After the dequeue, so that the leader has every version that an event can refer to.
        if let Some((_, leader)) = self.leader.as_mut().filter(|_| self.is_serving) {
            self.raft.read(|state| leader.synchronize(now, state));
        }
        let budget = StepBudget::new(batch.len());
        for event in batch.drain(..) {
            self.handle_event(now, event);
        }
        self.run_steps(budget)
    }

    /// Runs the steps of `budget`, and sends each one's outputs. Returns whether more work is pending.
    fn run_steps(&mut self, mut budget: StepBudget) -> bool {
        let now = self.origin.elapsed();
        loop {
            while let Ok(connection) = self.closed_connections.try_recv() {
                if let Some(leader) = self.get_serving_leader() {
                    leader.handle_early_disconnect(now, connection);
                }
            }
            let Some(leader) = self.get_serving_leader() else {
                return false;
            };
            if !budget.take_step(leader.has_orphans()) {
                return true;
            }
            let has_pending_work = leader.run_step(now);
            self.flush_outputs();
            if !has_pending_work {
                return false;
            }
        }
    }

    fn handle_event(&mut self, now: Duration, event: Event) {
        let leader = self
            .leader
            .as_mut()
            .filter(|_| self.is_serving)
            .map(|(_, leader)| leader);
        match (event, leader) {
            (Event::Attach { client, .. }, _) if client.is_closed() => {}
            (
                Event::Attach {
                    client,
                    id,
                    attachment,
                },
                leader,
            ) => {
                let result = leader.ok_or_else(describe_not_serving).and_then(|leader| {
                    let caller = &client.identity.name;
                    self.raft.read(|state| {
                        leader.handle_attach(now, state, client.id, caller, attachment)
                    })
                });
                self.flush_outputs();
                client.send(FromScheduler::Reply { id, result });
                self.clients.insert(client.id, client);
            }
            (Event::Disconnect(connection), leader) => {
                self.clients.remove(&connection);
                if let Some(leader) = leader {
                    leader.handle_disconnect(now, connection);
                }
            }
            (Event::Report(connection, report), Some(leader)) => {
                leader.handle_report(now, connection, report);
            }
            (Event::LeaseExpiry(connection), Some(leader)) => {
                leader.handle_lease_expiry(now, connection);
            }
            (Event::Inspect(inspection), Some(leader)) => inspection(leader, now),
            (Event::Report(..) | Event::LeaseExpiry(_) | Event::Inspect(_), None) => {}
        }
    }

    fn flush_outputs(&mut self) {
        while let Some(output) = self
            .leader
            .as_mut()
            .and_then(|(_, leader)| leader.poll_output())
        {
            match output {
                Output::Notice(connection, notice) => {
                    if let Some(client) = self.clients.get(&connection) {
                        client.send(FromScheduler::Notice(notice));
                    }
                }
                Output::Propose(command) => {
                    let raft = self.raft.clone();
                    self.replica_runtime
                        .spawn(async move { propose_request_command(&raft, command).await });
                }
            }
        }
    }
}
