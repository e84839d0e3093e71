//! Stores the blocks that an agent has verified.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cep_layout::NodeId;
use cep_session::Error;
use cep_store::worker::{AgentBlock, WorkerStore, WriteError};

use super::{Receiver, ReceiverEvent};
use crate::agent::protocol::BlockHeader;

impl Receiver {
    /// Writes the blocks of one frame to `store`, unless their subscription `is_closed`. `data` and `hashes`
    /// have those of all blocks. Returns whether more may follow. Blocks on the disk.
    pub(crate) fn store_agent_blocks(
        self: &Arc<Self>,
        store: &WorkerStore,
        is_closed: &AtomicBool,
        headers: &[BlockHeader],
        mut data: &[u8],
        mut hashes: &[u8],
    ) -> bool {
        let _token = self.writes.token();
        let accepted: Option<Vec<_>> = {
            let mut state = self.state.lock();
            // The next subscription, or the last sync, does not expect these blocks.
            if state.is_stopped || is_closed.load(Ordering::SeqCst) {
                return false;
            }
            let accept = |header: &BlockHeader| {
                (state.worker).accept_agent_block(header.segment, &header.leaves)
            };
            headers.iter().map(accept).collect()
        };
        let Some(accepted) = accepted else {
            return false;
        };
        let blocks = headers.iter().map(|header| AgentBlock {
            segment: header.segment,
            leaves: &header.leaves,
            data: data.split_off(..header.data_bytes).unwrap_or_default(),
            edge_bytes: header.edge_bytes,
            hashes: hashes.split_off(..header.hash_bytes).unwrap_or_default(),
        });
        let byte_counts = match store.write_agent_blocks(blocks) {
            Ok(byte_counts) => byte_counts,
            Err(error) => {
                let error = match error {
                    WriteError::Io(error) => error.into(),
                    WriteError::Proof(error) => Error::failed("store a block of the agent", error),
                };
                self.emit_event(ReceiverEvent::Failed(error));
                self.stop();
                return false;
            }
        };
        for counter in [&self.received_bytes, &self.agent_bytes] {
            counter.fetch_add(byte_counts.iter().sum(), Ordering::Relaxed);
        }
        self.update(|worker, now| {
            for (block, byte_count) in accepted.into_iter().zip(byte_counts) {
                worker.handle_agent_block(now, block, byte_count);
            }
        });
        true
    }

    /// Returns whether this process has recently found the lease of any of `nodes` expired.
    pub(crate) fn has_lost_holder(&self, nodes: &[NodeId]) -> bool {
        self.pool.update_monitor(|monitor, now| {
            (nodes.iter()).any(|&node| monitor.get_loss_time(now, node).is_some())
        })
    }

    /// Returns those of the received bytes that came from an agent.
    pub fn get_agent_bytes(&self) -> u64 {
        self.agent_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether [`Self::stop`] has been called.
    pub fn is_stopped(&self) -> bool {
        self.state.lock().is_stopped
    }
}
