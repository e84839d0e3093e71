//! The report of a worker's unavailable bytes.

use std::time::Duration;

use cep_layout::{RangeSet, SegmentId};

use crate::monitor::{SUSPICION_TIMEOUT, UnavailableReason};

/// What a report of unavailable ranges means for its request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReportState {
    /// There is no report, or relays or an agent are delivering reported bytes, or a scheduler is about to answer.
    #[default]
    Pending,
    /// A holder may still have the bytes, or no leader has said whether there are further holders.
    Unconfirmed,
    /// Each holder has lost its lease or says that it lacks the bytes, and the leader knows no other.
    Confirmed,
}

/// The result of the last check.
#[derive(Default)]
pub(super) struct UnavailabilityReport {
    pub(super) groups: Vec<(UnavailableReason, RangeSet)>,
    pub state: ReportState,
    /// Whether `groups` has been announced as confirmed. Evidence that grows old is not announced.
    pub(super) was_confirmed: bool,
    /// When the last pause of the process ended.
    pub resumed_at: Option<Duration>,
    /// Whether `groups` has changed since it was announced.
    pub(super) has_unannounced_change: bool,
    /// Whether it has every selected byte that is missing, or that waits for a missing one.
    pub is_exhaustive: bool,
    /// The compared segments that cannot proceed, in ascending order.
    pub(super) failed_comparisons: Vec<SegmentId>,
}

impl UnavailabilityReport {
    pub fn contains(&self, position: u64) -> bool {
        let mut sets = self.groups.iter().map(|(_, positions)| positions);
        sets.any(|positions| positions.contains(position))
    }

    /// Returns whether `groups` is a nonempty part of this report, and holders have not had the time
    /// to answer since a pause. Its evidence may then be as old as that pause.
    pub(super) fn is_stale_part(
        &self,
        now: Duration,
        groups: &[(UnavailableReason, RangeSet)],
    ) -> bool {
        let is_part = |(reason, positions): &(_, RangeSet)| {
            let mut old_groups = self.groups.iter();
            old_groups.any(|old| old.0 == *reason && positions.subtract(&old.1).is_empty())
        };
        (self.resumed_at).is_some_and(|time| now < time + SUSPICION_TIMEOUT)
            && !groups.is_empty()
            && groups.iter().all(is_part)
    }
}
