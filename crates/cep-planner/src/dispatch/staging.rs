//! Starts and stops stages: caches on holders that relay cells which other holders store.
//!
//! A stage adds an idle holder's upload to a hot region, or carries cells to a worker that cannot
//! reach their holders.

use cep_layout::{RangeSet, Selection, SelectionItem, VersionId};
use cep_messages::dispatch::{MAX_STAGED_BYTES, StageCommand};

use crate::cells::{self, CellMask, RegionId};
use crate::index::{EntryRef, Region};
use crate::peer::{PeerKey, Stage};
use crate::planner::{Output, Planner};

/// The base-2 logarithm of the number of waiting requests from which a cell is worth staging.
const MIN_WAITING_EXPONENT: usize = 4;
/// The demand of a region's waiters over their own upload capacity from which they need help.
const MIN_DEMAND_SHARE: f64 = 0.85;
/// The share of a holder's capacity that first copies must leave free.
const MIN_SPARE_SHARE: f64 = 0.4;
/// The number of times that a holder must be able to send its stage in the remaining time.
const MIN_SEND_COUNT: f64 = 6.0;
/// The remaining time, in rounds, below which a new stage would be too late.
const MIN_TIME_LEFT_ROUNDS: f64 = 8.0;
const MIN_COPY_COUNT: u32 = 2;
const MAX_STAGE_COUNT: usize = 4;
const REGION_SAMPLE_COUNT: usize = 8192;
const MAX_HOT_REGION_COUNT: usize = 256;
const WAITER_SAMPLE_COUNT: usize = 8;
/// The time without demand, or without a registration, after which a stage is stopped.
const UNUSED_TIMEOUT_S: f64 = 3.0;
/// The number of failures at a holder after which its cells are routed through another.
const ROUTING_FAILURE_COUNT: u32 = 2;
const MAX_ROUTED_REGION_COUNT: usize = 1024;

type Masks = Vec<(RegionId, CellMask)>;

/// Removes and returns the first `cell_count` cells of `masks`.
fn take_slice(masks: &mut Masks, mut cell_count: u64) -> Masks {
    let mut slice = Masks::new();
    while let Some((region, cells)) = masks.last_mut().filter(|_| cell_count > 0) {
        let taken = cells::take_cells(*cells, 0, cell_count.min(u32::MAX.into()) as u32);
        slice.push((*region, taken));
        cell_count -= u64::from(taken.count_ones());
        *cells &= !taken;
        if *cells == 0 {
            masks.pop();
        }
    }
    slice
}

fn count_mask_cells(masks: &[(RegionId, CellMask)]) -> u64 {
    let counts = masks.iter().map(|(_, cells)| cells.count_ones());
    counts.map(u64::from).sum()
}

impl Planner {
    /// Splits the hot cells of a version that have too few staged copies among the idle holders.
    pub(crate) fn stage_hot_cells(&mut self, id: VersionId) {
        if self.pace.time_left_s < MIN_TIME_LEFT_ROUNDS * self.pace.round_s {
            return;
        }
        let spare_holders: Vec<_> = self
            .holders
            .keys()
            .filter_map(|holder| Some((holder, self.get_spare_bytes(holder)?)))
            .collect();
        if spare_holders.is_empty() {
            return;
        }
        let (hot_cells, copy_count) = self.find_hot_cells(id);
        let Some(&(hot_region, hot_mask)) = hot_cells.first() else {
            return;
        };
        let version = &self.versions[&id];
        let stores_hot_cells = |holder: &PeerKey| {
            let share = version.shares.get(holder);
            share.is_some_and(|share| share.intact.get_mask(hot_region) & hot_mask != 0)
        };
        let holders: Vec<_> = spare_holders
            .into_iter()
            .filter(|(holder, _)| !stores_hot_cells(holder))
            .collect();
        let cell_bytes = (1u64 << version.manifest.cell_shift()) as f64;
        let hot_count = count_mask_cells(&hot_cells) as f64;
        let total_spare_bytes: f64 = holders.iter().map(|&(_, bytes)| bytes).sum();
        let mut pending = hot_cells.repeat(copy_count as usize);
        let mut fair_count = 0.0;
        for (holder, spare_bytes) in holders {
            // Rounding the running sum gives the last holders their share too.
            let previous_count = f64::round(fair_count);
            fair_count += hot_count * f64::from(copy_count) * spare_bytes / total_spare_bytes;
            let cell_count = (fair_count.round() - previous_count)
                .min(hot_count)
                .min(spare_bytes / MIN_SEND_COUNT / cell_bytes) as u64;
            let free_count = self.count_free_stage_cells(holder, id);
            self.start_stage(
                holder,
                id,
                take_slice(&mut pending, cell_count.min(free_count)),
            );
        }
    }

    /// Returns the bytes that `holder` can send in the remaining time beyond its first copies, if
    /// it should get another stage.
    fn get_spare_bytes(&self, holder: PeerKey) -> Option<f64> {
        let capacity = self.get_upload_rate(holder) * self.pace.time_left_s;
        let spare_bytes = capacity - self.get_first_copy_bytes(holder) as f64;
        let is_idle = self.get_admitted_rounds(holder, self.settings.holder_rounds / 2.0);
        (is_idle.is_some() && spare_bytes >= MIN_SPARE_SHARE * capacity).then_some(spare_bytes)
    }

    fn count_free_stage_cells(&self, holder: PeerKey, version: VersionId) -> u64 {
        let stages = &self.holders[holder].stages;
        let staged_bytes = stages.iter().map(|stage| stage.byte_count).sum();
        if stages.len() < MAX_STAGE_COUNT {
            MAX_STAGED_BYTES.saturating_sub(staged_bytes)
                >> self.versions[&version].manifest.cell_shift()
        } else {
            0
        }
    }

    /// Returns the hot cells with at most half of the staged copies that they should have, and the
    /// number of copies to add.
    fn find_hot_cells(&self, id: VersionId) -> (Masks, u32) {
        let version = &self.versions[&id];
        let region_count = version.regions.len();
        let start = if region_count > REGION_SAMPLE_COUNT {
            self.draw_index(region_count)
        } else {
            0
        };
        let mut copy_count = MIN_COPY_COUNT;
        let hot_cells = (0..region_count.min(REGION_SAMPLE_COUNT))
            .filter_map(|offset| {
                let id = ((start + offset) % region_count) as RegionId;
                let region = version.find_region(id)?;
                let cells = region.waiting.select_at_least(MIN_WAITING_EXPONENT)
                    & version.get_stored_cells(id);
                (cells != 0).then_some((id, region, cells))
            })
            .take(MAX_HOT_REGION_COUNT)
            .filter_map(|(id, region, cells)| {
                let waiting_count = region.waiting.select_largest(cells).1;
                let target = MIN_COPY_COUNT
                    .max((f64::from(waiting_count) / self.settings.stage_fan_out.max(1.0)) as u32);
                let cells = cells
                    & !region
                        .staged_copies
                        .select_at_least(target.ilog2() as usize - 1);
                (cells != 0 && self.needs_upload(region)).then(|| {
                    copy_count = copy_count.max(target);
                    (id, cells)
                })
            })
            .collect();
        (hot_cells, copy_count)
    }

    /// Returns whether the waiters of `region` cannot supply each other in the remaining time.
    fn needs_upload(&self, region: &Region) -> bool {
        let (mut demand_bytes, mut supply_bytes) = (0.0, 0.0);
        for waiter in self.sample(&region.waiters, WAITER_SAMPLE_COUNT) {
            let request = &self.requests[waiter.entry.request];
            demand_bytes += request.get_missing_bytes() * f64::from(request.get_shape().density);
            if request.is_relay {
                supply_bytes += self.get_upload_rate(waiter.entry.request) * self.pace.time_left_s;
            }
        }
        demand_bytes > MIN_DEMAND_SHARE * supply_bytes
    }

    /// Stages the needed cells of a live holder that the worker of `target` keeps failing to reach.
    pub(super) fn route_through_stage(&mut self, target: EntryRef) {
        let (request, entry) = (&self.requests[target.request], self.get_entry(target));
        let (id, version) = (request.version, &self.versions[&request.version]);
        let is_unreachable = |holder: &PeerKey| {
            request
                .failures
                .get(holder)
                .is_some_and(|backoff| backoff.count >= ROUTING_FAILURE_COUNT)
        };
        let Some((_, share)) = version
            .iter_shares(entry.region, entry.get_needed())
            .find(|(holder, _)| is_unreachable(holder))
        else {
            return;
        };
        let reachable: Vec<_> = self
            .holders
            .keys()
            .filter(|holder| !is_unreachable(holder))
            .collect();
        let is_failing = |stage: &Stage| stage.peer.is_some_and(|peer| is_unreachable(&peer));
        let staged: Vec<_> = reachable
            .iter()
            .flat_map(|&holder| &self.holders[holder].stages)
            .filter(|stage| stage.version == id && !is_failing(stage))
            .flat_map(|stage| stage.cells.iter().copied())
            .collect();
        let staged = cells::collect_cells(staged.into_iter());
        let mut masks: Masks = request
            .open_entries
            .iter()
            .map(|&index| &request.entries[index as usize])
            .map(|entry| {
                (
                    entry.region,
                    entry.get_needed() & share.intact.get_mask(entry.region),
                )
            })
            .map(|(region, cells)| (region, cells & !cells::get_mask(&staged, region)))
            .filter(|&(_, cells)| cells != 0)
            .take(MAX_ROUTED_REGION_COUNT)
            .collect();
        let candidates = self.sample(&reachable, reachable.len().max(1)).copied();
        let best = candidates.max_by_key(|&holder| self.count_free_stage_cells(holder, id));
        if let Some(holder) = best.filter(|_| !request.is_stage) {
            let cell_count = self.count_free_stage_cells(holder, id).div_ceil(2);
            self.start_stage(holder, id, take_slice(&mut masks, cell_count));
        }
    }

    fn start_stage(&mut self, holder: PeerKey, id: VersionId, masks: Masks) {
        let cells = cells::collect_cells(masks.into_iter());
        let version = &self.versions[&id];
        let runs = version
            .iter_masks(&cells)
            .flat_map(|(region, cells)| version.iter_runs(region, cells));
        let items = runs.map(|run| {
            let extent = version.manifest.get_segment_extent(run.segment);
            SelectionItem::new(run.file, Some(extent.clip(run.offsets)))
        });
        // The selection is invalid if the cells have no bytes or too many unrelated strides.
        let Ok(selection) = Selection::new(items) else {
            return;
        };
        let stage_id =
            self.term << u32::BITS | self.allocate_sequence_number() & u64::from(u32::MAX);
        self.holders[holder]
            .stages
            .push(Stage::new(stage_id, id, self.now));
        self.set_stage_cells(holder, self.holders[holder].stages.len() - 1, &cells);
        let command = StageCommand::Start {
            stage_id,
            version: id,
            selection,
        };
        self.outputs
            .push_back((self.peers[holder].id, Output::Holder(command)));
    }

    fn set_stage_cells(&mut self, holder: PeerKey, index: usize, cells: &RangeSet) {
        let stage = &mut self.holders[holder].stages[index];
        let version = &mut self.versions[&stage.version];
        stage.cells = version.iter_masks(cells).collect();
        stage.byte_count = count_mask_cells(&stage.cells) << version.manifest.cell_shift();
        for &(region, cells) in &stage.cells {
            version.get_region_mut(region).staged_copies.add(cells);
        }
    }

    /// Records that the receiver `key` has registered for a stage.
    pub(crate) fn attach_stage(&mut self, holder: PeerKey, stage_id: u64, key: PeerKey) {
        let (version, stages) = (self.requests[key].version, &mut self.holders[holder].stages);
        let is_same = |stage: &Stage| stage.id == stage_id && stage.version == version;
        let index = stages.iter().position(is_same).unwrap_or_else(|| {
            stages.push(Stage::new(stage_id, version, self.now));
            stages.len() - 1
        });
        stages[index].last_used_at = self.now;
        if let Some(previous) = stages[index].peer.replace(key) {
            self.remove_key(previous);
        }
    }

    /// Records the cells of a stage that an earlier leader has started.
    pub(crate) fn adopt_stage_cells(&mut self, key: PeerKey, cells: &RangeSet) {
        let holder = self.uplinks[key].owner;
        let is_unknown = |stage: &Stage| stage.peer == Some(key) && stage.cells.is_empty();
        if let Some(index) = self.holders[holder].stages.iter().position(is_unknown) {
            self.set_stage_cells(holder, index, cells);
        }
    }

    /// Stops the stages whose cells nobody needs, and returns whether any stage remains.
    pub(crate) fn stop_unused_stages(&mut self) -> bool {
        let mut has_stages = false;
        for stage in self
            .holders
            .values_mut()
            .flat_map(|holder| &mut holder.stages)
        {
            let version = &self.versions[&stage.version];
            let has_waiters = |&(region, cells): &(RegionId, CellMask)| {
                let region = version.get_region(region);
                !region.waiters.is_empty() && region.waiting.select_positive() & cells != 0
            };
            let peer = stage.peer.and_then(|peer| self.peers.get(peer));
            if peer.is_some_and(|peer| {
                !peer.receivers.is_empty() || stage.cells.iter().any(has_waiters)
            }) {
                stage.last_used_at = self.now;
            }
            has_stages = true;
        }
        let deadline = self.now - UNUSED_TIMEOUT_S;
        self.stop_stages(|stage| stage.last_used_at < deadline);
        has_stages
    }

    pub(crate) fn stop_stages(&mut self, mut predicate: impl FnMut(&Stage) -> bool) {
        let mut stopped = Vec::new();
        for (key, holder) in &mut self.holders {
            let stages = holder.stages.extract_if(.., |stage| predicate(stage));
            stopped.extend(stages.map(|stage| (key, stage)));
        }
        for (holder, stage) in stopped {
            let command = StageCommand::Stop { stage_id: stage.id };
            self.outputs
                .push_back((self.peers[holder].id, Output::Holder(command)));
            self.discard_stage(stage);
        }
    }

    /// Removes the stages of a holder that is being removed.
    pub(crate) fn discard_stages(&mut self, holder: PeerKey) {
        for stage in std::mem::take(&mut self.holders[holder].stages) {
            self.discard_stage(stage);
        }
    }

    fn discard_stage(&mut self, stage: Stage) {
        let version = &mut self.versions[&stage.version];
        for (region, cells) in stage.cells {
            version.get_region_mut(region).staged_copies.subtract(cells);
        }
        if let Some(peer) = stage.peer {
            self.remove_key(peer);
        }
    }
}
