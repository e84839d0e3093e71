//! Errors of configuration files and credentials.

use std::path::{Path, PathBuf};
use std::{fmt, io};

use crate::identity::MAX_NAME_BYTES;
use crate::{Role, SchedulerAddress};

/// The version of the configuration file format.
pub(crate) const FORMAT_VERSION: u32 = 1;

/// The maximum number of scheduler replicas.
pub const MAX_SCHEDULERS: usize = 7;

/// A configuration or credential cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot access {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path:?} is not a valid cep configuration: {reason}")]
    Parse { path: PathBuf, reason: String },
    #[error("{0:?} already exists; overwriting it would invalidate the cluster's credentials")]
    AlreadyExists(PathBuf),
    #[error("format_version {0} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("unknown role {0:?}; expected scheduler, node, publisher or reader")]
    UnknownRole(String),
    #[error(
        "invalid name {0:?}; expected 1 to {MAX_NAME_BYTES} letters, digits or `._@-`, \
         starting with a letter or digit"
    )]
    InvalidName(String),
    #[error("invalid scheduler {0:?}; expected NAME=HOST:PORT with a port from 1 to 65535")]
    InvalidScheduler(String),
    #[error("scheduler count {0} is outside the range 1 to {MAX_SCHEDULERS}")]
    SchedulerCount(usize),
    #[error("scheduler {0} repeats the name or address of another scheduler")]
    DuplicateScheduler(SchedulerAddress),
    #[error("invalid credential: field `{field}`: {reason}")]
    InvalidCredential { field: &'static str, reason: String },
    #[error("{operation} requires a {expected} credential, but the credential has role {actual}")]
    WrongRole {
        operation: &'static str,
        expected: Role,
        actual: Role,
    },
    #[error("validity of {0:?} is outside the range 1 second to 100 years")]
    InvalidValidity(std::time::Duration),
    #[error(
        "{0:?} does not exist, and only the directory of that key can record a revocation for \
         later credentials; nothing was revoked. Pass the scheduler configuration of that directory, or pass \
         --permanent to also revoke all future credentials of the name"
    )]
    MissingAuthorityKey(PathBuf),
    #[error(
        "cannot update {path:?}, which orders issues and revocations: {cause}; make its directory \
         readable and writable"
    )]
    ClockAccess { path: PathBuf, cause: io::Error },
    #[error(
        "{0:?}, which has the last revocation of that name, is damaged; repeat the command while a \
         majority of the schedulers answers, or delete the file if the name was never revoked"
    )]
    DamagedClock(PathBuf),
    #[error("the name {0:?} has been revoked permanently; choose another")]
    PermanentlyRevoked(String),
    #[error("cannot create a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}

impl ConfigError {
    pub(crate) fn from_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |cause| Self::Io {
            path: path.to_owned(),
            cause,
        }
    }

    pub(crate) fn from_field<E: fmt::Display>(field: &'static str) -> impl FnOnce(E) -> Self {
        move |error| Self::InvalidCredential {
            field,
            reason: error.to_string(),
        }
    }
}
