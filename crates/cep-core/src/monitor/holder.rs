//! The evidence about one holder. `time` is the monitor's running time, and `now` is real time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::absence_filter::{AbsenceFilter, unite_segment_ids};
use cep_messages::liveness::LateNode;
use cep_messages::pull::Absences;

use super::timeouts::*;

/// What a holder lacks of one version.
#[derive(Default)]
pub(super) struct AbsenceList {
    pub absences: Arc<Absences>,
    /// The segments of the watches that have read it.
    segment_ids: RangeSet,
    /// The real time at which `absences` was requested, unless the holder has failed since.
    pub valid_at: Option<Duration>,
    /// The same for a list from a replica, of which a failure of this process's path says nothing.
    pub forwarded_at: Option<Duration>,
    /// The later of the two, whatever has happened since.
    pub listed_at: Duration,
    /// Whether the revision has changed, or a pull was refused, since the last request.
    pub has_changed: bool,
    requested_at: Option<Duration>,
    pub is_pending: bool,
    /// When it last changed, or was read by a watch.
    pub used_at: Duration,
}

impl AbsenceList {
    /// Makes later requests include the segments `ids`. The list is outdated if it lacks some.
    pub fn add_segments(&mut self, ids: &RangeSet) {
        if !ids.subtract(&self.segment_ids).is_empty() {
            self.segment_ids = unite_segment_ids(&self.segment_ids, ids);
            self.has_changed |= !self.absences.describes(Some(ids));
        }
    }

    /// Stores the acceptable `answer` to a request from `requested_at`, and returns whether it differs.
    pub fn store_answer(&mut self, requested_at: Duration, answer: Absences) -> bool {
        self.listed_at = requested_at;
        self.has_changed |= !answer.describes(Some(&self.segment_ids));
        let is_different = !answer.is_unchanged && *self.absences != answer;
        if is_different {
            self.absences = answer.into();
        }
        is_different
    }
}

#[derive(Default)]
pub(super) struct HolderState {
    /// Its last reply to this process.
    pub heard_at: Option<Duration>,
    /// The last of those that no other process at its address can have sent.
    pub identified_at: Option<Duration>,
    /// Its last verified block or refusal.
    pub served_at: Option<Duration>,
    /// Its last heartbeat or reply shows that it runs until this time.
    pub alive_until: Duration,
    /// The real time of the last [`Self::share_trust`], and the earliest end of trust since its last gap.
    shared_trust: Option<(Duration, Duration)>,
    /// The oldest unanswered attempt, and whether only strong evidence answers it.
    pub pending_since: Option<Duration>,
    has_failed: bool,
    pub has_pending_pulls: bool,
    /// Whether its path has timed out since its last reply.
    pub has_path_timeout: bool,
    pinged_at: Option<Duration>,
    /// The real start and the round trip of its latest answered ping.
    pub ping_reply: (Duration, Duration),
    /// The same start, and the part of that round trip that a queue on the path explains.
    pub path_delay: (Duration, Duration),
    /// Whether a ping has been answered without delay since the last one was sent.
    pub is_prompt: bool,
    /// When a ping last found another node at its address, and that node.
    pub successor: Option<(Duration, NodeId)>,
    pub tested_at: Option<Duration>,
    /// The latest end of its lease according to any replica or reply, in real time.
    pub leased_until: Duration,
    /// The real time of the last query that has found that lease expired.
    expired_at: Option<Duration>,
    /// The revision of its lists, or `None` if it knows of no fault.
    revision: Option<u32>,
    pub lists: BTreeMap<VersionId, AbsenceList>,
}

impl HolderState {
    pub fn add_attempt(&mut self, time: Duration) {
        self.pending_since.get_or_insert(time);
    }

    /// Returns the earliest `trusted_until` among the watches that have queried its liveness without a gap.
    pub fn share_trust(&mut self, now: Duration, trusted_until: Duration) -> Duration {
        let previous = (self.shared_trust).filter(|&(used_at, _)| now < used_at + QUERY_INTERVAL);
        let earliest = previous.map_or(trusted_until, |(_, until)| until.min(trusted_until));
        self.shared_trust = Some((now, earliest));
        earliest
    }

    /// Records a reply, which answers no pull unless it `is_answer`. A path can pass small messages
    /// and drop large ones, so a failure ends only if the reply `is_strong`: a verified block, a refusal, or
    /// bytes that arrive long after their request, which a dropped response would have held up.
    pub fn add_reply(&mut self, time: Duration, is_answer: bool, is_strong: bool) {
        if self.is_overdue(time) && !self.has_failed {
            self.add_failure(time);
        }
        self.has_path_timeout = false;
        (self.heard_at, self.alive_until) = (Some(time), time + SUSPICION_TIMEOUT);
        if is_answer && (is_strong || !self.has_failed) {
            (self.has_failed, self.pending_since) = (false, self.has_pending_pulls.then_some(time));
        }
    }

    /// Records a reply that shows the holder's ID.
    pub fn renew_lease(&mut self, time: Duration, now: Duration) {
        self.identified_at = Some(time);
        (self.leased_until, self.expired_at) = (now + UNAVAILABLE_THRESHOLD, None);
    }

    /// It may return with other bytes, so its lists are requested again.
    pub fn add_failure(&mut self, time: Duration) {
        self.add_attempt(time);
        self.has_failed = true;
        for list in self.lists.values_mut() {
            (list.valid_at, list.is_pending) = (None, false);
        }
    }

    /// Records a replica's `answer` to the query of the real time `sent_at`. If the monitor `has_resumed` within
    /// the last query interval, another replica may have yet to report a renewal from the pause.
    pub fn add_liveness(
        &mut self,
        time: Duration,
        now: Duration,
        sent_at: Duration,
        answer: &LateNode,
        has_resumed: bool,
    ) {
        if let Some(age) = answer.heartbeat_age {
            let until = (time + SUSPICION_TIMEOUT).saturating_sub(age + (now - sent_at));
            self.alive_until = self.alive_until.max(until);
        }
        if let Some(age) = answer
            .renewal_age
            .filter(|&age| age < UNAVAILABLE_THRESHOLD)
        {
            self.leased_until = self.leased_until.max(now + UNAVAILABLE_THRESHOLD - age);
            self.expired_at = None;
        } else if answer.is_expired
            && now >= self.leased_until
            && (!has_resumed || self.leased_until.is_zero() || self.expired_at.is_some())
        {
            self.expired_at = self.expired_at.max(Some(sent_at));
        }
    }

    /// Returns the list of `version`. A new one displaces those that no watch reads any longer.
    pub fn get_list(&mut self, time: Duration, version: VersionId) -> &mut AbsenceList {
        if !self.lists.contains_key(&version) {
            (self.lists).retain(|_, list| time < list.used_at + UNAVAILABLE_THRESHOLD);
        }
        let list = self.lists.entry(version).or_default();
        list.used_at = time;
        list
    }

    /// Returns the filter of a request for the list of `version`, which includes the segments `ids`.
    pub fn get_list_filter(
        &mut self,
        time: Duration,
        version: VersionId,
        ids: &RangeSet,
    ) -> AbsenceFilter {
        let list = self.get_list(time, version);
        list.add_segments(ids);
        AbsenceFilter {
            segment_ids: Some(list.segment_ids.clone()),
            known_digest: list.absences.digest,
        }
    }

    pub fn set_revision(&mut self, revision: Option<u32>) {
        if std::mem::replace(&mut self.revision, revision) != revision {
            (self.lists.values_mut()).for_each(|list| list.has_changed = true);
        }
    }

    /// Returns whether it knows of a fault that its list of `version` may lack.
    pub fn is_list_outdated(&self, version: VersionId) -> bool {
        self.revision.is_some()
            && (self.lists.get(&version))
                .is_none_or(|list| list.has_changed || list.listed_at.is_zero())
    }

    /// Returns when its lease was found expired, if that is still valid evidence.
    pub fn get_loss_time(&self, now: Duration) -> Option<Duration> {
        (self.expired_at).filter(|&expired_at| now < expired_at + SUSPICION_TIMEOUT)
    }

    pub fn is_overdue(&self, time: Duration) -> bool {
        (self.pending_since).is_some_and(|since| time >= since + SUSPICION_TIMEOUT)
    }

    pub fn is_failing(&self, time: Duration) -> bool {
        self.has_failed || self.is_overdue(time)
    }

    /// Returns whether a failing holder may get more than a ping. Requests would only lengthen the
    /// queue of a slow path, whose pending responses serve as tests.
    pub fn accepts_requests(&self, time: Duration) -> bool {
        self.is_prompt || !self.has_pending_pulls && is_recent(self.heard_at, time, TEST_INTERVAL)
    }

    /// Returns whether a ping is due, and if so counts it as sent. A slow path has one at a time.
    pub fn take_ping(&mut self, time: Duration) -> bool {
        let is_due = (self.is_failing(time) || !is_recent(self.heard_at, time, TEST_INTERVAL))
            && !is_recent(self.pinged_at, time, TEST_INTERVAL.max(self.ping_reply.1));
        if is_due {
            (self.pinged_at, self.is_prompt) = (Some(time), false);
            self.add_attempt(time);
        }
        is_due
    }

    /// Returns whether the list of `version` is due, and if so counts it as requested. It is fetched
    /// when it changes, once if it `is_needed`, and repeatedly while it `is_decisive`.
    pub fn take_list_request(
        &mut self,
        time: Duration,
        version: VersionId,
        is_needed: bool,
        is_decisive: bool,
    ) -> bool {
        if !is_needed && self.revision.is_none() && !self.lists.contains_key(&version) {
            return false;
        }
        let list = self.get_list(time, version);
        let interval = if list.is_pending {
            SUSPICION_TIMEOUT
        } else {
            LIST_INTERVAL
        };
        let is_due =
            (is_decisive || list.has_changed || list.is_pending || list.valid_at.is_none())
                && !is_recent(list.requested_at, time, interval);
        if is_due {
            (list.requested_at, list.is_pending, list.has_changed) = (Some(time), true, false);
            self.add_attempt(time);
        }
        is_due
    }
}
