//! The fingerprint of a complete tree. It compares no names: if every requested file exists, and the
//! directories have no more entries than those, the tree has nothing else.

use std::collections::HashSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::fs::{Dir, FileType, OFlags};
use rustix::io::Errno;

use super::{TreePayload, list_directories};
use crate::holder::progress::{record_progress, run_steps_in_parallel};
use crate::io_error::IoContext;
use crate::worker::error::StoreError;
use crate::worker::final_check::hash_attributes;
use crate::worker::state::is_file_at;

impl TreePayload {
    /// Returns the sum of the attribute hashes of the files, or `None` if the tree has a defect.
    pub fn read_fingerprint(&self) -> Result<Option<u64>, StoreError> {
        if !is_file_at(&self.root, &self.path)? || !self.has_expected_entry_count()? {
            return Ok(None);
        }
        let (fingerprint, has_defect) = (AtomicU64::new(0), AtomicBool::new(false));
        run_steps_in_parallel(self.layout.files(), |file| {
            let name = self.get_relative_path(file);
            match ignore_wrong_path(self.read_status(name)) {
                Ok(Some(status))
                    if FileType::from_raw_mode(status.st_mode).is_file()
                        && status.st_size as u64 == file.length =>
                {
                    fingerprint.fetch_add(hash_attributes(&status), Relaxed);
                }
                Ok(_) => has_defect.store(true, Relaxed),
                Err(error) => return Err(error).context("stat", &self.path.join(name)),
            }
            Ok(())
        })?;
        Ok((!has_defect.into_inner()).then(|| fingerprint.into_inner()))
    }

    fn has_expected_entry_count(&self) -> Result<bool, StoreError> {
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
        let mut entry_count = 0;
        for &name in &directories {
            let path = self.path.join(name);
            let result = self.open_file(name, OFlags::DIRECTORY).and_then(Dir::new);
            let Some(entries) = ignore_wrong_path(result).context("list", &path)? else {
                return Ok(false);
            };
            for entry in entries {
                let entry = entry.context("list", &path)?;
                entry_count += usize::from(!matches!(entry.file_name().to_bytes(), b"." | b".."));
                record_progress();
            }
        }
        Ok(entry_count == files.len() + directories.len() - 1)
    }
}

/// Turns the errors for a path that is missing, or has a component of another type, into `None`.
fn ignore_wrong_path<T>(result: rustix::io::Result<T>) -> rustix::io::Result<Option<T>> {
    match result {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
        result => result.map(Some),
    }
}
