//! The volatile state of the leader of one term: sessions and the planner.
//!
//! Nothing here is replicated. A new leader starts empty and learns about a peer when the peer
//! attaches and reports. For each batch from the [`Inbox`] the driver calls [`Leader::synchronize`], the
//! `handle_*` methods, and [`Leader::run_step`] as often as a [`StepBudget`] allows. It drains
//! [`Leader::poll_output`] after each step.

mod abandonment;
mod attach;
mod cache;
mod cache_reports;
mod inbox;
mod lost_cells;
mod observation;
mod rates;
mod revocation;
mod sites;
mod step_budget;
#[cfg(test)]
mod tests;
mod total_progress;
mod version_table;
mod versions;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Location, NodeId, PeerId, VersionId};
use cep_messages::cache::derive_cache_peer;
use cep_messages::dispatch::WorkerReport;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::log::RequestCommand;
use cep_messages::session::{CloseReason, HolderReport, Notice, Report, Subject};
use cep_planner::Planner;
use rustc_hash::FxHashMap;

pub use abandonment::ABANDON_TIMEOUT;
use abandonment::DetachedRequests;
pub use attach::{RequestedSession, WorkerAttachment};
pub use cep_planner::Settings as PlannerSettings;
pub use inbox::{Inbox, Input, PeerKind};
pub use observation::{HolderObservation, Observation};
pub use rates::DownloadSlot;
use rates::Rates;
use sites::SiteCaches;
pub use step_budget::{MAX_BATCH_EVENTS, StepBudget};

use crate::state::ClusterState;
use version_table::Versions;

/// The leader asks for a step at least this often, for the search for abandoned requests.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(500);

/// The driver's name for a session. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// An effect that the driver must carry out.
#[derive(Debug)]
pub enum Output {
    /// Send in order with the session's other messages, or else close the session.
    Notice(SessionId, Notice),
    /// Append to the log. A lost proposal is repeated later.
    Propose(RequestCommand),
}

/// An attached peer.
struct Session {
    subject: Subject,
    peer: PeerId,
    kind: SessionKind,
    location: Location,
    /// Whether the last list of a receiver's lost cells had any.
    has_lost_cells: bool,
    /// Whether the last list of throttled nodes had any.
    has_throttled_nodes: bool,
    /// The time of a receiver's entry in `Leader::timers`.
    timer: Duration,
}

enum SessionKind {
    /// A worker or a stage. Its progress reports are relative to its first snapshot.
    Receiver {
        /// The planner's ID, which the versions of a chain share.
        version: VersionId,
        catalog_id: VersionId,
        has_snapshot: bool,
    },
    Holder(HolderSession),
}

struct HolderSession {
    node: NodeId,
    name: String,
    holdings: Arc<HoldingsTable>,
}

/// The leader of one term. It must not be created twice for a term, or assignment IDs would repeat.
pub struct Leader {
    planner: Planner,
    caches: SiteCaches,
    rates: Rates,
    sessions: FxHashMap<SessionId, Session>,
    by_subject: FxHashMap<Subject, SessionId>,
    by_node: BTreeMap<NodeId, SessionId>,
    by_peer: FxHashMap<PeerId, SessionId>,
    /// When each receiver gets its next list of lost cells, in ascending order of time.
    timers: VecDeque<(Duration, SessionId)>,
    started_at: Duration,
    last_step: Duration,
    detached: DetachedRequests,
    versions: Versions,
    /// The counters of the replicated state at the last synchronization.
    request_revocation_count: u64,
    node_removal_count: u64,
    worker_session_count: u64,
    checksum_failure_count: u64,
    outputs: VecDeque<Output>,
}

impl Leader {
    /// Creates the leader of `term`, without sessions.
    pub fn new(now: Duration, term: u64) -> Self {
        Self::with_settings(now, term, PlannerSettings::default())
    }

    /// Creates a leader whose planner has another policy than the default.
    pub fn with_settings(now: Duration, term: u64, settings: PlannerSettings) -> Self {
        Self {
            planner: Planner::with_settings(term, settings),
            caches: SiteCaches::default(),
            rates: Rates::default(),
            sessions: FxHashMap::default(),
            by_subject: FxHashMap::default(),
            by_node: BTreeMap::new(),
            by_peer: FxHashMap::default(),
            timers: VecDeque::new(),
            started_at: now,
            last_step: now,
            detached: DetachedRequests::new(now),
            versions: Versions::default(),
            request_revocation_count: 0,
            node_removal_count: 0,
            worker_session_count: 0,
            checksum_failure_count: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Catches up with the replicated state. It is cheap if nothing relevant has changed.
    pub fn synchronize(&mut self, now: Duration, state: &ClusterState) {
        if !self.versions.is_synchronized() {
            for (node, record) in state.nodes.iter() {
                self.planner.expect_node(now, node, record.address);
            }
        }
        self.synchronize_versions(now, &state.catalog);
        self.close_revoked_sessions(now, state);
        let is_attached = |request| self.by_subject.contains_key(&Subject::Request(request));
        if let Some(command) = self.detached.sweep(now, &state.requests, is_attached) {
            self.outputs.push_back(Output::Propose(command));
        }
    }

    /// Handles a message of the session `session_id`.
    ///
    /// A report that does not fit the kind of session is ignored. The kind was authorized at
    /// attachment, so a worker cannot announce holdings.
    pub fn handle_report(&mut self, now: Duration, session_id: SessionId, report: Report) {
        let Some(session) = self.sessions.get_mut(&session_id) else {
            return;
        };
        match (report, &mut session.kind) {
            (Report::Worker(WorkerReport::Download(download)), _) => {
                if matches!(session.subject, Subject::Request(_)) {
                    (self.rates.open_download_slot(session.peer)).record_download(now, &download);
                }
            }
            (Report::Worker(report), SessionKind::Receiver { has_snapshot, .. }) => {
                let is_first = !*has_snapshot;
                *has_snapshot |= matches!(report, WorkerReport::Snapshot(_));
                if *has_snapshot {
                    self.planner.handle_report(now, session.peer, &report);
                }
                if is_first && let WorkerReport::Snapshot(snapshot) = &report {
                    self.answer_snapshot(now, session_id, snapshot);
                } else if matches!(report, WorkerReport::Unreachable(_)) {
                    self.planner.reroute_cells(now, session.peer);
                }
            }
            (Report::ChecksumFailures(count), SessionKind::Receiver { .. }) => {
                self.checksum_failure_count = self.checksum_failure_count.saturating_add(count);
            }
            (Report::Holder(HolderReport::Holdings(holdings)), SessionKind::Holder(_)) => {
                self.handle_holdings(now, session_id, holdings);
            }
            (Report::Holder(HolderReport::UploadLoad(load)), SessionKind::Holder(_)) => {
                self.planner.handle_upload_load(now, session.peer, load);
                self.rates.handle_upload(now, session.peer, load);
            }
            (Report::Holder(HolderReport::Cache(report)), SessionKind::Holder(holder)) => {
                self.caches.handle_report(now, holder.node, report);
            }
            _ => {}
        }
    }

    /// Returns where the driver may store the [`WorkerReport::Download`]s of an attached request, in
    /// place of passing them to [`Self::handle_report`].
    pub fn open_download_slot(&mut self, session_id: SessionId) -> Option<DownloadSlot> {
        let session = self.sessions.get(&session_id)?;
        let is_request = matches!(session.subject, Subject::Request(_));
        is_request.then(|| self.rates.open_download_slot(session.peer).clone())
    }

    /// Records that the leader's thread has worked for `duration`. A busy leader plans more coarsely.
    pub fn record_busy_time(&mut self, duration: Duration) {
        self.planner.record_busy_time(duration);
    }

    /// Removes a session that its peer has closed, or whose connection has.
    pub fn handle_disconnect(&mut self, now: Duration, session_id: SessionId) {
        let Some(session) = self.sessions.remove(&session_id) else {
            return;
        };
        self.by_subject.remove(&session.subject);
        self.by_peer.remove(&session.peer);
        self.planner.remove_peer(now, session.peer);
        if let SessionKind::Receiver { version, .. } = session.kind {
            self.release_version(now, version);
        }
        (self.rates).handle_detachment(now, session.peer, |peer| self.by_peer.contains_key(&peer));
        match session.subject {
            Subject::Request(request) => {
                self.worker_session_count -= 1;
                self.detached.handle_detachment(now, request);
            }
            Subject::Node(node) => {
                self.by_node.remove(&node);
                self.caches.remove_node(node);
            }
            Subject::Stage { .. } | Subject::Agent(_) => {}
        }
    }

    /// Closes a session that the driver has found to be silent.
    pub fn handle_lease_expiry(&mut self, now: Duration, session_id: SessionId) {
        if self.sessions.contains_key(&session_id) {
            self.close_session(now, session_id, CloseReason::LeaseExpired);
        }
    }

    /// Closes every session, so that a leader without a quorum sends no assignment.
    ///
    /// If the quorum returns in this term, the peers attach again.
    pub fn handle_quorum_loss(&mut self, now: Duration) {
        self.close_sessions(now, |_| Some(CloseReason::LeaseExpired));
        self.detached = DetachedRequests::new(now);
    }

    /// Does a bounded amount of timer and planner work. Returns whether more is pending.
    pub fn run_step(&mut self, now: Duration) -> bool {
        self.last_step = now;
        let has_due_timers = self.send_lost_cells(now);
        self.run_cache_step(now);
        self.unload_idle_versions(now);
        let has_planner_work = self.planner.run_step(now);
        self.collect_planner_outputs();
        has_due_timers || has_planner_work
    }

    /// Returns whether assignments of a lost source are waiting to be replaced.
    pub fn has_orphans(&self) -> bool {
        self.planner.has_orphans()
    }

    /// Returns the next effect.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns the time of the next batch, if no event arrives earlier.
    pub fn poll_timeout(&self) -> Duration {
        let timeouts = [
            self.timers.front().map(|&(time, _)| time),
            self.planner.poll_timeout(),
            self.detached.is_sweeping().then_some(self.last_step),
            self.caches.poll_timeout(),
        ];
        timeouts
            .into_iter()
            .flatten()
            .fold(self.last_step + MAX_STEP_INTERVAL, Duration::min)
    }

    /// Tells the planner and the holders which lines the caches serve.
    fn run_cache_step(&mut self, now: Duration) {
        let planner = &self.planner;
        self.caches
            .run_step(now, |version, cells| planner.has_waiters(version, cells));
        self.offer_cached_cells(now);
        while let Some((node, command)) = self.caches.poll_command() {
            if let Some(&session_id) = self.by_subject.get(&Subject::Node(node)) {
                self.outputs
                    .push_back(Output::Notice(session_id, Notice::Cache(command)));
            }
        }
    }

    /// The planner ignores the cells of the versions that it does not have.
    fn offer_cached_cells(&mut self, now: Duration) {
        while let Some((node, version, cells)) = self.caches.poll_cells() {
            if let Some(holder) = self.get_session(Subject::Node(node)) {
                let peers = (holder.peer, derive_cache_peer(holder.peer, version));
                self.planner.set_cached_cells(now, peers, version, cells);
            }
        }
    }

    fn collect_planner_outputs(&mut self) {
        while let Some((peer, output)) = self.planner.poll_output() {
            let notice = match output {
                cep_planner::Output::Worker(command) => Notice::Worker(command),
                cep_planner::Output::Holder(command) => Notice::Holder(command),
            };
            if let Some(&session_id) = self.by_peer.get(&peer) {
                self.outputs.push_back(Output::Notice(session_id, notice));
            }
        }
    }

    fn close_session(&mut self, now: Duration, session_id: SessionId, reason: CloseReason) {
        self.handle_disconnect(now, session_id);
        self.outputs
            .push_back(Output::Notice(session_id, Notice::Closed(reason)));
    }

    /// Closes each session for which `find_reason` returns a reason.
    fn close_sessions(
        &mut self,
        now: Duration,
        find_reason: impl Fn(&Session) -> Option<CloseReason>,
    ) {
        let sessions = self.sessions.iter();
        let mut closures = Vec::from_iter(
            sessions.filter_map(|(&id, it)| Some((it.subject, id, find_reason(it)?))),
        );
        // Requests precede holders, so that the planner replaces no source for them.
        closures.sort_unstable_by_key(|&(subject, ..)| subject);
        for (_, session_id, reason) in closures {
            self.close_session(now, session_id, reason);
        }
    }

    fn iter_holder_sessions(&self) -> impl Iterator<Item = &Session> {
        self.by_node.values().map(|id| &self.sessions[id])
    }

    fn get_session(&self, subject: Subject) -> Option<&Session> {
        self.by_subject
            .get(&subject)
            .map(|session_id| &self.sessions[session_id])
    }
}
