//! A liveness check without TLS. It costs the server about 200 bytes and no public-key operation.

use std::net::SocketAddr;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::path::open_data_socket;
use crate::{Error, HANDSHAKE_TIMEOUT};

/// The whole request. No TLS record starts with its first byte.
const REQUEST: [u8; 4] = *b"ping";

/// Returns the unauthenticated reply of the server at `address`. The caller bounds the duration.
pub async fn send_ping<T: DeserializeOwned>(address: SocketAddr) -> Result<T, Error> {
    exchange_ping(open_data_socket(address).await?).await
}

/// Like [`send_ping`], on a new `socket`.
pub async fn exchange_ping<T: DeserializeOwned>(mut socket: TcpStream) -> Result<T, Error> {
    // A reset ends the connection without another packet from the server.
    socket.set_zero_linger()?;
    socket.write_all(&REQUEST).await?;
    let length = socket.read_u8().await?;
    let mut reply = vec![0; length.into()];
    socket.read_exact(&mut reply).await?;
    Ok(cep_messages::decode(&reply)?)
}

/// Waits for the first byte on an accepted socket. If it starts a ping, answers it and returns
/// none. Otherwise returns the socket with all its bytes unread.
pub async fn answer_ping<T: Serialize>(
    mut socket: TcpStream,
    get_reply: impl FnOnce() -> T,
) -> Result<Option<TcpStream>, Error> {
    let exchange = async move {
        let mut request = [0; REQUEST.len()];
        socket.peek(&mut request).await?;
        if request[0] != REQUEST[0] {
            return Ok(Some(socket));
        }
        socket.read_exact(&mut request).await?;
        if request == REQUEST {
            let reply = cep_messages::encode(&get_reply());
            let length = u8::try_from(reply.len()).expect("a ping reply has at most 255 bytes");
            socket.write_all(&[&[length], &reply[..]].concat()).await?;
            // The client closes first, so the server sends no FIN.
            let _ = socket.read_u8().await;
        }
        Ok(None)
    };
    let result = timeout(HANDSHAKE_TIMEOUT, exchange).await;
    result.map_err(|_| Error::HandshakeTimeout)?
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn bind_loopback() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    async fn accept(listener: &TcpListener) -> Option<TcpStream> {
        let (socket, _) = listener.accept().await.unwrap();
        answer_ping(socket, || 7u64).await.unwrap()
    }

    #[tokio::test]
    async fn ping_returns_the_reply_of_the_server() {
        let (listener, address) = bind_loopback().await;
        let (socket, reply) = tokio::join!(accept(&listener), send_ping::<u64>(address));
        assert!(socket.is_none());
        assert_eq!(reply.unwrap(), 7);
    }

    #[tokio::test]
    async fn tls_record_stays_unread() {
        let (listener, address) = bind_loopback().await;
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(&[0x16, 3]).await.unwrap();
        let mut socket = accept(&listener).await.unwrap();
        assert_eq!(socket.read_u16().await.unwrap(), 0x1603);
    }

    #[tokio::test]
    async fn other_plain_text_gets_no_reply() {
        let (listener, address) = bind_loopback().await;
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(b"post").await.unwrap();
        assert!(accept(&listener).await.is_none());
        assert_eq!(client.read(&mut [0; 16]).await.unwrap(), 0);
    }

    #[tokio::test]
    async fn proxy_that_closes_the_connection_fails_the_ping() {
        let (listener, address) = bind_loopback().await;
        let close = async { drop(listener.accept().await) };
        let ((), reply) = tokio::join!(close, send_ping::<u64>(address));
        assert!(reply.is_err());
    }
}
