//! Name resolution outside the runtime's blocking pool.
//!
//! That pool may have a single thread for the disk, and neither must wait for the other.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use parking_lot::Mutex;

use crate::run_on_thread;

/// The result of a recent lookup of each `HOST:PORT`. Nothing waits for this lock, since a forked
/// process may have inherited it in the locked state.
static RECENT_RESULTS: Mutex<BTreeMap<String, Vec<SocketAddr>>> = Mutex::new(BTreeMap::new());

/// Returns the addresses of `HOST:PORT`. Only a host name needs a thread. If none can start, the
/// name keeps its earlier addresses.
pub async fn resolve_address(address: String) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let name = address.clone();
    let resolve_name = move || name.to_socket_addrs().map(Vec::from_iter);
    let result = run_on_thread("lookup", resolve_name).await;
    match (result, RECENT_RESULTS.try_lock()) {
        (Ok(Ok(addresses)), Some(mut results)) => {
            results.insert(address, addresses.clone());
            Ok(addresses)
        }
        (Err(error), Some(results)) => results.get(&address).cloned().ok_or(error),
        (result, _) => result?,
    }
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
