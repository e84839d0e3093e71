//! Starts the stages that carry cells to a worker that cannot reach their holders.

use cep_layout::{RangeSet, VersionId};

use super::{MAX_REGION_COUNT, Masks, Stage, Stages, count_cells, take_slice};
use crate::cells::{self, CellMask, RegionId};
use crate::index::Role;
use crate::peers::PeerKey;
use crate::state::State;

/// The time for which a stage must have been no worker's route before a route may replace it. Only
/// a failed route that remains can recover, so this exceeds the time in which its worker reports the cells.
const ROUTE_LEASE_S: f64 = 30.0;

/// The routes of a worker are maintained for this long after it has last needed one.
const REROUTING_DURATION_S: f64 = 60.0;

/// A route around a congested node would only add to the load of its link.
fn is_reachable(state: &State, receiver: PeerKey, source: PeerKey) -> bool {
    let is_congested = state.gates.is_congested(state.now, source);
    let history = state.histories.get(receiver).filter(|_| !is_congested);
    history.is_none_or(|history| !history.is_unreachable(state.now, source))
}

/// Returns those `cells` of `region` that have holders, all of which `receiver` keeps failing to reach.
fn select_unreachable(
    state: &State,
    receiver: PeerKey,
    region: RegionId,
    cells: CellMask,
) -> CellMask {
    let version = state.get_version(receiver);
    let replicas = version.get_replicas(region).iter();
    replicas
        .filter(|replica| is_reachable(state, receiver, replica.holder))
        .fold(
            cells & version.get_stored_cells(region),
            |cells, replica| cells & !replica.intact,
        )
}

/// Returns the needed cells of the worker `key` whose holders it keeps failing to reach.
fn find_unreachable_cells(state: &State, key: PeerKey) -> Masks {
    let request = &state.index[key];
    let is_blocked = |source| {
        !is_reachable(state, key, source)
            && state.peers.contains(source)
            && state.index.get(source).is_none()
    };
    if request.role == Role::Stage || !state.histories[key].iter_failed_sources().any(is_blocked) {
        return Masks::new();
    }
    let entries = request
        .entries
        .iter()
        .filter(|entry| entry.get_admitted() != 0);
    entries
        .map(|entry| {
            (
                entry.region,
                select_unreachable(state, key, entry.region, entry.get_admitted()),
            )
        })
        .filter(|&(_, cells)| cells != 0)
        .collect()
}

/// Returns whether `worker` may reach `stage`, and the stage the holders of those `masks` that it lacks.
fn can_carry_cells(state: &State, stage: &Stage, worker: PeerKey, masks: &Masks) -> bool {
    let can_supply = |peer: PeerKey| {
        masks.iter().all(|&(region, cells)| {
            let entry = state
                .index
                .get(peer)
                .and_then(|request| request.find_entry(region));
            entry.is_none_or(|(_, entry)| {
                select_unreachable(state, peer, region, cells & entry.missing) == 0
            })
        })
    };
    is_reachable(state, worker, stage.holder)
        && stage
            .peer
            .is_none_or(|peer| is_reachable(state, worker, peer) && can_supply(peer))
}

impl Stages {
    /// Stages the needed cells of the worker `key` whose holders it keeps failing to reach. Returns
    /// whether some have a stage that has not failed, or wait for one.
    pub fn stage_unreachable_cells(&mut self, state: &mut State, key: PeerKey) -> bool {
        let mut masks = find_unreachable_cells(state, key);
        if masks.is_empty() {
            state.histories[key].route_search_at = state.now;
            return false;
        }
        let (id, unreachable) = (
            state.index[key].version,
            cells::collect_cells(masks.iter().copied()),
        );
        let mut carried = RangeSet::new();
        for stage in self.stages.iter_mut().filter(|stage| stage.version == id) {
            let staged = stage
                .cells
                .iter()
                .map(|&(region, cells)| (region, cells & cells::get_mask(&unreachable, region)));
            let staged: Masks = staged.filter(|&(_, cells)| cells != 0).collect();
            if !can_carry_cells(state, stage, key, &staged) {
                state.histories[key].record_failed_route(state.now, stage.holder);
            } else if !staged.is_empty() {
                (stage.routed_at, stage.is_route) = (state.now, true);
                carried = carried.union(&cells::collect_cells(staged.into_iter()));
            }
        }
        masks.retain_mut(|(region, cells)| {
            *cells &= !cells::get_mask(&carried, *region);
            *cells != 0
        });
        masks.truncate(MAX_REGION_COUNT);
        let holder = (!masks.is_empty())
            .then(|| self.select_route(state, key, &masks))
            .flatten();
        let is_routed = holder.is_some() || !carried.is_empty();
        if is_routed {
            state.histories[key].rerouted_until = state.now + REROUTING_DURATION_S;
        }
        let Some(holder) = holder else {
            return is_routed;
        };
        if carried.is_empty() && self.count_free_cells(state, holder, id) == 0 {
            // Every remaining stage then delivers or fails, so the wait for it ends.
            let deadline = state.now - ROUTE_LEASE_S;
            let peers = self.stop(state, |stage| {
                stage.holder == holder && stage.routed_at < deadline
            });
            self.replaced_peers.extend(peers);
        }
        let free_count = self.count_free_cells(state, holder, id);
        if free_count > 0 {
            state.histories[key].last_route = holder;
            let slice = take_slice(&mut masks, free_count.div_ceil(2));
            self.start_stage(state, (holder, id), slice, (state.index[key].share, true));
        }
        true
    }

    /// Returns the node for the next stage of the worker `key`. A stream needs one per window, so a
    /// node that has not failed it is kept. A full node precedes those that have ever failed it.
    fn select_route(&self, state: &State, key: PeerKey, masks: &Masks) -> Option<PeerKey> {
        let (history, holders) = (&state.histories[key], state.peers.list_holders());
        let last = holders
            .iter()
            .filter(|&&holder| holder == history.last_route);
        let has_failed = |holder: PeerKey| {
            let node = state.peers.get(holder).and_then(|peer| peer.node);
            history.count_failures(holder) > 0
                || history.has_failed_route(holder)
                || node.is_some_and(|node| history.failed_nodes.contains(&node))
        };
        let mut others = Vec::from_iter(state.sampler.scan(&holders));
        others.sort_by_cached_key(|&&holder| has_failed(holder));
        last.chain(others)
            .filter(|&&holder| {
                is_reachable(state, key, holder) && !history.is_route_excluded(state.now, holder)
            })
            .filter(|&&holder| !state.gates.is_throttled(holder))
            .filter(|&&holder| !self.is_cut_off(state, holder, state.index[key].version, masks))
            .take(16)
            .map(|&holder| {
                (
                    holder,
                    self.count_free_cells(state, holder, state.index[key].version),
                )
            })
            .max_by_key(|&(holder, free_count)| {
                let is_last = holder == history.last_route;
                (
                    is_last && free_count > 0,
                    is_last || !has_failed(holder),
                    free_count,
                )
            })
            .map(|(holder, _)| holder)
    }

    /// Returns whether a stage of `node` is failing to reach the holders of all `masks`, and each of its
    /// others has yet to receive a cell. Every worker would otherwise wait for its turn to find that out.
    fn is_cut_off(&self, state: &State, node: PeerKey, version: VersionId, masks: &Masks) -> bool {
        let mut has_failed_stage = false;
        for stage in self
            .iter_stages(node)
            .filter(|stage| stage.version == version)
        {
            let Some((peer, request)) = stage
                .peer
                .and_then(|peer| Some((peer, state.index.get(peer)?)))
            else {
                continue;
            };
            if masks
                .iter()
                .all(|&(region, cells)| select_unreachable(state, peer, region, cells) == cells)
            {
                has_failed_stage = true;
            } else if request.has_snapshot && request.missing_cell_count < count_cells(&stage.cells)
            {
                return false;
            }
        }
        has_failed_stage
    }
}
