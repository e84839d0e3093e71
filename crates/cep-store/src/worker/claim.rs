//! Decides whether `OUTPUT.cep/` is a state directory, in which a transfer may change any file.
//!
//! A transfer claims only a directory that is new or empty, and creates the marker `cep-state` before
//! any file but the lock. The state of an earlier release has no such marker, but other evidence.

use std::fs::{self, DirEntry, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::error::StoreError;
use super::markers::{ends_with_hash, is_marker};
use super::state::{LOCK_NAME, StatePaths, get_metadata};
use crate::files::ignore_not_found;
use crate::io_error::IoContext;
use crate::ownership::{is_empty_file, starts_with_record};

const CLAIM_NAME: &str = "cep-state";
const RECORD_FILE_NAMES: [&str; 5] = [
    "request",
    "journal",
    "holders",
    "request.previous",
    "journal.previous",
];

impl StatePaths {
    /// Fails if a transfer could change a user's file in the directory, or through a link in it.
    /// Returns whether the directory has the state of an earlier run.
    pub(super) fn check_ownership(&self) -> Result<bool, StoreError> {
        let directory = &self.directory;
        let refuse = |path, reason| {
            let directory = directory.clone();
            Err(StoreError::ForeignState {
                directory,
                path,
                reason,
            })
        };
        // The previous owner may remove the directory at any time.
        if !directory.is_dir()
            && get_metadata(directory)?.is_some_and(|metadata| !metadata.is_dir())
        {
            return refuse(directory.clone(), "is not a directory");
        }
        let mut entries = Vec::new();
        for entry in ignore_not_found(fs::read_dir(directory))
            .context("list", directory)?
            .into_iter()
            .flatten()
        {
            entries.push(entry.context("list", directory)?);
        }
        entries.retain(|entry| !is_ignored(entry));
        let is_link = |entry: &&DirEntry| entry.file_type().is_ok_and(|kind| kind.is_symlink());
        if let Some(entry) = entries.iter().find(is_link) {
            return refuse(entry.path(), "is a symbolic link");
        }
        let is_unused_lock = |entry: &DirEntry| {
            entry.file_name() == LOCK_NAME
                && !entry
                    .metadata()
                    .is_ok_and(|metadata| !metadata.is_file() || metadata.len() > 0)
        };
        // A purge of old files leaves the directories of a tree's payload.
        let is_purged =
            |entry: &DirEntry| entry.path() == self.payload && has_no_file(&self.payload);
        let is_used = |entry: &&DirEntry| !is_unused_lock(entry) && !is_purged(entry);
        let Some(entry) = entries.iter().find(is_used) else {
            return Ok(false);
        };
        // A listing may miss the marker of a run that has started meanwhile.
        let has_evidence = is_empty_file(&self.get_claim_path())
            || entries.iter().any(|entry| is_marker(&entry.path()))
            || RECORD_FILE_NAMES
                .iter()
                .any(|name| starts_with_record(&directory.join(name)));
        if has_evidence {
            return Ok(true);
        }
        match get_metadata(&entry.path())? {
            Some(_) => refuse(entry.path(), "is not known to be a file of cep"),
            // A run has just removed its unused directory.
            None => self.check_ownership(),
        }
    }

    /// Creates the marker in the locked directory. An earlier state can resume without one, as it
    /// must on a full disk.
    pub(super) fn claim_directory(&self, has_state: bool) -> Result<(), StoreError> {
        let path = self.get_claim_path();
        match File::create_new(&path) {
            Err(error) if has_state || error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => Ok(result.map(drop).context("create", &path)?),
        }
    }

    /// Removes the locked directory if it has only the lock and the marker.
    pub(super) fn remove_unused_directory(&self) {
        let is_unused = fs::read_dir(&self.directory).is_ok_and(|mut entries| {
            entries.all(|entry| {
                entry.is_ok_and(|entry| {
                    [LOCK_NAME, CLAIM_NAME]
                        .map(Some)
                        .contains(&entry.file_name().to_str())
                })
            })
        });
        if is_unused {
            // An empty state directory that stays behind is harmless.
            let _ = fs::remove_file(self.get_claim_path());
            let _ = fs::remove_file(self.directory.join(LOCK_NAME));
            let _ = fs::remove_dir(&self.directory);
        }
    }

    fn get_claim_path(&self) -> PathBuf {
        self.directory.join(CLAIM_NAME)
    }
}

/// Returns whether `path` is a directory that contains only directories, at any depth.
fn has_no_file(path: &Path) -> bool {
    let mut entries = WalkDir::new(path).into_iter();
    entries.all(|entry| entry.is_ok_and(|entry| entry.file_type().is_dir()))
}

/// Returns whether `entry` is hidden, like the remains of a deleted file on NFS, or is a plan that
/// the Python package has stored before its transfer. No transfer changes either.
fn is_ignored(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    let name = name.to_string_lossy();
    name.starts_with('.')
        || name.starts_with("dataset-") && name.strip_suffix(".json").is_some_and(ends_with_hash)
}
