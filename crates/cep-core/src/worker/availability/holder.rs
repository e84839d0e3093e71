//! The evidence about one holder.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::pull::BLOCKED_READ_THRESHOLD;

use super::UnavailableReason;
use super::denials::Denials;
use crate::leader::LEASE_TIMEOUT;

/// A denial is confirmed when the holder repeats it after this long. Time that the range has
/// already been without a source shortens it, down to the minimum.
const DENIAL_THRESHOLD: Duration = Duration::from_secs(10);
const MIN_DENIAL_THRESHOLD: Duration = Duration::from_secs(2);
/// An outage of up to this length, followed by a whole [`DENIAL_THRESHOLD`], is reported in time.
const TOLERATED_OUTAGE: Duration = Duration::from_secs(8);
/// How long after its end an outage counts toward the holder's denials and blockages.
const OUTAGE_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Holder {
    pub address: Option<SocketAddr>,
    pub positions: RangeSet,
    pub denials: Denials,
    pub evidence_at: Duration,
    pub reported_live_at: Duration,
    /// Set if the holder is *crowded*: its link is too slow for a handshake with each waiting
    /// worker. The value is this worker's turn.
    pub handshake_delay: Option<Duration>,
    /// Whether the last status has listed the holder as silent.
    pub is_reported_silent: bool,
    /// Whether the holder has answered this worker, and has not failed since.
    pub has_answered: bool,
    /// Whether the holder has answered after a failure, and the leader has not called it live since.
    pub has_returned: bool,
    /// Whether this worker's last attempt to reach the holder failed.
    pub is_failing: bool,
    /// Whether a pull from it has failed since its last answer and the last bytes from any source.
    pub has_failed_pull: bool,
    /// Whether any source has stalled since the holder's last answer.
    pub is_status_doubted: bool,
    /// Whether the leader has heard the holder since this worker began to fail at it.
    pub is_partitioned: bool,
    /// Whether the holder's last answer was that its reads are blocked.
    pub is_blocked: bool,
    /// The first failed or unanswered attempt since the holder last answered or this process was last paused.
    pub failing_since: Option<Duration>,
    /// The last period without evidence in which the holder failed, and after which it answered.
    pub outage: Option<Range<Duration>>,
    /// When the probe was sent that has neither been answered nor ended.
    pub probed_at: Option<Duration>,
    pub next_probe_at: Duration,
    pub next_retry_at: Duration,
    pub next_keep_alive_at: Duration,
    /// Until this time its missing positions are pulled directly, whatever the leader plans.
    pub starved_until: Duration,
}

impl Holder {
    /// Returns a holder without evidence since `started_at`.
    pub fn new(started_at: Duration) -> Self {
        Self {
            evidence_at: started_at,
            reported_live_at: started_at,
            ..Self::default()
        }
    }

    pub fn set_address(&mut self, address: SocketAddr) {
        if self.address.replace(address) != Some(address) {
            self.failing_since = None;
            self.probed_at = None;
        }
    }

    pub fn handle_live_status(&mut self, status_at: Duration, delay: Option<Duration>) {
        let has_crowded_return = self.is_crowded() && self.is_reported_silent;
        // The outage explains the failures. Every waiter's own test would overload the holder.
        if has_crowded_return {
            self.is_failing = false;
            self.has_failed_pull = false;
            self.is_status_doubted = false;
        }
        // The planner may not know its holdings yet.
        let delay = delay.or(self.handshake_delay.filter(|_| has_crowded_return));
        self.is_reported_silent = false;
        self.has_returned = false;
        self.handshake_delay = delay;
        self.reported_live_at = status_at;
        if !self.is_failing {
            self.failing_since = self.probed_at;
        }
        let has_outlived = |time| status_at >= time + LEASE_TIMEOUT;
        self.is_partitioned = self.is_failing && self.failing_since.is_some_and(has_outlived);
        if !(self.is_failing || self.is_blocked || self.is_status_doubted) {
            self.evidence_at = self.evidence_at.max(status_at);
        }
    }

    /// Ignores the leader's word from `time` until the holder answers.
    pub fn doubt_status(&mut self, time: Duration) {
        self.is_status_doubted = true;
        self.evidence_at = self.evidence_at.min(time);
    }

    /// Returns whether a ping can replace a probe. It cannot after a failed pull: with an expired
    /// certificate, or without large packets, only pings succeed.
    pub fn allows_ping(&self) -> bool {
        let is_only_doubted = self.is_status_doubted && self.reported_live_at > self.evidence_at;
        !self.has_failed_pull && (self.is_crowded() || (is_only_doubted && !self.is_failing))
    }

    pub fn is_crowded(&self) -> bool {
        self.handshake_delay.is_some()
    }

    pub fn handle_answer(&mut self, now: Duration) {
        if self.is_failing {
            self.outage = Some(self.evidence_at..now);
        }
        self.evidence_at = now;
        self.has_answered = true;
        self.has_returned |= self.is_failing;
        self.is_failing = false;
        self.has_failed_pull = false;
        self.is_status_doubted = false;
        self.is_partitioned = false;
        self.is_blocked = false;
        self.probed_at = None;
        self.failing_since = None;
    }

    pub fn handle_failure(&mut self, attempt_at: Duration, is_pull: bool) {
        self.evidence_at = self.evidence_at.min(attempt_at);
        self.has_answered = false;
        self.has_returned = false;
        self.is_failing = true;
        self.has_failed_pull |= is_pull;
        self.probed_at = None;
        self.failing_since.get_or_insert(attempt_at);
    }

    pub fn handle_blockage(&mut self, now: Duration) {
        self.is_blocked = true;
        self.evidence_at = self
            .evidence_at
            .min(now.saturating_sub(BLOCKED_READ_THRESHOLD));
        // Its answers since a recent outage came before it had noticed.
        if let Some(outage) = self.find_recent_outage(now) {
            self.evidence_at = self.evidence_at.min(outage.start);
        }
    }

    fn find_recent_outage(&self, now: Duration) -> Option<Range<Duration>> {
        let outage = self.outage.clone();
        outage.filter(|outage| now < outage.end + OUTAGE_LIFETIME)
    }

    /// Records a denial. The request has waited `startup_delay` for its acknowledgement.
    pub fn handle_denial(
        &mut self,
        now: Duration,
        positions: &RangeSet,
        reason: UnavailableReason,
        startup_delay: Duration,
    ) {
        let outage = self.find_recent_outage(now).unwrap_or_default();
        let elapsed = startup_delay.max(outage.end.saturating_sub(outage.start + TOLERATED_OUTAGE));
        let threshold = DENIAL_THRESHOLD
            .saturating_sub(elapsed)
            .max(MIN_DENIAL_THRESHOLD);
        // An assignment's fallbacks are also asked for each other's segments.
        let denied = positions.intersect(&self.positions);
        // The rest of a denied sample's segment is tested at once.
        if denied.count() == 1 && !denied.subtract(&self.denials.select_all()).is_empty() {
            self.next_retry_at = now;
        }
        self.denials.add(now, &denied, reason, threshold);
    }

    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        let shift = |time: Duration| now.min(time + pause);
        self.evidence_at = shift(self.evidence_at);
        self.reported_live_at = shift(self.reported_live_at);
        self.failing_since = self.probed_at.map(|_| now);
        self.denials = Denials::default();
    }
}
