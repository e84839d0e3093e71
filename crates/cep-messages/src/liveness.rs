//! Whether holders run. Each sends heartbeats to every replica, and any replica answers queries.

use std::time::Duration;

use cep_layout::{NodeId, VersionId};
use serde::{Deserialize, Serialize};

use crate::absence_filter::AbsenceFilter;
use crate::pull::Absences;

/// The interval of a holder's heartbeats.
pub const NODE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel ends a connection whose segments, the SYN included, are unacknowledged for this long.
pub const PATH_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit of the nodes that one receiver watches.
pub const MAX_WATCHED_NODE_COUNT: usize = 1 << 16;

/// The limit of the runs in a [`ForwardedList`], and that of its encoding which follows from it.
pub const MAX_FORWARDED_RUN_COUNT: usize = 1 << 16;
const MAX_FORWARDED_BYTES: usize = 32 * MAX_FORWARDED_RUN_COUNT;
/// The size of a [`ListChunk`], behind which a heartbeat may have to wait.
const LIST_CHUNK_BYTES: usize = 4 << 10;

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
    pub needed_lists: Vec<(NodeId, VersionId, AbsenceFilter)>,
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

/// Consecutive bytes of the encoding of a [`ForwardedList`]. A holder sends one list at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListChunk {
    pub bytes: Vec<u8>,
    pub is_last: bool,
}

impl ForwardedList {
    /// Returns its chunks, or none if it has too many runs.
    pub fn split(&self) -> Vec<ListChunk> {
        if self.absences.count_runs() > MAX_FORWARDED_RUN_COUNT {
            return Vec::new();
        }
        let encoding = crate::encode(self);
        let chunks = encoding.chunks(LIST_CHUNK_BYTES);
        let last_index = chunks.len() - 1;
        let create_chunk = |(index, bytes): (_, &[u8])| ListChunk {
            bytes: bytes.to_vec(),
            is_last: index == last_index,
        };
        chunks.enumerate().map(create_chunk).collect()
    }
}

/// Collects the chunks of one connection.
#[derive(Default)]
pub struct ListAssembler(Vec<u8>);

impl ListAssembler {
    /// Returns the list that `chunk` completes, unless that is malformed or too long.
    pub fn add_chunk(&mut self, chunk: &ListChunk) -> Option<ForwardedList> {
        let free_bytes = MAX_FORWARDED_BYTES - self.0.len();
        self.0.extend(chunk.bytes.iter().take(free_bytes));
        let encoding = chunk.is_last.then(|| std::mem::take(&mut self.0))?;
        crate::decode(&encoding).ok()
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pull::Absence;

    fn create_list(run_count: usize) -> ForwardedList {
        let ids = (0..run_count as u64).map(|index| 3 * index..3 * index + 1);
        ForwardedList {
            version: VersionId(1),
            requested_at: Duration::from_secs(5),
            absences: Absences {
                segments: [(Absence::NotHeld, ids.collect())].into(),
                ..Absences::default()
            },
        }
    }

    fn assemble(assembler: &mut ListAssembler, chunks: &[ListChunk]) -> Vec<ForwardedList> {
        let lists = chunks.iter().filter_map(|chunk| assembler.add_chunk(chunk));
        lists.collect()
    }

    #[test]
    fn lists_up_to_the_limit_arrive_whole_in_small_chunks() {
        let mut assembler = ListAssembler::default();
        for run_count in [1025, 1, MAX_FORWARDED_RUN_COUNT] {
            let (list, chunks) = (create_list(run_count), create_list(run_count).split());
            assert!(chunks.iter().all(|it| it.bytes.len() <= LIST_CHUNK_BYTES));
            assert_eq!(assemble(&mut assembler, &chunks), [list]);
        }
        assert_eq!(create_list(MAX_FORWARDED_RUN_COUNT + 1).split(), []);
    }

    #[test]
    fn an_overlong_list_takes_bounded_memory_and_does_not_affect_the_next() {
        let (mut assembler, bytes) = (ListAssembler::default(), vec![0xff; MAX_FORWARDED_BYTES]);
        for is_last in [false, false, true] {
            let bytes = bytes.clone();
            assert_eq!(assembler.add_chunk(&ListChunk { bytes, is_last }), None);
            assert!(assembler.0.len() <= MAX_FORWARDED_BYTES);
        }
        let lists = assemble(&mut assembler, &create_list(1).split());
        assert_eq!(lists, [create_list(1)]);
    }
}
