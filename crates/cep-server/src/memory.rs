//! Bounds the responses that are read before the link can take them.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The limit of the leaves of all such responses.
const MAX_SERVER_BYTES: usize = 1 << 30;
/// The limit of one connection, so that receivers that stop reading leave memory to the others.
const MAX_CONNECTION_BYTES: u64 = 8 << 20;
/// A relay's response counts this many times toward that limit. Its output is in the page cache, and
/// what is read just before it is sent is still in the core's cache. See `journal/data-executor.md`.
const RELAY_WEIGHT: u32 = 8;
/// A smaller response counts with this size, for its bookkeeping.
const MIN_RESPONSE_BYTES: u64 = 16 << 10;

pub(super) struct ServerMemory(Arc<Semaphore>);

pub(super) struct ConnectionMemory {
    server: Arc<Semaphore>,
    connection: Arc<Semaphore>,
}

/// The memory of one response. Dropping it releases that.
pub(super) struct Reservation {
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

impl ServerMemory {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_SERVER_BYTES)))
    }

    pub fn add_connection(&self) -> ConnectionMemory {
        ConnectionMemory {
            server: self.0.clone(),
            connection: Arc::new(Semaphore::new(MAX_CONNECTION_BYTES as usize)),
        }
    }
}

impl ConnectionMemory {
    /// Waits until a response with `byte_count` bytes of leaves fits both limits.
    pub fn reserve(
        &self,
        byte_count: u64,
        is_relayed: bool,
    ) -> impl Future<Output = Reservation> + use<> {
        let byte_count = byte_count.clamp(MIN_RESPONSE_BYTES, MAX_CONNECTION_BYTES) as u32;
        let weight = if is_relayed { RELAY_WEIGHT } else { 1 };
        let connection_bytes = (byte_count * weight).min(MAX_CONNECTION_BYTES as u32);
        let (server, connection) = (self.server.clone(), self.connection.clone());
        async move {
            let connection = connection.acquire_many_owned(connection_bytes).await.ok();
            let server = server.acquire_many_owned(byte_count).await.ok();
            Reservation {
                _permits: [connection, server],
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_relay_reads_one_large_response_at_a_time() {
        let memory = ServerMemory::new().add_connection();
        let reservation = memory.reserve(2 << 20, true).now_or_never().unwrap();
        assert!(memory.reserve(1, true).now_or_never().is_none());
        drop(reservation);
        assert!(memory.reserve(1, true).now_or_never().is_some());
    }

    #[test]
    fn a_connection_and_the_server_each_have_a_limit() {
        let server = ServerMemory::new();
        let reserve_all =
            |memory: &ConnectionMemory| memory.reserve(u64::MAX, false).now_or_never();
        let first = server.add_connection();
        let mut reservations = vec![reserve_all(&first).unwrap()];
        assert!(first.reserve(1, false).now_or_never().is_none());
        reservations.extend(std::iter::from_fn(|| reserve_all(&server.add_connection())));
        assert_eq!(
            reservations.len(),
            MAX_SERVER_BYTES / MAX_CONNECTION_BYTES as usize
        );
        reservations.swap_remove(0);
        assert!(reserve_all(&first).is_some());
    }
}
