//! Finds the number of concurrent spans at which a device is fastest.
//!
//! One hard disk is fastest with one. Arrays, SSDs and file servers need more, and no attribute of
//! a file tells them apart, so the neighboring depths are tried from time to time.

use std::time::{Duration, Instant};

use super::calls::SLOT_COUNT;

/// The least duration of one sample of the throughput.
const SAMPLE_DURATION: Duration = Duration::from_millis(200);
/// The samples between a rejected trial and the next.
const SAMPLES_PER_TRIAL: u32 = 12;
/// Twice the depth is preferred if its throughput is this many times higher.
const MIN_GAIN: f64 = 1.2;

pub(super) struct DepthTuner {
    depth: u32,
    /// The start and the bytes of the current sample.
    sample: Option<(Instant, u64)>,
    /// During a trial, the previous depth and its throughput.
    baseline: Option<(u32, f64)>,
    samples_until_trial: u32,
    is_raising: bool,
}

impl DepthTuner {
    pub fn new() -> Self {
        Self {
            depth: 1,
            sample: None,
            baseline: None,
            samples_until_trial: 0,
            is_raising: true,
        }
    }

    /// Returns a power of two up to [`SLOT_COUNT`].
    pub fn get_depth(&self) -> u32 {
        self.depth
    }

    /// Discards the current sample, since the device has run out of work.
    pub fn record_idleness(&mut self) {
        self.sample = None;
    }

    pub fn record_read(&mut self, now: Instant, byte_count: u64) {
        let Some((started_at, sample_bytes)) = &mut self.sample else {
            self.sample = Some((now, 0));
            return;
        };
        *sample_bytes += byte_count;
        let duration = now.saturating_duration_since(*started_at);
        if duration >= SAMPLE_DURATION {
            let bytes_per_s = *sample_bytes as f64 / duration.as_secs_f64();
            self.sample = Some((now, 0));
            self.record_sample(bytes_per_s);
        }
    }

    fn record_sample(&mut self, bytes_per_s: f64) {
        if let Some((previous_depth, previous_bytes_per_s)) = self.baseline.take() {
            let is_accepted = if self.is_raising {
                bytes_per_s >= previous_bytes_per_s * MIN_GAIN
            } else {
                previous_bytes_per_s < bytes_per_s * MIN_GAIN
            };
            if !is_accepted {
                (self.depth, self.is_raising) = (previous_depth, !self.is_raising);
                self.samples_until_trial = SAMPLES_PER_TRIAL;
            }
            if self.depth == 1 || self.depth == SLOT_COUNT {
                self.samples_until_trial = SAMPLES_PER_TRIAL;
            }
        }
        if self.samples_until_trial > 0 {
            self.samples_until_trial -= 1;
            return;
        }
        self.is_raising = self.depth == 1 || (self.is_raising && self.depth < SLOT_COUNT);
        self.baseline = Some((self.depth, bytes_per_s));
        self.depth = if self.is_raising {
            self.depth * 2
        } else {
            self.depth / 2
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of 100 samples that `tuner` spends at `best_depth`, which has the highest
    /// throughput.
    fn measure_share(tuner: &mut DepthTuner, best_depth: u32) -> usize {
        let samples = (0..100).filter(|_| {
            let depth = tuner.get_depth();
            tuner.record_sample(f64::from(depth.min(best_depth)) / f64::from(depth).powf(0.1));
            depth == best_depth
        });
        samples.count()
    }

    #[test]
    fn the_depth_follows_the_device() {
        let mut tuner = DepthTuner::new();
        for best_depth in [1, 8, SLOT_COUNT, 2, 1] {
            let share = measure_share(&mut tuner, best_depth);
            assert!(share >= 65, "{share}% at best_depth={best_depth}");
        }
    }
}
