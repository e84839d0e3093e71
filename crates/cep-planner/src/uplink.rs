//! A source's upload link: its load, and the estimate of its capacity.

use cep_messages::dispatch::UploadLoad;

use crate::peer::PeerKey;

/// A peer counts its link as busy only while responses queue in the process, which starts well
/// above the mean load. The link's utilization is about this power of the busy share.
const UTILIZATION_EXPONENT: f64 = 0.3;
/// The busy share from which the throughput over the utilization estimates the capacity.
const MIN_BUSY_SHARE: f64 = 0.2;
/// The busy share from which a link delays its receivers.
const SATURATED_BUSY_SHARE: f64 = 0.5;
/// The utilization that is assumed at least, which bounds how fast an estimate grows.
const MIN_UTILIZATION: f64 = 0.4;

/// What a search reads of every candidate source. It has its own table, which fits a CPU cache.
#[derive(Debug)]
pub struct Uplink {
    /// The peer whose link carries this peer's uploads: a stage's holder, otherwise itself.
    pub owner: PeerKey,
    pub is_holder: bool,
    /// The bytes that are assigned to this link and not reported complete.
    pub backlog_bytes: u64,
    /// Set when a report is overdue, for example because the process is paused.
    pub silent_until: f64,
    /// Set after consecutive failures.
    pub failing_until: f64,
    /// Set while a worker needs the link for its own pulls.
    pub is_reserved: bool,
    /// The estimated capacity if `is_measured`, and otherwise a lower bound of it.
    bytes_per_s: f32,
    /// Whether the link has been saturated.
    is_measured: bool,
}

impl Uplink {
    pub fn new(owner: PeerKey) -> Self {
        Self {
            owner,
            is_holder: false,
            backlog_bytes: 0,
            silent_until: 0.0,
            failing_until: 0.0,
            is_reserved: false,
            bytes_per_s: 1.0,
            is_measured: false,
        }
    }

    /// Returns whether the peer should be a source only if there is no other.
    pub fn is_suspended(&self, now: f64) -> bool {
        self.is_reserved || self.is_faulty(now)
    }

    /// Returns whether the peer is silent, or its receivers fail to pull from it.
    pub fn is_faulty(&self, now: f64) -> bool {
        now < self.silent_until.max(self.failing_until)
    }

    /// Returns the estimated capacity. `prior` applies until the link has been saturated.
    pub fn get_rate(&self, prior: f64) -> f64 {
        f64::from(self.bytes_per_s).max(if self.is_measured { 1.0 } else { prior })
    }

    pub fn get_measured_rate(&self) -> Option<f64> {
        self.is_measured.then_some(self.bytes_per_s.into())
    }

    /// Updates the estimate from `meter`, which averages over about `window_s`.
    pub fn update_rate(&mut self, meter: &UploadMeter, window_s: f64) {
        if meter.recent_elapsed_s < window_s / 4.0 {
            return;
        }
        let busy_share = meter.recent_busy_s / meter.recent_elapsed_s;
        let utilization = busy_share.powf(UTILIZATION_EXPONENT).max(MIN_UTILIZATION);
        let rate = (meter.recent_bytes / meter.recent_elapsed_s / utilization) as f32;
        if busy_share > MIN_BUSY_SHARE && rate > 0.0 {
            (self.bytes_per_s, self.is_measured) = (rate, true);
        } else {
            self.bytes_per_s = self.bytes_per_s.max(rate);
        }
    }
}

/// The recent upload counters of a peer.
#[derive(Debug, Default)]
pub struct UploadMeter {
    pub load: UploadLoad,
    load_at: Option<f64>,
    /// Exponentially decaying sums of the counters' increments.
    recent_bytes: f64,
    recent_busy_s: f64,
    recent_elapsed_s: f64,
    /// The later of the last report and the time at which the backlog became positive.
    pub report_expected_since: f64,
}

impl UploadMeter {
    /// Returns the rate at which the link is sending. A peer reports only while it sends.
    pub fn get_current_rate(&self, now: f64) -> f64 {
        const IDLE_TIMEOUT_S: f64 = 2.0;
        let is_sending = self.load_at.is_some_and(|time| now - time < IDLE_TIMEOUT_S);
        if is_sending && self.recent_elapsed_s > 0.0 {
            self.recent_bytes / self.recent_elapsed_s
        } else {
            0.0
        }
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
        let sent_bytes = load.sent_bytes.saturating_sub(previous.sent_bytes);
        self.recent_bytes = self.recent_bytes * decay + sent_bytes as f64;
        self.recent_busy_s = self.recent_busy_s * decay + busy_s;
        self.recent_elapsed_s = self.recent_elapsed_s * decay + elapsed_s;
    }

    pub fn is_saturated(&self) -> bool {
        self.recent_busy_s > SATURATED_BUSY_SHARE * self.recent_elapsed_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_rate(bytes_per_s: u64, busy_ms_per_s: u64) -> f64 {
        let (mut uplink, mut meter) = (Uplink::new(PeerKey::default()), UploadMeter::default());
        for second in 0..5 {
            let load = UploadLoad {
                sent_bytes: bytes_per_s * second,
                busy_ms: busy_ms_per_s * second,
            };
            meter.record_load(second as f64, load, 3.0);
            uplink.update_rate(&meter, 3.0);
        }
        uplink.get_rate(1000.0).round()
    }

    #[test]
    fn only_a_saturated_link_lowers_the_estimate() {
        assert_eq!(estimate_rate(100, 1000), 100.0);
        assert_eq!(estimate_rate(100, 50), 1000.0);
        assert_eq!(estimate_rate(5000, 0), 12_500.0);
    }
}
