//! The errors of a client, which keep absent data apart from unavailable data.

use std::sync::Arc;

use cep_layout::VersionName;
use cep_session::{Error, ErrorKind};

use crate::{LossReport, Summary, UnavailableRanges};

/// Why an operation of a [`Client`](super::Client) has failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The version is sealed and has no such path. No other failure is reported as this one.
    #[error("version {version} has no file or directory {path:?}")]
    PathNotFound { version: VersionName, path: String },
    #[error("{path:?} of version {version} is a directory")]
    IsDirectory { version: VersionName, path: String },
    /// The bytes exist, but each holder has an expired lease, or says that it lacks them.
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
    /// Returns the ranges that were reported as unavailable. An error of [`ErrorKind::Retry`] has
    /// them if it has ended a request before their loss was final.
    pub fn get_reported_ranges(&self) -> Option<&UnavailableRanges> {
        match self {
            Self::Unavailable { ranges, .. } => Some(ranges),
            Self::Failed(error) => {
                Some(&error.details.as_ref()?.downcast_ref::<LossReport>()?.ranges)
            }
            Self::PathNotFound { .. } | Self::IsDirectory { .. } => None,
        }
    }

    /// Returns the error of [`ErrorKind::Retry`] for `report`.
    pub(super) fn retry(report: LossReport) -> Self {
        let mut error = Error::retry(&report);
        error.details = Some(Arc::new(report));
        error.into()
    }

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
            Some(error) if error.kind() == ErrorKind::Retry && !summary.unavailable.is_empty() => {
                Err(Self::retry(summary.build_report(error.to_string())))
            }
            Some(error) => Err(match error.absent_path.as_deref().cloned() {
                Some((version, path)) => Self::PathNotFound { version, path },
                None => error.clone().into(),
            }),
        }
    }
}
