//! The time scale of a job, and that of all requests together.
//!
//! A *round* is a fixed share of the mean download time of the requests. Receivers report once per
//! round, and every link has a few rounds of work assigned. So the number of messages per request
//! depends neither on its bytes nor on the link rates. With very many requests, rounds are
//! *stretched*, so that each request costs the leader less. See `journal/leader-scale.md`.

use crate::leader_load::LeaderLoad;
use crate::settings::Settings;

/// A hot cell needs a few rounds per doubling of its copies, so long rounds starve large jobs.
const MAX_ROUND_S: f64 = 18.0;
/// Rounds start at this share of their length, so that the first cells spread quickly. They also
/// shrink towards it at the end of a job, so that all queues drain together.
const MIN_ROUND_SHARE: f64 = 0.25;
/// The duration of an assignment on its slowest link.
const ASSIGNMENT_ROUNDS: f64 = 0.6;
/// The least number of rounds by which a stream may run ahead of its consumer.
const WINDOW_ROUNDS: f64 = 12.0;
/// The number of full rounds over which they grow. They shrink over twice as many.
const RAMP_ROUNDS: f64 = 4.0;
/// The number of requests up to which searches have their full size and assignments their least.
const FULL_SEARCH_REQUEST_COUNT: f64 = 1500.0;
/// The number of requests from which searches shrink with the square root of it.
const LARGE_REQUEST_COUNT: f64 = 4.0 * FULL_SEARCH_REQUEST_COUNT;
/// The shortest round, over the square root of the requests beyond that number. It is 4 s for 128,000.
const STRETCHED_ROUND_S: f64 = 0.012;
/// The stretch from which a round counts as stretched.
const MIN_STRETCH_FACTOR: f64 = 2.0;
/// The quantile of the requests' remaining times that counts as the job's, to ignore outliers.
const TIME_LEFT_QUANTILE: f64 = 0.98;
/// The share of a job's rate that the links of its preferred requests carry together.
const PREFERRED_RATE_SHARE: f64 = 0.6;
/// The time without a report after which a peer with work is suspect: in seconds and in rounds.
const SILENCE_S: f64 = 1.5;
const SILENCE_ROUNDS: f64 = 4.0;

/// The download time of an incomplete worker at the rate of its link.
#[derive(Clone, Copy, Debug)]
pub struct DownloadTime {
    pub total_s: f64,
    pub remaining_s: f64,
    /// The time by which it may run ahead of its consumer. It is infinite unless it is a stream.
    pub window_s: f64,
}

#[derive(Debug)]
pub struct TimeScale {
    pub round_s: f64,
    /// The estimated time until the current requests are complete.
    pub time_left_s: f64,
    /// The mean remaining download time of the incomplete workers.
    pub mean_remaining_s: f64,
    /// The remaining download time up to which a request that shares no bytes goes first.
    pub preferred_remaining_s: f64,
    /// The number of incomplete workers in all jobs.
    pub active_count: usize,
    /// The number of receivers whose first snapshot has not been read.
    pub unreported_count: usize,
    /// The factor by which rounds are longer because the leader is short of CPU time.
    pub overload_factor: f64,
    /// The factor by which searches are smaller because the leader is short of CPU time.
    search_divisor: f64,
    /// The factor by which [`STRETCHED_ROUND_S`] lengthens the round.
    pub stretch_factor: f64,
}

impl Default for TimeScale {
    fn default() -> Self {
        Self {
            round_s: 1.0,
            time_left_s: 1.0,
            mean_remaining_s: 1.0,
            preferred_remaining_s: f64::INFINITY,
            active_count: 0,
            unreported_count: 0,
            overload_factor: 1.0,
            search_divisor: 1.0,
            stretch_factor: 1.0,
        }
    }
}

impl TimeScale {
    /// Returns a factor from 1 to 4 that grows with the number of requests and the leader's load.
    pub fn get_load_factor(&self) -> f64 {
        (self.active_count as f64 / FULL_SEARCH_REQUEST_COUNT)
            .max(self.search_divisor)
            .clamp(1.0, 4.0)
    }

    /// Returns whether the leader's load has at least halved the searches.
    pub fn is_leader_busy(&self) -> bool {
        self.search_divisor >= 2.0
    }

    /// Returns the part of the search divisor beyond the load factor. Optional searches become rarer by it.
    pub fn get_scan_divisor(&self) -> f64 {
        (self.search_divisor / 4.0).max(1.0)
    }

    /// Scales the size of a search, so that the leader's work grows more slowly than the requests.
    pub fn scale_search(&self, count: usize) -> usize {
        self.scale_scan((count as f64 / self.get_load_factor()).ceil() as usize)
    }

    /// Scales a size that is constant up to [`LARGE_REQUEST_COUNT`].
    pub fn scale_scan(&self, count: usize) -> usize {
        let factor = (self.active_count as f64 / LARGE_REQUEST_COUNT).max(1.0);
        ((count as f64 / factor.sqrt().max(self.get_scan_divisor())).ceil() as usize)
            .max(count.min(2))
    }

    /// Scales the size of a scan that costs a cache miss per item, so that the work of all requests
    /// together is constant beyond [`LARGE_REQUEST_COUNT`].
    pub fn scale_lookups(&self, count: usize) -> usize {
        self.scale_scan(self.scale_scan(count))
    }

    /// Returns whether the requests are so many that the leader plans with fewer, larger assignments.
    pub fn is_stretched(&self) -> bool {
        self.stretch_factor >= MIN_STRETCH_FACTOR
    }

    /// Returns the time that an assignment takes on its slowest link.
    pub fn get_assignment_s(&self) -> f64 {
        ASSIGNMENT_ROUNDS * self.get_load_factor().powf(0.3) * self.round_s
    }

    /// Returns the time without a report after which a peer with work is suspect.
    pub fn get_silence_s(&self) -> f64 {
        SILENCE_S.max(SILENCE_ROUNDS * self.round_s)
    }

    /// Takes the `load` of the leader, which has `active_count` incomplete workers.
    pub fn update_load(&mut self, active_count: usize, load: &LeaderLoad) {
        self.active_count = active_count;
        (self.search_divisor, self.overload_factor) = (load.search_divisor, load.overload_factor);
    }

    /// Takes the load of the leader from the time scale of all requests.
    pub fn copy_load(&mut self, cluster: &Self) {
        (self.active_count, self.overload_factor) = (cluster.active_count, cluster.overload_factor);
        self.unreported_count = cluster.unreported_count;
        self.search_divisor = cluster.search_divisor;
    }

    /// Updates the remaining time and the round of `workers`. Their sources need at least `upload_s`.
    pub fn update_round(&mut self, settings: &Settings, workers: &[DownloadTime], upload_s: f64) {
        let remaining_times = || workers.iter().map(|worker| worker.remaining_s);
        let Some(download_s) = get_quantile(remaining_times(), TIME_LEFT_QUANTILE) else {
            return;
        };
        let time_left_s = download_s.max(upload_s);
        let count = workers.len() as f64;
        let total_s = workers.iter().map(|worker| worker.total_s).sum::<f64>() / count;
        let remaining_s = remaining_times().sum::<f64>() / count;
        self.mean_remaining_s = remaining_s;
        self.preferred_remaining_s = get_quantile(
            remaining_times(),
            PREFERRED_RATE_SHARE * remaining_s / time_left_s,
        )
        .unwrap_or(f64::INFINITY);
        // Requests that wait for their sources take longer than their download time.
        let wait_factor = (time_left_s / remaining_s).sqrt().clamp(1.0, 2.0);
        let round_s = total_s / settings.round_count * wait_factor;
        let start_share =
            MIN_ROUND_SHARE + (total_s - remaining_s).max(0.0) / (RAMP_ROUNDS * round_s);
        let end_share = (time_left_s / (2.0 * RAMP_ROUNDS * round_s)).max(MIN_ROUND_SHARE);
        let round_s = round_s * start_share.min(end_share).min(1.0);
        // A stream can be planned only as far ahead as its window.
        let limit_round = |round_s: f64| {
            let limits =
                (workers.iter()).map(|worker| round_s.min(worker.window_s / WINDOW_ROUNDS));
            limits.sum::<f64>() / count
        };
        let request_count = (self.active_count + self.unreported_count) as f64;
        let excess_count = (request_count - LARGE_REQUEST_COUNT).max(0.0);
        let stretched_s = limit_round(round_s.max(STRETCHED_ROUND_S * excess_count.sqrt()));
        self.stretch_factor =
            (stretched_s / limit_round(round_s).max(settings.min_round_s)).max(1.0);
        self.round_s = (stretched_s * self.overload_factor)
            .max(settings.min_round_s)
            .min(MAX_ROUND_S);
        self.time_left_s = time_left_s.max(self.round_s);
    }
}

pub fn get_quantile(values: impl Iterator<Item = f64>, quantile: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    let index = (values.len() as f64 * quantile) as usize;
    (index < values.len()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time scale of a job that is half complete, among `active_count` requests.
    fn create_time_scale(active_count: usize, window_s: f64) -> TimeScale {
        let worker = DownloadTime {
            total_s: 9.0,
            remaining_s: 4.5,
            window_s,
        };
        let mut time_scale = TimeScale::default();
        time_scale.update_load(active_count, &LeaderLoad::default());
        time_scale.update_round(&Settings::default(), &[worker], 0.0);
        time_scale
    }

    #[test]
    fn only_very_many_requests_stretch_a_round_and_not_beyond_a_window() {
        let describe = |active_count, window_s| {
            let time_scale = create_time_scale(active_count, window_s);
            (
                (time_scale.round_s * 10.0).round(),
                time_scale.is_stretched(),
            )
        };
        assert_eq!(describe(6000, f64::INFINITY), (2.0, false));
        assert_eq!(describe(128_000, f64::INFINITY), (42.0, true));
        assert_eq!(describe(128_000, 0.3 * WINDOW_ROUNDS), (3.0, false));
    }
}
