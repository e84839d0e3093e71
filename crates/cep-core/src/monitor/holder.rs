//! The evidence about one holder. `time` is the monitor's running time, and `now` is real time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::VersionId;
use cep_messages::liveness::LateNode;
use cep_messages::pull::Absences;

use super::timeouts::{LIST_INTERVAL, SUSPICION_TIMEOUT, TEST_INTERVAL, UNAVAILABLE_THRESHOLD};

/// What a holder has sent. A path can pass small messages and drop large ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    /// A small message that has arrived promptly.
    Weak,
    /// A verified block, or bytes that arrive long after their request. A dropped response would have
    /// held those up, so the holder or its path is only slow.
    Strong,
}

/// Why only strong evidence answers a holder's attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Failure {
    Silence,
    /// It may have restarted with other bytes.
    Error,
}

/// When a watch needs a holder's list.
#[derive(Clone, Copy)]
pub(super) enum ListDemand {
    /// Its revision has changed, it has refused a pull, or it has returned from a failure.
    OnChange,
    /// It is being tested, or another holder of its ranges has failed.
    Once,
    /// It has unsupported ranges.
    Repeatedly,
}

/// What a holder lacks of one version.
#[derive(Default)]
pub(super) struct AbsenceList {
    pub absences: Arc<Absences>,
    /// The real time at which `absences` was requested, unless the holder has failed since.
    pub valid_at: Option<Duration>,
    /// Whether a pull has been refused since the last request.
    pub has_refusal: bool,
    /// The holder's revision at the last request, the time of that, and whether it is unanswered.
    revision: Option<u32>,
    requested_at: Option<Duration>,
    is_pending: bool,
}

#[derive(Default)]
pub(super) struct HolderState {
    /// Its last reply to this process.
    pub heard_at: Option<Duration>,
    /// Its last heartbeat or reply shows that it runs until this time.
    pub alive_until: Duration,
    /// The oldest unanswered attempt.
    pub pending_since: Option<Duration>,
    pub failure: Option<Failure>,
    /// Whether a connection owes the response to a pull.
    pub has_pending_pulls: bool,
    pinged_at: Option<Duration>,
    /// The real start and the round trip of its latest answered ping.
    pub ping_reply: Option<(Duration, Duration)>,
    /// Whether a ping has been answered without delay since the last one was sent.
    pub is_prompt: bool,
    tested_at: Option<Duration>,
    /// The latest end of its lease according to any replica or reply.
    leased_until: Duration,
    /// The real time of the last query that has found that lease expired.
    pub expired_at: Option<Duration>,
    /// The revision of its lists, or `None` if it knows of no fault.
    pub revision: Option<u32>,
    pub lists: BTreeMap<VersionId, AbsenceList>,
}

/// Returns whether `event` has occurred less than `age` before `time`.
pub(super) fn is_recent(event: Option<Duration>, time: Duration, age: Duration) -> bool {
    event.is_some_and(|event| time < event + age)
}

impl HolderState {
    pub fn add_attempt(&mut self, time: Duration) {
        self.pending_since.get_or_insert(time);
    }

    /// Records a reply. It answers the attempts only if it `is_answer` and is strong enough.
    pub fn add_evidence(&mut self, time: Duration, evidence: Evidence, is_answer: bool) {
        if self.is_overdue(time) && self.failure.is_none() {
            self.add_failure(time, Failure::Silence);
        }
        (self.heard_at, self.alive_until) = (Some(time), time + SUSPICION_TIMEOUT);
        self.renew_lease(time, Duration::ZERO);
        if is_answer && (evidence == Evidence::Strong || self.failure.is_none()) {
            self.failure = None;
            self.pending_since = self.has_pending_pulls.then_some(time);
        }
    }

    pub fn add_failure(&mut self, time: Duration, failure: Failure) {
        self.add_attempt(time);
        self.failure = self.failure.max(Some(failure));
        for list in self.lists.values_mut() {
            (list.valid_at, list.is_pending) = (None, false);
        }
    }

    /// Records a renewal of its lease that has the `age` at `time`.
    fn renew_lease(&mut self, time: Duration, age: Duration) {
        if let Some(remaining) = UNAVAILABLE_THRESHOLD.checked_sub(age) {
            (self.leased_until, self.expired_at) = (self.leased_until.max(time + remaining), None);
        }
    }

    /// Records a replica's answer to the query of the real time `queried_at`, which took `delay`.
    pub fn add_liveness(
        &mut self,
        time: Duration,
        queried_at: Duration,
        delay: Duration,
        answer: &LateNode,
    ) {
        if let Some(age) = answer.heartbeat_age {
            let until = (time + SUSPICION_TIMEOUT).saturating_sub(age + delay);
            self.alive_until = self.alive_until.max(until);
        }
        self.renew_lease(time, answer.renewal_age.unwrap_or(Duration::MAX));
        if answer.is_expired && time >= self.leased_until {
            self.expired_at = self.expired_at.max(Some(queried_at));
        }
    }

    pub fn is_lease_expired(&self, now: Duration) -> bool {
        is_recent(self.expired_at, now, SUSPICION_TIMEOUT)
    }

    pub fn is_overdue(&self, time: Duration) -> bool {
        (self.pending_since).is_some_and(|since| time >= since + SUSPICION_TIMEOUT)
    }

    pub fn is_failing(&self, time: Duration) -> bool {
        self.failure.is_some() || self.is_overdue(time)
    }

    /// Returns whether it has itself shown that it serves this process.
    pub fn is_verified(&self, time: Duration) -> bool {
        !self.is_failing(time) && is_recent(self.heard_at, time, SUSPICION_TIMEOUT)
    }

    /// Returns whether a failing holder may get more than a ping. Requests would only lengthen the
    /// queue of a slow path, whose pending responses serve as tests.
    pub fn accepts_requests(&self, time: Duration) -> bool {
        self.is_prompt || !self.has_pending_pulls && is_recent(self.heard_at, time, TEST_INTERVAL)
    }

    /// Returns whether a ping is due, and if so counts it as sent. A slow path has one at a time.
    pub fn take_ping(&mut self, time: Duration) -> bool {
        let round_trip = self
            .ping_reply
            .map_or(Duration::ZERO, |(_, round_trip)| round_trip);
        let is_due = (self.is_failing(time) || !is_recent(self.heard_at, time, TEST_INTERVAL))
            && !is_recent(self.pinged_at, time, TEST_INTERVAL.max(round_trip));
        if is_due {
            (self.pinged_at, self.is_prompt) = (Some(time), false);
            self.add_attempt(time);
        }
        is_due
    }

    pub fn is_test_due(&self, time: Duration) -> bool {
        !is_recent(self.tested_at, time, TEST_INTERVAL)
    }

    pub fn add_test(&mut self, time: Duration) {
        (self.tested_at, self.has_pending_pulls) = (Some(time), true);
        self.add_attempt(time);
    }

    /// Returns whether the list of `version` is due, and if so counts it as requested. It is fetched
    /// when it changes, and otherwise as `demand` says.
    pub fn take_list_request(
        &mut self,
        time: Duration,
        version: VersionId,
        demand: ListDemand,
    ) -> bool {
        let list = self.lists.get(&version);
        let has_changed = self.revision != list.and_then(|list| list.revision)
            || list.is_some_and(|list| list.has_refusal);
        let is_needed = match demand {
            ListDemand::OnChange => list.is_some_and(|list| list.valid_at.is_none()),
            ListDemand::Once => list.is_none_or(|list| list.valid_at.is_none()),
            ListDemand::Repeatedly => true,
        };
        if !has_changed && !is_needed {
            return false;
        }
        let list = self.lists.entry(version).or_default();
        let interval = match (list.is_pending, has_changed) {
            (true, _) => SUSPICION_TIMEOUT,
            (false, true) => Duration::ZERO,
            (false, false) => LIST_INTERVAL,
        };
        let is_due = !is_recent(list.requested_at, time, interval);
        if is_due {
            (list.requested_at, list.revision) = (Some(time), self.revision);
            (list.is_pending, list.has_refusal) = (true, false);
            self.add_attempt(time);
        }
        is_due
    }

    /// Stores the list that was requested at the real time `requested_at`.
    pub fn set_list(&mut self, version: VersionId, requested_at: Duration, absences: Absences) {
        let list = self.lists.entry(version).or_default();
        if list.valid_at > Some(requested_at) {
            return;
        }
        (list.valid_at, list.is_pending) = (Some(requested_at), false);
        if *list.absences != absences {
            // The last test may have asked for leaves that the holder has now listed.
            (list.absences, self.tested_at) = (Arc::new(absences), None);
        }
    }
}
