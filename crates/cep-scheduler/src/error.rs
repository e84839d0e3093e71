//! Errors of a scheduler process and of the operator commands.

use std::{io, path::PathBuf};

use cep_core::recovery::NoMajority;
use cep_messages::epoch::Epoch;
use cep_transport::{ConfigError, SchedulerAddress};

use crate::raft::{RpcError, StorageError};

/// A scheduler cannot start or continue, or an operator command failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Credential(#[from] cep_transport::Error),
    #[error("scheduler {name:?} is not in the configuration; expected one of {known_names:?}")]
    UnknownReplica {
        name: String,
        known_names: Vec<String>,
    },
    #[error("cannot use data directory {path:?}: {cause}")]
    Storage { path: PathBuf, cause: StorageError },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("the replica has stopped: {0}")]
    Raft(String),
    #[error("the leader thread has failed: {0}")]
    LeaderThread(io::Error),
    #[error(
        "scheduler {replica} has been replaced, and its address is now {successor_address}; to move it \
         back, run `cep replace-scheduler`, or in a rebuild, restart all replicas with this address in \
         their configurations, and this one with an empty data directory"
    )]
    Replaced {
        replica: SchedulerAddress,
        successor_address: String,
    },
    #[error(
        "`cep recover` has started cluster epoch {0} without this process. Keep it stopped if another \
         machine has taken over its name; otherwise start it again, and it catches up"
    )]
    Excluded(Epoch),
    #[error("the new epoch's number would exceed the limit of {0}; check --after-epoch")]
    EpochLimit(u64),
    #[error(
        "scheduler {replica}: {cause}; the new epoch may have started at others, so repeat the command"
    )]
    EpochIncomplete {
        replica: SchedulerAddress,
        cause: RpcError,
    },
    #[error(transparent)]
    NoMajority(#[from] NoMajority),
    #[error("scheduler {replica}: {cause}")]
    Replica {
        replica: SchedulerAddress,
        cause: RpcError,
    },
    #[error("no reachable scheduler is the leader of a quorum; see `cep status`")]
    NoLeader,
}

impl Error {
    /// Returns whether the arguments or the credential are wrong.
    pub fn is_invalid(&self) -> bool {
        match self {
            Self::Config(_)
            | Self::Credential(_)
            | Self::UnknownReplica { .. }
            | Self::EpochLimit(_)
            | Self::NoMajority(_) => true,
            Self::Replica { cause, .. } => cause.is_permanent(),
            Self::Storage { .. }
            | Self::Replaced { .. }
            | Self::Excluded(_)
            | Self::EpochIncomplete { .. }
            | Self::Listen { .. }
            | Self::Raft(_)
            | Self::LeaderThread(_)
            | Self::NoLeader => false,
        }
    }

    pub(crate) fn from_raft(cause: impl ToString) -> Self {
        Self::Raft(cause.to_string())
    }

    pub(crate) fn from_replica(replica: &SchedulerAddress, cause: RpcError) -> Self {
        let replica = replica.clone();
        Self::Replica { replica, cause }
    }
}
