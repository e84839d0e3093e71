//! One connection to one replica.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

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

/// The longest connect and handshake. A replica that accepts thousands of peers at once is slow.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
/// A link to the leader closes after this much silence. A new connection is then likely to be
/// faster than the retransmission backoff of the old one.
const LEADER_IDLE_TIMEOUT: Duration = Duration::from_secs(12);
/// A link with this many unsent messages closes.
const MAX_QUEUED_MESSAGES: usize = 4096;
/// The ID of every `Register` and `Reattach`, whose replies are ordered with the notices.
pub(super) const ATTACH_CALL_ID: CallId = 0;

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

    /// Returns `serving` while the replica is the serving leader, and `standby` otherwise.
    fn select_duration(&self, serving: Duration, standby: Duration) -> Duration {
        if self.is_serving.load(Ordering::Relaxed) {
            serving
        } else {
            standby
        }
    }

    async fn read_messages(
        self: &Arc<Self>,
        reader: &mut FrameReader,
        report_leadership: impl Fn(&Arc<Self>, Leadership),
    ) -> Result<(), Error> {
        loop {
            let idle_timeout = self.select_duration(LEADER_IDLE_TIMEOUT, IDLE_TIMEOUT);
            let message = read_unless_idle(reader, idle_timeout).await?;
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
                FromScheduler::Notice(Notice::Heartbeat) => {}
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
    timeout(CONNECT_TIMEOUT, connect)
        .await
        .map_err(std::io::Error::from)?
}

/// Runs a link on `connection` until it fails. The first message of a replica is its leadership.
pub(super) async fn run_link(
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
        // Until the first message, the shorter idle timeout applies.
        is_serving: AtomicBool::new(true),
        last_received: Mutex::new(Instant::now()),
    });
    let heartbeat = ToScheduler::Report(Report::Heartbeat);
    let get_interval = || link.select_duration(HEARTBEAT_INTERVAL, STANDBY_HEARTBEAT_INTERVAL);
    let result = tokio::select! {
        result = link.read_messages(&mut connection.reader, report_leadership) => result,
        result = write_with_heartbeats(&mut connection.writer, &mut outgoing, heartbeat, get_interval) => result,
        () = link.overflow.notified() => {
            Err(std::io::Error::other(format!("{MAX_QUEUED_MESSAGES} messages are unsent")).into())
        }
    };
    *link.pending_calls.lock() = None;
    result.err().unwrap_or(Error::Closed)
}
