//! Bounds the time for which a receiver gets no byte, however long the rounds and the backlogs are.
//!
//! The other searches let a request with slack wait for its turn. Its caller could not tell that
//! from a hang, so it gets one cell at a time, which passes the source's queue.

use super::recovery::MAX_BUSY_SOURCE_ROUNDS;
use super::{MAX_ASSIGNMENT_COUNT, Pick, select_cheapest};
use crate::cells;
use crate::index::EntryRef;
use crate::peer::PeerKey;
use crate::planner::Planner;

/// The time without a new byte after which a receiver gets a keep-alive assignment.
const STALL_TIMEOUT_S: f64 = 8.0;
/// The least time from a receiver's first report to its keep-alive assignment. A new leader learns
/// of the relays meanwhile.
const ATTACHMENT_DELAY_S: f64 = 1.0;
const ENTRY_SAMPLE_COUNT: usize = 4;

impl Planner {
    /// Assigns one cell with the lowest rank to `key` if it has been stalled for the timeout.
    pub(super) fn assign_keep_alive(&mut self, key: PeerKey) {
        let request = &self.requests[key];
        // A receiver with work reports its progress only once per round.
        let report_delay_s = if request.assignments.is_empty() {
            0.0
        } else {
            self.pace.round_s
        };
        let stall_s = self.now - request.dispatch.progressed_at - report_delay_s;
        let session_s = self.now - request.dispatch.attached_at;
        if stall_s < STALL_TIMEOUT_S
            || session_s < ATTACHMENT_DELAY_S
            || request.assignments.len() >= MAX_ASSIGNMENT_COUNT
        {
            return;
        }
        // After an outage all receivers are stalled at once, and the rates are not yet measured.
        let would_overload_holder = |pick: &Pick| {
            session_s < STALL_TIMEOUT_S
                && self.is_hot_and_full(pick.source, self.get_pick_region(key, pick), 1.0)
        };
        let picks = self
            .sample(&request.open_entries, ENTRY_SAMPLE_COUNT)
            .flat_map(|&index| {
                let needed = request.entries[index as usize].get_needed();
                self.iter_holding_sources(EntryRef::new(key, index), needed)
            })
            .filter(|pick| self.can_take_more(key, pick, MAX_BUSY_SOURCE_ROUNDS, 1.0))
            .filter(|pick| !would_overload_holder(pick));
        let Some(pick) = select_cheapest(picks) else {
            return;
        };
        // Many stalled receivers would otherwise fill a holder's link with copies of one cell.
        let (rarest, _) = self
            .get_pick_region(key, &pick)
            .copies
            .select_smallest(pick.cells);
        let cells = cells::take_cells(rarest, 0, 1);
        self.assign_pieces(key, Pick { cells, ..pick }, &[]);
        let request = &mut self.requests[key];
        request.dispatch.progressed_at = self.now;
        let assignment = request.assignments.last_mut();
        assignment.expect("it has just been added").is_keep_alive = true;
    }
}
