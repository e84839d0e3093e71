//! Orders the issues and revocations of one name, however wrong the clocks are.
//!
//! A revocation covers the credentials up to a time of issue, and issuing needs no cluster. A file
//! beside the authority's key therefore has the latest time that either operation has used. No
//! credential is dated more than 1 ms after that record, and no revocation runs without it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use cep_messages::revocation::UnixMilliseconds;

use crate::config::write_private_file;
use crate::credentials::AUTHORITY_KEY_FILE;
use crate::{ConfigError, get_unix_milliseconds, validate_name};

const DIRECTORY_NAME: &str = "authority.times";

/// A durable clock that never runs backwards.
pub struct CredentialClock {
    name: String,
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
            name: name.to_owned(),
            path: config_path.with_file_name(DIRECTORY_NAME).join(name),
        })
    }

    /// Records and returns the wall clock, or the first time after all recorded ones if that is later.
    pub fn allocate_time(&self) -> Result<UnixMilliseconds, ConfigError> {
        self.update_time(|recorded| get_unix_milliseconds().max(recorded.saturating_add(1)))
    }

    /// Like [`Self::allocate_time`], also in a read-only directory. Fails after a permanent revocation.
    pub(crate) fn allocate_issue_time(&self) -> Result<UnixMilliseconds, ConfigError> {
        // The next revocation covers the first time after the record, so that time needs no write.
        let get_next_time = |error| Ok(self.read_time().or(Err(error))?.saturating_add(1));
        let time: Result<_, ConfigError> = self.allocate_time().or_else(get_next_time);
        match time? {
            Self::MAX_TIME => Err(ConfigError::PermanentlyRevoked(self.name.clone())),
            time => Ok(time),
        }
    }

    /// Returns whether times can be recorded. If not, the record may lack revocations.
    pub fn is_writable(&self) -> bool {
        self.record_time(0).is_ok()
    }

    /// Records `time`, unless a later one is recorded.
    pub fn record_time(&self, time: UnixMilliseconds) -> Result<(), ConfigError> {
        self.update_time(|recorded| recorded.max(time)).map(drop)
    }

    fn update_time(
        &self,
        compute_time: impl FnOnce(UnixMilliseconds) -> UnixMilliseconds,
    ) -> Result<UnixMilliseconds, ConfigError> {
        let create_error = |cause| ConfigError::ClockAccess {
            path: self.path.clone(),
            cause,
        };
        let _lock = self.lock_directory().map_err(create_error)?;
        let time = compute_time(self.read_time().map_err(create_error)?);
        match write_private_file(&self.path, &format!("{time}\n")) {
            Err(ConfigError::Io { cause, .. }) => Err(create_error(cause)),
            result => result.map(|()| time),
        }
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

    /// A damaged record counts as none, so that it cannot prevent a revocation.
    fn read_time(&self) -> io::Result<UnixMilliseconds> {
        let content = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let text = String::from_utf8_lossy(&content);
        Ok(text.trim().parse().unwrap_or_default())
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
        let revocation_time = get_unix_milliseconds() + 3_600_000;
        clock.record_time(revocation_time).unwrap();
        let issue_times = [(); 2].map(|()| clock.allocate_issue_time().unwrap());
        clock.record_time(revocation_time).unwrap();
        assert!(clock.allocate_time().unwrap() > issue_times[1]);
    }
}
