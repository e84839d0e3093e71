//! Accepts connections, and closes the least recently used one when there are too many.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_transport::executor::{ConnectionTask, spawn_connection};
use futures_util::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::connection;
use crate::connection_usage::{SharedUsage, Usage};
use crate::state::ServerState;

/// The limit of the inbound connections of a worker, which must stay below 256 descriptors.
const MAX_WORKER_CONNECTION_COUNT: usize = 128;
/// The limit of the inbound connections of a holder. At most half its descriptors are used.
const MAX_HOLDER_CONNECTION_COUNT: usize = 32_768;
/// The pause after a failed accept, such as for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) async fn accept_connections(listener: TcpListener, state: Arc<ServerState>) {
    let (end_sender, mut ended_ids) = mpsc::unbounded_channel();
    let mut connections: FxHashMap<u64, (SharedUsage, ConnectionTask)> = FxHashMap::default();
    for id in 0.. {
        let socket = tokio::select! {
            Some(id) = ended_ids.recv() => {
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
        if connections.len() >= get_connection_limit(&state) {
            let oldest = connections
                .iter()
                .min_by_key(|(_, (usage, _))| usage.lock().used_at);
            if let Some((&oldest_id, (usage, _))) = oldest {
                usage.lock().is_evicted = true;
                connections.remove(&oldest_id);
            }
        }
        let usage = Arc::new(Mutex::new(Usage {
            used_at: Instant::now(),
            is_evicted: false,
        }));
        let end_sender = end_sender.clone();
        let serve = connection::serve_connection(socket, state.clone(), usage.clone());
        let task = spawn_connection(
            &Handle::current(),
            serve.map(move |()| _ = end_sender.send(id)),
        );
        connections.insert(id, (usage, task));
    }
}

fn get_connection_limit(state: &ServerState) -> usize {
    if state.holder.get().is_none() {
        return MAX_WORKER_CONNECTION_COUNT;
    }
    (cep_transport::get_descriptor_limit() / 2).min(MAX_HOLDER_CONNECTION_COUNT as u64) as usize
}
