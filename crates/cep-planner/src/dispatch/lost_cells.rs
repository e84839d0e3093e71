//! Handles the cells that no holder serves to a receiver: which of them relays can replace
//! entirely, and their assignment ahead of the receiver's other cells.
//!
//! The receiver reports the other cells as unavailable, so the answer must never overstate.

use std::ops::Range;
use std::time::Duration;

use cep_layout::{Cell, CellId, Extent, PeerId, Selection};

use super::MAX_ASSIGNMENT_COUNT;
use crate::cells::{self, CellMask, RegionId};
use crate::index::{EntryRef, Relay};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The number of relays whose selections are compared with the receiver's in each region, and the
/// further comparisons that the regions of one status share.
const REGION_COMPARISON_COUNT: usize = 2;
pub(crate) const SPARE_COMPARISON_COUNT: usize = 32;
/// The limit of the assignments that one call of [`Planner::assign_lost_cells`] issues.
const MAX_LOST_ASSIGNMENT_COUNT: usize = 4;

/// The bytes of a receiver in a run of cells that no relay is known to have.
struct Remainder {
    cells: CellMask,
    bytes: Extent,
}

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
                (cells != 0).then(|| self.search_intact_source(EntryRef::new(key, index), cells))?
            });
            match pick.filter(|_| request.assignments.len() < MAX_ASSIGNMENT_COUNT) {
                Some(pick) => self.assign_pick(key, pick),
                None => break,
            }
        }
        self.flush_commands(key);
    }

    /// Returns those of `cells` in which working relays together have all bytes of `target`, and
    /// for which one is still to be tried. Takes its comparisons from `spare_count`.
    pub(crate) fn select_relayed_cells(
        &self,
        target: EntryRef,
        cells: CellMask,
        spare_count: &mut usize,
    ) -> CellMask {
        let request = &self.requests[target.request];
        let (version, region) = (
            &self.versions[&request.version],
            self.get_entry(target).region,
        );
        let candidates = self.select_untried_cells(target, cells);
        let mut remainders = list_remainders(version, region, candidates, &request.selection);
        let mut partial = candidates;
        let mut comparison_count = *spare_count + REGION_COMPARISON_COUNT;
        for relay in self.iter_likely_relays(request, region) {
            if partial == 0 || comparison_count == 0 {
                break;
            }
            let (source, held) = (relay.entry.request, relay.held & partial);
            if held == 0 || !self.is_working_source(request, source) {
                continue;
            }
            comparison_count -= 1;
            let selection = &self.requests[source].selection;
            for remainder in &mut remainders {
                remainder.subtract(version, region, held, selection);
            }
            remainders.retain(|remainder| !remainder.bytes.is_empty());
            partial = select_partial_cells(version, region, &remainders);
        }
        *spare_count = comparison_count.min(*spare_count);
        candidates & !partial
    }

    /// Returns those of `cells` for which a working relay is still to be tried.
    fn select_untried_cells(&self, target: EntryRef, cells: CellMask) -> CellMask {
        let request = &self.requests[target.request];
        let mut untried = 0;
        // Each search evaluates only relays that add a cell. A hot region has thousands of others.
        while let Some(pick) = self
            .iter_untried_relays(target, cells & !untried)
            .find(|pick| self.is_working_source(request, pick.source))
        {
            untried |= pick.cells;
        }
        untried
    }

    fn is_working_source(&self, request: &Request, source: PeerKey) -> bool {
        !request.failures.contains_key(&source) && !self.uplinks[source].is_suspended(self.now)
    }

    /// Iterates over the relays of `id`, starting with those most likely to have the bytes of
    /// `request`: the dense ones, and then those that the searches have chosen for it.
    fn iter_likely_relays(&self, request: &Request, id: RegionId) -> impl Iterator<Item = Relay> {
        let region = self.versions[&request.version].get_region(id);
        let all = || region.stages.iter().chain(&region.relays).copied();
        let is_dense = |relay: &Relay| relay.is_dense;
        let connected = request.connections.iter().rev();
        let connected = connected.filter_map(move |&source| self.find_relay(request, source, id));
        let others = all().filter(|relay| !request.connections.contains(&relay.entry.request));
        let sparse = connected
            .chain(others)
            .filter(move |relay| !is_dense(relay));
        all().filter(is_dense).chain(sparse)
    }
}

impl Remainder {
    /// Removes the bytes that `selection` has in the cells `held`.
    fn subtract(
        &mut self,
        version: &Version,
        region: RegionId,
        held: CellMask,
        selection: &Selection,
    ) {
        for run in version.iter_runs(region, held & self.cells) {
            if let Some(extent) = selection.get_extent(run.file) {
                self.bytes = self.bytes.subtract_approximately(&extent.clip(run.offsets));
            }
        }
    }
}

fn list_remainders(
    version: &Version,
    region: RegionId,
    cells: CellMask,
    selection: &Selection,
) -> Vec<Remainder> {
    let segments = version.iter_segments(region, cells);
    let runs = segments.flat_map(|(_, cells)| cells::iter_runs(region, cells));
    let create_remainder = |(ids, run): (Range<u64>, Cell<'_>)| Remainder {
        cells: cells::get_range_mask(region, ids),
        bytes: run.select_bytes(selection),
    };
    runs.zip(version.iter_runs(region, cells))
        .map(create_remainder)
        .collect()
}

/// Returns the cells that contain a byte of `remainders`.
fn select_partial_cells(version: &Version, region: RegionId, remainders: &[Remainder]) -> CellMask {
    let mut partial = 0;
    for remainder in remainders {
        for id in cells::iter_runs(region, remainder.cells).flatten() {
            let cell = version.get_cell(id as CellId);
            if remainder.bytes.overlaps(&cell.offsets) {
                partial |= cells::get_range_mask(region, id..id + 1);
            }
        }
    }
    partial
}
