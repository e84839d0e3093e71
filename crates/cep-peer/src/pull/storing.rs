//! Verifies and stores responses: on other threads if they are large or go to a disk, and otherwise
//! in the connection's task. A write that blocked the event loop would stop the failure detector.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cep_core::source_choice::Source;
use cep_core::worker::Delivery;
use cep_messages::pull::BlockRequest;
use cep_session::run_blocking;
use cep_store::worker::WriteError;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::{Receiver, ReceiverEvent};
use crate::pool::Response;

/// A smaller response is stored in memory before another thread could take it over.
const MIN_OFFLOADED_BYTES: usize = 128 << 10;
/// The limit of one receiver's responses that are stored on other threads at a time.
const MAX_OFFLOADED_RESPONSE_COUNT: usize = 8;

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

    /// Runs `store`, which stores `payload_bytes`, on another thread, so that the connection can decrypt
    /// the next response meanwhile. Without a permit, a response for memory is stored here, and one for
    /// a disk waits in a task. The windows of the pulls bound those that wait.
    pub(super) fn start_storing(
        self: &Arc<Self>,
        payload_bytes: usize,
        store: impl FnOnce() + Send + 'static,
    ) {
        if self.store.is_on_disk() && payload_bytes > 0 {
            self.runtime.spawn(self.clone().access_disk(|_| store()));
        } else if payload_bytes >= MIN_OFFLOADED_BYTES
            && self.runtime.metrics().num_workers() > 1
            && let Ok(permit) = self.offload_permits.clone().try_acquire_owned()
        {
            self.runtime.spawn_blocking(move || {
                let _permit = permit;
                store();
            });
        } else {
            store();
        }
    }

    /// Verifies and writes `response`, and delivers it to the state machine. Returns the first block
    /// that is corrupt, if any. The pull then stays accepted until its source is failed.
    pub(super) fn store_response(
        self: &Arc<Self>,
        source: Source,
        mut response: Response,
    ) -> Option<BlockRequest> {
        // The last sync follows the stop, and would miss this write.
        if self.state.lock().is_stopped {
            return None;
        }
        let (mut selected_bytes, mut has_verified_block) = (0, false);
        for (index, block) in response.blocks.iter().enumerate() {
            let leaves = block.get_served_leaves();
            if leaves.is_empty() {
                continue;
            }
            let byte_count = match self
                .store
                .write_block(&block.request, leaves, &block.payload)
            {
                Ok(byte_count) => byte_count,
                Err(WriteError::Proof(error)) => {
                    let segment = block.request.segment;
                    tracing::warn!("a block of segment {segment} failed verification: {error}");
                    self.emit(ReceiverEvent::ChecksumFailure);
                    // The pull fails as a whole, but its earlier blocks must not be pulled again.
                    self.update(|worker, _| {
                        for block in &response.blocks[..index] {
                            worker.handle_verified(
                                block.request.segment,
                                block.get_served_leaves(),
                                0,
                            );
                        }
                    });
                    return Some(response.blocks.swap_remove(index).request);
                }
                Err(WriteError::Io(error)) => {
                    self.emit(ReceiverEvent::Failed(error.into()));
                    self.stop();
                    return None;
                }
            };
            (selected_bytes, has_verified_block) = (selected_bytes + byte_count, true);
            self.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
            if source.holder.is_none() {
                self.relayed_bytes.fetch_add(byte_count, Ordering::Relaxed);
            }
        }
        if has_verified_block {
            self.pool.report_verified_block(source);
        }
        let delivery = Delivery {
            id: response.id,
            selected_bytes,
            wire_bytes: response.count_payload_bytes() as u64,
            source_wait: response.source_wait,
            outcomes: Vec::from_iter(response.blocks.into_iter().map(|block| block.outcome)),
        };
        self.update(|worker, now| worker.handle_delivery(now, &delivery));
        None
    }
}
