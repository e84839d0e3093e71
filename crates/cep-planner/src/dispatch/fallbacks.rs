//! Chooses the holders from which a receiver takes the bytes that a partial relay lacks.

use cep_layout::Cell;

use crate::assignments::Draft;
use crate::cells::{CellMask, RegionId};
use crate::index::EntryRef;
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// The limit of the fallbacks of one assignment. The receiver asks them in turn.
const MAX_FALLBACK_COUNT: usize = 3;
/// The penalties, in rounds, of a holder without a connection and of one without slack.
const CONNECTION_COST: f64 = 4.0;
const BOTTLENECK_COST: f64 = 8.0;

impl Planner {
    /// Adds fallbacks for `cells` to `draft`, and returns the cells that it can take. Those are all
    /// but the ones that probably need a fallback which there is no room for.
    pub(super) fn add_fallbacks(
        &self,
        draft: &mut Draft,
        target: EntryRef,
        cells: CellMask,
    ) -> CellMask {
        let (request, region) = (
            &self.requests[target.request],
            self.get_entry(target).region,
        );
        let Some(relay) = self.requests.get(draft.source) else {
            return cells;
        };
        let is_whole =
            |run: Cell<'_>| run.count_selected_bytes(&relay.selection) == run.count_bytes();
        let mut runs = self.versions[&request.version].iter_runs(region, cells);
        if relay.get_shape().is_dense() && runs.all(is_whole) {
            return cells;
        }
        let get_held_cells = |holder| self.get_held_cells(request, holder, region);
        let mut uncovered = draft
            .fallbacks
            .iter()
            .fold(cells, |cells, &holder| cells & !get_held_cells(holder));
        while uncovered != 0 && draft.fallbacks.len() < MAX_FALLBACK_COUNT {
            let Some(holder) = self.select_fallback(request, relay, region, uncovered) else {
                return cells;
            };
            draft.fallbacks.push(holder);
            uncovered &= !get_held_cells(holder);
        }
        if uncovered == 0 || self.get_coverage(request, draft.source, region, cells) >= 1.0 {
            cells
        } else {
            cells & !uncovered
        }
    }

    fn select_fallback(
        &self,
        request: &Request,
        relay: &Request,
        id: RegionId,
        cells: CellMask,
    ) -> Option<PeerKey> {
        let region = self.versions[&request.version].get_region(id);
        let get_cost = |&(holder, cells): &(PeerKey, CellMask)| {
            let cost = self.get_upload_rounds(holder)
                + if request.connections.contains(&holder) {
                    0.0
                } else {
                    CONNECTION_COST
                }
                + if self.is_bottleneck(holder) {
                    BOTTLENECK_COST
                } else {
                    0.0
                };
            cost / f64::from(cells.count_ones())
        };
        // The edges of thousands of slightly different ranges would saturate a hot holder.
        self.iter_holders(request, id, cells)
            .filter(|&(holder, _)| !self.uplinks[holder].is_suspended(self.now))
            .filter(|&(holder, _)| !relay.get_shape().is_dense() || !self.is_hot(holder, region))
            .min_by(|left, right| get_cost(left).total_cmp(&get_cost(right)))
            .map(|(holder, _)| holder)
    }
}
