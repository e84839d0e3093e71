//! The bounded searches that propose routes: for a receiver, for a holder and for a relay.

use cep_layout::VersionId;
use smallvec::SmallVec;

use crate::cells::{CellMask, RegionId};
use crate::index::{EntryIndex, Member, Region, Role};
use crate::peers::PeerKey;
use crate::routing::{self, Budget, Draft, First, Route, Router};
use crate::routing::{create_draft, extend_route, find_route};
use crate::state::State;

/// The number of a receiver's entries, or of a holder's regions, that one search visits, and the
/// number of relays that it examines.
const VISIT_COUNT: usize = 128;
/// The number of results from which a search takes the best.
const RESULT_COUNT: usize = 3;
/// The number of one region's waiters that are compared.
const WAITER_COUNT: usize = 12;

/// Returns the work after which the search of a receiver ends.
pub fn get_max_work_count(state: &State) -> usize {
    state.pace.scale_search(2 * VISIT_COUNT)
}

/// Returns the best admitted route of some needed cells of `key`.
pub fn search_sources(state: &State, key: PeerKey) -> Option<Draft> {
    let (router, request) = (Router::new(state, key), &state.index[key]);
    if !router.budget.has_window {
        return None;
    }
    let visit_count = state.pace.scale_search(VISIT_COUNT);
    let max_work_count = get_max_work_count(state);
    let routes = state
        .sampler
        .sample(&request.open_entries, visit_count)
        .take_while(|_| router.work_count.get() < max_work_count)
        .filter_map(|&index| {
            find_route(
                &router,
                index,
                request.get_entry(index).get_needed(),
                First::Any,
            )
        });
    let best = select_best(routes.take(state.pace.scale_search(RESULT_COUNT)))?;
    Some(create_draft(&router, &best))
}

fn select_best(routes: impl Iterator<Item = Route>) -> Option<Route> {
    routes.min_by(|left, right| left.score.total_cmp(&right.score))
}

/// Returns the route from the relay `source` to `key` in `region`, if it is admitted.
pub fn evaluate_offer(
    state: &State,
    key: PeerKey,
    source: PeerKey,
    region: RegionId,
) -> Option<Draft> {
    let (index, entry) = state.index[key]
        .find_entry(region)
        .filter(|(_, entry)| entry.get_needed() != 0)?;
    let router = Some(Router::new(state, key))
        .filter(|router| router.budget.has_window && state.peers.contains(source))?;
    Some(create_draft(
        &router,
        &find_route(&router, index, entry.get_needed(), First::Offered(source))?,
    ))
}

/// Returns the waiter with the highest budget that needs what `relay` offers in `region`.
pub fn search_children(
    state: &State,
    relay: PeerKey,
    region: RegionId,
    get_budget: impl Fn(PeerKey) -> Option<f64>,
) -> Option<PeerKey> {
    let request = state
        .index
        .get(relay)
        .filter(|request| request.role != Role::Leaf)?;
    let (_, entry) = request.find_entry(region)?;
    let offered = if routing::allows_cut_through(state) {
        entry.get_offered()
    } else {
        entry.held
    };
    let backlog_rounds = state.network.get_uplink(relay).get_backlog_s() / state.pace.round_s;
    let has_locations = state.network.iter_locations(relay).next().is_some();
    let region = state.index.find_region(request.version, region)?;
    let waiters = &region.waiters;
    let count = state.pace.scale_search(2 * WAITER_COUNT).min(WAITER_COUNT)
        * if has_locations { 8 } else { 1 };
    let sampled = [&waiters.stages, &waiters.workers]
        .into_iter()
        .flat_map(|list| state.sampler.sample(list, count));
    sampled
        .filter(|waiter| waiter.cells & offered != 0)
        .filter_map(|waiter| {
            Some((
                waiter.key,
                get_budget(waiter.key).filter(|&rounds| rounds > backlog_rounds)?,
            ))
        })
        .filter(|&(key, rounds)| {
            request.role == Role::Stage
                || rounds > backlog_rounds + routing::get_connection_rounds(state, key, region)
                || state.histories[key].is_connected(relay)
        })
        .map(|(key, rounds)| {
            (
                key,
                if has_locations {
                    state.network.get_common_depth(key, relay)
                } else {
                    0
                },
                rounds,
            )
        })
        .max_by(|left, right| left.1.cmp(&right.1).then(left.2.total_cmp(&right.2)))
        .map(|(key, ..)| key)
}

/// A receiver that a holder may serve next.
struct Proposal {
    key: PeerKey,
    entry: EntryIndex,
    cells: CellMask,
    value: f64,
}

/// Returns the most valuable admitted route through `holder` in `version`, and its receiver.
pub fn search_receivers(
    state: &State,
    holder: PeerKey,
    id: VersionId,
    is_waiting: &impl Fn(PeerKey) -> bool,
) -> Option<(PeerKey, Draft)> {
    let version = state.versions.get(&id)?;
    let (share, regions) = (
        version.storage.find_share(holder)?,
        state.index.get_regions(id),
    );
    let price = state.network.get_uplink(holder).price;
    let start = state.sampler.draw_index(share.len());
    let mut ranked: SmallVec<[_; VISIT_COUNT]> = (0..share.len().min(2 * VISIT_COUNT))
        .filter_map(|offset| {
            let (id, stored) = share.get((start + offset) % share.len());
            let region = regions[id as usize].as_deref()?;
            let demanded = Some(stored & region.waiters.counts.select_positive())
                .filter(|&cells| cells != 0)?;
            let open = demanded & !region.relays.dense_counts.select_positive();
            let planned = if open == 0 {
                0
            } else {
                version.select_planned(holder, id, open)
            };
            let uncopied = planned & !region.relays.counts.select_positive();
            let (cells, value) = match (uncopied, planned, open) {
                (1.., ..) => (
                    planned,
                    routing::get_first_copy_value(version, (id, region), uncopied, price),
                ),
                (0, 1.., _) => (planned, 0.0),
                (0, 0, 1..) => (open, -routing::UNPLANNED_SHARE * price),
                (0, 0, 0) => (demanded, -price),
            };
            Some((
                value,
                value + state.sampler.draw_fraction() / 2.0,
                region,
                cells,
            ))
        })
        .collect();
    ranked.sort_unstable_by(|left, right| right.1.total_cmp(&left.1));
    let mut proposals: SmallVec<[_; RESULT_COUNT]> = ranked
        .iter()
        .take(state.pace.scale_search(WAITER_COUNT))
        .filter_map(|&(value, _, region, cells)| {
            propose_receiver(state, holder, region, (cells, value), is_waiting)
        })
        .take(state.pace.scale_search(2 * RESULT_COUNT))
        .collect();
    proposals.sort_unstable_by(|left, right| right.value.total_cmp(&left.value));
    proposals.iter().find_map(|proposal| {
        let router = Router::new(state, proposal.key);
        let route = find_route(
            &router,
            proposal.entry,
            proposal.cells,
            First::Offered(holder),
        )?;
        Some((proposal.key, create_draft(&router, &route)))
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
        let surplus = budget.rounds + value
            - state.network.get_backlog_s(holder, waiter.key) / state.pace.round_s;
        let relay_value = match request.role {
            Role::Stage => routing::RECOVERY_BUDGET_ROUNDS,
            Role::Relay if is_shared => 2.0 * f64::from(request.shape.density),
            _ => 0.0,
        };
        let proposal = Proposal {
            key: waiter.key,
            entry: waiter.entry,
            cells,
            value: surplus,
        };
        (surplus > 0.0).then_some((proposal.value + relay_value, proposal))
    };
    let lists = [&region.waiters.stages, &region.waiters.workers].into_iter();
    let waiters = lists.flat_map(|list| state.sampler.sample(list, WAITER_COUNT));
    let proposals = waiters
        .filter(|waiter| waiter.cells & cells != 0)
        .filter_map(propose);
    Some(
        proposals
            .max_by(|left, right| left.0.total_cmp(&right.0))?
            .1,
    )
}

/// Returns a second route for the assignment at `position` of `key`, if its sources delay it. The
/// receiver pulls each block from whichever source is free, so no byte is sent twice.
pub fn search_second_source(state: &State, key: PeerKey, position: usize) -> Option<Option<Draft>> {
    let (account, round_s) = (&state.assignments[key], state.pace.round_s);
    let assignment = &account.assignments[position];
    let source = Some(assignment.get_source())
        .filter(|&source| state.now >= assignment.share_at && state.peers.contains(source))?;
    let is_late = state.now > assignment.due_at + round_s;
    let budget_rounds = if is_late && !state.network.is_downlink_busy(state.now, &state.pace, key) {
        routing::REPLACEMENT_BUDGET_ROUNDS
    } else {
        // The last assignments of a receiver move to a source that is a round earlier.
        let source_s = state.network.get_backlog_s(source, key);
        let own_s = account.assigned_bytes as f64 / state.network.get_download_rate(key);
        let is_last = state.index[key].open_entries.is_empty()
            && state.now > assignment.issued_at + round_s / 2.0;
        Some(source_s / round_s - 1.0).filter(|_| is_last && own_s + round_s / 2.0 < source_s)?
    };
    let later = &account.assignments[position + 1..];
    let unshared = assignment.pieces.iter().map(|piece| {
        (
            piece.entry,
            later.iter().fold(piece.cells, |cells, other| {
                cells & !other.get_cells(piece.entry)
            }),
        )
    });
    let router = Router::for_replacement(state, key, budget_rounds);
    let last = unshared.clone().rfind(|&(_, cells)| cells != 0);
    let route =
        last.and_then(|(entry, cells)| find_route(&router, entry, cells, First::Except(source)));
    Some(route.map(|route| extend_route(&router, &route, unshared)))
}
