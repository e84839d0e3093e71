//! Moves work off slow sources, by assigning the same cells from a second source.
//!
//! The receiver pulls each block from whichever source is free, so no byte is sent twice.

use super::recovery::SUSPENDED_COST;
use super::{MAX_ASSIGNMENT_COUNT, select_cheapest};
use crate::assignments::{ActiveAssignment, Piece, Pieces};
use crate::index::EntryRef;
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// The rounds by which a second source must be earlier than the first.
const SHARING_MARGIN_ROUNDS: f64 = 0.5;

impl Planner {
    /// Looks for a second source for one assignment of `key` that its first source delays. Returns
    /// whether there was such an assignment.
    pub(super) fn share_late_assignment(&mut self, key: PeerKey) -> bool {
        let request = &self.requests[key];
        if !self.settings.sharing
            || !self.typical.is_measured
            || request.assignments.len() >= MAX_ASSIGNMENT_COUNT
        {
            return false;
        }
        let candidate = request
            .assignments
            .iter()
            .enumerate()
            .filter(|(_, assignment)| self.now >= assignment.share_at)
            .find_map(|(index, assignment)| {
                Some((index, self.get_sharing_limit(request, assignment)?))
            });
        let Some((index, max_rounds)) = candidate else {
            return false;
        };
        self.share_assignment(key, index, max_rounds);
        true
    }

    /// Adds a second source with less than `max_rounds` of work to the assignment at `index`.
    pub(super) fn share_assignment(&mut self, key: PeerKey, index: usize, max_rounds: f64) {
        let request = &self.requests[key];
        let (source, pieces) = (
            request.assignments[index].source,
            collect_unshared_pieces(request, index),
        );
        let pick = pieces.last().and_then(|piece| {
            let picks = self.iter_holding_sources(EntryRef::new(key, piece.entry), piece.cells);
            select_cheapest(picks.filter(|pick| {
                pick.source != source
                    && pick.cost < SUSPENDED_COST
                    && self.get_upload_rounds(pick.source) < max_rounds
            }))
        });
        self.requests[key].assignments[index].share_at = self.now + self.pace.round_s;
        if let Some(pick) = pick {
            self.assign_pieces(key, pick, &pieces);
        }
    }

    /// Returns the backlog, in rounds, below which a second source would speed up `assignment`.
    fn get_sharing_limit(&self, request: &Request, assignment: &ActiveAssignment) -> Option<f64> {
        let late_rounds = (self.now - assignment.due_at) / self.pace.round_s;
        if late_rounds > self.settings.overdue_rounds && !self.is_download_link_busy(request) {
            return Some(self.settings.relay_rounds);
        }
        if !request.open_entries.is_empty() || !self.peers.contains_key(assignment.source) {
            return None;
        }
        let max_rounds = self.get_upload_rounds(assignment.source) - SHARING_MARGIN_ROUNDS;
        let own_rounds = self.get_download_rounds(request, request.assigned_bytes);
        let is_recent = self.now - assignment.issued_at < SHARING_MARGIN_ROUNDS * self.pace.round_s;
        (own_rounds < max_rounds && !is_recent).then_some(max_rounds - SHARING_MARGIN_ROUNDS)
    }
}

/// Returns the cells of the assignment at `index` that no later assignment has.
fn collect_unshared_pieces(request: &Request, index: usize) -> Pieces {
    let later = &request.assignments[index + 1..];
    let pieces = request.assignments[index].pieces.iter().map(|piece| {
        let cells = later.iter().fold(piece.cells, |cells, other| {
            cells & !other.get_cells(piece.entry)
        });
        Piece { cells, ..*piece }
    });
    pieces.filter(|piece| piece.cells != 0).collect()
}
