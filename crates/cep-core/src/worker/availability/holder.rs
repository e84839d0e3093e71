//! The evidence about one holder.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::RangeSet;

use super::denials::Denials;

#[derive(Default)]
pub(super) struct Holder {
    pub address: Option<SocketAddr>,
    pub positions: RangeSet,
    pub denials: Denials,
    pub evidence_at: Duration,
    pub reported_live_at: Duration,
    /// Whether the leader's last status lists the holder as silent.
    pub is_reported_silent: bool,
    /// Whether the holder has answered this worker, and has not failed since.
    pub has_answered: bool,
    /// Whether the holder has answered after a failure, and the leader has not called it live since.
    pub has_returned: bool,
    /// Whether this worker's last attempt to reach the holder failed.
    pub is_failing: bool,
    /// The first failed or unanswered attempt since the holder last answered or this process was last paused.
    pub failing_since: Option<Duration>,
    /// When the probe was sent that has neither been answered nor ended.
    pub probed_at: Option<Duration>,
    pub next_probe_at: Duration,
    pub next_retry_at: Duration,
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

    pub fn handle_status(&mut self, status_at: Duration, is_silent: bool) {
        self.is_reported_silent = is_silent;
        if !is_silent {
            self.has_returned = false;
            self.reported_live_at = self.reported_live_at.max(status_at);
            if !self.is_failing {
                self.accept_status();
                self.failing_since = self.probed_at;
            }
        }
    }

    /// Counts the leader's last word that the holder is live as evidence.
    pub fn accept_status(&mut self) {
        self.evidence_at = self.evidence_at.max(self.reported_live_at);
    }

    pub fn handle_answer(&mut self, now: Duration) {
        self.evidence_at = now;
        self.has_answered = true;
        self.has_returned |= self.is_failing;
        self.is_failing = false;
        self.probed_at = None;
        self.failing_since = None;
    }

    pub fn handle_failure(&mut self, attempt_at: Duration) {
        self.evidence_at = self.evidence_at.min(attempt_at);
        self.has_answered = false;
        self.has_returned = false;
        self.is_failing = true;
        self.probed_at = None;
        self.failing_since.get_or_insert(attempt_at);
    }

    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        self.evidence_at = now.min(self.evidence_at + pause);
        self.reported_live_at = now.min(self.reported_live_at + pause);
        self.failing_since = self.probed_at.map(|_| now);
        self.denials = Denials::default();
    }
}
