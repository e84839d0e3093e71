//! The services that a connection can request in its handshake.

use std::time::Duration;
use std::{fmt, io};

use cep_messages::PROTOCOL_VERSION;
use rustls::server::Acceptor;
use tokio::net::TcpStream;

/// A server closes a connection that has not authenticated after this long. It bounds the
/// descriptors that strangers can hold, and is far beyond the handshake of any running peer.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(300);

/// The protocol of a connection, negotiated with the protocol version through ALPN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Between schedulers. Both ends need the scheduler role.
    Raft,
    /// From any role to a scheduler.
    Session,
    /// Like `Session`, for a node, an agent or a status query. At its connection limit, a scheduler closes
    /// a `Session` to admit it.
    PrioritySession,
    /// Between peers of any role: ranges and proofs.
    Data,
}

impl Service {
    pub(crate) const ALL: [Service; 4] = [
        Service::Raft,
        Service::Session,
        Service::PrioritySession,
        Service::Data,
    ];

    /// Returns the factor of the limits of a connection's sessions, calls and unsent messages. Those of
    /// an agent are shared by all its tasks.
    pub fn get_limit_factor(self) -> usize {
        match self {
            Service::PrioritySession => 16,
            Service::Raft | Service::Session | Service::Data => 1,
        }
    }

    /// Waits for the first bytes on an accepted socket and returns whether they offer this service.
    ///
    /// This is only a hint for choosing a runtime: the handshake decides and authenticates.
    pub async fn is_offered_on(self, socket: &TcpStream) -> io::Result<bool> {
        let mut first_bytes = [0; 512];
        let length = socket.peek(&mut first_bytes).await?;
        let mut acceptor = Acceptor::default();
        acceptor.read_tls(&mut &first_bytes[..length])?;
        let Ok(Some(accepted)) = acceptor.accept() else {
            return Ok(false);
        };
        let mut offered = accepted.client_hello().alpn().into_iter().flatten();
        Ok(offered.any(|protocol| protocol == self.to_alpn()))
    }

    pub(crate) fn to_alpn(self) -> Vec<u8> {
        format!("cep/{PROTOCOL_VERSION}/{self}").into_bytes()
    }
}

impl fmt::Display for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Service::Raft => "raft",
            Service::Session => "session",
            Service::PrioritySession => "priority-session",
            Service::Data => "data",
        })
    }
}
