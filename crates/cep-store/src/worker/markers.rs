//! Empty files in the state directory. A name survives damage to the content of every file.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cep_layout::Hash;

use super::error::StoreError;
use super::state::{StatePaths, StoredRequest, get_metadata, remove_path};
use crate::files::write_file;
use crate::io_error::{IoContext, is_transient_error};
use crate::ownership::is_empty_file;

const DIGEST_PREFIX: &str = "digest-";
const OWNER_PREFIX: &str = "output-";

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
            Some(_) if !is_transient_error(&cause) => Ok(()),
            Some(_) => Ok(Err(cause).context("read", &path)?),
            None => Err(StoreError::StateUnreadable {
                path,
                marker_path,
                cause,
            }),
        }
    }

    /// Returns whether the state is that of a version with `digest`, if a marker tells.
    pub fn has_digest(&self, digest: &Hash) -> Result<Option<bool>, StoreError> {
        let paths = self.list_markers(DIGEST_PREFIX)?;
        Ok((!paths.is_empty()).then(|| paths.contains(&self.get_digest_path(digest))))
    }

    /// Records that the state is that of a version with `digest`.
    pub fn mark_digest(&self, digest: &Hash) -> Result<(), StoreError> {
        self.replace_marker(DIGEST_PREFIX, self.get_digest_path(digest))
    }

    /// Returns whether `request` has installed the output as it is now, if a marker tells.
    pub fn is_output_owner(&self, request: &StoredRequest) -> Result<Option<bool>, StoreError> {
        let Some(prefix) = self.read_owner_prefix()? else {
            return Ok(None);
        };
        let paths = self.list_markers(&prefix)?;
        Ok((!paths.is_empty()).then(|| paths.contains(&self.get_owner_path(&prefix, request))))
    }

    /// Records that `request` has installed or verified the output.
    pub fn mark_output_owner(&self, request: &StoredRequest) -> Result<(), StoreError> {
        self.read_owner_prefix()?.map_or(Ok(()), |prefix| {
            self.replace_marker(OWNER_PREFIX, self.get_owner_path(&prefix, request))
        })
    }

    /// Precedes a replacement, because a file system may give both outputs the same attributes.
    pub fn remove_output_owner(&self) -> Result<(), StoreError> {
        let paths = self.list_markers(OWNER_PREFIX)?;
        paths.iter().try_for_each(|path| remove_path(path))
    }

    /// Returns the start of a marker's name, which ties it to the present file or directory.
    fn read_owner_prefix(&self) -> Result<Option<String>, StoreError> {
        Ok(get_metadata(&self.output)?.map(|metadata| {
            let (seconds, nanoseconds) = (metadata.mtime(), metadata.mtime_nsec());
            format!(
                "{OWNER_PREFIX}{}-{seconds}.{nanoseconds:09}-",
                metadata.ino()
            )
        }))
    }

    fn get_owner_path(&self, prefix: &str, request: &StoredRequest) -> PathBuf {
        let layout = &request.layout;
        let identity = (layout.version().digest, &request.form, layout.selection());
        let hash = blake3::hash(&cep_messages::encode(&identity));
        self.directory.join(format!("{prefix}{hash}"))
    }

    /// Makes `expected` the only marker with `prefix`.
    fn replace_marker(&self, prefix: &str, expected: PathBuf) -> Result<(), StoreError> {
        let paths = self.list_markers(prefix)?;
        let mut other_paths = paths.iter().filter(|path| **path != expected);
        other_paths.try_for_each(|path| remove_path(path))?;
        if !paths.contains(&expected) {
            // A missing marker never lets an output be replaced.
            let _ = write_file(&expected, &[]);
        }
        Ok(())
    }

    fn get_digest_path(&self, digest: &Hash) -> PathBuf {
        let digest = blake3::Hash::from_bytes(*digest);
        self.directory.join(format!("{DIGEST_PREFIX}{digest}"))
    }

    fn list_markers(&self, prefix: &str) -> Result<Vec<PathBuf>, StoreError> {
        let mut paths = Vec::new();
        for entry in self.directory.read_dir().context("list", &self.directory)? {
            let entry = entry.context("list", &self.directory)?;
            if entry.file_name().to_string_lossy().starts_with(prefix)
                && has_marker_name(&entry.path())
            {
                paths.push(entry.path());
            }
        }
        Ok(paths)
    }
}

/// Returns whether `path` is the marker of a digest or of an output.
pub(super) fn is_marker(path: &Path) -> bool {
    has_marker_name(path) && is_empty_file(path)
}

fn has_marker_name(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    (name.starts_with(DIGEST_PREFIX) || name.starts_with(OWNER_PREFIX)) && ends_with_hash(&name)
}

/// Returns whether `name` ends with a hyphen and the 64 hexadecimal digits of a hash.
pub(super) fn ends_with_hash(name: &str) -> bool {
    let suffix = name.rsplit_once('-');
    suffix.is_some_and(|(_, digits)| blake3::Hash::from_hex(digits).is_ok())
}
