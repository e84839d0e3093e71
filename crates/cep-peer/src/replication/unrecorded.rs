//! The copies that a draining node stores although the catalog does not place them there.
//!
//! They arise from a crash, a restored backup of the schedulers, or a lost node identity.

use cep_layout::NodeId;
use cep_messages::catalog::CatalogReply;
use cep_messages::replication::{NodeEntry, ReplicationCall};
use cep_session::catalog::call_catalog;
use cep_session::{Error, ErrorKind, SchedulerClient};
use itertools::Itertools;
use tokio::time::sleep;

use super::listing::list_nodes;
use super::retries::RetrySchedule;

/// Has `node` record all of its copies. Returns why its drain must fail, if it may still store the
/// only copy of bytes that the catalog does not place on it.
pub(super) async fn record_stored_copies(
    client: &SchedulerClient,
    node: NodeId,
) -> Result<Option<Error>, Error> {
    let mut schedule = RetrySchedule::default();
    loop {
        let cause = match request_records(client, node).await {
            Ok(descriptions) if descriptions.is_empty() => return Ok(None),
            Ok(descriptions) => {
                return Ok(Some(Error::other(format_args!(
                    "node {node} has data that no drain can copy, and that may exist nowhere \
                     else\n  {}",
                    descriptions.iter().format("\n  ")
                ))));
            }
            Err(cause) if cause.kind() == ErrorKind::Other => cause,
            Err(error) => return Err(error),
        };
        let Some(delay) = schedule.take_delay(0, false) else {
            return Ok(Some(Error::other(format_args!(
                "node {node} cannot report whether it stores data that the catalog lacks; if it is \
                 lost for good, run `cep forget-node {node}`\n  {cause}"
            ))));
        };
        sleep(delay).await;
    }
}

/// Returns the descriptions of what `node` cannot record.
async fn request_records(client: &SchedulerClient, node: NodeId) -> Result<Vec<String>, Error> {
    let nodes = list_nodes(client).await?;
    if !nodes.get(&node).is_some_and(NodeEntry::is_alive) {
        return Err(Error::other(format_args!("node {node} is dead")));
    }
    Ok(call_catalog!(client, ReplicationCall::RecordStoredCopies(node).into() => UnrecordedCopies))
}
