//! Installation of a snapshot that a leader has sent.

use bytes::Bytes;
use openraft::{Snapshot, raft::AppendEntriesRequest};

use super::{
    network::RpcRefusal,
    replica::Replica,
    storage::{SnapshotData, parse_snapshot},
    types::{LogId, Vote},
};

/// Verifies and installs the snapshot file `content`, and returns this replica's vote.
pub(super) async fn install_snapshot(
    replica: &Replica,
    vote: Vote,
    content: Bytes,
) -> Result<Vote, RpcRefusal> {
    let raft = replica.wait_for_raft().await?;
    let snapshot = SnapshotData::Received(content.clone());
    let verify_snapshot = move || parse_snapshot(&content).map(|(meta, _)| meta);
    let Ok(Ok(meta)) = tokio::task::spawn_blocking(verify_snapshot).await else {
        return Err(RpcRefusal::UnusableSnapshot);
    };
    let end = meta.last_log_id.ok_or(RpcRefusal::UnusableSnapshot)?;
    tracing::info!(index = end.index, "installing a snapshot");
    // Entries before the snapshot's end with a later term are uncommitted. openraft 0.10.2 keeps
    // their ID as its last one if the log is shorter than the snapshot, so a conflicting append
    // removes them first.
    if let Some(index) = replica.context.storage.log.find_later_term_before(&end) {
        let conflicting = AppendEntriesRequest {
            vote,
            prev_log_id: Some(LogId::new(end.leader_id, index)),
            entries: Vec::new(),
            leader_commit: None,
        };
        let _conflict = raft
            .append_entries(conflicting)
            .await
            .map_err(RpcRefusal::from_failure)?;
    }
    let result = raft
        .install_full_snapshot(vote, Snapshot { meta, snapshot })
        .await;
    Ok(result.map_err(RpcRefusal::from_failure)?.vote)
}

#[cfg(test)]
pub(super) mod tests {
    use std::{net::TcpListener, path::Path};

    use cep_transport::{Endpoint, Role, credentials};
    use openraft::{
        EntryPayload, RaftLogReader, RaftSnapshotBuilder,
        storage::{RaftLogStorageExt, RaftStateMachine},
    };

    use super::*;
    use crate::raft::{RaftNode, types::Entry};

    /// Opens replica `a` of two, with `entry_count` blank entries of `term`.
    pub async fn open_replica(
        directory: &Path,
        listeners: &[TcpListener; 2],
        term: u64,
        entry_count: u64,
    ) -> RaftNode {
        let replicas: Vec<_> = (["a", "b"].iter().zip(listeners))
            .map(|(name, listener)| {
                format!("{name}={}", listener.local_addr().unwrap())
                    .parse()
                    .unwrap()
            })
            .collect();
        let authority = credentials::Authority::generate(&replicas).unwrap();
        let config = authority
            .issue(Role::Scheduler, "a", credentials::DEFAULT_VALIDITY)
            .unwrap();
        let node =
            RaftNode::open(&config, Endpoint::new(&config).unwrap(), "a", directory).unwrap();
        let entries = (1..=entry_count).map(|index| Entry {
            log_id: LogId::new(Vote::new(term, 1).leader_id, index),
            payload: EntryPayload::Blank,
        });
        node.replica
            .context
            .storage
            .log
            .clone()
            .blocking_append(entries)
            .await
            .unwrap();
        node
    }

    async fn build_snapshot_file(node: &RaftNode) -> (LogId, Bytes) {
        let storage = &node.replica.context.storage;
        let entries = storage.log.clone().try_get_log_entries(..).await.unwrap();
        let entries =
            futures_util::stream::iter(entries.into_iter().map(|entry| Ok((entry, None))));
        let mut state_machine = storage.state_machine.clone();
        state_machine.apply(entries).await.unwrap();
        let snapshot = state_machine.build_snapshot().await.unwrap();
        (
            snapshot.meta.last_log_id.unwrap(),
            snapshot.snapshot.read_chunk(0, 1 << 20).unwrap(),
        )
    }

    #[tokio::test]
    async fn only_an_intact_snapshot_replaces_a_shorter_log_of_a_later_term() {
        let directory = tempfile::tempdir().unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let source = open_replica(&directory.path().join("source"), &listeners, 2, 10).await;
        let (end, content) = build_snapshot_file(&source).await;
        let follower = open_replica(&directory.path().join("follower"), &listeners, 5, 3).await;
        let bound = follower.replica.context.storage.log.get_position();
        let bound = cep_messages::raft::ReplicaPosition {
            term: bound.last_log.term,
            ..bound
        };
        let raft = follower.replica.start_raft(bound).await.unwrap();
        let vote = Vote::new_committed(6, 1);

        let truncated = content.slice(..content.len() - 1);
        let result = install_snapshot(&follower.replica, vote, truncated).await;
        assert_eq!(result, Err(RpcRefusal::UnusableSnapshot));
        assert_eq!(
            install_snapshot(&follower.replica, vote, content).await,
            Ok(vote)
        );

        let last_log_id = raft
            .with_raft_state(|state| state.log_ids.last().copied())
            .await;
        assert_eq!(last_log_id.unwrap(), Some(end));
    }
}
