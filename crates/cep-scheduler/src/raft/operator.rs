//! Operator commands that are sent to running replicas with a scheduler credential.

use std::time::Duration;

use cep_core::recovery::History;
use cep_messages::revocation::Revocations;
use cep_transport::{Config, Endpoint, Role, SchedulerAddress};
use futures_util::future::{join_all, select_all};

use super::{
    metadata::ClusterMetadata,
    network::{Hello, Request, Response, RpcConnection, RpcError},
};
use crate::Error;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a command waits for a leader, like those of clients.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Makes every other replica finish its recovery without the replicas named in `excluded`.
///
/// If one of those replicas has an old or empty disk, this can lose acknowledged publications and
/// requests that only the excluded replicas hold. The override lasts until a replica restarts.
pub async fn force_recovery(config: &Config, excluded: &[String]) -> Result<(), Error> {
    config.require_role(Role::Scheduler, "overriding recovery")?;
    for name in excluded {
        super::find_replica(&config.schedulers, name)?;
    }
    let remaining: Vec<_> = config
        .schedulers
        .iter()
        .filter(|replica| !excluded.contains(&replica.name))
        .collect();
    cep_core::recovery::check_majority(remaining.len(), config.schedulers.len())?;
    let endpoint = Endpoint::new(config)?;
    let request = Request::ExcludeReplicas(excluded.to_vec());
    // A replica that is down must fail the command before any other has applied it.
    let mut connections = Vec::new();
    for &replica in &remaining {
        let result = connect_replica(config, &endpoint, replica).await;
        connections.push(result.map_err(|cause| Error::from_replica(replica, cause))?);
    }
    for (replica, mut connection) in remaining.into_iter().zip(connections) {
        let result = connection.call(&request, COMMAND_TIMEOUT).await;
        result.map_err(|cause| Error::from_replica(replica, cause))?;
    }
    Ok(())
}

/// Commits a new address for a stopped replica. Its successor starts there with an empty disk.
pub async fn replace_replica(config: &Config, replacement: &SchedulerAddress) -> Result<(), Error> {
    config.require_role(Role::Scheduler, "replacing a scheduler")?;
    super::find_replica(&config.schedulers, &replacement.name)?;
    let endpoint = Endpoint::new(config)?;
    let request = Request::ReplaceReplica(replacement.clone());
    let attempts = (config.schedulers.iter())
        .map(|replica| Box::pin(call_until_leader(config, &endpoint, replica, &request)));
    let result = tokio::time::timeout(LEADER_TIMEOUT, select_all(attempts)).await;
    result.map_or(Err(Error::NoLeader), |(result, ..)| result)
}

/// Returns the revocations of each replica that answers. It needs no leader.
pub async fn query_revocations(config: &Config) -> Result<Vec<Revocations>, Error> {
    let endpoint = &Endpoint::new(config)?;
    let queries = config.schedulers.iter().map(async |replica| {
        let mut connection = connect_replica(config, endpoint, replica).await.ok()?;
        match connection
            .call(&Request::GetRevocations, QUERY_TIMEOUT)
            .await
        {
            Ok(Response::Revocations(revocations)) => Some(revocations),
            _ => None,
        }
    });
    Ok(join_all(queries).await.into_iter().flatten().collect())
}

/// Repeats `request` until `replica` executes it, or refuses it permanently.
async fn call_until_leader(
    config: &Config,
    endpoint: &Endpoint,
    replica: &SchedulerAddress,
    request: &Request,
) -> Result<(), Error> {
    loop {
        match call_replica(config, endpoint, replica, request).await {
            Ok(()) => return Ok(()),
            Err(cause) if cause.is_permanent() => return Err(Error::from_replica(replica, cause)),
            Err(error) => tracing::debug!(%replica, %error, "replica did not execute the request"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn call_replica(
    config: &Config,
    endpoint: &Endpoint,
    replica: &SchedulerAddress,
    request: &Request,
) -> Result<(), RpcError> {
    let mut connection = connect_replica(config, endpoint, replica).await?;
    connection.call(request, COMMAND_TIMEOUT).await.map(drop)
}

async fn connect_replica(
    config: &Config,
    endpoint: &Endpoint,
    replica: &SchedulerAddress,
) -> Result<RpcConnection, RpcError> {
    let replicas = super::sort_replicas(config);
    let hello = Hello {
        sender: None,
        target_name: replica.name.clone(),
        replica_names: replicas.into_iter().map(|replica| replica.name).collect(),
        metadata: ClusterMetadata::default(),
        history: History::default(),
    };
    Ok(RpcConnection::open(endpoint, &replica.address, hello)
        .await?
        .0)
}
