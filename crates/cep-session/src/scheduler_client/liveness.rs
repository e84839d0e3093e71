//! The exchanges with every replica, leader or not: heartbeats of holders, and queries for them.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_layout::VersionId;
use cep_messages::liveness::{
    ForwardedList, LivenessQuery, LivenessReply, NODE_HEARTBEAT_INTERVAL, NodeHeartbeat,
    PATH_TIMEOUT,
};
use cep_messages::pull::Absences;
use cep_messages::session::{FromScheduler, ToScheduler};
use cep_transport::{
    Connection, Error, SharedStream, count_undelivered_bytes, get_path_state, set_path_timeout,
};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::addresses::{ReplicaAddresses, ReplicaConnection, TUNNEL_SILENCE_TIMEOUT};
use super::link::{Channel, Route};
use super::{DirectLinkGuard, SchedulerClient};

/// The lowest rate of a replica's clock relative to this one.
const MIN_CLOCK_RATE: f64 = 0.999;

/// How often a holder with unsent chunks of a list checks whether its earlier bytes have arrived.
const CHUNK_INTERVAL: Duration = Duration::from_millis(20);
/// On a congested path, some heartbeats are always undelivered. They do not hold up a chunk.
const MAX_HEARTBEAT_BACKLOG_BYTES: u64 = 1 << 10;

/// A holder asks for a replica's clock at this interval. Each answer costs its uplink an acknowledgement.
const CLOCK_LIFETIME: Duration = Duration::from_secs(4);

/// A path that delays packets by this much is congested. It exceeds the longest delayed acknowledgement.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// Returns whether the heartbeats on `stream` wait in a queue.
fn has_queue(stream: &SharedStream) -> std::io::Result<bool> {
    stream.with_socket(|socket| {
        Ok(count_undelivered_bytes(socket)? > 0
            || get_path_state(socket)?.queue_delay >= MIN_QUEUE_DELAY)
    })
}

/// The liveness queries of one receiver.
pub struct LivenessWatcher {
    client: SchedulerClient,
    /// An agent forwards no query.
    direct_links: Option<DirectLinkGuard>,
    /// The channel to each replica, and the number of nodes that the replica watches for it.
    watches: Vec<(Channel, usize)>,
    sender: mpsc::UnboundedSender<LivenessReply>,
    pub replies: mpsc::UnboundedReceiver<LivenessReply>,
}

impl LivenessWatcher {
    pub fn new(client: SchedulerClient) -> Self {
        let (sender, replies) = mpsc::unbounded_channel();
        Self {
            client,
            direct_links: None,
            watches: Vec::new(),
            sender,
            replies,
        }
    }

    /// Releases its state at the replicas, and lets the client return to its agent, until the next query.
    pub fn suspend(&mut self) {
        (self.watches, self.direct_links) = (Vec::new(), None);
    }

    /// Sends `query` to each replica that has a connection, without the watched nodes that an
    /// earlier query has carried there. Returns the number of those replicas.
    pub fn send_query(&mut self, query: &LivenessQuery) -> usize {
        (self.direct_links).get_or_insert_with(|| self.client.require_direct_links());
        let mut previous = std::mem::take(&mut self.watches);
        for link in &self.client.view.borrow().links {
            let mut existing = previous.extract_if(.., |(open, _)| Arc::ptr_eq(&open.link, link));
            let open = || (link.open_channel(Route::Liveness(self.sender.clone())), 0);
            let (channel, sent_count) = existing.next().unwrap_or_else(open);
            let increment = LivenessQuery {
                sent_at: query.sent_at,
                watched_nodes: query.watched_nodes[sent_count..].to_vec(),
                heard_nodes: query.heard_nodes.clone(),
                needs_revisions: query.needs_revisions,
                needed_lists: query.needed_lists.clone(),
            };
            link.send(ToScheduler::QueryLiveness(channel.key, increment));
            self.watches.push((channel, query.watched_nodes.len()));
        }
        self.watches.len()
    }
}

impl SchedulerClient {
    pub fn get_replicas(&self) -> Arc<ReplicaAddresses> {
        self.addresses.clone()
    }
}

impl ReplicaAddresses {
    /// Keeps a connection to replica `index`, and sends it what `get_heartbeat` returns, and
    /// the results of `list_absences` that it asks for.
    pub async fn send_heartbeats<F: Future<Output = Option<Absences>>>(
        &self,
        index: usize,
        get_heartbeat: &(dyn Fn() -> Option<NodeHeartbeat> + Sync),
        list_absences: &impl Fn(VersionId) -> F,
    ) -> Infallible {
        loop {
            let mut announcements = self.watch_announcements();
            let run_connections = async {
                let mut replica = self.connect(index).await?;
                loop {
                    let stream = replica.connection.writer.get_ref().clone();
                    replica = tokio::select! {
                        result = self.run_heartbeat_connection(index, replica, get_heartbeat, list_absences) => return result,
                        replacement = self.replace_stalled_connection(index, &stream) => replacement?,
                    };
                }
            };
            let Err(error) = run_connections.await;
            let scheduler = &self.configured()[index];
            tracing::debug!("cannot send heartbeats to scheduler {scheduler}: {error}");
            // The node registers after an announcement. A replica that has had no heartbeat of it
            // would be slow to confirm its loss, so an announcement ends the delay.
            let delay = NODE_HEARTBEAT_INTERVAL.mul_f64(rand::random_range(0.5..1.0));
            let _ = timeout(delay, announcements.changed()).await;
        }
    }

    /// Returns a new connection to replica `index` once `stream` has had no acknowledgement for
    /// [`PATH_TIMEOUT`]. Until then `stream` stays open: behind a queue of that length its heartbeats
    /// still arrive and renew the lease, but no new connection succeeds.
    async fn replace_stalled_connection(
        &self,
        index: usize,
        stream: &SharedStream,
    ) -> Result<ReplicaConnection, Error> {
        stream.with_socket(|socket| {
            // The kernel must not go on to deliver the heartbeats of a process that has ended.
            socket.set_zero_linger()?;
            set_path_timeout(socket, None)
        })?;
        loop {
            sleep(NODE_HEARTBEAT_INTERVAL.mul_f64(rand::random_range(0.5..1.0))).await;
            let path = stream.with_socket(|socket| get_path_state(socket))?;
            if path.unacknowledged_duration >= Some(PATH_TIMEOUT)
                && let Ok(replacement) = self.connect(index).await
            {
                return Ok(replacement);
            }
        }
    }

    async fn run_heartbeat_connection<F: Future<Output = Option<Absences>>>(
        &self,
        index: usize,
        mut replica: ReplicaConnection,
        get_heartbeat: &(dyn Fn() -> Option<NodeHeartbeat> + Sync),
        list_absences: &impl Fn(VersionId) -> F,
    ) -> Result<Infallible, Error> {
        self.send_node_secret(&mut replica.connection).await?;
        let Connection { reader, writer, .. } = &mut replica.connection;
        let mut direct_path = std::pin::pin!(self.wait_for_direct_path(index));
        let mut ticks = interval(NODE_HEARTBEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut announced_epoch, mut is_skipped) = (None, false);
        let mut clock: Option<(Duration, Instant)> = None;
        let (mut lists, mut chunks) = (FuturesUnordered::new(), VecDeque::new());
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    // Another machine may have taken over this replica's name.
                    self.known_epoch().check_replica(announced_epoch)?;
                    if replica.is_tunneled && clock.is_some_and(|(_, received_at)| received_at.elapsed() >= TUNNEL_SILENCE_TIMEOUT) {
                        return Err(Error::Idle(TUNNEL_SILENCE_TIMEOUT));
                    }
                    // Heartbeats are a sixth of a link of 12 kB/s, so a path with a queue gets every other one.
                    is_skipped = !is_skipped && clock.is_some() && has_queue(writer.get_ref())?;
                    if !is_skipped && let Some(mut heartbeat) = get_heartbeat() {
                        heartbeat.sent_at = clock.map(|(time, received_at)| time + received_at.elapsed());
                        heartbeat.needs_clock = replica.is_tunneled || clock.is_none_or(|(_, received_at)| received_at.elapsed() >= CLOCK_LIFETIME);
                        writer.send(&ToScheduler::NodeHeartbeat(heartbeat)).await?;
                    }
                }
                Some(list) = lists.next() => {
                    // Requests can come faster than a congested link carries their answers.
                    if let Some(list @ ForwardedList { version, .. }) = list
                        && chunks.iter().all(|&(queued, _)| queued != version)
                    {
                        let is_first = chunks.is_empty();
                        chunks.extend(list.split().into_iter().map(|chunk| (version, chunk)));
                        if let Some((_, chunk)) = chunks.pop_front_if(|_| is_first) {
                            writer.send(&ToScheduler::Absences(chunk)).await?;
                        }
                    }
                }
                // A heartbeat thus waits behind one chunk, and not behind a long list.
                () = sleep(CHUNK_INTERVAL), if !chunks.is_empty() => {
                    let is_idle = writer.get_ref().with_socket(|socket| count_undelivered_bytes(socket))? <= MAX_HEARTBEAT_BACKLOG_BYTES;
                    if let Some((_, chunk)) = chunks.pop_front_if(|_| is_idle) {
                        writer.send(&ToScheduler::Absences(chunk)).await?;
                    }
                }
                () = &mut direct_path, if replica.is_tunneled => return Err(Error::Closed),
                message = reader.read() => {
                    let message = message?;
                    if let FromScheduler::Revocations(revocations) = &message {
                        self.endpoint().add_revocations(revocations);
                    }
                    if let FromScheduler::Grants { grants, .. } = &message {
                        self.endpoint().grants().add_trusted(grants.clone().into_grants());
                    }
                    if let FromScheduler::Leadership(leadership) = &message {
                        self.known_epoch().handle_leadership(leadership);
                        announced_epoch = Some(leadership.epoch);
                    }
                    if let FromScheduler::ListAbsences { version, requested_at, ref filter } = message {
                        let filter = filter.clone();
                        lists.push(async move {
                            let absences = filter.select_entries(&list_absences(version).await?);
                            Some(ForwardedList { version, requested_at, absences })
                        });
                    }
                    if let FromScheduler::Clock(time) = message {
                        // A heartbeat without a time is no evidence, so the first is repeated.
                        if clock.is_none() {
                            ticks.reset_immediately();
                        }
                        // An answer that was delayed, or read late, would understate the clock.
                        let estimate = clock.map(|(time, received_at)| time + received_at.elapsed().mul_f64(MIN_CLOCK_RATE));
                        clock = Some((time.max(estimate.unwrap_or_default()), Instant::now()));
                    }
                }
            }
        }
    }
}
