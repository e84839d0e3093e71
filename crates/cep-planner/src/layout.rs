//! Maps the cell masks of one version to segments and bytes.

use std::iter;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cep_layout::{Cell, CellId, Manifest, RangeSet, SegmentId, Selection};

use crate::cells::{self, CellMask, RegionId};

#[derive(Debug)]
pub struct Layout {
    pub manifest: Arc<Manifest>,
    /// Each region's first segment and the first cells of its others, once they have been needed.
    segment_starts: Vec<OnceLock<(SegmentId, CellMask)>>,
}

impl Layout {
    pub fn new(manifest: Arc<Manifest>) -> Self {
        Self {
            segment_starts: vec![OnceLock::new(); cells::count_regions(manifest.cell_count())],
            manifest,
        }
    }

    pub fn count_regions(&self) -> usize {
        self.segment_starts.len()
    }

    /// Returns the IDs of all cells.
    pub fn get_cells(&self) -> Range<u64> {
        0..self.manifest.cell_count().into()
    }

    /// Iterates over the masks of `set`, ignoring cells that do not exist.
    pub fn iter_masks<'a>(
        &self,
        set: &'a RangeSet,
    ) -> impl Iterator<Item = (RegionId, CellMask)> + use<'a> {
        cells::iter_masks(set.iter_within(self.get_cells()))
    }

    /// Returns the cells of `region` that exist.
    pub fn get_region_mask(&self, region: RegionId) -> CellMask {
        cells::get_range_mask(region, self.get_cells())
    }

    /// Returns the bytes of `cell`, without the manifest's binary search.
    pub fn get_cell(&self, cell: CellId) -> Cell<'_> {
        self.manifest
            .get_cell_range(self.find_segment(cell), cell..cell + 1)
    }

    fn find_segment(&self, cell: CellId) -> SegmentId {
        let region = cells::get_region(cell.into());
        let starts = &self.segment_starts[region as usize];
        let (first_segment, later_starts) =
            *starts.get_or_init(|| self.find_segment_starts(region));
        let passed = later_starts & cells::get_range_mask(region, 0..u64::from(cell) + 1);
        first_segment + passed.count_ones()
    }

    /// Returns the segment of the first cell of `region`, and the first cells of its other segments.
    fn find_segment_starts(&self, region: RegionId) -> (SegmentId, CellMask) {
        let first = self
            .manifest
            .find_cell_segment(cells::get_first_cell(region, CellMask::MAX));
        let starts = (first + 1..self.manifest.segment_count())
            .map(|segment| u64::from(self.manifest.get_segment_cells(segment).start))
            .map(|cell| cells::get_range_mask(region, cell..cell + 1))
            .take_while(|&start| start != 0);
        (first, starts.sum())
    }

    /// Splits `cells` by segment.
    pub fn iter_segments(
        &self,
        region: RegionId,
        mut cells: CellMask,
    ) -> impl Iterator<Item = (SegmentId, CellMask)> {
        iter::from_fn(move || {
            let cell = (cells != 0).then(|| cells::get_first_cell(region, cells))?;
            let segment = self.find_segment(cell);
            let end = self.manifest.get_segment_cells(segment).end.into();
            let part = cells & cells::get_range_mask(region, cell.into()..end);
            cells &= !part;
            Some((segment, part))
        })
    }

    /// Iterates over the runs of `cells` within one segment, each as if it were one cell.
    pub fn iter_runs(&self, region: RegionId, cells: CellMask) -> impl Iterator<Item = Cell<'_>> {
        self.iter_segments(region, cells)
            .flat_map(move |(segment, part)| {
                cells::iter_runs(region, part).map(move |run| {
                    self.manifest
                        .get_cell_range(segment, run.start as CellId..run.end as CellId)
                })
            })
    }

    /// Returns those `cells` of which `selection` has every byte. It may omit some whose bytes are in
    /// several runs.
    pub fn select_dense_cells(
        &self,
        selection: &Selection,
        region: RegionId,
        cells: CellMask,
    ) -> CellMask {
        if cells == 0 {
            return 0;
        }
        let cell_bytes = 1 << self.manifest.cell_shift();
        let [first, last] = [cells, 1 << cells.ilog2()]
            .map(|cells| self.get_cell(cells::get_first_cell(region, cells)));
        if first.file == last.file {
            let mut has_long_run = false;
            if let Some(extent) = selection.get_extent(first.file) {
                let window = first.offsets.start..last.offsets.end;
                extent.for_each_long_run(window, cell_bytes, |_| has_long_run = true);
            }
            if !has_long_run {
                return 0;
            }
        }
        let mut dense = 0;
        for (segment, part) in self.iter_segments(region, cells) {
            let Some(extent) = selection.get_extent(self.manifest.get_segment_file(segment)) else {
                continue;
            };
            let grid = self.manifest.get_cell_grid(segment);
            let [first, last] =
                [part, 1 << part.ilog2()].map(|it| cells::get_first_cell(region, it));
            extent.for_each_long_run(grid.get_offsets(first..last + 1), cell_bytes, |run| {
                let is_partial = |offset, bound| offset % cell_bytes != 0 && offset != bound;
                let start =
                    grid.get_cell(run.start) + u32::from(is_partial(run.start, grid.bounds.start));
                let end =
                    grid.get_cell(run.end - 1) + u32::from(!is_partial(run.end, grid.bounds.end));
                dense |= cells::get_range_mask(region, start.into()..end.into());
            });
        }
        dense & cells
    }

    pub fn count_selected_bytes(
        &self,
        selection: &Selection,
        region: RegionId,
        cells: CellMask,
    ) -> u64 {
        let count_run_bytes = |run: Range<u64>| {
            let [first, last] = [run.start, run.end - 1].map(|cell| self.get_cell(cell as CellId));
            if first.file == last.file && self.manifest.has_contiguous_segments() {
                let extent = selection.get_extent(first.file);
                return extent.map_or(0, |it| {
                    it.count_bytes(first.offsets.start..last.offsets.end)
                });
            }
            let parts = self.iter_runs(region, cells::get_range_mask(region, run));
            parts.map(|part| part.count_selected_bytes(selection)).sum()
        };
        cells::iter_runs(region, cells).map(count_run_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::{Extent, ManifestBuilder, SelectionItem};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn dense_cells_and_byte_counts_match_those_of_single_cells() {
        let mut builder = ManifestBuilder::new();
        for name in ["a", "b"] {
            let segments = [0..300_001, 300_001..800_000].map(|run| (run.into(), [0; 32]));
            builder.add_file(name, 800_000, segments).unwrap();
        }
        let layout = Layout::new(Arc::new(builder.finish()));
        let mut rng = StdRng::seed_from_u64(5);
        for _ in 0..200 {
            let items = [0, 1].map(|file| {
                let starts = [(); 4].map(|()| rng.random_range(0..700_000));
                let runs = starts.map(|start| start..start + rng.random_range(16_384..100_000));
                SelectionItem::new(file, Some(Extent::from(&runs.into_iter().collect())))
            });
            let selection = Selection::new(items).unwrap();
            for region in 0..2 {
                let cells = layout.get_region_mask(region) & rng.random::<u64>();
                let count_bytes = |cell| {
                    layout
                        .get_cell(cell as CellId)
                        .count_selected_bytes(&selection)
                };
                let expected: u64 = cells::iter_runs(region, cells)
                    .flatten()
                    .map(count_bytes)
                    .sum();
                assert_eq!(
                    layout.count_selected_bytes(&selection, region, cells),
                    expected
                );
                let is_dense = |&bit: &CellMask| {
                    let cell = layout.get_cell(cells::get_first_cell(region, bit));
                    cell.count_selected_bytes(&selection) == cell.count_bytes()
                };
                let bits = (0..64).map(|bit| cells & 1 << bit).filter(|&bit| bit != 0);
                let expected: CellMask = bits.filter(is_dense).sum();
                assert_eq!(
                    layout.select_dense_cells(&selection, region, cells),
                    expected
                );
            }
        }
    }
}
