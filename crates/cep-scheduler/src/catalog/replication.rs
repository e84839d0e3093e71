//! The leader's side of drains, replications and scrubs. It keeps no state outside the catalog.

use cep_core::catalog::Catalog;
use cep_layout::{NodeId, RangeSet, SegmentId, VersionId, VersionInfo};
use cep_messages::access::AccessChange;
use cep_messages::catalog::{CatalogCommand, CatalogReply};
use cep_messages::copy_policy::NodePolicy;
use cep_messages::log::{Change, Command};
use cep_messages::publication::{Task, TaskOutput};
use cep_messages::replication::{
    CopyAction, CopyReport, CopyTask, MAX_HOLDING_NAME_COUNT, ReplicationCall,
};
use cep_messages::session::CallError;
use cep_transport::{Identity, validate_name};

use super::seal::run_blocking;
use super::{CatalogService, TaskError};

impl CatalogService {
    /// Returns the progress of the running tasks of `node`, as of its last poll.
    pub fn get_processed_bytes(&self, node: NodeId) -> u64 {
        self.tasks.get_processed_bytes(node)
    }

    pub(super) async fn handle_replication_call(
        &self,
        identity: &Identity,
        call: ReplicationCall,
    ) -> Result<CatalogReply, CallError> {
        match call {
            ReplicationCall::StartDrain(node) => {
                self.propose(CatalogCommand::StartDrain(node)).await
            }
            ReplicationCall::CancelDrain(node) => {
                self.raft.wait_for_read_barrier().await?;
                if self.raft.read(|state| {
                    state.nodes.get(node).is_none() && state.catalog.get_drain(node).is_none()
                }) {
                    return Err(CallError::NotFound(format!(
                        "node {node} is neither registered nor draining; `cep status` lists the nodes"
                    )));
                }
                self.propose(CatalogCommand::CancelDrain(node)).await
            }
            ReplicationCall::ListHoldings { node, names } => {
                if names.len() > MAX_HOLDING_NAME_COUNT {
                    return Err(CallError::Invalid(format!(
                        "the call has {} version names, and the limit is {MAX_HOLDING_NAME_COUNT}",
                        names.len()
                    )));
                }
                let catalog = self.read_linearizably(Catalog::clone).await?;
                let holdings = run_blocking(move || catalog.list_holdings(node, &names));
                Ok(CatalogReply::Holdings(holdings.await))
            }
            ReplicationCall::ListLayers { used_by, after } => {
                let layers = self.read_linearizably(|catalog| catalog.list_layers(used_by, after));
                layers.await?.map(CatalogReply::Layers)
            }
            ReplicationCall::ListBatches {
                version,
                used_by,
                node,
                start,
            } => {
                let lookup =
                    self.read_linearizably(|catalog| catalog.require_used_layer(version, used_by));
                let sealed = lookup.await??;
                let page = run_blocking(move || sealed.list_batches(node, start));
                Ok(CatalogReply::Batches(page.await))
            }
            ReplicationCall::GetRecords { version, segments } => {
                let mut page = self
                    .get_sealed(version)
                    .await?
                    .list_segment_records(&segments);
                self.add_addresses(&mut page);
                Ok(CatalogReply::Records(page))
            }
            ReplicationCall::FindSegments { version, names } => {
                let sealed = self.get_sealed(version).await?;
                Ok(CatalogReply::Segments(
                    run_blocking(move || sealed.find_segments(&names)).await,
                ))
            }
            ReplicationCall::RunCopyTask {
                version,
                node,
                task,
            } => {
                let report = self.run_copy_task(version, node, task, CallError::Failed);
                report.await.map(CatalogReply::Copies)
            }
            ReplicationCall::ChangeSettings {
                dataset,
                settings,
                access,
            } => {
                let lists = [&access.readers, &access.publishers].into_iter().flatten();
                (lists.flatten().flatten().chain(&access.owner))
                    .try_for_each(|name| validate_name(name))
                    .map_err(|error| CallError::Invalid(error.to_string()))?;
                let change = Change::Dataset {
                    dataset,
                    settings,
                    access: access.clone(),
                };
                let reply = self.propose_change(change).await?;
                self.confirm_access_change(&access).await?;
                Ok(reply)
            }
            ReplicationCall::ListSettings { dataset } => {
                self.raft.wait_for_read_barrier().await?;
                Ok(CatalogReply::Datasets(self.raft.read(|state| {
                    state.access.list_datasets(&state.catalog, dataset.as_ref())
                })))
            }
            ReplicationCall::RecordStoredCopies(node) => {
                let error = match self.run_task(node, Task::RecordStoredCopies).await {
                    Ok(TaskOutput::UnrecordedCopies(paths)) => {
                        return Ok(CatalogReply::UnrecordedCopies(paths));
                    }
                    Ok(_) => TaskError::unexpected_output(),
                    Err(error) => error,
                };
                Err(CallError::Failed(self.describe_task_error(node, &error)))
            }
            ReplicationCall::RecordCopies {
                version,
                node,
                pinned,
                published,
                preserved,
            } => {
                self.check_node_owner(identity, node)?;
                self.record_copies(&version, node, &pinned, published, preserved)
                    .await
            }
            ReplicationCall::RecordDrainedFiles {
                version,
                node,
                page_index,
                files,
            } => {
                self.check_node_owner(identity, node)?;
                let page = (node, page_index);
                if !(self.raft).read(|it| it.catalog.lacks_drained_files(version, page, &files)) {
                    return Ok(CatalogReply::Done);
                }
                self.propose(CatalogCommand::RecordDrainedFiles {
                    version,
                    node,
                    page_index,
                    files,
                })
                .await
            }
            ReplicationCall::DescribeGroups { version, keys } => {
                let sealed = self.get_sealed(version).await?;
                let summary = run_blocking(move || sealed.describe_groups(&keys));
                Ok(CatalogReply::Ranges(summary.await))
            }
        }
    }

    /// Lets a majority announce the grants that `access` has changed without a leader, also after a restart.
    pub(super) async fn confirm_access_change(
        &self,
        access: &AccessChange,
    ) -> Result<(), CallError> {
        if *access != AccessChange::default() {
            let revision = self.raft.read(|state| state.access.get_grant_revision());
            self.raft.propose(Command::ConfirmGrants(revision)).await?;
        }
        Ok(())
    }

    /// Commits what the log lacks of the policy that `node` has `stored`. No task reaches the node before.
    pub(super) async fn merge_node_policy(
        &self,
        node: NodeId,
        stored: NodePolicy,
    ) -> Result<(), CallError> {
        if (self.raft).read(|state| state.copy_policy.needs_merge(&state.catalog, node, &stored)) {
            let change = Change::MergeNodePolicy(node, stored);
            self.proposer.propose_step(change).await?;
        }
        Ok(())
    }

    /// Returns the report of the task, once `node` has announced what the task has changed.
    /// `create_unreachable_error` gives the error for a node that does not poll.
    pub(crate) async fn run_copy_task(
        &self,
        version: VersionId,
        node: NodeId,
        task: CopyTask,
        create_unreachable_error: fn(String) -> CallError,
    ) -> Result<CopyReport, CallError> {
        if let CopyAction::Pin { .. } = task.action {
            self.raft
                .read(|state| state.catalog.check_not_draining(node))?;
        }
        let info = self.get_sealed(version).await?.info;
        let task = Task::Copies {
            version: info.clone(),
            task,
        };
        let error = match self.run_task(node, task).await {
            Ok(TaskOutput::Copies(mut report)) => {
                let layer = self.raft.read(|state| {
                    let layer = state.catalog.get_sealed(version)?;
                    Some(state.catalog.clone_with_exclusions(layer))
                });
                if let Some(layer) = layer {
                    (layer.exclusions).apply_to_report(&layer.placement, node, &mut report);
                }
                self.wait_until_bound(node, &info)
                    .await
                    .map_err(CallError::Failed)?;
                return Ok(report);
            }
            Ok(_) => TaskError::unexpected_output(),
            Err(error) => error,
        };
        // The removal of the version may be the cause.
        self.get_sealed(version).await?;
        let create_error = match error {
            TaskError::Unreachable => create_unreachable_error,
            TaskError::Failed(_) => CallError::Failed,
        };
        Err(create_error(self.describe_task_error(node, &error)))
    }

    async fn record_copies(
        &self,
        info: &VersionInfo,
        node: NodeId,
        pinned: &RangeSet,
        published: RangeSet,
        preserved: RangeSet,
    ) -> Result<CatalogReply, CallError> {
        let version = info.id;
        let sealed = self.get_sealed(version).await?;
        if sealed.info != *info {
            return Err(CallError::NotFound(format!(
                "the version with ID {version} is no longer {}",
                info.name
            )));
        }
        let published: RangeSet = run_blocking(move || {
            let segments = published.iter_within(0..sealed.manifest.segment_count().into());
            let is_placed = |id| {
                sealed
                    .placement
                    .get_holders(id as SegmentId)
                    .binary_search(&node)
                    .is_ok()
            };
            let unplaced = segments.flatten().filter(|&id| !is_placed(id));
            unplaced.map(|id| id..id + 1).collect()
        })
        .await;
        let (pinned, segments) = self.raft.read(|state| {
            let pinned = state
                .catalog
                .subtract_pinned(version, node, &pinned.union(&preserved));
            (
                pinned,
                state.catalog.subtract_preserved(version, &preserved),
            )
        });
        if !segments.is_empty() {
            self.propose_step(CatalogCommand::RecordPreservedSegments { version, segments })
                .await?;
        }
        if pinned.is_empty() && published.is_empty() {
            return Ok(CatalogReply::Done);
        }
        self.propose(CatalogCommand::RecordCopies {
            version,
            node,
            pinned,
            published,
        })
        .await
    }
}
