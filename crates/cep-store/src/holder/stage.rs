//! The publisher's side of a publication: it hashes the files and leaves the result for the node.
//!
//! The publisher syncs the published files, which may still be only in the page cache. The node
//! makes its own durable copy of the hashes when it adopts them.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use cep_layout::{Extent, Hash, split_at_segment_limit};
use cep_messages::publication::{PartSummary, PublicationId};
use rayon::prelude::*;

use super::directory::NodeDirectory;
use super::error::HolderError;
use super::groups::{fold_groups, hash_groups, list_groups};
use super::index_file::write_index;
use super::parts::{HASHES_EXTENSION, Part, Publication};
use super::recent_change::wait_for_timestamp_intervals;
use super::run_on_all_cores;
use super::scan::{Scan, ScannedFile};
use crate::files::{
    get_parent_directory, run_in_parallel, sync_directory, sync_file, sync_filesystem,
};
use crate::io_error::IoContext;

/// Above this many files, one `syncfs` per file system is faster than one `fsync` per file.
const MAX_SEPARATELY_SYNCED_FILE_COUNT: usize = 256;

/// A hashed publication in a node's `incoming` directory. Dropping it removes its files.
pub struct StagedPublication {
    pub id: PublicationId,
    pub file_count: u64,
    /// The number of published bytes.
    pub byte_count: u64,
    path: PathBuf,
    _incoming_lock: File,
}

impl StagedPublication {
    /// Hashes and syncs the files of `scan`, on all cores.
    pub fn create(
        directory: &NodeDirectory,
        id: PublicationId,
        scan: Scan,
    ) -> Result<Self, HolderError> {
        let Scan {
            mut description,
            link_description,
            files,
        } = scan;
        wait_for_timestamp_intervals(files.iter().map(|file| file.source.fingerprint));
        let staged = Self {
            id,
            file_count: files.len() as u64,
            byte_count: files.iter().map(|file| file.extent.byte_count()).sum(),
            path: directory.get_incoming_path(id),
            _incoming_lock: directory.lock_incoming()?,
        };
        let mut parts = split_into_parts(&files);
        let hashes_path = staged.path.with_extension(HASHES_EXTENSION);
        std::thread::scope(|scope| {
            let sync = scope.spawn(|| sync_files(&files));
            run_on_all_cores(|| hash_parts(&mut parts, &hashes_path))?;
            sync.join().expect("syncing files does not panic")
        })?;
        description.extend(link_description.map(|line| format!("\n{line}")));
        write_index(
            &staged.path,
            &Publication {
                id,
                description,
                parts,
            },
        )?;
        Ok(staged)
    }
}

impl Drop for StagedPublication {
    fn drop(&mut self) {
        // A failed publication may lack either file, and the node removes what is left.
        let _ = std::fs::remove_file(&self.path);
        let _ = std::fs::remove_file(self.path.with_extension(HASHES_EXTENSION));
    }
}

/// Cuts the files at the multiples of the largest segment size, as a seal does, and reserves the
/// offset of each part's hashes. The roots are not set yet.
fn split_into_parts(files: &[ScannedFile]) -> Vec<Part> {
    let mut parts = Vec::with_capacity(files.len());
    let mut hashes_offset = 0;
    for ScannedFile {
        name,
        file_length,
        extent,
        source,
    } in files
    {
        for extent in
            split_at_segment_limit(extent).chain(extent.is_empty().then_some(Extent::EMPTY))
        {
            let hash_count = list_groups(&extent).count();
            let (name, file_length) = (name.clone(), *file_length);
            let summary = PartSummary {
                name,
                file_length,
                extent,
                root: Hash::default(),
            };
            parts.push(Part {
                summary,
                source: source.clone(),
                hashes_offset,
            });
            hashes_offset += hash_count * size_of::<Hash>() as u64;
        }
    }
    parts
}

/// Sets the root of each part, and writes its group hashes to `hashes_path`.
fn hash_parts(parts: &mut [Part], hashes_path: &Path) -> Result<(), HolderError> {
    let output = File::create(hashes_path).context("create", hashes_path)?;
    parts.par_iter_mut().try_for_each(
        |Part {
             summary,
             source,
             hashes_offset,
         }| {
            let file = File::open(&source.path).context("open", &source.path)?;
            let groups =
                hash_groups(&file, source, &summary.extent).context("read", &source.path)?;
            // Other writers of a shared file change its fingerprint, so only a truncation, which fails
            // the read, is an error here. The seal hashes a file again if its fingerprint differs.
            if groups.hashes().len() > 1 {
                let hashes = groups.hashes().as_flattened();
                output
                    .write_all_at(hashes, *hashes_offset)
                    .context("write", hashes_path)?;
            }
            summary.root = fold_groups(&summary.extent, groups);
            Ok::<_, HolderError>(())
        },
    )?;
    Ok(sync_file(&output).context("write", hashes_path)?)
}

/// Makes the content and the names of `files` durable.
fn sync_files(files: &[ScannedFile]) -> Result<(), HolderError> {
    let paths = files.iter().map(|file| file.source.path.as_path());
    let parents: BTreeSet<_> = paths.clone().map(get_parent_directory).collect();

    if files.len() > MAX_SEPARATELY_SYNCED_FILE_COUNT && sync_filesystems(&parents)? {
        return Ok(());
    }
    run_in_parallel(&Vec::from_iter(paths), |path| {
        ignore_unsupported(File::open(path).and_then(|file| sync_file(&file)), path)
    })?;
    // A name is durable only if the entries of all directories above it are.
    let directories: BTreeSet<_> = parents.iter().flat_map(|path| path.ancestors()).collect();
    run_in_parallel(&Vec::from_iter(directories), |path| {
        ignore_unsupported(sync_directory(path), path)
    })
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
        }
    }
    Ok(true)
}

/// A read-only file system has nothing to sync, and an unlistable directory cannot be synced.
pub(super) fn ignore_unsupported(result: io::Result<()>, path: &Path) -> Result<(), HolderError> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    match result {
        Err(error)
            if matches!(
                error.kind(),
                InvalidInput | ReadOnlyFilesystem | PermissionDenied
            ) =>
        {
            Ok(())
        }
        result => Ok(result.context("sync", path)?),
    }
}
