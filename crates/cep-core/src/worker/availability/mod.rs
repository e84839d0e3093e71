//! The failure detector: decides, on the worker's own clock, which missing ranges have no source.
//!
//! It asks three questions about each [`holder`], and each has one source of evidence.
//!
//! | Question | Evidence |
//! |---|---|
//! | Does it run? | Its heartbeats at any replica, or anything that it sends to this worker |
//! | Can this worker reach it? | Errors of the kernel, failed proofs, and unanswered pings unless its server is lagging |
//! | Does it have the bytes? | Its [`negative_replies`] |
//!
//! [`probing`] and [`sampling`] seek the evidence that is lacking, and [`verdict`] reports what stays
//! without.

mod holder;
mod negative_replies;
mod probing;
mod sampling;
mod verdict;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::UnreachableNodes;
use cep_messages::liveness::{HeartbeatAges, LivenessReply};
use cep_messages::pull::{Absence, ProbeReply};

use super::coverage::Coverage;
use holder::Holder;
pub use holder::PathError;
pub(super) use probing::{DirectPull, TEST_PRIORITY};
pub use verdict::{ReportState, UnavailableReason};

/// A holder is probed after this long without evidence, and then at this interval. It is also the
/// time for which the worker waits for a leader, and for the next byte of a reported range.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// An unanswered probe counts as failed at this age. Replicas, and holders that lack bytes, are
/// queried at this interval.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A range is reported after this long without evidence.
pub const UNAVAILABLE_THRESHOLD: Duration = Duration::from_secs(20);
/// The reply to a query or a ping that takes this long shows that its path is congested.
const CONGESTED_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The time that is left of [`UNAVAILABLE_THRESHOLD`] when a holder becomes suspect. A negative
/// reply, or a replica's lack of heartbeats, is final once it has lasted this long.
const CONFIRMATION_DELAY: Duration = UNAVAILABLE_THRESHOLD.saturating_sub(PROBE_INTERVAL);
/// Replaces [`CONFIRMATION_DELAY`] at a replica that has never heard a holder, and has had a slow
/// handshake. The first heartbeat needs one, which takes a holder that is short of CPU time long.
const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Availability {
    holders: BTreeMap<NodeId, Holder>,
    /// The keys of `holders` in the order of their addition.
    watched_nodes: Vec<NodeId>,
    /// Spreads the probes of different workers over time.
    seed: u64,
    /// When the caller started to wait for the request.
    started_at: Duration,
    next_query_at: Duration,
    /// The time of the latest query that any replica has answered.
    answered_query_at: Duration,
    /// The end of the last congestion, which is the maximum until a fast reply has shown it.
    congested_until: Option<Duration>,
    /// Whether any connection has timed out, so that a partition may hide a further holder.
    has_timed_out: bool,
    /// Whether a relay has answered a pull, and whether that has caused the pings of holders.
    pub has_relay: bool,
    has_tested_paths: bool,
    /// When a stream that stays idle next pings a holder.
    next_idle_test_at: Duration,
    /// The end of the last period in which this process's timers were late.
    resumed_at: Duration,
    /// The time of the leader's last list of lost cells, or of the attachment.
    planned_at: Duration,
    /// The positions in the last of those lists, and those in the last two.
    lost: RangeSet,
    repeatedly_lost: RangeSet,
    next_refresh_at: Duration,
    /// When a holder was last asked for its absences without a sign of any.
    surveyed_at: Duration,
    /// The missing positions that had no holder with evidence at the last check.
    unsupported: RangeSet,
    /// Those of them that have been unsupported since a leader last named all their holders.
    refreshed: RangeSet,
    /// When a byte of `unsupported` last arrived, or a leader last had a route for one.
    relayed_at: Duration,
    /// The unreachable holders as last sent in this session, and as last echoed by its leader.
    announced_nodes: Vec<NodeId>,
    checked_nodes: Vec<NodeId>,
}

impl Availability {
    pub fn new(now: Duration, started_at: Duration, seed: u64) -> Self {
        Self {
            seed,
            started_at,
            next_query_at: started_at + PROBE_TIMEOUT,
            planned_at: now,
            ..Self::default()
        }
    }

    /// Adds that `node` holds `positions`. Its time without evidence starts with the request, so
    /// learning of a replica that is already dead does not postpone a report.
    pub fn add_holdings(&mut self, now: Duration, node: NodeId, positions: &RangeSet) {
        let holder = self.holders.entry(node).or_insert_with(|| {
            self.watched_nodes.push(node);
            Holder::new(self.started_at, self.seed ^ node.0, self.has_timed_out)
        });
        let added = positions.subtract(&holder.positions);
        if !added.intersect(&self.unsupported).is_empty() {
            holder.inherit_failures(now);
        }
        holder.positions = holder.positions.union(positions);
    }

    pub fn set_address(&mut self, node: NodeId, address: SocketAddr) {
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.set_address(address);
        }
    }

    /// Records that the holders are those of a leader's current catalog.
    pub fn handle_refresh(&mut self) {
        self.refreshed = self.unsupported.clone();
    }

    /// Records that the leader is routing unsupported positions through another node.
    pub fn handle_rerouting(&mut self, now: Duration) {
        self.relayed_at = now;
    }

    /// Iterates over the holders that need a route. Only those of unsupported positions are probed,
    /// so the failures of any other may be out of date.
    fn iter_unreachable(&self, now: Duration) -> impl Iterator<Item = (&NodeId, &Holder)> {
        self.holders.iter().filter(move |(_, holder)| {
            holder.needs_route(now) && !holder.positions.intersect(&self.unsupported).is_empty()
        })
    }

    /// Returns whether unsupported positions have a holder that may be running.
    pub fn needs_route(&self, now: Duration) -> bool {
        self.iter_unreachable(now).next().is_some()
    }

    /// Returns the holders whose paths have failed, unless the leader has had that list.
    pub fn take_unreachable_nodes(&mut self, now: Duration) -> Option<UnreachableNodes> {
        let current = Vec::from_iter(self.iter_unreachable(now).map(|(&node, _)| node));
        (current != self.announced_nodes).then(|| {
            self.announced_nodes.clone_from(&current);
            let mut earlier = Vec::from_iter(self.holders.keys().copied());
            earlier.retain(|node| {
                self.holders[node].needs_route(now) && current.binary_search(node).is_err()
            });
            UnreachableNodes { current, earlier }
        })
    }

    /// Returns whether a holder that needs a route still sends heartbeats, while the leader calls
    /// positions of it lost. No route is possible until it has attached again.
    pub fn has_detached_holder(&self, now: Duration) -> bool {
        let mut holders = self.holders.values();
        holders.any(|holder| {
            holder.needs_route(now) && !holder.positions.intersect(&self.lost).is_empty()
        })
    }

    /// Records that the leader has looked for routes around the holders `nodes`.
    pub fn handle_checked_routes(&mut self, nodes: Vec<NodeId>) {
        self.checked_nodes = nodes;
    }

    /// Iterates over the holders that store any of `positions`.
    pub fn iter_holders(&self, positions: &RangeSet) -> impl Iterator<Item = NodeId> {
        let holders = self.holders.iter();
        holders
            .filter(|(_, holder)| positions.iter().any(|run| holder.positions.overlaps(&run)))
            .map(|(&node, _)| node)
    }

    pub fn get_unsupported(&self) -> &RangeSet {
        &self.unsupported
    }

    /// Returns whether a leader has recently been planning for this worker.
    pub fn has_leader(&self, now: Duration) -> bool {
        now < self.planned_at + PROBE_INTERVAL
    }

    /// Records a leader's acknowledgement, which `is_first` in this run or not.
    pub fn handle_attached(&mut self, now: Duration, is_first: bool) {
        self.handle_lost_cells(now, RangeSet::new());
        (self.announced_nodes, self.checked_nodes) = Default::default();
        self.refreshed = RangeSet::new();
        if is_first && now >= self.started_at + PROBE_INTERVAL {
            for holder in self.holders.values_mut() {
                holder.mark_unserved(now, self.started_at);
            }
        }
    }

    /// Counts the time since the start of the request as time without a leader.
    pub fn handle_missing_leader(&mut self) {
        self.planned_at = self.started_at;
    }

    /// Records the positions that no attached holder has announced to the leader.
    pub fn handle_lost_cells(&mut self, now: Duration, lost: RangeSet) {
        self.planned_at = now;
        self.repeatedly_lost = lost.intersect(&self.lost);
        // The holder that has ended their loss may be a new one.
        self.refreshed = self.refreshed.subtract(&self.lost.subtract(&lost));
        self.lost = lost;
    }

    pub fn handle_liveness(&mut self, now: Duration, reply: &LivenessReply) {
        let sent_at = reply.sent_at.min(now);
        // Only the first reply measures the link. A later one may come from a slow replica.
        if sent_at > self.answered_query_at {
            self.answered_query_at = sent_at;
            self.congested_until = if now >= sent_at + CONGESTED_ROUND_TRIP {
                Some(Duration::MAX)
            } else {
                self.congested_until.min(Some(sent_at))
            };
        }
        for (node, damage_id) in &reply.damaged_nodes {
            if let Some(holder) = self.holders.get_mut(node) {
                holder.damage_id = Some(*damage_id);
            }
        }
        let late_nodes: BTreeMap<_, _> = reply.late_nodes.iter().copied().collect();
        let first_timeout = match reply.slow_handshake_age {
            Some(age) if age < CONFIRMATION_DELAY => FIRST_HEARTBEAT_TIMEOUT,
            _ => CONFIRMATION_DELAY,
        };
        let timely = HeartbeatAges {
            sent: reply.heartbeat_age,
            received: reply.heartbeat_age,
        };
        for node in self.watched_nodes.iter().take(reply.watched_count) {
            let age = late_nodes.get(node).copied().unwrap_or(Some(timely));
            let Some(holder) = self.holders.get_mut(node) else {
                continue;
            };
            if reply.healthy_duration >= age.map_or(first_timeout, |_| CONFIRMATION_DELAY) {
                holder.observed_at = holder.observed_at.max(sent_at);
            }
            if let Some(age) = age {
                let is_saturated = reply.saturated_nodes.contains(node);
                // A replica that was paused has delayed the heartbeat itself.
                let path_delay = if age.sent <= reply.healthy_duration {
                    age.sent.saturating_sub(age.received)
                } else {
                    Duration::ZERO
                };
                let is_lagging = reply.lagging_nodes.contains(node);
                holder.handle_heartbeat(now, sent_at, age, path_delay, is_saturated, is_lagging);
            }
        }
    }

    /// Records that the process at `address` has sent something other than a response.
    pub fn handle_activity(&mut self, now: Duration, address: SocketAddr) {
        self.find_holders(address)
            .for_each(|holder| holder.handle_activity(now));
    }

    /// Records that the connection to `address` has pulls, and has been silent since `time`.
    pub fn handle_silence(&mut self, time: Duration, address: SocketAddr) {
        for holder in self.find_holders(address) {
            holder.unanswered_since.get_or_insert(time);
        }
    }

    pub fn has_failed_pull(&self, node: NodeId) -> bool {
        self.holders.get(&node).is_some_and(Holder::has_failed_pull)
    }

    /// Records a reply on a connection to `address` whose pulls are waiting in the source.
    pub fn handle_probe_reply(&mut self, now: Duration, address: SocketAddr) {
        self.find_holders(address)
            .for_each(|holder| holder.handle_probe_reply(now));
    }

    /// Records a ping of `address` and its `reply`, if any. It is evidence only for the holder that the
    /// reply names.
    pub fn handle_ping(&mut self, now: Duration, address: SocketAddr, reply: Option<ProbeReply>) {
        let holders = self.holders.iter_mut();
        for (&node, holder) in holders.filter(|(_, holder)| holder.address == Some(address)) {
            if let Some(reply) = reply.filter(|reply| reply.node == Some(node)) {
                holder.handle_ping_reply(now, reply);
            } else if reply.is_some_and(|reply| reply.node.is_some()) {
                holder.handle_other_node();
            } else {
                holder.handle_ping_error(now);
            }
        }
    }

    /// Records the `error` of a ping of `address`. If that ping was the first attempt to reach a
    /// holder, the error counts like that of a pull.
    pub fn handle_path_test(
        &mut self,
        now: Duration,
        address: SocketAddr,
        error: Option<PathError>,
    ) {
        let tested_at = self
            .find_holders(address)
            .filter_map(|holder| holder.tested_at.take())
            .max();
        if let (Some(tested_at), Some(error)) = (tested_at, error) {
            self.handle_pull_error(now, tested_at, address, error);
        }
    }

    /// Records that a connection with pulls has failed, after silence since `heard_at`.
    ///
    /// A timeout may be a partition that hides further holders, which the leader would assign only
    /// one by one. Heartbeats then count for each holder only once it has answered this worker.
    pub fn handle_pull_error(
        &mut self,
        now: Duration,
        heard_at: Duration,
        address: SocketAddr,
        error: PathError,
    ) {
        // An earlier silence has caused no error, so the source was only slow then.
        let earliest = now.saturating_sub(CONFIRMATION_DELAY);
        self.has_timed_out |= error == PathError::Timeout;
        for holder in self.holders.values_mut() {
            // A partition may have begun before the connection that has met it.
            let failed_at = earliest.max(match error {
                PathError::Timeout => heard_at.min(holder.get_response_time()),
                _ => heard_at,
            });
            if holder.address == Some(address) {
                holder.handle_pull_error(now, failed_at, error);
            } else if error == PathError::Timeout {
                holder.suspect_path(now, failed_at);
            }
        }
    }

    /// Records that a source has answered a pull, and has served the positions `served` of the
    /// positions `segment`. It is the holder `node`, or else a relay.
    pub fn handle_response(
        &mut self,
        now: Duration,
        pulled_at: Duration,
        node: Option<NodeId>,
        segment: &Range<u64>,
        served: impl Iterator<Item = Range<u64>> + Clone,
    ) {
        if !self.unsupported.is_empty() && served.clone().any(|run| self.unsupported.overlaps(&run))
        {
            self.relayed_at = now;
        }
        if let Some(node) = node {
            self.find_aliases(node)
                .for_each(|holder| holder.handle_response(now, pulled_at, segment, served.clone()));
        }
    }

    pub fn handle_negative_reply(
        &mut self,
        now: Duration,
        node: NodeId,
        positions: &RangeSet,
        reason: Absence,
        coverage: &Coverage,
    ) {
        if reason == Absence::Blocked {
            self.queue_samples(now, node, positions, coverage);
        }
        self.find_aliases(node)
            .for_each(|holder| holder.handle_negative_reply(now, positions, reason));
    }

    /// Records the list of all positions that the holder at `address` lacks. It counts as a negative
    /// reply for each, and withdraws those of its previous list that it no longer has.
    pub fn handle_absences(
        &mut self,
        now: Duration,
        address: SocketAddr,
        absences: &BTreeMap<Absence, RangeSet>,
        coverage: &Coverage,
    ) {
        let mut holders = self.holders.iter();
        let Some((&node, _)) = holders.find(|(_, holder)| holder.address == Some(address)) else {
            return;
        };
        let absent: RangeSet = absences.values().flatten().collect();
        for holder in self.find_holders(address) {
            holder.set_listed_absent(now, absent.intersect(&holder.positions));
        }
        for (&reason, positions) in absences {
            self.handle_negative_reply(now, node, positions, reason, coverage);
        }
    }

    /// Excludes a pause of this process from the time without evidence.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        self.resumed_at = now;
        self.planned_at = now.min(self.planned_at + pause);
        for holder in self.holders.values_mut() {
            holder.skip_pause(now, pause);
        }
    }

    /// Iterates over `node` and the other holders with its address, such as its earlier IDs. A pull
    /// names no node, so its response counts for them all.
    fn find_aliases(&mut self, node: NodeId) -> impl Iterator<Item = &mut Holder> {
        let address = self.holders.get(&node).and_then(|holder| holder.address);
        let holders = self.holders.iter_mut();
        holders.filter_map(move |(&id, holder)| {
            (id == node || (address.is_some() && holder.address == address)).then_some(holder)
        })
    }

    fn find_holders(&mut self, address: SocketAddr) -> impl Iterator<Item = &mut Holder> {
        let holders = self.holders.values_mut();
        holders.filter(move |holder| holder.address == Some(address))
    }

    /// Returns the missing positions of which every holder `is_excluded` as a whole, or has them
    /// among the positions that `select_lacking` returns.
    fn find_without_holder(
        &self,
        coverage: &Coverage,
        is_excluded: impl Fn(&Holder) -> bool,
        select_lacking: impl Fn(&Holder) -> RangeSet,
    ) -> RangeSet {
        let mut positions = RangeSet::new();
        for holder in self.holders.values() {
            if is_excluded(holder) {
                positions = positions.union(&coverage.intersect_missing(&holder.positions));
            } else if !holder.negative_replies.is_empty() {
                positions = positions.union(&coverage.intersect_missing(&select_lacking(holder)));
            }
        }
        for holder in self.holders.values().filter(|holder| !is_excluded(holder)) {
            if positions.is_empty() {
                break;
            }
            positions = positions.subtract(&holder.positions.subtract(&select_lacking(holder)));
        }
        positions
    }
}
