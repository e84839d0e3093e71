//! What the catalog places on one node, whether or not it is running.

use std::collections::BTreeMap;

use cep_layout::{NodeId, VersionId};
use cep_messages::catalog::{CatalogReply, VersionSummary};
use cep_messages::replication::{Holding, MAX_HOLDING_NAME_COUNT, ReplicationCall};
use cep_session::catalog::call_catalog;
use cep_session::{Error, SchedulerClient, catalog};
use serde::Serialize;

use super::listing::list_batches;

/// A file of which a node holds some segments.
#[derive(Clone, Debug, Serialize)]
pub struct HeldFile {
    pub file: String,
    pub length: u64,
    pub held_bytes: u64,
}

/// Returns the versions of which `node` holds anything, in the order of their names.
pub async fn list_holdings(
    client: &SchedulerClient,
    node: NodeId,
) -> Result<Vec<(VersionSummary, Holding)>, Error> {
    let mut holdings = Vec::new();
    for versions in catalog::list_versions(client)
        .await?
        .chunks(MAX_HOLDING_NAME_COUNT)
    {
        let names = versions.iter().map(|it| it.name.clone()).collect();
        let call = ReplicationCall::ListHoldings { node, names };
        let page = versions
            .iter()
            .zip(call_catalog!(client, call.into() => Holdings));
        holdings.extend(page.filter_map(|(version, holding)| Some((version.clone(), holding?))));
    }
    Ok(holdings)
}

/// Returns the files of `version` of which `node` holds any byte, in the order of their names.
pub async fn list_held_files(
    client: &SchedulerClient,
    node: NodeId,
    version: VersionId,
) -> Result<Vec<HeldFile>, Error> {
    let mut held_files = Vec::new();
    for layer in catalog::list_layers(client, Some(version)).await? {
        let mut files = BTreeMap::new();
        for batch in list_batches(client, layer.id, Some(version), Some(node)).await? {
            let page = catalog::fetch_segment_records(client, layer.id, &batch.segments).await?;
            for record in page.files {
                files.entry(record.id).or_insert(HeldFile {
                    file: record.name,
                    length: record.length,
                    held_bytes: 0,
                });
            }
            for segment in page.segments {
                files
                    .entry(segment.file)
                    .and_modify(|file| file.held_bytes += segment.extent.byte_count());
            }
        }
        held_files.extend(files.into_values());
    }
    held_files.sort_by(|left, right| left.file.cmp(&right.file));
    Ok(held_files)
}
