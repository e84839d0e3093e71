//! Applies committed entries to the in-memory `ClusterState`, and builds and installs snapshots.
//!
//! All of that runs on blocking threads, so that it never delays a heartbeat.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cep_core::catalog::SealedContent;
use cep_messages::catalog::CatalogCommand;
use cep_messages::log::{Change, Command};
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::RwLock;

use super::applied_state::AppliedState;
use super::identity::IdentityFile;
use super::snapshot::{SnapshotData, SnapshotFile, parse_snapshot};
use crate::raft::types::{
    Entry, LogCommand, LogId, SnapshotMeta, TypeConfig, estimate_entry_bytes, get_marker,
};

type Snapshot = SnapshotOf<TypeConfig, SnapshotData>;

/// A snapshot is encoded and written in pieces of this size, since it can have gigabytes.
const SNAPSHOT_PIECE_BYTES: usize = 1 << 20;

/// Returns the command of the cluster state in `entry`, if it has one.
///
/// An error stops the replica. If it skipped the entry, its next snapshot would lose that change for good.
fn decode_command(entry: &Entry) -> io::Result<Option<Command>> {
    let EntryPayload::Normal(LogCommand::Application(bytes)) = &entry.payload else {
        return Ok(None);
    };
    cep_messages::decode(bytes).map(Some).map_err(|error| {
        io::Error::other(format!(
            "cannot decode log entry {}: {error}; start the release that has written it",
            entry.log_id.index
        ))
    })
}

/// A handle to the replicated state and its snapshot.
#[derive(Clone)]
pub(in crate::raft) struct StateMachine(Arc<Shared>);

struct Shared {
    state: RwLock<AppliedState>,
    snapshot_file: SnapshotFile,
    identity: Arc<IdentityFile>,
    snapshot_bytes: AtomicU64,
    /// The size of the entries applied since the last snapshot.
    applied_bytes: AtomicU64,
    marked_term: AtomicU64,
}

impl StateMachine {
    /// `state` is the content of `snapshot_file`, where its encoding has `snapshot_bytes`.
    pub(super) fn new(
        state: AppliedState,
        snapshot_file: SnapshotFile,
        snapshot_bytes: u64,
        identity: Arc<IdentityFile>,
    ) -> Self {
        Self(Arc::new(Shared {
            state: RwLock::new(state),
            snapshot_file,
            identity,
            snapshot_bytes: snapshot_bytes.into(),
            applied_bytes: 0.into(),
            marked_term: 0.into(),
        }))
    }

    /// Calls `function` under the shared lock. Nested calls do not deadlock.
    pub fn read<T>(&self, function: impl FnOnce(&AppliedState) -> T) -> T {
        function(&self.0.state.read_recursive())
    }

    /// Returns the highest term whose marker this process has applied from its log. Takes no lock.
    pub fn get_marked_term(&self) -> u64 {
        self.0.marked_term.load(Relaxed)
    }

    /// Forgets the state and its snapshot, whose file the caller has removed.
    pub(super) fn clear_state(&self) {
        self.0.snapshot_file.handle_removal();
        self.0.snapshot_bytes.store(0, Relaxed);
        *self.0.state.write() = AppliedState::default();
    }

    /// Returns whether the log has outgrown both `threshold_bytes` and the last snapshot.
    ///
    /// The second condition keeps the bytes written for snapshots proportional to those of the log.
    pub fn is_snapshot_due(&self, threshold_bytes: u64) -> bool {
        let snapshot_bytes = self.0.snapshot_bytes.load(Relaxed);
        self.0.applied_bytes.load(Relaxed) > threshold_bytes.max(snapshot_bytes)
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce(&Shared) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let shared = self.0.clone();
        tokio::task::spawn_blocking(move || function(&shared)).await?
    }
}

impl Shared {
    fn apply_entries(&self, entries: Vec<EntryResponder<TypeConfig>>) -> io::Result<()> {
        for (entry, responder) in entries {
            self.applied_bytes
                .fetch_add(estimate_entry_bytes(&entry), Relaxed);
            let changes_metadata = matches!(
                entry.payload,
                EntryPayload::Normal(LogCommand::ClusterMetadata(_))
            );
            // Decoding a manifest can take seconds, during which readers must not wait for the lock.
            let command = decode_command(&entry)?;
            let _content = command
                .as_ref()
                .and_then(|command| self.prepare_seal(command));
            let marked_term = get_marker(&entry).map_or(0, |marker| marker.term);
            let result = self.state.write().apply(entry, command);
            self.marked_term.fetch_max(marked_term, Relaxed);
            if changes_metadata {
                self.save_metadata()?;
            }
            if let Some(responder) = responder {
                responder.send(result);
            }
        }
        Ok(())
    }

    /// Decodes the manifest that `command` commits, if it does. Keep the result until it is applied.
    fn prepare_seal(&self, command: &Command) -> Option<Arc<SealedContent>> {
        let ((Command::Catalog(command), _) | (_, Some(Change::Catalog(command)))) =
            (command.get_inner(), command.get_change())
        else {
            return None;
        };
        let &(CatalogCommand::CommitSeal {
            version, attempt, ..
        }
        | CatalogCommand::CommitSealWithTime {
            version, attempt, ..
        }
        | CatalogCommand::CommitChildSeal {
            version, attempt, ..
        }) = command
        else {
            return None;
        };
        let open = self.state.read().cluster.catalog.get_open(version)?.clone();
        // Replaying this entry costs as much as loading a snapshot, and its chunks can then leave the log.
        (self.applied_bytes).fetch_add(open.count_uploaded_bytes(), Relaxed);
        open.prepare_content(attempt)
    }

    fn save_metadata(&self) -> io::Result<()> {
        let applied = self.state.read().metadata.clone();
        self.identity
            .update_metadata(|metadata| metadata.merge_applied(&applied))
    }

    /// Records the size that [`SnapshotFile::save`] has returned.
    fn record_snapshot_size(&self, byte_count: Option<u64>) {
        byte_count.inspect(|&byte_count| self.snapshot_bytes.store(byte_count, Relaxed));
    }

    fn install_snapshot(&self, meta: SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        let content = data.read_all()?;
        let (_, encoded_state) = parse_snapshot(&content)?;
        let state = AppliedState::decode(meta, &encoded_state)?;
        self.record_snapshot_size(
            self.snapshot_file
                .save(&state.meta, |write| write(&encoded_state))?,
        );
        self.applied_bytes.store(0, Relaxed);
        // The previous state is freed after the lock is released.
        let _previous_state = std::mem::replace(&mut *self.state.write(), state);
        self.save_metadata()
    }

    fn open_snapshot(&self) -> io::Result<Option<Snapshot>> {
        let opened = self.snapshot_file.open()?;
        Ok(opened.map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<TypeConfig>)> {
        let meta = self.read(|state| state.meta.clone());
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let entries = entries.try_collect().await?;
        self.run_blocking(|shared| shared.apply_entries(entries))
            .await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let meta = meta.clone();
        self.run_blocking(|shared| shared.install_snapshot(meta, data))
            .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.run_blocking(Shared::open_snapshot).await
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.run_blocking(|shared| {
            shared.applied_bytes.store(0, Relaxed);
            // Manifests and selections are shared, so the lock is held only to copy small tables.
            let state = shared.state.read().clone();
            let byte_count = shared.snapshot_file.save(&state.meta, |write| {
                cep_messages::encode_in_chunks(&state, SNAPSHOT_PIECE_BYTES, write)
            })?;
            shared.record_snapshot_size(byte_count);
            shared
                .open_snapshot()?
                .ok_or_else(|| io::ErrorKind::NotFound.into())
        })
        .await
    }
}
