//! Serves one inbound connection: reads requests, and answers each pull in its own task.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use cep_layout::{LEAF_BYTES, VersionId};
use cep_messages::pull::{
    Absence, BlockHeader, BlockOutcome, BlockRequest, FromSource, MAX_PENDING_PULL_COUNT,
    MAX_PULL_BLOCK_COUNT, MAX_PULL_LEAF_COUNT, MAX_REQUEST_FRAME_BYTES, MAX_RESPONSE_FRAME_BYTES,
    Pull, ToSource,
};
use cep_store::BlockSource;
use cep_transport::{FrameWriter, SharedStream, answer_ping};
use futures_util::future::poll_immediate;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::listener::LastUse;
use super::send_queue::{Admission, Precedence};
use super::socket::select_congestion_control;
use super::{Origin, ServerState, count_pull_bytes, relay};

/// The responses of one connection that are read or written at once. It bounds their memory.
const MAX_ACTIVE_RESPONSE_COUNT: usize = 8;
/// A pull that waits this long for a holder's disk or link is reported to its receiver as deferred.
const DEFERRAL_DELAY: Duration = Duration::from_millis(5);
/// The interval at which a waiting optional pull checks whether the server has become busy.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A connection is closed when one response cannot be written for this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
enum ServeError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error("a request exceeds {MAX_PULL_BLOCK_COUNT} blocks or {MAX_PULL_LEAF_COUNT} leaves")]
    PullTooLarge,
    #[error("more than {MAX_PENDING_PULL_COUNT} requests are pending")]
    TooManyPulls,
    #[error("a response could not be written within {WRITE_TIMEOUT:?}")]
    WriteTimeout,
}

/// The part of a connection that its tasks share.
struct Responder {
    state: Arc<ServerState>,
    stream: Arc<SharedStream>,
    /// None after a failed write, which may have left part of a frame on the connection.
    writer: Mutex<Option<FrameWriter>>,
    active_responses: Semaphore,
    pending_pull_count: AtomicUsize,
}

/// The blocks of a pull, ready to be sent.
#[derive(Default)]
pub(super) struct Response {
    pub headers: Vec<BlockHeader>,
    pub payload: Vec<u8>,
}

impl Response {
    /// Reads the blocks of `pull`. It blocks on disk I/O.
    pub fn read(source: &dyn BlockSource, pull: &Pull) -> Self {
        let byte_count = count_pull_bytes(pull) as usize;
        let mut payload = Vec::with_capacity(byte_count + byte_count / 8);
        let headers = pull.blocks.iter().map(|block| {
            let start = payload.len();
            let outcome = source.read_block(pull.version, block, &mut payload);
            BlockHeader {
                outcome,
                payload_bytes: (payload.len() - start) as u32,
            }
        });
        Self {
            headers: headers.collect(),
            payload,
        }
    }

    /// Returns a response to `pull` without any data.
    pub fn absent(pull: &Pull, reason: Absence) -> Self {
        let header = BlockHeader {
            outcome: BlockOutcome::absent(reason),
            payload_bytes: 0,
        };
        Self {
            headers: vec![header; pull.blocks.len()],
            payload: Vec::new(),
        }
    }
}

pub(super) async fn serve_connection(
    socket: TcpStream,
    state: Arc<ServerState>,
    last_use: LastUse,
) {
    match read_requests(socket, state, last_use).await {
        Ok(()) | Err(ServeError::Transport(cep_transport::Error::Closed)) => {}
        Err(error) => tracing::debug!("closing an inbound connection: {error}"),
    }
}

async fn read_requests(
    socket: TcpStream,
    state: Arc<ServerState>,
    last_use: LastUse,
) -> Result<(), ServeError> {
    let Some(socket) = answer_ping(socket, || state.get_probe_reply()).await? else {
        return Ok(());
    };
    select_congestion_control(&socket);
    let mut connection = state
        .endpoint
        .accept(socket, MAX_REQUEST_FRAME_BYTES)
        .await?;
    connection
        .writer
        .set_max_frame_bytes(MAX_RESPONSE_FRAME_BYTES);
    let responder = Arc::new(Responder {
        state,
        stream: Arc::new(connection.writer.get_ref().clone()),
        writer: Mutex::new(Some(connection.writer)),
        pending_pull_count: AtomicUsize::new(0),
        active_responses: Semaphore::new(MAX_ACTIVE_RESPONSE_COUNT),
    });
    let mut tasks = JoinSet::new();
    *last_use.lock() = Some(Instant::now());
    loop {
        let request = tokio::select! {
            biased;
            Some(result) = tasks.join_next() => {
                result.unwrap_or(Ok(()))?;
                continue;
            }
            request = connection.reader.read::<ToSource>() => request?,
        };
        *last_use.lock() = Some(Instant::now());
        if tasks.len() >= MAX_PENDING_PULL_COUNT {
            return Err(ServeError::TooManyPulls);
        }
        let responder = responder.clone();
        match request {
            ToSource::Pull(pull) => {
                check_size(&pull.blocks)?;
                tasks.spawn(responder.answer_pull(pull));
            }
            ToSource::Probe => {
                let reply = FromSource::ProbeReply(responder.state.get_probe_reply());
                tasks.spawn(async move { responder.send(&reply, &[]).await });
            }
            ToSource::CheckBlock {
                version,
                source,
                block,
            } => {
                check_size(std::slice::from_ref(&block))?;
                // The receiver closes the connection next, which must not cancel the check.
                return check_block(responder.state.find_origin(source), version, block).await;
            }
        }
    }
}

fn check_size(blocks: &[BlockRequest]) -> Result<(), ServeError> {
    let leaf_count = blocks
        .iter()
        .map(|block| block.leaves.count())
        .fold(0, u64::saturating_add);
    let is_addressable = |block: &BlockRequest| {
        block
            .leaves
            .bounds()
            .is_none_or(|bounds| bounds.end <= u64::MAX / LEAF_BYTES)
    };
    if blocks.len() > MAX_PULL_BLOCK_COUNT
        || leaf_count > MAX_PULL_LEAF_COUNT
        || !blocks.iter().all(is_addressable)
    {
        return Err(ServeError::PullTooLarge);
    }
    Ok(())
}

async fn check_block(
    origin: Origin<'_>,
    version: VersionId,
    block: BlockRequest,
) -> Result<(), ServeError> {
    let source: Arc<dyn BlockSource> = match origin {
        Origin::Holder(holder) => holder.get_source(),
        Origin::Relay(relay) => relay.get_store().clone(),
        Origin::None => return Ok(()),
    };
    let _ = tokio::task::spawn_blocking(move || source.check_block(version, &block)).await;
    Ok(())
}

impl Responder {
    async fn answer_pull(self: Arc<Self>, pull: Pull) -> Result<(), ServeError> {
        let (id, received_at) = (pull.id, Instant::now());
        let origin = self.state.find_origin(pull.source);
        // A wait for a relay's own source, or behind a backlog, is seldom brief.
        let is_deferral_likely =
            matches!(origin, Origin::Relay(_)) || self.state.send_queue.has_backlog();
        let _pending = self.state.contention.add_pull(&self.pending_pull_count);
        let mut prepare = pin!(async {
            tokio::select! {
                biased;
                () = self.wait_until_busy(), if pull.is_optional => None,
                prepared = self.prepare_response(origin, pull) => Some(prepared),
            }
        });
        let prompt = if is_deferral_likely {
            poll_immediate(&mut prepare).await
        } else {
            timeout(DEFERRAL_DELAY, &mut prepare).await.ok()
        };
        let prepared = if let Some(prepared) = prompt {
            prepared
        } else {
            // The notice is sent concurrently, because the first ticket holds up the queue.
            let notice = FromSource::Deferred { id };
            let (prepared, result) = tokio::join!(prepare, self.send(&notice, &[]));
            result.map(|()| prepared)?
        };
        let Some((response, admission, _permit)) = prepared else {
            return self.send(&FromSource::Busy { id }, &[]).await;
        };
        let wait_us = received_at.elapsed().as_micros() as u64;
        let message = FromSource::Blocks {
            id,
            blocks: response.headers,
            wait_us,
        };
        let mut send = pin!(self.send(&message, &response.payload));
        // What the socket does not take at once waits for this receiver, and not for the link.
        let first_attempt = poll_immediate(&mut send).await;
        drop(admission);
        match first_attempt {
            Some(result) => result,
            None => send.await,
        }
    }

    async fn wait_until_busy(&self) {
        let (contention, queue) = (&self.state.contention, &self.state.send_queue);
        while !contention.is_busy(Instant::now(), queue.has_backlog()) {
            tokio::time::sleep(BUSY_POLL_INTERVAL).await;
        }
    }

    /// Waits for the data of `pull`, reads it, and waits for the link.
    async fn prepare_response(
        &self,
        origin: Origin<'_>,
        pull: Pull,
    ) -> (Response, Admission<'_>, Option<SemaphorePermit<'_>>) {
        let precedence = Precedence::from(&pull);
        let lacking = match &origin {
            Origin::Relay(receiver) => relay::wait_for_leaves(receiver, &pull).await,
            _ => Vec::new(),
        };
        let permit = self.active_responses.acquire().await.ok();
        let response = match origin {
            Origin::Holder(holder) => holder.read(Arc::new(pull)).await,
            Origin::Relay(receiver) => relay::read_blocks(&receiver, &pull, &lacking),
            Origin::None => Response::absent(&pull, Absence::Unready),
        };
        let byte_count = response.payload.len() as u64;
        let admission = self
            .state
            .send_queue
            .admit(precedence, byte_count, &self.stream)
            .await;
        (response, admission, permit)
    }

    async fn send(&self, message: &FromSource, payload: &[u8]) -> Result<(), ServeError> {
        let mut slot = self.writer.lock().await;
        let mut writer = slot.take().ok_or(cep_transport::Error::Closed)?;
        let write = timeout(WRITE_TIMEOUT, writer.send_with_payload(message, payload));
        write.await.map_err(|_| ServeError::WriteTimeout)??;
        *slot = Some(writer);
        Ok(())
    }
}
