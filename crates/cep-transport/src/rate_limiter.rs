//! A token bucket shared by the connections of one process.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The bucket's capacity, as time at the full rate. It absorbs timer and scheduling latency.
const BURST_DURATION: Duration = Duration::from_millis(50);

/// Limits a byte rate. Clones share one bucket, and callers are served in order of arrival.
///
/// The default value imposes no limit.
#[derive(Clone, Debug, Default)]
pub struct RateLimiter(Option<Arc<Bucket>>);

#[derive(Debug)]
struct Bucket {
    bytes_per_second: u64,
    /// The time at which all reserved bytes have been paid for.
    empty_at: Mutex<Instant>,
}

impl RateLimiter {
    /// Creates a limiter with a full bucket. `None` imposes no limit; a rate of 0 counts as 1.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self(bytes_per_second.map(|bytes_per_second| {
            Arc::new(Bucket {
                bytes_per_second: bytes_per_second.max(1),
                empty_at: Mutex::new(Instant::now()),
            })
        }))
    }

    /// Takes `byte_count` tokens and returns how long after `now` those bytes may pass.
    pub fn reserve(&self, now: Instant, byte_count: u64) -> Duration {
        let Some(bucket) = &self.0 else {
            return Duration::ZERO;
        };
        let seconds = byte_count as f64 / bucket.bytes_per_second as f64;
        let mut empty_at = bucket.empty_at.lock();
        *empty_at = now.max(*empty_at) + Duration::from_secs_f64(seconds.min(u32::MAX.into()));
        empty_at.saturating_duration_since(now + BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clones_share_the_rate_and_idle_time_earns_only_one_burst() {
        let limiter = RateLimiter::new(Some(1000));
        let start = Instant::now() + Duration::from_secs(60);
        assert_eq!(limiter.reserve(start, 50), Duration::ZERO);
        assert_eq!(limiter.clone().reserve(start, 2000), Duration::from_secs(2));
        let later = start + Duration::from_secs(1);
        assert_eq!(limiter.reserve(later, 1000), Duration::from_secs(2));
    }

    #[test]
    fn default_limiter_never_delays() {
        let delay = RateLimiter::default().reserve(Instant::now(), u64::MAX);
        assert_eq!(delay, Duration::ZERO);
    }
}
