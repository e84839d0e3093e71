//! Chooses the first copy that a holder with free capacity sends next, and its receiver.

use cep_layout::VersionId;
use smallvec::SmallVec;

use super::{MAX_ASSIGNMENT_COUNT, Pick, PickKind};
use crate::cells::{CellMask, RegionId};
use crate::index::{EntryRef, Waiter};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The number of active versions that one search visits at most.
const VERSION_SAMPLE_COUNT: usize = 4;
/// The number of a holder's regions, and of their waiters, that one search visits at most.
const REGION_SAMPLE_COUNT: usize = 256;
const MAX_VISITED_WAITER_COUNT: usize = 48;
/// The number of one region's waiters that are compared.
const WAITER_SAMPLE_COUNT: usize = 12;
/// The number of good regions that are remembered for the next searches.
const KEPT_REGION_COUNT: usize = 16;
/// The share of its limit up to which a receiver takes first copies, which delay its other work.
const MAX_ASSIGNED_SHARE: f64 = 1.6;
/// The difference in coverage from which one request is the better first receiver of a cell.
const COVERAGE_MARGIN: f32 = 0.002;
/// That difference if only one of the two requests has free capacity.
const BUSY_COVERAGE_MARGIN: f32 = 0.2;
/// The factor on the value of a first copy whose receiver is connected to the holder.
const CONNECTED_FACTOR: f64 = 1.02;

/// The pause after each consecutive search without a result, and the longest one.
const RETRY_ROUNDS: f64 = 0.1;
const MAX_RETRY_ROUNDS: f64 = 1.0;

/// A request that needs some cells of a holder which no relay offers.
#[derive(Clone, Copy)]
struct Recipient {
    entry: EntryRef,
    cells: CellMask,
    weight: f64,
    has_capacity: bool,
}

/// The best first copy in one region.
#[derive(Clone, Copy)]
struct Candidate {
    receiver: EntryRef,
    cells: CellMask,
    value: f64,
}

#[derive(Default)]
struct SearchResult {
    best: Option<Candidate>,
    /// An underfilled receiver of an extra copy, in case that there is no first copy to send.
    underfilled: Option<PeerKey>,
    visited_waiter_count: usize,
}

impl SearchResult {
    fn get_best_value(&self) -> f64 {
        self.best.map_or(f64::MIN, |best| best.value)
    }
}

impl Planner {
    /// Gives a holder one assignment and queues it again, if it has free capacity and demand.
    /// Returns the receiver.
    pub(super) fn serve_holder(&mut self, holder: PeerKey) -> Option<PeerKey> {
        let round_bytes = self.get_upload_rate(holder) * self.pace.round_s;
        if self.holders[holder].direct_bytes as f64 >= self.settings.holder_rounds * round_bytes
            || self.uplinks[holder].is_suspended(self.now)
            || self.now < self.holders[holder].retry_at
        {
            return None;
        }
        let versions = self
            .sample(&self.active_versions, VERSION_SAMPLE_COUNT)
            .copied();
        let mut underfilled = None;
        for version in versions.collect::<SmallVec<[VersionId; VERSION_SAMPLE_COUNT]>>() {
            let result = self.search_first_copies(holder, version);
            if let Some(candidate) = result.best {
                self.holders[holder].miss_count = 0;
                let pick = Pick {
                    source: holder,
                    entry: candidate.receiver.index,
                    cells: candidate.cells,
                    kind: PickKind::FirstCopy,
                    cost: 0.0,
                };
                self.assign_pick(candidate.receiver.request, pick);
                return Some(candidate.receiver.request);
            }
            underfilled = underfilled.or(result.underfilled);
        }
        let state = &mut self.holders[holder];
        let pause_rounds = MAX_RETRY_ROUNDS.min(RETRY_ROUNDS * f64::from(state.miss_count));
        state.retry_at = self.now + pause_rounds * self.pace.round_s;
        state.miss_count = state.miss_count.saturating_add(1);
        if let Some(key) = underfilled
            && self.get_upload_rounds(holder) < self.settings.holder_rounds
        {
            self.queue_receiver(key);
        }
        None
    }

    /// Evaluates the next regions of the holder's share, and then those remembered regions whose
    /// last value exceeds the best one found.
    fn search_first_copies(&mut self, holder: PeerKey, id: VersionId) -> SearchResult {
        let mut result = SearchResult::default();
        let Some(share) = self.versions[&id].shares.get_mut(&holder) else {
            return result;
        };
        let (mut remembered, mut cursor) = (std::mem::take(&mut share.best_regions), share.cursor);
        let version = &self.versions[&id];
        let intact = &version.shares[&holder].intact;
        let mut evaluated = Vec::new();
        let mut evaluate = |index: usize, result: &mut SearchResult| {
            let (region, cells) = intact.get(index);
            if let Some(candidate) = self.evaluate_region(holder, version, region, cells, result) {
                evaluated.push((index, candidate.value));
                if candidate.value > result.get_best_value() {
                    result.best = Some(candidate);
                }
            }
        };
        for _ in 0..REGION_SAMPLE_COUNT.min(intact.len()) {
            cursor = (cursor + 1) % intact.len();
            remembered.retain(|&(index, _)| index != cursor);
            evaluate(cursor, &mut result);
            if result.visited_waiter_count >= self.pace.scale_search(MAX_VISITED_WAITER_COUNT) {
                break;
            }
        }
        while let Some((index, _)) =
            remembered.pop_if(|(_, value)| *value > result.get_best_value())
        {
            evaluate(index, &mut result);
        }
        remembered.extend(evaluated);
        remembered.sort_by(|left, right| left.1.total_cmp(&right.1));
        remembered.drain(..remembered.len().saturating_sub(KEPT_REGION_COUNT));
        if let Some(share) = self.versions[&id].shares.get_mut(&holder) {
            (share.best_regions, share.cursor) = (remembered, cursor);
        }
        result
    }

    fn evaluate_region(
        &self,
        holder: PeerKey,
        version: &Version,
        id: RegionId,
        stored: CellMask,
        result: &mut SearchResult,
    ) -> Option<Candidate> {
        let region = version.find_region(id)?;
        let demanded = stored & region.waiting.select_positive();
        if demanded == 0 {
            return None;
        }
        if result.underfilled.is_none() {
            let spare = demanded & !self.select_hot_cells(holder, region);
            let is_waiting = |waiter: &&Waiter| {
                waiter.needed & spare != 0
                    && self.waiting_receivers.contains_key(waiter.entry.request)
            };
            let waiter = self.sample(&region.waiters, 2).find(is_waiting);
            result.underfilled = waiter.map(|waiter| waiter.entry.request);
        }
        let open = demanded & !region.dense_copies.select_positive();
        if open == 0 {
            return None;
        }
        let sample = self.sample(&region.waiters, WAITER_SAMPLE_COUNT).copied();
        let sample_count = region.waiters.len().clamp(1, WAITER_SAMPLE_COUNT);
        result.visited_waiter_count += sample_count;
        let waiters: SmallVec<[Recipient; WAITER_SAMPLE_COUNT]> = self
            .sample(&region.stage_waiters, WAITER_SAMPLE_COUNT)
            .copied()
            .chain(sample)
            .filter(|waiter| waiter.needed & open != 0)
            .filter_map(|waiter| self.create_recipient(holder, version, waiter.entry, open))
            .collect();

        let receiver = self.select_first_receiver(id, &waiters)?;
        let allowed = receiver.cells
            & !self.select_reserved_cells(holder, &self.requests[receiver.entry.request], region);
        let planned = version.select_planned(holder, id, allowed);
        let (cells, mut factor) = match planned {
            0 if allowed == 0 || self.is_bottleneck(holder) => return None,
            0 => (allowed, self.settings.unplanned_factor),
            _ => (planned, 1.0),
        };
        if self.requests[receiver.entry.request]
            .connections
            .contains(&holder)
        {
            factor *= CONNECTED_FACTOR;
        }
        let most_demanded = region.waiting.select_largest(cells).0;
        let value = self.sum_benefits(id, &receiver, most_demanded, &waiters)
            * (region.waiters.len().max(1) as f64 / sample_count as f64);
        Some(Candidate {
            receiver: receiver.entry,
            cells,
            value: value * factor,
        })
    }

    fn create_recipient(
        &self,
        holder: PeerKey,
        version: &Version,
        waiter: EntryRef,
        open: CellMask,
    ) -> Option<Recipient> {
        let (request, entry) = (&self.requests[waiter.request], self.get_entry(waiter));
        let needed = entry.get_needed() & open;
        let allowed = needed & !request.get_excluded_cells(holder, entry.region, self.now);
        let cells = allowed & !self.select_copied(request, entry, version.get_region(entry.region));
        (cells != 0).then(|| Recipient {
            entry: waiter,
            cells,
            weight: self.get_weight(request),
            has_capacity: self.get_download_rounds(request, request.direct_bytes)
                < self.settings.receiver_rounds
                && request.assignments.len() < MAX_ASSIGNMENT_COUNT
                && self.get_assigned_share(request) < MAX_ASSIGNED_SHARE,
        })
    }

    /// Returns how much the job gains from a byte that `request` receives now rather than later.
    fn get_weight(&self, request: &Request) -> f64 {
        let settings = &self.settings;
        let lowest_urgency = 2.0 * settings.critical_urgency - 1.0;
        let criticality = (self.get_urgency(request) - lowest_urgency) / (1.0 - lowest_urgency);
        let need = if self.is_underfilled(request) {
            1.0
        } else {
            0.5
        };
        1.0 + settings.shortest_weight * self.get_shortness(request)
            + settings.critical_weight * need * criticality.clamp(0.0, 1.5).powi(2)
    }

    /// Returns the waiter that can relay the most to the others, unless it has no free capacity.
    fn select_first_receiver(&self, region: RegionId, waiters: &[Recipient]) -> Option<Recipient> {
        let best = waiters.iter().copied().reduce(|best, other| {
            let common = best.cells & other.cells;
            let advantage = match common {
                0 => 0.0,
                _ => {
                    self.get_relayed_share(region, &other, &best)
                        - self.get_relayed_share(region, &best, &other)
                }
            };
            let margin = if other.has_capacity == best.has_capacity {
                COVERAGE_MARGIN
            } else {
                BUSY_COVERAGE_MARGIN
            };
            let is_better = if advantage.abs() > margin {
                advantage > 0.0
            } else {
                self.get_fitness(&other) > self.get_fitness(&best)
            };
            if is_better { other } else { best }
        })?;
        best.has_capacity.then_some(best)
    }

    /// Returns the share of the bytes of `receiver` in their common cells that `relay` can serve.
    fn get_relayed_share(&self, region: RegionId, relay: &Recipient, receiver: &Recipient) -> f32 {
        let [relay_key, receiver_key] = [relay, receiver].map(|waiter| waiter.entry.request);
        if !self.requests[relay_key].is_relay {
            return 0.0;
        }
        let common = self.get_entry(relay.entry).missing & self.get_entry(receiver.entry).missing;
        self.get_coverage(&self.requests[receiver_key], relay_key, region, common)
    }

    /// Ranks waiters of equal coverage: by capacity, then by need and by speed as a relay.
    fn get_fitness(&self, waiter: &Recipient) -> (bool, bool, f64) {
        let key = waiter.entry.request;
        let request = &self.requests[key];
        let speed = (self.get_upload_rate(key) / self.typical.worker_bytes_per_s).min(2.0);
        let load_rounds =
            self.get_upload_rounds(key) + self.get_download_rounds(request, request.direct_bytes);
        let score = waiter.weight + 2.0 * speed - 0.5 * load_rounds;
        (waiter.has_capacity, request.is_stage, score)
    }

    /// Returns the weighted bytes that the waiters can get per byte of `cells` sent to `receiver`.
    fn sum_benefits(
        &self,
        region: RegionId,
        receiver: &Recipient,
        cells: CellMask,
        waiters: &[Recipient],
    ) -> f64 {
        let get_density =
            |waiter: &Recipient| self.requests[waiter.entry.request].get_shape().density;
        let get_benefit = |waiter: &Recipient| {
            let cell_share = (waiter.cells & cells).count_ones() as f32 / cells.count_ones() as f32;
            if waiter.entry == receiver.entry || cell_share == 0.0 {
                return waiter.weight * f64::from(cell_share);
            }
            let byte_share = self.get_relayed_share(region, receiver, waiter) * get_density(waiter)
                / get_density(receiver).max(f32::MIN_POSITIVE);
            waiter.weight * f64::from(cell_share * byte_share.min(1.0))
        };
        waiters.iter().map(get_benefit).sum()
    }
}
