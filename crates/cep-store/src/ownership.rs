//! Tells a directory of cep from one of a user, whose files cep must neither delete nor replace.
//!
//! A common name such as `lock`, `log` or `payload` proves nothing. The evidence is an empty file
//! with a name that only cep uses, or a file that starts like a checksummed record.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::checksummed_record::MARKER;
use crate::directory_lock::{LOCK_FILE, OWNER_PREFIX, REQUEST_FILE};
use crate::files::ignore_not_found;

/// The suffixes of a file that is being replaced, and of one that was found damaged.
const SUFFIXES: [&str; 2] = [".tmp", ".corrupt"];

/// Returns a user's file that a node or scheduler would change in its data `directory`, where it
/// writes to `names`. There is none in a directory that such a process has used.
pub fn find_foreign_file(directory: &Path, names: &[&str]) -> io::Result<Option<PathBuf>> {
    let mut reserved_paths = Vec::new();
    for entry in ignore_not_found(fs::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        let (name, path) = (entry.file_name(), entry.path());
        let name = name.to_string_lossy();
        let stem = SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix));
        let is_owner_file = name.starts_with(OWNER_PREFIX);
        let is_reserved = names.contains(&stem.unwrap_or(&name));
        if is_owner_file && is_empty_file(&path) || is_reserved && starts_with_record(&path) {
            return Ok(None);
        }
        if is_owner_file || is_reserved || [LOCK_FILE, REQUEST_FILE].contains(&&*name) {
            reserved_paths.push(path);
        }
    }
    // A link to a directory is followed, and never replaced.
    let entries = reserved_paths
        .iter()
        .flat_map(|path| WalkDir::new(path).follow_root_links(path.is_dir()));
    let mut paths = entries.flatten().filter_map(|entry| {
        let is_directory =
            entry.file_type().is_dir() || entry.depth() == 0 && entry.path().is_dir();
        (!is_directory).then(|| entry.into_path())
    });
    Ok(paths.find(|path| !is_empty_file(path) && path.symlink_metadata().is_ok()))
}

/// Returns whether `path` is a regular file without content, and no symbolic link.
pub(crate) fn is_empty_file(path: &Path) -> bool {
    let metadata = path.symlink_metadata();
    metadata.is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0)
}

/// Returns whether `path` is a regular file that starts with the marker of a record.
pub(crate) fn starts_with_record(path: &Path) -> bool {
    let mut start = [0; MARKER.len()];
    path.is_file()
        && File::open(path).is_ok_and(|mut file| file.read_exact(&mut start).is_ok())
        && start == MARKER
}
