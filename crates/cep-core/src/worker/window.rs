//! Sizes a window of outstanding bytes from recent deliveries, without a configured link rate.
//!
//! The window is what arrived during the last round trip plus [`QUEUE_TARGET`]. While the path is
//! idle, every delivery enlarges it, as in slow start. Once a link is saturated it keeps that much
//! time in the link's queue, whatever the rate.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use cep_layout::GROUP_BYTES;

/// The queueing delay that a window aims for.
const QUEUE_TARGET: Duration = Duration::from_millis(42);
/// A fast link's target is up to this much longer, from the first of these rates to the second. TCP
/// then has enough packets to avoid incast by itself, and the window must also cover the queues that
/// neither end can see, such as a switch's in front of a source. See `journal/pull-window.md`.
const FAST_QUEUE_EXTENSION: Duration = Duration::from_millis(158);
const FAST_BYTES_PER_S: Range<f64> = 16e6..112e6;
/// The window also has the bytes of this time at the sustained rate, less that extension. Pulls that wait
/// at a busy source would otherwise leave the link idle, and the missing deliveries shrink the window
/// further. See `journal/testbed-regressions.md`.
const WINDOW_HEADROOM: Duration = Duration::from_millis(28);
/// The receiver's window before any delivery. Later windows add the recent deliveries.
const BASE_WINDOW_BYTES: u64 = 40 << 10;
/// Below this rate a link's queue holds only a few frames. Each response must then fit one jumbo
/// frame, or those that sources release at the same time overflow it.
const SLOW_BYTES_PER_S: u64 = 500_000;
const SLOW_BASE_WINDOW_BYTES: u64 = 32 << 10;
const SLOW_PULL_BYTES: u64 = 8 << 10;
/// Deferred pulls occupy the window with this fraction of their size, up to a limit. The limit is
/// below every base window, so that they cannot block a pull of a lower rank.
const DEFERRED_DIVISOR: u64 = 4;
const MAX_DEFERRED_WINDOW_BYTES: u64 = 24 << 10;
/// The recent deliveries count toward the receiver's window up to this many bytes, plus this many
/// times the bytes that its paths hold. A larger queue would only wait in memory.
pub(super) const MAX_QUEUED_BYTES: u64 = 64 << 20;
const PATH_BYTES_FACTOR: u64 = 3;
/// The limit of the window, and so of the responses that can wait for a blocked disk.
const MAX_WINDOW_BYTES: u64 = 1 << 30;
/// The limit of the outstanding pulls of a source whose path holds few bytes.
const BASE_SOURCE_PULL_COUNT: usize = 32;
/// The bounds of the data in one pull.
pub(super) const MIN_PULL_BYTES: u64 = GROUP_BYTES;
pub(super) const MAX_PULL_BYTES: u64 = 1 << 20;
/// The receiver's window is divided into at least this many pulls. The CPU time of a transfer is
/// proportional to the number of its pulls, and the delay of a relay hop to their size.
const PULLS_PER_WINDOW: u64 = 5;
/// A pull has the bytes of this time at the sustained rate, if that at most doubles it. Sizes are powers
/// of two, so each short dip of the window would otherwise halve them.
const SUSTAINED_PULL_DURATION: Duration = Duration::from_millis(10);
/// Pulls are twice as large while timers are this late on average. The process then waits for a
/// core, and CPU time limits it more than the schedule does. See `journal/worker-cpu.md`.
const BUSY_TIMER_DELAY: Duration = Duration::from_millis(3);
/// A process whose timers are this late on average is starved. Its low rate then says nothing about
/// its link, and the small pulls that suit that rate would multiply its CPU time. Each pull from a
/// relay therefore has the bytes of one second, up to the limit below. That rate may come from relays
/// alone, so it says nothing about a holder's link. See `journal/cpu-starvation.md`.
pub(super) const STARVED_TIMER_DELAY: Duration = Duration::from_millis(25);
const MAX_STARVED_PULL_BYTES: u64 = 256 << 10;
/// A pull stops counting toward the receiver's window after this many mean round trips, and no
/// sooner than this age. Its source is then slow or stalled, and others should get the link.
const OVERDUE_ROUND_TRIPS: u32 = 5;
const MIN_OVERDUE_AGE: Duration = Duration::from_millis(600);
/// A window of at least this size halves at most once in this many round trips. On a long path, a wait
/// for the next assignment or for a handshake would otherwise repeat the whole slow start.
const MIN_RETAINED_BYTES: u64 = 1 << 20;
const RETENTION_ROUND_TRIPS: u32 = 4;
/// The least time and bytes of one sample of the sustained rate. On a slow link, a burst of a few
/// frames would dominate a smaller sample.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
const RATE_SAMPLE_BYTES: u64 = 192 << 10;
/// The weight of the previous peak against each new, lower sample of the rate.
const PEAK_DECAY: f64 = 0.98;

/// Returns how much the queue target of a receiver with the rate `bytes_per_s` is extended.
pub fn get_queue_extension(bytes_per_s: u64) -> Duration {
    let Range { start, end } = FAST_BYTES_PER_S;
    FAST_QUEUE_EXTENSION.mul_f64(((bytes_per_s as f64 - start) / (end - start)).clamp(0.0, 1.0))
}

/// Returns the limit of the recent deliveries that count toward the window of a receiver whose paths
/// hold `path_bytes`.
pub(super) fn get_window_limit(path_bytes: u64) -> u64 {
    MAX_QUEUED_BYTES + PATH_BYTES_FACTOR * path_bytes
}

/// Returns the limit of the outstanding pulls of a source whose path holds `path_bytes`.
pub(super) fn get_source_pull_limit(path_bytes: u64) -> usize {
    BASE_SOURCE_PULL_COUNT + (PATH_BYTES_FACTOR * path_bytes / MAX_PULL_BYTES) as usize
}

/// The sizes of a receiver's window and of its next pulls.
#[derive(Clone, Copy, Debug)]
pub struct PullLimits {
    window_bytes: u64,
    pub pull_bytes: u64,
    min_relay_pull_bytes: u64,
    /// Whether the receiver has yet to show a rate of [`SLOW_BYTES_PER_S`].
    pub is_slow: bool,
}

impl PullLimits {
    /// Returns the limits for the `recent_bytes` of a [`DeliveryWindow`], the rate of a
    /// [`RateMeter`], and the mean delay of the process's timers.
    pub fn new(recent_bytes: u64, bytes_per_s: u64, timer_delay: Duration) -> Self {
        let recent_bytes = recent_bytes.min(MAX_WINDOW_BYTES);
        let is_slow = bytes_per_s < SLOW_BYTES_PER_S && recent_bytes < BASE_WINDOW_BYTES;
        let extension = get_queue_extension(bytes_per_s);
        let (base_bytes, min_pull_bytes) = if is_slow {
            (SLOW_BASE_WINDOW_BYTES, SLOW_PULL_BYTES)
        } else {
            let headroom_s = WINDOW_HEADROOM.saturating_sub(extension).as_secs_f64();
            let headroom_bytes = (bytes_per_s as f64 * headroom_s) as u64;
            (BASE_WINDOW_BYTES + headroom_bytes, MIN_PULL_BYTES)
        };
        // A longer target adds pulls, and does not enlarge them.
        let share = QUEUE_TARGET.div_duration_f64(QUEUE_TARGET + extension);
        let mut pull_bytes =
            min_pull_bytes.max((recent_bytes as f64 * share) as u64 / PULLS_PER_WINDOW);
        if timer_delay > BUSY_TIMER_DELAY && !is_slow {
            pull_bytes *= 2;
        } else if !is_slow {
            let sustained_bytes = bytes_per_s as f64 * SUSTAINED_PULL_DURATION.as_secs_f64();
            pull_bytes = (sustained_bytes as u64).clamp(pull_bytes, 2 * pull_bytes);
        }
        let starved_pull_bytes = match timer_delay >= STARVED_TIMER_DELAY {
            true => bytes_per_s.clamp(1, MAX_STARVED_PULL_BYTES),
            false => 1,
        };
        Self {
            window_bytes: (base_bytes + recent_bytes).max(2 * starved_pull_bytes),
            pull_bytes: 1 << pull_bytes.min(MAX_PULL_BYTES).ilog2(),
            min_relay_pull_bytes: 1 << starved_pull_bytes.ilog2(),
            is_slow,
        }
    }

    /// Returns the limits for a source that is a relay.
    pub fn adapt_to_relay(mut self) -> Self {
        self.pull_bytes = self.pull_bytes.max(self.min_relay_pull_bytes);
        self
    }

    /// Returns the part of the receiver's window that its active and deferred pulls leave free.
    pub fn get_free_bytes(&self, active_bytes: u64, deferred_bytes: u64) -> u64 {
        let deferred_bytes = (deferred_bytes / DEFERRED_DIVISOR).min(MAX_DEFERRED_WINDOW_BYTES);
        self.window_bytes
            .saturating_sub(active_bytes + deferred_bytes)
    }

    /// Returns the window of a source that has delivered `recent_bytes`. It always allows two
    /// pulls, so that one is on its way while the other is served.
    pub fn get_source_window_bytes(&self, recent_bytes: u64) -> u64 {
        self.pull_bytes * 3 / 2 + recent_bytes
    }
}

/// The bytes that were delivered within the last horizon.
#[derive(Default)]
pub struct DeliveryWindow {
    deliveries: VecDeque<(Duration, u64)>,
    delivered_bytes: u64,
    /// The last peak of `delivered_bytes`, and its time.
    peak: (u64, Duration),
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

    /// Returns the age from which a pull does not count toward the receiver's window.
    pub fn get_overdue_age(&self) -> Duration {
        MIN_OVERDUE_AGE.max(self.get_mean_round_trip() * OVERDUE_ROUND_TRIPS)
    }

    fn get_horizon(&self) -> Duration {
        self.min_round_trip.unwrap_or_default() + QUEUE_TARGET
    }

    /// Returns the recent bytes. `extension` is added to the horizon.
    pub fn get_bytes(&mut self, now: Duration, extension: Duration) -> u64 {
        let horizon = self.get_horizon() + extension;
        while let Some((_, byte_count)) = self
            .deliveries
            .pop_front_if(|(time, _)| *time + horizon < now)
        {
            self.delivered_bytes -= byte_count;
        }
        let retained_bytes = self.get_retained_bytes(now);
        if self.delivered_bytes >= retained_bytes {
            self.peak = (self.delivered_bytes, now);
        }
        self.delivered_bytes.max(retained_bytes)
    }

    fn get_retained_bytes(&self, now: Duration) -> u64 {
        let (peak_bytes, peak_at) = self.peak;
        let half_life = self.min_round_trip.unwrap_or_default() * RETENTION_ROUND_TRIPS;
        let shift = (now.saturating_sub(peak_at).as_nanos()).checked_div(half_life.as_nanos());
        let retained = shift.and_then(|shift| peak_bytes.checked_shr(shift.try_into().ok()?));
        (retained.filter(|&byte_count| byte_count >= MIN_RETAINED_BYTES)).unwrap_or(0)
    }

    /// Returns the product of the recent rate and the shortest round trip.
    pub fn get_path_bytes(&mut self, now: Duration, extension: Duration) -> u64 {
        let round_trip = self.min_round_trip.unwrap_or_default();
        let share = round_trip.div_duration_f64(self.get_horizon() + extension);
        (self.get_bytes(now, extension) as f64 * share) as u64
    }
}

/// The highest recently sustained download rate.
#[derive(Default)]
pub struct RateMeter {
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
    fn late_timers_double_the_pulls_except_on_a_slow_link() {
        let get_pull_bytes = |recent_bytes, bytes_per_s, delay_ms| {
            PullLimits::new(recent_bytes, bytes_per_s, Duration::from_millis(delay_ms)).pull_bytes
        };
        assert_eq!(get_pull_bytes(200_000, 4_000_000, 1), 32 << 10);
        assert_eq!(get_pull_bytes(200_000, 4_000_000, 10), 64 << 10);
        assert_eq!(get_pull_bytes(10_000, 200_000, 10), SLOW_PULL_BYTES);
        assert_eq!(get_pull_bytes(u64::MAX, u64::MAX, 10), MAX_PULL_BYTES);
    }

    #[test]
    fn sustained_rate_at_most_doubles_the_pulls_of_a_small_window() {
        let get_pull_kib = |recent_bytes, bytes_per_s| {
            PullLimits::new(recent_bytes, bytes_per_s, Duration::ZERO).pull_bytes >> 10
        };
        assert_eq!(get_pull_kib(100_000, 2_000_000), 16);
        assert_eq!(get_pull_kib(100_000, 4_000_000), 32);
        assert_eq!(get_pull_kib(0, 1_000_000_000), 32);
    }

    #[test]
    fn starved_process_pulls_the_bytes_of_one_second_from_a_relay() {
        let get_sizes = |recent_bytes, bytes_per_s| {
            let limits = PullLimits::new(recent_bytes, bytes_per_s, STARVED_TIMER_DELAY);
            let relay_pull_bytes = limits.adapt_to_relay().pull_bytes;
            [limits.pull_bytes, relay_pull_bytes, limits.window_bytes].map(|bytes| bytes >> 10)
        };
        assert_eq!(get_sizes(0, 1_000), [8, 8, 32]);
        assert_eq!(get_sizes(0, 64 << 10), [8, 64, 128]);
        assert_eq!(get_sizes(0, 4_000_000), [32, 256, 512]);
        assert_eq!(get_sizes(10 << 20, 16_000_000)[1], 1024);
    }

    #[test]
    fn a_gap_in_deliveries_keeps_the_headroom_unless_the_link_is_slow_or_fast() {
        let get_window_bytes =
            |bytes_per_s| PullLimits::new(0, bytes_per_s, Duration::ZERO).window_bytes;
        assert_eq!(get_window_bytes(4_000_000), BASE_WINDOW_BYTES + 112_000);
        assert_eq!(get_window_bytes(400_000), SLOW_BASE_WINDOW_BYTES);
        assert_eq!(get_window_bytes(125_000_000), BASE_WINDOW_BYTES);
    }

    #[test]
    fn a_fast_link_gets_more_pulls_of_the_same_size() {
        let get_limits = |bytes_per_s: u64| {
            let horizon = QUEUE_TARGET + get_queue_extension(bytes_per_s);
            let recent_bytes = bytes_per_s * horizon.as_millis() as u64 / 1000;
            let limits = PullLimits::new(recent_bytes, bytes_per_s, Duration::ZERO);
            (limits.window_bytes / limits.pull_bytes, limits.pull_bytes)
        };
        assert_eq!(get_limits(4_000_000), (9, 32 << 10));
        assert_eq!(get_limits(125_000_000), (23, 1 << 20));
    }

    #[test]
    fn limits_grow_with_the_bytes_in_the_path_and_not_with_the_rate_alone() {
        // One delivery of 1 MiB per millisecond.
        let get_limits = |round_trip| {
            let mut window = DeliveryWindow::default();
            for time_ms in 1..=1000 {
                window.record_delivery(Duration::from_millis(time_ms), 1 << 20, round_trip);
            }
            let path_bytes = window.get_path_bytes(Duration::from_secs(1), FAST_QUEUE_EXTENSION);
            (
                get_window_limit(path_bytes) >> 20,
                get_source_pull_limit(path_bytes),
            )
        };
        assert_eq!(get_limits(Duration::from_micros(200)), (64, 32));
        assert_eq!(get_limits(Duration::from_millis(80)), (304, 272));
    }

    #[test]
    fn only_a_large_window_on_a_long_path_outlasts_a_gap() {
        let get_bytes = |byte_count, round_trip_ms, gap_ms| {
            let mut window = DeliveryWindow::default();
            let round_trip = Duration::from_millis(round_trip_ms);
            window.record_delivery(Duration::ZERO, byte_count, round_trip);
            assert_eq!(window.get_bytes(Duration::ZERO, Duration::ZERO), byte_count);
            window.get_bytes(Duration::from_millis(gap_ms), Duration::ZERO)
        };
        assert_eq!(get_bytes(8 << 20, 80, 300), 8 << 20);
        assert_eq!(get_bytes(8 << 20, 80, 700), 2 << 20);
        assert_eq!(get_bytes(8 << 20, 80, 60_000), 0);
        assert_eq!(get_bytes(8 << 20, 1, 50), 0);
        assert_eq!(get_bytes(8 << 20, 0, 50), 0);
        assert_eq!(get_bytes(500_000, 80, 300), 0);
    }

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
