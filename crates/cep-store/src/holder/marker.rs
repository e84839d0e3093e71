//! The outcome of a run of `cep publish`, as a file that the publisher shares with its node.
//!
//! The log may record a publication after its publisher has stopped waiting, so the log cannot decide
//! whether it is sealed. The publisher decides, by confirming its marker after the acknowledgement.
//! It locks the marker while it runs, so the content of an unlocked marker is final.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cep_messages::publication::{PublicationId, PublicationState};

use super::directory::NodeDirectory;
use super::error::HolderError;
use crate::file_lock::{LockMode, lock_file, try_lock_file};
use crate::files::{append_suffix, ignore_not_found, sync_file};
use crate::io_error::IoContext;

const MARKER_EXTENSION: &str = "marker";
/// A seal starts over if a publisher takes longer than this from its acknowledgement to its outcome.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(200);
const OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The contents of a marker.
const STARTED: u8 = b's';
const CONFIRMED: u8 = b'c';
const WITHDRAWN: u8 = b'w';

/// The publisher's side of a marker. Dropping it leaves the publication interrupted.
pub struct PublicationMarker {
    file: File,
    path: PathBuf,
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
        Ok(Self { file, path })
    }

    /// Durably allows a seal to include the publication, or withdraws it if that fails.
    pub fn confirm(self) -> Result<(), HolderError> {
        let result = self.write_outcome(CONFIRMED);
        match result {
            // The node removes a confirmed marker that remains.
            Ok(()) => drop(fs::remove_file(&self.path)),
            Err(_) => self.withdraw(),
        }
        result
    }

    /// Records that the publisher has reported its failure. If that fails, it counts as interrupted.
    pub fn withdraw(self) {
        let _ = self.write_outcome(WITHDRAWN);
    }

    fn write_outcome(&self, outcome: u8) -> Result<(), HolderError> {
        let result = self.file.write_all_at(&[outcome], 0);
        Ok(result
            .and_then(|()| sync_file(&self.file))
            .context("write", &self.path)?)
    }
}

/// Returns the states of the publications in `directory` that are not confirmed.
pub(super) fn list_unconfirmed(
    directory: &NodeDirectory,
) -> Result<BTreeMap<PublicationId, PublicationState>, HolderError> {
    let directory = directory.get_incoming_directory();
    let mut states = BTreeMap::new();
    for entry in fs::read_dir(&directory).context("list", &directory)? {
        let path = entry.context("list", &directory)?.path();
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
    let stem = path
        .file_stem()
        .filter(|_| path.extension().unwrap_or_default() == MARKER_EXTENSION);
    let Some(id) = stem.and_then(|stem| u64::from_str_radix(stem.to_str()?, 16).ok()) else {
        return Ok(None);
    };
    let Some(mut file) = ignore_not_found(File::open(path))? else {
        return Ok(None);
    };
    if !try_lock_file(&file, LockMode::Shared)? {
        return Ok(Some((PublicationId(id), PublicationState::Running)));
    }
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    let state = match content[..] {
        [CONFIRMED] => return Ok(None),
        [WITHDRAWN] => PublicationState::Withdrawn,
        _ => PublicationState::Interrupted,
    };
    Ok(Some((PublicationId(id), state)))
}

/// Fails if the publisher of `id` has ended without confirming it.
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
