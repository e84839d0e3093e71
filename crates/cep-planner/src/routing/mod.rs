//! The cost model. It finds the cheapest route of some cells to one receiver, and changes nothing.
//!
//! The cost of a source is the time until it has sent the cells, plus the price of each link on its
//! path times the share of the bytes that could avoid that link. All costs are in rounds.

mod budget;
mod candidates;
mod extension;
mod route;

pub use budget::{Budget, MAX_ASSIGNMENT_COUNT, RECOVERY_BUDGET_ROUNDS, REPLACEMENT_BUDGET_ROUNDS};
use candidates::{Candidate, Candidates, Demand, Kind};
use cep_layout::{GROUP_BYTES, Selection};
pub use route::{Draft, Leg, Route};
use smallvec::SmallVec;

use crate::assignments::LATE_ROUNDS;
use crate::cells::{self, CellMask, RegionId};
use crate::index::{EntryIndex, Region, Request};
use crate::peers::PeerKey;
use crate::sample::{self, Points};
use crate::state::State;
use crate::version::Version;

/// The preference for an open connection, and for each assignment fewer from the same source.
const CONNECTION_ROUNDS: f64 = 0.6;
/// The preference for each halving of a cell's copies, and for each doubling of its waiters.
const RARITY_ROUNDS: f64 = 0.3;
/// The preference for a source that has all bytes over one that has none.
const COVERAGE_ROUNDS: f64 = 1.0;
/// The cost per open connection of another one, and per queued assignment of a small one. It bounds
/// the handshakes of a peer and the leader's work per byte.
const OVERHEAD_ROUNDS: f64 = 0.05;
/// The share of a holder's price that a first copy pays if the flow gives it to another holder.
pub const UNPLANNED_SHARE: f64 = 0.7;
/// The longest wait for cells that a relay is still receiving. A relay defers a pull for longer.
const MAX_WAIT_S: f64 = 5.0;
/// The limit of the relays of one route.
const MAX_RELAY_COUNT: usize = 8;

/// Returns whether an assignment has enough blocks to be pipelined, and is short enough for a child
/// to wait for it. An overloaded leader never turns it on, since its searches cost more.
pub fn allows_cut_through(state: &State) -> bool {
    let assignment_s = state.pace.get_assignment_s();
    let assignment_bytes =
        assignment_s * state.network.worker_bytes_per_s / state.pace.overload_factor;
    assignment_bytes >= state.settings.cut_through_blocks * GROUP_BYTES as f64
        && assignment_s < MAX_WAIT_S
}

/// Returns the rounds by which a first copy of `cells` precedes other work of a holder with `price`.
pub fn get_first_copy_value(
    version: &Version,
    (id, region): (RegionId, &Region),
    cells: CellMask,
    price: f64,
) -> f64 {
    let waiter_count = f64::from(region.waiters.counts.select_largest(cells).1.max(1));
    // Cells with several replicas wait, since another holder can send them if the demand changes.
    let replica_count = f64::from(version.storage.count_replicas(id, cells).max(1));
    RARITY_ROUNDS / 2.0 * waiter_count.log2() + RARITY_ROUNDS * price * (1.0 - replica_count.log2())
}

/// Returns the cost of a new connection from `key` to a worker. A region with few relays offers no
/// choice.
pub fn get_connection_rounds(state: &State, key: PeerKey, region: &Region) -> f64 {
    let connection_count = state.histories[key].get_connections().len();
    if region.relays.len() > candidates::CANDIDATE_COUNT {
        OVERHEAD_ROUNDS * connection_count as f64
    } else {
        0.0
    }
}

/// A constraint on the first source of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum First {
    Any,
    /// This relay, or any source of a route that ends at this holder.
    Offered(PeerKey),
    Except(PeerKey),
}

/// The routes to one receiver.
pub struct Router<'a> {
    state: &'a State,
    key: PeerKey,
    request: &'a Request,
    version: &'a Version,
    pub budget: Budget,
    is_replacement: bool,
    allows_cut_through: bool,
    /// The work of its searches so far, in examined relays.
    pub work_count: std::cell::Cell<usize>,
}

/// The candidates of one region, and the points that the next leg may supply.
struct Step<'a> {
    id: RegionId,
    region: &'a Region,
    candidates: &'a Candidates,
    cells: CellMask,
    points: Points,
    is_first: bool,
}

/// A possible next leg.
struct Choice {
    leg: Leg,
    cells: CellMask,
    points: Points,
    is_dense: bool,
    score: f64,
}

impl<'a> Router<'a> {
    pub fn new(state: &'a State, key: PeerKey) -> Self {
        let budget = Budget::compute(state, key);
        Self {
            state,
            key,
            request: &state.index[key],
            version: state.get_version(key),
            budget,
            is_replacement: false,
            allows_cut_through: !budget.is_small && allows_cut_through(state),
            work_count: Default::default(),
        }
    }

    /// Returns a router for cells that an earlier assignment had. It uses only sources that hold them.
    pub fn for_replacement(state: &'a State, key: PeerKey, budget_rounds: f64) -> Self {
        let mut router = Self::new(state, key);
        (
            router.budget.rounds,
            router.is_replacement,
            router.allows_cut_through,
        ) = (budget_rounds, true, false);
        router
    }

    /// Returns the best route of some of the non-empty `cells` that the budget admits.
    pub fn find_route(&self, entry: EntryIndex, cells: CellMask, first: First) -> Option<Route> {
        let id = self.request.get_entry(entry).region;
        let region = self.state.index.find_region(self.request.version, id)?;
        if cells & region.relays.counts.select_positive() == 0
            && !self.has_free_holder((id, region), cells)
        {
            self.work_count.set(self.work_count.get() + 1);
            return None;
        }
        // Cells without a source must not hide the others of their region.
        let mut rest = cells;
        let groups = std::iter::from_fn(|| {
            let group = (rest != 0).then(|| self.select_remainder(id, rest))?;
            rest &= !group.0;
            Some(group)
        });
        groups
            .take(MAX_RELAY_COUNT)
            .find_map(|(cells, subtracted)| {
                self.find_group_route(entry, region, (cells, &subtracted), first)
            })
    }

    /// Returns the best route of `cells`, of which the `subtracted` selections have arrived.
    fn find_group_route(
        &self,
        entry: EntryIndex,
        region: &Region,
        (cells, subtracted): (CellMask, &[&Selection]),
        first: First,
    ) -> Option<Route> {
        let id = self.request.get_entry(entry).region;
        let collect = |cells, source| {
            let demand = Demand {
                state: self.state,
                key: self.key,
                region: id,
                cells,
                subtracted,
                max_backlog_rounds: self.budget.rounds,
                connection_rounds: get_connection_rounds(self.state, self.key, region),
                allows_cut_through: self.allows_cut_through,
            };
            let candidates = Candidates::collect(&demand, region, source);
            self.work_count
                .set(self.work_count.get() + candidates.work_count + 2 * candidates.list.len());
            candidates
        };
        let offered = match first {
            First::Offered(source) => Some(source),
            _ => None,
        };
        let mut candidates = collect(cells, offered);
        if sample::get_share(candidates.copies[0].points) > 0.95 {
            let copied = &self.request.get_entry(entry).copied;
            copied.set(copied.get() | candidates.copies[0].partial);
        }
        let step = Step {
            id,
            region,
            candidates: &candidates,
            cells,
            points: Points::MAX,
            is_first: true,
        };
        let is_offered_by_holder =
            offered.is_some_and(|source| self.state.index.get(source).is_none());
        let choice = self.choose_leg(&step, |candidate| match first {
            First::Any => true,
            First::Offered(source) => {
                candidate.key == source || is_offered_by_holder && !candidate.is_dense
            }
            First::Except(source) => candidate.key != source,
        })?;
        let mut route = Route {
            entry,
            cells: self.select_cells(region, &choice),
            legs: SmallVec::from_elem(choice.leg, 1),
            cost: choice.leg.cost,
            score: choice.score,
            remainder_share: self.get_remainder_share(id, cells, subtracted),
            // The edges of thousands of slightly different ranges would saturate their holders.
            needs_fallback: !choice.leg.is_holder
                && (!self.state.index[choice.leg.source].shape.is_dense()
                    || region.waiters.len() + region.relays.len() < 512),
        };
        if !choice.is_dense {
            if self.get_scope(&candidates, route.cells).count_ones() < Points::BITS / 2 {
                candidates = collect(route.cells, Some(choice.leg.source));
            }
            self.add_legs(&mut route, (id, region), &candidates);
        }
        (route.cost < self.budget.rounds).then_some(route)
    }

    /// Returns whether the budget may admit a holder of `cells`. Most searches end here.
    fn has_free_holder(&self, (id, region): (RegionId, &Region), cells: CellMask) -> bool {
        let replicas = self.version.get_replicas(id).iter();
        replicas
            .filter(|replica| (replica.intact | replica.damaged) & cells != 0)
            .any(|replica| {
                let uplink = self.state.network.get_uplink(replica.holder);
                let value = get_first_copy_value(self.version, (id, region), cells, uplink.price);
                uplink.get_backlog_s() / self.state.pace.round_s - value.max(0.0)
                    < self.budget.rounds
            })
    }

    /// Returns some of `cells` for which the same relays have been exhausted, and their selections.
    fn select_remainder(
        &self,
        id: RegionId,
        cells: CellMask,
    ) -> (CellMask, SmallVec<[&'a Selection; 2]>) {
        let history = &self.state.histories[self.key];
        if cells & history.select_remainders(id) == 0 {
            return (cells, SmallVec::new());
        }
        let index = self.state.sampler.draw_index(cells.count_ones() as usize);
        let cell = cells::take_cells(cells & !cells::take_cells(cells, 0, index as u32), 0, 1);
        let (mut cells, mut selections) = (cells, SmallVec::new());
        for exclusion in history.iter_exhaustions(id) {
            if exclusion.cells & cell == 0 {
                cells &= !exclusion.cells;
            } else {
                cells &= exclusion.cells;
                selections.extend(
                    self.state
                        .index
                        .get(exclusion.source)
                        .map(|relay| &*relay.selection),
                );
            }
        }
        (cells, selections)
    }

    fn get_remainder_share(&self, id: RegionId, cells: CellMask, subtracted: &[&Selection]) -> f64 {
        if subtracted.is_empty() {
            return 1.0;
        }
        let cell = self
            .version
            .layout
            .get_cell(cells::get_first_cell(id, cells));
        let remainder = sample::subtract_selections(&cell, &self.request.selection, subtracted);
        (remainder.byte_count() as f64 / cell.count_selected_bytes(&self.request.selection) as f64)
            .min(1.0)
    }

    /// Returns the points that lie in `cells`.
    fn get_scope(&self, candidates: &Candidates, cells: CellMask) -> Points {
        candidates
            .sample
            .as_ref()
            .map_or(Points::MAX, |sample| sample.select_within(cells))
    }

    /// Appends the sources of the bytes that the first relay of `route` lacks.
    fn add_legs(
        &self,
        route: &mut Route,
        (id, region): (RegionId, &Region),
        candidates: &Candidates,
    ) {
        let scope = self.get_scope(candidates, route.cells);
        let first = candidates
            .list
            .iter()
            .find(|candidate| candidate.key == route.legs[0].source);
        let mut points = scope & !first.map_or(0, |first| first.points);
        route.legs[0].share = 1.0 - sample::get_share(points) / sample::get_share(scope);
        while points != 0 {
            let step = Step {
                id,
                region,
                candidates,
                cells: route.cells,
                points,
                is_first: false,
            };
            let is_allowed = |candidate: &Candidate| {
                (route.legs.len() < MAX_RELAY_COUNT || candidate.is_dense)
                    && route.legs.iter().all(|leg| leg.source != candidate.key)
            };
            let Some(mut choice) = self.choose_leg(&step, is_allowed) else {
                return;
            };
            choice.leg.share = sample::get_share(choice.points) / sample::get_share(scope);
            // A fallback's pulls pass the queue of its source, so a small share hardly waits.
            let cost = choice.leg.cost * choice.leg.share.sqrt();
            route.score += (cost - route.cost).max(0.0);
            route.cost = route.cost.max(cost);
            route.cells = choice.cells;
            route.legs.push(choice.leg);
            points &= !choice.points;
        }
    }

    fn choose_leg(
        &self,
        step: &Step<'_>,
        is_allowed: impl Fn(&Candidate) -> bool,
    ) -> Option<Choice> {
        let candidates = step
            .candidates
            .list
            .iter()
            .filter(|candidate| is_allowed(candidate));
        candidates
            .filter_map(|candidate| self.evaluate_leg(step, candidate))
            .filter(|choice| !step.is_first || choice.leg.cost < self.budget.rounds)
            .min_by(|left, right| left.score.total_cmp(&right.score))
    }

    /// The cost model.
    fn evaluate_leg(&self, step: &Step<'_>, candidate: &Candidate) -> Option<Choice> {
        let (state, round_s) = (self.state, self.state.pace.round_s);
        let uplink = state.network.get_uplink(candidate.key);
        let crossed = || {
            step.candidates
                .copies
                .iter()
                .filter(|copies| copies.is_crossed_by(candidate))
        };
        let full_count = self
            .count_target_cells(candidate.key)
            .min(step.cells.count_ones());
        let (mut cells, due_at) = self.select_available_cells(step, candidate, full_count);
        if step.is_first {
            let whole = crossed().fold(0, |cells, copies| cells | copies.whole);
            let partial = crossed().fold(0, |cells, copies| cells | copies.partial);
            let preferences = [
                candidate.planned & !whole & !partial,
                candidate.planned & !whole,
                !whole,
            ];
            cells = preferences
                .map(|mask| cells & mask)
                .into_iter()
                .find(|&cells| cells != 0)
                .unwrap_or(cells);
        }
        let scope = Some(self.get_scope(step.candidates, cells & candidate.offered) & step.points);
        let points = scope
            .filter(|scope| scope & candidate.points != 0)
            .unwrap_or(if step.is_first { step.points } else { 0 });
        let covered = points & candidate.points;
        if cells & candidate.offered == 0 || covered == 0 {
            return None;
        }
        let get_cell_share =
            |mask: CellMask| f64::from((cells & mask).count_ones()) / f64::from(cells.count_ones());
        let (is_holder, is_planned) = (
            candidate.kind == Kind::Holder,
            cells & candidate.planned != 0,
        );
        let (mut price, mut duplicate_share) = (if is_holder { 0.0 } else { uplink.price }, 0.0);
        for copies in crossed() {
            let copied = if scope == Some(0) {
                copies.selected_points
            } else {
                copies.points
            };
            let share = get_cell_share(copies.whole)
                + get_cell_share(copies.partial & !copies.whole)
                    * sample::get_share(covered & copied)
                    / sample::get_share(covered);
            if copies.depth == 0 {
                duplicate_share = share;
                price += uplink.price
                    * if is_planned {
                        share
                    } else {
                        share.max(UNPLANNED_SHARE)
                    };
            } else {
                let crossing_price = state.network.get_crossing_price(candidate.key, self.key);
                price += (copies.price * share)
                    .max(crossing_price * share.max(get_cell_share(copies.stored)));
            }
        }
        let (history, queue) = (
            &state.histories[self.key],
            &state.assignments[self.key].assignments,
        );
        let is_connected = history.is_connected(candidate.key);
        let cell_rounds = self.request.shape.cell_bytes / (uplink.bytes_per_s * round_s);
        // The receiver's own queue hides one round of a wait.
        let wait_rounds = due_at.map_or(0.0, |due_at| (due_at - state.now) / round_s - 1.0);
        let fragment_share = (1.0 - f64::from(cells.count_ones()) / f64::from(full_count)).max(0.0);
        let mut cost = (candidate.backlog_rounds + cell_rounds.min(1.0)).max(wait_rounds)
            + price
            + 2.0 * OVERHEAD_ROUNDS * fragment_share * queue.len() as f64;
        if is_holder && is_planned {
            cost -= get_first_copy_value(self.version, (step.id, step.region), cells, uplink.price)
                * (1.0 - duplicate_share);
        } else if !is_connected
            && state.network.get_owner(candidate.key) == candidate.key
            && !is_holder
        {
            cost += get_connection_rounds(state, self.key, step.region);
        }
        let (relays, waiters) = (&step.region.relays, &step.region.waiters);
        let copy_share = f64::from(relays.counts.select_smallest(cells).1 + 1)
            / (relays.len().max(waiters.len()) + 1) as f64;
        let parallel_count = queue
            .iter()
            .filter(|active| active.get_source() == candidate.key)
            .count();
        let delay_rounds = match self.budget.is_small {
            // It passes every queue, so only the rate of its source and the depth of the path delay it.
            true => {
                self.request.shape.total_bytes
                    / uplink.bytes_per_s
                    / state.settings.min_round_s.max(f64::MIN_POSITIVE)
                    + f64::from(!is_holder)
                    + state.network.get_crossing_price(candidate.key, self.key)
            }
            false => cost + cell_rounds,
        };
        let score = delay_rounds
            + CONNECTION_ROUNDS * (f64::from(!is_connected) + parallel_count as f64)
            + RARITY_ROUNDS * copy_share.log2()
            + COVERAGE_ROUNDS
                * (1.0 - sample::get_share(covered) / sample::get_share(points)
                    + fragment_share.midpoint(duplicate_share))
            + RECOVERY_BUDGET_ROUNDS * f64::from(candidate.is_suspect);
        let leg = Leg {
            source: candidate.key,
            is_holder,
            share: 1.0,
            duplicate_share,
            is_planned,
            cost,
            due_at,
        };
        Some(Choice {
            leg,
            cells,
            points: covered,
            is_dense: candidate.is_dense,
            score,
        })
    }

    /// Returns the cells of `step` that `candidate` can be asked for, and the time by which it has
    /// forwarded them if it is still receiving some.
    fn select_available_cells(
        &self,
        step: &Step<'_>,
        candidate: &Candidate,
        full_count: u32,
    ) -> (CellMask, Option<f64>) {
        let Kind::Relay(entry) = candidate.kind else {
            return (step.cells & candidate.held, None);
        };
        // A fallback passes on the cells that it does not select.
        let unselected = if step.is_first {
            0
        } else {
            let entry = self.state.index[candidate.key].get_entry(entry);
            !(entry.missing | entry.held)
        };
        let (held, pending) = (
            step.cells & (candidate.held | unselected),
            step.cells & candidate.offered & !candidate.held,
        );
        if pending == 0
            || !self.allows_cut_through
            || step.is_first && 2 * held.count_ones() >= full_count
        {
            return (held, None);
        }
        let max_wait_s = MAX_WAIT_S.min((self.budget.rounds + 1.0) * self.state.pace.round_s);
        let (arriving, received_at) = self.select_arriving_cells(
            candidate.key,
            entry,
            pending,
            self.state.now + max_wait_s,
            step.is_first,
        );
        if arriving == 0 {
            return (held, None);
        }
        let rate = self.state.network.get_uplink(candidate.key).bytes_per_s;
        let byte_count =
            f64::from(arriving.count_ones().min(full_count)) * self.request.shape.cell_bytes;
        let hop_s = byte_count.min(GROUP_BYTES as f64) / rate;
        let due_at = (received_at + hop_s)
            .max(self.state.assignments[candidate.key].forwarded_at + byte_count / rate);
        if due_at > self.state.now + max_wait_s {
            (held, None)
        } else {
            (held | arriving, Some(due_at))
        }
    }

    /// Returns those `cells` that `relay` is on time to receive by `deadline`, under only one of its
    /// assignments if `is_single`, and the time at which it has them.
    fn select_arriving_cells(
        &self,
        relay: PeerKey,
        entry: EntryIndex,
        cells: CellMask,
        deadline: f64,
        is_single: bool,
    ) -> (CellMask, f64) {
        let earliest_due_at = self.state.now - LATE_ROUNDS * self.state.pace.round_s;
        let parents = self.state.assignments[relay].assignments.iter();
        parents
            .filter(|parent| (earliest_due_at..=deadline).contains(&parent.due_at))
            .map(|parent| (parent.get_cells(entry) & cells, parent.due_at))
            .filter(|&(cells, _)| cells != 0)
            .take(if is_single { 1 } else { usize::MAX })
            .fold((0, 0.0), |(cells, due_at), parent| {
                (cells | parent.0, parent.1.max(due_at))
            })
    }

    /// Returns the size of an assignment from `source`.
    fn get_target_bytes(&self, source: PeerKey) -> f64 {
        if self.budget.is_small || self.is_replacement {
            return f64::INFINITY;
        }
        let network = &self.state.network;
        network
            .get_download_rate(self.key)
            .min(network.get_uplink(source).bytes_per_s)
            * self.state.pace.get_assignment_s()
    }

    fn count_cells(&self, byte_count: f64) -> u32 {
        ((byte_count / self.request.shape.cell_bytes).round() as u32).max(1)
    }

    fn count_target_cells(&self, source: PeerKey) -> u32 {
        self.count_cells(self.get_target_bytes(source))
    }

    /// Returns one assignment's worth of the cells of `choice`: the most demanded ones for a first
    /// copy, otherwise the rarest ones.
    fn select_cells(&self, region: &Region, choice: &Choice) -> CellMask {
        if self.request.window.is_some() {
            return cells::take_cells(choice.cells, 0, self.count_target_cells(choice.leg.source));
        }
        let (waiting, copies) = (&region.waiters.counts, &region.relays.counts);
        let (best, similar) = if choice.leg.is_holder && choice.leg.duplicate_share < 0.5 {
            let (best, count) = waiting.select_largest(choice.cells);
            (best, waiting.select_at_least(count.max(1).ilog2() as usize))
        } else {
            let (best, count) = copies.select_smallest(choice.cells);
            (
                best,
                !copies.select_at_least(count.max(1).ilog2() as usize + 2),
            )
        };
        let (cell_count, preferred) = (
            self.count_target_cells(choice.leg.source),
            choice.cells & (best | similar),
        );
        let cells = if preferred.count_ones() >= cell_count / 2 {
            preferred
        } else {
            choice.cells
        };
        cells::take_cells(cells, best.trailing_zeros(), cell_count)
    }
}
