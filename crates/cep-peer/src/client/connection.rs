//! The task of one pooled connection: merges the queued blocks of all reads into pulls.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use cep_layout::{LEAF_BYTES, VersionId};
use cep_messages::cache::CACHE_PEER;
use cep_messages::pull::{
    BlockHeader, BlockOutcome, BlockRequest, FromSource, MAX_PENDING_PULL_COUNT,
    MAX_PULL_BLOCK_COUNT, Pull, ToSource,
};
use cep_transport::{Connection, Endpoint, FrameWriter};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::statistics::SharedStatistics;
use crate::pull::split_response;
use crate::source::connect_source;

/// The blocks of a holder fail when it has sent no byte for this long. Its connection stays.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(1200);
/// The interval at which a connection is checked for a stall.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A connection is closed after this long without a pull.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Blocks are added to a pull until it has this many bytes.
const PULL_BYTES: u64 = 256 << 10;
/// No pull is sent while this many bytes are outstanding.
const WINDOW_BYTES: u64 = 4 << 20;
/// The limit of the outstanding pulls. A holder may still count some that it has just answered.
const MAX_OUTSTANDING_PULL_COUNT: usize = MAX_PENDING_PULL_COUNT / 2;

/// Why a holder has not delivered a block. A busy holder is preferred to a failed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Refusal {
    Busy,
    Failed,
}

/// What a pull asks of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PullKind {
    /// Its published bytes, or the address of their cache.
    Referable,
    /// Its published bytes.
    Published,
    /// Its published bytes for a cache, however busy it is. The cache's reader needs the leaves
    /// `read_ahead` too.
    Fill { read_ahead: Range<u64> },
    /// The bytes in its cache.
    Cached,
}

/// A holder's answer for one block. If the connection fails, there is none.
pub(super) enum BlockReply {
    /// The unverified payload of all requested leaves.
    Served(Bytes),
    /// The holder lacks some of the leaves.
    Absent,
    Busy,
    /// The block is to be pulled from this cache, or else again.
    Referred(Option<SocketAddr>),
}

#[derive(Debug, thiserror::Error)]
enum ConnectionError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error("a response does not match its pull")]
    Malformed,
}

struct QueuedBlock {
    version: VersionId,
    kind: PullKind,
    request: BlockRequest,
    reply: oneshot::Sender<BlockReply>,
}

/// A pull that awaits its response.
#[derive(Default)]
struct SentPull {
    requests: Vec<BlockRequest>,
    replies: Vec<oneshot::Sender<BlockReply>>,
    byte_count: u64,
}

/// A handle to a connection. After it is dropped, the submitted blocks are still answered.
pub(super) struct HolderConnection(mpsc::UnboundedSender<QueuedBlock>);

impl HolderConnection {
    pub fn open(endpoint: Endpoint, address: SocketAddr, statistics: SharedStatistics) -> Self {
        let (sender, mut blocks) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut pipeline = Pipeline {
                statistics,
                ..Pipeline::default()
            };
            if let Err(error) = pipeline.run(&endpoint, address, &mut blocks).await {
                tracing::debug!("the connection to holder {address} has ended: {error}");
            }
        });
        Self(sender)
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    pub fn submit(
        &self,
        version: VersionId,
        request: BlockRequest,
        kind: PullKind,
    ) -> oneshot::Receiver<BlockReply> {
        let (reply, receiver) = oneshot::channel();
        // If the task has just ended, `receiver` reports that.
        let _ = self.0.send(QueuedBlock {
            version,
            kind,
            request,
            reply,
        });
        receiver
    }
}

#[derive(Default)]
struct Pipeline {
    queue: VecDeque<QueuedBlock>,
    sent_pulls: FxHashMap<u64, SentPull>,
    outstanding_bytes: u64,
    pull_count: u64,
    statistics: SharedStatistics,
}

impl Pipeline {
    async fn run(
        &mut self,
        endpoint: &Endpoint,
        address: SocketAddr,
        blocks: &mut mpsc::UnboundedReceiver<QueuedBlock>,
    ) -> Result<(), ConnectionError> {
        let mut connect = pin!(connect_source(endpoint, address));
        let connection = loop {
            match timeout(STALL_TIMEOUT, &mut connect).await {
                Ok(connection) => break connection?,
                Err(_) if blocks.is_closed() => return Ok(()),
                Err(_) => while blocks.try_recv().is_ok() {},
            }
        };
        let Connection {
            mut reader,
            mut writer,
            ..
        } = connection;
        let mut check_timer = pin!(sleep(CHECK_INTERVAL));
        let (mut active_at, mut partial_bytes) = (Instant::now(), 0);
        let (mut is_open, mut needs_flush) = (true, false);
        while is_open || self.has_waiting_block() {
            tokio::select! {
                biased;
                block = blocks.recv(), if is_open => {
                    is_open = block.is_some();
                    if !self.has_waiting_block() {
                        active_at = Instant::now();
                    }
                    self.queue.extend(block);
                    self.queue.extend(std::iter::from_fn(|| blocks.try_recv().ok()));
                }
                result = writer.flush(), if needs_flush => {
                    result?;
                    needs_flush = false;
                }
                frame = reader.read_with_payload() => {
                    let (message, payload) = frame?;
                    (active_at, partial_bytes) = (Instant::now(), 0);
                    self.handle_message(message, &payload)?;
                }
                () = &mut check_timer => {
                    check_timer.as_mut().reset(Instant::now() + CHECK_INTERVAL);
                    if reader.get_partial_frame_bytes() != partial_bytes {
                        (active_at, partial_bytes) = (Instant::now(), reader.get_partial_frame_bytes());
                    }
                    if self.has_waiting_block() && active_at.elapsed() >= STALL_TIMEOUT {
                        self.queue.clear();
                        self.sent_pulls.values_mut().for_each(|pull| pull.replies.clear());
                    }
                    if active_at.elapsed() >= IDLE_TIMEOUT {
                        blocks.close();
                    }
                }
            }
            needs_flush |= self.queue_pulls(&mut writer)?;
        }
        Ok(())
    }

    fn has_waiting_block(&self) -> bool {
        !self.queue.is_empty()
            || self
                .sent_pulls
                .values()
                .any(|pull| !pull.replies.is_empty())
    }

    /// Turns queued blocks into pulls while the window allows. Returns whether there were any.
    fn queue_pulls(&mut self, writer: &mut FrameWriter) -> Result<bool, ConnectionError> {
        let previous_count = self.pull_count;
        while self.outstanding_bytes < WINDOW_BYTES
            && self.sent_pulls.len() < MAX_OUTSTANDING_PULL_COUNT
            && let Some(first) = self.queue.front()
        {
            let (version, kind) = (first.version, first.kind.clone());
            let sent = self.take_blocks(version, &kind);
            if sent.requests.is_empty() {
                continue;
            }
            self.pull_count += 1;
            writer.queue(&ToSource::Pull(Pull {
                id: self.pull_count,
                version,
                source: (kind == PullKind::Cached).then_some(CACHE_PEER),
                rank: None,
                priority: 0,
                is_optional: !matches!(kind, PullKind::Fill { .. }),
                is_referable: kind == PullKind::Referable,
                is_test: false,
                node: None,
                blocks: sent.requests.clone(),
                read_ahead: match kind {
                    PullKind::Fill { read_ahead } => read_ahead,
                    _ => 0..0,
                },
            }))?;
            self.statistics.lock().direct_pull_count += 1;
            self.outstanding_bytes += sent.byte_count;
            self.sent_pulls.insert(self.pull_count, sent);
        }
        Ok(self.pull_count > previous_count)
    }

    /// Removes the blocks of one pull of `version` from the queue, and skips cancelled ones.
    fn take_blocks(&mut self, version: VersionId, kind: &PullKind) -> SentPull {
        let mut pull = SentPull::default();
        while pull.byte_count < PULL_BYTES
            && pull.requests.len() < MAX_PULL_BLOCK_COUNT
            && let Some(block) = self
                .queue
                .pop_front_if(|block| (block.version, &block.kind) == (version, kind))
        {
            if !block.reply.is_closed() {
                pull.byte_count += block.request.leaves.count() * LEAF_BYTES;
                pull.requests.push(block.request);
                pull.replies.push(block.reply);
            }
        }
        pull
    }

    fn handle_message(
        &mut self,
        message: FromSource,
        payload: &Bytes,
    ) -> Result<(), ConnectionError> {
        match message {
            FromSource::Blocks { id, blocks, .. } => {
                self.statistics.lock().direct_wire_bytes += payload.len() as u64;
                deliver_blocks(self.remove_pull(id)?, &blocks, payload)
            }
            FromSource::Busy { id } => {
                self.statistics.lock().busy_pull_count += 1;
                let replies = self.remove_pull(id)?.replies.into_iter();
                for reply in replies.chain(self.queue.drain(..).map(|block| block.reply)) {
                    let _ = reply.send(BlockReply::Busy);
                }
                Ok(())
            }
            FromSource::Referred { id, caches } => {
                // The pull is counted when it is sent again.
                self.statistics.lock().direct_pull_count -= 1;
                for (reply, cache) in self.remove_pull(id)?.replies.into_iter().zip(caches) {
                    let _ = reply.send(BlockReply::Referred(cache));
                }
                Ok(())
            }
            FromSource::Deferred { id } if self.sent_pulls.contains_key(&id) => Ok(()),
            _ => Err(ConnectionError::Malformed),
        }
    }

    fn remove_pull(&mut self, id: u64) -> Result<SentPull, ConnectionError> {
        let pull = self
            .sent_pulls
            .remove(&id)
            .ok_or(ConnectionError::Malformed)?;
        self.outstanding_bytes -= pull.byte_count;
        Ok(pull)
    }
}

fn deliver_blocks(
    pull: SentPull,
    headers: &[BlockHeader],
    payload: &Bytes,
) -> Result<(), ConnectionError> {
    let served =
        split_response(&pull.requests, headers, payload).map_err(|_| ConnectionError::Malformed)?;
    let mut served = served.into_iter().peekable();
    for ((request, header), reply) in pull.requests.iter().zip(headers).zip(pull.replies) {
        let block = served
            .next_if(|block| std::ptr::eq(block.request, request))
            .filter(|_| header.outcome == BlockOutcome::Complete);
        // The read may have been cancelled.
        let _ = reply.send(block.map_or(BlockReply::Absent, |block| {
            BlockReply::Served(payload.slice_ref(block.payload))
        }));
    }
    Ok(())
}
