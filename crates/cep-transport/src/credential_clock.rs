//! Orders the issues and revocations of one name, however wrong the clocks are.
//!
//! A revocation covers the credentials up to a time of issue, and issuing needs no cluster. A file
//! beside the authority's key therefore has the latest time that either operation has used.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use cep_messages::revocation::UnixMilliseconds;

use crate::config::write_private_file;
use crate::credentials::AUTHORITY_KEY_FILE;
use crate::{ConfigError, get_unix_milliseconds, validate_name};

const DIRECTORY_NAME: &str = "authority.times";

/// A clock that never runs backwards. Without the key or the permission to store its time, it is
/// the wall clock.
pub struct CredentialClock {
    path: Option<PathBuf>,
}

impl CredentialClock {
    /// Returns the clock of `name` in the directory of the file `config_path`.
    pub fn new(config_path: &Path, name: &str) -> Result<Self, ConfigError> {
        validate_name(name)?;
        let has_key = config_path.with_file_name(AUTHORITY_KEY_FILE).exists();
        let path = has_key.then(|| config_path.with_file_name(DIRECTORY_NAME).join(name));
        Ok(Self { path })
    }

    /// Returns the wall clock, or the first time after all recorded ones if that is later. A damaged
    /// record counts as none, so that it cannot prevent a revocation.
    pub fn get_time(&self) -> Result<UnixMilliseconds, ConfigError> {
        let recorded = self.access_file(|path| {
            let parse = |bytes: Vec<u8>| {
                String::from_utf8_lossy(&bytes)
                    .trim()
                    .parse::<u64>()
                    .unwrap_or_default()
            };
            fs::read(path)
                .map(parse)
                .map_err(ConfigError::from_io(path))
        })?;
        Ok(get_unix_milliseconds().max(recorded.saturating_add(1)))
    }

    /// Durably records `time`, which is at least the result of [`Self::get_time`].
    pub fn record_time(&self, time: UnixMilliseconds) -> Result<(), ConfigError> {
        self.access_file(|path| {
            fs::create_dir_all(path.with_file_name("")).map_err(ConfigError::from_io(path))?;
            write_private_file(path, &format!("{time}\n"))
        })
    }

    fn access_file<T: Default>(
        &self,
        access: impl FnOnce(&Path) -> Result<T, ConfigError>,
    ) -> Result<T, ConfigError> {
        use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
        match self.path.as_deref().map(access).transpose() {
            Err(ConfigError::Io { cause, .. })
                if matches!(
                    cause.kind(),
                    NotFound | PermissionDenied | ReadOnlyFilesystem
                ) =>
            {
                Ok(T::default())
            }
            result => result.map(Option::unwrap_or_default),
        }
    }
}
