//! One connection to one replica.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use cep_messages::liveness::{LivenessReply, PATH_TIMEOUT};
use cep_messages::session::{
    Call, CallError, CallId, FromScheduler, HEARTBEAT_INTERVAL, IDLE_TIMEOUT, Leadership,
    MAX_CALL_WEIGHT, MAX_QUEUED_MESSAGES, NO_SESSION, Notice, Reply, Report,
    STANDBY_HEARTBEAT_INTERVAL, SessionKey, ToScheduler,
};
use cep_transport::{Endpoint, Error, FrameReader, Service, write_with_heartbeats};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::addresses::{ReplicaAddresses, ReplicaConnection, TUNNEL_SILENCE_TIMEOUT};
use crate::stopwatch::{Stopwatch, get_next_tick};

/// How long a link to a replica of an earlier epoch tries to say why it closes.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);

/// The limit of the grants in one message to the leader.
const MAX_OFFERED_GRANT_COUNT: usize = 1024;

type CallResult = Result<Reply, CallError>;

/// What a link delivers to a session, in the order of arrival.
pub(super) enum SessionInput {
    AttachReply(CallResult),
    Notice(Notice),
}

/// The recipient of the messages with one key.
pub(super) enum Route {
    Session(mpsc::UnboundedSender<SessionInput>),
    Liveness(mpsc::UnboundedSender<LivenessReply>),
    /// The session of an agent's task, which knows it by this key.
    Task(SessionKey, mpsc::UnboundedSender<FromScheduler>),
}

/// A key on a link. Dropping it makes the replica release the key's state.
pub(super) struct Channel {
    pub link: Arc<Link>,
    pub key: SessionKey,
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.link.routes.lock().remove(&self.key);
        self.link.send(ToScheduler::Close(self.key));
    }
}

/// Cancels a call that has no reply yet when this value is dropped.
struct CancelOnDrop<'a>(&'a Link, CallId);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        let Self(link, id) = *self;
        let caller = (link.pending_calls.lock().as_mut()).and_then(|calls| calls.remove(&id));
        if caller.is_some() {
            link.send(ToScheduler::Close(id));
        }
    }
}

/// The sending side of a connection, and the routing of what arrives on it.
pub(super) struct Link {
    local_ip: Mutex<IpAddr>,
    queue: mpsc::Sender<ToScheduler>,
    overflow: Notify,
    call_slots: Semaphore,
    next_call_id: AtomicU64,
    /// `None` once the connection has closed.
    pending_calls: Mutex<Option<FxHashMap<CallId, oneshot::Sender<CallResult>>>>,
    routes: Mutex<FxHashMap<SessionKey, Route>>,
    is_serving: AtomicBool,
    last_received: Mutex<Instant>,
}

impl Link {
    /// Returns a link with the limits of `service`, and the messages to send on its connection.
    pub(super) fn new(service: Service) -> (Arc<Self>, mpsc::Receiver<ToScheduler>) {
        let limit_factor = service.get_limit_factor();
        let (queue, outgoing) = mpsc::channel(limit_factor * MAX_QUEUED_MESSAGES);
        let link = Self {
            local_ip: Mutex::new(std::net::Ipv4Addr::UNSPECIFIED.into()),
            queue,
            overflow: Notify::new(),
            call_slots: Semaphore::new(limit_factor * MAX_CALL_WEIGHT / 2),
            next_call_id: AtomicU64::new(NO_SESSION + 1),
            pending_calls: Mutex::new(Some(FxHashMap::default())),
            routes: Mutex::default(),
            is_serving: AtomicBool::new(true),
            last_received: Mutex::new(Instant::now()),
        };
        (Arc::new(link), outgoing)
    }

    /// Fails the pending calls, and all later ones.
    pub(super) fn close(&self) {
        *self.pending_calls.lock() = None;
    }

    pub(super) async fn wait_for_overflow(&self) {
        self.overflow.notified().await;
    }

    pub(super) fn local_ip(&self) -> IpAddr {
        *self.local_ip.lock()
    }

    pub(super) fn set_local_ip(&self, ip: IpAddr) {
        *self.local_ip.lock() = ip;
    }

    pub(super) fn record_reception(&self, time: Instant) {
        *self.last_received.lock() = time;
    }

    pub(super) fn last_received(&self) -> Instant {
        *self.last_received.lock()
    }

    /// Returns once no byte has arrived during `limit` of this process's running time.
    pub(super) async fn wait_for_silence(&self, limit: Duration) {
        let mut silence = Duration::ZERO;
        while silence < limit {
            let mut stopwatch = Stopwatch::start_at(silence);
            sleep_until(get_next_tick()).await;
            silence = stopwatch.read_elapsed().min(self.last_received().elapsed());
        }
    }

    /// Queues `message`. If the queue is full the link closes, so no message is lost unnoticed.
    pub(super) fn send(&self, message: ToScheduler) {
        if self.queue.try_send(message).is_err() {
            self.overflow.notify_one();
        }
    }

    /// Executes `call` once. A closed connection is [`CallError::Retry`].
    pub(super) async fn call(&self, call: Call) -> CallResult {
        let _slot = self.call_slots.acquire_many(call.get_weight()).await;
        let id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.pending_calls
            .lock()
            .as_mut()
            .map(|calls| calls.insert(id, sender));
        let _cancellation = call.is_cancellable().then(|| CancelOnDrop(self, id));
        self.send(ToScheduler::Call { id, call });
        let describe_closure = |_| {
            Err(CallError::Retry(
                "the connection to the scheduler closed".into(),
            ))
        };
        receiver.await.unwrap_or_else(describe_closure)
    }

    /// Allocates a key whose messages go to `route`.
    pub(super) fn open_channel(self: &Arc<Self>, route: Route) -> Channel {
        let (link, key) = (
            self.clone(),
            self.next_call_id.fetch_add(1, Ordering::Relaxed),
        );
        self.routes.lock().insert(key, route);
        Channel { link, key }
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
        accept_leadership: impl Fn(&Arc<Self>, Leadership) -> bool,
    ) -> Result<(), Error> {
        let mut is_accepted = false;
        loop {
            match self.read_message(reader).await? {
                FromScheduler::Leadership(leadership) => {
                    self.is_serving
                        .store(leadership.is_serving, Ordering::Relaxed);
                    is_accepted = accept_leadership(self, leadership);
                }
                // The leader of a replaced epoch confirms no table.
                FromScheduler::Grants { .. } if !is_accepted => {}
                message => self.route_message(endpoint, message),
            }
        }
    }

    /// Passes `message` to its recipient.
    pub(super) fn route_message(&self, endpoint: &Endpoint, message: FromScheduler) {
        match message {
            FromScheduler::Reply { id, result } => {
                let caller = self
                    .pending_calls
                    .lock()
                    .as_mut()
                    .and_then(|calls| calls.remove(&id));
                match caller {
                    // The caller may have been cancelled.
                    Some(caller) => drop(caller.send(result)),
                    None => self.deliver(id, SessionInput::AttachReply(result)),
                }
            }
            FromScheduler::Liveness(key, reply) => {
                if let Some(Route::Liveness(replies)) = self.routes.lock().get(&key) {
                    let _ = replies.send(reply);
                }
            }
            FromScheduler::Revocations(revocations) => endpoint.add_revocations(&revocations),
            FromScheduler::Grants {
                grants,
                is_complete: false,
            } => endpoint.grants().add_trusted(grants.into_grants()),
            FromScheduler::Grants {
                grants,
                is_complete: true,
            } => {
                for later in endpoint
                    .grants()
                    .add_confirmed(grants)
                    .chunks(MAX_OFFERED_GRANT_COUNT)
                {
                    self.send(ToScheduler::OfferGrants(later.iter().collect()));
                }
            }
            FromScheduler::Removals(checksums) => endpoint.set_removals(checksums),
            FromScheduler::NodeAddresses(nodes) => endpoint.locator().add_addresses(nodes),
            FromScheduler::Notice(key, notice) => self.deliver(key, SessionInput::Notice(notice)),
            FromScheduler::Leadership(_)
            | FromScheduler::Clock(_)
            | FromScheduler::ListAbsences { .. } => {}
        }
    }

    /// Reads one message. Its parts count as received too, because a large one can take long.
    async fn read_message(&self, reader: &mut FrameReader) -> Result<FromScheduler, Error> {
        loop {
            let previous_bytes = reader.get_partial_frame_bytes();
            let result = timeout_at(get_next_tick(), reader.read()).await;
            if matches!(result, Ok(Ok(_))) || reader.get_partial_frame_bytes() != previous_bytes {
                *self.last_received.lock() = Instant::now();
            }
            if let Ok(message) = result {
                return message;
            }
            if self.last_received().elapsed() >= IDLE_TIMEOUT {
                return Err(Error::Idle(IDLE_TIMEOUT));
            }
        }
    }

    /// Drops the input of a session that has closed, and heartbeats.
    fn deliver(&self, key: SessionKey, input: SessionInput) {
        match (self.routes.lock().get(&key), input) {
            (Some(Route::Session(inputs)), input) => _ = inputs.send(input),
            (Some(&Route::Task(id, ref messages)), SessionInput::AttachReply(result)) => {
                _ = messages.send(FromScheduler::Reply { id, result });
            }
            (Some(Route::Task(key, messages)), SessionInput::Notice(notice)) => {
                _ = messages.send(FromScheduler::Notice(*key, notice));
            }
            _ => {}
        }
    }
}

/// Runs a link to the replica `index` until it fails. The first message of a replica is its leadership.
///
/// A tunnel also ends when the direct path works again.
pub(super) async fn run_link(
    addresses: &ReplicaAddresses,
    index: usize,
    report_leadership: impl Fn(&Arc<Link>, Leadership),
) -> Error {
    let (
        ReplicaConnection {
            mut connection,
            is_tunneled,
            follower,
        },
        min_tunnel_duration,
    ) = match addresses.connect_link(index).await {
        Ok(connected) => connected,
        Err(error) => return error,
    };
    if let Err(error) = addresses.send_node_secret(&mut connection).await {
        return error;
    }
    let endpoint = addresses.endpoint();
    let direct_path = async {
        sleep(min_tunnel_duration).await;
        addresses.wait_for_direct_path(index).await;
    };
    let (link, mut outgoing) = Link::new(connection.service);
    link.set_local_ip(connection.local_address.ip());
    let heartbeat = ToScheduler::Report(NO_SESSION, Report::Heartbeat);
    let get_interval = || link.get_heartbeat_interval();
    let (known_epoch, announced_epoch) = (addresses.known_epoch(), watch::Sender::default());
    let report_accepted = |link: &Arc<Link>, leadership: Leadership| {
        known_epoch.handle_leadership(&leadership);
        announced_epoch.send_replace(Some(leadership.epoch));
        let is_accepted = known_epoch.get().accepts(leadership.epoch);
        if is_accepted {
            report_leadership(link, leadership);
        }
        is_accepted
    };
    let mut is_refused = false;
    let result = tokio::select! {
        error = known_epoch.wait_for_refusal(announced_epoch.subscribe()) => {
            is_refused = true;
            Err(error.into())
        }
        result = link.read_messages(endpoint, &mut connection.reader, report_accepted) => result,
        result = write_with_heartbeats(&mut connection.writer, &mut outgoing, heartbeat, get_interval) => result,
        () = link.wait_for_silence(TUNNEL_SILENCE_TIMEOUT), if is_tunneled => {
            Err(Error::Idle(TUNNEL_SILENCE_TIMEOUT))
        }
        () = direct_path, if is_tunneled => Ok(()),
        () = link.wait_for_overflow() => {
            Err(std::io::Error::other(format!("{} messages are unsent", link.queue.max_capacity())).into())
        }
    };
    link.close();
    let error = result.err().unwrap_or(Error::Closed);
    if is_refused {
        // The replica shows this in its status.
        let refusal = ToScheduler::RefuseEpoch(known_epoch.get());
        let _ = timeout(REFUSAL_TIMEOUT, connection.writer.send(&refusal)).await;
        return error;
    }
    let has_failed = if let Some(follower) = follower {
        let is_silent = matches!(error, Error::Idle(_) | Error::Io(_));
        addresses.set_follower_silent(follower, is_silent);
        is_silent && !min_tunnel_duration.is_zero()
    } else {
        is_path_failure(&error, link.last_received().elapsed())
    };
    if has_failed {
        addresses.handle_path_failure(index);
    }
    error
}

/// Returns whether the kernel of either end has timed out. That of the replica then resets the
/// connection, after a `silence` of about [`PATH_TIMEOUT`].
fn is_path_failure(error: &Error, silence: Duration) -> bool {
    matches!(error, Error::Io(cause) if cause.kind() == std::io::ErrorKind::TimedOut)
        || (PATH_TIMEOUT / 2..PATH_TIMEOUT * 2).contains(&silence)
}
