//! The replicated state machine: every replica applies the same commands in log order.

mod format_1;
mod format_2;
mod format_3;
mod format_4;
mod format_5;

use cep_layout::{NodeId, PeerId, VersionInfo};
use cep_messages::access::GrantRevision;
use cep_messages::catalog::{CatalogCommand, CatalogReply};
use cep_messages::log::{Applied, Change, Command, CommandResult, RequestCommand, UnixSeconds};
use cep_messages::node_secret::SecretHash;
use cep_messages::revocation::{MAX_REVOKED_NAME_COUNT, Revocations};
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

use crate::access::{AccessState, ChangeContext, describe_change};
use crate::catalog::Catalog;
use crate::copy_policy::{CopyPolicy, PolicyChange};
use crate::modification_times::{ModificationTimes, TimeChange};
use crate::nodes::{NodeSecrets, NodeTable};
use crate::operations::OperationTable;
use crate::requests::RequestTable;
pub use format_1::ClusterStateV1;
pub use format_2::ClusterStateV2;
pub use format_3::ClusterStateV3;
pub use format_4::ClusterStateV4;
pub use format_5::ClusterStateV5;

/// Everything that survives a scheduler failure. Its serialization is the Raft snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterState {
    pub catalog: Catalog,
    pub nodes: NodeTable,
    pub requests: RequestTable,
    pub revoked_credentials: Revocations,
    pub access: AccessState,
    pub operations: OperationTable,
    modification_times: ModificationTimes,
    pub copy_policy: CopyPolicy,
    pub node_secrets: NodeSecrets,
}

impl ClusterState {
    /// Refuses a caller whose `secret` is not the one that `node` has registered.
    pub fn check_node_secret(
        &self,
        node: NodeId,
        secret: Option<SecretHash>,
    ) -> Result<(), CallError> {
        if self.node_secrets.accepts_secret(node, secret) {
            return Ok(());
        }
        let policy = self.copy_policy.get_node_policy(&self.catalog, node);
        Err(CallError::SecretMismatch(
            format!("node {node} was registered from a data directory with another secret"),
            policy.drain.map(Box::new),
        ))
    }

    /// Applies the entry at `log_index`. The result depends only on the state and the arguments.
    pub fn apply(&mut self, log_index: u64, command: Command) -> CommandResult {
        let is_format_5 = matches!(command, Command::AuthoredV5 { .. });
        match command {
            Command::Catalog(command) => {
                if let CatalogCommand::StartDrain(node) = command
                    && self.nodes.get(node).is_none()
                {
                    return Err(CallError::NotFound(format!(
                        "node {node} is not registered"
                    )));
                }
                let generation = self.catalog.get_generation();
                let reply = self.catalog.apply(log_index, command)?;
                let changes = self.catalog.list_changes_since(generation);
                if matches!(reply, CatalogReply::Removed(_))
                    && (changes.iter().flatten()).any(|&id| self.requests.count_active(id) > 0)
                {
                    self.requests
                        .end_removed(|version| !self.catalog.has_view(version));
                }
                Ok(Applied::Catalog(Box::new(reply)))
            }
            Command::RegisterNode {
                owner,
                instance,
                registration,
            } => self
                .nodes
                .register(PeerId(log_index), owner, instance, registration)
                .map(Applied::Registered),
            Command::RegisterNodeWithSecret {
                owner,
                instance,
                registration,
                secret,
            } => {
                let node = registration.node;
                if let Some(record) = self.nodes.get(node) {
                    record.check_owner(node, &owner)?;
                }
                self.check_node_secret(node, secret)?;
                let peer =
                    (self.nodes).register(PeerId(log_index), owner, instance, registration)?;
                self.node_secrets.set_secret(node, secret);
                Ok(Applied::Registered(peer))
            }
            Command::ForgetNode(node) => {
                self.nodes.remove(node);
                self.node_secrets.set_secret(node, None);
                self.catalog.end_drain(node);
                Ok(Applied::Done)
            }
            Command::Request { time, command } => {
                self.requests.advance_time(time, None);
                self.apply_request(log_index, command)
            }
            Command::RequestWithAge { time, age, command } => {
                self.requests.advance_time(time, Some(age));
                self.apply_request(log_index, command)
            }
            Command::RevokeCredentials { name, time } => {
                if !self.revoked_credentials.has_capacity_for(&name) {
                    return Err(CallError::Invalid(format!(
                        "cannot revoke {name:?}: the limit is {MAX_REVOKED_NAME_COUNT} revoked names"
                    )));
                }
                self.revoked_credentials.insert(&name, time);
                Ok(Applied::Revoked(time))
            }
            Command::Authored {
                author,
                time,
                epoch_number,
                change,
            }
            | Command::AuthoredV5 {
                author,
                time,
                epoch_number,
                change,
            } => {
                // Within an epoch, `time` orders a change after those that a restore without `cep recover` has undone.
                let min_revision =
                    GrantRevision::from(epoch_number) << 64 | GrantRevision::from(time);
                let action = describe_change(&self.catalog, &change);
                let context = ChangeContext {
                    author: &author,
                    min_revision,
                    is_format_5,
                };
                let policy_change = PolicyChange::from_change(&change).filter(|_| !is_format_5);
                let applied = self.apply_change(log_index, &context, change)?;
                if let Some(change) = policy_change {
                    self.copy_policy.record_change(change, min_revision);
                }
                if let Some(action) = action {
                    // Consecutive numbers would repeat those of the entries that a restore has lost.
                    let min_number = if is_format_5 { 0 } else { time };
                    (self.access.log).append_entry(time, min_number, &author.name, action);
                }
                Ok(applied)
            }
            Command::ConfirmGrants(_) => Ok(Applied::Done),
            Command::Once {
                operation,
                time,
                is_final,
                command,
            } => {
                if self.operations.contains(operation) {
                    return Err(CallError::describe_duplicate());
                }
                let applied = self.apply(log_index, *command)?;
                if is_final {
                    self.operations.insert(operation, time, &applied);
                }
                Ok(applied)
            }
        }
    }

    /// Returns the time of the files of the sealed version `info`, unless a release without times has sealed it.
    pub fn get_modification_time(&self, info: &VersionInfo) -> Option<UnixSeconds> {
        (self.modification_times.get(&info.name))
            .or_else(|| self.catalog.get_seal_time(info.get_catalog_id()))
    }

    fn apply_change(
        &mut self,
        log_index: u64,
        context: &ChangeContext,
        change: Change,
    ) -> CommandResult {
        match change {
            Change::Catalog(command) => {
                let effect = (self.access).authorize_command(&self.catalog, context, &command)?;
                let time_change =
                    TimeChange::from_command(&command).filter(|_| !context.is_format_5);
                let applied = self.apply(log_index, Command::Catalog(command))?;
                if let Some(change) = time_change {
                    self.modification_times.apply(change, &applied);
                }
                if let Some(effect) = effect {
                    self.access.record_command(context, effect);
                }
                Ok(applied)
            }
            Change::Dataset {
                dataset,
                settings,
                access,
            } => (self.access)
                .change_dataset(&mut self.catalog, context, dataset, settings, access)
                .map(|reply| Applied::Catalog(Box::new(reply))),
            Change::ForgetNode(node) if context.is_format_5 => {
                self.apply(log_index, Command::ForgetNode(node))
            }
            Change::ForgetNode(node) => {
                self.nodes.remove(node);
                self.node_secrets.set_secret(node, None);
                Ok(Applied::Done)
            }
            Change::MergeNodePolicy(node, stored) => {
                (self.copy_policy).merge_node_policy(&mut self.catalog, log_index, node, &stored);
                Ok(Applied::Done)
            }
            Change::RevokeCredentials { name, time } => {
                self.apply(log_index, Command::RevokeCredentials { name, time })
            }
            Change::IssueCredential { .. } => Ok(Applied::Done),
            Change::AdoptGrant(grant) => {
                self.access.adopt_grant(context, &grant);
                Ok(Applied::Done)
            }
        }
    }

    fn apply_request(&mut self, log_index: u64, command: RequestCommand) -> CommandResult {
        match command {
            RequestCommand::RegisterWithSelection {
                owner,
                instance,
                registration,
                requested_bytes,
            } => {
                let command = RequestCommand::Register {
                    owner,
                    instance,
                    registration: (&registration).into(),
                    requested_bytes,
                };
                return self.apply_request(log_index, command);
            }
            RequestCommand::Register {
                owner,
                instance,
                registration,
                requested_bytes,
            } => {
                let version = registration.version;
                let version_name = self.catalog.require_view(version)?.info.name.to_string();
                let peer = PeerId(log_index);
                return self
                    .requests
                    .register(
                        peer,
                        owner,
                        instance,
                        registration,
                        version_name,
                        requested_bytes,
                    )
                    .map(Applied::Registered);
            }
            RequestCommand::Finish {
                owner,
                request,
                peer,
                outcome,
            } => {
                self.requests.finish(&owner, request, peer, outcome)?;
            }
            RequestCommand::Cancel { owner, request } => {
                self.requests.cancel(owner.as_deref(), request, None)?;
            }
            RequestCommand::CancelIncarnation {
                owner,
                request,
                peer,
            } => {
                self.requests
                    .cancel(owner.as_deref(), request, Some(peer))?;
            }
            RequestCommand::Abandon { requests } => self.requests.abandon(&requests),
        }
        Ok(Applied::Done)
    }
}
