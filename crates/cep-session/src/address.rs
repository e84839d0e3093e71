//! Where a range server listens, and which address it gives to other peers.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use cep_transport::{bind_listener, find_reachable_ip};
use tokio::net::TcpListener;

use crate::{Error, PeerOptions, SchedulerClient};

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

fn get_configured_ip(options: &PeerOptions) -> Option<IpAddr> {
    let configured = [options.advertise, options.listen].into_iter().flatten();
    configured
        .map(|address| address.ip())
        .find(|ip| !ip.is_unspecified())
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
