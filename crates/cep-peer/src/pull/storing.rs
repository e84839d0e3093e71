//! Verifies and stores responses: as jobs if they are large or go to a disk, and otherwise in the
//! connection's task. A write that blocked that task would stop other readers and the failure detector.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cep_core::source_choice::Source;
use cep_core::worker::Delivery;
use cep_messages::pull::BlockRequest;
use cep_store::worker::WriteError;
use cep_store::{ReceivedBlock, WrittenBlocks};

use super::{Receiver, ReceiverEvent};
use crate::pool::Response;

/// A smaller response is stored in memory before another thread could take it over.
const MIN_JOB_BYTES: usize = 128 << 10;

impl Receiver {
    /// Waits for the responses that are being stored.
    pub async fn wait_for_writes(&self) {
        self.writes.close();
        self.writes.wait().await;
    }

    /// Runs `store`, which stores `payload_bytes`, so that the connection can decrypt the next response
    /// meanwhile. The windows of the pulls bound the responses that wait.
    pub(super) fn start_storing(
        &self,
        payload_bytes: usize,
        store: impl FnOnce() + Send + 'static,
    ) {
        let token = self.writes.token();
        let store = move || {
            let _token = token;
            store();
        };
        if self.store.is_on_disk() && payload_bytes > 0 {
            self.jobs.submit(store);
        } else if payload_bytes >= MIN_JOB_BYTES {
            self.jobs.submit_computation(store);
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
        let blocks = Vec::from_iter(response.blocks.iter().map(|block| ReceivedBlock {
            request: &block.request,
            served: block.get_served_leaves(),
            payload: &block.payload,
        }));
        let has_verified_block = blocks.iter().any(|block| !block.served.is_empty());
        let written = match has_verified_block {
            true => self.store.write_blocks(&blocks),
            false => WrittenBlocks::default(),
        };
        let selected_bytes = written.requested_bytes;
        self.received_bytes
            .fetch_add(selected_bytes, Ordering::Relaxed);
        if source.holder.is_none() {
            self.relayed_bytes
                .fetch_add(selected_bytes, Ordering::Relaxed);
        }
        match written.error {
            None => {}
            Some(WriteError::Proof(error)) => {
                let segment = blocks[written.block_count].request.segment;
                tracing::warn!("a block of segment {segment} failed verification: {error}");
                self.emit_event(ReceiverEvent::ChecksumFailure);
                // The pull fails as a whole, but its earlier blocks must not be pulled again.
                self.update(|worker, _| {
                    for block in &blocks[..written.block_count] {
                        worker.handle_verified(block.request.segment, block.served, 0);
                    }
                });
                return Some(response.blocks.swap_remove(written.block_count).request);
            }
            Some(WriteError::Io(error)) => {
                self.emit_event(ReceiverEvent::Failed(error.into()));
                self.stop();
                return None;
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
