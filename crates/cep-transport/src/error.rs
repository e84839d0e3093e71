//! Errors of connections and frames.

use std::io;

use cep_messages::{DecodeError, PROTOCOL_VERSION};
use rustls::{AlertDescription, CertificateError};

use crate::{ConfigError, HANDSHAKE_TIMEOUT, Role, Service};

/// A connection could not be established, or is no longer usable.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(io::Error),
    #[error("connection closed by the peer")]
    Closed,
    #[error("TLS handshake timed out after {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    #[error("no data received for {0:?}")]
    Idle(std::time::Duration),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(
        "credential belongs to another cluster: the certificates of the two ends are not signed \
         by the same authority"
    )]
    WrongCluster,
    #[error(
        "credential has expired, or a wall clock is wrong; renew it with `cep credential issue`"
    )]
    CredentialExpired,
    #[error("credential has been revoked; ask the cluster's operator for a new one")]
    CredentialRevoked,
    #[error("the peer's credential has been revoked")]
    PeerCredentialRevoked,
    #[error("the peer's credential has expired, or this host's wall clock is wrong")]
    PeerCredentialExpired,
    #[error("a credential with role {role} is not permitted at this end of a {service} connection")]
    WrongRole { role: Role, service: Service },
    #[error("the peer does not support protocol version {PROTOCOL_VERSION}")]
    ProtocolVersion,
    #[error("frame of {length} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge { length: u64, limit: usize },
    #[error("message has an unexpected payload of {length} bytes")]
    UnexpectedPayload { length: usize },
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Error {
    /// Returns whether the cause is a credential or protocol mismatch, which a retry cannot fix.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::Config(_)
                | Self::WrongCluster
                | Self::CredentialExpired
                | Self::CredentialRevoked
                | Self::WrongRole { .. }
                | Self::ProtocolVersion
        )
    }

    /// Returns whether every peer of the cluster refuses this end's credential, or soon will.
    pub fn is_credential_invalid(&self) -> bool {
        matches!(self, Self::CredentialExpired | Self::CredentialRevoked)
    }

    fn classify_tls_error(error: &rustls::Error) -> Option<Self> {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
        match error {
            InvalidCertificate(
                CertificateError::Expired | CertificateError::ExpiredContext { .. },
            ) => Some(Self::PeerCredentialExpired),
            AlertReceived(AlertDescription::CertificateExpired) => Some(Self::CredentialExpired),
            InvalidCertificate(CertificateError::Revoked) => Some(Self::PeerCredentialRevoked),
            AlertReceived(AlertDescription::CertificateRevoked) => Some(Self::CredentialRevoked),
            InvalidCertificate(_)
            | AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError) => {
                Some(Self::WrongCluster)
            }
            NoApplicationProtocol | AlertReceived(AlertDescription::NoApplicationProtocol) => {
                Some(Self::ProtocolVersion)
            }
            _ => None,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof {
            return Self::Closed;
        }
        let tls_error = error.get_ref().and_then(|inner| inner.downcast_ref());
        tls_error
            .and_then(Self::classify_tls_error)
            .unwrap_or(Self::Io(error))
    }
}
