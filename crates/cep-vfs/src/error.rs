//! The outcomes that a front end must keep apart.

use std::fmt::Display;
use std::sync::Arc;

use cep_peer::ClientError;
use cep_session::ErrorKind;

/// Why an operation has failed. Readers such as Zarr turn an absent file into fill values, so a
/// conversion yields [`Self::Absent`] only if the absence is certain.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A sealed version has no such path, or no version was ever sealed with this name.
    #[error("{0}")]
    Absent(Arc<str>),
    /// The name is `NAME@latest`. Each path is looked up by itself, so the files of one store could
    /// come from two versions.
    #[error("{0}")]
    Alias(Arc<str>),
    /// The operation may succeed later: its bytes are lost, there is no leader, or this process lacks
    /// a resource.
    #[error("{0}")]
    Unavailable(Arc<str>),
    /// Anything else: a removed version, other content, a denial or a rejected credential.
    #[error("{0}")]
    Failed(Arc<str>),
}

impl Error {
    pub fn absent(message: impl Display) -> Self {
        Self::Absent(message.to_string().into())
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::Unavailable(message.to_string().into())
    }

    pub fn failed(message: impl Display) -> Self {
        Self::Failed(message.to_string().into())
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::PathNotFound { .. } => Self::absent(error),
            ClientError::Unavailable { .. } => Self::unavailable(error),
            ClientError::IsDirectory { .. } => Self::failed(error),
            ClientError::Failed(error) => error.into(),
        }
    }
}

impl From<cep_session::Error> for Error {
    fn from(error: cep_session::Error) -> Self {
        match error.kind() {
            ErrorKind::Retry | ErrorKind::Unavailable => Self::unavailable(error),
            _ => Self::failed(error),
        }
    }
}
