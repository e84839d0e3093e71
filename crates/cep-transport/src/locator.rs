//! Finds the address at which this host reaches a node that has several.
//!
//! A node whose name has changed, or leads nowhere, cannot know which address works for a reader.
//! It therefore announces all of them, and each reader pings them. Other nodes cost nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::pull::ProbeReply;
use cep_messages::session::NodeAddresses;
use futures_util::FutureExt;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::connect::ATTEMPT_DELAY;
use crate::send_ping;

/// Allows for two lost packets of a TCP handshake.
const PING_TIMEOUT: Duration = Duration::from_secs(4);

/// The addresses that leaders have announced. Clones share them.
#[derive(Clone, Default)]
pub struct NodeLocator(Arc<Mutex<BTreeMap<NodeId, Candidates>>>);

struct Candidates {
    /// The advertised address comes first.
    addresses: Vec<SocketAddr>,
    /// The address that has answered last.
    preferred: Option<SocketAddr>,
}

impl NodeLocator {
    /// Replaces the addresses of the nodes in `announced`. A new leader has yet to learn of others.
    pub fn add_addresses(&self, announced: NodeAddresses) {
        let mut nodes = self.0.lock();
        for (node, addresses) in announced {
            if nodes
                .get(&node)
                .is_none_or(|old| old.addresses != addresses)
            {
                let preferred = None;
                nodes.insert(
                    node,
                    Candidates {
                        addresses,
                        preferred,
                    },
                );
            }
        }
    }

    /// Returns the address at which `node` answers a ping, or else `address`.
    ///
    /// Without `node`, as for a stage or a cache, it is the node that advertises `address`.
    pub async fn locate_node(&self, node: Option<NodeId>, address: SocketAddr) -> SocketAddr {
        let Some((node, addresses)) = self.list_candidates(node, address) else {
            return address;
        };
        let attempts = (0..).zip(addresses).map(|(rank, address)| async move {
            sleep(ATTEMPT_DELAY * rank).await;
            match ping_node(address).await {
                Some(reply) if reply.node == Some(node) => Ok(address),
                _ => Err(()),
            }
        });
        let Ok((found, _)) = select_ok(attempts.map(FutureExt::boxed)).await else {
            return address;
        };
        if let Some(candidates) = self.0.lock().get_mut(&node) {
            candidates.preferred = Some(found);
        }
        found
    }

    /// Returns the node and its addresses in the order of the attempts, if it has several.
    fn list_candidates(
        &self,
        node: Option<NodeId>,
        address: SocketAddr,
    ) -> Option<(NodeId, Vec<SocketAddr>)> {
        let nodes = self.0.lock();
        let (&node, candidates) = match node {
            Some(node) => nodes.get_key_value(&node)?,
            None => (nodes.iter()).find(|(_, entry)| entry.addresses.first() == Some(&address))?,
        };
        let mut addresses = candidates.addresses.clone();
        addresses.extend((!addresses.contains(&address)).then_some(address));
        addresses.sort_by_key(|&address| Some(address) != candidates.preferred);
        (addresses.len() > 1).then_some((node, addresses))
    }
}

/// Returns the reply of the range server at `address`, if one answers in time.
pub async fn ping_node(address: SocketAddr) -> Option<ProbeReply> {
    timeout(PING_TIMEOUT, send_ping(address)).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::answer_ping;

    const NODE: NodeId = NodeId(1);

    async fn bind_loopback() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    async fn start_server(node: NodeId) -> SocketAddr {
        let (listener, address) = bind_loopback().await;
        let get_reply = move || ProbeReply {
            node: Some(node),
            ..ProbeReply::default()
        };
        tokio::spawn(async move {
            loop {
                let _ = answer_ping(listener.accept().await.unwrap().0, get_reply).await;
            }
        });
        address
    }

    #[tokio::test]
    async fn node_is_found_behind_a_silent_address_and_that_of_another_node() {
        let (_listener, silent) = bind_loopback().await;
        let (other, expected) = (start_server(NodeId(2)).await, start_server(NODE).await);
        let locator = NodeLocator::default();
        locator.add_addresses([(NODE, vec![silent, other, expected])].into());

        assert_eq!(locator.locate_node(Some(NODE), silent).await, expected);
        assert_eq!(locator.locate_node(None, silent).await, expected);
        let (_, order) = locator.list_candidates(None, silent).unwrap();
        assert_eq!(order, [expected, silent, other]);
    }

    #[tokio::test]
    async fn former_address_of_a_node_stays_that_of_its_new_owner() {
        let (other, own) = (start_server(NodeId(2)).await, start_server(NODE).await);
        let locator = NodeLocator::default();
        locator.add_addresses([(NODE, vec![own, other])].into());

        assert_eq!(locator.locate_node(Some(NodeId(2)), other).await, other);
        assert_eq!(locator.locate_node(None, other).await, other);
    }
}
