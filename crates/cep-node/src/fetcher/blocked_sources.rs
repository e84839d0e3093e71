//! Bounds a node's wait for the blocked files of the sources of its pinned copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_layout::{NodeId, SegmentId, VersionId};
use parking_lot::Mutex;

/// A holder is not awaited once none of its blocked segments has recovered for this long.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(60);

type SegmentKey = (VersionId, SegmentId);

/// The segments that one holder has reported as blocked since the last recovery of one of them.
struct Outage {
    started_at: Instant,
    segments: BTreeSet<SegmentKey>,
}

/// Clones share their state, so a disk that stays blocked costs all tasks together one timeout.
#[derive(Clone, Default)]
pub struct BlockedSources(Arc<Mutex<BTreeMap<NodeId, Outage>>>);

impl BlockedSources {
    /// Records that `segment` is blocked on `holder`, and returns whether to request it again.
    pub fn record_blocked(&self, holder: NodeId, segment: SegmentKey, now: Instant) -> bool {
        let mut outages = self.0.lock();
        let outage = outages.entry(holder).or_insert(Outage {
            started_at: now,
            segments: BTreeSet::new(),
        });
        outage.segments.insert(segment);
        now < outage.started_at + BLOCKED_TIMEOUT
    }

    /// Records that `holder` has sent bytes of `segment`.
    pub fn record_served(&self, holder: NodeId, segment: SegmentKey) {
        let mut outages = self.0.lock();
        outages.retain(|&node, outage| node != holder || !outage.segments.contains(&segment));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_recovery_of_a_blocked_segment_restarts_the_timeout() {
        let (sources, holder, start) = (BlockedSources::default(), NodeId(1), Instant::now());
        let [first, second, healthy] = [0, 1, 2].map(|id| (VersionId(1), id));
        let deadline = start + BLOCKED_TIMEOUT;
        assert!(sources.record_blocked(holder, first, start));

        sources.record_served(holder, healthy);
        sources.record_served(NodeId(2), first);
        assert!(!sources.record_blocked(holder, second, deadline));

        sources.record_served(holder, second);
        assert!(sources.record_blocked(holder, first, deadline));
    }
}
