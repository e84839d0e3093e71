//! The fingerprint of a complete tree. It compares no names: if every requested file exists, and the
//! directories have no more entries than those, the tree has nothing else.

use std::collections::HashSet;
use std::path::Path;

use cep_layout::FileRecord;
use parking_lot::Mutex;
use rustix::fs::{Dir, FileType, OFlags, Stat};
use rustix::io::Errno;

use super::{TreePayload, list_directories};
use crate::holder::progress::{record_progress, run_steps_in_parallel};
use crate::io_error::IoContext;
use crate::worker::error::StoreError;
use crate::worker::fingerprint::{Fingerprint, Timestamp, start_timestamp_interval};
use crate::worker::state::is_file_at;

/// Fewer files are examined faster than the clock of timestamps ticks.
const MIN_INTERVAL_FILE_COUNT: usize = 4096;
const STEP_FILE_COUNT: usize = 4;

impl TreePayload {
    pub fn start_timestamp_interval(&self) -> Option<Timestamp> {
        let has_many_files = self.layout.files().len() >= MIN_INTERVAL_FILE_COUNT;
        has_many_files.then(|| start_timestamp_interval(&self.root))?
    }

    /// Returns the fingerprint of the files and directories, or `None` if the tree has a defect.
    pub fn read_fingerprint(&self) -> Result<Option<Fingerprint>, StoreError> {
        if !is_file_at(&self.root, &self.path)? {
            return Ok(None);
        }
        let directories = self.read_directory_fingerprint()?;
        Ok(combine(
            directories,
            self.combine_file_fingerprints(|_| true)?,
        ))
    }

    /// Returns the fingerprint of the files that `is_selected` accepts, or `None` if one has a defect.
    pub fn combine_file_fingerprints(
        &self,
        is_selected: impl Fn(&FileRecord) -> bool + Sync,
    ) -> Result<Option<Fingerprint>, StoreError> {
        let total = Mutex::new(Some(Fingerprint::default()));
        let steps = Vec::from_iter(self.layout.files().chunks(STEP_FILE_COUNT));
        run_steps_in_parallel(&steps, |&files| {
            let mut fingerprint = Some(Fingerprint::default());
            for file in files.iter().filter(|file| is_selected(file)) {
                fingerprint = combine(fingerprint, self.read_file_fingerprint(file)?);
                record_progress();
            }
            let mut total = total.lock();
            *total = combine(*total, fingerprint);
            Ok::<_, StoreError>(())
        })?;
        Ok(total.into_inner())
    }

    pub(super) fn read_file_fingerprint(
        &self,
        file: &FileRecord,
    ) -> Result<Option<Fingerprint>, StoreError> {
        let name = self.get_relative_path(file);
        let status = ignore_wrong_path(self.read_status(name));
        let status = status.or_else(|_| status.context("stat", &self.path.join(name)))?;
        let is_complete = |status: &Stat| {
            FileType::from_raw_mode(status.st_mode).is_file()
                && status.st_size as u64 == file.length
        };
        Ok(status
            .filter(is_complete)
            .as_ref()
            .map(Fingerprint::of_file))
    }

    /// Returns `None` unless the directories exist and have the expected number of entries.
    fn read_directory_fingerprint(&self) -> Result<Option<Fingerprint>, StoreError> {
        let mut directories = HashSet::from([Path::new(".")]);
        let get_parent = |name: &str| name.rfind('/').unwrap_or(0);
        let files = self.layout.files();
        for siblings in files.chunk_by(|left, right| {
            left.name[..get_parent(&left.name)] == right.name[..get_parent(&right.name)]
        }) {
            let mut ancestors = list_directories(self.get_relative_path(&siblings[0]));
            while ancestors
                .next()
                .is_some_and(|name| directories.insert(name))
            {}
        }
        let (mut entry_count, mut fingerprint) = (0, Fingerprint::default());
        for &name in &directories {
            let path = self.path.join(name);
            let result = self.open_file(name, OFlags::DIRECTORY).and_then(Dir::new);
            let Some(mut entries) = ignore_wrong_path(result).context("list", &path)? else {
                return Ok(None);
            };
            for entry in &mut entries {
                let entry = entry.context("list", &path)?;
                entry_count += usize::from(!matches!(entry.file_name().to_bytes(), b"." | b".."));
                record_progress();
            }
            let status = entries.stat().context("stat", &path)?;
            fingerprint = fingerprint.combine(Fingerprint::of_file(&status));
        }
        Ok((entry_count == files.len() + directories.len() - 1).then_some(fingerprint))
    }
}

fn combine(left: Option<Fingerprint>, right: Option<Fingerprint>) -> Option<Fingerprint> {
    Some(left?.combine(right?))
}

/// Turns the errors for a path that is missing, or has a component of another type, into `None`.
fn ignore_wrong_path<T>(result: rustix::io::Result<T>) -> rustix::io::Result<Option<T>> {
    match result {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
        result => result.map(Some),
    }
}
