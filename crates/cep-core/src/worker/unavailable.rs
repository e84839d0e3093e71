//! The report of the unavailable ranges, in terms of files and bytes.

use std::time::Duration;

use cep_layout::{Extent, FileId, LEAF_BYTES, NodeId, RangeSet};

use super::{Action, ReportState, UnavailableReason, Worker};

/// Selected bytes of one segment without a reachable, intact source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnavailableExtent {
    pub file: FileId,
    pub bytes: Extent,
    pub reason: UnavailableReason,
    /// The holders of the segment.
    pub holders: Vec<NodeId>,
}

/// The result of the last check.
#[derive(Default)]
pub(super) struct Report {
    groups: Vec<(UnavailableReason, RangeSet)>,
    /// The positions of `groups`, by the time since which they have been reported, in ascending order.
    additions: Vec<(Duration, RangeSet)>,
    pub state: ReportState,
    /// Whether it has every missing selected byte.
    pub is_exhaustive: bool,
}

impl Report {
    pub fn contains(&self, position: u64) -> bool {
        let mut sets = self.groups.iter().map(|(_, positions)| positions);
        sets.any(|positions| positions.contains(position))
    }
}

impl Worker {
    /// Returns the unavailable selected bytes as disjoint extents, in no particular order.
    pub fn list_unavailable(&self) -> Vec<UnavailableExtent> {
        let positions = &self.coverage.positions;
        let mut extents = Vec::new();
        for (reason, set) in &self.report.groups {
            let missing = self.coverage.intersect_missing(set);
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
                    holders: self.availability.iter_holders(&range).collect(),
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
        Some(self.checked_at - self.report.additions.last()?.0)
    }

    pub(super) fn update_report(&mut self, now: Duration) {
        let mut groups = self.availability.find_unavailable(now, &self.coverage);
        groups.retain(|(_, positions)| self.has_selected_leaf(positions));
        if groups != self.report.groups {
            self.actions.push_back(Action::AnnounceUnavailable);
        }
        let mut additions = std::mem::take(&mut self.report).additions;
        if !groups.is_empty() {
            let reported: RangeSet = groups.iter().flat_map(|(_, positions)| positions).collect();
            let earlier: RangeSet = additions
                .iter()
                .flat_map(|(_, positions)| positions)
                .collect();
            additions.push((now, reported.subtract(&earlier)));
            additions.retain_mut(|(_, positions)| {
                *positions = positions.intersect(&reported);
                !positions.is_empty()
            });
            let rest = self.coverage.get_missing().subtract(&reported);
            self.report = Report {
                groups,
                additions,
                state: self.availability.get_report_state(now, &self.coverage),
                is_exhaustive: !self.coverage.is_verifying() && !self.has_selected_leaf(&rest),
            };
        }
    }

    fn has_selected_leaf(&self, set: &RangeSet) -> bool {
        let positions = &self.coverage.positions;
        let mut parts = set.iter().flat_map(|range| positions.split(range));
        parts.any(|(segment, range)| positions.has_selected_leaf(segment, &range))
    }
}
