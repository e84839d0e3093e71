//! Estimates the rate of a link from the peers' reports. Nobody configures a rate.
//!
//! A link is assumed to have its prior rate until it shows otherwise, because the throughput of a
//! link without enough work says nothing about its capacity.

use cep_messages::dispatch::UploadLoad;

use crate::peers::PeerKey;

/// A peer counts its link as busy only while responses queue in the process, which starts well
/// above the mean load. The link's utilization is about this power of the busy share.
const UTILIZATION_EXPONENT: f64 = 0.3;
/// The busy share from which an uplink's throughput over its utilization estimates its capacity,
/// and that from which it delays its receivers.
const MEASURED_BUSY_SHARE: f64 = 0.2;
const SATURATED_BUSY_SHARE: f64 = 0.5;
/// The factor by which each round lowers a peak rate, which may include a burst.
const PEAK_DECAY: f64 = 0.95;

/// The late share of its backlog, and the number of late receivers, from which an uplink limits them.
const LIMITING_LATE_SHARE: f64 = 0.3;
const LIMITING_RECEIVER_COUNT: u32 = 3;
/// The share of its peak throughput below which late assignments have other causes, and the time in
/// which that peak halves. A lower estimate would otherwise lower the throughput, and so confirm itself.
const LIMITING_PEAK_SHARE: f64 = 0.7;
const PEAK_HALF_LIFE_S: f64 = 30.0;

/// The share of the ratio between an estimate and the peak that a round of late assignments removes.
const LATE_WEIGHT: f64 = 0.7;

/// The part of a backlog that is late although its receivers have free capacity.
#[derive(Debug, Default)]
struct LateLoad {
    byte_count: u64,
    receiver_count: u32,
    last_receiver: PeerKey,
}

/// The capacity of a source, from its own counters. Its busy time includes waits for its disk.
///
/// A source that its cores limit reports no busy time. Only its late assignments show that limit.
#[derive(Debug, Default)]
pub struct UploadMeter {
    pub load: UploadLoad,
    load_at: Option<f64>,
    /// The later of the last report and the time at which the backlog became positive.
    pub report_expected_since: f64,
    /// Exponentially decaying sums of the counters' increments.
    recent_bytes: f64,
    recent_busy_s: f64,
    recent_elapsed_s: f64,
    /// The same sum of the time in which it was busy or `delays_receivers`.
    recent_limited_s: f64,
    late_load: LateLoad,
    peak_bytes_per_s: f64,
    delays_receivers: bool,
    /// The estimated capacity if `is_measured`, and otherwise a lower bound of it.
    bytes_per_s: f64,
    is_measured: bool,
}

impl UploadMeter {
    pub fn get_measured_rate(&self) -> Option<f64> {
        self.is_measured.then_some(self.bytes_per_s.max(1.0))
    }

    pub fn get_rate(&self, prior: f64) -> f64 {
        self.get_measured_rate()
            .unwrap_or(self.bytes_per_s.max(prior))
    }

    /// Returns the rate at which the link is sending. A peer reports only while it sends.
    pub fn get_throughput(&self, now: f64) -> f64 {
        let is_sending =
            self.load_at.is_some_and(|time| now - time < 2.0) && self.recent_elapsed_s > 0.0;
        if is_sending {
            self.recent_bytes / self.recent_elapsed_s
        } else {
            0.0
        }
    }

    /// Returns the bytes that the peer has sent between its last report and `load`.
    pub fn count_new_bytes(&self, load: UploadLoad) -> u64 {
        let byte_count = load.sent_bytes.saturating_sub(self.load.sent_bytes);
        self.load_at.map_or(0, |_| byte_count)
    }

    pub fn is_saturated(&self) -> bool {
        self.recent_busy_s > SATURATED_BUSY_SHARE * self.recent_elapsed_s
    }

    /// Returns whether it is saturated, or its late assignments show another limit.
    pub fn is_limited(&self) -> bool {
        self.delays_receivers
            || self.recent_limited_s > SATURATED_BUSY_SHARE * self.recent_elapsed_s
    }

    /// Records `byte_count` late bytes. The calls for one `receiver` must be consecutive.
    pub fn record_late_bytes(&mut self, receiver: PeerKey, byte_count: u64) {
        let late = &mut self.late_load;
        late.byte_count += byte_count;
        late.receiver_count += u32::from(late.last_receiver != receiver);
        late.last_receiver = receiver;
    }

    /// Compares the late bytes since the last call with `backlog_bytes`, of which `common_late_share` would
    /// be late at any source.
    pub fn update_lateness(&mut self, backlog_bytes: u64, common_late_share: f64) {
        let late = std::mem::take(&mut self.late_load);
        self.delays_receivers = late.receiver_count >= LIMITING_RECEIVER_COUNT
            && self.recent_bytes
                >= LIMITING_PEAK_SHARE * self.peak_bytes_per_s * self.recent_elapsed_s
            && late.byte_count as f64
                >= (LIMITING_LATE_SHARE + common_late_share) * backlog_bytes as f64;
    }

    /// Ends a time without a backlog, which says nothing about the link.
    pub fn end_idle_time(&mut self, now: f64) {
        self.report_expected_since = now;
        self.load_at = self.load_at.map(|_| now);
    }

    /// Adds the increments of the peer's counters to the averages over about `window_s`.
    pub fn record_load(&mut self, now: f64, load: UploadLoad, window_s: f64) {
        self.report_expected_since = now;
        let previous = std::mem::replace(&mut self.load, load);
        let Some(previous_at) = self.load_at.replace(now) else {
            return;
        };
        let busy_s = load.busy_ms.saturating_sub(previous.busy_ms) as f64 / 1000.0;
        let elapsed_s = (now - previous_at).max(busy_s);
        let decay = (-elapsed_s / window_s).exp();
        self.recent_bytes =
            self.recent_bytes * decay + load.sent_bytes.saturating_sub(previous.sent_bytes) as f64;
        self.recent_busy_s = self.recent_busy_s * decay + busy_s;
        let limited_s = if self.delays_receivers {
            elapsed_s
        } else {
            busy_s
        };
        self.recent_limited_s = self.recent_limited_s * decay + limited_s;
        self.recent_elapsed_s = self.recent_elapsed_s * decay + elapsed_s;
        if self.recent_elapsed_s < window_s / 4.0 {
            return;
        }
        let old_peak = self.peak_bytes_per_s * (-elapsed_s / PEAK_HALF_LIFE_S).exp2();
        self.peak_bytes_per_s = old_peak.max(self.recent_bytes / self.recent_elapsed_s);
        let busy_share = self.recent_limited_s / self.recent_elapsed_s;
        let utilization = busy_share
            .max(MEASURED_BUSY_SHARE / 4.0)
            .powf(UTILIZATION_EXPONENT);
        let rate = self.recent_bytes / self.recent_elapsed_s / utilization;
        if busy_share > MEASURED_BUSY_SHARE && rate > 0.0 {
            let is_inferred = self.recent_busy_s <= MEASURED_BUSY_SHARE * self.recent_elapsed_s;
            let min_rate = LIMITING_PEAK_SHARE * self.peak_bytes_per_s * f64::from(is_inferred);
            (self.bytes_per_s, self.is_measured) = (rate.max(min_rate), true);
        } else {
            self.bytes_per_s = self.bytes_per_s.max(rate);
        }
    }
}

/// The capacity of a link that has no counters: a receiver's downlink, or a link of a location.
#[derive(Debug)]
pub struct DelayMeter {
    /// The highest recent throughput, which is a lower bound of the capacity.
    pub peak_bytes_per_s: f64,
    /// An upper bound of the capacity, which falls while assignments are late because of the link.
    max_bytes_per_s: f64,
    /// The throughput up to `updated_at`.
    recent_bytes_per_s: f64,
    pub updated_at: f64,
}

/// What a link has done since the last update of its [`DelayMeter`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    pub byte_count: f64,
    /// A rate that the link has sustained, if its peer measures one.
    pub peak_bytes_per_s: Option<f64>,
    /// Whether assignments are late although their source has free capacity.
    pub is_late: bool,
}

impl DelayMeter {
    pub fn new(now: f64) -> Self {
        Self {
            peak_bytes_per_s: 0.0,
            max_bytes_per_s: f64::INFINITY,
            recent_bytes_per_s: 0.0,
            updated_at: now,
        }
    }

    pub fn get_rate(&self, prior: f64) -> f64 {
        prior
            .min(self.max_bytes_per_s)
            .max(self.peak_bytes_per_s)
            .max(1.0)
    }

    pub fn get_throughput(&self, now: f64, round_s: f64) -> f64 {
        if now - self.updated_at < 2.0 * round_s {
            self.recent_bytes_per_s
        } else {
            0.0
        }
    }

    pub fn update(&mut self, now: f64, round_s: f64, prior: f64, observation: Observation) {
        let elapsed_s = now - std::mem::replace(&mut self.updated_at, now);
        let window_s = round_s.max(elapsed_s);
        let weight = elapsed_s / window_s;
        self.recent_bytes_per_s =
            self.recent_bytes_per_s * (1.0 - weight) + observation.byte_count / window_s;
        let peak_bytes_per_s = observation
            .peak_bytes_per_s
            .unwrap_or(self.recent_bytes_per_s);
        self.peak_bytes_per_s =
            peak_bytes_per_s.max(self.peak_bytes_per_s * PEAK_DECAY.powf(weight));
        if observation.is_late && self.peak_bytes_per_s > 0.0 {
            let rate = self.get_rate(prior);
            self.max_bytes_per_s = rate * (self.peak_bytes_per_s / rate).powf(LATE_WEIGHT * weight);
        } else if self.max_bytes_per_s.is_finite() && observation.peak_bytes_per_s.is_none() {
            // Nothing else would show that a link without its own peaks has become faster.
            self.max_bytes_per_s = self.get_rate(prior) / PEAK_DECAY.powf(weight / 2.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_upload_rate(bytes_per_s: u64, busy_ms_per_s: u64) -> f64 {
        let mut meter = UploadMeter::default();
        for second in 0..5 {
            let load = UploadLoad {
                sent_bytes: bytes_per_s * second,
                busy_ms: busy_ms_per_s * second,
            };
            meter.record_load(second as f64, load, 3.0);
        }
        meter.get_rate(1000.0).round()
    }

    fn estimate_download_rate(peaks: impl IntoIterator<Item = f64>, is_late: bool) -> f64 {
        let mut meter = DelayMeter::new(0.0);
        for (second, peak) in (1..).zip(peaks) {
            let observation = Observation {
                byte_count: peak,
                peak_bytes_per_s: Some(peak),
                is_late,
            };
            meter.update(f64::from(second), 1.0, 1000.0, observation);
        }
        meter.get_rate(1000.0).round()
    }

    #[test]
    fn only_a_saturated_uplink_lowers_the_estimate() {
        assert_eq!(estimate_upload_rate(100, 1000), 100.0);
        assert_eq!(estimate_upload_rate(100, 50), 1000.0);
        assert!(estimate_upload_rate(5000, 0) > 10_000.0);
    }

    #[test]
    fn late_bytes_of_several_receivers_measure_an_uplink_without_busy_time() {
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        let receivers = [(); 3].map(|()| keys.insert(()));
        let estimate_rate = |receivers: &[PeerKey], backlog_bytes, common_late_share| {
            let mut meter = UploadMeter::default();
            for second in 0..5 {
                (receivers.iter()).for_each(|&key| meter.record_late_bytes(key, 100));
                meter.update_lateness(backlog_bytes, common_late_share);
                let load = UploadLoad {
                    sent_bytes: 100 * second,
                    busy_ms: 0,
                };
                meter.record_load(second as f64, load, 3.0);
            }
            (meter.get_rate(1000.0).round(), meter.is_limited())
        };
        assert_eq!(estimate_rate(&receivers, 500, 0.0), (100.0, true));
        assert_eq!(estimate_rate(&receivers, 500, 0.5), (1000.0, false));
        assert_eq!(estimate_rate(&receivers, 5000, 0.0), (1000.0, false));
        assert_eq!(estimate_rate(&[receivers[0]; 3], 500, 0.0), (1000.0, false));
    }

    #[test]
    fn late_bytes_do_not_lower_an_uplink_far_below_its_peak() {
        let (mut meter, mut load) = (UploadMeter::default(), UploadLoad::default());
        let mut keys = slotmap::SlotMap::<PeerKey, ()>::with_key();
        for second in 0..20 {
            (0..3).for_each(|_| meter.record_late_bytes(keys.insert(()), 100));
            meter.update_lateness(300, 0.0);
            load.sent_bytes += if second < 5 { 1000 } else { 100 };
            meter.record_load(f64::from(second), load, 3.0);
        }
        assert!(
            !meter.is_limited() && meter.get_rate(0.0) > 450.0,
            "{meter:?}"
        );
    }

    #[test]
    fn only_late_assignments_lower_a_downlink_below_its_prior() {
        assert_eq!(estimate_download_rate([100.0; 20], false), 1000.0);
        assert_eq!(estimate_download_rate([100.0; 20], true), 100.0);
    }

    #[test]
    fn a_burst_decays_to_the_reported_rate() {
        let estimate_after_burst =
            |count| estimate_download_rate([4000.0].into_iter().chain(vec![2000.0; count]), false);
        assert_eq!(
            [0, 1, 20].map(estimate_after_burst),
            [4000.0, 4000.0 * PEAK_DECAY, 2000.0]
        );
    }
}
