//! Starts *union stages*: stages on workers, for selections that overlap only in part.
//!
//! No relay has most of such a request, so a route needs many relays, and still ends at a holder. A
//! stage with the union of the selections takes each byte from a holder once, and serves all of them.
//! `journal/union-stages.md` has the figures.

use std::collections::BTreeMap;

use cep_layout::{Cell, Extent, LEAF_BYTES, RangeSet, Selection, SelectionItem, VersionId};
use cep_messages::dispatch::MAX_WORKER_STAGED_BYTES;
use smallvec::SmallVec;

use super::{MAX_REGION_COUNT, MAX_STAGE_COUNT, Masks, Stages, count_cells};
use crate::cells::{self, CellMask, RegionId};
use crate::index::{Member, Region};
use crate::peers::PeerKey;
use crate::state::State;

/// The mean number of waiters per needed byte from which a stage saves more than it costs.
const MIN_SHARING: f64 = 1.8;
/// The share of a waiter's bytes above which the most similar other waiter is a sufficient relay.
const MAX_COVERAGE: f64 = 0.85;
/// The share of the waiters' remaining time that the busiest holder must need without stages. Planning
/// saturates holders with slack too, and a stage then only adds to the downloads that decide the job.
const MIN_HOLDER_UTILIZATION: f64 = 0.8;
/// The number of relays of a typical route, which leave the rest to a holder.
const ROUTE_RELAY_COUNT: usize = 2;
/// The bytes that the stages of a worker may have to send, over those of its own request. The
/// estimates of rates are no use here: they are low while the workers wait for the holders.
const MAX_UPLOAD_FACTOR: f64 = 2.0;
/// Every waiter connects to the stage, and a worker accepts 128 connections.
const MAX_WAITER_COUNT: usize = 96;
/// The limit of the stages of all workers, since several operations scan all stages.
const MAX_TOTAL_STAGE_COUNT: usize = 1024;
/// The number of relays of a cell up to which it is staged.
const MAX_RELAY_COUNT: u32 = 2;
/// The number of cells that go to one host.
const SLICE_CELL_COUNT: u32 = 8;
const SAMPLED_WAITER_COUNT: usize = 16;
/// The share of a slice's bytes from which it is staged whole.
const MIN_WHOLE_SHARE: f64 = 0.9;
/// The number of runs after which one call unites no further selections.
const MAX_RUN_COUNT: usize = 50_000;

/// How the selections of a region's waiters overlap.
struct Overlap {
    /// The mean number of waiters that need a needed byte.
    sharing: f64,
    /// The mean share of a waiter's bytes that the most similar other one has.
    coverage: f64,
    /// The share of the bytes that any waiter needs.
    union_share: f64,
    /// The copies of those bytes that holders would send without a stage.
    holder_copies: f64,
}

impl Overlap {
    /// Tests some waiters against 64 random leaves of `cells`. A few cells may have so few runs that
    /// some waiter has nearly all of another's by chance.
    fn estimate(
        state: &State,
        version: VersionId,
        (id, region): (RegionId, &Region),
        cells: CellMask,
    ) -> Self {
        let runs = Vec::from_iter(state.versions[&version].layout.iter_runs(id, cells));
        let leaves: [_; u64::BITS as usize] = std::array::from_fn(|index| {
            let Cell { file, offsets, .. } = &runs[index * runs.len() / u64::BITS as usize];
            let distance = state.sampler.draw_fraction() * (offsets.end - offsets.start) as f64;
            let start = (offsets.start + distance as u64) / LEAF_BYTES * LEAF_BYTES;
            (*file, start..start + LEAF_BYTES)
        });
        let select_leaves = |selection: &&Selection| {
            leaves.iter().fold(0, |mask, (file, leaf)| {
                let extent = selection.get_extent(*file);
                mask << 1 | u64::from(extent.is_some_and(|extent| extent.overlaps(leaf)))
            })
        };
        let selections = list_selections(state, region, cells);
        let sampled = state.sampler.sample(&selections, SAMPLED_WAITER_COUNT);
        let masks: SmallVec<[u64; SAMPLED_WAITER_COUNT]> = sampled.map(select_leaves).collect();
        let (mut needed_count, mut covered_count, mut duplicate_count, mut union) = (0, 0, 0, 0);
        for (index, &mask) in masks.iter().enumerate() {
            let others = masks[..index].iter().chain(&masks[index + 1..]);
            let select_covered = |leaves: u64| {
                let common = others.clone().map(|other| leaves & other);
                common.max_by_key(|leaves| leaves.count_ones()).unwrap_or(0)
            };
            let shared = mask & others.clone().fold(0, |union, other| union | other);
            let rest = (0..ROUTE_RELAY_COUNT).fold(shared, |rest, _| rest & !select_covered(rest));
            needed_count += mask.count_ones();
            covered_count += select_covered(mask).count_ones();
            duplicate_count += rest.count_ones();
            union |= mask;
        }
        let scale = selections.len() as f64 / masks.len().max(1) as f64;
        let count_copies = |count| scale * f64::from(count) / f64::from(union.count_ones().max(1));
        Self {
            sharing: count_copies(needed_count),
            coverage: f64::from(covered_count) / f64::from(needed_count.max(1)),
            union_share: f64::from(union.count_ones()) / f64::from(u64::BITS),
            holder_copies: 1.0 + count_copies(duplicate_count),
        }
    }
}

/// The stages of one worker, with the one that is being planned.
#[derive(Default)]
struct Host {
    stage_count: usize,
    cell_count: u64,
    new_cells: Masks,
    new_items: Vec<SelectionItem>,
}

impl Host {
    /// Returns the number of further cells that the worker `key` can stage.
    fn count_free_cells(&self, state: &State, key: PeerKey, overlap: &Overlap) -> u64 {
        let request = &state.index[key];
        let is_usable = request.can_stage
            && self.stage_count < MAX_STAGE_COUNT
            && !state.network.is_suspect(state.now, key);
        let upload_bytes = MAX_UPLOAD_FACTOR * request.shape.total_bytes;
        let byte_count = (upload_bytes / overlap.sharing / overlap.union_share) as u64;
        let cell_shift = state.get_version(key).layout.manifest.cell_shift();
        let cell_count = byte_count.min(MAX_WORKER_STAGED_BYTES) >> cell_shift;
        cell_count.saturating_sub(self.cell_count) * u64::from(is_usable)
    }
}

/// Returns the longest time that a holder of `version` needs for the first copies of all jobs.
fn get_first_copy_s(state: &State, version: VersionId) -> f64 {
    let get_time = |holder| {
        state.get_first_copy_bytes(holder) as f64 / state.network.get_uplink(holder).bytes_per_s
    };
    let holders = state.versions[&version].storage.iter_holders();
    holders.map(get_time).fold(0.0, f64::max)
}

fn list_selections<'a>(state: &'a State, region: &Region, cells: CellMask) -> Vec<&'a Selection> {
    let waiters = region.waiters.workers.iter();
    let waiters = waiters.filter(|waiter| waiter.cells & cells != 0);
    Vec::from_iter(waiters.map(|waiter| &*state.index[waiter.key].selection))
}

/// Returns the leaves of `run` that any of `selections` touches, and adds their runs to `run_count`.
fn unite_selections(run: &Cell<'_>, selections: &[&Selection], run_count: &mut usize) -> Extent {
    let mut leaves = RangeSet::new();
    for extent in selections.iter().filter_map(|it| it.get_extent(run.file)) {
        let selected = extent.expand_blocks(run.offsets.clone(), LEAF_BYTES.ilog2());
        *run_count += selected.ranges().len();
        leaves = leaves.union(&selected);
    }
    let to_bytes =
        |leaves: std::ops::Range<u64>| leaves.start * LEAF_BYTES..leaves.end * LEAF_BYTES;
    Extent::from_periodic_runs(&leaves.iter().map(to_bytes).collect())
}

impl Stages {
    /// Returns the cells of `region` that several workers need in part, few relays have, and a saturated holder stores.
    fn select_candidate_cells(
        &self,
        state: &State,
        version: VersionId,
        (id, region): (RegionId, &Region),
    ) -> CellMask {
        let min_count = 2 * region.rejected_waiter_count.get().max(1) as usize;
        if !(min_count..=MAX_WAITER_COUNT).contains(&region.waiters.workers.len()) {
            return 0;
        }
        let replicas = state.versions[&version].get_replicas(id).iter();
        let scarce = replicas
            .filter(|replica| state.network.is_uplink_saturated(replica.holder))
            .fold(0, |cells, replica| cells | replica.intact);
        let staged = self.copies.get(&(version, id));
        region.waiters.counts.select_at_least(1)
            & !region.waiters.dense_counts.select_positive()
            & !region.relays.dense_counts.select_positive()
            & !region.relays.counts.select_above(MAX_RELAY_COUNT)
            & !staged.map_or(0, |counts| counts.select_positive())
            & scarce
    }

    /// Splits the cells of a version that many workers need in part among those workers.
    pub fn stage_unions(&mut self, state: &mut State, version: VersionId) {
        if state.now < state.versions[&version].union_scan_at
            || !state.index.iter().any(|(_, request)| request.can_stage)
        {
            return;
        }
        let mut hosts = BTreeMap::<PeerKey, Host>::new();
        for stage in &self.stages {
            let host = hosts.entry(stage.holder).or_default();
            host.stage_count += 1;
            host.cell_count += count_cells(&stage.cells);
        }
        let (regions, layout) = (
            state.index.get_regions(version),
            &state.versions[&version].layout,
        );
        // A prime step reaches every region, and leaves the sampler alone if no region is a candidate.
        self.union_scan_start += 7919;
        let start = self.union_scan_start;
        let candidates = (0..regions.len().min(32 * MAX_REGION_COUNT)).filter_map(|offset| {
            let id = ((start + offset) % regions.len()) as RegionId;
            let region = regions[id as usize].as_deref()?;
            let cells = self.select_candidate_cells(state, version, (id, region));
            (cells != 0).then_some((id, region, cells))
        });
        let (first_copy_s, mut run_count, mut pause_s) = (get_first_copy_s(state, version), 0, 0.0);
        for (id, region, mut cells) in candidates.take(MAX_REGION_COUNT / 4) {
            let mut waiters = region.waiters.workers.iter();
            let overlap = (waiters.any(|waiter| state.index[waiter.key].can_stage))
                .then(|| Overlap::estimate(state, version, (id, region), cells))
                .filter(|it| it.sharing >= MIN_SHARING && it.coverage <= MAX_COVERAGE);
            let Some(overlap) = overlap else {
                (region.rejected_waiter_count).set(region.waiters.workers.len() as u64);
                continue;
            };
            let time_scale = state.get_time_scale(region.waiters.workers[0].key);
            let holder_s = overlap.holder_copies * first_copy_s;
            if holder_s < MIN_HOLDER_UTILIZATION * time_scale.time_left_s {
                // The times change, so the region stays a candidate.
                pause_s = time_scale.round_s;
                continue;
            }
            while cells != 0 && run_count < MAX_RUN_COUNT {
                let waiters = (state.sampler).sample(&region.waiters.workers, SAMPLED_WAITER_COUNT);
                let choices = waiters.filter_map(|&Member { key, .. }| {
                    let host = hosts.entry(key).or_default();
                    let free_count = host.count_free_cells(state, key, &overlap);
                    let cell_count = host.cell_count + u64::from(SLICE_CELL_COUNT);
                    let load = cell_count as f64 / state.network.get_uplink(key).bytes_per_s;
                    (free_count > 0).then_some((load, key, free_count))
                });
                let Some((_, key, free_count)) = choices.min_by(|a, b| a.0.total_cmp(&b.0)) else {
                    break;
                };
                let cell_count = free_count.min(SLICE_CELL_COUNT.into()) as u32;
                let slice = cells::take_cells(cells, 0, cell_count);
                cells &= !slice;
                let (host, selections) = (
                    hosts.entry(key).or_default(),
                    list_selections(state, region, slice),
                );
                host.cell_count += u64::from(slice.count_ones());
                host.new_cells.push((id, slice));
                host.new_items
                    .extend(layout.iter_runs(id, slice).map(|run| {
                        let stored = layout.manifest.get_segment_extent(run.segment);
                        let mut extent = stored.clip(run.offsets.clone());
                        if overlap.union_share < MIN_WHOLE_SHARE {
                            let union = unite_selections(&run, &selections, &mut run_count);
                            extent = extent.intersect(&union).unwrap_or(extent);
                        }
                        SelectionItem::new(run.file, Some(extent))
                    }));
            }
        }
        if let Some(version) = state.versions.get_mut(&version) {
            version.union_scan_at = state.now + pause_s;
        }
        for (key, mut host) in hosts {
            // The selection is invalid if it has no bytes or too many unrelated strides.
            if self.stages.len() < MAX_TOTAL_STAGE_COUNT
                && !host.new_cells.is_empty()
                && let Ok(selection) = Selection::new(host.new_items)
            {
                host.new_cells
                    .sort_by_key(|&(id, cells)| (id, cells.trailing_zeros()));
                let cells = cells::collect_cells(host.new_cells.into_iter());
                let share = state.index[key].share;
                self.send_start(state, (key, version), (&cells, selection), (share, false));
            }
        }
    }
}

/// Returns whether the worker stage `key` is obtaining its cells, so that others should wait for it.
pub fn is_union_stage_working(state: &State, key: PeerKey) -> bool {
    let (owner, network) = (state.network.get_owner(key), &state.network);
    let is_silent = || {
        let (assignments, meter) = (&state.assignments[key], network.get_download_meter(key));
        assignments.assignments.first().is_some_and(|oldest| {
            let silence_s = state.now - oldest.issued_at.max(meter.updated_at);
            silence_s > state.get_time_scale(key).get_silence_s()
        })
    };
    let is_holder = |source| state.peers.contains(source) && state.index.get(source).is_none();
    !is_holder(owner)
        && !network.is_suspect(state.now, owner)
        && !network.is_suspect(state.now, key)
        && !state.histories[key].iter_failed_sources().any(is_holder)
        && !is_silent()
}
