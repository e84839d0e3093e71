//! Whether holders run. Each sends heartbeats to every replica, and any replica answers queries.

use std::time::Duration;

use cep_layout::{NodeId, VersionId};
use serde::{Deserialize, Serialize};

use crate::pull::Absences;

/// The interval of a holder's heartbeats.
pub const NODE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel ends a connection whose segments, the SYN included, are unacknowledged for this long.
pub const PATH_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit of the nodes that one receiver watches.
pub const MAX_WATCHED_NODE_COUNT: usize = 1 << 16;

/// The limit of the runs in a [`ForwardedList`], which shares its connection with heartbeats.
pub const MAX_FORWARDED_RUN_COUNT: usize = 1 << 10;

/// From a holder to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHeartbeat {
    pub node: NodeId,
    /// A lower bound of the time of sending on the replica's clock: its last answer on this
    /// connection, plus the time since then. A heartbeat that was delayed is thus no fresh evidence.
    pub sent_at: Option<Duration>,
    /// Whether the replica answers with its clock.
    pub needs_clock: bool,
    /// See [`ProbeReply::absence_revision`](crate::pull::ProbeReply::absence_revision).
    pub absence_revision: Option<u32>,
}

/// From a receiver to a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivenessQuery {
    /// The receiver's clock, which the reply echoes.
    pub sent_at: Duration,
    /// The receiver's holders. The list only grows, so a connection carries each entry once.
    pub watched_nodes: Vec<NodeId>,
    /// The holders with overdue heartbeats that have sent the receiver bytes since its last query.
    pub heard_nodes: Vec<NodeId>,
    /// Whether the receiver lacks a leader, or a holder that the leader's list of lost cells may count.
    pub needs_revisions: bool,
    /// The lists of absences that the receiver cannot fetch itself. A later reply has them.
    pub needed_lists: Vec<(NodeId, VersionId)>,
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
    /// The nodes whose heartbeats are overdue, or that the replica has never heard.
    pub late_nodes: Vec<(NodeId, LateNode)>,
    /// If the query `needs_revisions`, the watched nodes with an `absence_revision` in a timely heartbeat.
    pub revisions: Vec<(NodeId, u32)>,
    /// Those of the `needed_lists` that the replica has.
    pub lists: Vec<(NodeId, ForwardedList)>,
}

/// A holder's list of absences on its way through a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedList {
    pub version: VersionId,
    /// The holder made the list after this time, which is on the clock of the message's recipient.
    pub requested_at: Duration,
    pub absences: Absences,
}

/// What a replica knows of a holder without a timely heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateNode {
    /// The time since its last heartbeat was sent, if one has arrived.
    pub heartbeat_age: Option<Duration>,
    /// The time since a heartbeat, or a receiver's [`LivenessQuery::heard_nodes`], renewed its lease.
    pub renewal_age: Option<Duration>,
    /// Whether the replica has been running for the length of a lease without a renewal.
    pub is_expired: bool,
}
