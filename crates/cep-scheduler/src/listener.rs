//! The scheduler's one port, shared by the Raft service and the session service.

use std::{
    convert::Infallible,
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use cep_transport::{Connection, Endpoint, Error, Service};
use tokio::net::{TcpListener, TcpStream};

use crate::raft::RaftAcceptor;

/// The frame limit of a connection until the layer that serves it sets its own.
const INITIAL_MAX_FRAME_BYTES: usize = 32 << 20;
/// The pause after a failed `accept`, typically at the descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Listens on `address`, which is `HOST:PORT`.
///
/// A host name other than `localhost` means every interface, since many systems resolve their own
/// name to a loopback address.
pub(crate) async fn bind_address(address: &str) -> io::Result<TcpListener> {
    let mut resolved_addresses = tokio::net::lookup_host(address).await?;
    let mut resolved = resolved_addresses
        .next()
        .ok_or(io::ErrorKind::AddrNotAvailable)?;
    if address.parse::<SocketAddr>().is_err() && !address.starts_with("localhost:") {
        resolved.set_ip(match resolved {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
    }
    cep_transport::bind_listener(resolved)
}

/// Accepts connections, and passes those of the session service to `serve_session`.
pub(crate) async fn accept_connections<F: Future<Output = ()> + Send>(
    listener: TcpListener,
    endpoint: Endpoint,
    raft: RaftAcceptor,
    serve_session: impl Fn(Connection) -> F + Send + Sync + 'static,
) -> Infallible {
    let shared = Arc::new((endpoint, raft, serve_session));
    loop {
        let (socket, peer_address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let shared = shared.clone();
        tokio::spawn(async move {
            let (endpoint, raft, serve_session) = &*shared;
            match Box::pin(route_socket(socket, endpoint, raft)).await {
                Ok(Some(connection)) => serve_session(connection).await,
                Ok(None) => {}
                Err(error) => tracing::debug!(%peer_address, %error, "handshake failed"),
            }
        });
    }
}

/// Hands a Raft connection to the replica, and returns a session connection.
async fn route_socket(
    socket: TcpStream,
    endpoint: &Endpoint,
    raft: &RaftAcceptor,
) -> Result<Option<Connection>, Error> {
    if Service::Raft.is_offered_on(&socket).await? {
        raft.serve_socket(socket)?;
        return Ok(None);
    }
    let connection = endpoint.accept(socket, INITIAL_MAX_FRAME_BYTES).await?;
    match connection.service {
        Service::Session => return Ok(Some(connection)),
        Service::Raft => raft.serve_connection(connection),
        // A scheduler has no payload to serve.
        Service::Data => {}
    }
    Ok(None)
}
