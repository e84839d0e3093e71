//! The holders' heartbeats and leases on one replica.
//!
//! The table is independent of Raft and of the planner. An old, empty or minority replica can only
//! lack evidence, so its answers need no quorum. It also forwards a holder's list of absences to the
//! receivers that are cut off from that holder.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::absence_filter::{AbsenceFilter, unite_segment_ids};
use cep_messages::liveness::{
    ForwardedList, LateNode, LivenessQuery, LivenessReply, MAX_FORWARDED_RUN_COUNT,
    NODE_HEARTBEAT_INTERVAL, NodeHeartbeat,
};
use cep_messages::session::IDLE_TIMEOUT;
use rustc_hash::FxHashMap;

use crate::monitor::{SUSPICION_TIMEOUT, UNAVAILABLE_THRESHOLD};
use crate::running_clock::RunningClock;

/// A session closes after this much silence: a heartbeat interval, and time for a heartbeat to be
/// retransmitted four times on a congested link. The task of its connection measures the silence,
/// so a backlog of the planner expires no lease.
pub const LEASE_TIMEOUT: Duration = Duration::from_secs(6);
/// A heartbeat, or a tick of the table, is overdue at this age.
const OVERDUE_AGE: Duration = NODE_HEARTBEAT_INTERVAL.saturating_mul(2);

/// The limit of the versions of one node whose lists are forwarded.
const MAX_LIST_COUNT: usize = 16;
/// The limit of the runs of all lists in one reply.
const MAX_REPLY_RUN_COUNT: usize = MAX_FORWARDED_RUN_COUNT;

/// A list of absences that receivers have recently needed.
#[derive(Default)]
struct NeededList {
    needed_at: Duration,
    /// The segments that they have needed, or `None` for all.
    segment_ids: Option<RangeSet>,
    requested_at: Option<Duration>,
    list: Option<ForwardedList>,
}

#[derive(Default)]
struct Entry {
    /// When its last heartbeat was sent, and when that arrived.
    heartbeat: Option<(Duration, Duration)>,
    /// When a heartbeat, or a receiver's word that it has answered, last renewed its lease.
    renewed_at: Option<Duration>,
    /// The running time of that.
    lease_start: Duration,
    absence_revision: Option<u32>,
    lists: BTreeMap<VersionId, NeededList>,
}

pub struct HeartbeatTable {
    entries: FxHashMap<NodeId, Entry>,
    clock: RunningClock,
    ticked_at: Duration,
    /// The start of the table, or the last overdue tick.
    healthy_since: Duration,
}

impl HeartbeatTable {
    pub fn new(now: Duration) -> Self {
        Self {
            entries: FxHashMap::default(),
            clock: RunningClock::start_at(now),
            ticked_at: now,
            healthy_since: now,
        }
    }

    pub fn handle_heartbeat(&mut self, now: Duration, heartbeat: NodeHeartbeat) {
        // A heartbeat that has waited for this replica was not delayed by the holder's link.
        let healthy_since = now - self.get_healthy_duration(now);
        let delayed_since = heartbeat.sent_at.filter(|&sent_at| sent_at < healthy_since);
        let entry = self.renew_lease(now, heartbeat.node, delayed_since.unwrap_or(now));
        if let Some(sent_at) = heartbeat.sent_at {
            entry.heartbeat = entry.heartbeat.max(Some((sent_at.min(now), now)));
            entry.absence_revision = heartbeat.absence_revision;
        }
    }

    /// Renews the leases of the [`LivenessQuery::heard_nodes`] of a receiver.
    pub fn handle_heard_nodes(&mut self, now: Duration, nodes: &[NodeId]) {
        for &node in nodes {
            self.renew_lease(now, node, now);
        }
    }

    /// Records the [`LivenessQuery::needed_lists`] of a receiver.
    pub fn handle_needed_lists(
        &mut self,
        now: Duration,
        keys: &[(NodeId, VersionId, AbsenceFilter)],
    ) {
        for (node, version, filter) in keys {
            if let Some(Entry { lists, .. }) = self.entries.get_mut(node)
                && (lists.len() < MAX_LIST_COUNT || lists.contains_key(version))
            {
                let needed = lists.entry(*version).or_insert_with(|| NeededList {
                    segment_ids: Some(RangeSet::new()),
                    ..NeededList::default()
                });
                let ids = needed.segment_ids.as_ref().zip(filter.segment_ids.as_ref());
                needed.segment_ids = ids.map(|(old, new)| unite_segment_ids(old, new));
                needed.needed_at = now;
            }
        }
    }

    /// Returns the versions whose lists `node` is to send: those needed since their last request.
    pub fn take_list_requests(
        &mut self,
        now: Duration,
        node: NodeId,
    ) -> Vec<(VersionId, AbsenceFilter)> {
        let Some(Entry { lists, .. }) = self.entries.get_mut(&node) else {
            return Vec::new();
        };
        lists.retain(|_, needed| now < needed.needed_at + SUSPICION_TIMEOUT);
        let due = lists
            .iter_mut()
            .filter(|(_, needed)| needed.requested_at < Some(needed.needed_at));
        let take_request = |(&version, needed): (_, &mut NeededList)| {
            needed.requested_at = Some(now);
            let filter = AbsenceFilter {
                segment_ids: needed.segment_ids.clone(),
                known_digest: needed.list.as_ref().and_then(|list| list.absences.digest),
            };
            (version, filter)
        };
        due.map(take_request).collect()
    }

    /// `node` has answered a request of [`Self::take_list_requests`].
    pub fn handle_list(&mut self, node: NodeId, list: ForwardedList) {
        let entry = self.entries.get_mut(&node);
        if let Some(needed) = entry.and_then(|entry| entry.lists.get_mut(&list.version))
            && Some(list.requested_at) <= needed.requested_at
            && list.absences.count_runs() <= MAX_FORWARDED_RUN_COUNT
        {
            if !list.absences.is_unchanged {
                needed.list = Some(list);
            } else if let Some(known) = &mut needed.list
                && known.absences.accepts_answer(&list.absences)
            {
                known.requested_at = list.requested_at;
                known.absences.revision = list.absences.revision;
            }
        }
    }

    /// Returns the `needed_lists` of `query` that have the revision of their node's last heartbeat.
    fn collect_lists(&self, now: Duration, query: &LivenessQuery) -> Vec<(NodeId, ForwardedList)> {
        let find_list = |&(node, version, ref filter): &(_, _, AbsenceFilter)| {
            let entry = self.entries.get(&node)?;
            let known = entry.lists.get(&version)?.list.as_ref()?;
            (known.absences.revision == entry.absence_revision
                && known.absences.describes(filter.segment_ids.as_ref()))
            .then_some(())?;
            let list = ForwardedList {
                version,
                requested_at: (query.sent_at)
                    .checked_sub(now.saturating_sub(known.requested_at))?,
                absences: filter.select_entries(&known.absences),
            };
            Some((node, list))
        };
        let (lists, mut run_count) = (query.needed_lists.iter().filter_map(find_list), 0);
        let lists = lists.take_while(|(_, list)| {
            run_count += list.absences.count_runs();
            run_count <= MAX_REPLY_RUN_COUNT
        });
        lists.collect()
    }

    fn renew_lease(&mut self, now: Duration, node: NodeId, renewed_at: Duration) -> &mut Entry {
        let entry = self.entries.entry(node).or_default();
        entry.renewed_at = entry.renewed_at.max(Some(renewed_at));
        entry.lease_start = self.clock.get_time(now, NODE_HEARTBEAT_INTERVAL);
        entry
    }

    /// Must be called every [`NODE_HEARTBEAT_INTERVAL`]. A later call shows that this replica was
    /// paused or starved, and may have heartbeats that it has yet to read.
    pub fn handle_tick(&mut self, now: Duration) {
        self.healthy_since = now - self.get_healthy_duration(now);
        self.ticked_at = now;
        let time = self.clock.advance(now, NODE_HEARTBEAT_INTERVAL);
        self.entries
            .retain(|_, entry| time < entry.lease_start + IDLE_TIMEOUT);
    }

    /// Returns whether a session that has been silent for [`LEASE_TIMEOUT`] loses its lease. That of
    /// the holder `node` lasts while its heartbeats arrive.
    pub fn is_lease_expired(&self, now: Duration, node: Option<NodeId>) -> bool {
        self.get_healthy_duration(now) >= OVERDUE_AGE
            && node.is_none_or(|node| self.is_alive(now, node) != Some(true))
    }

    /// Returns whether a heartbeat of `node` has arrived within [`LEASE_TIMEOUT`], or `None` if this
    /// replica has not run for long enough to tell.
    pub fn is_alive(&self, now: Duration, node: NodeId) -> Option<bool> {
        let heartbeat = self.entries.get(&node).and_then(|entry| entry.heartbeat);
        let is_alive = heartbeat.is_some_and(|(_, received_at)| now < received_at + LEASE_TIMEOUT);
        (is_alive || self.get_healthy_duration(now) >= LEASE_TIMEOUT).then_some(is_alive)
    }

    /// Returns whether the holder `node` has been silent for so long that its bytes count as lost.
    pub fn is_holder_lost(&self, now: Duration, node: NodeId) -> bool {
        let lease_start = self.entries.get(&node).map(|entry| entry.lease_start);
        let time = self.clock.get_time(now, NODE_HEARTBEAT_INTERVAL);
        time >= lease_start.unwrap_or_default() + UNAVAILABLE_THRESHOLD
    }

    /// Answers `query`, whose `watched_nodes` must be the whole list.
    pub fn answer_query(&self, now: Duration, query: &LivenessQuery) -> LivenessReply {
        let mut reply = LivenessReply {
            sent_at: query.sent_at,
            watched_count: query.watched_nodes.len(),
            heartbeat_age: Duration::ZERO,
            late_nodes: Vec::new(),
            revisions: Vec::new(),
            lists: self.collect_lists(now, query),
        };
        let unknown = Entry::default();
        for &node in &query.watched_nodes {
            let entry = self.entries.get(&node).unwrap_or(&unknown);
            let heartbeat_age = entry
                .heartbeat
                .map(|(sent_at, _)| now.saturating_sub(sent_at));
            if let Some(age) = heartbeat_age.filter(|&age| age < OVERDUE_AGE) {
                reply.heartbeat_age = reply.heartbeat_age.max(age);
                let revision = entry.absence_revision.filter(|_| query.needs_revisions);
                (reply.revisions).extend(revision.map(|revision| (node, revision)));
            } else {
                let late = LateNode {
                    heartbeat_age,
                    renewal_age: entry
                        .renewed_at
                        .map(|renewed_at| now.saturating_sub(renewed_at)),
                    is_expired: self.is_holder_lost(now, node),
                };
                reply.late_nodes.push((node, late));
            }
        }
        reply
    }

    fn get_healthy_duration(&self, now: Duration) -> Duration {
        if now >= self.ticked_at + OVERDUE_AGE {
            return Duration::ZERO;
        }
        now.saturating_sub(self.healthy_since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    fn create_heartbeat(node: u64, time_s: u64) -> NodeHeartbeat {
        NodeHeartbeat {
            node: NodeId(node),
            sent_at: Some(seconds(time_s)),
            needs_clock: false,
            absence_revision: None,
        }
    }

    fn create_query() -> LivenessQuery {
        LivenessQuery {
            sent_at: Duration::ZERO,
            watched_nodes: [1, 2, 3].map(NodeId).into(),
            heard_nodes: Vec::new(),
            ..LivenessQuery::default()
        }
    }

    /// Returns a table that has run for 10 s.
    fn create_table() -> HeartbeatTable {
        let mut table = HeartbeatTable::new(Duration::ZERO);
        (1..=10).for_each(|time_s| table.handle_tick(seconds(time_s)));
        table
    }

    /// Returns the node, and the ages of the heartbeat and of the renewal, of each late one of the nodes 1 to 3.
    fn list_late_nodes(table: &HeartbeatTable, now_s: u64) -> Vec<(u64, Option<u64>, Option<u64>)> {
        let late_nodes = table
            .answer_query(seconds(now_s), &create_query())
            .late_nodes;
        let convert = |(node, late): (NodeId, LateNode)| {
            let age_s = late.heartbeat_age.map(|age| age.as_secs());
            (node.0, age_s, late.renewal_age.map(|age| age.as_secs()))
        };
        late_nodes.into_iter().map(convert).collect()
    }

    #[test]
    fn reply_lists_only_overdue_and_unknown_nodes() {
        let mut table = create_table();
        for (node, time_s) in [(1, 4), (2, 9)] {
            table.handle_heartbeat(seconds(10), create_heartbeat(node, time_s));
        }
        assert_eq!(
            list_late_nodes(&table, 10),
            [(1, Some(6), Some(0)), (3, None, None)]
        );
    }

    #[test]
    fn list_is_forwarded_with_its_age_until_the_revision_changes() {
        let (mut table, node, version) = (create_table(), NodeId(1), VersionId(5));
        let query = LivenessQuery {
            sent_at: seconds(100),
            needed_lists: vec![(node, version, AbsenceFilter::default())],
            ..create_query()
        };
        let create_list = |time_s| ForwardedList {
            version,
            requested_at: seconds(time_s),
            absences: AbsenceFilter::default().select_entries(&Default::default()),
        };
        table.handle_heartbeat(seconds(10), create_heartbeat(1, 10));
        table.handle_needed_lists(seconds(10), &query.needed_lists);
        assert_eq!(
            table.take_list_requests(seconds(11), node),
            [(version, AbsenceFilter::default())]
        );
        assert_eq!(table.take_list_requests(seconds(12), node), []);

        table.handle_list(node, create_list(11));
        assert_eq!(
            table.answer_query(seconds(13), &query).lists,
            [(node, create_list(98))]
        );

        let heartbeat = NodeHeartbeat {
            absence_revision: Some(1),
            ..create_heartbeat(1, 13)
        };
        table.handle_heartbeat(seconds(13), heartbeat);
        assert_eq!(table.answer_query(seconds(13), &query).lists, []);
    }

    #[test]
    fn receiver_gets_only_its_segments_of_a_list_and_only_once() {
        let (mut table, node, version) = (create_table(), NodeId(1), VersionId(5));
        let ids = (0..12_000).map(|index| 2 * index..2 * index + 1);
        let holder_list = cep_messages::pull::Absences {
            segments: [(cep_messages::pull::Absence::NotHeld, ids.collect())].into(),
            ..Default::default()
        };
        table.handle_heartbeat(seconds(10), create_heartbeat(1, 10));
        let mut known_digest = None;
        for (time_s, ids, expected_counts) in
            [(11, 0..4, [2, 2]), (12, 0..4, [0, 0]), (13, 8..9, [3, 1])]
        {
            let (now, segment_ids) = (seconds(time_s), Some(ids.into()));
            let query = LivenessQuery {
                sent_at: now,
                needed_lists: vec![(
                    node,
                    version,
                    AbsenceFilter {
                        segment_ids,
                        known_digest,
                    },
                )],
                ..create_query()
            };
            table.handle_needed_lists(now, &query.needed_lists);
            let absences = table.take_list_requests(now, node)[0]
                .1
                .select_entries(&holder_list);
            let sent_count = absences.count_runs();
            table.handle_list(
                node,
                ForwardedList {
                    version,
                    requested_at: now,
                    absences,
                },
            );
            let (_, answer) = &table.answer_query(now, &query).lists[0];
            assert_eq!([sent_count, answer.absences.count_runs()], expected_counts);
            assert_eq!(answer.requested_at, now);
            known_digest = answer.absences.digest;
        }
    }

    #[test]
    fn receiver_renews_a_lease_but_no_heartbeat_or_session() {
        let mut table = create_table();
        table.handle_heard_nodes(seconds(10), &[NodeId(1)]);
        assert_eq!(list_late_nodes(&table, 11)[0], (1, None, Some(1)));
        assert!(table.is_lease_expired(seconds(11), Some(NodeId(1))));
    }

    #[test]
    fn lease_expires_only_on_a_healthy_replica_and_without_heartbeats() {
        let (mut table, node, now) = (create_table(), NodeId(1), seconds(10));
        assert!(
            !table.is_lease_expired(seconds(20), None),
            "no tick for 10 s"
        );
        assert!(table.is_lease_expired(now, Some(node)));
        table.handle_heartbeat(now, create_heartbeat(1, 10));
        assert!(!table.is_lease_expired(now, Some(node)));
    }

    #[test]
    fn pause_of_the_replica_is_no_silence_of_a_holder() {
        let mut table = create_table();
        table.handle_heartbeat(seconds(40), create_heartbeat(1, 10));
        assert_eq!(list_late_nodes(&table, 40)[0], (1, Some(30), Some(30)));
        for time_s in 40..=60 {
            table.handle_tick(seconds(time_s));
            let late_nodes = table
                .answer_query(seconds(time_s), &create_query())
                .late_nodes;
            let expected = [time_s >= 60, time_s >= 49, time_s >= 49];
            assert!(
                late_nodes
                    .iter()
                    .map(|(_, late)| late.is_expired)
                    .eq(expected)
            );
        }
    }
}
