//! Collects the holders of some cells of one receiver, and a sample of their relays.

use std::cell::OnceCell;

use cep_layout::{Extent, FileId, Selection};
use smallvec::SmallVec;

use super::candidates::{Candidate, Candidates, Copies};
use super::router::{CANDIDATE_COUNT, Router, get_connection_rounds};
use crate::cells::{CellMask, RegionId};
use crate::index::{Entry, EntryIndex, Member, Region, Role};
use crate::peers::PeerKey;
use crate::sample::{self, Points, Sample};
use crate::state::State;

/// The number of a region's relays that are scanned, unless no holder has the cells.
const SCAN_COUNT: usize = 256;
/// The number that a busy leader scans at least for a worker with whole cells.
const MIN_DENSE_SCAN_COUNT: usize = 64;
/// The consecutive failures of relays after which a receiver uses an idle holder, and any holder.
const IDLE_HOLDER_FAILURE_COUNT: u32 = 2;
const ANY_HOLDER_FAILURE_COUNT: u32 = 8;

struct Collector<'a> {
    router: &'a Router<'a>,
    state: &'a State,
    id: RegionId,
    region: &'a Region,
    entry: &'a Entry,
    cells: CellMask,
    /// The selections of the relays that have sent all that they have of `cells`.
    subtracted: &'a [&'a Selection],
    connection_rounds: f64,
    result: Candidates,
    /// The cells that no holder may be asked for.
    lost: CellMask,
    /// The bytes that the receiver still needs in each run of those cells, with their file.
    lost_bytes: OnceCell<Vec<(FileId, Extent)>>,
    /// The cells that some source holds, and that a dense one holds which is not suspect.
    held: CellMask,
    healthy: CellMask,
    /// The number of relays that may still be compared, for each entry of `result.copies`.
    quotas: SmallVec<[usize; 2]>,
}

/// Returns the candidates for `cells`. Only the relay `source` is certain to be among them.
pub fn collect_candidates(
    router: &Router<'_>,
    (entry, cells): (&Entry, CellMask),
    subtracted: &[&Selection],
    source: Option<PeerKey>,
) -> Candidates {
    let (state, id, region) = (router.state, entry.region, router.get_region(entry.region));
    let mut result = Candidates::default();
    for location in [(0, 0.0)]
        .into_iter()
        .chain(state.network.iter_locations(router.key))
    {
        let mut copies = Copies::default();
        (copies.depth, copies.price) = location;
        result.copies.push(copies);
    }
    let quota = state.time_scale.scale_search(CANDIDATE_COUNT);
    let mut collector = Collector {
        router,
        state,
        id,
        region,
        entry,
        cells,
        subtracted,
        connection_rounds: get_connection_rounds(state, router.key, region),
        quotas: SmallVec::from_elem(quota, result.copies.len()),
        result,
        lost: cells,
        lost_bytes: OnceCell::new(),
        held: 0,
        healthy: 0,
    };
    collector.add_holders();
    if collector.needs_holder() {
        router.add_work(1 + 2 * collector.result.list.len());
        return collector.result;
    }
    if collector.has_spare_holder(source) {
        collector.result.copies[0].whole |= region.relays.dense_counts.select_positive();
    } else if cells & region.relays.counts.select_positive() != 0 {
        collector.add_relays(source);
    }
    if subtracted.is_empty() {
        collector.add_waiting_stages();
    }
    if router.request.prefers_caches {
        collector.withdraw_cached_cells();
    }
    collector.withdraw_relayed_cells();
    collector.withdraw_united_cells();
    collector.add_last_resorts();
    collector.limit_relays(source, quota);
    router.add_work(1 + 2 * collector.result.list.len());
    collector.result
}

impl Collector<'_> {
    fn create_candidate(
        &self,
        key: PeerKey,
        entry: Option<EntryIndex>,
        cells: CellMask,
    ) -> Candidate {
        let (router, now) = (self.router, self.state.now);
        let offered = self.cells & cells & router.get_allowed_cells(key, self.id);
        let backlog_s = match router.request_slot(key) {
            true => router.network.get_delay_s(
                key,
                router.key,
                router.request.share,
                router.assignment_bytes,
            ),
            false => f64::INFINITY,
        };
        Candidate {
            key,
            entry,
            depth: self.get_depth(key),
            offered,
            held: offered,
            planned: CellMask::MAX,
            points: Points::MAX,
            is_dense: true,
            is_suspect: router.network.is_suspect(now, key) || router.history.is_suspect(now, key),
            backlog_rounds: backlog_s / router.time_scale.round_s,
        }
    }

    /// Returns whether `key` is a cache at a site that has neither the receiver nor a holder. What it
    /// lacks would cross that site's link twice.
    fn is_detour(&self, key: PeerKey) -> bool {
        let network = &self.state.network;
        self.state.caches.count_siblings(key).is_some() && {
            let (site, replicas) = (
                network.find_site(key),
                self.router.version.get_replicas(self.id),
            );
            let mut peers = replicas
                .iter()
                .map(|replica| replica.holder)
                .chain([self.router.key]);
            self.lost == 0 && !peers.any(|peer| network.find_site(peer) == site)
        }
    }

    fn get_depth(&self, key: PeerKey) -> usize {
        match self.result.copies.len() {
            1 => 0,
            _ => self.state.network.get_common_depth(key, self.router.key),
        }
    }

    fn get_sample(&mut self) -> &Sample {
        let (layout, sampler) = (&self.router.version.layout, &self.state.sampler);
        let (selection, cells) = (&self.router.request.selection, (self.id, self.cells));
        let draw = || Sample::draw(layout, sampler, selection, self.subtracted, cells);
        self.result.sample.get_or_insert_with(draw)
    }

    fn record_copies(&mut self, candidate: &Candidate) {
        self.held |= candidate.held;
        if !candidate.is_suspect {
            self.healthy |= candidate.held * CellMask::from(candidate.is_dense);
            self.result.record_copies(candidate);
        }
    }

    fn add_holders(&mut self) {
        let version = self.router.version;
        for replica in version.get_replicas(self.id) {
            if replica.intact & self.cells != 0 {
                let mut holder = self.create_candidate(replica.holder, None, replica.intact);
                holder.planned = version.select_planned(holder.key, self.id, holder.offered);
                self.lost &= !holder.offered;
                self.record_copies(&holder);
                self.result.list.push(holder);
            }
        }
    }

    /// Returns whether the holders replace the relays, which keep failing this receiver. It may be cut
    /// off from thousands of them, and each attempt takes seconds.
    fn needs_holder(&self) -> bool {
        let failure_count = self.router.history.count_relay_failures(self.state.now);
        failure_count >= IDLE_HOLDER_FAILURE_COUNT
            && self.result.list.iter().any(|holder| {
                let is_usable = holder.offered != 0 && !holder.is_suspect;
                is_usable
                    && (holder.backlog_rounds < 1.0 || failure_count >= ANY_HOLDER_FAILURE_COUNT)
            })
    }

    /// Returns whether a holder with spare capacity has most cells, and no stage or offer competes with it.
    fn has_spare_holder(&self, source: Option<PeerKey>) -> bool {
        let is_spare = |holder: &Candidate| {
            2 * holder.offered.count_ones() > self.cells.count_ones()
                && !holder.is_suspect
                && holder.backlog_rounds.is_finite()
                && source.is_none_or(|source| source == holder.key)
                && self.router.is_spare_holder(holder.key)
        };
        self.lost == 0
            && self.region.relays.stages.is_empty()
            && self.result.list.iter().any(is_spare)
    }

    /// Adds the latest connections, the peers of a small location, and then other relays.
    fn add_relays(&mut self, source: Option<PeerKey>) {
        let (state, time_scale, relays) = (self.state, &self.state.time_scale, &self.region.relays);
        let is_large = relays.len() > CANDIDATE_COUNT;
        if is_large && self.subtracted.is_empty() && self.lost == 0 {
            self.result.copies[0].whole |= relays.dense_counts.select_positive();
        }
        let mut known = SmallVec::<[PeerKey; CANDIDATE_COUNT]>::from_iter(source);
        if is_large && source.is_none() {
            let count = time_scale
                .scale_search(2 * CANDIDATE_COUNT)
                .min(CANDIDATE_COUNT);
            let connections = self.router.history.get_connections();
            known.extend(connections.iter().rev().take(count).copied());
        }
        // A separate loop, so that the cache misses of its lookups overlap.
        let members = known.iter().filter_map(|&key| self.find_relay(key));
        for relay in &SmallVec::<[Member; CANDIDATE_COUNT]>::from_iter(members) {
            self.add_relay(relay, true, true);
        }
        let mut scan_count = match self.lost {
            0 => time_scale.scale_search(SCAN_COUNT),
            _ => usize::MAX,
        };
        let mut max_depth = usize::MAX;
        for (depth, peers) in state.network.iter_neighbors(self.router.key) {
            if peers.len() < relays.len() / 2 && peers.len() <= SCAN_COUNT {
                let peers = state.sampler.scan(peers).filter(|key| !known.contains(key));
                for &peer in peers {
                    if let Some(relay) = self.find_relay(peer) {
                        self.add_relay(&relay, false, false);
                    }
                    // The nearest relays that it may compare have all cells.
                    let (quota, copies) = (self.quotas.last(), self.result.copies.last());
                    if quota == Some(&0) && copies.is_some_and(|it| self.cells & !it.whole == 0) {
                        break;
                    }
                }
                max_depth = depth;
                break;
            }
            scan_count = scan_count.max(time_scale.scale_lookups(2 * SCAN_COUNT));
        }
        let source = source.and_then(|source| self.find_relay(source));
        let needs_relays = source.is_none_or(|relay| self.select_covered(&relay).is_none());
        let offered = self.cells & relays.counts.select_positive();
        // A small quota goes to the workers with whole cells: their masks replace a sample.
        let dense = self.cells & relays.dense_counts.select_positive();
        let needs_dense = time_scale.is_leader_busy()
            && self.subtracted.is_empty()
            && self.lost == 0
            && 2 * dense.count_ones() >= offered.count_ones();
        if needs_dense {
            scan_count = scan_count.max(MIN_DENSE_SCAN_COUNT);
        }
        for (relays, is_stage) in [(&relays.stages, true), (&relays.workers, false)] {
            let may_connect = is_stage || self.connection_rounds < self.router.budget.rounds;
            self.quotas[0] = match may_connect && needs_relays || !is_large {
                true => self.quotas[0].max(time_scale.scale_search(CANDIDATE_COUNT)),
                false => 0,
            };
            for relay in state.sampler.scan(relays).take(scan_count) {
                let has_all_cells = offered & !self.result.copies[0].whole == 0;
                if self.quotas[0] == 0 && has_all_cells && scan_count <= SCAN_COUNT {
                    break;
                }
                if needs_dense && !is_stage && self.select_usable(relay) & relay.dense == 0 {
                    continue;
                }
                let is_new = relay.cells & self.cells != 0 && !known.contains(&relay.key);
                if is_new && (is_stage || self.get_depth(relay.key) < max_depth) {
                    self.add_relay(relay, false, is_stage);
                }
            }
        }
    }

    /// Returns the peer `key` if it relays some of the cells.
    fn find_relay(&self, key: PeerKey) -> Option<Member> {
        let request = self.state.index.get(key)?;
        let is_relay = request.version == self.router.request.version && request.role != Role::Leaf;
        let (index, entry) = request.find_entry(self.id).filter(|_| is_relay)?;
        (entry.get_offered() & self.cells != 0).then(|| Member {
            key,
            entry: index,
            dense: entry.dense,
            cells: entry.get_offered(),
            held: entry.held,
        })
    }

    /// Returns the cells that `relay` holds, and with cut-through those that it is receiving.
    fn select_usable(&self, relay: &Member) -> CellMask {
        self.cells & [relay.held, relay.cells][usize::from(self.router.allows_cut_through)]
    }

    /// Returns the cells whose needed bytes `relay` has, if they are most of those that it offers.
    fn select_covered(&self, relay: &Member) -> Option<CellMask> {
        let offered = self.cells & relay.cells;
        let covered = offered & self.entry.select_covered(relay.dense);
        (2 * covered.count_ones() >= offered.count_ones()).then_some(covered)
    }

    /// Adds a relay that can be a source, or that has bytes which the others lack. One that
    /// `is_known` takes no quota.
    fn add_relay(&mut self, relay: &Member, is_known: bool, is_connection_free: bool) {
        let (router, depth) = (self.router, self.get_depth(relay.key));
        let level = self
            .result
            .copies
            .partition_point(|copies| copies.depth <= depth)
            - 1;
        let usable = self.select_usable(relay);
        let has_quota = is_known || self.quotas[level] > 0;
        let is_available = has_quota && usable != 0 && {
            router.add_work(1);
            self.quotas[level] -= usize::from(!is_known && self.lost == 0);
            let backlog_s = router
                .network
                .get_uplink(relay.key)
                .get_delay_s(router.request.share, router.assignment_bytes);
            let connection_rounds = self.connection_rounds * f64::from(!is_connection_free);
            backlog_s / router.time_scale.round_s + connection_rounds < router.budget.rounds
        };
        let has_new_cells = self.cells & relay.cells & !self.result.copies[level].whole != 0;
        if !is_available && !has_new_cells || relay.key == router.key || self.is_detour(relay.key) {
            return;
        }
        let covered = (self.select_covered(relay)).filter(|_| self.subtracted.is_empty());
        let is_dense = covered.is_some();
        let points = match is_dense {
            true => Points::MAX,
            false => self.measure_points(relay, level, has_quota),
        };
        if points != 0 {
            let cells = covered.unwrap_or(relay.cells);
            let mut candidate = self.create_candidate(relay.key, Some(relay.entry), cells);
            candidate.held &= relay.held;
            (candidate.points, candidate.is_dense) = (points, is_dense);
            if router.is_replacement && level > 0 {
                candidate.offered &= !self.select_forwarded_cells(relay, depth);
            }
            self.record_copies(&candidate);
            if usable & candidate.offered != 0 && (is_available || !is_dense) {
                self.result.list.push(candidate);
            }
        }
    }

    /// Returns the cells for which `relay` waits on another relay within `depth`. They are no copy in
    /// that location: after the failure of the assignment that enters it, the others would otherwise
    /// be replaced by each other without end.
    fn select_forwarded_cells(&self, relay: &Member, depth: usize) -> CellMask {
        let is_inside = |key| self.state.peers.contains(key) && self.get_depth(key) >= depth;
        let assignments = self.state.assignments[relay.key].assignments.iter();
        assignments
            .filter(|active| active.is_cut_through && is_inside(active.get_source()))
            .fold(0, |cells, active| cells | active.get_cells(relay.entry))
    }

    /// Returns the points of a sparse relay. Without a quota, it matters only if it has bytes that
    /// the other relays of its `level` lack.
    fn measure_points(&mut self, relay: &Member, level: usize, has_quota: bool) -> Points {
        self.router.add_work(2);
        let (state, cells, copied) = (self.state, self.cells, self.result.copies[level].points);
        let is_recovery = has_quota && (!self.subtracted.is_empty() || self.lost != 0);
        let (selection, sample) = (&state.index[relay.key].selection, self.get_sample());
        let scope = Some(sample.select_within(relay.cells)).filter(|&points| points != 0);
        let scope = scope.unwrap_or(sample.select_within(cells));
        let probes = match has_quota {
            false => Sample::select_probes(scope & !copied, 3),
            true if state.time_scale.get_load_factor() < 2.0 => scope,
            true => Sample::select_probes(scope, 4),
        };
        let mut points = sample.select_covered(selection, probes);
        if points != 0 || is_recovery {
            points |= sample.select_covered(selection, scope & !probes);
        }
        if points == 0 && has_quota && self.has_lost_bytes(relay.held & self.lost, selection) {
            return scope & scope.wrapping_neg();
        }
        points
    }

    /// Returns whether `selection` has any of the bytes that the receiver still needs in `cells`.
    /// Only a few relays are tried for bytes that are too few for the sample.
    fn has_lost_bytes(&self, cells: CellMask, selection: &Selection) -> bool {
        let (own_selection, subtracted) = (&self.router.request.selection, self.subtracted);
        let layout = &self.router.version.layout;
        let list_lost_bytes = || {
            let subtract = |run| sample::subtract_selections(&run, own_selection, subtracted);
            Vec::from_iter(
                (layout.iter_runs(self.id, self.lost)).map(|run| (run.file, subtract(run))),
            )
        };
        subtracted.len() < CANDIDATE_COUNT / 2
            && layout.iter_runs(self.id, cells).any(|run| {
                let mut lost_bytes = self.lost_bytes.get_or_init(list_lost_bytes).iter();
                selection.get_extent(run.file).is_some_and(|extent| {
                    lost_bytes.any(|(file, needed)| {
                        *file == run.file && needed.count_overlap(extent, run.offsets.clone()) > 0
                    })
                })
            })
    }

    /// Counts the cells that a stage waits for as copied, so that it gets their first copy. It exists
    /// for lack of other relays.
    fn add_waiting_stages(&mut self) {
        if self.router.request.role != Role::Stage {
            for stage in &self.region.waiters.stages {
                self.result.copies[0].whole |= stage.cells;
            }
        }
    }

    /// Keeps the holders from sending the cells of a usable cache, unless they are nearer, or the
    /// version's caches would together be slower.
    fn withdraw_cached_cells(&mut self) {
        let network = &self.state.network;
        for relay in &self.region.relays.stages {
            if relay.cells & self.cells != 0
                && !self.is_detour(relay.key)
                && let Some(cache_count) = self.state.caches.count_siblings(relay.key)
            {
                let cache = self.create_candidate(relay.key, Some(relay.entry), relay.cells);
                let cache_rate = network.get_uplink(cache.key).bytes_per_s * cache_count as f64;
                for holder in self.result.list.iter_mut().filter(|_| !cache.is_suspect) {
                    // The prior of an unmeasured link can exceed the caches' measured rates by far.
                    let meter = network.find_upload_meter(holder.key);
                    let is_slower =
                        meter.and_then(|meter| meter.get_measured_rate()) <= Some(cache_rate);
                    if holder.entry.is_none() && holder.depth <= cache.depth && is_slower {
                        holder.offered &= !cache.offered;
                        holder.held = holder.offered;
                    }
                }
            }
        }
    }

    /// Keeps throttled nodes from sending the cells that a usable worker has or is receiving.
    fn withdraw_relayed_cells(&mut self) {
        let is_throttled = |source: &Candidate| self.state.gates.is_throttled(source.key);
        if !self.subtracted.is_empty() || !self.result.list.iter().any(is_throttled) {
            return;
        }
        let workers = self.region.relays.workers.iter().take(SCAN_COUNT);
        let relayed = workers
            .filter(|relay| relay.dense != 0 && relay.key != self.router.key)
            .map(|it| self.create_candidate(it.key, Some(it.entry), it.cells & it.dense))
            .filter(|relay| !relay.is_suspect)
            .fold(0, |cells, relay| cells | relay.offered);
        for source in self.result.list.iter_mut().filter(|it| is_throttled(it)) {
            source.offered &= !relayed;
            source.held &= !relayed;
        }
    }

    /// Keeps holders and workers from sending the cells of a union stage. A route through partial
    /// relays would end at a holder too.
    fn withdraw_united_cells(&mut self) {
        let (state, united) = (
            self.state,
            self.router.select_united_cells(self.id, self.cells),
        );
        if united != 0 && self.subtracted.is_empty() {
            let sources = self.result.list.iter_mut();
            for source in sources.filter(|source| !state.index.is_stage(source.key)) {
                source.offered &= !united;
                source.held &= !united;
            }
        }
    }

    /// Restricts suspect sources to the cells without a healthy one, and adds the holders with
    /// damaged copies of the cells without any.
    fn add_last_resorts(&mut self) {
        for source in self
            .result
            .list
            .iter_mut()
            .filter(|source| source.is_suspect)
        {
            source.held &= !self.healthy;
            source.offered = source.held;
        }
        for replica in self.router.version.get_replicas(self.id) {
            let cells = replica.damaged & self.cells & !self.held;
            if cells != 0 {
                let mut holder = self.create_candidate(replica.holder, None, cells);
                holder.is_suspect = true;
                self.result.list.push(holder);
            }
        }
        self.result.list.retain(|source| source.offered != 0);
    }

    /// Keeps `source`, and the nearest and least loaded dense relays up to `limit`.
    fn limit_relays(&mut self, source: Option<PeerKey>, limit: usize) {
        let (list, history) = (&mut self.result.list, self.router.history);
        let is_optional = |relay: &Candidate| {
            relay.is_dense && relay.entry.is_some() && Some(relay.key) != source
        };
        let count = list.iter().filter(|relay| is_optional(relay)).count();
        if count > limit {
            list.sort_by_cached_key(|relay| {
                let rounds = relay.backlog_rounds + f64::from(!history.is_connected(relay.key));
                (
                    is_optional(relay),
                    ((rounds - relay.depth as f64) * 64.0) as i64,
                )
            });
            list.truncate(list.len() + limit - count);
        }
    }
}
