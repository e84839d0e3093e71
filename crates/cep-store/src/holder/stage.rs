//! The publisher's side of a publication: it hashes the files and leaves the result for the node.
//!
//! The publisher syncs the published files, which may still be only in the page cache. The node
//! makes its own durable copy of the hashes when it adopts them.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cep_layout::{Extent, Hash, split_at_segment_limit};
use cep_messages::publication::{PartSummary, PublicationId};
use cep_proof::Row;
use rayon::prelude::*;

use super::directory::NodeDirectory;
use super::error::HolderError;
use super::file_names::PRESERVE_EXTENSION;
use super::file_sync::{check_written_back, sync_files};
use super::groups::{fold_groups, hash_groups, list_groups};
use super::index_file::write_index;
use super::open_file::ReadableFile;
use super::part::Part;
use super::parts::{HASHES_EXTENSION, Publication};
use super::progress::record_progress;
use super::recent_change::{may_have_running_write, wait_for_timestamp_intervals};
use super::run_on_all_cores;
use super::scan::Scan;
use super::scanned_file::ScannedFile;
use super::source_file::SourceFile;
use crate::files::sync_file;
use crate::io_error::IoContext;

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
            other_descriptions,
            mut files,
            is_appendable,
        } = scan;
        wait_for_timestamp_intervals(files.iter().map(|file| file.source.fingerprint));
        run_on_all_cores(|| {
            files.par_iter_mut().for_each(|file| {
                record_progress();
                if may_have_running_write(&file.source) {
                    file.source.fingerprint.invalidate();
                }
            });
            Ok(())
        })?;
        let staged = Self {
            id,
            file_count: files.len() as u64,
            byte_count: files.iter().map(|file| file.extent.byte_count()).sum(),
            path: directory.get_incoming_path(id),
            _incoming_lock: directory.lock_incoming()?,
        };
        let (mut parts, preserved_indexes) = split_into_parts(&files);
        if is_appendable {
            write_index(
                &staged.path.with_extension(PRESERVE_EXTENSION),
                &preserved_indexes,
            )?;
        }
        let hashes_path = staged.path.with_extension(HASHES_EXTENSION);
        // After a sync, even a write to a mapped page changes the timestamps of its file.
        sync_files(&files)?;
        run_on_all_cores(|| hash_parts(&mut parts, &hashes_path))?;
        description.extend(other_descriptions.iter().map(|line| format!("\n{line}")));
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
        // A failed publication may lack any of them, and the node removes what is left.
        let _ = std::fs::remove_file(&self.path);
        let _ = std::fs::remove_file(self.path.with_extension(HASHES_EXTENSION));
        let _ = std::fs::remove_file(self.path.with_extension(PRESERVE_EXTENSION));
    }
}

/// Cuts the files at the multiples of the largest segment size, as a seal does, and reserves the
/// offset of each part's hashes. The roots are not set yet. Also returns the indexes of the parts to preserve.
fn split_into_parts(files: &[ScannedFile]) -> (Vec<Part>, Vec<usize>) {
    let mut preserved_indexes = Vec::new();
    let mut parts = Vec::with_capacity(files.len());
    let mut hashes_offset = 0;
    for ScannedFile {
        name,
        file_length,
        extent,
        source,
        preserved_end,
    } in files
    {
        let pieces = match *preserved_end {
            0 | u64::MAX => [extent.clone(), Extent::EMPTY],
            end => [
                extent.clip(0..end),
                extent.clip(end..extent.bounds().end.max(end)),
            ],
        };
        let extents = pieces.iter().flat_map(split_at_segment_limit);
        for extent in extents.chain(extent.is_empty().then_some(Extent::EMPTY)) {
            if extent.bounds().start < *preserved_end {
                preserved_indexes.push(parts.len());
            }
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
    (parts, preserved_indexes)
}

/// Returns the group hashes of `extent` of `source`, which both the page cache and the disk yield.
fn hash_synced_bytes(source: &SourceFile, extent: &Extent) -> Result<Row, HolderError> {
    let file = ReadableFile::open(&source.path).context("open", &source.path)?;
    let may_be_cached = file.may_have_cached_pages(source.get_positions(extent.bounds()));
    let groups = hash_groups(file.as_file(), source, extent).context("read", &source.path)?;
    if may_be_cached {
        check_written_back(source, extent, &groups)?;
    }
    Ok(groups)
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
            let groups = hash_synced_bytes(source, &summary.extent)?;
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
