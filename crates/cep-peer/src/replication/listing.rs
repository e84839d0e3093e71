//! Lists the nodes and the segment batches of the catalog.

use cep_core::replication::NodeEntries;
use cep_layout::{NodeId, VersionId};
use cep_messages::admin::{AdminCall, AdminReply};
use cep_messages::catalog::CatalogReply;
use cep_messages::replication::{ReplicationCall, SegmentBatch};
use cep_session::catalog::call_catalog;
use cep_session::{Error, SchedulerClient, describe_wrong_reply};

pub(super) async fn list_nodes(client: &SchedulerClient) -> Result<NodeEntries, Error> {
    match client.call_admin(AdminCall::ListNodes).await? {
        AdminReply::Nodes(nodes) => Ok(nodes),
        _ => Err(describe_wrong_reply("listing")),
    }
}

/// Returns the batches of the layer `version`, or only those of the version `used_by` and of `node`.
pub(super) async fn list_batches(
    client: &SchedulerClient,
    version: VersionId,
    used_by: Option<VersionId>,
    node: Option<NodeId>,
) -> Result<Vec<SegmentBatch>, Error> {
    let (mut batches, mut next) = (Vec::new(), Some(0));
    while let Some(start) = next {
        let call = ReplicationCall::ListBatches {
            version,
            used_by,
            node,
            start,
        };
        let page = call_catalog!(client, call.into() => Batches);
        batches.extend(page.batches);
        next = page.next;
    }
    Ok(batches)
}
