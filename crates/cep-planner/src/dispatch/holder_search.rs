//! Finds a holder for a receiver that no relay can serve now.

use super::{Pick, PickKind, select_cheapest};
use crate::cells::{CellMask, RegionId};
use crate::index::{EntryIndex, MIN_COVERAGE, Region};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

const ENTRY_SAMPLE_COUNT: usize = 8;
/// The number of holders of one entry that are evaluated.
const HOLDER_SAMPLE_COUNT: usize = 8;
/// The penalty, in rounds, for cells that a relay offers or that the flow gives to other holders.
const EXTRA_COPY_COST: f64 = 2.0;
const UNPLANNED_COST: f64 = 1.0;
/// The number of waiters from which a holder sends a region early by its own choice.
const MIN_POPULAR_WAITER_COUNT: usize = 16;
/// The share of the job's remaining time from which a holder's first copies leave it no slack.
const BOTTLENECK_SHARE: f64 = 0.85;
/// The demand for a region, in multiples of a holder's rate, from which it is hot.
const HOT_DEMAND_FACTOR: f64 = 100.0;
/// The number of assignments from which a holder takes no more of a hot region.
const MAX_HOT_ASSIGNMENT_COUNT: f64 = 32.0;

impl Planner {
    /// Iterates over some holders with an intact copy of some of `cells` that `request` may ask
    /// them for, each with those cells.
    pub(super) fn iter_holders<'a>(
        &'a self,
        request: &'a Request,
        region: RegionId,
        cells: CellMask,
    ) -> impl Iterator<Item = (PeerKey, CellMask)> {
        let holders = self.versions[&request.version].get_holders(region).iter();
        holders
            .map(move |&(holder, intact)| {
                let excluded = request.get_excluded_cells(holder, region, self.now);
                (holder, cells & intact & !excluded)
            })
            .filter(|&(_, cells)| cells != 0)
            .take(HOLDER_SAMPLE_COUNT)
    }

    /// Returns whether the first copies of `holder` take about as long as the whole job, so that
    /// any other work would delay it.
    pub(super) fn is_bottleneck(&self, holder: PeerKey) -> bool {
        self.holders[holder].first_copy_s >= BOTTLENECK_SHARE * self.pace.time_left_s
    }

    /// Returns the cells that `holder` does not send to a sparse `request`, because it cannot afford
    /// to send the same bytes again to a dense one. A late request does not wait for that one.
    pub(super) fn select_reserved_cells(
        &self,
        holder: PeerKey,
        request: &Request,
        region: &Region,
    ) -> CellMask {
        if self.is_bottleneck(holder)
            && request.get_shape().density < MIN_COVERAGE
            && !self.is_small(request)
            && !self.is_late(request)
        {
            region.dense_waiting.select_positive() & !region.dense_copies.select_positive()
        } else {
            0
        }
    }

    /// Returns whether the demand for `region` is so large that `holder` cannot shorten the job.
    pub(super) fn is_hot(&self, holder: PeerKey, region: &Region) -> bool {
        let demand = region.count_requests() as f64 * self.typical.worker_bytes_per_s;
        demand >= HOT_DEMAND_FACTOR * self.get_upload_rate(holder)
    }

    /// Returns whether `source` is a holder of a hot `region` that must not get more of its requests
    /// now. Thousands of them would saturate its link with handshakes and delay its lease.
    /// `factor` multiplies the limits.
    pub(super) fn is_hot_and_full(&self, source: PeerKey, region: &Region, factor: f64) -> bool {
        self.holders.contains_key(source)
            && self.is_hot(source, region)
            && (self.peers[source].receivers.len() as f64 >= MAX_HOT_ASSIGNMENT_COUNT * factor
                || self.get_upload_rounds(source)
                    >= self.settings.holder_rounds * self.settings.overbooking * factor)
    }

    /// Returns the cells of a hot region that the holders have sent twice, and leave to the relays.
    pub(super) fn select_hot_cells(&self, holder: PeerKey, region: &Region) -> CellMask {
        if self.is_hot(holder, region) {
            region.holder_copies.select_at_least(1)
        } else {
            0
        }
    }

    /// Returns the cheapest holder with free capacity for some needed cells of `key`.
    pub(super) fn search_holders(&self, key: PeerKey) -> Option<Pick> {
        let request = &self.requests[key];
        let version = &self.versions[&request.version];
        let entries = self.sample(
            &request.open_entries,
            self.pace.scale_search(ENTRY_SAMPLE_COUNT),
        );
        select_cheapest(entries.flat_map(|&index| {
            let entry = &request.entries[index as usize];
            let waiter_count = version.get_region(entry.region).waiters.len();
            let overbooking =
                self.get_overbooking(request, waiter_count < MIN_POPULAR_WAITER_COUNT);
            let limit_rounds = self.settings.holder_rounds * overbooking;
            self.iter_holders(request, entry.region, entry.get_needed())
                .filter_map(move |(holder, cells)| {
                    let backlog_rounds = self.get_admitted_rounds(holder, limit_rounds)?;
                    let mut pick = self.classify_holder_pick(request, index, holder, cells)?;
                    pick.cost += backlog_rounds + self.get_connection_cost(request, holder);
                    Some(pick)
                })
        }))
    }

    /// Returns the most useful part of `cells` for `holder` to send, with its penalty.
    fn classify_holder_pick(
        &self,
        request: &Request,
        index: EntryIndex,
        holder: PeerKey,
        cells: CellMask,
    ) -> Option<Pick> {
        let version = &self.versions[&request.version];
        let entry = &request.entries[index as usize];
        let region = version.get_region(entry.region);
        if self.is_hot_and_full(holder, region, 1.0) && !self.is_small(request) {
            return None;
        }
        let cells = cells & !self.select_reserved_cells(holder, request, region);
        let uncopied = cells & !self.select_copied(request, entry, region);
        let planned = version.select_planned(holder, entry.region, uncopied);
        let is_bottleneck = self.is_bottleneck(holder) && !self.is_small(request);
        let (cells, kind, cost) = if planned != 0 {
            (planned, PickKind::FirstCopy, 0.0)
        } else if is_bottleneck {
            return None;
        } else if uncopied != 0 {
            (uncopied, PickKind::FirstCopy, UNPLANNED_COST)
        } else if self.is_underfilled(request) {
            let cost = if self.is_small(request) {
                0.0
            } else {
                EXTRA_COPY_COST
            };
            let cells = cells & !self.select_hot_cells(holder, region);
            (cells, PickKind::ExtraCopy, cost)
        } else {
            return None;
        };
        (cells != 0).then_some(Pick {
            source: holder,
            entry: index,
            cells,
            kind,
            cost,
        })
    }
}
