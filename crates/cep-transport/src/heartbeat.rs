//! Read and write loops for long-lived connections that carry small messages and heartbeats.

use std::time::Duration;

use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, timeout, timeout_at};
use tokio::{io::AsyncRead, sync::mpsc};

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

/// State whose changes a connection sends ahead of its queue. They are read only when the socket has taken
/// the previous batch, so they never accumulate.
pub trait Announcer {
    /// Returns once [`Self::queue_changes`] may have something to send. Cancel-safe.
    fn wait_for_change(&mut self) -> impl Future<Output = ()> + Send;

    /// Queues what has changed since the previous call.
    fn queue_changes(&mut self, writer: &mut FrameWriter) -> Result<(), Error>;
}

impl Announcer for () {
    fn wait_for_change(&mut self) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    fn queue_changes(&mut self, _: &mut FrameWriter) -> Result<(), Error> {
        Ok(())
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
    write_with_announcements(writer, queue, &mut (), heartbeat, get_interval).await
}

/// Like [`write_with_heartbeats`]. A change of `announcer` precedes each message that is queued after it.
pub async fn write_with_announcements<T: Serialize>(
    writer: &mut FrameWriter,
    queue: &mut mpsc::Receiver<T>,
    announcer: &mut impl Announcer,
    heartbeat: impl Serialize,
    get_interval: impl Fn() -> Duration,
) -> Result<(), Error> {
    let mut written_at = Instant::now();
    loop {
        announcer.queue_changes(writer)?;
        if writer.get_queued_bytes() > 0 {
            writer.flush().await?;
            written_at = Instant::now();
        }
        let mut next = tokio::select! {
            biased;
            result = timeout_at(written_at + get_interval(), queue.recv()) => match result {
                Ok(None) => return Ok(()),
                Ok(message) => message,
                Err(_) => writer.queue(&heartbeat).map(|()| None)?,
            },
            () = announcer.wait_for_change() => None,
        };
        while let Some(message) = next.take() {
            announcer.queue_changes(writer)?;
            writer.queue(&message)?;
            if writer.get_queued_bytes() < MAX_BATCH_BYTES {
                next = queue.try_recv().ok();
            }
        }
    }
}
