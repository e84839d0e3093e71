//! Proves that a connection comes from the data directory of a node, since hosts can share a credential.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A random value in a node's data directory. The node sends it only to schedulers.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSecret(pub [u8; 32]);

/// What the replicated state has of a [`NodeSecret`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretHash([u8; 32]);

impl NodeSecret {
    pub fn compute_hash(&self) -> SecretHash {
        SecretHash(blake3::derive_key("cep node secret 1", &self.0))
    }
}

impl fmt::Debug for NodeSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NodeSecret")
    }
}
