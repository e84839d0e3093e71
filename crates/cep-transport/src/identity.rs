//! The role and name that a certificate asserts.

use std::fmt;

use cep_messages::revocation::UnixMilliseconds;
use cep_messages::share::{DEFAULT_WEIGHT, Owner, Weight};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

/// The maximum length of a credential name or a scheduler name.
pub(crate) const MAX_NAME_BYTES: usize = 64;

/// The set of operations that a credential permits. Every role can read and relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A Raft replica.
    Scheduler,
    /// A holder.
    Node,
    /// Publishes, seals and deletes versions.
    Publisher,
    /// Requests and relays ranges.
    Reader,
}

impl Role {
    /// Every role.
    pub const ALL: [Role; 4] = [Role::Scheduler, Role::Node, Role::Publisher, Role::Reader];

    /// Returns whether it may read every dataset, whatever its list of readers.
    pub fn reads_all(self) -> bool {
        matches!(self, Role::Scheduler | Role::Node)
    }

    /// Returns the spelling used in certificates, file names and on the command line.
    pub fn as_str(self) -> &'static str {
        match self {
            Role::Scheduler => "scheduler",
            Role::Node => "node",
            Role::Publisher => "publisher",
            Role::Reader => "reader",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// The subject of a certificate, stored in it as the URIs `cep:ROLE:NAME`, `cep-issued:TIME` and
/// `cep-weight:WEIGHT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    /// The owner of the requests submitted with this credential.
    pub name: String,
    /// By the issuer's clock, or just after a revocation. Zero if the certificate does not state it.
    pub issued_at: UnixMilliseconds,
    /// The weight of its share of a saturated source. It is 1 if the certificate does not state it.
    pub weight: Weight,
}

impl Identity {
    /// Returns the owner of the shares of this credential's jobs.
    pub fn get_owner(&self) -> Owner {
        Owner::new(&self.name, self.weight)
    }

    pub(crate) fn to_uris(&self) -> [String; 3] {
        [
            format!("cep:{}:{}", self.role, self.name),
            format!("cep-issued:{}", self.issued_at),
            format!("cep-weight:{}", self.weight),
        ]
    }

    /// Parses the identity without verifying the certificate.
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let mut uris = certificate.valid_uri_names();
        let (role, name) = uris.next()?.strip_prefix("cep:")?.split_once(':')?;
        Some(Self {
            role: role.parse().ok()?,
            name: name.to_owned(),
            issued_at: uris
                .next()
                .map_or(Some(0), |uri| uri.strip_prefix("cep-issued:")?.parse().ok())?,
            weight: uris.next().map_or(Some(DEFAULT_WEIGHT), |uri| {
                uri.strip_prefix("cep-weight:")?.parse().ok()
            })?,
        })
    }
}
