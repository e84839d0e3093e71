//! Calls for operators: status, the list of requests, cancellation, and removal of nodes.

mod request_status;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{CellId, Location, NodeId, PeerId, RangeSet, RequestId, VersionId};
use serde::{Deserialize, Serialize};

use crate::access::ChangeEntry;
use crate::cache::CacheSize;
use crate::epoch::{Epoch, EpochRefusal};
use crate::replication::{FileRange, NodeEntry, RunId};
use crate::revocation::UnixMilliseconds;
use crate::share::JobName;
pub use request_status::{Bottleneck, RequestProgress, RequestState, RequestStatus, WorkerOrigin};

/// The most requests in one page of [`AdminCall::ListRequests`].
pub const MAX_REQUESTS_PER_PAGE: usize = 4096;
/// The most requests in each list of an [`Overview`].
pub const MAX_OVERVIEW_REQUESTS: usize = 100;
/// The most versions in [`Overview::versions`], and the most of them that have a map.
pub const MAX_OVERVIEW_VERSIONS: usize = 1024;
pub const MAX_VERSION_MAPS: usize = 8;
/// The most slices in [`VersionStatus::map`].
pub const MAX_MAP_SLICES: usize = 256;
/// The most entries in [`VersionStatus::lost_ranges`].
pub const MAX_OVERVIEW_LOST_RANGES: usize = 16;
/// The most characters in each field of a [`WorkerOrigin`].
pub const MAX_ORIGIN_LENGTH: usize = 64;
/// The most characters in [`RequestStatus::error`] and in [`CopyRunStatus::command`].
pub const MAX_MESSAGE_LENGTH: usize = 512;
/// The most entries in [`Overview::jobs`], and in [`Overview::copy_runs`].
pub const MAX_OVERVIEW_JOBS: usize = 100;
/// The interval of [`AdminCall::ReportCopyRun`].
pub const COPY_RUN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The most ranges in [`LostCells::cells`].
pub const MAX_LOST_RANGES_PER_PAGE: usize = 1 << 16;
/// For this long, a new leader does not conclude that a node without a session is dead.
pub const ATTACHMENT_PERIOD: Duration = Duration::from_secs(6);

/// An operator's call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminCall {
    /// Answered by every replica, from its own state.
    GetStatus,
    /// Lists one page of the requests with an ID above `after`, in ID order.
    ListRequests { after: Option<RequestId> },
    /// Returns the latest incarnation of a request.
    GetIncarnation(RequestId),
    /// Cancels one incarnation of a request. A reader may cancel only its own.
    CancelRequest(RequestId, PeerId),
    /// Removes a dead node from the node table, if it is there. Needs the publisher or scheduler role.
    ForgetNode(NodeId),
    /// Lists one page of the cells of `version`, from `start`, without an intact copy on a live node.
    ListLostCells { version: VersionId, start: CellId },
    /// Revokes the credentials of `name` that have been issued so far, and at least those up to
    /// `time`. Needs the scheduler role.
    RevokeCredentials {
        name: String,
        time: UnixMilliseconds,
    },
    /// Lists the registered nodes, with every drain that was started before the call.
    ListNodes,
    /// Tells the leader the progress of a command. Needs the publisher or scheduler role.
    ReportCopyRun(RunId, CopyRunStatus),
    /// Lists one page of the logged changes whose numbers exceed `after`.
    ListChanges { after: u64 },
    /// Logs that the credential `issuer` has issued another. Needs the scheduler role.
    RecordCredential {
        issuer: String,
        name: String,
        role: String,
    },
}

/// Returns the first [`MAX_MESSAGE_LENGTH`] characters of `message`.
pub fn truncate_message(message: &str) -> String {
    message.chars().take(MAX_MESSAGE_LENGTH).collect()
}

/// The reply to an [`AdminCall`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminReply {
    Status(Box<SchedulerStatus>),
    /// The last page has fewer than [`MAX_REQUESTS_PER_PAGE`] entries.
    Requests(Vec<RequestStatus>),
    Done,
    Incarnation(PeerId),
    /// The time up to which the credentials are revoked.
    Revoked(UnixMilliseconds),
    LostCells(LostCells),
    Nodes(BTreeMap<NodeId, NodeEntry>),
    /// An empty page is the last.
    Changes(Vec<ChangeEntry>),
}

/// The cells with a byte that no live holder is known to serve.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostCells {
    /// The last page has fewer than [`MAX_LOST_RANGES_PER_PAGE`] ranges.
    pub cells: RangeSet,
    /// The version's holders that have no lease, sorted.
    pub dead_holders: Vec<NodeId>,
    /// Whether a holder may be about to announce some of `cells`.
    pub is_provisional: bool,
}

/// One replica's view of itself and of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SchedulerStatus {
    pub replica: ReplicaStatus,
    pub overview: Overview,
}

/// The consensus state of one replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub name: String,
    pub state: ReplicaState,
    pub epoch: Epoch,
    /// Set while a node, client or replica refuses this replica for its epoch.
    pub epoch_refusal: Option<EpochRefusal>,
    /// Counted from the start of the epoch.
    pub term: u64,
    /// The name of the leader, if this replica knows it.
    pub leader: Option<String>,
    pub applied_index: u64,
    /// While recovering: the replicas whose reply is still required.
    pub awaited_replicas: Vec<String>,
    /// The awaited replicas that answer, but whose logs have diverged from this replica's.
    pub diverged_replicas: Vec<String>,
    pub peers: Vec<PeerReplicaStatus>,
}

impl ReplicaStatus {
    /// Returns whether the replica has caught up and knows a leader.
    pub fn is_ready(&self) -> bool {
        matches!(
            (self.state, &self.leader),
            (ReplicaState::Leader, _) | (ReplicaState::Follower, Some(_))
        )
    }

    /// Returns what a recovering replica waits for.
    pub fn describe_wait(&self) -> String {
        let (awaited, diverged) = (&self.awaited_replicas, &self.diverged_replicas);
        match (awaited.join(", "), diverged.join(", ")) {
            (awaited, _) if awaited.is_empty() => "the leader's log".to_owned(),
            (awaited, diverged) if diverged.is_empty() => awaited,
            (awaited, diverged) => format!(
                "{awaited}; its log has diverged from that of {diverged}, so empty the data \
                 directories from before the last restore"
            ),
        }
    }
}

/// Another replica, as one replica sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerReplicaStatus {
    pub name: String,
    pub address: String,
    /// Whether it has answered the latest ping.
    pub is_reachable: bool,
    /// The URL of its status page, if it has one and has ever answered.
    pub status_page: Option<String>,
}

/// The role of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It has no recovery bound, or its log has not caught up.
    Recovering,
    Follower,
    /// It is campaigning, or leads without a current quorum.
    Candidate,
    /// It leads and serves clients.
    Leader,
}

impl ReplicaState {
    /// Returns the spelling in `cep status` and on the status page.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Recovering => "recovering",
            Self::Follower => "follower",
            Self::Candidate => "candidate",
            Self::Leader => "leader",
        }
    }
}

/// Nodes, versions and requests. The optional fields inside are known only to the leader.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    pub nodes: Vec<NodeStatus>,
    /// The sealed versions: those with the most active requests first, then the newest.
    pub versions: Vec<VersionStatus>,
    /// The number of requests in the table, for every state.
    pub request_counts: Vec<(RequestState, u64)>,
    /// The active requests that were registered first.
    pub oldest_requests: Vec<RequestStatus>,
    /// The requests of each state that ended last. Only a search lists those that are complete or cancelled.
    pub ended_requests: Vec<RequestStatus>,
    /// The number of requests that match the search, if there is one.
    pub match_count: Option<u64>,
    /// The number of other requests whose host, job or error this replica lacks, so that they may match too.
    pub unsearched_count: u64,
    /// The jobs with the most active requests, and then with the most requests. A search restricts them too.
    pub jobs: Vec<JobStatus>,
    /// The number of further jobs.
    pub omitted_job_count: u64,
    /// Only the leader has them.
    pub copy_runs: Vec<CopyRunStatus>,
    /// What the running tasks of all live nodes have checked or copied so far. Only the leader has it.
    pub processed_bytes: u64,
    pub total_progress: Option<TotalProgress>,
    /// The number of attached workers, including those that only relay.
    pub worker_session_count: Option<u64>,
    /// The failed proofs that receivers have reported to this leader.
    pub checksum_failure_count: Option<u64>,
    /// Only the leader has it.
    pub repair: Option<crate::repair::RepairStatus>,
}

impl Overview {
    /// Returns false for the default value, which a replica reports until it has caught up.
    pub fn is_known(&self) -> bool {
        !self.request_counts.is_empty()
    }

    /// Iterates in order over at most [`MAX_OVERVIEW_VERSIONS`] versions, for a reply or a page.
    /// Those with unavailable bytes are left out last, and before them those with unknown copies.
    pub fn iter_listed_versions(&self) -> impl Iterator<Item = &VersionStatus> {
        let has_loss = |version: &&VersionStatus| {
            version
                .availability
                .is_some_and(|bytes| bytes.unavailable_bytes > 0)
        };
        let loss_count = self.versions.iter().filter(has_loss).count();
        let is_unknown = |version: &&VersionStatus| version.availability.is_none();
        let unknown_count = self.versions.iter().filter(is_unknown).count();
        let mut unknown_slots = loss_count..MAX_OVERVIEW_VERSIONS;
        let mut other_slots = loss_count + unknown_count..MAX_OVERVIEW_VERSIONS;
        let versions = self.versions.iter();
        versions
            .filter(move |version| match is_unknown(version) {
                true => unknown_slots.next().is_some(),
                false => has_loss(version) || other_slots.next().is_some(),
            })
            .take(MAX_OVERVIEW_VERSIONS)
    }

    /// Returns the nonzero request counts as text, for example `2 active, 5 complete`.
    pub fn describe_request_counts(&self) -> String {
        describe_counts(&self.request_counts)
    }
}

fn describe_counts(request_counts: &[(RequestState, u64)]) -> String {
    let counts: Vec<String> = request_counts
        .iter()
        .filter(|(_, count)| *count > 0)
        .map(|(state, count)| format!("{count} {state}"))
        .collect();
    if counts.is_empty() {
        "none".to_owned()
    } else {
        counts.join(", ")
    }
}

/// The totals of the requests of one credential and one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobStatus {
    pub owner: String,
    /// Empty for the requests that name no job, or whose [`WorkerOrigin`] is unknown.
    pub job: JobName,
    /// The states that occur.
    pub request_counts: Vec<(RequestState, u64)>,
    /// The size of the active requests.
    pub requested_bytes: u64,
    /// Only the leader has it.
    pub progress: Option<JobProgress>,
}

impl JobStatus {
    /// Returns the request counts as text, for example `2 active, 5 complete`.
    pub fn describe_request_counts(&self) -> String {
        describe_counts(&self.request_counts)
    }
}

/// The sum over the active requests of a job whose workers are attached.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JobProgress {
    pub held_bytes: u64,
    pub download_bytes_per_s: u64,
}

/// A recent `cep replicate`, `cep drain` or `cep scrub`, by its own account.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyRunStatus {
    /// The subcommand and its arguments.
    pub command: String,
    pub total_bytes: u64,
    /// Those of `total_bytes` that need no more work, with an estimate for the running tasks.
    pub verified_bytes: u64,
    /// The size of the pinned copies that it has added.
    pub copied_bytes: u64,
    pub state: CopyRunState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyRunState {
    Running,
    Complete,
    Failed,
}

impl CopyRunState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Complete => "complete",
            Self::Failed => "failed",
        }
    }
}

/// The sum over the active requests whose workers are attached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalProgress {
    pub requested_bytes: u64,
    pub held_bytes: u64,
    /// The mean of the last seconds, including the requests that have ended in them.
    pub download_bytes_per_s: u64,
    /// The time until the last request ends at the current rates. `None` if one cannot finish so.
    pub remaining_s: Option<u64>,
}

/// A registered holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub name: String,
    pub address: SocketAddr,
    /// Whether it has a lease or, without the leader's knowledge, sends heartbeats.
    pub is_alive: Option<bool>,
    pub is_draining: bool,
    pub load: Option<NodeLoad>,
    /// Known to the leader while the node has a session and a cache.
    pub cache: Option<CacheSize>,
    /// The bytes of the cells in which it has found damage or a missing file.
    pub damaged_bytes: u64,
    /// Known to the leader while the node has a session.
    pub location: Option<Location>,
}

impl NodeStatus {
    /// Returns whether the leader is known to have attached the node.
    pub fn has_session(&self) -> bool {
        self.location.is_some()
    }

    /// Returns `alive`, `dead`, or `unknown`, as during [`ATTACHMENT_PERIOD`], and whether it drains.
    pub fn describe_state(&self) -> String {
        let liveness = match self.is_alive {
            Some(true) => "alive",
            Some(false) => "dead",
            None => "unknown",
        };
        let suffix = if self.is_draining { ", draining" } else { "" };
        format!("{liveness}{suffix}")
    }
}

/// The work of a live holder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub sent_bytes: u64,
    /// The bytes of the assignments in progress that have this holder as their source.
    pub assigned_bytes: u64,
    /// The requested bytes that have yet to leave a holder, and are planned to leave this one.
    pub first_copy_bytes: u64,
    pub upload_bytes_per_s: u64,
    pub receiver_count: u32,
    pub stage_count: u32,
}

/// A sealed version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionStatus {
    pub id: VersionId,
    /// `NAME@VERSION`.
    pub name: String,
    /// The bytes that it has published itself, and that any version uses.
    pub byte_count: u64,
    /// Its further bytes, which its ancestors have published. `availability`, `map`, `lost_ranges` and `below_target_bytes` include them.
    pub inherited_bytes: u64,
    pub active_request_count: u64,
    pub availability: Option<Availability>,
    /// One slice for each number of copies among the inherited bytes, and then slices of about equal size, in
    /// file order. Only the leader has maps.
    pub map: Vec<MapSlice>,
    /// The first runs of bytes that no live holder serves.
    pub lost_ranges: Vec<FileRange>,
    /// Known if `availability` is.
    pub own_deficit: Option<Deficit>,
    /// The number of copies that automatic repair maintains.
    pub target_copy_count: Option<u32>,
    /// The bytes with fewer copies than that on live nodes.
    pub below_target_bytes: Option<u64>,
}

/// What is lacking of the bytes that a version has published itself. A sum over versions thus counts
/// shared bytes once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Deficit {
    pub unavailable_bytes: u64,
    /// The number of files with unavailable bytes.
    pub lost_file_count: u64,
    pub below_target_bytes: u64,
}

/// The bytes of a version that have few copies on live holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Availability {
    pub single_copy_bytes: u64,
    /// No live holder serves them.
    pub unavailable_bytes: u64,
    /// They are served only from memory, which counts as no copy.
    pub volatile_bytes: u64,
    /// They have at most one known copy, and an announcement that may add one is incomplete.
    pub unknown_bytes: u64,
}

impl std::ops::AddAssign for Availability {
    fn add_assign(&mut self, other: Self) {
        self.single_copy_bytes += other.single_copy_bytes;
        self.unavailable_bytes += other.unavailable_bytes;
        self.volatile_bytes += other.volatile_bytes;
        self.unknown_bytes += other.unknown_bytes;
    }
}

impl Availability {
    /// Iterates over the rare kinds of bytes that exist, each with a phrase for the operator.
    pub fn iter_warnings(&self) -> impl Iterator<Item = (u64, &'static str)> + use<> {
        [
            (self.volatile_bytes, "only in memory"),
            (self.unknown_bytes, "with an unknown number of copies"),
        ]
        .into_iter()
        .filter(|&(byte_count, _)| byte_count > 0)
    }
}

/// Replicas and demand in one slice of a version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapSlice {
    /// The first file in the slice that has a byte with only `live_replica_count` copies.
    pub file: String,
    pub byte_count: u64,
    /// The smallest number of durable copies on live holders of any byte in the slice.
    pub live_replica_count: u32,
    /// The largest number of requests that wait for one cell of the slice.
    pub waiting_request_count: u32,
}
