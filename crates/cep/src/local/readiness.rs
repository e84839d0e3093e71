//! Decides whether a local cluster is ready for requests and for the loss of a scheduler.

use std::time::Duration;

use cep_messages::admin::ReplicaState;
use cep_transport::Config;

use super::Topology;

/// The longest wait for a leader and for the nodes.
pub const READY_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause between two status queries.
pub const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Returns the reason why the cluster is not ready, or `None` if it is.
pub async fn find_unready_reason(topology: &Topology, config: &Config) -> Option<String> {
    let status = match cep_peer::get_cluster_status(config).await {
        Ok(status) => status,
        Err(error) => return Some(error.to_string()),
    };
    for replica in &status.replicas {
        match replica.status.as_ref().map(|status| status.state) {
            Some(ReplicaState::Leader | ReplicaState::Follower) => {}
            Some(ReplicaState::Recovering) => {
                return Some(format!("{} is recovering", replica.name));
            }
            Some(ReplicaState::Candidate) => {
                return Some(format!("{} is campaigning", replica.name));
            }
            None => return Some(format!("{} does not answer", replica.name)),
        }
    }
    let (Some(_), Some(overview)) = (status.leader, status.overview) else {
        return Some("there is no leader".to_owned());
    };
    for member in topology.nodes() {
        let has_lease = overview
            .nodes
            .iter()
            .any(|node| node.address == member.address && node.has_session());
        // The lease may be that of a killed predecessor, so the port must be open too.
        if !has_lease
            || tokio::net::TcpStream::connect(member.address)
                .await
                .is_err()
        {
            return Some(format!("{} has not registered", member.name));
        }
    }
    None
}
