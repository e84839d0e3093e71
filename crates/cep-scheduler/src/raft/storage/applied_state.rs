//! The state that results from the applied log entries.

use std::collections::BTreeMap;

use cep_core::recovery::LogHistory;
use cep_core::state::ClusterState;
use cep_messages::log::{Command, CommandResult};
use cep_messages::raft::ReplicaId;
use openraft::{EntryPayload, StoredMembership};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::record::FormatError;
use crate::raft::metadata::ClusterMetadata;
use crate::raft::types::{Entry, LogCommand, SnapshotMeta, extend_history, get_log_position};

/// The result of applying a prefix of the log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::raft) struct AppliedState {
    #[serde(skip)]
    pub meta: SnapshotMeta,
    pub metadata: ClusterMetadata,
    pub cluster: ClusterState,
    pub history: LogHistory,
    pub credential_names: BTreeMap<ReplicaId, String>,
}

impl AppliedState {
    pub(super) fn decode(meta: SnapshotMeta, bytes: &[u8]) -> Result<Self, FormatError> {
        let mut state: Self = cep_messages::decode(bytes)?;
        // The history of a converted snapshot starts at its end.
        let end = get_log_position(meta.last_log_id.as_ref());
        if state.history.last() != end {
            state.history.append_entry(end, None);
            state.history.mark_committed();
        }
        Ok(Self { meta, ..state })
    }

    /// Returns the current encoding of `bytes`, whose cluster state has the earlier format `T`.
    pub(super) fn convert_encoding<T>(bytes: &[u8]) -> Result<Vec<u8>, FormatError>
    where
        T: DeserializeOwned + Into<ClusterState>,
    {
        let (metadata, cluster): (_, T) = cep_messages::decode(bytes)?;
        Ok(cep_messages::encode(&Self {
            metadata,
            cluster: cluster.into(),
            ..Self::default()
        }))
    }

    /// Like [`Self::convert_encoding`], for the formats from 3 on, which have all fields.
    pub(super) fn convert_cluster_state<T>(bytes: &[u8]) -> Result<Vec<u8>, FormatError>
    where
        T: DeserializeOwned + Into<ClusterState>,
    {
        let (metadata, cluster, history, credential_names): (_, T, _, _) =
            cep_messages::decode(bytes)?;
        Ok(cep_messages::encode(&Self {
            meta: SnapshotMeta::default(),
            metadata,
            cluster: cluster.into(),
            history,
            credential_names,
        }))
    }

    /// `command` is the result of `decode_command` for `entry`.
    pub(super) fn apply(
        &mut self,
        entry: Entry,
        command: Option<Command>,
    ) -> Option<CommandResult> {
        self.meta.last_log_id = Some(entry.log_id);
        extend_history(&mut self.history, &entry);
        self.history.mark_committed();
        match entry.payload {
            EntryPayload::Blank
            | EntryPayload::Normal(LogCommand::Application(_) | LogCommand::TermMarker(_)) => {}
            EntryPayload::Membership(membership) => {
                self.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
            EntryPayload::Normal(LogCommand::ClusterMetadata(change)) => {
                self.metadata.apply(change);
            }
            EntryPayload::Normal(LogCommand::CredentialName(id, name)) => {
                self.credential_names.insert(id, name);
            }
        }
        Some(self.cluster.apply(entry.log_id.index, command?))
    }
}
