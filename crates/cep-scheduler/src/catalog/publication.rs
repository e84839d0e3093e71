//! The leader's side of `cep publish`, and of the nodes' polls for tasks.
//!
//! The node makes a publication durable before the log records it, and the publisher gets its
//! answer after that.

use std::time::Duration;

use cep_layout::{NodeId, VersionId, VersionInfo};
use cep_messages::catalog::{CatalogCommand, CatalogReply, PublishRequest};
use cep_messages::publication::{Task, TaskId, TaskOutput};
use cep_messages::session::CallError;

use super::{CatalogService, TaskError};

/// The longest wait of a poll. It also bounds how late a node learns of a removal.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait for a node to start serving. A slower one catches up by itself.
const BIND_TIMEOUT: Duration = Duration::from_secs(60);

impl CatalogService {
    pub(super) async fn publish(&self, request: PublishRequest) -> Result<CatalogReply, CallError> {
        let lock = self.get_version_lock(&request.name);
        let _no_seal = lock.read().await;
        // The log refuses it too, but only after the version has been opened.
        self.raft
            .read(|state| state.catalog.check_not_draining(request.node))?;
        let (name, nonce) = (request.name.clone(), rand::random());
        match self
            .propose(CatalogCommand::OpenWithNonce { name, nonce })
            .await?
        {
            CatalogReply::Opened(version) => self.add_publication(version, request).await,
            CatalogReply::Sealed(version) => self.add_replica(version, request).await,
            other => unreachable!("opening a version returned {other:?}"),
        }
    }

    pub(super) async fn poll_tasks(
        &self,
        node: NodeId,
        running: &[TaskId],
        known_generation: Option<u64>,
    ) -> Result<CatalogReply, CallError> {
        let get_generation = || self.raft.read(|state| state.catalog.get_generation());
        let is_current = known_generation == Some(get_generation());
        let timeout = if is_current {
            POLL_TIMEOUT
        } else {
            Duration::ZERO
        };
        let tasks = tokio::time::timeout(timeout, self.tasks.wait_for_tasks(node, running));
        let tasks = tasks.await.unwrap_or_default();
        Ok(CatalogReply::Tasks {
            tasks,
            generation: get_generation(),
        })
    }

    /// Waits until `node` serves its segments of `version`, so that a request can follow at once.
    pub(super) async fn wait_until_bound(&self, node: NodeId, version: &VersionInfo) {
        let task = self.run_task(
            node,
            Task::Bind {
                version: version.clone(),
            },
        );
        if let Ok(Err(error)) = tokio::time::timeout(BIND_TIMEOUT, task).await {
            let cause = self.describe_task_error(node, &error);
            tracing::warn!(version = %version.name, cause, "a holder does not serve yet");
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
        let adoption = self
            .run_task(
                node,
                Task::Adopt {
                    version,
                    publication,
                },
            )
            .await;
        adoption.map_err(|error| self.convert_task_error(node, error))?;
        self.propose(match part {
            None => CatalogCommand::AddPublication {
                version,
                node,
                source,
                publication,
            },
            Some(part) => CatalogCommand::AddNumberedPublication {
                version,
                node,
                source,
                publication,
                part,
            },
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
            version: version.clone(),
            publication,
        };
        let replica = match self.run_task(node, task).await {
            Ok(TaskOutput::Replicated(replica)) => Ok(replica),
            Ok(_) => Err(TaskError::unexpected_output()),
            Err(error) => Err(error),
        };
        let replica = replica.map_err(|error| self.convert_task_error(node, error))?;
        self.propose(CatalogCommand::AddReplica {
            version: version.id,
            node,
            segments: replica.segments,
        })
        .await?;
        self.wait_until_bound(node, &version).await;
        Ok(CatalogReply::Replicated(replica.unserved))
    }

    fn convert_task_error(&self, node: NodeId, error: TaskError) -> CallError {
        match error {
            TaskError::Failed(cause) => cause,
            TaskError::Unreachable => CallError::Failed(self.describe_task_error(node, &error)),
        }
    }
}
