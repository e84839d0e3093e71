//! The role and name that a certificate asserts.

use std::{fmt, str::FromStr};

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::ConfigError;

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

impl FromStr for Role {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let role = Role::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| ConfigError::UnknownRole(text.to_owned()))
    }
}

/// The subject of a certificate, stored in it as the URI `cep:ROLE:NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    /// The owner of the requests submitted with this credential.
    pub name: String,
}

impl Identity {
    pub(crate) fn to_uri(&self) -> String {
        format!("cep:{}:{}", self.role, self.name)
    }

    /// Parses the identity without verifying the certificate.
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let uri = certificate.valid_uri_names().next()?;
        let (role, name) = uri.strip_prefix("cep:")?.split_once(':')?;
        Some(Self {
            role: role.parse().ok()?,
            name: name.to_owned(),
        })
    }
}

/// Checks that `name` is safe in URIs, logs and shell commands without quoting.
pub(crate) fn validate_name(name: &str) -> Result<(), ConfigError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte);
    let has_valid_start = name.starts_with(|first: char| first.is_ascii_alphanumeric());
    if has_valid_start && name.len() <= MAX_NAME_BYTES && name.bytes().all(is_allowed) {
        Ok(())
    } else {
        Err(ConfigError::InvalidName(name.to_owned()))
    }
}
