//! Estimates the rate of every link from the peers' reports. Nobody configures a rate.
//!
//! A link is assumed to be as fast as the typical one until it shows otherwise, because the
//! throughput of a link without enough work says nothing about its capacity.

use cep_messages::dispatch::{Progress, UploadLoad};

use crate::assignments::ActiveAssignment;
use crate::pace::get_quantile;
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::request::Request;
use crate::uplink::Uplink;

/// Until a rate has been observed, a request of mean size is assumed to take this long, within
/// these rates. The first assignments are a fixed share of a request whatever these values are.
const ASSUMED_DOWNLOAD_S: f64 = 10.0;
const MIN_ASSUMED_BYTES_PER_S: f64 = 250_000.0;
const MAX_ASSUMED_BYTES_PER_S: f64 = 2e9;
/// The least assumed upload rate of a holder, over the typical download rate.
const ASSUMED_HOLDER_FACTOR: f64 = 2.0;
/// The quantile of the observed rates that is typical.
const TYPICAL_QUANTILE: f64 = 0.85;
/// The factor by which one tick can lower the typical rate. The first samples are too low.
const MAX_TYPICAL_DECLINE: f64 = 0.9;

/// The delay of an assignment that suggests a slower download link than estimated, and the factor
/// by which each round of it lowers the estimate's upper bound.
const LATE_ROUNDS: f64 = 0.5;
const LIMIT_DECAY: f64 = 0.85;
/// The factor by which each round lowers a peak that the receiver no longer reports. Its first
/// reports can include a burst, and with too high a rate it would become urgent too late.
const PEAK_DECAY: f64 = 0.95;
/// The share of its rate from which a download link is the limit.
const BUSY_DOWNLINK_SHARE: f64 = 0.8;

/// The share of the typical download rate below which an uplink is weak.
const WEAK_UPLINK_SHARE: f64 = 0.25;
/// The rounds over which an upload rate is averaged, and the least time.
const UPLOAD_WINDOW_ROUNDS: f64 = 3.0;
const MIN_UPLOAD_WINDOW_S: f64 = 0.5;

/// The rates that are assumed for a link that has not shown another.
#[derive(Debug)]
pub struct TypicalRates {
    /// Of either link of a worker.
    pub worker_bytes_per_s: f64,
    pub holder_bytes_per_s: f64,
    /// Whether they have been observed, so that estimated times can be compared with a clock.
    pub is_measured: bool,
}

impl Default for TypicalRates {
    fn default() -> Self {
        Self {
            worker_bytes_per_s: MIN_ASSUMED_BYTES_PER_S,
            holder_bytes_per_s: ASSUMED_HOLDER_FACTOR * MIN_ASSUMED_BYTES_PER_S,
            is_measured: false,
        }
    }
}

/// The observations of a receiver's download link.
#[derive(Debug)]
pub struct Downlink {
    /// The highest recent throughput, which is a lower bound of the capacity.
    peak_bytes_per_s: f64,
    /// An upper bound of the capacity, which falls while the receiver is late with a full queue.
    max_bytes_per_s: f64,
    /// The throughput up to `reported_at`, the time of the last progress report.
    recent_bytes_per_s: f64,
    pub reported_at: f64,
}

impl Default for Downlink {
    fn default() -> Self {
        Self {
            peak_bytes_per_s: 0.0,
            max_bytes_per_s: f64::INFINITY,
            recent_bytes_per_s: 0.0,
            reported_at: 0.0,
        }
    }
}

impl Planner {
    pub(crate) fn get_download_rate(&self, request: &Request) -> f64 {
        let downlink = &request.downlink;
        self.typical
            .worker_bytes_per_s
            .min(downlink.max_bytes_per_s)
            .max(downlink.peak_bytes_per_s)
    }

    pub(crate) fn get_upload_rate(&self, source: PeerKey) -> f64 {
        self.get_link_rate(&self.uplinks[self.uplinks[source].owner])
    }

    fn get_link_rate(&self, uplink: &Uplink) -> f64 {
        uplink.get_rate(if uplink.is_holder {
            self.typical.holder_bytes_per_s
        } else {
            self.typical.worker_bytes_per_s
        })
    }

    /// Returns the rounds of work that are assigned to the link of `source`.
    pub(crate) fn get_upload_rounds(&self, source: PeerKey) -> f64 {
        let uplink = &self.uplinks[self.uplinks[source].owner];
        uplink.backlog_bytes as f64 / (self.get_link_rate(uplink) * self.pace.round_s)
    }

    /// Returns the rounds in which `request` downloads `bytes`.
    pub(crate) fn get_download_rounds(&self, request: &Request, bytes: u64) -> f64 {
        bytes as f64 / (self.get_download_rate(request) * self.pace.round_s)
    }

    /// Returns the current throughput of `request`.
    pub(crate) fn get_throughput(&self, request: &Request) -> f64 {
        if self.now - request.downlink.reported_at < 2.0 * self.pace.round_s {
            request.downlink.recent_bytes_per_s
        } else {
            0.0
        }
    }

    pub(crate) fn is_download_link_busy(&self, request: &Request) -> bool {
        self.get_throughput(request) >= BUSY_DOWNLINK_SHARE * self.get_download_rate(request)
    }

    pub(crate) fn record_upload_load(&mut self, key: PeerKey, load: UploadLoad) {
        let window_s = MIN_UPLOAD_WINDOW_S.max(UPLOAD_WINDOW_ROUNDS * self.pace.round_s);
        let (meter, uplink) = (&mut self.peers[key].meter, &mut self.uplinks[key]);
        meter.record_load(self.now, load, window_s);
        uplink.update_rate(meter, window_s);
        uplink.silent_until = 0.0;
    }

    /// Keeps a lagging worker from relaying over a weak uplink. Its own pulls would wait there behind
    /// the responses, which slows its download by more than the others gain.
    pub(crate) fn update_uplink_reservation(&mut self, key: PeerKey) {
        let max_weak_rate = WEAK_UPLINK_SHARE * self.typical.worker_bytes_per_s;
        self.uplinks[key].is_reserved =
            self.get_upload_rate(key) < max_weak_rate && self.is_lagging(&self.requests[key]);
    }

    /// Updates the estimate of a download link. Call it before `progress` is otherwise applied.
    pub(crate) fn record_download(&mut self, key: PeerKey, progress: &Progress) {
        let request = &self.requests[key];
        let (rate, is_limiting) = (
            self.get_download_rate(request),
            self.is_downlink_limiting(request),
        );
        let new_bytes = progress.held_bytes.saturating_sub(request.held_bytes) as f64
            * request.get_shape().overhead_factor;
        let downlink = &mut self.requests[key].downlink;
        let elapsed_s = self.now - std::mem::replace(&mut downlink.reported_at, self.now);
        let window_s = self.pace.round_s.max(elapsed_s);
        let weight = elapsed_s / window_s;
        if is_limiting && downlink.peak_bytes_per_s > 0.0 {
            downlink.max_bytes_per_s = rate * LIMIT_DECAY.powf(weight);
        }
        downlink.peak_bytes_per_s = (downlink.peak_bytes_per_s * PEAK_DECAY.powf(weight))
            .max(progress.download_bytes_per_s as f64);
        downlink.recent_bytes_per_s =
            downlink.recent_bytes_per_s * (1.0 - weight) + new_bytes / window_s;
    }

    /// Returns whether `request` has plenty of work, and is late with a source that has capacity.
    fn is_downlink_limiting(&self, request: &Request) -> bool {
        let is_late = |assignment: &ActiveAssignment| {
            let has_capacity = |uplink: &Uplink| !self.peers[uplink.owner].meter.is_saturated();
            assignment.depth == 0
                && self.now > assignment.due_at + LATE_ROUNDS * self.pace.round_s
                && self
                    .uplinks
                    .get(assignment.source)
                    .is_some_and(has_capacity)
        };
        !self.is_underfilled(request) && request.assignments.iter().any(is_late)
    }

    /// Returns the typical rates of the holders and of the incomplete `workers`.
    pub(crate) fn estimate_typical_rates(&self, workers: &[&Request]) -> TypicalRates {
        let peaks = workers
            .iter()
            .map(|request| request.downlink.peak_bytes_per_s);
        let floor = self.typical.worker_bytes_per_s * MAX_TYPICAL_DECLINE;
        let observed = get_quantile(peaks.filter(|&rate| rate > 0.0), TYPICAL_QUANTILE);
        let worker_bytes_per_s = match observed {
            Some(rate) => rate.max(floor),
            None if self.typical.is_measured => self.typical.worker_bytes_per_s,
            None => {
                let sizes = workers
                    .iter()
                    .map(|request| request.get_shape().total_bytes);
                (sizes.sum::<f64>() / workers.len() as f64 / ASSUMED_DOWNLOAD_S)
                    .clamp(MIN_ASSUMED_BYTES_PER_S, MAX_ASSUMED_BYTES_PER_S)
            }
        };
        let holder_rates = self
            .holders
            .keys()
            .filter_map(|key| self.uplinks[key].get_measured_rate());
        let holder_rate = get_quantile(holder_rates, TYPICAL_QUANTILE).unwrap_or(0.0);
        TypicalRates {
            worker_bytes_per_s,
            holder_bytes_per_s: holder_rate.max(ASSUMED_HOLDER_FACTOR * worker_bytes_per_s),
            is_measured: self.typical.is_measured || observed.is_some_and(|rate| rate >= floor),
        }
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::PeerId;

    use super::*;
    use crate::peer::Peer;

    /// Returns a planner whose only worker has reported each of `rates` for one round.
    fn report_rates(rates: impl IntoIterator<Item = u64>) -> (Planner, PeerKey) {
        let mut planner = Planner::new(1);
        let key = planner.peers.insert(Peer::new(PeerId(1), None));
        planner.requests.insert(key, Request::create_unreported());
        for download_bytes_per_s in rates {
            planner.now += planner.pace.round_s;
            let progress = Progress {
                download_bytes_per_s,
                ..Progress::default()
            };
            planner.record_download(key, &progress);
        }
        (planner, key)
    }

    fn estimate_download_rate(rates: impl IntoIterator<Item = u64>) -> f64 {
        let (planner, key) = report_rates(rates);
        planner.get_download_rate(&planner.requests[key])
    }

    #[test]
    fn a_burst_decays_to_the_reported_rate() {
        let after_burst = |round_count| {
            let steady = std::iter::repeat_n(1_000_000, round_count);
            estimate_download_rate([2_000_000].into_iter().chain(steady))
        };
        assert_eq!(after_burst(0), 2e6);
        assert_eq!(after_burst(1), 2e6 * PEAK_DECAY);
        assert_eq!(after_burst(20), 1e6);
    }

    #[test]
    fn a_receiver_without_enough_work_keeps_the_typical_rate() {
        assert_eq!(estimate_download_rate([1000; 20]), MIN_ASSUMED_BYTES_PER_S);
    }

    #[test]
    fn the_typical_rate_rises_at_once_and_declines_gradually() {
        let estimate_typical_rate = |rate| {
            let (planner, key) = report_rates([rate]);
            let typical = planner.estimate_typical_rates(&[&planner.requests[key]]);
            (typical.worker_bytes_per_s, typical.is_measured)
        };
        assert_eq!(estimate_typical_rate(1_000_000), (1e6, true));
        let floor = MIN_ASSUMED_BYTES_PER_S * MAX_TYPICAL_DECLINE;
        assert_eq!(estimate_typical_rate(1000), (floor, false));
    }
}
