//! Detects a second writer where a lock excludes only one host, as on Lustre with `localflock`.
//!
//! Each run that changes the payload first puts a random token into the file `writer`. The latest
//! run wins: an earlier one fails at its next sync, and never completes the output.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;

use super::error::StoreError;
use super::state::{OutputLock, StoredRequest, remove_path};
use crate::files::{append_suffix, ignore_not_found, replace_file, write_file};
use crate::holder::progress::record_progress;
use crate::io_error::IoContext;

const COPY_STEP_BYTES: u64 = 1 << 20;

impl OutputLock {
    fn get_token_path(&self) -> PathBuf {
        self.paths.directory.join("writer")
    }

    /// Makes this run the writer, unless it is already.
    pub(super) fn write_token(&mut self) -> Result<(), StoreError> {
        if self.token.is_some() {
            return Ok(());
        }
        let path = self.get_token_path();
        write_file(&path, self.token.insert(rand::random())).context("write", &path)?;
        // Another host may have started since the lock was acquired.
        let get_id = |request: &StoredRequest| request.id;
        if self.load_request()?.as_ref().map(get_id) != self.get_request().map(get_id) {
            let path = self.paths.output.clone();
            return Err(StoreError::Locked { path });
        }
        Ok(())
    }

    /// Stops an earlier writer, which needs no disk space. Returns whether one was killed, or is
    /// still running on another host.
    pub(super) fn remove_earlier_token(&self) -> Result<bool, StoreError> {
        let path = self.get_token_path();
        Ok(ignore_not_found(fs::remove_file(&path))
            .context("remove", &path)?
            .is_some())
    }

    /// Replaces the journal by a copy, so that the last records of an earlier writer cannot
    /// overwrite those of this run. A failure leaves the journal as it is.
    pub(super) fn replace_journal(&self) {
        let path = &self.paths.journal;
        let copy = |target: &mut File| {
            let source = File::open(path)?;
            while io::copy(&mut (&source).take(COPY_STEP_BYTES), target)? > 0 {
                record_progress();
            }
            Ok(())
        };
        if replace_file(path, copy).is_err() {
            let _ = fs::remove_file(append_suffix(path, ".tmp"));
        }
    }

    /// Fails unless this run is still the writer.
    pub(super) fn check_token(&self) -> Result<(), StoreError> {
        let path = self.get_token_path();
        match ignore_not_found(fs::read(&path)).context("read", &path)? {
            Some(actual) if self.token.is_some_and(|expected| actual == expected) => Ok(()),
            Some(_) => Err(StoreError::Locked {
                path: self.paths.output.clone(),
            }),
            None => Err(StoreError::StateChanged {
                path: self.paths.directory.clone(),
            }),
        }
    }

    pub(super) fn remove_token(&self) {
        if self.token.is_some() && self.check_token().is_ok() {
            // A token that stays behind is like that of a killed run.
            let _ = remove_path(&self.get_token_path());
        }
    }
}
