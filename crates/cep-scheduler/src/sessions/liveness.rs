//! Shares this replica's [`HeartbeatTable`] between its connections.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use cep_core::heartbeats::HeartbeatTable;
use cep_layout::{NodeId, VersionId};
use cep_messages::absence_filter::AbsenceFilter;
use cep_messages::liveness::{
    ForwardedList, LivenessQuery, LivenessReply, MAX_WATCHED_NODE_COUNT, NODE_HEARTBEAT_INTERVAL,
    NodeHeartbeat,
};
use cep_messages::session::SessionKey;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

/// The limit of the watched nodes of all receivers of one connection.
const MAX_TOTAL_NODE_COUNT: usize = 64 * MAX_WATCHED_NODE_COUNT;
/// The memory of a watch without its nodes, counted in nodes.
const WATCH_OVERHEAD_COUNT: usize = 8;

pub(super) struct Liveness {
    origin: Instant,
    table: RwLock<HeartbeatTable>,
}

impl Liveness {
    /// Starts the ticks on the current runtime, which must be that of the connections: a late tick
    /// then shows that they are late too.
    pub fn start() -> Arc<Self> {
        let origin = Instant::now();
        let table = RwLock::new(HeartbeatTable::new(origin.elapsed()));
        let liveness = Arc::new(Self { origin, table });
        let weak = Arc::downgrade(&liveness);
        tokio::spawn(async move {
            while let Some(liveness) = weak.upgrade() {
                liveness.table.write().handle_tick(origin.elapsed());
                sleep(NODE_HEARTBEAT_INTERVAL).await;
            }
        });
        liveness
    }

    /// Returns the table's clock, and the versions whose lists of absences the node is to send.
    pub fn handle_heartbeat(
        &self,
        heartbeat: NodeHeartbeat,
    ) -> (Duration, Vec<(VersionId, AbsenceFilter)>) {
        let (now, mut table) = (self.origin.elapsed(), self.table.write());
        table.handle_heartbeat(now, heartbeat);
        (now, table.take_list_requests(now, heartbeat.node))
    }

    pub fn handle_list(&self, node: NodeId, list: ForwardedList) {
        self.table.write().handle_list(node, list);
    }

    pub fn is_lease_expired(&self, node: Option<NodeId>) -> bool {
        self.table
            .read()
            .is_lease_expired(self.origin.elapsed(), node)
    }

    pub fn is_holder_lost(&self, node: NodeId) -> bool {
        self.table
            .read()
            .is_holder_lost(self.origin.elapsed(), node)
    }

    pub fn answer_query(&self, query: &LivenessQuery) -> LivenessReply {
        let now = self.origin.elapsed();
        if !query.heard_nodes.is_empty() {
            (self.table.write()).handle_heard_nodes(now, &query.heard_nodes);
        }
        if !query.needed_lists.is_empty() {
            (self.table.write()).handle_needed_lists(now, &query.needed_lists);
        }
        self.table.read().answer_query(now, query)
    }

    pub fn is_alive(&self, node: NodeId) -> Option<bool> {
        self.table.read().is_alive(self.origin.elapsed(), node)
    }
}

/// The nodes that the receivers of one connection watch.
#[derive(Default)]
pub(super) struct Watches {
    nodes: HashMap<SessionKey, Vec<NodeId>>,
    total_node_count: usize,
}

impl Watches {
    /// Prepends the `watched_nodes` of the earlier queries of `key` to those of `query`.
    pub fn complete_query(
        &mut self,
        key: SessionKey,
        mut query: LivenessQuery,
    ) -> io::Result<LivenessQuery> {
        self.total_node_count += query.watched_nodes.len();
        let nodes = self.nodes.entry(key).or_default();
        nodes.append(&mut query.watched_nodes);
        query.watched_nodes.clone_from(nodes);
        let node_count = (nodes.len().max(query.heard_nodes.len())).max(query.needed_lists.len());
        let total_count = self.total_node_count + WATCH_OVERHEAD_COUNT * self.nodes.len();
        if node_count > MAX_WATCHED_NODE_COUNT || total_count > MAX_TOTAL_NODE_COUNT {
            return Err(io::Error::other(format!(
                "a query watches {node_count} nodes and its connection {total_count}; the limits \
                 are {MAX_WATCHED_NODE_COUNT} and {MAX_TOTAL_NODE_COUNT}"
            )));
        }
        Ok(query)
    }

    pub fn remove_watch(&mut self, key: SessionKey) {
        self.total_node_count -= self.nodes.remove(&key).map_or(0, |nodes| nodes.len());
    }
}
