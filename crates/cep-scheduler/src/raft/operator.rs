//! Operator commands that are sent to running replicas with a scheduler credential.

use std::time::Duration;

use cep_core::recovery::{EpochRecord, LogHistory, check_majority, choose_epoch_number};
use cep_messages::epoch::{Epoch, MAX_EPOCH_NUMBER, TERMS_PER_EPOCH};
use cep_messages::raft::Incarnation;
use cep_messages::revocation::Revocations;
use cep_transport::{Config, Endpoint, Role, SchedulerAddress, get_unix_milliseconds};
use futures_util::future::{join_all, select_all};

use super::{
    epoch::create_record,
    metadata::ClusterMetadata,
    network::{Hello, Request, Response, RpcConnection, RpcError},
};
use crate::Error;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a command waits for a leader, like those of clients.
const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Starts a new epoch with all replicas but those named in `excluded`, and returns it. Its number
/// exceeds `after_epoch` and the epochs of those replicas.
///
/// If one of them has an old or empty disk, this can lose acknowledged publications and requests that
/// only other machines hold. A call that has failed may have taken effect, and can be repeated.
pub async fn start_epoch(
    config: &Config,
    excluded: &[String],
    after_epoch: u64,
) -> Result<Epoch, Error> {
    config.require_role(Role::Scheduler, "overriding recovery")?;
    let replicas = super::sort_replicas(config);
    for name in excluded {
        super::find_replica(&replicas, name)?;
    }
    let members = Vec::from_iter(
        (0..)
            .zip(&replicas)
            .filter(|(_, replica)| !excluded.contains(&replica.name)),
    );
    check_majority(members.len(), replicas.len())?;
    let endpoint = Endpoint::new(config)?;
    let (mut record, mut connections) = (create_record(&replicas), Vec::new());
    let mut highest_term = after_epoch.saturating_mul(TERMS_PER_EPOCH);
    // A replica that is down must fail the command before any other has applied it.
    for (id, replica) in members {
        let result = describe_member(config, &endpoint, replica).await;
        let (connection, incarnation, address, term) =
            result.map_err(|cause| Error::from_replica(replica, cause))?;
        record.members.insert(id, incarnation);
        record.addresses.insert(id, address);
        highest_term = highest_term.max(term);
        connections.push((replica, connection));
    }
    let number = choose_epoch_number(highest_term, get_unix_milliseconds() / 1000);
    let epoch = Epoch {
        number: number.ok_or(Error::EpochLimit(MAX_EPOCH_NUMBER))?,
        nonce: rand::random(),
    };
    let request = Request::StartEpoch(EpochRecord { epoch, ..record });
    for (replica, mut connection) in connections {
        let result = connection.call(&request, COMMAND_TIMEOUT).await;
        result.map_err(|cause| Error::EpochIncomplete {
            replica: replica.clone(),
            cause,
        })?;
    }
    Ok(epoch)
}

/// Returns a connection to `replica`, its incarnation, its own address and its term.
async fn describe_member(
    config: &Config,
    endpoint: &Endpoint,
    replica: &SchedulerAddress,
) -> Result<(RpcConnection, Incarnation, String, u64), RpcError> {
    let mut connection = connect_replica(config, endpoint, replica).await?;
    match connection
        .call(&Request::DescribeMember, COMMAND_TIMEOUT)
        .await?
    {
        Response::Member {
            incarnation,
            address,
            term,
        } => Ok((connection, incarnation, address, term)),
        _ => Err(RpcError::UnexpectedResponse),
    }
}

/// Commits a new address for a stopped replica. Its successor starts there with an empty disk.
pub async fn replace_replica(config: &Config, replacement: &SchedulerAddress) -> Result<(), Error> {
    config.require_role(Role::Scheduler, "replacing a scheduler")?;
    super::find_replica(&config.schedulers, &replacement.name)?;
    let endpoint = Endpoint::new(config)?;
    let call_leader = async |request| {
        let attempts = (config.schedulers.iter())
            .map(|replica| Box::pin(call_until_leader(config, &endpoint, replica, &request)));
        let result = tokio::time::timeout(LEADER_TIMEOUT, select_all(attempts)).await;
        result.map_or(Err(Error::NoLeader), |(result, ..)| result)
    };
    let Response::AddressCount(address_count) =
        call_leader(Request::CountAddresses(replacement.name.clone())).await?
    else {
        return Err(Error::from_replica(
            replacement,
            RpcError::UnexpectedResponse,
        ));
    };
    let replacement = replacement.clone();
    (call_leader(Request::ReplaceReplica {
        replacement,
        address_count,
    })
    .await)
        .map(drop)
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
) -> Result<Response, Error> {
    loop {
        match call_replica(config, endpoint, replica, request).await {
            Ok(response) => return Ok(response),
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
) -> Result<Response, RpcError> {
    let mut connection = connect_replica(config, endpoint, replica).await?;
    connection.call(request, COMMAND_TIMEOUT).await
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
        epoch_record: EpochRecord::default(),
        metadata: ClusterMetadata::default(),
        history: LogHistory::default(),
    };
    Ok(RpcConnection::open(endpoint, &replica.address, hello)
        .await?
        .0)
}
