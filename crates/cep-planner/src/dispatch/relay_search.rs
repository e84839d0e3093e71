//! Finds the best relay for a receiver.

use smallvec::SmallVec;

use super::{Pick, PickKind, select_cheapest};
use crate::cells::{CellMask, RegionId};
use crate::index::{Entry, EntryIndex, EntryRef, MIN_COVERAGE, Region};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The number of open entries that one search visits, and after how many with a relay it stops.
const ENTRY_SAMPLE_COUNT: usize = 192;
const RESULT_COUNT: usize = 5;
/// The number of relays that one search evaluates at most.
const MAX_EVALUATION_COUNT: usize = 600;
/// The number of a region's relays up to which all are evaluated.
const MAX_SCANNED_RELAY_COUNT: usize = 24;
/// The number of random relays, connected relays and stages that are evaluated in a larger region.
const RELAY_SAMPLE_COUNT: usize = 8;
const CONNECTED_SAMPLE_COUNT: usize = 12;
const STAGE_SAMPLE_COUNT: usize = 32;
/// The rounds beyond a relay's limit by which it must be expected to have the cells.
const MAX_EXTRA_WAIT_ROUNDS: f64 = 1.5;
/// The number of workers of one host that are checked for a local copy.
const MAX_LOCAL_RELAY_COUNT: usize = 256;
/// The factor by which a relay on the receiver's host may exceed its limit.
const LOCAL_OVERBOOKING: f64 = 4.0;

/// One receiver's search.
struct Search<'a> {
    planner: &'a Planner,
    request: &'a Request,
    version: &'a Version,
    /// The work of a relay, in rounds, from which it is not admitted.
    limit_rounds: f64,
    /// The time at which the receiver has finished its current assignments.
    free_at: f64,
}

impl<'a> Search<'a> {
    fn new(planner: &'a Planner, key: PeerKey, overbooking: f64) -> Self {
        let request = &planner.requests[key];
        let assigned_rounds = planner.get_download_rounds(request, request.assigned_bytes);
        Self {
            planner,
            request,
            version: &planner.versions[&request.version],
            limit_rounds: planner.settings.relay_rounds * overbooking,
            free_at: planner.now + assigned_rounds * planner.pace.round_s,
        }
    }

    /// Iterates over a sample of the relays of a region, starting with the `connected` ones.
    fn iter_relays(
        &self,
        id: RegionId,
        region: &'a Region,
        connected: &[PeerKey],
    ) -> impl Iterator<Item = EntryRef> {
        let (planner, request) = (self.planner, self.request);
        let (connected, sample_count) = match region.relays.len() > MAX_SCANNED_RELAY_COUNT {
            true => (connected, RELAY_SAMPLE_COUNT),
            false => (&[][..], MAX_SCANNED_RELAY_COUNT),
        };
        (connected
            .iter()
            .filter_map(move |&relay| planner.find_relay_entry(request, relay, id)))
        .chain(planner.sample(&region.relays, sample_count).copied())
        .chain(planner.sample(&region.stages, STAGE_SAMPLE_COUNT).copied())
    }

    /// Returns the pick of `relay` for some of `cells`, if it is admissible.
    fn evaluate(&self, index: EntryIndex, cells: CellMask, relay: EntryRef) -> Option<Pick> {
        let (planner, settings) = (self.planner, &self.planner.settings);
        let (entry, relay_entry) = (
            &self.request.entries[index as usize],
            planner.get_entry(relay),
        );
        let mut cells = cells & relay_entry.get_offered();
        if cells == 0 {
            return None;
        }
        let source = relay.request;
        let backlog_rounds = planner.get_admitted_rounds(source, self.limit_rounds)?;
        cells &= !(self.request).get_excluded_cells(source, entry.region, planner.now);
        let (kind, wait_cost) = if cells & relay_entry.held != 0 {
            cells &= relay_entry.held;
            (PickKind::Relay, 0.0)
        } else {
            let wait_cost = self
                .get_wait_cost(entry, relay_entry)
                .filter(|_| cells != 0)?;
            (PickKind::CutThrough, wait_cost)
        };
        let common = entry.missing & relay_entry.get_offered();
        let coverage = planner.get_coverage(self.request, source, entry.region, common);
        if coverage < MIN_COVERAGE {
            return None;
        }
        let region = self.version.get_region(entry.region);
        let copy_count = region.copies.select_smallest(cells).1;
        let cell_rounds = self.request.get_shape().cell_bytes
            / (planner.get_upload_rate(source) * planner.pace.round_s);
        let cost = backlog_rounds
            + cell_rounds
            + wait_cost
            + planner.get_connection_cost(self.request, source)
            + settings.coverage_cost * f64::from(1.0 - coverage)
            + settings.rarity_cost * get_abundance(copy_count, region);
        Some(Pick {
            source,
            entry: index,
            cells,
            kind,
            cost,
        })
    }

    /// Returns the penalty for cells that `relay_entry` is still receiving, or `None` if the
    /// receiver must not wait for them.
    fn get_wait_cost(&self, entry: &Entry, relay_entry: &Entry) -> Option<f64> {
        let planner = self.planner;
        let get_rounds_after = |time: f64| (relay_entry.ready_at - time) / planner.pace.round_s;
        let wait_rounds = get_rounds_after(planner.now);
        let is_admitted = planner.settings.cut_through
            && !entry.is_retried
            && wait_rounds < self.limit_rounds + MAX_EXTRA_WAIT_ROUNDS;
        let lateness = (-wait_rounds).max(0.0);
        let cost = planner.settings.cut_through_cost + get_rounds_after(self.free_at).max(lateness);
        is_admitted.then_some(cost)
    }
}

/// Returns the base-2 logarithm of the share of a region's requests that offer a cell.
fn get_abundance(copy_count: u32, region: &Region) -> f64 {
    f64::from((copy_count.max(1) as f32 / region.count_requests() as f32).log2())
}

impl Planner {
    /// Returns the entry of `relay` in `region`, if it relays the version of `receiver`.
    pub(super) fn find_relay_entry(
        &self,
        receiver: &Request,
        relay: PeerKey,
        region: RegionId,
    ) -> Option<EntryRef> {
        let request = self.requests.get(relay)?;
        let index = *request.entry_indexes.get(&region)?;
        (request.is_relay && request.version == receiver.version)
            .then_some(EntryRef::new(relay, index))
    }

    /// Returns the cheapest relay with free capacity for some needed cells of `key`.
    pub(super) fn search_relays(
        &self,
        key: PeerKey,
        hint: Option<(PeerKey, RegionId)>,
    ) -> Option<Pick> {
        let request = &self.requests[key];
        let search = Search::new(self, key, self.get_overbooking(request));
        let connected: SmallVec<[PeerKey; CONNECTED_SAMPLE_COUNT]> =
            (request.connections.iter().rev().copied())
                .filter(|&source| self.requests.contains_key(source))
                .filter(|&source| (self.get_admitted_rounds(source, search.limit_rounds)).is_some())
                .take(CONNECTED_SAMPLE_COUNT)
                .collect();
        let hinted = hint.and_then(|(source, region)| {
            let index = *request.entry_indexes.get(&region)?;
            let needed = request.entries[index as usize].get_needed();
            search.evaluate(
                index,
                needed,
                self.find_relay_entry(request, source, region)?,
            )
        });

        let mut evaluation_count = 0;
        let picks = (self.sample(&request.open_entries, ENTRY_SAMPLE_COUNT))
            .map_while(|&index| {
                let entry = &request.entries[index as usize];
                let region = search.version.get_region(entry.region);
                let cells = entry.get_needed() & region.copies.select_positive();
                if cells == 0 {
                    return Some(None);
                }
                let relays = search.iter_relays(entry.region, region, &connected);
                let relays = relays.inspect(|_| evaluation_count += 1);
                let pick = select_cheapest(
                    relays.filter_map(|relay| search.evaluate(index, cells, relay)),
                );
                (evaluation_count <= MAX_EVALUATION_COUNT).then_some(pick)
            })
            .flatten();
        select_cheapest(picks.take(RESULT_COUNT).chain(hinted))
    }

    /// Returns a relay on the host of `key` for some cells of `pick`, whose source is on another.
    pub(super) fn find_local_relay(&self, key: PeerKey, pick: &Pick) -> Option<Pick> {
        let host = self.peers[key].address?.ip();
        let workers = self.hosts.get(&host).filter(|workers| workers.len() > 1)?;
        if !self.settings.host_affinity || self.peers[pick.source].address?.ip() == host {
            return None;
        }
        let search = Search::new(self, key, LOCAL_OVERBOOKING);
        let region = search.request.entries[pick.entry as usize].region;
        let relays = (self.sample(workers, MAX_LOCAL_RELAY_COUNT))
            .filter_map(|&worker| self.find_relay_entry(search.request, worker, region));
        select_cheapest(relays.filter_map(|relay| search.evaluate(pick.entry, pick.cells, relay)))
    }
}
