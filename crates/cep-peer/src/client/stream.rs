//! Ordered streams of verified bytes.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use cep_session::{Error, ErrorKind};
use futures_util::stream::{self, BoxStream, Fuse};
use futures_util::{Stream, StreamExt};
use tokio::sync::{mpsc, oneshot};

use super::transfer_guard::{TransferGuard, follow_transfer};
use super::{Client, ClientError};
use crate::transfer::PriorWait;
use crate::{
    Destination, GetRequest, LossReport, Query, StreamOptions, StreamReader, Summary, Transfer,
    TransferEvent,
};

/// The pause before [`Client::monitor_availability`] replaces a request that has failed.
const MONITOR_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The interval at which a stream checks that its consumer still polls it.
const POLL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The packed bytes of a query, in order and in blocks of any size.
///
/// It ends either after the last byte, or with one error after every byte before the first missing
/// one. Dropping it cancels the request.
pub struct ByteStream(Fuse<BoxStream<'static, Result<Bytes, ClientError>>>);

impl Stream for ByteStream {
    type Item = Result<Bytes, ClientError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context)
    }
}

impl Client {
    /// Starts to stream `query` as `cep get --output -` does. Must be called within a tokio runtime.
    ///
    /// The request runs ahead of the consumer within its window, also while the stream is not
    /// polled. It logs a warning for a stall, and for unavailable ranges that it has yet to reach.
    ///
    /// ```no_run
    /// use cep_peer::{Client, Config, Query, StreamOptions};
    /// use futures_util::TryStreamExt;
    ///
    /// # async fn run() -> Result<(), Box<dyn std::error::Error>> {
    /// let client = Client::new(Config::load("reader.toml")?)?;
    /// let query = Query {
    ///     version: "ocean@v1".parse()?,
    ///     paths: vec!["thetao.bin".into()],
    ///     patterns: Vec::new(),
    /// };
    /// let (mut stream, mut byte_count) = (client.stream(query, StreamOptions::default()), 0);
    /// while let Some(block) = stream.try_next().await? {
    ///     byte_count += block.len();
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub fn stream(&self, query: Query, options: StreamOptions) -> ByteStream {
        let mut transfer = self.start_stream(query, options);
        let reader = transfer.take_reader().expect("a stream has a reader");
        let (summary_sender, summary) = oneshot::channel();
        let (guard, closure) = oneshot::channel();
        let statistics = self.0.statistics.clone();
        let (mark_busy, (check_sender, poll_checks)) =
            (reader.create_busy_marker(), mpsc::channel(1));
        // A stream does not see that the future of `next` is dropped, only that a wakeup is ignored.
        let check_polls = async move {
            loop {
                tokio::time::sleep(POLL_CHECK_INTERVAL).await;
                if check_sender.try_send(()).is_err() {
                    mark_busy();
                }
            }
        };
        tokio::spawn(async move {
            let follow = async {
                let _ = summary_sender.send(follow_transfer(&mut transfer, &statistics).await);
                std::future::pending().await
            };
            // The transfer relays its window until the consumer is done with it.
            tokio::select! {
                () = follow => {}
                () = check_polls => {}
                _ = closure => {}
            }
            transfer.cancel().await;
        });
        let consumer = Consumer {
            reader,
            summary,
            poll_checks,
            _guard: guard,
        };
        ByteStream(
            stream::try_unfold(consumer, Consumer::read_block)
                .boxed()
                .fuse(),
        )
    }

    /// Yields all unavailable ranges of `query` whenever those grow or are confirmed. Must be
    /// called within a tokio runtime.
    pub fn monitor_availability(&self, query: Query) -> BoxStream<'static, LossReport> {
        let (client, (sender, mut receiver)) = (self.clone(), mpsc::unbounded_channel());
        tokio::spawn(async move { client.send_losses(query, &sender).await });
        stream::poll_fn(move |context| {
            let report = std::task::ready!(receiver.poll_recv(context));
            // Each report replaces the earlier ones.
            Poll::Ready(
                std::iter::from_fn(|| receiver.try_recv().ok())
                    .last()
                    .or(report),
            )
        })
        .boxed()
    }

    /// Returns once `sender` is closed, or if `query` has no bytes or can never be monitored.
    async fn send_losses(&self, query: Query, sender: &mpsc::UnboundedSender<LossReport>) {
        while !sender.is_closed() {
            let mut transfer = TransferGuard::new(Transfer::start_monitor(
                &self.0.scheduler,
                &self.0.pool,
                query.clone(),
                self.0.peer.clone(),
            ));
            let (mut previous, mut has_event) = (Summary::default(), false);
            let summary = loop {
                let event = tokio::select! {
                    event = transfer.next_event() => event,
                    // A request that is cancelled before its acknowledgement would stay active.
                    () = sender.closed(), if has_event => return,
                };
                has_event = true;
                previous = match (event.describe_warning(&previous), event) {
                    (_, TransferEvent::Finished(summary)) => break summary,
                    (Some(warning), TransferEvent::Unavailable(summary)) => {
                        let _ = sender.send(summary.build_report(warning));
                        summary
                    }
                    (_, event) => event.log_warning(&previous),
                };
            };
            let Some(error) = summary.error.filter(|_| !sender.is_closed()) else {
                return;
            };
            tracing::warn!("cannot monitor {} for losses: {error}", query.version);
            if error.kind() != ErrorKind::Retry {
                return;
            }
            tokio::time::sleep(MONITOR_RETRY_DELAY).await;
        }
    }

    fn start_stream(&self, query: Query, options: StreamOptions) -> Transfer {
        let request = GetRequest {
            query,
            destination: Destination::Stream(options),
            peer: self.0.peer.clone(),
        };
        Transfer::start_with(
            &self.0.scheduler,
            &self.0.pool,
            request,
            PriorWait::default(),
        )
    }
}

struct Consumer {
    reader: StreamReader,
    summary: oneshot::Receiver<Summary>,
    poll_checks: mpsc::Receiver<()>,
    /// Stops the transfer when dropped.
    _guard: oneshot::Sender<()>,
}

impl Consumer {
    async fn read_block(mut self) -> Result<Option<(Bytes, Self)>, ClientError> {
        let block = loop {
            tokio::select! {
                biased;
                Some(()) = self.poll_checks.recv() => {}
                block = self.reader.read_block() => break block?,
            }
        };
        if let Some(block) = block {
            return Ok(Some((block, self)));
        }
        let summary = self.summary.await;
        let summary = summary.map_err(|_| Error::other("the task of the stream was aborted"))?;
        ClientError::check_summary(&summary).map(|()| None)
    }
}
