//! Starts and stops stages: caches on holders that relay cells which other holders store.
//!
//! A stage adds an idle holder's upload to a hot region, or carries cells to a worker that cannot
//! reach their holders. Workers host the stages of [`unions`].

mod routes;
mod unions;

use cep_layout::{RangeSet, Selection, SelectionItem, VersionId};
use cep_messages::dispatch::{MAX_STAGED_BYTES, StageCommand};
use cep_messages::share::Share;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cells::{self, CellCounts, CellMask, RegionId};
use crate::index::{Region, Role};
use crate::peers::PeerKey;
use crate::state::{Output, State};
use crate::storage::Replica;
pub use unions::is_union_stage_working;

/// The number of times that a holder must be able to send its stage in the remaining time.
const MIN_SEND_COUNT: f64 = 6.0;
/// The demand of a region's waiters over their own upload capacity from which they need help.
const MIN_DEMAND_SHARE: f64 = 0.85;
/// The price of a holder from which its uncopied cells are hot with 2 waiters, and not only with 4.
const SCARCE_HOLDER_PRICE: f64 = 1.5;
/// The number of receivers that each staged copy serves at most.
const FAN_OUT: u32 = 128;
const MAX_STAGE_COUNT: usize = 8;
/// The number of a job's workers whose sites may get its stages.
const SITE_SAMPLE_COUNT: usize = 256;
/// The number of regions that one decision stages at most.
const MAX_REGION_COUNT: usize = 256;
/// The time without demand, or without a registration, after which a stage is stopped.
const UNUSED_TIMEOUT_S: f64 = 3.0;

type Masks = Vec<(RegionId, CellMask)>;

#[derive(Debug)]
pub struct Stage {
    /// The node or the worker whose process and links it uses.
    pub holder: PeerKey,
    pub version: VersionId,
    /// `None` until the stage has registered.
    pub peer: Option<PeerKey>,
    id: u64,
    /// Empty for a stage of an earlier term, until it has reported.
    cells: Masks,
    last_used_at: f64,
    /// When it started, or last was a route that had not failed its worker.
    routed_at: f64,
    /// Whether it has ever been a route.
    is_route: bool,
}

#[derive(Debug, Default)]
pub struct Stages {
    stages: Vec<Stage>,
    /// The number of stages of each cell.
    copies: FxHashMap<(VersionId, RegionId), CellCounts>,
    /// The receivers of the stages that routes have replaced since the last [`Stages::stop_unused`].
    replaced_peers: Vec<PeerKey>,
    /// The attached peers that have had a stage. The removal of any other scans no stages.
    hosts: FxHashSet<PeerKey>,
    /// The index of the first region that [`Stages::stage_unions`] scans, modulo their number.
    union_scan_start: usize,
}

/// Removes and returns the last `cell_count` cells of `masks`.
fn take_slice(masks: &mut Masks, mut cell_count: u64) -> Masks {
    let mut slice = Masks::new();
    while let Some((region, cells)) = masks.last_mut().filter(|_| cell_count > 0) {
        let taken = cells::take_cells(*cells, 0, cell_count.min(u32::MAX.into()) as u32);
        slice.push((*region, taken));
        cell_count -= u64::from(taken.count_ones());
        *cells &= !taken;
        masks.pop_if(|(_, cells)| *cells == 0);
    }
    slice
}

fn count_cells(masks: &[(RegionId, CellMask)]) -> u64 {
    let counts = masks.iter().map(|(_, cells)| cells.count_ones());
    counts.map(u64::from).sum()
}

/// Returns whether the waiters of `region` cannot supply each other in the remaining time.
fn needs_upload(state: &State, region: &Region) -> bool {
    let (mut demand_bytes, mut supply_bytes) = (0.0, 0.0);
    for waiter in state.sampler.sample(&region.waiters.workers, 16) {
        let request = &state.index[waiter.key];
        // A stage has whole cells, which costs more than it gains if few of their bytes are needed.
        demand_bytes += request.get_missing_bytes() * f64::from(request.shape.density);
        if request.role != Role::Leaf {
            supply_bytes += state.network.get_uplink(waiter.key).bytes_per_s
                * state.get_time_scale(waiter.key).time_left_s;
        }
    }
    demand_bytes > MIN_DEMAND_SHARE * supply_bytes
}

/// Returns whether the files of `holder` serve a job other than `share` that outlasts an unused stage.
/// A stage there would take a fair share of the link from a job that has no alternative.
fn serves_other_job(state: &State, holder: PeerKey, share: Share) -> bool {
    let children = state.assignments[holder].children.iter();
    let mut shares = children.map(|&child| state.index[child].share);
    shares
        .any(|other| other != share && state.jobs[other].time_scale.time_left_s > UNUSED_TIMEOUT_S)
}

/// Returns a job that waits for some region of `version` together with others.
fn sample_job(state: &State, version: VersionId) -> Option<Share> {
    let mut jobs = state.jobs.iter_active();
    if let (Some((share, _)), None) = (jobs.next(), jobs.next()) {
        return Some(share);
    }
    let regions = state.sampler.scan(state.index.get_regions(version));
    let waiter = (regions.take(32 * MAX_REGION_COUNT))
        .find_map(|region| region.as_ref()?.waiters.workers.get(1));
    Some(state.index[waiter?.key].share)
}

/// Returns the share of a worker that waits for some of `masks`.
fn find_waiting_share(state: &State, version: VersionId, masks: &Masks) -> Option<Share> {
    let find_region = |&(id, _): &(RegionId, CellMask)| state.index.find_region(version, id);
    let mut regions = masks.iter().filter_map(find_region);
    let waiter = regions.find_map(|region| region.waiters.workers.first())?;
    Some(state.index[waiter.key].share)
}

/// Returns the bytes that `holder` can send in the remaining time beyond its first copies, if it
/// should get another stage.
fn get_spare_bytes(state: &State, share: Share, holder: PeerKey) -> Option<f64> {
    let (uplink, time_scale) = (
        state.network.get_uplink(holder),
        &state.jobs[share].time_scale,
    );
    let capacity = uplink.bytes_per_s * time_scale.time_left_s;
    let spare_bytes = capacity - state.get_first_copy_bytes(holder) as f64;
    let is_idle = uplink.get_total_backlog_s() < time_scale.round_s
        && !state.network.is_suspect(state.now, holder)
        && !state.gates.is_throttled(holder)
        && !serves_other_job(state, holder, share);
    (is_idle && spare_bytes >= capacity / 3.0).then_some(spare_bytes)
}

impl Stages {
    pub fn is_empty(&self) -> bool {
        self.stages.is_empty()
    }

    pub fn iter_stages(&self, holder: PeerKey) -> impl Iterator<Item = &Stage> {
        self.stages
            .iter()
            .filter(move |stage| stage.holder == holder)
    }

    /// Splits the hot cells of a version that have too few staged copies among the idle holders.
    pub fn stage_hot_cells(&mut self, state: &mut State, id: VersionId) {
        let Some(share) = sample_job(state, id) else {
            return;
        };
        let time_scale = &state.jobs[share].time_scale;
        if time_scale.time_left_s < 8.0 * time_scale.round_s {
            return;
        }
        // A stage at any other site would only add two crossings of that site's link.
        let workers = state.jobs[share].receivers.iter().copied();
        let workers = workers.filter(|&key| state.index[key].role != Role::Stage);
        let storage = &state.versions[&id].storage;
        let has_cells = |&key: &PeerKey| storage.find_share(key).is_some_and(|own| own.len() > 0);
        let peers =
            (workers.take(SITE_SAMPLE_COUNT)).chain(storage.iter_holders().filter(has_cells));
        let sites: FxHashSet<_> = peers.map(|key| state.network.find_site(key)).collect();
        let holders = state.peers.list_holders().into_iter();
        let holders: Vec<_> = holders
            .filter(|&holder| sites.contains(&state.network.find_site(holder)))
            .filter_map(|holder| Some((holder, get_spare_bytes(state, share, holder)?)))
            .collect();
        let found = (!holders.is_empty()).then(|| self.find_hot_cells(state, id));
        let Some((hot_cells, copy_count @ 1..)) = found else {
            return;
        };
        let cell_bytes = (1u64 << state.versions[&id].layout.manifest.cell_shift()) as f64;
        let hot_count = count_cells(&hot_cells) as f64;
        let total_spare_bytes: f64 = holders.iter().map(|&(_, bytes)| bytes).sum();
        let (mut pending, mut fair_count) = (hot_cells.repeat(copy_count as usize), 0.0);
        for (holder, spare_bytes) in holders {
            // Rounding the running sum gives the last holders their share too.
            let previous_count = f64::round(fair_count);
            fair_count += hot_count * f64::from(copy_count) * spare_bytes / total_spare_bytes;
            let cell_count = (fair_count.round() - previous_count)
                .min(hot_count)
                .min(spare_bytes / MIN_SEND_COUNT / cell_bytes) as u64;
            let free_count = self.count_free_cells(state, holder, id);
            let mut slice = take_slice(&mut pending, cell_count.min(free_count));
            let share = state.versions[&id].storage.find_share(holder);
            for (region, cells) in &mut slice {
                *cells &= !share.map_or(0, |share| share.get_mask(*region));
            }
            if let Some(share) = find_waiting_share(state, id, &slice) {
                self.start_stage(state, (holder, id), slice, (share, false));
            }
        }
    }

    fn count_free_cells(&self, state: &State, holder: PeerKey, version: VersionId) -> u64 {
        let get_shift = |version| state.versions[&version].layout.manifest.cell_shift();
        let staged_bytes = self
            .iter_stages(holder)
            .map(|stage| count_cells(&stage.cells) << get_shift(stage.version));
        match self.iter_stages(holder).count() {
            MAX_STAGE_COUNT.. => 0,
            _ => MAX_STAGED_BYTES.saturating_sub(staged_bytes.sum()) >> get_shift(version),
        }
    }

    /// Returns the hot cells with less than half of the staged copies that they should have, and the
    /// number of copies to add.
    fn find_hot_cells(&self, state: &State, id: VersionId) -> (Masks, u32) {
        let (regions, version) = (state.index.get_regions(id), &state.versions[&id]);
        let scan_count = regions.len().min(32 * MAX_REGION_COUNT);
        let start = state.sampler.draw_index(regions.len());
        let mut copy_count = 0;
        let hot_cells = (0..scan_count)
            .filter_map(|offset| {
                let index = (start + offset) % regions.len();
                let region = regions[index].as_deref()?;
                let (id, counts) = (index as RegionId, &region.waiters.counts);
                let mut cells = counts.select_at_least(2) & version.get_stored_cells(id);
                let uncopied = counts.select_at_least(1) & !region.relays.counts.select_positive();
                if uncopied & !cells != 0 {
                    let is_scarce = |replica: &&Replica| {
                        state.network.get_uplink(replica.holder).price >= SCARCE_HOLDER_PRICE
                    };
                    cells |= uncopied & version.select_exclusive_cells(id, is_scarce);
                }
                (cells != 0).then_some((id, region, cells))
            })
            .take(MAX_REGION_COUNT)
            .filter_map(|(index, region, cells)| {
                let waiter_count = region.waiters.counts.select_largest(cells).1;
                let target = (waiter_count / FAN_OUT).max(if waiter_count < 16 { 1 } else { 2 });
                let staged = self.copies.get(&(id, index));
                let staged = staged.map(|counts| counts.select_above(target.max(2) / 2 - 1));
                let cells = cells & !staged.unwrap_or(0);
                (cells != 0 && needs_upload(state, region)).then(|| {
                    copy_count = copy_count.max(target);
                    (index, cells)
                })
            })
            .collect();
        (hot_cells, copy_count)
    }

    fn start_stage(
        &mut self,
        state: &mut State,
        (key, version): (PeerKey, VersionId),
        masks: Masks,
        (share, is_route): (Share, bool),
    ) {
        let cells = cells::collect_cells(masks.into_iter());
        let layout = &state.versions[&version].layout;
        let masks = layout.iter_masks(&cells);
        let runs = masks.flat_map(|(region, cells)| layout.iter_runs(region, cells));
        let items = runs.map(|run| {
            let extent = layout.manifest.get_segment_extent(run.segment);
            SelectionItem::new(run.file, Some(extent.clip(run.offsets)))
        });
        // The selection is invalid if the cells have no bytes or too many unrelated strides.
        let Ok(selection) = Selection::new(items) else {
            return;
        };
        self.send_start(
            state,
            (key, version),
            (&cells, selection),
            (share, is_route),
        );
    }

    fn send_start(
        &mut self,
        state: &mut State,
        (key, version): (PeerKey, VersionId),
        (cells, selection): (&RangeSet, Selection),
        (share, is_route): (Share, bool),
    ) {
        let sequence = state.allocate_sequence_number() & u64::from(u32::MAX);
        let stage_id = state.term << u32::BITS | sequence;
        let index = self.touch_stage(state.now, (key, version, stage_id));
        self.stages[index].is_route = is_route;
        self.set_cells(state, index, cells);
        let command = StageCommand::Start {
            stage_id,
            version,
            selection,
            share,
        };
        state.send(key, Output::Holder(command));
    }

    /// Marks the stage with a holder, a version and an ID as used, and returns its index.
    fn touch_stage(&mut self, now: f64, name: (PeerKey, VersionId, u64)) -> usize {
        let is_named = |stage: &Stage| (stage.holder, stage.version, stage.id) == name;
        let index = self.stages.iter().position(is_named).unwrap_or_else(|| {
            self.hosts.insert(name.0);
            self.stages.push(Stage {
                holder: name.0,
                version: name.1,
                peer: None,
                id: name.2,
                cells: Masks::new(),
                last_used_at: now,
                routed_at: now,
                is_route: false,
            });
            self.stages.len() - 1
        });
        self.stages[index].last_used_at = now;
        index
    }

    fn set_cells(&mut self, state: &State, index: usize, cells: &RangeSet) {
        let stage = &mut self.stages[index];
        let layout = &state.versions[&stage.version].layout;
        stage.cells = layout.iter_masks(cells).collect();
        for &(region, cells) in &stage.cells {
            let counts = self.copies.entry((stage.version, region));
            counts.or_default().add(cells);
        }
    }

    /// Records that the receiver `key` has registered for a stage, and returns the one it replaces.
    pub fn attach(&mut self, state: &State, key: PeerKey, stage_id: u64) -> Option<PeerKey> {
        let (holder, version) = (state.network.get_owner(key), state.index[key].version);
        let index = self.touch_stage(state.now, (holder, version, stage_id));
        self.stages[index].peer.replace(key)
    }

    /// Records the cells of a stage that an earlier leader has started.
    pub fn adopt_cells(&mut self, state: &State, key: PeerKey, cells: &RangeSet) {
        let is_unknown = |stage: &Stage| stage.peer == Some(key) && stage.cells.is_empty();
        if let Some(index) = self.stages.iter().position(is_unknown) {
            self.set_cells(state, index, cells);
        }
    }

    /// Stops the stages whose cells nobody needs, or whose node has no upload to add. Returns their receivers.
    pub fn stop_unused(&mut self, state: &mut State) -> Vec<PeerKey> {
        for stage in &mut self.stages {
            let has_waiters = |&(id, cells): &(RegionId, CellMask)| {
                let region = state.index.find_region(stage.version, id);
                region.is_some_and(|Region { waiters, .. }| {
                    !waiters.workers.is_empty() && waiters.counts.select_positive() & cells != 0
                })
            };
            let request = stage.peer.and_then(|peer| state.index.get(peer));
            let is_contended = state.network.is_uplink_saturated(stage.holder)
                && request
                    .is_some_and(|request| serves_other_job(state, stage.holder, request.share));
            if !stage.is_route && (is_contended || state.gates.is_throttled(stage.holder)) {
                stage.last_used_at = f64::NEG_INFINITY;
            } else if let Some(peer) = stage.peer.filter(|&peer| state.peers.contains(peer))
                && (!state.assignments[peer].children.is_empty()
                    || stage.cells.iter().any(has_waiters))
            {
                stage.last_used_at = state.now;
            }
        }
        let deadline = state.now - UNUSED_TIMEOUT_S;
        let mut peers = self.stop(state, |stage| stage.last_used_at < deadline);
        peers.extend(
            self.replaced_peers
                .drain(..)
                .filter(|&peer| state.peers.contains(peer)),
        );
        peers
    }

    /// Stops the stages that satisfy `predicate`, and returns their receivers.
    pub fn stop(&mut self, state: &mut State, predicate: impl Fn(&Stage) -> bool) -> Vec<PeerKey> {
        let stopped = self.remove(predicate);
        for stage in &stopped {
            let command = StageCommand::Stop { stage_id: stage.id };
            state.send(stage.holder, Output::Holder(command));
        }
        stopped.iter().filter_map(|stage| stage.peer).collect()
    }

    /// Removes the stages of a node or worker that has left.
    pub fn remove_host(&mut self, key: PeerKey) -> Vec<Stage> {
        match self.hosts.remove(&key) {
            true => self.remove(|stage| stage.holder == key),
            false => Vec::new(),
        }
    }

    /// Removes the stages that satisfy `predicate` without stopping them.
    fn remove(&mut self, predicate: impl Fn(&Stage) -> bool) -> Vec<Stage> {
        let removed = Vec::from_iter(self.stages.extract_if(.., |stage| predicate(stage)));
        for stage in &removed {
            for &(region, cells) in &stage.cells {
                let counts = self.copies.entry((stage.version, region)).or_default();
                counts.subtract(cells);
                if counts.select_positive() == 0 {
                    self.copies.remove(&(stage.version, region));
                }
            }
        }
        removed
    }
}
