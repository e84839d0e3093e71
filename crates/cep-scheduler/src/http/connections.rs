//! Bounds the connections of the HTTP interface.
//!
//! axum accepts any number of them and never closes an idle one. They would use up the descriptors
//! that the replica needs for its log.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsFd;

/// A connection is closed when this many later ones have been accepted.
pub(super) const MAX_CONNECTION_COUNT: usize = 32;

/// A duplicate of each of the latest sockets, oldest first.
#[derive(Default)]
pub(super) struct RecentConnections(VecDeque<TcpStream>);

impl RecentConnections {
    /// Adds `socket`, and closes the oldest connection if there are too many.
    pub(super) fn add(&mut self, socket: &impl AsFd) -> io::Result<()> {
        if self.0.len() == MAX_CONNECTION_COUNT
            && let Some(oldest) = self.0.pop_front()
        {
            // It fails if the connection has ended already.
            let _ = oldest.shutdown(Shutdown::Both);
        }
        self.0
            .push_back(socket.as_fd().try_clone_to_owned()?.into());
        Ok(())
    }
}
