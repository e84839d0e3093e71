//! Lists the nodes and the segment batches of the catalog.

use std::ops::Range;

use cep_core::replication::NodeEntries;
use cep_layout::{NodeId, RangeSet, SegmentId, VersionId};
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
    list_pages(client, version, used_by, node, 0..u64::MAX).await
}

/// Returns those `segments` of the layer `version` that the catalog places on `node`.
pub(super) async fn select_placed_segments(
    client: &SchedulerClient,
    version: VersionId,
    node: NodeId,
    segments: &RangeSet,
) -> Result<RangeSet, Error> {
    let bounds = segments.bounds().unwrap_or_default();
    let batches = list_pages(client, version, None, Some(node), bounds).await?;
    let placed = batches.into_iter().flat_map(|batch| batch.segments);
    Ok(segments.intersect(&placed.collect()))
}

/// Returns the batches of the pages that have the segments in `bounds`.
async fn list_pages(
    client: &SchedulerClient,
    version: VersionId,
    used_by: Option<VersionId>,
    node: Option<NodeId>,
    bounds: Range<u64>,
) -> Result<Vec<SegmentBatch>, Error> {
    let (mut batches, mut next) = (Vec::new(), Some(bounds.start as SegmentId));
    while let Some(start) = next.filter(|&start| u64::from(start) < bounds.end) {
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
