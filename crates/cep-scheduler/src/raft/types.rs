//! The openraft type configuration, and conversions to the terms that the rest of cep uses.
//!
//! openraft orders leaders by (election term, replica ID), which avoids split votes. cep folds that
//! pair into one *term*, so that a term has exactly one candidate and can fence assignments.

use std::fmt;

use bytes::Bytes;
use cep_core::recovery::{LogHistory, TermMarker};
use cep_messages::{
    log::CommandResult,
    raft::{LogPosition, ReplicaId},
};
use cep_transport::MAX_SCHEDULERS;
use openraft::{EmptyNode, type_config::alias};
use serde::{Deserialize, Serialize};

use super::metadata::MetadataChange;

/// The number of terms per election term: one for each replica ID.
const TERMS_PER_ELECTION: u64 = MAX_SCHEDULERS as u64;

openraft::declare_raft_types!(
    pub(super) TypeConfig:
        D = LogCommand,
        R = Option<CommandResult>,
        Node = EmptyNode,
);

pub(super) type Entry = alias::EntryOf<TypeConfig>;
pub(super) type LeaderId = alias::LeaderIdOf<TypeConfig>;
pub(super) type LogId = alias::LogIdOf<TypeConfig>;
pub(super) type Vote = alias::VoteOf<TypeConfig>;
pub(super) type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;

/// The payload of a log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum LogCommand {
    /// An encoded [`cep_messages::log::Command`]. Replication and storage never decode it.
    Application(Bytes),
    ClusterMetadata(MetadataChange),
    TermMarker(TermMarker),
    /// The name in the credential that a replica runs with.
    CredentialName(ReplicaId, String),
}

impl fmt::Display for LogCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Application(bytes) => write!(formatter, "command of {} bytes", bytes.len()),
            Self::ClusterMetadata(change) => write!(formatter, "{change:?}"),
            Self::TermMarker(marker) => write!(formatter, "{marker:?}"),
            Self::CredentialName(id, name) => write!(formatter, "credential {name} of {id}"),
        }
    }
}

/// Returns the approximate memory and disk usage of `entry`.
pub(super) fn estimate_entry_bytes(entry: &Entry) -> u64 {
    const OVERHEAD_BYTES: u64 = 64;
    match &entry.payload {
        openraft::EntryPayload::Normal(LogCommand::Application(bytes)) => {
            OVERHEAD_BYTES + bytes.len() as u64
        }
        _ => OVERHEAD_BYTES,
    }
}

pub(super) fn extend_history(history: &mut LogHistory, entry: &Entry) {
    history.append_entry(get_log_position(Some(&entry.log_id)), get_marker(entry));
}

pub(super) fn get_marker(entry: &Entry) -> Option<TermMarker> {
    match entry.payload {
        openraft::EntryPayload::Normal(LogCommand::TermMarker(marker)) => Some(marker),
        _ => None,
    }
}

pub(super) fn encode_term(leader: &LeaderId) -> u64 {
    leader
        .term
        .saturating_mul(TERMS_PER_ELECTION)
        .saturating_add(leader.node_id)
}

/// Returns the uncommitted vote for the candidate of `term`.
pub(super) fn decode_term(term: u64) -> Vote {
    let candidate: ReplicaId = term % TERMS_PER_ELECTION;
    Vote::new(term / TERMS_PER_ELECTION, candidate)
}

pub(super) fn get_log_position(log_id: Option<&LogId>) -> LogPosition {
    log_id.map_or_else(LogPosition::default, |log_id| LogPosition {
        term: encode_term(&log_id.leader_id),
        index: log_id.index,
    })
}
