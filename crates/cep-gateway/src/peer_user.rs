//! Finds the user of a client on this host, through the kernel's socket diagnostics (`sock_diag(7)`).

use std::io;
use std::net::{IpAddr, SocketAddr};

use rustix::net::netlink::SOCK_DIAG;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const REPLY_BYTES: usize = 72;
/// The offsets of `idiag_state`, `idiag_uid` and `idiag_inode` in `inet_diag_msg`.
const STATE_OFFSET: usize = 1;
const USER_OFFSET: usize = 64;
const INODE_OFFSET: usize = 68;
const TCP_LISTEN: u8 = 10;

/// Returns the owner of the TCP socket at `client` that is connected to `server`, or `None` if no process in
/// this network namespace has that socket. The kernel answers at once.
pub fn find_client_user(client: SocketAddr, server: SocketAddr) -> io::Result<Option<u32>> {
    let socket = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(SOCK_DIAG),
    )?;
    rustix::net::send(&socket, &encode_request(client, server), SendFlags::empty())?;
    let mut reply = [0; HEADER_BYTES + REPLY_BYTES];
    let (length, _) = rustix::net::recv(&socket, &mut reply, RecvFlags::DONTWAIT)?;
    if length < reply.len() || reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Ok(None);
    }
    let body = &reply[HEADER_BYTES..];
    let read_field = |offset: usize| {
        body[offset..]
            .first_chunk()
            .copied()
            .map(u32::from_ne_bytes)
    };
    // Without a connection, the lookup finds a listener. A closed socket has no inode, and the user 0.
    let is_open = body[STATE_OFFSET] != TCP_LISTEN && read_field(INODE_OFFSET) != Some(0);
    Ok(read_field(USER_OFFSET).filter(|_| is_open))
}

fn encode_request(client: SocketAddr, server: SocketAddr) -> Vec<u8> {
    let encode_ip = |address: SocketAddr| match address.ip().to_canonical() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = match client.ip().to_canonical() {
        IpAddr::V4(_) => libc::AF_INET,
        IpAddr::V6(_) => libc::AF_INET6,
    };
    let fields: [&[u8]; 12] = [
        &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        // The sequence number and the port ID.
        &[0; 8],
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        // All states.
        &[0xff; 4],
        &client.port().to_be_bytes(),
        &server.port().to_be_bytes(),
        &encode_ip(client),
        &encode_ip(server),
        // Any interface, and no cookie.
        &[0; 4],
        &[0xff; 8],
    ];
    fields.concat()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_connection_has_a_user() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = TcpStream::connect(server).unwrap();
        let client = stream.local_addr().unwrap();

        let user = rustix::process::geteuid().as_raw();
        assert_eq!(find_client_user(client, server).unwrap(), Some(user));
        let other = "127.0.0.2:1".parse().unwrap();
        assert_eq!(find_client_user(server, other).unwrap(), None);
        assert_eq!(find_client_user(other, server).unwrap(), None);
        drop(stream);
        assert_eq!(find_client_user(client, server).unwrap(), None);
    }
}
