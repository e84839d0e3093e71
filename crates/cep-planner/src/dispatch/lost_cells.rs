//! Assigns the cells that no holder serves to a receiver, ahead of its other cells.

use std::time::Duration;

use cep_layout::PeerId;

use super::MAX_ASSIGNMENT_COUNT;
use super::recovery::MAX_BUSY_SOURCE_ROUNDS;
use crate::index::EntryRef;
use crate::planner::Planner;

/// The limit of the assignments that one call of [`Planner::assign_lost_cells`] issues.
const MAX_LOST_ASSIGNMENT_COUNT: usize = 4;

impl Planner {
    /// Assigns some of the cells of `peer` that only relays can serve, whatever else it has queued.
    /// It so receives their bytes before it reports the rest, and before the relays leave.
    pub fn assign_lost_cells(&mut self, now: Duration, peer: PeerId) {
        self.set_time(now);
        let Some((key, _)) = self.find_request(peer) else {
            return;
        };
        for _ in 0..MAX_LOST_ASSIGNMENT_COUNT {
            let request = &self.requests[key];
            let pick = request.open_entries.iter().find_map(|&index| {
                let entry = &request.entries[index as usize];
                let cells = self.select_lost_cells(request, entry) & entry.get_needed();
                let target = EntryRef::new(key, index);
                let pick = (cells != 0).then(|| self.search_intact_source(target, cells))?;
                // The only relay of a cell would otherwise get every receiver, and serve none.
                pick.filter(|pick| self.can_take_more(key, pick, MAX_BUSY_SOURCE_ROUNDS, 1.0))
            });
            match pick.filter(|_| request.assignments.len() < MAX_ASSIGNMENT_COUNT) {
                Some(pick) => self.assign_pick(key, pick),
                None => break,
            }
        }
        self.flush_commands(key);
    }
}
