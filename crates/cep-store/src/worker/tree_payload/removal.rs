//! Removes from a tree exactly what its request has written.

use std::collections::HashSet;
use std::fs;

use cep_layout::{FileId, FileRecord};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FileType, unlinkat};
use rustix::io::Errno;

use super::TreePayload;
use crate::holder::progress::{record_progress, run_steps_in_parallel};
use crate::io_error::IoContext;
use crate::worker::error::StoreError;

impl TreePayload {
    /// Removes the requested files that are not among `files`. Returns those of `files` that exist.
    pub fn retain_files(&self, files: &HashSet<FileId>) -> Result<HashSet<FileId>, StoreError> {
        let retained_files = Mutex::new(HashSet::new());
        run_steps_in_parallel(self.layout.files(), |file| {
            let name = self.get_relative_path(file);
            match self.read_status(name) {
                Err(Errno::NOENT | Errno::NOTDIR) => {}
                Err(error) => Err(error).context("stat", &self.path.join(name))?,
                Ok(status) if !FileType::from_raw_mode(status.st_mode).is_file() => {}
                Ok(_) if files.contains(&file.id) => drop(retained_files.lock().insert(file.id)),
                Ok(_) => self.remove_file(file)?,
            }
            Ok::<_, StoreError>(())
        })?;
        Ok(retained_files.into_inner())
    }

    /// Removes each requested file that `successor` shares or that `find_modified` does not return,
    /// and then the requested directories that are empty, including the root.
    pub fn remove_unmodified_files(
        &self,
        successor: Option<&Self>,
        find_modified: impl FnOnce(&[&FileRecord]) -> Result<HashSet<FileId>, StoreError>,
    ) -> Result<(), StoreError> {
        let scan = self.scan_entries()?;
        let files = scan.full_length_files.iter();
        let files = Vec::from_iter(files.filter_map(|&id| self.layout.get_file(id)));
        let unshared_files = Mutex::new(Vec::new());
        run_steps_in_parallel(&files, |&file| {
            if successor.is_some_and(|successor| self.is_same_file(file, successor)) {
                return self.remove_file(file);
            }
            let fingerprint = self.read_file_fingerprint(file)?;
            (unshared_files.lock()).extend(fingerprint.map(|fingerprint| (file, fingerprint)));
            Ok(())
        })?;
        let files = unshared_files.into_inner();
        let modified_files = find_modified(&Vec::from_iter(files.iter().map(|&(file, _)| file)))?;
        // A program that has one of these directories open can still reach its files.
        run_steps_in_parallel(&files, |&(file, fingerprint)| {
            if !modified_files.contains(&file.id)
                && self.read_file_fingerprint(file)? == Some(fingerprint)
            {
                self.remove_file(file)?;
            }
            Ok::<_, StoreError>(())
        })?;
        for name in scan.directories.iter().rev() {
            record_progress();
            // A directory that stays makes the removal of the root fail.
            let _ = unlinkat(&self.root, name, AtFlags::REMOVEDIR);
        }
        match fs::remove_dir(&self.path) {
            Err(error) if error.kind() == std::io::ErrorKind::DirectoryNotEmpty => Ok(()),
            result => Ok(result.context("remove", &self.path)?),
        }
    }
}
