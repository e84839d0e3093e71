//! The copies that a draining node stores although the catalog does not place them there.
//!
//! They arise from a crash, a restored backup of the schedulers, or a lost node identity.

use cep_layout::{NodeId, VersionInfo};
use cep_messages::admin::{AdminCall, AdminReply};
use cep_messages::catalog::CatalogReply;
use cep_messages::replication::{NodeEntry, ReplicationCall};
use itertools::Itertools;

use super::list_nodes;
use crate::scheduler_client::describe_wrong_reply;
use crate::{Error, ErrorKind, SchedulerClient};

/// Has `node` record all of its copies. Returns why its drain must fail, if it may still store the
/// only copy of bytes that the catalog does not place on it.
pub(super) async fn record_stored_copies(
    client: &SchedulerClient,
    node: NodeId,
    versions: &[VersionInfo],
) -> Result<Option<Error>, Error> {
    let nodes = list_nodes(client).await?;
    let result = if nodes.get(&node).is_some_and(NodeEntry::is_alive) {
        client
            .call_catalog(ReplicationCall::RecordStoredCopies(node).into())
            .await
    } else {
        Err(Error::other(format_args!("node {node} is dead")))
    };
    match result {
        Ok(CatalogReply::UnrecordedCopies(descriptions)) => Ok((!descriptions.is_empty()).then(|| {
            Error::other(format_args!(
                "node {node} has data that no drain can copy, and that may exist nowhere else\n  {}",
descriptions.iter().format("\n  ")
            ))
        })),
        Ok(_) => Err(describe_wrong_reply("catalog")),
        Err(cause) if cause.kind() == ErrorKind::Other => {
            let incomplete = find_incomplete_version(client, versions).await?;
            Ok(incomplete.map(|version| {
                Error::other(format_args!(
                    "{} has bytes without a copy on a live node, and the draining node cannot \
                     report whether it stores them\n  {cause}",
                    version.name
                ))
            }))
        }
        Err(error) => Err(error),
    }
}

/// Returns the first of `versions` that has bytes without an intact copy on a live node.
async fn find_incomplete_version<'a>(
    client: &SchedulerClient,
    versions: &'a [VersionInfo],
) -> Result<Option<&'a VersionInfo>, Error> {
    for version in versions {
        let call = AdminCall::ListLostCells {
            version: version.id,
            start: 0,
        };
        match client.call_admin(call).await {
            Ok(AdminReply::LostCells(lost)) if lost.cells.is_empty() => {}
            Ok(AdminReply::LostCells(_)) => return Ok(Some(version)),
            Ok(_) => return Err(describe_wrong_reply("listing")),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}
