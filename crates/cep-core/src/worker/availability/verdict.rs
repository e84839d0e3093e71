//! Finds the ranges to report as unavailable, and whether the report may end the request.

use std::time::Duration;

use cep_layout::RangeSet;

use super::holder::Holder;
use super::{Availability, PROBE_INTERVAL};
use crate::worker::coverage::Coverage;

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
    /// There is no report, or relays are delivering reported bytes.
    #[default]
    Pending,
    /// Overload or congestion would explain the failed probes as well as a loss.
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
        let mut unavailable = self.find_unreachable(now, coverage, |_| true);
        let mut groups = Vec::new();
        for reason in [UnavailableReason::Corrupt, UnavailableReason::Missing] {
            if unavailable.is_empty() {
                break;
            }
            let holders = self.holders.values();
            let refused: RangeSet = holders
                .flat_map(|holder| holder.negative_replies.select_by_reason(reason))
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
        // A process whose own timers were late may have replies that it has yet to read.
        let is_healthy = now >= self.resumed_at + PROBE_INTERVAL;
        let is_confirmed = |holder: &Holder| {
            is_healthy
                && (holder.is_silent() || holder.has_repeated_errors(now, self.congested_until))
        };
        if now < self.relayed_at + PROBE_INTERVAL {
            ReportState::Pending
        } else if self.find_unreachable(now, coverage, is_confirmed)
            == self.find_unreachable(now, coverage, |_| true)
        {
            ReportState::Confirmed
        } else {
            ReportState::Unconfirmed
        }
    }

    /// Returns the missing positions of which every holder has sent a final negative reply, or is
    /// unreachable and satisfies `filter`.
    fn find_unreachable(
        &self,
        now: Duration,
        coverage: &Coverage,
        filter: impl Fn(&Holder) -> bool,
    ) -> RangeSet {
        self.find_without_holder(
            coverage,
            |holder| holder.is_unreachable(now) && filter(holder),
            |holder| {
                let failed_at = (holder.count_failed_probes(now) > 0).then_some(now);
                holder.negative_replies.select_final(failed_at)
            },
        )
    }
}
