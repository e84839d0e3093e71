//! Makes published files durable.
//!
//! After a failed writeback, Linux keeps the pages as clean, and reports the error only until one
//! sync has returned it. A publisher therefore lists its files in a record, which it removes after a
//! successful sync. The files in any remaining record are compared with the disk, until a reboot.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use super::directory::{NodeDirectory, ignore_unsupported};
use super::error::HolderError;
use super::file_names::{RECORD_EXTENSION, is_current_sync_record};
use super::groups::{fold_groups, hash_opened_groups, list_groups};
use super::part::Part;
use super::progress::run_steps_in_parallel;
use super::scanned_file::ScannedFile;
use super::scrub::direct_file::DirectFile;
use super::source_file::SourceFile;
use crate::files::{
    close_file, evict_clean_pages, get_parent_directory, sync_directory, sync_file, sync_filesystem,
};
use crate::io_error::IoContext;

/// Above this many files, one `syncfs` per file system is faster than one `fsync` per file.
const MAX_SEPARATELY_SYNCED_FILE_COUNT: usize = 256;

/// Ten bytes for each file of the largest version.
const MAX_RECORD_BYTES: u64 = 10 << 24;
/// Gets a copy of each record, for the publishers of this host's other nodes.
const HOST_RECORD_DIRECTORY: &str = "/dev/shm";

/// Makes `files` durable, or leaves a record of their inodes beside `staged_path`.
pub(super) fn sync_with_record(
    files: &[ScannedFile],
    staged_path: &Path,
) -> Result<(), HolderError> {
    let path = staged_path.with_extension(&*RECORD_EXTENSION);
    let inodes: Vec<_> = files
        .iter()
        .map(|file| file.source.fingerprint.inode)
        .collect();
    create_record(&path, &inodes).context("write", &path)?;
    let host_path = create_host_record(&inodes);
    sync_files(files)?;
    let _ = host_path.and_then(fs::remove_file);
    Ok(fs::remove_file(&path).context("remove", &path)?)
}

fn create_record(path: &Path, inodes: &[u64]) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(&cep_messages::encode(&inodes))
        .and_then(|()| close_file(file))
        .inspect_err(|_| drop(fs::remove_file(path)))
}

/// Creates a record in [`HOST_RECORD_DIRECTORY`], and returns its path.
fn create_host_record(inodes: &[u64]) -> io::Result<PathBuf> {
    let name = format!("cep-{:016x}.{}", rand::random::<u64>(), *RECORD_EXTENSION);
    let path = Path::new(HOST_RECORD_DIRECTORY).join(name);
    create_record(&path, inodes).map(|()| path)
}

/// Returns the inodes in the record at `path`. A sync that is still running counts too, because it
/// may have consumed the error already.
fn read_record(path: &Path) -> Option<Vec<u64>> {
    let file = is_current_sync_record(path)
        .then(|| File::open(path))?
        .ok()?;
    let mut content = Vec::new();
    file.take(MAX_RECORD_BYTES).read_to_end(&mut content).ok()?;
    cep_messages::decode(&content).ok()
}

/// Fails if a record lists the file of one of the hashed `parts`, and the disk has other bytes.
pub(super) fn check_written_back(
    parts: &[Part],
    directory: &NodeDirectory,
) -> Result<(), HolderError> {
    let directory = directory.get_incoming_directory();
    let mut inodes = BTreeSet::new();
    for entry in fs::read_dir(&directory).context("list", &directory)? {
        let path = entry.context("list", &directory)?.path();
        inodes.extend(read_record(&path).into_iter().flatten());
    }
    for entry in fs::read_dir(HOST_RECORD_DIRECTORY)
        .into_iter()
        .flatten()
        .flatten()
    {
        // Any user can write there, and opening a FIFO would block.
        if entry.file_type().is_ok_and(|kind| kind.is_file()) {
            inodes.extend(read_record(&entry.path()).into_iter().flatten());
        }
    }
    let suspected = parts
        .par_iter()
        .filter(|part| inodes.contains(&part.source.fingerprint.inode));
    suspected.try_for_each(
        |Part {
             summary, source, ..
         }| {
            let path = &source.path;
            let extent = &summary.extent;
            let file = DirectFile::open(path, source.get_positions(extent.bounds()).end);
            let groups = hash_opened_groups(
                Ok(file.context("open", path)?),
                source,
                extent,
                list_groups(extent),
            );
            if fold_groups(&summary.extent, groups) == summary.root {
                Ok(())
            } else {
                Err(HolderError::NotWrittenBack(path.clone()))
            }
        },
    )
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
fn sync_files(files: &[ScannedFile]) -> Result<(), HolderError> {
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
    let record_path = file
        .metadata()
        .and_then(|metadata| create_host_record(&[metadata.ino()]));
    let result = ignore_unsupported(file.sync_data(), &source.path);
    if result.as_ref().err().is_none_or(is_aborted_filesystem) {
        let _ = record_path.and_then(fs::remove_file);
    }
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
