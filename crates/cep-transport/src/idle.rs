//! Keeps the connections of a finished request briefly, so that the next one needs no handshake.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::task::{Context, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use crate::Connection;

/// Short, because a connection whose host has failed meanwhile looks intact.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_IDLE_COUNT: usize = 64;

/// Outbound connections on which no message is expected. Clones share them.
#[derive(Clone, Default)]
pub struct IdleConnections(Arc<Mutex<IdleState>>);

#[derive(Default)]
struct IdleState {
    /// In ascending order of expiry.
    entries: VecDeque<(Instant, SocketAddr, Connection)>,
    has_expiry_task: bool,
}

impl IdleConnections {
    /// Keeps `connection` to `address`, all of whose requests have been answered.
    pub fn insert(&self, address: SocketAddr, connection: Connection) {
        let Ok(runtime) = Handle::try_current() else {
            return;
        };
        let mut state = self.0.lock();
        if state.entries.len() == MAX_IDLE_COUNT {
            state.entries.pop_front();
        }
        let expiry = Instant::now() + IDLE_TIMEOUT;
        state.entries.push_back((expiry, address, connection));
        if !std::mem::replace(&mut state.has_expiry_task, true) {
            runtime.spawn(close_expired(Arc::downgrade(&self.0)));
        }
    }

    /// Returns the latest connection to `address` that the other end has not closed or written to.
    pub fn take(&self, address: SocketAddr) -> Option<Connection> {
        loop {
            let (expiry, _, mut connection) = {
                let entries = &mut self.0.lock().entries;
                let index = entries.iter().rposition(|entry| entry.1 == address)?;
                entries.remove(index)?
            };
            let (reader, mut context) =
                (&mut connection.reader, Context::from_waker(Waker::noop()));
            if Instant::now() < expiry
                && reader.poll_batched::<()>(&mut context).is_pending()
                && reader.get_partial_frame_bytes() == 0
            {
                return Some(connection);
            }
        }
    }
}

async fn close_expired(state: Weak<Mutex<IdleState>>) {
    let remove_expired = |state: Arc<Mutex<IdleState>>| {
        let (mut state, now) = (state.lock(), Instant::now());
        state.entries.retain(|entry| entry.0 > now);
        state.has_expiry_task = !state.entries.is_empty();
        state.entries.front().map(|entry| entry.0)
    };
    while let Some(expiry) = state.upgrade().and_then(remove_expired) {
        sleep_until(expiry).await;
    }
}
