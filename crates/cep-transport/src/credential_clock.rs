//! Orders the issues and revocations of one name, however wrong the clocks are.
//!
//! A credential is valid only if it is dated after the last revocation of its name, and issuing needs
//! no cluster. A file beside the authority's key therefore has the time of that revocation.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use cep_messages::revocation::UnixMilliseconds;

use crate::config::write_private_file;
use crate::credentials::AUTHORITY_KEY_FILE;
use crate::{ConfigError, validate_name};

const DIRECTORY_NAME: &str = "authority.times";

/// A durable clock that never runs backwards.
pub struct CredentialClock {
    path: PathBuf,
}

impl CredentialClock {
    /// The time of a revocation that also covers all future credentials of its name.
    pub const MAX_TIME: UnixMilliseconds = UnixMilliseconds::MAX;

    /// Returns the clock of `name`. The authority's key must be beside the file `config_path`.
    pub fn new(config_path: &Path, name: &str) -> Result<Self, ConfigError> {
        validate_name(name)?;
        let key_path = config_path.with_file_name(AUTHORITY_KEY_FILE);
        if !key_path.exists() {
            return Err(ConfigError::MissingAuthorityKey(key_path));
        }
        Ok(Self {
            path: config_path.with_file_name(DIRECTORY_NAME).join(name),
        })
    }

    /// Returns the recorded time, or 0 if there is no record. Fails if the record is damaged.
    pub fn read_time(&self) -> Result<UnixMilliseconds, ConfigError> {
        let content = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            result => result.map_err(|cause| self.create_error(cause))?,
        };
        let time = String::from_utf8_lossy(&content).trim().parse();
        time.map_err(|_| ConfigError::DamagedClock(self.path.clone()))
    }

    /// Records `time` unless a later one is recorded, and returns the result. Replaces a damaged record.
    pub fn record_time(&self, time: UnixMilliseconds) -> Result<UnixMilliseconds, ConfigError> {
        let _lock = (self.lock_directory()).map_err(|cause| self.create_error(cause))?;
        let time = match self.read_time() {
            Err(ConfigError::DamagedClock(_)) => time,
            recorded => time.max(recorded?),
        };
        match write_private_file(&self.path, &format!("{time}\n")) {
            Err(ConfigError::Io { cause, .. }) => Err(self.create_error(cause)),
            result => result.map(|()| time),
        }
    }

    fn create_error(&self, cause: io::Error) -> ConfigError {
        let path = self.path.clone();
        ConfigError::ClockAccess { path, cause }
    }

    fn lock_directory(&self) -> io::Result<File> {
        let path = self.path.with_file_name("");
        fs::create_dir_all(&path)?;
        File::open(path.join(".."))?.sync_all()?;
        let directory = File::open(path)?;
        // Some file systems cannot lock a directory. Only concurrent commands need the lock.
        let _ = directory.lock();
        Ok(directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_clock(directory: &Path) -> CredentialClock {
        fs::write(directory.join(AUTHORITY_KEY_FILE), "").unwrap();
        CredentialClock::new(&directory.join("scheduler.toml"), "alice").unwrap()
    }

    #[test]
    fn late_reply_to_a_revocation_does_not_erase_the_time_of_a_later_issue() {
        let directory = tempfile::tempdir().unwrap();
        let clock = create_clock(directory.path());
        for (time, expected) in [(5, 5), (9, 9), (5, 9)] {
            assert_eq!(clock.record_time(time).unwrap(), expected);
            assert_eq!(clock.read_time().unwrap(), expected);
        }
    }
}
