//! Finds the best relay for a receiver.

use smallvec::SmallVec;

use super::connections::{MAX_SMALL_REGION_RELAY_COUNT, is_large};
use super::drafting::count_cells;
use super::{Pick, PickKind, select_cheapest};
use crate::assignments::{ActiveAssignment, BLOCK_BYTES};
use crate::cells::{CellMask, RegionId};
use crate::index::{Entry, EntryIndex, EntryRef, MIN_COVERAGE, Region, Relay};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The number of open entries that one search visits, and after how many with a relay it stops.
const ENTRY_SAMPLE_COUNT: usize = 96;
const RESULT_COUNT: usize = 2;
/// The number of relays that one search evaluates at most.
const MAX_EVALUATION_COUNT: usize = 80;
/// In a large region: the number of the latest connections, of the least loaded of them, of other
/// relays and of stages that are evaluated.
const LATEST_CONNECTION_COUNT: usize = 16;
const CONNECTED_SAMPLE_COUNT: usize = 5;
const RELAY_SAMPLE_COUNT: usize = 8;
const STAGE_SAMPLE_COUNT: usize = 16;
/// The number of a region's relays among which those with needed cells are looked for, and that
/// number for a late receiver.
const SCAN_LIMIT: usize = 128;
const LATE_SCAN_LIMIT: usize = 4096;
/// The number of candidates that are compared without an allocation.
const INLINE_CANDIDATE_COUNT: usize = 32;
/// The delay from which an assignment is not forwarded while it is in progress.
const MAX_PARENT_DELAY_ROUNDS: f64 = 0.25;
/// The rounds beyond a relay's limit by which it must have forwarded the cells.
const MAX_EXTRA_WAIT_ROUNDS: f64 = 1.0;
/// The limit of that time. It is below the time for which a relay defers a pull.
const MAX_WAIT_S: f64 = 5.0;
/// The share of its limit below which a receiver's work may depend on a relay's progress.
const MAX_CUT_THROUGH_SHARE: f64 = 0.7;
/// The number of assignments from which a receiver refuses small fractions of a full one, and the
/// penalty for the smallest one. Both bound the leader's work per byte.
const MAX_FRAGMENT_COUNT: usize = 3;
const FRAGMENT_COST: f64 = 1.0;
/// The number of workers of one host that are checked for a local copy.
const MAX_LOCAL_RELAY_COUNT: usize = 256;
/// The factor by which a relay on the receiver's host may exceed its limit.
const LOCAL_OVERBOOKING: f64 = 4.0;

/// Relays, each with its rounds of work.
type Candidates = SmallVec<[(f64, Relay); INLINE_CANDIDATE_COUNT]>;
type Connections = SmallVec<[(f64, PeerKey); LATEST_CONNECTION_COUNT]>;

/// Some needed cells of one entry.
#[derive(Clone, Copy)]
struct Demand<'a> {
    index: EntryIndex,
    entry: &'a Entry,
    region: &'a Region,
    cells: CellMask,
    /// The rarity cost of the rarest of `cells`.
    min_rarity_cost: f64,
    /// The cell counts of a full assignment in this entry, and of the smallest admissible one.
    full_count: u32,
    min_count: u32,
}

/// One receiver's search.
struct Search<'a> {
    planner: &'a Planner,
    request: &'a Request,
    version: &'a Version,
    /// The work of a relay, in rounds, from which it is not admitted.
    limit_rounds: f64,
    /// The time at which the receiver has finished its current assignments.
    free_at: f64,
    assignment_cell_count: u32,
    /// The smallest admissible assignment is a full one divided by this.
    fragment_divisor: u32,
    allows_cut_through: bool,
    /// The number of a region's relays among which usable ones are looked for.
    scan_limit: usize,
    /// The time by which a relay must have forwarded cells that it is still receiving.
    latest_due_at: f64,
    /// Set once a large region has needed them.
    connections: Option<Connections>,
    evaluation_count: usize,
    best: Option<Pick>,
}

impl<'a> Search<'a> {
    fn new(planner: &'a Planner, key: PeerKey, overbooking: f64) -> Self {
        let request = &planner.requests[key];
        let assigned_rounds = planner.get_download_rounds(request, request.assigned_bytes);
        let limit_rounds = planner.settings.relay_rounds * overbooking;
        let max_wait_s =
            MAX_WAIT_S.min((limit_rounds + MAX_EXTRA_WAIT_ROUNDS) * planner.pace.round_s);
        let min_urgency = if request.is_stage {
            0.0
        } else {
            planner.settings.cut_through_urgency
        };
        Self {
            planner,
            request,
            version: &planner.versions[&request.version],
            limit_rounds,
            latest_due_at: planner.now + max_wait_s,
            free_at: planner.now + assigned_rounds * planner.pace.round_s,
            allows_cut_through: planner.allows_cut_through()
                && planner.get_urgency(request) >= min_urgency
                && planner.get_assigned_share(request) < MAX_CUT_THROUGH_SHARE,
            assignment_cell_count: count_cells(
                request,
                planner.get_assignment_bytes(planner.get_download_rate(request)),
            ),
            fragment_divisor: match request.assignments.len() {
                ..MAX_FRAGMENT_COUNT => u32::MAX,
                count if count < 4 * MAX_FRAGMENT_COUNT && planner.is_underfilled(request) => 8,
                _ => 2,
            },
            scan_limit: if planner.is_late(request) {
                LATE_SCAN_LIMIT
            } else {
                SCAN_LIMIT
            },
            connections: None,
            evaluation_count: 0,
            best: None,
        }
    }

    /// Returns those `cells` of an entry that are needed and that some relay offers.
    fn find_demand(&self, index: EntryIndex, cells: CellMask) -> Option<Demand<'a>> {
        let entry = &self.request.entries[index as usize];
        let region = self.version.get_region(entry.region);
        let cells = cells
            & entry.get_needed()
            & !self.request.select_remainders(entry.region)
            & self.planner.select_copied(self.request, entry, region);
        let full_count = self
            .assignment_cell_count
            .min(entry.get_needed().count_ones());
        let min_count = full_count.div_ceil(self.fragment_divisor);
        (cells != 0 && cells.count_ones() >= min_count).then(|| Demand {
            full_count,
            min_count,
            index,
            entry,
            region,
            cells,
            min_rarity_cost: self.get_rarity_cost(region, cells),
        })
    }

    /// Grows with the logarithm of the share of a region's requests that offer the rarest cell.
    fn get_rarity_cost(&self, region: &Region, cells: CellMask) -> f64 {
        let copy_count = region.copies.select_smallest(cells).1.max(1);
        let share = copy_count as f32 / region.count_requests() as f32;
        self.planner.settings.rarity_cost * f64::from(share.log2())
    }

    fn get_best_cost(&self) -> f64 {
        self.best.map_or(f64::INFINITY, |best| best.cost)
    }

    /// Returns the latest connections to relays, from the least loaded one on.
    fn sort_connections(&self) -> Connections {
        let planner = self.planner;
        let latest = self
            .request
            .connections
            .iter()
            .rev()
            .take(LATEST_CONNECTION_COUNT);
        let mut relays: Connections = latest
            .map(|&source| (planner.get_source_rounds(source), source))
            .collect();
        relays.retain(|(rounds, source)| rounds.is_finite() && !planner.uplinks[*source].is_holder);
        relays.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        relays
    }

    /// Evaluates the least loaded connections that relay the receiver's bytes in the region of
    /// `demand`, and returns their number.
    fn visit_connections(&mut self, demand: Demand<'a>) -> usize {
        let connections = self
            .connections
            .take()
            .unwrap_or_else(|| self.sort_connections());
        let relays = connections
            .iter()
            .filter_map(|&(_, source)| {
                self.planner
                    .find_relay(self.request, source, demand.entry.region)
            })
            .filter(|relay| self.get_coverage(demand, relay) >= MIN_COVERAGE);
        let mut candidates: Candidates = relays
            .take(CONNECTED_SAMPLE_COUNT)
            .map(|relay| (0.0, relay))
            .collect();
        let relay_count = candidates.len();
        candidates.retain(|(_, relay)| self.is_usable(demand, relay));
        self.visit_relays(demand, candidates);
        self.connections = Some(connections);
        relay_count
    }

    fn get_coverage(&self, demand: Demand<'a>, relay: &Relay) -> f32 {
        match demand.entry.missing & relay.offered {
            _ if relay.is_dense => 1.0,
            0 => 0.0,
            cells => self.planner.get_coverage(
                self.request,
                relay.entry.request,
                demand.entry.region,
                cells,
            ),
        }
    }

    /// Evaluates all relays of a small region, or the connected ones and a sample of a large one.
    fn visit_region(&mut self, demand: Demand<'a>) {
        let (planner, region) = (self.planner, demand.region);
        let mut sample_count = MAX_SMALL_REGION_RELAY_COUNT;
        if is_large(region) {
            let connection_count = self.visit_connections(demand) as f64;
            let may_connect = connection_count < planner.settings.free_connections
                || planner.get_next_connection_at(self.request) <= planner.now;
            let min_cost = demand.min_rarity_cost + planner.settings.connection_cost;
            let can_be_best = min_cost < self.get_best_cost();
            sample_count = if may_connect && can_be_best {
                RELAY_SAMPLE_COUNT
            } else {
                0
            };
        }
        let mut candidates = Candidates::new();
        for (relays, count) in [
            (&region.relays, sample_count),
            (&region.stages, STAGE_SAMPLE_COUNT),
        ] {
            let relays = planner.scan(relays, self.scan_limit);
            let usable = relays.filter(|relay| self.is_usable(demand, relay));
            usable
                .take(count)
                .for_each(|&relay| candidates.push((0.0, relay)));
        }
        self.visit_relays(demand, candidates);
    }

    fn visit_sources(&mut self, demand: Demand<'a>, sources: impl IntoIterator<Item = PeerKey>) {
        let (planner, request) = (self.planner, self.request);
        let find_relay = |source| planner.find_relay(request, source, demand.entry.region);
        let relays = sources.into_iter().filter_map(find_relay);
        let usable = relays.filter(|relay| self.is_usable(demand, relay));
        self.visit_relays(demand, usable.map(|relay| (0.0, relay)).collect());
    }

    /// Evaluates the admitted `relays` from the least loaded one on, while one may be the best.
    /// Each pass has independent memory accesses, whose cache misses therefore overlap.
    fn visit_relays(&mut self, demand: Demand<'a>, mut candidates: Candidates) {
        self.evaluation_count += candidates.len();
        for (rounds, relay) in &mut candidates {
            *rounds = self.planner.get_source_rounds(relay.entry.request);
        }
        candidates.retain(|(rounds, _)| *rounds < self.limit_rounds);
        candidates.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        for &(rounds, relay) in &candidates {
            if rounds + demand.min_rarity_cost >= self.get_best_cost() {
                break;
            }
            let pick = self.evaluate_relay(demand, relay, rounds);
            self.best = select_cheapest(self.best.into_iter().chain(pick));
        }
    }

    fn is_usable(&self, demand: Demand<'a>, relay: &Relay) -> bool {
        self.select_usable_cells(demand, relay).count_ones() >= demand.min_count
    }

    fn select_usable_cells(&self, demand: Demand<'a>, relay: &Relay) -> CellMask {
        demand.cells
            & if self.allows_cut_through {
                relay.offered
            } else {
                relay.held
            }
    }

    /// Returns the pick of `relay`, which has `rounds` of work, if it is admissible and may be the best.
    fn evaluate_relay(&self, demand: Demand<'a>, relay: Relay, rounds: f64) -> Option<Pick> {
        let (planner, settings) = (self.planner, &self.planner.settings);
        let (source, region) = (relay.entry.request, demand.entry.region);
        let can_be_best = |cost: &f64| cost + demand.min_rarity_cost < self.get_best_cost();
        let cells = self.select_usable_cells(demand, &relay);
        let mut cost = rounds
            + planner.get_connection_cost(self.request, source)
            + self.request.get_shape().cell_bytes
                / (planner.get_upload_rate(source) * planner.pace.round_s);
        let allowed = cells & !self.request.get_excluded_cells(source, region, planner.now);
        let (kind, cells) = if (allowed & relay.held).count_ones() >= demand.min_count {
            (PickKind::Relay, allowed & relay.held)
        } else {
            cost += settings.cut_through_cost;
            if !can_be_best(&cost) {
                return None;
            }
            let (index, parent) = self.find_parent(relay.entry, allowed)?;
            let bytes = parent.count_bytes() as f64;
            let due_at = planner.estimate_forwarded_at(source, parent.due_at, bytes);
            if due_at > self.latest_due_at {
                return None;
            }
            cost += (due_at - self.free_at).max(0.0) / planner.pace.round_s;
            (
                PickKind::CutThrough(index),
                allowed & parent.get_cells(relay.entry.index),
            )
        };
        let full_share = f64::from(cells.count_ones()) / f64::from(demand.full_count);
        cost += FRAGMENT_COST * (1.0 - full_share).max(0.0);
        if cells.count_ones() < demand.min_count || !can_be_best(&cost) {
            return None;
        }
        cost += self.get_rarity_cost(demand.region, cells);
        let coverage = self.get_coverage(demand, &relay);
        (coverage >= MIN_COVERAGE).then_some(Pick {
            source,
            entry: demand.index,
            cells,
            kind,
            cost: cost + settings.coverage_cost * f64::from(1.0 - coverage),
        })
    }

    /// Returns the first assignment of `relay` with some of `cells` that is worth waiting for, and
    /// its index. The limit of the depth also ends a cycle of relays that have lost their source.
    fn find_parent(
        &self,
        relay: EntryRef,
        cells: CellMask,
    ) -> Option<(usize, &'a ActiveAssignment)> {
        let planner = self.planner;
        let earliest_due_at = planner.now - MAX_PARENT_DELAY_ROUNDS * planner.pace.round_s;
        let mut assignments = planner.requests[relay.request]
            .assignments
            .iter()
            .enumerate();
        assignments.find(|(_, parent)| {
            f64::from(parent.depth) < planner.settings.cut_through_depth
                && (earliest_due_at..self.latest_due_at).contains(&parent.due_at)
                && parent.get_cells(relay.index) & cells != 0
        })
    }
}

impl Planner {
    /// Returns whether an assignment has enough blocks to be pipelined, and is short enough for a
    /// child to wait for it. An overloaded leader never turns it on, since its searches cost more.
    pub(super) fn allows_cut_through(&self) -> bool {
        let assignment_s = self.settings.assignment_rounds * self.pace.round_s;
        let assignment_bytes = assignment_s * self.typical.worker_bytes_per_s;
        self.settings.cut_through
            && assignment_bytes / self.pace.overload_factor
                >= self.settings.cut_through_blocks * BLOCK_BYTES
            && assignment_s < MAX_WAIT_S
    }

    /// Returns the cheapest relay with free capacity for some needed cells of `key`.
    pub(super) fn search_relays(&self, key: PeerKey) -> Option<Pick> {
        let request = &self.requests[key];
        let mut search = Search::new(self, key, self.get_overbooking(request, false));
        let mut result_count = 0;
        for &index in self.sample(
            &request.open_entries,
            self.pace.scale_search(ENTRY_SAMPLE_COUNT),
        ) {
            if let Some(demand) = search.find_demand(index, CellMask::MAX) {
                search.visit_region(demand);
                result_count += usize::from(search.best.is_some());
            }
            if result_count == RESULT_COUNT || search.evaluation_count >= MAX_EVALUATION_COUNT {
                break;
            }
        }
        search.best
    }

    /// Returns the pick of one relay in one region, if it is admissible.
    pub(super) fn evaluate_offer(
        &self,
        key: PeerKey,
        source: PeerKey,
        region: RegionId,
    ) -> Option<Pick> {
        let request = &self.requests[key];
        let mut search = Search::new(self, key, self.get_overbooking(request, false));
        let demand = search.find_demand(request.entry_indexes.get(region)?, CellMask::MAX)?;
        search.visit_sources(demand, [source]);
        search.best
    }

    /// Returns a relay on the host of `key` for some cells of `pick`, whose source is on another.
    pub(super) fn find_local_relay(&self, key: PeerKey, pick: &Pick) -> Option<Pick> {
        let host = self.peers[key].address?.ip();
        if !self.settings.host_affinity || self.peers[pick.source].address?.ip() == host {
            return None;
        }
        let workers = self.hosts.get(&host).filter(|workers| workers.len() > 1)?;
        let mut search = Search::new(self, key, LOCAL_OVERBOOKING);
        search.allows_cut_through = self.settings.cut_through;
        search.assignment_cell_count = 1;
        let demand = search.find_demand(pick.entry, pick.cells)?;
        search.visit_sources(demand, self.sample(workers, MAX_LOCAL_RELAY_COUNT).copied());
        search.best
    }
}
