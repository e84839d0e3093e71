//! Name resolution outside the runtime's blocking pool.
//!
//! That pool may have a single thread for the disk, and neither must wait for the other.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use crate::run_on_thread;

/// Returns the addresses of `HOST:PORT`. Only a host name needs a thread.
pub async fn resolve_address(address: String) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    run_on_thread("lookup", move || {
        address.to_socket_addrs().map(Vec::from_iter)
    })
    .await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_resolves_while_the_blocking_pool_is_occupied() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).build().unwrap();
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());

        let addresses = runtime.block_on(resolve_address("localhost:7".to_owned()));

        assert!(addresses.unwrap()[0].ip().is_loopback());
    }
}
