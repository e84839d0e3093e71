//! The parts of an open version: their adoption, their replacement, and the table of current ones.
//!
//! Adoption syncs the hashes and then writes the index, so an index implies complete hashes.
//!
//! A publication replaces only what the same [`Publisher`] has published. The parts of different
//! publishers all stay current, so a seal compares them like those of different nodes.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::{Extent, MAX_SEGMENT_BYTES};
use cep_messages::publication::{PartNumber, PublicationId};
use serde::{Deserialize, Serialize};

use super::error::HolderError;
use super::file_names::{PARTS_MIRROR_EXTENSION, parse_part_number};
use super::index_file::{
    list_numbered, read_index, read_optional_index, remove_index, write_index,
};
use super::part::Part;
use super::preserved::{locate_copy, preserve_parts, read_preserved_indexes};
use super::progress::{record_progress, run_steps_in_parallel};
use crate::files::{
    copy_file, create_directories, get_parent_directory, ignore_not_found, sync_directory,
    sync_file,
};
use crate::io_error::IoContext;

const PARTS_EXTENSION: &str = "parts";
/// The group hashes of each part with several groups, in ascending order and without holes.
pub(super) const HASHES_EXTENSION: &str = "hashes";

/// The result of one run of `cep publish`.
#[derive(Serialize, Deserialize)]
pub(super) struct Publication {
    pub id: PublicationId,
    /// One line for each spelling of the source, such as its canonical and its given path. A
    /// later publication that has one of these lines supersedes this one.
    pub description: String,
    pub parts: Vec<Part>,
}

/// A part, and the hash file of its publication.
#[derive(Clone)]
pub(super) struct PartEntry {
    pub part: Part,
    pub hashes_path: Arc<Path>,
}

impl PartEntry {
    /// Returns whether the file of the part is the node's own copy of `--appendable`.
    pub(super) fn is_preserved(&self) -> bool {
        locate_copy(
            &self.part.source.path,
            get_parent_directory(&self.hashes_path),
        )
        .is_some()
    }

    /// Only parts with equal keys can overlap.
    fn get_key(&self) -> (&str, u64) {
        let summary = &self.part.summary;
        (&summary.name, get_window_index(&summary.extent))
    }
}

/// Who has made a publication, as far as its node can tell.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Publisher {
    /// The node has at most one `--part` index.
    Only,
    /// The one with this `--part` index.
    Numbered(u32),
    /// Any of several: the publication with this index file has no `--part`.
    Unknown(u64),
}

/// A part while its table is loaded.
struct Candidate {
    entry: PartEntry,
    publisher: Publisher,
    is_replaced: bool,
}

/// The parts of some publications, by file name, then by window, and then newest first.
#[derive(Default)]
pub(super) struct PartTable {
    /// The ID and the index file of each publication, also of those that have been replaced.
    pub publications: Vec<(PublicationId, PathBuf)>,
    /// The publications that are the last of their sources.
    pub last_publications: HashSet<PublicationId>,
    /// The numbers of the publications without a readable index.
    pub unreadable_numbers: BTreeSet<u64>,
    /// The parts that no later publication has replaced.
    pub entries: Vec<PartEntry>,
    pub replaced_entries: Vec<PartEntry>,
    /// Whether the seal may have discarded some of `entries`, as in an old copy of the directory.
    pub has_unconfirmed_parts: bool,
}

impl PartTable {
    /// Reads the publications that a version has adopted into `directory`.
    pub(super) fn load_version(directory: &Path) -> Result<Self, HolderError> {
        let mut table = Self::default();
        let mut descriptions = HashSet::new();
        let (mut candidates, mut part_indexes) = (Vec::new(), HashSet::new());
        for (number, path) in list_numbered(directory, PARTS_EXTENSION)?.into_iter().rev() {
            let read = |path: &Path| read_optional_index::<Publication>(path).transpose();
            let read_mirror = || read(&path.with_extension(PARTS_MIRROR_EXTENSION));
            let Some(publication) = read(&path).or_else(read_mirror).transpose()? else {
                table.unreadable_numbers.insert(number);
                continue;
            };
            let lines = publication.description.lines();
            let is_replaced = lines.clone().any(|line| descriptions.contains(line));
            descriptions.extend(lines.map(str::to_owned));
            (table.last_publications).extend((!is_replaced).then_some(publication.id));
            let part_index = parse_part_number(&publication.description).map(PartNumber::index);
            part_indexes.extend(part_index);
            let publisher = part_index.map_or(Publisher::Unknown(number), Publisher::Numbered);
            let entries = create_entries(publication.parts, &path);
            candidates.extend(entries.map(|entry| Candidate {
                entry,
                publisher,
                is_replaced,
            }));
            table.publications.push((publication.id, path));
        }
        if part_indexes.len() <= 1 {
            for candidate in &mut candidates {
                candidate.publisher = Publisher::Only;
            }
        }
        mark_replaced_parts(&mut candidates);
        for Candidate {
            entry, is_replaced, ..
        } in candidates
        {
            if is_replaced {
                table.replaced_entries.push(entry);
            } else {
                table.entries.push(entry);
            }
        }
        Ok(table)
    }

    pub(super) fn list_file_names(&self) -> Vec<String> {
        let mut names = Vec::from_iter(
            self.entries
                .iter()
                .map(|entry| entry.part.summary.name.clone()),
        );
        names.dedup();
        names
    }

    /// Reads the single publication at `path`.
    pub(super) fn load_publication(path: &Path) -> Result<Self, HolderError> {
        let Publication { id, parts, .. } = read_index(path)?;
        Ok(Self {
            publications: vec![(id, path.to_owned())],
            entries: create_entries(parts, path).collect(),
            ..Self::default()
        })
    }
}

/// Returns those of a table's `entries` that may overlap `segment` of the file `name`.
pub(super) fn find_window_parts<'a>(
    entries: &'a [PartEntry],
    name: &str,
    segment: &Extent,
) -> &'a [PartEntry] {
    let key = (name, get_window_index(segment));
    let entries = &entries[entries.partition_point(|entry| entry.get_key() < key)..];
    &entries[..entries.partition_point(|entry| entry.get_key() == key)]
}

/// Durably copies the publication at `incoming_path` into the version's `directory`.
///
/// A repetition adds a second copy, which supersedes the first.
pub(super) fn adopt_publication(incoming_path: &Path, directory: &Path) -> Result<(), HolderError> {
    let mut publication: Publication = read_index(incoming_path)?;
    // The node may run as another user, or in another container, than the publisher.
    run_steps_in_parallel(&publication.parts, |Part { source, .. }| {
        File::open(&source.path)
            .map(drop)
            .context("open", &source.path)
    })?;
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
    let mirror_path = path.with_extension(PARTS_MIRROR_EXTENSION);
    if let Some(indexes) = read_preserved_indexes(incoming_path)? {
        preserve_parts(&mut publication.parts, &indexes, &path)?;
        write_index(&mirror_path, &publication)?;
    } else {
        // An adoption that has failed may have left it.
        ignore_not_found(fs::remove_file(&mirror_path)).context("remove", &mirror_path)?;
    }
    write_index(&path, &publication)
}

/// Returns the numbers of the publications in `directory`.
pub(super) fn list_publications(directory: &Path) -> Result<BTreeSet<u64>, HolderError> {
    let entries = list_numbered(directory, PARTS_EXTENSION)?;
    Ok(entries.into_iter().map(|(number, _)| number).collect())
}

/// Returns whether `directory` has publications.
pub(super) fn has_publications(directory: &Path) -> Result<bool, HolderError> {
    Ok(!list_numbered(directory, PARTS_EXTENSION)?.is_empty())
}

/// Removes the publications in `directory`, oldest first, so that none is ever uncovered.
pub(super) fn remove_publications(directory: &Path) -> Result<(), HolderError> {
    for (_, path) in list_numbered(directory, PARTS_EXTENSION)? {
        remove_index(&path, HASHES_EXTENSION);
        let _ = fs::remove_file(path.with_extension(PARTS_MIRROR_EXTENSION));
    }
    Ok(())
}

/// Durably removes the publications whose index files are `paths`, which are in one directory.
pub(super) fn discard_publications(paths: &[PathBuf]) -> Result<(), HolderError> {
    for path in paths {
        fs::remove_file(path).context("remove", path)?;
        // Hashes without an index are ignored, and are removed with their version.
        for extension in [HASHES_EXTENSION, PARTS_MIRROR_EXTENSION] {
            let _ = fs::remove_file(path.with_extension(extension));
        }
    }
    let directory = paths.first().map(|path| get_parent_directory(path));
    directory.map_or(Ok(()), |path| {
        Ok(sync_directory(path).context("sync", path)?)
    })
}

/// Returns the index of the aligned window of the largest segment size that contains `extent`.
fn get_window_index(extent: &Extent) -> u64 {
    extent.bounds().start / MAX_SEGMENT_BYTES
}

/// Sorts `candidates`, which are newest first, for a [`PartTable`], and marks the replaced ones. A
/// newer part of the same file and publisher replaces what it covers, and every part with another
/// file size. That lasts even if the newer part is replaced in turn.
fn mark_replaced_parts(candidates: &mut [Candidate]) {
    candidates.sort_by(|left, right| left.entry.get_key().0.cmp(right.entry.get_key().0));
    for file in
        candidates.chunk_by_mut(|left, right| left.entry.get_key().0 == right.entry.get_key().0)
    {
        // For each publisher, the size that all its newer parts have, if they agree.
        let mut newer_lengths = HashMap::new();
        for candidate in file.iter_mut() {
            let length = Some(candidate.entry.part.summary.file_length);
            let newer_length = newer_lengths.entry(candidate.publisher).or_insert(length);
            if *newer_length != length {
                (*newer_length, candidate.is_replaced) = (None, true);
            }
        }
        file.sort_by_key(|candidate| candidate.entry.get_key().1);
    }
    for window in
        candidates.chunk_by_mut(|left, right| left.entry.get_key() == right.entry.get_key())
    {
        let mut newer_extents = HashMap::<_, Vec<&Extent>>::new();
        for candidate in window {
            record_progress();
            let extent = &candidate.entry.part.summary.extent;
            let newer_extents = newer_extents.entry(candidate.publisher).or_default();
            if newer_extents.iter().any(|newer| newer.covers(extent)) {
                candidate.is_replaced = true;
            } else {
                newer_extents.push(extent);
            }
        }
    }
}

fn create_entries(parts: Vec<Part>, index_path: &Path) -> impl Iterator<Item = PartEntry> {
    let hashes_path: Arc<Path> = index_path.with_extension(HASHES_EXTENSION).into();
    parts.into_iter().map(move |part| PartEntry {
        part,
        hashes_path: hashes_path.clone(),
    })
}
