//! Drains, replications and scrubs, and the listing of a node's holdings.
//!
//! This process coordinates: it lists batches of segments, and has nodes check and copy them through
//! the leader. The bytes go from node to node.

mod goal;
mod holdings;
mod job;
mod leases;
mod listing;
mod outcome;
mod progress;
mod retries;
mod unrecorded;

use std::collections::BTreeMap;

use cep_layout::{NodeId, RangeSet, VersionId, VersionName};
use cep_messages::access::{AccessChange, DatasetEntry};
use cep_messages::catalog::CatalogReply;
use cep_messages::repair::SettingsChange;
use cep_messages::replication::ReplicationCall;
use cep_session::catalog::call_catalog;
use cep_session::{Error, ErrorKind, SchedulerClient, catalog};
use itertools::Itertools;
use parking_lot::Mutex;

use goal::Goal;
pub use holdings::{HeldFile, list_held_files, list_holdings};
use job::Job;
use listing::list_nodes;
use outcome::describe_groups;
pub use outcome::{Finding, NodeFindings, Outcome};
pub use progress::Progress;

/// Returns the ID of the only node whose name or ID is `text`.
pub async fn find_node(client: &SchedulerClient, text: &str) -> Result<NodeId, Error> {
    let mut nodes = list_nodes(client).await?;
    if let Some(&node) = nodes.keys().find(|node| node.to_string() == text) {
        return Ok(node);
    }
    nodes.retain(|_, entry| entry.name == text);
    match nodes.keys().at_most_one() {
        Ok(Some(&node)) => Ok(node),
        Ok(None) => Err(Error::new(
            ErrorKind::NotFound,
            format_args!("no node has the name or ID {text:?}; `cep status` lists them"),
        )),
        Err(mut ids) => Err(Error::invalid(format_args!(
            "several nodes have the name {text:?}; use one of the IDs {}",
            ids.join(", ")
        ))),
    }
}

/// Marks `node` as draining, and gives each of its bytes a verified copy on another node.
pub async fn drain_node(
    client: &SchedulerClient,
    node: NodeId,
    progress: &Mutex<Progress>,
) -> Result<Outcome, Error> {
    let drain = call_catalog!(client, ReplicationCall::StartDrain(node).into() => Draining);
    let name =
        (list_nodes(client).await?.remove(&node)).map_or(node.to_string(), |entry| entry.name);
    Job::new(
        client,
        Goal::Drain { node, drain },
        format!("drain {name}"),
        progress,
    )
    .run(&catalog::list_layers(client, None).await?, None)
    .await
}

/// Ends the draining state of the node with the name or ID `text`, which may have been forgotten. The
/// copies that its drain has made stay.
pub async fn cancel_drain(client: &SchedulerClient, text: &str) -> Result<(), Error> {
    let node = match find_node(client, text).await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            NodeId(u64::from_str_radix(text, 16).map_err(|_| error)?)
        }
        result => result?,
    };
    client
        .call_catalog(ReplicationCall::CancelDrain(node).into())
        .await
        .map(drop)
}

/// Gives each byte of the sealed version `name` at least `copy_count` verified copies.
pub async fn replicate_version(
    client: &SchedulerClient,
    name: &VersionName,
    copy_count: usize,
    progress: &Mutex<Progress>,
) -> Result<Outcome, Error> {
    replicate_layers(client, name, copy_count, false, progress).await
}

/// Like [`replicate_version`]. With `skips_inherited`, it covers only the bytes that were published into
/// `name`, and neither hashes nor copies those of its parent.
pub async fn replicate_layers(
    client: &SchedulerClient,
    name: &VersionName,
    copy_count: usize,
    skips_inherited: bool,
    progress: &Mutex<Progress>,
) -> Result<Outcome, Error> {
    let version = resolve_as_operator(client, name).await?;
    let mut layers = catalog::list_layers(client, Some(version)).await?;
    layers.retain(|layer| !skips_inherited || layer.id == version);
    let nodes = list_nodes(client).await?;
    let node_count = nodes.values().filter(|entry| entry.drain.is_none()).count();
    if copy_count > node_count {
        return Err(Error::invalid(format_args!(
            "--copies {copy_count} exceeds the number of nodes that are not draining, which is {node_count}"
        )));
    }
    let command = format!("replicate {name} --copies {copy_count}");
    Job::new(client, Goal::Replicate { copy_count }, command, progress)
        .run(&layers, Some(version))
        .await
}

/// Has every holder of the sealed version `name` hash all of its bytes.
pub async fn scrub_version(
    client: &SchedulerClient,
    name: &VersionName,
    progress: &Mutex<Progress>,
) -> Result<Outcome, Error> {
    let version = resolve_as_operator(client, name).await?;
    Job::new(client, Goal::Scrub, format!("scrub {name}"), progress)
        .run(
            &catalog::list_layers(client, Some(version)).await?,
            Some(version),
        )
        .await
}

/// Applies both changes to `dataset`, and returns the result under its name.
pub async fn change_dataset_settings(
    client: &SchedulerClient,
    dataset: String,
    settings: SettingsChange,
    access: AccessChange,
) -> Result<BTreeMap<String, DatasetEntry>, Error> {
    let call = ReplicationCall::ChangeSettings {
        dataset,
        settings,
        access,
    };
    Ok(call_catalog!(client, call.into() => Datasets))
}

/// Returns the settings of `dataset`, or else of each one that has others than the defaults.
pub async fn list_dataset_settings(
    client: &SchedulerClient,
    dataset: Option<String>,
) -> Result<BTreeMap<String, DatasetEntry>, Error> {
    Ok(call_catalog!(client, ReplicationCall::ListSettings { dataset }.into() => Datasets))
}

/// Resolves `name`. Fails on a wrong role, which a job would take for the failure of a node.
async fn resolve_as_operator(
    client: &SchedulerClient,
    name: &VersionName,
) -> Result<VersionId, Error> {
    let name = catalog::resolve_latest(client, name).await?;
    let version = catalog::resolve(client, &name, &[])
        .await?
        .version
        .get_catalog_id();
    describe_groups(client, version, RangeSet::new()).await?;
    Ok(version)
}
