//! Whether holders run. Each sends heartbeats to every replica, and any replica answers queries.

use std::time::Duration;

use cep_layout::NodeId;
use serde::{Deserialize, Serialize};

/// The interval of a holder's heartbeats.
pub const NODE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel ends a connection whose segments, the SYN included, are unacknowledged for this long.
pub const PATH_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit of the nodes that one receiver watches.
pub const MAX_WATCHED_NODE_COUNT: usize = 1 << 16;

/// From a holder to a replica, which answers with its clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHeartbeat {
    pub node: NodeId,
    /// A lower bound of the time of sending on the replica's clock: its last answer on this
    /// connection, plus the time since then. A heartbeat that was delayed is thus no fresh evidence.
    pub sent_at: Option<Duration>,
    /// Whether responses have waited for the holder's link since the previous heartbeat.
    pub is_saturated: bool,
    /// Whether the timers of the holder's server have recently been late, so that its replies may be too.
    pub is_lagging: bool,
    /// See [`ProbeReply::absence_revision`](crate::pull::ProbeReply::absence_revision).
    pub absence_revision: Option<u32>,
}

/// From a receiver to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivenessQuery {
    /// The receiver's clock, which the reply echoes.
    pub sent_at: Duration,
    /// The receiver's holders. The list only grows, so a connection carries each entry once.
    pub watched_nodes: Vec<NodeId>,
    /// The holders to which the receiver's path has failed, or that have stopped answering it.
    pub failed_nodes: Vec<NodeId>,
    /// The holders with overdue heartbeats that have sent the receiver bytes since its last query.
    pub heard_nodes: Vec<NodeId>,
    /// Whether the receiver lacks a leader, or a holder that the leader's list of lost cells may count.
    pub needs_damage: bool,
}

/// From a replica to a receiver. Ages are measured after `sent_at`, so a delay of the query or of
/// the reply cannot make a heartbeat look more recent than it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivenessReply {
    pub sent_at: Duration,
    /// The reply covers this many watched nodes.
    pub watched_count: usize,
    /// The highest age of the last heartbeat of a watched node that is not in `late_nodes`.
    pub heartbeat_age: Duration,
    /// The nodes whose heartbeats are overdue, with the ages of the last one if there was any.
    pub late_nodes: Vec<(NodeId, Option<HeartbeatAges>)>,
    /// Those of the query's `failed_nodes` whose links are saturated.
    pub saturated_nodes: Vec<NodeId>,
    /// Those of the query's `failed_nodes` whose servers are lagging.
    pub lagging_nodes: Vec<NodeId>,
    /// If the query `needs_damage`, the watched nodes with an `absence_revision` in a timely heartbeat.
    pub damaged_nodes: Vec<(NodeId, u32)>,
    /// The time for which the replica has been running with timely timers.
    pub healthy_duration: Duration,
    /// The time since a client, which may be a holder without CPU time, was last in a slow handshake.
    pub slow_handshake_age: Option<Duration>,
}

/// The time since a heartbeat was sent, and since it arrived. Congestion separates them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatAges {
    pub sent: Duration,
    pub received: Duration,
}
