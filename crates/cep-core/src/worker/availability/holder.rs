//! The evidence about one holder, and the schedule of its probes.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::RangeSet;
use cep_messages::liveness::HeartbeatAges;
use cep_messages::pull::{Absence, ProbeReply};
use rustc_hash::FxBuildHasher;

use super::negative_replies::NegativeReplies;
use super::{
    CONFIRMATION_DELAY, CONGESTED_ROUND_TRIP, PROBE_INTERVAL, PROBE_TIMEOUT, UNAVAILABLE_THRESHOLD,
};

/// The consecutive failed probes that a report needs, and the errors that confirm it.
const FAILURE_COUNT: u32 = 2;
/// A failed probe is out of date at this age, which a holder that is being probed does not reach.
const FAILED_PROBE_LIFETIME: Duration = Duration::from_secs(10);
/// The number of blocked segments from which their whole disk is suspected.
const MIN_BLOCKED_DISK_SEGMENT_COUNT: usize = 4;
/// How long a slow ping reply shows congestion if nothing else arrives.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(40);

/// Why a connection to a source has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathError {
    /// The kernel got no acknowledgement, or has no route.
    Timeout,
    /// A refusal, a reset, a failed handshake, or an invalid response.
    Rejection,
    /// A block has failed verification, and the source has been asked to check its copy.
    FailedProof,
    /// This process lacks a resource, such as a descriptor or an address. If that lasts, the source
    /// is unreachable, but it confirms no loss.
    Local,
}

/// What counts as evidence for a holder.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum PathState {
    /// Its heartbeats, and anything that it sends to this worker.
    #[default]
    Open,
    /// Anything that it sends to this worker.
    Suspect,
    /// Only what arrives behind a pull on its connection: a path can pass small messages and drop
    /// large ones. It has been failing since this time.
    Failed(Duration),
}

#[derive(Default)]
pub(super) struct Holder {
    pub address: Option<SocketAddr>,
    pub positions: RangeSet,
    pub negative_replies: NegativeReplies,
    /// When the last of those arrived.
    pub refused_at: Duration,
    /// Those of `positions` that its last list of absences had, and when that arrived.
    pub listed_absent: RangeSet,
    listed_at: Duration,
    /// The segments of which it has yet to be asked for one leaf, and those with a recent sample.
    pub unsampled: RangeSet,
    pub sampled: RangeSet,
    pub sampled_at: Duration,
    /// The blocked positions that have caused samples, and since when it has had any blocked ones.
    pub sample_causes: RangeSet,
    pub blocked_since: Duration,
    /// The segments that have blocked since then.
    pub blocked_segment_count: usize,
    /// When a blocked file last recovered, which shows that its disk is only slow.
    pub recovered_at: Option<Duration>,
    /// The end of its current or last period as a source of direct transfers.
    pub direct_until: Duration,
    /// When it was last asked for its absences.
    pub queried_at: Option<Duration>,
    /// The last ID of its damage in a heartbeat: now, at that query, and at the last answered one.
    pub damage_id: Option<u32>,
    pub queried_damage_id: Option<u32>,
    pub listed_damage_id: Option<u32>,
    /// When it may next get a pull for the positions that it lacks.
    pub next_test_at: Duration,
    /// When it got a ping in place of a first pull, until that ends or it sends a response.
    pub tested_at: Option<Duration>,
    path: PathState,
    evidence_at: Duration,
    /// Since when it has owed this worker a reply, although its server was not lagging.
    pub unanswered_since: Option<Duration>,
    /// From the pull of its last response, or one probe interval before, to the arrival.
    response_period: Range<Duration>,
    /// When a heartbeat last arrived at any replica, plus twice its delay: a retransmission
    /// timeout doubles, so a late heartbeat predicts a later one.
    silent_from: Duration,
    /// The time of the latest query whose replica would have had its heartbeats.
    pub observed_at: Duration,
    saturated_at: Option<Duration>,
    /// The end of the last congestion of its path, which a response or a fast ping reply brings forward.
    congested_until: Option<Duration>,
    /// Until then, or its next response, a lack of heartbeats does not show that it has stopped.
    starved_until: Duration,
    /// The probes and the connection errors since the last evidence.
    probe_count: u32,
    error_count: u32,
    probed_at: Option<Duration>,
    /// When the last probe counts as failed. Pauses of this process postpone it.
    probe_deadline: Duration,
    error_at: Duration,
    /// Whether its last ping has ended with an error.
    has_failed_ping: bool,
    /// The time of its first probe since its last ping reply or response.
    unanswered_ping_at: Option<Duration>,
    /// Whether a proof has failed since its last valid response.
    has_failed_proof: bool,
    probe_phase: Duration,
    /// The period of its failures since its last verified block.
    outage: Option<Range<Duration>>,
}

impl Holder {
    /// Returns a holder without evidence since `started_at`. If its path `is_suspect`, its
    /// heartbeats count only once it has answered this worker.
    pub fn new(started_at: Duration, seed: u64, is_suspect: bool) -> Self {
        let fraction = f64::from(FxBuildHasher.hash_one(seed) as u16) / f64::from(u16::MAX);
        Self {
            path: if is_suspect {
                PathState::Suspect
            } else {
                PathState::Open
            },
            evidence_at: started_at,
            silent_from: started_at,
            probe_phase: (PROBE_INTERVAL / 2).mul_f64(fraction),
            ..Self::default()
        }
    }

    /// Counts the failed probes of the other holders for this one, which is new for their positions, so
    /// that a report stays until it has evidence. Only its later silence or errors confirm that report.
    pub fn inherit_failures(&mut self, now: Duration) {
        if now >= self.evidence_at + UNAVAILABLE_THRESHOLD {
            (self.probe_count, self.error_count, self.silent_from) = (FAILURE_COUNT, 0, now);
            (self.probed_at, self.probe_deadline) = (None, now);
        }
    }

    pub fn set_address(&mut self, address: SocketAddr) {
        if self
            .address
            .replace(address)
            .is_some_and(|old| old != address)
        {
            (self.path, self.probed_at) = (self.path.min(PathState::Suspect), None);
            (self.probe_count, self.error_count) = (0, 0);
        }
    }

    /// Records a heartbeat that had the `ages` at `query_at` or later.
    pub fn handle_heartbeat(
        &mut self,
        now: Duration,
        query_at: Duration,
        ages: HeartbeatAges,
        path_delay: Duration,
        is_saturated: bool,
        is_lagging: bool,
    ) {
        let received_at = query_at.saturating_sub(ages.received);
        self.silent_from = self.silent_from.max(received_at + path_delay * 2);
        if is_saturated {
            self.saturated_at = self.saturated_at.max(Some(received_at));
        }
        if self.path == PathState::Open {
            let sent_at = query_at.saturating_sub(ages.sent);
            match self.unanswered_since {
                // The kernel would have reported a failed path by now, but not a forwarder that has stopped.
                Some(time)
                    if !is_lagging
                        && sent_at >= time + PROBE_INTERVAL
                        && now >= time + CONFIRMATION_DELAY =>
                {
                    (self.path, self.evidence_at) =
                        (PathState::Suspect, self.evidence_at.min(time));
                }
                _ => self.add_evidence(now, sent_at),
            }
        }
    }

    pub fn handle_activity(&mut self, now: Duration) {
        if !self.has_failed_pull() {
            (self.path, self.unanswered_since) = (PathState::Open, None);
            self.add_evidence(now, now);
        }
    }

    /// The replicas may be on another network, so only a ping measures the path of the data.
    pub fn handle_ping_reply(&mut self, now: Duration, reply: ProbeReply) {
        self.damage_id = reply.absence_revision.or(self.damage_id);
        let is_slow = self
            .probed_at
            .is_some_and(|time| now >= time + CONGESTED_ROUND_TRIP);
        self.congested_until = match is_slow {
            true => Some(now + CONGESTION_TIMEOUT),
            false => self.congested_until.min(Some(now)),
        };
        // The congestion that fails its pulls may also starve its heartbeats, and its next ping replies.
        if is_slow && self.has_failed_pull() {
            self.starved_until = now + CONGESTION_TIMEOUT;
        }
        // A holder at its connection limit fails pulls itself, which says nothing about the path.
        // Nor does a flow that others starve, on a congested path that carries their large packets.
        if reply.is_full || reply.delivered_host.is_some() && is_slow && !self.has_failed_proof {
            self.path = PathState::Open;
        }
        self.handle_activity(now);
        // A path that only drops large packets fails no ping, so the holder or its path has returned.
        // The kernel of a paused holder accepts pings, which are then overdue without an error.
        let pinged_at = self.unanswered_ping_at.take();
        let is_overdue = pinged_at.is_some_and(|time| now >= time + PROBE_INTERVAL);
        if std::mem::take(&mut self.has_failed_ping) || is_overdue {
            self.add_evidence(now, now);
        }
    }

    /// Another node has its address, and may be this one with a new ID. Only a pull can tell.
    pub fn handle_other_node(&mut self) {
        if self.probe_count > 0 && !self.has_failed_pull() {
            self.path = PathState::Failed(self.evidence_at);
        }
    }

    pub fn handle_ping_error(&mut self, now: Duration) {
        self.has_failed_ping = true;
        self.handle_error(now);
    }

    /// A response that the path drops would hold up this reply, so the holder has yet to send one.
    /// That says nothing new about a reported path that passes pings, and only prevents a confirmation.
    pub fn handle_probe_reply(&mut self, now: Duration) {
        self.handle_activity(now);
        if self.is_unreachable(now) && !self.has_failed_ping && !self.has_failed_proof {
            self.error_count = 0;
        } else {
            self.add_evidence(now, now);
        }
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        pulled_at: Duration,
        segment: &Range<u64>,
        served: impl Iterator<Item = Range<u64>>,
    ) {
        self.response_period = pulled_at.max(now.saturating_sub(PROBE_INTERVAL))..now;
        (self.path, self.has_failed_proof) = (PathState::Open, false);
        (self.tested_at, self.unanswered_since) = (None, None);
        (self.starved_until, self.unanswered_ping_at) = (Duration::ZERO, None);
        self.congested_until = self.congested_until.min(Some(now));
        self.add_evidence(now, now);
        for run in served {
            self.outage = None;
            if self.negative_replies.has_blocked(&run) {
                self.recovered_at = Some(now);
            }
            self.negative_replies
                .withdraw(run, segment, &self.listed_absent);
        }
    }

    fn add_evidence(&mut self, now: Duration, time: Duration) {
        self.evidence_at = self.evidence_at.max(time);
        if !self.is_suspect(now) {
            (self.probe_count, self.error_count) = (0, 0);
        }
    }

    /// A negative reply is final at once if the holder has served nothing since a long, recent outage,
    /// so that the two waits do not add up. A blocked file is only overdue then: a first read is often slow.
    pub fn handle_negative_reply(&mut self, now: Duration, positions: &RangeSet, reason: Absence) {
        self.refused_at = now;
        let mut outage_limit = self.get_outage_limit(now);
        if reason == Absence::Blocked && outage_limit.take().is_some() {
            self.mark_unserved(now, now);
        }
        let mut final_at = outage_limit
            .unwrap_or(Duration::MAX)
            .min(now + CONFIRMATION_DELAY);
        // An assignment's fallbacks are also asked for each other's segments.
        let lacking = positions.intersect(&self.positions);
        let is_slow = self
            .recovered_at
            .is_some_and(|time| now < time + CONFIRMATION_DELAY);
        // The wait for a sample counts from its read, since it follows the wait that has caused it.
        let is_sampled =
            now < self.sampled_at + PROBE_INTERVAL && lacking.subtract(&self.sampled).is_empty();
        if reason == Absence::Blocked && is_sampled && !is_slow {
            final_at = final_at.min(self.sampled_at + CONFIRMATION_DELAY);
        }
        self.negative_replies
            .add(now, &lacking, reason, final_at, !is_slow);
    }

    /// Replaces the last list of absences by one with the positions `absent`.
    pub fn set_listed_absent(&mut self, now: Duration, absent: RangeSet) {
        let recovered = self.listed_absent.subtract(&absent);
        if recovered
            .iter()
            .any(|run| self.negative_replies.has_blocked(&run))
        {
            self.recovered_at = Some(now);
        }
        self.negative_replies.remove(&recovered);
        (self.listed_absent, self.listed_at) = (absent, now);
        self.listed_damage_id = self.queried_damage_id;
    }

    /// Returns the positions with a final negative reply, and with one that the holder has had time
    /// to repeat or withdraw, if it no longer answers. No further wait starts when it fails.
    pub fn select_overdue(&self, now: Duration) -> RangeSet {
        let is_answering = now < self.listed_at + 2 * PROBE_TIMEOUT;
        let due_at = now.checked_sub(PROBE_TIMEOUT).filter(|_| !is_answering);
        let overdue = self.negative_replies.select_final(due_at);
        let is_outage = self.get_outage_limit(now).is_some_and(|time| now >= time);
        if is_outage || self.has_blocked_disk(now) {
            return overdue.union(&self.negative_replies.select_by_reason(Absence::Blocked));
        }
        overdue
    }

    /// Returns whether many of its segments are blocked, and none has recovered for as long as a
    /// report takes. Each further one is then reported with its first reply, so no waits add up.
    pub fn has_blocked_disk(&self, now: Duration) -> bool {
        let since = self
            .blocked_since
            .max(self.recovered_at.unwrap_or_default());
        self.blocked_segment_count >= MIN_BLOCKED_DISK_SEGMENT_COUNT
            && now >= since + CONFIRMATION_DELAY
            && self.negative_replies.has_final(Absence::Blocked)
    }

    /// A kernel delivers responses after their process has stopped, so one that directly precedes a
    /// failure shows only that the holder ran when it was pulled.
    fn backdate_last_response(&mut self) {
        if self.evidence_at == self.response_period.end {
            self.evidence_at = self.response_period.start;
        }
    }

    pub fn handle_error(&mut self, now: Duration) {
        self.backdate_last_response();
        (self.error_count, self.error_at) = (self.error_count + 1, now);
        self.probe_deadline = self.probe_deadline.min(now);
    }

    /// Only a response ends a series of failed pulls, so the evidence since the first is discarded.
    pub fn handle_pull_error(&mut self, now: Duration, failed_at: Duration, error: PathError) {
        // After its check a holder serves the intact rest, so one failed proof repeats the probe.
        if error == PathError::FailedProof && !std::mem::replace(&mut self.has_failed_proof, true) {
            self.probed_at = None;
        }
        let since = match self.path {
            PathState::Failed(since) => since,
            _ => failed_at,
        };
        self.suspect_path(now, since);
        if error == PathError::Local {
            self.error_count = 0;
        }
        self.path = PathState::Failed(self.evidence_at);
        self.mark_unserved(now, self.evidence_at);
    }

    /// Discards the evidence since `time`, at which a connection that may share this path failed.
    pub fn suspect_path(&mut self, now: Duration, time: Duration) {
        self.path = self.path.max(PathState::Suspect);
        self.handle_error(now);
        self.evidence_at = self.evidence_at.min(time);
    }

    /// Records that the holder has served nothing from `start` until `now`.
    pub fn mark_unserved(&mut self, now: Duration, start: Duration) {
        self.outage = Some(self.get_outage_start(now).unwrap_or(start)..now);
    }

    fn get_outage_start(&self, now: Duration) -> Option<Duration> {
        let outage = self.outage.as_ref()?;
        (now < outage.end + UNAVAILABLE_THRESHOLD).then_some(outage.start)
    }

    fn get_outage_limit(&self, now: Duration) -> Option<Duration> {
        Some(self.get_outage_start(now)? + UNAVAILABLE_THRESHOLD)
    }

    /// Postpones the report by `pause` and no more: the probes that have failed stay failed.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        let shift = |time: Duration| now.min(time + pause);
        self.evidence_at = shift(self.evidence_at);
        self.unanswered_since = self.unanswered_since.map(shift);
        self.unanswered_ping_at = self.unanswered_ping_at.map(shift);
        self.listed_at = shift(self.listed_at);
        self.outage = (self.outage.take()).map(|outage| shift(outage.start)..shift(outage.end));
        if let PathState::Failed(since) = &mut self.path {
            *since = shift(*since);
        }
        self.probe_deadline += pause;
        self.negative_replies.skip_pause(pause);
        // Errors only confirm a report, and this process may have caused them by not reading.
        self.error_count = 0;
    }

    pub fn get_response_time(&self) -> Duration {
        self.response_period.end
    }

    pub fn is_suspect(&self, now: Duration) -> bool {
        now >= self.evidence_at + PROBE_INTERVAL
    }

    /// Returns whether it can be asked about damage that its last list of absences may lack.
    pub fn has_new_damage(&self) -> bool {
        self.damage_id != self.listed_damage_id && !self.is_failing()
    }

    pub fn has_path_error(&self) -> bool {
        self.error_count > 0
    }

    /// Returns whether it may be running, and only the path from this worker has failed.
    pub fn needs_route(&self, now: Duration) -> bool {
        self.has_path_error() && self.count_failed_probes(now) > 0 && !self.is_silent()
    }

    pub fn has_failed_pull(&self) -> bool {
        matches!(self.path, PathState::Failed(_))
    }

    /// Returns whether the holder has left a probe unanswered, or a pull has failed.
    pub fn is_failing(&self) -> bool {
        self.probe_count > 0 || self.has_failed_pull()
    }

    /// Returns whether a probe is due, and if so counts it as sent.
    ///
    /// The first two have fixed times after the last evidence, so a late start does not delay the
    /// report. Only a failed proof shortens the interval: the holder excludes that damage at once.
    pub fn take_probe(&mut self, now: Duration) -> bool {
        // It was not probed while other holders had its bytes, and may have returned.
        if now >= self.probe_deadline + FAILED_PROBE_LIFETIME {
            self.probe_count = self.probe_count.min(FAILURE_COUNT - 1);
        }
        if self.count_failed_probes(now) > 0 {
            self.backdate_last_response();
            self.mark_unserved(now, self.evidence_at);
        }
        let slot = PROBE_INTERVAL * (self.probe_count + 1).min(FAILURE_COUNT) + self.probe_phase;
        let spacing = if self.probe_count == 1 || self.has_failed_proof {
            PROBE_TIMEOUT
        } else {
            PROBE_INTERVAL
        };
        let is_due = now >= self.evidence_at + slot
            && self.probed_at.is_none_or(|time| now >= time + spacing);
        if is_due {
            (self.probe_count, self.probed_at) = (self.probe_count + 1, Some(now));
            self.probe_deadline = now + PROBE_TIMEOUT;
            self.unanswered_ping_at.get_or_insert(now);
        }
        is_due
    }

    pub fn count_failed_probes(&self, now: Duration) -> u32 {
        let is_pending = now < self.probe_deadline;
        self.probe_count.saturating_sub(is_pending.into())
    }

    pub fn is_unreachable(&self, now: Duration) -> bool {
        now >= self.evidence_at + UNAVAILABLE_THRESHOLD
            && self.count_failed_probes(now) >= FAILURE_COUNT
    }

    /// Returns whether a healthy replica lacks its heartbeats too.
    pub fn is_silent(&self) -> bool {
        self.observed_at
            >= self
                .starved_until
                .max(self.silent_from + CONFIRMATION_DELAY)
    }

    /// Returns whether connections are failing repeatedly while neither link was congested. The
    /// kernel also times out a flow that other flows starve.
    pub fn has_repeated_errors(&self, now: Duration, congested_until: Option<Duration>) -> bool {
        let congested_until = congested_until
            .max(self.congested_until)
            .max(self.saturated_at);
        self.error_count >= FAILURE_COUNT
            && now < self.error_at + CONFIRMATION_DELAY
            && congested_until.is_none_or(|time| now.saturating_sub(time) >= UNAVAILABLE_THRESHOLD)
    }
}

#[test]
fn late_response_before_an_error_is_dated_by_its_pull() {
    let seconds = Duration::from_secs;
    for (pulled_s, expected_s) in [(1, 3), (9, 9)] {
        let mut holder = Holder::new(Duration::ZERO, 0, false);
        holder.handle_response(seconds(11), seconds(pulled_s), &(0..0), std::iter::empty());
        assert_eq!(holder.evidence_at, seconds(11));
        holder.handle_error(seconds(12));
        holder.handle_error(seconds(13));
        assert_eq!(holder.evidence_at, seconds(expected_s));
    }
}
