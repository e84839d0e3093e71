//! Finds further blocked files in parallel.
//!
//! A holder learns that a file is blocked only after a read of it has waited for seconds, and the
//! windows allow few pulls at a time. So each blocked segment causes *samples*: pulls of one leaf
//! from its other holders, and from the next segments of its own.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::pull::Absence;

use super::{Availability, PROBE_INTERVAL};
use crate::worker::coverage::Coverage;

/// The segments of a holder that are sampled for each one that has blocked. Three rounds thus cover
/// 32,768 of a blocked disk, while a single blocked file costs a healthy disk few seeks.
const SAMPLES_PER_BLOCKED_SEGMENT: usize = 32;
/// A holder's own segments are sampled once it has had blocked ones for this long without any
/// recovery. Samples would only lengthen the queue of a disk that is slow.
const SAMPLING_DELAY: Duration = Duration::from_secs(6);

impl Availability {
    /// Queues the samples for the reply of `node` that `positions` are blocked, unless it repeats one.
    pub(super) fn queue_samples(
        &mut self,
        now: Duration,
        node: NodeId,
        positions: &RangeSet,
        coverage: &Coverage,
    ) {
        let Some(holder) = self.holders.get_mut(&node) else {
            return;
        };
        let known = holder.negative_replies.select_by_reason(Absence::Blocked);
        if known.is_empty() {
            (holder.blocked_since, holder.sample_causes) = (now, RangeSet::new());
            holder.blocked_segment_count = 0;
        }
        let positions = positions.intersect(&holder.positions);
        let blocked = positions.subtract(&known);
        let mut causes = RangeSet::new();
        if now
            >= holder
                .blocked_since
                .max(holder.recovered_at.unwrap_or_default())
                + SAMPLING_DELAY
        {
            causes = positions.subtract(&holder.sample_causes);
            holder.sample_causes = holder.sample_causes.union(&causes);
        }
        let split = |range| {
            coverage
                .positions
                .split(range)
                .map(|(segment, _)| segment.get_range())
        };
        holder.blocked_segment_count += blocked.iter().flat_map(split).count();
        let Some(bounds) = blocked.union(&causes).bounds() else {
            return;
        };
        // The other holders of the sampled segments are sampled at the same time.
        let mut suspected = blocked;
        let mut holders = Vec::from_iter(&mut self.holders);
        holders.sort_by_key(|&(&id, _)| id != node);
        for (&id, holder) in holders {
            if id != node && holder.positions.intersect(&suspected).is_empty() {
                continue;
            }
            if now >= holder.sampled_at + PROBE_INTERVAL {
                holder.sampled = RangeSet::new();
            }
            let known = holder.negative_replies.select_all().union(&holder.sampled);
            let unknown = coverage.intersect_missing(&holder.positions.subtract(&known));
            let unknown: RangeSet = unknown.iter().flat_map(split).collect();
            let added = if id == node {
                let others = unknown.subtract(&positions);
                let following = others.iter_within(bounds.start..u64::MAX);
                let ranges = following.chain(others.iter_within(0..bounds.start));
                let count = causes.iter().flat_map(split).count() * SAMPLES_PER_BLOCKED_SEGMENT;
                ranges.flat_map(split).take(count).collect()
            } else {
                unknown.intersect(&suspected)
            };
            if !added.is_empty() {
                suspected = suspected.union(&added);
                holder.unsampled = holder.unsampled.union(&added);
                (holder.sampled, holder.sampled_at) = (holder.sampled.union(&added), now);
            }
        }
    }

    /// Returns the missing positions whose holders all have a blocked disk, lack them or are failing.
    ///
    /// A sample from the page cache says nothing about the rest of its segment, and the leader paces
    /// its assignments by the holder's rate. So the worker pulls these itself.
    pub(super) fn find_on_blocked_disks(&self, now: Duration, coverage: &Coverage) -> RangeSet {
        let holders = self.holders.values();
        let blocked = holders.filter(|holder| holder.has_blocked_disk(now));
        let positions: RangeSet = blocked.flat_map(|holder| &holder.positions).collect();
        if positions.is_empty() {
            return positions;
        }
        positions.intersect(&self.find_without_holder(
            coverage,
            |holder| holder.has_blocked_disk(now) || holder.is_failing(),
            |holder| holder.negative_replies.select_all(),
        ))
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
