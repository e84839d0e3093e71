//! A worker's view of a version: its selection and the records that the selection touches.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::error::check_limit;
use crate::limits::*;
use crate::{
    CellId, Extent, FileId, FileRecord, LayoutError, Lineage, RangeSet, SegmentId, SegmentRecord,
    Selection, VersionInfo, validate_file_name,
};

type Fields = (VersionInfo, Selection, Vec<FileRecord>, Vec<SegmentRecord>);

/// Maps a request's bytes to segments, leaves, cells and offsets in the packed output.
///
/// A segment ID that is not among the records has no selected bytes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Fields")]
pub struct RequestLayout {
    version: VersionInfo,
    selection: Arc<Selection>,
    files: Vec<FileRecord>,
    segments: Vec<SegmentRecord>,
    /// The number of selected bytes before each file, and then their total.
    packed_starts: Vec<u64>,
    /// The selected bytes of each segment.
    selected_extents: Vec<Extent>,
    /// The indexes of the segments in the order of their files. Empty if that is the order of their IDs.
    file_order: Vec<u32>,
}

impl RequestLayout {
    /// Checks that the names are safe, that the selection lies within its `files`, and that the
    /// `segments` cover it. The records may come in any order.
    pub fn new(
        version: VersionInfo,
        selection: impl Into<Arc<Selection>>,
        mut files: Vec<FileRecord>,
        mut segments: Vec<SegmentRecord>,
    ) -> Result<Self, LayoutError> {
        check_limit(
            "cell shift",
            version.cell_shift.into(),
            MAX_SEGMENT_BYTES.ilog2().into(),
        )?;
        let selection = selection.into();
        files.sort_by_key(|file| file.id);
        segments.sort_by_key(|segment| segment.id);
        let packed_starts = compute_packed_starts(&selection, &files)?;
        let mut layout = Self {
            version,
            selection,
            files,
            segments,
            packed_starts,
            selected_extents: Vec::new(),
            file_order: Vec::new(),
        };
        layout.check_segments()?;
        if !layout.segments.is_sorted_by_key(|segment| segment.file) {
            layout.file_order = (0..layout.segments.len() as u32).collect();
            (layout.file_order).sort_by_key(|&index| layout.segments[index as usize].file);
        }
        let select = |segment: &SegmentRecord| match layout.selection.get_extent(segment.file) {
            Some(extent) => segment.extent.intersect(extent),
            None => Err(LayoutError::UnknownFile(segment.file)),
        };
        layout.selected_extents = layout
            .segments
            .iter()
            .map(select)
            .collect::<Result<_, _>>()?;
        let actual = layout.selected_extents.iter().map(Extent::byte_count).sum();
        match layout.requested_bytes() {
            expected if expected != actual => {
                Err(LayoutError::IncompleteRecords { expected, actual })
            }
            _ => Ok(layout),
        }
    }

    fn check_segments(&self) -> Result<(), LayoutError> {
        let (mut min_id, mut min_cell) = (0, 0);
        let (mut previous_file, mut is_started) = (None, vec![false; self.files.len()]);
        for segment in &self.segments {
            let fail = |reason| {
                Err(LayoutError::InvalidSegmentRecord {
                    id: segment.id,
                    reason,
                })
            };
            let index = self.find_file_index(segment.file);
            let index = index.ok_or(LayoutError::UnknownFile(segment.file))?;
            let file = &self.files[index];
            let bounds = segment.extent.bounds();
            let span = bounds.end - bounds.start;
            if span == 0 || span > MAX_SEGMENT_BYTES || bounds.end > file.length {
                return fail("its extent is empty, spans more than 1 GiB or exceeds the file");
            }
            if segment.id as usize >= MAX_SEGMENT_COUNT || segment.first_cell > CellId::MAX / 2 {
                return fail("its ID or first cell is out of range");
            }
            // Only a child has its files in another order than their segments.
            let is_file_in_order = match self.version.lineage {
                Lineage::Child { .. } => previous_file == Some(index) || !is_started[index],
                _ => previous_file <= Some(index),
            };
            if segment.id < min_id || !is_file_in_order || segment.first_cell < min_cell {
                return fail("its ID, file or first cell is out of order");
            }
            (min_id, previous_file, is_started[index]) = (segment.id + 1, Some(index), true);
            min_cell = segment
                .get_cell_grid(self.version.cell_shift)
                .get_cells()
                .end;
        }
        Ok(())
    }

    /// Returns the version.
    pub fn version(&self) -> &VersionInfo {
        &self.version
    }

    /// Returns the selection.
    pub fn selection(&self) -> &Arc<Selection> {
        &self.selection
    }

    /// Returns the selected files in ascending order of ID.
    pub fn files(&self) -> &[FileRecord] {
        &self.files
    }

    /// Returns the segments in ascending order of ID. Those of one file are consecutive.
    pub fn segments(&self) -> &[SegmentRecord] {
        &self.segments
    }

    /// Returns whether the order of the segments is that of their files, as without a parent.
    pub fn has_segments_in_file_order(&self) -> bool {
        self.file_order.is_empty()
    }

    /// Iterates over the segments in the order of their files and first bytes.
    pub fn iter_segments_in_file_order(&self) -> impl Iterator<Item = &SegmentRecord> {
        let indexes = 0..self.segments.len();
        indexes.map(|rank| {
            &self.segments[self
                .file_order
                .get(rank)
                .map_or(rank, |&index| index as usize)]
        })
    }

    /// Returns the segments of `file`.
    pub fn get_file_segments(&self, file: FileId) -> &[SegmentRecord] {
        let start = if self.has_segments_in_file_order() {
            self.segments.partition_point(|segment| segment.file < file)
        } else {
            let is_before = |&index: &u32| self.segments[index as usize].file < file;
            let index = self
                .file_order
                .get(self.file_order.partition_point(is_before));
            index.map_or(self.segments.len(), |&index| index as usize)
        };
        let later = &self.segments[start..];
        &later[..later.partition_point(|segment| segment.file == file)]
    }

    /// Returns the number of selected bytes.
    pub fn requested_bytes(&self) -> u64 {
        self.packed_starts[self.files.len()]
    }

    /// Returns the position of `file` in [`Self::files`].
    pub fn find_file_index(&self, file: FileId) -> Option<usize> {
        let index = count_lower_ids(&self.files, file, |record| record.id);
        (self.files.get(index)?.id == file).then_some(index)
    }

    /// Returns the position of `segment` in [`Self::segments`].
    pub fn find_segment_index(&self, segment: SegmentId) -> Option<usize> {
        let index = count_lower_ids(&self.segments, segment, |record| record.id);
        (self.segments.get(index)?.id == segment).then_some(index)
    }

    /// Returns the record of `file`.
    pub fn get_file(&self, file: FileId) -> Option<&FileRecord> {
        Some(&self.files[self.find_file_index(file)?])
    }

    /// Returns the record of `segment`.
    pub fn get_segment(&self, segment: SegmentId) -> Option<&SegmentRecord> {
        Some(&self.segments[self.find_segment_index(segment)?])
    }

    /// Returns the selected bytes of `segment`. A loop can query this instead of the layout, and
    /// save the search for the segment.
    pub fn get_selected_extent(&self, segment: SegmentId) -> &Extent {
        static EMPTY: Extent = Extent::EMPTY;
        self.find_segment_index(segment)
            .map_or(&EMPTY, |index| &self.selected_extents[index])
    }

    /// Returns the selected bytes of `segment` among the file offsets `window`.
    pub fn get_selected_bytes(&self, segment: SegmentId, window: Range<u64>) -> RangeSet {
        self.get_selected_extent(segment).expand(window)
    }

    /// Returns the number of selected bytes of `segment` among the file offsets `window`.
    pub fn count_selected_bytes(&self, segment: SegmentId, window: Range<u64>) -> u64 {
        self.get_selected_extent(segment).count_bytes(window)
    }

    /// Returns those `leaves` of `segment` that contain a selected byte.
    pub fn get_selected_leaves(&self, segment: SegmentId, leaves: Range<u64>) -> RangeSet {
        self.get_selected_extent(segment).expand_leaves(leaves)
    }

    /// Returns the first selected leaf of `segment` at or after `from_leaf`.
    pub fn find_selected_leaf(&self, segment: SegmentId, from_leaf: u64) -> Option<u64> {
        let offset = from_leaf.saturating_mul(LEAF_BYTES);
        Some(self.get_selected_extent(segment).find_next(offset)? / LEAF_BYTES)
    }

    /// Returns the last selected leaf of `segment` strictly below `end_leaf`.
    pub fn find_previous_selected_leaf(&self, segment: SegmentId, end_leaf: u64) -> Option<u64> {
        let end = end_leaf.saturating_mul(LEAF_BYTES);
        Some(self.get_selected_extent(segment).find_previous(end)? / LEAF_BYTES)
    }

    /// Returns the number of selected bytes in earlier files and below `offset` in `file`.
    pub fn get_packed_offset(&self, file: FileId, offset: u64) -> u64 {
        self.create_packer(file)(offset)
    }

    /// Returns [`Self::get_packed_offset`] for `file`, which saves a loop the search for that file.
    pub fn create_packer(&self, file: FileId) -> impl Fn(u64) -> u64 {
        let index = count_lower_ids(&self.files, file, |record| record.id);
        let (start, end) = (self.packed_starts[index], self.packed_starts.get(index + 1));
        let byte_count = end.map_or(0, |end| end - start);
        let extent = self.selection.get_extent(file);
        move |offset| {
            start
                + extent.map_or(0, |extent| {
                    extent.count_bytes_before(offset).min(byte_count)
                })
        }
    }

    /// Returns exactly the cells that contain a selected byte.
    pub fn get_cells(&self) -> RangeSet {
        let pairs = self.segments.iter().zip(&self.selected_extents);
        let shift = self.version.cell_shift;
        pairs
            .flat_map(|(segment, extent)| segment.get_cell_grid(shift).find_cells(extent))
            .collect()
    }
}

/// Returns the number of `records` whose ID is below `id`. IDs ascend, and are often consecutive.
#[inline]
fn count_lower_ids<T>(records: &[T], id: u32, get_id: impl Fn(&T) -> u32) -> usize {
    let index = id.saturating_sub(records.first().map_or(0, &get_id)) as usize;
    match records.get(index) {
        Some(record) if get_id(record) == id => index,
        _ => records.partition_point(|record| get_id(record) < id),
    }
}

fn compute_packed_starts(
    selection: &Selection,
    files: &[FileRecord],
) -> Result<Vec<u64>, LayoutError> {
    let mut packed_starts = Vec::with_capacity(files.len() + 1);
    let mut records = files.iter();
    let mut byte_count = 0u64;
    for (file, item) in selection.iter_files() {
        let record = records.next().filter(|record| record.id == file);
        let record = record.ok_or(LayoutError::UnknownFile(file))?;
        validate_file_name(&record.name)?;
        packed_starts.push(byte_count);
        byte_count += item.count_file_bytes(&record.name, record.length)?;
        check_limit("byte count of a selection", byte_count, MAX_FILE_BYTES)?;
    }
    if records.next().is_some() {
        return Err(LayoutError::Malformed(
            "record of a file that is not selected",
        ));
    }
    packed_starts.push(byte_count);
    Ok(packed_starts)
}

impl Serialize for RequestLayout {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.version, &self.selection, &self.files, &self.segments).serialize(serializer)
    }
}

impl TryFrom<Fields> for RequestLayout {
    type Error = LayoutError;

    fn try_from((version, selection, files, segments): Fields) -> Result<Self, LayoutError> {
        Self::new(version, selection, files, segments)
    }
}
