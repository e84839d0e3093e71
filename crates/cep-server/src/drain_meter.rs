//! Estimates how fast the uplink drains the device's queue, from successive backlogs.
//!
//! The send rate cannot tell: it is far below the link's rate whenever the link has been idle.

use std::time::Duration;

use tokio::time::Instant;

/// The initial estimate is this many bytes in this time. A few samples outweigh it.
const INITIAL_BYTES: f64 = 16_384.0;
const INITIAL_DURATION: Duration = Duration::from_millis(1);
/// The weight of the previous samples against each new one.
const SAMPLE_DECAY: f64 = 0.875;
/// The growth of the estimate whenever the queue has emptied, which hides the link's rate.
const EMPTY_QUEUE_GAIN: f64 = 1.25;
/// The limit of that growth. An estimate that had reached infinity would never fall again.
const MAX_BYTES_PER_S: f64 = 1e11;

pub(super) struct DrainMeter {
    measured_at: Instant,
    /// The backlog at `measured_at`, and the bytes added since.
    queued_bytes: u64,
    drained_bytes: f64,
    drain_seconds: f64,
}

impl DrainMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            measured_at: now,
            queued_bytes: 0,
            drained_bytes: INITIAL_BYTES,
            drain_seconds: INITIAL_DURATION.as_secs_f64(),
        }
    }

    /// Records bytes that enter the queue right after a measurement.
    pub fn add_bytes(&mut self, byte_count: u64) {
        self.queued_bytes += byte_count;
    }

    /// Corrects an earlier [`DrainMeter::add_bytes`] of `expected_bytes`.
    pub fn replace_bytes(&mut self, expected_bytes: u64, actual_bytes: u64) {
        self.queued_bytes = (self.queued_bytes + actual_bytes).saturating_sub(expected_bytes);
    }

    /// Records a measurement. `has_waited` says that a response has waited since the last one.
    pub fn record_backlog(&mut self, now: Instant, backlog_bytes: u64, has_waited: bool) {
        if backlog_bytes > 0 {
            let drained_bytes = self.queued_bytes as f64 - backlog_bytes as f64;
            self.drained_bytes = self.drained_bytes * SAMPLE_DECAY + drained_bytes.max(0.0);
            self.drain_seconds =
                self.drain_seconds * SAMPLE_DECAY + (now - self.measured_at).as_secs_f64();
        } else if has_waited {
            self.drained_bytes =
                (self.drained_bytes * EMPTY_QUEUE_GAIN).min(self.drain_seconds * MAX_BYTES_PER_S);
        }
        (self.measured_at, self.queued_bytes) = (now, backlog_bytes);
    }

    /// Returns the time that the link takes for `byte_count` bytes.
    pub fn estimate_duration(&self, byte_count: u64) -> Duration {
        let seconds = byte_count as f64 * self.drain_seconds / self.drained_bytes;
        Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records that 1,000 bytes drain in each of `interval_count` intervals of 10 ms.
    fn record_slow_link(meter: &mut DrainMeter, now: &mut Instant, interval_count: usize) {
        meter.add_bytes(9_000);
        for _ in 0..interval_count {
            *now += Duration::from_millis(10);
            meter.record_backlog(*now, 8_000, true);
            meter.add_bytes(1_000);
        }
    }

    fn measure_slow_link(now: &mut Instant) -> DrainMeter {
        let mut meter = DrainMeter::new(*now);
        record_slow_link(&mut meter, now, 50);
        meter
    }

    #[test]
    fn idle_time_does_not_lower_the_estimate() {
        let mut now = Instant::now();
        let mut meter = measure_slow_link(&mut now);
        meter.record_backlog(now + Duration::from_secs(60), 0, false);
        assert_eq!(meter.estimate_duration(100_000).as_millis() / 100, 9);
    }

    #[test]
    fn the_estimate_falls_again_after_a_long_time_on_a_fast_link() {
        let mut now = Instant::now();
        let mut meter = DrainMeter::new(now);
        for _ in 0..10_000 {
            meter.record_backlog(now, 0, true);
        }
        record_slow_link(&mut meter, &mut now, 200);
        assert_eq!(meter.estimate_duration(100_000).as_millis() / 100, 9);
    }

    #[test]
    fn the_estimate_grows_while_the_queue_empties_during_waits() {
        let mut now = Instant::now();
        let mut meter = measure_slow_link(&mut now);
        for _ in 0..20 {
            meter.record_backlog(now, 0, true);
        }
        assert!(meter.estimate_duration(100_000) < Duration::from_millis(20));
    }
}
