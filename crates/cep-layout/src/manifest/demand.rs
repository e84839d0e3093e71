//! The files, segments and cells that a selection touches, computed without expanding it.

use std::borrow::Cow;
use std::ops::Range;

use super::{Manifest, SegmentEntry};
use crate::{
    CellId, Extent, FileId, LayoutError, Placement, RangeSet, RecordCursor, RecordPage, SegmentId,
    SegmentRecord, Selection,
};

/// An upper bound on the encoded size of a record, without its name, extent and holders.
pub(crate) const RECORD_OVERHEAD_BYTES: usize = 56;
/// An upper bound on the encoded size of a holder ID.
const HOLDER_BYTES: usize = 10;

/// The bytes of one cell.
#[derive(Clone, Debug)]
pub struct Cell<'a> {
    pub segment: SegmentId,
    pub file: FileId,
    /// The file offsets of the cell, clipped to the bounds of the segment.
    pub offsets: Range<u64>,
    /// The bytes of the segment, unless it is contiguous.
    sparse_extent: Option<&'a Extent>,
}

impl Cell<'_> {
    /// Returns the number of bytes. A cell of a strided segment may have none.
    pub fn count_bytes(&self) -> u64 {
        self.count_extent_bytes(Extent::everything())
    }

    /// Returns the number of bytes that `selection` selects in this cell.
    pub fn count_selected_bytes(&self, selection: &Selection) -> u64 {
        selection
            .get_extent(self.file)
            .map_or(0, |extent| self.count_extent_bytes(extent))
    }

    /// Returns the number of bytes that both selections select in this cell. The result is exact
    /// under the conditions of [`Extent::count_overlap`].
    pub fn count_overlap(&self, left: &Selection, right: &Selection) -> u64 {
        let (Some(left), Some(right)) = (left.get_extent(self.file), right.get_extent(self.file))
        else {
            return 0;
        };
        match self.sparse_extent {
            Some(_) => self
                .restrict(left)
                .count_overlap(right, self.offsets.clone()),
            None => left.count_overlap(right, self.offsets.clone()),
        }
    }

    /// Returns the bytes that `selection` selects in this cell, or a superset of them under the
    /// conditions of [`Extent::intersect_approximately`].
    pub fn select_bytes(&self, selection: &Selection) -> Extent {
        let extent = selection.get_extent(self.file);
        extent.map_or(Extent::EMPTY, |extent| self.restrict(extent))
    }

    fn restrict(&self, extent: &Extent) -> Extent {
        let clipped = extent.clip(self.offsets.clone());
        match self.sparse_extent {
            Some(sparse) => sparse.intersect_approximately(&clipped),
            None => clipped,
        }
    }

    fn count_extent_bytes(&self, extent: &Extent) -> u64 {
        match self.sparse_extent {
            Some(sparse) => sparse.count_overlap(extent, self.offsets.clone()),
            None => extent.count_bytes(self.offsets.clone()),
        }
    }
}

impl Manifest {
    /// Returns the bytes of `cell`, after a binary search for its segment.
    pub fn get_cell(&self, cell: CellId) -> Cell<'_> {
        self.get_cell_range(self.find_cell_segment(cell), cell..cell + 1)
    }

    /// Returns the bytes of those `cells` that belong to `segment`, as if they were one cell.
    pub fn get_cell_range(&self, segment: SegmentId, cells: Range<CellId>) -> Cell<'_> {
        Cell {
            segment,
            file: self.get_segment_file(segment),
            offsets: self.get_cell_grid(segment).get_offsets(cells),
            sparse_extent: self.get_sparse_extent(segment),
        }
    }

    /// Checks that every file and byte of `selection` exists, and returns the number of bytes.
    pub fn check_selection(&self, selection: &Selection) -> Result<u64, LayoutError> {
        selection
            .iter_files()
            .try_fold(0, |byte_count, (file, item)| {
                let entry = self
                    .files
                    .get(file as usize)
                    .ok_or(LayoutError::UnknownFile(file))?;
                Ok(byte_count + item.count_file_bytes(self.get_entry_name(entry), entry.length)?)
            })
    }

    /// Returns the first segment at or after `first_segment` that contains a selected byte.
    pub fn find_selected_segment(
        &self,
        selection: &Selection,
        first_segment: SegmentId,
    ) -> Option<SegmentId> {
        let mut segment = first_segment;
        loop {
            let entry = self.segments.get(segment as usize)?;
            let (file, item) = selection.find_file(entry.file)?;
            if file > entry.file {
                segment = self.files.get(file as usize)?.first_segment;
                continue;
            }
            let end = self.get_file_segments(file).end;
            if let Some(found) = self.find_extent_segment(item.get_extent(), segment..end) {
                return Some(found);
            }
            segment = end;
        }
    }

    /// Returns the first of `segments`, which belong to one file, that contains a byte of `extent`.
    pub(crate) fn find_extent_segment(
        &self,
        extent: &Extent,
        segments: Range<SegmentId>,
    ) -> Option<SegmentId> {
        let mut segment = segments.start;
        while segment < segments.end {
            let entry = &self.segments[segment as usize];
            let next_byte = extent.find_next(entry.bounds.start).unwrap_or(u64::MAX);
            let overlaps = |sparse: &Extent| sparse.count_overlap(extent, sparse.bounds()) > 0;
            if next_byte < entry.bounds.end && self.get_sparse_extent(segment).is_none_or(overlaps)
            {
                return Some(segment);
            }
            segment += 1;
            let later = &self.segments[segment as usize..segments.end as usize];
            // The next selected segment is usually near, so an exponential search bounds it first.
            let is_passed = |later: &SegmentEntry| later.max_end <= next_byte;
            let mut length = 1;
            while later.get(length).is_some_and(is_passed) {
                length *= 2;
            }
            segment += later[..length.min(later.len())].partition_point(is_passed) as SegmentId;
        }
        None
    }

    /// Iterates over the segments at or after `first_segment` that contain a selected byte.
    pub fn iter_selected_segments(
        &self,
        selection: &Selection,
        first_segment: SegmentId,
    ) -> impl Iterator<Item = SegmentId> {
        let first = self.find_selected_segment(selection, first_segment);
        std::iter::successors(first, |segment| {
            self.find_selected_segment(selection, segment + 1)
        })
    }

    /// Iterates over the runs of cells of `segment` that contain a selected byte. The time is
    /// proportional to the runs of cells, and the result is exact under the conditions of
    /// [`Extent::intersect_approximately`].
    pub fn find_selected_cells(
        &self,
        selection: &Selection,
        segment: SegmentId,
    ) -> impl Iterator<Item = Range<u64>> + use<> {
        let extent = selection.get_extent(self.get_segment_file(segment));
        let selected = match (extent, self.get_sparse_extent(segment)) {
            (None, _) => Cow::Owned(Extent::EMPTY),
            (Some(extent), None) => Cow::Borrowed(extent),
            (Some(extent), Some(sparse)) => Cow::Owned(sparse.intersect_approximately(extent)),
        };
        self.get_cell_grid(segment).find_cells(&selected)
    }

    /// Returns all cells that contain a selected byte. For bounded steps, call
    /// [`Self::find_selected_segment`] and [`Self::find_selected_cells`] instead.
    pub fn get_selected_cells(&self, selection: &Selection) -> RangeSet {
        let segments = self.iter_selected_segments(selection, 0);
        segments
            .flat_map(|segment| self.find_selected_cells(selection, segment))
            .collect()
    }

    /// Returns the page at `cursor` of the records that `selection` touches. Its encoding exceeds
    /// `max_bytes` by at most one record.
    pub fn list_records(
        &self,
        placement: &Placement,
        selection: &Selection,
        mut cursor: RecordCursor,
        max_bytes: usize,
    ) -> RecordPage {
        let mut page = RecordPage::default();
        let mut page_bytes = 0;
        while page_bytes <= max_bytes {
            let next_file = selection.find_file(cursor.file).map(|(file, _)| file);
            if let Some(file) = next_file.filter(|&file| file < self.file_count()) {
                let record = self.get_file_record(file);
                page_bytes += RECORD_OVERHEAD_BYTES + record.name.len();
                page.files.push(record);
                cursor.file = file + 1;
            } else if let Some(segment) = self.find_selected_segment(selection, cursor.segment) {
                let record = self.get_segment_record(segment, placement);
                page_bytes += estimate_record_bytes(&record);
                page.segments.push(record);
                cursor.segment = segment + 1;
            } else {
                return page;
            }
        }
        page.next = Some(cursor);
        page
    }
}

/// Returns an upper bound on the encoded size of `record`.
pub(crate) fn estimate_record_bytes(record: &SegmentRecord) -> usize {
    RECORD_OVERHEAD_BYTES + record.extent.encode().len() + HOLDER_BYTES * record.holders.len()
}
