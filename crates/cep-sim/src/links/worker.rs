//! The driver of the real [`Worker`], for a worker or a stage.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::{HolderMonitor, MonitorAction};
use cep_core::worker::{Action, Completion, Delivery, PlannedPull, Worker};
use cep_layout::{LEAF_BYTES, NodeId, RequestLayout, Selection};
use cep_messages::liveness::LivenessReply;
use cep_messages::pull::{BlockRequest, Pull};
use cep_messages::session::Report;
use cep_messages::share::Share;
use rustc_hash::FxHashMap;

use super::messages::{Connection, HANDSHAKE_BYTES, Message, Request, Response};
use super::source::DeferredPull;
use super::store::{Store, count_selected_bytes};
use super::{Dataset, Event, PeerIndex, Simulation, VERSION, find_host, get_address};

pub(super) struct Receiver {
    pub worker: Worker,
    monitor: HolderMonitor,
    pub layout: Arc<RequestLayout>,
    pub store: Store,
    pub is_stream: bool,
    share: Share,
    /// Each connection, and the requests that wait for its handshake.
    connections: FxHashMap<SocketAddr, (Connection, Option<Vec<Request>>)>,
    timer: Option<Duration>,
    /// The pulls of children that wait for this receiver's own data.
    pub deferred_pulls: Vec<DeferredPull>,
    pub deferral_timer: Option<Duration>,
}

impl Receiver {
    /// Returns a receiver that resumes from `store`.
    pub fn new(
        now: Duration,
        dataset: &Dataset,
        selection: Arc<Selection>,
        store: Store,
        share: Share,
    ) -> Self {
        let layout = Arc::new(dataset.build_layout(selection));
        let mut worker = Worker::new(now, now, layout.clone(), None, 0);
        let addresses = (0..dataset.holdings.len()).map(|i| (NodeId(i as u64), get_address(i)));
        worker.set_holders(layout.segments(), addresses);
        for (&segment, leaves) in &store.leaves {
            let byte_count = count_selected_bytes(&layout, segment, leaves);
            worker.handle_verified(segment, leaves, byte_count);
        }
        Self {
            worker,
            monitor: HolderMonitor::default(),
            layout,
            store,
            is_stream: false,
            share,
            connections: FxHashMap::default(),
            timer: None,
            deferred_pulls: Vec::new(),
            deferral_timer: None,
        }
    }

    pub fn find_connection(&self, address: SocketAddr) -> Option<Connection> {
        Some(self.connections.get(&address)?.0)
    }

    /// Returns whether a stream has discarded the first leaf of `block`.
    pub fn has_discarded(&self, block: &BlockRequest) -> bool {
        let retained = self
            .layout
            .locate_packed_offset(self.worker.get_retained_offset());
        let leaf = block.leaves.bounds().unwrap_or_default().start;
        let first = self.layout.find_selected_leaf(block.segment, leaf);
        matches!((first, retained), (Some(leaf), Some((_, offset))) if leaf < offset / LEAF_BYTES)
    }

    /// The model has no faults of paths, so it shows the monitor only that every holder runs.
    fn check_holders(&mut self, now: Duration) {
        self.worker.check_holders(now, &mut self.monitor);
        while let Some(action) = self.monitor.poll_action() {
            match action {
                MonitorAction::Ping { node, .. } => {
                    self.monitor.handle_complete_response(now, node)
                }
                MonitorAction::QueryLiveness(query) => {
                    let reply = LivenessReply {
                        sent_at: now,
                        watched_count: query.watched_nodes.len(),
                        heartbeat_age: Duration::ZERO,
                        late_nodes: Vec::new(),
                        revisions: Vec::new(),
                        lists: Vec::new(),
                    };
                    self.monitor.handle_liveness(now, &reply);
                }
                MonitorAction::ListAbsences { node, version, .. } => {
                    self.monitor.handle_complete_response(now, node);
                    (self.monitor).handle_absences(now, node, version, now, Default::default());
                }
                MonitorAction::Test(test) => self.monitor.handle_complete_response(now, test.node),
            }
        }
    }

    fn create_pull(&self, planned: PlannedPull) -> Pull {
        let blocks = planned.blocks.into_iter();
        Pull {
            read_ahead: 0..0,
            id: planned.id,
            version: VERSION,
            source: planned.source,
            rank: planned.rank,
            share: self.share,
            site: Default::default(),
            priority: planned.priority,
            is_optional: false,
            is_referable: false,
            is_test: false,
            node: None,
            blocks: blocks
                .map(|block| self.store.create_request(block.segment, block.leaves))
                .collect(),
        }
    }
}

impl Simulation<'_> {
    pub(super) fn handle_worker_timer(&mut self, peer: PeerIndex) {
        let host = self.peers[peer].host;
        let (now, send_queue) = (self.queue.now(), &self.hosts[host].send_queue);
        let receiver = self.peers[peer].get_receiver();
        if self.queue.expire_timer(&mut receiver.timer) {
            receiver.worker.set_upload_load(send_queue.get_load(now));
            receiver
                .worker
                .set_request_delay(send_queue.get_device_delay(now));
            self.run_worker(peer);
        }
    }

    /// Executes the actions that are due, and sets the timer.
    pub(super) fn run_worker(&mut self, peer: PeerIndex) {
        let now = self.queue.now();
        self.peers[peer].get_receiver().check_holders(now);
        while let Some(action) = self.peers[peer].get_receiver().worker.poll_action(now) {
            let receiver = self.peers[peer].get_receiver();
            match action {
                Action::Pull(planned) => {
                    let (address, pull) = (planned.address, receiver.create_pull(planned));
                    self.send_request(peer, address, Request::Pull(pull));
                }
                Action::Probe(address) => self.send_request(peer, address, Request::Probe),
                Action::Disconnect(address) => drop(receiver.connections.remove(&address)),
                Action::Report(report) => self.send_report(peer, Report::Worker(report)),
                Action::Cancel(..) | Action::RefreshHolders | Action::AnnounceUnavailable => {}
            }
        }
        let Receiver { worker, timer, .. } = self.peers[peer].get_receiver();
        self.queue
            .set_timer(timer, worker.poll_timeout(), Event::WorkerTimer(peer));
        if worker.get_completion() == Some(Completion::Complete) {
            self.handle_completion(peer);
        }
    }

    fn send_request(&mut self, peer: PeerIndex, address: SocketAddr, request: Request) {
        let connections = &mut self.peers[peer].get_receiver().connections;
        let (connection, request) = match connections.get_mut(&address) {
            Some((_, Some(waiting))) => return waiting.push(request),
            Some((connection, None)) => (*connection, request),
            None => {
                self.statistics.connection_count += 1;
                let connection = Connection {
                    receiver: peer,
                    server: self.hosts[find_host(address)].get_process(),
                    id: self.statistics.connection_count,
                };
                connections.insert(address, (connection, Some(vec![request])));
                (connection, Request::Handshake(0))
            }
        };
        self.send_message(Message::ToSource(connection, request));
    }

    pub(super) fn handle_response(&mut self, connection: Connection, response: Response) {
        if !self.is_open(connection) {
            return;
        }
        let (now, peer) = (self.queue.now(), connection.receiver);
        let address = get_address(self.peers[connection.server].host);
        let receiver = self.peers[peer].get_receiver();
        match response {
            Response::Handshake(index) => {
                let mut requests = vec![Request::Handshake(index + 1)];
                if index + 2 == HANDSHAKE_BYTES.len() {
                    let previous = receiver.connections.insert(address, (connection, None));
                    requests.extend(
                        previous
                            .and_then(|(_, waiting)| waiting)
                            .unwrap_or_default(),
                    );
                    receiver.worker.handle_activity(now, address);
                }
                for request in requests {
                    self.send_message(Message::ToSource(connection, request));
                }
            }
            Response::Deferred(id) => receiver.worker.handle_deferred(now, id),
            Response::ProbeReply => receiver.worker.handle_probe_reply(now, address),
            Response::Reset => {
                receiver.connections.remove(&address);
                receiver.worker.handle_source_failure(address);
            }
            Response::Blocks { pull, .. } if !receiver.worker.accept_response(pull.id) => {}
            Response::Blocks {
                pull,
                outcomes,
                payload_bytes,
                source_wait,
            } => {
                let blocks = pull.blocks.iter().zip(&outcomes);
                let byte_counts = blocks.map(|(block, outcome)| {
                    let (layout, leaves) = (&receiver.layout, outcome.get_served(block));
                    receiver.store.add_leaves(layout, block.segment, leaves)
                });
                let delivery = Delivery {
                    id: pull.id,
                    selected_bytes: byte_counts.sum(),
                    outcomes,
                    wire_bytes: payload_bytes,
                    source_wait,
                };
                receiver.worker.handle_delivery(now, &delivery);
                if receiver.is_stream
                    && let Some(cursor) = receiver.worker.get_readable_offsets().next_back()
                {
                    receiver.worker.handle_consumption(now, cursor + 1);
                }
                self.run_worker(peer);
                return self.resume_deferred_pulls(peer, Some(&pull));
            }
        }
        self.run_worker(peer);
    }
}
