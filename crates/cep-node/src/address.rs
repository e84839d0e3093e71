//! The addresses of a running node.
//!
//! It advertises what its settings resolve to now. A name may be stale, and only a reader can tell
//! that from a translated address. So the node also announces the addresses that it had before, and
//! its host's own while the leader does not reach the name's. Readers try them in that order.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::catalog::{CatalogCall, CatalogReply, MAX_NODE_ADDRESS_COUNT, Reachability};
use cep_session::address::find_advertised_ip;
use cep_session::catalog::call_catalog;
use cep_session::{Error, PeerOptions, PeerSettings, SchedulerClient};

/// The interval at which a node checks its addresses.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Follows the changes of a node's interfaces and of its name.
pub(crate) struct AddressMonitor {
    client: SchedulerClient,
    node: NodeId,
    settings: PeerSettings,
    /// What `settings` resolved to at the start.
    options: PeerOptions,
    listen_port: u16,
    advertised: SocketAddr,
    /// What `settings` have resolved to, the latest first, each with whether the host had it.
    history: Vec<(SocketAddr, bool)>,
    /// Whether readers may know other addresses than `advertised`.
    has_announced: bool,
}

impl AddressMonitor {
    pub fn new(
        client: SchedulerClient,
        node: NodeId,
        (settings, options): (PeerSettings, PeerOptions),
        listen_port: u16,
        advertised: SocketAddr,
    ) -> Self {
        Self {
            client,
            node,
            settings,
            options,
            listen_port,
            advertised,
            history: vec![(advertised, is_local_ip(advertised.ip()))],
            has_announced: false,
        }
    }

    /// Waits until the node should advertise another address, and returns it. Fails if the
    /// listener's address is lost.
    pub async fn wait_for_new_address(&mut self) -> Result<SocketAddr, Error> {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            self.update_history().await?;
            if let Ok(address) = self.announce_addresses().await
                && address != self.advertised
            {
                self.advertised = address;
                return Ok(address);
            }
        }
    }

    async fn update_history(&mut self) -> Result<(), Error> {
        let mut address = self.history[0].0;
        if self.options.advertise.is_none() && is_local_ip(address.ip()) {
            return Ok(());
        }
        let settings = self.settings.clone();
        let resolve = move || {
            Some((
                settings.resolve().ok()?,
                settings.advertises_ip(address.ip()),
            ))
        };
        let Ok(Some((current, is_still_named))) = tokio::task::spawn_blocking(resolve).await else {
            return Ok(());
        };
        if let (Some(old), Some(new)) = (self.options.listen, current.listen)
            && old != new
            && !is_local_ip(old.ip())
        {
            // An interface that briefly lacks its address still has that of the other family.
            if old.is_ipv4() != new.is_ipv4() {
                return Ok(());
            }
            return Err(Error::retry(format_args!(
                "the node listens on {old}, but that address has changed to {}; start the node again",
                new.ip()
            )));
        }
        // The addresses of a name may come in any order.
        if let Ok(ip) = find_advertised_ip(&self.client, &current).await
            && (!is_still_named || ip.is_ipv4() != address.is_ipv4())
        {
            address.set_ip(ip);
            self.history.retain(|&(old, _)| old != address);
            self.history.insert(0, (address, is_local_ip(ip)));
            self.history.truncate(MAX_NODE_ADDRESS_COUNT - 1);
        }
        Ok(())
    }

    /// Tells the leader the addresses if there are several, and returns the one to advertise.
    async fn announce_addresses(&mut self) -> Result<SocketAddr, Error> {
        let (node, (named, is_local)) = (self.node, self.history[0]);
        let earlier = self.history[1..].iter();
        let earlier = earlier.filter(|(old, was_local)| !was_local || is_local_ip(old.ip()));
        let mut addresses = vec![named];
        addresses.extend(earlier.map(|&(address, _)| address));
        if !is_local && self.settings.advertises_name() {
            let call = CatalogCall::PingNode {
                node,
                address: named,
            };
            let reachability = call_catalog!(self.client, call => Reachability);
            if reachability != Reachability::Reached {
                let own = self.find_own_address().await?;
                addresses.extend((!addresses.contains(&own)).then_some(own));
            }
            // Readers would take two servers with one address for the same source.
            if reachability == Reachability::OtherServer {
                addresses.rotate_left(1);
            }
        }
        let address = addresses[0];
        // A leader keeps them only in memory, so the call is repeated.
        if self.has_announced || addresses.len() > 1 {
            self.has_announced = true;
            let call = CatalogCall::SetNodeAddresses { node, addresses };
            self.client.call_catalog(call).await?;
        }
        Ok(address)
    }

    /// Returns the address that the node would advertise without a name.
    async fn find_own_address(&self) -> Result<SocketAddr, Error> {
        let options = PeerOptions {
            advertise: None,
            ..self.options.clone()
        };
        let ip = find_advertised_ip(&self.client, &options).await?;
        Ok(SocketAddr::new(ip, self.listen_port))
    }
}

fn is_local_ip(ip: IpAddr) -> bool {
    !UdpSocket::bind((ip, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}
