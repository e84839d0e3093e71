//! Publishes and seals the versions of a site on real schedulers, with holders that have no files.

use anyhow::{Result, bail, ensure};
use cep_layout::{NodeId, VersionId};
use cep_messages::catalog::{CatalogCall, CatalogReply, PublishRequest, SealId, SealOptions};
use cep_messages::publication::{
    LayoutHash, PartPage, PublicationId, PublicationState, Task, TaskOutput,
};
use cep_peer::SchedulerClient;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::workload::{Job, Site};

const CONCURRENT_JOB_COUNT: usize = 8;

/// Returns the version of each job. `holders[i]` has a session of `NodeId(i)`.
pub async fn publish_versions(
    site: &Site,
    publisher: &SchedulerClient,
    holders: &[SchedulerClient],
) -> Result<Vec<VersionId>> {
    let jobs = (0..).zip(&site.jobs);
    let versions = stream::iter(jobs.map(|(index, job)| publish_version(publisher, index, job)));
    let nodes = (0..).map(NodeId).zip(holders);
    tokio::select! {
        versions = versions.buffered(CONCURRENT_JOB_COUNT).try_collect() => versions,
        result = try_join_all(nodes.map(|(node, client)| run_tasks(site, node, client))) => {
            result.map(|_| Vec::new())
        }
    }
}

/// All publications of the job `index` have that ID.
async fn publish_version(publisher: &SchedulerClient, index: u64, job: &Job) -> Result<VersionId> {
    let name = &job.version.info.name;
    let publish = async |node| {
        let request = PublishRequest {
            parent: None,
            is_confirmed: false,
            name: name.clone(),
            node,
            publication: PublicationId(index),
            source: "data".into(),
            part: None,
        };
        let start = CatalogCall::StartPublication(request.clone());
        publisher.call_catalog(start).await?;
        publisher.call_catalog(CatalogCall::Publish(request)).await
    };
    try_join_all(job.parts.iter().map(|&(node, _)| publish(node))).await?;
    let seal = CatalogCall::Seal {
        name: name.clone(),
        seal: SealId(index),
        options: SealOptions::default(),
    };
    let CatalogReply::Sealed(info) = publisher.call_catalog(seal).await? else {
        bail!("the seal of {name} has a reply of another type");
    };
    ensure!(
        info.digest == job.version.info.digest,
        "{name} has another digest than in the workload"
    );
    Ok(info.id)
}

/// Answers the tasks of `node` until a call fails.
async fn run_tasks(site: &Site, node: NodeId, client: &SchedulerClient) -> Result<()> {
    let (mut cursor, mut jobs) = (None, std::collections::HashMap::new());
    loop {
        let poll = CatalogCall::PollTasks {
            policy: Default::default(),
            node,
            running: Vec::new(),
            cursor,
            processed_bytes: 0,
        };
        let CatalogReply::Tasks { tasks, changes, .. } = client.call_catalog(poll).await? else {
            bail!("the poll of node {node} has a reply of another type");
        };
        cursor = Some(changes.cursor);
        for (id, task) in tasks {
            let output = match task {
                Task::Adopt {
                    version,
                    publication,
                    ..
                } => {
                    jobs.insert(version, &site.jobs[publication.0 as usize]);
                    TaskOutput::Adopted(LayoutHash(publication.0))
                }
                Task::RetainPublications { recorded, .. } => {
                    let confirm = |id| (id, PublicationState::Confirmed);
                    TaskOutput::Publications(recorded.into_iter().map(confirm).collect())
                }
                Task::ListParts { version, .. } => {
                    let parts = jobs[&version].parts.iter().filter(|part| part.0 == node);
                    TaskOutput::Parts(PartPage {
                        preserved_parts: Default::default(),
                        parts: parts.map(|part| part.1.clone()).collect(),
                        is_last: true,
                    })
                }
                Task::ComputeRoots { segments, .. } => {
                    TaskOutput::Roots(vec![Default::default(); segments.len()])
                }
                _ => TaskOutput::Done,
            };
            let completion = CatalogCall::CompleteTask {
                node,
                task: id,
                result: Ok(output),
            };
            client.call_catalog(completion).await?;
        }
    }
}
