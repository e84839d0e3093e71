//! Extends a route over the other regions of its source in which it has the same cost, and adds holders for
//! the bytes that the sample may have missed.

use cep_layout::Cell;

use super::route::{Draft, Leg, Route};
use super::router::Router;
use crate::assignments::{self, Piece, Pieces};
use crate::cells::{self, CellMask, RegionId};
use crate::index::{Entry, EntryIndex};
use crate::sample;

/// The number of common regions on each side in which a route that is too small looks for cells.
const MAX_EXTENSION_COUNT: usize = 32;
/// The number of a region's relays among which it looks for nearer ones.
const MAX_SCAN_COUNT: usize = 512;
/// The limit of the holders that follow the last relay.
const MAX_FALLBACK_COUNT: usize = 3;

/// Extends `route` to the size of an assignment.
pub fn create_draft(router: &Router<'_>, route: &Route) -> Draft {
    let (request, source) = (router.request, route.legs[0].source);
    let offered = match router.state.index.get(source) {
        Some(relay) => Some(&relay.offered_regions),
        None => router.version.storage.find_regions(source),
    };
    let (open, id) = (&request.open_regions, request.get_entry(route.entry).region);
    let regions = offered.into_iter().flat_map(|offered| {
        let later = open
            .iter_common_above(offered, id)
            .take(MAX_EXTENSION_COUNT);
        later.chain(
            open.iter_common_below(offered, id)
                .take(MAX_EXTENSION_COUNT),
        )
    });
    let entries = regions.filter_map(|id| request.find_entry(id));
    extend_route(
        router,
        route,
        entries.map(|(index, entry)| (index, entry.get_needed())),
    )
}

/// Extends `route` over some cells of other `entries`.
pub fn extend_route(
    router: &Router<'_>,
    route: &Route,
    entries: impl Iterator<Item = (EntryIndex, CellMask)>,
) -> Draft {
    let first = create_piece(router, route.entry, route.cells, route.remainder_share);
    let mut draft = Draft {
        legs: route.legs.clone(),
        pieces: Pieces::from_elem(first, 1),
        is_small: router.budget.is_small,
        is_replacement: router.is_replacement,
    };
    let target_bytes = router.get_target_bytes(route.legs[0].source);
    let relays = &router.get_region(first.region).relays;
    let (_, copy_count) = relays.counts.select_largest(route.cells);
    for (index, cells) in entries.filter(|&(index, cells)| index != route.entry && cells != 0) {
        let free_bytes = target_bytes - assignments::count_bytes(&draft.pieces) as f64;
        if free_bytes < 0.3 * target_bytes || route.remainder_share < 1.0 {
            break;
        }
        let id = router.request.get_entry(index).region;
        let mut cells = cells & !router.history.select_remainders(id);
        for leg in &route.legs {
            if cells != 0 {
                cells &= select_similar_cells(router, leg, (id, cells), copy_count);
            }
        }
        if cells != 0 && !(route.legs.iter()).all(|leg| router.state.index.is_stage(leg.source)) {
            cells &= !router.select_united_cells(id, cells);
        }
        if cells != 0 && !route.legs[0].is_holder {
            cells = select_covered_cells(router, route, index, cells);
        }
        if cells != 0 && !router.time_scale.is_stretched() {
            cells &= !select_nearer_cells(router, route, id, cells);
        }
        let cells = cells::take_cells(cells, 0, router.count_cells(free_bytes));
        let piece = (cells != 0).then(|| create_piece(router, index, cells, 1.0));
        draft.pieces.extend(piece);
    }
    if route.needs_fallback {
        add_fallbacks(router, &mut draft);
    }
    draft
}

fn create_piece(router: &Router<'_>, entry: EntryIndex, cells: CellMask, byte_share: f64) -> Piece {
    let (request, layout) = (router.request, &router.version.layout);
    let &Entry {
        region,
        missing,
        held,
        ..
    } = request.get_entry(entry);
    let span = cells::fill_gaps(cells, missing | held);
    let selected_bytes = layout.count_selected_bytes(&request.selection, region, span);
    let wire_bytes = selected_bytes as f64 * byte_share * request.shape.overhead_factor;
    Piece {
        entry,
        region,
        cells,
        cell_bytes: wire_bytes as u64 / u64::from(cells.count_ones()) + 1,
    }
}

/// Returns those `cells` of the entry `index` of whose bytes the relays of `route` have about the same
/// share as in its own. A selection can have another shape in each region.
fn select_covered_cells(
    router: &Router<'_>,
    route: &Route,
    index: EntryIndex,
    cells: CellMask,
) -> CellMask {
    let (state, entry) = (router.state, router.request.get_entry(index));
    let found = state.index[route.legs[0].source].find_entry(entry.region);
    let covered = cells & entry.select_covered(found.map_or(0, |(_, relayed)| relayed.dense));
    let relays = route.legs.iter().filter(|leg| !leg.is_holder);
    let selections = relays
        .clone()
        .map(|leg| &*state.index[leg.source].selection);
    let has_others = covered != cells
        && sample::has_coverage(
            &router.version.layout,
            &state.sampler,
            (&router.request.selection, selections),
            (entry.region, cells & !covered),
            relays.map(|leg| leg.share).sum(),
        );
    if has_others { cells } else { covered }
}

/// Returns those `cells` that the source of `leg` serves as it does the route's own, which have up
/// to `copy_count` relays.
fn select_similar_cells(
    router: &Router<'_>,
    leg: &Leg,
    (id, cells): (RegionId, CellMask),
    copy_count: u32,
) -> CellMask {
    let cells = cells & router.get_allowed_cells(leg.source, id);
    if let Some(relay) = router.state.index.get(leg.source) {
        return relay.find_entry(id).map_or(0, |(index, entry)| {
            let get_arrivals = |due_at| router.iter_arrivals((leg.source, index), cells, due_at);
            let arrivals = leg.due_at.into_iter().flat_map(get_arrivals);
            arrivals.fold(cells & entry.held, |cells, arrival| cells | arrival.0)
        });
    }
    let mut replicas = router.version.get_replicas(id).iter();
    let replica = replicas.find(|replica| replica.holder == leg.source);
    let cells = cells & replica.map_or(0, |replica| replica.intact);
    let takes_duplicates = leg.duplicate_share > 0.9 || router.is_spare_holder(leg.source);
    if cells == 0 || takes_duplicates || router.budget.is_small {
        return cells;
    }
    let relays = &router.get_region(id).relays;
    let copied = relays.dense_counts.select_positive() | relays.counts.select_above(copy_count);
    match leg.is_planned {
        true => router
            .version
            .select_planned(leg.source, id, cells & !copied),
        false => cells & !copied,
    }
}

/// Returns those `cells` that a source offers which is nearer than one of `route`, and which the
/// route has not been compared with.
fn select_nearer_cells(
    router: &Router<'_>,
    route: &Route,
    id: RegionId,
    cells: CellMask,
) -> CellMask {
    let (network, legs) = (router.network, &route.legs);
    let get_depth = |key| network.get_common_depth(key, router.key);
    let route_depth = legs.iter().map(|leg| get_depth(leg.source)).min();
    let mut depths = network.iter_locations(router.key).map(|(depth, _)| depth);
    let Some(min_depth) = depths.find(|&depth| Some(depth) > route_depth) else {
        return 0;
    };
    let is_nearer = |key| get_depth(key) >= min_depth && legs.iter().all(|leg| leg.source != key);
    let first_region = router.request.get_entry(route.entry).region;
    let is_known = |key| {
        let found = router.state.index[key].find_entry(first_region);
        found.is_some_and(|(_, entry)| entry.get_offered() & route.cells != 0)
    };
    let (relays, mut nearer) = (&router.get_region(id).relays, 0);
    let scan_count = router.time_scale.scale_lookups(MAX_SCAN_COUNT);
    let workers = relays.workers.iter();
    for relay in workers.take(scan_count).chain(&relays.stages) {
        let is_offered = relay.cells & cells != 0 && is_nearer(relay.key);
        if is_offered && (relay.dense & cells != 0 || !is_known(relay.key)) {
            nearer |= relay.cells;
        }
    }
    let crossing_price = network.get_crossing_price(legs[0].source, router.key);
    for replica in router.version.get_replicas(id) {
        if is_nearer(replica.holder) && network.get_uplink(replica.holder).price < crossing_price {
            nearer |= replica.intact;
        }
    }
    nearer
}

/// Appends holders of the cells in which the relays of `draft` may lack bytes. Once no further
/// holder fits, it removes those cells of the extension: each rest would need an assignment of its own.
fn add_fallbacks(router: &Router<'_>, draft: &mut Draft) {
    let (state, legs) = (router.state, &mut draft.legs);
    let (relay, max_count) = (
        &state.index[legs[0].source],
        legs.len() + MAX_FALLBACK_COUNT,
    );
    let is_whole = |run: Cell<'_>| run.count_selected_bytes(&relay.selection) == run.count_bytes();
    let get_cost =
        |key| state.network.get_uplink(key).price + f64::from(!router.history.is_connected(key));
    for (position, piece) in draft.pieces.iter_mut().enumerate() {
        let Piece { region, cells, .. } = *piece;
        let dense = relay.find_entry(region).map_or(0, |(_, entry)| entry.dense);
        // All cells of a dense request count as dense, including those at the ends of its runs.
        let mut runs = router.version.layout.iter_runs(region, cells);
        if cells & !dense == 0 && (!relay.shape.is_dense() || runs.all(is_whole)) {
            continue;
        }
        let replicas = router.version.get_replicas(region).iter();
        let holders = replicas
            .map(|replica| (replica.holder, replica.intact))
            .filter(|&(holder, _)| !state.network.is_suspect(state.now, holder))
            .filter(|&(holder, _)| !state.gates.is_throttled(holder))
            .map(|(holder, intact)| (holder, intact & router.get_allowed_cells(holder, region)));
        loop {
            let is_listed = |holder| legs.iter().any(|leg| leg.source == holder);
            let listed = holders.clone().filter(|&(holder, _)| is_listed(holder));
            let rest = listed.fold(cells, |cells, (_, intact)| cells & !intact);
            if legs.len() == max_count {
                if position > 0 && !router.is_replacement {
                    piece.cells &= dense | !rest;
                }
                break;
            }
            let useful = holders.clone().filter(|&(_, intact)| intact & rest != 0);
            let cheapest =
                useful.min_by(|left, right| get_cost(left.0).total_cmp(&get_cost(right.0)));
            let Some((source, _)) = cheapest else { break };
            let mut leg = legs[0];
            (leg.source, leg.is_holder, leg.share, leg.due_at) = (source, true, 0.0, None);
            legs.push(leg);
        }
    }
    draft.pieces.retain(|piece| piece.cells != 0);
}
