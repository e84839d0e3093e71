//! Construction and validation of a manifest, and the choice of its cell size.

use super::codec::count_common_bytes;
use super::{FileEntry, Manifest, SegmentEntry};
use crate::error::check_limit;
use crate::limits::*;
use crate::{CellId, Extent, Hash, LayoutError, SegmentId, validate_file_name};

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
        let mut new_directories = (count_common_bytes(previous, name)..name.len())
            .filter(|&index| name.as_bytes()[index] == b'/')
            .map(|index| &name[..index]);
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
        let cell_bytes = self
            .total_span
            .div_ceil(TARGET_CELL_COUNT)
            .next_power_of_two();
        manifest.cell_shift = cell_bytes.clamp(GROUP_BYTES, MAX_SEGMENT_BYTES).ilog2();
        let mut cell_count: CellId = 0;
        for segment in 0..manifest.segments.len() {
            manifest.segments[segment].first_cell = cell_count;
            cell_count = manifest.get_segment_cells(segment as SegmentId).end;
        }
        manifest.cell_count = cell_count;
        (manifest.digest, manifest.encoded_bytes) = manifest.hash_encoding();
        manifest.names.shrink_to_fit();
        manifest.files.shrink_to_fit();
        manifest.segments.shrink_to_fit();
        manifest
    }
}
