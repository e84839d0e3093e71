//! The evidence that relays have positions which no holder serves.
//!
//! The leader *claims* a cell only if relays have all of this worker's bytes in it, so a claim
//! never covers a byte without a source. It cannot know whether this worker reaches those relays.
//! A claim is therefore no more recent than the last delivery of bytes that no holder serves.

use std::time::Duration;

use cep_layout::RangeSet;
use rangemap::RangeMap;

/// Relays count as delivering for this long after a block. It covers the leader's choice of the
/// next relay, and one relay that stalls.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct RelayEvidence {
    /// The time of the last evidence for each position that has been claimed.
    times: RangeMap<u64, Duration>,
    delivered_at: Option<Duration>,
}

impl RelayEvidence {
    /// Records the claim of `positions` in a status of the time `status_at`.
    pub fn handle_claim(&mut self, status_at: Duration, positions: &RangeSet) {
        if let Some(delivered_at) = self.delivered_at {
            let time = delivered_at.min(status_at);
            self.times
                .extend(positions.iter().map(|range| (range, time)));
        }
    }

    /// Records that a relay has delivered bytes that no holder serves.
    pub fn handle_delivery(&mut self, now: Duration) {
        self.delivered_at = Some(now);
    }

    pub fn is_delivering(&self, now: Duration) -> bool {
        self.delivered_at
            .is_some_and(|time| now < time + DELIVERY_TIMEOUT)
    }

    /// Returns those of `positions` that have no evidence younger than `age`.
    pub fn subtract_recent(&self, now: Duration, age: Duration, positions: RangeSet) -> RangeSet {
        if positions.is_empty() {
            return positions;
        }
        let recent = self.times.iter().filter(|(_, time)| now < **time + age);
        positions.subtract(&recent.map(|(range, _)| range.clone()).collect())
    }

    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        let shift = |time: Duration| now.min(time + pause);
        let times = std::mem::take(&mut self.times).into_iter();
        self.times = times.map(|(range, time)| (range, shift(time))).collect();
        self.delivered_at = self.delivered_at.map(shift);
    }
}
