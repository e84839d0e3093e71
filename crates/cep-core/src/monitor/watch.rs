//! Decides which missing ranges of one reader are unsupported, reported and lost.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, SegmentRecord, VersionId};
use cep_messages::absence_filter::unite_segment_ids;
use cep_messages::dispatch::ThrottledSource;
use cep_messages::pull::{Absence, Absences};

use super::handover::{HolderEvidence, InheritedEvidence};
use super::holder::AbsenceList;
use super::holder_monitor::{HolderMonitor, MonitorAction, TestPull};
use super::timeouts::*;

/// However old the inherited evidence is, a holder gets this long to answer a ping.
const MIN_INHERITED_DELAY: Duration = Duration::from_millis(1500);

/// Numbers the leaves that a reader needs. Those numbers are the *positions* of a watch.
pub trait LeafMap {
    /// Returns the positions of `absences` by reason.
    fn locate_absences(&self, absences: &Absences) -> BTreeMap<Absence, RangeSet>;

    /// Returns the IDs of the segments that have positions.
    fn collect_segment_ids(&self) -> RangeSet;

    /// Returns the first needed leaves within `positions` by segment, as many as a test may have.
    fn select_test_blocks(&self, positions: &RangeSet) -> Vec<(SegmentRecord, RangeSet)>;
}

/// What a reader knows from a leader. The default is that of a reader without one.
#[derive(Clone, Copy, Default)]
pub struct Scope<'a> {
    /// The positions for which a leader that is planning has no holder.
    pub lost_by_leader: Option<&'a RangeSet>,
    /// Whether the leader takes some watched positions for complete, and so would not name their loss.
    pub has_unplanned_positions: bool,
    /// The saturated holders for which the reader waits. The watch sends them no ping, so the leader's
    /// judgement and their leases make them suspect.
    pub queued_nodes: Option<&'a BTreeMap<NodeId, ThrottledSource>>,
}

/// Why a range is unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UnavailableReason {
    /// No holder of the range answers, or the range's file is blocked.
    Unreachable,
    /// A holder answers, but no longer has the range.
    Missing,
    /// A holder answers, but its copy is corrupt, changed or truncated.
    Corrupt,
}

/// The result of the last update of a watch. Its sets contain only missing positions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdict {
    /// The positions of which each holder is suspect or lists them as absent.
    pub unsupported: RangeSet,
    /// Those that have been unsupported for long enough to be reported. No set is empty.
    pub reported: Vec<(UnavailableReason, RangeSet)>,
    /// The time for which all of `reported` has been reported.
    pub report_age: Duration,
    /// Whether unsupported positions have recently arrived, as from a relay.
    pub is_arriving: bool,
    /// Whether there is a report, and each holder of it has lost its lease or has given up its bytes.
    pub is_lost: bool,
    /// The holders that run and do not answer this process, in ascending order.
    pub cut_off_nodes: Vec<NodeId>,
}

#[derive(Clone, Default)]
struct WatchedHolder {
    address: Option<SocketAddr>,
    positions: RangeSet,
    /// Those of `positions` about which its last list says nothing, since that is older than `added_at`,
    /// the real time from which the reader has needed them. The holder may have got them in between.
    added: RangeSet,
    added_at: Option<Duration>,
    /// Its last list, its own positions in that by reason, and their union.
    list: Arc<Absences>,
    absences: BTreeMap<Absence, RangeSet>,
    absent: RangeSet,
    /// `absent` at the last update.
    previously_absent: RangeSet,
    /// The positions that it has withdrawn from the leader, and the real time of the last addition.
    withdrawn: RangeSet,
    withdrawn_at: Option<Duration>,
    /// Those of them that count as absent, because no list has been requested and answered since.
    unlisted: RangeSet,
    /// Whether this reader's own evidence makes it suspect, and whether any does.
    is_silent: bool,
    is_suspect: bool,
    is_failing: bool,
    is_overdue: bool,
    /// Since when it has left a pull unanswered, once that has lasted for [`ACKNOWLEDGEMENT_TIMEOUT`].
    stalled_since: Option<Duration>,
    is_queued: bool,
    /// Whether no catalog has named it. It has the address of a holder, whose files it may have published.
    is_presumed: bool,
    /// When the path to any source stopped, if it has sent nothing since. Its heartbeats then prove nothing.
    cut_off_at: Option<Duration>,
}

impl WatchedHolder {
    /// Returns those of `positions` that it holds and does not list as absent.
    fn select_served(&self, positions: &RangeSet) -> RangeSet {
        self.positions.intersect(positions).subtract(&self.absent)
    }

    /// Returns whether `list` names `added` positions, and so must be requested again.
    fn update_absences(
        &mut self,
        now: Duration,
        leaves: &impl LeafMap,
        list: Option<&AbsenceList>,
        withdrawn: RangeSet,
    ) -> bool {
        if !withdrawn.subtract(&self.withdrawn).is_empty() {
            self.withdrawn_at = Some(now);
        }
        let is_stale = list.and_then(|list| list.valid_at) < self.withdrawn_at;
        let unlisted = RangeSet::from_iter(withdrawn.iter().filter(|_| is_stale));
        let new_list = list.filter(|list| !Arc::ptr_eq(&list.absences, &self.list));
        let is_covered = !self.added.is_empty() && list.map(|list| list.listed_at) >= self.added_at;
        if is_covered {
            self.added = RangeSet::new();
        }
        let mut is_outdated = false;
        if new_list.is_some() || is_covered || unlisted != self.unlisted {
            new_list.inspect(|list| self.list = list.absences.clone());
            self.absences = leaves.locate_absences(&self.list);
            for set in self.absences.values_mut() {
                is_outdated |= set.intersects(&self.added);
                *set = set.subtract(&self.added);
            }
            let unready = self.absences.entry(Absence::Unready).or_default();
            *unready = unready.union(&unlisted);
            (self.absences.values_mut()).for_each(|set| *set = set.intersect(&self.positions));
            self.absent = self.iter_absent(|_| true).collect();
        }
        (self.withdrawn, self.unlisted) = (withdrawn, unlisted);
        is_outdated
    }

    fn iter_absent(&self, predicate: impl Fn(Absence) -> bool) -> impl Iterator<Item = Range<u64>> {
        let entries = self.absences.iter();
        (entries.filter(move |&(&reason, _)| predicate(reason)))
            .flat_map(|(_, positions)| positions)
    }
}

fn get_segment_ids<'a>(cache: &'a OnceLock<RangeSet>, leaves: &impl LeafMap) -> &'a RangeSet {
    cache.get_or_init(|| unite_segment_ids(&leaves.collect_segment_ids(), &RangeSet::new()))
}

/// The availability of the positions that one reader lacks.
#[derive(Default)]
pub struct AvailabilityWatch {
    version: VersionId,
    /// A superset of the reader's segments, once a list has been needed.
    segment_ids: OnceLock<RangeSet>,
    holders: BTreeMap<NodeId, WatchedHolder>,
    /// The real time since which the reader waits, and the running time of the first update.
    started_at: Duration,
    first_update_at: Option<Duration>,
    /// The running time until which a holder needs no sign of life.
    trusted_until: Duration,
    /// Whether that time ends with the one of an earlier watch of the same holder.
    shares_trust: bool,
    /// The unsupported and the `recovered` positions, by the running time of their report, in
    /// ascending order.
    report_times: Vec<(Duration, RangeSet)>,
    /// The evidence that the first update takes over.
    inherited: Option<InheritedEvidence>,
    /// The running time by which it reports the holders that have failed unnoticed before that.
    inherited_deadline: Option<Duration>,
    /// See [`HolderEvidence::silence`].
    silence: Duration,
    /// The running time of the last update.
    updated_at: Duration,
    /// The missing positions that any holder lists as blocked or untested.
    blocked: RangeSet,
    /// The positions whose holder has just returned, and when the last of them did. Their clock continues
    /// if it then lists them, unless they were blocked: each slow read of a disk starts a new clock.
    recovered: RangeSet,
    were_blocked: RangeSet,
    /// Those that it had listed, until one arrives. Their clock also continues if it becomes suspect.
    were_listed: RangeSet,
    recovered_at: Option<Duration>,
    /// When an unsupported position last arrived.
    arrived_at: Option<Duration>,
    verdict: Verdict,
}

impl AvailabilityWatch {
    pub fn new(version: VersionId, started_at: Duration) -> Self {
        Self {
            version,
            started_at,
            ..Self::default()
        }
    }

    /// Adds that `node` holds `positions`. A report of them stays until it has answered.
    pub fn add_holdings(&mut self, node: NodeId, positions: &RangeSet) {
        let holder = self.holders.entry(node).or_default();
        holder.is_presumed = false;
        let added = positions.subtract(&holder.positions);
        if !added.is_empty() {
            (holder.added, holder.added_at) = (holder.added.union(&added), None);
            self.verdict.is_lost = false;
        }
        (holder.positions, holder.list) = (holder.positions.union(positions), Arc::default());
    }

    pub fn set_address(&mut self, node: NodeId, address: SocketAddr) {
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.address = Some(address);
        }
    }

    /// `node` has refused `positions`. That completes a truncated list, until the list changes.
    pub fn add_refusal(&mut self, node: NodeId, reason: Absence, positions: &RangeSet) {
        let holder = self.holders.get_mut(&node);
        if let Some(holder) =
            holder.filter(|holder| reason.is_final() && holder.list.is_truncated())
        {
            let refused = positions.intersect(&holder.positions);
            for set in [
                holder.absences.entry(reason).or_default(),
                &mut holder.absent,
            ] {
                *set = set.union(&refused);
            }
        }
    }

    /// The reader has not waited during a `pause` of its process.
    pub fn skip_pause(&mut self, pause: Duration) {
        self.started_at += pause;
    }

    /// Another process has been watching until `now`, and has left `evidence`. Call it before the first update.
    pub fn inherit_evidence(&mut self, now: Duration, evidence: InheritedEvidence) {
        (self.started_at, self.inherited) = (now, Some(evidence));
    }

    /// Returns the evidence for a watch that continues this one, or none before the first update.
    pub fn get_evidence(&self) -> Option<HolderEvidence> {
        let unsupported = self.first_update_at.map(|_| &self.verdict.unsupported)?;
        let overdue = (self.iter_holders(unsupported)).filter(|node| self.holders[node].is_overdue);
        Some(HolderEvidence {
            silence: self.silence,
            unsupported: unsupported.clone(),
            unsupported_age: (self.report_times.last())
                .map_or(Duration::ZERO, |&(report_at, _)| {
                    (self.updated_at + REPORT_DELAY).saturating_sub(report_at)
                }),
            overdue_nodes: overdue.collect(),
        })
    }

    /// The reader watches nothing at `now`. Its next update counts as the first.
    pub fn suspend(&mut self, now: Duration) {
        if self.first_update_at.is_some() {
            for holder in self.holders.values_mut() {
                (holder.added, holder.added_at) = (holder.positions.clone(), None);
                holder.list = Arc::default();
            }
        }
        *self = Self {
            holders: std::mem::take(&mut self.holders),
            shares_trust: self.shares_trust,
            ..Self::new(self.version, now)
        };
    }

    /// Continues the watches that it may have replaced, so that a series of short ones also suspects a holder.
    pub fn share_trust(&mut self) {
        self.shares_trust = true;
    }

    pub fn get_verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Iterates over the holders that store any of `positions`.
    pub fn iter_holders(&self, positions: &RangeSet) -> impl Iterator<Item = NodeId> {
        let holders = self
            .holders
            .iter()
            .filter(|(_, holder)| !holder.is_presumed);
        holders.filter_map(|(&node, holder)| holder.positions.intersects(positions).then_some(node))
    }

    /// Iterates over the suspect holders that store any of `positions`.
    pub fn iter_suspect_holders(&self, positions: &RangeSet) -> impl Iterator<Item = NodeId> {
        (self.iter_holders(positions)).filter(|node| self.holders[node].is_suspect)
    }

    /// Iterates over the holders that are not failing or queued, each with its address and those of
    /// `positions` that it may serve, if any.
    pub fn iter_sources(
        &self,
        positions: &RangeSet,
    ) -> impl Iterator<Item = (NodeId, SocketAddr, RangeSet)> {
        self.holders.iter().filter_map(|(&node, holder)| {
            let served = holder.select_served(positions);
            let is_usable = !holder.is_failing && !holder.is_queued && !served.is_empty();
            is_usable.then_some((node, holder.address?, served))
        })
    }

    /// Updates the verdict, and queues the actions of `monitor` that the next one needs. Must be
    /// called every [`CHECK_INTERVAL`].
    pub fn update(
        &mut self,
        now: Duration,
        monitor: &mut HolderMonitor,
        leaves: &impl LeafMap,
        missing: &RangeSet,
        scope: Scope<'_>,
    ) {
        let (time, waited) = (monitor.advance_clock(now), now - self.started_at.min(now));
        let mut added_at = now;
        if self.first_update_at.is_none() {
            (self.first_update_at, added_at) = (Some(time), self.started_at);
            self.apply_inherited_evidence(now, monitor);
            self.trusted_until =
                time + SUSPICION_TIMEOUT.saturating_sub(waited).max(QUERY_INTERVAL);
        }
        let stalled_at = (monitor.path_timeout_at)
            .filter(|&timeout_at| Some(timeout_at) >= self.first_update_at)
            .map(|timeout_at| timeout_at.saturating_sub(ACKNOWLEDGEMENT_TIMEOUT));
        let lost = (scope.lost_by_leader).map_or_else(RangeSet::new, |it| it.intersect(missing));
        let mut successors = Vec::new();
        (self.silence, self.updated_at) = (Duration::ZERO, time);
        for (&node, holder) in &mut self.holders {
            let (state, _) = monitor.get_holder(now, node);
            let queued = scope.queued_nodes.and_then(|nodes| nodes.get(&node));
            let mut cut_off_times = holder.cut_off_at.into_iter().chain(stalled_at);
            holder.cut_off_at = cut_off_times.find(|&time| state.heard_at < Some(time));
            let is_new = |&(found_at, _): &_| Some(found_at) >= self.first_update_at;
            successors.extend(state.successor.filter(is_new).map(|(_, id)| (id, node)));
            if let Some(list) = state.lists.get_mut(&self.version) {
                list.used_at = time;
                list.add_segments(get_segment_ids(&self.segment_ids, leaves));
            }
            let trusted_until = match self.shares_trust && waited >= QUERY_INTERVAL {
                true => state.share_trust(now, self.trusted_until),
                false => self.trusted_until,
            };
            let list = state.lists.get(&self.version);
            let attempts = [state.pending_since, holder.cut_off_at]
                .into_iter()
                .flatten();
            let silent_at = (attempts.map(|since| since + SUSPICION_TIMEOUT))
                .fold(state.alive_until.max(trusted_until), Duration::min);
            let is_silent = time >= silent_at
                || holder.is_presumed && list.is_none_or(|list| list.valid_at.is_none());
            let silence = SUSPICION_TIMEOUT.saturating_sub(silent_at.saturating_sub(time));
            if silence > self.silence && holder.positions.intersects(missing) {
                self.silence = silence;
            }
            // A leader's timeout starts again with each leader, and a lease does not.
            let is_unrenewed =
                now + SUSPICION_TIMEOUT >= state.leased_until && time >= trusted_until;
            holder.is_queued = queued.is_some();
            // A throttle ends an earlier suspicion only together with a sign of life.
            holder.is_silent =
                queued.map_or(is_silent, |_| holder.is_silent && time >= state.alive_until);
            let has_replied = is_recent(state.heard_at, time, SUSPICION_TIMEOUT);
            holder.is_suspect = holder.is_silent
                || queued.is_some_and(|it| it.is_unresponsive && !has_replied || is_unrenewed);
            holder.is_failing = !holder.is_queued && state.is_failing(time);
            holder.is_overdue = holder.is_failing && state.is_overdue(time);
            holder.stalled_since = (state.pending_since).filter(|&since| {
                state.has_pending_pulls
                    && !holder.is_queued
                    && time >= since + ACKNOWLEDGEMENT_TIMEOUT
            });
            let withdrawn = queued.filter(|source| source.has_announced);
            let withdrawn = withdrawn.map(|_| lost.intersect(&holder.positions));
            holder.added_at.get_or_insert(added_at);
            if holder.update_absences(now, leaves, list, withdrawn.unwrap_or_default()) {
                state.get_list(time, self.version).has_changed = true;
            }
        }
        self.update_unsupported(monitor, missing);
        self.update_report(now, monitor);
        let needs_revisions = scope.lost_by_leader.is_none_or(|lost| !lost.is_empty())
            || scope.has_unplanned_positions
            || self.holders.values().any(|holder| holder.is_suspect);
        let has_inherited_fault =
            self.inherited_deadline.is_some() && !self.verdict.unsupported.is_empty();
        if waited >= QUERY_INTERVAL || has_inherited_fault {
            monitor.request_liveness(now, needs_revisions);
        }
        let lost = scope.lost_by_leader.map(|_| lost);
        self.request_evidence(now, monitor, leaves, missing, lost);
        for (id, node) in successors {
            let mut successor = self.holders[&node].clone();
            successor.is_presumed = true;
            self.holders.entry(id).or_insert(successor);
        }
    }

    /// Continues the clocks of the positions that the previous watcher has found unsupported, and the
    /// attempts that their holders have left unanswered.
    fn apply_inherited_evidence(&mut self, now: Duration, monitor: &mut HolderMonitor) {
        let (Some(evidence), time) = (self.inherited.take(), monitor.time) else {
            return;
        };
        self.inherited_deadline =
            Some(time + INHERITED_REPORT_DEADLINE.saturating_sub(evidence.silence));
        for (age, positions) in evidence.unsupported {
            let overdue_since = time.saturating_sub(SUSPICION_TIMEOUT + age);
            for node in self.iter_holders(&positions) {
                if evidence.overdue_nodes.contains(&node) {
                    let since = &mut monitor.get_holder(now, node).0.pending_since;
                    *since = Some(since.map_or(overdue_since, |it| it.min(overdue_since)));
                }
            }
            self.verdict.unsupported = self.verdict.unsupported.union(&positions);
            let delay = REPORT_DELAY.saturating_sub(age).max(MIN_INHERITED_DELAY);
            self.report_times.push((time + delay, positions));
        }
    }

    /// A position becomes unsupported when no holder may serve it, and stays so until one has answered.
    /// If the fault of that holder has only changed, its clock continues.
    fn update_unsupported(&mut self, monitor: &HolderMonitor, missing: &RangeSet) {
        let (time, previous) = (monitor.time, self.verdict.unsupported.intersect(missing));
        if previous != self.verdict.unsupported {
            self.arrived_at = Some(time);
        }
        let listed = self.collect_absent(missing, |_| true);
        let suspect = self.collect_held(missing, |holder| holder.is_suspect);
        let (mut kept, mut added) = (previous.clone(), suspect.union(&listed));
        // Only changes count: another holder's list says nothing about the holder that has returned.
        let (mut newly_listed, mut delisted) = (RangeSet::new(), RangeSet::new());
        for (node, holder) in &mut self.holders {
            if holder.absent != holder.previously_absent {
                let old = std::mem::replace(&mut holder.previously_absent, holder.absent.clone());
                newly_listed = newly_listed.union(&holder.absent.subtract(&old));
                delisted = delisted.union(&old.subtract(&holder.absent));
            }
            if holder.is_suspect || added.is_empty() && kept.is_empty() {
                continue;
            }
            let served = holder.positions.subtract(&holder.absent);
            added = added.subtract(&served);
            let has_answered = is_recent(monitor.holders[node].heard_at, time, SUSPICION_TIMEOUT);
            if holder.is_queued || has_answered && !holder.is_failing {
                kept = kept.subtract(&served);
            }
        }
        if !is_recent(self.recovered_at, time, REPORT_DELAY) {
            self.recovered = RangeSet::new();
        }
        if !self.were_listed.subtract(missing).is_empty() {
            self.were_listed = RangeSet::new();
        }
        let returned = previous.subtract(&kept);
        let update = |set: &RangeSet, current: &RangeSet| {
            (set.intersect(&self.recovered)).union(&returned.intersect(current))
        };
        self.were_blocked = update(&self.were_blocked, &self.blocked);
        self.were_listed = update(&self.were_listed, &delisted);
        if !returned.is_empty() {
            (self.recovered, self.recovered_at) = (self.recovered.union(&returned), Some(time));
        }
        let relisted = (newly_listed.intersect(&self.recovered)).subtract(&self.were_blocked);
        let continued = relisted.union(&self.were_listed.subtract(&newly_listed));
        kept = kept.union(&added.intersect(&continued));
        self.recovered = self.recovered.subtract(&added);
        let is_blocked = |reason| matches!(reason, Absence::Blocked | Absence::Untested);
        self.blocked = self.collect_absent(missing, is_blocked);
        let timed = kept.union(&self.recovered);
        self.report_times.retain_mut(|(_, positions)| {
            *positions = positions.intersect(&timed);
            !positions.is_empty()
        });
        added = added.subtract(&kept);
        self.verdict.unsupported = kept.union(&added);
        self.verdict.is_arriving = is_recent(self.arrived_at, time, SUSPICION_TIMEOUT);
        if let Some(deadline) = self.inherited_deadline
            && is_recent(self.first_update_at, time, INHERITED_FAILURE_TIMEOUT)
        {
            // Only a holder that has served nothing to this watch can have failed before its start.
            let mut early = added.intersect(&suspect);
            for (node, holder) in &self.holders {
                if monitor.holders[node].served_at >= self.first_update_at {
                    early = early.subtract(&holder.select_served(&early));
                }
            }
            added = added.subtract(&early);
            let report_at = deadline.clamp(time + MIN_INHERITED_DELAY, time + REPORT_DELAY);
            self.add_report_time(report_at, early);
        }
        self.add_report_time(time + REPORT_DELAY, added);
    }

    fn add_report_time(&mut self, report_at: Duration, positions: RangeSet) {
        if !positions.is_empty() {
            let index = (self.report_times).partition_point(|&(other, _)| other <= report_at);
            self.report_times.insert(index, (report_at, positions));
        }
    }

    fn update_report(&mut self, now: Duration, monitor: &HolderMonitor) {
        let (time, mut reported) = (monitor.time, RangeSet::new());
        for (report_at, positions) in &self.report_times {
            let positions = positions.subtract(&self.recovered);
            if time >= *report_at && !positions.is_empty() {
                reported = reported.union(&positions);
                self.verdict.report_age = time - *report_at;
            }
        }
        (self.verdict.is_lost, self.verdict.cut_off_nodes) = (!reported.is_empty(), Vec::new());
        for (&node, holder) in &self.holders {
            let state = &monitor.holders[&node];
            let list = state.lists.get(&self.version);
            let mut claimed = holder.positions.intersect(&reported);
            if is_recent(
                list.and_then(|list| list.valid_at.max(list.forwarded_at)),
                now,
                SUSPICION_TIMEOUT,
            ) {
                claimed = claimed.subtract(&holder.iter_absent(Absence::is_final).collect());
            }
            self.verdict.is_lost &=
                holder.is_presumed || claimed.is_empty() || state.get_loss_time(now).is_some();
            let is_cut_off = holder.is_failing
                && state.is_overdue(time.saturating_sub(QUERY_INTERVAL))
                && time < state.alive_until
                && !holder.select_served(&self.verdict.unsupported).is_empty();
            self.verdict
                .cut_off_nodes
                .extend(is_cut_off.then_some(node));
        }
        let corrupt = self.collect_absent(&reported, |reason| reason == Absence::Damaged);
        let rest = reported.subtract(&corrupt);
        let removed = self.collect_absent(&rest, |reason| reason == Absence::NotHeld);
        self.verdict.reported = vec![
            (UnavailableReason::Corrupt, corrupt),
            (UnavailableReason::Unreachable, rest.subtract(&removed)),
            (UnavailableReason::Missing, removed),
        ];
        self.verdict.reported.retain(|(_, group)| !group.is_empty());
    }

    /// Asks each holder for the cheapest evidence that the verdict lacks. A ping precedes a list and a
    /// test, so a holder that does not answer gets no handshake. The leader, if any, has no holder for `lost`.
    fn request_evidence(
        &self,
        now: Duration,
        monitor: &mut HolderMonitor,
        leaves: &impl LeafMap,
        missing: &RangeSet,
        lost: Option<RangeSet>,
    ) {
        let (has_leader, lost) = (lost.is_some(), lost.unwrap_or_default());
        // A position whose clock would continue is reported as soon as its holder is suspect.
        let resumable = self.were_listed.intersect(missing);
        let (version, unsupported) = (self.version, &self.verdict.unsupported.union(&resumable));
        // The faults of the holders of one range are sought together, so that their waits do not add
        // up: a failure of one causes a list of the others, and a blocked file or an unanswered pull a test.
        let faulty = (self.collect_absent(missing, |reason| reason != Absence::NotPublished))
            .union(&self.collect_held(missing, |holder| holder.is_failing))
            .union(&lost);
        let stalled = self.collect_held(missing, |holder| holder.stalled_since.is_some());
        let stalled_since = (self.holders.values())
            .filter_map(|it| it.stalled_since)
            .max();
        let get_ids = || get_segment_ids(&self.segment_ids, leaves);
        for (&node, holder) in &self.holders {
            let is_decisive = holder.positions.intersects(unsupported);
            // Without a leader's lost cells, only its list shows what a saturated holder lacks.
            let state = &monitor.holders[&node];
            let is_outdated = holder.is_queued && !has_leader && state.is_list_outdated(version);
            let is_idle = state.is_prompt && monitor.has_replied(node, TEST_INTERVAL);
            if is_outdated {
                monitor.request_forwarded_list(now, node, version, get_ids());
            }
            let is_skipped = holder.is_queued
                && (holder.is_suspect || !(is_decisive || is_outdated && is_idle))
                || holder.is_failing && !is_decisive
                || !holder.positions.intersects(missing);
            let Some(address) = holder.address.filter(|_| !is_skipped) else {
                continue;
            };
            if !holder.is_queued
                && (is_decisive || holder.is_suspect || holder.cut_off_at.is_some())
            {
                monitor.request_ping(now, node, address);
            }
            let is_listed = holder.absent.intersects(unsupported);
            if holder.is_failing && (is_listed || holder.positions.intersects(&lost)) {
                monitor.request_forwarded_list(now, node, version, get_ids());
            }
            let (state, time) = monitor.get_holder(now, node);
            if holder.is_failing && !state.accepts_requests(time) {
                continue;
            }
            let shares_faulty_bytes = !is_decisive && holder.positions.intersects(&faulty);
            let is_needed =
                holder.is_failing || holder.is_presumed || shares_faulty_bytes || is_listed;
            let needs_list = state.take_list_request(time, version, is_needed, is_listed);
            let mut blocks = Vec::new();
            if !is_recent(state.tested_at, time, TEST_INTERVAL) {
                let is_untried = !state.has_pending_pulls
                    && state.served_at.max(state.tested_at) < stalled_since;
                let tested = match holder.is_failing {
                    true => unsupported,
                    false if is_untried => &self.blocked.union(&stalled),
                    false => &self.blocked,
                };
                blocks = leaves.select_test_blocks(&holder.select_served(tested));
            }
            if !blocks.is_empty() {
                (state.tested_at, state.has_pending_pulls) = (Some(time), true);
                state.add_attempt(time);
            }
            // The list goes first: a path that drops the response to the test would hold it up.
            let list = needs_list.then(|| MonitorAction::ListAbsences {
                node,
                address,
                version,
                requested_at: now,
                filter: state.get_list_filter(time, version, get_ids()),
            });
            let test = (!blocks.is_empty()).then_some(TestPull {
                node,
                address,
                version,
                blocks,
            });
            monitor.actions.extend(list);
            monitor.actions.extend(test.map(MonitorAction::Test));
        }
    }

    /// Returns those of `positions` that any holder lists for a reason that `predicate` accepts.
    fn collect_absent(
        &self,
        positions: &RangeSet,
        predicate: impl Fn(Absence) -> bool,
    ) -> RangeSet {
        let absent = self
            .holders
            .values()
            .flat_map(|holder| holder.iter_absent(&predicate));
        absent.collect::<RangeSet>().intersect(positions)
    }

    /// Returns those of `positions` that have a holder that `predicate` accepts.
    fn collect_held(
        &self,
        positions: &RangeSet,
        predicate: fn(&&WatchedHolder) -> bool,
    ) -> RangeSet {
        let held = self
            .holders
            .values()
            .filter(predicate)
            .flat_map(|holder| &holder.positions);
        held.collect::<RangeSet>().intersect(positions)
    }
}
