//! Empty files in the state directory. A name survives damage to the content of every file.

use std::io;
use std::path::PathBuf;

use cep_layout::Hash;

use super::error::StoreError;
use super::state::{StatePaths, get_metadata, remove_path};
use crate::files::write_file;
use crate::io_error::IoContext;

const DIGEST_PREFIX: &str = "digest-";

impl StatePaths {
    pub fn get_damage_marker_path(&self) -> PathBuf {
        self.directory.join("damaged")
    }

    /// Records a failed writeback. Reads of its pages may fail until they are written again.
    pub fn mark_damaged(&self) {
        // Without the marker, a read error fails the run, which loses nothing.
        let _ = write_file(&self.get_damage_marker_path(), &[]);
    }

    /// Fails unless the bytes whose read has failed with `cause` count as lost. Without a failed
    /// writeback, they are durable, and the error may pass after any time.
    pub fn check_read_error(&self, cause: io::Error) -> Result<(), StoreError> {
        let (path, marker_path) = (self.directory.clone(), self.get_damage_marker_path());
        match get_metadata(&marker_path)? {
            Some(_) => Ok(()),
            None => Err(StoreError::StateUnreadable {
                path,
                marker_path,
                cause,
            }),
        }
    }

    /// Returns whether the state is that of a version with `digest`, if a marker tells.
    pub fn has_digest(&self, digest: &Hash) -> Result<Option<bool>, StoreError> {
        let paths = self.list_digest_paths()?;
        Ok((!paths.is_empty()).then(|| paths.contains(&self.get_digest_path(digest))))
    }

    /// Records that the state is that of a version with `digest`.
    pub fn mark_digest(&self, digest: &Hash) -> Result<(), StoreError> {
        let expected = self.get_digest_path(digest);
        let paths = self.list_digest_paths()?;
        let mut other_paths = paths.iter().filter(|path| **path != expected);
        other_paths.try_for_each(|path| remove_path(path))?;
        if !paths.contains(&expected) {
            // Without a marker, a damaged request protects the output of any version.
            let _ = write_file(&expected, &[]);
        }
        Ok(())
    }

    fn get_digest_path(&self, digest: &Hash) -> PathBuf {
        let digest = blake3::Hash::from_bytes(*digest);
        self.directory.join(format!("{DIGEST_PREFIX}{digest}"))
    }

    fn list_digest_paths(&self) -> Result<Vec<PathBuf>, StoreError> {
        let mut paths = Vec::new();
        for entry in self.directory.read_dir().context("list", &self.directory)? {
            let name = entry.context("list", &self.directory)?.file_name();
            if name.to_string_lossy().starts_with(DIGEST_PREFIX) {
                paths.push(self.directory.join(name));
            }
        }
        Ok(paths)
    }
}
