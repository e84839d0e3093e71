//! The leader's side of `cep publish`, and of the nodes' polls for tasks.
//!
//! The log first records the start of a publication. The node makes the publication durable before
//! the log records its adoption, and the publisher gets its answer after that.

use std::collections::BTreeSet;
use std::time::Duration;

use cep_core::catalog::Catalog;
use cep_layout::{NodeId, VersionId, VersionInfo, VersionName};
use cep_messages::catalog::{
    CatalogCommand, CatalogCursor, CatalogReply, MAX_RESOLVED_PATH_COUNT, Parent, PublishRequest,
};
use cep_messages::copy_policy::NodePolicy;
use cep_messages::publication::{PublicationId, Task, TaskId, TaskOutput};
use cep_messages::session::CallError;

use super::{CatalogService, TaskError};

/// The longest wait of a poll. It also bounds how late a node learns of a removal.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

impl CatalogService {
    pub(super) async fn start_publication(
        &self,
        request: PublishRequest,
    ) -> Result<CatalogReply, CallError> {
        let Some(_no_seal) = self.lock_for_publication(&request).await? else {
            return Ok(CatalogReply::Done);
        };
        let CatalogReply::Opened(version) = self.open_version(&request).await? else {
            return Ok(CatalogReply::Done);
        };
        self.propose(CatalogCommand::StartPublication {
            version,
            node: request.node,
            source: request.source,
            publication: request.publication,
            part: request.part,
        })
        .await
    }

    pub(super) async fn publish(&self, request: PublishRequest) -> Result<CatalogReply, CallError> {
        if request.is_confirmed {
            let view = self.read_linearizably(|catalog| catalog.find_view(&request.name));
            return self.add_replica(view.await??.info, request).await;
        }
        let Some(_no_seal) = self.lock_for_publication(&request).await? else {
            return Ok(CatalogReply::Done);
        };
        match self.open_version(&request).await? {
            CatalogReply::Opened(version) => self.add_publication(version, request).await,
            CatalogReply::Sealed(version) => self.add_replica(version, request).await,
            other => unreachable!("opening a version returned {other:?}"),
        }
    }

    pub(super) async fn find_obsolete_publications(
        &self,
        node: NodeId,
        publications: BTreeSet<PublicationId>,
    ) -> Result<CatalogReply, CallError> {
        let obsolete = self
            .read_linearizably(|catalog| catalog.find_obsolete_publications(node, publications));
        obsolete.await.map(CatalogReply::Publications)
    }

    async fn open_version(&self, request: &PublishRequest) -> Result<CatalogReply, CallError> {
        // The log refuses it too, but only after the version has been opened.
        self.raft
            .read(|state| state.catalog.check_not_draining(request.node))?;
        // The log cannot refuse this name, since it must replay the commands of earlier releases.
        self.raft
            .read(|state| state.catalog.check_not_reserved(&request.name))?;
        let (name, nonce) = (request.name.clone(), rand::random());
        if let Some(parent) = &request.parent {
            self.raft
                .read(|state| check_replica_parent(&state.catalog, &name, parent))?;
        }
        let publication = Some(request.publication);
        self.propose_step(match request.parent.clone() {
            None => CatalogCommand::OpenWithNonce { name, nonce },
            Some(parent) => CatalogCommand::OpenChild {
                name,
                nonce,
                parent,
                publication,
            },
        })
        .await
    }

    pub(super) async fn remove_paths(
        &self,
        name: VersionName,
        parent: Parent,
    ) -> Result<CatalogReply, CallError> {
        self.raft
            .read(|state| state.catalog.check_not_reserved(&name))?;
        let _no_seal = self.lock_for_change(&name, |_| false).await?;
        let command = CatalogCommand::OpenChild {
            name,
            nonce: rand::random(),
            parent,
            publication: None,
        };
        Self::check_path_removal(&self.propose(command).await?)
    }

    /// Converts the `reply` of the command that removes paths to that of its call.
    pub(super) fn check_path_removal(reply: &CatalogReply) -> Result<CatalogReply, CallError> {
        match reply {
            CatalogReply::Sealed(VersionInfo { name, .. }) => Err(CallError::Invalid(format!(
                "version {name} is sealed, and its files cannot change; remove the paths in a new version"
            ))),
            _ => Ok(CatalogReply::Done),
        }
    }

    pub(super) async fn poll_tasks(
        &self,
        node: NodeId,
        running: &[TaskId],
        cursor: Option<CatalogCursor>,
        stored_policy: NodePolicy,
    ) -> Result<CatalogReply, CallError> {
        self.merge_node_policy(node, stored_policy).await?;
        let changed = self.raft.list_catalog_changes(cursor).versions;
        let timeout = if changed.is_some_and(|versions| versions.is_empty()) {
            POLL_TIMEOUT
        } else {
            Duration::ZERO
        };
        let tasks = tokio::time::timeout(timeout, self.tasks.wait_for_tasks(node, running));
        let tasks = tasks.await.unwrap_or_default();
        Ok(CatalogReply::Tasks {
            tasks,
            changes: self.raft.list_catalog_changes(cursor),
            policy: (self.raft)
                .read(|state| state.copy_policy.get_node_policy(&state.catalog, node)),
        })
    }

    /// Waits until `node` serves its segments of `version`, so that a request can follow at once.
    /// Describes the failure if the node cannot. An unreachable node catches up when it returns.
    pub(super) async fn wait_until_bound(
        &self,
        node: NodeId,
        version: &VersionInfo,
    ) -> Result<(), String> {
        let task = Task::Bind {
            version: version.clone(),
        };
        let Err(error) = self.run_task(node, task).await else {
            return Ok(());
        };
        let cause = self.describe_task_error(node, &error);
        tracing::warn!(version = %version.name, cause, "a holder does not serve yet");
        match error {
            TaskError::Failed(CallError::Failed(_)) => Err(cause),
            _ => Ok(()),
        }
    }

    async fn add_publication(
        &self,
        version: VersionId,
        request: PublishRequest,
    ) -> Result<CatalogReply, CallError> {
        let PublishRequest {
            node,
            publication,
            source,
            part,
            ..
        } = request;
        let chain_end = self
            .raft
            .read(|state| state.catalog.find_chain_end(version));
        let adoption = self
            .run_task(
                node,
                Task::Adopt {
                    version,
                    publication,
                    chain_end,
                },
            )
            .await;
        let result = adoption.and_then(|output| match output {
            TaskOutput::Adopted(layout) => Ok(layout),
            _ => Err(TaskError::unexpected_output()),
        });
        let layout = result.map_err(|error| self.convert_task_error(node, error))?;
        self.propose(CatalogCommand::AddPublicationWithLayout {
            version,
            node,
            source,
            publication,
            part,
            layout,
        })
        .await
    }

    async fn add_replica(
        &self,
        version: VersionInfo,
        request: PublishRequest,
    ) -> Result<CatalogReply, CallError> {
        let PublishRequest {
            node, publication, ..
        } = request;
        let task = Task::Replicate {
            preserved_segments: (self.raft).read(|state| {
                state
                    .catalog
                    .list_preserved_segments(version.get_catalog_id())
            }),
            version,
            publication,
        };
        let result = match self.run_task(node, task).await {
            Ok(TaskOutput::Replicated(segments)) => Ok(segments),
            Ok(_) => Err(TaskError::unexpected_output()),
            Err(error) => Err(error),
        };
        let layers = result.map_err(|error| self.convert_task_error(node, error))?;
        let layer_count = layers.len();
        for (index, (layer, segments)) in layers.into_iter().enumerate() {
            let command = CatalogCommand::AddReplica {
                version: layer.id,
                node,
                segments,
            };
            match index + 1 == layer_count {
                true => self.propose(command).await?,
                false => self.propose_step(command).await?,
            };
            self.wait_until_bound(node, &layer)
                .await
                .map_err(CallError::Failed)?;
        }
        Ok(CatalogReply::Replicated)
    }

    fn convert_task_error(&self, node: NodeId, error: TaskError) -> CallError {
        match error {
            TaskError::Failed(cause) => cause,
            TaskError::Unreachable => CallError::Failed(self.describe_task_error(node, &error)),
        }
    }
}

/// If `name` is sealed, fails unless it has `parent` and lacks the paths to remove.
fn check_replica_parent(
    catalog: &Catalog,
    name: &VersionName,
    parent: &Parent,
) -> Result<(), CallError> {
    let Ok(view) = catalog.find_view(name) else {
        return Ok(());
    };
    let describe_refusal = |reason| {
        CallError::Invalid(format!(
            "version {name} is sealed and accepts only replicas, but {reason}"
        ))
    };
    // In a repeated command, `NAME@latest` is the version itself.
    let expected = [
        Some(name),
        catalog.get_parent_name(view.info.get_catalog_id()),
    ];
    if !expected.contains(&Some(&parent.name)) {
        return Err(describe_refusal(format!(
            "its parent is not {}; omit --parent",
            parent.name
        )));
    }
    for paths in parent.removed_paths.chunks(MAX_RESOLVED_PATH_COUNT) {
        if let Some(entry) = view
            .resolve_paths(paths, None)?
            .entries
            .iter()
            .flatten()
            .next()
        {
            return Err(describe_refusal(format!(
                "it has {:?}, which is to be removed",
                entry.path
            )));
        }
    }
    Ok(())
}
