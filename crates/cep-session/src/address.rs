//! Where a range server listens, and which address it gives to other peers.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::catalog::{CatalogCall, CatalogReply};
use cep_transport::{bind_listener, find_reachable_ip};
use tokio::net::TcpListener;

use crate::catalog::call_catalog;
use crate::{Error, PeerOptions, PeerSettings, SchedulerClient};

/// The interval at which a node checks its advertised address.
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the IP address that other peers are told. Waits for a leader.
pub async fn find_advertised_ip(
    client: &SchedulerClient,
    options: &PeerOptions,
) -> Result<IpAddr, Error> {
    let connection_ip = client.get_local_ip().await?;
    if let Some(ip) = get_configured_ip(options) {
        return Ok(ip);
    }
    let requires_ipv4 = options.listen.is_some_and(|address| address.is_ipv4());
    let ip = find_reachable_ip(connection_ip, client.get_schedulers(), requires_ipv4).await;
    ip.ok_or_else(|| {
        Error::other(format_args!(
            "found no address to advertise: the connection to the scheduler uses {connection_ip}; \
             listen on [::], which has both families, or set --advertise"
        ))
    })
}

/// Waits until `node` should no longer advertise `address`, and returns the replacement.
/// `options` are what `settings` resolved to at the start. Fails if the listener's address is lost.
///
/// A node follows its settings unless its address still works. Whether an address that no interface has
/// is translated or stale shows only from outside, so the leader pings it.
pub async fn wait_for_new_ip(
    client: &SchedulerClient,
    settings: &PeerSettings,
    options: &PeerOptions,
    node: NodeId,
    address: SocketAddr,
) -> Result<IpAddr, Error> {
    let (ip, configured_ip) = (address.ip(), get_configured_ip(options));
    let was_local = is_local_ip(ip);
    let is_reachable = async |ip: IpAddr| {
        let address = SocketAddr::new(ip, address.port());
        Ok::<_, Error>(
            call_catalog!(client, CatalogCall::PingNode { node, address } => Reachability),
        )
    };
    let is_replacement = async |new_ip: IpAddr| {
        let is_initial = Some(new_ip) == configured_ip;
        Ok::<_, Error>(if is_local_ip(ip) {
            // A leader behind the same translation may never reach the initial address.
            is_initial || !is_local_ip(new_ip) && is_reachable(new_ip).await?
        } else {
            // A configured interface that briefly lacks its address still has that of the other family.
            (new_ip.is_ipv4() == ip.is_ipv4() || is_initial || configured_ip.is_none())
                && (was_local || !is_reachable(ip).await?)
        })
    };
    loop {
        tokio::time::sleep(ADDRESS_CHECK_INTERVAL).await;
        if is_local_ip(ip) && options.advertise.is_none() {
            continue;
        }
        let settings = settings.clone();
        let resolve = move || {
            let current = settings.resolve().ok()?;
            // The addresses of a name may come in any order.
            let is_still_named =
                get_configured_ip(&current) == Some(ip) || settings.advertises_ip(ip);
            Some((current, is_still_named))
        };
        if let Ok(Some((current, is_still_named))) = tokio::task::spawn_blocking(resolve).await
            && let Ok(new_ip) = find_advertised_ip(client, &current).await
            && new_ip != ip
            && (Some(new_ip) == configured_ip || !is_still_named)
            && is_replacement(new_ip).await.unwrap_or(false)
        {
            return match options.listen {
                Some(listen) if current.listen != options.listen => {
                    Err(Error::retry(format_args!(
                        "the node listens on {listen}, but that address has changed to {new_ip}; \
                         start the node again"
                    )))
                }
                _ => Ok(new_ip),
            };
        }
    }
}

fn get_configured_ip(options: &PeerOptions) -> Option<IpAddr> {
    let configured = [options.advertise, options.listen].into_iter().flatten();
    configured
        .map(|address| address.ip())
        .find(|ip| !ip.is_unspecified())
}

fn is_local_ip(ip: IpAddr) -> bool {
    !UdpSocket::bind((ip, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}

/// Returns the port that other peers are told, if the server listens on `listen_port`.
pub fn get_advertised_port(options: &PeerOptions, listen_port: u16) -> u16 {
    let port = options.advertise.map(|address| address.port());
    port.filter(|&port| port != 0).unwrap_or(listen_port)
}

/// Listens for a node, and returns the port: `previous_port` if it is free and none is configured.
pub fn bind_node_listener(
    options: &PeerOptions,
    previous_port: Option<u16>,
) -> Result<(TcpListener, u16), Error> {
    let address = get_listen_address(options, Ipv6Addr::UNSPECIFIED.into());
    previous_port
        .filter(|_| address.port() == 0)
        .and_then(|port| bind_port((address.ip(), port).into()).ok())
        .map_or_else(|| bind_port(address), Ok)
        .map_err(|error| describe_failure(address, error))
}

/// Listens for a worker that is reachable at `advertised_ip`, and returns the advertised address.
pub fn bind_worker_listener(
    options: &PeerOptions,
    advertised_ip: IpAddr,
) -> Result<(TcpListener, SocketAddr), Error> {
    let address = get_listen_address(options, advertised_ip);
    let result = match bind_port(address) {
        Ok((listener, port)) => Ok((listener, get_advertised_port(options, port))),
        // The configured port leads to another server, so it is not advertised either.
        Err(error) if error.kind() == io::ErrorKind::AddrInUse && !options.requires_port => {
            tracing::info!("{address} is in use; listening on a free port");
            bind_port((address.ip(), 0).into())
        }
        Err(error) => Err(error),
    };
    let (listener, port) = result.map_err(|error| describe_failure(address, error))?;
    Ok((listener, SocketAddr::new(advertised_ip, port)))
}

fn get_listen_address(options: &PeerOptions, default_ip: IpAddr) -> SocketAddr {
    match (options.listen, options.advertise) {
        (Some(listen), _) => listen,
        // With address translation, no interface has the advertised IP address.
        (None, Some(advertise)) => (Ipv6Addr::UNSPECIFIED, advertise.port()).into(),
        (None, None) => (default_ip, 0).into(),
    }
}

fn bind_port(address: SocketAddr) -> io::Result<(TcpListener, u16)> {
    let listener = bind_listener(address)?;
    let port = listener.local_addr()?.port();
    Ok((listener, port))
}

fn describe_failure(address: SocketAddr, cause: io::Error) -> Error {
    Error::failed(format_args!("listen on {address}"), cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn worker_whose_port_is_in_use_advertises_the_port_that_it_has() {
        let other_server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = other_server.local_addr().unwrap();
        let options = PeerOptions {
            listen: Some(address),
            advertise: Some(address),
            ..PeerOptions::default()
        };
        let (listener, advertised) = bind_worker_listener(&options, address.ip()).unwrap();
        assert_eq!(advertised, listener.local_addr().unwrap());
        assert_ne!(advertised, address);
    }
}
