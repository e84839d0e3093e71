//! Collects the evidence about all holders of one process, and queues the requests for more.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, SegmentRecord, VersionId};
use cep_messages::absence_filter::AbsenceFilter;
use cep_messages::liveness::{LateNode, LivenessQuery, LivenessReply};
use cep_messages::pull::{Absences, ProbeReply};
use rustc_hash::FxHashMap;

use super::holder::HolderState;
use super::timeouts::*;
use crate::running_clock::RunningClock;

/// The first running time. Evidence that is taken over from an agent can be older than the monitor.
const CLOCK_START: Duration = UNAVAILABLE_THRESHOLD;

/// What the driver must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MonitorAction {
    /// Send a ping, which has a connection of its own and no TLS handshake.
    Ping {
        node: NodeId,
        address: SocketAddr,
    },
    /// Ask the holder what it lacks of `version`.
    ListAbsences {
        node: NodeId,
        address: SocketAddr,
        version: VersionId,
        requested_at: Duration,
        filter: AbsenceFilter,
    },
    Test(TestPull),
    /// Send the query to every replica that has a connection.
    QueryLiveness(LivenessQuery),
}

/// A pull of top priority that the driver verifies against the segments' roots, and drops.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TestPull {
    pub node: NodeId,
    pub address: SocketAddr,
    pub version: VersionId,
    /// The leaves of each segment.
    pub blocks: Vec<(SegmentRecord, RangeSet)>,
}

/// The circumstances of a completed handshake, a frame, or part of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// When the oldest pull was sent that this connection owed before the reply.
    pub oldest_pull_at: Option<Duration>,
    /// Whether any connection to the holder still owes a pull.
    pub has_pending_pulls: bool,
}

/// The evidence about the holders of one process. Call [`Self::poll_action`] after any change.
#[derive(Default)]
pub struct HolderMonitor {
    clock: RunningClock,
    /// The running time of the last event.
    pub(super) time: Duration,
    pub(super) holders: FxHashMap<NodeId, HolderState>,
    /// The running time at the end of the last pause or idle time.
    resumed_at: Option<Duration>,
    /// The keys of `holders` in the order of their addition.
    watched_nodes: Vec<NodeId>,
    /// Those whose heartbeats a replica has found overdue since the last query, each with whether its
    /// lease there is about to expire.
    late_nodes: BTreeMap<NodeId, bool>,
    /// The running time and the real time of the last query.
    queried_at: Option<Duration>,
    query_sent_at: Duration,
    /// Whether a watch has needed the holders' revisions since the last query.
    needs_revisions: bool,
    /// The lists that watches have needed since then, and cannot fetch from their holders.
    pub(super) needed_lists: BTreeMap<(NodeId, VersionId), AbsenceFilter>,
    /// The running time of the last path timeout, which may be part of a partition.
    pub(super) path_timeout_at: Option<Duration>,
    pub(super) actions: VecDeque<MonitorAction>,
}

impl HolderMonitor {
    pub fn poll_action(&mut self) -> Option<MonitorAction> {
        self.actions.pop_front()
    }

    /// Returns whether `node` has had an error or an overdue attempt, and has not recovered since.
    pub fn is_failing(&self, node: NodeId) -> bool {
        (self.holders.get(&node)).is_some_and(|holder| holder.is_failing(self.time))
    }

    /// Returns whether `node` has sent this process a reply within the last `duration`.
    pub fn has_replied(&self, node: NodeId, duration: Duration) -> bool {
        (self.holders.get(&node)).is_some_and(|it| is_recent(it.heard_at, self.time, duration))
    }

    /// Returns the arguments of the latest [`Self::handle_path_delay`] of `node`, or zeros.
    pub fn get_path_delay(&self, node: NodeId) -> (Duration, Duration) {
        (self.holders.get(&node)).map_or_else(Default::default, |holder| holder.path_delay)
    }

    /// The answered ping of `node` from `sent_at` has spent `delay` in the queues of its path.
    pub fn handle_path_delay(&mut self, node: NodeId, sent_at: Duration, delay: Duration) {
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.path_delay = holder.path_delay.max((sent_at, delay));
        }
    }

    /// Returns when the lease of `node` was found expired, if that is still valid evidence.
    pub fn get_loss_time(&self, now: Duration, node: NodeId) -> Option<Duration> {
        self.holders.get(&node)?.get_loss_time(now)
    }

    /// A pull for `node` has been queued.
    pub fn handle_attempt(&mut self, now: Duration, node: NodeId) {
        let (holder, time) = self.get_holder(now, node);
        holder.has_pending_pulls = true;
        holder.add_attempt(time);
    }

    /// Bytes have arrived from `node`. Those of an idle connection answer no pull of another.
    pub fn handle_reply(&mut self, now: Duration, node: NodeId, reply: Reply) {
        self.handle_unidentified_reply(now, node, reply);
        let (holder, time) = self.get_holder(now, node);
        holder.renew_lease(time, now);
    }

    /// Like [`Self::handle_reply`], for bytes that any process at the address of `node` may have sent, such
    /// as a handshake. They renew no lease.
    pub fn handle_unidentified_reply(&mut self, now: Duration, node: NodeId, reply: Reply) {
        let (holder, time) = self.get_holder(now, node);
        holder.has_pending_pulls = reply.has_pending_pulls;
        let is_answer = reply.oldest_pull_at.is_some() || !reply.has_pending_pulls;
        let is_prompt = now < reply.oldest_pull_at.unwrap_or(now) + PROMPT_REPLY_LIMIT;
        holder.add_reply(time, is_answer, !is_prompt);
    }

    /// Some leaves from `node` have passed their proof, or it has refused all pulls of a connection.
    pub fn handle_complete_response(&mut self, now: Duration, node: NodeId) {
        self.handle_unidentified_refusal(now, node);
        let (holder, time) = self.get_holder(now, node);
        holder.renew_lease(time, now);
        holder.served_at = Some(time);
    }

    /// The process at the address of `node` has refused all pulls, without showing its ID.
    pub fn handle_unidentified_refusal(&mut self, now: Duration, node: NodeId) {
        let (holder, time) = self.get_holder(now, node);
        holder.add_reply(time, true, true);
    }

    /// `node` has refused some leaves of `version`. Its response is complete but small, so it is strong evidence
    /// only if no other pull is pending, whose response the path may have dropped. Call [`Self::handle_reply`] first.
    pub fn handle_negative_reply(&mut self, now: Duration, node: NodeId, version: VersionId) {
        let (holder, time) = self.get_holder(now, node);
        holder.get_list(time, version).has_changed = true;
        if !holder.has_pending_pulls {
            self.handle_complete_response(now, node);
        }
    }

    /// A connection to `node` that owed a reply has failed, or a block has failed its proof.
    pub fn handle_error(&mut self, now: Duration, node: NodeId) {
        let (holder, time) = self.get_holder(now, node);
        holder.has_pending_pulls = false;
        holder.add_failure(time);
    }

    /// What was sent to a source has been unacknowledged for [`ACKNOWLEDGEMENT_TIMEOUT`], or it has
    /// no route. The source is the holder `node`, or else a relay.
    pub fn handle_path_timeout(&mut self, now: Duration, node: Option<NodeId>) {
        let time = self.advance_clock(now);
        let holder = node.map(|node| self.get_holder(now, node).0);
        if !holder.is_some_and(|holder| std::mem::replace(&mut holder.has_path_timeout, true)) {
            self.path_timeout_at = Some(time);
        }
    }

    /// The ping of `node` from `sent_at` has ended, however late. A reply from another node counts as
    /// an error.
    pub fn handle_ping_result(
        &mut self,
        now: Duration,
        node: NodeId,
        sent_at: Duration,
        reply: Option<ProbeReply>,
    ) {
        self.advance_clock(now);
        let round_trip = now.saturating_sub(sent_at.max(self.clock.resumed_at));
        let (holder, time) = self.get_holder(now, node);
        let Some(reply) = reply.filter(|reply| reply.node == Some(node)) else {
            holder.successor = reply.and_then(|reply| Some((time, reply.node?)));
            holder.ping_reply = Default::default();
            return holder.add_failure(time);
        };
        holder.ping_reply = holder.ping_reply.max((sent_at, round_trip));
        holder.is_prompt |= round_trip < PROMPT_REPLY_LIMIT;
        holder.add_reply(
            time,
            !holder.has_pending_pulls,
            round_trip >= PROMPT_REPLY_LIMIT,
        );
        holder.renew_lease(time, now);
        holder.set_revision(reply.absence_revision);
    }

    /// `node` has answered a [`MonitorAction::ListAbsences`].
    pub fn handle_absences(
        &mut self,
        now: Duration,
        node: NodeId,
        version: VersionId,
        requested_at: Duration,
        absences: Absences,
    ) {
        let (holder, time) = self.get_holder(now, node);
        let list = holder.get_list(time, version);
        if list.valid_at.max(list.forwarded_at) <= Some(requested_at)
            && list.absences.accepts_answer(&absences)
        {
            (list.valid_at, list.is_pending) = (Some(requested_at), false);
            if list.store_answer(requested_at, absences) {
                // The last test may have asked for leaves that the holder has now listed.
                holder.tested_at = None;
            }
        }
    }

    /// A replica has answered a [`MonitorAction::QueryLiveness`].
    pub fn handle_liveness(&mut self, now: Duration, reply: &LivenessReply) {
        let time = self.advance_clock(now);
        let late_nodes: BTreeMap<_, _> = reply.late_nodes.iter().copied().collect();
        let timely = LateNode {
            heartbeat_age: Some(reply.heartbeat_age),
            renewal_age: Some(reply.heartbeat_age),
            is_expired: false,
        };
        let has_resumed = is_recent(self.resumed_at, time, QUERY_INTERVAL);
        for node in self.watched_nodes.iter().take(reply.watched_count) {
            let holder = self.holders.get_mut(node).expect("it is watched");
            let answer = late_nodes.get(node).unwrap_or(&timely);
            holder.add_liveness(time, now, reply.sent_at.min(now), answer, has_resumed);
        }
        for (node, late) in late_nodes {
            *self.late_nodes.entry(node).or_default() |=
                late.renewal_age.is_none_or(|age| age >= REPORT_DELAY);
        }
        for &(node, revision) in &reply.revisions {
            if let Some(holder) = self.holders.get_mut(&node) {
                holder.set_revision(Some(revision));
            }
        }
        for (node, forwarded) in &reply.lists {
            let (holder, _) = self.get_holder(now, *node);
            let list = holder.get_list(time, forwarded.version);
            let requested_at = Some(forwarded.requested_at);
            if list.valid_at.max(list.forwarded_at) < requested_at
                && list.absences.accepts_answer(&forwarded.absences)
            {
                (list.forwarded_at, list.has_changed) = (requested_at, false);
                list.store_answer(forwarded.requested_at, forwarded.absences.clone());
            }
        }
    }

    /// Tells the replicas that `node` has just answered.
    pub fn renew_lease(&mut self, now: Duration, node: NodeId) {
        let mut query = LivenessQuery::default();
        (query.sent_at, query.heard_nodes) = (now, vec![node]);
        query.watched_nodes.clone_from(&self.watched_nodes);
        self.actions.push_back(MonitorAction::QueryLiveness(query));
    }

    /// Pings `node`, unless it has just answered or been pinged.
    pub fn request_ping(&mut self, now: Duration, node: NodeId, address: SocketAddr) {
        let (holder, time) = self.get_holder(now, node);
        if holder.take_ping(time) {
            (self.actions).push_back(MonitorAction::Ping { node, address });
        }
    }

    /// Asks the replicas for the list of `node` with the next query, for at least the segments `ids`.
    pub(super) fn request_forwarded_list(
        &mut self,
        now: Duration,
        node: NodeId,
        version: VersionId,
        ids: &RangeSet,
    ) {
        let (holder, time) = self.get_holder(now, node);
        let filter = holder.get_list_filter(time, version, ids);
        self.needed_lists.insert((node, version), filter);
    }

    /// Queries the replicas if that is due, and renews the leases of the late nodes that answer here.
    pub(super) fn request_liveness(&mut self, now: Duration, needs_revisions: bool) {
        self.needs_revisions |= needs_revisions;
        // A statement has no date, so the replies of an idle time would prolong a later outage's lease.
        if now >= self.query_sent_at + 2 * QUERY_INTERVAL {
            self.late_nodes.clear();
        }
        let is_heard = |node: &NodeId| {
            (self.holders.get(node)).is_some_and(|holder| holder.identified_at > self.queried_at)
        };
        let heard = self.late_nodes.iter().filter(|(node, _)| is_heard(node));
        if is_recent(self.queried_at, self.time, QUERY_INTERVAL)
            && !heard.clone().any(|(_, &is_expiring)| is_expiring)
        {
            return;
        }
        let heard_nodes = heard.map(|(&node, _)| node).collect();
        (self.queried_at, self.query_sent_at) = (Some(self.time), now);
        self.late_nodes.clear();
        let needed_lists = std::mem::take(&mut self.needed_lists).into_iter();
        let query = LivenessQuery {
            sent_at: now,
            watched_nodes: self.watched_nodes.clone(),
            heard_nodes,
            needs_revisions: std::mem::take(&mut self.needs_revisions),
            needed_lists: Vec::from_iter(
                needed_lists.map(|((node, version), filter)| (node, version, filter)),
            ),
        };
        self.actions.push_back(MonitorAction::QueryLiveness(query));
    }

    pub(super) fn advance_clock(&mut self, now: Duration) -> Duration {
        let resumed_at = self.clock.resumed_at;
        self.time = CLOCK_START + self.clock.advance(now, CHECK_INTERVAL);
        if self.clock.resumed_at != resumed_at {
            self.resumed_at = Some(self.time);
        }
        self.time
    }

    /// Returns the state of `node`, and the running time at `now`.
    pub(super) fn get_holder(
        &mut self,
        now: Duration,
        node: NodeId,
    ) -> (&mut HolderState, Duration) {
        let time = self.advance_clock(now);
        let holder = self.holders.entry(node).or_insert_with(|| {
            self.watched_nodes.push(node);
            HolderState::default()
        });
        (holder, time)
    }
}
