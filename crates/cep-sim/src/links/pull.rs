//! The modelled data-plane messages, their size on the wire, and their granularity.

use std::time::Duration;

use cep_layout::{Extent, GROUP_BYTES, LEAF_BYTES, RangeSet};
use cep_messages::dispatch::Rank;

use super::Workload;
use super::events::PeerIndex;

/// The sibling hashes of one run of a strided selection.
const PROOF_BYTES_PER_RUN: u64 = 160;
/// The frame, TLS record and proof of a response without gaps.
const RESPONSE_OVERHEAD_BYTES: u64 = 100;
/// The number of runs that are counted in a response. The rest is extrapolated.
const SAMPLED_RUN_COUNT: usize = 8;
/// Blocks grow so that the largest request has at most this many, which bounds the run time.
const MAX_BLOCKS_PER_REQUEST: u64 = 1024;
/// The longest transmission of a block for which the real worker's timeouts are designed.
const NOMINAL_BLOCK_TIME: Duration = Duration::from_millis(80);

/// A request for the bytes that a receiver still needs in some cells.
pub(super) struct Pull {
    pub id: u64,
    pub receiver: PeerIndex,
    pub source: PeerIndex,
    pub rank: Rank,
    pub priority: u8,
    pub cells: RangeSet,
    pub needed: Extent,
    /// Whether an earlier response has brought the leaves at the edges of `needed`.
    pub is_remainder: bool,
    pub is_first_on_connection: bool,
}

pub(super) struct Response {
    pub id: u64,
    pub receiver: PeerIndex,
    pub cells: RangeSet,
    pub outcome: Outcome,
    pub wire_bytes: u64,
}

pub(super) enum Outcome {
    /// The source has sent all that it will ever have, which is everything but `remainder`.
    Served {
        byte_count: u64,
        remainder: Extent,
    },
    Unready,
    Failed,
}

impl Pull {
    /// Returns the outcome at a source that holds `available`, and its size on the wire.
    pub fn serve(&self, available: &Extent) -> (Outcome, u64) {
        let bounds = self.needed.bounds();
        let remainder = match available.count_bytes(bounds.clone()) {
            0 => self.needed.clone(),
            byte_count if byte_count == bounds.end - bounds.start => Extent::EMPTY,
            _ => self
                .needed
                .subtract(available)
                .unwrap_or_else(|_| self.needed.clone()),
        };
        let byte_count = self.needed.byte_count() - remainder.byte_count();
        // Rounding a run out to leaves adds one leaf on average.
        let run_overhead = PROOF_BYTES_PER_RUN + if self.is_remainder { 0 } else { LEAF_BYTES };
        let overhead = if byte_count == 0 || self.needed.is_contiguous() {
            0
        } else {
            estimate_run_count(&self.needed) * run_overhead
        };
        (
            Outcome::Served {
                byte_count,
                remainder,
            },
            byte_count + overhead + RESPONSE_OVERHEAD_BYTES,
        )
    }
}

/// Returns the number of runs, not counting one that a cell boundary has cut.
fn estimate_run_count(extent: &Extent) -> u64 {
    let sample = extent.iter_runs(extent.bounds()).take(SAMPLED_RUN_COUNT);
    let (run_count, byte_count) = sample.fold((0, 0), |(runs, bytes), run| {
        (runs + 1, bytes + run.end - run.start)
    });
    run_count * extent.byte_count() / byte_count - 1
}

/// The smallest pull. It is that of the real worker unless the requests are too large for that.
#[derive(Clone, Copy)]
pub(super) struct Granularity {
    /// The factor by which blocks are larger than those of the real worker.
    size_factor: u64,
    /// The factor by which blocks are slower than [`NOMINAL_BLOCK_TIME`], at least 1.
    timeout_factor: f64,
}

impl Granularity {
    pub fn choose(workload: &Workload) -> Self {
        let largest = workload
            .workers
            .iter()
            .max_by_key(|worker| worker.extent.byte_count());
        let (request_bytes, rate) = largest.map_or((0, 1), |worker| {
            (
                worker.extent.byte_count(),
                worker.download_bytes_per_s.get(),
            )
        });
        let size_factor = (request_bytes / MAX_BLOCKS_PER_REQUEST / GROUP_BYTES).max(1);
        let block_s = (size_factor * GROUP_BYTES) as f64 / rate as f64;
        Self {
            size_factor,
            timeout_factor: (block_s / NOMINAL_BLOCK_TIME.as_secs_f64()).max(1.0),
        }
    }

    /// Converts a size of the real worker's window to the model's.
    pub fn scale_up(&self, byte_count: u64) -> u64 {
        byte_count * self.size_factor
    }

    /// Converts a size of the model's window to the real worker's.
    pub fn scale_down(&self, byte_count: u64) -> u64 {
        byte_count / self.size_factor
    }

    /// Returns a timeout of the real worker, lengthened in proportion to the blocks.
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout.mul_f64(self.timeout_factor)
    }
}
