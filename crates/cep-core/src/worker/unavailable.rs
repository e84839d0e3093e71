//! The report of the unavailable ranges, in terms of files and bytes.

use std::time::Duration;

use cep_layout::{Extent, FileId, LEAF_BYTES, NodeId, RangeSet, SegmentId};

use super::unavailable_report::{ReportState, UnavailabilityReport};
use super::{Action, Worker};
use crate::monitor::{CHECK_INTERVAL, QUERY_INTERVAL, UnavailableReason};

/// Selected bytes of one segment without a reachable, intact source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnavailableExtent {
    pub file: FileId,
    pub bytes: Extent,
    pub reason: UnavailableReason,
    /// The holders of the segment.
    pub holders: Vec<NodeId>,
}

impl Worker {
    /// Returns the unavailable selected bytes as disjoint extents, in no particular order.
    pub fn list_unavailable(&self) -> Vec<UnavailableExtent> {
        let positions = &self.coverage.positions;
        let (mut extents, blocked) = (Vec::new(), self.coverage.get_blocked());
        for (reason, set) in &self.report.groups {
            let missing = (self.coverage.intersect_missing(set)).union(&blocked.intersect(set));
            let parts: Vec<_> = missing
                .iter()
                .flat_map(|range| positions.split(range))
                .collect();
            for parts in parts.chunk_by(|left, right| left.0.record.id == right.0.record.id) {
                let segment = parts[0].0;
                let selected = positions.layout().get_selected_extent(segment.record.id);
                let clipped = parts.iter().map(|(_, range)| {
                    let leaves = segment.to_leaves(range);
                    selected.clip(leaves.start * LEAF_BYTES..leaves.end * LEAF_BYTES)
                });
                let clipped = clipped.filter(|extent| !extent.is_empty()).collect();
                let range = segment.get_range().into();
                extents.push(UnavailableExtent {
                    file: segment.record.file,
                    bytes: Extent::from_extents(clipped).expect("their bounds are disjoint"),
                    reason: *reason,
                    holders: self.watch.iter_holders(&range).collect(),
                });
            }
        }
        extents.retain(|extent| !extent.bytes.is_empty());
        extents
    }

    /// Returns what the result of [`Worker::list_unavailable`] means for the request.
    pub fn get_report_state(&self) -> ReportState {
        self.report.state
    }

    /// Returns the time for which every range of the current report has been reported, if there is one.
    pub fn get_report_age(&self) -> Option<Duration> {
        (!self.report.groups.is_empty()).then(|| self.watch.get_verdict().report_age)
    }

    /// Returns the compared segments whose missing leaves are all lost, although a holder serves some of
    /// the leaves that wait for them. The driver must end those comparisons, so that these are pulled.
    pub fn list_failed_comparisons(&self) -> Vec<SegmentId> {
        self.report.failed_comparisons.clone()
    }

    fn find_failed_comparisons(&self, reported: &RangeSet) -> Vec<SegmentId> {
        let served = (self.coverage.get_blocked()).subtract(&self.watch.get_verdict().unsupported);
        let failed = self.coverage.iter_compared_segments().filter(|(_, all)| {
            self.has_selected_leaf(&served.intersect(all))
                && !self.has_selected_leaf(&self.coverage.intersect_missing(all).subtract(reported))
        });
        failed.map(|(segment, _)| segment).collect()
    }

    pub(super) fn update_report(&mut self, now: Duration, missing: &RangeSet) {
        let verdict = self.watch.get_verdict();
        let mut groups = verdict.reported.clone();
        groups.retain(|(_, positions)| self.has_selected_leaf(positions));
        let reported: RangeSet = groups.iter().flat_map(|(_, positions)| positions).collect();
        let has_relay = self.delegation.is_some()
            || self.leader.has_busy_relay(now)
            || self.is_awaiting_relay(now, &reported);
        let state = if groups.is_empty() || verdict.is_arriving || has_relay {
            ReportState::Pending
        } else if verdict.is_lost && self.leader.has_named_holders(now, &reported) {
            ReportState::Confirmed
        } else if self.leader.has_leader(now)
            && (verdict.is_lost || verdict.report_age < QUERY_INTERVAL + 3 * CHECK_INTERVAL)
        {
            // A lease expires when its holder is reported, and only the next query shows that.
            ReportState::Pending
        } else {
            ReportState::Unconfirmed
        };
        let lacking = missing.union(&self.coverage.get_blocked());
        let is_confirmed = state == ReportState::Confirmed;
        let was_confirmed = self.report.was_confirmed && groups == self.report.groups;
        let has_change = self.report.has_unannounced_change || groups != self.report.groups;
        let is_announced = has_change && !self.report.is_stale_part(now, &groups)
            || is_confirmed && !was_confirmed;
        if is_announced {
            self.actions.push_back(Action::AnnounceUnavailable);
        }
        self.report = UnavailabilityReport {
            is_exhaustive: !groups.is_empty()
                && !self.coverage.is_verifying()
                && !self.has_selected_leaf(&lacking.subtract(&reported)),
            failed_comparisons: match is_confirmed {
                true => self.find_failed_comparisons(&reported),
                false => Vec::new(),
            },
            groups,
            state,
            was_confirmed: was_confirmed || is_confirmed,
            resumed_at: self.report.resumed_at,
            has_unannounced_change: has_change && !is_announced,
        };
    }

    /// Returns whether a relay or a cache that is not silent owes an answer for some of `positions`, or is
    /// about to be asked for them.
    fn is_awaiting_relay(&self, now: Duration, positions: &RangeSet) -> bool {
        if positions.is_empty() {
            return false;
        }
        let pulls = self.pulls.values().chain(self.late_pulls.values());
        let mut pulled = (pulls.filter(|pull| pull.node.is_none() && !pull.is_cancelled))
            .filter(|pull| !self.sources.is_silent(now, pull.address))
            .flat_map(|pull| &pull.blocks);
        let sources = self.assignments.values().flat_map(|it| &it.sources);
        let mut assigned = sources
            .filter(|it| it.node.is_none() && !self.sources.is_silent(now, it.address))
            .flat_map(|source| source.pending.iter());
        let open = positions.subtract(&self.coverage.deferred);
        pulled.any(|block| block.positions.intersects(positions))
            || assigned.any(|range| open.overlaps(range))
    }

    fn has_selected_leaf(&self, set: &RangeSet) -> bool {
        let positions = &self.coverage.positions;
        let mut parts = set.iter().flat_map(|range| positions.split(range));
        parts.any(|(segment, range)| positions.has_selected_leaf(segment, &range))
    }
}
