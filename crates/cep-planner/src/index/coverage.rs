//! Estimates how much of one request's bytes in a cell another request can relay.
//!
//! A wrong estimate costs time only: the receiver takes what is left from a holder.

use std::collections::VecDeque;
use std::sync::Arc;

use cep_layout::{Cell, Extent, Selection};
use rustc_hash::FxHashMap;

use super::{Entry, EntryRef, Region};
use crate::cells::{self, CellMask, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The coverage from which a relay is better than a holder.
pub const MIN_COVERAGE: f32 = 0.5;

const SAMPLE_COUNT: u32 = 6;
const SAMPLE_RUN_COUNT: usize = 2;
const MAX_MEASURED_RUN_COUNT: usize = 4;
/// The number of common cells from which an estimate applies to all cells of two requests. A
/// shorter overlap is typically the common edge of two different ranges.
const MIN_CACHED_CELL_COUNT: u32 = 3;
const MAX_CACHED_COVERAGE_COUNT: usize = 896;

/// A request's credit of estimates: at the start, at most, and what it gains from each cached
/// estimate of a sufficient coverage and from each assignment.
const FIRST_CREDIT: u32 = 64;
const MAX_CREDIT: u32 = 512;
const MATCH_CREDIT: u32 = 32;
const ASSIGNMENT_CREDIT: u32 = 2;

const MAX_ORIGIN_COUNT: usize = 48;

/// The estimated share of one request's bytes in a cell that each other request selects.
#[derive(Debug)]
pub struct Coverages {
    estimates: FxHashMap<PeerKey, f32>,
    /// The number of further estimates. Without credit, only selections of equal size are compared,
    /// so irregular requests that share no bytes do not compare themselves with thousands of others.
    credit: u32,
    /// Whether `estimates` has ever had a sufficient coverage, and is therefore worth a lookup.
    has_match: bool,
}

impl Default for Coverages {
    fn default() -> Self {
        Self {
            estimates: FxHashMap::default(),
            credit: FIRST_CREDIT,
            has_match: false,
        }
    }
}

impl Coverages {
    pub fn record_assignment(&mut self) {
        self.add_credit(ASSIGNMENT_CREDIT);
    }

    fn add_credit(&mut self, credit: u32) {
        self.credit = MAX_CREDIT.min(self.credit + credit);
    }

    fn record_estimate(&mut self, relay: PeerKey, cells: CellMask, coverage: f32) {
        self.credit = self.credit.saturating_sub(1);
        if cells.count_ones() >= MIN_CACHED_CELL_COUNT {
            if coverage >= MIN_COVERAGE {
                self.add_credit(MATCH_CREDIT);
                self.has_match = true;
            }
            if self.estimates.len() == MAX_CACHED_COVERAGE_COUNT {
                self.estimates.clear();
            }
            self.estimates.insert(relay, coverage);
        }
    }
}

/// The latest first copies of a region that went to sparse relays. They tell which bytes of a cell
/// without a dense copy have left the holders.
#[derive(Debug, Default)]
pub struct Origins {
    latest: VecDeque<Origin>,
    total_count: u32,
}

/// It outlives its relay, whose children have the same bytes.
#[derive(Debug)]
struct Origin {
    relay: PeerKey,
    selection: Arc<Selection>,
    selected_bytes: u64,
    cells: CellMask,
}

impl Planner {
    /// Records that `target` takes `cells` from a holder, or may have.
    pub(crate) fn record_origin(&mut self, target: EntryRef, cells: CellMask) {
        let request = &self.requests[target.request];
        if cells == 0 || !request.is_relay || request.get_shape().is_dense() {
            return;
        }
        let region = request.entries[target.index as usize].region;
        let origins = &mut self.versions[&request.version]
            .get_region_mut(region)
            .origins;
        if origins.latest.len() == MAX_ORIGIN_COUNT {
            origins.latest.pop_front();
        }
        origins.total_count = origins.total_count.wrapping_add(1);
        origins.latest.push_back(Origin {
            relay: target.request,
            selection: request.selection.clone(),
            selected_bytes: request.get_shape().selected_bytes,
            cells,
        });
    }

    /// Returns the estimated share of the bytes of `receiver` in `cells` that `relay` selects.
    pub(crate) fn get_coverage(
        &self,
        receiver: &Request,
        relay: PeerKey,
        region: RegionId,
        cells: CellMask,
    ) -> f32 {
        let request = &self.requests[relay];
        if request.get_shape().is_dense() {
            1.0
        } else {
            let relay = (
                relay,
                &*request.selection,
                request.get_shape().selected_bytes,
            );
            self.get_sparse_coverage(receiver, relay, region, cells)
        }
    }

    fn get_sparse_coverage(
        &self,
        receiver: &Request,
        (relay, selection, selected_bytes): (PeerKey, &Selection, u64),
        region: RegionId,
        cells: CellMask,
    ) -> f32 {
        let mut coverages = receiver.coverages.borrow_mut();
        let may_estimate =
            coverages.credit > 0 || selected_bytes == receiver.get_shape().selected_bytes;
        if (may_estimate || coverages.has_match)
            && let Some(&coverage) = coverages.estimates.get(&relay)
        {
            return coverage;
        }
        if !may_estimate {
            return 0.0;
        }
        let version = &self.versions[&receiver.version];
        let coverage = sample_coverage(version, [&receiver.selection, selection], region, cells);
        coverages.record_estimate(relay, cells, coverage);
        coverage
    }

    /// Returns the missing cells of `entry` that some relay offers with sufficient coverage.
    pub(crate) fn select_copied(
        &self,
        receiver: &Request,
        entry: &Entry,
        region: &Region,
    ) -> CellMask {
        let (offered, dense) = (
            region.copies.select_positive(),
            region.dense_copies.select_positive(),
        );
        if entry.get_needed() & offered & !dense & !entry.copied.get() != 0 {
            self.check_origins(receiver, entry, &region.origins);
        }
        (entry.copied.get() & offered | dense) & entry.missing
    }

    /// Adds to the copied cells of `entry` those of the new `origins` with sufficient coverage.
    fn check_origins(&self, receiver: &Request, entry: &Entry, origins: &Origins) {
        let mut copied = entry.copied.get();
        let checked_count = entry.checked_origin_count.replace(origins.total_count);
        let new_count = origins.total_count.wrapping_sub(checked_count) as usize;
        for origin in origins.latest.iter().rev().take(new_count) {
            let common = origin.cells & entry.missing;
            let relay = (origin.relay, &*origin.selection, origin.selected_bytes);
            if common & !copied & !entry.assigned != 0
                && self.get_sparse_coverage(receiver, relay, entry.region, common) >= MIN_COVERAGE
            {
                copied |= common;
            }
        }
        entry.copied.set(copied);
    }
}

/// Compares a few runs of the receiver's selection, spread over `cells`, with the relay's.
fn sample_coverage(
    version: &Version,
    [receiver, relay]: [&Selection; 2],
    region: RegionId,
    cells: CellMask,
) -> f32 {
    if cells.is_power_of_two() {
        let cell = version.get_cell(cells::get_first_cell(region, cells));
        if let Some(coverage) = measure_few_runs(&cell, [receiver, relay]) {
            return coverage;
        }
    }
    let (mut sampled_bytes, mut covered_bytes) = (0, 0);
    for sample in 0..SAMPLE_COUNT {
        if sample == SAMPLE_COUNT / 2 && covered_bytes == 0 {
            return 0.0;
        }
        let skipped = cells::take_cells(cells, 0, sample * cells.count_ones() / SAMPLE_COUNT);
        let cell = version.get_cell(cells::get_first_cell(region, cells & !skipped));
        let Some(extent) = receiver.get_extent(cell.file) else {
            continue;
        };
        let relay_extent = relay.get_extent(cell.file);
        let start = find_sample_offset(extent, &cell.offsets, sample);
        let runs = extent.iter_runs(start..cell.offsets.end);
        for run in runs.take(SAMPLE_RUN_COUNT) {
            sampled_bytes += run.end - run.start;
            covered_bytes += relay_extent.map_or(0, |extent| extent.count_bytes(run));
        }
    }
    covered_bytes as f32 / sampled_bytes.max(1) as f32
}

/// Returns the exact coverage in `cell` if the receiver has only a few runs there.
fn measure_few_runs(cell: &Cell<'_>, [receiver, relay]: [&Selection; 2]) -> Option<f32> {
    let relay_extent = relay.get_extent(cell.file)?;
    let mut runs = receiver
        .get_extent(cell.file)?
        .iter_runs(cell.offsets.clone());
    let (mut selected_bytes, mut covered_bytes) = (0, 0);
    for run in runs.by_ref().take(MAX_MEASURED_RUN_COUNT) {
        selected_bytes += run.end - run.start;
        covered_bytes += relay_extent.count_bytes(run);
    }
    runs.next()
        .is_none()
        .then(|| covered_bytes as f32 / selected_bytes.max(1) as f32)
}

/// Returns the offset of the byte of `extent` in `window` at which `sample` starts.
fn find_sample_offset(extent: &Extent, window: &std::ops::Range<u64>, sample: u32) -> u64 {
    let skipped_bytes = extent.count_bytes(window.clone()) / u64::from(SAMPLE_COUNT);
    let rank = extent.count_bytes_before(window.start) + skipped_bytes * u64::from(sample);
    let offset = extent.find_byte_by_rank(rank).unwrap_or(window.end);
    offset.min(window.end)
}
