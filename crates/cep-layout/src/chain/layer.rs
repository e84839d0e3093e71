//! One layer of a chain, and the numbering of its cells.

use std::ops::Range;
use std::sync::Arc;

use super::file_map::FileMap;
use crate::{CellGrid, CellId, FileId, Manifest, RangeSet, SegmentId};

/// The position of a layer in its chain. The root has 0.
pub type LayerIndex = usize;

#[derive(Clone, Debug)]
pub(super) struct Layer {
    pub(super) manifest: Arc<Manifest>,
    pub(super) first_file: FileId,
    pub(super) first_segment: SegmentId,
    /// The files of the layer's version, and the size of its cells.
    pub(super) files: Arc<FileMap>,
    pub(super) cell_shift: u32,
}

#[derive(Clone, Debug)]
pub(super) struct CellNumbering {
    pub(super) cell_shift: u32,
    pub(super) layer_count: usize,
    pub(super) cell_count: u32,
    pub(super) first_cells: Vec<CellId>,
}

impl CellNumbering {
    pub(super) fn new(cell_shift: u32) -> Self {
        Self {
            cell_shift,
            layer_count: 0,
            cell_count: 0,
            first_cells: Vec::new(),
        }
    }

    pub(super) fn add_layer(&mut self, manifest: &Manifest) {
        self.layer_count += 1;
        for segment in 0..manifest.segment_count() {
            let first_cell = self.cell_count;
            self.first_cells.push(first_cell);
            let grid = CellGrid {
                first_cell,
                cell_shift: self.cell_shift,
                ..manifest.get_cell_grid(segment)
            };
            self.cell_count = grid.get_cells().end;
        }
    }
}

impl Layer {
    pub(super) fn get_files(&self) -> Range<FileId> {
        self.first_file..self.first_file + self.manifest.file_count()
    }

    /// Returns the layer's own IDs of the segments of those of the chain's `files` that it has.
    pub(super) fn find_segments(&self, files: &RangeSet) -> RangeSet {
        let Range { start, end } = self.get_files();
        let get_segments = |file: u64| self.manifest.get_file_segments(file as FileId - start);
        (files.iter_within(start.into()..end.into()))
            .filter(|run| !run.is_empty())
            .map(|run| get_segments(run.start).start.into()..get_segments(run.end - 1).end.into())
            .collect()
    }

    pub(super) fn get_segments(&self) -> Range<SegmentId> {
        self.first_segment..self.first_segment + self.manifest.segment_count()
    }
}
