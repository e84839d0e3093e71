//! The planner's time scale, derived from observed rates, and its periodic work.
//!
//! A *round* is a fixed share of the download time of a request of mean size. Receivers report
//! once per round, and every link has a few rounds of work assigned. So the number of messages per
//! request depends neither on its bytes nor on the link rates.

use std::time::Duration;

use cep_layout::VersionId;

use crate::peer::{PeerKey, Uplink};
use crate::planner::Planner;
use crate::request::Request;

const MAX_ROUND_S: f64 = 30.0;
/// Rounds start at this share of their length, so that the first cells spread quickly, and grow
/// until the requests hold about this many rounds of data.
const FIRST_ROUND_SHARE: f64 = 0.25;
const RAMP_ROUNDS: f64 = 4.0;
/// Over the last rounds of a job they shrink to this share, so that all queues drain together.
const LAST_ROUND_SHARE: f64 = 0.4;
const FINAL_ROUNDS: f64 = 8.0;
/// The number of requests up to which searches have their full size.
const FULL_SEARCH_REQUEST_COUNT: usize = 1500;
const MAX_QUEUE_DELAY_ROUNDS: f64 = 0.2;
const MAX_OVERLOAD_FACTOR: f64 = 6.0;
/// The limit of the factor by which rounds are longer because requests wait for their sources.
const MAX_WAIT_FACTOR: f64 = 2.0;
/// The quantile of the peak download rates that is typical. Starved receivers have low peaks.
const TYPICAL_RATE_QUANTILE: f64 = 0.85;
/// The factor by which one tick can lower the typical rate.
const MAX_RATE_DECLINE: f64 = 0.9;
/// The interval of the periodic work, unless that is below 1/16 or above 1/2 of a round.
const TICK_S: f64 = 0.25;
/// Until a rate has been observed, a request of mean size is assumed to take this long, within
/// these rates. The first assignments are a fixed share of a request whatever these values are.
const ASSUMED_DOWNLOAD_S: f64 = 10.0;
const MIN_ASSUMED_BYTES_PER_S: f64 = 250_000.0;
const MAX_ASSUMED_BYTES_PER_S: f64 = 2e9;
/// The assumed upload rate of a holder over the typical download rate, until it is measured.
const ASSUMED_HOLDER_FACTOR: f64 = 2.0;
/// The quantile of the requests' remaining times that counts as the job's, to ignore outliers.
const TIME_LEFT_QUANTILE: f64 = 0.98;
/// The time without a report, in rounds and in seconds, after which a loaded source is suspended.
const SILENCE_ROUNDS: f64 = 4.0;
const MIN_SILENCE_S: f64 = 0.75;
/// The size up to which a request is small whatever the round is.
const SMALL_REQUEST_BYTES: f64 = 131_072.0;
/// The share of its rate from which a receiver's link is the limit.
const BUSY_LINK_SHARE: f64 = 0.8;

#[derive(Debug)]
pub struct Pace {
    pub round_s: f64,
    /// The download rate that is assumed for every link that has not shown another.
    pub typical_bytes_per_s: f64,
    /// The upload rate that is assumed for a holder that has not shown another.
    pub holder_bytes_per_s: f64,
    /// Whether `typical_bytes_per_s` has been observed, so that times can be compared with a clock.
    pub is_measured: bool,
    /// The estimated time until the current requests are complete.
    pub time_left_s: f64,
    pub max_missing_bytes: f64,
    /// The number of incomplete workers at the last tick, and of those that have joined since.
    pub active_count: usize,
    pub joined_count: usize,
    /// The versions with an incomplete request.
    pub active_versions: Vec<VersionId>,
    pub next_tick_at: Option<Duration>,
    /// The shortest time that a receiver has waited for the dispatcher since the last tick.
    min_queue_delay_s: Option<f64>,
    /// The factor by which rounds are longer because the leader is short of CPU time.
    overload_factor: f64,
}

impl Pace {
    /// Scales the size of a search, so that the leader's work grows more slowly than the requests.
    pub fn scale_search(&self, count: usize) -> usize {
        (count * FULL_SEARCH_REQUEST_COUNT / self.active_count.max(1)).clamp(count / 4, count)
    }

    pub fn record_queue_delay(&mut self, delay_s: f64) {
        self.min_queue_delay_s = Some(
            self.min_queue_delay_s
                .map_or(delay_s, |min| min.min(delay_s)),
        );
    }

    /// Lengthens the rounds while the dispatcher has a standing queue. Longer rounds have larger
    /// and fewer assignments, so an overloaded leader loses precision and not throughput.
    fn update_overload_factor(&mut self) {
        let delay_rounds = self.min_queue_delay_s.take().unwrap_or(0.0) / self.round_s;
        let change = if delay_rounds > MAX_QUEUE_DELAY_ROUNDS {
            1.1
        } else {
            0.93
        };
        self.overload_factor = (self.overload_factor * change).clamp(1.0, MAX_OVERLOAD_FACTOR);
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            round_s: TICK_S,
            typical_bytes_per_s: MIN_ASSUMED_BYTES_PER_S,
            holder_bytes_per_s: ASSUMED_HOLDER_FACTOR * MIN_ASSUMED_BYTES_PER_S,
            is_measured: false,
            time_left_s: ASSUMED_DOWNLOAD_S,
            max_missing_bytes: 1.0,
            active_count: 0,
            joined_count: 0,
            active_versions: Vec::new(),
            next_tick_at: None,
            min_queue_delay_s: None,
            overload_factor: 1.0,
        }
    }
}

fn get_quantile(mut values: Vec<f64>, quantile: f64) -> Option<f64> {
    let index = (values.len() as f64 * quantile) as usize;
    (index < values.len()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
}

impl Planner {
    pub(crate) fn get_download_rate(&self, request: &Request) -> f64 {
        (request.peak_bytes_per_s).max(self.pace.typical_bytes_per_s.min(request.max_bytes_per_s))
    }

    pub(crate) fn get_upload_rate(&self, source: PeerKey) -> f64 {
        let owner = &self.peers[self.peers[source].link_owner];
        owner.uplink.get_rate(match owner.node {
            Some(_) => self.pace.holder_bytes_per_s,
            None => self.pace.typical_bytes_per_s,
        })
    }

    /// Returns the rounds of work that are assigned to the link of `source`.
    pub(crate) fn get_upload_rounds(&self, source: PeerKey) -> f64 {
        let uplink = &self.peers[self.peers[source].link_owner].uplink;
        uplink.backlog_bytes as f64 / (self.get_upload_rate(source) * self.pace.round_s)
    }

    /// Returns the rounds in which `request` downloads `bytes`.
    pub(crate) fn get_download_rounds(&self, request: &Request, bytes: u64) -> f64 {
        bytes as f64 / (self.get_download_rate(request) * self.pace.round_s)
    }

    /// Returns the remaining download time of `request` over the job's. At 1 it has no slack.
    pub(crate) fn get_urgency(&self, request: &Request) -> f64 {
        request.get_missing_bytes() / (self.get_download_rate(request) * self.pace.time_left_s)
    }

    pub(crate) fn is_critical(&self, request: &Request) -> bool {
        request.is_stage || self.get_urgency(request) >= self.settings.critical_urgency
    }

    pub(crate) fn is_small(&self, request: &Request) -> bool {
        let round_bytes = self.pace.typical_bytes_per_s * self.pace.round_s;
        !request.is_stage && request.get_shape().total_bytes <= SMALL_REQUEST_BYTES.max(round_bytes)
    }

    pub(crate) fn is_download_link_busy(&self, request: &Request) -> bool {
        self.now - request.progress_at < 2.0 * self.pace.round_s
            && request.recent_bytes_per_s >= BUSY_LINK_SHARE * self.get_download_rate(request)
    }

    /// Records that a request has missing cells. The time scale follows at once if the number of
    /// requests has doubled.
    pub(crate) fn record_demand(&mut self, now: Duration, version: VersionId) {
        if !self.pace.active_versions.contains(&version) {
            self.pace.active_versions.push(version);
        }
        self.pace.joined_count += 1;
        if self.pace.joined_count > self.pace.active_count || self.pace.next_tick_at.is_none() {
            self.pace.next_tick_at = Some(now);
        }
    }

    pub(crate) fn run_tick(&mut self, now: Duration) {
        let is_growing = self.pace.joined_count * 20 > self.pace.active_count;
        let (was_measured, old_round_s) = (self.pace.is_measured, self.pace.round_s);
        self.update_pace();
        if !was_measured {
            self.scale_due_times(self.pace.round_s / old_round_s);
        }
        self.suspend_silent_sources();
        for version in self.pace.active_versions.clone() {
            if self.settings.first_copy_flow {
                self.start_flow(version);
            }
            if self.settings.staging && !is_growing {
                self.stage_hot_cells(version);
            }
        }
        let has_stages = self.stop_unused_stages();
        self.queue_periodic_dispatch();
        let tick = Duration::from_secs_f64(
            TICK_S.clamp(self.pace.round_s / 16.0, self.pace.round_s / 2.0),
        );
        let is_active = has_stages || !self.pace.active_versions.is_empty();
        self.pace.next_tick_at = is_active.then_some(now + tick.max(Duration::from_millis(1)));
    }

    fn update_pace(&mut self) {
        let incomplete =
            || (self.requests.values()).filter(|request| request.missing_cell_count > 0);
        let mut versions: Vec<_> = incomplete().map(|request| request.version).collect();
        versions.dedup();
        versions.sort_unstable();
        versions.dedup();
        let workers: Vec<_> = incomplete().filter(|request| !request.is_stage).collect();
        self.pace.active_versions = versions;
        (self.pace.active_count, self.pace.joined_count) = (workers.len(), 0);
        if workers.is_empty() {
            return;
        }

        let sizes = workers
            .iter()
            .map(|request| request.get_shape().total_bytes);
        let mean_bytes = sizes.sum::<f64>() / workers.len() as f64;
        let rates = (workers.iter())
            .map(|request| request.peak_bytes_per_s)
            .filter(|&rate| rate > 0.0);
        if let Some(rate) = get_quantile(rates.collect(), TYPICAL_RATE_QUANTILE) {
            // The first samples come from receivers that have had little to pull.
            let floor = self.pace.typical_bytes_per_s * MAX_RATE_DECLINE;
            self.pace.typical_bytes_per_s = rate.max(floor);
            self.pace.is_measured |= rate >= floor;
        } else if !self.pace.is_measured {
            self.pace.typical_bytes_per_s = (mean_bytes / ASSUMED_DOWNLOAD_S)
                .clamp(MIN_ASSUMED_BYTES_PER_S, MAX_ASSUMED_BYTES_PER_S);
        }
        let uplinks = self.holders.keys().map(|holder| &self.peers[holder].uplink);
        let holder_rate = get_quantile(
            uplinks.filter_map(Uplink::get_measured_rate).collect(),
            TYPICAL_RATE_QUANTILE,
        );
        self.pace.holder_bytes_per_s =
            (ASSUMED_HOLDER_FACTOR * self.pace.typical_bytes_per_s).max(holder_rate.unwrap_or(0.0));
        let round_s = mean_bytes / self.pace.typical_bytes_per_s / self.settings.round_count;
        let held_bytes: f64 = workers
            .iter()
            .map(|request| request.held_bytes as f64)
            .sum();
        let held_rounds =
            self.settings.round_count * held_bytes / (mean_bytes * workers.len() as f64);
        let scale = (FIRST_ROUND_SHARE + held_rounds / RAMP_ROUNDS).min(1.0);
        let missing_bytes: f64 = workers
            .iter()
            .map(|request| request.get_missing_bytes())
            .sum();
        let download_s = missing_bytes / workers.len() as f64 / self.pace.typical_bytes_per_s;
        let wait_factor = (self.pace.time_left_s / download_s)
            .sqrt()
            .clamp(1.0, MAX_WAIT_FACTOR);
        self.pace.update_overload_factor();
        let scale = scale.min(
            (self.pace.time_left_s / (FINAL_ROUNDS * round_s * wait_factor)).max(LAST_ROUND_SHARE),
        );
        let round_s = round_s * scale * wait_factor * self.pace.overload_factor;
        self.pace.round_s = round_s.max(self.settings.min_round_s).min(MAX_ROUND_S);

        let missing_bytes = workers.iter().map(|request| request.get_missing_bytes());
        self.pace.max_missing_bytes = missing_bytes.fold(1.0, f64::max);
        let download_times = (workers.iter())
            .map(|request| request.get_missing_bytes() / self.get_download_rate(request));
        let download_s = get_quantile(download_times.collect(), TIME_LEFT_QUANTILE);
        for key in self.holders.keys().collect::<Vec<_>>() {
            self.holders[key].first_copy_s =
                self.get_first_copy_bytes(key) as f64 / self.get_upload_rate(key);
        }
        let first_copy_times = self.holders.values().map(|holder| holder.first_copy_s);
        self.pace.time_left_s = first_copy_times
            .chain(download_s)
            .fold(self.pace.round_s, f64::max);
    }

    /// Returns the bytes of first copies that `holder` has yet to be assigned, in all versions.
    pub(crate) fn get_first_copy_bytes(&self, holder: PeerKey) -> u64 {
        (self.pace.active_versions.iter())
            .filter_map(|version| self.versions[version].first_copies.get_load(holder))
            .sum()
    }

    /// Suspends the sources that have work and do not report, until their next report.
    fn suspend_silent_sources(&mut self) {
        let silence_s = MIN_SILENCE_S.max(SILENCE_ROUNDS * self.pace.round_s);
        self.release_stalled_assignments(self.now - silence_s);
        for uplink in self.peers.values_mut().map(|peer| &mut peer.uplink) {
            if uplink.backlog_bytes > 0 && self.now - uplink.report_expected_since > silence_s {
                uplink.silent_until = self.now + 2.0 * silence_s;
            }
        }
    }
}
