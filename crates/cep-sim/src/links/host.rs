//! The state of a simulated host, and of the peers on it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::{HolderMonitor, MonitorAction};
use cep_core::worker::{PlannedPull, Worker};
use cep_layout::{LEAF_BYTES, NodeId, PeerId, RequestLayout, Selection};
use cep_messages::liveness::LivenessReply;
use cep_messages::pull::{BlockRequest, Pull};
use cep_messages::session::Registration;
use cep_messages::share::Share;
use rustc_hash::FxHashMap;

use super::ids::{PeerIndex, get_address};
use super::machine::Group;
use super::messages::{Connection, Request};
use super::send_queue::{DeferredPull, SendQueue};
use super::store::{Store, count_selected_bytes};
use super::{Dataset, HostIndex, Node, VERSION};

/// One machine of the workload.
pub(super) struct Host<'a> {
    pub node: &'a Node,
    pub registration: Registration,
    /// The latest incarnation of its process.
    pub process: Option<PeerIndex>,
    pub stages: BTreeMap<u64, PeerIndex>,
    pub send_queue: SendQueue,
    /// The end of a pause or a partition, which delays its messages.
    pub silent_until: Duration,
    /// The end of a pause, which also delays its timers.
    pub paused_until: Duration,
    pub completed_at: Option<Duration>,
    /// Whether a permanent fault has ended its request.
    pub is_excluded: bool,
    /// The number of [`Node::unions`] that have had a receiver.
    pub(super) started_union_count: usize,
    pub group: Group,
    /// The payload that all its incarnations have sent.
    pub total_sent_bytes: u64,
}

impl<'a> Host<'a> {
    pub fn new(node: &'a Node, registration: Registration) -> Self {
        Self {
            node,
            registration,
            process: None,
            stages: BTreeMap::new(),
            send_queue: SendQueue::default(),
            silent_until: Duration::ZERO,
            paused_until: Duration::ZERO,
            completed_at: None,
            is_excluded: false,
            started_union_count: 0,
            group: Group::default(),
            total_sent_bytes: 0,
        }
    }

    pub fn get_process(&self) -> PeerIndex {
        self.process.expect("a source has started")
    }
}

/// One incarnation of a holder, worker or stage.
pub(super) struct Peer {
    pub host: HostIndex,
    pub(super) registration: Registration,
    /// Absent for a holder.
    pub receiver: Option<Box<Receiver>>,
    pub id: Option<PeerId>,
    pub(super) is_attached: bool,
    pub is_alive: bool,
}

impl Peer {
    pub fn is_holder(&self) -> bool {
        self.receiver.is_none()
    }

    pub fn get_receiver(&mut self) -> &mut Receiver {
        self.receiver.as_mut().expect("the peer is not a holder")
    }

    pub(super) fn detach(&mut self) {
        self.is_attached = false;
        if let Some(receiver) = &mut self.receiver {
            receiver.worker.handle_detached();
        }
    }
}

pub(super) struct Receiver {
    pub worker: Worker,
    monitor: HolderMonitor,
    pub layout: Arc<RequestLayout>,
    pub store: Store,
    pub is_stream: bool,
    share: Share,
    /// Each connection, and the requests that wait for its handshake.
    pub(super) connections: FxHashMap<SocketAddr, (Connection, Option<Vec<Request>>)>,
    pub(super) timer: Option<Duration>,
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
    pub(super) fn check_holders(&mut self, now: Duration) {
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

    pub(super) fn create_pull(&self, planned: PlannedPull) -> Pull {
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
