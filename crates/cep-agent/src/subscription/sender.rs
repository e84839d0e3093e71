//! Writes the blocks of a subscription to one of its task's sockets.
//!
//! A task so gets only the bytes that it may read, and cannot change those of the cache. One that does
//! not read holds up this connection alone, and keeps one frame in memory.

use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cep_layout::{LEAF_BYTES, RangeSet, RequestLayout};
use cep_peer::internal::agent_protocol::BlockHeader;
use cep_proof::{BlockHashes, Tree, TreeSource};
use cep_store::cache::BlockList;
use cep_transport::{Error, encode_frame};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, timeout};

use super::queue::{Batch, Piece};
use super::{FULL_FRAME_BYTES, Subscription};
use crate::Host;

/// The limit of the data of one frame. The task's copy of it stays in its core's cache.
const MAX_FRAME_BYTES: u64 = 1 << 20;
/// The kernel doubles this, and limits it to `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 1 << 20;
/// Smaller pieces are joined, which saves the task writes and journal records.
const MIN_SHARED_LEAF_COUNT: u64 = (128 << 10) / LEAF_BYTES;
/// After a frame that is not full, the next collects blocks for this share of the subscription's age, up
/// to the limit. On a slow link, a task's CPU time is proportional to its wake-ups.
const DELAY_DIVISOR: u32 = 64;
const MAX_DELAY: Duration = Duration::from_millis(200);
/// How long a blocked write may refer to the memory of the cache.
const SHARED_WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// A task with a download limit gets this many frames per second.
const LIMITED_FRAME_RATE: u64 = 10;

/// Sends blocks of the subscription `token`, until that ends.
pub(crate) async fn send_blocks(
    host: &Host,
    token: u128,
    mut socket: UnixStream,
) -> Result<(), Error> {
    let subscription = host.subscriptions.find(token).ok_or(Error::Closed)?;
    let _ = rustix::net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES);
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
        let leaf_limit = MAX_FRAME_BYTES
            .min(limited_bytes)
            .max(1)
            .div_ceil(LEAF_BYTES);
        // A small window cannot fill a frame, and nothing more is pulled until its bytes are sent.
        let max_delay = match &self.state.lock().stream {
            Some(stream) if stream.task_window_bytes < MAX_FRAME_BYTES => Duration::ZERO,
            _ => MAX_DELAY,
        };
        loop {
            let (Batch { pieces, unloaded }, mut has_more) = self.take_batch(leaf_limit);
            if let Some(block) = unloaded {
                self.load_block(block).await;
                has_more = true;
            }
            if pieces.is_empty() {
                if !has_more {
                    self.has_blocks.notified().await;
                }
                continue;
            }
            let parts = build_frame(self.positions.layout(), pieces);
            let byte_count = parts.iter().map(|part| part.len() as u64).sum();
            let pause = self.limiter.reserve(Instant::now(), byte_count);
            if !pause.is_zero() {
                sleep(pause).await;
            }
            write_frame(socket, parts).await?;
            let delay = max_delay.min(self.started_at.elapsed() / DELAY_DIVISOR);
            if !has_more && byte_count < FULL_FRAME_BYTES && delay >= Duration::from_millis(1) {
                let _ = timeout(delay, self.is_urgent.notified()).await;
            }
        }
    }
}

/// Writes `parts`. They keep whole slabs in memory, so their rest is copied if the task does not read.
async fn write_frame(socket: &mut UnixStream, parts: Vec<Bytes>) -> std::io::Result<()> {
    let mut slices = Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)));
    let mut slices = &mut slices[..];
    while !slices.is_empty() {
        let Ok(result) = timeout(SHARED_WRITE_TIMEOUT, socket.write_vectored(slices)).await else {
            let rest = Vec::from_iter(slices.iter().map(|slice| &**slice)).concat();
            drop(parts);
            return socket.write_all(&rest).await;
        };
        IoSlice::advance_slices(&mut slices, result?);
    }
    Ok(())
}

/// Returns the parts of the frame for `pieces`. Only a large piece refers to the memory of the cache.
fn build_frame(layout: &RequestLayout, pieces: Vec<Piece>) -> Vec<Bytes> {
    let is_small = |piece: &Piece| piece.leaves.count() < MIN_SHARED_LEAF_COUNT;
    let is_joined = |left: &Piece, right: &Piece| {
        left.segment == right.segment && is_small(left) && is_small(right)
    };
    let (mut headers, mut parts, mut buffer) = (Vec::new(), vec![Bytes::new()], Vec::new());
    for pieces in pieces.chunk_by(is_joined) {
        let segment = pieces[0].segment;
        let tree = Tree::new(
            &layout
                .get_segment(segment)
                .expect("a piece is selected")
                .extent,
        );
        let contents = Vec::from_iter(pieces.iter().map(|piece| piece.content.clone()));
        let leaves: RangeSet = pieces.iter().flat_map(|piece| &piece.leaves).collect();
        let (offsets, mut source) = (tree.get_offsets(&leaves), BlockList::new(&contents));
        match contents[0]
            .share_bytes(&offsets)
            .filter(|_| !is_small(&pieces[0]))
        {
            Some(data) => parts.extend([std::mem::take(&mut buffer).into(), data]),
            None => source
                .read_bytes(&offsets, &mut buffer)
                .unwrap_or_else(|never| match never {}),
        }
        let Ok(hashes) = BlockHashes::compute(&tree, &leaves, &mut source);
        buffer.extend_from_slice(hashes.as_bytes());
        headers.push(BlockHeader {
            segment,
            leaves,
            data_bytes: offsets.count() as usize,
            hash_bytes: hashes.as_bytes().len(),
        });
    }
    parts.push(buffer.into());
    parts[0] = encode_frame(&headers, parts.iter().map(|part| part.len() as u32).sum()).into();
    parts.retain(|part| !part.is_empty());
    parts
}
