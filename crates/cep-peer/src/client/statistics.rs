//! Counters of the traffic that a client's reads have caused.

use std::sync::Arc;

use parking_lot::Mutex;

/// The totals of one client's reads into memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadStatistics {
    /// The pulls that were sent directly to holders. One pull can serve many reads.
    pub direct_pull_count: u64,
    /// The payload of their responses, including proofs and the rest of partly selected leaves.
    pub direct_wire_bytes: u64,
    /// The direct pulls that a busy holder has refused.
    pub busy_pull_count: u64,
    /// The requests that were submitted to the scheduler.
    pub scheduled_request_count: u64,
    /// The selected bytes that those requests have received.
    pub scheduled_bytes: u64,
    /// Those of `scheduled_bytes` that came from stages and from other readers.
    pub relayed_bytes: u64,
}

pub(crate) type SharedStatistics = Arc<Mutex<ReadStatistics>>;
