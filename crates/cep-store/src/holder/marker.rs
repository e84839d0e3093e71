//! The outcome of a run of `cep publish`, as a file that the publisher shares with its node.
//!
//! The log may record a publication after its publisher has stopped waiting, so the log cannot decide
//! whether it is sealed. A publisher therefore records its failure in its marker before it exits. It
//! locks the marker while it runs, so the content of an unlocked marker is final.
//!
//! A killed publisher records nothing, so the node does that for it. The exception is a marker that the
//! node finds at its start: an old copy of the directory has the same one for a publisher that has
//! succeeded since, so it counts as confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cep_messages::publication::{PublicationId, PublicationState};
use parking_lot::Mutex;

use super::directory::NodeDirectory;
use super::error::HolderError;
use crate::file_lock::{LockMode, lock_file, try_lock_file};
use crate::files::{append_suffix, ignore_not_found, sync_file, write_atomically};
use crate::io_error::IoContext;

const MARKER_EXTENSION: &str = "marker";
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
        })
    }

    /// Allows a seal to include the publication.
    pub fn confirm(mut self) {
        self.failure = None;
    }

    /// Durably records that the publisher reports an error.
    pub fn withdraw(mut self) {
        self.failure = Some(WITHDRAWN);
    }
}

impl Drop for PublicationMarker {
    fn drop(&mut self) {
        let Some(failure) = self.failure else {
            // Either call suffices.
            let _ = self.file.write_all_at(&[CONFIRMED], 0);
            let _ = fs::remove_file(&self.path);
            return;
        };
        let result = self.file.write_all_at(&[failure], 0);
        if let Err(error) = result
            .and_then(|()| sync_file(&self.file))
            .context("write", &self.path)
        {
            tracing::warn!("a seal may include the failed publication: {error}");
        }
    }
}

/// Returns the states of the publications in `directory` that are not confirmed.
pub(super) fn list_unconfirmed(
    directory: &NodeDirectory,
) -> Result<BTreeMap<PublicationId, PublicationState>, HolderError> {
    let mut states = BTreeMap::new();
    for path in list_incoming(directory)? {
        states.extend(read_unconfirmed(&path).context("read", &path)?);
    }
    Ok(states)
}

/// Like [`list_unconfirmed`], but first gives the publishers of `recorded` a moment to finish.
pub(super) fn wait_for_outcomes(
    directory: &NodeDirectory,
    recorded: &BTreeSet<PublicationId>,
) -> Result<BTreeMap<PublicationId, PublicationState>, HolderError> {
    let deadline = Instant::now() + OUTCOME_TIMEOUT;
    loop {
        let states = list_unconfirmed(directory)?;
        let is_decided = states
            .iter()
            .all(|(id, state)| state.has_failed() || !recorded.contains(id));
        if is_decided || Instant::now() >= deadline {
            return Ok(states);
        }
        std::thread::sleep(OUTCOME_POLL_INTERVAL);
    }
}

/// Returns the publication and its state, if `path` is the marker of an unconfirmed one.
pub(super) fn read_unconfirmed(
    path: &Path,
) -> io::Result<Option<(PublicationId, PublicationState)>> {
    let Some((id, content)) = read_marker(path)? else {
        return Ok(None);
    };
    let state = match content.as_deref() {
        None => PublicationState::Running,
        Some([STARTED | INTERRUPTED]) => PublicationState::Interrupted,
        Some([WITHDRAWN]) => PublicationState::Withdrawn,
        Some(_) => return Ok(None),
    };
    Ok(Some((id, state)))
}

/// The files that a node has found in `incoming` at its start, and has yet to examine.
pub(super) struct InheritedMarkers(Mutex<Vec<PathBuf>>);

impl InheritedMarkers {
    pub(super) fn list(directory: &NodeDirectory) -> Result<Self, HolderError> {
        Ok(Self(Mutex::new(list_incoming(directory)?)))
    }

    /// Confirms the publications whose publishers have ended without an outcome. Until this has
    /// succeeded, such a marker does not show that its publisher was killed.
    pub(super) fn confirm_undecided(&self) -> Result<(), HolderError> {
        let mut paths = self.0.lock();
        while let Some(path) = paths.last() {
            if is_undecided(path)? {
                fs::remove_file(path).context("remove", path)?;
            }
            paths.pop();
        }
        Ok(())
    }
}

/// Durably records the interruption of the publishers that were killed since the node's start.
pub(super) fn interrupt_undecided(directory: &NodeDirectory) -> Result<(), HolderError> {
    for path in list_incoming(directory)? {
        if is_undecided(&path)? {
            write_atomically(&path, &[INTERRUPTED]).context("write", &path)?;
        }
    }
    Ok(())
}

fn is_undecided(path: &Path) -> Result<bool, HolderError> {
    let marker = read_marker(path).context("read", path)?;
    Ok(marker.is_some_and(|(_, content)| content == Some(vec![STARTED])))
}

fn list_incoming(directory: &NodeDirectory) -> Result<Vec<PathBuf>, HolderError> {
    let directory = directory.get_incoming_directory();
    let paths = fs::read_dir(&directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(paths.context("list", &directory)?)
}

/// Returns the publication of the marker at `path`, and its content unless it is locked.
fn read_marker(path: &Path) -> io::Result<Option<(PublicationId, Option<Vec<u8>>)>> {
    let stem = path
        .file_stem()
        .filter(|_| path.extension().unwrap_or_default() == MARKER_EXTENSION);
    let Some(id) = stem.and_then(|stem| u64::from_str_radix(stem.to_str()?, 16).ok()) else {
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
    Ok(Some((PublicationId(id), content)))
}

/// Fails if the publisher of `id` has recorded a failure.
pub(super) fn check_not_failed(
    directory: &NodeDirectory,
    id: PublicationId,
) -> Result<(), HolderError> {
    let path = get_marker_path(directory, id);
    match read_unconfirmed(&path).context("read", &path)? {
        Some((_, state)) if state.has_failed() => Err(HolderError::Invalid(format!(
            "the publisher of publication {id} has ended"
        ))),
        _ => Ok(()),
    }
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
