//! The outcome of a run of `cep publish`, as a file that the publisher shares with its node.
//!
//! The log may record a publication after its publisher has stopped waiting, so the log cannot decide
//! whether it is sealed. A publisher therefore records its failure in its marker before it exits. It
//! locks the marker while it runs, so the content of an unlocked marker is final.
//!
//! A successful publisher syncs its confirmation, and then commits by removing the marker. Any other
//! unlocked marker is therefore that of a killed publisher, unless the node has found it at its start.
//! A power loss can undo the removal, so a confirmation counts then. Without one, the outcome is
//! unknown: an old copy of the directory has the same marker for a publisher that has succeeded since.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cep_messages::publication::{PublicationId, PublicationState};

use super::directory::NodeDirectory;
use super::error::HolderError;
use super::file_names::{MARKER_EXTENSION, parse_marker_path};
use crate::file_lock::{LockMode, lock_file, try_lock_file};
use crate::files::{append_suffix, ignore_not_found, sync_file, write_atomically};
use crate::io_error::{IoContext, IoError};

/// A seal starts over if a publisher takes longer than this from its acknowledgement to its outcome.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(200);
const OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The contents of a marker.
const STARTED: u8 = b's';
const CONFIRMED: u8 = b'c';
const INTERRUPTED: u8 = b'i';
const WITHDRAWN: u8 = b'w';

/// The publisher's side of a marker. Dropping it records an interruption.
pub struct PublicationMarker {
    file: File,
    path: PathBuf,
    /// What `drop` writes. Without a failure, it removes the marker.
    failure: Option<u8>,
    is_prepared: bool,
}

impl PublicationMarker {
    /// Creates the marker. It becomes durable with the staged publication in the same directory.
    pub fn create(directory: &NodeDirectory, id: PublicationId) -> Result<Self, HolderError> {
        let _incoming_lock = directory.lock_incoming()?;
        let path = get_marker_path(directory, id);
        let create = || {
            let temporary_path = append_suffix(&path, ".tmp");
            let file = File::create(&temporary_path)?;
            // The node needs the outcome even if the umask hides the publication itself.
            let _ = file.set_permissions(Permissions::from_mode(0o644));
            lock_file(&file, LockMode::Exclusive)?;
            file.write_all_at(&[STARTED], 0)?;
            fs::rename(&temporary_path, &path).map(|()| file)
        };
        let file = create().context("create", &path)?;
        Ok(Self {
            file,
            path,
            failure: Some(INTERRUPTED),
            is_prepared: false,
        })
    }

    /// Does the slow part of [`Self::confirm`], after which `drop` still records an interruption.
    pub fn prepare_confirmation(&mut self) -> Result<(), HolderError> {
        if !self.is_prepared {
            let result = self.write_content(CONFIRMED);
            result.inspect_err(|_| self.failure = Some(WITHDRAWN))?;
            self.is_prepared = true;
        }
        Ok(())
    }

    /// Allows a seal to include the publication. After an error, `drop` withdraws it.
    pub fn confirm(&mut self) -> Result<(), HolderError> {
        self.failure = Some(WITHDRAWN);
        self.prepare_confirmation()?;
        ignore_not_found(fs::remove_file(&self.path)).context("remove", &self.path)?;
        self.failure = None;
        Ok(())
    }

    /// Durably records that the publisher reports an error.
    pub fn withdraw(mut self) {
        self.failure = Some(WITHDRAWN);
    }

    fn write_content(&self, content: u8) -> Result<(), IoError> {
        let result = self.file.write_all_at(&[content], 0);
        result
            .and_then(|()| sync_file(&self.file))
            .context("write", &self.path)
    }
}

impl Drop for PublicationMarker {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.failure.map(|failure| self.write_content(failure)) {
            tracing::warn!("cannot record the failure of the publication: {error}");
        }
    }
}

/// The node's side of the markers.
pub(super) struct Markers {
    directory: NodeDirectory,
    /// The publications whose markers the node has found at its start, without a running publisher.
    inherited: BTreeSet<PublicationId>,
}

impl Markers {
    pub(super) fn open(directory: NodeDirectory) -> Result<Self, HolderError> {
        let mut paths = list_incoming(&directory)?;
        paths.retain(|path| !matches!(read_marker(path), Ok(Some((_, None)))));
        let inherited = paths.iter().filter_map(|path| parse_marker_path(path));
        Ok(Self {
            directory,
            inherited: inherited.collect(),
        })
    }

    /// Returns the states of the publications that are not confirmed.
    pub(super) fn list_unconfirmed(
        &self,
    ) -> Result<BTreeMap<PublicationId, PublicationState>, HolderError> {
        let mut states = BTreeMap::new();
        for path in list_incoming(&self.directory)? {
            states.extend(self.read_state(&path)?);
        }
        states.retain(|_, state| *state != PublicationState::Confirmed);
        Ok(states)
    }

    /// Like [`Self::list_unconfirmed`], but first gives the publishers of `recorded` a moment to finish.
    pub(super) fn wait_for_outcomes(
        &self,
        recorded: &BTreeSet<PublicationId>,
    ) -> Result<BTreeMap<PublicationId, PublicationState>, HolderError> {
        let deadline = Instant::now() + OUTCOME_TIMEOUT;
        loop {
            let states = self.list_unconfirmed()?;
            let is_running = states
                .iter()
                .any(|(id, &state)| state == PublicationState::Running && recorded.contains(id));
            if !is_running || Instant::now() >= deadline {
                return Ok(states);
            }
            std::thread::sleep(OUTCOME_POLL_INTERVAL);
        }
    }

    /// Durably records the interruption of the publishers that were killed since the node's start,
    /// and removes the markers of confirmed publications.
    pub(super) fn record_outcomes(&self) -> Result<(), HolderError> {
        for path in list_incoming(&self.directory)? {
            let Some((id, content)) = read_marker(&path).context("read", &path)? else {
                continue;
            };
            match self.get_state(id, content.as_deref()) {
                PublicationState::Interrupted if content != Some(vec![INTERRUPTED]) => {
                    write_atomically(&path, &[INTERRUPTED]).context("write", &path)?;
                }
                PublicationState::Confirmed => fs::remove_file(&path).context("remove", &path)?,
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn read_publication_state(
        &self,
        id: PublicationId,
    ) -> Result<PublicationState, HolderError> {
        let state = self.read_state(&get_marker_path(&self.directory, id))?;
        Ok(state.map_or(PublicationState::Confirmed, |(_, state)| state))
    }

    /// Fails if the publisher of `id` has ended without a confirmation.
    pub(super) fn check_not_failed(&self, id: PublicationId) -> Result<(), HolderError> {
        match self.read_publication_state(id)? {
            state if state.has_failed() => Err(HolderError::Invalid(format!(
                "the publisher of publication {id} has ended"
            ))),
            _ => Ok(()),
        }
    }

    fn read_state(
        &self,
        path: &Path,
    ) -> Result<Option<(PublicationId, PublicationState)>, HolderError> {
        let marker = read_marker(path).context("read", path)?;
        Ok(marker.map(|(id, content)| (id, self.get_state(id, content.as_deref()))))
    }

    fn get_state(&self, id: PublicationId, content: Option<&[u8]>) -> PublicationState {
        match content {
            None => PublicationState::Running,
            Some([WITHDRAWN]) => PublicationState::Withdrawn,
            Some([INTERRUPTED]) => PublicationState::Interrupted,
            Some(_) if !self.inherited.contains(&id) => PublicationState::Interrupted,
            Some([CONFIRMED]) => PublicationState::Confirmed,
            Some(_) => PublicationState::Undecided,
        }
    }
}

fn list_incoming(directory: &NodeDirectory) -> Result<Vec<PathBuf>, HolderError> {
    let directory = directory.get_incoming_directory();
    let paths = fs::read_dir(&directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(paths.context("list", &directory)?)
}

/// Returns the publication of the marker at `path`, and its content unless it is locked.
fn read_marker(path: &Path) -> io::Result<Option<(PublicationId, Option<Vec<u8>>)>> {
    let Some(id) = parse_marker_path(path) else {
        return Ok(None);
    };
    let Some(mut file) = ignore_not_found(File::open(path))? else {
        return Ok(None);
    };
    let mut content = None;
    if try_lock_file(&file, LockMode::Shared)? {
        // A successful publisher removes its marker before it releases the lock.
        if !fs::exists(path)? {
            return Ok(None);
        }
        file.read_to_end(content.insert(Vec::new()))?;
    }
    Ok(Some((id, content)))
}

/// Removes the marker of a failed publication, and first the index that a late task would adopt.
pub(super) fn remove_marker(
    directory: &NodeDirectory,
    id: PublicationId,
) -> Result<(), HolderError> {
    for path in [
        directory.get_incoming_path(id),
        get_marker_path(directory, id),
    ] {
        ignore_not_found(fs::remove_file(&path)).context("remove", &path)?;
    }
    Ok(())
}

fn get_marker_path(directory: &NodeDirectory, id: PublicationId) -> PathBuf {
    directory
        .get_incoming_path(id)
        .with_extension(MARKER_EXTENSION)
}
