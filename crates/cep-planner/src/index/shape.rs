//! Estimates how a selection fills its cells, from a sample of them.

use cep_layout::{Cell, CellId, LEAF_BYTES, RangeSet, Selection};

use crate::layout::Layout;

const SAMPLE_CELL_COUNT: u64 = 16;
/// The density from which a request is taken to hold entire cells.
const MIN_DENSE_SHARE: f32 = 0.95;
/// The file count up to which the selected bytes are counted and not estimated.
const MAX_COUNTED_FILE_COUNT: usize = 64;
/// The mean cost of the two ends of a run: rounding to leaves, and sibling hashes.
const RUN_OVERHEAD_BYTES: f64 = LEAF_BYTES as f64 + 128.0;

/// The averages of a request over its cells.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    /// The wire bytes per cell.
    pub cell_bytes: f64,
    /// The wire bytes of the whole request.
    pub total_bytes: f64,
    /// The wire bytes per selected byte.
    pub overhead_factor: f64,
    /// The selected share of a cell's bytes.
    pub density: f32,
}

impl Shape {
    /// Estimates the shape of `selection`, which touches `cell_count` cells, from some of them.
    pub fn estimate(
        layout: &Layout,
        selection: &Selection,
        cells: &RangeSet,
        cell_count: u64,
    ) -> Self {
        let (mut sample_count, mut stored_bytes, mut selected_bytes, mut run_count) =
            (0.0, 0.0, 0.0, 0.0);
        for cell in sample_cells(cells).map(|cell| layout.get_cell(cell)) {
            let byte_count = cell.count_selected_bytes(selection) as f64;
            sample_count += 1.0;
            stored_bytes += cell.count_bytes() as f64;
            selected_bytes += byte_count;
            if byte_count < cell.count_bytes() as f64 {
                run_count += byte_count / estimate_run_bytes(&cell, selection);
            }
        }
        let cell_count = cell_count.max(1) as f64;
        let has_few_files = selection.iter_files().nth(MAX_COUNTED_FILE_COUNT).is_none();
        let counted_bytes = has_few_files.then(|| layout.manifest.check_selection(selection).ok());
        let requested_bytes = counted_bytes.flatten().map_or_else(
            || cell_count * selected_bytes / f64::max(sample_count, 1.0),
            |byte_count| byte_count as f64,
        );
        let overhead_factor = 1.0 + RUN_OVERHEAD_BYTES * run_count / f64::max(selected_bytes, 1.0);
        let total_bytes = (requested_bytes * overhead_factor).max(1.0);
        Self {
            cell_bytes: total_bytes / cell_count,
            total_bytes,
            overhead_factor,
            density: (selected_bytes / f64::max(stored_bytes, 1.0)) as f32,
        }
    }

    pub fn is_dense(&self) -> bool {
        self.density >= MIN_DENSE_SHARE
    }
}

/// Iterates over evenly spaced elements of `cells`.
fn sample_cells(cells: &RangeSet) -> impl Iterator<Item = CellId> {
    let spacing = cells.count().div_ceil(SAMPLE_CELL_COUNT).max(1) | 1;
    let mut skipped_count = spacing / 2;
    cells.iter().flat_map(move |range| {
        let mut next = range.start + skipped_count;
        let first = next;
        while next < range.end {
            next += spacing;
        }
        skipped_count = next - range.end;
        let samples = std::iter::successors(Some(first), move |cell| Some(cell + spacing));
        samples
            .take_while(move |&cell| cell < range.end)
            .map(|cell| cell as CellId)
    })
}

/// Returns the length of the longer of the first two runs at `cell`, since the first may be cut.
fn estimate_run_bytes(cell: &Cell<'_>, selection: &Selection) -> f64 {
    let runs = selection
        .get_extent(cell.file)
        .into_iter()
        .flat_map(|extent| extent.iter_runs(cell.offsets.start..extent.bounds().end));
    let lengths = runs.take(2).map(|run| run.end - run.start);
    lengths.max().unwrap_or(0).max(LEAF_BYTES) as f64
}
