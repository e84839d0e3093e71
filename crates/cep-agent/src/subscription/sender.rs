//! Copies the blocks of a subscription to the shared buffer of one thread of its task.
//!
//! A task so gets only the bytes that it may read, and cannot change those of the cache. One that does
//! not read holds up this connection alone, and keeps only that buffer in memory.

use std::sync::Arc;

use cep_layout::{LEAF_BYTES, RangeSet, RequestLayout};
use cep_peer::internal::agent_buffer::{SLOT_BYTES, SLOT_COUNT, SendBuffer};
use cep_peer::internal::agent_protocol::{BlockFrame, BlockHeader};
use cep_proof::{BlockHashes, Tree};
use cep_store::cache::BlockList;
use cep_store::worker::separate_run;
use cep_transport::{Error, encode_frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, timeout_at};

use super::queue::{Batch, Piece};
use crate::host::{Host, Subscription};

/// Smaller pieces are joined even across a gap, which saves the task journal records.
const MIN_SEPARATE_LEAF_COUNT: u64 = (32 << 10) / LEAF_BYTES;
/// A task with a download limit gets this many frames per second.
const LIMITED_FRAME_RATE: u64 = 10;

/// Sends blocks of the subscription `token`, until that ends.
pub(crate) async fn send_blocks(
    host: &Host,
    token: u128,
    mut socket: UnixStream,
) -> Result<(), Error> {
    let subscription = host.subscriptions.find(token).ok_or(Error::Closed)?;
    let send = subscription.send_frames(&mut socket);
    let result = subscription.end.run_until_cancelled(send).await;
    // A frame may be lost, and only the task knows what it has.
    subscription.end.cancel();
    result.unwrap_or(Ok(()))
}

impl Subscription {
    async fn send_frames(self: &Arc<Self>, socket: &mut UnixStream) -> Result<(), Error> {
        let limited_bytes = self
            .download_limit
            .map_or(u64::MAX, |rate| rate / LIMITED_FRAME_RATE);
        let leaf_limit = limited_bytes
            .clamp(1, SLOT_BYTES as u64)
            .div_ceil(LEAF_BYTES);
        let mut buffer = SendBuffer::create(&*socket)?;
        let mut free_slots = Vec::from_iter((0..SLOT_COUNT).rev());
        loop {
            if free_slots.is_empty() {
                let mut released = [0; SLOT_COUNT as usize];
                let count = socket.read(&mut released).await?;
                free_slots.extend(&released[..count]);
            }
            let slot = free_slots.pop().ok_or(Error::Closed)?;
            let data = buffer.get_slot(slot).ok_or(Error::Closed)?;
            let pieces = self.wait_for_pieces(leaf_limit).await;
            let (blocks, hashes) = copy_pieces(&self.layout, pieces, data);
            let data_bytes: usize = blocks.iter().map(|block| block.data_bytes).sum();
            let pause = (self.limiter).reserve(Instant::now(), (data_bytes + hashes.len()) as u64);
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let mut frame = encode_frame(&BlockFrame { slot, blocks }, hashes.len() as u32);
            frame.extend(hashes);
            socket.write_all(&frame).await?;
        }
    }

    /// Returns at least one piece, and at most `leaf_limit` leaves.
    async fn wait_for_pieces(self: &Arc<Self>, leaf_limit: u64) -> Vec<Piece> {
        loop {
            let due_at = self.state.lock().due_at;
            match due_at {
                None => self.due_changed.notified().await,
                Some(time) if time > Instant::now() => {
                    let _ = timeout_at(time, self.due_changed.notified()).await;
                }
                Some(_) => {
                    let Batch { pieces, unloaded } = self.take_batch(leaf_limit);
                    if let Some(block) = unloaded {
                        self.load_block(block).await;
                    }
                    if !pieces.is_empty() {
                        return pieces;
                    }
                }
            }
        }
    }
}

/// Copies the data of `pieces` to `output`, and returns their headers and their hashes.
fn copy_pieces(
    layout: &RequestLayout,
    pieces: Vec<Piece>,
    mut output: &mut [u8],
) -> (Vec<BlockHeader>, Vec<u8>) {
    let is_small = |piece: &Piece| piece.leaves.count() < MIN_SEPARATE_LEAF_COUNT;
    // The task writes adjacent pieces with one call.
    let are_adjacent = |left: &Piece, right: &Piece| {
        let [left_leaves, right_leaves] =
            [left, right].map(|piece| piece.leaves.bounds().unwrap_or_default());
        (layout.find_selected_leaf(left.segment, left_leaves.end))
            .is_none_or(|leaf| leaf >= right_leaves.start)
    };
    let is_joined = |left: &Piece, right: &Piece| {
        left.segment == right.segment
            && (is_small(left) && is_small(right) || are_adjacent(left, right))
    };
    let (mut headers, mut hashes, mut edges) = (Vec::new(), Vec::new(), Vec::new());
    for pieces in pieces.chunk_by(is_joined) {
        let segment = pieces[0].segment;
        let record = layout.get_segment(segment).expect("a piece is selected");
        let tree = Tree::new(&record.extent);
        let mut runs = Vec::new();
        for piece in pieces {
            let offsets = tree.get_offsets(&piece.leaves);
            (piece.content).visit_runs(&offsets, |offset, data| runs.push((offset, data)));
        }
        runs.sort_by_key(|&(offset, _)| offset);
        let (selected, free_bytes) = (layout.get_selected_extent(segment), output.len());
        let mut append = |data: &[u8]| {
            let target = output.split_off_mut(..data.len());
            target.expect("a batch fits a slot").copy_from_slice(data);
        };
        edges.clear();
        for (offset, data) in runs {
            separate_run(selected, offset, data, |_, data| append(data), &mut edges);
        }
        append(&edges);
        let leaves: RangeSet = pieces.iter().flat_map(|piece| &piece.leaves).collect();
        let start = hashes.len();
        if let [piece] = pieces
            && piece.leaves == piece.content.leaves
        {
            hashes.extend_from_slice(piece.content.hashes().as_bytes());
        } else {
            let contents = Vec::from_iter(pieces.iter().map(|piece| piece.content.clone()));
            let Ok(computed) = BlockHashes::compute(&tree, &leaves, &mut BlockList::new(&contents));
            hashes.extend_from_slice(computed.as_bytes());
        }
        headers.push(BlockHeader {
            segment,
            leaves,
            data_bytes: free_bytes - output.len(),
            edge_bytes: edges.len(),
            hash_bytes: hashes.len() - start,
        });
    }
    (headers, hashes)
}
