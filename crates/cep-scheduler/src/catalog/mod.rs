//! Answers the catalog calls: reads on any replica; publication, seal and removal on the leader.

mod exclusion;
mod inventory;
mod publication;
mod reads;
mod replication;
mod seal;
mod tasks;
mod version_locks;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cep_layout::Location;
use cep_layout::NodeId;
use cep_messages::catalog::{
    CatalogCall, CatalogCommand, CatalogReply, MAX_NODE_ADDRESS_COUNT, Reachability,
};
use cep_messages::log::{Applied, Change, Command};
use cep_messages::publication::{Task, TaskId, TaskOutput};
use cep_messages::replication::ReplicationCall;
use cep_messages::session::{CallError, NodeAddresses};
use cep_transport::{Identity, Role, ping_node};
use tokio::sync::{Semaphore, watch};

use self::version_locks::VersionLocks;
use crate::proposer::Proposer;
use crate::raft::RaftHandle;
pub(crate) use seal::run_blocking;
use tasks::{NODE_TIMEOUT, TaskQueues};

/// The catalog service of one replica.
#[derive(Clone)]
pub struct CatalogService {
    raft: RaftHandle,
    /// Commits the commands of the call that this handle executes.
    proposer: Proposer,
    tasks: Arc<TaskQueues>,
    version_locks: Arc<VersionLocks>,
    next_sequence: Arc<AtomicU64>,
    /// Limits the threads that list the records of nodes.
    listing_permits: Arc<Semaphore>,
    node_addresses: watch::Sender<NodeAddresses>,
    /// The location that each node has last stated to this replica.
    node_locations: Arc<parking_lot::Mutex<std::collections::BTreeMap<NodeId, Location>>>,
}

/// Why a task has no output.
enum TaskError {
    Unreachable,
    Failed(CallError),
}

impl CatalogService {
    pub fn new(raft: RaftHandle) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            proposer: Proposer::for_leader(raft.clone()),
            raft,
            listing_permits: Arc::new(Semaphore::new(core_count.div_ceil(4))),
            tasks: Arc::default(),
            version_locks: Arc::default(),
            node_addresses: watch::Sender::default(),
            node_locations: Arc::default(),
            // Terms repeat after a restore, while nodes may still run tasks from before it.
            next_sequence: Arc::new(AtomicU64::new(rand::random::<u64>() >> 1)),
        }
    }

    /// Answers `call`, which may take as long as the nodes need for a seal.
    pub(crate) async fn handle_call(
        &self,
        identity: &Identity,
        proposer: &Proposer,
        call: CatalogCall,
    ) -> Result<CatalogReply, CallError> {
        check_role(identity, &call)?;
        // Every task makes these calls, and the future of the others has several kilobytes.
        match call {
            CatalogCall::Resolve {
                name,
                paths,
                extent,
            } => self.resolve_paths(&name, &paths, extent).await,
            CatalogCall::GetRecords {
                version,
                selection,
                start,
            } => {
                self.list_records(version, |sealed| sealed.list_records(&selection, start))
                    .await
            }
            call => {
                let service = Self {
                    proposer: proposer.clone(),
                    ..self.clone()
                };
                Box::pin(service.execute_call(identity, call)).await
            }
        }
    }

    /// Answers a repetition of `call`, whose final command has had `result`. It does what the first attempt
    /// may have left undone.
    pub(crate) async fn resume_call(
        &self,
        call: CatalogCall,
        result: Applied,
    ) -> Result<CatalogReply, CallError> {
        let Applied::Catalog(reply) = result else {
            let message = "another call has had the same operation ID";
            return Err(CallError::Invalid(message.to_owned()));
        };
        match (call, &*reply) {
            (CatalogCall::RemovePaths { .. }, _) => return Self::check_path_removal(&reply),
            (CatalogCall::Seal { .. }, CatalogReply::Sealed(info)) => {
                (self.raft.run_while_serving(self.wait_until_served(info))).await?;
            }
            (CatalogCall::Replication(ReplicationCall::ChangeSettings { access, .. }), _) => {
                self.confirm_access_change(&access).await?;
            }
            _ => {}
        }
        Ok(*reply)
    }

    async fn execute_call(
        &self,
        identity: &Identity,
        call: CatalogCall,
    ) -> Result<CatalogReply, CallError> {
        match call {
            CatalogCall::Resolve { .. } | CatalogCall::GetRecords { .. } => {
                unreachable!("handle_call answers lookups")
            }
            CatalogCall::ResolveLatest(name) => self.resolve_latest(&name).await,
            CatalogCall::GetNodeRecords {
                node,
                version,
                start,
            } => self.list_node_records(version, node, start).await,
            CatalogCall::GetSegmentRecord { version, segment } => {
                self.list_records(version.select_all_files(), |sealed| {
                    sealed.get_segment_page(segment)
                })
                .await
            }
            CatalogCall::ListVersions { after } => self.list_versions(after.as_ref()).await,
            CatalogCall::ListDirectory {
                version,
                path,
                is_recursive,
                start,
            } => {
                let sealed = self.get_view(version).await?;
                sealed
                    .list_directory(&path, is_recursive, start)
                    .map(CatalogReply::Directory)
            }
            CatalogCall::GetNodeVersions { versions } => self.get_node_versions(&versions).await,
            CatalogCall::StartPublication(request) => {
                self.raft
                    .run_while_serving(self.start_publication(request))
                    .await
            }
            CatalogCall::WithdrawPublication(request) => {
                self.propose(CatalogCommand::WithdrawPublication {
                    name: request.name,
                    node: request.node,
                    source: request.source,
                    publication: request.publication,
                })
                .await
            }
            CatalogCall::DiscardPublication(request) => {
                self.propose(CatalogCommand::DiscardPublication {
                    name: request.name,
                    node: request.node,
                    source: request.source,
                    publication: request.publication,
                })
                .await
            }
            CatalogCall::FindObsoletePublications { node, publications } => {
                self.find_obsolete_publications(node, publications).await
            }
            CatalogCall::Publish(request) => {
                self.raft.run_while_serving(self.publish(request)).await
            }
            CatalogCall::RemovePaths { name, parent } => {
                self.raft
                    .run_while_serving(self.remove_paths(name, parent))
                    .await
            }
            CatalogCall::RecordInheritedFiles {
                name,
                publication,
                files,
            } => {
                self.propose(CatalogCommand::RecordInheritedFiles {
                    name,
                    publication,
                    files,
                })
                .await
            }
            CatalogCall::ListRepublishedSegments(version) => self
                .read_linearizably(|catalog| catalog.list_republished_segments(version))
                .await
                .map(CatalogReply::Segments),
            CatalogCall::Seal {
                name,
                seal,
                options,
            } => self
                .raft
                .run_while_serving(self.seal(&name, seal, options))
                .await
                .map(CatalogReply::Sealed),
            CatalogCall::Remove {
                name,
                deletes_pinned_copies,
            } => {
                let nonce = rand::random();
                let command = if deletes_pinned_copies {
                    CatalogCommand::RemoveWithPinnedCopies { name, nonce }
                } else {
                    CatalogCommand::Remove { name, nonce }
                };
                self.propose(command).await
            }
            CatalogCall::Replication(call) => {
                let reply = self.handle_replication_call(identity, call);
                self.raft.run_while_serving(reply).await
            }
            CatalogCall::PollTasks {
                node,
                running,
                cursor,
                processed_bytes,
                policy,
            } => {
                self.check_node_owner(identity, node)?;
                self.tasks.set_processed_bytes(node, processed_bytes);
                self.raft
                    .run_while_serving(self.poll_tasks(node, &running, cursor, policy))
                    .await
            }
            CatalogCall::PingNode { node, address } => {
                self.check_node_owner(identity, node)?;
                Ok(CatalogReply::Reachability(match ping_node(address).await {
                    Some(reply) if reply.node == Some(node) => Reachability::Reached,
                    Some(_) => Reachability::OtherServer,
                    None => Reachability::NoReply,
                }))
            }
            CatalogCall::SetNodeAddresses { node, addresses } => {
                self.check_node_owner(identity, node)?;
                self.set_node_addresses(node, addresses);
                Ok(CatalogReply::Done)
            }
            CatalogCall::CompleteTask { node, task, result } => {
                self.check_node_owner(identity, node)?;
                self.tasks.complete_task(node, task, result);
                Ok(CatalogReply::Done)
            }
        }
    }

    /// Subscribes to the addresses that nodes have announced while this replica was the leader.
    pub fn watch_node_addresses(&self) -> watch::Receiver<NodeAddresses> {
        self.node_addresses.subscribe()
    }

    fn set_node_addresses(&self, node: NodeId, mut addresses: Vec<SocketAddr>) {
        addresses.truncate(MAX_NODE_ADDRESS_COUNT);
        self.node_addresses.send_if_modified(|known| {
            let is_changed = known.get(&node) != Some(&addresses);
            if is_changed {
                known.insert(node, addresses);
                self.raft
                    .read(|state| known.retain(|&node, _| state.nodes.get(node).is_some()));
            }
            is_changed
        });
    }

    /// A task's result decides what is sealed, so only the node's own credential may send it.
    fn check_node_owner(&self, identity: &Identity, node: NodeId) -> Result<(), CallError> {
        self.raft.read(|state| match state.nodes.get(node) {
            Some(record) => record.check_owner(node, &identity.name),
            None => Err(CallError::Retry(format!("node {node} is not registered"))),
        })
    }

    /// Commits `command` as the final one of the call.
    pub(crate) async fn propose(&self, command: CatalogCommand) -> Result<CatalogReply, CallError> {
        self.propose_change(Change::Catalog(command)).await
    }

    /// Commits a `command` that precedes the final one. A repetition of the call may commit it again.
    async fn propose_step(&self, command: CatalogCommand) -> Result<CatalogReply, CallError> {
        let result = match command {
            // Replicas decode each authored command twice, and this one is large and changes nothing visible.
            CatalogCommand::AddManifestChunk { .. } => {
                self.raft.propose(Command::Catalog(command)).await
            }
            command => self.proposer.propose_step(Change::Catalog(command)).await,
        };
        result.map(extract_reply)
    }

    async fn propose_change(&self, change: Change) -> Result<CatalogReply, CallError> {
        (self.proposer.propose_change(change).await).map(extract_reply)
    }

    /// Returns an ID that exceeds all earlier ones of every leader.
    fn create_task_id(&self) -> TaskId {
        let term = self.raft.get_leadership().term;
        TaskId {
            term,
            sequence: self.next_sequence.fetch_add(1, Ordering::Relaxed),
        }
    }

    async fn run_task(&self, node: NodeId, task: Task) -> Result<TaskOutput, TaskError> {
        let result = self.tasks.run_task(node, self.create_task_id(), task).await;
        result
            .map_err(|_| TaskError::Unreachable)?
            .map_err(TaskError::Failed)
    }

    /// Returns the text that identifies `node` in an error message.
    fn get_node_label(&self, node: NodeId) -> String {
        self.raft.read(|state| match state.nodes.get(node) {
            Some(record) => format!("node {:?} ({})", record.name, record.address),
            None => format!("node {node}"),
        })
    }

    fn describe_task_error(&self, node: NodeId, error: &TaskError) -> String {
        let label = self.get_node_label(node);
        match error {
            TaskError::Unreachable => format!("{label} has been unreachable for {NODE_TIMEOUT:?}"),
            TaskError::Failed(cause) => format!("{label}: {cause}"),
        }
    }
}

impl TaskError {
    fn unexpected_output() -> Self {
        Self::Failed(CallError::Failed(
            "the output does not match the task".to_owned(),
        ))
    }
}

fn extract_reply(applied: Applied) -> CatalogReply {
    match applied {
        Applied::Catalog(reply) => *reply,
        other => unreachable!("a catalog command was applied as {other:?}"),
    }
}

fn check_role(identity: &Identity, call: &CatalogCall) -> Result<(), CallError> {
    let (operation, required_role) = match call {
        CatalogCall::Resolve { .. }
        | CatalogCall::ResolveLatest(_)
        | CatalogCall::GetRecords { .. }
        | CatalogCall::GetSegmentRecord { .. }
        | CatalogCall::ListVersions { .. }
        | CatalogCall::ListDirectory { .. } => return Ok(()),
        CatalogCall::StartPublication(_)
        | CatalogCall::WithdrawPublication(_)
        | CatalogCall::DiscardPublication(_)
        | CatalogCall::RemovePaths { .. }
        | CatalogCall::RecordInheritedFiles { .. }
        | CatalogCall::ListRepublishedSegments(_)
        | CatalogCall::Publish(_) => ("publishing", Role::Publisher),
        CatalogCall::Seal { .. } => ("sealing", Role::Publisher),
        CatalogCall::Remove { .. } if identity.role == Role::Scheduler => return Ok(()),
        CatalogCall::Remove { .. } => ("removing a version", Role::Publisher),
        CatalogCall::PollTasks { .. }
        | CatalogCall::CompleteTask { .. }
        | CatalogCall::PingNode { .. }
        | CatalogCall::SetNodeAddresses { .. }
        | CatalogCall::GetNodeVersions { .. }
        | CatalogCall::FindObsoletePublications { .. }
        | CatalogCall::GetNodeRecords { .. } => ("acting as a holder", Role::Node),
        CatalogCall::Replication(call) => match call {
            ReplicationCall::ListHoldings { .. }
            | ReplicationCall::ListLayers { .. }
            | ReplicationCall::FindSegments { .. }
            | ReplicationCall::ListBatches { .. }
            | ReplicationCall::ListSettings { .. }
            | ReplicationCall::GetRecords { .. } => return Ok(()),
            ReplicationCall::RecordCopies { .. } | ReplicationCall::RecordDrainedFiles { .. } => {
                ("acting as a holder", Role::Node)
            }
            ReplicationCall::RunCopyTask { task, .. } if task.action.is_deletion() => {
                let message = "only the leader's automatic repair deletes copies";
                return Err(CallError::Denied(message.to_owned()));
            }
            _ if identity.role == Role::Scheduler => return Ok(()),
            ReplicationCall::ChangeSettings { .. } => {
                ("changing the settings of a dataset", Role::Publisher)
            }
            ReplicationCall::StartDrain(_) | ReplicationCall::CancelDrain(..) => {
                ("draining a node", Role::Publisher)
            }
            ReplicationCall::RunCopyTask { .. }
            | ReplicationCall::RecordStoredCopies(_)
            | ReplicationCall::DescribeGroups { .. } => {
                ("checking or adding copies", Role::Publisher)
            }
        },
    };
    if identity.role == required_role {
        return Ok(());
    }
    Err(CallError::Denied(format!(
        "{operation} requires the {required_role} role, but credential {:?} has the {} role",
        identity.name, identity.role
    )))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::raft::open_replica;

    #[tokio::test]
    async fn two_starts_in_one_term_issue_different_task_ids() {
        let directory = tempfile::tempdir().unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let node = open_replica(directory.path(), &listeners, 0, 0).await;
        let create_id = || CatalogService::new(node.get_handle()).create_task_id();
        assert_ne!(create_id(), create_id());
    }
}
