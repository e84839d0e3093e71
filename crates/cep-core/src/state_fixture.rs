//! A replicated state with one sealed version, for tests of the tables and of the leader.

use std::net::SocketAddr;
use std::sync::Arc;

use cep_layout::{
    Extent, ManifestBuilder, NodeId, PeerId, RequestId, Selection, SelectionItem, VersionId,
    VersionName,
};
use cep_messages::admin::RequestState;
use cep_messages::catalog::CatalogCommand;
use cep_messages::dispatch::Holdings;
use cep_messages::log::{Applied, Command, CommandResult, RequestCommand};
use cep_messages::publication::TaskId;
use cep_messages::session::{CallError, HolderRegistration, InstanceId, WorkerRegistration};

use crate::catalog::SealedContent;
use crate::state::ClusterState;

/// The version has one file of two segments. Node 1 holds both, and node 2 holds the second.
pub const VERSION: VersionId = VersionId(1);
pub const SEGMENT_BYTES: u64 = 1 << 20;
pub const WHOLE_FILE: std::ops::Range<u64> = 0..2 * SEGMENT_BYTES;
pub const OWNER: &str = "alice";

pub struct StateFixture {
    pub state: ClusterState,
    pub log_index: u64,
    pub time: u64,
}

impl StateFixture {
    pub fn new() -> Self {
        let mut fixture = Self {
            state: ClusterState::default(),
            log_index: 0,
            time: 1_000_000,
        };
        fixture.seal_version(create_version_name());
        fixture
    }

    /// Seals `name` with the content and the placement of [`VERSION`].
    pub fn seal_version(&mut self, name: VersionName) {
        let version = VersionId(self.log_index + 1);
        let segments = [0..SEGMENT_BYTES, SEGMENT_BYTES..2 * SEGMENT_BYTES];
        let mut builder = ManifestBuilder::new();
        builder
            .add_file(
                "a",
                2 * SEGMENT_BYTES,
                segments.map(|range| (Extent::from(range), [0; 32])),
            )
            .unwrap();
        let placement = [vec![NodeId(1)], vec![NodeId(1), NodeId(2)]]
            .into_iter()
            .collect();
        let content = SealedContent {
            manifest: Arc::new(builder.finish()),
            placement: Arc::new(placement),
        };
        let (bytes, digest) = (cep_messages::encode(&content), content.manifest.digest());
        for command in [
            CatalogCommand::Open { name },
            CatalogCommand::AddManifestChunk {
                version,
                attempt: TaskId::default(),
                index: 0,
                bytes,
            },
            CatalogCommand::CommitSealWithTime {
                version,
                attempt: TaskId::default(),
                revision: version.0,
                digest,
                time: self.time,
            },
        ] {
            self.apply(Command::Catalog(command)).unwrap();
        }
    }

    pub fn apply(&mut self, command: Command) -> CommandResult {
        self.log_index += 1;
        self.state.apply(self.log_index, command)
    }

    pub fn apply_request(&mut self, command: RequestCommand) -> CommandResult {
        self.apply(Command::Request {
            time: self.time,
            command,
        })
    }

    /// Registers `request` for the whole file, as [`OWNER`].
    pub fn register(&mut self, request: u64, instance: u64) -> Result<PeerId, CallError> {
        self.register_extent(OWNER, request, instance, WHOLE_FILE.into())
    }

    pub fn register_extent(
        &mut self,
        owner: &str,
        request: u64,
        instance: u64,
        extent: Extent,
    ) -> Result<PeerId, CallError> {
        let registration = (&create_worker_registration(request, extent)).into();
        let (owner, instance) = (owner.to_owned(), InstanceId(instance));
        let command = RequestCommand::Register {
            owner,
            instance,
            registration,
            requested_bytes: 1,
        };
        self.apply_request(command).map(unwrap_peer)
    }

    pub fn register_node(&mut self, node: u64, instance: u64) -> PeerId {
        let address = SocketAddr::from(([127, 0, 0, 1], node as u16));
        let registration = HolderRegistration {
            node: NodeId(node),
            name: format!("node-{node}"),
            address,
        };
        let command = Command::RegisterNode {
            owner: OWNER.into(),
            instance: InstanceId(instance),
            registration,
        };
        unwrap_peer(self.apply(command).unwrap())
    }

    pub fn cancel(&mut self, owner: Option<&str>, request: u64) -> CommandResult {
        self.apply_request(RequestCommand::Cancel {
            owner: owner.map(str::to_owned),
            request: RequestId(request),
        })
    }

    pub fn remove_version(&mut self) {
        self.apply(Command::Catalog(CatalogCommand::Remove {
            name: create_version_name(),
            nonce: 1,
        }))
        .unwrap();
    }

    pub fn get_request_state(&self, request: u64) -> Option<RequestState> {
        self.state
            .requests
            .get(RequestId(request))
            .map(|record| record.state)
    }
}

/// Returns the registration of a worker that selects `extent` of the only file.
pub fn create_worker_registration(request: u64, extent: Extent) -> WorkerRegistration {
    WorkerRegistration {
        job: Default::default(),
        request: RequestId(request),
        version: VERSION,
        selection: Arc::new(Selection::new([SelectionItem::new(0, Some(extent))]).unwrap()),
        address: None,
        is_delegated: false,
    }
}

/// Returns the undamaged holdings of node 1 or 2.
pub fn create_holdings(node: u64) -> Holdings {
    Holdings::new(VERSION, (node - 1..2).into())
}

fn create_version_name() -> VersionName {
    "ocean@v1".parse().unwrap()
}

fn unwrap_peer(applied: Applied) -> PeerId {
    match applied {
        Applied::Registered(peer) => peer,
        other => panic!("expected a registration, got {other:?}"),
    }
}
