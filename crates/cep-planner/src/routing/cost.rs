//! The cost of one source: the time until it has sent the cells, plus the price of each link on its
//! path times the share of the bytes that could avoid that link.

use cep_layout::GROUP_BYTES;

use super::budget::RECOVERY_BUDGET_ROUNDS;
use super::candidates::{Candidate, Candidates, Copies};
use super::route::Leg;
use super::router::{MAX_WAIT_S, OVERHEAD_ROUNDS, Router, get_connection_rounds};
use crate::cells::{self, CellMask, RegionId};
use crate::index::Region;
use crate::sample::{Points, get_share};
use crate::version::Version;

/// The preference for an open connection, and for each assignment fewer from the same source.
const CONNECTION_ROUNDS: f64 = 0.6;
/// The preference for each halving of a cell's copies.
const RARITY_ROUNDS: f64 = 0.3;
/// The preference for a whole assignment over a tiny one, and the same in a stretched round.
const FRAGMENT_ROUNDS: [f64; 2] = [0.5, 4.0];
/// The backlog from which a holder's duplicates have the full price of its demand.
const BUSY_BACKLOG_ROUNDS: f64 = 0.5;
/// The highest price of a path without locations.
const MAX_PATH_PRICE: f64 = 3.0;
/// The share of a holder's price that a first copy pays if the flow gives it to another holder.
pub const UNPLANNED_SHARE: f64 = 0.7;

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

/// Returns the delay at which a path between uplinks of `bytes_per_s` has its highest price. The two
/// hosts cause less by themselves: a receiver's window queues from 42 ms to 200 ms at 1 Gbit/s, and
/// a slow uplink a few blocks.
fn get_max_path_delay_s(bytes_per_s: f64) -> f64 {
    let window_s = (0.2 * bytes_per_s / 125e6).clamp(0.06, 0.2);
    window_s.max(12.0 * GROUP_BYTES as f64 / bytes_per_s)
}

/// The cells and the points that the next leg of a route may supply.
pub struct Step<'a> {
    pub router: &'a Router<'a>,
    pub region: (RegionId, &'a Region),
    pub candidates: &'a Candidates,
    pub cells: CellMask,
    pub points: Points,
    pub is_first: bool,
}

/// A possible next leg.
pub struct Choice {
    pub leg: Leg,
    pub cells: CellMask,
    pub points: Points,
    pub is_dense: bool,
    /// Its cost with the preferences among admitted sources.
    pub score: f64,
}

impl Step<'_> {
    /// Returns the best leg among the allowed candidates. A first leg must be within the budget.
    pub fn choose_leg(&self, is_allowed: impl Fn(&Candidate) -> bool) -> Option<Choice> {
        let candidates = self.candidates.list.iter();
        candidates
            .filter(|source| is_allowed(source))
            .filter_map(|source| self.evaluate_leg(source))
            .filter(|choice| !self.is_first || choice.leg.cost < self.router.budget.rounds)
            .min_by(|left, right| left.score.total_cmp(&right.score))
    }

    fn iter_crossed(&self, source: &Candidate) -> impl Iterator<Item = &Copies> {
        let copies = self.candidates.copies.iter();
        copies.filter(|copies| copies.is_crossed_by(source))
    }

    fn evaluate_leg(&self, source: &Candidate) -> Option<Choice> {
        let (router, state, region) = (self.router, self.router.state, self.region.1);
        let (uplink, round_s) = (
            state.network.get_uplink(source.key),
            router.time_scale.round_s,
        );
        let target_count = router.count_cells(router.get_target_bytes(source.key));
        let full_count = target_count.min(self.cells.count_ones());
        let (cells, due_at) = self.select_available_cells(source, full_count);
        let cells = match source.entry.is_none() && router.is_spare_holder(source.key) {
            true => cells,
            false => self.select_cheapest_cells(source, cells),
        };
        let scope = self.candidates.get_scope(cells & source.offered) & self.points;
        let points = match scope & source.points {
            0 => self.points * Points::from(self.is_first),
            _ => scope,
        };
        let covered = points & source.points;
        if cells & source.offered == 0 || covered == 0 {
            return None;
        }
        let (price, duplicate_share) = self.compute_price(source, cells, covered, scope != 0);
        let (is_holder, is_planned) = (source.entry.is_none(), cells & source.planned != 0);
        let is_connected = router.history.is_connected(source.key);
        let queue = &state.assignments[router.key].assignments;
        let cell_rounds = router.request.shape.cell_bytes / (uplink.bytes_per_s * round_s);
        // The receiver's own queue hides one round of a wait.
        let wait_rounds = due_at.map_or(0.0, |due_at| (due_at - state.now) / round_s - 1.0);
        let fragment_share = (1.0 - f64::from(cells.count_ones()) / f64::from(full_count)).max(0.0);
        // A job is entitled to its share of a holder for first copies, however many other jobs wait.
        let entitled_rounds = match is_holder && source.backlog_rounds.is_finite() {
            true => {
                (source.backlog_rounds - state.get_backlog_rounds(source.key, router.key))
                    * (1.0 - duplicate_share)
            }
            false => 0.0,
        };
        let mut cost = (source.backlog_rounds - entitled_rounds + cell_rounds.min(1.0))
            .max(wait_rounds)
            + price;
        cost += 2.0 * OVERHEAD_ROUNDS * fragment_share * queue.len() as f64;
        if is_holder && is_planned {
            let value = get_first_copy_value(router.version, self.region, cells, uplink.price);
            cost -= value * (1.0 - duplicate_share);
        } else if !is_holder && !is_connected && state.network.get_owner(source.key) == source.key {
            cost += get_connection_rounds(state, router.key, region);
        }

        let delay_rounds = if router.budget.is_small {
            // It passes every queue but those of a location's links.
            let transfer_s = router.request.shape.total_bytes / uplink.bytes_per_s;
            let rounds = transfer_s / state.settings.min_round_s.max(f64::MIN_POSITIVE);
            rounds
                + f64::from(!is_holder)
                + state.network.get_crossing_price(source.key, router.key)
        } else {
            cost + entitled_rounds + cell_rounds
        };
        let copy_count = f64::from(region.relays.counts.select_smallest(cells).1 + 1);
        let copy_share = copy_count / (region.relays.len().max(region.waiters.len()) + 1) as f64;
        let parallel = queue
            .iter()
            .filter(|active| active.get_source() == source.key);
        let fragment_rounds = FRAGMENT_ROUNDS[usize::from(router.time_scale.is_stretched())];
        let score = delay_rounds
            + CONNECTION_ROUNDS * (f64::from(!is_connected) + parallel.count() as f64)
            + RARITY_ROUNDS * copy_share.log2()
            + (1.0 - get_share(covered) / get_share(points) + fragment_share * fragment_rounds)
            + RECOVERY_BUDGET_ROUNDS * f64::from(source.is_suspect);
        cost -= router.budget.first_copy_rounds * (1.0 - duplicate_share) * f64::from(is_holder);
        let leg = Leg {
            source: source.key,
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
            is_dense: source.is_dense,
            score,
        })
    }

    /// Returns the price of the `points` of `cells` from `source`, and their share that a holder
    /// would send again. `is_sampled` says whether the points lie in those cells.
    fn compute_price(
        &self,
        source: &Candidate,
        cells: CellMask,
        points: Points,
        is_sampled: bool,
    ) -> (f64, f64) {
        let network = self.router.network;
        let uplink = network.get_uplink(source.key);
        let mut price = uplink.price * f64::from(source.entry.is_some());
        let mut duplicate_share = 0.0;
        for copies in self.iter_crossed(source) {
            let copied = [copies.selected_points, copies.points][usize::from(is_sampled)];
            let partial_share = cells::get_share(cells, copies.partial & !copies.whole);
            let share = cells::get_share(cells, copies.whole)
                + partial_share * get_share(points & copied) / get_share(points);
            if copies.depth == 0 {
                // An idle holder has no better use for its uplink, whatever its demand.
                let busy_share = (source.backlog_rounds / BUSY_BACKLOG_ROUNDS).min(1.0);
                let min_share = UNPLANNED_SHARE * f64::from(cells & source.planned == 0);
                price += (uplink.price * share.max(min_share))
                    .max(uplink.duplicate_price * busy_share * share);
                duplicate_share = share;
            } else {
                let crossing_price = network.get_crossing_price(source.key, self.router.key);
                let local_share = share.max(cells::get_share(cells, copies.stored));
                price += (copies.price * share).max(crossing_price * local_share);
            }
        }
        // A saturated uplink lengthens the round trip too, but its backlog has counted already.
        let delay_s = self.router.history.get_path_delay_s(source.key);
        if delay_s > 0.0 && !network.is_uplink_saturated(source.key) {
            let share = source.entry.map_or(duplicate_share, |_| 1.0);
            let rates =
                [source.key, self.router.key].map(|key| network.get_uplink(key).bytes_per_s);
            let max_delay_s = get_max_path_delay_s(rates[0].min(rates[1]));
            price += MAX_PATH_PRICE * (delay_s / max_delay_s).min(1.0) * share;
        }
        (price, duplicate_share)
    }

    /// Returns those `cells` of a first leg that have the lowest price.
    fn select_cheapest_cells(&self, source: &Candidate, cells: CellMask) -> CellMask {
        let (mut whole, mut partial) = (0, 0);
        for copies in self.iter_crossed(source) {
            (whole, partial) = (whole | copies.whole, partial | copies.partial);
        }
        let planned = cells & source.planned;
        let mut choices = [
            planned & !whole & !partial,
            planned & !whole,
            cells & !whole,
        ]
        .into_iter();
        choices
            .find(|&cells| self.is_first && cells != 0)
            .unwrap_or(cells)
    }

    /// Returns the cells that `source` can be asked for, and the time by which it has forwarded them
    /// if it is still receiving some.
    fn select_available_cells(
        &self,
        source: &Candidate,
        full_count: u32,
    ) -> (CellMask, Option<f64>) {
        let (router, state) = (self.router, self.router.state);
        let mut held = self.cells & source.held;
        let Some(index) = source.entry else {
            return (held, None);
        };
        if !self.is_first {
            // A fallback passes on the cells that it does not select.
            let entry = state.index[source.key].get_entry(index);
            held |= self.cells & !(entry.missing | entry.held);
        }
        let pending = self.cells & source.offered & !source.held;
        let has_enough = self.is_first && 2 * held.count_ones() >= full_count;
        if pending == 0 || has_enough || !router.allows_cut_through {
            return (held, None);
        }
        let deadline =
            state.now + MAX_WAIT_S.min((router.budget.rounds + 1.0) * router.time_scale.round_s);
        let (mut arriving, mut received_at) = (0, 0.0);
        let arrivals = router.iter_arrivals((source.key, index), pending, deadline);
        for (cells, due_at) in arrivals.take(if self.is_first { 1 } else { usize::MAX }) {
            (arriving, received_at) = (arriving | cells, due_at.max(received_at));
        }
        let rate = state.network.get_uplink(source.key).bytes_per_s;
        let cell_count = f64::from(arriving.count_ones().min(full_count));
        let byte_count = cell_count * router.request.shape.cell_bytes;
        let forwarded_at = state.assignments[source.key].forwarded_at + byte_count / rate;
        let due_at = forwarded_at.max(received_at + byte_count.min(GROUP_BYTES as f64) / rate);
        match arriving != 0 && due_at <= deadline {
            true => (held | arriving, Some(due_at)),
            false => (held, None),
        }
    }
}
