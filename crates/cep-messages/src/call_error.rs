//! The error of a call to a scheduler or of a node's task.

use serde::{Deserialize, Serialize};

use crate::copy_policy::StoredDrain;

/// Why a call or a log command failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// The arguments are wrong; repeating the call cannot succeed.
    #[error("{0}")]
    Invalid(String),
    /// The credential does not permit the call.
    #[error("permission denied: {0}")]
    Denied(String),
    /// The version, file or request does not exist.
    #[error("{0}")]
    NotFound(String),
    /// A temporary condition, such as an election or a limit. The call may have taken effect.
    #[error("{0}")]
    Retry(String),
    /// A node could not do its part of the call, for example because its disk is full.
    #[error("{0}")]
    Failed(String),
    /// The incarnation was abandoned, or a later registration has replaced it.
    #[error("{0}")]
    IncarnationEnded(String),
    /// A special case of `NotFound`: the name was sealed and then removed.
    #[error("{0}")]
    VersionRemoved(String),
    /// A special case of `Denied`: another data directory has registered the caller's node ID. It has the
    /// drain of that ID, which the caller keeps under its new one.
    #[error("permission denied: {0}")]
    SecretMismatch(String, Option<Box<StoredDrain>>),
}

impl CallError {
    /// Returns the refusal of an attempt whose call another attempt has completed.
    pub fn describe_duplicate() -> Self {
        Self::Retry("another attempt of this call has taken effect".to_owned())
    }
}
