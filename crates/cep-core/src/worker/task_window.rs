//! Decides which cells of an agent's receiver may be pulled, so that its downloads finish in turn.
//!
//! The window starts at the first task that lacks bytes. While sources limit the rate, each holder also
//! gets the first cells that it stores, so that none is idle. An open cell stays open. See
//! `journal/task-order.md`.

use std::collections::VecDeque;
use std::ops::Range;

use cep_layout::{NodeId, RangeSet, RequestLayout};
use rustc_hash::FxHashMap;

use super::Worker;

/// The window has at least this many tasks, this share of the cells, and those of this time at the
/// download rate.
const MIN_WINDOW_TASK_COUNT: usize = 8;
const MIN_WINDOW_SHARE: f64 = 0.25;
const MIN_WINDOW_S: f64 = 3.0;
/// While sources limit the rate, each holder has this share of its cells open.
const HOLDER_WINDOW_SHARE: f64 = 0.125;
/// A task never waits if the mean size of the tasks is this many times its own.
const SMALL_TASK_DIVISOR: u64 = 4;

/// The selection of one download.
#[derive(Clone, Copy)]
pub struct WindowTask<'a> {
    pub requested_bytes: u64,
    pub cells: &'a RangeSet,
}

/// The cells that wait for the turn of their tasks.
#[derive(Default)]
pub struct TaskWindow {
    /// The cells of each task that no earlier task selects, from the start of the window on.
    turns: VecDeque<RangeSet>,
    waiting_cells: RangeSet,
    total_cell_count: u64,
    /// In ascending order of their cells.
    segments: Vec<Segment>,
    /// The load of each holder from all turns.
    total_loads: Vec<f64>,
}

struct Segment {
    cells: Range<u64>,
    holder_indexes: Vec<usize>,
}

impl TaskWindow {
    /// Creates the window of `tasks`, which are in the order of their starts, for the receiver of
    /// `layout`. Other cells never wait.
    pub fn new(layout: &RequestLayout, tasks: &[WindowTask]) -> Self {
        let segments = layout.segments().iter().map(|record| {
            let cells = (record.get_cell_grid(layout.version().cell_shift)).get_cells();
            (cells.start.into()..cells.end.into(), &record.holders[..])
        });
        Self::from_segments(segments, tasks)
    }

    fn from_segments<'a>(
        segments: impl Iterator<Item = (Range<u64>, &'a [NodeId])>,
        tasks: &[WindowTask],
    ) -> Self {
        let mut selected = rangemap::RangeSet::from_iter(select_urgent_cells(tasks));
        let mut turns = VecDeque::from_iter(tasks.iter().map(|task| {
            let added = (task.cells.ranges().iter()).flat_map(|run| selected.gaps(run));
            let added = RangeSet::from_iter(added);
            selected.extend(added.iter());
            added
        }));
        turns.retain(|turn| !turn.is_empty());
        let mut indexes = FxHashMap::default();
        let segments = Vec::from_iter(segments.map(|(cells, holders)| Segment {
            cells,
            holder_indexes: Vec::from_iter(holders.iter().map(|node| {
                let next_index = indexes.len();
                *indexes.entry(node).or_insert(next_index)
            })),
        }));
        let waiting_cells: RangeSet = turns.iter().flatten().collect();
        Self {
            turns,
            total_cell_count: waiting_cells.count(),
            total_loads: compute_loads(&segments, indexes.len(), &waiting_cells),
            waiting_cells,
            segments,
        }
    }

    /// Returns those of `positions` that `worker` may pull now. They are all that its tasks have room for.
    pub fn select_open_positions(&mut self, worker: &Worker, positions: RangeSet) -> RangeSet {
        if self.waiting_cells.is_empty() {
            return positions;
        }
        let (coverage, verdict) = (&worker.coverage, worker.watch.get_verdict());
        let pullable = (coverage.intersect_missing(&positions)).subtract(&verdict.unsupported);
        let pullable_cells = coverage.positions.collect_cells(pullable);
        let requested_bytes = coverage.positions.layout().requested_bytes().max(1);
        let timed_share = MIN_WINDOW_S * worker.get_download_rate() as f64 / requested_bytes as f64;
        self.open_turns(&pullable_cells, MIN_WINDOW_SHARE.max(timed_share));
        let mut sources = worker.assignments.values().flat_map(|it| &it.sources);
        if sources.all(|source| source.pending.is_empty())
            || worker.download_reporter.is_source_limited()
        {
            self.fill_holder_windows(&pullable_cells);
        }
        positions.subtract(&coverage.positions.expand_cells(&self.waiting_cells))
    }

    /// Opens whole turns until they have `share` of all cells, from the first that has `pullable_cells`.
    fn open_turns(&mut self, pullable_cells: &RangeSet, share: f64) {
        let mut opened = Vec::new();
        while let Some(turn) = (self.turns).pop_front_if(|turn| !turn.intersects(pullable_cells)) {
            opened.extend(turn);
        }
        let mut free_count = share * self.total_cell_count as f64;
        for (count, turn) in (1..).zip(&self.turns) {
            opened.extend(turn);
            free_count -= turn.count() as f64;
            if free_count <= 0.0 && count >= MIN_WINDOW_TASK_COUNT {
                break;
            }
        }
        self.waiting_cells = self.waiting_cells.subtract(&opened.into_iter().collect());
    }

    /// Opens the earliest `pullable_cells` of each holder that has less than [`HOLDER_WINDOW_SHARE`] open.
    fn fill_holder_windows(&mut self, pullable_cells: &RangeSet) {
        let open_cells = pullable_cells.subtract(&self.waiting_cells);
        let candidates = pullable_cells.intersect(&self.waiting_cells);
        let mut loads = compute_loads(&self.segments, self.total_loads.len(), &open_cells);
        let runs = (self.turns.iter().flatten()).flat_map(|run| candidates.iter_within(run));
        let opened = split_cells(&self.segments, runs).filter_map(|(segment, run)| {
            let has_room =
                |&index: &usize| loads[index] < HOLDER_WINDOW_SHARE * self.total_loads[index];
            segment.holder_indexes.iter().any(has_room).then(|| {
                segment.add_load(&mut loads, &run);
                run
            })
        });
        self.waiting_cells = self.waiting_cells.subtract(&opened.collect());
    }
}

impl Segment {
    /// Divides the cells of `run` equally among the `loads` of its holders.
    fn add_load(&self, loads: &mut [f64], run: &Range<u64>) {
        for &index in &self.holder_indexes {
            loads[index] += (run.end - run.start) as f64 / self.holder_indexes.len() as f64;
        }
    }
}

fn compute_loads(segments: &[Segment], holder_count: usize, cells: &RangeSet) -> Vec<f64> {
    let mut loads = vec![0.0; holder_count];
    split_cells(segments, cells.iter())
        .for_each(|(segment, run)| segment.add_load(&mut loads, &run));
    loads
}

/// Iterates over the parts of `runs` within each of `segments`.
fn split_cells(
    segments: &[Segment],
    runs: impl Iterator<Item = Range<u64>>,
) -> impl Iterator<Item = (&Segment, Range<u64>)> {
    runs.flat_map(move |run| {
        let first = segments.partition_point(|segment| segment.cells.end <= run.start);
        let overlapping = (segments[first..].iter()).take_while(move |it| it.cells.start < run.end);
        overlapping
            .map(move |segment| (segment, cep_layout::intersect_ranges(&segment.cells, &run)))
    })
}

/// Returns the cells of the small `tasks`, and of those that share most of their cells with others. Many
/// hosts may need the latter, and the planner must spread them from the start.
fn select_urgent_cells(tasks: &[WindowTask]) -> RangeSet {
    let mut runs = Vec::from_iter(tasks.iter().flat_map(|task| task.cells));
    runs.sort_unstable_by_key(|run| run.start);
    let mut end = 0;
    let shared_cells = RangeSet::from_iter(runs.into_iter().filter_map(|run| {
        let shared = run.start..run.end.min(end);
        end = end.max(run.end);
        (!shared.is_empty()).then_some(shared)
    }));
    let sizes = tasks.iter().map(|task| task.requested_bytes);
    let mean_bytes = sizes.fold(0, u64::saturating_add) / tasks.len().max(1) as u64;
    let urgent = tasks.iter().filter(|task| {
        let shared = (task.cells.iter()).flat_map(|run| shared_cells.iter_within(run));
        let shared_count: u64 = shared.map(|run| run.end - run.start).sum();
        task.requested_bytes < mean_bytes / SMALL_TASK_DIVISOR
            || 2 * shared_count > task.cells.count()
    });
    urgent.flat_map(|task| task.cells).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window of tasks that select `ranges` of cells. Each of 4 holders has 1,000 cells.
    fn create_window(ranges: impl IntoIterator<Item = Range<u64>>) -> TaskWindow {
        let selections = Vec::from_iter(ranges.into_iter().map(RangeSet::from));
        let tasks = Vec::from_iter(selections.iter().map(|cells| WindowTask {
            requested_bytes: cells.count(),
            cells,
        }));
        let holders = [0, 1, 2, 3].map(|id| [NodeId(id)]);
        let segments = (0..).zip(&holders);
        let segments =
            segments.map(|(index, nodes)| (index * 1000..(index + 1) * 1000, &nodes[..]));
        TaskWindow::from_segments(segments, &tasks)
    }

    fn list_ranges(task_count: u64) -> impl Iterator<Item = Range<u64>> {
        (0..task_count).map(|index| index * 100..(index + 1) * 100)
    }

    #[test]
    fn window_moves_only_when_its_first_task_lacks_nothing() {
        let mut window = create_window(list_ranges(40));
        let mut find_first_waiting = |pullable: &[Range<u64>]| {
            window.open_turns(&pullable.iter().cloned().collect(), MIN_WINDOW_SHARE);
            window.waiting_cells.find_next(0)
        };
        assert_eq!(find_first_waiting(&[0..1, 1..4000]), Some(1000));
        assert_eq!(find_first_waiting(&[99..100, 900..4000]), Some(1000));
        assert_eq!(find_first_waiting(&[900..901, 1000..4000]), Some(1900));
        assert_eq!(find_first_waiting(&[0..1, 1..4000]), Some(1900));
        assert_eq!(find_first_waiting(&[]), None);
    }

    #[test]
    fn few_tasks_never_wait() {
        let mut window = create_window(list_ranges(MIN_WINDOW_TASK_COUNT as u64));
        window.open_turns(&(0..4000).into(), MIN_WINDOW_SHARE);
        assert!(window.waiting_cells.is_empty());
    }

    #[test]
    fn small_tasks_and_shared_cells_never_wait() {
        let window = create_window(list_ranges(30).chain([3500..3510, 2820..2940]));
        let expected = RangeSet::from_iter([0..2800, 2940..3000]);
        assert_eq!(window.waiting_cells, expected);
    }

    #[test]
    fn each_holder_gets_its_earliest_cells_while_sources_limit_the_rate() {
        let mut window = create_window(list_ranges(40));
        let pullable_cells = RangeSet::from(0..4000);
        window.open_turns(&pullable_cells, MIN_WINDOW_SHARE);

        (0..2).for_each(|_| window.fill_holder_windows(&pullable_cells));

        let expected = RangeSet::from_iter([1200..2000, 2200..3000, 3200..4000]);
        assert_eq!(window.waiting_cells, expected);
    }
}
