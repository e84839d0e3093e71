//! Routes requests to connections, and passes what those observe to the monitor and the meters.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use cep_core::monitor::{HolderMonitor, Reply};
use cep_core::source_choice::{Penalty, Source, SourceMeters};
use cep_messages::pull::{FromSource, ToSource};
use cep_transport::executor::count_connection_threads;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::connection::{Connection, Finding, Phase};
use super::pipeline::{Outbox, Pipeline, ProtocolError, Recipient};
use super::request::{Event, Request, Route, TrafficClass};

/// A connection is closed once no reader has used it for this long.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The outstanding bytes from which readers spread over several connections to a source, and from
/// which even one reader does.
const SHARED_CONNECTION_BYTES: u64 = 1 << 20;
const FAST_CONNECTION_BYTES: u64 = 4 << 20;
/// A long path gets a connection for each this many bytes that it holds. With Linux's default send
/// buffer of 4 MiB, a connection can have three times as many in flight, so their number triples with
/// each round of handshakes while they limit the rate.
const PATH_BYTES_PER_CONNECTION: u64 = 1 << 20;
/// The time that a fast reader's window covers beyond the round trip.
const WINDOW_QUEUE_DURATION: Duration = Duration::from_millis(200);
/// The limit of the connections to a source that carry pulls at the same time.
const MAX_PARALLEL_CONNECTION_COUNT: usize = 32;

/// Identifies a connection.
#[derive(Clone, Copy)]
pub(super) struct ConnectionKey {
    pub source: Source,
    pub id: u64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
}

/// Returns whether `error` means that this process lacks a resource, and so says nothing of its peer.
pub(super) fn is_local_error(error: &cep_transport::Error) -> bool {
    matches!(error, cep_transport::Error::Io(error)
        if matches!(error.kind(), ErrorKind::OutOfMemory | ErrorKind::AddrNotAvailable)
            || matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS)))
}

pub(super) fn is_path_error(error: &cep_transport::Error) -> bool {
    use ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
    matches!(error, cep_transport::Error::Io(error)
        if matches!(error.kind(), TimedOut | HostUnreachable | NetworkUnreachable))
}

#[derive(Default)]
struct SourceEntry {
    /// Oldest first.
    connections: Vec<Connection>,
    bulk_reader_count: usize,
    /// When any of them last received payload.
    delivered_at: Duration,
    /// The shortest round trip of the last handshake.
    round_trip: Duration,
}

impl SourceEntry {
    fn has_pending_pulls(&self) -> bool {
        (self.connections.iter()).any(|connection| connection.pipeline.count_pulls() > 0)
    }

    /// Returns the index of the least loaded connection for `route`, or none if it needs a new one.
    fn select_connection(&self, now: Duration, route: &Route) -> Option<usize> {
        let eligible = self.connections.iter().enumerate();
        let eligible = eligible.filter(|(_, connection)| route.can_use(connection));
        let usable = eligible.clone().filter(|(_, connection)| {
            !connection.is_stalled(now) && !connection.pipeline.is_full()
        });
        // A handshake takes two round trips, in which the open connections must stay busy.
        let least_loaded = usable.min_by_key(|(_, it)| (!it.is_open(), it.pipeline.count_pulls()));
        // A reader that is waiting opens no further connection, so failure adds no load.
        let awaited = || {
            let mut stalled = eligible.filter(|(_, connection)| connection.is_stalled(now));
            stalled
                .rfind(|(_, it)| route.class != TrafficClass::Monitor && it.pipeline.has_reader())
        };
        let selected = least_loaded.or_else(awaited).map(|(index, _)| index);
        // A handshake with a saturated source takes longer than a small read.
        selected.or_else(|| {
            self.find_idle_connection()
                .filter(|_| route.class == TrafficClass::Direct)
        })
    }

    fn find_idle_connection(&self) -> Option<usize> {
        (self.connections.iter()).position(|connection| !connection.is_waiting())
    }

    /// Returns whether connection `index`, the least loaded one, is so busy that another would let a
    /// further thread decrypt, or put more bytes into a long path. See `journal/data-executor.md`.
    fn needs_parallel_connection(&self, now: Duration, route: &Route, index: usize) -> bool {
        let connection = &self.connections[index];
        if route.class != TrafficClass::Bulk || connection.is_stalled(now) {
            return false;
        }
        let count_threads = || count_connection_threads(&route.runtime);
        let thread_count = match connection.pipeline.get_sent_bytes() {
            ..SHARED_CONNECTION_BYTES => 1,
            SHARED_CONNECTION_BYTES..FAST_CONNECTION_BYTES => {
                count_threads().min(self.bulk_reader_count)
            }
            _ => count_threads(),
        };
        let eligible = self.connections.iter().filter(|it| route.can_use(it));
        let window_bytes: u64 = eligible
            .clone()
            .map(|it| it.pipeline.get_sent_bytes())
            .sum();
        let path_share =
            (self.round_trip).div_duration_f64(self.round_trip + WINDOW_QUEUE_DURATION);
        let path_bytes = (window_bytes as f64 * path_share) as u64;
        let needed_count =
            thread_count.max(path_bytes.div_ceil(PATH_BYTES_PER_CONNECTION) as usize);
        eligible.count() < needed_count.min(MAX_PARALLEL_CONNECTION_COUNT)
    }
}

impl Route {
    fn can_use(&self, connection: &Connection) -> bool {
        match self.class {
            TrafficClass::Direct => connection.pipeline.is_direct(),
            TrafficClass::Bulk => {
                !connection.pipeline.is_direct() && connection.runtime.id() == self.runtime.id()
            }
            TrafficClass::Monitor => true,
        }
    }
}

/// All that the pool's lock protects. Each change may leave work in `outbox`, `opened` and `monitor`.
#[derive(Default)]
pub(super) struct PoolState {
    pub monitor: HolderMonitor,
    pub meters: SourceMeters,
    pub outbox: Outbox,
    /// The connections that have no task yet.
    pub opened: Vec<ConnectionKey>,
    /// Whether the periodic check runs.
    pub is_checking: bool,
    /// The number of connections above which unused ones are closed.
    connection_limit: usize,
    sources: FxHashMap<Source, SourceEntry>,
    last_id: u64,
    is_closed: bool,
}

impl PoolState {
    pub fn new(connection_limit: usize) -> Self {
        Self {
            connection_limit,
            ..Self::default()
        }
    }

    /// Closes all connections, and opens no more.
    pub fn close(&mut self) {
        (self.is_closed, self.sources) = (true, FxHashMap::default());
    }

    pub fn has_open_connection(&self, source: Source) -> bool {
        (self.sources.get(&source))
            .is_some_and(|entry| entry.connections.iter().any(Connection::is_open))
    }

    pub fn add_reader(&mut self, route: &Route) {
        if route.class == TrafficClass::Bulk {
            let entry = self.sources.entry(route.source).or_default();
            entry.bulk_reader_count += 1;
        }
    }

    /// A reader has been dropped. It `has_requests` that are unanswered, or `closes` the connections
    /// that it alone has used.
    pub fn remove_reader(
        &mut self,
        now: Duration,
        route: &Route,
        has_requests: bool,
        closes: bool,
    ) {
        let Some(entry) = self.sources.get_mut(&route.source) else {
            return;
        };
        entry.bulk_reader_count -= usize::from(route.class == TrafficClass::Bulk);
        for connection in entry.connections.iter_mut().filter(|_| has_requests) {
            connection.has_abandoned_requests = true;
            connection.wakeup.notify_one();
        }
        if closes && entry.bulk_reader_count == 0 {
            (entry.connections).retain(|connection| {
                !route.can_use(connection) || connection.pipeline.has_reader()
            });
            self.update_meter(now, route.source);
        }
    }

    pub fn add_request(&mut self, now: Duration, route: &Route, to: Recipient, request: Request) {
        let entry = self.sources.entry(route.source).or_default();
        let selected = entry.select_connection(now, route);
        let is_busy =
            selected.is_some_and(|index| entry.needs_parallel_connection(now, route, index));
        let has_spare_descriptor = || {
            let counts = self.sources.values().map(|entry| entry.connections.len());
            counts.sum::<usize>() < self.connection_limit
        };
        let index = match selected.filter(|_| !(is_busy && has_spare_descriptor())) {
            Some(index) => index,
            None if self.is_closed => return,
            None => self.open_connection(now, route),
        };
        let entry = self.sources.entry(route.source).or_default();
        let connection = &mut entry.connections[index];
        connection.record_use(now);
        connection.pipeline.add_request(to, request);
        connection.wake_if_needed();
        self.update_meter(now, route.source);
    }

    /// Probes the connection on which `recipient` has waited longest. A reply on another one would
    /// hide its failure.
    pub fn add_probe(&mut self, source: Source, recipient: Recipient) {
        let entry = self.sources.get_mut(&source);
        let connections = entry.into_iter().flat_map(|entry| &mut entry.connections);
        let awaited =
            connections.filter(|connection| connection.pipeline.has_request_of(&recipient));
        match awaited.min_by_key(|connection| connection.heard_at) {
            Some(connection) => {
                connection.pipeline.add_probe(Some(recipient));
                connection.wake_if_needed();
            }
            // Its last response has just arrived.
            None => self.outbox.push((recipient, Event::ProbeReply)),
        }
    }

    /// Cancels the pull `id` of `recipient`.
    pub fn cancel_pull(&mut self, source: Source, recipient: &Recipient, id: u64) {
        let entry = self.sources.get_mut(&source);
        for connection in entry.into_iter().flat_map(|entry| &mut entry.connections) {
            connection.pipeline.cancel_pull(recipient, id);
            connection.wake_if_needed();
        }
    }

    pub fn get_connection(&mut self, key: ConnectionKey) -> Option<&mut Connection> {
        let mut connections = self.sources.get_mut(&key.source)?.connections.iter_mut();
        connections.find(|connection| connection.id == key.id)
    }

    pub fn set_phase(&mut self, now: Duration, key: ConnectionKey, phase: Phase) {
        let Some(entry) = self.sources.get_mut(&key.source) else {
            return;
        };
        let mut connections = entry.connections.iter_mut();
        let Some(connection) = connections.find(|connection| connection.id == key.id) else {
            return;
        };
        connection.phase = phase;
        if let Some(path) = connection.get_path_state() {
            entry.round_trip = path.min_round_trip;
        }
        if connection.is_open() {
            connection.record_input(now);
            (connection.pipeline).notify_readers(now, || Event::Activity, &mut self.outbox);
            // A handshake does not show which node has answered, so it ends no failure.
            if !(key.source.holder).is_some_and(|node| self.monitor.is_failing(node)) {
                // Nor does it answer the pulls of another connection, whose responses the path may drop.
                let mut pipelines = entry.connections.iter().map(|it| &it.pipeline);
                let is_answer = pipelines.all(|it| it.get_oldest_pull_time().is_none());
                self.record_reply(now, key, is_answer.then_some(now), Some(0));
            }
        } else {
            (connection.pipeline).notify_readers(now, || Event::Connected, &mut self.outbox);
        }
    }

    /// Appends to `messages` what the connection may send now.
    pub fn take_messages(
        &mut self,
        now: Duration,
        key: ConnectionKey,
        messages: &mut Vec<ToSource>,
    ) {
        let Some(connection) = self.get_connection(key) else {
            return;
        };
        if std::mem::take(&mut connection.has_abandoned_requests) {
            connection.pipeline.cancel_abandoned();
        }
        connection.pipeline.take_messages(now, messages);
        let has_pull = (messages.iter()).any(|message| matches!(message, ToSource::Pull(_)));
        if let Some(node) = key.source.holder.filter(|_| has_pull) {
            self.monitor.handle_attempt(now, node);
        }
        self.update_meter(now, key.source);
    }

    /// The connection has received `byte_count` more bytes of a response, and `frame` if it is complete.
    pub fn handle_input(
        &mut self,
        now: Duration,
        key: ConnectionKey,
        frame: Option<(FromSource, Bytes)>,
        byte_count: u64,
    ) -> Result<(), ProtocolError> {
        let Some(entry) = self.sources.get_mut(&key.source) else {
            return Ok(());
        };
        let mut connections = entry.connections.iter_mut();
        let Some(connection) = connections.find(|connection| connection.id == key.id) else {
            return Ok(());
        };
        connection.record_input(now);
        let oldest_pull_at = connection.pipeline.get_oldest_pull_time();
        let (mut is_response, mut refused) = (true, None);
        if let Some((message, payload)) = frame {
            use FromSource::{Blocks, Busy, Referred};
            is_response = matches!(message, Blocks { .. } | Busy { .. } | Referred { .. });
            if let (FromSource::RenewLease, Some(node)) = (&message, key.source.holder) {
                self.monitor.renew_lease(now, node);
            }
            if !payload.is_empty() {
                entry.delivered_at = now;
            }
            refused = (connection.pipeline).handle_frame(message, payload, &mut self.outbox)?;
            connection.wake_if_needed();
        }
        // The refusal of another node is an error, and arrives whole.
        connection.is_identified = true;
        let byte_count = is_response.then_some(byte_count);
        self.record_reply(now, key, oldest_pull_at, byte_count);
        if let Some((node, version)) = key.source.holder.zip(refused) {
            self.monitor.handle_negative_reply(now, node, version);
        }
        Ok(())
    }

    /// The connection has ended with `error`.
    pub fn handle_failure(&mut self, now: Duration, key: ConnectionKey, error: &ConnectionError) {
        let Some(connection) = self.remove_connection(key) else {
            return;
        };
        let cause = match error {
            ConnectionError::Transport(cause) => Some(cause),
            ConnectionError::Protocol(_) => None,
        };
        if let ConnectionError::Protocol(ProtocolError::WrongNode(node)) = error {
            self.meters.set_successor(key.source, *node);
        }
        let is_evicted = matches!(error, ConnectionError::Protocol(ProtocolError::Evicted));
        if let Some(node) = key.source.holder.filter(|_| is_evicted) {
            match connection.is_identified {
                true => self.monitor.handle_complete_response(now, node),
                false => self.monitor.handle_unidentified_refusal(now, node),
            }
        }
        if connection.is_unconfirmed {
            // The source may have closed it for lack of use, or have restarted since.
            self.repeat_requests(now, key.source, connection);
        } else if connection.is_waiting() {
            let create_event = || Event::Failed { is_evicted };
            (connection.pipeline).notify_readers(Duration::MAX, create_event, &mut self.outbox);
            if cause.is_some_and(is_path_error) {
                self.monitor.handle_path_timeout(now, key.source.holder);
            }
            self.record_error(now, key.source);
        }
        if cause.is_some_and(is_local_error) {
            self.close_unused(now, 0);
        }
        self.update_meter(now, key.source);
    }

    /// `source` has lost a connection that owed an answer, or has sent a corrupt block.
    pub fn record_error(&mut self, now: Duration, source: Source) {
        match source.holder {
            Some(node) => self.monitor.handle_error(now, node),
            None => self.meters.add_penalty(now, source, Penalty::Failed),
        }
    }

    /// Checks all connections, and returns whether any is waiting.
    pub fn check_connections(&mut self, now: Duration) -> bool {
        let (mut findings, mut superseded, mut expired) = (Vec::new(), Vec::new(), Vec::new());
        let mut is_waiting = false;
        for (&source, entry) in &mut self.sources {
            for connection in &mut entry.connections {
                let id = connection.id;
                if connection.is_waiting() {
                    is_waiting = true;
                    let finding = connection.check_progress(now, &mut self.outbox);
                    let oldest_pull_at = connection.pipeline.get_oldest_pull_time();
                    let key = ConnectionKey { source, id };
                    findings.extend(finding.map(|finding| (key, finding, oldest_pull_at)));
                }
                // Its retransmissions may be minutes apart by now, although the path works again.
                if connection.is_stalled(entry.delivered_at) {
                    superseded.push(ConnectionKey { source, id });
                } else if now >= connection.used_at + IDLE_TIMEOUT {
                    expired.push(ConnectionKey { source, id });
                }
            }
        }
        for (key, finding, oldest_pull_at) in findings {
            match finding {
                Finding::UnreadBytes => self.record_reply(now, key, oldest_pull_at, Some(0)),
                Finding::PathTimeout => self.monitor.handle_path_timeout(now, key.source.holder),
            }
        }
        for key in superseded.into_iter().chain(expired) {
            self.replace_connection(now, key);
        }
        (self.sources).retain(|_, entry| entry.connections.len() + entry.bulk_reader_count > 0);
        self.meters.remove_unused(now);
        is_waiting
    }

    /// Closes the least recently used connections without a reader, until `kept_count` are left in all.
    pub fn close_unused(&mut self, now: Duration, kept_count: usize) {
        let connections = self.sources.iter().flat_map(|(&source, entry)| {
            (entry.connections.iter()).map(move |connection| (source, connection))
        });
        let excess_count = connections.clone().count().saturating_sub(kept_count);
        let unused = connections.filter(|(_, it)| excess_count > 0 && !it.pipeline.has_reader());
        let mut unused = Vec::from_iter(unused.map(|(source, it)| (it.used_at, it.id, source)));
        unused.sort_unstable();
        for (_, id, source) in unused.into_iter().take(excess_count) {
            self.replace_connection(now, ConnectionKey { source, id });
        }
    }

    /// Adds a connection for `route`, and returns its index. Of the stalled ones only the oldest stays:
    /// a slow source answers that first, and a path that has returned carries the new one.
    fn open_connection(&mut self, now: Duration, route: &Route) -> usize {
        self.close_unused(now, self.connection_limit.saturating_sub(1));
        let (source, id, is_direct) = (
            route.source,
            self.last_id + 1,
            route.class == TrafficClass::Direct,
        );
        let mut connection = Connection::new(
            now,
            id,
            route.runtime.clone(),
            Pipeline::new(source.holder, is_direct),
        );
        let connections = &mut self.sources.entry(source).or_default().connections;
        let mut is_oldest = true;
        let replaced = connections.extract_if(.., |other| {
            let is_alike = other.pipeline.is_direct() == is_direct;
            is_alike && other.is_stalled(now) && !std::mem::take(&mut is_oldest)
        });
        for (recipient, request) in replaced.flat_map(|other| other.pipeline.into_requests()) {
            connection.pipeline.add_request(recipient, request);
        }
        connections.push(connection);
        self.last_id = id;
        self.opened.push(ConnectionKey { source, id });
        if let Some(node) = source.holder {
            self.monitor.handle_attempt(now, node);
        }
        connections.len() - 1
    }

    fn remove_connection(&mut self, key: ConnectionKey) -> Option<Connection> {
        let connections = &mut self.sources.get_mut(&key.source)?.connections;
        (connections.extract_if(.., |connection| connection.id == key.id)).next()
    }

    /// Closes a connection that has not failed. Its readers do not notice that.
    fn replace_connection(&mut self, now: Duration, key: ConnectionKey) {
        if let Some(connection) = self.remove_connection(key) {
            self.repeat_requests(now, key.source, connection);
            self.update_meter(now, key.source);
        }
    }

    fn repeat_requests(&mut self, now: Duration, source: Source, connection: Connection) {
        let route = Route {
            source,
            class: match connection.pipeline.is_direct() {
                true => TrafficClass::Direct,
                false => TrafficClass::Bulk,
            },
            runtime: connection.runtime,
        };
        for (recipient, request) in connection.pipeline.into_requests() {
            self.add_request(now, &route, recipient, request);
        }
    }

    /// Records a reply on a connection that owed pulls since `oldest_pull_at`, with the bytes that it
    /// has of a response.
    fn record_reply(
        &mut self,
        now: Duration,
        key: ConnectionKey,
        oldest_pull_at: Option<Duration>,
        response_bytes: Option<u64>,
    ) {
        let source = key.source;
        if let Some(byte_count) = response_bytes {
            self.meters.record_response(now, source, byte_count);
        }
        if let Some(node) = source.holder {
            let entry = self.sources.get(&source);
            let reply = Reply {
                oldest_pull_at,
                has_pending_pulls: entry.is_some_and(SourceEntry::has_pending_pulls),
            };
            match self.get_connection(key).is_some_and(|it| it.is_identified) {
                true => self.monitor.handle_reply(now, node, reply),
                false => self.monitor.handle_unidentified_reply(now, node, reply),
            }
        }
        self.update_meter(now, source);
    }

    fn update_meter(&mut self, now: Duration, source: Source) {
        let is_waiting = self.sources.get(&source).is_some_and(|entry| {
            entry.has_pending_pulls() || !entry.connections.iter().all(Connection::is_open)
        });
        self.meters.set_waiting(now, source, is_waiting);
    }
}
