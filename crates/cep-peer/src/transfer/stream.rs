//! The consumer's end of an ordered stream.

use std::sync::Arc;

use bytes::Bytes;
use cep_core::worker::{MIN_WINDOW_BYTES, Worker};
use cep_server::RelayOrigin;
use cep_session::Error;
use cep_store::worker::WorkerStore;
use tokio::sync::watch;

use super::ResolvedQuery;
use crate::pull::Receiver;

/// The largest block that a reader returns.
const MAX_BLOCK_BYTES: u64 = 1 << 20;

/// The parameters of an ordered stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamOptions {
    /// The memory for bytes that the consumer has yet to take, and for consumed bytes that the
    /// stream relays to other readers.
    pub window_bytes: u64,
    /// The number of packed bytes that the stream leaves out at its start. They are not transferred.
    pub skip_bytes: u64,
}

impl Default for StreamOptions {
    fn default() -> Self {
        Self {
            window_bytes: 256 << 20,
            skip_bytes: 0,
        }
    }
}

impl StreamOptions {
    pub(super) fn check_window(&self) -> Result<(), Error> {
        match self.window_bytes {
            MIN_WINDOW_BYTES.. => Ok(()),
            byte_count => Err(Error::invalid(format_args!(
                "the window has {byte_count} bytes; the minimum is {MIN_WINDOW_BYTES}"
            ))),
        }
    }

    /// Returns the part of `query` that follows the skipped bytes, or none if nothing does.
    pub(super) fn skip_prefix(
        &self,
        mut query: ResolvedQuery,
    ) -> Result<Option<ResolvedQuery>, Error> {
        let (skip_bytes, requested_bytes) = (self.skip_bytes, query.layout.requested_bytes());
        if skip_bytes > requested_bytes {
            return Err(Error::invalid(format_args!(
                "cannot skip {skip_bytes} bytes of a selection of {requested_bytes} bytes"
            )));
        }
        if skip_bytes == requested_bytes {
            return Ok(None);
        }
        if skip_bytes > 0 {
            query.layout = Arc::new(
                query
                    .layout
                    .skip_bytes(skip_bytes)
                    .map_err(Error::invalid)?,
            );
        }
        Ok(Some(query))
    }
}

type StreamSource = (Arc<Receiver>, Arc<WorkerStore>);

/// Passes the receiver of a stream to its reader. It is dropped when nothing more will arrive.
pub(super) type StreamSender = watch::Sender<Option<StreamSource>>;

/// Takes the verified bytes of a [`Destination::Stream`](super::Destination::Stream) in order.
pub struct StreamReader(pub(super) watch::Receiver<Option<StreamSource>>);

impl StreamReader {
    /// Returns the next bytes. Cancel-safe, and needs no runtime.
    ///
    /// Returns none once the transfer has ended, and every byte before its first missing one has
    /// been returned. Only the transfer's summary tells whether the stream is complete.
    pub async fn read_block(&mut self) -> Result<Option<Bytes>, Error> {
        self.wait_for_block(false).await
    }

    /// Like [`Self::read_block`], for a caller whose own consumer has yet to read earlier bytes.
    /// Neither a stall nor unavailable ranges end the stream meanwhile.
    pub async fn prefetch_block(&mut self) -> Result<Option<Bytes>, Error> {
        self.wait_for_block(true).await
    }

    /// Returns a function which records that the consumer has stopped waiting for a block.
    pub(crate) fn create_busy_marker(&self) -> impl Fn() + Send + Sync + use<> {
        let receiver = self.0.clone();
        move || {
            let receiver = receiver.borrow().clone();
            if let Some((receiver, _)) = receiver {
                receiver.update(|worker, _| worker.set_consumer_busy(true));
            }
        }
    }

    async fn wait_for_block(&mut self, is_consumer_busy: bool) -> Result<Option<Bytes>, Error> {
        loop {
            let has_ended = self.0.has_changed().is_err();
            let (receiver, store) = self.0.borrow_and_update().clone().unzip();
            let delivery = receiver.as_deref().map(Receiver::wait_for_change);
            if let (Some(receiver), Some(store)) = (&receiver, &store)
                && let Some(block) = take_block(receiver, store)?
            {
                return Ok(Some(block));
            }
            if has_ended {
                if let Some(receiver) = &receiver {
                    receiver.stream_consumed.notify_one();
                }
                return Ok(None);
            }
            if let Some(receiver) = &receiver {
                receiver.update(|worker, _| worker.set_consumer_busy(is_consumer_busy));
            }
            tokio::select! {
                Some(()) = futures_util::future::OptionFuture::from(delivery) => {}
                _ = self.0.changed() => {}
            }
        }
    }
}

fn take_block(receiver: &Arc<Receiver>, store: &WorkerStore) -> Result<Option<Bytes>, Error> {
    let (mut offsets, old_offset) =
        receiver.inspect(|worker| (worker.get_readable_offsets(), worker.get_retained_offset()));
    if offsets.is_empty() {
        return Ok(None);
    }
    offsets.end = offsets.end.min(offsets.start + MAX_BLOCK_BYTES);
    let block = store.read_window(offsets.clone());
    let block = block.map_err(|error| Error::failed("read the window of the stream", error))?;
    receiver.update(|worker, now| {
        let get_end = |worker: &Worker| worker.get_admitted_offsets().map(|offsets| offsets.end);
        let old_end = get_end(worker);
        worker.handle_consumption(now, offsets.end);
        worker.set_consumer_busy(true);
        if get_end(worker) != old_end {
            receiver.demand_changed.notify_one();
        }
    });
    let retained_offset = receiver.inspect(Worker::get_retained_offset);
    if retained_offset > old_offset {
        store.discard_before(retained_offset);
    }
    Ok(Some(block.into()))
}
