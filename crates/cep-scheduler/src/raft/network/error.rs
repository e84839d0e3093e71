//! The error of a call to another replica.

use std::io;
use std::time::Duration;

use super::messages::RpcRefusal;

/// A request to a replica failed.
#[derive(Debug, thiserror::Error)]
pub enum RpcError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error(transparent)]
    Refused(#[from] RpcRefusal),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("the response does not match the request")]
    UnexpectedResponse,
}

impl RpcError {
    /// Returns whether the request or the credential is wrong, so that a retry cannot succeed.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Transport(error) => error.is_permanent(),
            Self::Refused(refusal) => matches!(refusal, RpcRefusal::Invalid(_)),
            Self::Timeout(_) | Self::UnexpectedResponse => false,
        }
    }

    pub(super) fn is_connection_refused(&self) -> bool {
        matches!(self, Self::Transport(cep_transport::Error::Io(error))
            if error.kind() == io::ErrorKind::ConnectionRefused)
    }
}
