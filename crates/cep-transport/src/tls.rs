//! rustls configurations: TLS 1.3 with Ed25519, X25519 and AES-128-GCM, and no resumption.
//!
//! Certificates are verified against the cluster's authority only. Host names are not checked,
//! because one credential serves on many hosts; [`crate::Endpoint`] checks the role instead.

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig,
    SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor,
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::entropy::{KernelRandom, KernelSeededX25519};
use crate::validity::{RevocationVerifier, SharedRevocations};
use crate::{Config, ConfigError, Error, Service};

/// Builds both configurations, after checking the credential against its own authority.
pub(crate) fn build_configs(
    config: &Config,
    revocations: &SharedRevocations,
) -> Result<(ClientConfig, ServerConfig, Signer), Error> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&KernelSeededX25519],
        secure_random: &KernelRandom,
        ..aws_lc_rs::default_provider()
    });
    let verifier = Arc::new(AuthorityVerifier::new(config, &provider)?);
    let key = load_credential(config, &provider, &verifier)?;
    let credential = Arc::new(SingleCertAndKey::from(key.clone()));
    let client_verifier =
        WebPkiClientVerifier::builder_with_provider(verifier.roots.clone(), provider.clone())
            .clear_root_hint_subjects()
            .build()
            .map_err(ConfigError::from_field("authority"))?;

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(credential.clone());
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .with_client_cert_verifier(Arc::new(RevocationVerifier {
            inner: client_verifier,
            revocations: revocations.clone(),
        }))
        .with_cert_resolver(credential);
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.alpn_protocols = Service::ALL.map(Service::to_alpn).to_vec();
    Ok((client, server, Signer { key, verifier }))
}

fn load_credential(
    config: &Config,
    provider: &CryptoProvider,
    verifier: &AuthorityVerifier,
) -> Result<Arc<CertifiedKey>, Error> {
    let certificate = config.parse_certificate()?;
    verifier
        .verify_certificate(&certificate, UnixTime::now())
        .map_err(|error| match error {
            rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => {
                Error::CredentialExpired
            }
            _ => ConfigError::from_field("certificate")("not signed by the cluster's authority")
                .into(),
        })?;
    let private_key = PrivateKeyDer::from_pem_slice(config.private_key.as_bytes())
        .map_err(ConfigError::from_field("private_key"))?;
    let credential = CertifiedKey::from_der(vec![certificate], private_key, provider)
        .map_err(ConfigError::from_field("private_key"))?;
    Ok(Arc::new(credential))
}

/// Signs messages with this process's credential, and verifies those of the cluster's other credentials.
pub(crate) struct Signer {
    key: Arc<CertifiedKey>,
    verifier: Arc<AuthorityVerifier>,
}

impl Signer {
    /// Returns the certificate and the signature. The latter is empty unless the key is an Ed25519 key.
    pub fn sign_message(&self, message: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let signer = self.key.key.choose_scheme(&[SignatureScheme::ED25519]);
        let signature = signer.and_then(|signer| signer.sign(message).ok());
        (self.key.cert[0].to_vec(), signature.unwrap_or_default())
    }

    pub fn verify_message(
        &self,
        certificate: &CertificateDer<'_>,
        message: &[u8],
        signature: &[u8],
    ) -> bool {
        let verify = |signer: webpki::EndEntityCert<'_>| {
            let mut algorithms = self.verifier.algorithms.all.iter();
            algorithms.any(|&it| signer.verify_signature(it, message, signature).is_ok())
        };
        (self
            .verifier
            .verify_certificate(certificate, UnixTime::now()))
        .is_ok()
            && certificate.try_into().is_ok_and(verify)
    }
}

/// Accepts every unexpired certificate that the authority has signed directly.
#[derive(Debug)]
struct AuthorityVerifier {
    roots: Arc<RootCertStore>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl AuthorityVerifier {
    fn new(config: &Config, provider: &CryptoProvider) -> Result<Self, ConfigError> {
        let mut roots = RootCertStore::empty();
        roots
            .add(config.parse_authority()?)
            .map_err(ConfigError::from_field("authority"))?;
        Ok(Self {
            roots: Arc::new(roots),
            algorithms: provider.signature_verification_algorithms,
        })
    }

    fn verify_certificate(
        &self,
        certificate: &CertificateDer<'_>,
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let parsed = ParsedCertificate::try_from(certificate)?;
        let algorithms = self.algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, &[], now, algorithms)
    }
}

impl ServerCertVerifier for AuthorityVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_certificate(certificate, now)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
