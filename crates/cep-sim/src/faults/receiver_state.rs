//! The state of a simulated worker or stage, and of its connections.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::HolderMonitor;
use cep_core::worker::{PlannedPull, Worker};
use cep_layout::{LEAF_BYTES, PeerId, RequestLayout};
use cep_messages::dispatch::WorkerCommand;
use cep_messages::session::{Outcome, Registration};
use rangemap::RangeMap;

use super::dataset::{Leaves, Query, select_segment_leaves};
use super::host::{Store, StreamJob};
use super::ids::{ConnectionId, ProcessId};

pub struct SessionClient {
    pub registration: Registration,
    pub peer: Option<PeerId>,
    pub(super) can_reattach: bool,
    pub is_attached: bool,
    /// The connection, and the leader at its other end.
    pub(super) link: Option<(ConnectionId, ProcessId)>,
    pub(super) sent_at: Duration,
    /// The outcome, which is sent after every attachment until the process ends.
    pub(super) outcome: Option<Outcome>,
}

/// The state of a stream's consumer in one run.
pub struct Consumer {
    pub(super) job: StreamJob,
    pub(super) cursor: u64,
    pub(super) consumed_at: Duration,
}

/// A receiver's connection to one source.
pub struct SourceConnection {
    pub id: ConnectionId,
    /// The time of each unanswered pull from a holder's files, by its ID.
    pub(super) holder_pulls: BTreeMap<u64, Duration>,
    /// The time of each unanswered request for a list.
    pub(super) list_requests: VecDeque<Duration>,
    /// Whether a path timeout has been reported since the last reply.
    pub(super) is_stalled: bool,
    /// When a pending test needs a probe, unless one is unanswered.
    pub(super) probe_at: Option<Duration>,
}

impl SourceConnection {
    pub fn new(id: ConnectionId) -> Self {
        Self {
            id,
            holder_pulls: BTreeMap::new(),
            list_requests: VecDeque::new(),
            is_stalled: false,
            probe_at: None,
        }
    }

    /// Returns whether a holder owes it a reply.
    pub fn is_pending(&self) -> bool {
        !self.holder_pulls.is_empty() || !self.list_requests.is_empty()
    }
}

/// The state of a worker's process.
pub struct Run {
    pub(super) started_at: Duration,
    pub acknowledged_at: Option<Duration>,
    /// The resumed leaves that await verification, and the time of its next step.
    pub(super) unverified: Leaves,
    pub(super) next_verification_at: Duration,
    pub(super) next_sync_at: Duration,
    /// Set for an ordered stream.
    pub consumer: Option<Consumer>,
    pub outcome: Option<Outcome>,
    /// The end of lingering, once the outcome is confirmed.
    pub(super) exit_at: Duration,
    /// The last time at which each leaf was held, or could have come from a relay.
    pub supplied_at: RangeMap<u64, Duration>,
}

impl Run {
    pub fn has_stopped_pulling(&self) -> bool {
        self.outcome == Some(Outcome::Unavailable)
    }
}

pub struct Receiver {
    pub worker: Worker,
    pub layout: Arc<RequestLayout>,
    pub query: Query,
    /// The state of a worker's process, or `None` for a stage.
    pub run: Option<Run>,
    /// A worker uses the store of its host instead.
    pub(super) stage_store: Store,
    pub monitor: HolderMonitor,
    pub test_count: u64,
    pub sources: BTreeMap<SocketAddr, SourceConnection>,
    pub(super) pulls: BTreeMap<u64, PlannedPull>,
    pub served_at: Duration,
    /// The assignments so far, each with the term in which it arrived.
    pub commands: Vec<(u64, WorkerCommand)>,
}

impl Receiver {
    pub fn get_source(&mut self, address: SocketAddr) -> &mut SourceConnection {
        self.sources
            .get_mut(&address)
            .expect("the source has a connection")
    }
}

/// Returns the selected bytes in `leaves`.
pub fn count_selected_bytes(layout: &RequestLayout, leaves: &Leaves) -> u64 {
    let count_in_segment = |segment| {
        let runs = select_segment_leaves(segment, leaves).into_iter();
        runs.map(|run| {
            layout.count_selected_bytes(segment, run.start * LEAF_BYTES..run.end * LEAF_BYTES)
        })
        .sum::<u64>()
    };
    layout
        .segments()
        .iter()
        .map(|segment| count_in_segment(segment.id))
        .sum()
}
