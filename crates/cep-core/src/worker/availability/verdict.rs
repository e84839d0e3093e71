//! Finds the ranges to report as unavailable, and their reasons.

use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::dispatch::PROBE_SPREAD;

use super::Availability;
use super::holder::Holder;
use super::recovery::PROBE_THRESHOLD;
use crate::worker::coverage::Coverage;

/// A range is reported after this long without evidence. The leader's last word about a holder can
/// be 3.5 s late, and the sum must stay below 30 s.
pub const UNAVAILABLE_THRESHOLD: Duration = Duration::from_secs(20);
/// The same for a holder that says that its reads are blocked. That starts with the first read,
/// which can come 11 s late without a leader.
const BLOCKAGE_THRESHOLD: Duration = Duration::from_secs(13);
/// The same for the evidence of relays, about which the last word can be a whole lease late.
const RELAY_THRESHOLD: Duration = Duration::from_secs(16);
/// A holder counts as unreachable only after failing for the 4 s that remain after the last first
/// probe. Evidence can be old merely because the holder was not needed, and one reset or failed
/// proof must then not end the request.
const FAILURE_THRESHOLD: Duration = UNAVAILABLE_THRESHOLD
    .saturating_sub(PROBE_THRESHOLD)
    .saturating_sub(PROBE_SPREAD);

/// Why a range is unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UnavailableReason {
    /// No holder of the range answers.
    Unreachable,
    /// A holder answers, but no longer has the range.
    Missing,
    /// A holder answers, but its copy is corrupt, changed or truncated.
    Corrupt,
}

impl Availability {
    /// Returns the unavailable positions by reason.
    pub fn find_unavailable(
        &self,
        now: Duration,
        coverage: &Coverage,
    ) -> Vec<(UnavailableReason, RangeSet)> {
        let unsupported = self.find_unsupported(
            coverage,
            |holder| holder.select_final_denials(now),
            |holder| holder.is_unreachable(now),
        );
        let mut unavailable = self
            .relays
            .subtract_recent(now, RELAY_THRESHOLD, unsupported);
        let mut groups = Vec::new();
        for reason in [UnavailableReason::Corrupt, UnavailableReason::Missing] {
            if unavailable.is_empty() {
                break;
            }
            let holders = self.holders.values();
            let denied: RangeSet = holders
                .flat_map(|holder| holder.denials.select_by_reason(reason))
                .collect();
            groups.push((reason, unavailable.intersect(&denied)));
            unavailable = unavailable.subtract(&denied);
        }
        groups.push((UnavailableReason::Unreachable, unavailable));
        groups.retain(|(_, positions)| !positions.is_empty());
        groups
    }
}

impl Holder {
    fn has_failed(&self, now: Duration) -> bool {
        self.failing_since
            .is_some_and(|time| now >= time + FAILURE_THRESHOLD)
    }

    /// Returns the confirmed denials, or all of them if the holder can no longer confirm any.
    fn select_final_denials(&self, now: Duration) -> RangeSet {
        if self.has_failed(now) {
            self.denials.select_all()
        } else {
            self.denials.select_confirmed()
        }
    }

    fn is_unreachable(&self, now: Duration) -> bool {
        let threshold = if self.is_blocked {
            BLOCKAGE_THRESHOLD
        } else {
            UNAVAILABLE_THRESHOLD
        };
        now >= self.evidence_at + threshold && (self.has_failed(now) || self.address.is_none())
    }
}
