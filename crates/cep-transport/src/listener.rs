//! Listening sockets, and the limit on the descriptors of their connections.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket};

/// Linux lowers this to `net.core.somaxconn`, which is thus the length of a listener's accept queue.
/// It drops the SYNs of further clients, which repeat them. `deploy/90-cep.conf` raises the limit.
const LISTEN_BACKLOG: u32 = i32::MAX as u32;

/// Listens on `address` with `SO_REUSEADDR` and the longest accept queue that the kernel allows.
///
/// `[::]` accepts IPv4 too, whatever `net.ipv6.bindv6only` says, and on a kernel without IPv6.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => match TcpSocket::new_v6() {
            Err(_) if address.ip().is_unspecified() => {
                return bind_listener((Ipv4Addr::UNSPECIFIED, address.port()).into());
            }
            result => {
                let socket = result?;
                rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
                socket
            }
        },
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns the address with the port and family of `address` that stands for every interface.
pub(crate) fn get_wildcard_address(address: SocketAddr) -> SocketAddr {
    let ip: IpAddr = match address {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, address.port())
}

/// Returns the soft limit on the descriptors of this process.
pub fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Raises the soft limit of this process's descriptors to the hard limit.
pub fn raise_descriptor_limit() -> io::Result<()> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let limit = rustix::process::Rlimit {
        current: maximum,
        maximum,
    };
    Ok(rustix::process::setrlimit(Resource::Nofile, limit)?)
}
