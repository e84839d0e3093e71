//! Hard links between the payload of an update and the earlier output.

use cep_layout::FileRecord;
use rustix::fs::{AtFlags, linkat, unlinkat};
use rustix::io::Errno;

use super::TreePayload;
use crate::holder::progress::run_steps_in_parallel;
use crate::io_error::IoContext;
use crate::worker::error::StoreError;

impl TreePayload {
    /// Makes `file` a hard link to the same path in `source`, unless it is a file of its own or the
    /// file system refuses that. If it returns false, `file` shares its inode with no other file.
    pub fn link_file(&self, file: &FileRecord, source: &Self) -> Result<bool, StoreError> {
        let name = self.get_relative_path(file);
        let count_links = || self.read_status(name).map(|status| status.st_nlink);
        match count_links() {
            Ok(1) => return Ok(false),
            Ok(_) if self.is_same_file(file, source) => return Ok(true),
            // The user has moved the target of an earlier run's link.
            Ok(_) => self.remove_file(file)?,
            Err(Errno::NOENT) => {}
            Err(error) => Err(error).context("stat", &self.path.join(name))?,
        }
        let link = || linkat(&source.root, name, &self.root, name, AtFlags::empty());
        let result = match link() {
            Err(Errno::NOENT) => self.create_parents(name).and_then(|()| link()),
            result => result,
        };
        // A later run must be able to recognize the link, which some FUSE file systems prevent.
        if result.is_ok() && !count_links().is_ok_and(|count| count > 1) {
            return self.remove_file(file).map(|()| false);
        }
        Ok(result.is_ok())
    }

    /// Returns whether `file` and the same path in `other` are one inode.
    pub fn is_same_file(&self, file: &FileRecord, other: &Self) -> bool {
        let name = self.get_relative_path(file);
        let [left, right] = [self, other].map(|tree| {
            let status = tree.read_status(name).ok()?;
            Some((status.st_dev, status.st_ino))
        });
        left.is_some() && left == right
    }

    /// Removes each file that has another link.
    pub fn remove_links(&self) -> Result<(), StoreError> {
        run_steps_in_parallel(self.layout.files(), |file| {
            match self.read_status(self.get_relative_path(file)) {
                Ok(status) if status.st_nlink > 1 => self.remove_file(file),
                _ => Ok(()),
            }
        })
    }

    pub(super) fn remove_file(&self, file: &FileRecord) -> Result<(), StoreError> {
        let name = self.get_relative_path(file);
        let result = unlinkat(&self.root, name, AtFlags::empty());
        Ok(result.context("remove", &self.path.join(name))?)
    }
}
