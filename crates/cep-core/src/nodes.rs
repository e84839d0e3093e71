//! The replicated table of holders. It has their addresses; liveness is the leader's concern.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use cep_layout::{NodeId, PeerId};
use cep_messages::node_secret::SecretHash;
use cep_messages::session::{CallError, HolderRegistration, InstanceId};
use serde::{Deserialize, Serialize};

/// The most holders that a cluster can register.
pub const MAX_NODES: usize = 16_384;
/// The longest name of a holder.
pub const MAX_NODE_NAME_BYTES: usize = 512;

/// The latest incarnation of a holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeRecord {
    pub name: String,
    pub address: SocketAddr,
    pub peer: PeerId,
    /// The name in the credential that registered the node. No other name may act for it.
    pub owner: String,
    instance: InstanceId,
}

impl NodeRecord {
    /// Refuses a `caller` other than the owner of this record of `node`.
    pub fn check_owner(&self, node: NodeId, caller: &str) -> Result<(), CallError> {
        if self.owner == caller {
            return Ok(());
        }
        Err(CallError::Denied(format!(
            "node {node} belongs to credential {:?}, not to {caller:?}; to change its owner, stop \
             it and run `cep forget-node {node}`",
            self.owner
        )))
    }
}

/// The secret of each registered node that has sent one. Earlier releases have none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeSecrets(BTreeMap<NodeId, SecretHash>);

impl NodeSecrets {
    /// Returns whether `node` has registered `secret` or none.
    pub(crate) fn accepts_secret(&self, node: NodeId, secret: Option<SecretHash>) -> bool {
        (self.0.get(&node)).is_none_or(|&expected| secret == Some(expected))
    }

    pub(crate) fn set_secret(&mut self, node: NodeId, secret: Option<SecretHash>) {
        match secret {
            Some(secret) => self.0.insert(node, secret),
            None => self.0.remove(&node),
        };
    }
}

/// Every holder that has registered and has not been forgotten.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeTable {
    records: BTreeMap<NodeId, NodeRecord>,
    removal_count: u64,
}

impl NodeTable {
    /// Returns the record of `node`.
    pub fn get(&self, node: NodeId) -> Option<&NodeRecord> {
        self.records.get(&node)
    }

    /// Iterates over the records in ID order.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.records.iter().map(|(node, record)| (*node, record))
    }

    pub(crate) fn removal_count(&self) -> u64 {
        self.removal_count
    }

    pub(crate) fn remove(&mut self, node: NodeId) {
        self.removal_count += u64::from(self.records.remove(&node).is_some());
    }

    /// Makes `peer` the holder's incarnation, unless `instance` has already registered it.
    pub(crate) fn register(
        &mut self,
        peer: PeerId,
        owner: String,
        instance: InstanceId,
        registration: HolderRegistration,
    ) -> Result<PeerId, CallError> {
        let HolderRegistration {
            node,
            name,
            address,
        } = registration;
        if name.len() > MAX_NODE_NAME_BYTES {
            return Err(CallError::Invalid(format!(
                "node name of {} bytes exceeds the limit of {MAX_NODE_NAME_BYTES}",
                name.len()
            )));
        }
        match self.records.get(&node) {
            Some(record) => {
                record.check_owner(node, &owner)?;
                if record.instance == instance {
                    return Ok(record.peer);
                }
            }
            None if self.records.len() >= MAX_NODES => {
                return Err(CallError::Invalid(format!(
                    "cannot register node {node}: the cluster has the maximum of {MAX_NODES} nodes; \
                     remove dead ones with `cep forget-node`"
                )));
            }
            None => {}
        }
        self.records.insert(
            node,
            NodeRecord {
                name,
                address,
                peer,
                owner,
                instance,
            },
        );
        Ok(peer)
    }
}
