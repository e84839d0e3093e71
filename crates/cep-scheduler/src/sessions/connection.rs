//! One client connection: its read loop, its write loop, and the announcements of leadership.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use cep_core::heartbeats::LEASE_TIMEOUT;
use cep_layout::NodeId;
use cep_messages::liveness::{ListAssembler, NODE_HEARTBEAT_INTERVAL};
use cep_messages::session::{
    FromScheduler, HEARTBEAT_INTERVAL, IDLE_TIMEOUT, Leadership, MAX_CALL_WEIGHT, MAX_FRAME_BYTES,
    MAX_QUEUED_MESSAGES, NO_SESSION, Notice, STANDBY_HEARTBEAT_INTERVAL, Subject, ToScheduler,
};
use cep_transport::{
    Connection, Error, FrameReader, SharedStream, read_unless_idle, set_path_timeout,
    write_with_announcements,
};
use futures_util::FutureExt;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};

use super::Sessions;
use super::announcer::StateAnnouncer;
use super::client::{Caller, Client};
use super::liveness::Watches;
use super::table::SessionTable;

/// Longer than the interval of a worker's list of lost cells, which then replaces the heartbeat.
const LEADER_HEARTBEAT_INTERVAL: Duration =
    HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(500));

/// After a longer call, the write loop and other connections run before the next message is read.
const MAX_INLINE_DURATION: Duration = Duration::from_millis(1);

/// Runs a connection until it fails, and then ends its calls and its sessions.
pub(super) async fn serve_connection(
    sessions: &Sessions,
    connection: Connection,
) -> Result<(), Error> {
    let Connection {
        identity,
        service,
        peer_address: address,
        mut reader,
        mut writer,
        ..
    } = connection;
    reader.set_max_frame_bytes(MAX_FRAME_BYTES);
    writer.set_max_frame_bytes(MAX_FRAME_BYTES);
    let limit_factor = service.get_limit_factor();
    let queue_limit = limit_factor * MAX_QUEUED_MESSAGES;
    let (queue, mut outgoing) = mpsc::channel(queue_limit);
    let client = Arc::new(Client {
        identity,
        address,
        node_secret: OnceLock::new(),
        queue,
        overflow: Notify::new(),
    });
    let stream = writer.get_ref().clone();
    let leadership = sessions.0.raft.watch_leadership();
    let get_interval = || {
        if leadership.borrow().is_serving {
            LEADER_HEARTBEAT_INTERVAL
        } else {
            STANDBY_HEARTBEAT_INTERVAL
        }
    };
    let heartbeat = FromScheduler::Notice(NO_SESSION, Notice::Heartbeat);
    let mut leadership_changes = leadership.clone();
    // It precedes all announcements, since its epoch decides whether the client accepts them.
    let initial = leadership_changes.borrow_and_update().clone();
    writer.queue(&FromScheduler::Leadership(initial))?;
    let (mut announcer, confirm_terms) = StateAnnouncer::new(sessions, &client.identity);
    tokio::select! {
        biased;
        () = announce_leadership(&client, leadership_changes) => Ok(()),
        () = confirm_terms => Ok(()),
        result = write_with_announcements(&mut writer, &mut outgoing, &mut announcer, heartbeat, get_interval) => result,
        result = read_messages(sessions, &client, &mut reader, &stream, limit_factor) => result,
        () = client.overflow.notified() => {
            Err(std::io::Error::other(format!("{queue_limit} messages are unsent")).into())
        }
    }
}

async fn announce_leadership(client: &Client, mut leadership: watch::Receiver<Leadership>) {
    while leadership.changed().await.is_ok() {
        client.send(FromScheduler::Leadership(
            leadership.borrow_and_update().clone(),
        ));
    }
}

/// Forwards reports, answers queries and starts calls.
async fn read_messages(
    sessions: &Sessions,
    client: &Arc<Client>,
    reader: &mut FrameReader,
    stream: &SharedStream,
    limit_factor: usize,
) -> Result<(), Error> {
    let call_slots = Arc::new(Semaphore::new(limit_factor * MAX_CALL_WEIGHT));
    let (mut calls, mut table) = (JoinSet::new(), SessionTable::new(sessions, limit_factor));
    let mut cancellable_calls = BTreeMap::<_, AbortHandle>::new();
    let (liveness, mut watches, mut node) = (&sessions.0.liveness, Watches::default(), None);
    let mut lists = ListAssembler::default();
    let mut verified_node = None;
    let mut is_node = |node| {
        if verified_node != Some(node) {
            let is_verified = sessions.0.raft.read(|state| client.is_node(state, node));
            verified_node = is_verified.then_some(node);
        }
        verified_node.is_some()
    };
    loop {
        match read_within_lease(sessions, client, reader, &table, node).await? {
            ToScheduler::Call { id, call } => {
                let subject = call.get_attached_subject();
                if let Some(Subject::Node(attached)) = subject {
                    node = Some(attached);
                }
                let route = subject.map(|_| table.open_session(client, id)).transpose();
                while calls.try_join_next().is_some() {}
                let slot = call_slots.clone().acquire_many_owned(call.get_weight());
                let (slot, client) = (slot.await.ok(), client.clone());
                let (is_cancellable, is_task_call) = (call.is_cancellable(), call.is_task_call());
                let caller = Caller { client, id, slot };
                let mut execution = Box::pin(sessions.clone().serve_call(caller, route, call));
                if is_task_call && poll_inline(execution.as_mut()).await {
                    continue;
                }
                let task = calls.spawn(execution);
                if is_cancellable {
                    cancellable_calls.retain(|_, other| !other.is_finished());
                    cancellable_calls.insert(id, task);
                }
            }
            ToScheduler::Report(key, report) => table.forward_report(key, report),
            ToScheduler::NodeHeartbeat(heartbeat) => {
                if node.is_none() {
                    // Heartbeats that arrive late are still evidence, so only their absence ends it.
                    stream.with_socket(|socket| set_path_timeout(socket, None))?;
                }
                // One connection adds at most one entry to the table.
                if is_node(heartbeat.node) && *node.get_or_insert(heartbeat.node) == heartbeat.node
                {
                    let (time, versions) = liveness.handle_heartbeat(heartbeat);
                    if heartbeat.needs_clock {
                        client.send(FromScheduler::Clock(time));
                    }
                    for (version, filter) in versions {
                        client.send(FromScheduler::ListAbsences {
                            version,
                            requested_at: time,
                            filter,
                        });
                    }
                }
            }
            ToScheduler::Absences(chunk) => {
                if let Some(node) = node.filter(|&node| is_node(node))
                    && let Some(list) = lists.add_chunk(&chunk)
                {
                    liveness.handle_list(node, list);
                }
            }
            ToScheduler::QueryLiveness(key, query) => {
                let reply = liveness.answer_query(&watches.complete_query(key, query)?);
                client.send(FromScheduler::Liveness(key, reply));
            }
            ToScheduler::RefuseEpoch(epoch) => {
                let peer = format!(
                    "{} {:?} at {}",
                    client.identity.role,
                    client.identity.name,
                    client.address.ip()
                );
                sessions.0.raft.record_epoch_refusal(&peer, epoch);
            }
            ToScheduler::OfferGrants(grants) => {
                // The weight of a call with a large message.
                let slot = call_slots
                    .clone()
                    .acquire_many_owned(MAX_CALL_WEIGHT as u32 / 64);
                let (slot, sessions, client) = (slot.await, sessions.clone(), client.clone());
                // It outlasts the connection, which may be that of a brief command.
                tokio::spawn(async move {
                    if let Err(error) = sessions.adopt_grants(&client, grants).await {
                        tracing::debug!("cannot adopt the offered grants: {error}");
                    }
                    drop(slot);
                });
            }
            ToScheduler::NodeSecret(secret) => _ = client.node_secret.set(secret.compute_hash()),
            ToScheduler::Close(key) => {
                table.close_session(key);
                watches.remove_watch(key);
                if let Some(task) = cancellable_calls.remove(&key) {
                    task.abort();
                }
            }
        }
    }
}

/// Polls `call` once, and returns whether it has completed. That costs less than to spawn it, and the replies
/// to a connection's pending calls are then written together.
async fn poll_inline(call: Pin<&mut impl Future<Output = ()>>) -> bool {
    let started_at = Instant::now();
    let is_complete = call.now_or_never().is_some();
    if started_at.elapsed() > MAX_INLINE_DURATION {
        tokio::task::yield_now().await;
    }
    is_complete
}

/// Reads one message. Meanwhile ends the leases of a silent connection, which is that of the
/// holder `node` if one is given. Fails after [`IDLE_TIMEOUT`] without a byte.
async fn read_within_lease(
    sessions: &Sessions,
    client: &Client,
    reader: &mut FrameReader,
    table: &SessionTable<'_>,
    node: Option<NodeId>,
) -> Result<ToScheduler, Error> {
    let (mut has_lease, mut silence) = (!table.is_empty(), Duration::ZERO);
    while silence < IDLE_TIMEOUT {
        // A holder's last heartbeat can be more recent than its last message here.
        let timeout = match has_lease && node.is_some() && !silence.is_zero() {
            true => NODE_HEARTBEAT_INTERVAL,
            false => LEASE_TIMEOUT,
        };
        if let Some(result) = read_unless_idle(reader, timeout).await {
            return result;
        }
        silence += timeout;
        if has_lease
            && sessions.0.raft.get_leadership().is_serving
            && sessions.0.liveness.is_lease_expired(node)
        {
            let Client {
                identity, address, ..
            } = client;
            tracing::info!(
                "the lease of {} {:?} at {address} has expired after {LEASE_TIMEOUT:?} of silence",
                identity.role,
                identity.name
            );
            table.expire_leases();
            has_lease = false;
        }
    }
    Err(Error::Idle(IDLE_TIMEOUT))
}

impl Sessions {
    /// Serves one connection until it closes.
    pub async fn serve(self, connection: Connection) {
        let address = connection.peer_address;
        if let Err(error) = serve_connection(&self, connection).await {
            tracing::debug!("connection from {address} ended: {error}");
        }
    }
}
