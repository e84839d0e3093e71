//! Verifies and stores responses: on other threads if they are large or go to a disk, and otherwise
//! in the connection's task. A write that blocked the event loop would stop the failure detector.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cep_core::worker::Delivery;
use cep_messages::pull::{BlockHeader, ToSource};
use cep_session::run_blocking;
use cep_store::worker::WriteError;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;

use super::connection::{SentPull, SourceError};
use super::{Receiver, ReceiverEvent, split_response};

/// A smaller response is stored in memory before another thread could take it over.
const MIN_OFFLOADED_BYTES: usize = 128 << 10;
/// The limit of one receiver's responses that are stored on other threads at a time.
const MAX_OFFLOADED_RESPONSE_COUNT: usize = 8;

/// The responses of one connection that other threads are storing.
pub(super) type StoreTasks = JoinSet<Result<(), SourceError>>;

/// Returns one permit per response that may be stored on another thread at a time.
pub(super) fn create_offload_permits(runtime: &Handle) -> Arc<Semaphore> {
    Arc::new(Semaphore::new(count_offload_permits(runtime)))
}

fn count_offload_permits(runtime: &Handle) -> usize {
    runtime
        .metrics()
        .num_workers()
        .min(MAX_OFFLOADED_RESPONSE_COUNT)
}

impl Receiver {
    /// Waits for the responses that other threads are storing.
    pub async fn wait_for_writes(&self) {
        let permit_count = count_offload_permits(&self.runtime) as u32;
        drop(self.offload_permits.acquire_many(permit_count).await);
    }

    /// Runs `operation`, which may block on the disk of the store, on one of a few other threads.
    pub async fn access_disk<T: Send + 'static>(
        self: Arc<Self>,
        operation: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let permit = self.offload_permits.clone().acquire_owned().await;
        run_blocking(move || {
            let _permit = permit;
            operation(&self)
        })
        .await
    }
}

/// The unverified answer to a pull.
pub(super) struct Response {
    pub sent: SentPull,
    pub headers: Vec<BlockHeader>,
    pub payload: Bytes,
    pub source_wait: Duration,
}

impl Response {
    /// Stores the response in a new member of `tasks`, so that the connection can decrypt the next
    /// one meanwhile. Without a permit, a response for memory is stored here, and one for a disk
    /// waits. The windows of the pulls bound those that wait. Once `responses` is closed, it is dropped.
    pub fn store(
        self,
        receiver: &Arc<Receiver>,
        tasks: &mut StoreTasks,
        responses: &TaskTracker,
    ) -> Result<(), SourceError> {
        // The token precedes the check, so whoever closes `responses` later waits for it.
        let token = responses.token();
        if responses.is_closed() || !receiver.accept_response(self.sent.pull.id) {
            return Ok(());
        }
        let payload_bytes = self.payload.len();
        let deliver = move |receiver: &Arc<Receiver>| {
            let _token = token;
            self.deliver(receiver)
        };
        if receiver.store.is_on_disk() && payload_bytes > 0 {
            tasks.spawn(receiver.clone().access_disk(deliver));
            return Ok(());
        }
        if payload_bytes >= MIN_OFFLOADED_BYTES
            && receiver.runtime.metrics().num_workers() > 1
            && let Ok(permit) = receiver.offload_permits.clone().try_acquire_owned()
        {
            let receiver = receiver.clone();
            tasks.spawn_blocking(move || {
                let _permit = permit;
                deliver(&receiver)
            });
            return Ok(());
        }
        deliver(receiver)
    }

    fn deliver(self, receiver: &Arc<Receiver>) -> Result<(), SourceError> {
        // The last sync follows the stop, and would miss this write.
        if receiver.state.lock().is_stopped {
            return Err(SourceError::Stopped);
        }
        let delivery = Delivery {
            id: self.sent.pull.id,
            selected_bytes: store_blocks(receiver, &self.sent, &self.headers, &self.payload)?,
            outcomes: self
                .headers
                .into_iter()
                .map(|header| header.outcome)
                .collect(),
            wire_bytes: self.payload.len() as u64,
            source_wait: self.source_wait,
        };
        if let Some(node) = self.sent.pull.node {
            receiver.record_outcomes(node, &delivery.outcomes);
        }
        receiver.update(|worker, now| worker.handle_delivery(now, &delivery));
        Ok(())
    }
}

/// Verifies and writes the served blocks, and returns their selected bytes.
fn store_blocks(
    receiver: &Arc<Receiver>,
    sent: &SentPull,
    headers: &[BlockHeader],
    payload: &[u8],
) -> Result<u64, SourceError> {
    let blocks = split_response(&sent.pull.blocks, headers, payload)?;
    let mut selected_bytes = 0;
    for (index, block) in blocks.iter().enumerate() {
        match (receiver.store).write_block(block.request, block.leaves, block.payload) {
            Ok(byte_count) => {
                selected_bytes += byte_count;
                receiver
                    .received_bytes
                    .fetch_add(byte_count, Ordering::Relaxed);
                if sent.pull.node.is_none() {
                    receiver
                        .relayed_bytes
                        .fetch_add(byte_count, Ordering::Relaxed);
                }
            }
            Err(WriteError::Proof(error)) => {
                tracing::warn!(
                    "a block of segment {} failed verification: {error}",
                    block.request.segment
                );
                receiver.emit(ReceiverEvent::ChecksumFailure);
                if let Some(node) = sent.pull.node {
                    receiver.update_monitor(|monitor, now| monitor.handle_error(now, node));
                }
                // The pull fails as a whole, but its earlier blocks must not be pulled again.
                receiver.update(|worker, _| {
                    blocks[..index].iter().for_each(|block| {
                        worker.handle_verified(block.request.segment, block.leaves, 0);
                    });
                });
                let (version, source, block) =
                    (sent.pull.version, sent.pull.source, block.request.clone());
                return Err(SourceError::Corrupt(Box::new(ToSource::CheckBlock {
                    version,
                    source,
                    block,
                })));
            }
            Err(WriteError::Io(error)) => {
                receiver.emit(ReceiverEvent::Failed(error.into()));
                receiver.stop();
                return Err(SourceError::Stopped);
            }
        }
    }
    Ok(selected_bytes)
}
