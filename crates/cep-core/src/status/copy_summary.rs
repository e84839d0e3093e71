//! The totals of the copies of a version.

use cep_messages::admin::{Availability, MapSlice};
use cep_messages::repair::MAX_COPY_COUNT;
use cep_messages::replication::FileRange;

use super::copies::CopyRuns;

/// The bytes of a layer or a child, by their number of copies.
#[derive(Clone, Copy)]
pub(super) struct CopyTotals {
    pub has_unannounced_holder: bool,
    pub availability: Availability,
    /// Each index has the bytes with at most that many copies.
    pub scarce_bytes: [u64; MAX_COPY_COUNT as usize],
}

/// The copies of one layer.
pub(super) struct CopySummary {
    pub totals: CopyTotals,
    /// Only the layers of a chain with children have them.
    pub runs: Option<CopyRuns>,
    /// The slices with used bytes, each after its index, without the waiting requests.
    pub map: Vec<(usize, MapSlice)>,
    pub lost_ranges: Vec<FileRange>,
    pub lost_file_count: u64,
}
