//! The operator's calls: cluster status, the list of requests, and cancellation.

use std::io::ErrorKind::ConnectionReset;
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RequestId};
use cep_messages::access::ChangeEntry;
use cep_messages::admin::{
    AdminCall, AdminReply, MAX_REQUESTS_PER_PAGE, Overview, ReplicaState, ReplicaStatus,
    RequestStatus, SchedulerStatus,
};
use cep_messages::session::{FromScheduler, MAX_FRAME_BYTES, Reply, ToScheduler};
use cep_transport::{Config, Endpoint, Service, resolve_address};
use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use super::{SchedulerClient, describe_wrong_reply};
use crate::{Error, ErrorKind};

/// How long each replica has to answer a status query.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1200);

/// The merged answers of all replicas.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// The name of the replica that serves as leader, by its own account. If it closes connections, as
    /// at its connection limit, by that of a follower.
    pub leader: Option<String>,
    pub replicas: Vec<ReplicaEntry>,
    /// From the leader, or else from the most up-to-date replica that answered. `None` if that
    /// replica has not caught up with a leader since its start.
    pub overview: Option<Overview>,
}

/// The answer of one replica: either `status` or `error` is set.
#[derive(Clone, Debug, Serialize)]
pub struct ReplicaEntry {
    pub name: String,
    pub address: String,
    pub status: Option<ReplicaStatus>,
    pub error: Option<String>,
}

/// Queries every replica at once. Needs no leader, and fails only if the credential is rejected.
pub async fn get_cluster_status(config: &Config) -> Result<ClusterStatus, Error> {
    let endpoint = Endpoint::new(config).map_err(Error::other)?;
    let queries = config
        .schedulers
        .iter()
        .map(|scheduler| query_status(&endpoint, &scheduler.address));
    let answers = join_all(queries).await;
    let closing_names: Vec<_> = (config.schedulers.iter().zip(&answers))
        .filter(|(_, answer)| matches!(answer, Ok(None)))
        .map(|(scheduler, _)| &scheduler.name)
        .collect();
    let describe_closure =
        || Error::retry("it has closed the connection, as at its connection limit");
    let results = Vec::from_iter(
        answers
            .into_iter()
            .map(|answer| answer?.ok_or_else(describe_closure)),
    );
    let is_leader = |status: &SchedulerStatus| status.replica.state == ReplicaState::Leader;
    let best = results.iter().flatten().max_by_key(|status| {
        (
            status.replica.epoch.number,
            is_leader(status).then_some(status.replica.term),
            status.replica.applied_index,
            status.overview.is_known(),
        )
    });
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    if let (None, Some(error)) = (best, errors.find(|error| error.kind() != ErrorKind::Retry)) {
        return Err(error.clone());
    }
    let replicas = config
        .schedulers
        .iter()
        .zip(&results)
        .map(|(scheduler, result)| ReplicaEntry {
            name: scheduler.name.clone(),
            address: scheduler.address.clone(),
            status: result.as_ref().ok().map(|status| status.replica.clone()),
            error: result.as_ref().err().map(Error::to_string),
        });
    Ok(ClusterStatus {
        leader: best.and_then(|status| {
            let replica = &status.replica;
            let followed = replica
                .leader
                .clone()
                .filter(|name| closing_names.contains(&name));
            is_leader(status).then(|| replica.name.clone()).or(followed)
        }),
        replicas: replicas.collect(),
        overview: best
            .map(|status| status.overview.clone())
            .filter(Overview::is_known),
    })
}

/// Returns `None` if the replica accepts the connection and closes it.
async fn query_status(
    endpoint: &Endpoint,
    address: &str,
) -> Result<Option<SchedulerStatus>, Error> {
    let deadline = Instant::now() + STATUS_TIMEOUT;
    let Ok(addresses) = timeout_at(deadline, resolve_address(address.to_owned())).await else {
        return Err(Error::retry(format_args!(
            "its name was not resolved within {STATUS_TIMEOUT:?}"
        )));
    };
    let addresses = addresses.map_err(Error::retry)?;
    let query = call_replica(endpoint, addresses, AdminCall::GetStatus);
    match timeout_at(deadline, query).await {
        Ok(Ok(Some(AdminReply::Status(status)))) => Ok(Some(*status)),
        Ok(Ok(None)) => Ok(None),
        Ok(Ok(_)) => Err(describe_wrong_reply("status")),
        Ok(Err(error)) => Err(error),
        Err(_) => Err(Error::retry(format_args!(
            "no answer within {STATUS_TIMEOUT:?}"
        ))),
    }
}

/// Executes `call` once on the replica at `addresses`, whether or not it leads.
async fn call_replica(
    endpoint: &Endpoint,
    addresses: Vec<SocketAddr>,
    call: AdminCall,
) -> Result<Option<AdminReply>, Error> {
    let exchange = async {
        let mut connection = endpoint
            .connect_resolved(addresses, Service::PrioritySession, MAX_FRAME_BYTES)
            .await?;
        // The first read reports a rejected credential, which a write could mask with a reset.
        connection.reader.read::<FromScheduler>().await?;
        connection
            .writer
            .send(&ToScheduler::Call {
                id: 0,
                call: call.into(),
            })
            .await?;
        loop {
            if let FromScheduler::Reply { result, .. } = connection.reader.read().await? {
                return Ok(result);
            }
        }
    };
    match exchange.await {
        Ok(result) => unwrap_admin_reply(result?).map(Some),
        Err(cep_transport::Error::Closed) => Ok(None),
        Err(cep_transport::Error::Io(error)) if error.kind() == ConnectionReset => Ok(None),
        Err(error) if error.is_permanent() => Err(Error::other(error)),
        Err(error) => Err(Error::retry(error)),
    }
}

fn unwrap_admin_reply(reply: Reply) -> Result<AdminReply, Error> {
    match reply {
        Reply::Admin(reply) => Ok(reply),
        _ => Err(describe_wrong_reply("admin")),
    }
}

impl SchedulerClient {
    /// Returns the logged changes whose numbers exceed `after`, the oldest first.
    pub async fn list_changes(&self, after: u64) -> Result<Vec<ChangeEntry>, Error> {
        let mut entries: Vec<ChangeEntry> = Vec::new();
        loop {
            let after = entries.last().map_or(after, |entry| entry.number);
            match self.call_admin(AdminCall::ListChanges { after }).await? {
                AdminReply::Changes(page) if page.is_empty() => return Ok(entries),
                AdminReply::Changes(page) => entries.extend(page),
                _ => return Err(describe_wrong_reply("log")),
            }
        }
    }

    /// Executes an operator's call like [`Self::call`].
    pub async fn call_admin(&self, call: AdminCall) -> Result<AdminReply, Error> {
        unwrap_admin_reply(self.call(call.into()).await?)
    }

    /// Returns the active and the recently ended requests, in the order of their registration.
    pub async fn list_requests(&self) -> Result<Vec<RequestStatus>, Error> {
        let mut requests: Vec<RequestStatus> = Vec::new();
        loop {
            let after = requests.last().map(|request| request.id);
            let AdminReply::Requests(page) =
                self.call_admin(AdminCall::ListRequests { after }).await?
            else {
                return Err(describe_wrong_reply("listing"));
            };
            let is_last = page.len() < MAX_REQUESTS_PER_PAGE;
            requests.extend(page);
            if is_last {
                requests.sort_by_key(|request| request.registered_at);
                return Ok(requests);
            }
        }
    }

    /// Cancels an active request. Its worker stops and keeps its state.
    pub async fn cancel_request(&self, request: RequestId) -> Result<(), Error> {
        // A call can be repeated after a rerun has started, so it names the incarnation.
        let AdminReply::Incarnation(peer) =
            self.call_admin(AdminCall::GetIncarnation(request)).await?
        else {
            return Err(describe_wrong_reply("request"));
        };
        self.call_admin(AdminCall::CancelRequest(request, peer))
            .await
            .map(drop)
    }

    /// Removes a dead node from the node table.
    pub async fn forget_node(&self, node: NodeId) -> Result<(), Error> {
        // The log accepts an unknown node, as logs of earlier formats have repetitions.
        let AdminReply::Nodes(nodes) = self.call_admin(AdminCall::ListNodes).await? else {
            return Err(describe_wrong_reply("listing"));
        };
        if !nodes.contains_key(&node) {
            return Err(Error::new(
                ErrorKind::NotFound,
                format_args!("node {node} is not registered"),
            ));
        }
        self.call_admin(AdminCall::ForgetNode(node)).await.map(drop)
    }
}
