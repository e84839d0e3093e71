//! Decides which missing ranges of one reader are unsupported, reported and lost.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, SegmentRecord, VersionId};
use cep_messages::pull::{Absence, Absences};

use super::holder::{Failure, ListDemand, is_recent};
use super::holder_monitor::{HolderMonitor, MonitorAction, TestPull};
use super::timeouts::{ACKNOWLEDGEMENT_TIMEOUT, QUERY_INTERVAL, REPORT_DELAY, SUSPICION_TIMEOUT};

/// Numbers the leaves that a reader needs. Those numbers are the *positions* of a watch.
pub trait LeafMap {
    /// Returns the positions of `absences` by reason.
    fn locate_absences(&self, absences: &Absences) -> BTreeMap<Absence, RangeSet>;

    /// Returns the first needed leaves within `positions` by segment, as many as a test may have.
    fn select_test_blocks(&self, positions: &RangeSet) -> Vec<(SegmentRecord, RangeSet)>;
}

/// What a reader knows from a leader. The default is that of a reader without one.
#[derive(Clone, Copy, Default)]
pub struct Scope<'a> {
    /// The positions for which a leader that is planning has no holder.
    pub lost_by_leader: Option<&'a RangeSet>,
    /// The saturated holders for which the reader waits, each with whether the leader suspects it.
    /// They get no ping or test, so that judgement replaces the monitor's.
    pub queued_nodes: Option<&'a BTreeMap<NodeId, bool>>,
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

#[derive(Default)]
struct WatchedHolder {
    address: Option<SocketAddr>,
    positions: RangeSet,
    /// Its last list, the positions of that by reason, and their union.
    list: Arc<Absences>,
    absences: BTreeMap<Absence, RangeSet>,
    absent: RangeSet,
    is_suspect: bool,
    is_failing: bool,
    is_queued: bool,
    /// Whether it has sent nothing since the path to any source stopped. Its heartbeats then prove nothing.
    may_be_cut_off: bool,
}

impl WatchedHolder {
    /// Returns those of `positions` that it holds and does not list as absent.
    fn select_served(&self, positions: &RangeSet) -> RangeSet {
        self.positions.intersect(positions).subtract(&self.absent)
    }

    fn select_absent(&self, predicate: impl Fn(Absence) -> bool) -> RangeSet {
        let entries = self.absences.iter();
        let selected = entries.filter(|&(&reason, _)| predicate(reason));
        let selected: RangeSet = selected.flat_map(|(_, positions)| positions).collect();
        selected.intersect(&self.positions)
    }
}

/// The availability of the positions that one reader lacks.
pub struct AvailabilityWatch {
    version: VersionId,
    holders: BTreeMap<NodeId, WatchedHolder>,
    /// The real time since which the reader waits, and the running time of the first update.
    started_at: Duration,
    first_update_at: Option<Duration>,
    /// The running time until which a holder needs no sign of life.
    trusted_until: Duration,
    /// The unsupported and the `recovered` positions, by the running time since which they have been
    /// unsupported, in ascending order.
    unsupported_since: Vec<(Duration, RangeSet)>,
    /// The missing positions that any holder lists as absent.
    listed: RangeSet,
    /// The positions whose holder has just returned, and when the last of them did.
    recovered: RangeSet,
    recovered_at: Option<Duration>,
    /// When an unsupported position last arrived.
    arrived_at: Option<Duration>,
    verdict: Verdict,
}

impl AvailabilityWatch {
    pub fn new(version: VersionId, started_at: Duration) -> Self {
        Self {
            version,
            holders: BTreeMap::new(),
            started_at,
            first_update_at: None,
            trusted_until: Duration::ZERO,
            unsupported_since: Vec::new(),
            listed: RangeSet::new(),
            recovered: RangeSet::new(),
            recovered_at: None,
            arrived_at: None,
            verdict: Verdict::default(),
        }
    }

    /// Adds that `node` holds `positions`. A report of them stays until it has answered.
    pub fn add_holdings(&mut self, node: NodeId, positions: &RangeSet) {
        let holder = self.holders.entry(node).or_default();
        self.verdict.is_lost &= positions.subtract(&holder.positions).is_empty();
        holder.positions = holder.positions.union(positions);
    }

    pub fn set_address(&mut self, node: NodeId, address: SocketAddr) {
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.address = Some(address);
        }
    }

    pub fn get_start_time(&self) -> Duration {
        self.started_at
    }

    pub fn get_verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Iterates over the holders that store any of `positions`.
    pub fn iter_holders(&self, positions: &RangeSet) -> impl Iterator<Item = NodeId> {
        let holders = self.holders.iter();
        holders
            .filter(|(_, holder)| positions.iter().any(|run| holder.positions.overlaps(&run)))
            .map(|(&node, _)| node)
    }

    /// Iterates over the holders that are not failing or queued, each with its address and those of
    /// `positions` that it may serve, if any.
    pub fn iter_sources(
        &self,
        positions: &RangeSet,
    ) -> impl Iterator<Item = (NodeId, SocketAddr, RangeSet)> {
        let holders = self
            .holders
            .iter()
            .filter(|(_, holder)| !holder.is_failing && !holder.is_queued);
        holders.filter_map(|(&node, holder)| {
            let served = holder.select_served(positions);
            (!served.is_empty()).then_some((node, holder.address?, served))
        })
    }

    /// Updates the verdict, and queues the actions of `monitor` that the next one needs. Must be
    /// called every [`CHECK_INTERVAL`](super::CHECK_INTERVAL).
    pub fn update(
        &mut self,
        now: Duration,
        monitor: &mut HolderMonitor,
        leaves: &impl LeafMap,
        missing: &RangeSet,
        scope: Scope<'_>,
    ) {
        let (time, waited) = (monitor.advance_clock(now), now - self.started_at.min(now));
        if self.first_update_at.is_none() {
            self.first_update_at = Some(time);
            self.trusted_until =
                time + SUSPICION_TIMEOUT.saturating_sub(waited).max(QUERY_INTERVAL);
        }
        let stalled_at = (monitor.path_timeout_at)
            .filter(|&timeout_at| Some(timeout_at) >= self.first_update_at)
            .map(|timeout_at| timeout_at.saturating_sub(ACKNOWLEDGEMENT_TIMEOUT));
        for (&node, holder) in &mut self.holders {
            let (state, _) = monitor.get_holder(now, node);
            let queued = scope
                .queued_nodes
                .and_then(|nodes| nodes.get(&node).copied());
            holder.may_be_cut_off = state.heard_at < stalled_at;
            let is_silent = state.is_overdue(time)
                || time >= state.alive_until.max(self.trusted_until)
                || holder.may_be_cut_off && !is_recent(stalled_at, time, SUSPICION_TIMEOUT);
            (holder.is_queued, holder.is_suspect) = (queued.is_some(), queued.unwrap_or(is_silent));
            holder.is_failing = !holder.is_queued && state.is_failing(time);
            if state.failure == Some(Failure::Error) {
                // It may return without some bytes and with no revision, so it needs a list.
                state.lists.entry(self.version).or_default();
            }
            if let Some(list) = state.lists.get(&self.version)
                && !Arc::ptr_eq(&list.absences, &holder.list)
            {
                holder.list = list.absences.clone();
                holder.absences = leaves.locate_absences(&holder.list);
                holder.absent = holder.absences.values().flatten().collect();
            }
        }
        self.update_unsupported(monitor, missing);
        self.update_report(now, monitor);
        let needs_revisions = scope.lost_by_leader.is_none_or(|lost| !lost.is_empty())
            || self.holders.values().any(|holder| holder.is_suspect);
        if waited >= QUERY_INTERVAL {
            monitor.request_liveness(now, needs_revisions);
        }
        self.request_evidence(now, monitor, leaves, missing, scope);
    }

    /// A position becomes unsupported when no holder may serve it, and stays so until one has answered.
    /// If that holder then lists it as absent, its clock continues.
    fn update_unsupported(&mut self, monitor: &HolderMonitor, missing: &RangeSet) {
        let (time, previous) = (monitor.time, self.verdict.unsupported.intersect(missing));
        if previous != self.verdict.unsupported {
            self.arrived_at = Some(time);
        }
        let listed = self.collect_positions(missing, |holder| holder.select_absent(|_| true));
        let suspect = self.collect_positions(missing, |holder| match holder.is_suspect {
            true => holder.positions.clone(),
            false => RangeSet::new(),
        });
        let (mut kept, mut added) = (previous.clone(), suspect.union(&listed));
        for (node, holder) in &self.holders {
            if holder.is_suspect || added.is_empty() && kept.is_empty() {
                continue;
            }
            let served = holder.positions.subtract(&holder.absent);
            added = added.subtract(&served);
            if holder.is_queued || monitor.holders[node].is_verified(time) {
                kept = kept.subtract(&served);
            }
        }
        if !is_recent(self.recovered_at, time, SUSPICION_TIMEOUT) {
            self.recovered = RangeSet::new();
        }
        let recovered = previous.subtract(&kept).subtract(&self.listed);
        if !recovered.is_empty() {
            (self.recovered, self.recovered_at) = (self.recovered.union(&recovered), Some(time));
        }
        kept = kept.union(&added.intersect(&listed).intersect(&self.recovered));
        (self.recovered, self.listed) = (self.recovered.subtract(&added), listed);
        let timed = kept.union(&self.recovered);
        self.unsupported_since.retain_mut(|(_, positions)| {
            *positions = positions.intersect(&timed);
            !positions.is_empty()
        });
        added = added.subtract(&kept);
        self.verdict.unsupported = kept.union(&added);
        self.verdict.is_arriving = is_recent(self.arrived_at, time, SUSPICION_TIMEOUT);
        (self.unsupported_since).extend((!added.is_empty()).then_some((time, added)));
    }

    fn update_report(&mut self, now: Duration, monitor: &HolderMonitor) {
        let (time, mut reported) = (monitor.time, RangeSet::new());
        for (since, positions) in &self.unsupported_since {
            let positions = positions.subtract(&self.recovered);
            if time >= *since + REPORT_DELAY && !positions.is_empty() {
                reported = reported.union(&positions);
                self.verdict.report_age = time - (*since + REPORT_DELAY);
            }
        }
        let is_lost_by = |(node, holder): (&NodeId, &WatchedHolder)| {
            let (state, held) = (
                &monitor.holders[node],
                holder.positions.intersect(&reported),
            );
            let listed_at = state
                .lists
                .get(&self.version)
                .and_then(|list| list.valid_at);
            held.is_empty()
                || state.is_lease_expired(now)
                || is_recent(listed_at, now, SUSPICION_TIMEOUT)
                    && (held.subtract(&holder.select_absent(Absence::is_final))).is_empty()
        };
        self.verdict.is_lost = !reported.is_empty() && self.holders.iter().all(is_lost_by);
        let is_cut_off = |&(node, holder): &(&NodeId, &WatchedHolder)| {
            let state = &monitor.holders[node];
            !holder.is_queued
                && state.is_overdue(time.saturating_sub(QUERY_INTERVAL))
                && time < state.alive_until
                && !holder.select_served(&self.verdict.unsupported).is_empty()
        };
        let cut_off = self.holders.iter().filter(is_cut_off);
        self.verdict.cut_off_nodes = cut_off.map(|(&node, _)| node).collect();
        self.verdict.reported.clear();
        for (reason, absence) in [
            (UnavailableReason::Corrupt, Some(Absence::Damaged)),
            (UnavailableReason::Missing, Some(Absence::NotHeld)),
            (UnavailableReason::Unreachable, None),
        ] {
            let group = absence.map_or(reported.clone(), |absence| {
                self.collect_positions(&reported, |holder| {
                    holder.select_absent(|listed| listed == absence)
                })
            });
            reported = reported.subtract(&group);
            (self.verdict.reported).extend((!group.is_empty()).then_some((reason, group)));
        }
    }

    /// Asks each holder for the cheapest evidence that the verdict lacks: a ping precedes a list and
    /// a test, so a holder that does not answer gets no handshake.
    fn request_evidence(
        &mut self,
        now: Duration,
        monitor: &mut HolderMonitor,
        leaves: &impl LeafMap,
        missing: &RangeSet,
        scope: Scope<'_>,
    ) {
        let (time, version) = (monitor.time, self.version);
        // Faults of several holders of one range are sought together, so that their waits do not add up.
        // Holders can share a file system, so those of a blocked file, or else of its disk, are tested.
        let select_blocked = |holder: &WatchedHolder| {
            (holder.select_absent(|reason| reason == Absence::Blocked)).intersect(missing)
        };
        let blocked_files = self.collect_positions(missing, select_blocked);
        let blocked_disks =
            self.collect_positions(missing, |holder| match select_blocked(holder).is_empty() {
                true => RangeSet::new(),
                false => holder.positions.clone(),
            });
        let mut doubted = self.collect_positions(missing, |holder| match holder.is_failing {
            true => holder.positions.clone(),
            false => holder.select_absent(|reason| reason != Absence::NotPublished),
        });
        if let Some(lost) = scope.lost_by_leader {
            doubted = doubted.union(&lost.intersect(missing));
        }
        for (&node, holder) in &self.holders {
            let holds = |set: &RangeSet| holder.positions.iter().any(|run| set.overlaps(&run));
            let Some(address) = holder.address.filter(|_| holds(missing)) else {
                continue;
            };
            let is_decisive = holds(&self.verdict.unsupported);
            if holder.is_queued && (holder.is_suspect || !is_decisive) {
                continue;
            }
            if is_decisive || !holder.is_failing && (holder.is_suspect || holder.may_be_cut_off) {
                monitor.request_ping(now, node, address);
            }
            let (state, _) = monitor.get_holder(now, node);
            if holder.is_failing && !(is_decisive && state.accepts_requests(time)) {
                continue;
            }
            let is_listed = holder
                .absent
                .iter()
                .any(|run| self.verdict.unsupported.overlaps(&run));
            let demand = if is_listed {
                ListDemand::Repeatedly
            } else if holder.is_failing || !is_decisive && holds(&doubted) {
                ListDemand::Once
            } else {
                ListDemand::OnChange
            };
            let needs_list = state.take_list_request(time, version, demand);
            let candidates = match (state.is_test_due(time), holder.is_failing) {
                (true, true) => &[&self.verdict.unsupported][..],
                (true, false) if select_blocked(holder).is_empty() => {
                    &[&blocked_files, &blocked_disks]
                }
                (true, false) => &[&blocked_files],
                _ => &[],
            };
            let mut tests = candidates
                .iter()
                .map(|positions| leaves.select_test_blocks(&holder.select_served(positions)));
            let blocks = tests.find(|blocks| !blocks.is_empty()).unwrap_or_default();
            let test = (!blocks.is_empty()).then(|| {
                state.add_test(time);
                MonitorAction::Test(TestPull {
                    node,
                    address,
                    version,
                    blocks,
                })
            });
            // The list goes first: a path that drops the response to the test would hold it up.
            let list = needs_list.then_some(MonitorAction::ListAbsences {
                node,
                address,
                version,
                requested_at: now,
            });
            monitor.actions.extend(list.into_iter().chain(test));
        }
    }

    /// Returns those of `positions` that `select` returns for any holder.
    fn collect_positions(
        &self,
        positions: &RangeSet,
        select: impl Fn(&WatchedHolder) -> RangeSet,
    ) -> RangeSet {
        let selected: RangeSet = self.holders.values().flat_map(select).collect();
        selected.intersect(positions)
    }
}
