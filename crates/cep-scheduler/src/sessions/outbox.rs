//! Passes the leader's messages to their connections in batches.
//!
//! Waking a connection's task from the leader's thread costs a system call. One task therefore takes
//! each batch, and wakes the connections from within their runtime. See `journal/leader-load.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_messages::session::FromScheduler;
use tokio::runtime;
use tokio::sync::mpsc;

use super::client::Client;

/// The interval of the batches of a busy thread.
const FLUSH_INTERVAL: Duration = Duration::from_millis(1);

type Batch = Vec<(Arc<Client>, FromScheduler)>;

/// Keeps the order of its messages.
pub(super) struct Outbox {
    batch: Batch,
    flushed_at: Instant,
    /// Its task never waits for a connection, and takes less time per message than the leader.
    batches: mpsc::UnboundedSender<Batch>,
}

impl Outbox {
    /// Spawns the task on `runtime`. It ends when the outbox is dropped.
    pub fn start(runtime: &runtime::Handle) -> Self {
        let (batches, mut receiver) = mpsc::unbounded_channel::<Batch>();
        runtime.spawn(async move {
            while let Some(batch) = receiver.recv().await {
                for (client, message) in batch {
                    client.send(message);
                }
            }
        });
        Self {
            batch: Batch::new(),
            flushed_at: Instant::now(),
            batches,
        }
    }

    pub fn push(&mut self, client: &Arc<Client>, message: FromScheduler) {
        self.batch.push((client.clone(), message));
    }

    /// Sends the batch unless the last one was sent within [`FLUSH_INTERVAL`].
    pub fn flush_if_due(&mut self) {
        if !self.batch.is_empty() && self.flushed_at.elapsed() >= FLUSH_INTERVAL {
            self.flush();
        }
    }

    /// Sends the batch. The thread must call this before it waits.
    pub fn flush(&mut self) {
        if !self.batch.is_empty() {
            self.flushed_at = Instant::now();
            // The task ends earlier only with its runtime, and so with the connections.
            let _ = self.batches.send(std::mem::take(&mut self.batch));
        }
    }
}
