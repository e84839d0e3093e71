//! The error of every peer operation, classified by what the caller should do next.

use std::error::Error as StandardError;
use std::fmt::Display;
use std::sync::Arc;

use cep_layout::VersionName;
use cep_messages::copy_policy::StoredDrain;
use cep_store::holder::HolderError;
use cep_store::worker::{StoreError, StoreErrorKind};

/// The class of an [`Error`]. Each has its own exit status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The request can never succeed as it is.
    Invalid,
    /// The version or file does not exist. A special case of an invalid request.
    NotFound,
    /// The operation may succeed later, for example when a leader has been elected.
    Retry,
    /// Some requested ranges have no reachable, intact source.
    Unavailable,
    /// The request was cancelled.
    Cancelled,
    /// A local failure, such as a full disk or a rejected credential.
    Other,
}

/// A failure with a message for the user.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    kind: ErrorKind,
    message: String,
    /// The path that a sealed version lacks, if that is the cause.
    pub absent_path: Option<Box<(VersionName, String)>>,
    /// Whether the cause of [`ErrorKind::NotFound`] is the removal of the version.
    pub is_version_removed: bool,
    /// Whether another data directory has registered the ID of the calling node.
    pub is_secret_mismatch: bool,
    /// With `is_secret_mismatch`, the drain of that ID.
    pub drain: Option<Box<StoredDrain>>,
    /// Typed details of a crate above this one. `message` already describes them.
    pub details: Option<Arc<dyn StandardError + Send + Sync>>,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        let message = message.to_string();
        Self {
            kind,
            message,
            absent_path: None,
            is_version_removed: false,
            is_secret_mismatch: false,
            drain: None,
            details: None,
        }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(ErrorKind::Invalid, message)
    }

    pub fn from_absent_path(version: &VersionName, path: &str) -> Self {
        Self {
            absent_path: Some(Box::new((version.clone(), path.to_owned()))),
            ..Self::invalid(format_args!(
                "version {version} has no file or directory {path:?}"
            ))
        }
    }

    pub fn from_removed_version() -> Self {
        Self {
            is_version_removed: true,
            ..Self::new(ErrorKind::NotFound, "the version was removed")
        }
    }

    pub fn retry(message: impl Display) -> Self {
        Self::new(ErrorKind::Retry, message)
    }

    pub fn other(message: impl Display) -> Self {
        Self::new(ErrorKind::Other, message)
    }

    /// Wraps `cause`, which occurred during `operation`, such as `listen on 0.0.0.0:7000`.
    pub fn failed(operation: impl Display, cause: impl StandardError) -> Self {
        Self::other(format_args!("cannot {operation}: {cause}"))
    }

    pub fn kind(&self) -> ErrorKind {
        self.kind
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let kind = match error.kind() {
            StoreErrorKind::Invalid => ErrorKind::Invalid,
            StoreErrorKind::Locked => ErrorKind::Retry,
            StoreErrorKind::Other => ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}

impl From<HolderError> for Error {
    fn from(error: HolderError) -> Self {
        let kind = if error.is_invalid_input() {
            ErrorKind::Invalid
        } else {
            ErrorKind::Other
        };
        Self::new(kind, error)
    }
}
