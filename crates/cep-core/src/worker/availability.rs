//! Decides, on the worker's own clock, which missing ranges have no reachable source.
//!
//! *Evidence* for a range is a verified block or a probe reply from one of its holders, or the
//! leader's word that such a holder has a lease or that a relay has the range. A holder's
//! *denial* of a range cancels its evidence for that range.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::SourceStatus;
use cep_messages::session::HEARTBEAT_INTERVAL;
use rangemap::RangeMap;

use super::coverage::Coverage;
use super::positions::Positions;

/// The holders of a range are probed after this long without evidence.
const PROBE_THRESHOLD: Duration = Duration::from_secs(8);
/// A holder that answers is pulled from directly after this long without the leader's word.
const DIRECT_THRESHOLD: Duration = Duration::from_secs(10);
/// A range is reported after this long without evidence. The leader's last word can be a lease
/// period late, and the sum must stay below 30 s.
pub const UNAVAILABLE_THRESHOLD: Duration = Duration::from_secs(20);
/// A holder counts as unreachable only after failing for this long. Evidence can be old merely
/// because the holder was not needed, and one reset or failed proof must then not end the request.
const FAILURE_THRESHOLD: Duration = Duration::from_secs(4);
/// The longest interval at which a live leader sends its status, including timer slack.
const MAX_STATUS_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(300));
/// A denial is confirmed when the holder repeats it after this long. The first one can come
/// several seconds after the loss, so this is shorter than [`UNAVAILABLE_THRESHOLD`].
const DENIAL_THRESHOLD: Duration = Duration::from_secs(10);
/// How long the leader's claim that a relay has a cell counts. It outlasts an election, and is
/// short because the relay may have only other bytes of that cell.
const RELAY_CLAIM_LIFETIME: Duration = Duration::from_secs(8);
/// Such a claim postpones a report only for this long after a relay last delivered from that segment.
const RELAY_PROGRESS_TIMEOUT: Duration = Duration::from_secs(25);
/// The interval between the probes of one holder.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval at which a holder is asked again for the ranges that it has denied.
const DENIAL_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// Why a range is unavailable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UnavailableReason {
    /// No holder of the range answers.
    Unreachable,
    /// A holder answers, but no longer has the range.
    Missing,
    /// A holder answers, but its copy is corrupt, changed or truncated.
    Corrupt,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Denial {
    /// The whole seconds of the time of the first denial, so that adjacent denials merge.
    since_s: u64,
    reason: UnavailableReason,
    is_confirmed: bool,
}

#[derive(Default)]
struct Holder {
    address: Option<SocketAddr>,
    positions: RangeSet,
    evidence_at: Duration,
    reported_live_at: Duration,
    answered_at: Option<Duration>,
    /// Whether this worker's last attempt to reach the holder failed.
    is_failing: bool,
    /// The first failed attempt since the holder last answered or this process was last paused.
    failing_since: Option<Duration>,
    next_probe_at: Duration,
    next_retry_at: Duration,
    denials: RangeMap<u64, Denial>,
}

impl Holder {
    /// Returns the denied positions: all, or only those with a confirmed denial.
    fn get_denied(&self, requires_confirmation: bool) -> RangeSet {
        let denials = self
            .denials
            .iter()
            .filter(|(_, denial)| denial.is_confirmed || !requires_confirmation);
        denials.map(|(range, _)| range.clone()).collect()
    }
}

/// A pull from a holder that no leader has ordered.
pub(super) struct DirectPull {
    pub node: NodeId,
    pub address: SocketAddr,
    pub positions: RangeSet,
    /// Whether the holder has denied `positions` before.
    pub is_retry: bool,
}

/// What the worker should do about ranges that lack evidence.
#[derive(Default)]
pub(super) struct Recovery {
    pub probes: Vec<SocketAddr>,
    pub direct_pulls: Vec<DirectPull>,
    /// The missing positions that the leader cannot be relied on to assign.
    pub unplanned: RangeSet,
}

#[derive(Default)]
pub(super) struct Availability {
    holders: BTreeMap<NodeId, Holder>,
    /// The positions that the leader reports no live holder for.
    lost: RangeSet,
    /// The positions that the leader reports a relay for, and the time of that report.
    relayed: (RangeSet, Duration),
    /// The time of the last delivery from a relay, by the start and end position of the segment.
    relay_deliveries: BTreeMap<(u64, u64), Duration>,
    /// The estimated time at which the leader sent its last status, or acknowledged the session.
    status_at: Duration,
    /// When the first holders became known.
    started_at: Option<Duration>,
}

impl Availability {
    /// Adds that `node` holds `positions`. The time without evidence starts with the first
    /// holders, so learning of a replica that is already dead does not postpone a report.
    pub fn add_holdings(&mut self, now: Duration, node: NodeId, positions: &RangeSet) {
        let started_at = *self.started_at.get_or_insert(now);
        let holder = self.holders.entry(node).or_insert_with(|| Holder {
            evidence_at: started_at,
            reported_live_at: started_at,
            ..Holder::default()
        });
        holder.positions = holder.positions.union(positions);
    }

    pub fn set_address(&mut self, node: NodeId, address: SocketAddr) {
        if let Some(holder) = self.holders.get_mut(&node)
            && holder.address.replace(address) != Some(address)
        {
            holder.failing_since = None;
        }
    }

    pub fn handle_attached(&mut self, now: Duration) {
        self.status_at = now;
    }

    /// Applies a status as of the time at which it was due. One that a partition or a pause of
    /// the leader has delayed says nothing about the time of its arrival.
    pub fn handle_status(&mut self, now: Duration, status: &SourceStatus, positions: &Positions) {
        self.status_at = now.min(self.status_at + MAX_STATUS_INTERVAL);
        for (node, holder) in &mut self.holders {
            if !status.silent_holders.contains(node) {
                holder.reported_live_at = holder.reported_live_at.max(self.status_at);
                if !holder.is_failing {
                    holder.evidence_at = holder.evidence_at.max(self.status_at);
                }
            }
        }
        self.relay_deliveries
            .retain(|_, time| now < *time + RELAY_PROGRESS_TIMEOUT);
        self.lost = positions.expand_cells(&status.lost_cells);
        self.relayed = (
            positions.expand_cells(&status.relayed_cells),
            self.status_at,
        );
    }

    /// Records a response of the source at `address`.
    pub fn handle_answer(&mut self, now: Duration, address: SocketAddr) {
        for holder in self
            .holders
            .values_mut()
            .filter(|holder| holder.address == Some(address))
        {
            holder.evidence_at = now;
            holder.answered_at = Some(now);
            holder.is_failing = false;
            holder.failing_since = None;
        }
    }

    /// Records that the source at `address` has not answered since `attempt_at`.
    pub fn handle_failure(&mut self, attempt_at: Duration, address: SocketAddr) {
        for holder in self
            .holders
            .values_mut()
            .filter(|holder| holder.address == Some(address))
        {
            holder.evidence_at = holder.evidence_at.min(attempt_at);
            holder.answered_at = None;
            holder.is_failing = true;
            holder.failing_since.get_or_insert(attempt_at);
        }
    }

    /// Records that verified bytes of `positions` have arrived from any source.
    ///
    /// The leader's word counts again for a holder that this worker cannot reach while that
    /// holder's bytes arrive through other peers.
    pub fn handle_delivery(&mut self, positions: &RangeSet) {
        let Some(bounds) = positions.bounds() else {
            return;
        };
        for holder in self.holders.values_mut() {
            if holder.is_failing && holder.positions.overlaps(&bounds) {
                holder.evidence_at = holder.evidence_at.max(holder.reported_live_at);
            }
        }
    }

    /// Records that a relay has delivered verified bytes of `segment`.
    pub fn handle_relay_delivery(&mut self, now: Duration, segment: Range<u64>) {
        self.relay_deliveries
            .insert((segment.start, segment.end), now);
    }

    /// Returns the positions for which the leader has recently named a relay that is still untried.
    pub fn get_relay_claim(&self, now: Duration) -> Option<&RangeSet> {
        let (relayed, relayed_at) = &self.relayed;
        (now < *relayed_at + RELAY_CLAIM_LIFETIME).then_some(relayed)
    }

    pub fn handle_denial(
        &mut self,
        now: Duration,
        node: NodeId,
        positions: &RangeSet,
        reason: UnavailableReason,
    ) {
        let Some(holder) = self.holders.get_mut(&node) else {
            return;
        };
        let first = Denial {
            since_s: now.as_secs(),
            reason,
            is_confirmed: false,
        };
        for range in positions.ranges() {
            let repeated = holder.denials.overlapping(range).map(|(known, denial)| {
                let is_confirmed = now >= Duration::from_secs(denial.since_s) + DENIAL_THRESHOLD;
                (
                    known.start.max(range.start)..known.end.min(range.end),
                    Denial {
                        reason,
                        is_confirmed,
                        ..*denial
                    },
                )
            });
            let denials: Vec<_> = repeated
                .chain(holder.denials.gaps(range).map(|gap| (gap, first)))
                .collect();
            holder.denials.extend(denials);
        }
    }

    /// Withdraws the denials of `node` that its service of `positions` contradicts.
    pub fn handle_service(&mut self, node: NodeId, positions: &RangeSet) {
        let Some(holder) = self.holders.get_mut(&node) else {
            return;
        };
        for range in positions.ranges() {
            match holder.denials.get(&range.start).map(|denial| denial.reason) {
                // Its files have been restored, so its other denials are out of date too.
                Some(UnavailableReason::Missing) => holder.denials.clear(),
                Some(_) => holder.denials.remove(range.clone()),
                None => {}
            }
        }
    }

    /// Excludes a pause of this process from the time without evidence.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        for holder in self.holders.values_mut() {
            holder.evidence_at = now.min(holder.evidence_at + pause);
            holder.reported_live_at = now.min(holder.reported_live_at + pause);
            holder.failing_since = None;
            holder.denials.clear();
        }
    }

    /// Returns the missing positions whose holders are all quiet or have denied them.
    fn find_unsupported(
        &self,
        coverage: &Coverage,
        requires_confirmation: bool,
        is_quiet: impl Fn(&Holder) -> bool,
    ) -> RangeSet {
        let mut unsupported = RangeSet::new();
        for holder in self.holders.values() {
            if is_quiet(holder) {
                unsupported = unsupported.union(&coverage.intersect_missing(&holder.positions));
            } else if !holder.denials.is_empty() {
                unsupported = unsupported
                    .union(&coverage.intersect_missing(&holder.get_denied(requires_confirmation)));
            }
        }
        for holder in self.holders.values().filter(|holder| !is_quiet(holder)) {
            if unsupported.is_empty() {
                break;
            }
            unsupported = unsupported.subtract(
                &holder
                    .positions
                    .subtract(&holder.get_denied(requires_confirmation)),
            );
        }
        unsupported
    }

    /// Returns the positions that a reachable holder has denied without confirmation.
    fn find_unconfirmed(&self) -> RangeSet {
        let reachable = self.holders.values().filter(|holder| !holder.is_failing);
        let denials = reachable.flat_map(|holder| holder.denials.iter());
        denials
            .filter(|(_, denial)| !denial.is_confirmed)
            .map(|(range, _)| range.clone())
            .collect()
    }

    /// Returns the probes and direct pulls that are due.
    pub fn plan_recovery(&mut self, now: Duration, coverage: &Coverage) -> Recovery {
        let since = |time: Duration| now.saturating_sub(time);
        // The leader assigns neither what only silent holders have, nor what it knows as lost.
        let unplanned = self
            .find_unsupported(coverage, false, |holder| {
                since(holder.reported_live_at.min(holder.evidence_at)) >= PROBE_THRESHOLD
            })
            .union(&coverage.intersect_missing(&self.lost));
        let unconfirmed = self.find_unconfirmed();
        let mut recovery = Recovery::default();
        for (&node, holder) in &mut self.holders {
            let Some(address) = holder.address else {
                continue;
            };
            if unplanned.is_empty() && !holder.is_failing {
                continue;
            }
            let needed = unplanned.intersect(&holder.positions);
            let is_stale = since(holder.evidence_at) >= PROBE_THRESHOLD && !needed.is_empty();
            let is_failing = holder.is_failing && coverage.has_missing(&holder.positions);
            if (is_stale || is_failing) && now >= holder.next_probe_at {
                holder.next_probe_at = now + PROBE_INTERVAL;
                recovery.probes.push(address);
            }
            let is_reported_live = since(holder.reported_live_at) < PROBE_THRESHOLD;
            let is_unleased =
                since(holder.reported_live_at) >= DIRECT_THRESHOLD && holder.answered_at.is_some();
            let is_leased = is_reported_live && since(holder.evidence_at) < PROBE_THRESHOLD;
            if needed.is_empty() || holder.is_failing || !(is_unleased || is_leased) {
                continue;
            }
            let denied = needed.intersect(&holder.get_denied(false));
            let mut add_pull = |positions: RangeSet, is_retry| {
                recovery
                    .direct_pulls
                    .extend((!positions.is_empty()).then_some(DirectPull {
                        node,
                        address,
                        positions,
                        is_retry,
                    }));
            };
            add_pull(needed.subtract(&denied), false);
            if !denied.is_empty() && now >= holder.next_retry_at {
                holder.next_retry_at = now + DENIAL_RETRY_INTERVAL;
                // A leaf is in flight from one source at a time, so a holder with a confirmed
                // denial yields to the replicas that have yet to confirm theirs.
                let yielded = unconfirmed.intersect(&holder.get_denied(true));
                add_pull(denied.subtract(&yielded), true);
            }
        }
        Recovery {
            unplanned,
            ..recovery
        }
    }

    /// Returns the unavailable positions by reason.
    pub fn find_unavailable(
        &self,
        now: Duration,
        coverage: &Coverage,
    ) -> Vec<(UnavailableReason, RangeSet)> {
        let mut unavailable = self.find_unsupported(coverage, true, |holder| {
            let is_failing = holder
                .failing_since
                .is_some_and(|time| now >= time + FAILURE_THRESHOLD);
            now.saturating_sub(holder.evidence_at) >= UNAVAILABLE_THRESHOLD
                && (is_failing || holder.address.is_none())
        });
        if let Some(claim) = self
            .get_relay_claim(now)
            .filter(|_| !unavailable.is_empty())
        {
            let recent = self
                .relay_deliveries
                .iter()
                .filter(|(_, time)| now < **time + RELAY_PROGRESS_TIMEOUT);
            let progressing: RangeSet = recent.map(|(&(start, end), _)| start..end).collect();
            unavailable = unavailable.subtract(&claim.intersect(&progressing));
        }
        let mut groups = Vec::new();
        for reason in [UnavailableReason::Corrupt, UnavailableReason::Missing] {
            if unavailable.is_empty() {
                break;
            }
            let denials = self
                .holders
                .values()
                .flat_map(|holder| holder.denials.iter());
            let denied = denials.filter(|(_, denial)| denial.reason == reason);
            let denied: RangeSet = denied.map(|(range, _)| range.clone()).collect();
            groups.push((reason, unavailable.intersect(&denied)));
            unavailable = unavailable.subtract(&denied);
        }
        groups.push((UnavailableReason::Unreachable, unavailable));
        groups.retain(|(_, positions)| !positions.is_empty());
        groups
    }
}
