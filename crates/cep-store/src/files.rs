//! File operations that the stores of holders, workers and schedulers share.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Returns `path` with `suffix` appended to its last component.
pub fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = OsString::from(path);
    name.push(suffix);
    name.into()
}

/// Returns the directory that contains `path`, which is `.` for a bare name.
pub fn get_parent_directory(path: &Path) -> &Path {
    let parent = path.parent().filter(|path| !path.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Durably creates `directory` and its parents, unless it exists.
pub fn create_directories(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        return Ok(());
    }
    let parent = get_parent_directory(directory);
    create_directories(parent)?;
    // Unlike `create_dir`, this succeeds if another process has just created the directory.
    fs::create_dir_all(directory)?;
    sync_directory(parent)
}

/// Locks `file` exclusively. Returns false if another process holds a lock on it.
pub fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Turns the error for a missing file into `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Replaces the file at `path` durably with `content`. See [`replace_file`].
pub fn write_atomically(path: &Path, content: &[u8]) -> io::Result<()> {
    replace_file(path, |file| file.write_all(content)).map(drop)
}

/// Replaces the file at `path` durably with what `write_content` writes, and returns the new file.
/// A crash leaves the old or the new content, and possibly `PATH.tmp`.
pub fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let temporary_path = append_suffix(path, ".tmp");
    let mut file = File::create(&temporary_path)?;
    write_content(&mut file)?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    sync_directory(get_parent_directory(path))?;
    Ok(file)
}
