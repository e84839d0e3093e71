//! Makes received blocks durable, and turns the payload into the output.

use std::fs::{self, File};
use std::path::Path;

use super::error::StoreError;
use super::existing_output::Comparison;
use super::payload::Payload;
use super::state::{OutputLock, get_metadata, is_request_on_disk, remove_path};
use super::write_hints::PageScope;
use super::{Durability, WorkerStore};
use crate::files::{get_parent_directory, sync_directory, sync_file, write_file};
use crate::io_error::IoContext;

impl WorkerStore {
    /// Makes the request and its ID durable. It must precede the report of an acknowledgement.
    pub fn sync_request(&self) -> Result<(), StoreError> {
        let mut durability = self.durability.lock();
        let mut output = self.output.iter();
        output.try_for_each(|output| output.sync_request(&mut durability))
    }

    /// Makes every block written so far durable, and returns the number of durable requested bytes.
    pub fn sync(&self) -> Result<u64, StoreError> {
        let mut durability = self.durability.lock();
        self.check_active()?;
        let (generation, held_bytes) = {
            let index = self.index.lock();
            (index.generation(), index.held_bytes())
        };
        if let Some(output) = &self.output
            && !durability.is_finished
            && durability.generation != generation
        {
            self.sync_files(output, &mut durability)?;
            durability.generation = generation;
            if output.is_uncached {
                self.payload.release_pages(PageScope::NewlySynced);
            }
        }
        Ok(held_bytes)
    }

    /// Makes the complete output appear atomically and durably. The store keeps relaying.
    pub fn finish(&self) -> Result<(), StoreError> {
        let mut durability = self.durability.lock();
        if durability.is_finished {
            return Ok(());
        }
        self.check_active()?;
        self.check_complete()?;
        if let Some(output) = &self.output {
            if let Payload::Tree(tree) = &self.payload {
                tree.create_empty_files()?;
            }
            self.sync_files(output, &mut durability)?;
            if output.has_displaced_writer {
                self.payload.evict_cached_pages(&output.paths)?;
            }
            let links = self.read_link_fingerprint()?;
            match &self.update {
                Some(update) => self.check_update(update)?,
                None => self.check_replacement(output)?,
            }
            if output.is_uncached {
                self.payload.release_pages(PageScope::All);
            }
            match self.update {
                Some(_) => output.exchange_output(|| self.check_links(links))?,
                None => output.install_output(&output.paths.payload, None)?,
            }
            self.complete_output(output)?;
        }
        durability.is_finished = true;
        Ok(())
    }

    /// Checks the complete payload, and that it may replace an existing output.
    fn check_replacement(&self, output: &OutputLock) -> Result<(), StoreError> {
        self.check_payload(|| {
            if !output.overwrite && matches!(self.compare_output()?, Some(Comparison::Different)) {
                let path = output.paths.output.clone();
                return Err(StoreError::OutputExists { path });
            }
            Ok(())
        })
    }

    /// Waits for running writes, refuses later ones, and releases the lock, however long other
    /// references to the store live. It does not fsync.
    pub fn close(&self) {
        let Some(output) = &self.output else {
            return;
        };
        let mut is_closed = self.write_gate.write();
        *is_closed = true;
        let _durability = self.durability.lock();
        self.journal.close();
        output.release();
        *output.registration.lock() = None;
    }

    /// Writes the file `name` of the state directory without an fsync, unless the store is closed.
    pub fn write_state_file(&self, name: &str, content: &[u8]) -> Result<(), StoreError> {
        let path = self.get_output()?.paths.directory.join(name);
        let _gate = self.lock_for_writing()?;
        Ok(write_file(&path, content).context("write", &path)?)
    }

    /// Returns whether the complete output exists. Waits for a running `sync`.
    pub fn is_finished(&self) -> bool {
        self.durability.lock().is_finished
    }

    /// Repeats the steps after the rename, which a killed run may have skipped.
    pub(super) fn confirm_finished(mut self) -> Result<Self, StoreError> {
        let output = self.get_output()?;
        output.sync_directories()?;
        output.paths.mark_output_owner(output.get_open_request())?;
        self.complete_output(output)?;
        self.durability.get_mut().is_finished = true;
        Ok(self)
    }

    /// Writes the index, removes what only an incomplete request needs, and releases the lock.
    fn complete_output(&self, output: &OutputLock) -> Result<(), StoreError> {
        if output.has_index {
            self.write_index()?;
        }
        remove_path(&output.paths.directory.join("replaced"))?;
        output.paths.remove_previous_state()?;
        output.remove_partial_state()?;
        output.release();
        Ok(())
    }

    fn sync_files(
        &self,
        output: &OutputLock,
        durability: &mut Durability,
    ) -> Result<(), StoreError> {
        if durability.has_failed {
            let path = output.paths.directory.clone();
            return Err(StoreError::SyncFailed { path });
        }
        output.check_token()?;
        let flushed_offset = self.journal.flush()?;
        output.sync_request(durability)?;
        let result = self.payload.sync();
        result
            .and_then(|()| self.journal.sync(flushed_offset))
            .inspect_err(|_| {
                durability.has_failed = true;
                self.journal.discard_unsynced();
                output.paths.mark_damaged();
            })?;
        // The verification holds its lock during disk I/O.
        let is_fully_read = self
            .unverified
            .try_lock()
            .is_some_and(|unverified| unverified.is_fully_read());
        if is_fully_read && !std::mem::replace(&mut durability.is_damage_marker_removed, true) {
            remove_path(&output.paths.get_damage_marker_path())?;
        }
        Ok(())
    }
}

impl OutputLock {
    /// Fsyncs the request file and the entries of all state files, once.
    fn sync_request(&self, durability: &mut Durability) -> Result<(), StoreError> {
        if !durability.is_request_synced {
            let path = &self.paths.request;
            File::open(path)
                .and_then(|file| sync_file(&file))
                .context("fsync", path)?;
            // This descriptor is newer than the write, and so may have missed its failure.
            if !is_request_on_disk(&self.paths)? {
                let path = self.paths.directory.clone();
                return Err(StoreError::SyncFailed { path });
            }
            self.sync_directories()?;
            durability.is_request_synced = true;
        }
        Ok(())
    }

    pub(super) fn sync_directories(&self) -> Result<(), StoreError> {
        Ok([
            &self.paths.directory,
            get_parent_directory(&self.paths.output),
        ]
        .into_iter()
        .try_for_each(|directory| sync_directory(directory).context("fsync", directory))?)
    }

    /// Durably renames `source` to the output, and `index` to its index. The caller has checked that
    /// the content of an existing output may be replaced.
    pub(super) fn install_output(
        &self,
        source: &Path,
        index: Option<&Path>,
    ) -> Result<(), StoreError> {
        self.rename_to_output(source, index, None)?;
        self.paths.remove_previous_state()?;
        remove_path(&self.paths.directory.join("replaced"))
    }

    /// Does the renames of [`Self::install_output`]. With a `backup_path`, an existing output moves there.
    ///
    /// Only its index reveals that a packed output is partial, so the index changes only while there
    /// is no output.
    pub(super) fn rename_to_output(
        &self,
        source: &Path,
        index: Option<&Path>,
        backup_path: Option<&Path>,
    ) -> Result<(), StoreError> {
        let output = &self.paths.output;
        let replaced_path = self.paths.directory.join("replaced");
        self.check_token()?;
        self.check_output_type(&self.get_open_request().form)?;
        self.paths.check_output_deletable()?;
        let existing = get_metadata(output)?;
        let changes_index = index.is_some() || self.has_output_index()?;
        // A cancellation between the renames would leave no output.
        self.paths.cancellation.check_active()?;
        if existing.is_some() {
            self.paths.remove_output_owner()?;
        }
        // Only a file can replace another one in a single rename.
        let needs_move = backup_path.is_some() || changes_index || source.is_dir();
        if existing.is_some_and(|metadata| needs_move || metadata.is_dir()) {
            remove_path(&replaced_path)?;
            fs::rename(output, backup_path.unwrap_or(&replaced_path)).context("replace", output)?;
            self.sync_directories()?;
        }
        if changes_index {
            self.replace_index(index)?;
        }
        fs::rename(source, output).context("create", output)?;
        self.sync_directories()?;
        self.check_token()?;
        self.paths.mark_output_owner(self.get_open_request())
    }
}
