//! The state machine of a receiver: what to pull, when to report, and what is unavailable.
//!
//! The driver passes every event to a `handle_*` method, calls [`Worker::check_holders`] if that is
//! due, then [`Worker::poll_action`] until it returns none, and sleeps no longer than
//! [`Worker::poll_timeout`]. It passes a response to [`Worker::accept_response`], verifies and stores
//! it, and calls [`Worker::handle_delivery`]. It also feeds the process's [monitor](crate::monitor).

mod admission;
mod assignment;
mod coverage;
mod delegation;
mod deliveries;
mod demand;
mod direct_pulls;
mod download_reporter;
mod late_pulls;
mod leader_view;
mod positions;
mod pulls;
mod relay;
mod reporter;
mod reports;
mod sources;
mod stall;
mod stream;
mod stream_window;
mod supervision;
mod task_backlog;
#[cfg(test)]
mod tests;
mod throttling;
mod unavailable;
mod unavailable_report;
mod window;
mod window_tracker;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{NodeId, PeerId, RangeSet, RequestLayout, SegmentId, SegmentRecord};
use cep_messages::dispatch::{AssignmentId, Rank, UploadLoad, WorkerCommand, WorkerReport};

use assignment::{ActiveAssignment, AssignmentKey};
pub use coverage::ClaimedBlock;
use coverage::Coverage;
pub use delegation::AcceptedBlock;
pub use deliveries::Delivery;
pub use demand::Demand;
use download_reporter::DownloadReporter;
use leader_view::LeaderView;
pub use positions::{PositionSet, Positions, SegmentPositions, clip as clip_positions};
pub use relay::{MAX_DEFERRAL, RelayState, UNASSIGNED_GRACE};
pub use reporter::{MAX_SNAPSHOT_INTERVAL, MIN_SNAPSHOT_INTERVAL, get_snapshot_delay};
pub use reporter::{ReportKind, ReportSchedule};
pub use sources::MIN_STALL_TIMEOUT;
use sources::Sources;
pub use stall::{STALL_THRESHOLD, Stall, StallReason};
pub use stream::MIN_WINDOW_BYTES;
pub use task_backlog::{MIN_SHARE_BYTES, compute_backlog_limit, compute_backlog_share};
pub use unavailable::UnavailableExtent;
pub use window::{DeliveryWindow, PullLimits, RateMeter};
pub use window_tracker::WindowTracker;

use crate::monitor::AvailabilityWatch;
pub use crate::monitor::UnavailableReason;
use stream_window::Stream;
use throttling::ThrottledSources;
pub use unavailable_report::ReportState;
use unavailable_report::UnavailabilityReport;

/// The time after which a worker that has not used its holders pings some of its holders, and their number.
pub(super) const FIRST_PING_DELAY: Duration = Duration::from_secs(5);

/// A pull for the driver to complete with anchors and send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedPull {
    pub id: u64,
    pub address: SocketAddr,
    pub source: Option<PeerId>,
    /// Set if the source is a holder's own files.
    pub node: Option<NodeId>,
    pub rank: Option<Rank>,
    pub priority: u8,
    pub blocks: Vec<ClaimedBlock>,
}

pub(super) struct OutstandingPull {
    pub address: SocketAddr,
    /// Set if the source is a holder.
    pub node: Option<NodeId>,
    pub assignment: AssignmentKey,
    pub source_index: usize,
    pub blocks: Vec<ClaimedBlock>,
    pub byte_count: u64,
    pub sent_at: Duration,
    pub is_deferred: bool,
    pub is_cancelled: bool,
    /// Whether the driver is storing the response.
    pub is_accepted: bool,
}

#[derive(Default)]
pub(super) struct DemandState {
    needed: RangeSet,
    dormant: PositionSet,
    ordered_bytes: Option<u64>,
    /// The limit of the bytes of all outstanding pulls.
    pub free_bytes: u64,
    /// Whether the window has changed since the last report.
    pub has_changed: bool,
}

pub(super) struct Delegation {
    /// What the agent is waiting for, and its receiver.
    pub stall: Stall,
    pub receiver: Option<PeerId>,
    /// The positions that have become missing since the agent was last told.
    pub lost: RangeSet,
    /// Whether the request watches its holders itself.
    pub is_watching: bool,
}

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send a pull, after connecting if necessary.
    Pull(PlannedPull),
    /// Cancel the pull with this ID. It still gets a response.
    Cancel(SocketAddr, u64),
    /// Send a probe on the connection that has pulls.
    Probe(SocketAddr),
    /// Close the connection. Its pulls have ended, so nothing more from it may be stored.
    Disconnect(SocketAddr),
    /// Send a report to the leader.
    Report(WorkerReport),
    /// Fetch the request's records again and pass them to [`Worker::set_holders`].
    RefreshHolders,
    /// The result of [`Worker::list_unavailable`] has changed.
    AnnounceUnavailable,
}

/// How a request has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    /// Every selected byte is held.
    Complete,
    /// Every selected byte is held or in a confirmed report, and that report is not empty. For a
    /// stream, the next byte for its consumer is in such a report.
    Unavailable,
}

/// One request of one receiver.
pub struct Worker {
    coverage: Coverage,
    /// Set if the request is ordered.
    stream: Option<Stream>,
    /// Set in an agent.
    demand: Option<DemandState>,
    /// Set while an agent pulls for the request, and the number of its blocks that are being stored.
    delegation: Option<Delegation>,
    accepted_block_count: usize,
    held_bytes: u64,
    assignments: BTreeMap<AssignmentKey, ActiveAssignment>,
    assignment_count: u64,
    last_assignment: Option<AssignmentId>,
    pulls: BTreeMap<u64, OutstandingPull>,
    late_pulls: BTreeMap<u64, OutstandingPull>,
    pull_count: u64,
    sources: Sources,
    throttled: ThrottledSources,
    window: DeliveryWindow,
    request_delay: Duration,
    rate_meter: RateMeter,
    download_limit: Option<u64>,
    /// The earliest time of the next pull under `download_limit`.
    next_pull_at: Duration,
    /// Whether an event since the last attempt may have made another pull possible.
    may_pull: bool,
    watch: AvailabilityWatch,
    leader: LeaderView,
    report: UnavailabilityReport,
    reporter: ReportSchedule,
    window_tracker: WindowTracker,
    download_reporter: DownloadReporter,
    upload_load: UploadLoad,
    /// Whether a leader has acknowledged the request, in this run or an earlier one.
    is_acknowledged: bool,
    /// The end of each holder's last period as a source of direct pulls.
    direct_until: BTreeMap<NodeId, Duration>,
    /// Makes different workers prefer different holders.
    seed: u64,
    /// Whether a relay has answered a pull, and when the pings of unused holders are due.
    has_relay: bool,
    first_ping_at: Option<Duration>,
    /// The last holder that has owed a response when its connection made room for another.
    evicted_holder: Option<(NodeId, SocketAddr)>,
    /// The earliest time of the next ping of that holder, or by an idle stream.
    next_ping_at: Duration,
    /// When the caller started to wait for the request.
    started_at: Duration,
    checked_at: Duration,
    /// The moving average of the time by which the periodic check is late.
    timer_delay: Duration,
    /// The time of the last verified byte.
    progress_at: Duration,
    /// The time by which the bytes of an agent's other tasks have advanced `progress_at` since that byte.
    turn_wait: Duration,
    relay_revision: u64,
    actions: VecDeque<Action>,
}

impl Worker {
    /// Creates the state of a request of which nothing is held, and for which the caller has been
    /// waiting since `started_at`. `download_limit` is in bytes per second, and `seed` must differ
    /// between workers. Call [`Worker::set_holders`] next.
    pub fn new(
        now: Duration,
        started_at: Duration,
        layout: Arc<RequestLayout>,
        download_limit: Option<u64>,
        seed: u64,
    ) -> Self {
        Self {
            watch: AvailabilityWatch::new(layout.version().id, started_at),
            coverage: Coverage::new(layout),
            stream: None,
            demand: None,
            delegation: None,
            accepted_block_count: 0,
            held_bytes: 0,
            assignments: BTreeMap::new(),
            assignment_count: 0,
            last_assignment: None,
            pulls: BTreeMap::new(),
            late_pulls: BTreeMap::new(),
            pull_count: 0,
            sources: Sources::default(),
            throttled: ThrottledSources::default(),
            window: DeliveryWindow::default(),
            request_delay: Duration::ZERO,
            rate_meter: RateMeter::default(),
            download_limit,
            next_pull_at: now,
            may_pull: false,
            leader: LeaderView::new(now),
            report: UnavailabilityReport::default(),
            reporter: ReportSchedule::new(now),
            window_tracker: WindowTracker::default(),
            download_reporter: DownloadReporter::new(now),
            upload_load: UploadLoad::default(),
            is_acknowledged: false,
            direct_until: BTreeMap::new(),
            seed,
            has_relay: false,
            first_ping_at: Some(started_at + FIRST_PING_DELAY),
            evicted_holder: None,
            next_ping_at: now,
            started_at,
            checked_at: now,
            timer_delay: Duration::ZERO,
            progress_at: started_at,
            turn_wait: Duration::ZERO,
            relay_revision: 0,
            actions: VecDeque::new(),
        }
    }

    /// Adds the holders of `segments`, and sets the addresses of holders.
    pub fn set_holders(
        &mut self,
        segments: &[SegmentRecord],
        addresses: impl IntoIterator<Item = (NodeId, SocketAddr)>,
    ) {
        let mut holdings: BTreeMap<NodeId, RangeSet> = BTreeMap::new();
        for segment in segments {
            let positions = self.coverage.positions.locate(segment).get_range();
            for &node in &segment.holders {
                holdings.entry(node).or_default().insert(positions.clone());
            }
        }
        for (node, positions) in holdings {
            self.watch.add_holdings(node, &positions);
        }
        for (node, address) in addresses {
            self.watch.set_address(node, address);
        }
        let verdict = self.watch.get_verdict();
        self.leader.handle_refresh(&verdict.unsupported);
        if self.report.state == ReportState::Confirmed && !verdict.is_lost {
            self.report.state = ReportState::Pending;
        }
    }

    /// Declares leaves from an earlier run. Each is neither pulled nor reported until it is passed
    /// to [`Worker::handle_verified`] or [`Worker::handle_lost`].
    pub fn add_unverified(&mut self, segment: SegmentId, leaves: &RangeSet) {
        self.coverage.add_unverified(segment, leaves);
    }

    /// Replaces the unverified leaves of `segment` that stay so until missing ones of it have arrived, as in
    /// an update. While they wait, they are watched and reported like missing ones.
    pub fn set_compared(&mut self, segment: SegmentId, leaves: &RangeSet) {
        self.coverage.set_compared(segment, leaves);
        // The last check may have taken the earlier ones for blocked.
        self.report.is_exhaustive = false;
        self.report.failed_comparisons.clear();
    }

    /// Resumed `leaves`, which have `selected_bytes`, are intact.
    pub fn handle_verified(&mut self, segment: SegmentId, leaves: &RangeSet, selected_bytes: u64) {
        self.coverage.add_held(segment, leaves);
        self.held_bytes += selected_bytes;
        self.record_progress(self.checked_at);
        self.relay_revision += 1;
    }

    /// Resumed or held `leaves` are corrupt, and must be pulled again.
    pub fn handle_lost(&mut self, segment: SegmentId, leaves: &RangeSet) {
        if !leaves.is_empty() {
            self.coverage.add_missing(segment, leaves);
            self.resolve_consumed();
            if let Some(delegation) = &mut self.delegation {
                let positions = self.coverage.positions.absorb_gaps(segment, leaves);
                delegation.lost =
                    (delegation.lost).union(&self.coverage.intersect_missing(&positions));
            }
            self.reporter.request_snapshot();
        }
    }

    /// A leader has acknowledged the request on a new session.
    pub fn handle_attached(&mut self) {
        self.is_acknowledged = true;
        self.leader.handle_attached(self.checked_at);
        self.reporter.set_attached(true);
        self.throttled.handle_attached(self.checked_at);
        self.download_reporter.handle_attached();
    }

    /// No leader has answered this run, but one has acknowledged the request in an earlier run.
    pub fn handle_earlier_acknowledgement(&mut self) {
        self.is_acknowledged = true;
        self.leader.planned_at = self.started_at;
    }

    /// The session has ended. Assignments in progress continue.
    pub fn handle_detached(&mut self) {
        self.reporter.set_attached(false);
    }

    pub fn handle_command(&mut self, now: Duration, command: WorkerCommand) {
        match command {
            WorkerCommand::LostCells(cells) => {
                let lost = self.coverage.positions.expand_cells(&cells);
                self.leader.handle_lost_cells(now, lost);
                self.throttled.handle_lost_cells(now);
            }
            WorkerCommand::Throttled(sources) => self.handle_throttled(now, &sources),
            WorkerCommand::RelayBusy => self.leader.relay_busy_at = Some(now),
            WorkerCommand::Unrelayed => {}
            WorkerCommand::Assign {
                assignments,
                revocations,
                report_interval_ms,
            } => {
                self.reporter
                    .set_interval(Duration::from_millis(report_interval_ms.into()));
                for revocation in revocations {
                    let positions = self.coverage.positions.expand_cells(&revocation.cells);
                    if let Some(assignment) = self.find_assignment(revocation.id) {
                        assignment.revoke(&positions);
                    }
                }
                for message in assignments {
                    if self.find_assignment(message.id).is_some() {
                        continue;
                    }
                    if let Some(node) = message.source.node {
                        self.watch.set_address(node, message.source.address);
                    }
                    for source in std::iter::once(&message.source).chain(&message.fallbacks) {
                        self.throttled.admit(source.address);
                    }
                    self.last_assignment = self.last_assignment.max(Some(message.id));
                    self.add_assignment(ActiveAssignment::from_leader(message, &self.coverage));
                }
                self.relay_revision += 1;
                self.may_pull = true;
            }
        }
    }

    /// Sets the upload counters for the next report.
    pub fn set_upload_load(&mut self, load: UploadLoad) {
        self.upload_load = load;
    }

    /// Sets the time that a pull spends in this host's own uplink queue, behind its responses.
    pub fn set_request_delay(&mut self, delay: Duration) {
        self.request_delay = delay;
    }

    /// Returns the highest recently sustained download rate, in bytes per second.
    pub fn get_download_rate(&self) -> u64 {
        self.rate_meter.get_bytes_per_s()
    }

    /// Returns the next action that is due at `now`.
    pub fn poll_action(&mut self, now: Duration) -> Option<Action> {
        if self.actions.is_empty() {
            if self.may_pull && now >= self.next_pull_at {
                self.issue_pulls(now);
                self.end_assignments();
            }
            self.send_report(now);
            self.report_download(now);
        }
        self.actions.pop_front()
    }

    /// Returns the time at which [`Worker::poll_action`] must be called again.
    pub fn poll_timeout(&self) -> Duration {
        let report_at = self.get_next_report().map(|(_, time)| time);
        let pull_at = self.may_pull.then_some(self.next_pull_at);
        let timeouts = report_at
            .into_iter()
            .chain(pull_at)
            .chain(self.get_download_report_time());
        timeouts.fold(self.get_next_check(), Duration::min)
    }

    /// Returns how the request has ended, if it has.
    pub fn get_completion(&self) -> Option<Completion> {
        if self.coverage.is_complete() {
            Some(Completion::Complete)
        } else {
            let is_blocked = || match &self.stream {
                Some(stream) => self.is_waiting_for_report(stream),
                None => self.report.is_exhaustive,
            };
            // A response that is being stored may have reported bytes.
            (self.report.state == ReportState::Confirmed && is_blocked() && !self.is_storing())
                .then_some(Completion::Unavailable)
        }
    }

    fn find_assignment(&mut self, id: AssignmentId) -> Option<&mut ActiveAssignment> {
        let mut assignments = self.assignments.values_mut();
        assignments.find(|assignment| {
            assignment
                .message
                .as_ref()
                .is_some_and(|message| message.id == id)
        })
    }

    fn add_assignment(&mut self, assignment: ActiveAssignment) {
        self.assignment_count += 1;
        self.assignments
            .insert((assignment.priority, self.assignment_count), assignment);
        self.may_pull = true;
    }
}
