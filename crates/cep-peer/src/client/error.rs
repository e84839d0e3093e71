//! The errors of a client, which keep absent data apart from unavailable data.

use cep_layout::VersionName;
use cep_session::{Error, ErrorKind};

use crate::{Summary, UnavailableRanges};

/// Why an operation of a [`Client`](super::Client) has failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The version is sealed and has no such path. No other failure is reported as this one.
    #[error("version {version} has no file or directory {path:?}")]
    PathNotFound { version: VersionName, path: String },
    #[error("{path:?} of version {version} is a directory")]
    IsDirectory { version: VersionName, path: String },
    /// The bytes exist, but have no reachable, intact source.
    #[error("{message}")]
    Unavailable {
        message: String,
        ranges: UnavailableRanges,
    },
    /// Any other failure. [`ErrorKind::NotFound`] means that the version is unknown or not sealed.
    #[error(transparent)]
    Failed(#[from] Error),
}

impl ClientError {
    /// Returns the error for the nonempty list `ranges` of `version`.
    pub(super) fn unavailable(version: &VersionName, ranges: UnavailableRanges) -> Self {
        let message = ranges.describe(version);
        Self::Unavailable { message, ranges }
    }

    /// Returns the error with which a transfer has finished, if any.
    pub(super) fn check_summary(summary: &Summary) -> Result<(), Self> {
        match &summary.error {
            None => Ok(()),
            Some(error) if error.kind() == ErrorKind::Unavailable => Err(Self::Unavailable {
                message: error.to_string(),
                ranges: summary.unavailable.clone(),
            }),
            Some(error) => Err(match error.absent_path.as_deref().cloned() {
                Some((version, path)) => Self::PathNotFound { version, path },
                None => error.clone().into(),
            }),
        }
    }
}
