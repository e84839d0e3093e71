//! The outcomes that a front end must keep apart.

use std::fmt::Display;
use std::sync::Arc;

use cep_peer::ClientError;

/// Why an operation has failed. Readers such as Zarr turn an absent file into fill values, so every
/// conversion yields [`Self::Failed`] unless the absence is certain.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A sealed version has no such path, or no version was ever sealed with this name.
    #[error("{0}")]
    Absent(Arc<str>),
    /// The name is `NAME@latest`. Each path is looked up by itself, so the files of one store could
    /// come from two versions.
    #[error("{0}")]
    Alias(Arc<str>),
    /// Anything else: lost bytes, a removed version, no leader or a rejected credential.
    #[error("{0}")]
    Failed(Arc<str>),
}

impl Error {
    pub fn absent(message: impl Display) -> Self {
        Self::Absent(message.to_string().into())
    }

    pub fn failed(message: impl Display) -> Self {
        Self::Failed(message.to_string().into())
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::PathNotFound { .. } => Self::absent(error),
            _ => Self::failed(error),
        }
    }
}

impl From<cep_session::Error> for Error {
    fn from(error: cep_session::Error) -> Self {
        Self::failed(error)
    }
}
