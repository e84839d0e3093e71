//! The identity file, which ties a data directory to one replica of one cluster.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::record::{self, FormatError};
use crate::raft::roster::Roster;

/// The part of the identity that comes from the configuration and never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::raft) struct Owner {
    /// The certificate of the cluster's authority, in DER.
    pub authority: Vec<u8>,
    pub name: String,
    /// The sorted names of all replicas.
    pub replica_names: Vec<String>,
}

impl Owner {
    /// Returns how `self`, read from a data directory, differs from `expected`.
    pub(super) fn describe_mismatch(&self, expected: &Owner) -> Option<String> {
        if self.authority != expected.authority {
            Some("a cluster with another certificate authority".to_owned())
        } else if self.name != expected.name {
            Some(format!("replica {:?}, not {:?}", self.name, expected.name))
        } else if self.replica_names != expected.replica_names {
            Some(format!(
                "a cluster with replicas {:?}, not {:?}",
                self.replica_names, expected.replica_names
            ))
        } else {
            None
        }
    }
}

pub(super) fn parse_identity(content: &[u8]) -> Result<(Owner, Roster), FormatError> {
    record::take_record(&mut record::skip_version(content)?)
}

/// The owner and the latest known [`Roster`], kept on disk.
pub(in crate::raft) struct IdentityFile {
    path: PathBuf,
    owner: Owner,
    roster: Mutex<Roster>,
    /// Serializes updates, so that readers of `roster` never wait for the disk.
    update_lock: Mutex<()>,
}

impl IdentityFile {
    pub(super) fn create(path: &Path, owner: Owner, roster: Roster) -> io::Result<Self> {
        let file = Self {
            path: path.to_owned(),
            owner,
            roster: Mutex::new(roster),
            update_lock: Mutex::new(()),
        };
        file.write_roster(&file.get_roster())?;
        Ok(file)
    }

    pub fn owner(&self) -> &Owner {
        &self.owner
    }

    pub fn get_roster(&self) -> Roster {
        self.roster.lock().clone()
    }

    /// Applies `change`, and blocks until the result is durable if it differs.
    pub fn update_roster(&self, change: impl FnOnce(&mut Roster)) -> io::Result<()> {
        let _guard = self.update_lock.lock();
        let mut roster = self.get_roster();
        change(&mut roster);
        if roster != self.get_roster() {
            self.write_roster(&roster)?;
            *self.roster.lock() = roster;
        }
        Ok(())
    }

    /// Adopts the moves in another replica's roster. They are committed, and also reach this replica
    /// through the log, so a failed write is only logged.
    pub async fn learn_addresses(self: &Arc<Self>, other: Roster) {
        if other == self.get_roster() {
            return;
        }
        let file = self.clone();
        let update = move || file.update_roster(|roster| roster.merge_addresses(&other));
        if let Ok(Err(error)) = tokio::task::spawn_blocking(update).await {
            tracing::warn!(path = ?self.path, %error, "cannot save replica addresses");
        }
    }

    fn write_roster(&self, roster: &Roster) -> io::Result<()> {
        record::replace_file(&self.path, &[record::encode_record(&(&self.owner, roster))]).map(drop)
    }
}
