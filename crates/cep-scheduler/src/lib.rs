//! Driver of a scheduler replica.

mod access;
mod catalog;
mod error;
pub mod http;
mod listener;
mod proposer;
pub mod raft;
mod repair;
mod sessions;

use std::{net::SocketAddr, path::PathBuf};

pub use cep_core::leader::PlannerSettings;
use cep_transport::{Config, Endpoint, Role};

pub use error::Error;
use raft::{RaftHandle, RaftNode};
use sessions::Sessions;

/// The default of [`SchedulerOptions::snapshot_threshold_bytes`].
pub const DEFAULT_SNAPSHOT_THRESHOLD_BYTES: u64 = 8 << 20;

/// The parameters of one replica.
#[derive(Clone, Debug)]
pub struct SchedulerOptions {
    /// Must have a scheduler credential.
    pub config: Config,
    /// The name of this replica in `config`.
    pub name: String,
    pub data_directory: PathBuf,
    /// The address to listen on, if it differs from this replica's address in `config`.
    pub listen_address: Option<SocketAddr>,
    /// The address of the status page and the metrics, if they are enabled.
    pub http_address: Option<SocketAddr>,
    /// The log is compacted when it has outgrown both this size and the last snapshot.
    pub snapshot_threshold_bytes: u64,
    /// The dispatch policy while this replica is the leader.
    pub planner_settings: PlannerSettings,
}

/// Runs a replica until it fails or the future is dropped. Needs a multi-thread runtime.
pub async fn run(options: SchedulerOptions) -> Result<(), Error> {
    let config = &options.config;
    config.require_role(Role::Scheduler, "running a scheduler")?;
    let endpoint = Endpoint::new(config)?;
    let node = RaftNode::open(
        config,
        endpoint.clone(),
        &options.name,
        &options.data_directory,
    )?;
    let address = options.listen_address.map_or_else(
        || node.get_address().to_owned(),
        |address| address.to_string(),
    );
    let listener = listener::bind_address(&address);
    tracing::info!(name = options.name, address, "starting the scheduler");
    let listener = listener.map_err(|cause| Error::Listen { address, cause })?;
    let sessions = Sessions::start(
        node.get_handle(),
        endpoint.clone(),
        options.planner_settings.clone(),
    )
    .map_err(Error::LeaderThread)?;
    tokio::select! {
        error = sessions.wait_for_failure() => Err(Error::LeaderThread(error)),
        never = sessions.enforce_revocations() => match never {},
        never = sessions.sign_grants_forever() => match never {},
        never = sessions.summarize_removals_forever() => match never {},
        never = Box::pin(sessions.repair_forever()) => match never {},
        never = sessions.monitor_readiness() => match never {},
        Err(error) = serve_http(options.http_address, node.get_handle(), sessions.clone()) => Err(error),
        error = node.run(options.snapshot_threshold_bytes) => Err(error),
        never = listener::accept_connections(listener, endpoint, node.get_acceptor(), sessions.clone()) => match never {},
    }
}

/// Serves the status page on `address`, if there is one.
async fn serve_http(
    address: Option<SocketAddr>,
    raft: RaftHandle,
    sessions: Sessions,
) -> Result<(), Error> {
    let Some(address) = address else {
        return Ok(());
    };
    let get_status = move |search: String| {
        let sessions = sessions.clone();
        async move { sessions.get_status(&search).await }
    };
    let serve = async {
        let listener = cep_transport::bind_listener(address)?;
        raft.announce_http_address(listener.local_addr()?);
        http::serve(listener, get_status).await
    };
    serve.await.map_err(|cause| Error::Listen {
        address: address.to_string(),
        cause,
    })
}
