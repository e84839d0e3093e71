//! Commands in the replicated log, and their results.

use std::net::SocketAddr;
use std::sync::Arc;

use cep_layout::{NodeId, PeerId, RequestId, Selection, VersionId};
use serde::{Deserialize, Serialize};

use crate::access::{AccessChange, Grant, GrantRevision};
use crate::call_error::CallError;
use crate::catalog::{CatalogCommand, CatalogReply};
use crate::copy_policy::NodePolicy;
use crate::node_secret::SecretHash;
use crate::operation::OperationId;
use crate::repair::SettingsChange;
use crate::revocation::UnixMilliseconds;
use crate::session::{HolderRegistration, InstanceId, Outcome, WorkerRegistration};
pub use crate::time::UnixSeconds;

/// For how long the leader of `term` has been serving, by its monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderAge {
    pub term: u64,
    pub seconds: u64,
}

/// A change to the replicated state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Catalog(CatalogCommand),
    /// Creates an incarnation of a holder. `owner` is the name in its credential.
    RegisterNode {
        owner: String,
        instance: InstanceId,
        registration: HolderRegistration,
    },
    /// Removes the record of a holder and ends its drain, as earlier logs have it.
    ForgetNode(NodeId),
    /// [`Self::RequestWithAge`] as logs of format 2 have it. It measures the retention by `time`.
    Request {
        time: UnixSeconds,
        command: RequestCommand,
    },
    /// Revokes the credentials of `name` that were issued up to `time`.
    RevokeCredentials {
        name: String,
        time: UnixMilliseconds,
    },
    /// Changes the request table, after dropping the ended requests that have expired by `age`.
    RequestWithAge {
        time: UnixSeconds,
        age: LeaderAge,
        command: RequestCommand,
    },
    /// [`Self::Authored`] as logs of format 5 have it, with the access rules of that format.
    AuthoredV5 {
        author: Author,
        time: UnixMilliseconds,
        epoch_number: u64,
        change: Change,
    },
    /// Changes nothing. Its presence in a log proves that the earlier entry with this revision is committed.
    ConfirmGrants(GrantRevision),
    /// Applies `command`, unless `operation` has a result. The success of one that `is_final` is that result.
    Once {
        operation: OperationId,
        time: UnixMilliseconds,
        is_final: bool,
        command: Box<Command>,
    },
    /// Applies and logs `change`, if the access rules permit it to `author`. The variants that do the same
    /// without an author are those of earlier logs.
    Authored {
        author: Author,
        time: UnixMilliseconds,
        /// The number of the leader's epoch.
        epoch_number: u64,
        change: Change,
    },
    /// Like [`Self::RegisterNode`]. Later registrations of that node need the same `secret`.
    RegisterNodeWithSecret {
        owner: String,
        instance: InstanceId,
        registration: HolderRegistration,
        secret: Option<SecretHash>,
    },
}

impl Command {
    /// Returns the command within a [`Self::Once`], and any other as it is.
    pub fn get_inner(&self) -> &Self {
        match self {
            Self::Once { command, .. } => command,
            command => command,
        }
    }

    /// Returns the change that it applies for an author, if any.
    pub fn get_change(&self) -> Option<&Change> {
        match self.get_inner() {
            Self::Authored { change, .. } | Self::AuthoredV5 { change, .. } => Some(change),
            _ => None,
        }
    }
}

/// The credential that has asked for a [`Change`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub name: String,
    /// Whether it has the scheduler role, which no rule restricts.
    pub is_scheduler: bool,
}

/// A command that is applied only if the rules permit it to its [`Author`], and is then logged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Catalog(CatalogCommand),
    /// Returns the result: `Datasets`.
    Dataset {
        dataset: String,
        settings: SettingsChange,
        access: AccessChange,
    },
    /// Removes the record of a holder. It can register again, and keeps its drain.
    ForgetNode(NodeId),
    RevokeCredentials {
        name: String,
        time: UnixMilliseconds,
    },
    /// Only adds an entry to the log.
    IssueCredential {
        name: String,
        role: String,
    },
    /// Takes the later fields of a grant that a scheduler had signed before a restore.
    AdoptGrant(Grant),
    /// Takes from the policy that a node has stored what the log lacks.
    MergeNodePolicy(NodeId, NodePolicy),
}

/// A change to the request table. `owner` is the name in the caller's credential.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RequestCommand {
    /// [`Self::Register`] as logs of format 1 have it. It is applied, and never proposed.
    RegisterWithSelection {
        owner: String,
        instance: InstanceId,
        registration: RegistrationV1,
        requested_bytes: u64,
    },
    /// Records the outcome, if `peer` is the request's active incarnation.
    Finish {
        owner: String,
        request: RequestId,
        peer: PeerId,
        outcome: Outcome,
    },
    /// [`Self::CancelIncarnation`] of the latest incarnation, as logs of format 2 have it.
    Cancel {
        owner: Option<String>,
        request: RequestId,
    },
    /// Ends each request whose active incarnation is the given one.
    Abandon { requests: Vec<(RequestId, PeerId)> },
    /// Creates or reopens a request with a new incarnation.
    Register {
        owner: String,
        instance: InstanceId,
        registration: StoredRegistration,
        requested_bytes: u64,
    },
    /// Cancels an active request, unless a later incarnation has replaced `peer`. Without `owner`, it
    /// may be anybody's.
    CancelIncarnation {
        owner: Option<String>,
        request: RequestId,
        peer: PeerId,
    },
}

/// What the replicas keep of a [`WorkerRegistration`], whatever the size of its selection.
///
/// Only the planner needs the selection, and only while the worker is attached. The worker
/// therefore sends it to each leader, which compares it with `selection_hash`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRegistration {
    pub request: RequestId,
    pub version: VersionId,
    /// The BLAKE3 hash of the encoded selection.
    pub selection_hash: [u8; 32],
    /// The length of the encoded selection.
    pub selection_bytes: u64,
}

impl StoredRegistration {
    fn new(request: RequestId, version: VersionId, selection: &Selection) -> Self {
        let selection = crate::encode(selection);
        Self {
            request,
            version,
            selection_hash: blake3::hash(&selection).into(),
            selection_bytes: selection.len() as u64,
        }
    }
}

impl From<&WorkerRegistration> for StoredRegistration {
    fn from(worker: &WorkerRegistration) -> Self {
        Self::new(worker.request, worker.version, &worker.selection)
    }
}

/// A [`WorkerRegistration`] as logs and snapshots of format 1 have it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegistrationV1 {
    pub request: RequestId,
    pub version: VersionId,
    pub selection: Arc<Selection>,
    pub address: Option<SocketAddr>,
}

impl From<&RegistrationV1> for StoredRegistration {
    fn from(worker: &RegistrationV1) -> Self {
        Self::new(worker.request, worker.version, &worker.selection)
    }
}

/// The result of a successful [`Command`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Applied {
    Done,
    Registered(PeerId),
    Catalog(Box<CatalogReply>),
    /// The time of issue up to which the credentials are revoked.
    Revoked(UnixMilliseconds),
}

/// The result of applying a [`Command`]. A failed command changes nothing.
pub type CommandResult = Result<Applied, CallError>;
