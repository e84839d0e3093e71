//! Counts the live copies of each cell of a version, by a sweep over the holders' announcements.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{Cell, CellId, Manifest, RangeSet};
use cep_messages::admin::{
    Availability, FileRange, MAX_MAP_SLICES, MAX_OVERVIEW_LOST_RANGES, MapSlice,
};
use cep_messages::dispatch::Holdings;

/// Returns the availability of a version and, if `demand` is given, its map.
///
/// A cell has as many copies as its group with the fewest.
pub(super) fn count_copies<'a>(
    manifest: &Manifest,
    holdings: impl Iterator<Item = &'a Holdings>,
    demand: Option<&[u32]>,
) -> (Availability, Vec<MapSlice>) {
    let cell_count = u64::from(manifest.cell_count());
    let slice_count = cell_count.min(demand.map_or(1, |_| MAX_MAP_SLICES as u64));
    // The change of the number of copies at each cell where it changes.
    let mut steps: BTreeMap<u64, i64> = BTreeMap::new();
    for cells in list_cell_copies(manifest, holdings) {
        *steps.entry(cells.start).or_default() += 1;
        *steps.entry(cells.end).or_default() -= 1;
    }
    let mut steps = steps.into_iter().peekable();
    let (mut availability, mut map) = (Availability::default(), Vec::new());
    let (mut cell, mut copy_count) = (0, 0);
    for index in 0..slice_count {
        let slice_end = cell_count * (index + 1) / slice_count;
        // The smallest number of copies in the slice, and the first cell that has it.
        let (mut byte_count, mut minimum) = (0, (u32::MAX, cell));
        while cell < slice_end {
            copy_count += steps
                .next_if(|&(start, _)| start == cell)
                .map_or(0, |(_, step)| step);
            let end = steps
                .peek()
                .map_or(slice_end, |&(start, _)| start.min(slice_end));
            let run_bytes = count_cell_bytes(manifest, cell as CellId..end as CellId);
            match copy_count {
                0 => availability.unavailable_bytes += run_bytes,
                1 => availability.single_copy_bytes += run_bytes,
                _ => {}
            }
            byte_count += run_bytes;
            minimum = minimum.min((copy_count as u32, cell));
            cell = end;
        }
        let (live_replica_count, minimum_cell) = minimum;
        let file = manifest.get_segment_file(manifest.find_cell_segment(minimum_cell as CellId));
        map.extend(demand.map(|demand| MapSlice {
            file: manifest.get_file_name(file).to_owned(),
            byte_count,
            live_replica_count,
            waiting_request_count: demand.get(index as usize).copied().unwrap_or(0),
        }));
    }
    (availability, map)
}

/// Returns the cells that count as a copy in none of `holdings`.
pub(super) fn find_lost_cells<'a>(
    manifest: &Manifest,
    holdings: impl Iterator<Item = &'a Holdings>,
) -> RangeSet {
    let intact = list_cell_copies(manifest, holdings).into_iter();
    RangeSet::from(0..manifest.cell_count().into()).subtract(&intact.collect())
}

/// Returns the bounds of the first runs of lost cells, split by file.
pub(super) fn list_lost_ranges<'a>(
    manifest: &Manifest,
    holdings: impl Iterator<Item = &'a Holdings>,
) -> Vec<FileRange> {
    let mut ranges: Vec<FileRange> = Vec::new();
    for cells in find_lost_cells(manifest, holdings) {
        for part in iter_segment_parts(manifest, cells.start as CellId..cells.end as CellId) {
            let (file, offsets) = (manifest.get_file_name(part.file), part.offsets);
            if let Some(last) = ranges.last_mut()
                && (last.file.as_str(), last.offsets.end) == (file, offsets.start)
            {
                last.offsets.end = offsets.end;
            } else if ranges.len() < MAX_OVERVIEW_LOST_RANGES {
                let file = file.to_owned();
                ranges.push(FileRange { file, offsets });
            } else {
                return ranges;
            }
        }
    }
    ranges
}

/// Returns runs that contain each cell once for each of its copies. Several holders of parts of a
/// cell can form a copy together.
fn list_cell_copies<'a>(
    manifest: &Manifest,
    holdings: impl Iterator<Item = &'a Holdings>,
) -> Vec<Range<u64>> {
    let (mut runs, mut partial_cells) = (Vec::new(), BTreeMap::<CellId, Vec<&RangeSet>>::new());
    for holdings in holdings {
        runs.extend(list_intact_cells(manifest, holdings));
        for (cell, unserved_groups) in &holdings.partial_cells {
            if *cell < manifest.cell_count()
                && holdings
                    .segments
                    .contains(manifest.find_cell_segment(*cell).into())
            {
                partial_cells
                    .entry(*cell)
                    .or_default()
                    .push(unserved_groups);
            }
        }
    }
    for (cell, unserved_groups) in partial_cells {
        let copy_count = unserved_groups.len() - find_max_overlap(&unserved_groups);
        runs.extend(std::iter::repeat_n(
            cell.into()..u64::from(cell) + 1,
            copy_count,
        ));
    }
    runs
}

/// Returns the largest number of `sets` that contain one value.
fn find_max_overlap(sets: &[&RangeSet]) -> usize {
    let runs = sets.iter().flat_map(|set| set.iter());
    let mut steps: Vec<_> = runs
        .flat_map(|run| [(run.start, 1), (run.end, -1)])
        .collect();
    steps.sort_unstable();
    let counts = steps.into_iter().scan(0, |count: &mut usize, (_, step)| {
        *count = count.saturating_add_signed(step);
        Some(*count)
    });
    counts.max().unwrap_or(0)
}

/// Returns the announced cells without damage. Segments that do not exist are ignored.
fn list_intact_cells(manifest: &Manifest, holdings: &Holdings) -> RangeSet {
    let get_cells = |segments: Range<u64>| {
        let first = manifest.get_segment_cells(segments.start as u32);
        let last = manifest.get_segment_cells(segments.end as u32 - 1);
        u64::from(first.start)..u64::from(last.end)
    };
    let segments = holdings.segments.clip(0..manifest.segment_count().into());
    segments
        .into_iter()
        .map(get_cells)
        .collect::<RangeSet>()
        .subtract(&holdings.damaged_cells)
}

fn count_cell_bytes(manifest: &Manifest, cells: Range<CellId>) -> u64 {
    let parts = iter_segment_parts(manifest, cells);
    parts.map(|part| part.count_bytes()).sum()
}

fn iter_segment_parts(manifest: &Manifest, cells: Range<CellId>) -> impl Iterator<Item = Cell<'_>> {
    let segments =
        manifest.find_cell_segment(cells.start)..=manifest.find_cell_segment(cells.end - 1);
    segments.map(move |segment| manifest.get_cell_range(segment, cells.clone()))
}
