//! One request from submission to output, and the relaying that goes with it.

mod attachment;
mod delegation;
mod driver;
mod holders;
mod latest;
mod mirror;
mod prior_wait;
mod query;
mod request;
mod stages;
mod stall;
mod startup;
mod stream;
mod summary;
mod unavailable;
mod waiting;

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use cep_session::{Error, PeerOptions, SchedulerClient};
use cep_session::{resume_panic, run_blocking};
use cep_store::worker::WorkerStore;
use cep_transport::Config;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::pool::Pool;
pub use attachment::{Attachment, AttachmentEvent};
pub use holders::Holders;
pub use prior_wait::PriorWait;
use prior_wait::StartupWait;
pub use query::AliasKey;
pub use query::{Query, ResolvedQuery};
pub use request::{Destination, GetRequest};
pub use stages::Stages;
pub use stall::Stall;
use startup::StoreCell;
pub use startup::enable_write_monitor;
pub use stream::{StreamOptions, StreamReader};
pub use summary::{LossReport, Summary, TransferEvent};
pub use unavailable::{UnavailableRange, UnavailableRanges};

/// How long a shutdown waits for a blocked disk to release the output's lock.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

static TRANSFER_TASKS: LazyLock<TaskTracker> = LazyLock::new(TaskTracker::new);

/// Returns when this process has no transfer left. One that an exit aborts stays active on the leader.
pub async fn wait_for_transfers() {
    TRANSFER_TASKS.close();
    TRANSFER_TASKS.wait().await;
}

/// A running request. After [`TransferEvent::Finished`] it relays until it is shut down or dropped.
pub struct Transfer {
    store: StoreGuard,
    /// Dropped before `stop`, which would make it sync the closed store.
    task: AbortOnDropHandle<Summary>,
    events: mpsc::UnboundedReceiver<TransferEvent>,
    stop: oneshot::Sender<driver::StopReason>,
    reader: Option<StreamReader>,
    has_finished: bool,
}

/// Cancels the disk operations of a dropped transfer, which aborting its task does not reach.
struct StoreGuard {
    cell: StoreCell,
    runtime: Handle,
    is_closed: bool,
}

impl StoreGuard {
    /// Starts to close a store on disk, once. Tasks that pull or relay may hold it for a while.
    fn close_store(&mut self) -> Option<JoinHandle<()>> {
        self.cell.cancellation.cancel();
        let store = self.cell.store.get()?.clone();
        let is_open = store.is_on_disk() && !std::mem::replace(&mut self.is_closed, true);
        // That runtime has an idle thread, whereas the caller's may have to start one.
        is_open.then(|| self.runtime.spawn(run_blocking(move || store.close())))
    }
}

impl Drop for StoreGuard {
    fn drop(&mut self) {
        self.close_store();
    }
}

impl Transfer {
    /// Returns whether `output` has an unfinished request of `query`, which names a version.
    pub async fn is_unfinished(
        client: &SchedulerClient,
        query: Query,
        output: PathBuf,
    ) -> Result<bool, Error> {
        let client = client.clone();
        let compare_request =
            move || query.find_unfinished_version(&client, &[], &output) == Some(query.version);
        // The output's disk may be blocked.
        let result = cep_transport::run_on_thread("cep-state", compare_request).await;
        result.map_err(Error::other)
    }

    /// Starts `request` on the current runtime. Every failure is reported as its last event.
    pub fn start(config: &Config, request: GetRequest) -> Self {
        Self::start_checked(config, request, Vec::new(), None)
    }

    /// Like [`Self::start`], and records for [`Query::has_state`] that the caller has checked the
    /// `titles` of its selection file. `alias_key` is the result of [`Query::resolve_latest`].
    pub fn start_checked(
        config: &Config,
        request: GetRequest,
        titles: Vec<String>,
        alias_key: Option<AliasKey>,
    ) -> Self {
        let client = (request.check_window())
            .and_then(|()| SchedulerClient::for_task(config, &request.peer));
        let client = client.map(|client| (client.clone(), Pool::get_shared(config, &client)));
        Self::spawn(
            client,
            request,
            StartupWait {
                titles,
                alias_key,
                ..StartupWait::default()
            },
        )
    }

    /// Like [`Self::start`], for a caller that has a `client` and a `pool`, and may have been
    /// waiting for the same bytes.
    pub(crate) fn start_with(
        client: &SchedulerClient,
        pool: &Pool,
        request: GetRequest,
        prior_wait: PriorWait,
    ) -> Self {
        let client = request
            .check_window()
            .map(|()| (client.clone(), pool.clone()));
        let prior_wait = StartupWait {
            waited: prior_wait.started_at.elapsed(),
            ..StartupWait::default()
        };
        Self::spawn(client, request, prior_wait)
    }

    /// Starts a stream that stores no byte of `query`, and so reports the loss of any.
    pub(crate) fn start_monitor(
        client: &SchedulerClient,
        pool: &Pool,
        query: Query,
        peer: PeerOptions,
    ) -> Self {
        let destination = Destination::Stream(StreamOptions {
            window_bytes: 0,
            skip_bytes: 0,
        });
        let request = GetRequest {
            query,
            destination,
            peer,
        };
        Self::spawn(
            Ok((client.clone(), pool.clone())),
            request,
            StartupWait::default(),
        )
    }

    fn spawn(
        client: Result<(SchedulerClient, Pool), Error>,
        request: GetRequest,
        prior_wait: StartupWait,
    ) -> Self {
        let (event_sender, events) = mpsc::unbounded_channel();
        let (stop, stop_receiver) = oneshot::channel();
        let store = StoreCell::default();
        let (stream_sender, stream_receiver) = watch::channel(None);
        let is_stream = matches!(request.destination, Destination::Stream(_));
        let task = TRANSFER_TASKS.spawn(driver::run_transfer(
            client,
            request,
            prior_wait,
            event_sender,
            stop_receiver,
            store.clone(),
            stream_sender,
        ));
        Self {
            events,
            stop,
            store: StoreGuard {
                cell: store,
                runtime: Handle::current(),
                is_closed: false,
            },
            reader: is_stream.then(|| StreamReader(stream_receiver)),
            task: AbortOnDropHandle::new(task),
            has_finished: false,
        }
    }

    /// Returns the next event. Cancel-safe. Never returns after [`TransferEvent::Finished`].
    ///
    /// # Panics
    ///
    /// If the transfer's task has panicked. The caller would otherwise wait forever.
    pub async fn next_event(&mut self) -> TransferEvent {
        if self.has_finished {
            return std::future::pending().await;
        }
        let event = self.events.recv().await;
        let event = event.expect("the task of a transfer sends its last event unless it panics");
        self.has_finished = matches!(event, TransferEvent::Finished(_));
        event
    }

    /// After [`TransferEvent::Finished`], returns if an operator cancels a stream whose consumer has
    /// yet to take its last bytes. Cancel-safe.
    pub async fn wait_for_cancellation(&mut self) -> Error {
        if self.has_finished
            && let Some(TransferEvent::Finished(summary)) = self.events.recv().await
            && let Some(error) = summary.error
        {
            return error;
        }
        std::future::pending().await
    }

    /// Stops the transfer, makes what it has received durable, and returns its final state. The
    /// next transfer can then use the same output, unless its disk is blocked.
    pub async fn shutdown(self) -> Summary {
        self.stop_task(driver::StopReason::Interruption).await
    }

    /// Like [`Self::shutdown`]. If the request is then recorded as failed, operators see `cause`.
    pub async fn shutdown_with_cause(self, cause: Option<Error>) -> Summary {
        let reason = cause.map_or(
            driver::StopReason::Interruption,
            driver::StopReason::Failure,
        );
        self.stop_task(reason).await
    }

    /// Like [`Self::shutdown`], but records an incomplete stream as cancelled instead of failed.
    pub(crate) async fn cancel(self) -> Summary {
        self.stop_task(driver::StopReason::Cancellation).await
    }

    async fn stop_task(mut self, reason: driver::StopReason) -> Summary {
        let _ = self.stop.send(reason);
        let summary = resume_panic(self.task.await).await;
        if let Some(close) = self.store.close_store()
            && let Ok(result) = tokio::time::timeout(CLOSE_TIMEOUT, close).await
        {
            resume_panic(result).await;
        }
        summary
    }

    /// Returns the reader of a [`Destination::Stream`], once.
    pub fn take_reader(&mut self) -> Option<StreamReader> {
        self.reader.take()
    }

    pub(crate) fn get_store(&self) -> Option<&Arc<WorkerStore>> {
        self.store.cell.store.get()
    }

    /// Returns the packed bytes of a complete [`Destination::Memory`], without copying them.
    pub fn share_bytes(&self) -> Result<Bytes, Error> {
        let store = self.get_store();
        let store = store.ok_or_else(|| Error::other("the transfer has not started"))?;
        Ok(Bytes::from_owner(store.share_bytes()?))
    }
}
