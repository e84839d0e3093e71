//! Finds the ranges to report as unavailable, and whether the report may end the request.

use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::pull::Absence;

use super::holder::Holder;
use super::{Availability, CONFIRMATION_DELAY, PROBE_INTERVAL, PROBE_TIMEOUT};
use crate::worker::coverage::Coverage;

/// The time after a pause in which this process reads the replies from before it.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

/// Why a range is unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UnavailableReason {
    /// No holder of the range answers, or the range's file is blocked.
    Unreachable,
    /// A holder answers, but no longer has the range.
    Missing,
    /// A holder answers, but its copy is corrupt, changed or truncated.
    Corrupt,
}

/// What a report of unavailable ranges means for its request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReportState {
    /// There is no report, or relays are delivering reported bytes, or the leader may yet name a source.
    #[default]
    Pending,
    /// Overload or congestion would explain the failed probes as well as a loss, or no leader has
    /// said whether there are further holders.
    Unconfirmed,
    /// Repeated errors, a replica or a negative reply confirm the loss of every holder.
    Confirmed,
}

impl Availability {
    /// Returns the unavailable positions by reason.
    pub fn find_unavailable(
        &self,
        now: Duration,
        coverage: &Coverage,
    ) -> Vec<(UnavailableReason, RangeSet)> {
        let mut unavailable = self.find_reported(now, coverage);
        let mut groups = Vec::new();
        // Unpublished leaves are lacking only while the segment's other holders do not answer.
        for (absence, reason) in [
            (Absence::Damaged, UnavailableReason::Corrupt),
            (Absence::NotHeld, UnavailableReason::Missing),
        ] {
            if unavailable.is_empty() {
                break;
            }
            let holders = self.holders.values();
            let refused: RangeSet = holders
                .flat_map(|holder| holder.negative_replies.select_by_reason(absence))
                .collect();
            groups.push((reason, unavailable.intersect(&refused)));
            unavailable = unavailable.subtract(&refused);
        }
        groups.push((UnavailableReason::Unreachable, unavailable));
        groups.retain(|(_, positions)| !positions.is_empty());
        groups
    }

    /// Returns the state of a report that is not empty.
    pub fn get_report_state(&self, now: Duration, coverage: &Coverage) -> ReportState {
        let reported = self.find_reported(now, coverage);
        if now < self.relayed_at + PROBE_INTERVAL {
            ReportState::Pending
        } else if self.find_confirmed(now, coverage) != reported {
            ReportState::Unconfirmed
        } else if now < self.planned_at + PROBE_TIMEOUT
            && reported.subtract(&self.refreshed).is_empty()
            && self.has_checked_routes(now)
        {
            ReportState::Confirmed
        } else if self.has_leader(now) {
            ReportState::Pending
        } else {
            ReportState::Unconfirmed
        }
    }

    /// Returns whether the leader has looked for routes around every unreachable holder that runs.
    fn has_checked_routes(&self, now: Duration) -> bool {
        self.iter_unreachable(now)
            .all(|(node, _)| self.checked_nodes.contains(node))
    }

    /// Returns the missing positions of which every holder has a final or overdue negative reply,
    /// or is unreachable.
    fn find_reported(&self, now: Duration, coverage: &Coverage) -> RangeSet {
        self.find_without_holder(
            coverage,
            |holder| holder.is_unreachable(now),
            |holder| holder.select_overdue(now),
        )
    }

    /// Returns those reported positions that no slowness explains.
    fn find_confirmed(&self, now: Duration, coverage: &Coverage) -> RangeSet {
        // A process whose own timers were late may have replies that it has yet to read.
        let is_healthy = now >= self.resumed_at + PROBE_INTERVAL;
        let is_lost = |holder: &Holder| {
            is_healthy
                && (holder.is_silent() || holder.has_repeated_errors(now, self.congested_until))
        };
        self.find_without_holder(
            coverage,
            |holder| holder.is_unreachable(now) && is_lost(holder),
            |holder| {
                // A holder that has yet to bind its parts may only be slow, or lack a leader.
                let unready = holder.negative_replies.select_by_reason(Absence::Unready);
                let lacking = match is_lost(holder) {
                    true => holder.select_overdue(now),
                    // The bytes may have returned since the last reply, or during a pause of this process.
                    false if now >= holder.refused_at + CONFIRMATION_DELAY => RangeSet::new(),
                    false if holder.refused_at < self.resumed_at + BACKLOG_DURATION => {
                        RangeSet::new()
                    }
                    false => holder.negative_replies.select_final(None),
                };
                lacking.subtract(&unready)
            },
        )
    }
}
