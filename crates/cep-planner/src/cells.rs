//! Sets of cells as bit masks. A *region* is 64 consecutive cells, which makes one mask.

use std::iter;
use std::ops::Range;

use cep_layout::{CellId, RangeSet};
use smallvec::SmallVec;

/// The index of a region in its version.
pub type RegionId = u32;
/// Some cells of one region. Bit `i` is the region's cell `i`.
pub type CellMask = u64;

const REGION_CELL_COUNT: u64 = CellMask::BITS as u64;

/// Returns the number of regions of a version with `cell_count` cells.
pub fn count_regions(cell_count: CellId) -> usize {
    u64::from(cell_count).div_ceil(REGION_CELL_COUNT) as usize
}

/// Returns the IDs of the cells of `region`.
pub fn get_region_cells(region: RegionId) -> Range<u64> {
    let start = u64::from(region) * REGION_CELL_COUNT;
    start..start + REGION_CELL_COUNT
}

/// Returns the region of `cell`.
pub fn get_region(cell: u64) -> RegionId {
    (cell / REGION_CELL_COUNT) as RegionId
}

/// Returns the ID of the lowest cell of `cells`, which must not be empty.
pub fn get_first_cell(region: RegionId, cells: CellMask) -> CellId {
    get_region_cells(region).start as CellId + cells.trailing_zeros()
}

/// Returns the part of `range` that lies in `region`.
pub fn get_range_mask(region: RegionId, range: Range<u64>) -> CellMask {
    let window = get_region_cells(region);
    let (start, end) = (range.start.max(window.start), range.end.min(window.end));
    if start >= end {
        return 0;
    }
    (CellMask::MAX >> (REGION_CELL_COUNT - (end - start))) << (start - window.start)
}

/// Returns the part of `set` that lies in `region`.
pub fn get_mask(set: &RangeSet, region: RegionId) -> CellMask {
    set.iter_within(get_region_cells(region))
        .fold(0, |mask, range| mask | get_range_mask(region, range))
}

/// Iterates over the regions that ascending, non-empty `ranges` touch, each with its mask.
pub fn iter_masks(
    mut ranges: impl Iterator<Item = Range<u64>>,
) -> impl Iterator<Item = (RegionId, CellMask)> {
    let mut rest = 0..0;
    iter::from_fn(move || {
        if rest.is_empty() {
            rest = ranges.next()?;
        }
        let region = get_region(rest.start);
        let end = get_region_cells(region).end;
        let mut mask = 0;
        while rest.start < end {
            mask |= get_range_mask(region, rest.clone());
            if rest.end > end {
                rest.start = end;
            } else if let Some(next) = ranges.next() {
                rest = next;
            } else {
                rest = end..end;
            }
        }
        Some((region, mask))
    })
}

/// Iterates over the runs of cell IDs in `cells`.
pub fn iter_runs(region: RegionId, mut cells: CellMask) -> impl Iterator<Item = Range<u64>> {
    iter::from_fn(move || {
        if cells == 0 {
            return None;
        }
        let start = u64::from(get_first_cell(region, cells));
        let run = start..start + u64::from((cells >> cells.trailing_zeros()).trailing_ones());
        cells &= !get_range_mask(region, run.clone());
        Some(run)
    })
}

/// Returns the cell IDs of `masks`, which may come in any order.
pub fn collect_cells(masks: impl Iterator<Item = (RegionId, CellMask)>) -> RangeSet {
    masks
        .flat_map(|(region, cells)| iter_runs(region, cells))
        .collect()
}

/// Returns the share of the non-empty `cells` that is in `subset`.
pub fn get_share(cells: CellMask, subset: CellMask) -> f64 {
    f64::from((cells & subset).count_ones()) / f64::from(cells.count_ones())
}

/// Returns up to `count` of `cells`, ascending from bit `first_bit` and wrapping around.
pub fn take_cells(cells: CellMask, first_bit: u32, count: u32) -> CellMask {
    let mut rest = cells.rotate_right(first_bit);
    for _ in 0..count.min(cells.count_ones()) {
        rest &= rest - 1;
    }
    cells & !rest.rotate_left(first_bit)
}

/// Returns the non-empty `cells`, and the cells between them that are not `excluded`.
pub fn fill_gaps(cells: CellMask, excluded: CellMask) -> CellMask {
    let span = (CellMask::MAX << cells.trailing_zeros()) & (CellMask::MAX >> cells.leading_zeros());
    cells | span & !excluded
}

/// An immutable set of cells, stored as the masks of the regions that it touches.
#[derive(Clone, Debug, Default)]
pub struct MaskList {
    regions: Vec<RegionId>,
    masks: Vec<CellMask>,
}

impl MaskList {
    pub fn new(ranges: impl Iterator<Item = Range<u64>>) -> Self {
        let (regions, masks) = iter_masks(ranges).unzip();
        Self { regions, masks }
    }

    pub fn len(&self) -> usize {
        self.regions.len()
    }

    /// Returns the region and mask at `index`.
    pub fn get(&self, index: usize) -> (RegionId, CellMask) {
        (self.regions[index], self.masks[index])
    }

    pub fn get_mask(&self, region: RegionId) -> CellMask {
        let index = self.regions.binary_search(&region);
        index.map_or(0, |index| self.masks[index])
    }

    pub fn iter(&self) -> impl Iterator<Item = (RegionId, CellMask)> {
        (0..self.len()).map(|index| self.get(index))
    }
}

/// One counter per cell of a region. It is bit-sliced: plane `k` has bit `k` of all 64 counters,
/// so adding a mask or finding the largest counters takes a few word operations.
#[derive(Clone, Debug, Default)]
pub struct CellCounts {
    planes: SmallVec<[CellMask; 6]>,
    /// The union of the planes, which may be on the heap.
    positive: CellMask,
}

impl CellCounts {
    /// Increments the counters of `cells`.
    pub fn add(&mut self, mut cells: CellMask) {
        self.positive |= cells;
        for plane in &mut self.planes {
            if cells == 0 {
                return;
            }
            (*plane, cells) = (*plane ^ cells, *plane & cells);
        }
        if cells != 0 {
            self.planes.push(cells);
        }
    }

    /// Decrements the counters of `cells`, which must be positive.
    pub fn subtract(&mut self, mut cells: CellMask) {
        if cells == 0 {
            return;
        }
        self.positive = 0;
        for plane in &mut self.planes {
            (*plane, cells) = (*plane ^ cells, !*plane & cells);
            self.positive |= *plane;
        }
        assert_eq!(cells, 0, "the counters of cells {cells:#x} are 0");
    }

    /// Replaces one contribution, `old`, with `new`.
    pub fn replace(&mut self, old: CellMask, new: CellMask) {
        self.subtract(old & !new);
        self.add(new & !old);
    }

    /// Returns the cells whose counter is at least `2^exponent`.
    pub fn select_at_least(&self, exponent: usize) -> CellMask {
        let planes = self.planes.iter().skip(exponent);
        planes.fold(0, |cells, plane| cells | plane)
    }

    /// Returns the cells whose counter exceeds `count`.
    pub fn select_above(&self, count: u32) -> CellMask {
        if u64::from(count) >> self.planes.len() != 0 {
            return 0;
        }
        let planes = self.planes.iter().enumerate();
        planes.fold(0, |above, (bit, plane)| {
            if count >> bit & 1 == 1 {
                above & plane
            } else {
                above | plane
            }
        })
    }

    /// Returns the sum of the counters of `cells`.
    pub fn sum_counts(&self, cells: CellMask) -> u64 {
        let planes = self.planes.iter().rev();
        planes.fold(0, |sum, plane| {
            2 * sum + u64::from((plane & cells).count_ones())
        })
    }

    /// Returns the cells whose counter is positive.
    pub fn select_positive(&self) -> CellMask {
        self.positive
    }

    /// Returns those of the non-empty `cells` whose counter is largest, and that counter.
    pub fn select_largest(&self, cells: CellMask) -> (CellMask, u32) {
        self.select_extreme(cells, CellMask::MIN)
    }

    /// Returns those of the non-empty `cells` whose counter is smallest, and that counter.
    pub fn select_smallest(&self, cells: CellMask) -> (CellMask, u32) {
        self.select_extreme(cells, CellMask::MAX)
    }

    fn select_extreme(&self, mut cells: CellMask, inversion: CellMask) -> (CellMask, u32) {
        let mut count = 0;
        for plane in self.planes.iter().rev() {
            let preferred = cells & (plane ^ inversion);
            if preferred != 0 {
                cells = preferred;
            }
            count = count * 2 + u32::from(cells & plane != 0);
        }
        (cells, count)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn masks_round_trip_through_range_sets() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let starts: Vec<u64> = (0..8).map(|_| rng.random_range(0..600)).collect();
            let set: RangeSet = starts
                .iter()
                .map(|&start| start..start + rng.random_range(1..140))
                .collect();
            assert_eq!(collect_cells(iter_masks(set.iter())), set);
            for (region, mask) in iter_masks(set.iter()) {
                assert_eq!(get_mask(&set, region), mask);
            }
        }
    }

    #[test]
    fn take_cells_wraps_around() {
        assert_eq!(take_cells(0b1101_0011, 6, 3), 0b1100_0001);
        assert_eq!(take_cells(0b101, 1, 9), 0b101);
    }

    #[test]
    fn counts_match_an_array_of_counters() {
        let mut rng = StdRng::seed_from_u64(2);
        let mut counts = CellCounts::default();
        let mut masks: [CellMask; 40] = [0; 40];
        for _ in 0..1000 {
            let (index, new) = (rng.random_range(0..masks.len()), rng.random());
            counts.replace(std::mem::replace(&mut masks[index], new), new);
            let get_count =
                |bit: u32| masks.iter().filter(|&mask| mask >> bit & 1 == 1).count() as u32;
            let cells = rng.random::<u64>() | 1;
            let bits = || (0..64).filter(|bit| cells >> bit & 1 == 1);
            let select = |count| {
                let matching = bits().filter(|&bit| get_count(bit) == count);
                (matching.map(|bit| 1 << bit).sum(), count)
            };
            let (smallest, largest) = (bits().map(get_count).min(), bits().map(get_count).max());
            let threshold = rng.random_range(0..70);
            let above = bits()
                .filter(|&bit| get_count(bit) > threshold)
                .map(|bit| 1 << bit);
            assert_eq!(counts.select_above(threshold) & cells, above.sum::<u64>());
            assert_eq!(
                counts.sum_counts(cells),
                u64::from(bits().map(get_count).sum::<u32>())
            );
            assert_eq!(counts.select_smallest(cells), select(smallest.unwrap()));
            assert_eq!(counts.select_largest(cells), select(largest.unwrap()));
        }
    }
}
