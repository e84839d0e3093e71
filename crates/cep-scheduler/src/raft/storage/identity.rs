//! The identity file, which ties a data directory to one replica of one cluster.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use cep_store::directory_lock::DirectoryLock;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::record::{self, FormatError};
use super::write_monitor::WriteMonitor;
use crate::raft::metadata::ClusterMetadata;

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

pub(super) fn parse_identity(content: &[u8]) -> Result<(Owner, ClusterMetadata), FormatError> {
    record::take_record(&mut record::skip_version(content)?)
}

/// The owner and its own [`ClusterMetadata`], kept on disk.
pub(in crate::raft) struct IdentityFile {
    directory_lock: Arc<DirectoryLock>,
    path: PathBuf,
    owner: Owner,
    metadata: Mutex<ClusterMetadata>,
    /// Serializes updates, so that readers of `metadata` never wait for the disk.
    update_lock: Mutex<()>,
    pub(super) write_monitor: WriteMonitor,
}

impl IdentityFile {
    pub(super) fn create(
        directory_lock: Arc<DirectoryLock>,
        path: &Path,
        owner: Owner,
        metadata: ClusterMetadata,
    ) -> io::Result<Self> {
        let file = Self {
            directory_lock,
            path: path.to_owned(),
            owner,
            metadata: Mutex::new(metadata),
            update_lock: Mutex::new(()),
            write_monitor: WriteMonitor::default(),
        };
        file.write_metadata(&file.get_metadata())?;
        Ok(file)
    }

    pub fn owner(&self) -> &Owner {
        &self.owner
    }

    pub fn get_metadata(&self) -> ClusterMetadata {
        self.metadata.lock().clone()
    }

    /// Applies `change`, and blocks until the result is durable if it differs.
    pub fn update_metadata(&self, change: impl FnOnce(&mut ClusterMetadata)) -> io::Result<()> {
        let _guard = self.update_lock.lock();
        let mut metadata = self.get_metadata();
        change(&mut metadata);
        if metadata != self.get_metadata() {
            self.write_monitor
                .run_write(|| self.write_metadata(&metadata))?;
            *self.metadata.lock() = metadata;
        }
        Ok(())
    }

    fn write_metadata(&self, metadata: &ClusterMetadata) -> io::Result<()> {
        record::replace_file(
            &self.directory_lock,
            &self.path,
            &[record::encode_record(&(&self.owner, metadata))],
        )
        .map(drop)
    }
}
