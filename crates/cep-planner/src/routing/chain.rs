//! Builds a route leg by leg, until its sources together have all sampled bytes.

use cep_layout::Selection;
use smallvec::SmallVec;

use super::candidates::{Candidate, Candidates};
use super::collector::collect_candidates;
use super::cost::{Choice, Step, get_first_copy_value};
use super::route::Route;
use super::router::Router;
use crate::cells::{self, CellMask, RegionId};
use crate::index::{EntryIndex, Region};
use crate::peers::PeerKey;
use crate::sample::{self, Points, get_share};

/// The limit of the relays of one route.
const MAX_RELAY_COUNT: usize = 8;
/// The number of a region's waiters and relays from which the edges of their slightly different
/// ranges would saturate its holders. What a dense relay lacks then goes back to the leader.
const MAX_FALLBACK_MEMBER_COUNT: usize = 512;

/// A constraint on the first source of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum First {
    Any,
    /// This relay, or any source of a route that ends at this holder.
    Offered(PeerKey),
    Except(PeerKey),
}

/// Cells for which the same relays have been exhausted, and the selections of those relays.
type Group<'a> = (CellMask, SmallVec<[&'a Selection; 2]>);

/// Returns the best route of some of the non-empty `cells` that the budget admits.
pub fn find_route(
    router: &Router<'_>,
    entry: EntryIndex,
    mut cells: CellMask,
    first: First,
) -> Option<Route> {
    let id = router.request.get_entry(entry).region;
    let region = router.get_region(id);
    let has_relay = cells & region.relays.counts.select_positive() != 0;
    if !has_relay && !has_free_holder(router, (id, region), cells) {
        router.add_work(1);
        return None;
    }
    // Cells without a source must not hide the others of their region.
    let groups = std::iter::from_fn(|| {
        let group = (cells != 0).then(|| draw_group(router, id, cells))?;
        cells &= !group.0;
        Some(group)
    });
    let mut groups = groups.take(MAX_RELAY_COUNT);
    groups.find_map(|group| find_group_route(router, entry, group, first))
}

/// Returns whether the budget may admit a holder of `cells`. Most searches end here.
fn has_free_holder(router: &Router<'_>, region: (RegionId, &Region), cells: CellMask) -> bool {
    let mut replicas = router.version.get_replicas(region.0).iter();
    replicas.any(|replica| {
        let uplink = router.network.get_uplink(replica.holder);
        let backlog_rounds = uplink.get_backlog_s(router.request.share) / router.time_scale.round_s;
        let get_value = || get_first_copy_value(router.version, region, cells, uplink.price);
        (replica.intact | replica.damaged) & cells != 0
            && router.request_slot(replica.holder)
            && backlog_rounds - get_value().max(0.0)
                < router.budget.rounds + router.budget.first_copy_rounds
    })
}

fn draw_group<'a>(router: &Router<'a>, id: RegionId, mut cells: CellMask) -> Group<'a> {
    let (state, mut selections) = (router.state, SmallVec::new());
    if cells & router.history.select_remainders(id) != 0 {
        let index = state.sampler.draw_index(cells.count_ones() as usize);
        let cell = cells::take_cells(cells & !cells::take_cells(cells, 0, index as u32), 0, 1);
        for exclusion in router.history.iter_exhaustions(id) {
            if exclusion.cells & cell == 0 {
                cells &= !exclusion.cells;
            } else {
                cells &= exclusion.cells;
                let relay = state.index.get(exclusion.source);
                selections.extend(relay.map(|relay| &*relay.selection));
            }
        }
    }
    (cells, selections)
}

fn find_group_route(
    router: &Router<'_>,
    index: EntryIndex,
    (cells, subtracted): Group<'_>,
    first: First,
) -> Option<Route> {
    let (requests, entry) = (&router.state.index, router.request.get_entry(index));
    let (id, region) = (entry.region, router.get_region(entry.region));
    let offered = match first {
        First::Offered(source) => Some(source),
        _ => None,
    };
    let mut candidates = collect_candidates(router, (entry, cells), &subtracted, offered);
    if get_share(candidates.copies[0].points) > 0.95 {
        entry
            .copied
            .update(|cells| cells | candidates.copies[0].partial);
    }
    let step = Step {
        router,
        region: (id, region),
        candidates: &candidates,
        cells,
        points: Points::MAX,
        is_first: true,
    };
    let choice = step.choose_leg(|source| match first {
        First::Any => true,
        First::Offered(key) => source.key == key || !source.is_dense && requests.get(key).is_none(),
        First::Except(key) => source.key != key,
    })?;
    let is_hot = region.waiters.len() + region.relays.len() >= MAX_FALLBACK_MEMBER_COUNT;
    let relay = requests.get(choice.leg.source);
    let mut route = Route {
        entry: index,
        cells: select_cells(router, region, &choice),
        legs: SmallVec::from_elem(choice.leg, 1),
        cost: choice.leg.cost,
        score: choice.score,
        remainder_share: 1.0,
        needs_fallback: relay.is_some_and(|relay| !(is_hot && relay.shape.is_dense())),
    };
    if !subtracted.is_empty() {
        let (selection, layout) = (&router.request.selection, &router.version.layout);
        let cell = layout.get_cell(cells::get_first_cell(id, cells));
        let byte_count = sample::subtract_selections(&cell, selection, &subtracted).byte_count();
        route.remainder_share =
            (byte_count as f64 / cell.count_selected_bytes(selection) as f64).min(1.0);
    }
    if !choice.is_dense {
        if candidates.get_scope(route.cells).count_ones() < Points::BITS / 2 {
            let source = Some(choice.leg.source);
            candidates = collect_candidates(router, (entry, route.cells), &subtracted, source);
        }
        add_legs(router, &mut route, (id, region), &candidates);
    }
    (route.cost < router.budget.rounds).then_some(route)
}

/// Appends the sources of the bytes that the first relay of `route` lacks.
fn add_legs(
    router: &Router<'_>,
    route: &mut Route,
    region: (RegionId, &Region),
    candidates: &Candidates,
) {
    let (scope, first_key) = (candidates.get_scope(route.cells), route.legs[0].source);
    let first = candidates.list.iter().find(|relay| relay.key == first_key);
    let (cells, points) = (route.cells, scope & !first.map_or(0, |first| first.points));
    route.legs[0].share = 1.0 - get_share(points) / get_share(scope);
    let mut step = Step {
        router,
        region,
        candidates,
        cells,
        points,
        is_first: false,
    };
    while step.points != 0
        && let Some(mut choice) = step.choose_leg(|source: &Candidate| {
            (route.legs.len() < MAX_RELAY_COUNT || source.is_dense)
                && route.legs.iter().all(|leg| leg.source != source.key)
        })
    {
        choice.leg.share = get_share(choice.points) / get_share(scope);
        // A fallback's pulls pass the queue of its source, so a small share hardly waits.
        let cost = choice.leg.cost * choice.leg.share.sqrt();
        route.score += (cost - route.cost).max(0.0);
        (route.cost, route.cells) = (route.cost.max(cost), choice.cells);
        route.legs.push(choice.leg);
        (step.cells, step.points) = (choice.cells, step.points & !choice.points);
    }
}

/// Returns one assignment's worth of the cells of `choice`: the lowest ones of a stream, the most
/// demanded ones of a first copy, and otherwise the rarest ones.
fn select_cells(router: &Router<'_>, region: &Region, choice: &Choice) -> CellMask {
    let cell_count = router.count_cells(router.get_target_bytes(choice.leg.source));
    if (router.request.window.as_ref()).is_some_and(|window| window.is_ordered()) {
        return cells::take_cells(choice.cells, 0, cell_count);
    }
    let (waiting, copies) = (&region.waiters.counts, &region.relays.counts);
    let get_exponent = |count: u32| count.max(1).ilog2() as usize;
    let (best, similar) = if choice.leg.is_holder && choice.leg.duplicate_share < 0.5 {
        let (best, count) = waiting.select_largest(choice.cells);
        (best, waiting.select_at_least(get_exponent(count)))
    } else {
        let (best, count) = copies.select_smallest(choice.cells);
        (best, !copies.select_at_least(get_exponent(count) + 2))
    };
    let preferred = Some(choice.cells & (best | similar));
    let cells = preferred.filter(|cells| cells.count_ones() >= cell_count / 2);
    cells::take_cells(
        cells.unwrap_or(choice.cells),
        best.trailing_zeros(),
        cell_count,
    )
}
