//! A replica's data directory: `identity`, `log` and `snapshot`.
//!
//! A snapshot is durable before the log entries that it covers are purged. Damaged files are moved
//! aside and the readable prefix of the log is kept. That is equivalent to an old disk, which the
//! recovery rule tolerates.

mod applied_state;
mod identity;
mod log;
mod log_file;
mod record;
mod snapshot;
mod state_machine;
#[cfg(test)]
mod tests;
mod write_monitor;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use cep_core::recovery::LogHistory;
use cep_store::directory_lock::{DirectoryLock, LockError};
use cep_store::files::{
    append_suffix, create_directories, ignore_not_found, sync_directory, sync_file,
};
use cep_store::ownership::find_foreign_file;
use cep_transport::SchedulerAddress;
use openraft::{EntryPayload, LogIdOptionExt, Membership};
use parking_lot::Mutex;

use self::applied_state::AppliedState;
use self::log::LogContent;
use self::log_file::LogOperation;
pub use self::record::FormatError;
use self::snapshot::SnapshotFile;
pub(super) use self::{
    identity::{IdentityFile, Owner},
    log::LogStore,
    snapshot::{SnapshotData, parse_snapshot},
    state_machine::StateMachine,
};
use super::types::TypeConfig;
use super::{
    metadata::ClusterMetadata,
    moves::{MoveReplay, ReportedMoves},
    types::{Entry, LogId, decode_term, encode_term, extend_history, get_log_position},
};

const IDENTITY_FILE: &str = "identity";
const LOG_FILE: &str = "log";
const SNAPSHOT_FILE: &str = "snapshot";

pub(super) type Raft = openraft::Raft<TypeConfig, StateMachine>;

/// A data directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("another scheduler process is using it")]
    Locked,
    #[error("no scheduler has used it, and one would change {0:?}; use an empty directory")]
    ForeignFile(PathBuf),
    #[error("it belongs to {0}")]
    WrongOwner(String),
    #[error("file `{file}`: {cause}")]
    Format {
        file: &'static str,
        cause: FormatError,
    },
    #[error(
        "file `{0}` is corrupt or missing, and a cluster with one scheduler has no other copy; \
         restore the directory from a backup, or remove it and publish again"
    )]
    OnlyCopyDamaged(&'static str),
}

/// An open, locked data directory.
pub(super) struct Storage {
    pub identity: Arc<IdentityFile>,
    pub log: LogStore,
    pub state_machine: StateMachine,
    pub reported_moves: Mutex<ReportedMoves>,
    /// The last entry of a move that an earlier process has applied.
    last_applied_move: Mutex<Option<LogId>>,
    directory: Directory,
    pub directory_lock: Arc<DirectoryLock>,
}

impl Storage {
    /// Opens or creates the data directory at `path`. Blocks.
    pub fn open(
        path: &Path,
        owner: Owner,
        configured: &[SchedulerAddress],
    ) -> Result<Self, StorageError> {
        let directory = Directory {
            path: path.to_owned(),
            replica_count: owner.replica_names.len(),
        };
        let lock = Arc::new(directory.lock()?);
        let mut metadata = directory.load_metadata(&owner)?;
        let (state, snapshot_bytes) = directory.load_snapshot()?;
        // The entries that a lost identity file was derived from may have been compacted.
        metadata.merge_applied(&state.metadata);
        let mut content = directory.load_log(&metadata)?;
        directory.align_log(&mut content, state.meta.last_log_id)?;
        let mut replay = MoveReplay::new(metadata, state.metadata.clone(), state.history.clone());
        let entries = content.entries.range(state.meta.last_log_id.next_index()..);
        entries.for_each(|(_, entry)| replay.handle_entry(entry));
        let (metadata, last_applied_move) = replay.finish(configured);

        let identity = Arc::new(IdentityFile::create(
            lock.clone(),
            &path.join(IDENTITY_FILE),
            owner,
            metadata,
        )?);
        let snapshot_meta = state.meta.last_log_id.map(|_| state.meta.clone());
        let snapshot_file =
            SnapshotFile::new(lock.clone(), &path.join(SNAPSHOT_FILE), snapshot_meta);
        Ok(Self {
            log: LogStore::create(
                &lock,
                &path.join(LOG_FILE),
                content,
                directory.replica_count == 1,
            )?,
            state_machine: StateMachine::new(
                state,
                snapshot_file,
                snapshot_bytes,
                identity.clone(),
            ),
            identity,
            reported_moves: Mutex::default(),
            last_applied_move: Mutex::new(last_applied_move),
            directory,
            directory_lock: lock,
        })
    }

    pub fn is_disk_blocked(&self) -> bool {
        let monitors = [&*self.log.write_monitor, &self.identity.write_monitor];
        monitors
            .iter()
            .any(|monitor| monitor.is_blocked(Instant::now()))
    }

    /// Returns the history of the applied state and of the log entries that follow it.
    pub fn get_history(&self) -> LogHistory {
        let last_applied_move = *self.last_applied_move.lock();
        // Only applied entries are purged, so the lock keeps the two contiguous.
        self.state_machine.read(|state| {
            let mut history = state.history.clone();
            let start = state.meta.last_log_id.next_index();
            self.log.visit_entries(start, |entry| {
                extend_history(&mut history, entry);
                if Some(entry.log_id) == last_applied_move {
                    history.mark_committed();
                }
            });
            history
        })
    }

    /// Returns the stored metadata with the moves that peers have reported.
    pub fn get_known_metadata(&self) -> ClusterMetadata {
        let stored = self.identity.get_metadata();
        self.reported_moves.lock().extend_metadata(stored)
    }

    /// Handles the stored `metadata` of the replica `peer`, whose log has `history`.
    pub fn learn_addresses(
        &self,
        peer: &SchedulerAddress,
        metadata: ClusterMetadata,
        history: &LogHistory,
    ) {
        let own_history = self.get_history();
        let mut moves = self.reported_moves.lock();
        moves.handle_report(peer, metadata, history, &own_history);
    }

    /// Moves the log and the snapshot into a new subdirectory, which it returns, and continues like
    /// an empty disk. openraft must not be running.
    pub async fn archive_history(&self) -> io::Result<PathBuf> {
        let path = &self.directory.path;
        let archive = path.join(format!("diverged.{:08x}", rand::random::<u32>()));
        self.identity
            .update_metadata(ClusterMetadata::clear_addresses)?;
        create_directories(&archive)?;
        for file in [LOG_FILE, SNAPSHOT_FILE] {
            ignore_not_found(fs::rename(path.join(file), archive.join(file)))?;
        }
        sync_directory(&archive)?;
        let first_entry = create_first_entry(self.directory.replica_count);
        self.log.replace_entries(first_entry).await?;
        self.state_machine.clear_state();
        *self.last_applied_move.lock() = None;
        Ok(archive)
    }
}

struct Directory {
    path: PathBuf,
    replica_count: usize,
}

impl Directory {
    fn lock(&self) -> Result<DirectoryLock, StorageError> {
        if let Some(path) =
            find_foreign_file(&self.path, &[IDENTITY_FILE, LOG_FILE, SNAPSHOT_FILE])?
        {
            return Err(StorageError::ForeignFile(path));
        }
        create_directories(&self.path)?;
        // An earlier process, or the operator, may have created the directory without an fsync.
        sync_directory(&self.path.join(".."))?;
        let lock = DirectoryLock::acquire(&self.path).map_err(|error| match error {
            LockError::InUse(_) => StorageError::Locked,
            error => StorageError::Io(error.into()),
        })?;
        // A former owner may be paused before the rename of such a file.
        for file in [IDENTITY_FILE, LOG_FILE, SNAPSHOT_FILE] {
            ignore_not_found(fs::remove_file(append_suffix(
                &self.path.join(file),
                ".tmp",
            )))?;
        }
        Ok(lock)
    }

    fn load_metadata(&self, expected_owner: &Owner) -> Result<ClusterMetadata, StorageError> {
        let Some((owner, metadata)) = self.load_file(IDENTITY_FILE, identity::parse_identity)?
        else {
            return Ok(ClusterMetadata::default());
        };
        match owner.describe_mismatch(expected_owner) {
            Some(mismatch) => Err(StorageError::WrongOwner(mismatch)),
            None => Ok(metadata),
        }
    }

    fn load_snapshot(&self) -> Result<(AppliedState, u64), StorageError> {
        let loaded = self.load_file(SNAPSHOT_FILE, |content| {
            let (meta, state) = parse_snapshot(content)?;
            Ok((AppliedState::decode(meta, &state)?, state.len() as u64))
        })?;
        // The other files are rewritten at each start. This one may be a copy that was never synced.
        if loaded.is_some() {
            sync_file(&File::open(self.path.join(SNAPSHOT_FILE))?)?;
        }
        Ok(loaded.unwrap_or_default())
    }

    fn load_log(&self, metadata: &ClusterMetadata) -> Result<LogContent, StorageError> {
        let parsed = self.load_file(LOG_FILE, log_file::parse_log)?;
        let is_lost = parsed.is_none() && metadata.cluster_id.is_some();
        let parsed = parsed.unwrap_or_default();
        if parsed.is_corrupt || is_lost {
            self.handle_damage(LOG_FILE)?;
        }
        let mut content = LogContent::default();
        for operation in parsed.operations {
            content.apply(operation);
        }
        Ok(content)
    }

    /// Makes `content` a continuation of the snapshot that ends at `snapshot_end`.
    fn align_log(
        &self,
        content: &mut LogContent,
        snapshot_end: Option<LogId>,
    ) -> Result<(), StorageError> {
        if content.last_purged > snapshot_end {
            self.check_other_copy(SNAPSHOT_FILE)?;
            self.handle_damage(LOG_FILE)?;
        }
        let is_continuation = content.last_purged == snapshot_end
            || snapshot_end.is_some_and(|end| {
                content
                    .entries
                    .get(&end.index)
                    .is_some_and(|entry| entry.log_id == end)
            });
        if !is_continuation {
            content.entries.clear();
            content.last_purged = snapshot_end;
        }
        if content.get_last_log_id().is_none() {
            content.apply(LogOperation::Append(create_first_entry(self.replica_count)));
        }
        // A backup can have a snapshot of a later term than its log's vote.
        let term = get_log_position(content.get_last_log_id().as_ref()).term;
        if content.vote.map_or(0, |vote| encode_term(&vote.leader_id)) < term {
            content.vote = Some(decode_term(term));
        }
        Ok(())
    }

    /// Returns `None` if `file` is missing or was corrupt.
    fn load_file<T>(
        &self,
        file: &'static str,
        parse: impl FnOnce(&[u8]) -> Result<T, FormatError>,
    ) -> Result<Option<T>, StorageError> {
        let content = ignore_not_found(fs::read(self.path.join(file)))?;
        match content.as_deref().map(parse).transpose() {
            Err(FormatError::Corrupt) => self.handle_damage(file).map(|()| None),
            result => result.map_err(|cause| StorageError::Format { file, cause }),
        }
    }

    fn check_other_copy(&self, file: &'static str) -> Result<(), StorageError> {
        // The identity file can be derived from the configuration and the log.
        if self.replica_count == 1 && file != IDENTITY_FILE {
            return Err(StorageError::OnlyCopyDamaged(file));
        }
        Ok(())
    }

    /// Moves `file` aside, if it exists. Fails if there is no replica to recover from.
    fn handle_damage(&self, file: &'static str) -> Result<(), StorageError> {
        self.check_other_copy(file)?;
        let (path, aside_path) = (
            self.path.join(file),
            self.path.join(format!("{file}.corrupt")),
        );
        tracing::warn!(
            ?path,
            ?aside_path,
            "file is damaged; recovering its content"
        );
        if path.exists() {
            fs::rename(path, aside_path)?;
        }
        Ok(())
    }
}

/// Returns the entry that starts every replica's log: the fixed set of voters.
fn create_first_entry(replica_count: usize) -> Entry {
    let voters = BTreeSet::from_iter(0..replica_count as u64);
    Entry {
        log_id: LogId::new(decode_term(0).leader_id, 0),
        payload: EntryPayload::Membership(Membership::new_with_defaults(vec![voters], [])),
    }
}
