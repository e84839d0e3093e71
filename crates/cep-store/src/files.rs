//! File operations that the stores of holders, workers and schedulers share.
//!
//! A write can fail after `write` has returned. Local file systems then fail the next `fsync`, and
//! NFS, Lustre and FUSE may fail the next `close` instead, once. Dropping a [`File`], [`fs::write`]
//! and [`fs::copy`] all ignore that, so a written file goes through [`sync_file`] or [`close_file`].

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::filesystem::is_local_filesystem;

/// The threads of [`run_in_parallel`]. They wait for a disk or a server, not for a core.
const IO_THREAD_COUNT: usize = 16;
/// The first version of Linux whose `syncfs` reports failed writeback.
const MIN_SYNCFS_KERNEL_VERSION: [u32; 2] = [5, 8];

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

/// Closes `file`, and returns the error of an earlier write if the file system reports one.
#[expect(unsafe_code, reason = "no safe binding returns the result of close")]
pub fn close_file(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is owned, and Linux releases it even if the call fails.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes the content of `file` durable, and returns any error that closing it would.
pub fn sync_file(file: &File) -> io::Result<()> {
    file.sync_data()?;
    // A FUSE file system need not implement fsync, but is told of each closed descriptor.
    close_file(file.try_clone()?)
}

/// Makes later reads of `file` return what its disk has. Call it before writing to a file of an
/// earlier process. It consumes the error of an earlier write, and calls `report_failure` instead.
///
/// After a failed writeback, Linux marks the unwritten pages as clean and keeps them in the page
/// cache. They would verify, and every later fsync would succeed without writing them.
pub fn evict_cached_pages(file: &File, report_failure: impl Fn()) -> io::Result<()> {
    if file.sync_data().is_err() {
        report_failure();
        file.sync_data()?;
    }
    evict_clean_pages(file)
}

/// Drops the pages of the synced `file` from the page cache.
pub(crate) fn evict_clean_pages(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(
        file,
        0,
        None,
        rustix::fs::Advice::DontNeed,
    )?)
}

/// Syncs the file system of `directory`. Returns whether that proves all writes since `directory`
/// was opened durable. If not, each file needs its own fsync: `syncfs` does not reach a FUSE
/// server, and only some file systems report their errors through it.
pub fn sync_filesystem(directory: &File) -> io::Result<bool> {
    rustix::fs::syncfs(directory)?;
    Ok(has_reliable_syncfs(directory))
}

/// Returns what a successful [`sync_filesystem`] would.
pub(crate) fn has_reliable_syncfs(directory: &File) -> bool {
    let system = rustix::system::uname();
    is_local_filesystem(directory) && reports_syncfs_errors(&system.release().to_string_lossy())
}

fn reports_syncfs_errors(kernel_release: &str) -> bool {
    let numbers = kernel_release.split(['.', '-']);
    let version = numbers.map(|number| number.parse().unwrap_or(0));
    version.ge(MIN_SYNCFS_KERNEL_VERSION)
}

/// Calls `operation` for each of `items` on several threads, and returns the first error.
pub(crate) fn run_in_parallel<T: Sync, E: Send>(
    items: &[T],
    operation: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let chunk_length = items.len().div_ceil(IO_THREAD_COUNT).max(IO_THREAD_COUNT);
    let run_chunk = |chunk: &[T]| chunk.iter().try_for_each(&operation);
    if items.len() <= chunk_length {
        return run_chunk(items);
    }
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for chunk in items.chunks(chunk_length) {
            match std::thread::Builder::new().spawn_scoped(scope, move || run_chunk(chunk)) {
                Ok(thread) => threads.push(thread),
                // The process is at its thread limit.
                Err(_) => run_chunk(chunk)?,
            }
        }
        let mut threads = threads.into_iter();
        threads.try_for_each(|thread| thread.join().expect("a file operation does not panic"))
    })
}

/// Creates or truncates the file at `path`, and writes `content` without an fsync.
pub fn write_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content)?;
    close_file(file)
}

/// Copies the content and the permissions of `source` to `target`. The caller syncs or closes the
/// result.
pub fn copy_file(source: &Path, target: &Path) -> io::Result<File> {
    let mut source = File::open(source)?;
    let mut options = File::options();
    options.write(true).create(true).truncate(true);
    let mut target = options.mode(source.metadata()?.mode()).open(target)?;
    io::copy(&mut source, &mut target)?;
    Ok(target)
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

/// Takes all permissions of `directory` from other users. Some file systems have no modes, and only
/// the owner may change them, so a failure is only logged.
pub fn restrict_to_owner(directory: &Path) {
    let result = directory
        .metadata()
        .and_then(|metadata| match metadata.mode() & 0o077 {
            0 => Ok(()),
            _ => fs::set_permissions(directory, Permissions::from_mode(metadata.mode() & !0o077)),
        });
    if let Err(error) = ignore_not_found(result) {
        tracing::warn!("other users may be able to read the files in {directory:?}: {error}");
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
    sync_file(&file)?;
    fs::rename(&temporary_path, path)?;
    sync_directory(get_parent_directory(path))?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncfs_is_trusted_from_linux_5_8() {
        let releases = [
            "4.18.0-553.el8",
            "5.4.0",
            "5.8",
            "5.14.0-427.el9",
            "6.1-rc1",
            "",
        ];
        let expected = [false, false, true, true, true, false];
        assert_eq!(releases.map(reports_syncfs_errors), expected);
    }

    #[test]
    fn parallel_sync_returns_the_error_of_any_item() {
        let items = Vec::from_iter(0..1000);
        for failed in [0, 63, 999, 1000] {
            let sync = |&item: &i32| if item == failed { Err(item) } else { Ok(()) };
            assert_eq!(
                run_in_parallel(&items, sync).err(),
                (failed < 1000).then_some(failed)
            );
        }
    }
}
