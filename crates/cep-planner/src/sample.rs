//! A sample of the bytes that a receiver needs in some cells.
//!
//! Every relay is tested against the same points, so unions and differences of selections become
//! bit operations. A wrong estimate costs time only: the receiver passes on what a source lacks.

use std::ops::Range;

use cep_layout::{Cell, Extent, ExtentCursor, FileId, LEAF_BYTES, Selection};
use smallvec::SmallVec;

use crate::cells::{self, CellMask, RegionId};
use crate::layout::Layout;
use crate::sampler::Sampler;

/// A set of points. Each sampled cell has four: two random bytes, and the two sides of a gap.
pub type Points = u32;

const CELL_COUNT: u32 = Points::BITS / 4;
/// The number of bytes that [`has_coverage`] tests.
const PROBE_COUNT: u32 = 3;
/// The points at the ends of runs. They detect the narrow edges that a similar selection lacks.
const EDGE_POINTS: Points = 0xcccc_cccc;

/// Returns the estimated share of the sampled bytes that `points` represent.
pub fn get_share(points: Points) -> f64 {
    let count = 15 * (points & !EDGE_POINTS).count_ones() + (points & EDGE_POINTS).count_ones();
    f64::from(count) / f64::from(32 * CELL_COUNT)
}

#[derive(Debug, Default)]
pub struct Sample {
    /// The points that lie in the leaves of a subtracted selection, and have therefore arrived.
    received: Points,
    /// The mask and the file of each sampled cell, and the offsets of its points.
    cells: [(CellMask, FileId, [u64; 4]); CELL_COUNT as usize],
}

impl Sample {
    /// Samples the bytes of `selection` in the non-empty `cells` that no `subtracted` one selects.
    pub fn draw(
        layout: &Layout,
        sampler: &Sampler,
        selection: &Selection,
        subtracted: &[&Selection],
        (region, cells): (RegionId, CellMask),
    ) -> Self {
        let (mut sample, phase) = (Self::default(), sampler.draw_fraction());
        let (mut cursor, mut others) = (SelectionCursor::new(selection), list_cursors(subtracted));
        // Fewer cells than slots are sampled repeatedly.
        let mut remainder = (0, Extent::EMPTY);
        for (index, slot) in sample.cells.iter_mut().enumerate() {
            let position = (index as f64 + phase) / f64::from(CELL_COUNT);
            let rest = skip_cells(cells, position);
            let cell = layout.get_cell(cells::get_first_cell(region, rest));
            let fraction = sampler.draw_fraction();
            let offsets = match cursor.find_part(&cell) {
                Some((extent, base, window)) if is_contiguous(&cell) && subtracted.is_empty() => {
                    draw_points(extent, &window, fraction).map(|offset| base + offset)
                }
                _ => {
                    if remainder.0 != rest {
                        remainder = (rest, cursor.subtract(&cell, &mut others));
                    }
                    draw_points(&remainder.1, &cell.offsets, fraction)
                }
            };
            *slot = (rest & rest.wrapping_neg(), cell.file, offsets);
        }
        let received = subtracted.iter().fold(0, |points, other| {
            points | sample.select_covered(other, !points)
        });
        sample.received = if received == Points::MAX { 0 } else { received };
        sample
    }

    /// Returns those `points` whose leaf `selection` touches.
    pub fn select_covered(&self, selection: &Selection, points: Points) -> Points {
        let (mut covered, mut rest) = (0, points & !self.received);
        let mut cursor = SelectionCursor::new(selection);
        while rest != 0 {
            let index = rest.trailing_zeros() as usize;
            let (_, file, offsets) = &self.cells[index / 4];
            covered |= Points::from(cursor.has_leaf(*file, offsets[index % 4])) << index;
            rest &= rest - 1;
        }
        covered
    }

    /// Returns the points that lie in `cells`.
    pub fn select_within(&self, cells: CellMask) -> Points {
        let sampled = self.cells.iter().enumerate();
        sampled.fold(0, |points, (index, &(cell, ..))| {
            points | (Points::from(cell & cells != 0) * 0xf) << (4 * index)
        }) & !self.received
    }

    /// Returns up to `count` of `points` in different cells, to reject a relay with few lookups.
    pub fn select_probes(points: Points, count: usize) -> Points {
        let cells = (0..CELL_COUNT).map(|index| points & (0xf << (4 * index)));
        let first_points = cells.map(|points| points & points.wrapping_neg());
        first_points.filter(|&point| point != 0).take(count).sum()
    }
}

/// Looks up offsets of a selection that lie near each other.
struct SelectionCursor<'a> {
    selection: &'a Selection,
    last_file: Option<FileId>,
    cursor: Option<ExtentCursor<'a>>,
}

impl<'a> SelectionCursor<'a> {
    fn new(selection: &'a Selection) -> Self {
        Self {
            selection,
            last_file: None,
            cursor: None,
        }
    }

    #[inline]
    fn find_cursor(&mut self, file: FileId) -> Option<&mut ExtentCursor<'a>> {
        if self.last_file.replace(file) != Some(file) {
            self.cursor = self.selection.get_extent(file).map(ExtentCursor::new);
        }
        self.cursor.as_mut()
    }

    /// Returns the result of [`ExtentCursor::find_part`], and the relative offsets of `cell`.
    fn find_part(&mut self, cell: &Cell<'_>) -> Option<(&'a Extent, u64, Range<u64>)> {
        let (part, base) = self.find_cursor(cell.file)?.find_part(&cell.offsets);
        Some((
            part,
            base,
            cell.offsets.start - base..cell.offsets.end - base,
        ))
    }

    fn select_bytes(&mut self, cell: &Cell<'_>) -> Extent {
        match is_contiguous(cell) {
            true => {
                (self.find_cursor(cell.file)).map_or(Extent::EMPTY, |it| it.clip(&cell.offsets))
            }
            false => cell.select_bytes(self.selection),
        }
    }

    /// See [`subtract_selections`].
    fn subtract(&mut self, cell: &Cell<'_>, others: &mut [Self]) -> Extent {
        let selected = self.select_bytes(cell);
        let remainder = others
            .iter_mut()
            .fold(selected.clone(), |remainder, other| {
                remainder.subtract_approximately(&other.select_bytes(cell))
            });
        if remainder.is_empty() {
            selected
        } else {
            remainder
        }
    }

    /// Returns whether the selection touches the leaf of `offset`.
    #[inline]
    fn has_leaf(&mut self, file: FileId, offset: u64) -> bool {
        let start = offset / LEAF_BYTES * LEAF_BYTES;
        (self.find_cursor(file)).is_some_and(|it| it.overlaps(&(start..start + LEAF_BYTES)))
    }
}

/// Returns `cells` without the first `share` of them, which is below 1.
fn skip_cells(cells: CellMask, share: f64) -> CellMask {
    cells & !cells::take_cells(cells, 0, (share * f64::from(cells.count_ones())) as u32)
}

/// Returns whether `relays` together seem to have about `share` of the bytes of `selection` in the
/// non-empty `cells`. It tests far fewer bytes than a [`Sample`] has.
pub fn has_coverage<'a>(
    layout: &Layout,
    sampler: &Sampler,
    (selection, relays): (&Selection, impl Iterator<Item = &'a Selection> + Clone),
    (region, cells): (RegionId, CellMask),
    share: f64,
) -> bool {
    let mut cursor = SelectionCursor::new(selection);
    let misses = (0..PROBE_COUNT).filter(|&index| {
        let rest = skip_cells(cells, (f64::from(index) + 0.5) / f64::from(PROBE_COUNT));
        let cell = layout.get_cell(cells::get_first_cell(region, rest));
        cursor
            .find_part(&cell)
            .is_none_or(|(extent, base, window)| {
                let [start, end] =
                    [window.start, window.end].map(|it| extent.count_bytes_before(it));
                let rank = start + (sampler.draw_fraction() * (end - start) as f64) as u64;
                let offset = base + extent.find_byte_by_rank(rank).unwrap_or(window.start);
                !(relays.clone())
                    .any(|relay| SelectionCursor::new(relay).has_leaf(cell.file, offset))
            })
    });
    let max_miss_count = ((1.0 - share) * f64::from(PROBE_COUNT) + 0.7) as usize;
    misses.take(max_miss_count + 1).count() <= max_miss_count
}

/// Returns the bytes of `selection` in `cell` that no `subtracted` one selects. If none remain, a
/// relay has lacked bytes that it selects, and all bytes are returned.
pub fn subtract_selections(
    cell: &Cell<'_>,
    selection: &Selection,
    subtracted: &[&Selection],
) -> Extent {
    SelectionCursor::new(selection).subtract(cell, &mut list_cursors(subtracted))
}

fn list_cursors<'a>(selections: &[&'a Selection]) -> SmallVec<[SelectionCursor<'a>; 2]> {
    let cursors = selections.iter().copied().map(SelectionCursor::new);
    cursors.collect()
}

/// Returns whether the segment of `cell` has every byte of its offsets.
fn is_contiguous(cell: &Cell<'_>) -> bool {
    cell.count_bytes() == cell.offsets.end - cell.offsets.start
}

/// Returns two bytes of `extent` in `window` from the position `fraction` on, the last byte of the
/// first one's run, and the first byte of the next run.
fn draw_points(extent: &Extent, window: &Range<u64>, fraction: f64) -> [u64; 4] {
    let [start, end] = [window.start, window.end].map(|offset| extent.count_bytes_before(offset));
    let find_byte = |rank| extent.find_byte_by_rank(rank).unwrap_or(window.start);
    let [first, second] = [fraction, (fraction + 0.5).fract()]
        .map(|fraction| find_byte(start + (fraction * (end - start) as f64) as u64));
    let run_end = extent
        .find_run(first)
        .map_or(first + 1, |run| run.end.min(window.end));
    let next = extent.find_next(run_end).filter(|&next| next < window.end);
    [
        first,
        second,
        run_end.saturating_sub(1),
        next.unwrap_or_else(|| find_byte(start)),
    ]
}
