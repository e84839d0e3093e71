//! The state of the simulated scheduler replicas.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cep_core::catalog::SealedContent;
use cep_core::heartbeats::HeartbeatTable;
use cep_core::leader::Leader;
use cep_core::state::ClusterState;
use cep_layout::{NodeId, VersionId, VersionName};
use cep_messages::catalog::CatalogCommand;
use cep_messages::log::Command;
use cep_messages::publication::TaskId;

use super::dataset::Dataset;
use super::ids::{ConnectionId, ProcessId};

/// The dataset's version: the index of the first log entry.
pub const VERSION: VersionId = VersionId(1);

pub(super) struct Replica {
    pub(super) heartbeats: HeartbeatTable,
    /// The time of the last message on each session connection, and its holder.
    pub(super) leases: BTreeMap<ConnectionId, (Duration, Option<NodeId>)>,
}

#[derive(Default)]
pub struct Liveness {
    pub(super) replicas: BTreeMap<ProcessId, Replica>,
    /// The connection of each peer to each replica.
    pub(super) links: BTreeMap<(ProcessId, ProcessId), ConnectionId>,
    pub pings: BTreeMap<ConnectionId, (SocketAddr, Duration)>,
}

/// The leader of term `index + 1`.
pub(super) struct Term {
    pub(super) process: ProcessId,
    pub(super) leader: Leader,
    pub(super) is_serving: bool,
    /// The state when a later leader was elected.
    pub(super) stale_state: Option<ClusterState>,
}

pub struct Cluster {
    pub state: ClusterState,
    pub(super) log_index: u64,
    pub(super) terms: Vec<Term>,
    pub(super) has_quorum: bool,
    /// Whether the newest leader continues when the quorum returns.
    pub(super) keeps_term: bool,
    /// The state before the latest entry, for [`InjectedBug::AcknowledgeBeforeCommit`](super::options::InjectedBug::AcknowledgeBeforeCommit).
    pub(super) previous_state: Option<ClusterState>,
}

impl Cluster {
    /// Returns a cluster without a leader whose log has sealed `dataset`.
    pub fn new(dataset: &Dataset) -> Self {
        let mut state = ClusterState::default();
        let content = SealedContent {
            manifest: dataset.manifest.clone().into(),
            placement: dataset.placement.clone().into(),
        };
        let (version, attempt) = (VERSION, TaskId::default());
        let commands = [
            CatalogCommand::Open {
                name: create_version_name(),
            },
            CatalogCommand::AddManifestChunk {
                version,
                attempt,
                index: 0,
                bytes: cep_messages::encode(&content),
            },
            CatalogCommand::CommitSeal {
                version,
                attempt,
                revision: 1,
                digest: dataset.manifest.digest(),
            },
        ];
        let log_index = commands.len() as u64;
        for (index, command) in (1..).zip(commands) {
            state
                .apply(index, Command::Catalog(command))
                .expect("the seal is valid");
        }
        Self {
            state,
            log_index,
            terms: Vec::new(),
            has_quorum: false,
            keeps_term: false,
            previous_state: None,
        }
    }

    /// Returns the process of the leader that can commit, if there is one.
    pub fn get_leader_process(&self) -> Option<ProcessId> {
        self.terms
            .last()
            .filter(|_| self.has_quorum)
            .map(|term| term.process)
    }

    pub fn get_term(&self) -> u64 {
        self.terms.len() as u64
    }
}

pub fn create_version_name() -> VersionName {
    "ocean@v1".parse().expect("the name is valid")
}
