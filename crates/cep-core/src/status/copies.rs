//! Counts the live copies of each byte of a version, by a sweep over the holders' announcements.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{Cell, CellId, Manifest, RangeSet, SegmentId};
use cep_messages::admin::{Availability, MAX_MAP_SLICES, MAX_OVERVIEW_LOST_RANGES, MapSlice};
use cep_messages::dispatch::Holdings;
use cep_messages::repair::MAX_COPY_COUNT;
use cep_messages::replication::FileRange;
use itertools::Itertools;

use super::segment_copies::{SegmentCopies, SegmentHolder};
use super::shared_files::SharedFiles;
use crate::counting::{Evidence, discount_views, select_counted_units};

/// The copies of a version, as consecutive runs of all its cells.
pub(crate) struct VersionCopies<'a> {
    manifest: &'a Manifest,
    runs: Vec<(Range<CellId>, Copies)>,
}

/// A [`VersionCopies`] without the reference to its manifest.
pub(super) struct CopyRuns(Vec<(Range<CellId>, Copies)>);

impl CopyRuns {
    /// Returns the copies of the non-empty range `segments` of `manifest`.
    pub fn select_segments<'a>(
        &self,
        manifest: &'a Manifest,
        segments: Range<SegmentId>,
    ) -> VersionCopies<'a> {
        let start = manifest.get_segment_cells(segments.start).start;
        let end = manifest.get_segment_cells(segments.end - 1).end;
        let runs = self.0[self.0.partition_point(|(cells, _)| cells.end <= start)..].iter();
        let runs = (runs.take_while(|(cells, _)| cells.start < end))
            .map(|(cells, copies)| (cells.start.max(start)..cells.end.min(end), copies.clone()))
            .collect();
        VersionCopies { manifest, runs }
    }
}

/// Bytes in `cells` whose number of durable copies is from `min_count` to `max_count`.
pub(crate) struct CopyLevel {
    pub cells: Range<CellId>,
    pub min_count: u32,
    pub max_count: u32,
    /// The size of those bytes, unless they are all bytes of the cells.
    partial_bytes: Option<u64>,
}

#[derive(Clone)]
enum Copies {
    Uniform(CopyCounts),
    /// The run is one segment, whose bytes differ within cells.
    Partial(SegmentId, Arc<SegmentCopies>),
}

/// The copies of every byte of a run.
#[derive(Clone, Copy, PartialEq)]
struct CopyCounts {
    durable_count: i64,
    /// The copies on disks whose files are not announced, so that each may be another one's.
    unidentified_count: i64,
    volatile_count: i64,
}

impl CopyCounts {
    fn is_lost(self) -> bool {
        self.durable_count + self.unidentified_count + self.volatile_count == 0
    }

    /// Returns the availability of `byte_count` such bytes, and their known copies.
    fn count_copies(self, byte_count: u64) -> (Availability, u32) {
        let mut availability = Availability::default();
        let max_count = self.durable_count + self.unidentified_count;
        let min_count = self.durable_count.max(max_count.min(1));
        match (min_count, max_count) {
            _ if self.is_lost() => availability.unavailable_bytes = byte_count,
            (0, _) => availability.volatile_bytes = byte_count,
            (1, 1) => availability.single_copy_bytes = byte_count,
            (1, _) => availability.unknown_bytes = byte_count,
            _ => {}
        }
        (availability, min_count as u32)
    }
}

impl<'a> VersionCopies<'a> {
    /// Combines `holdings`. Segments and cells that do not exist are ignored.
    pub fn new<'b>(manifest: &'a Manifest, holdings: impl Iterator<Item = &'b Holdings>) -> Self {
        let all_holdings = Vec::from_iter(holdings);
        let shared_files = SharedFiles::new(manifest, &all_holdings);
        let partial_segments = group_partial_segments(manifest, &all_holdings, &shared_files);
        let mut steps = list_count_changes(manifest, &all_holdings, &shared_files);
        for &segment in partial_segments.keys() {
            let cells = manifest.get_segment_cells(segment);
            steps.extend([cells.start, cells.end].map(|cell| (cell, [0; 3])));
        }
        steps.sort_unstable_by_key(|&(cell, _)| cell);
        let mut runs = Vec::<(Range<CellId>, _)>::new();
        let mut totals = [0; 3];
        for (&(start, step), &(end, _)) in steps.iter().zip(&steps[1..]) {
            totals = std::array::from_fn(|kind| totals[kind] + i64::from(step[kind]));
            if start == end {
                continue;
            }
            let [durable_count, unidentified_count, volatile_count] = totals;
            let counts = CopyCounts {
                durable_count,
                unidentified_count,
                volatile_count,
            };
            let segment = manifest.find_cell_segment(start);
            match partial_segments.get(&segment) {
                None => push_run(&mut runs, start..end, Copies::Uniform(counts)),
                Some(holders) if runs.last().is_none_or(|(cells, _)| cells.end <= start) => {
                    let copies = Arc::new(SegmentCopies::new(manifest, segment, holders));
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

    pub(super) fn into_runs(self) -> CopyRuns {
        CopyRuns(self.runs)
    }

    /// Concatenates `parts`, of each of which only the given cells count. Those are whole segments.
    pub fn join(
        manifest: &'a Manifest,
        parts: impl Iterator<Item = (Range<CellId>, Self)>,
    ) -> Self {
        let mut runs = Vec::new();
        for (window, part) in parts {
            for (cells, copies) in part.runs {
                let cells = cells.start.max(window.start)..cells.end.min(window.end);
                if !cells.is_empty() {
                    push_run(&mut runs, cells, copies);
                }
            }
        }
        Self { manifest, runs }
    }

    /// Leaves out `segments`, which then count neither as available nor as lost.
    pub fn exclude_segments(mut self, segments: &RangeSet) -> Self {
        if segments.is_empty() {
            return self;
        }
        let all_cells = RangeSet::from(0..self.manifest.cell_count().into());
        let counted = all_cells.subtract(&self.manifest.find_cells(segments));
        for (cells, copies) in std::mem::take(&mut self.runs) {
            let parts = counted.iter_within(cells.start.into()..cells.end.into());
            let mut parts = parts.map(|part| part.start as CellId..part.end as CellId);
            match copies {
                Copies::Uniform(counts) => self
                    .runs
                    .extend(parts.map(|part| (part, Copies::Uniform(counts)))),
                Copies::Partial(..) => self.runs.extend(parts.next().map(|_| (cells, copies))),
            }
        }
        self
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
                    Copies::Uniform(counts) => counts.count_copies(run_bytes),
                    Copies::Partial(segment, ref copies) => {
                        copies.count_copies(manifest.get_cell_range(segment, cells.clone()).offsets)
                    }
                };
                availability += run_availability;
                byte_count += run_bytes;
                minimum = minimum.min((copy_count, cells.start));
            }
            let (live_replica_count, minimum_cell) = minimum;
            if live_replica_count == u32::MAX {
                continue;
            }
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

    /// Iterates over levels that together have each byte once.
    pub fn iter_levels(&self) -> impl Iterator<Item = CopyLevel> {
        self.runs.iter().flat_map(|(cells, copies)| {
            let create_level = |min_count, max_count, partial_bytes| CopyLevel {
                cells: cells.clone(),
                min_count,
                max_count,
                partial_bytes,
            };
            match copies {
                Copies::Uniform(counts) => {
                    let max_count = (counts.durable_count + counts.unidentified_count) as u32;
                    vec![create_level(counts.count_copies(0).1, max_count, None)]
                }
                Copies::Partial(_, copies) => (copies.iter_levels())
                    .map(|(count, byte_count)| create_level(count, count, Some(byte_count)))
                    .collect(),
            }
        })
    }

    /// Returns, at each index, the bytes that certainly have at most that many durable copies.
    pub fn count_scarce_bytes(&self) -> [u64; MAX_COPY_COUNT as usize] {
        let mut totals = [0; MAX_COPY_COUNT as usize];
        for level in self.iter_levels() {
            let byte_count = level.partial_bytes.unwrap_or_else(|| {
                let parts = iter_segment_parts(self.manifest, level.cells);
                parts.map(|part| part.count_bytes()).sum()
            });
            for total in totals.iter_mut().skip(level.max_count as usize) {
                *total += byte_count;
            }
        }
        totals
    }

    /// Returns runs of cells of which no holder serves any byte. They omit segments with partial cells.
    pub fn find_sourceless_cells(&self) -> RangeSet {
        let runs = self.runs.iter();
        runs.filter(|(_, copies)| matches!(copies, Copies::Uniform(counts) if counts.is_lost()))
            .map(|(cells, _)| cells.start.into()..cells.end.into())
            .collect()
    }

    /// Returns the cells with a byte that no holder is known to serve.
    pub fn find_lost_cells(&self) -> RangeSet {
        let mut lost = RangeSet::new();
        for (cells, copies) in &self.runs {
            match copies {
                Copies::Uniform(counts) if counts.is_lost() => {
                    lost.push(cells.start.into()..cells.end.into());
                }
                Copies::Uniform(_) => {}
                Copies::Partial(segment, copies) => {
                    let grid = self.manifest.get_cell_grid(*segment);
                    grid.find_cells(&copies.unserved)
                        .for_each(|cells| lost.push(cells));
                }
            }
        }
        lost
    }

    /// Returns the number of files with lost bytes. The segments of a file are consecutive.
    pub fn count_lost_files(&self) -> u64 {
        let runs = (self.runs.iter()).filter(|(cells, copies)| match copies {
            Copies::Uniform(counts) => counts.is_lost(),
            Copies::Partial(segment, copies) => {
                let offsets = self
                    .manifest
                    .get_cell_range(*segment, cells.clone())
                    .offsets;
                copies.count_bytes(&copies.lost, offsets) > 0
            }
        });
        let parts = runs.flat_map(|(cells, _)| iter_segment_parts(self.manifest, cells.clone()));
        parts.map(|part| part.file).dedup().count() as u64
    }

    /// Returns the bounds of the first runs of lost bytes, split by file.
    pub fn list_lost_ranges(&self) -> Vec<FileRange> {
        let mut ranges: Vec<FileRange> = Vec::new();
        for (cells, copies) in &self.runs {
            if matches!(copies, Copies::Uniform(counts) if !counts.is_lost()) {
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

/// Appends `cells`, which follow the last run, and extends that if it has the same copies.
fn push_run(runs: &mut Vec<(Range<CellId>, Copies)>, cells: Range<CellId>, copies: Copies) {
    match (runs.last_mut(), &copies) {
        (Some((last, Copies::Uniform(earlier))), Copies::Uniform(counts)) if earlier == counts => {
            last.end = cells.end;
        }
        _ => runs.push((cells, copies)),
    }
}

fn list_lost_offsets(copies: &Copies, window: Range<u64>) -> Vec<Range<u64>> {
    match copies {
        Copies::Uniform(_) => vec![window],
        Copies::Partial(_, copies) => (copies.lost.iter_runs(window))
            .filter(|run| copies.count_bytes(&copies.lost, run.clone()) > 0)
            .collect(),
    }
}

/// Returns the changes of the fields of [`CopyCounts`], each with its cell, in any order.
fn list_count_changes(
    manifest: &Manifest,
    all_holdings: &[&Holdings],
    shared_files: &SharedFiles,
) -> Vec<(CellId, [i8; 3])> {
    let mut steps = Vec::from([0, manifest.cell_count()].map(|cell| (cell, [0; 3])));
    let mut add_copy = |kind: usize, cells: RangeSet| {
        for cells in cells {
            for (cell, change) in [(cells.start, 1), (cells.end, -1)] {
                let mut step = [0; 3];
                step[kind] = change;
                steps.push((cell as CellId, step));
            }
        }
    };
    let mut copies = Vec::new();
    for holdings in all_holdings {
        let list_served = |segments| {
            manifest
                .find_cells(&segments)
                .subtract(&holdings.damaged_cells)
        };
        let durable = holdings.segments.subtract(&holdings.volatile_segments);
        let omitted = &holdings.published_files.omitted_segments;
        copies.push(Evidence::Durable(list_served(durable.subtract(omitted))));
        add_copy(1, list_served(durable.intersect(omitted)));
        add_copy(2, list_served(holdings.segments.subtract(&durable)));
    }
    let Ok(mut counted) = select_counted_units(copies, shared_files.iter_cells(manifest));
    if all_holdings.iter().any(|it| !it.view_segments.is_empty()) {
        let views = (all_holdings.iter()).map(|it| manifest.find_cells(&it.view_segments));
        let Ok(()) = discount_views(&mut counted, &Vec::from_iter(views));
    }
    counted.into_iter().for_each(|cells| add_copy(0, cells));
    steps
}

/// Returns the segments of which some holder serves parts of cells, each with all its holders.
fn group_partial_segments<'a>(
    manifest: &Manifest,
    all_holdings: &[&'a Holdings],
    shared_files: &SharedFiles,
) -> BTreeMap<SegmentId, Vec<SegmentHolder<'a>>> {
    let mut groups = BTreeMap::<SegmentId, Vec<_>>::new();
    let existing = 0..u64::from(manifest.segment_count());
    for holdings in all_holdings {
        let listed = holdings.partial_segments.iter().map(|entry| entry.0.into());
        let unlisted = holdings.unlisted_segments.iter_within(existing.clone());
        let ids = listed
            .filter(|id| existing.contains(id))
            .chain(unlisted.flatten());
        groups.extend(ids.map(|id| (id as SegmentId, Vec::new())));
    }
    let mut files = BTreeMap::<_, Vec<_>>::new();
    for (segment, index, file) in shared_files.iter_files(&groups) {
        files.entry((segment, index)).or_default().push(file);
    }
    for (index, holdings) in all_holdings.iter().enumerate() {
        for ids in holdings.segments.iter_within(existing.clone()) {
            for (&id, group) in groups.range_mut(ids.start as SegmentId..ids.end as SegmentId) {
                let files = files.remove(&(id, index)).unwrap_or_default();
                group.push(SegmentHolder { holdings, files });
            }
        }
    }
    groups
}

fn iter_segment_parts(manifest: &Manifest, cells: Range<CellId>) -> impl Iterator<Item = Cell<'_>> {
    let segments =
        manifest.find_cell_segment(cells.start)..=manifest.find_cell_segment(cells.end - 1);
    segments.map(move |segment| manifest.get_cell_range(segment, cells.clone()))
}
