//! A receiver as `cep_messages::dispatch` specifies it, with cells in place of leaves.

mod assignment;
mod pulls;
mod reports;

use std::ops::Range;
use std::time::Duration;

use assignment::ActiveAssignment;
use cep_core::worker::{DeliveryWindow, RateMeter, Reporter};
use cep_layout::{CellId, Extent, RangeSet};
use cep_messages::dispatch::{AssignmentId, Rank, WorkerCommand};
pub(super) use pulls::PullContext;
use pulls::{Connection, OutstandingPull};
use rangemap::RangeMap;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::events::PeerIndex;

/// What survives a restart.
#[derive(Clone, Default)]
pub(super) struct Coverage {
    selected: RoaringBitmap,
    missing: RoaringBitmap,
    /// The bytes that are still needed in the cells that a relay has served in part.
    remainders: RangeMap<CellId, Extent>,
    held_bytes: u64,
}

impl Coverage {
    pub fn from_missing(cells: &RangeSet) -> Self {
        let mut coverage = Self::default();
        for range in iter_cell_ranges(cells) {
            coverage.missing.insert_range(range);
        }
        coverage.missing.optimize();
        coverage.selected = coverage.missing.clone();
        coverage
    }
}

/// The state of one request in one process. A holder's needs nothing.
pub(super) struct Receiver {
    coverage: Coverage,
    /// Sorted by priority and ID.
    assignments: Vec<ActiveAssignment>,
    last_assignment: Option<AssignmentId>,
    pulls: Vec<OutstandingPull>,
    pull_count: u64,
    connections: FxHashMap<PeerIndex, Connection>,
    window: DeliveryWindow,
    rate_meter: RateMeter,
    /// The time of the last new byte, or of the start.
    progressed_at: Duration,
    /// The cells that have been completed since the last report.
    completed_cells: RangeSet,
    reporter: Reporter,
    pub wake_timer: Option<Duration>,
}

impl Receiver {
    pub fn new(now: Duration, coverage: Coverage) -> Self {
        Self {
            coverage,
            assignments: Vec::new(),
            last_assignment: None,
            pulls: Vec::new(),
            pull_count: 0,
            connections: FxHashMap::default(),
            window: DeliveryWindow::default(),
            rate_meter: RateMeter::default(),
            progressed_at: now,
            completed_cells: RangeSet::new(),
            reporter: Reporter::new(now),
            wake_timer: None,
        }
    }

    /// Starts a session with a leader.
    pub fn attach(&mut self) {
        self.reporter.set_attached(true);
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn is_complete(&self) -> bool {
        self.coverage.missing.is_empty()
    }

    pub fn handle_command(&mut self, command: WorkerCommand) {
        let WorkerCommand::Assign {
            assignments,
            revocations,
            report_interval_ms,
        } = command
        else {
            return;
        };
        self.reporter
            .set_interval(Duration::from_millis(report_interval_ms.into()));
        for revocation in revocations {
            let revoked = self
                .assignments
                .iter_mut()
                .filter(|active| active.message.id == revocation.id);
            revoked.for_each(|assignment| assignment.revoke(&revocation.cells));
        }
        for message in assignments {
            self.last_assignment = self.last_assignment.max(Some(message.id));
            self.assignments.push(ActiveAssignment::new(message));
        }
        self.assignments
            .sort_by_key(|assignment| (assignment.message.priority, assignment.message.id));
    }

    /// Returns whether it has all of its own selection in `cells`.
    pub fn holds_cells(&self, cells: &RangeSet) -> bool {
        self.coverage.iter_missing(cells).next().is_none()
    }

    /// Returns whether an assignment of a rank below `rank` will deliver some of `cells`.
    pub fn is_receiving(&self, rank: Rank, cells: &RangeSet) -> bool {
        self.coverage.iter_missing(cells).any(|cell| {
            match self.pulls.iter().find(|pull| pull.cells.contains(&cell)) {
                Some(pull) => pull.rank < rank,
                None => self.assignments.iter().any(|assignment| {
                    assignment.message.rank < rank && assignment.is_pending(cell)
                }),
            }
        })
    }

    /// Iterates over the assignments whose first source is `source`, and yields their missing cells
    /// that no other source has been assigned.
    pub fn list_orphaned_cells(&self, source: PeerIndex) -> impl Iterator<Item = RangeSet> {
        let is_orphan = move |assignment: &&ActiveAssignment| assignment.sources[0].peer == source;
        self.assignments
            .iter()
            .filter(is_orphan)
            .map(move |orphan| {
                let others = self.assignments.iter().filter(|other| !is_orphan(other));
                let unshared = others.fold(orphan.message.cells.clone(), |cells, other| {
                    cells.subtract(&other.message.cells)
                });
                self.coverage.filter_missing(&unshared)
            })
    }
}

impl Coverage {
    fn filter_missing(&self, cells: &RangeSet) -> RangeSet {
        collect_cells(self.iter_missing(cells))
    }

    fn iter_missing(&self, cells: &RangeSet) -> impl Iterator<Item = CellId> {
        iter_cell_ranges(cells).flat_map(|range| self.missing.range(range))
    }
}

fn list_ranges(bitmap: &RoaringBitmap) -> RangeSet {
    let mut cells = bitmap.iter();
    std::iter::from_fn(|| cells.next_range())
        .map(|run| widen_range(&(*run.start()..run.end() + 1)))
        .collect()
}

/// Collects ascending cells.
fn collect_cells(cells: impl Iterator<Item = CellId>) -> RangeSet {
    let mut set = RangeSet::new();
    cells.for_each(|cell| set.push(widen_range(&(cell..cell + 1))));
    set
}

fn iter_cell_ranges(cells: &RangeSet) -> impl Iterator<Item = Range<CellId>> {
    cells.iter().map(narrow_range)
}

fn get_bounds(cells: &RangeSet) -> Range<CellId> {
    narrow_range(cells.bounds().unwrap_or_default())
}

fn narrow_range(cells: Range<u64>) -> Range<CellId> {
    cells.start as CellId..cells.end as CellId
}

fn widen_range(cells: &Range<CellId>) -> Range<u64> {
    cells.start.into()..cells.end.into()
}
