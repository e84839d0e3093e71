//! Messages of the Raft service. A connection carries one request at a time, [`Hello`] first.

use bytes::Bytes;
use cep_core::recovery::{EpochRecord, LogHistory};
use cep_messages::raft::{Incarnation, Probe, ProbeReply};
use cep_messages::revocation::Revocations;
use cep_transport::SchedulerAddress;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::raft::{
    metadata::ClusterMetadata,
    types::{LogId, TypeConfig, Vote},
};

/// The maximum size of an encoded log command.
pub(in crate::raft) const MAX_COMMAND_BYTES: usize = 32 << 20;
/// The maximum size of a frame: one replication request that ends with the largest command.
pub(in crate::raft) const MAX_FRAME_BYTES: usize = MAX_COMMAND_BYTES + (2 << 20);

/// Describes the sender, so that the receiver can refuse a misconfigured or replaced replica, and
/// one of another epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::raft) struct Hello {
    /// The sender's name and its own address, or `None` for an operator's command.
    pub sender: Option<SchedulerAddress>,
    pub target_name: String,
    /// The sorted names of all replicas.
    pub replica_names: Vec<String>,
    pub epoch_record: EpochRecord,
    pub metadata: ClusterMetadata,
    pub history: LogHistory,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::raft) enum Request {
    Hello(Hello),
    /// Keeps a connection open.
    Ping,
    Probe(Probe),
    GetRevocations,
    Append(AppendEntriesRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>, LogHistory),
    Vote(VoteRequest<TypeConfig>, LogHistory),
    /// The next bytes of a snapshot file.
    SnapshotChunk(Bytes),
    /// Installs the chunks received on this connection, on behalf of this leader.
    InstallSnapshot(Vote),
    /// The operator's request for what [`Request::StartEpoch`] needs of a member.
    DescribeMember,
    /// Is answered once the epoch is durable.
    StartEpoch(EpochRecord),
    /// The operator's request for the number of addresses that a replica has had, to the leader.
    CountAddresses(String),
    /// The operator's replacement of a replica by one at another address.
    ReplaceReplica {
        replacement: SchedulerAddress,
        /// The result of [`Request::CountAddresses`] before the first attempt.
        address_count: usize,
    },
    /// Asks whether the replaced sender may return. Once that `is_unanimous`, it takes effect.
    ReturnToAddress {
        /// The number of addresses that the sender has had.
        address_count: usize,
        is_unanimous: bool,
    },
    /// Is refused if the receiver has a recovery bound, and knows that the sender has been replaced.
    CheckReplacement,
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::raft) enum Response {
    Ping {
        http_address: Option<std::net::SocketAddr>,
    },
    Done,
    /// Another part of the request has arrived. The actual response follows.
    Receiving,
    Hello(ClusterMetadata, LogHistory),
    Probe(ProbeReply, ClusterMetadata, LogHistory),
    Member {
        incarnation: Incarnation,
        /// As in the replica's own configuration.
        address: String,
        /// The higher of the vote and the first term of the epoch.
        term: u64,
    },
    Revocations(Revocations),
    AddressCount(usize),
    Append(AppendResponse),
    Vote(VoteResponse<TypeConfig>),
    /// The receiver's vote after [`Request::InstallSnapshot`].
    Snapshot(Vote),
}

/// Why a replica did not execute a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RpcRefusal {
    #[error("the recovery rule does not permit the request yet")]
    Recovering,
    #[error("the logs of the two replicas have diverged")]
    Diverged,
    /// Has the epoch of the refusing replica.
    #[error("the replica is in cluster epoch {}", .0.epoch)]
    OtherEpoch(EpochRecord),
    #[error("the replica is not the leader")]
    NotLeader,
    #[error("the snapshot is corrupt or unreadable")]
    UnusableSnapshot,
    /// The request or the sender's configuration is wrong.
    #[error("{0}")]
    Invalid(String),
    #[error("the replica has failed: {0}")]
    Failed(String),
}

impl RpcRefusal {
    pub(in crate::raft) fn from_failure(error: impl ToString) -> Self {
        Self::Failed(error.to_string())
    }
}

/// The wire form of [`AppendResult`], which openraft does not serialize.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::raft) enum AppendResponse {
    Accepted(Option<LogId>),
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
}

impl AppendResponse {
    pub fn from_result(result: AppendResult<TypeConfig>) -> Self {
        match result {
            Ok(matching) => Self::Accepted(matching),
            Err(AppendError::Conflict { log_id, hint }) => {
                let hint = hint.map(|hint| hint.log_ids);
                Self::Conflict { log_id, hint }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }

    pub fn into_result(self) -> AppendResult<TypeConfig> {
        match self {
            Self::Accepted(matching) => Ok(matching),
            Self::Conflict { log_id, hint } => {
                let hint = hint.map(ConflictHint::new);
                Err(AppendError::Conflict { log_id, hint })
            }
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}
