//! The network options that holders and workers share.

use std::net::SocketAddr;

/// Where a peer listens, and how fast it may transfer.
#[derive(Clone, Debug, Default)]
pub struct PeerOptions {
    /// The address of the range server. The default is any address and a free port.
    pub listen: Option<SocketAddr>,
    /// The address that other peers connect to; port 0 stands for the listening port. The default
    /// is the local address of the connection to the scheduler.
    pub advertise: Option<SocketAddr>,
    /// The limit of the sent payload in bytes per second.
    pub upload_limit: Option<u64>,
    /// The limit of the received payload in bytes per second.
    pub download_limit: Option<u64>,
}
