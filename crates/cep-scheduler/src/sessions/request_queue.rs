//! Commits the registrations and outcomes of requests in batches. Each keeps its own log entry.
//!
//! A job's tasks all register within a second. A call waits here as a small value, and not as a task of the
//! runtime, and few are in the log's pipeline at a time. See `journal/simultaneous-start.md`.

use std::sync::Arc;

use cep_core::leader::{PeerKind, RequestedSession};
use cep_messages::admin::WorkerOrigin;
use cep_messages::log::RequestCommand;
use tokio::sync::{Semaphore, mpsc};

use super::client::{Caller, SessionRoute};

const MAX_BATCH_LENGTH: usize = 256;
/// The limit of the proposed calls of one queue without a result. Any other command waits for these at most.
const MAX_PROPOSED_COUNT: usize = 4096;

/// A validated call that changes the request table.
pub(super) struct RequestChange {
    pub command: RequestCommand,
    /// Set for a registration.
    pub attachment: Option<PendingAttachment>,
}

/// A session that attaches once the log has given it an incarnation.
pub(super) struct PendingAttachment {
    pub route: Arc<SessionRoute>,
    pub session: RequestedSession,
    pub origin: Option<WorkerOrigin>,
}

pub(super) type QueuedCall = Box<(RequestChange, Caller)>;

/// The slots of the connections bound the lengths of both queues.
pub(super) struct RequestQueues {
    foreground: mpsc::UnboundedSender<QueuedCall>,
    /// Has the registrations of [`PeerKind::DelegatedTask`].
    background: mpsc::UnboundedSender<QueuedCall>,
}

impl RequestQueues {
    /// Spawns a task for each queue. They end when the result is dropped.
    pub fn start<F>(commit: impl Fn(Vec<QueuedCall>) -> F + Clone + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let [foreground, background] = [(); 2].map(|()| {
            let (sender, calls) = mpsc::unbounded_channel();
            tokio::spawn(commit_queue(calls, commit.clone()));
            sender
        });
        Self {
            foreground,
            background,
        }
    }

    /// Commits `change`, and then answers `caller`.
    pub fn add_call(&self, change: RequestChange, caller: Caller) {
        let queue = match change.attachment.as_ref().map(|it| it.session.get_kind()) {
            Some(PeerKind::DelegatedTask) => &self.background,
            _ => &self.foreground,
        };
        // The task ends earlier only with its runtime.
        let _ = queue.send(Box::new((change, caller)));
    }
}

/// Spawns `commit` for each batch of `calls`. It never waits to fill one.
async fn commit_queue<T, F>(mut calls: mpsc::UnboundedReceiver<T>, commit: impl Fn(Vec<T>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let (slots, mut batch) = (Arc::new(Semaphore::new(MAX_PROPOSED_COUNT)), Vec::new());
    while calls.recv_many(&mut batch, MAX_BATCH_LENGTH).await > 0 {
        let slots = slots.clone().acquire_many_owned(batch.len() as u32).await;
        let commit = commit(std::mem::take(&mut batch));
        tokio::spawn(async move {
            commit.await;
            drop(slots);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn backlog_is_proposed_in_batches_and_up_to_the_limit() {
        let ((sender, calls), (batch_sender, mut batches)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        (0..2 * MAX_PROPOSED_COUNT).for_each(|index| sender.send(index).unwrap());
        tokio::spawn(commit_queue(calls, move |batch| {
            batch_sender.send(batch).unwrap();
            tokio::time::sleep(Duration::from_secs(2))
        }));
        for start in [0, MAX_PROPOSED_COUNT] {
            tokio::time::sleep(Duration::from_millis(1500)).await;
            let proposed = Vec::from_iter(std::iter::from_fn(|| batches.try_recv().ok()));
            assert_eq!(proposed.len(), MAX_PROPOSED_COUNT / MAX_BATCH_LENGTH);
            assert!(
                proposed
                    .concat()
                    .into_iter()
                    .eq(start..start + MAX_PROPOSED_COUNT)
            );
        }
    }
}
