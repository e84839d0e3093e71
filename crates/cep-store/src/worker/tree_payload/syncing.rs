//! Makes the written files of a tree durable, and learns of every failed writeback.
//!
//! Linux reports a failed writeback to each descriptor that was open at the time. A later descriptor
//! misses it if another program has been told, or if the inode has left the cache. So each write is
//! covered by a descriptor that is older: one of its file, or that of the root, through `syncfs`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use cep_layout::FileId;
use parking_lot::RwLockReadGuard;
use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};

use super::sync_state::UnsyncedFiles;
use super::{TreePayload, list_directories};
use crate::files::{
    evict_cached_pages, evict_clean_pages, has_reliable_syncfs, ignore_not_found, sync_filesystem,
};
use crate::holder::progress::run_steps_in_parallel;
use crate::io_error::IoContext;
use crate::worker::error::StoreError;
use crate::worker::state::{StatePaths, get_metadata};
use crate::worker::write_hints::PageScope;

/// With more unsynced files than this, one `syncfs` replaces the fsync of each where it can.
const MAX_FSYNC_FILE_COUNT: usize = 64;
/// The bounds of the number of open files at which a writer has to sync, where `syncfs` cannot cover more.
const MIN_DESCRIPTOR_LIMIT: usize = 2;
const MAX_DESCRIPTOR_LIMIT: usize = 4096;

impl TreePayload {
    /// Opens `file` for a write that the next `sync` covers, if it ends before the guard is dropped.
    pub(super) fn start_write(
        &self,
        file: FileId,
    ) -> Result<(File, RwLockReadGuard<'_, ()>), StoreError> {
        let name = self.find_relative_path(file);
        loop {
            let guard = self.sync_state.write_gate.read();
            let target = self.create_file(name);
            let result = target.and_then(|target| Ok((self.track_file(file)?, target)));
            match result.or_else(|error| Err(error).context("write", &self.path.join(name)))? {
                (true, target) => return Ok((target, guard)),
                (false, target) => {
                    // The sync reports a failure.
                    let _ = self.close_file(name, target);
                }
            }
            drop(guard);
            self.sync()?;
        }
    }

    /// Adds the existing `file` to the unsynced ones. Returns false if a sync has to close some
    /// descriptors first.
    fn track_file(&self, file: FileId) -> io::Result<bool> {
        let mut unsynced = self.sync_state.unsynced.lock();
        if unsynced.needs_syncfs || matches!(unsynced.files.get(&file), Some(Some(_))) {
            unsynced.files.entry(file).or_default();
            return Ok(true);
        }
        // A descriptor for writing would count as another writer in the final check.
        let name = self.find_relative_path(file);
        let descriptor = self.open_file(name, OFlags::RDONLY)?;
        // Linux allocates the lowest free descriptor, so this leaves half of them to the process.
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let count = unsynced.descriptor_count;
        let is_full = count >= MAX_DESCRIPTOR_LIMIT
            || count >= MIN_DESCRIPTOR_LIMIT && descriptor.as_raw_fd() as u64 >= limit / 2;
        if (is_full || count == MAX_FSYNC_FILE_COUNT) && has_reliable_syncfs(&self.root) {
            unsynced.needs_syncfs = true;
            unsynced.files.entry(file).or_default();
        } else if !is_full {
            unsynced.files.insert(file, Some(descriptor));
            unsynced.descriptor_count += 1;
            return Ok(true);
        }
        self.close_file(name, descriptor)?;
        Ok(unsynced.needs_syncfs)
    }

    /// Includes `file`, which this run has read from the disk or linked, in the next `sync`.
    pub fn mark_unsynced(&self, file: FileId) {
        let mut unsynced = self.sync_state.unsynced.lock();
        unsynced.files.entry(file).or_default();
    }

    /// Makes the written files and their directory entries durable. Fails if any `close` or `sync` has.
    pub fn sync(&self) -> Result<(), StoreError> {
        let state = &self.sync_state;
        let mut has_failed = state.has_failed.lock();
        if *has_failed {
            let path = self.path.clone();
            return Err(StoreError::SyncFailed { path });
        }
        let unsynced = {
            let _gate = state.write_gate.write();
            std::mem::take(&mut *state.unsynced.lock())
        };
        (self.sync_files(&unsynced)).inspect_err(|_| *has_failed = true)?;
        state.synced_files.lock().extend(unsynced.files.keys());
        for (file, descriptor) in unsynced.files {
            // `close_failure` records an error.
            let _ = descriptor.map(|it| self.close_file(self.find_relative_path(file), it));
        }
        match self.close_failure.write().get() {
            Some((path, errno)) => Ok(Err(*errno).context("write", path)?),
            None => Ok(()),
        }
    }

    fn sync_files(&self, unsynced: &UnsyncedFiles) -> Result<(), StoreError> {
        if (unsynced.needs_syncfs || unsynced.files.len() > MAX_FSYNC_FILE_COUNT)
            && sync_filesystem(&self.root).context("fsync", &self.path)?
        {
            return Ok(());
        }
        let files = (unsynced.files.iter())
            .map(|(&file, descriptor)| (self.find_relative_path(file), descriptor.as_ref()));
        let directories = files.clone().flat_map(|(name, _)| list_directories(name));
        let directories = BTreeSet::from_iter(directories).into_iter();
        let entries = Vec::from_iter(files.chain(directories.map(|name| (name, None))));
        run_steps_in_parallel(&entries, |&(name, descriptor)| {
            let result =
                descriptor.map_or_else(|| self.use_file(name, File::sync_all), File::sync_all);
            result.context("fsync", &self.path.join(name))
        })?;
        Ok(self.root.sync_all().context("fsync", &self.path)?)
    }

    /// Makes later reads return what the disk has, and consumes the errors of earlier writes, so that
    /// they fail no sync of this run. Marks the state at `paths` as damaged if there is one.
    pub fn evict_cached_pages(&self, paths: &StatePaths) -> Result<(), StoreError> {
        let files = self.layout.files();
        // After a failure, only the fsync of each file consumes the error of that file.
        let is_synced = files.len() > MAX_FSYNC_FILE_COUNT
            && sync_filesystem(&self.root).unwrap_or(false)
            && get_metadata(&paths.get_damage_marker_path())?.is_none();
        let evict = |file: &File| match is_synced {
            true => evict_clean_pages(file),
            false => evict_cached_pages(file, || paths.mark_damaged()),
        };
        run_steps_in_parallel(files, |file| {
            let name = self.get_relative_path(file);
            ignore_not_found(self.use_file(name, evict)).context("fsync", &self.path.join(name))?;
            Ok(())
        })
    }

    pub fn release_pages(&self, scope: PageScope) {
        let mut files = std::mem::take(&mut *self.sync_state.synced_files.lock());
        if let PageScope::All = scope {
            files.extend(self.layout.files().iter().map(|file| file.id));
        }
        for file in files {
            let _ = self.use_file(self.find_relative_path(file), evict_clean_pages);
        }
    }
}
