//! One Raft replica: openraft with a durable log, snapshots and the recovery rule.
//!
//! The replica runs on a runtime of its own, with the sockets of its connections, so that
//! thousands of client handshakes cannot delay a heartbeat.

mod contact;
mod context;
mod epoch;
mod grants;
mod handle;
mod life_cycle;
mod metadata;
mod monitor;
mod moves;
mod network;
mod operator;
mod pre_votes;
mod probing;
mod replacement;
mod replica;
mod revocations;
mod snapshot_install;
mod storage;
mod types;

use std::{path::Path, sync::Arc};

use cep_transport::{Config, Connection, Endpoint, SchedulerAddress, build_parallel_runtime};
use tokio::{net::TcpStream, runtime};

use self::{
    context::ReplicaContext,
    network::MAX_FRAME_BYTES,
    replica::Replica,
    storage::{Owner, Storage},
};
pub use self::{
    handle::RaftHandle,
    network::{RpcError, RpcRefusal},
    operator::{query_revocations, replace_replica, start_epoch},
    storage::{FormatError, StorageError},
};
use crate::Error;
#[cfg(test)]
pub(crate) use snapshot_install::tests::open_replica;

const RUNTIME_THREAD_COUNT: usize = 2;

/// Owns a replica and its threads. Dropping it stops the replica.
pub(crate) struct RaftNode {
    replica: Arc<Replica>,
    endpoint: Endpoint,
    /// `None` only during `drop`.
    runtime: Option<runtime::Runtime>,
}

impl RaftNode {
    /// Opens the data directory of the replica called `name`. Blocks.
    pub fn open(
        config: &Config,
        endpoint: Endpoint,
        name: &str,
        data_directory: &Path,
    ) -> Result<Self, Error> {
        let replicas = sort_replicas(config);
        let id = find_replica(&replicas, name)?;
        let owner = Owner {
            authority: config.parse_authority()?.to_vec(),
            name: name.to_owned(),
            replica_names: replicas
                .iter()
                .map(|replica| replica.name.clone())
                .collect(),
        };
        let storage =
            Storage::open(data_directory, owner, &replicas).map_err(|cause| Error::Storage {
                path: data_directory.to_owned(),
                cause,
            })?;
        revocations::enforce_stored_revocations(&endpoint, &storage);
        grants::sign_stored_grants(&endpoint, &storage);
        let context = ReplicaContext::new(id as u64, &replicas, &endpoint, storage);
        let mut builder = runtime::Builder::new_multi_thread();
        let runtime = build_parallel_runtime(builder.thread_name("raft"), RUNTIME_THREAD_COUNT)
            .map_err(Error::from_raft)?;
        Ok(Self {
            replica: Arc::new(Replica::new(context)),
            endpoint,
            runtime: Some(runtime),
        })
    }

    pub fn get_handle(&self) -> RaftHandle {
        RaftHandle(self.replica.clone())
    }

    /// Returns this replica's configured `HOST:PORT`.
    pub fn get_address(&self) -> &str {
        &self.replica.context.own_address.address
    }

    pub fn get_acceptor(&self) -> RaftAcceptor {
        RaftAcceptor {
            replica: self.replica.clone(),
            endpoint: self.endpoint.clone(),
            runtime: self.get_runtime().clone(),
        }
    }

    /// Runs the replica and returns the error that stopped it.
    pub async fn run(&self, snapshot_threshold_bytes: u64) -> Error {
        let replica = self.replica.clone();
        let task = async move { replica.run(snapshot_threshold_bytes).await };
        let directory_lock = &self.replica.context.storage.directory_lock;
        tokio::select! {
            error = directory_lock.wait_for_takeover() => Error::from_raft(error),
            result = self.get_runtime().spawn(task) => match result {
                Ok(Err(error)) => error,
                Err(panic) => Error::from_raft(panic),
            },
        }
    }

    fn get_runtime(&self) -> &runtime::Handle {
        self.runtime
            .as_ref()
            .expect("only `drop` takes the runtime")
            .handle()
    }
}

impl Drop for RaftNode {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which panics inside another runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Moves inbound connections of the Raft service to the replica's runtime.
pub(crate) struct RaftAcceptor {
    replica: Arc<Replica>,
    endpoint: Endpoint,
    runtime: runtime::Handle,
}

impl RaftAcceptor {
    /// Performs the handshake on `socket` and serves it, both on the replica's runtime.
    pub async fn serve_socket(&self, socket: TcpStream) -> Result<(), cep_transport::Error> {
        let (socket, endpoint) = (socket.into_std()?, self.endpoint.clone());
        let accepting = async move {
            endpoint
                .accept(TcpStream::from_std(socket)?, MAX_FRAME_BYTES)
                .await
        };
        self.run_server(accepting).await
    }

    /// Returns the address of `name` if that is another replica, and the leader.
    pub fn find_leader_address(&self, name: &str) -> Option<String> {
        let (context, leadership) = (&self.replica.context, self.replica.leadership.borrow());
        let peer = context.find_peer(name).ok()?;
        (leadership.leader.as_deref() == Some(name)).then(|| context.get_address(peer))
    }

    /// Serves a connection whose service became known only in the handshake.
    pub async fn serve_connection(
        &self,
        connection: Connection,
    ) -> Result<(), cep_transport::Error> {
        self.run_server(async { Ok(connection) }).await
    }

    async fn run_server(
        &self,
        connection: impl Future<Output = Result<Connection, cep_transport::Error>> + Send + 'static,
    ) -> Result<(), cep_transport::Error> {
        let replica = self.replica.clone();
        let serving = async move { network::serve_connection(&replica, connection.await?).await };
        self.runtime
            .spawn(serving)
            .await
            .map_err(std::io::Error::from)?
    }
}

/// Returns the replicas in the order of their IDs, which is independent of the configuration's.
fn sort_replicas(config: &Config) -> Vec<SchedulerAddress> {
    let mut replicas = config.schedulers.clone();
    replicas.sort_by(|left, right| left.name.cmp(&right.name));
    replicas
}

fn find_replica(replicas: &[SchedulerAddress], name: &str) -> Result<usize, Error> {
    let index = replicas.iter().position(|replica| replica.name == name);
    index.ok_or_else(|| Error::UnknownReplica {
        name: name.to_owned(),
        known_names: replicas
            .iter()
            .map(|replica| replica.name.clone())
            .collect(),
    })
}
