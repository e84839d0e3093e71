//! The ages of the holders' heartbeats on one replica.
//!
//! The table is independent of Raft and of the planner. An old, empty or minority replica can only
//! lack evidence, so its answers need no quorum.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::liveness::{
    HeartbeatAges, LivenessQuery, LivenessReply, NODE_HEARTBEAT_INTERVAL, NodeHeartbeat,
};
use cep_messages::session::IDLE_TIMEOUT;
use rustc_hash::FxHashMap;

/// A session closes after this much silence: a heartbeat interval, and time for a heartbeat to be
/// retransmitted four times on a congested link. The task of its connection measures the silence,
/// so a backlog of the planner expires no lease.
pub const LEASE_TIMEOUT: Duration = Duration::from_secs(6);
/// A heartbeat, or a tick of the table, is overdue at this age.
const OVERDUE_AGE: Duration = NODE_HEARTBEAT_INTERVAL.saturating_mul(2);
/// A handshake is slow once it has taken this long.
const SLOW_HANDSHAKE_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Entry {
    sent_at: Duration,
    received_at: Duration,
    is_saturated: bool,
    is_lagging: bool,
    damage_id: Option<u32>,
}

pub struct HeartbeatTable {
    entries: FxHashMap<NodeId, Entry>,
    ticked_at: Duration,
    /// The start of the table, or the last overdue tick.
    healthy_since: Duration,
    /// The start of each unfinished handshake, by an ID that increases with it.
    handshakes: BTreeMap<u64, Duration>,
    /// The end of the last slow handshake.
    slow_handshake_at: Option<Duration>,
}

impl HeartbeatTable {
    pub fn new(now: Duration) -> Self {
        Self {
            entries: FxHashMap::default(),
            ticked_at: now,
            healthy_since: now,
            handshakes: BTreeMap::new(),
            slow_handshake_at: None,
        }
    }

    pub fn handle_heartbeat(&mut self, now: Duration, heartbeat: NodeHeartbeat) {
        let Some(sent_at) = heartbeat.sent_at else {
            return;
        };
        let entry = self.entries.entry(heartbeat.node).or_default();
        (entry.sent_at, entry.received_at) = (entry.sent_at.max(sent_at.min(now)), now);
        (entry.damage_id, entry.is_lagging) = (heartbeat.absence_revision, heartbeat.is_lagging);
        entry.is_saturated = heartbeat.is_saturated || now >= sent_at + OVERDUE_AGE;
    }

    /// Records that a client has connected, and returns the ID for [`Self::end_handshake`].
    pub fn start_handshake(&mut self, now: Duration) -> u64 {
        let id = self.handshakes.last_key_value().map_or(0, |(id, _)| id + 1);
        self.handshakes.insert(id, now);
        id
    }

    /// Records that the handshake `id` has completed or failed.
    pub fn end_handshake(&mut self, now: Duration, id: u64) {
        self.slow_handshake_at = self.find_slow_handshake_time(now);
        self.handshakes.remove(&id);
    }

    fn find_slow_handshake_time(&self, now: Duration) -> Option<Duration> {
        match self.handshakes.first_key_value() {
            Some((_, &started_at)) if now >= started_at + SLOW_HANDSHAKE_DURATION => Some(now),
            _ => self.slow_handshake_at,
        }
    }

    /// Must be called every [`NODE_HEARTBEAT_INTERVAL`]. A later call shows that this replica was
    /// paused or starved, and may have heartbeats that it has yet to read.
    pub fn handle_tick(&mut self, now: Duration) {
        self.healthy_since = now - self.get_healthy_duration(now);
        self.ticked_at = now;
        self.entries
            .retain(|_, entry| now < entry.received_at + IDLE_TIMEOUT);
    }

    /// Returns whether a session that has been silent for [`LEASE_TIMEOUT`] loses its lease. That of
    /// the holder `node` lasts while its heartbeats arrive.
    pub fn is_lease_expired(&self, now: Duration, node: Option<NodeId>) -> bool {
        let age = node.and_then(|node| self.get_age(now, node));
        self.get_healthy_duration(now) >= OVERDUE_AGE
            && age.is_none_or(|age| age.received >= LEASE_TIMEOUT)
    }

    /// Answers `query`, whose `watched_nodes` must be the whole list.
    pub fn answer_query(&self, now: Duration, query: &LivenessQuery) -> LivenessReply {
        let (mut heartbeat_age, mut late_nodes) = (Duration::ZERO, Vec::new());
        for &node in &query.watched_nodes {
            match self.get_age(now, node) {
                Some(age) if age.sent < OVERDUE_AGE => heartbeat_age = heartbeat_age.max(age.sent),
                age => late_nodes.push((node, age)),
            }
        }
        let is_saturated = |node: &NodeId| self.entries.get(node).is_some_and(|e| e.is_saturated);
        let is_lagging = |node: &NodeId| self.entries.get(node).is_some_and(|e| e.is_lagging);
        let failed_nodes = query.failed_nodes.iter().copied();
        let find_damage = |&node: &NodeId| {
            let entry = query.needs_damage.then(|| self.entries.get(&node))??;
            (now < entry.sent_at + OVERDUE_AGE).then_some((node, entry.damage_id?))
        };
        LivenessReply {
            damaged_nodes: query.watched_nodes.iter().filter_map(find_damage).collect(),
            sent_at: query.sent_at,
            watched_count: query.watched_nodes.len(),
            heartbeat_age,
            late_nodes,
            lagging_nodes: failed_nodes.clone().filter(is_lagging).collect(),
            saturated_nodes: failed_nodes.filter(is_saturated).collect(),
            healthy_duration: self.get_healthy_duration(now),
            slow_handshake_age: self
                .find_slow_handshake_time(now)
                .map(|time| now.saturating_sub(time)),
        }
    }

    fn get_age(&self, now: Duration, node: NodeId) -> Option<HeartbeatAges> {
        self.entries.get(&node).map(|entry| HeartbeatAges {
            sent: now.saturating_sub(entry.sent_at),
            received: now.saturating_sub(entry.received_at),
        })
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

    fn create_heartbeat(node: u64, time_s: u64) -> NodeHeartbeat {
        NodeHeartbeat {
            node: NodeId(node),
            sent_at: Some(Duration::from_secs(time_s)),
            is_saturated: true,
            is_lagging: false,
            absence_revision: None,
        }
    }

    fn get_reply(table: &HeartbeatTable, now_s: u64) -> LivenessReply {
        let query = LivenessQuery {
            sent_at: Duration::ZERO,
            watched_nodes: [1, 2, 3].map(NodeId).into(),
            failed_nodes: vec![NodeId(2)],
            needs_damage: false,
            heard_nodes: Vec::new(),
        };
        table.answer_query(Duration::from_secs(now_s), &query)
    }

    #[test]
    fn reply_lists_only_overdue_and_unknown_nodes() {
        let mut table = HeartbeatTable::new(Duration::ZERO);
        for (node, time_s) in [(1, 4), (2, 9)] {
            table.handle_heartbeat(Duration::from_secs(10), create_heartbeat(node, time_s));
        }
        let reply = get_reply(&table, 10);
        let (sent, received) = (Duration::from_secs(6), Duration::ZERO);
        let expected = [
            (NodeId(1), Some(HeartbeatAges { sent, received })),
            (NodeId(3), None),
        ];
        assert_eq!(reply.late_nodes, expected);
        assert_eq!(reply.heartbeat_age, Duration::from_secs(1));
        assert_eq!(reply.saturated_nodes, [NodeId(2)]);
    }

    #[test]
    fn lease_expires_only_on_a_healthy_replica_and_without_heartbeats() {
        let (mut table, node) = (HeartbeatTable::new(Duration::ZERO), NodeId(1));
        let now = Duration::from_secs(10);
        assert!(!table.is_lease_expired(now, None), "no tick for 10 s");
        (1..=10).for_each(|time_s| table.handle_tick(Duration::from_secs(time_s)));
        assert!(table.is_lease_expired(now, Some(node)));
        table.handle_heartbeat(now, create_heartbeat(1, 10));
        assert!(!table.is_lease_expired(now, Some(node)));
    }

    #[test]
    fn pause_of_the_replica_restarts_its_healthy_duration() {
        let mut table = HeartbeatTable::new(Duration::ZERO);
        (1..=10).for_each(|time_s| table.handle_tick(Duration::from_secs(time_s)));
        assert_eq!(get_reply(&table, 11).healthy_duration.as_secs(), 11);
        assert_eq!(get_reply(&table, 30).healthy_duration, Duration::ZERO);
        table.handle_tick(Duration::from_secs(30));
        assert_eq!(get_reply(&table, 31).healthy_duration.as_secs(), 1);
    }
}
