//! Turns the successive windows of a receiver into differences.
//!
//! The window of an agent has thousands of runs, of which a report changes a few. A session delivers
//! its reports in order and starts with a snapshot, so the leader knows the previous window.

use cep_layout::RangeSet;
use cep_messages::dispatch::{StreamWindow, WindowChange};

/// The window that the leader knows.
#[derive(Default)]
pub struct WindowTracker {
    reported: StreamWindow,
    /// The cells that have become missing again since the last report.
    restored_cells: RangeSet,
}

impl WindowTracker {
    /// Records that a snapshot has `window`, whose open cells are all missing.
    pub fn record_snapshot(&mut self, window: &StreamWindow) {
        self.reported.clone_from(window);
        self.restored_cells = RangeSet::new();
    }

    /// Records that `cells` are missing, although the leader may know them as complete.
    pub fn record_restored(&mut self, cells: &RangeSet) {
        self.restored_cells = self.restored_cells.union(cells);
    }

    /// Returns the change to `window`, whose open cells are all missing, for a report that has
    /// `completed_cells`. `select_missing` returns the missing ones of some cells.
    pub fn take_change(
        &mut self,
        window: StreamWindow,
        completed_cells: &RangeSet,
        select_missing: impl FnOnce(&RangeSet) -> RangeSet,
    ) -> WindowChange {
        let (open, expired) = (&window.open_cells, &window.expired_cells);
        let restored = std::mem::take(&mut self.restored_cells);
        let closed = (self.reported.open_cells.subtract(open)).union(&restored.subtract(open));
        let change = WindowChange {
            opened_cells: open.subtract(&self.reported.open_cells),
            deferred_cells: select_missing(&closed.subtract(completed_cells)),
            expired_cells: (expired.subtract(&self.reported.expired_cells))
                .union(&completed_cells.intersect(expired)),
            is_full: open.is_empty(),
            byte_count: window.byte_count,
        };
        self.reported = window;
        change
    }
}
