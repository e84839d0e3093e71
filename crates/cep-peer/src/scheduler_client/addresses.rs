//! The addresses of the replicas: those of the configuration, and those that the replicas announce.
//!
//! An announced address is newer if a replica has been replaced, but only the configured one may be
//! routable from this host. Both are therefore tried.

use std::time::Duration;

use cep_messages::session::Leadership;
use cep_transport::{Connection, Endpoint, Error, SchedulerAddress};
use futures_util::FutureExt;
use futures_util::future::select_ok;
use tokio::sync::watch;

use super::link::connect_replica;

/// How long an announced address is tried alone. A replaced replica may still answer for a moment.
const CONFIGURED_ADDRESS_DELAY: Duration = Duration::from_millis(200);

/// Shared by the clients that descend from one configuration. Replicas are identified by their index.
pub(crate) struct ReplicaAddresses {
    endpoint: Endpoint,
    configured: Vec<SchedulerAddress>,
    /// The announcement of the highest term, and within that term of its leader.
    announcement: watch::Sender<Leadership>,
}

impl ReplicaAddresses {
    pub fn new(endpoint: Endpoint, configured: Vec<SchedulerAddress>) -> Self {
        Self {
            endpoint,
            configured,
            announcement: watch::Sender::default(),
        }
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn configured(&self) -> &[SchedulerAddress] {
        &self.configured
    }

    /// Adopts the addresses in `leadership`, unless its sender may lag behind an earlier one.
    pub fn handle_leadership(&self, leadership: &Leadership) {
        self.announcement.send_modify(|known| {
            if (leadership.term, leadership.is_serving) >= (known.term, known.is_serving) {
                known.clone_from(leadership);
            }
        });
    }

    /// Returns a receiver that changes with each later announcement of any replica.
    pub fn watch_announcements(&self) -> watch::Receiver<Leadership> {
        self.announcement.subscribe()
    }

    /// Connects to the replica `index` at whichever of its addresses answers first.
    pub async fn connect(&self, index: usize) -> Result<Connection, Error> {
        let SchedulerAddress { name, address } = &self.configured[index];
        let announced = self.announcement.borrow().addresses.get(name).cloned();
        let Some(announced) = announced.filter(|announced| announced != address) else {
            return connect_replica(&self.endpoint, address).await;
        };
        let connect_configured = async {
            tokio::time::sleep(CONFIGURED_ADDRESS_DELAY).await;
            connect_replica(&self.endpoint, address).await
        };
        let connect_announced = connect_replica(&self.endpoint, &announced);
        let attempts = [connect_announced.boxed(), connect_configured.boxed()];
        select_ok(attempts).await.map(|(connection, _)| connection)
    }
}
