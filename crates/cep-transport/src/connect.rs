//! Opening a TCP connection to a name that has several addresses.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::net::TcpStream;

use crate::lookup::resolve_address;
use crate::path::connect_path;

/// The delay between the attempts on two addresses that RFC 8305 recommends.
pub(crate) const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Opens a TCP connection to any address of `HOST:PORT`.
pub async fn open_socket(address: &str) -> io::Result<TcpStream> {
    connect_socket(resolve_address(address.to_owned()).await?).await
}

/// Connects to whichever of `addresses` accepts first, as in RFC 8305 ("Happy Eyeballs").
///
/// The next attempt starts when an earlier one fails or after `ATTEMPT_DELAY`, and earlier attempts
/// continue. If all fail, the error is that of the last.
pub(crate) async fn connect_socket(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut addresses = interleave_families(addresses).into_iter();
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend(addresses.next().map(connect_path));
        let has_next_address = addresses.len() > 0;
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Err(_)) if has_next_address || !attempts.is_empty() => {}
                Some(result) => return result,
                None => return Err(io::Error::other("the name resolves to no address")),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if has_next_address => {}
        }
    }
}

/// Alternates between IPv4 and IPv6, and otherwise keeps the resolver's order.
///
/// IPv4 comes first: a peer advertises the local address of its connection to the scheduler, and
/// workers without IPv6, as in most containers, must reach it.
fn interleave_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = addresses.into_iter().partition(SocketAddr::is_ipv4);
    ipv4.into_iter().interleave(ipv6).collect()
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    /// Returns a bound socket. It refuses connections until it listens.
    fn bind_socket() -> (TcpSocket, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    #[tokio::test]
    async fn later_address_is_used_if_earlier_ones_drop_or_refuse() {
        // Linux drops the SYNs of a listener whose accept queue is full.
        let (socket, dropping_address) = bind_socket();
        let _full_listener = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(dropping_address).await.unwrap();
        let (_socket, refusing_address) = bind_socket();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let expected = listener.local_addr().unwrap();

        let addresses = [dropping_address, refusing_address, expected];
        let connection = timeout(Duration::from_secs(60), connect_socket(addresses.into())).await;
        assert_eq!(connection.unwrap().unwrap().peer_addr().unwrap(), expected);
    }

    #[tokio::test]
    async fn connect_fails_when_every_address_has_failed() {
        let sockets = [bind_socket(), bind_socket()];
        let addresses = sockets.each_ref().map(|&(_, address)| address);
        let error = connect_socket(addresses.into()).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
        assert!(connect_socket(Vec::new()).await.is_err());
    }

    #[test]
    fn families_alternate() {
        let parse = |texts: [&str; 3]| texts.map(|text| text.parse().unwrap()).to_vec();
        assert_eq!(
            interleave_families(parse(["[::1]:1", "127.0.0.1:2", "127.0.0.1:3"])),
            parse(["127.0.0.1:2", "[::1]:1", "127.0.0.1:3"])
        );
    }
}
