//! Lets only the connections with a node's secret act for that node.

use cep_core::state::ClusterState;
use cep_layout::NodeId;
use cep_messages::catalog::CatalogCall;
use cep_messages::replication::ReplicationCall;
use cep_messages::session::{Call, CallError, Registration};
use cep_transport::Role;

use super::client::Client;

impl Client {
    /// Fails if `call` acts for a node whose secret this connection has not sent. The log checks a
    /// holder's registration itself.
    pub(super) fn check_node_call(
        &self,
        state: &ClusterState,
        call: &Call,
    ) -> Result<(), CallError> {
        find_acting_node(state, call).map_or(Ok(()), |node| self.check_node(state, node))
    }

    /// Returns whether the heartbeats and the absence lists of this connection count for `node`.
    pub(super) fn is_node(&self, state: &ClusterState, node: NodeId) -> bool {
        self.identity.role == Role::Node && self.check_node(state, node).is_ok()
    }

    fn check_node(&self, state: &ClusterState, node: NodeId) -> Result<(), CallError> {
        if let Some(record) = state.nodes.get(node) {
            record.check_owner(node, &self.identity.name)?;
        }
        state.check_node_secret(node, self.node_secret.get().copied())
    }
}

fn find_acting_node(state: &ClusterState, call: &Call) -> Option<NodeId> {
    match call {
        Call::Reattach {
            registration: Registration::Holder(holder),
            ..
        } => Some(holder.node),
        Call::Register {
            registration: Registration::Stage(stage),
            ..
        }
        | Call::Reattach {
            registration: Registration::Stage(stage),
            ..
        } if !stage.is_on_worker => (state.nodes.iter())
            .find(|(_, record)| record.peer == stage.holder)
            .map(|(node, _)| node),
        Call::Catalog(
            CatalogCall::PollTasks { node, .. }
            | CatalogCall::CompleteTask { node, .. }
            | CatalogCall::PingNode { node, .. }
            | CatalogCall::SetNodeAddresses { node, .. }
            | CatalogCall::Replication(
                ReplicationCall::RecordCopies { node, .. }
                | ReplicationCall::RecordDrainedFiles { node, .. },
            ),
            _,
        ) => Some(*node),
        _ => None,
    }
}
