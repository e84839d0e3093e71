//! Binds published parts to the segments of a sealed version.
//!
//! A binding has the segments' records and trees, and replaces the publications that it was made
//! from. The trees are synced before the index is written.

use std::fs::File;
use std::path::Path;

use cep_layout::{
    CellId, Extent, FileRecord, Hash, RangeSet, SegmentId, SegmentRecord, VersionInfo,
};
use cep_proof::Row;
use rayon::prelude::*;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::error::HolderError;
use super::file_names::TREES_EXTENSION;
use super::fragment::Fragment;
use super::groups::{hash_readable_groups, list_groups};
use super::part_tree::PartTree;
use super::parts::{PartEntry, PartTable, find_window_parts};
use super::progress::record_progress;
use super::source_file::SourceFile;
use super::stored_tree::StoredTree;
use crate::files::{replace_file, sync_file};
use crate::io_error::IoContext;

/// The limit of the files from which a node serves one segment after a seal. Each takes a binding.
const MAX_SOURCES_PER_SEGMENT: usize = 8;

/// The segments of one binding, each with a part that covers it. Those of one part are adjacent.
pub(super) type Assignments<'a> = Vec<(&'a PartEntry, &'a SegmentRecord)>;

/// The catalog's records of some files of a sealed version, each list in ID order.
pub struct SealedRecords<'a> {
    pub version: &'a VersionInfo,
    pub files: &'a [FileRecord],
    pub segments: &'a [SegmentRecord],
}

/// A segment, and where its bytes and hashes are.
#[derive(Serialize, Deserialize)]
pub(super) struct BoundSegment {
    pub id: SegmentId,
    pub extent: Extent,
    pub root: Hash,
    pub first_cell: CellId,
    pub source: SourceFile,
    pub tree_offset: u64,
    /// Whether the part yielded `root`. If not, a check finds the intact groups.
    pub is_verified: bool,
    /// Set if the part has only some bytes of the segment.
    pub fragment: Option<Box<Fragment>>,
}

/// The content of an index file.
#[derive(Serialize, Deserialize)]
pub(super) struct Binding {
    pub version: VersionInfo,
    pub segments: Vec<BoundSegment>,
}

impl Binding {
    /// Durably copies the trees of the fragments, if there are any, from the tree file beside `path`.
    /// The hashes of their absent groups cannot be rebuilt from the node's bytes.
    pub(super) fn write_backup(&self, path: &Path) -> Result<(), HolderError> {
        let mut fragments = self
            .segments
            .iter()
            .filter(|segment| segment.fragment.is_some())
            .peekable();
        if fragments.peek().is_none() {
            return Ok(());
        }
        let trees_path = path.with_extension(TREES_EXTENSION);
        let result = replace_file(path, |file| {
            fragments.try_for_each(|segment| {
                let tree = segment.locate_tree();
                let (rows, result) = tree.read_rows(&trees_path, &segment.extent);
                result.and_then(|()| tree.write_rows(file, &rows))
            })
        });
        Ok(result.map(drop).context("copy hashes to", path)?)
    }
}

impl SealedRecords<'_> {
    /// Returns the name of the file of `segment`.
    pub(super) fn get_file_name(&self, segment: &SegmentRecord) -> &str {
        let index = self
            .files
            .binary_search_by_key(&segment.file, |file| file.id);
        index.map_or("", |index| &self.files[index].name)
    }

    /// Pairs each segment with the parts that cover it. A binding has one copy of a segment, so
    /// there are several results if the parts are in several files, and there is at least one.
    pub(super) fn assign_segments<'a>(&'a self, table: &'a PartTable) -> Vec<Assignments<'a>> {
        let sources = self.segments.par_iter().map(|segment| {
            record_progress();
            (self.select_sources(table, segment), segment)
        });
        let mut bindings = vec![Assignments::new()];
        for (entries, segment) in sources.collect::<Vec<_>>() {
            bindings.resize(bindings.len().max(entries.len()), Vec::new());
            for (assignments, entry) in bindings.iter_mut().zip(entries) {
                assignments.push((entry, segment));
            }
        }
        for assignments in &mut bindings {
            assignments.sort_by_key(|&(entry, _)| std::ptr::from_ref(entry));
        }
        bindings
    }

    /// Returns the segments that a part of `table` covers, except where it is known to differ.
    pub(super) fn select_matching_segments(&self, table: &PartTable) -> Vec<SegmentRecord> {
        let assignments = self.assign_segments(table).remove(0);
        let parts = assignments.par_chunk_by(|left, right| std::ptr::eq(left.0, right.0));
        let matching = parts.flat_map_iter(|assignments| {
            let tree = PartTree::load(assignments[0].0).ok();
            assignments
                .iter()
                .map(|&(_, segment)| segment)
                .filter(move |segment| {
                    let root = tree
                        .as_ref()
                        .and_then(|tree| tree.compute_root(&segment.extent).ok());
                    root.is_none_or(|root| root == segment.root)
                })
        });
        let mut segments: Vec<_> = matching.cloned().collect();
        segments.sort_by_key(|segment| segment.id);
        segments
    }

    /// Returns the current parts that cover `segment`, unless only replaced ones have its content. An
    /// old copy of the data directory may have later publications that the seal has discarded, and a seal
    /// by an earlier release may have included a replaced part.
    fn select_sources<'a>(
        &self,
        table: &'a PartTable,
        segment: &SegmentRecord,
    ) -> Vec<&'a PartEntry> {
        let name = self.get_file_name(segment);
        let iter_covering = |entries| {
            let entries = find_window_parts(entries, name, &segment.extent).iter();
            entries.filter(|entry| entry.part.summary.extent.covers(&segment.extent))
        };
        if table.has_unconfirmed_parts {
            let entries =
                iter_covering(&table.entries).chain(iter_covering(&table.replaced_entries));
            let matching =
                select_distinct_files(entries.filter(|entry| has_content(entry, segment)));
            if !matching.is_empty() {
                return matching;
            }
        }
        let current = select_distinct_files(iter_covering(&table.entries));
        let replaced = iter_covering(&table.replaced_entries).filter(|entry| {
            let root = entry.part.summary.root;
            current.iter().all(|other| other.part.summary.root != root)
        });
        if replaced.clone().next().is_none()
            || current.iter().any(|entry| has_content(entry, segment))
        {
            return current;
        }
        let matching = replaced.clone().filter(|entry| has_content(entry, segment));
        let mut choices = [select_distinct_files(matching), current.clone()].into_iter();
        (choices.find(|entries| !entries.is_empty()))
            .unwrap_or_else(|| select_distinct_files(replaced))
    }

    /// Writes and syncs the trees of the segments in `assignments`, and returns their binding.
    pub(super) fn write_trees(
        &self,
        assignments: &Assignments,
        path: &Path,
    ) -> Result<Binding, HolderError> {
        let mut end_offset = 0;
        let segments = assignments.iter().map(|&(entry, record)| {
            record_progress();
            let segment = BoundSegment::new(record, entry, end_offset);
            end_offset = segment.locate_tree().get_end_offset();
            (entry, segment)
        });
        let mut segments: Vec<_> = segments.collect();
        let file = File::create(path).context("create", path)?;
        let parts = segments.par_chunk_by_mut(|left, right| std::ptr::eq(left.0, right.0));
        let result = parts.try_for_each(|segments| {
            let part_tree = PartTree::load(segments[0].0);
            let part_tree = part_tree
                .inspect_err(|error| tracing::warn!("{error}"))
                .ok();
            segments.par_iter_mut().try_for_each(|(_, segment)| {
                let tree = segment.locate_tree();
                let (rows, root) = tree.fold_rows(segment.get_groups(part_tree.as_ref())?);
                segment.is_verified = root == segment.root;
                tree.write_rows(&file, &rows)
            })
        });
        result
            .and_then(|()| sync_file(&file))
            .context("write", path)?;
        let segments = segments.into_iter().map(|(_, segment)| segment).collect();
        Ok(Binding {
            version: self.version.clone(),
            segments,
        })
    }
}

/// Returns the first of `entries` for each file.
fn select_distinct_files<'a>(entries: impl Iterator<Item = &'a PartEntry>) -> Vec<&'a PartEntry> {
    let mut selected: Vec<&PartEntry> = Vec::new();
    for entry in entries {
        let source = &entry.part.source;
        if !selected
            .iter()
            .any(|other| other.part.source.has_same_location(source))
        {
            selected.push(entry);
            if selected.len() == MAX_SOURCES_PER_SEGMENT {
                break;
            }
        }
    }
    selected
}

/// Returns whether the part of `entry`, which covers `segment`, is known to yield its root.
fn has_content(entry: &PartEntry, segment: &SegmentRecord) -> bool {
    let summary = &entry.part.summary;
    if summary.extent.byte_count() == segment.extent.byte_count() {
        return summary.root == segment.root;
    }
    let root = PartTree::load(entry).and_then(|tree| tree.compute_root(&segment.extent));
    root.is_ok_and(|root| root == segment.root)
}

/// Fails unless `directory` has about the space that the bindings of `table` will need. An
/// allocation also respects quotas, which the free space of the file system does not.
pub(super) fn check_binding_space(table: &PartTable, directory: &Path) -> Result<(), HolderError> {
    let sizes = table.entries.iter().map(|PartEntry { part, .. }| {
        record_progress();
        let hash_count = 2 * list_groups(&part.summary.extent).count();
        hash_count * size_of::<Hash>() as u64 + cep_messages::encode(part).len() as u64
    });
    let byte_count = sizes.sum();
    if byte_count == 0 {
        return Ok(());
    }
    let path = directory.join("reservation");
    let result = File::create(&path).and_then(|file| {
        match fallocate(file, FallocateFlags::empty(), 0, byte_count) {
            Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
            _ => Ok(()),
        }
    });
    let _ = std::fs::remove_file(&path);
    Ok(result.context("reserve space for hashes in", directory)?)
}

impl BoundSegment {
    pub(super) fn new(record: &SegmentRecord, entry: &PartEntry, tree_offset: u64) -> Self {
        Self {
            id: record.id,
            extent: record.extent.clone(),
            root: record.root,
            first_cell: record.first_cell,
            source: entry.part.source.clone(),
            tree_offset,
            is_verified: false,
            fragment: None,
        }
    }

    /// Returns the groups that the segment has and this copy of it does not.
    pub(super) fn get_absent_groups(&self) -> &RangeSet {
        static EMPTY: RangeSet = RangeSet::new();
        self.fragment
            .as_ref()
            .map_or(&EMPTY, |fragment| &fragment.absent_groups)
    }

    /// Returns the groups that are neither absent nor edges.
    pub(super) fn list_source_groups(&self) -> RangeSet {
        let groups = list_groups(&self.extent).subtract(self.get_absent_groups());
        match &self.fragment {
            Some(fragment) => groups.subtract(&fragment.copied_groups),
            None => groups,
        }
    }

    /// Returns the groups that are read from the published file or from the edge file.
    pub(super) fn list_file_groups(&self) -> RangeSet {
        let groups = list_groups(&self.extent).subtract(self.get_absent_groups());
        match &self.fragment {
            Some(fragment) if fragment.get_edge_file_position().is_none() => {
                groups.subtract(&fragment.copied_groups)
            }
            _ => groups,
        }
    }

    /// Computes the positions of the segment's stored hashes.
    pub(super) fn locate_tree(&self) -> StoredTree {
        StoredTree::new(&self.extent, self.tree_offset)
    }

    /// Takes the group hashes from the part, or from the file if the part's are damaged.
    fn get_groups(&self, part_tree: Option<&PartTree>) -> std::io::Result<Row> {
        match part_tree {
            Some(part_tree) => Ok(part_tree.derive_groups(&self.extent).groups),
            None => hash_readable_groups(&self.source, &self.extent, list_groups(&self.extent)),
        }
    }
}
