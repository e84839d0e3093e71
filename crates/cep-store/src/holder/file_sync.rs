//! Makes published files durable.
//!
//! A sync does not return a writeback error that another program has received, so the bytes that
//! were hashed in the page cache are also [compared with the disk](check_written_back).

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cep_layout::Extent;
use cep_proof::Row;

use super::directory::ignore_unsupported;
use super::error::HolderError;
use super::groups::hash_groups_on_disk;
use super::progress::run_steps_in_parallel;
use super::scanned_file::ScannedFile;
use super::source_file::SourceFile;
use crate::files::{
    evict_clean_pages, get_parent_directory, sync_directory, sync_file, sync_filesystem,
};
use crate::io_error::IoContext;

/// Above this many files, one `syncfs` per file system is faster than one `fsync` per file.
const MAX_SEPARATELY_SYNCED_FILE_COUNT: usize = 256;

/// Fails unless the disk has the bytes of `extent` of the synced `source` whose hashes are `groups`.
pub(super) fn check_written_back(
    source: &SourceFile,
    extent: &Extent,
    groups: &Row,
) -> Result<(), HolderError> {
    let actual = hash_groups_on_disk(source, extent).context("read", &source.path)?;
    match actual == *groups {
        true => Ok(()),
        false => Err(HolderError::NotWrittenBack(source.path.clone())),
    }
}

/// Returns the error that an fsync of the clean `file` would, without flushing the disk's cache.
#[expect(unsafe_code, reason = "no safe binding has sync_file_range")]
fn take_writeback_error(file: File) -> io::Result<()> {
    // SAFETY: the call takes no pointer.
    match unsafe {
        libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Makes the content and the names of `files` durable.
pub(super) fn sync_files(files: &[ScannedFile]) -> Result<(), HolderError> {
    let paths = files.iter().map(|file| file.source.path.as_path());
    let parents: BTreeSet<_> = paths.clone().map(get_parent_directory).collect();

    if files.len() > MAX_SEPARATELY_SYNCED_FILE_COUNT && sync_filesystems(&parents)? {
        // An earlier `syncfs` of any process may have taken the error of the file system.
        return run_steps_in_parallel(&Vec::from_iter(paths), |path| {
            ignore_unsupported(File::open(path).and_then(take_writeback_error), path)
        });
    }
    run_steps_in_parallel(&Vec::from_iter(paths), |path| {
        ignore_unsupported(File::open(path).and_then(|file| sync_file(&file)), path)
    })?;
    // A name is durable only if the entries of all directories above it are.
    let directories: BTreeSet<_> = parents.iter().flat_map(|path| path.ancestors()).collect();
    run_steps_in_parallel(&Vec::from_iter(directories), |path| {
        ignore_unsupported(sync_directory(path), path)
    })
}

/// Makes the content and the name of `source` durable if it has changed since its publication, and
/// returns whether it has. An inaccessible file is left to the caller's check.
pub(super) fn sync_changed_file(source: &SourceFile) -> Result<bool, HolderError> {
    if source.read_fingerprint() == Some(source.fingerprint) {
        return Ok(false);
    }
    let Ok(file) = File::open(&source.path) else {
        return Ok(false);
    };
    let result = ignore_unsupported(file.sync_data(), &source.path);
    // No later sync returns a writeback error, so later reads must show what the disk has.
    result.inspect_err(|_| drop(evict_clean_pages(&file)))?;
    let directory = get_parent_directory(&source.path);
    ignore_unsupported(sync_directory(directory), directory).map(|()| true)
}

/// Returns whether every later sync returns `error` too, unlike a writeback error.
pub(super) fn is_aborted_filesystem(error: &HolderError) -> bool {
    matches!(error, HolderError::Io(error) if error.cause.kind() == ErrorKind::ReadOnlyFilesystem)
}

/// Syncs the file systems of `directories`. Returns whether that makes all their files durable.
fn sync_filesystems(directories: &BTreeSet<&Path>) -> Result<bool, HolderError> {
    let mut synced_devices = BTreeSet::new();
    for path in directories {
        if synced_devices.insert(path.metadata().context("access", path)?.dev()) {
            let Ok(directory) = File::open(path) else {
                return Ok(false);
            };
            if !sync_filesystem(&directory).context("sync", path)? {
                return Ok(false);
            }
            // Unlike fsync, `syncfs` succeeds if an error has made the file system read-only.
            ignore_unsupported(directory.sync_all(), path)?;
        }
    }
    Ok(true)
}
