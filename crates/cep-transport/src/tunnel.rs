//! TCP connections to the leader through a follower, for a client that cannot reach the leader.
//!
//! The client sends `MARKER`, a length byte and the leader's name. The follower connects to the
//! leader, answers with one byte, and copies bytes in both directions. TLS stays end to end.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::TcpStream;

use crate::connect::open_socket;

/// No TLS record starts with this byte.
const MARKER: u8 = b't';

/// Returns a socket that reaches the replica `target_name` through the one at `address`.
pub async fn open_tunnel(address: &str, target_name: &str) -> io::Result<TcpStream> {
    let length = u8::try_from(target_name.len()).map_err(io::Error::other)?;
    let mut socket = open_socket(address).await?;
    socket
        .write_all(&[&[MARKER, length], target_name.as_bytes()].concat())
        .await?;
    socket.read_u8().await?;
    Ok(socket)
}

/// Waits for the first byte on an accepted socket. Returns the target's name if it requests a tunnel,
/// and otherwise leaves all bytes unread.
pub async fn read_tunnel_request(socket: &mut TcpStream) -> io::Result<Option<String>> {
    let mut header = [0; 2];
    socket.peek(&mut header).await?;
    if header[0] != MARKER {
        return Ok(None);
    }
    socket.read_exact(&mut header).await?;
    let mut name = vec![0; header[1].into()];
    socket.read_exact(&mut name).await?;
    String::from_utf8(name).map(Some).map_err(io::Error::other)
}

/// Connects `client` to `target_address`, until either end closes.
pub async fn serve_tunnel(mut client: TcpStream, target_address: &str) -> io::Result<()> {
    let mut target = open_socket(target_address).await?;
    client.set_nodelay(true)?;
    target.set_nodelay(true)?;
    client.write_u8(MARKER).await?;
    let (mut from_client, mut to_client) = client.split();
    let (mut from_target, mut to_target) = target.split();
    tokio::select! {
        result = copy(&mut from_client, &mut to_target) => result.map(drop),
        result = copy(&mut from_target, &mut to_client) => result.map(drop),
    }
}
