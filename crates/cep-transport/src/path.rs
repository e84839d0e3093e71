//! Lets the kernel decide whether the path to a peer has failed.
//!
//! The kernel of a paused or starved process still acknowledges segments, so only a lost path or
//! host causes a timeout here, and overload causes no reconnection.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use cep_messages::liveness::PATH_TIMEOUT;
use rustix::net::sockopt;
use tokio::net::{TcpSocket, TcpStream};

/// The idle time and the interval of the keep-alive probes.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Connects to `address`. Fails if the SYN is unanswered for [`PATH_TIMEOUT`].
pub(crate) async fn connect_path(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    set_path_timeout(&socket, Some(PATH_TIMEOUT))?;
    socket.connect(address).await
}

/// Makes the connection fail when sent data is unacknowledged for `timeout`, or for the kernel's
/// default of many minutes.
pub(crate) fn set_path_timeout(socket: impl AsFd, timeout: Option<Duration>) -> io::Result<()> {
    let timeout_ms = timeout.unwrap_or_default().as_millis() as u32;
    Ok(sockopt::set_tcp_user_timeout(socket, timeout_ms)?)
}

/// Makes the kernel test the path while this end waits and has nothing to send. It is for the
/// handshake only: a worker has dozens of idle connections, and later probes in the protocol.
pub(crate) fn set_keep_alive(socket: impl AsFd, is_enabled: bool) -> io::Result<()> {
    if is_enabled {
        sockopt::set_tcp_keepidle(&socket, KEEP_ALIVE_INTERVAL)?;
        sockopt::set_tcp_keepintvl(&socket, KEEP_ALIVE_INTERVAL)?;
    }
    Ok(sockopt::set_socket_keepalive(socket, is_enabled)?)
}

/// Returns the written bytes that a TCP peer has not acknowledged, or the memory of those that the
/// peer of a Unix socket has not read.
#[expect(unsafe_code, reason = "no safe binding has SIOCOUTQ")]
pub fn count_undelivered_bytes(socket: impl AsFd) -> io::Result<u64> {
    let (descriptor, mut byte_count) = (socket.as_fd().as_raw_fd(), 0 as libc::c_int);
    // SAFETY: `SIOCOUTQ`, which equals `TIOCOUTQ`, writes one `int`.
    match unsafe { libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut byte_count) } {
        0 => Ok(byte_count.unsigned_abs().into()),
        _ => Err(io::Error::last_os_error()),
    }
}
