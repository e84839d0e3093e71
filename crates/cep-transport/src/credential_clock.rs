//! Orders the issues and revocations of one name, however wrong the clocks are.
//!
//! A credential is valid only if it is dated after the last revocation of its name, and issuing needs
//! no cluster. A file beside the authority's key therefore has the time of that revocation.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use cep_messages::revocation::UnixMilliseconds;

use crate::config::write_private_file;
use crate::credential_files::AUTHORITY_KEY_FILE;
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

    /// Fails if `directory`, which has no authority yet, has a file other than a record in the place
    /// of that of `name`.
    pub(crate) fn check_not_foreign(directory: &Path, name: &str) -> Result<(), ConfigError> {
        let clock = Self {
            path: directory.join(DIRECTORY_NAME).join(name),
        };
        if clock.path.is_symlink() || matches!(clock.read_time(), Err(ConfigError::DamagedClock(_)))
        {
            return Err(ConfigError::AlreadyExists(clock.path));
        }
        Ok(())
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

    /// Records `time` unless a later one is recorded, and returns the result.
    /// A damaged record stays damaged if `time` is 0, which is that of no revocation.
    pub fn record_time(&self, time: UnixMilliseconds) -> Result<UnixMilliseconds, ConfigError> {
        let _lock = (self.lock_directory()).map_err(|cause| self.create_error(cause))?;
        let (time, content) = match self.read_time().map(|recorded| time.max(recorded)) {
            Ok(time) => (time, format!("{time}\n")),
            Err(ConfigError::DamagedClock(_)) if time == 0 => (time, String::new()),
            Err(ConfigError::DamagedClock(_)) => (time, format!("{time}\n")),
            Err(error) => return Err(error),
        };
        match write_private_file(&self.path, &content) {
            Err(ConfigError::Io { cause, .. }) => Err(self.create_error(cause)),
            result => result.map(|()| time),
        }
    }

    /// Returns the earliest time of a revocation that covers every credential issued by this record.
    /// Fails unless the result of that revocation can be recorded.
    pub fn prepare_revocation(&self) -> Result<UnixMilliseconds, ConfigError> {
        Ok(self.record_time(0)?.saturating_add(1))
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
    use cep_messages::revocation::REVOCATION_TIME_OFFSET;
    use cep_messages::share::DEFAULT_WEIGHT;

    use super::*;
    use crate::Role;
    use crate::credential_files::get_config_path;
    use crate::credentials::{DEFAULT_VALIDITY, init_cluster, issue_credential_after};

    #[test]
    fn late_reply_to_a_revocation_does_not_erase_the_time_of_a_later_issue() {
        let directory = tempfile::tempdir().unwrap();
        init_cluster(directory.path(), &["a=host:1".parse().unwrap()]).unwrap();
        let path = get_config_path(directory.path(), Role::Scheduler);
        let clock = CredentialClock::new(&path, "alice").unwrap();
        let get_issue_time = || {
            let time = clock.read_time().unwrap();
            let issued = issue_credential_after(
                &path,
                Role::Reader,
                "alice",
                DEFAULT_WEIGHT,
                DEFAULT_VALIDITY,
                time,
            );
            issued.unwrap().get_identity().unwrap().issued_at
        };
        let [earlier, later] = [1, 3_600_000].map(|time| REVOCATION_TIME_OFFSET + time);
        clock.record_time(later).unwrap();
        let first_issue_time = get_issue_time();
        clock.record_time(earlier).unwrap();
        for issue_time in [first_issue_time, get_issue_time()] {
            assert!(issue_time > later);
            assert!(clock.prepare_revocation().unwrap() >= issue_time);
        }
    }
}
