//! The snapshot file: the version record, a summary record, and the encoded state.
//!
//! The same bytes are sent to a follower, which verifies them before it installs them.

use std::{
    borrow::Cow,
    fs::File,
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use cep_core::state::{
    ClusterStateV1, ClusterStateV2, ClusterStateV3, ClusterStateV4, ClusterStateV5,
};
use cep_store::directory_lock::DirectoryLock;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::applied_state::AppliedState;
use super::record::{self, FormatError};
use crate::raft::types::SnapshotMeta;

#[derive(Serialize, Deserialize)]
struct Summary {
    meta: SnapshotMeta,
    state_hash: [u8; 32],
}

/// Verifies the content of a snapshot file and returns its metadata and its state, encoded in the
/// current format version.
pub(in crate::raft) fn parse_snapshot(
    content: &[u8],
) -> Result<(SnapshotMeta, Cow<'_, [u8]>), FormatError> {
    let (version, mut bytes) = record::split_version(content)?;
    let summary: Summary = record::take_record(&mut bytes)?;
    if blake3::hash(bytes) != summary.state_hash {
        return Err(FormatError::Corrupt);
    }
    let state = match version {
        1 => AppliedState::convert_encoding::<ClusterStateV1>(bytes)?.into(),
        2 => AppliedState::convert_encoding::<ClusterStateV2>(bytes)?.into(),
        3 => AppliedState::convert_cluster_state::<ClusterStateV3>(bytes)?.into(),
        4 => AppliedState::convert_cluster_state::<ClusterStateV4>(bytes)?.into(),
        5 => AppliedState::convert_cluster_state::<ClusterStateV5>(bytes)?.into(),
        _ => bytes.into(),
    };
    Ok((summary.meta, state))
}

/// The content of a snapshot file.
pub(in crate::raft) enum SnapshotData {
    /// Remains readable after a newer snapshot has replaced it.
    Stored(File),
    Received(Bytes),
}

impl SnapshotData {
    /// Reads up to `max_length` bytes at `offset`. An empty result is the end. Blocks.
    pub fn read_chunk(&self, offset: usize, max_length: usize) -> io::Result<Bytes> {
        match self {
            Self::Stored(file) => {
                let mut chunk = vec![0; max_length];
                let length = file.read_at(&mut chunk, offset as u64)?;
                chunk.truncate(length);
                Ok(chunk.into())
            }
            Self::Received(bytes) => {
                Ok(bytes.slice(offset.min(bytes.len())..bytes.len().min(offset + max_length)))
            }
        }
    }

    pub(super) fn read_all(self) -> io::Result<Bytes> {
        match self {
            Self::Stored(mut file) => {
                let mut content = Vec::new();
                file.read_to_end(&mut content)?;
                Ok(content.into())
            }
            Self::Received(bytes) => Ok(bytes),
        }
    }
}

/// The one snapshot file of a replica. Its methods block.
pub(super) struct SnapshotFile {
    directory_lock: Arc<DirectoryLock>,
    path: PathBuf,
    /// Held while a new file is written, which can take many seconds.
    write_lock: Mutex<()>,
    /// Held while the file is renamed or opened.
    meta: Mutex<Option<SnapshotMeta>>,
}

impl SnapshotFile {
    /// `meta` describes the existing file at `path`, if there is one.
    pub fn new(
        directory_lock: Arc<DirectoryLock>,
        path: &Path,
        meta: Option<SnapshotMeta>,
    ) -> Self {
        Self {
            directory_lock,
            path: path.to_owned(),
            write_lock: Mutex::default(),
            meta: Mutex::new(meta),
        }
    }

    /// Durably replaces the snapshot, unless a newer one was installed while this one was built.
    /// `write_state` passes the encoded state to its argument in pieces. Returns the size of that, if
    /// it has been written.
    pub fn save(
        &self,
        meta: &SnapshotMeta,
        write_state: impl FnOnce(&mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<()>,
    ) -> io::Result<Option<u64>> {
        let _exclusive = self.write_lock.lock();
        let is_newer = |current: &SnapshotMeta| current.last_log_id > meta.last_log_id;
        if self.meta.lock().as_ref().is_some_and(is_newer) {
            return Ok(None);
        }
        let encode_summary = |state_hash| {
            let meta = meta.clone();
            record::encode_record(&Summary { meta, state_hash })
        };
        let (mut hasher, mut current) = (blake3::Hasher::new(), None);
        record::replace_file_with(&self.directory_lock, &self.path, |writer| {
            let summary_offset = writer.get_length();
            writer.append(&encode_summary([0; 32]))?;
            write_state(&mut |piece| {
                hasher.update(piece);
                writer.append(piece)
            })?;
            writer.overwrite(summary_offset, &encode_summary(hasher.finalize().into()))?;
            current = Some(self.meta.lock());
            Ok(())
        })?;
        *current.expect("the content has been written") = Some(meta.clone());
        Ok(Some(hasher.count()))
    }

    pub fn handle_removal(&self) {
        let _exclusive = self.write_lock.lock();
        *self.meta.lock() = None;
    }

    pub fn open(&self) -> io::Result<Option<(SnapshotMeta, SnapshotData)>> {
        let current = self.meta.lock();
        let open_file = |meta| Ok((meta, SnapshotData::Stored(File::open(&self.path)?)));
        current.clone().map(open_file).transpose()
    }
}
