//! Construction and validation of a manifest, and the choice of its cell size.

use super::{FileEntry, Manifest, SegmentEntry};
use crate::error::check_limit;
use crate::limits::*;
use crate::{CellId, Extent, FileTable, Hash, LayoutError, SegmentId, validate_file_name};

/// The cell size is the smallest power of two that cuts the segments into at most this many cells,
/// not counting the partial cells at their edges.
const TARGET_CELL_COUNT: u64 = 1 << 19;

/// Builds a [`Manifest`] file by file.
#[derive(Debug, Default)]
pub struct ManifestBuilder {
    manifest: Manifest,
    /// The sum of the lengths of the segments' bounds.
    total_span: u64,
}

impl ManifestBuilder {
    /// Returns a builder without files.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends a file whose `name` follows all earlier ones in byte order. Its `segments`, each an
    /// extent and its root, must partition the file in the order of [`cut_parts`](crate::cut_parts).
    /// After an error the builder must be discarded.
    pub fn add_file(
        &mut self,
        name: &str,
        length: u64,
        segments: impl IntoIterator<Item = (Extent, Hash)>,
    ) -> Result<(), LayoutError> {
        self.check_name(name)?;
        let manifest = &mut self.manifest;
        check_limit(
            "file count",
            manifest.files.len() as u64 + 1,
            MAX_FILE_COUNT as u64,
        )?;
        let byte_count = manifest.byte_count.saturating_add(length);
        manifest.byte_count = check_limit("byte count of a version", byte_count, MAX_FILE_BYTES)?;
        let file = manifest.file_count();
        manifest.files.push(FileEntry {
            name_start: manifest.names.len(),
            name_length: name.len() as u32,
            first_segment: manifest.segment_count(),
            length,
        });
        manifest.names.push_str(name);

        let fail = |reason| {
            Err(LayoutError::InvalidSegments {
                file: name.to_owned(),
                reason,
            })
        };
        let (mut min_start, mut max_end, mut covered_bytes) = (0, 0, 0);
        for (extent, root) in segments {
            let bounds = extent.bounds();
            if bounds.is_empty() || bounds.end - bounds.start > MAX_SEGMENT_BYTES {
                return fail("a segment is empty or spans more than 1 GiB");
            }
            if bounds.start < min_start || bounds.start > covered_bytes || bounds.end > length {
                return fail("a segment is out of order, follows a gap or exceeds the file");
            }
            let segment = manifest.segment_count();
            check_limit(
                "segment count",
                u64::from(segment) + 1,
                MAX_SEGMENT_COUNT as u64,
            )?;
            min_start = bounds.start + 1;
            max_end = max_end.max(bounds.end);
            covered_bytes += extent.byte_count();
            self.total_span += bounds.end - bounds.start;
            manifest.segments.push(SegmentEntry {
                bounds,
                max_end,
                file,
                first_cell: 0,
                root,
            });
            if !extent.is_contiguous() {
                manifest.sparse_extents.push((segment, extent));
            }
        }
        if covered_bytes != length || max_end != length {
            return fail("the segments do not cover the file exactly once");
        }
        Ok(())
    }

    fn check_name(&self, name: &str) -> Result<(), LayoutError> {
        validate_file_name(name)?;
        let Some(last) = self.manifest.files.last() else {
            return Ok(());
        };
        let previous = self.manifest.get_entry_name(last);
        if previous >= name {
            return Err(LayoutError::UnsortedFile {
                name: name.into(),
                previous: previous.into(),
            });
        }
        // The directories of the previous file have been checked already.
        let mut new_directories = iter_new_directories(previous, name);
        match new_directories.find(|directory| self.manifest.find_file(directory).is_some()) {
            Some(conflict) => Err(LayoutError::FileIsDirectory(conflict.to_owned())),
            None => Ok(()),
        }
    }

    /// Returns the ID of the next segment.
    pub fn segment_count(&self) -> SegmentId {
        self.manifest.segment_count()
    }

    /// Replaces the root of `segment`, which has been added.
    pub fn set_root(&mut self, segment: SegmentId, root: Hash) {
        self.manifest.segments[segment as usize].root = root;
    }

    /// Chooses the cell size, numbers the cells and computes the digest.
    pub fn finish(self) -> Manifest {
        let mut manifest = self.manifest;
        manifest.number_cells(choose_cell_shift(self.total_span, TARGET_CELL_COUNT));
        (manifest.digest, manifest.encoded_bytes) = manifest.hash_encoding();
        manifest.names.shrink_to_fit();
        manifest.files.shrink_to_fit();
        manifest.segments.shrink_to_fit();
        manifest
    }
}

impl Manifest {
    /// Returns the files and segments of `layers` with consecutive IDs, without names or a digest.
    pub(crate) fn concatenate(layers: &[&Self], cell_shift: u32) -> Self {
        let mut manifest = Self {
            files: Vec::with_capacity(layers.iter().map(|layer| layer.files.len()).sum()),
            segments: Vec::with_capacity(layers.iter().map(|layer| layer.segments.len()).sum()),
            ..Self::default()
        };
        for layer in layers {
            let (first_file, first_segment) = (manifest.file_count(), manifest.segment_count());
            manifest
                .files
                .extend(layer.files.iter().map(|entry| FileEntry {
                    name_start: 0,
                    name_length: 0,
                    first_segment: first_segment + entry.first_segment,
                    length: entry.length,
                }));
            manifest
                .segments
                .extend(layer.segments.iter().map(|entry| SegmentEntry {
                    file: first_file + entry.file,
                    ..entry.clone()
                }));
            let extents = layer.sparse_extents.iter();
            (manifest.sparse_extents)
                .extend(extents.map(|(id, extent)| (first_segment + id, extent.clone())));
            manifest.byte_count += layer.byte_count;
        }
        manifest.number_cells(cell_shift);
        manifest
    }

    fn number_cells(&mut self, cell_shift: u32) {
        self.cell_shift = cell_shift;
        let mut cell_count: CellId = 0;
        for segment in 0..self.segments.len() {
            self.segments[segment].first_cell = cell_count;
            cell_count = self.get_segment_cells(segment as SegmentId).end;
        }
        self.cell_count = cell_count;
    }
}

/// Returns the shift of the smallest cells of which `total_span` bytes have at most `cell_count`.
pub(crate) fn choose_cell_shift(total_span: u64, cell_count: u64) -> u32 {
    let cell_bytes = total_span.div_ceil(cell_count).next_power_of_two();
    cell_bytes.clamp(GROUP_BYTES, MAX_SEGMENT_BYTES).ilog2()
}

/// Iterates over the directories of the file `name` that the file `previous` is not in.
pub(crate) fn iter_new_directories<'a>(
    previous: &str,
    name: &'a str,
) -> impl Iterator<Item = &'a str> + use<'a> {
    (count_common_bytes(previous, name)..name.len())
        .filter(|&index| name.as_bytes()[index] == b'/')
        .map(|index| &name[..index])
}

/// Returns the length of the longest common prefix of `left` and `right`.
pub fn count_common_bytes(left: &str, right: &str) -> usize {
    let (left, right) = (left.as_bytes(), right.as_bytes());
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    let bytes = left[start..].iter().zip(&right[start..]);
    start + bytes.take_while(|(left, right)| left == right).count()
}
