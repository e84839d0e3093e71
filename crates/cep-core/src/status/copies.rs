//! Counts the live copies of each byte of a version, by a sweep over the holders' announcements.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{Cell, CellId, Manifest, RangeSet, SegmentId};
use cep_messages::admin::{
    Availability, FileRange, MAX_MAP_SLICES, MAX_OVERVIEW_LOST_RANGES, MapSlice,
};
use cep_messages::dispatch::Holdings;

use super::segment_copies::SegmentCopies;

/// The copies of a version, as consecutive runs of all its cells.
pub(super) struct VersionCopies<'a> {
    manifest: &'a Manifest,
    runs: Vec<(Range<CellId>, Copies)>,
}

enum Copies {
    /// Every byte has this many copies on disks, and this many in memory.
    Uniform {
        durable_count: i64,
        volatile_count: i64,
    },
    /// The run is one segment, whose bytes differ within cells.
    Partial(SegmentId, Box<SegmentCopies>),
}

impl<'a> VersionCopies<'a> {
    /// Combines `holdings`. Segments and cells that do not exist are ignored.
    pub fn new<'b>(
        manifest: &'a Manifest,
        holdings: impl Iterator<Item = &'b Holdings> + Clone,
    ) -> Self {
        let partial_segments = group_partial_segments(manifest, holdings.clone());
        // The changes of the durable and of the volatile copies, at each cell where a run starts.
        let mut steps = BTreeMap::from([0, manifest.cell_count()].map(|cell| (cell, [0; 2])));
        for holdings in holdings {
            let volatile = holdings.segments.intersect(&holdings.volatile_segments);
            for (kind, segments) in [holdings.segments.subtract(&volatile), volatile]
                .iter()
                .enumerate()
            {
                for cells in list_cells(manifest, segments).subtract(&holdings.damaged_cells) {
                    steps.entry(cells.start as CellId).or_default()[kind] += 1;
                    steps.entry(cells.end as CellId).or_default()[kind] -= 1;
                }
            }
        }
        for &segment in partial_segments.keys() {
            let cells = manifest.get_segment_cells(segment);
            steps.entry(cells.start).or_default();
            steps.entry(cells.end).or_default();
        }
        let mut runs = Vec::<(Range<CellId>, _)>::new();
        let (mut durable_count, mut volatile_count) = (0, 0);
        for ((&start, step), &end) in steps.iter().zip(steps.keys().skip(1)) {
            durable_count += step[0];
            volatile_count += step[1];
            let segment = manifest.find_cell_segment(start);
            match partial_segments.get(&segment) {
                None => runs.push((
                    start..end,
                    Copies::Uniform {
                        durable_count,
                        volatile_count,
                    },
                )),
                Some(holdings) if runs.last().is_none_or(|(cells, _)| cells.end <= start) => {
                    let copies = Box::new(SegmentCopies::new(manifest, segment, holdings));
                    runs.push((
                        manifest.get_segment_cells(segment),
                        Copies::Partial(segment, copies),
                    ));
                }
                Some(_) => {}
            }
        }
        Self { manifest, runs }
    }

    /// Returns the availability of the version and, if `demand` is given, its map.
    pub fn count_copies(&self, demand: Option<&[u32]>) -> (Availability, Vec<MapSlice>) {
        let manifest = self.manifest;
        let cell_count = u64::from(manifest.cell_count());
        let slice_count = cell_count.min(demand.map_or(1, |_| MAX_MAP_SLICES as u64));
        let (mut availability, mut map) = (Availability::default(), Vec::new());
        for index in 0..slice_count {
            let [start, end] =
                [index, index + 1].map(|index| (cell_count * index / slice_count) as CellId);
            // The smallest number of copies in the slice, and the first cell that has it.
            let (mut byte_count, mut minimum) = (0, (u32::MAX, start));
            let runs = &self.runs[self.runs.partition_point(|(cells, _)| cells.end <= start)..];
            for (cells, copies) in runs.iter().take_while(|(cells, _)| cells.start < end) {
                let cells = cells.start.max(start)..cells.end.min(end);
                let parts = iter_segment_parts(manifest, cells.clone());
                let run_bytes = parts.map(|part| part.count_bytes()).sum();
                let (run_availability, copy_count) = match *copies {
                    Copies::Uniform {
                        durable_count,
                        volatile_count,
                    } => (
                        classify_bytes(run_bytes, durable_count, volatile_count),
                        durable_count as u32,
                    ),
                    Copies::Partial(segment, ref copies) => {
                        copies.count_copies(manifest.get_cell_range(segment, cells.clone()).offsets)
                    }
                };
                availability += run_availability;
                byte_count += run_bytes;
                minimum = minimum.min((copy_count, cells.start));
            }
            let (live_replica_count, minimum_cell) = minimum;
            let file = manifest.get_segment_file(manifest.find_cell_segment(minimum_cell));
            map.extend(demand.map(|demand| MapSlice {
                file: manifest.get_file_name(file).to_owned(),
                byte_count,
                live_replica_count,
                waiting_request_count: demand.get(index as usize).copied().unwrap_or(0),
            }));
        }
        (availability, map)
    }

    /// Returns the cells with a byte that no holder is known to serve.
    pub fn find_lost_cells(&self) -> RangeSet {
        let mut lost = RangeSet::new();
        for (cells, copies) in &self.runs {
            match copies {
                Copies::Uniform {
                    durable_count: 0,
                    volatile_count: 0,
                } => {
                    lost.push(cells.start.into()..cells.end.into());
                }
                Copies::Uniform { .. } => {}
                Copies::Partial(segment, copies) => {
                    let grid = self.manifest.get_cell_grid(*segment);
                    grid.find_cells(&copies.unserved)
                        .for_each(|cells| lost.push(cells));
                }
            }
        }
        lost
    }

    /// Returns the bounds of the first runs of lost bytes, split by file.
    pub fn list_lost_ranges(&self) -> Vec<FileRange> {
        let mut ranges: Vec<FileRange> = Vec::new();
        for (cells, copies) in &self.runs {
            if matches!(copies, Copies::Uniform { durable_count, volatile_count } if durable_count + volatile_count > 0)
            {
                continue;
            }
            for part in iter_segment_parts(self.manifest, cells.clone()) {
                let file = self.manifest.get_file_name(part.file);
                for offsets in list_lost_offsets(copies, part.offsets) {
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
        }
        ranges
    }
}

fn list_lost_offsets(copies: &Copies, window: Range<u64>) -> Vec<Range<u64>> {
    match copies {
        Copies::Uniform { .. } => vec![window],
        Copies::Partial(_, copies) => (copies.lost.iter_runs(window))
            .filter(|run| copies.count_bytes(&copies.lost, run.clone()) > 0)
            .collect(),
    }
}

fn classify_bytes(byte_count: u64, durable_count: i64, volatile_count: i64) -> Availability {
    let mut availability = Availability::default();
    match (durable_count, volatile_count) {
        (0, 0) => availability.unavailable_bytes = byte_count,
        (0, _) => availability.volatile_bytes = byte_count,
        (1, _) => availability.single_copy_bytes = byte_count,
        _ => {}
    }
    availability
}

/// Returns the segments of which some holder serves parts of cells, each with all its holders.
fn group_partial_segments<'a>(
    manifest: &Manifest,
    holdings: impl Iterator<Item = &'a Holdings> + Clone,
) -> BTreeMap<SegmentId, Vec<&'a Holdings>> {
    let mut groups = BTreeMap::<SegmentId, Vec<_>>::new();
    let existing = 0..u64::from(manifest.segment_count());
    for holdings in holdings.clone() {
        let listed = holdings.partial_segments.iter().map(|entry| entry.0.into());
        let unlisted = holdings.unlisted_segments.iter_within(existing.clone());
        let ids = listed
            .filter(|id| existing.contains(id))
            .chain(unlisted.flatten());
        groups.extend(ids.map(|id| (id as SegmentId, Vec::new())));
    }
    for holdings in holdings {
        for ids in holdings.segments.iter_within(existing.clone()) {
            let range = groups.range_mut(ids.start as SegmentId..ids.end as SegmentId);
            range.for_each(|(_, group)| group.push(holdings));
        }
    }
    groups
}

fn list_cells(manifest: &Manifest, segments: &RangeSet) -> RangeSet {
    let get_cells = |segments: Range<u64>| {
        let first = manifest.get_segment_cells(segments.start as SegmentId);
        let last = manifest.get_segment_cells(segments.end as SegmentId - 1);
        u64::from(first.start)..u64::from(last.end)
    };
    let segments = segments.iter_within(0..manifest.segment_count().into());
    segments.map(get_cells).collect()
}

fn iter_segment_parts(manifest: &Manifest, cells: Range<CellId>) -> impl Iterator<Item = Cell<'_>> {
    let segments =
        manifest.find_cell_segment(cells.start)..=manifest.find_cell_segment(cells.end - 1);
    segments.map(move |segment| manifest.get_cell_range(segment, cells.clone()))
}
