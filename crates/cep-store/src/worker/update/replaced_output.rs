//! Deletes the output that an update has replaced, except what the user has added to it or changed.
//!
//! No check before the exchange can exclude a change that follows it. So a file is deleted only after
//! the exchange has shown it to be cep's, and a directory only if it is empty. The rest is moved to
//! `OUTPUT.kept-N`. The state of the earlier request outlasts this, so a rerun repeats it after a crash.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use cep_layout::{FileId, FileRecord, RangeSet};
use parking_lot::Mutex;

use crate::files::{get_parent_directory, sync_directory};
use crate::holder::progress::run_steps_in_parallel;
use crate::io_error::IoContext;
use crate::worker::WorkerStore;
use crate::worker::deletion::check_no_mount_point;
use crate::worker::error::StoreError;
use crate::worker::payload::Payload;
use crate::worker::state::{MAX_NAME_BYTES, OutputForm, StatePaths, get_metadata};

impl StatePaths {
    /// Removes the replaced output at `path` from the state directory, if it exists.
    pub(super) fn remove_replaced_output(&self, path: &Path) -> Result<(), StoreError> {
        let reason = match self.remove_unmodified_files(path) {
            Ok(()) => {
                "it has files that were created or modified during the update, or were unreadable"
                    .to_owned()
            }
            Err(error @ StoreError::Cancelled) => return Err(error),
            Err(error) => error.to_string(),
        };
        if get_metadata(path)?.is_none() {
            return Ok(());
        }
        let kept_path = self.find_kept_path()?;
        fs::rename(path, &kept_path).context("create", &kept_path)?;
        let parent = get_parent_directory(&kept_path);
        sync_directory(parent).context("fsync", parent)?;
        tracing::warn!("kept the rest of the earlier output as {kept_path:?}: {reason}");
        Ok(())
    }

    fn remove_unmodified_files(&self, path: &Path) -> Result<(), StoreError> {
        let Some(metadata) = get_metadata(path)? else {
            return Ok(());
        };
        let previous_paths = self.get_previous_paths();
        let Some(request) = self.load_previous_request()? else {
            let path = previous_paths.request;
            return Err(StoreError::NoState { path });
        };
        let has_expected_type = match request.form {
            OutputForm::Packed => metadata.is_file(),
            OutputForm::Tree { .. } => metadata.is_dir(),
        };
        if !has_expected_type {
            return Ok(());
        }
        check_no_mount_point(path)?;
        let payload = Payload::open_for_reading(path, &request)?;
        let store = WorkerStore::open_read_only(&previous_paths, &request, payload)?;
        store.adopt_records(|_| true)?;
        if store.check_complete().is_err() {
            let path = previous_paths.journal;
            return Err(StoreError::NoState { path });
        }
        let find_modified = |files: &[&FileRecord]| self.find_modified_files(&store, files);
        if let Payload::Tree(tree) = &store.payload {
            // A file that the new output shares keeps its content there.
            let output = Payload::open_for_reading(&self.output, &request);
            let successor = match &output {
                Ok(Payload::Tree(successor)) => Some(successor),
                _ => None,
            };
            return tree.remove_unmodified_files(successor, find_modified);
        }
        let fingerprint = store.payload.read_fingerprint()?;
        if fingerprint.is_some()
            && find_modified(&Vec::from_iter(request.layout.files()))?.is_empty()
            && store.payload.read_fingerprint()? == fingerprint
        {
            fs::remove_file(path).context("remove", path)?;
        }
        Ok(())
    }

    /// Returns those of `files` that have a wrong or unreadable byte in the payload of `store`.
    fn find_modified_files(
        &self,
        store: &WorkerStore,
        files: &[&FileRecord],
    ) -> Result<HashSet<FileId>, StoreError> {
        let (mut blocks, leaves) = (Vec::new(), RangeSet::from(0..u64::MAX));
        for segment in files.iter().flat_map(|it| store.get_file_segments(it.id)) {
            let entries = store.index.lock().find_entries(segment.id, &leaves);
            blocks.extend(entries.into_iter().map(|entry| (segment, entry)));
        }
        let modified_files = Mutex::new(HashSet::new());
        run_steps_in_parallel(&blocks, |(segment, entry)| {
            if store.hash_entry(&store.payload, segment, entry).is_some() {
                modified_files.lock().insert(segment.file);
            }
            self.cancellation.check_active()
        })?;
        Ok(modified_files.into_inner())
    }

    /// Returns the first `OUTPUT.kept-N` that does not exist. A long name of the output is truncated.
    fn find_kept_path(&self) -> Result<PathBuf, StoreError> {
        let mut number = 1_u64;
        loop {
            let suffix = format!(".kept-{number}");
            let name = self.output.file_name().unwrap_or_default();
            let mut name = name.to_owned().into_vec();
            name.truncate(MAX_NAME_BYTES - suffix.len());
            name.extend(suffix.bytes());
            let path = self.output.with_file_name(OsString::from_vec(name));
            if get_metadata(&path)?.is_none() {
                return Ok(path);
            }
            number += 1;
        }
    }
}
