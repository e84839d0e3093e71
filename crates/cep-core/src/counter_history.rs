//! The recent values of a cumulative counter, from which the status derives its rates.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use cep_messages::dispatch::CounterSample;

/// The least interval between samples. An increment counts for at most this long before its time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Older samples are dropped, except one.
pub const HISTORY_DURATION: Duration = Duration::from_secs(7);

/// Pairs of a time and a value, of which neither decreases. The counter is linear between them.
#[derive(Clone, Debug)]
pub struct CounterHistory(VecDeque<(Duration, u64)>);

impl CounterHistory {
    pub fn new(now: Duration, value: u64) -> Self {
        Self([(now, value)].into())
    }

    /// Returns the history that a peer has sent at `now`, unless it is empty or not ordered.
    pub fn from_samples(now: Duration, samples: &[CounterSample]) -> Option<Self> {
        let convert = |sample: &CounterSample| {
            let age = Duration::from_millis(sample.age_ms.into());
            (now.saturating_sub(age), sample.value)
        };
        let samples: VecDeque<_> = samples.iter().take(256).map(convert).collect();
        let is_ordered = samples
            .iter()
            .is_sorted_by(|old, new| old.0 <= new.0 && old.1 <= new.1);
        (is_ordered && !samples.is_empty()).then_some(Self(samples))
    }

    /// Returns the samples with their ages, which need no common clock.
    pub fn list_samples(&self, now: Duration) -> Vec<CounterSample> {
        let convert = |&(time, value): &(Duration, u64)| CounterSample {
            age_ms: u32::try_from(now.saturating_sub(time).as_millis()).unwrap_or(u32::MAX),
            value,
        };
        self.0.iter().map(convert).collect()
    }

    pub fn get_value(&self) -> u64 {
        self.get_last().1
    }

    /// Returns the earliest time at which the value is known.
    pub fn get_start(&self) -> Duration {
        self.0[0].0
    }

    /// Records that the counter has reached `value`.
    pub fn record_value(&mut self, now: Duration, value: u64) {
        let (last_at, last_value) = self.get_last();
        if value <= last_value {
            return;
        }
        if last_at + 2 * SAMPLE_INTERVAL < now {
            self.0.push_back((now - SAMPLE_INTERVAL, last_value));
        } else if (self.0.iter().nth_back(1))
            .is_some_and(|&(time, _)| last_at < time + SAMPLE_INTERVAL)
        {
            self.0.pop_back();
        }
        self.0.push_back((now.max(last_at), value));
        while self.0[1].0 + HISTORY_DURATION < now {
            self.0.pop_front();
        }
    }

    /// Returns the growth of the counter during `window`.
    pub fn count_increase(&self, window: &Range<Duration>) -> f64 {
        self.interpolate_value(window.end) - self.interpolate_value(window.start)
    }

    fn get_last(&self) -> (Duration, u64) {
        self.0[self.0.len() - 1]
    }

    fn interpolate_value(&self, time: Duration) -> f64 {
        let index = self.0.partition_point(|sample| sample.0 <= time);
        let (start, start_value) = self.0[index.saturating_sub(1)];
        match self.0.get(index) {
            Some(&(end, end_value)) if index > 0 => {
                let share = (time - start).div_duration_f64(end - start);
                start_value as f64 + (end_value - start_value) as f64 * share
            }
            _ => start_value as f64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increments_stay_in_their_window_and_the_samples_are_bounded() {
        let at = Duration::from_millis;
        let mut history = CounterHistory::new(at(0), 0);
        for time_ms in 1..=60_000 {
            history.record_value(at(time_ms), 3 * time_ms);
        }
        assert!(history.0.len() <= 32);
        assert_eq!(
            history.count_increase(&(at(54_000)..at(59_000))).round(),
            15_000.0
        );
        assert_eq!(history.count_increase(&(at(60_000)..at(65_000))), 0.0);

        history.record_value(at(90_000), 180_500);

        let sent =
            CounterHistory::from_samples(at(20_000), &history.list_samples(at(91_000))).unwrap();
        assert_eq!(sent.count_increase(&(at(13_000)..at(18_000))), 0.0);
        assert_eq!(sent.count_increase(&(at(18_000)..at(20_000))), 500.0);
    }
}
