//! Checks the leader's word that a holder's lease has expired against the other replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_core::monitor::{QUERY_INTERVAL, UNAVAILABLE_THRESHOLD};
use cep_core::replication::NodeEntries;
use cep_layout::NodeId;
use cep_messages::liveness::{LivenessQuery, MAX_WATCHED_NODE_COUNT};
use cep_session::{LivenessWatcher, SchedulerClient};
use tokio::time::{Instant, timeout_at};

/// Clears `is_lease_expired` of each of `holders` whose lease a replica has renewed. A replica that does
/// not answer within [`QUERY_INTERVAL`] abstains.
pub(super) async fn apply_renewals(
    client: &SchedulerClient,
    holders: impl Iterator<Item = NodeId>,
    nodes: &mut NodeEntries,
) {
    let is_expired = |node: &NodeId| nodes.get(node).is_some_and(|entry| entry.is_lease_expired);
    let expired = Vec::from_iter(holders.filter(is_expired));
    for watched_nodes in expired.chunks(MAX_WATCHED_NODE_COUNT) {
        let mut watcher = LivenessWatcher::new(client.clone());
        let replica_count = watcher.send_query(&LivenessQuery {
            watched_nodes: watched_nodes.to_vec(),
            ..LivenessQuery::default()
        });
        let deadline = Instant::now() + QUERY_INTERVAL;
        for _ in 0..replica_count {
            let Ok(Some(reply)) = timeout_at(deadline, watcher.replies.recv()).await else {
                break;
            };
            let late_nodes = BTreeMap::from_iter(reply.late_nodes);
            for node in watched_nodes {
                let late = late_nodes.get(node);
                let renewal_age = late.map_or(Some(Duration::ZERO), |late| late.renewal_age);
                if renewal_age.is_some_and(|age| age < UNAVAILABLE_THRESHOLD) {
                    (nodes.entry(*node)).and_modify(|entry| entry.is_lease_expired = false);
                }
            }
        }
    }
}
