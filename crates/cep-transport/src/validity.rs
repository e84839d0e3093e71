//! Refuses revoked credentials, and ends the connections of revoked or expired ones.
//!
//! A connection is checked whenever it is used. An idle one carries nothing, so it needs no timer.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cep_messages::revocation::{Revocations, UnixMilliseconds};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};
use tokio::sync::watch;
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::Identity;

/// The revocations that one process knows of.
pub(crate) type SharedRevocations = watch::Sender<Revocations>;

/// Returns the wall clock, as credentials and revocations record it.
pub fn get_unix_milliseconds() -> UnixMilliseconds {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64
}

/// The credential at the other end of one connection.
#[derive(Clone)]
pub(crate) struct PeerCredential {
    pub identity: Identity,
    expires_at: SystemTime,
    revocations: watch::Receiver<Revocations>,
}

impl PeerCredential {
    pub fn new(certificate: &CertificateDer<'_>, revocations: &SharedRevocations) -> Option<Self> {
        let identity = Identity::from_certificate(certificate)?;
        let mut revocations = revocations.subscribe();
        revocations.mark_changed();
        Some(Self {
            identity,
            expires_at: parse_expiry(certificate)?,
            revocations,
        })
    }

    /// Fails if the credential has expired or has been revoked.
    pub fn check(&mut self) -> io::Result<()> {
        if self.revocations.has_changed().unwrap_or(false)
            && is_revoked(&self.revocations.borrow_and_update(), &self.identity)
        {
            self.revocations.mark_changed();
            return Err(io::Error::other(rustls::Error::from(
                CertificateError::Revoked,
            )));
        }
        if SystemTime::now() >= self.expires_at {
            return Err(io::Error::other(rustls::Error::from(
                CertificateError::Expired,
            )));
        }
        Ok(())
    }
}

/// Returns the first time at which `certificate` is no longer valid.
pub(crate) fn parse_expiry(certificate: &CertificateDer<'_>) -> Option<SystemTime> {
    let certificate = Certificate::from_der(certificate).ok()?;
    let last_second = certificate.tbs_certificate().validity().not_after;
    Some(last_second.to_system_time() + Duration::from_secs(1))
}

fn is_revoked(revocations: &Revocations, identity: &Identity) -> bool {
    revocations.covers(&identity.name, identity.issued_at)
}

/// Refuses a revoked client in the handshake, so that the client learns why.
#[derive(Debug)]
pub(crate) struct RevocationVerifier {
    pub inner: Arc<dyn ClientCertVerifier>,
    pub revocations: SharedRevocations,
}

impl ClientCertVerifier for RevocationVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self
            .inner
            .verify_client_cert(certificate, intermediates, now)?;
        let identity = Identity::from_certificate(certificate);
        if identity.is_some_and(|identity| is_revoked(&self.revocations.borrow(), &identity)) {
            return Err(CertificateError::Revoked.into());
        }
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
