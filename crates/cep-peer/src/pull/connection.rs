//! The task of one connection to a source: sends pulls, and verifies and stores the responses.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cep_core::worker::{Delivery, PlannedPull};
use cep_messages::pull::{
    BlockHeader, BlockRequest, FromSource, MAX_RESPONSE_FRAME_BYTES, Pull, ToSource,
};
use cep_store::worker::WriteError;
use cep_transport::{Connection, Endpoint, FrameReader, FrameWriter, Service};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval_at, timeout};

use super::response::MalformedResponse;
use super::{Receiver, ReceiverEvent, SourceRequest, split_response};

/// The interval at which the arrival of part of a frame is reported as activity.
const ACTIVITY_INTERVAL: Duration = Duration::from_millis(400);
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

/// A pull that awaits its response.
struct SentPull {
    pull: Pull,
    is_from_holder: bool,
}

/// Opens a connection for pulls. The caller bounds its duration.
pub(crate) async fn connect_source(
    endpoint: &Endpoint,
    address: SocketAddr,
) -> Result<Connection, cep_transport::Error> {
    endpoint
        .connect(address, Service::Data, MAX_RESPONSE_FRAME_BYTES)
        .await
}

/// Runs until the connection fails. The state machine detects stalls and aborts this task.
pub(super) async fn exchange_messages(
    receiver: &Arc<Receiver>,
    address: SocketAddr,
    mut requests: mpsc::UnboundedReceiver<SourceRequest>,
) -> Result<Infallible, SourceError> {
    let Connection {
        mut reader,
        mut writer,
        ..
    } = connect_source(&receiver.endpoint, address).await?;
    receiver.update(|worker, now| worker.handle_activity(now, address));
    let mut sent_pulls: FxHashMap<u64, SentPull> = FxHashMap::default();
    let mut activity_timer = interval_at(
        tokio::time::Instant::now() + ACTIVITY_INTERVAL,
        ACTIVITY_INTERVAL,
    );
    activity_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut partial_bytes, mut needs_flush) = (0, false);
    loop {
        tokio::select! {
            biased;
            request = requests.recv() => {
                match request.ok_or(SourceError::Stopped)? {
                    SourceRequest::Probe => writer.queue(&ToSource::Probe)?,
                    SourceRequest::Pull(planned) => {
                        let sent = prepare_pull(receiver, planned);
                        writer.queue(&ToSource::Pull(sent.pull.clone()))?;
                        sent_pulls.insert(sent.pull.id, sent);
                    }
                }
                needs_flush = true;
            }
            result = writer.flush(), if needs_flush => {
                result?;
                needs_flush = false;
            }
            frame = reader.read_with_payload() => {
                let (message, payload) = frame?;
                partial_bytes = 0;
                let result = handle_message(receiver, address, &mut sent_pulls, message, &payload);
                if let Err(SourceError::Corrupt(check)) = &result {
                    let _ = timeout(CHECK_TIMEOUT, request_check(&mut reader, &mut writer, check)).await;
                }
                result?;
            }
            _ = activity_timer.tick(), if !sent_pulls.is_empty() => {
                if reader.get_partial_frame_bytes() != partial_bytes {
                    partial_bytes = reader.get_partial_frame_bytes();
                    receiver.update(|worker, now| worker.handle_activity(now, address));
                }
            }
        }
    }
}

/// Asks the source to check a block, and waits until it closes the connection after that check.
/// The next pull then gets only the intact bytes.
async fn request_check(
    reader: &mut FrameReader,
    writer: &mut FrameWriter,
    check: &ToSource,
) -> Result<Infallible, cep_transport::Error> {
    writer.send(check).await?;
    loop {
        reader.read_with_payload::<FromSource>().await?;
    }
}

fn prepare_pull(receiver: &Receiver, planned: PlannedPull) -> SentPull {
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
        blocks: blocks.collect(),
    };
    SentPull {
        pull,
        is_from_holder: planned.is_from_holder,
    }
}

fn handle_message(
    receiver: &Arc<Receiver>,
    address: SocketAddr,
    sent_pulls: &mut FxHashMap<u64, SentPull>,
    message: FromSource,
    payload: &[u8],
) -> Result<(), SourceError> {
    match message {
        FromSource::Blocks {
            id,
            blocks,
            wait_us,
        } => {
            let sent = sent_pulls.remove(&id).ok_or(MalformedResponse)?;
            let selected_bytes = store_blocks(receiver, &sent, &blocks, payload)?;
            let delivery = Delivery {
                id,
                outcomes: blocks.into_iter().map(|header| header.outcome).collect(),
                selected_bytes,
                wire_bytes: payload.len() as u64,
                source_wait: Duration::from_micros(wait_us),
            };
            receiver.update(|worker, now| worker.handle_delivery(now, &delivery));
        }
        FromSource::Deferred { id } if sent_pulls.contains_key(&id) => {
            receiver.update(|worker, now| worker.handle_deferred(now, id));
        }
        FromSource::ProbeReply { is_readable } => {
            receiver.update(|worker, now| worker.handle_probe_reply(now, address, is_readable));
        }
        FromSource::Deferred { .. } | FromSource::Busy { .. } => {
            return Err(MalformedResponse.into());
        }
    }
    Ok(())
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
        match receiver
            .store
            .write_block(block.request, block.leaves, block.payload)
        {
            Ok(byte_count) => {
                selected_bytes += byte_count;
                receiver
                    .received_bytes
                    .fetch_add(byte_count, Ordering::Relaxed);
                if !sent.is_from_holder {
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
                // The pull fails as a whole, but its earlier blocks must not be pulled again.
                receiver.update(|worker, _| {
                    blocks[..index].iter().for_each(|block| {
                        worker.handle_verified(block.request.segment, block.leaves, 0)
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
