//! Counters of the traffic that a client's reads have caused.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::Summary;
use crate::pool::FetchCounts;

/// The totals of one client's reads, streams and downloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadStatistics {
    /// The pulls that holders and caches have answered directly. One pull can serve many reads.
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

impl ReadStatistics {
    pub(super) fn record_direct_pulls(&mut self, counts: FetchCounts) {
        self.direct_pull_count += counts.answered_pull_count;
        self.direct_wire_bytes += counts.payload_bytes;
        self.busy_pull_count += counts.busy_pull_count;
    }

    /// Adds what a scheduled request has received between two of its summaries.
    pub(super) fn record_traffic(&mut self, previous: &Summary, current: &Summary) {
        self.scheduled_bytes += current
            .received_bytes
            .saturating_sub(previous.received_bytes);
        self.relayed_bytes += current.relayed_bytes.saturating_sub(previous.relayed_bytes);
    }
}

pub(crate) type SharedStatistics = Arc<Mutex<ReadStatistics>>;
