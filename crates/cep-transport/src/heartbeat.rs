//! Read and write loops for long-lived connections that carry small messages and heartbeats.

use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};
use tokio::{io::AsyncRead, sync::mpsc, time::timeout};

use crate::{Error, FrameReader, FrameWriter};

/// A batch of messages is flushed once it has this size.
const MAX_BATCH_BYTES: usize = 64 << 10;

/// Reads one message. Returns `None` if no byte of it arrives during a whole `idle_timeout`.
pub async fn read_unless_idle<T: DeserializeOwned>(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    idle_timeout: Duration,
) -> Option<Result<T, Error>> {
    loop {
        let previous_bytes = reader.get_partial_frame_bytes();
        if let Ok(result) = timeout(idle_timeout, reader.read()).await {
            return Some(result);
        }
        if reader.get_partial_frame_bytes() == previous_bytes {
            return None;
        }
    }
}

/// Writes the messages of `queue` until it closes, with one flush for all that are ready.
///
/// Writes `heartbeat` whenever nothing was written for `get_interval()`.
pub async fn write_with_heartbeats<T: Serialize>(
    writer: &mut FrameWriter,
    queue: &mut mpsc::Receiver<T>,
    heartbeat: impl Serialize,
    get_interval: impl Fn() -> Duration,
) -> Result<(), Error> {
    loop {
        match timeout(get_interval(), queue.recv()).await {
            Ok(Some(message)) => writer.queue(&message)?,
            Ok(None) => return Ok(()),
            Err(_) => writer.queue(&heartbeat)?,
        }
        while writer.get_queued_bytes() < MAX_BATCH_BYTES
            && let Ok(message) = queue.try_recv()
        {
            writer.queue(&message)?;
        }
        writer.flush().await?;
    }
}
