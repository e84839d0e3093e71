//! The parts of a manifest that a worker fetches.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{CellId, Extent, FileId, Hash, NodeId, SegmentId, intersect_ranges};

/// One file of a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecord {
    pub id: FileId,
    pub name: String,
    pub length: u64,
}

/// One segment of a version: bytes of one file with one Merkle root and one set of holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentRecord {
    pub id: SegmentId,
    pub file: FileId,
    pub extent: Extent,
    pub root: Hash,
    pub first_cell: CellId,
    pub holders: Vec<NodeId>,
}

impl SegmentRecord {
    /// Returns the mapping between this segment's cells and file offsets.
    pub fn get_cell_grid(&self, cell_shift: u32) -> CellGrid {
        CellGrid {
            bounds: self.extent.bounds(),
            first_cell: self.first_cell,
            cell_shift,
        }
    }
}

/// The position of a page in the records of a selection. The default is the first page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordCursor {
    pub file: FileId,
    pub segment: SegmentId,
}

/// Records in ascending order of their files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordPage {
    pub files: Vec<FileRecord>,
    pub segments: Vec<SegmentRecord>,
    /// The cursor of the next page, if there is one.
    pub next: Option<RecordCursor>,
}

/// The mapping between the cells of one segment and file offsets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellGrid {
    /// The bounds of the segment, which is not empty.
    pub bounds: Range<u64>,
    pub first_cell: CellId,
    pub cell_shift: u32,
}

impl CellGrid {
    /// Returns the IDs of the segment's cells.
    pub fn get_cells(&self) -> Range<CellId> {
        self.first_cell..self.get_cell(self.bounds.end - 1) + 1
    }

    /// Returns the cell that contains `offset`, which must lie within the bounds.
    pub fn get_cell(&self, offset: u64) -> CellId {
        self.first_cell + ((offset >> self.cell_shift) - self.get_first_block()) as CellId
    }

    /// Returns the file offsets of `cells`, clipped to the bounds.
    pub fn get_offsets(&self, cells: Range<CellId>) -> Range<u64> {
        let get_start = |cell: CellId| {
            (self.get_first_block() + u64::from(cell.saturating_sub(self.first_cell)))
                << self.cell_shift
        };
        intersect_ranges(
            &(get_start(cells.start)..get_start(cells.end)),
            &self.bounds,
        )
    }

    /// Iterates over the runs of cells that contain a byte of `extent`.
    pub fn find_cells(&self, extent: &Extent) -> impl Iterator<Item = Range<u64>> + use<> {
        let (first_block, first_cell) = (self.get_first_block(), u64::from(self.first_cell));
        let blocks = extent
            .expand_blocks(self.bounds.clone(), self.cell_shift)
            .into_iter();
        blocks.map(move |run| {
            run.start - first_block + first_cell..run.end - first_block + first_cell
        })
    }

    fn get_first_block(&self) -> u64 {
        self.bounds.start >> self.cell_shift
    }
}
