//! Sizes a window of outstanding bytes from recent deliveries, without a configured link rate.
//!
//! The window is what arrived during the last round trip plus [`QUEUE_TARGET`]. While the path is
//! idle, every delivery enlarges it, as in slow start. Once a link is saturated it keeps that much
//! time in the link's queue, whatever the rate.

use std::collections::VecDeque;
use std::time::Duration;

/// The queueing delay that a window aims for.
const QUEUE_TARGET: Duration = Duration::from_millis(42);
/// The least time and bytes of one sample of the sustained rate. On a slow link, a burst of a few
/// frames would dominate a smaller sample.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
const RATE_SAMPLE_BYTES: u64 = 192 << 10;
/// The weight of the previous peak against each new, lower sample of the rate.
const PEAK_DECAY: f64 = 0.98;

/// The bytes that were delivered within the last horizon.
#[derive(Default)]
pub(super) struct DeliveryWindow {
    deliveries: VecDeque<(Duration, u64)>,
    delivered_bytes: u64,
    min_round_trip: Option<Duration>,
    mean_round_trip: Option<Duration>,
}

impl DeliveryWindow {
    pub fn record_delivery(&mut self, now: Duration, byte_count: u64, round_trip: Duration) {
        self.min_round_trip = Some(
            self.min_round_trip
                .map_or(round_trip, |min| min.min(round_trip)),
        );
        self.mean_round_trip = Some(
            self.mean_round_trip
                .map_or(round_trip, |mean| (mean * 7 + round_trip) / 8),
        );
        self.deliveries.push_back((now, byte_count));
        self.delivered_bytes += byte_count;
    }

    /// Returns the moving average of the time that pulls spend outside their sources.
    pub fn get_mean_round_trip(&self) -> Duration {
        self.mean_round_trip.unwrap_or_default()
    }

    fn get_horizon(&self) -> Duration {
        self.min_round_trip.unwrap_or_default() + QUEUE_TARGET
    }

    /// Returns the recent bytes. `request_delay` extends the horizon, since it fills no downlink.
    pub fn get_bytes(&mut self, now: Duration, request_delay: Duration) -> u64 {
        let horizon = self.get_horizon() + request_delay;
        while let Some((_, byte_count)) = self
            .deliveries
            .pop_front_if(|(time, _)| *time + horizon < now)
        {
            self.delivered_bytes -= byte_count;
        }
        self.delivered_bytes
    }
}

/// The highest recently sustained download rate.
#[derive(Default)]
pub(super) struct RateMeter {
    sample: Option<(Duration, u64)>,
    peak_bytes_per_s: Option<f64>,
    /// The rate of the current sample so far, which stands in until the first is complete.
    sample_bytes_per_s: f64,
}

impl RateMeter {
    pub fn record_delivery(&mut self, now: Duration, byte_count: u64) {
        // The first delivery only starts a sample: its bytes arrived before that time.
        let Some((start, sample_bytes)) = &mut self.sample else {
            self.sample = Some((now, 0));
            return;
        };
        *sample_bytes += byte_count;
        let elapsed = now.saturating_sub(*start);
        if elapsed < RATE_INTERVAL {
            return;
        }
        let rate = *sample_bytes as f64 / elapsed.as_secs_f64();
        self.sample_bytes_per_s = rate;
        if *sample_bytes >= RATE_SAMPLE_BYTES {
            let peak = self.peak_bytes_per_s.unwrap_or_default();
            self.peak_bytes_per_s = Some(rate.max(peak * PEAK_DECAY));
            self.sample = Some((now, 0));
        }
    }

    pub fn get_bytes_per_s(&self) -> u64 {
        self.peak_bytes_per_s.unwrap_or(self.sample_bytes_per_s) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_on_a_slow_link_do_not_inflate_the_peak() {
        // 40 kB/s, as five frames within 0.4 s of every second.
        let mut meter = RateMeter::default();
        for index in 0..200 {
            let now = Duration::from_millis(index / 5 * 1000 + index % 5 * 100);
            meter.record_delivery(now, 8_000);
        }
        assert!((38_000..46_000).contains(&meter.get_bytes_per_s()));
    }
}
