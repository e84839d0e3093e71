//! The kernel's timeouts and its view of a path.
//!
//! `TCP_USER_TIMEOUT` ends a connection whose path is lost. It also ends one whose running peer has
//! a zero window or a full accept queue, and one behind a long queue. It is therefore no evidence
//! about the peer. Only sessions with schedulers have it: they are cheap to repeat, and would be
//! silent while their retransmissions back off. A connection to a range server has none, nor has one
//! for a holder's heartbeats. Its owner reads [`PathState`], and opens another beside it.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use cep_messages::liveness::PATH_TIMEOUT;
use rustix::net::sockopt;
use tokio::net::{TcpSocket, TcpStream};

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
pub fn set_path_timeout(socket: impl AsFd, timeout: Option<Duration>) -> io::Result<()> {
    let timeout_ms = timeout.unwrap_or_default().as_millis() as u32;
    Ok(sockopt::set_tcp_user_timeout(socket, timeout_ms)?)
}

/// Makes the kernel test the path after each `interval` in which this end has nothing to send.
pub(crate) fn set_keep_alive(socket: impl AsFd, interval: Option<Duration>) -> io::Result<()> {
    if let Some(interval) = interval {
        sockopt::set_tcp_keepidle(&socket, interval)?;
        sockopt::set_tcp_keepintvl(&socket, interval)?;
    }
    Ok(sockopt::set_socket_keepalive(socket, interval.is_some())?)
}

/// Opens a TCP connection to a range server. Only the kernel's default limits apply to it.
pub async fn open_data_socket(address: SocketAddr) -> io::Result<TcpStream> {
    TcpStream::connect(address).await
}

/// What the kernel knows of the path of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathState {
    /// The bytes that have arrived in order, whether or not they have been read.
    pub received_bytes: u64,
    /// The time since the last acknowledgement, if the kernel is repeating a segment. The peer's
    /// kernel also acknowledges while its process is paused, and while its window is zero.
    pub unacknowledged_duration: Option<Duration>,
    pub min_round_trip: Duration,
    /// By how much the smoothed round trip exceeds the shortest.
    pub queue_delay: Duration,
}

/// Returns the state of the path of a connected `socket`.
#[expect(unsafe_code, reason = "no safe binding has TCP_INFO")]
pub fn get_path_state(socket: impl AsFd) -> io::Result<PathState> {
    // SAFETY: `tcp_info` has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (descriptor, value) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
    // SAFETY: the kernel writes at most `length` bytes to `value`.
    if unsafe { libc::getsockopt(descriptor, level, name, value, &raw mut length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // A segment that has no route is not sent, and is repeated by the timer of window probes.
    let is_repeating = info.tcpi_retransmits > 0 || info.tcpi_probes > 0;
    Ok(PathState {
        min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        queue_delay: Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
        received_bytes: info.tcpi_bytes_received,
        unacknowledged_duration: is_repeating
            .then(|| Duration::from_millis(info.tcpi_last_ack_recv.into())),
    })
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
