//! The parts of an open version: their adoption, their replacement, and the table of current ones.
//!
//! Adoption syncs the hashes and then writes the index, so an index implies complete hashes.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::Extent;
use cep_messages::publication::{PartSummary, PublicationId};
use serde::{Deserialize, Serialize};

use super::error::HolderError;
use super::index_file::{
    list_numbered, read_index, read_optional_index, remove_index, write_index,
};
use super::source_file::SourceFile;
use crate::files::{
    copy_file, create_directories, get_parent_directory, sync_directory, sync_file,
};
use crate::io_error::IoContext;

const PARTS_EXTENSION: &str = "parts";
/// The group hashes of each part with several groups, in ascending order and without holes.
pub(super) const HASHES_EXTENSION: &str = "hashes";

/// Published bytes of one file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    pub summary: PartSummary,
    pub source: SourceFile,
    /// The position of its group hashes in the publication's hash file.
    pub hashes_offset: u64,
}

/// The result of one run of `cep publish`.
#[derive(Serialize, Deserialize)]
pub(super) struct Publication {
    pub id: PublicationId,
    pub description: String,
    pub parts: Vec<Part>,
}

/// A current part, and the hash file of its publication.
pub(super) struct PartEntry {
    pub part: Part,
    pub hashes_path: Arc<Path>,
}

impl PartEntry {
    fn get_name(&self) -> &str {
        &self.part.summary.name
    }
}

/// The parts that no later publication has replaced, by file name and then newest first.
#[derive(Default)]
pub(super) struct PartTable {
    /// The ID and the index file of each publication, also of those that have been replaced.
    pub publications: Vec<(PublicationId, PathBuf)>,
    pub entries: Vec<PartEntry>,
}

impl PartTable {
    /// Reads the publications that a version has adopted into `directory`.
    pub(super) fn load_version(directory: &Path) -> Result<Self, HolderError> {
        let mut table = Self::default();
        let mut descriptions = HashSet::new();
        for (_, path) in list_numbered(directory, PARTS_EXTENSION)?.into_iter().rev() {
            let Some(publication) = read_optional_index::<Publication>(&path)? else {
                continue;
            };
            table.publications.push((publication.id, path.clone()));
            if descriptions.insert(publication.description) {
                table
                    .entries
                    .extend(create_entries(publication.parts, &path));
            }
        }
        table
            .entries
            .sort_by(|left, right| left.get_name().cmp(right.get_name()));
        let files = table
            .entries
            .chunk_by(|left, right| left.get_name() == right.get_name());
        let is_current = files.flat_map(|file| {
            (0..file.len()).map(|index| {
                !file[..index]
                    .iter()
                    .any(|newer| replaces(&newer.part, &file[index].part))
            })
        });
        let mut is_current = is_current.collect::<Vec<_>>().into_iter();
        table.entries.retain(|_| is_current.next() == Some(true));
        Ok(table)
    }

    /// Reads the single publication at `path`.
    pub(super) fn load_publication(path: &Path) -> Result<Self, HolderError> {
        let Publication { id, parts, .. } = read_index(path)?;
        Ok(Self {
            publications: vec![(id, path.to_owned())],
            entries: create_entries(parts, path).collect(),
        })
    }

    /// Returns the indexes of the parts of the file `name`.
    pub(super) fn find_file(&self, name: &str) -> std::ops::Range<usize> {
        let start = self
            .entries
            .partition_point(|entry| entry.get_name() < name);
        let parts = self.entries[start..].iter();
        start..start + parts.take_while(|entry| entry.get_name() == name).count()
    }
}

/// Durably copies the publication at `incoming_path` into the version's `directory`.
///
/// A repetition adds a second copy, which supersedes the first.
pub(super) fn adopt_publication(incoming_path: &Path, directory: &Path) -> Result<(), HolderError> {
    let publication: Publication = read_index(incoming_path)?;
    if let Some(Part { source, .. }) = publication.parts.first() {
        // The node may run as another user, or in another container, than the publisher.
        File::open(&source.path).context("open", &source.path)?;
    }
    create_directories(directory).context("create", directory)?;
    let last_number = list_numbered(directory, PARTS_EXTENSION)?
        .pop()
        .map_or(0, |last| last.0);
    let path = directory.join(format!("{}.{PARTS_EXTENSION}", last_number + 1));
    let hashes_path = path.with_extension(HASHES_EXTENSION);
    copy_file(
        &incoming_path.with_extension(HASHES_EXTENSION),
        &hashes_path,
    )
    .and_then(|file| sync_file(&file))
    .context("write", &hashes_path)?;
    write_index(&path, &publication)
}

/// Returns whether `directory` has publications.
pub(super) fn has_publications(directory: &Path) -> Result<bool, HolderError> {
    Ok(!list_numbered(directory, PARTS_EXTENSION)?.is_empty())
}

/// Removes the publications in `directory`, oldest first, so that none is ever uncovered.
pub(super) fn remove_publications(directory: &Path) -> Result<(), HolderError> {
    for (_, path) in list_numbered(directory, PARTS_EXTENSION)? {
        remove_index(&path, HASHES_EXTENSION);
    }
    Ok(())
}

/// Durably removes the publications whose index files are `paths`, which are in one directory.
pub(super) fn discard_publications(paths: &[PathBuf]) -> Result<(), HolderError> {
    for path in paths {
        fs::remove_file(path).context("remove", path)?;
        // Hashes without an index are ignored, and are removed with their version.
        let _ = fs::remove_file(path.with_extension(HASHES_EXTENSION));
    }
    let directory = paths.first().map(|path| get_parent_directory(path));
    directory.map_or(Ok(()), |path| {
        Ok(sync_directory(path).context("sync", path)?)
    })
}

/// Returns whether every byte of `inner` is in `outer`.
pub(super) fn covers(outer: &Extent, inner: &Extent) -> bool {
    outer.count_bytes(inner.bounds()) >= inner.byte_count()
        && (outer.is_contiguous()
            || outer == inner
            || (outer.find_next(inner.bounds().start) == Some(inner.bounds().start)
                && inner.subtract(outer).is_ok_and(|rest| rest.is_empty())))
}

/// A newer part of the same file replaces what it covers, and every part with another file size.
fn replaces(newer: &Part, older: &Part) -> bool {
    let (newer, older) = (&newer.summary, &older.summary);
    newer.file_length != older.file_length || covers(&newer.extent, &older.extent)
}

fn create_entries(parts: Vec<Part>, index_path: &Path) -> impl Iterator<Item = PartEntry> {
    let hashes_path: Arc<Path> = index_path.with_extension(HASHES_EXTENSION).into();
    parts.into_iter().map(move |part| PartEntry {
        part,
        hashes_path: hashes_path.clone(),
    })
}
