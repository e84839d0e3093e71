//! Accepts connections, and closes the least recently used one when there are too many.
//!
//! A holder closes none that is in use: its receiver would take that for a failed path. Further
//! receivers wait in the queue of the listener meanwhile.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::timeout;

use super::{ServerState, connection};

/// The limit of the inbound connections of a worker, which must stay below 256 descriptors.
const MAX_WORKER_CONNECTION_COUNT: usize = 128;
/// The limit of the inbound connections of a holder. At most half its descriptors are used.
const MAX_HOLDER_CONNECTION_COUNT: usize = 32_768;
/// A holder keeps a connection for this long after its use. A receiver that waits probes more often.
const MIN_HOLDER_IDLE_TIME: Duration = Duration::from_secs(10);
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
                    Some(id) = join_next(&mut tasks) => {
        connections.remove(&id);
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
        let (connection_limit, min_idle_time) = get_limits(&state);
        while connections.len() >= connection_limit {
            let uses = connections.iter().map(|(id, (accepted_at, last_use, _))| {
                (last_use.lock().unwrap_or(*accepted_at), *id)
            });
            let Some((used_at, oldest)) = uses.min_by_key(|&(used_at, _)| used_at) else {
                break;
            };
            let delay = min_idle_time.saturating_sub(used_at.elapsed());
            if delay.is_zero() {
                connections
                    .remove(&oldest)
                    .inspect(|(.., task)| task.abort());
            } else if let Ok(Some(id)) = timeout(delay, join_next(&mut tasks)).await {
                connections.remove(&id);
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

async fn join_next(tasks: &mut JoinSet<()>) -> Option<Id> {
    let result = tasks.join_next_with_id().await?;
    Some(result.map_or_else(|error| error.id(), |(id, ())| id))
}

/// Returns the limit of the connections, and how long one must be unused to be closed at that limit.
fn get_limits(state: &ServerState) -> (usize, Duration) {
    if state.holder.get().is_none() {
        return (MAX_WORKER_CONNECTION_COUNT, Duration::ZERO);
    }
    let limit = (cep_transport::get_descriptor_limit() / 2).min(MAX_HOLDER_CONNECTION_COUNT as u64);
    (limit as usize, MIN_HOLDER_IDLE_TIME)
}
