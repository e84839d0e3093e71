//! Accepts connections, and closes the least recently used one when there are too many.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

use super::{ServerState, connection};

/// The limit of the inbound connections of a worker, which must stay below 256 descriptors.
const MAX_WORKER_CONNECTION_COUNT: usize = 128;
/// The limit of the inbound connections of a holder. At most half its descriptors are used.
const MAX_HOLDER_CONNECTION_COUNT: usize = 32_768;
/// The pause after a failed accept, such as for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The time of a connection's last request, or none until it has authenticated.
///
/// An unfinished handshake counts as used at its start: closing it first would only repeat it.
pub(super) type LastUse = Arc<Mutex<Option<Instant>>>;

pub(super) async fn accept_connections(listener: TcpListener, state: Arc<ServerState>) {
    let mut tasks = JoinSet::new();
    let mut connections: FxHashMap<_, (Instant, LastUse, AbortHandle)> = FxHashMap::default();
    loop {
        let socket = tokio::select! {
            Some(result) = tasks.join_next_with_id() => {
                connections.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
                continue;
            }
            result = listener.accept() => match result {
                Ok((socket, _)) => socket,
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            },
        };
        if connections.len() >= get_connection_limit(&state) {
            let oldest = connections
                .iter()
                .min_by_key(|(_, (accepted_at, last_use, _))| {
                    last_use.lock().unwrap_or(*accepted_at)
                });
            if let Some((_, _, task)) = oldest
                .map(|(&id, _)| id)
                .and_then(|id| connections.remove(&id))
            {
                task.abort();
            }
        }
        let last_use = LastUse::default();
        let task = tasks.spawn(connection::serve_connection(
            socket,
            state.clone(),
            last_use.clone(),
        ));
        connections.insert(task.id(), (Instant::now(), last_use, task));
    }
}

fn get_connection_limit(state: &ServerState) -> usize {
    if state.holder.get().is_none() {
        return MAX_WORKER_CONNECTION_COUNT;
    }
    (cep_transport::get_descriptor_limit() / 2).min(MAX_HOLDER_CONNECTION_COUNT as u64) as usize
}
