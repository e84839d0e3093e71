//! The task of one connection to a source: sends pulls and receives their responses.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_core::worker::{Completion, PathError, PlannedPull};
use cep_messages::cache::is_cache_peer;
use cep_messages::pull::{BlockRequest, FromSource, Pull, ToSource};
use cep_transport::{Connection, FrameReader, FrameWriter};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use super::pings::classify_error;
use super::response::MalformedResponse;
use super::storing::{Response, StoreTasks};
use super::{Receiver, SourceRequest};
use crate::source::{connect_source, request_check, select_read_ahead};

/// The shortest interval at which the arrival of part of a frame is reported as activity.
const ACTIVITY_INTERVAL: Duration = Duration::from_millis(400);
/// A connection yields to the event loop after a response that took this long to store.
const MAX_POLL_DURATION: Duration = Duration::from_micros(500);
/// How long a source may take to check a block that has failed verification.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub(super) enum SourceError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error(transparent)]
    Malformed(#[from] MalformedResponse),
    #[error("a block failed verification")]
    Corrupt(Box<ToSource>),
    #[error("the receiver has stopped")]
    Stopped,
}

impl SourceError {
    pub fn classify(&self) -> PathError {
        match self {
            Self::Transport(error) => classify_error(error),
            Self::Malformed(_) => PathError::Rejection,
            Self::Corrupt(_) => PathError::FailedProof,
            Self::Stopped => PathError::Local,
        }
    }
}

/// A pull that awaits its response.
pub(super) struct SentPull {
    pub pull: Pull,
}

const TAKEN_ONCE: &str = "the connection is taken only after the exchange";

/// The use of a connection by one receiver. If that completes, the connection goes to the next one.
struct Exchange<'a> {
    receiver: &'a Arc<Receiver>,
    address: SocketAddr,
    /// `None` after a failure.
    connection: Option<Connection>,
    sent_pulls: FxHashMap<u64, SentPull>,
    /// Whether every request was a pull, so that `sent_pulls` has all that are unanswered.
    is_reusable: bool,
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take()
            && self.is_reusable
            && self.sent_pulls.is_empty()
            && self.receiver.inspect(|worker| worker.get_completion()) == Some(Completion::Complete)
        {
            self.receiver
                .endpoint
                .idle_sources
                .insert(self.address, connection);
        }
    }
}

/// Connects, and runs until the connection fails. No slowness of the source ends it.
pub(super) async fn exchange_messages(
    receiver: &Arc<Receiver>,
    address: SocketAddr,
    requests: mpsc::UnboundedReceiver<SourceRequest>,
    responses: &TaskTracker,
) -> Result<Infallible, SourceError> {
    let connection = match receiver.endpoint.idle_sources.take(address) {
        // It is no evidence that the source still runs.
        Some(connection) => connection,
        None => {
            let connection = connect_source(&receiver.endpoint, address).await?;
            receiver.update(|worker, now| worker.handle_activity(now, address));
            connection
        }
    };
    let mut exchange = Exchange {
        receiver,
        address,
        connection: Some(connection),
        sent_pulls: FxHashMap::default(),
        is_reusable: true,
    };
    let mut store_tasks = StoreTasks::new();
    let Err(error) = run_connection(&mut exchange, requests, &mut store_tasks, responses).await;
    let mut connection = exchange.connection.take().expect(TAKEN_ONCE);
    // The failure ends the pulls of all connections to the source, so it must follow the delivery
    // of every response that they have accepted.
    responses.close();
    responses.wait().await;
    if let SourceError::Corrupt(check) = &error {
        let _ = timeout(CHECK_TIMEOUT, request_check(&mut connection, check)).await;
    }
    Err(error)
}

async fn run_connection(
    exchange: &mut Exchange<'_>,
    mut requests: mpsc::UnboundedReceiver<SourceRequest>,
    store_tasks: &mut StoreTasks,
    responses: &TaskTracker,
) -> Result<Infallible, SourceError> {
    let (receiver, address, sent_pulls) = (
        exchange.receiver,
        exchange.address,
        &mut exchange.sent_pulls,
    );
    let Connection { reader, writer, .. } = exchange.connection.as_mut().expect(TAKEN_ONCE);
    let (mut reported_at, mut needs_flush) = (Instant::now(), false);
    loop {
        tokio::select! {
            biased;
            request = requests.recv() => {
                let request = request.ok_or(SourceError::Stopped)?;
                exchange.is_reusable &= matches!(request, SourceRequest::Pull(_));
                queue_request(receiver, writer, sent_pulls, request)?;
                needs_flush = true;
            }
            result = writer.flush(), if needs_flush => {
                result?;
                needs_flush = false;
            }
            Some(result) = store_tasks.join_next() => result.unwrap_or(Err(SourceError::Stopped))?,
            frame = read_frame_or_part(reader, reported_at + ACTIVITY_INTERVAL) => {
                reported_at = Instant::now();
                let frame = frame?;
                let ended_id = match &frame {
                    Some((FromSource::Blocks { id, .. }, _)) => Some(*id),
                    _ => None,
                };
                receiver.update_state(|state, now| state.monitoring.handle_reply(now, address, ended_id));
                let Some((message, payload)) = frame else {
                    receiver.update(|worker, now| worker.handle_activity(now, address));
                    continue;
                };
                if let Some(response) = handle_message(receiver, address, sent_pulls, message, payload)? {
                    response.store(receiver, store_tasks, responses)?;
                    // tokio polls timers and other sockets only after polling a task dozens of times.
                    if reported_at.elapsed() >= MAX_POLL_DURATION {
                        tokio::task::yield_now().await;
                    }
                }
            }
        }
    }
}

fn queue_request(
    receiver: &Receiver,
    writer: &mut FrameWriter,
    sent_pulls: &mut FxHashMap<u64, SentPull>,
    request: SourceRequest,
) -> Result<(), cep_transport::Error> {
    match request {
        // Any unsent request has the effect of a probe.
        SourceRequest::Probe if writer.get_queued_bytes() > 0 => Ok(()),
        SourceRequest::Probe => writer.queue(&ToSource::Probe),
        SourceRequest::Cancel(id) if !sent_pulls.contains_key(&id) => Ok(()),
        SourceRequest::Cancel(id) => writer.queue(&ToSource::Cancel { id }),
        SourceRequest::Pull(planned) => {
            let sent = prepare_pull(receiver, planned);
            writer.queue(&ToSource::Pull(sent.pull.clone()))?;
            sent_pulls.insert(sent.pull.id, sent);
            Ok(())
        }
    }
}

/// Reads a frame, or returns none if only part of one arrives after `report_at`. Cancel-safe.
fn read_frame_or_part(
    reader: &mut FrameReader,
    report_at: Instant,
) -> impl Future<Output = Result<Option<(FromSource, Bytes)>, cep_transport::Error>> {
    poll_fn(move |context| {
        let previous_bytes = reader.get_partial_frame_bytes();
        let frame = reader.poll_batched(context);
        if frame.is_pending()
            && reader.get_partial_frame_bytes() != previous_bytes
            && Instant::now() >= report_at
        {
            return Poll::Ready(Ok(None));
        }
        frame.map_ok(Some)
    })
}

fn prepare_pull(receiver: &Receiver, planned: PlannedPull) -> SentPull {
    // A cache passes the read-ahead on to the holder of the leaves that it lacks.
    let may_need_disk = planned.node.is_some() || planned.source.is_some_and(is_cache_peer);
    let last_block = planned.blocks.last().filter(|_| may_need_disk);
    let read_ahead = last_block.map_or(0..0, |block| {
        let selected = receiver.store.layout().get_selected_extent(block.segment);
        select_read_ahead(selected, &block.leaves)
    });
    let blocks = planned.blocks.into_iter().map(|block| BlockRequest {
        anchors: receiver.store.select_anchors(block.segment, &block.leaves),
        segment: block.segment,
        leaves: block.leaves,
    });
    let pull = Pull {
        id: planned.id,
        version: receiver.version,
        source: planned.source,
        rank: planned.rank,
        priority: planned.priority,
        is_optional: false,
        is_referable: false,
        is_test: false,
        node: planned.node,
        blocks: blocks.collect(),
        read_ahead,
    };
    SentPull { pull }
}

/// Applies a notice from the source, or returns the response that has to be stored.
fn handle_message(
    receiver: &Arc<Receiver>,
    address: SocketAddr,
    sent_pulls: &mut FxHashMap<u64, SentPull>,
    message: FromSource,
    payload: Bytes,
) -> Result<Option<Response>, SourceError> {
    match message {
        FromSource::Blocks {
            id,
            blocks,
            wait_us,
        } => {
            return Ok(Some(Response {
                sent: sent_pulls.remove(&id).ok_or(MalformedResponse)?,
                headers: blocks,
                payload,
                source_wait: Duration::from_micros(wait_us),
            }));
        }
        FromSource::Deferred { id } if sent_pulls.contains_key(&id) => {
            receiver.update(|worker, now| worker.handle_deferred(now, id));
        }
        FromSource::ProbeReply(_) => {
            receiver.update(|worker, now| worker.handle_probe_reply(now, address));
        }
        FromSource::Absences(_)
        | FromSource::Deferred { .. }
        | FromSource::Busy { .. }
        | FromSource::Referred { .. }
        | FromSource::WrongNode { .. } => {
            return Err(MalformedResponse.into());
        }
    }
    Ok(None)
}
