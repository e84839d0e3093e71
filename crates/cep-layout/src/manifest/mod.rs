//! The immutable description of a sealed version: files, segments, roots and cells.
//!
//! A file costs 24 bytes plus its name, and a contiguous segment 64 bytes. Methods that take an ID
//! panic if it does not exist, as slice indexing does; check IDs from a peer against the counts.

mod builder;
mod codec;
mod demand;
mod directory;

use std::fmt;
use std::ops::Range;

pub use builder::{ManifestBuilder, count_common_bytes};
pub(crate) use builder::{choose_cell_shift, iter_new_directories};
pub(crate) use codec::DigestBuilder;
pub use demand::Cell;
pub(crate) use demand::{RECORD_OVERHEAD_BYTES, estimate_record_bytes};
pub use directory::{FileTable, PathEntry, trim_path};

use crate::search::find_partition;
use crate::{
    CellGrid, CellId, Extent, FileId, FileRecord, Hash, Lineage, Placement, RangeSet, SegmentId,
    SegmentRecord, VersionId, VersionInfo, VersionName,
};

/// The files of a version in the byte order of their names, and their segments.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Manifest {
    /// The concatenated file names.
    names: String,
    files: Vec<FileEntry>,
    segments: Vec<SegmentEntry>,
    /// The extents of the segments that are not contiguous, sorted by ID.
    sparse_extents: Vec<(SegmentId, Extent)>,
    byte_count: u64,
    cell_shift: u32,
    cell_count: u32,
    digest: Hash,
    /// The length of the result of `encode`.
    encoded_bytes: usize,
}

#[derive(Clone, PartialEq, Eq)]
struct FileEntry {
    name_start: usize,
    name_length: u32,
    first_segment: SegmentId,
    length: u64,
}

#[derive(Clone, PartialEq, Eq)]
struct SegmentEntry {
    bounds: Range<u64>,
    /// The largest end of this and the earlier segments of the file, which may be interleaved.
    max_end: u64,
    file: FileId,
    first_cell: CellId,
    root: Hash,
}

impl Manifest {
    /// Returns the hash of the names, the lengths, and each segment's extent and root.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Returns the number of files.
    pub fn file_count(&self) -> u32 {
        self.files.len() as u32
    }

    /// Returns the number of segments. An empty file has none.
    pub fn segment_count(&self) -> u32 {
        self.segments.len() as u32
    }

    /// Returns the number of cells.
    pub fn cell_count(&self) -> u32 {
        self.cell_count
    }

    /// Returns the sum of the file lengths.
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the sum of the lengths of the segments' bounds.
    pub(crate) fn sum_segment_spans(&self) -> u64 {
        let spans = self.segments.iter();
        spans
            .map(|entry| entry.bounds.end - entry.bounds.start)
            .sum()
    }

    /// Returns the base-2 logarithm of the cell size.
    pub fn cell_shift(&self) -> u32 {
        self.cell_shift
    }

    /// Returns the totals, under the `id` and `name` that the catalog gave the version.
    pub fn get_version_info(&self, id: VersionId, name: VersionName) -> VersionInfo {
        VersionInfo {
            id,
            name,
            digest: self.digest,
            cell_shift: self.cell_shift,
            file_count: self.file_count(),
            byte_count: self.byte_count,
            lineage: Lineage::Root,
        }
    }

    /// Returns the name of `file`.
    pub fn get_file_name(&self, file: FileId) -> &str {
        self.get_entry_name(&self.files[file as usize])
    }

    fn get_entry_name(&self, entry: &FileEntry) -> &str {
        &self.names[entry.name_start..][..entry.name_length as usize]
    }

    /// Returns the length of `file`.
    pub fn get_file_length(&self, file: FileId) -> u64 {
        self.files[file as usize].length
    }

    /// Returns the record of `file`.
    pub fn get_file_record(&self, file: FileId) -> FileRecord {
        let name = self.get_file_name(file).to_owned();
        FileRecord {
            id: file,
            name,
            length: self.get_file_length(file),
        }
    }

    /// Returns the segments of `file`, which are ordered by their first byte.
    pub fn get_file_segments(&self, file: FileId) -> Range<SegmentId> {
        let next_file = self.files.get(file as usize + 1);
        let end = next_file.map_or(self.segment_count(), |next| next.first_segment);
        self.files[file as usize].first_segment..end
    }

    /// Returns the file of `segment`.
    pub fn get_segment_file(&self, segment: SegmentId) -> FileId {
        self.segments[segment as usize].file
    }

    /// Returns the Merkle root of `segment`.
    pub fn get_segment_root(&self, segment: SegmentId) -> Hash {
        self.segments[segment as usize].root
    }

    /// Returns the bytes of `segment`.
    pub fn get_segment_extent(&self, segment: SegmentId) -> Extent {
        match self.get_sparse_extent(segment) {
            Some(extent) => extent.clone(),
            None => self.segments[segment as usize].bounds.clone().into(),
        }
    }

    /// Returns whether every segment is one run, so that consecutive cells of a file are adjacent.
    pub fn has_contiguous_segments(&self) -> bool {
        self.sparse_extents.is_empty()
    }

    fn get_sparse_extent(&self, segment: SegmentId) -> Option<&Extent> {
        let index = self
            .sparse_extents
            .binary_search_by_key(&segment, |entry| entry.0)
            .ok()?;
        Some(&self.sparse_extents[index].1)
    }

    /// Returns the record of `segment`, with its holders in `placement`.
    pub fn get_segment_record(&self, segment: SegmentId, placement: &Placement) -> SegmentRecord {
        let entry = &self.segments[segment as usize];
        SegmentRecord {
            id: segment,
            file: entry.file,
            extent: self.get_segment_extent(segment),
            root: entry.root,
            first_cell: entry.first_cell,
            holders: placement.get_holders(segment).to_vec(),
        }
    }

    /// Returns the mapping between the cells of `segment` and file offsets.
    pub fn get_cell_grid(&self, segment: SegmentId) -> CellGrid {
        let SegmentEntry {
            bounds, first_cell, ..
        } = &self.segments[segment as usize];
        CellGrid {
            bounds: bounds.clone(),
            first_cell: *first_cell,
            cell_shift: self.cell_shift,
        }
    }

    /// Returns the cells of `segment`.
    pub fn get_segment_cells(&self, segment: SegmentId) -> Range<CellId> {
        self.get_cell_grid(segment).get_cells()
    }

    /// Returns the cells of `segments`. Segments that do not exist are ignored.
    pub fn find_cells(&self, segments: &RangeSet) -> RangeSet {
        let get_first_cell = |segment: u64| {
            let entry = self.segments.get(segment.min(u32::MAX.into()) as usize);
            u64::from(entry.map_or(self.cell_count, |entry| entry.first_cell))
        };
        // A loop of its own, so that the cache misses of a large manifest overlap.
        let runs = segments.ranges().iter();
        let runs =
            Vec::from_iter(runs.map(|run| get_first_cell(run.start)..get_first_cell(run.end)));
        runs.into_iter().collect()
    }

    /// Returns the segment of `cell`, by binary search.
    pub fn find_cell_segment(&self, cell: CellId) -> SegmentId {
        let estimate = (cell.into(), self.cell_count().into());
        let is_before = |index: usize| self.segments[index].first_cell <= cell;
        find_partition(self.segments.len(), estimate, is_before) as SegmentId - 1
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Manifest")
            .field("digest", &blake3::Hash::from(self.digest))
            .field("file_count", &self.file_count())
            .field("segment_count", &self.segment_count())
            .finish_non_exhaustive()
    }
}
