//! Estimates how much of one request's bytes in a cell another request can relay.
//!
//! A wrong estimate costs time only: the receiver takes what is left from a holder.

use cep_layout::{Extent, Selection};

use super::{Entry, Region};
use crate::cells::{self, CellMask, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::version::Version;

/// The coverage from which a relay is better than a holder.
pub const MIN_COVERAGE: f32 = 0.5;

const SAMPLE_COUNT: u32 = 6;
const SAMPLE_RUN_COUNT: usize = 2;
/// The number of common cells from which an estimate applies to all cells of two requests. A
/// shorter overlap is typically the common edge of two different ranges.
const MIN_CACHED_CELL_COUNT: u32 = 3;
const MAX_CACHED_COVERAGE_COUNT: usize = 896;

impl Planner {
    /// Returns the estimated share of the bytes of `receiver` in `cells` that `relay` selects.
    pub(crate) fn get_coverage(
        &self,
        receiver: &Request,
        relay: PeerKey,
        region: RegionId,
        cells: CellMask,
    ) -> f32 {
        let relay_request = &self.requests[relay];
        let relay_shape = relay_request.get_shape();
        if relay_shape.is_dense() {
            return 1.0;
        }
        let mut coverages = receiver.coverages.borrow_mut();
        if let Some(&coverage) = coverages.get(&relay) {
            return coverage;
        }
        let version = &self.versions[&receiver.version];
        let selections = [&*receiver.selection, &*relay_request.selection];
        let coverage = sample_coverage(version, selections, region, cells);
        if cells.count_ones() >= MIN_CACHED_CELL_COUNT {
            if coverages.len() == MAX_CACHED_COVERAGE_COUNT {
                coverages.clear();
            }
            coverages.insert(relay, coverage);
        }
        coverage
    }

    /// Returns those `cells` of `entry` that no relay offers with sufficient coverage.
    pub(crate) fn select_uncopied(
        &self,
        receiver: &Request,
        entry: &Entry,
        region: &Region,
        cells: CellMask,
    ) -> CellMask {
        let mut uncopied = cells & !region.dense_copies.select_positive();
        for &origin in &region.origins {
            if uncopied == 0 {
                break;
            }
            let common = self.get_entry(origin).get_offered() & entry.missing;
            if common & uncopied != 0
                && self.get_coverage(receiver, origin.request, entry.region, common) >= MIN_COVERAGE
            {
                uncopied &= !common;
            }
        }
        uncopied
    }
}

/// Compares a few runs of the receiver's selection, spread over `cells`, with the relay's.
fn sample_coverage(
    version: &Version,
    [receiver, relay]: [&Selection; 2],
    region: RegionId,
    cells: CellMask,
) -> f32 {
    let (mut sampled_bytes, mut covered_bytes) = (0, 0);
    for sample in 0..SAMPLE_COUNT {
        let skipped = cells::take_cells(cells, 0, sample * cells.count_ones() / SAMPLE_COUNT);
        let cell = (version.manifest).get_cell(cells::get_first_cell(region, cells & !skipped));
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

/// Returns the offset of the byte of `extent` in `window` at which `sample` starts.
fn find_sample_offset(extent: &Extent, window: &std::ops::Range<u64>, sample: u32) -> u64 {
    let skipped_bytes = extent.count_bytes(window.clone()) / u64::from(SAMPLE_COUNT);
    let rank = extent.count_bytes_before(window.start) + skipped_bytes * u64::from(sample);
    let offset = extent.find_byte_by_rank(rank).unwrap_or(window.end);
    offset.min(window.end)
}
