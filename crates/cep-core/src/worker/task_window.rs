//! Decides which cells of an agent's receiver may be pulled, so that its downloads finish in turn.
//!
//! The window starts at the first task that lacks bytes. It is narrow only while the host itself limits the
//! rate. While sources do, it grows to all cells, since the planner then needs every choice. An open cell
//! stays open. See `journal/task-order.md`.

use std::collections::VecDeque;
use std::time::Duration;

use cep_layout::RangeSet;

use super::Worker;

/// The window has at least this share of the cells, and those of this time at the download rate.
const MIN_WINDOW_SHARE: f64 = 0.25;
const MIN_WINDOW_S: f64 = 3.0;
/// The window doubles in this time while sources limit the rate, and halves in it otherwise.
static DOUBLING_S: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
    let value = std::env::var("CEP_WINDOW_DOUBLING_S").ok();
    value.and_then(|text| text.parse().ok()).unwrap_or(1.0)
});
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
    /// The base-2 logarithm of the factor by which waits for sources have enlarged the window.
    growth_exponent: f64,
    updated_at: Option<Duration>,
}

impl TaskWindow {
    /// Creates the window of `tasks`, which are in the order of their starts. Other cells never wait.
    pub fn new(tasks: &[WindowTask]) -> Self {
        let mut selected = rangemap::RangeSet::from_iter(select_urgent_cells(tasks));
        let turns = VecDeque::from_iter(tasks.iter().map(|task| {
            let added = (task.cells.ranges().iter()).flat_map(|run| selected.gaps(run));
            let added = RangeSet::from_iter(added);
            selected.extend(added.iter());
            added
        }));
        let waiting_cells: RangeSet = turns.iter().flatten().collect();
        Self {
            turns,
            total_cell_count: waiting_cells.count(),
            waiting_cells,
            ..Self::default()
        }
    }

    /// Returns those of `positions` that `worker` may pull now. They are all that its tasks have room for.
    pub fn select_open_positions(&mut self, worker: &Worker, positions: RangeSet) -> RangeSet {
        if self.waiting_cells.is_empty() {
            return positions;
        }
        let (coverage, verdict) = (&worker.coverage, worker.watch.get_verdict());
        let pullable = (coverage.intersect_missing(&positions)).subtract(&verdict.unsupported);
        let has_pending = (worker.assignments.values().flat_map(|it| &it.sources))
            .any(|source| !source.pending.is_empty());
        let is_source_limited = !has_pending || worker.download_reporter.is_source_limited();
        self.update_growth(worker.checked_at, is_source_limited);
        let requested_bytes = coverage.positions.layout().requested_bytes().max(1);
        let timed_share = MIN_WINDOW_S * worker.get_download_rate() as f64 / requested_bytes as f64;
        let share = MIN_WINDOW_SHARE.max(timed_share) * self.growth_exponent.exp2();
        self.open_cells(&coverage.positions.collect_cells(pullable), share);
        positions.subtract(&coverage.positions.expand_cells(&self.waiting_cells))
    }

    fn update_growth(&mut self, now: Duration, is_source_limited: bool) {
        let elapsed = now.saturating_sub(self.updated_at.replace(now).unwrap_or(now));
        let step = elapsed.as_secs_f64() / *DOUBLING_S;
        self.growth_exponent = match is_source_limited {
            true => self.growth_exponent + step,
            false => (self.growth_exponent - step).max(0.0),
        };
    }

    /// Opens whole turns until `share` of all cells follow the first turn that has `pullable_cells`.
    fn open_cells(&mut self, pullable_cells: &RangeSet, share: f64) {
        let mut opened = Vec::new();
        while let Some(turn) = (self.turns).pop_front_if(|turn| !turn.intersects(pullable_cells)) {
            opened.extend(turn);
        }
        let mut free_count = share * self.total_cell_count as f64;
        for turn in &self.turns {
            opened.extend(turn);
            free_count -= turn.count() as f64;
            if free_count <= 0.0 {
                break;
            }
        }
        self.waiting_cells = self.waiting_cells.subtract(&opened.into_iter().collect());
    }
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
