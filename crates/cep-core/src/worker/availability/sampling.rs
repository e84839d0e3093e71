//! Finds further blocked files in parallel.
//!
//! A holder learns that a file is blocked only after a read of it has waited for seconds, and the
//! windows allow few pulls at a time. So each blocked segment causes *samples*: pulls of one leaf
//! from its other holders, and from the next segments of its own.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};

use super::{Availability, PROBE_INTERVAL};
use crate::worker::coverage::Coverage;

/// The segments of a holder that are sampled for each one that has blocked. Three rounds thus cover
/// 32,768 of a blocked disk, while a single blocked file costs a healthy disk few seeks.
const SAMPLES_PER_BLOCKED_SEGMENT: usize = 32;

impl Availability {
    /// Queues the samples for the reply of `node` that `positions` are blocked, unless it repeats one.
    pub(super) fn queue_samples(
        &mut self,
        now: Duration,
        node: NodeId,
        positions: &RangeSet,
        coverage: &Coverage,
    ) {
        let Some(holder) = self.holders.get(&node) else {
            return;
        };
        let blocked = positions
            .intersect(&holder.positions)
            .subtract(&holder.negative_replies.select_all());
        let Some(bounds) = blocked.bounds() else {
            return;
        };
        let split = |range| {
            coverage
                .positions
                .split(range)
                .map(|(segment, _)| segment.get_range())
        };
        for (&id, holder) in &mut self.holders {
            if id != node && !holder.positions.overlaps(&bounds) {
                continue;
            }
            if now >= holder.sampled_at + PROBE_INTERVAL {
                holder.sampled = RangeSet::new();
            }
            let known = holder.negative_replies.select_all().union(&holder.sampled);
            let unknown = coverage.intersect_missing(&holder.positions.subtract(&known));
            let unknown: RangeSet = unknown.iter().flat_map(split).collect();
            let added = if id == node {
                let others = unknown.subtract(&blocked);
                let following = others.iter_within(bounds.start..u64::MAX);
                let ranges = following.chain(others.iter_within(0..bounds.start));
                let count = blocked.iter().flat_map(split).count() * SAMPLES_PER_BLOCKED_SEGMENT;
                ranges.flat_map(split).take(count).collect()
            } else {
                unknown.intersect(&blocked)
            };
            if !added.is_empty() {
                holder.unsampled = holder.unsampled.union(&added);
                (holder.sampled, holder.sampled_at) = (holder.sampled.union(&added), now);
            }
        }
    }

    /// Returns the holders with queued samples that are not failing.
    pub fn list_sampled_holders(&self) -> Vec<(NodeId, SocketAddr)> {
        let holders = self.holders.iter();
        holders
            .filter(|(_, holder)| !holder.unsampled.is_empty() && !holder.is_failing())
            .filter_map(|(&node, holder)| Some((node, holder.address?)))
            .collect()
    }

    /// Returns the positions of the queued samples of `node`.
    pub fn get_unsampled(&mut self, node: NodeId) -> Option<&mut RangeSet> {
        Some(&mut self.holders.get_mut(&node)?.unsampled)
    }
}
