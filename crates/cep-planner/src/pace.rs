//! The planner's time scale, and each request's urgency on it.
//!
//! A *round* is a fixed share of the mean download time of the requests. Receivers report once per
//! round, and every link has a few rounds of work assigned. So the number of messages per request
//! depends neither on its bytes nor on the link rates.

use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;

/// A hot cell needs a few rounds per doubling of its copies, so long rounds starve large jobs.
const MAX_ROUND_S: f64 = 18.0;
/// Rounds start at this share of their length, so that the first cells spread quickly, and grow
/// until the urgent requests hold about this many rounds of data.
const FIRST_ROUND_SHARE: f64 = 0.25;
const RAMP_ROUNDS: f64 = 4.0;
/// Over the last rounds of a job they shrink to this share, so that all queues drain together.
const LAST_ROUND_SHARE: f64 = 0.4;
const FINAL_ROUNDS: f64 = 8.0;
/// The limit of the factor by which rounds are longer because requests wait for their sources.
const MAX_WAIT_FACTOR: f64 = 2.0;
/// The dispatcher's standing queue from which the leader is overloaded, the factors by which a
/// tick then lengthens and otherwise shortens the rounds, and the limit of their product.
const MAX_QUEUE_DELAY_ROUNDS: f64 = 0.2;
const OVERLOAD_GROWTH: f64 = 1.1;
const OVERLOAD_DECAY: f64 = 0.93;
const MAX_OVERLOAD_FACTOR: f64 = 6.0;
/// The number of requests up to which searches have their full size and assignments their least,
/// and the limit of the factor on the latter.
const FULL_SEARCH_REQUEST_COUNT: usize = 1500;
const MAX_ASSIGNMENT_FACTOR: f64 = 1.5;
/// The quantile of the requests' remaining times that counts as the job's, to ignore outliers.
const TIME_LEFT_QUANTILE: f64 = 0.98;
/// The remaining time of a request, over the mean, from which it lags.
const MIN_LAG_FACTOR: f64 = 1.05;
/// The size up to which a request is small whatever the round is.
const SMALL_REQUEST_BYTES: f64 = 131_072.0;

#[derive(Debug)]
pub struct Pace {
    pub round_s: f64,
    /// The estimated time until the current requests are complete.
    pub time_left_s: f64,
    /// The mean remaining download time of the incomplete workers.
    mean_remaining_s: f64,
    pub max_missing_bytes: f64,
    /// The number of incomplete workers.
    pub active_count: usize,
    /// The shortest time that a receiver has waited for the dispatcher since the last tick.
    min_queue_delay_s: Option<f64>,
    /// The factor by which rounds are longer because the leader is short of CPU time.
    pub overload_factor: f64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            round_s: 1.0,
            time_left_s: 1.0,
            mean_remaining_s: 1.0,
            max_missing_bytes: 1.0,
            active_count: 0,
            min_queue_delay_s: None,
            overload_factor: 1.0,
        }
    }
}

impl Pace {
    /// Scales the size of a search, so that the leader's work grows more slowly than the requests.
    pub fn scale_search(&self, count: usize) -> usize {
        (count * FULL_SEARCH_REQUEST_COUNT / self.active_count.max(1)).clamp(count / 4, count)
    }

    /// Returns the factor by which assignments are larger because there are many requests.
    pub fn get_assignment_factor(&self) -> f64 {
        (self.active_count as f64 / FULL_SEARCH_REQUEST_COUNT as f64)
            .sqrt()
            .clamp(1.0, MAX_ASSIGNMENT_FACTOR)
    }

    pub fn record_queue_delay(&mut self, delay_s: f64) {
        self.min_queue_delay_s = Some(delay_s.min(self.min_queue_delay_s.unwrap_or(delay_s)));
    }

    /// Lengthens the rounds while the dispatcher has a standing queue. Longer rounds have larger
    /// and fewer assignments, so an overloaded leader loses precision and not throughput.
    fn update_overload_factor(&mut self) {
        let delay_rounds = self.min_queue_delay_s.take().unwrap_or(0.0) / self.round_s;
        let change = if delay_rounds > MAX_QUEUE_DELAY_ROUNDS {
            OVERLOAD_GROWTH
        } else {
            OVERLOAD_DECAY
        };
        self.overload_factor = (self.overload_factor * change).clamp(1.0, MAX_OVERLOAD_FACTOR);
    }
}

pub fn get_quantile(values: impl Iterator<Item = f64>, quantile: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    let index = (values.len() as f64 * quantile) as usize;
    (index < values.len()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}

fn get_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    (count > 0.0).then(|| sum / count)
}

impl Planner {
    /// Returns the remaining download time of `request` over the job's. At 1 it has no slack.
    pub(crate) fn get_urgency(&self, request: &Request) -> f64 {
        if self.settings.minimize_mean_wait {
            self.get_shortness(request)
        } else {
            self.get_remaining_s(request) / self.pace.time_left_s
        }
    }

    /// Returns 0 for the request with the most unassigned bytes, and 1 for one without any.
    pub(crate) fn get_shortness(&self, request: &Request) -> f64 {
        let needed_bytes = request.get_missing_bytes() - request.assigned_bytes as f64;
        1.0 - (needed_bytes / self.pace.max_missing_bytes).clamp(0.0, 1.0)
    }

    pub(crate) fn is_critical(&self, request: &Request) -> bool {
        request.is_stage || self.get_urgency(request) >= self.settings.critical_urgency
    }

    /// Returns whether `request` will finish after nearly all others, even at its full rate.
    pub(crate) fn is_late(&self, request: &Request) -> bool {
        self.get_urgency(request) > 1.0
    }

    /// Returns whether `request` has no slack, and more left than the others have on average.
    pub(crate) fn is_lagging(&self, request: &Request) -> bool {
        self.is_critical(request)
            && self.get_remaining_s(request) > MIN_LAG_FACTOR * self.pace.mean_remaining_s
    }

    pub(crate) fn is_small(&self, request: &Request) -> bool {
        let round_bytes = self.typical.worker_bytes_per_s * self.pace.round_s;
        !request.is_stage && request.get_shape().total_bytes <= SMALL_REQUEST_BYTES.max(round_bytes)
    }

    /// Returns the bytes of first copies that `holder` has yet to be assigned, in all versions.
    pub(crate) fn get_first_copy_bytes(&self, holder: PeerKey) -> u64 {
        self.active_versions
            .iter()
            .filter_map(|version| self.versions[version].first_copies.get_load(holder))
            .sum()
    }

    fn get_remaining_s(&self, request: &Request) -> f64 {
        request.get_missing_bytes() / self.get_download_rate(request)
    }

    /// Updates the typical rates, the job's remaining time and the round.
    pub(crate) fn update_pace(&mut self) {
        self.pace.update_overload_factor();
        for key in self.holders.keys().collect::<Vec<_>>() {
            self.holders[key].first_copy_s =
                self.get_first_copy_bytes(key) as f64 / self.get_upload_rate(key);
        }
        let is_active = |request: &&Request| request.missing_cell_count > 0 && !request.is_stage;
        let workers: Vec<_> = self.requests.values().filter(is_active).collect();
        self.pace.active_count = workers.len();
        if workers.is_empty() {
            return;
        }
        self.typical = self.estimate_typical_rates(&workers);
        let missing_bytes = workers.iter().map(|request| request.get_missing_bytes());
        self.pace.max_missing_bytes = missing_bytes.fold(1.0, f64::max);
        let get_remaining_s = |request: &&Request| self.get_remaining_s(request);
        let download_times: Vec<_> = workers.iter().map(get_remaining_s).collect();
        self.pace.mean_remaining_s = get_mean(download_times.iter().copied()).unwrap_or_default();
        self.pace.time_left_s = self
            .holders
            .values()
            .map(|holder| holder.first_copy_s)
            .chain(get_quantile(download_times.into_iter(), TIME_LEFT_QUANTILE))
            .fold(f64::MIN_POSITIVE, f64::max);
        let round_s =
            self.compute_round_s(&workers).unwrap_or(MAX_ROUND_S) * self.pace.overload_factor;
        self.pace.round_s = round_s.max(self.settings.min_round_s).min(MAX_ROUND_S);
        self.pace.time_left_s = self.pace.time_left_s.max(self.pace.round_s);
    }

    fn compute_round_s(&self, workers: &[&Request]) -> Option<f64> {
        let get_total_s =
            |request: &Request| request.get_shape().total_bytes / self.get_download_rate(request);
        let total_s = get_mean(workers.iter().map(|request| get_total_s(request)))?;
        let remaining_s = self.pace.mean_remaining_s;
        let wait_factor = (self.pace.time_left_s / remaining_s)
            .sqrt()
            .clamp(1.0, MAX_WAIT_FACTOR);
        let round_s = total_s / self.settings.round_count * wait_factor;

        let critical = workers.iter().filter(|request| self.is_critical(request));
        let held_times =
            critical.map(|request| get_total_s(request) - self.get_remaining_s(request));
        let held_s = get_mean(held_times).unwrap_or(total_s - remaining_s);
        let start_share = FIRST_ROUND_SHARE + held_s.max(0.0) / (RAMP_ROUNDS * round_s);
        let end_share = LAST_ROUND_SHARE.max(self.pace.time_left_s / (FINAL_ROUNDS * round_s));
        Some(round_s * start_share.min(end_share).min(1.0))
    }
}
