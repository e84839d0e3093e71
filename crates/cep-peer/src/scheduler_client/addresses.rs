//! The addresses of the replicas: those of the configuration, and those that the replicas announce.
//!
//! An announced address is newer if a replica has been replaced, but only the configured one may be
//! routable from this host. Both are therefore tried. Terms only order the announced ones, since
//! a restore of the schedulers lowers the term.

use std::cmp::Reverse;
use std::time::Duration;

use cep_messages::session::Leadership;
use cep_transport::{Connection, Endpoint, Error, SchedulerAddress};
use futures_util::FutureExt;
use futures_util::future::select_ok;
use tokio::sync::watch;

use super::link::connect_replica;

/// How long an address is tried before the next. A replaced replica may still answer for a moment.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(200);

/// Shared by the clients that descend from one configuration. Replicas are identified by their index.
pub(crate) struct ReplicaAddresses {
    endpoint: Endpoint,
    configured: Vec<SchedulerAddress>,
    /// The latest announcement of each replica.
    announcements: watch::Sender<Vec<Leadership>>,
}

impl ReplicaAddresses {
    pub fn new(endpoint: Endpoint, configured: Vec<SchedulerAddress>) -> Self {
        Self {
            endpoint,
            announcements: watch::Sender::new(vec![Leadership::default(); configured.len()]),
            configured,
        }
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn configured(&self) -> &[SchedulerAddress] {
        &self.configured
    }

    /// Adopts the addresses that the replica `index` has announced.
    pub fn handle_leadership(&self, index: usize, leadership: &Leadership) {
        self.announcements
            .send_modify(|known| known[index].clone_from(leadership));
    }

    /// Returns a receiver that changes with each later announcement of any replica.
    pub fn watch_announcements(&self) -> watch::Receiver<Vec<Leadership>> {
        self.announcements.subscribe()
    }

    /// Connects to the replica `index` at whichever of its addresses answers first.
    pub async fn connect(&self, index: usize) -> Result<Connection, Error> {
        let addresses = list_addresses(&self.configured[index], &self.announcements.borrow());
        let attempts = (0..).zip(addresses).map(|(rank, address)| async move {
            if rank > 0 {
                tokio::time::sleep(NEXT_ADDRESS_DELAY * rank).await;
            }
            connect_replica(&self.endpoint, &address).await
        });
        let result = select_ok(attempts.map(FutureExt::boxed)).await;
        result.map(|(connection, _)| connection)
    }
}

/// Returns the distinct addresses of `replica`, the most probable one first.
fn list_addresses(replica: &SchedulerAddress, announcements: &[Leadership]) -> Vec<String> {
    let mut announcements = Vec::from_iter(announcements);
    announcements.sort_by_key(|leadership| Reverse((leadership.term, leadership.is_serving)));
    let announced =
        (announcements.iter()).filter_map(|leadership| leadership.addresses.get(&replica.name));
    let mut addresses = Vec::new();
    for address in announced.chain([&replica.address]) {
        if !addresses.contains(address) {
            addresses.push(address.clone());
        }
    }
    addresses
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_of_a_lower_term_is_tried_too() {
        let announcements = [(3, "new:1"), (90, "old:1")].map(|(term, address)| Leadership {
            term,
            addresses: [("a".to_owned(), address.to_owned())].into(),
            ..Leadership::default()
        });
        let addresses = list_addresses(&"a=old:1".parse().unwrap(), &announcements);
        assert_eq!(addresses, ["old:1", "new:1"]);
    }
}
