//! The bounded searches that propose routes: for a receiver, for a holder and for a relay.

use cep_layout::VersionId;
use smallvec::SmallVec;

use crate::cells::{CellMask, RegionId};
use crate::index::{Member, Region, Role};
use crate::peers::PeerKey;
use crate::routing::{self, Budget, Draft, First, Router};
use crate::routing::{create_draft, extend_route, find_route, get_first_copy_value};
use crate::state::State;

/// The number of a receiver's entries, or of a holder's regions, that one search visits, and the
/// number of relays that it examines.
const VISIT_COUNT: usize = 128;
/// The number of results from which a search takes the best.
const RESULT_COUNT: usize = 3;
/// The number of entries without a holder in which one search may fail. Each costs a comparison with
/// all its relays, and stays open until the receiver has reported the loss.
const MAX_LOST_MISS_COUNT: usize = 2;
/// The number of one region's waiters that are compared.
const WAITER_COUNT: usize = 12;
/// The delay from which an assignment gets a second source, and the same in a stretched round.
const SHARING_DELAY_ROUNDS: [f64; 2] = [1.0, 4.0];

/// Returns the work after which the search of a receiver ends.
pub fn get_max_work_count(state: &State) -> usize {
    state.time_scale.scale_search(2 * VISIT_COUNT)
}

/// Returns the best admitted route of some needed cells of `key`.
pub fn search_sources(state: &State, key: PeerKey) -> Option<Draft> {
    let (router, request) = (Router::new(state, key), &state.index[key]);
    if !router.budget.has_window {
        return None;
    }
    let visit_count = state.time_scale.scale_search(VISIT_COUNT);
    let max_work_count = get_max_work_count(state);
    let mut lost_miss_count = 0;
    let find_entry_route = |index| {
        let entry = request.get_entry(index);
        let lost = entry.get_needed() & !router.version.get_stored_cells(entry.region);
        let cells = match lost_miss_count < MAX_LOST_MISS_COUNT {
            true => entry.get_needed(),
            false => entry.get_needed() & !lost,
        };
        let work_count = router.work_count.get();
        let route = (cells != 0).then(|| find_route(&router, index, cells, First::Any))?;
        let has_compared = router.work_count.get() > work_count + 1;
        lost_miss_count += usize::from(lost != 0 && route.is_none() && has_compared);
        route
    };
    let routes = super::order::sample_entries(&router, visit_count)
        .take_while(|_| router.work_count.get() < max_work_count)
        .filter_map(find_entry_route)
        .take(state.time_scale.scale_search(RESULT_COUNT));
    let best = routes.min_by(|left, right| left.score.total_cmp(&right.score))?;
    Some(create_draft(&router, &best))
}

/// Returns the route from the relay `source` to `key` in `region`, if it is admitted.
pub fn evaluate_offer(state: &State, key: PeerKey, source: PeerKey, id: RegionId) -> Option<Draft> {
    let (index, entry) = state.index[key].find_entry(id)?;
    let (router, cells) = (Router::new(state, key), entry.get_needed());
    if cells == 0 || !router.budget.has_window || !state.peers.contains(source) {
        return None;
    }
    let route = find_route(&router, index, cells, First::Offered(source))?;
    Some(create_draft(&router, &route))
}

/// Returns the waiter with the highest budget that needs what `relay` offers in `region`.
pub fn search_children(
    state: &State,
    relay: PeerKey,
    region: RegionId,
    get_budget: impl Fn(PeerKey) -> Option<f64>,
) -> Option<PeerKey> {
    let request = state.index.get(relay)?;
    let (_, entry) = request
        .find_entry(region)
        .filter(|_| request.role != Role::Leaf)?;
    let offered =
        entry.held | (entry.assigned * u64::from(routing::allows_cut_through(state, relay)));
    let uplink = state.network.get_uplink(relay);
    let has_locations = state.network.iter_locations(relay).next().is_some();
    let region = state.index.find_region(request.version, region)?;
    let count = state
        .time_scale
        .scale_search(2 * WAITER_COUNT)
        .min(WAITER_COUNT);
    let count = if has_locations { 8 * count } else { count };
    let is_admitted = |key, free_rounds: f64| {
        request.role == Role::Stage
            || free_rounds > routing::get_connection_rounds(state, key, region)
            || state.histories[key].is_connected(relay)
    };
    let ranked =
        sample_waiters(state, region, count, offered).filter_map(|&Member { key, .. }| {
            let rounds = get_budget(key)?;
            let new_bytes = routing::get_assignment_bytes(state, key);
            let delay_s = uplink.get_delay_s(state.index[key].share, new_bytes);
            let free_rounds = rounds - delay_s / state.get_time_scale(key).round_s;
            let depth = has_locations.then(|| state.network.get_common_depth(key, relay));
            (free_rounds > 0.0 && is_admitted(key, free_rounds)).then_some((
                depth,
                free_rounds,
                key,
            ))
        });
    let best = ranked.max_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    Some(best?.2)
}

/// Iterates over those of `count` stages and `count` workers that need some of `cells`.
fn sample_waiters<'a>(
    state: &State,
    region: &'a Region,
    count: usize,
    cells: CellMask,
) -> impl Iterator<Item = &'a Member> {
    let lists = [&region.waiters.stages, &region.waiters.workers].into_iter();
    let waiters = lists.flat_map(move |list| state.sampler.sample(list, count));
    waiters.filter(move |waiter| waiter.cells & cells != 0)
}

/// A waiter that a holder may serve next, with the cells for it, and the surplus of its budget.
type Proposal = (Member, f64);

/// Returns the most valuable admitted route through `holder` in `version`, and its receiver.
pub fn search_receivers(
    state: &State,
    holder: PeerKey,
    id: VersionId,
    is_waiting: &impl Fn(PeerKey) -> bool,
) -> Option<(PeerKey, Draft)> {
    let version = state.versions.get(&id)?;
    let share = version.storage.find_share(holder)?;
    let regions = state.index.get_regions(id);
    let price = state.network.get_uplink(holder).price;
    let start = state.sampler.draw_index(share.len());
    let mut ranked: SmallVec<[_; VISIT_COUNT]> = (0..share
        .len()
        .min(state.time_scale.scale_scan(2 * VISIT_COUNT)))
        .filter_map(|offset| {
            let (id, stored) = share.get((start + offset) % share.len());
            let region = regions[id as usize].as_deref()?;
            let demanded = Some(stored & region.waiters.counts.select_positive())
                .filter(|&cells| cells != 0)?;
            let open = demanded & !region.relays.dense_counts.select_positive();
            let planned = (open != 0).then(|| version.select_planned(holder, id, open));
            let planned = planned.unwrap_or(0);
            let uncopied = planned & !region.relays.counts.select_positive();
            let get_value = || get_first_copy_value(version, (id, region), uncopied, price);
            let (cells, value) = match (uncopied, planned, open) {
                (1.., ..) => (planned, get_value()),
                (0, 1.., _) => (planned, 0.0),
                (0, 0, 1..) => (open, -routing::UNPLANNED_SHARE * price),
                (0, 0, 0) => (demanded, -price),
            };
            let rank = value + state.sampler.draw_fraction() / 2.0;
            Some((value, rank, region, cells))
        })
        .collect();
    ranked.sort_unstable_by(|left, right| right.1.total_cmp(&left.1));
    let mut proposals: SmallVec<[_; RESULT_COUNT]> = ranked
        .iter()
        .take(state.time_scale.scale_search(WAITER_COUNT))
        .filter_map(|&(value, _, region, cells)| {
            propose_receiver(state, holder, region, (cells, value), is_waiting)
        })
        .take(state.time_scale.scale_search(2 * RESULT_COUNT))
        .collect();
    proposals.sort_unstable_by(|left, right| right.1.total_cmp(&left.1));
    proposals.iter().find_map(|(waiter, _)| {
        let router = Router::new(state, waiter.key);
        let route = find_route(&router, waiter.entry, waiter.cells, First::Offered(holder))?;
        Some((waiter.key, create_draft(&router, &route)))
    })
}

/// Returns the best of some waiters for `cells`, which have `value` to `holder`. Among equal budgets,
/// that is the one which can relay the most to the others.
fn propose_receiver(
    state: &State,
    holder: PeerKey,
    region: &Region,
    (cells, value): (CellMask, f64),
    is_waiting: impl Fn(PeerKey) -> bool,
) -> Option<Proposal> {
    let is_first = cells & !region.relays.dense_counts.select_positive() != 0;
    let is_shared = is_first && region.waiters.counts.select_largest(cells).1 > 1;
    let propose = |waiter: &Member| {
        // Only a receiver that has found no relay gets bytes that may have a copy.
        let (is_waiting, request) = (is_waiting(waiter.key), &state.index[waiter.key]);
        let copied = match (is_waiting, is_first) {
            (true, _) => 0,
            (false, true) => request.get_entry(waiter.entry).copied.get(),
            (false, false) => return None,
        };
        let budget = Some(Budget::compute(state, waiter.key)).filter(|budget| budget.has_window)?;
        let cells = Some(waiter.cells & cells & !copied).filter(|&cells| cells != 0)?;
        let surplus = budget.rounds + budget.first_copy_rounds * f64::from(is_first) + value
            - state.get_backlog_rounds(holder, waiter.key);
        let relay_value = match request.role {
            Role::Stage => routing::RECOVERY_BUDGET_ROUNDS,
            Role::Relay if is_shared => {
                match waiter.dense & cells != 0 && !request.shape.is_dense() {
                    true => 2.0,
                    false => 2.0 * f64::from(request.shape.density),
                }
            }
            _ => 0.0,
        };
        (surplus > 0.0
            && state
                .gates
                .request_slot(state.now, holder, waiter.key, false))
        .then_some((
            surplus + relay_value,
            (Member { cells, ..*waiter }, surplus),
        ))
    };
    let proposals = sample_waiters(
        state,
        region,
        state.time_scale.scale_scan(WAITER_COUNT),
        cells,
    )
    .filter_map(propose);
    let best = proposals.max_by(|left, right| left.0.total_cmp(&right.0))?;
    Some(best.1)
}

/// Returns the factor by which a busy leader looks for second sources of `key` later and less often.
/// It is 1 for a receiver that only waits for its late assignments.
pub fn get_sharing_divisor(state: &State, key: PeerKey) -> f64 {
    let time_scale = state.get_time_scale(key);
    match !time_scale.is_stretched() && state.network.is_downlink_idle(state.now, time_scale, key) {
        true => 1.0,
        false => state.time_scale.get_scan_divisor(),
    }
}

/// Returns a second route for the assignment at `position` of `key`, if its sources delay it. The
/// receiver pulls each block from whichever source is free, and repeats only overdue pulls.
pub fn search_second_source(state: &State, key: PeerKey, position: usize) -> Option<Option<Draft>> {
    let (account, round_s) = (&state.assignments[key], state.get_time_scale(key).round_s);
    let assignment = &account.assignments[position];
    let source = Some(assignment.get_source())
        .filter(|&source| state.now >= assignment.share_at && state.peers.contains(source))?;
    let delay_rounds = SHARING_DELAY_ROUNDS[usize::from(state.get_time_scale(key).is_stretched())]
        .max(get_sharing_divisor(state, key).min(SHARING_DELAY_ROUNDS[1]));
    let is_late = state.now > assignment.due_at + round_s * delay_rounds;
    let budget_rounds = if is_late
        && !state
            .network
            .is_downlink_busy(state.now, state.get_time_scale(key), key)
    {
        routing::REPLACEMENT_BUDGET_ROUNDS
    } else {
        // The last assignments of a receiver move to a source that is a round earlier.
        let source_s = state
            .network
            .get_backlog_s(source, key, state.index[key].share);
        let own_s = account.assigned_bytes as f64 / state.network.get_download_rate(key);
        let is_last = state.index[key].open_entries.is_empty()
            && state.now > assignment.issued_at + round_s / 2.0;
        Some(source_s / round_s - delay_rounds)
            .filter(|_| is_last && own_s + round_s / 2.0 < source_s)?
    };
    let later = &account.assignments[position + 1..];
    let unshared = assignment.pieces.iter().map(|piece| {
        let shared = later.iter().map(|other| other.get_cells(piece.entry));
        let cells = shared.fold(piece.cells, |cells, shared| cells & !shared);
        (piece.entry, cells)
    });
    let router = Router::for_replacement(state, key, budget_rounds);
    let last = unshared.clone().rfind(|&(_, cells)| cells != 0);
    let route =
        last.and_then(|(entry, cells)| find_route(&router, entry, cells, First::Except(source)));
    Some(route.map(|route| extend_route(&router, &route, unshared)))
}
