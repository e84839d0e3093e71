//! The state of an output that `overwrite` has yet to replace.
//!
//! `request.previous` exists while the output is older than the stored request. It and
//! `journal.previous` are the files of that output's own request, if it had one.

use std::fs;
use std::path::Path;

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
        let has_payload = get_metadata(&self.payload)?.is_some();
        if get_metadata(&self.output)?.is_none() {
            self.remove_previous_state()?;
        } else if !has_payload || !self.has_previous_state()? {
            rename_if_present(&self.journal, &previous.journal)?;
            rename_if_present(&self.request, &previous.request)?;
        }
        // Unlinking, unlike truncating, does not disturb a finished run that still relays.
        remove_path(&self.journal)?;
        remove_path(&self.request)?;
        remove_path(&self.payload)
    }

    /// Discards the stored request with its data, and makes the previous one current again.
    pub fn restore_previous_state(&self) -> Result<(), StoreError> {
        let previous = self.get_previous_paths();
        remove_path(&self.payload)?;
        rename_if_present(&previous.journal, &self.journal)?;
        rename_if_present(&previous.request, &self.request)
    }

    pub fn remove_previous_state(&self) -> Result<(), StoreError> {
        let previous = self.get_previous_paths();
        remove_path(&previous.request)?;
        remove_path(&previous.journal)
    }
}

fn rename_if_present(source: &Path, target: &Path) -> Result<(), StoreError> {
    ignore_not_found(fs::rename(source, target)).context("rename", source)?;
    Ok(())
}
