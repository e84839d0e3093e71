//! Messages on the connection between a peer or command and a scheduler replica.
//!
//! One connection multiplexes calls and sessions. A replica sends
//! [`FromScheduler::Leadership`] when the connection opens and whenever that changes, so a client
//! that stays connected to a follower learns of a new leader without polling.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Location, NodeId, PeerId, RequestId, Selection, VersionId};
use serde::{Deserialize, Serialize};

use crate::absence_filter::AbsenceFilter;
use crate::access::GrantList;
use crate::admin::{AdminCall, AdminReply, WorkerOrigin};
use crate::cache::{CacheCommand, CacheReport};
pub use crate::call_error::CallError;
use crate::catalog::{CatalogCall, CatalogReply};
use crate::dispatch::{StageCommand, UploadLoad, WorkerCommand, WorkerReport};
use crate::epoch::Epoch;
use crate::holdings_table::HoldingsTable;
use crate::liveness::{ListChunk, LivenessQuery, LivenessReply, NodeHeartbeat};
use crate::node_secret::NodeSecret;
use crate::operation::Attempt;
use crate::removals::RemovalChecksums;
use crate::revocation::Revocations;
use crate::share::{JobName, Share};

/// The largest frame on a session connection.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
/// A replica executes calls of at most this total [`Call::get_weight`] for one connection. Further
/// ones wait.
pub const MAX_CALL_WEIGHT: usize = 1024;
/// A replica refuses further attachments on one connection until a session closes.
pub const MAX_SESSIONS_PER_CONNECTION: usize = 4096;
/// Either end closes a connection with this many unsent messages.
pub const MAX_QUEUED_MESSAGES: usize = 8 * MAX_SESSIONS_PER_CONNECTION;
/// A client sends to the leader, and the leader to a worker's session, at least this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Both ends of a connection to a replica that is not serving send at least this often.
pub const STANDBY_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(20);
/// Either end closes a connection on which nothing has arrived for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Matches a reply to its call on one connection.
pub type CallId = u64;
/// Names a session on one connection: the ID of the calls that attach it. A series of liveness
/// queries has a key too. A client never uses a key again after [`ToScheduler::Close`].
pub type SessionKey = CallId;
/// The key of the heartbeats of a connection.
pub const NO_SESSION: SessionKey = 0;

/// A message from a peer or command to a scheduler.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToScheduler {
    /// Answered by exactly one [`FromScheduler::Reply`] with the same `id`.
    Call { id: CallId, call: Call },
    /// Input of a session. Every message, also a call, renews the leases of all sessions.
    Report(SessionKey, Report),
    /// Needs no session, and any replica accepts it.
    NodeHeartbeat(NodeHeartbeat),
    /// Part of the answer to a [`FromScheduler::ListAbsences`]. A list with too many runs has none.
    Absences(ListChunk),
    /// Any replica answers it with a [`FromScheduler::Liveness`].
    QueryLiveness(SessionKey, LivenessQuery),
    /// Ends a session, a series of liveness queries, or the [cancellable](Call::is_cancellable) call
    /// with this ID, which may then get no reply.
    Close(SessionKey),
    /// The sender has seen this epoch, which does not accept the replica's, and closes the connection.
    RefuseEpoch(Epoch),
    /// Answers a leader's whole table with the grants that it lacks, as after a restore. The leader adopts
    /// their later fields, and sends its own grant in place of an outdated one.
    OfferGrants(GrantList),
    /// The first message of a node. No connection without it may act for that node.
    NodeSecret(NodeSecret),
}

/// A message from a scheduler to a peer or command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromScheduler {
    /// The replica's view of the leader. A session ends when this changes.
    Leadership(Leadership),
    Reply {
        id: CallId,
        result: Result<Reply, CallError>,
    },
    /// Output of a session.
    Notice(SessionKey, Notice),
    Liveness(SessionKey, LivenessReply),
    /// Answers a [`ToScheduler::NodeHeartbeat`].
    Clock(Duration),
    /// Follows a [`ToScheduler::NodeHeartbeat`] if a receiver cannot fetch that list from the holder.
    ListAbsences {
        version: VersionId,
        requested_at: Duration,
        filter: AbsenceFilter,
    },
    /// The revocations that the replica knows, and that are new on this connection.
    Revocations(Revocations),
    /// From the leader, on connecting and at each change, unless it is empty.
    NodeAddresses(NodeAddresses),
    /// The grants that are new on this connection. They precede any reply that follows their change.
    Grants {
        grants: GrantList,
        /// Whether they are the whole table of a serving leader, which sends that once in each term.
        is_complete: bool,
    },
    /// From the leader, on connecting and within a second of a change.
    Removals(RemovalChecksums),
}

/// The addresses to try for each node that has had several, the advertised one first.
pub type NodeAddresses = BTreeMap<NodeId, Vec<SocketAddr>>;

/// What a replica knows about the leader of its current term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    /// The sender's epoch. If there is a `leader`, a majority has elected it in that epoch.
    pub epoch: Epoch,
    pub term: u64,
    /// Whether the sender is the leader and accepts calls and sessions.
    pub is_serving: bool,
    /// The name of the leader, if known.
    pub leader: Option<String>,
    /// The `HOST:PORT` of each replica by name. That of a replaced one differs from the configuration.
    pub addresses: BTreeMap<String, String>,
}

/// A request that has a reply. A client may repeat it: a registration or an outcome is idempotent, and
/// all attempts of another call have one [`Attempt::operation`]. A call that is sent only once needs none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Commits a new incarnation and attaches its session to this connection.
    Register {
        instance: InstanceId,
        registration: Registration,
        location: Location,
        origin: Option<WorkerOrigin>,
    },
    /// Attaches the session of an existing incarnation, without a log write. Fails with
    /// [`CallError::NotFound`] if `peer` is no longer the incarnation of the registration's subject.
    ///
    /// The replicated state has neither the location nor a worker's selection, address and origin.
    Reattach {
        peer: PeerId,
        registration: Registration,
        location: Location,
        origin: Option<WorkerOrigin>,
    },
    /// Commits the outcome of the incarnation `peer`. Its session continues, for relaying.
    Finish {
        request: RequestId,
        peer: PeerId,
        outcome: Outcome,
        /// The cause of [`Outcome::Failed`], for the operator. It is not replicated.
        error: Option<String>,
    },
    Catalog(CatalogCall, Option<Attempt>),
    Admin(AdminCall, Option<Attempt>),
}

impl From<CatalogCall> for Call {
    fn from(call: CatalogCall) -> Self {
        Self::Catalog(call, None)
    }
}

impl From<AdminCall> for Call {
    fn from(call: AdminCall) -> Self {
        Self::Admin(call, None)
    }
}

impl Call {
    pub fn get_attempt(&self) -> Option<Attempt> {
        match self {
            Self::Catalog(_, attempt) | Self::Admin(_, attempt) => *attempt,
            Self::Register { .. } | Self::Reattach { .. } | Self::Finish { .. } => None,
        }
    }

    pub fn with_attempt(self, attempt: Attempt) -> Self {
        match self {
            Self::Catalog(call, _) => Self::Catalog(call, Some(attempt)),
            Self::Admin(call, _) => Self::Admin(call, Some(attempt)),
            Self::Register { .. } | Self::Reattach { .. } | Self::Finish { .. } => self,
        }
    }

    /// Returns whether the call must stop when its caller does. A seal is slow and irreversible.
    pub fn is_cancellable(&self) -> bool {
        matches!(self, Self::Catalog(CatalogCall::Seal { .. }, _))
    }

    /// Returns whether every task makes the call. It then usually needs only the replica's applied state,
    /// or is queued for the log.
    pub fn is_task_call(&self) -> bool {
        matches!(
            self,
            Self::Register { .. }
                | Self::Reattach { .. }
                | Self::Finish { .. }
                | Self::Catalog(
                    CatalogCall::Resolve { .. } | CatalogCall::GetRecords { .. },
                    _
                )
        )
    }

    /// Returns the call's share of [`MAX_CALL_WEIGHT`]. Calls with large replies have more.
    pub fn get_weight(&self) -> u32 {
        match self {
            Self::Register { .. }
            | Self::Reattach { .. }
            | Self::Finish { .. }
            | Self::Admin(AdminCall::ReportCopyRun(..), _) => 1,
            Self::Catalog(..) | Self::Admin(..) => 16,
        }
    }

    /// Returns the subject of the session that this call attaches, if it attaches one.
    pub fn get_attached_subject(&self) -> Option<Subject> {
        match self {
            Self::Register { registration, .. } | Self::Reattach { registration, .. } => {
                Some(registration.get_subject())
            }
            _ => None,
        }
    }
}

impl CallError {
    /// Returns the refusal of a session on a connection that has `max_count` of them.
    pub fn from_session_limit(max_count: usize) -> Self {
        Self::Retry(format!(
            "the connection has the maximum of {max_count} sessions"
        ))
    }
}

/// The result of a successful [`Call`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The registration is durable and the session is attached.
    Acknowledged {
        peer: PeerId,
    },
    /// The request was cancelled while this incarnation was detached.
    Cancelled,
    /// The outcome is durable, or belongs to an incarnation that has already ended.
    Finished,
    Catalog(Box<CatalogReply>),
    Admin(AdminReply),
}

/// A random number per session of a process. Registering twice with it yields one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstanceId(pub u64);

/// What an incarnation is an incarnation of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Request(RequestId),
    Node(NodeId),
    Stage {
        holder: PeerId,
        stage_id: u64,
    },
    /// The receiver of an agent with this ID.
    Agent(u64),
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Request(request) => write!(formatter, "request {request}"),
            Self::Node(node) => write!(formatter, "node {node}"),
            Self::Stage { stage_id, .. } => write!(formatter, "stage {stage_id}"),
            Self::Agent(id) => write!(formatter, "receiver {id:016x} of an agent"),
        }
    }
}

/// The parameters of a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Registration {
    Worker(WorkerRegistration),
    Holder(HolderRegistration),
    /// Needs no log write: it lasts no longer than its holder's incarnation.
    Stage(StageRegistration),
    /// Needs no log write: each of its tasks has a request of its own.
    Agent(AgentRegistration),
}

impl Registration {
    /// Returns the request, node or stage that is being registered.
    pub fn get_subject(&self) -> Subject {
        match self {
            Self::Worker(worker) => Subject::Request(worker.request),
            Self::Holder(holder) => Subject::Node(holder.node),
            Self::Stage(stage) => Subject::Stage {
                holder: stage.holder,
                stage_id: stage.stage_id,
            },
            Self::Agent(agent) => Subject::Agent(agent.id),
        }
    }
}

/// A worker's request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerRegistration {
    pub request: RequestId,
    pub version: VersionId,
    pub selection: Arc<Selection>,
    /// The worker's range server, or `None` if it accepts no inbound connection.
    pub address: Option<SocketAddr>,
    /// It is not replicated, so each attachment may name another.
    pub job: JobName,
    /// Whether an agent pulls for the request. The planner then does not know it.
    pub is_delegated: bool,
}

/// A receiver with which an agent pulls for some tasks of its host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgentRegistration {
    /// A random number.
    pub id: u64,
    pub version: VersionId,
    pub selection: Arc<Selection>,
    /// The agent's range server, or `None` if it accepts no inbound connection.
    pub address: Option<SocketAddr>,
    /// The job of its oldest task.
    pub job: JobName,
}

impl AgentRegistration {
    /// Returns the ID that every leader gives to the receiver. Like that of a stage, it is no log index.
    pub fn get_peer(&self) -> PeerId {
        Self::derive_peer(self.id)
    }

    pub fn derive_peer(id: u64) -> PeerId {
        PeerId(id | 1 << 63)
    }
}

/// A holder's identity and range server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HolderRegistration {
    pub node: NodeId,
    /// A label for operators, such as the host name and data directory.
    pub name: String,
    pub address: SocketAddr,
}

/// A stage that a holder or a worker started on a [`StageCommand`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageRegistration {
    pub holder: PeerId,
    pub stage_id: u64,
    pub version: VersionId,
    pub selection: Arc<Selection>,
    pub address: SocketAddr,
    pub share: Share,
    /// Whether `holder` is a worker. Only a node's credential may register any other stage.
    pub is_on_worker: bool,
}

/// How a worker ended its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The output is verified and durable.
    Complete,
    /// Some ranges had no reachable source.
    Unavailable,
    /// A local error, such as a full disk.
    Failed,
    /// The owner of a stream has stopped it.
    Cancelled,
}

/// A message from a peer to its session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// Only renews the lease. Also sent without a session.
    Heartbeat,
    /// From a worker or a stage.
    Worker(WorkerReport),
    /// A worker or a stage has received this many blocks that failed verification.
    ChecksumFailures(u64),
    Holder(HolderReport),
}

/// From a holder to the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderReport {
    /// Has all versions after every acknowledgement, and then those that change.
    Holdings(HoldingsTable),
    UploadLoad(UploadLoad),
    Cache(CacheReport),
}

/// A message from a session to its peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// Only shows that the replica is alive. Also sent without a session.
    Heartbeat,
    Worker(WorkerCommand),
    Holder(StageCommand),
    Cache(CacheCommand),
    /// The last message of the session.
    Closed(CloseReason),
}

/// Why the leader closed a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// The peer was silent for too long. It may reattach.
    LeaseExpired,
    /// Another session or incarnation has the subject, or the incarnation has ended.
    Superseded,
    /// The request was cancelled.
    Cancelled,
    /// The request's version was removed.
    VersionRemoved,
}
