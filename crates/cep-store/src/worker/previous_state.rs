//! The state of an output that `overwrite` has yet to replace.
//!
//! `request.previous` exists while the output is older than the stored request. It and
//! `journal.previous` are the files of that output's own request, if it had one.

use std::fs;
use std::path::{Path, PathBuf};

use super::error::StoreError;
use super::state::{StatePaths, StoredRequest, get_metadata, remove_path};
use crate::files::{append_suffix, ignore_not_found, write_file};
use crate::io_error::IoContext;

impl StatePaths {
    pub fn get_previous_paths(&self) -> Self {
        Self {
            request: append_suffix(&self.request, ".previous"),
            journal: append_suffix(&self.journal, ".previous"),
            ..self.clone()
        }
    }

    /// Returns whether the output is older than the stored request.
    pub fn has_previous_state(&self) -> Result<bool, StoreError> {
        Ok(get_metadata(&self.get_previous_paths().request)?.is_some())
    }

    pub fn load_previous_request(&self) -> Result<Option<StoredRequest>, StoreError> {
        match StoredRequest::load(&self.get_previous_paths().request) {
            Err(StoreError::FormatVersion { .. }) => Ok(None),
            result => result,
        }
    }

    /// Records that the output belongs to no known request.
    pub fn mark_unknown_output(&self) -> Result<(), StoreError> {
        let path = self.get_previous_paths().request;
        if !self.has_previous_state()? {
            write_file(&path, &[]).context("write", &path)?;
        }
        Ok(())
    }

    /// Discards the stored request with its data, but keeps what verifies the output.
    pub fn discard_request(&self) -> Result<(), StoreError> {
        let previous = self.get_previous_paths();
        let has_output = get_metadata(&self.output)?.is_some();
        if !has_output {
            self.remove_previous_state()?;
        }
        if has_output && !self.has_previous_state()? && get_metadata(&previous.journal)?.is_none() {
            rename_if_present(&self.journal, &previous.journal)?;
            rename_if_present(&self.request, &previous.request)?;
        }
        self.remove_request()
    }

    /// Discards the stored request with its data, and makes the previous one current again.
    pub fn restore_previous_state(&self) -> Result<(), StoreError> {
        let previous = self.get_previous_paths();
        self.remove_request()?;
        rename_if_present(&previous.request, &self.request)?;
        rename_if_present(&previous.journal, &self.journal)
    }

    fn remove_request(&self) -> Result<(), StoreError> {
        // Unlinking, unlike truncating, does not disturb a finished run that still relays.
        remove_path(&self.journal)?;
        remove_path(&self.request)?;
        remove_path(&self.payload)
    }

    /// Returns the journal of the stored request. It is `journal.previous` if a run was killed
    /// between the renames of both files.
    pub fn find_journal(&self) -> Result<PathBuf, StoreError> {
        if let Some(path) = self.find_converted_journal()? {
            return Ok(path);
        }
        let previous_path = self.get_previous_paths().journal;
        let is_renamed = get_metadata(&previous_path)?.is_some()
            && get_metadata(&self.journal)?.is_none()
            && !self.has_previous_state()?;
        Ok(if is_renamed {
            previous_path
        } else {
            self.journal.clone()
        })
    }

    /// Gives the result of [`Self::find_journal`] its usual name.
    pub fn restore_journal(&self) -> Result<(), StoreError> {
        match self.find_journal()? {
            path if path == self.journal => Ok(()),
            path => rename_if_present(&path, &self.journal),
        }
    }

    pub fn remove_previous_state(&self) -> Result<(), StoreError> {
        let previous = self.get_previous_paths();
        let has_previous_state = self.has_previous_state()?;
        remove_path(&previous.request)?;
        remove_path(&previous.journal)?;
        // If it returned after a power loss, an edited output would be taken for the earlier one.
        match has_previous_state {
            true => self.sync_directory(),
            false => Ok(()),
        }
    }
}

pub(super) fn rename_if_present(source: &Path, target: &Path) -> Result<(), StoreError> {
    ignore_not_found(fs::rename(source, target)).context("rename", source)?;
    Ok(())
}
