//! The operator's calls.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use cep_core::status::{CopyCache, OriginTable, OverviewDraft, list_lost_cells};
use cep_layout::{CellId, NodeId, RequestId, VersionId};
use cep_messages::admin::{
    ATTACHMENT_PERIOD, AdminCall, AdminReply, LostCells, MAX_REQUESTS_PER_PAGE, NodeStatus,
    Overview, ReplicaStatus, RequestState, RequestStatus, SchedulerStatus,
};
use cep_messages::log::{Change, RequestCommand};
use cep_messages::replication::NodeEntry;
use cep_messages::session::{CallError, Subject};
use cep_transport::{Identity, KnownGrants, Role};

use super::leader_thread::{add_request_time, describe_not_serving, read_wall_clock};
use super::{Sessions, Shared};
use crate::access::hide_file_names;
use crate::catalog::run_blocking;
use crate::proposer::Proposer;

/// The status omits the leader's knowledge if its thread is busy for this long.
const OBSERVATION_TIMEOUT: Duration = Duration::from_millis(600);
/// `cep status` waits for 1.2 s. Its reply has no copy counts that take longer than this, and a later
/// one has them.
const COUNTING_TIMEOUT: Duration = Duration::from_millis(800);
const ATTACHMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Sessions {
    /// Records the first readiness of this replica, even if no status is requested at that time.
    pub async fn monitor_readiness(&self) -> Infallible {
        while !self.record_readiness(&self.0.raft.get_status()) {
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// Runs automatic repair whenever this replica leads.
    pub async fn repair_forever(&self) -> Infallible {
        let observe_nodes = async || {
            let nodes = self.read_nodes().await?;
            let observe = (self.0.leader).inspect(|leader, _| leader.list_announcements());
            Ok((nodes, observe.await.ok_or_else(describe_not_serving)?))
        };
        let Shared {
            raft,
            catalog,
            repair_status,
            ..
        } = &*self.0;
        crate::repair::repair_forever(raft, catalog, repair_status, observe_nodes).await
    }

    /// Returns whether `replica`, or any earlier status of this process, is ready.
    fn record_readiness(&self, replica: &ReplicaStatus) -> bool {
        let is_ready = replica.is_ready();
        self.0.was_ready.fetch_or(is_ready, Ordering::Relaxed) || is_ready
    }

    /// Returns this replica's status, with the requests that match `search`, for a viewer without a
    /// credential. It needs no quorum.
    pub async fn get_status(&self, search: &str) -> SchedulerStatus {
        let mut status = self.build_status(search, Duration::MAX).await;
        let table = self.get_grants().table;
        hide_file_names(&mut status.overview, |name| !table.has_readers(name));
        status
    }

    /// Returns the grants of the applied state.
    fn get_grants(&self) -> KnownGrants {
        self.sign_grants();
        self.0.endpoint.grants().get_known().clone()
    }

    /// Locks the origins, and has them hide the errors of the restricted datasets.
    fn lock_origins(&self) -> parking_lot::MutexGuard<'_, OriginTable> {
        let (table, mut origins) = (self.get_grants().table, self.0.origins.lock());
        origins.grants = table;
        origins
    }

    /// Like [`Self::get_status`], with the copy counts that are known within `timeout`.
    async fn build_status(&self, search: &str, timeout: Duration) -> SchedulerStatus {
        let start = Instant::now();
        let mut cache = self.0.copy_cache.clone().lock_owned().await;
        // First, so that a replica that is elected meanwhile does not pass a follower's view as a leader's.
        let replica = self.0.raft.get_status();
        if !self.record_readiness(&replica) {
            let overview = Overview::default();
            return SchedulerStatus { replica, overview };
        }
        let create_draft = |state: &_| OverviewDraft::new(state, &self.lock_origins(), search);
        let mut draft = self.0.raft.read(create_draft);
        let is_leader = self.0.raft.get_leadership().is_serving;
        let observe = draft.prepare_observation();
        let observe = self.0.leader.inspect(|leader, now| observe(leader, now));
        let (observation, barrier) = tokio::join!(
            tokio::time::timeout(OBSERVATION_TIMEOUT, observe),
            tokio::time::timeout(OBSERVATION_TIMEOUT, self.0.raft.wait_for_read_barrier()),
        );
        let observation = observation.ok().flatten();
        // A deposed leader's nodes have left it, so like a new leader it cannot tell that a node is dead.
        let leader_age = match barrier {
            Ok(Ok(())) => self.0.raft.get_role_duration(),
            _ => Duration::ZERO,
        };
        let (draft, job) = run_blocking(move || {
            if observation.is_none() && !is_leader {
                *cache = CopyCache::default();
            }
            let job = observation.map(|it| draft.add_observation(it, &mut cache));
            (draft, job)
        })
        .await;
        if let Some(job) = job.filter(|job| !job.is_empty()) {
            let count = async {
                let exclusive = self.0.counting_lock.clone().lock_owned().await;
                run_blocking(move || {
                    let _exclusive = exclusive;
                    job.run();
                })
                .await;
            };
            let _ = tokio::time::timeout(timeout.saturating_sub(start.elapsed()), count).await;
        }
        let mut overview =
            run_blocking(move || draft.complete(leader_age, read_wall_clock())).await;
        overview.repair = is_leader.then(|| *self.0.repair_status.lock());
        if is_leader {
            let live_nodes = overview.nodes.iter().filter(|node| node.has_session());
            overview.processed_bytes = (live_nodes
                .map(|node| self.0.catalog.get_processed_bytes(node.id)))
            .fold(0, u64::saturating_add);
            overview.copy_runs = self
                .0
                .copy_runs
                .lock()
                .list_runs(self.0.started_at.elapsed());
        }
        // Without a leader, this replica may be the one that is cut off.
        if overview.total_progress.is_none() && replica.leader.is_some() {
            self.add_heartbeat_liveness(&mut overview.nodes);
        }
        SchedulerStatus { replica, overview }
    }

    /// Judges `nodes` by the heartbeats that this replica receives.
    fn add_heartbeat_liveness(&self, nodes: &mut [NodeStatus]) {
        for node in nodes {
            node.is_alive = self.0.liveness.is_alive(node.id);
        }
    }

    pub(super) async fn execute_admin_call(
        &self,
        identity: &Identity,
        proposer: &Proposer,
        call: AdminCall,
    ) -> Result<AdminReply, CallError> {
        let is_operator = matches!(identity.role, Role::Publisher | Role::Scheduler);
        match call {
            AdminCall::GetStatus => {
                let mut status = self.build_status("", COUNTING_TIMEOUT).await;
                status.overview.versions =
                    status.overview.iter_listed_versions().cloned().collect();
                let grants = self.get_grants();
                let is_readable = |dataset: &str| grants.check_reader(identity, dataset).is_ok();
                hide_file_names(&mut status.overview, is_readable);
                Ok(AdminReply::Status(Box::new(status)))
            }
            AdminCall::ListRequests { after } => {
                self.list_requests(after).await.map(AdminReply::Requests)
            }
            AdminCall::ListLostCells { version, start } => self
                .list_lost_cells(version, start)
                .await
                .map(AdminReply::LostCells),
            AdminCall::ListNodes => self.list_nodes().await.map(AdminReply::Nodes),
            AdminCall::GetIncarnation(request) => {
                self.0.raft.wait_for_read_barrier().await?;
                let peer = self
                    .0
                    .raft
                    .read(|state| Some(state.requests.get(request)?.peer));
                peer.map(AdminReply::Incarnation)
                    .ok_or_else(|| CallError::NotFound(format!("request {request} does not exist")))
            }
            AdminCall::CancelRequest(request, peer) => {
                let owner = (!is_operator).then(|| identity.name.clone());
                let command = RequestCommand::CancelIncarnation {
                    owner,
                    request,
                    peer,
                };
                proposer
                    .propose_command(add_request_time(&self.0.raft, command))
                    .await?;
                Ok(AdminReply::Done)
            }
            AdminCall::RevokeCredentials { name, time } => self
                .revoke_credentials(identity, proposer, name, time)
                .await
                .map(AdminReply::Revoked),
            AdminCall::RecordCredential { issuer, name, role } => self
                .record_credential(identity, proposer, issuer, name, role)
                .await
                .map(|()| AdminReply::Done),
            AdminCall::ListChanges { after } => {
                self.0.raft.wait_for_read_barrier().await?;
                let time = cep_transport::get_unix_milliseconds();
                self.0.raft.read(|state| {
                    state.access.log.check_cursor(after, time)?;
                    Ok(AdminReply::Changes(state.access.log.list_entries(after)))
                })
            }
            AdminCall::ReportCopyRun(run, status) if is_operator => {
                let now = self.0.started_at.elapsed();
                self.0.copy_runs.lock().insert(now, run, status);
                Ok(AdminReply::Done)
            }
            AdminCall::ReportCopyRun(..) => Err(CallError::Denied(format!(
                "reporting copies requires a publisher credential, but {:?} has role {}",
                identity.name, identity.role
            ))),
            AdminCall::ForgetNode(node) if is_operator => self
                .forget_node(proposer, node)
                .await
                .map(|()| AdminReply::Done),
            AdminCall::ForgetNode(_) => Err(CallError::Denied(format!(
                "forgetting a node requires a publisher credential, but {:?} has role {}",
                identity.name, identity.role
            ))),
        }
    }

    async fn list_lost_cells(
        &self,
        version: VersionId,
        start: CellId,
    ) -> Result<LostCells, CallError> {
        let raft = &self.0.raft;
        raft.wait_for_read_barrier().await?;
        let (view, layers) = raft.read(|state| {
            let catalog = &state.catalog;
            Ok::<_, CallError>((
                catalog.require_view(version)?,
                catalog.list_version_layers(version)?,
            ))
        })?;
        let leader_age = raft.get_role_duration();
        let observe = self
            .0
            .leader
            .inspect(|leader, now| leader.observe(now, &[], &[]));
        let observation = observe.await.ok_or_else(describe_not_serving)?;
        let list = move || list_lost_cells(&view, &layers, start, &observation, leader_age);
        let result = tokio::task::spawn_blocking(list).await;
        result.map_err(|error| CallError::Retry(error.to_string()))
    }

    /// Waits until each node has attached to this leader, or has had the time to. A refusal would count
    /// against the caller's timeout for finding a leader.
    async fn list_nodes(&self) -> Result<BTreeMap<NodeId, NodeEntry>, CallError> {
        let raft = &self.0.raft;
        raft.run_while_serving(async {
            loop {
                let is_new_leader = raft.get_role_duration() < ATTACHMENT_PERIOD;
                let nodes = self.read_nodes().await?;
                if !is_new_leader || nodes.values().all(NodeEntry::is_alive) {
                    return Ok(nodes);
                }
                tokio::time::sleep(ATTACHMENT_POLL_INTERVAL).await;
            }
        })
        .await
    }

    async fn read_nodes(&self) -> Result<BTreeMap<NodeId, NodeEntry>, CallError> {
        let raft = &self.0.raft;
        raft.wait_for_read_barrier().await?;
        let mut nodes: BTreeMap<_, _> = raft.read(|state| {
            let entries = state.nodes.iter().map(|(node, record)| {
                let entry = NodeEntry {
                    name: record.name.clone(),
                    address: record.address,
                    incarnation: record.peer,
                    drain: state.catalog.get_drain(node),
                    processed_bytes: self.0.catalog.get_processed_bytes(node),
                    location: None,
                    is_lease_expired: self.0.liveness.is_holder_lost(node),
                };
                (node, entry)
            });
            entries.collect()
        });
        let nodes = self.0.leader.inspect(move |leader, _| {
            for (&node, entry) in &mut nodes {
                entry.location = leader.get_location(Subject::Node(node));
            }
            nodes
        });
        nodes.await.ok_or_else(describe_not_serving)
    }

    async fn forget_node(&self, proposer: &Proposer, node: NodeId) -> Result<(), CallError> {
        // The caller may have listed the nodes under the previous leader.
        let nodes = self.list_nodes().await?;
        if nodes.get(&node).is_some_and(NodeEntry::is_alive) {
            return Err(CallError::Invalid(format!(
                "node {node} is alive; stop it first"
            )));
        }
        let change = Change::ForgetNode(node);
        proposer.propose_change(change).await.map(drop)
    }

    /// Returns one page. It has every request in its ID range that was acknowledged before the call.
    async fn list_requests(
        &self,
        after: Option<RequestId>,
    ) -> Result<Vec<RequestStatus>, CallError> {
        self.0.raft.wait_for_read_barrier().await?;
        let mut page: Vec<_> = self.0.raft.read(|state| {
            let origins = self.lock_origins();
            state
                .requests
                .iter_after(after)
                .take(MAX_REQUESTS_PER_PAGE)
                .map(|record| origins.describe_request(record))
                .collect()
        });
        let page = self.0.leader.inspect(move |leader, now| {
            for request in page
                .iter_mut()
                .filter(|request| request.state == RequestState::Active)
            {
                request.progress = Some(leader.get_progress(now, request.id));
                request.location = leader.get_location(Subject::Request(request.id));
            }
            page
        });
        page.await.ok_or_else(describe_not_serving)
    }
}
