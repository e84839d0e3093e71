//! The evidence about one holder. `time` is the monitor's running time, and `now` is real time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::VersionId;
use cep_messages::pull::Absences;

use super::timeouts::{LIST_INTERVAL, SUSPICION_TIMEOUT, TEST_INTERVAL, UNAVAILABLE_THRESHOLD};

/// What a holder has sent, from weak to strong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    /// Anything. A path can pass small messages and drop large ones.
    #[default]
    Message,
    /// Bytes on a connection that has long owed a response. A dropped response would have held them
    /// up, so the holder or its path is only slow.
    DelayedBytes,
    VerifiedBlock,
}

/// When a watch needs a holder's list.
#[derive(Clone, Copy)]
pub(super) enum ListDemand {
    OnChange,
    /// Another holder of its ranges has failed.
    Once,
    /// It decides a report. A holder that has shown no fault needs no list even then.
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
    /// The oldest unanswered attempt, and the weakest evidence that answers it.
    pub pending_since: Option<Duration>,
    required: Evidence,
    /// Whether a connection owes the response to a pull.
    pub has_pending_pulls: bool,
    pinged_at: Option<Duration>,
    tested_at: Option<Duration>,
    /// The latest end of its lease according to any replica or reply.
    leased_until: Duration,
    /// The real time of the last query that has found that lease expired.
    expired_at: Option<Duration>,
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
        if self.is_overdue(time) && self.required == Evidence::Message {
            self.add_failure(time, Evidence::DelayedBytes);
        }
        (self.heard_at, self.alive_until) = (Some(time), time + SUSPICION_TIMEOUT);
        self.renew_lease(time + UNAVAILABLE_THRESHOLD);
        if is_answer && evidence >= self.required {
            self.required = Evidence::Message;
            self.pending_since = self.has_pending_pulls.then_some(time);
        }
    }

    /// Records a failure that only `required` ends. The holder may return with other bytes.
    pub fn add_failure(&mut self, time: Duration, required: Evidence) {
        self.add_attempt(time);
        self.required = self.required.max(required);
        for list in self.lists.values_mut() {
            (list.valid_at, list.is_pending) = (None, false);
        }
    }

    fn renew_lease(&mut self, until: Duration) {
        (self.leased_until, self.expired_at) = (self.leased_until.max(until), None);
    }

    /// Records that a replica has had no sign of the holder for `silence`, in answer to the query
    /// of the real time `queried_at`.
    pub fn add_silence(&mut self, time: Duration, queried_at: Duration, silence: Duration) {
        if silence < UNAVAILABLE_THRESHOLD {
            self.renew_lease(time + (UNAVAILABLE_THRESHOLD - silence));
        } else if time >= self.leased_until {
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
        self.required > Evidence::Message || self.is_overdue(time)
    }

    /// Returns whether it has just answered, and what it lacks of `version` is known.
    pub fn is_verified(&self, time: Duration, version: VersionId) -> bool {
        let list = self.lists.get(&version);
        !self.is_failing(time)
            && is_recent(self.heard_at, time, SUSPICION_TIMEOUT)
            && list.map_or(self.revision.is_none(), |list| list.valid_at.is_some())
    }

    pub fn is_answering(&self, time: Duration) -> bool {
        is_recent(self.heard_at, time, TEST_INTERVAL)
    }

    /// Returns whether a ping is due, and if so counts it as sent.
    pub fn take_ping(&mut self, time: Duration) -> bool {
        let is_due = !self.is_answering(time) && !is_recent(self.pinged_at, time, TEST_INTERVAL);
        if is_due {
            self.pinged_at = Some(time);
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
            ListDemand::OnChange => false,
            ListDemand::Once => list.is_none_or(|list| list.valid_at.is_none()),
            ListDemand::Repeatedly => list.is_some(),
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
