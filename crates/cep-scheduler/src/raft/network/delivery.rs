//! Detects a follower that receives heartbeats but no entries, as on a path that drops large packets.
//!
//! The heartbeats would keep it from electing a leader that can commit, so they are suspended.

use std::time::{Duration, Instant};

/// The number of timeouts of entries, without a success in between, that suspends the heartbeats.
const MAX_TIMEOUT_COUNT: u32 = 3;
/// A timeout counts only this soon after a response. A paused follower has given none.
const MAX_RESPONSE_AGE: Duration = Duration::from_secs(1);
/// Exceeds the longest silence that a follower tolerates, and one election.
const SUSPENSION_DURATION: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct DeliveryMonitor {
    timeout_count: u32,
    responded_at: Option<Instant>,
    suspended_until: Option<Instant>,
}

impl DeliveryMonitor {
    /// Records the response to a heartbeat, or to a request that `has_entries`.
    pub fn record_response(&mut self, now: Instant, has_entries: bool) {
        if has_entries {
            *self = Self::default();
        }
        self.responded_at = Some(now);
    }

    /// Records the timeout of a request with entries.
    pub fn record_timeout(&mut self, now: Instant) {
        if self
            .responded_at
            .is_some_and(|time| now < time + MAX_RESPONSE_AGE)
        {
            self.timeout_count += 1;
            self.suspended_until =
                (self.timeout_count >= MAX_TIMEOUT_COUNT).then_some(now + SUSPENSION_DURATION);
        }
    }

    pub fn suspends_heartbeats(&self, now: Instant) -> bool {
        self.suspended_until.is_some_and(|end| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_timeouts_of_a_responding_follower_suspend_heartbeats() {
        for is_responding in [false, true] {
            let (mut monitor, mut now) = (DeliveryMonitor::default(), Instant::now());
            monitor.record_response(now, true);
            for _ in 0..MAX_TIMEOUT_COUNT {
                assert!(!monitor.suspends_heartbeats(now));
                now += Duration::from_secs(3);
                if is_responding {
                    monitor.record_response(now, false);
                }
                monitor.record_timeout(now);
            }
            assert_eq!(monitor.suspends_heartbeats(now), is_responding);
            assert!(!monitor.suspends_heartbeats(now + SUSPENSION_DURATION));
            monitor.record_response(now, true);
            assert!(!monitor.suspends_heartbeats(now));
        }
    }
}
