//! Messages between the planner and the peers that execute its plan.
//!
//! A *receiver* is a worker, or a stage on a holder. It executes assignments as follows.
//!
//! - It pulls its selection within the assigned cells, minus what it holds or has in flight, in
//!   ascending order and in small blocks. No byte moves twice, whatever the assignments say. Two
//!   assignments of the same cells share the work in proportion to their sources' speed.
//! - It runs its assignments concurrently within one window of outstanding bytes, which it sizes
//!   itself. Free window goes to the lowest `(priority, id)` that can use it, so a later
//!   assignment gets the capacity that the earlier sources leave unused.
//! - As a relay it serves the intersection of what it holds with what is asked. It makes a child
//!   wait for leaves that one of its own assignments with a lower `rank` has yet to deliver.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{Extent, NodeId, PeerId, RangeSet, SegmentId, Selection, VersionId};
use serde::{Deserialize, Serialize};

use crate::published_files::PublishedFiles;
use crate::share::Share;

/// Identifies an assignment. Ordered by the time of issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AssignmentId {
    /// The Raft term of the leader that issued the assignment.
    pub term: u64,
    pub sequence: u64,
}

/// Orders the waits of cut-through relaying.
///
/// A relay waits only for assignments of a strictly lower rank, so no choice of ranks can
/// deadlock. A replacement may reuse the rank of a failed assignment, which keeps the children
/// of its receiver waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank {
    pub term: u64,
    pub order: u64,
}

/// A peer to pull from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub peer: PeerId,
    pub address: SocketAddr,
    /// Set if the source serves published files, and not set for a worker or a stage.
    pub node: Option<NodeId>,
}

/// An instruction to pull the receiver's selection within `cells`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub id: AssignmentId,
    pub rank: Rank,
    /// Lower values go first in the receiver's window. The source gets it as `Pull::priority`.
    pub priority: u8,
    pub cells: RangeSet,
    pub source: Source,
    /// The sources of whatever the previous source will never have, in order. They complete the
    /// edges of a partial relay without a round trip to the leader, and under the same rank. What
    /// a failed or unready source leaves goes back to the leader instead.
    pub fallbacks: Vec<Source>,
}

/// From the leader to a receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerCommand {
    /// Applies `revocations`, then adds `assignments`.
    Assign {
        assignments: Vec<Assignment>,
        revocations: Vec<Revocation>,
        /// The receiver sends a [`Progress`] at this interval while its state changes. It reports
        /// sooner only when a source has failed, or an assignment has ended and little work is left.
        report_interval_ms: u32,
    },
    /// The receiver's missing cells that no attached holder has announced as intact. It is sent
    /// periodically, also if it is empty, and so shows that the leader is planning.
    LostCells(RangeSet),
    /// Some lost cells have a relay whose link is saturated. The receiver may have to wait for it.
    RelayBusy,
    /// Answers a session's first snapshot if some missing cells have no attached holder, and no relay
    /// or cache offers any missing byte. A lack of assignments may only mean that a relay is busy.
    Unrelayed,
    /// The nodes whose receivers the leader limits. It replaces the previous list, and is repeated
    /// while it is not empty. An assignment admits the receiver to its sources.
    Throttled(Vec<ThrottledSource>),
}

/// A node that has more receivers than it can answer in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThrottledSource {
    pub node: NodeId,
    /// That of its files, its stages and its caches.
    pub address: SocketAddr,
    /// Unless it is set, the receiver sends the node nothing. Its outstanding pulls may still be answered.
    pub is_admitted: bool,
    /// Whether the node has recently answered no receiver. The receiver then suspects it, and pings it.
    pub is_unresponsive: bool,
    /// The receivers that wait for it. They share the rate of those pings.
    pub waiter_count: u64,
    /// All receivers of the leader. Without it, those that relays serve need the node too.
    pub receiver_count: u64,
    /// Whether the leader has its holdings of the receiver's version. It then lacks the receiver's lost cells.
    pub has_announced: bool,
}

/// Removes cells from an assignment. Blocks in flight still arrive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub id: AssignmentId,
    pub cells: RangeSet,
}

/// From a receiver to the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerReport {
    Snapshot(Snapshot),
    Progress(Progress),
    /// It is sent when the `current` nodes change.
    Unreachable(UnreachableNodes),
    /// The sources that have just answered after a long silence. Unlike a timeout, that shows congestion.
    /// The first report of a session adds those that an earlier leader has throttled.
    LateAnswers(Vec<SocketAddr>),
    /// The nodes that have just answered, although the leader has called them unresponsive.
    Answers(Vec<SocketAddr>),
    Download(Download),
}

/// A receiver sends a [`Download`] after its first snapshot, and at this interval while bytes arrive.
pub const DOWNLOAD_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A receiver's counters for the status. It replaces the previous one, and the planner ignores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Download {
    /// The selected bytes that the receiver holds, including resumed ones.
    pub held_bytes: u64,
    /// The selected bytes that have arrived in this run, for the last seconds and the oldest first.
    pub received_bytes: Vec<CounterSample>,
    /// The download limit that the user has set.
    pub max_bytes_per_s: Option<u64>,
    /// The highest recent rate, if the pulls spend nearly all their time outside their sources.
    pub path_bytes_per_s: Option<u64>,
    /// The receiver that pulls for a delegated request.
    pub agent_receiver: Option<PeerId>,
}

/// The value that a cumulative counter had some time before the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterSample {
    pub age_ms: u32,
    pub value: u64,
}

/// The holders to which a receiver's path has failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreachableNodes {
    /// Those that it still probes.
    pub current: Vec<NodeId>,
    /// Those that it no longer probes. Their paths may have returned, so they only rank last as routes.
    pub earlier: Vec<NodeId>,
}

/// A receiver's whole state, which replaces the leader's view.
///
/// It is the first report after every acknowledgement. It is sent again when held cells turn out to be
/// corrupt, and every few seconds while cells are missing and no assignment is active.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The cells of which some selected byte is still needed, assigned or not.
    pub missing_cells: RangeSet,
    /// The cells whose selected bytes the receiver holds and relays. Resumed cells that await
    /// verification are in neither set, and appear in a later [`Progress`] or snapshot.
    pub held_cells: RangeSet,
    /// The assignments that have not ended, restricted to their missing cells.
    pub assignments: Vec<Assignment>,
    /// The highest assignment ID that the receiver has seen. Later ones are still in transit.
    pub last_assignment: Option<AssignmentId>,
    /// As in [`Progress`].
    pub held_bytes: u64,
    /// Set for an ordered stream, and for the receiver of an agent.
    pub window: Option<StreamWindow>,
    /// Whether the worker executes a [`StageCommand`].
    pub can_stage: bool,
}

/// The part of an ordered stream that is in memory or may be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamWindow {
    /// The missing cells that may be assigned. An assignment ends without completing a cell that
    /// extends beyond the window.
    pub open_cells: RangeSet,
    /// The cells that the stream no longer relays, even if it has reported them as held.
    pub expired_cells: RangeSet,
    /// The distance by which the stream may run ahead of its consumer, in wire bytes. It is `u64::MAX`
    /// for the receiver of an agent that needs its cells in no order.
    pub byte_count: u64,
}

/// How a [`StreamWindow`] has changed since the previous report. It applies after the report's
/// completed cells.
///
/// Each set names the state that its cells now have, so a repeated change has no further effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowChange {
    /// The cells that are missing and may be assigned, even if they were reported as held.
    pub opened_cells: RangeSet,
    /// The cells that are missing and outside the window, even if they were reported as held.
    pub deferred_cells: RangeSet,
    /// The cells that the receiver no longer relays.
    pub expired_cells: RangeSet,
    /// Whether the window has no open cell.
    pub is_full: bool,
    /// See [`StreamWindow::byte_count`].
    pub byte_count: u64,
}

impl WindowChange {
    /// Adds an `earlier` change. `completed_cells` were completed between the two.
    pub fn merge_earlier(&mut self, earlier: &Self, completed_cells: &RangeSet) {
        let replaced = (self.opened_cells.union(&self.deferred_cells)).union(completed_cells);
        for (cells, earlier_cells) in [
            (&mut self.opened_cells, &earlier.opened_cells),
            (&mut self.deferred_cells, &earlier.deferred_cells),
            (&mut self.expired_cells, &earlier.expired_cells),
        ] {
            *cells = cells.union(&earlier_cells.subtract(&replaced));
        }
    }
}

/// The changes since the previous report of this session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The cells that are now held.
    pub completed_cells: RangeSet,
    /// Every assignment ends exactly once, also if it was revoked or had nothing to pull.
    pub ended_assignments: Vec<AssignmentResult>,
    /// The selected bytes that the receiver holds.
    pub held_bytes: u64,
    /// The highest download rate that the receiver has recently sustained, or 0 if unknown.
    pub download_bytes_per_s: u64,
    pub upload: UploadLoad,
    /// Set if the last snapshot had a window.
    pub window: Option<WindowChange>,
}

/// How an assignment ended. Its cells that are not complete need a new assignment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentResult {
    pub id: AssignmentId,
    /// The selected bytes that arrived from the first source.
    pub source_bytes: u64,
    /// The mean time that its recent pulls have spent outside it, or 0 if it has delivered none.
    pub round_trip_us: u32,
    /// What each source did not deliver, if anything.
    pub shortfalls: Vec<Shortfall>,
}

/// Cells that are still incomplete after `peer` was tried.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    pub peer: PeerId,
    pub cause: ShortfallCause,
    pub cells: RangeSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ShortfallCause {
    /// The source sent all that it will ever have of these cells.
    Exhausted,
    /// The source needs the bytes itself, but has no assignment of a lower rank for them.
    Unready,
    /// The connection failed or stalled, or the source sent bytes that failed verification.
    Failed,
}

/// Cumulative upload counters of a process. While `busy_ms` grows, its link is the limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadLoad {
    pub sent_bytes: u64,
    /// The time during which a response was waiting for the link.
    pub busy_ms: u64,
}

/// What a holder can serve of one version. It replaces the previous announcement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub version: VersionId,
    pub segments: RangeSet,
    /// The cells of `segments` with retired or unpublished bytes. The holder serves the others.
    pub damaged_cells: RangeSet,
    /// The segments in whose damaged cells the holder serves some groups, in ascending order, each
    /// with the file offsets of all the groups that it does not serve.
    pub partial_segments: Vec<(SegmentId, Extent)>,
    /// The segments that `partial_segments` omits because of [`MAX_PARTIAL_SEGMENT_BYTES`].
    pub unlisted_segments: RangeSet,
    /// The segments that the holder serves only from memory. They count as no copy.
    pub volatile_segments: RangeSet,
    /// The segments in published files on FUSE, which may be views of other copies. Unless the node is
    /// their only publisher, they count only where no other copy does.
    pub view_segments: RangeSet,
    pub published_files: PublishedFiles,
    /// The size of the groups that the holder stores but does not serve.
    pub damaged_bytes: u64,
}

impl Holdings {
    /// Returns the announcement of intact and durable `segments`.
    pub fn new(version: VersionId, segments: RangeSet) -> Self {
        Self {
            version,
            segments,
            damaged_cells: RangeSet::new(),
            partial_segments: Vec::new(),
            unlisted_segments: RangeSet::new(),
            volatile_segments: RangeSet::new(),
            view_segments: RangeSet::new(),
            published_files: PublishedFiles::default(),
            damaged_bytes: 0,
        }
    }
}

/// The limit of the encoded extents in [`Holdings::partial_segments`]. A periodic one takes a few
/// bytes, and an irregular one at most 200 kB.
pub const MAX_PARTIAL_SEGMENT_BYTES: usize = 8 << 20;

/// From the leader to a holder, or to a worker that can stage, which then acts as that holder.
///
/// A stage is a receiver in the holder's process and memory. It opens its own session, registers
/// with its holder's peer ID, `stage_id`, version and selection, and then behaves as a worker.
/// It registers again with each new leader, and ends by itself after a period without pulls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StageCommand {
    Start {
        stage_id: u64,
        version: VersionId,
        selection: Selection,
        /// That of the requests that the stage serves. It pays for the stage's pulls.
        share: Share,
    },
    Stop {
        stage_id: u64,
    },
}

/// The limit of the selected bytes of all stages of one holder.
pub const MAX_STAGED_BYTES: u64 = 512 << 20;
/// The same for one worker.
pub const MAX_WORKER_STAGED_BYTES: u64 = 64 << 20;
