//! Runs the leader's tasks, and keeps the node's versions in step with the catalog.
//!
//! One loop polls the leader without pause, which shows that the node is alive. Another runs the
//! jobs strictly in order, so a seal never overtakes an earlier publication. The checks of a
//! seal's files and the tasks of [`copies`] take long, and run beside both.

mod changes;
mod copies;
mod policy;
mod policy_state;
mod reconciliation;
mod records;
mod replicas;
mod scrubbing;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cep_layout::{NodeId, RecordCursor, VersionInfo};
use cep_messages::catalog::{CatalogCall, CatalogReply, RecordPage};
use cep_messages::publication::{Task, TaskId, TaskOutput};
use cep_messages::session::CallError;
use cep_peer::internal::Pool;
use cep_session::{Error, ErrorKind, SchedulerClient, catalog, wait_unless_stalled};
use cep_store::holder::{HolderError, HolderStore, HolderWriter, ProgressClock, SealedRecords};
use cep_transport::RateLimiter;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

use self::changes::{ChangeTracker, Scope};
pub use self::scrubbing::ScrubOptions;
use super::fetcher::BlockFetcher;
use super::grants::GrantFile;

/// The delay after a failed poll or reconciliation.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The state that the loops share.
pub(super) struct TaskRunner {
    client: SchedulerClient,
    pool: Pool,
    node: NodeId,
    store: Arc<HolderStore>,
    grant_file: Arc<GrantFile>,
    /// An operation that has timed out keeps the lock until its disk answers.
    writer: Arc<tokio::sync::Mutex<HolderWriter>>,
    writer_clock: ProgressClock,
    /// One download of pinned copies runs at a time, so a repeated task finds the first one's result.
    staging_lock: Arc<tokio::sync::Mutex<()>>,
    staging_clock: ProgressClock,
    /// Keeps a reconciliation from releasing a version ID that another one has just freed.
    reconciliation_lock: tokio::sync::Mutex<()>,
    download_limiter: RateLimiter,
    disk_timeout: Duration,
    /// The tasks that are queued or running, each with the bytes that it has checked or downloaded.
    running: Mutex<BTreeMap<TaskId, Arc<AtomicU64>>>,
    changes: ChangeTracker,
    records: records::RecordQueue,
    policy: policy_state::PolicyState,
    has_pending_replica: Notify,
    /// Signalled when the store has holdings to announce.
    pub holdings_changed: Notify,
}

impl TaskRunner {
    pub(super) fn new(
        client: SchedulerClient,
        pool: Pool,
        node: NodeId,
        store: Arc<HolderStore>,
        grant_file: Arc<GrantFile>,
        disk_timeout: Duration,
        download_limit: Option<u64>,
    ) -> Self {
        Self {
            client,
            pool,
            node,
            writer: Arc::new(HolderWriter::new(store.clone()).into()),
            writer_clock: ProgressClock::start(),
            staging_lock: Arc::default(),
            staging_clock: ProgressClock::start(),
            reconciliation_lock: tokio::sync::Mutex::default(),
            download_limiter: RateLimiter::new(download_limit),
            disk_timeout,
            store,
            grant_file,
            running: Mutex::default(),
            changes: ChangeTracker::default(),
            records: Default::default(),
            policy: Default::default(),
            has_pending_replica: Notify::new(),
            holdings_changed: Notify::new(),
        }
    }

    /// The previous leader may have failed during a deletion or a record.
    pub(super) fn handle_attachment(&self) {
        self.records.request_deferred(None);
    }

    pub(super) async fn run(&self) -> Infallible {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (copy_sender, mut copy_receiver) = mpsc::unbounded_channel();
        let enqueue = |id, task| {
            let queue = match task {
                Task::Copies { .. } | Task::ListParts { .. } => &copy_sender,
                _ => &sender,
            };
            // The receivers live as long as this function.
            let _ = queue.send((id, task));
        };
        let copy_tasks = stream::poll_fn(|context| copy_receiver.poll_recv(context))
            .for_each_concurrent(None, |(id, task)| self.complete_task(id, task));
        tokio::select! {
            () = copy_tasks => unreachable!("the sender outlives its receiver"),
            never = self.record_copies_forever() => never,
            never = self.reload_bindings() => never,
            never = self.settle_replicas_forever() => never,
            never = self.store_policy_forever() => never,
            never = self.poll_forever(enqueue) => never,
            never = self.work_forever(receiver) => never,
        }
    }

    /// Serves the bindings whose indexes were unreadable at the start, once they are readable.
    async fn reload_bindings(&self) -> Infallible {
        let mut unread = loop {
            match self.write(|writer| writer.list_unread_bindings()).await {
                Ok(unread) => break unread,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        while !unread.is_empty() {
            for (version, number) in std::mem::take(&mut unread) {
                let reload = self.write(move |writer| Ok(writer.reload_binding(version, number)));
                if reload.await.unwrap_or(true) {
                    unread.push((version, number));
                } else {
                    self.changes.request_comparison(version.into());
                    self.records.request_record(version);
                }
            }
            sleep(RETRY_DELAY).await;
        }
        std::future::pending().await
    }

    async fn poll_forever(&self, enqueue: impl Fn(TaskId, Task)) -> Infallible {
        self.load_policy().await;
        loop {
            let poll = self.changes.start_poll();
            let running = self.running.lock().clone();
            let counts = running.values().map(|count| count.load(Ordering::Relaxed));
            let call = CatalogCall::PollTasks {
                node: self.node,
                running: running.keys().copied().collect(),
                processed_bytes: counts.sum(),
                cursor: poll.cursor,
                policy: self.policy.get_current(),
            };
            let Ok(CatalogReply::Tasks {
                tasks,
                changes,
                policy,
            }) = self.client.call_catalog(call).await
            else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            // A drain that is cancelled and started again has another revision, and no recorded files.
            let is_new_drain =
                policy.drain.is_some() && policy.drain != self.policy.get_current().drain;
            self.policy.follow_leader(policy);
            for (id, task) in tasks {
                self.running.lock().entry(id).or_default();
                enqueue(id, task);
            }
            let unconfirmed = match self.changes.finish_poll(poll, changes) {
                Scope::Versions(versions) if !is_new_drain => Vec::from_iter(versions),
                _ => self.store.list_held_versions(),
            };
            for version in unconfirmed {
                self.records.request_record(version);
            }
        }
    }

    async fn work_forever(&self, mut queue: mpsc::UnboundedReceiver<(TaskId, Task)>) -> Infallible {
        loop {
            tokio::select! {
                biased;
                Some((id, task)) = queue.recv() => self.complete_task(id, task).await,
                scope = self.changes.take_requested() => {
                    let result = self.reconcile_versions(scope, None).await;
                    if let Err(error) = result.and(self.forget_failed_publications().await) {
                        tracing::warn!("cannot follow the catalog: {error}");
                        sleep(RETRY_DELAY).await;
                        self.changes.request_comparison(Scope::Versions([].into()));
                    }
                }
            }
        }
    }

    async fn complete_task(&self, id: TaskId, task: Task) {
        let deliver = |result: Result<TaskOutput, Error>| {
            let result = result.map_err(convert_error);
            self.client.call_catalog(CatalogCall::CompleteTask {
                node: self.node,
                task: id,
                result,
            })
        };
        let processed_bytes = self.running.lock().entry(id).or_default().clone();
        let delivery = match deliver(self.run_task(task, processed_bytes).await).await {
            // The output exceeds a frame, so running the task again cannot help.
            Err(error) if error.kind() == ErrorKind::Invalid => deliver(Err(error)).await,
            delivery => delivery,
        };
        if let Err(error) = delivery {
            tracing::warn!("cannot deliver the result of a task: {error}");
        }
        self.running.lock().remove(&id);
    }

    async fn run_task(
        &self,
        task: Task,
        processed_bytes: Arc<AtomicU64>,
    ) -> Result<TaskOutput, Error> {
        if task.get_added_version().is_some() && self.grant_file.has_any_readers() {
            let file = self.grant_file.clone();
            self.write(move |_| file.store_known()).await?;
        }
        match task {
            Task::Adopt {
                version,
                publication,
                chain_end,
            } => {
                self.release_version_id(version, None).await?;
                let layout = self.write(move |writer| {
                    let layout = writer.hash_staged_layout(publication)?;
                    writer.adopt_publication(version, publication)?;
                    chain_end.map_or(Ok(()), |end| writer.record_chain(version, end))?;
                    Ok(layout)
                });
                let layout = layout.await;
                // The node may have learned of a removal before it had any file of the version.
                self.changes.request_comparison(version.into());
                layout.map(TaskOutput::Adopted)
            }
            Task::Replicate {
                version,
                publication,
                preserved_segments,
            } => (self
                .add_replica(version, publication, preserved_segments)
                .await)
                .map(TaskOutput::Replicated),
            Task::RetainPublications { version, recorded } => self
                .write(move |writer| {
                    let mut states = writer.retain_publications(version, &recorded)?;
                    writer.mark_replaced_publications(version, &mut states)?;
                    Ok(states)
                })
                .await
                .map(TaskOutput::Publications),
            Task::ListParts { version, start } => {
                let parts = self
                    .write(move |writer| writer.list_parts(version, start))
                    .await?;
                self.run_disk_operation(async {}, &ProgressClock::start(), |()| parts.check_files())
                    .await
                    .map(TaskOutput::Parts)
            }
            Task::ComputeRoots { version, segments } => {
                let roots = self.write(move |writer| writer.compute_roots(version, &segments));
                roots.await.map(TaskOutput::Roots)
            }
            Task::Bind { version } => {
                self.records.request_deferred(Some(version.id));
                self.bind_parts(&version).await?;
                self.store.request_announcement(Some(version.id));
                self.holdings_changed.notify_one();
                Ok(TaskOutput::Done)
            }
            Task::Copies { version, task } => self
                .run_copy_task(version, task, processed_bytes)
                .await
                .map(TaskOutput::Copies),
            Task::RecordStoredCopies => self
                .record_for_drain()
                .await
                .map(TaskOutput::UnrecordedCopies),
        }
    }

    /// Catches up with the seal of `version`.
    async fn prepare_version(&self, version: &VersionInfo) -> Result<(), Error> {
        self.release_version_id(version.id, Some(version)).await?;
        self.bind_parts(version).await
    }

    async fn bind_parts(&self, version: &VersionInfo) -> Result<(), Error> {
        let (node, layer, version) = (self.node, version.clone(), version.id);
        let has_parts = self.write(move |writer| {
            writer.confirm_layer(&layer);
            writer.has_unbound_parts(version)
        });
        if !has_parts.await? {
            return Ok(());
        }
        let create_call = |start: RecordCursor| CatalogCall::GetNodeRecords {
            node,
            version,
            start: start.segment,
        };
        let page = catalog::fetch_pages(&self.client, create_call).await?;
        if !page.segments.is_empty() {
            self.write(move |writer| writer.bind_parts(&borrow_records(&page)))
                .await?;
            // A removal that follows the seal must know of those copies.
            if !self.store.list_preserved_segments(version).is_empty()
                && self.record_version(version, false).await.is_err()
            {
                self.records.request_record(version);
            }
            return Ok(());
        }
        // The seal may know this node under an identity that it has lost since.
        let names = self
            .write(move |writer| writer.list_unbound_files(version))
            .await?;
        let page = self.fetch_file_records(version, &names).await?;
        self.write(move |writer| writer.bind_matching_parts(&borrow_records(&page)))
            .await?;
        self.records.request_record(version);
        Ok(())
    }

    /// Removes the markers of the failed publications that no seal will ask about.
    async fn forget_failed_publications(&self) -> Result<(), Error> {
        let publications = self
            .write(|writer| writer.list_failed_publications())
            .await?;
        if publications.is_empty() {
            return Ok(());
        }
        let call = CatalogCall::FindObsoletePublications {
            node: self.node,
            publications,
        };
        let obsolete = catalog::call_catalog!(self.client, call => Publications);
        self.write(move |writer| writer.forget_publications(&obsolete))
            .await
    }

    fn create_fetcher(&self, records: Arc<RecordPage>) -> BlockFetcher {
        BlockFetcher::new(self.pool.clone(), self.download_limiter.clone(), records)
    }

    /// Runs a blocking operation of the writer. Fails if it or an earlier one is blocked.
    async fn write<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut HolderWriter) -> Result<T, HolderError> + Send + 'static,
    ) -> Result<T, Error> {
        let lock = self.writer.clone().lock_owned();
        self.run_disk_operation(lock, &self.writer_clock, |mut writer| {
            operation(&mut writer)
        })
        .await
    }

    /// Runs the blocking `operation` with the guard of `lock`. Fails if either is blocked. All
    /// users of one lock share `clock`, so the progress of its holder counts for those that wait.
    async fn run_disk_operation<G: Send + 'static, T: Send + 'static>(
        &self,
        lock: impl Future<Output = G>,
        clock: &ProgressClock,
        operation: impl FnOnce(G) -> Result<T, HolderError> + Send + 'static,
    ) -> Result<T, Error> {
        let store = self.store.clone();
        // Files below a bare mount point would vanish when the disk is mounted again.
        let operation = move |guard| {
            store.check_directory()?;
            let output = operation(guard)?;
            store.check_directory().map(|()| output)
        };
        let run = async {
            let guard = lock.await;
            clock.restart();
            let clock = clock.clone();
            tokio::task::spawn_blocking(move || clock.observe_steps(|| operation(guard))).await
        };
        let Some(result) = wait_unless_stalled(run, clock, self.disk_timeout).await else {
            return Err(Error::other(format_args!(
                "the node's data directory or a published file has been blocked for {:?} \
                 (see `cep node --disk-timeout`)",
                self.disk_timeout
            )));
        };
        Ok(result.map_err(Error::other)??)
    }
}

fn borrow_records(page: &RecordPage) -> SealedRecords<'_> {
    SealedRecords {
        version: &page.version,
        files: &page.files,
        segments: &page.segments,
    }
}

fn convert_error(error: Error) -> CallError {
    let message = error.to_string();
    match error.kind() {
        ErrorKind::Invalid | ErrorKind::NotFound => CallError::Invalid(message),
        ErrorKind::Retry => CallError::Retry(message),
        _ => CallError::Failed(message),
    }
}
