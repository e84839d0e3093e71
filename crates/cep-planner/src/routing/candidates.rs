//! Collects the sources of some cells of one receiver, and what lies behind each priced link.

use cep_layout::Selection;
use smallvec::SmallVec;

use crate::cells::{CellMask, RegionId};
use crate::history::History;
use crate::index::{EntryIndex, Member, Region, Role};
use crate::network::MAX_PRICE;
use crate::peers::PeerKey;
use crate::sample::{self, Points, Sample};
use crate::state::State;

/// The number of relays that are compared per level of locations, and of the latest connections.
pub const CANDIDATE_COUNT: usize = 16;
/// The number of a region's relays among which those are looked for, unless only some will do.
const SCAN_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Holder,
    /// With the index of its entry.
    Relay(EntryIndex),
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub key: PeerKey,
    pub kind: Kind,
    /// The number of locations that it shares with the receiver.
    pub depth: usize,
    /// The cells that it may be asked for, and those of them that it has.
    pub offered: CellMask,
    pub held: CellMask,
    /// The cells of a holder that the flow does not give to another.
    pub planned: CellMask,
    /// The sampled bytes that it selects.
    pub points: Points,
    pub is_dense: bool,
    pub is_suspect: bool,
    /// The rounds in which the links from it drain their backlogs.
    pub backlog_rounds: f64,
}

/// The bytes that need not cross a priced link, because a source on the receiver's side has them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copies {
    /// The depth of the location, or 0 for the copies that have left the holders.
    pub depth: usize,
    pub price: f64,
    /// The cells with a copy of all bytes, and of some.
    pub whole: CellMask,
    pub partial: CellMask,
    /// The cells that a holder in the location stores.
    pub stored: CellMask,
    /// The points with a copy, and those that the sources of `partial` select.
    pub points: Points,
    pub selected_points: Points,
}

impl Copies {
    /// Returns whether bytes from `candidate` cross the link.
    pub fn is_crossed_by(&self, candidate: &Candidate) -> bool {
        if self.depth == 0 {
            candidate.kind == Kind::Holder
        } else {
            candidate.depth < self.depth
        }
    }
}

pub struct Candidates {
    pub list: SmallVec<[Candidate; CANDIDATE_COUNT]>,
    pub copies: SmallVec<[Copies; 2]>,
    /// Drawn once a sparse relay is found.
    pub sample: Option<Sample>,
    /// The number of relays that have been examined, weighted by their cost.
    pub work_count: usize,
}

/// The cells for which sources are collected.
pub struct Demand<'a> {
    pub state: &'a State,
    pub key: PeerKey,
    pub region: RegionId,
    pub cells: CellMask,
    /// The selections of the relays that have sent all that they have of `cells`.
    pub subtracted: &'a [&'a Selection],
    /// The backlog from which a dense relay is no candidate.
    pub max_backlog_rounds: f64,
    /// The cost of a new connection to a worker.
    pub connection_rounds: f64,
    /// Whether relays that are still receiving the cells can be sources.
    pub allows_cut_through: bool,
}

struct Collector<'a> {
    demand: &'a Demand<'a>,
    history: &'a History,
    result: Candidates,
    /// The cells that no holder may be asked for.
    lost: CellMask,
    /// The cells that some source holds, and that a source holds which is not suspect.
    held: CellMask,
    healthy: CellMask,
    /// The number of relays that may still be compared, for each entry of `result.copies`.
    quotas: SmallVec<[usize; 2]>,
}

impl Candidates {
    /// Collects the holders and a sample of the relays. With `source`, it is the only relay that is
    /// certain to be among them.
    pub fn collect(demand: &Demand<'_>, region: &Region, source: Option<PeerKey>) -> Self {
        let state = demand.state;
        let locations = state
            .network
            .iter_locations(demand.key)
            .map(|(depth, price)| Copies {
                depth,
                price,
                ..Copies::default()
            });
        let copies: SmallVec<_> = [Copies::default()].into_iter().chain(locations).collect();
        let mut collector = Collector {
            demand,
            history: &state.histories[demand.key],
            quotas: SmallVec::from_elem(state.pace.scale_search(CANDIDATE_COUNT), copies.len()),
            result: Self {
                list: SmallVec::new(),
                copies,
                sample: None,
                work_count: 1,
            },
            lost: demand.cells,
            held: 0,
            healthy: 0,
        };
        collector.add_holders();
        if demand.cells & region.relays.counts.select_positive() != 0 {
            collector.add_relays(region, source);
        }
        if demand.subtracted.is_empty()
            && state.index[demand.key].role != Role::Stage
            && demand.cells & !collector.result.copies[0].whole != 0
        {
            // A stage would need a second first copy, since it exists for lack of other relays.
            let stages = region.waiters.stages.iter();
            collector.result.copies[0].whole |= stages.fold(0, |cells, stage| cells | stage.cells);
        }
        if demand.subtracted.is_empty() {
            collector.add_wider_waiters(region);
        }
        collector.withdraw_cached_cells(region);
        collector.add_last_resorts();
        collector.limit_relays(source);
        collector.result
    }
}

impl Collector<'_> {
    fn create_candidate(&self, key: PeerKey, kind: Kind, offered: CellMask) -> Candidate {
        let Demand {
            state,
            region,
            cells,
            ..
        } = *self.demand;
        let offered = cells & offered & !self.history.get_excluded_cells(state.now, key, region);
        Candidate {
            key,
            kind,
            depth: self.get_depth(key),
            offered,
            held: offered,
            planned: CellMask::MAX,
            points: Points::MAX,
            is_dense: true,
            is_suspect: state.network.is_suspect(state.now, key)
                || self.history.is_suspect(state.now, key),
            backlog_rounds: state.network.get_backlog_s(key, self.demand.key) / state.pace.round_s,
        }
    }

    fn get_depth(&self, key: PeerKey) -> usize {
        match self.result.copies.len() {
            1 => 0,
            _ => self
                .demand
                .state
                .network
                .get_common_depth(key, self.demand.key),
        }
    }

    fn add_holders(&mut self) {
        let Demand {
            state,
            key,
            region,
            cells,
            ..
        } = *self.demand;
        let version = state.get_version(key);
        for replica in version
            .get_replicas(region)
            .iter()
            .filter(|replica| replica.intact & cells != 0)
        {
            let mut holder = self.create_candidate(replica.holder, Kind::Holder, replica.intact);
            holder.planned = version.select_planned(holder.key, region, holder.offered);
            self.lost &= !holder.offered;
            self.record_copies(&holder, holder.offered);
            self.result.list.push(holder);
        }
    }

    fn add_relays(&mut self, region: &Region, source: Option<PeerKey>) {
        let Demand {
            state, key, cells, ..
        } = *self.demand;
        let (relays, is_large) = (&region.relays, region.relays.len() > CANDIDATE_COUNT);
        if is_large && self.demand.subtracted.is_empty() && self.lost == 0 {
            self.result.copies[0].whole |= relays.dense_counts.select_positive();
        }
        let connections = self.history.get_connections().iter().rev().copied();
        let connection_count = if is_large && source.is_none() {
            state
                .pace
                .scale_search(2 * CANDIDATE_COUNT)
                .min(CANDIDATE_COUNT)
        } else {
            0
        };
        let known: SmallVec<[PeerKey; CANDIDATE_COUNT]> = source
            .into_iter()
            .chain(connections.take(connection_count))
            .collect();
        known.iter().for_each(|&relay| self.add_peer(relay, true));
        let mut scan_count = match self.lost {
            0 => state.pace.scale_search(SCAN_COUNT),
            _ => usize::MAX,
        };
        let mut max_depth = usize::MAX;
        for (depth, peers) in state.network.iter_neighbors(key) {
            if peers.len() < relays.len() / 2 && peers.len() <= SCAN_COUNT {
                let neighbors = state
                    .sampler
                    .scan(peers)
                    .filter(|peer| !known.contains(peer));
                neighbors.for_each(|&peer| self.add_peer(peer, false));
                max_depth = depth;
                break;
            }
            scan_count = scan_count.max(2 * SCAN_COUNT);
        }
        let has_dense_source = source
            .and_then(|source| state.index.get(source))
            .is_some_and(|relay| relay.shape.is_dense());
        let offered = cells & relays.counts.select_positive();
        for (relays, is_stage) in [(&relays.stages, true), (&relays.workers, false)] {
            let may_connect =
                is_stage || self.demand.connection_rounds < self.demand.max_backlog_rounds;
            self.quotas[0] = if may_connect && !has_dense_source || !is_large {
                self.quotas[0].max(state.pace.scale_search(CANDIDATE_COUNT))
            } else {
                0
            };
            for relay in state.sampler.scan(relays).take(scan_count) {
                if self.quotas[0] == 0
                    && offered & !self.result.copies[0].whole == 0
                    && scan_count <= SCAN_COUNT
                {
                    break;
                }
                if relay.cells & cells != 0
                    && !known.contains(&relay.key)
                    && (is_stage || self.get_depth(relay.key) < max_depth)
                {
                    self.add_relay(relay, false, is_stage);
                }
            }
        }
    }

    /// Adds `peer` if it relays some of the cells.
    fn add_peer(&mut self, peer: PeerKey, is_known: bool) {
        let Demand {
            state,
            key,
            region,
            cells,
            ..
        } = *self.demand;
        if let Some(request) = state.index.get(peer)
            && request.version == state.index[key].version
            && request.role != Role::Leaf
            && let Some((index, entry)) = request.find_entry(region)
            && entry.get_offered() & cells != 0
        {
            let relay = Member {
                key: peer,
                entry: index,
                is_dense: request.shape.is_dense(),
                cells: entry.get_offered(),
                held: entry.held,
            };
            self.add_relay(&relay, is_known, is_known);
        }
    }

    /// Adds a relay that can be a source, or that has bytes which the others lack. One that
    /// `is_known` takes no quota.
    fn add_relay(&mut self, relay: &Member, is_known: bool, is_connection_free: bool) {
        let Demand {
            state,
            key,
            region,
            cells,
            subtracted,
            ..
        } = *self.demand;
        let depth = self.get_depth(relay.key);
        let level = self
            .result
            .copies
            .iter()
            .rposition(|copies| copies.depth <= depth)
            .unwrap_or(0);
        let (copies, is_dense) = (
            self.result.copies[level],
            relay.is_dense && subtracted.is_empty(),
        );
        let usable = cells
            & if self.demand.allows_cut_through {
                relay.cells
            } else {
                relay.held
            };
        let has_quota = is_known || self.quotas[level] > 0;
        let is_available = has_quota && usable != 0 && {
            self.result.work_count += 1;
            self.quotas[level] -= usize::from(!is_known && self.lost == 0);
            let connection_rounds = if is_connection_free {
                0.0
            } else {
                self.demand.connection_rounds
            };
            state.network.get_uplink(relay.key).get_backlog_s() / state.pace.round_s
                + connection_rounds
                < self.demand.max_backlog_rounds
        };
        if !is_available && cells & relay.cells & !copies.whole == 0 || relay.key == key {
            return;
        }
        let mut points = Points::MAX;
        if !is_dense {
            let selection = &state.index[relay.key].selection;
            let sample = self.result.sample.get_or_insert_with(|| {
                let layout = &state.get_version(key).layout;
                Sample::draw(
                    layout,
                    &state.sampler,
                    &state.index[key].selection,
                    subtracted,
                    (region, cells),
                )
            });
            let within = Some(sample.select_within(relay.cells))
                .filter(|&points| points != 0)
                .unwrap_or(sample.select_within(cells));
            // Beyond the quota, a relay matters only if it has bytes that the others lack.
            let probes = match has_quota {
                false => Sample::select_probes(within & !copies.points, 3),
                _ if state.pace.scale_search(2) == 2 => within,
                _ => Sample::select_probes(within, 4),
            };
            self.result.work_count += 2;
            points = sample.select_covered(selection, probes);
            if points != 0 || has_quota && (!subtracted.is_empty() || self.lost != 0) {
                points |= sample.select_covered(selection, within & !probes);
            }
            if points == 0 && has_quota && self.has_lost_bytes(relay.held & self.lost, selection) {
                points = within & within.wrapping_neg();
            }
            if points == 0 {
                return;
            }
        }
        let mut candidate = self.create_candidate(relay.key, Kind::Relay(relay.entry), relay.cells);
        (candidate.held, candidate.points, candidate.is_dense) =
            (candidate.offered & relay.held, points, is_dense);
        self.record_copies(&candidate, candidate.offered);

        if usable & candidate.offered != 0 && (is_available || !is_dense) {
            self.result.list.push(candidate);
        }
    }

    /// Counts the bytes that a waiter with a wider selection needs as copied. If the narrower one came
    /// first, a scarce holder would send the edges of every run separately, each with its proof.
    fn add_wider_waiters(&mut self, region: &Region) {
        let Demand {
            state,
            key,
            region: id,
            cells,
            ..
        } = *self.demand;
        let request = &state.index[key];
        let is_scarce = |holder: &Candidate| {
            holder.kind == Kind::Holder
                && state.network.get_uplink(holder.key).price > MAX_PRICE / 2.0
        };
        if request.shape.is_dense() || !self.result.list.iter().any(is_scarce) {
            return;
        }
        for waiter in state.sampler.sample(
            &region.waiters.workers,
            state.pace.scale_search(CANDIDATE_COUNT),
        ) {
            let (other, copies) = (&state.index[waiter.key], &mut self.result.copies[0]);
            if waiter.cells & cells & !copies.whole != 0
                && other.role == Role::Relay
                && other.shape.density > 1.02 * request.shape.density
            {
                let layout = &state.get_version(key).layout;
                let sample = self.result.sample.get_or_insert_with(|| {
                    Sample::draw(layout, &state.sampler, &request.selection, &[], (id, cells))
                });
                let probes = Sample::select_probes(sample.select_within(waiter.cells), 4);
                if probes != 0 && sample.select_covered(&other.selection, probes) == probes {
                    copies.whole |= waiter.cells;
                }
            }
        }
    }

    /// Returns whether `selection` has any of the bytes that the receiver still needs in `cells`. Only a
    /// few relays are tried for bytes that are too few for the sample.
    fn has_lost_bytes(&self, cells: CellMask, selection: &Selection) -> bool {
        let Demand {
            state,
            key,
            region,
            subtracted,
            ..
        } = *self.demand;
        subtracted.len() < CANDIDATE_COUNT / 2
            && state
                .get_version(key)
                .layout
                .iter_runs(region, cells)
                .any(|run| {
                    let needed =
                        sample::subtract_selections(&run, &state.index[key].selection, subtracted);
                    let extent = selection.get_extent(run.file);
                    extent.is_some_and(|extent| needed.count_overlap(extent, run.offsets) > 0)
                })
    }

    /// Records that `cells` of `candidate` need not cross the links that it does not cross.
    fn record_copies(&mut self, candidate: &Candidate, cells: CellMask) {
        self.held |= candidate.held;
        if candidate.is_suspect {
            return;
        }
        self.healthy |= if candidate.is_dense {
            candidate.held
        } else {
            0
        };
        let within = self
            .result
            .sample
            .as_ref()
            .filter(|_| !candidate.is_dense)
            .map(|sample| sample.select_within(cells));
        for copies in self
            .result
            .copies
            .iter_mut()
            .filter(|copies| !copies.is_crossed_by(candidate))
        {
            match within {
                None if candidate.kind == Kind::Holder => copies.stored |= cells,
                None => copies.whole |= cells,
                Some(within) => {
                    copies.partial |= cells;
                    copies.points |= candidate.points & within;
                    copies.selected_points |= candidate.points;
                }
            }
        }
    }

    /// Keeps the holders from sending the cells of a usable cache, unless they are nearer, or the
    /// version's caches would together be slower.
    fn withdraw_cached_cells(&mut self, region: &Region) {
        let Demand { state, cells, .. } = *self.demand;
        for relay in region
            .relays
            .stages
            .iter()
            .filter(|relay| relay.cells & cells != 0)
        {
            let Some(cache_count) = state.caches.count_siblings(relay.key) else {
                continue;
            };
            let cache = self.create_candidate(relay.key, Kind::Relay(relay.entry), relay.cells);
            let get_rate = |key| state.network.get_uplink(key).bytes_per_s;
            let cache_rate = get_rate(cache.key) * cache_count as f64;
            let holders = self
                .result
                .list
                .iter_mut()
                .filter(|holder| holder.kind == Kind::Holder);
            for holder in holders.filter(|holder| !cache.is_suspect && holder.depth <= cache.depth)
            {
                if cache_rate >= get_rate(holder.key) {
                    holder.offered &= !cache.offered;
                    holder.held = holder.offered;
                }
            }
        }
    }

    /// Restricts suspect sources to the cells without a healthy one, and adds the holders with
    /// damaged copies of the cells without any.
    fn add_last_resorts(&mut self) {
        let Demand {
            state,
            key,
            region,
            cells,
            ..
        } = *self.demand;
        for candidate in self
            .result
            .list
            .iter_mut()
            .filter(|candidate| candidate.is_suspect)
        {
            candidate.held &= !self.healthy;
            candidate.offered = candidate.held;
        }
        for replica in state.get_version(key).get_replicas(region) {
            if replica.damaged & cells & !self.held != 0 {
                let holder = self.create_candidate(
                    replica.holder,
                    Kind::Holder,
                    replica.damaged & !self.held,
                );
                self.result.list.push(Candidate {
                    is_suspect: true,
                    ..holder
                });
            }
        }
        self.result.list.retain(|candidate| candidate.offered != 0);
    }

    /// Keeps only the nearest and least loaded dense relays if there are thousands of requests.
    fn limit_relays(&mut self, source: Option<PeerKey>) {
        let is_optional = |candidate: &Candidate| {
            candidate.is_dense && candidate.kind != Kind::Holder && Some(candidate.key) != source
        };
        let (list, limit) = (
            &mut self.result.list,
            self.demand.state.pace.scale_search(CANDIDATE_COUNT),
        );
        let excess_count = list
            .iter()
            .filter(|candidate| is_optional(candidate))
            .count()
            .saturating_sub(limit);
        if excess_count > 0 {
            let get_cost = |candidate: &Candidate| {
                candidate.backlog_rounds + f64::from(!self.history.is_connected(candidate.key))
                    - candidate.depth as f64
            };
            list.sort_by_cached_key(|candidate| {
                (is_optional(candidate), (get_cost(candidate) * 64.0) as i64)
            });
            list.truncate(list.len() - excess_count);
        }
    }
}
