//! Shares this replica's [`HeartbeatTable`] between its connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use cep_core::heartbeats::HeartbeatTable;
use cep_layout::NodeId;
use cep_messages::liveness::{
    LivenessQuery, LivenessReply, MAX_WATCHED_NODE_COUNT, NODE_HEARTBEAT_INTERVAL, NodeHeartbeat,
};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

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

    /// Returns the table's clock.
    pub fn handle_heartbeat(&self, heartbeat: NodeHeartbeat) -> Duration {
        let now = self.origin.elapsed();
        self.table.write().handle_heartbeat(now, heartbeat);
        now
    }

    pub fn is_lease_expired(&self, node: Option<NodeId>) -> bool {
        self.table
            .read()
            .is_lease_expired(self.origin.elapsed(), node)
    }

    /// Answers `query`, whose `watched_nodes` extend those of its connection's earlier queries.
    pub fn answer_query(
        &self,
        mut query: LivenessQuery,
        watched_nodes: &mut Vec<NodeId>,
    ) -> io::Result<LivenessReply> {
        watched_nodes.append(&mut query.watched_nodes);
        let node_count = watched_nodes.len().max(query.failed_nodes.len());
        if node_count > MAX_WATCHED_NODE_COUNT {
            return Err(io::Error::other(format!(
                "a query for {node_count} nodes exceeds the limit of {MAX_WATCHED_NODE_COUNT}"
            )));
        }
        query.watched_nodes.clone_from(watched_nodes);
        Ok(self
            .table
            .read()
            .answer_query(self.origin.elapsed(), &query))
    }
}
