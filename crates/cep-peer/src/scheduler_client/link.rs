//! One connection to one replica.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use cep_messages::liveness::{LivenessQuery, LivenessReply};
use cep_messages::session::{
    Call, CallError, CallId, FromScheduler, HEARTBEAT_INTERVAL, IDLE_TIMEOUT, Leadership,
    MAX_CONCURRENT_CALLS, MAX_FRAME_BYTES, Notice, Reply, Report, STANDBY_HEARTBEAT_INTERVAL,
    ToScheduler,
};
use cep_transport::{
    Connection, Endpoint, Error, FrameReader, Service, read_unless_idle, write_with_heartbeats,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout};

/// A link with this many unsent messages closes.
const MAX_QUEUED_MESSAGES: usize = 4096;
/// The ID of every `Register` and `Reattach`, whose replies are ordered with the notices.
pub(super) const ATTACH_CALL_ID: CallId = 0;
/// The ID of a call whose reply is dropped.
pub(super) const UNAWAITED_CALL_ID: CallId = CallId::MAX;

type CallResult = Result<Reply, CallError>;

/// What a link delivers to the session, in the order of arrival.
pub(super) enum SessionInput {
    AttachReply(CallResult),
    Notice(Notice),
}

/// The sending side of a connection, and the routing of what arrives on it.
pub(super) struct Link {
    local_ip: IpAddr,
    queue: mpsc::Sender<ToScheduler>,
    overflow: Notify,
    call_slots: Semaphore,
    next_call_id: AtomicU64,
    /// `None` once the connection has closed.
    pending_calls: Mutex<Option<FxHashMap<CallId, oneshot::Sender<CallResult>>>>,
    session: Mutex<Option<mpsc::UnboundedSender<SessionInput>>>,
    /// The receiver of the liveness replies, and the number of nodes that the replica watches for it.
    watcher: Mutex<Option<(mpsc::UnboundedSender<LivenessReply>, usize)>>,
    is_serving: AtomicBool,
    last_received: Mutex<Instant>,
}

impl Link {
    pub(super) fn local_ip(&self) -> IpAddr {
        self.local_ip
    }

    pub(super) fn last_received(&self) -> Instant {
        *self.last_received.lock()
    }

    /// Queues `message`. If the queue is full the link closes, so no message is lost unnoticed.
    pub(super) fn send(&self, message: ToScheduler) {
        if self.queue.try_send(message).is_err() {
            self.overflow.notify_one();
        }
    }

    /// Executes `call` once. A closed connection is [`CallError::Retry`].
    pub(super) async fn call(&self, call: Call) -> CallResult {
        let _slot = self.call_slots.acquire().await;
        let id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.pending_calls
            .lock()
            .as_mut()
            .map(|calls| calls.insert(id, sender));
        self.send(ToScheduler::Call { id, call });
        let describe_closure = |_| {
            Err(CallError::Retry(
                "the connection to the scheduler closed".into(),
            ))
        };
        receiver.await.unwrap_or_else(describe_closure)
    }

    /// Routes the session's input to the returned receiver from now on.
    pub(super) fn subscribe(&self) -> mpsc::UnboundedReceiver<SessionInput> {
        let (sender, receiver) = mpsc::unbounded_channel();
        *self.session.lock() = Some(sender);
        receiver
    }

    /// Sends `query` without the watched nodes that an earlier one has carried.
    pub(super) fn query_liveness(
        &self,
        query: &LivenessQuery,
        replies: &mpsc::UnboundedSender<LivenessReply>,
    ) {
        let watcher = (replies.clone(), query.watched_nodes.len());
        let sent_count = self
            .watcher
            .lock()
            .replace(watcher)
            .map_or(0, |(_, count)| count);
        self.send(ToScheduler::QueryLiveness(LivenessQuery {
            sent_at: query.sent_at,
            watched_nodes: query.watched_nodes[sent_count..].to_vec(),
            failed_nodes: query.failed_nodes.clone(),
        }));
    }

    fn get_heartbeat_interval(&self) -> Duration {
        if self.is_serving.load(Ordering::Relaxed) {
            HEARTBEAT_INTERVAL
        } else {
            STANDBY_HEARTBEAT_INTERVAL
        }
    }

    async fn read_messages(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        reader: &mut FrameReader,
        report_leadership: impl Fn(&Arc<Self>, Leadership),
    ) -> Result<(), Error> {
        loop {
            let message = read_unless_idle(reader, IDLE_TIMEOUT).await;
            let message = message.ok_or(Error::Idle(IDLE_TIMEOUT))??;
            *self.last_received.lock() = Instant::now();
            match message {
                FromScheduler::Leadership(leadership) => {
                    self.is_serving
                        .store(leadership.is_serving, Ordering::Relaxed);
                    report_leadership(self, leadership);
                }
                FromScheduler::Reply {
                    id: ATTACH_CALL_ID,
                    result,
                } => {
                    self.deliver(SessionInput::AttachReply(result));
                }
                FromScheduler::Reply { id, result } => {
                    let caller = self
                        .pending_calls
                        .lock()
                        .as_mut()
                        .and_then(|calls| calls.remove(&id));
                    // The caller may have been cancelled.
                    caller.map(|caller| caller.send(result));
                }
                FromScheduler::Liveness(reply) => {
                    let watcher = self.watcher.lock();
                    watcher.as_ref().map(|(replies, _)| replies.send(reply));
                }
                FromScheduler::Revocations(revocations) => endpoint.add_revocations(&revocations),
                FromScheduler::Notice(Notice::Heartbeat) | FromScheduler::Clock(_) => {}
                FromScheduler::Notice(notice) => self.deliver(SessionInput::Notice(notice)),
            }
        }
    }

    fn deliver(&self, input: SessionInput) {
        self.session
            .lock()
            .as_ref()
            .map(|session| session.send(input));
    }
}

/// Opens a session connection to `address`.
pub(super) async fn connect_replica(
    endpoint: &Endpoint,
    address: &str,
) -> Result<Connection, Error> {
    let connect = endpoint.connect(address, Service::Session, MAX_FRAME_BYTES);
    timeout(IDLE_TIMEOUT, connect)
        .await
        .unwrap_or(Err(Error::Idle(IDLE_TIMEOUT)))
}

/// Runs a link on `connection` until it fails. The first message of a replica is its leadership.
pub(super) async fn run_link(
    endpoint: &Endpoint,
    mut connection: Connection,
    report_leadership: impl Fn(&Arc<Link>, Leadership),
) -> Error {
    let (queue, mut outgoing) = mpsc::channel(MAX_QUEUED_MESSAGES);
    let link = Arc::new(Link {
        local_ip: connection.local_address.ip(),
        queue,
        overflow: Notify::new(),
        call_slots: Semaphore::new(MAX_CONCURRENT_CALLS / 2),
        next_call_id: AtomicU64::new(ATTACH_CALL_ID + 1),
        pending_calls: Mutex::new(Some(FxHashMap::default())),
        session: Mutex::new(None),
        watcher: Mutex::new(None),
        is_serving: AtomicBool::new(true),
        last_received: Mutex::new(Instant::now()),
    });
    let heartbeat = ToScheduler::Report(Report::Heartbeat);
    let get_interval = || link.get_heartbeat_interval();
    let result = tokio::select! {
        result = link.read_messages(endpoint, &mut connection.reader, report_leadership) => result,
        result = write_with_heartbeats(&mut connection.writer, &mut outgoing, heartbeat, get_interval) => result,
        () = link.overflow.notified() => {
            Err(std::io::Error::other(format!("{MAX_QUEUED_MESSAGES} messages are unsent")).into())
        }
    };
    *link.pending_calls.lock() = None;
    result.err().unwrap_or(Error::Closed)
}
