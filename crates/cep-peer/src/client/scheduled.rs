//! Reads through the scheduler, which relays and stages hot ranges. Concurrent reads of one
//! version share a request.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cep_layout::{NamedPattern, Pattern, VersionName};
use cep_session::{Error, PeerOptions, SchedulerClient};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::ClientError;
use super::direct::MAX_DIRECT_BYTES;
use super::failure_policy::{FailurePolicy, IndexedResult, describe_cancellation};
use super::packed::{FileSelection, LocatedRead, extract_bytes, find_file_index, unite_reads};
use super::partial::{ArrivalClock, PartialDelivery};
use super::split::StreamSplitter;
use super::statistics::SharedStatistics;
use super::transfer_guard::TransferGuard;
use crate::pool::Pool;
use crate::transfer::PriorWait;
use crate::{
    Destination, GetRequest, Query, ReportState, StreamOptions, Summary, Transfer, TransferEvent,
    UnavailableRanges,
};

/// How long a small request waits for other reads to join it.
const MERGE_DELAY: Duration = Duration::from_millis(2);
/// Reads share a request, and so its deadlines, only if they have started this close in time.
const MAX_START_DIFFERENCE: Duration = Duration::from_secs(3);
/// How long a request goes on after its first unavailable range, to learn of the others, before
/// its reads fail. It ends with the first progress event after that.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit of the patterns of a shared request. So many always fit into one selection.
const MAX_SHARED_PATTERN_COUNT: usize = 1 << 14;
/// The limit of the runs of a shared request. The union of unrelated strides may list each of them.
const MAX_SHARED_RUN_COUNT: u64 = 1 << 16;

/// A request has one slot for this many descriptors of the process: its listener and the workers that
/// it relays to need some of their own.
const DESCRIPTORS_PER_SLOT: u64 = 256;
/// How long a request collects reads while it waits for a slot. It then starts without one, because
/// the other requests may be waiting for a lost holder.
const SLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit of the bytes of a shared request while no slot is free.
const MAX_QUEUED_BYTES: u64 = 1 << 30;

/// How long a complete request keeps relaying.
const RELAY_DURATION: Duration = Duration::from_secs(2);
/// The limit of the bytes that complete requests keep in memory for that purpose.
const RELAY_BUDGET_BYTES: usize = 128 << 20;
/// The least that one request takes from that budget, which so bounds their descriptors too.
const MIN_RELAY_COST_BYTES: u64 = 16 << 20;

/// The bytes of a request, for each of its files.
struct Delivery {
    files: Vec<FileSelection>,
    packed: Vec<Bytes>,
}

type Request = BoxFuture<'static, Result<Arc<Delivery>, ClientError>>;

type PartialUpdates = watch::Receiver<Option<PartialDelivery>>;

/// What one request is submitted for.
struct Batch {
    reads: Vec<LocatedRead>,
    prior_wait: PriorWait,
    /// Whether `reads` have several callers or an optional one, so that none waits for the others.
    is_shared: bool,
}

/// A request that other reads may join until it is submitted.
struct OpenRequest {
    /// `None` once the request has been submitted.
    batch: Arc<Mutex<Option<Batch>>>,
    byte_count: u64,
    pattern_count: usize,
    run_count: u64,
    /// The request is cancelled when none of its reads awaits it any more.
    request: WeakShared<Request>,
    partial: Weak<watch::Sender<Option<PartialDelivery>>>,
}

/// What every request needs.
struct Submitter {
    scheduler: SchedulerClient,
    pool: Pool,
    peer: PeerOptions,
    statistics: SharedStatistics,
    relay_budget: Arc<Semaphore>,
    slots: Semaphore,
}

pub(super) struct ScheduledReader {
    submitter: Arc<Submitter>,
    open_requests: Mutex<HashMap<VersionName, OpenRequest>>,
}

impl ScheduledReader {
    pub fn new(
        scheduler: SchedulerClient,
        pool: Pool,
        peer: PeerOptions,
        statistics: SharedStatistics,
    ) -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile)
            .current
            .unwrap_or(u32::MAX.into());
        let submitter = Submitter {
            slots: Semaphore::new(descriptor_limit.div_ceil(DESCRIPTORS_PER_SLOT) as usize),
            scheduler,
            pool,
            peer,
            statistics,
            relay_budget: Arc::new(Semaphore::new(RELAY_BUDGET_BYTES)),
        };
        Self {
            submitter: Arc::new(submitter),
            open_requests: Mutex::default(),
        }
    }

    /// Returns the results of `reads` in the same order. Only a read that selects an unavailable
    /// byte fails for that reason. All results come from one request, so its deadlines are theirs.
    ///
    /// Notifies `unrelayed` if the leader has no relay or cache for the request.
    pub async fn read(
        &self,
        version: &VersionName,
        reads: Vec<LocatedRead>,
        prior_wait: PriorWait,
        policy: FailurePolicy,
        unrelayed: oneshot::Sender<()>,
    ) -> Vec<Result<Bytes, ClientError>> {
        let mut unrelayed = Some(unrelayed);
        let mut results = vec![Ok(Bytes::new()); reads.len()];
        let mut pending: Vec<_> = reads.iter().cloned().enumerate().collect();
        let batch = Batch {
            reads,
            prior_wait,
            is_shared: policy == FailurePolicy::AwaitFirst,
        };
        let (mut request, mut updates) = self.join_request(version, batch);
        let mut arrivals = ArrivalClock::default();
        while !pending.is_empty() {
            let outcome = tokio::select! {
                biased;
                outcome = &mut request => Some(outcome),
                Ok(()) = updates.changed() => None,
            };
            let mut partial = updates.borrow_and_update().clone();
            // The bytes of other callers postpone nothing.
            if let Some(partial) = partial.as_mut().filter(|partial| partial.is_postponable())
                && outcome.is_none()
                && arrivals.is_arriving(
                    pending
                        .iter()
                        .map(|(_, read)| partial.count_held_bytes(read))
                        .sum(),
                )
            {
                partial.unavailable = UnavailableRanges::default();
            }
            pending.retain(|(index, read)| {
                let result = find_result(read, outcome.as_ref(), partial.as_ref());
                result.map(|result| results[*index] = result).is_none()
            });
            if let Err(error) = policy.check_results(&results) {
                (pending.drain(..)).for_each(|(index, _)| results[index] = Err(error.clone()));
            }
            if policy == FailurePolicy::AwaitFirst && pending.iter().all(|(index, _)| *index > 0) {
                (pending.drain(..))
                    .for_each(|(index, _)| results[index] = Err(describe_cancellation()));
            }
            if partial.is_some_and(|partial| partial.is_unrelayed)
                && let Some(sender) = unrelayed.take()
            {
                let _ = sender.send(());
            }
        }
        results
    }

    /// Executes `reads` as one ordered request, and sends each result once it is complete.
    pub async fn send_results(
        &self,
        version: VersionName,
        reads: Vec<(usize, LocatedRead)>,
        prior_wait: PriorWait,
        window_bytes: u64,
        sender: mpsc::Sender<Vec<IndexedResult>>,
    ) -> Result<(), ClientError> {
        let (submitter, located) = (&self.submitter, reads.iter().map(|(_, read)| read));
        let (files, query) = (unite_reads(located.clone())?, build_query(version, located));
        let destination = Destination::Stream(StreamOptions {
            window_bytes,
            skip_bytes: 0,
        });
        let mut transfer = submitter.start_transfer(query, destination, prior_wait);
        let mut reader = transfer.take_reader().expect("a stream has a reader");
        let mut splitter = StreamSplitter::new(files, reads);
        let (partial, mut updates) = watch::channel(None);
        let consume = async {
            // Only one large result is assembled or queued while the consumer has the previous one.
            while let Ok(permit) = sender.reserve().await
                && let Some(block) = reader.read_block().await?
            {
                let results = splitter
                    .split_block(&block)
                    .map_err(Error::invalid)?
                    .into_iter();
                let results = Vec::from_iter(results.map(|(index, bytes)| (index, Ok(bytes))));
                if !results.is_empty() {
                    permit.send(results);
                }
            }
            Ok(())
        };
        let has_loss = |state: &Option<PartialDelivery>| {
            (state.as_ref())
                .is_some_and(|state| !state.unavailable.is_empty() && !state.is_postponable())
        };
        let follow = async {
            tokio::select! {
                summary = submitter.follow_transfer(&mut transfer, false, &partial) => {
                    ClientError::check_summary(&summary)
                }
                Ok(state) = updates.wait_for(has_loss) => {
                    let state = state.as_ref().expect("the predicate has held");
                    Err(state.describe_loss(state.unavailable.clone()))
                }
            }
        };
        let outcome = tokio::try_join!(consume, follow);
        match outcome {
            Ok(_) => submitter.relay_in_background(transfer.into_inner(), window_bytes),
            Err(_) => drop(tokio::spawn(transfer.into_inner().shutdown())),
        }
        outcome.map(drop)
    }

    /// Adds `batch` to the open request of `version`, or to a new one.
    fn join_request(
        &self,
        version: &VersionName,
        batch: Batch,
    ) -> (Shared<Request>, PartialUpdates) {
        let reads = &batch.reads;
        let byte_count: u64 = reads.iter().map(|read| read.extent.byte_count()).sum();
        let pattern_count: usize = reads.iter().map(|read| read.patterns.len()).sum();
        let patterns = reads.iter().flat_map(|read| &read.patterns);
        let run_count = patterns.map(count_runs).fold(0, u64::saturating_add);
        let max_bytes = match self.submitter.slots.available_permits() {
            0 => MAX_QUEUED_BYTES,
            _ => MAX_DIRECT_BYTES,
        };
        let mut open_requests = self.open_requests.lock();
        if let Some(open) = open_requests.get_mut(version)
            && open.byte_count + byte_count <= max_bytes
            && open.pattern_count + pattern_count <= MAX_SHARED_PATTERN_COUNT
            && open.run_count.saturating_add(run_count) <= MAX_SHARED_RUN_COUNT
            && let Some(request) = open.request.upgrade()
            && let Some(partial) = open.partial.upgrade()
            && let Some(open_batch) = open.batch.lock().as_mut()
            && open_batch.has_similar_start(&batch)
        {
            open_batch.reads.extend(batch.reads);
            open_batch.prior_wait.merge(batch.prior_wait);
            open_batch.is_shared = true;
            open.byte_count += byte_count;
            open.pattern_count += pattern_count;
            open.run_count += run_count;
            return (request, partial.subscribe());
        }
        let batch = Arc::new(Mutex::new(Some(batch)));
        let (sender, updates) = watch::channel(None);
        let sender = Arc::new(sender);
        let partial = Arc::downgrade(&sender);
        let (submitter, name, shared_batch) =
            (self.submitter.clone(), version.clone(), batch.clone());
        let request = async move {
            if byte_count < MAX_DIRECT_BYTES {
                sleep(MERGE_DELAY).await;
            }
            let queued_at = Instant::now();
            let _slot = timeout(SLOT_TIMEOUT, submitter.slots.acquire()).await;
            let mut batch = shared_batch
                .lock()
                .take()
                .expect("only this future takes the batch");
            // The deadlines count only the time in which the leader or a holder has failed to answer.
            let started_at = batch.prior_wait.started_at + queued_at.elapsed();
            batch.prior_wait.started_at = started_at.min(std::time::Instant::now());
            submitter.submit(name, batch, &sender).await.map(Arc::new)
        };
        let request = request.boxed().shared();
        let open = OpenRequest {
            batch,
            byte_count,
            pattern_count,
            run_count,
            partial,
            request: request
                .downgrade()
                .expect("the request has not been polled"),
        };
        open_requests.insert(version.clone(), open);
        (request, updates)
    }
}

fn count_runs(pattern: &Pattern) -> u64 {
    let counts = pattern.dimensions().iter().map(|&(_, count)| count);
    counts.fold(1, u64::saturating_mul)
}

impl Batch {
    fn has_similar_start(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|batch| batch.prior_wait.started_at);
        left.max(right) - left.min(right) <= MAX_START_DIFFERENCE
    }
}

/// Returns the result of `read` if the `outcome` or the `partial` state of its request decides it.
fn find_result(
    read: &LocatedRead,
    outcome: Option<&Result<Arc<Delivery>, ClientError>>,
    partial: Option<&PartialDelivery>,
) -> Option<Result<Bytes, ClientError>> {
    let find_partial = || partial?.find_result(read);
    match outcome {
        Some(Ok(delivery)) => Some(delivery.extract(read).map_err(Into::into)),
        Some(Err(error)) => find_partial().or_else(|| Some(Err(error.clone()))),
        None => find_partial(),
    }
}

impl Submitter {
    fn start_transfer(
        &self,
        query: Query,
        destination: Destination,
        prior_wait: PriorWait,
    ) -> TransferGuard {
        let request = GetRequest {
            query,
            destination,
            peer: self.peer.clone(),
        };
        self.statistics.lock().scheduled_request_count += 1;
        TransferGuard::new(Transfer::start_with(
            &self.scheduler,
            &self.pool,
            request,
            prior_wait,
        ))
    }

    async fn submit(
        &self,
        version: VersionName,
        Batch {
            reads,
            prior_wait,
            is_shared,
        }: Batch,
        partial: &watch::Sender<Option<PartialDelivery>>,
    ) -> Result<Delivery, ClientError> {
        let files = unite_reads(&reads)?;
        let query = build_query(version, &reads);
        let mut transfer = self.start_transfer(query, Destination::Memory, prior_wait);
        let summary = self
            .follow_transfer(&mut transfer, is_shared, partial)
            .await;
        if let Err(error) = ClientError::check_summary(&summary) {
            // The scheduler learns of the outcome while the caller goes on.
            tokio::spawn(transfer.into_inner().shutdown());
            return Err(error);
        }
        let output = transfer.share_bytes()?;
        self.relay_in_background(transfer.into_inner(), output.len() as u64);
        Ok(Delivery::new(files, output)?)
    }

    /// Returns the last summary of `transfer`, and sends its state to `partial` with every event. That
    /// has its unavailable ranges from shortly after the first: the rest could take much longer.
    async fn follow_transfer(
        &self,
        transfer: &mut Transfer,
        is_shared: bool,
        partial: &watch::Sender<Option<PartialDelivery>>,
    ) -> Summary {
        let (mut previous, mut unavailable_at) = (Summary::default(), None);
        let mut arrivals = ArrivalClock::default();
        loop {
            let event = transfer.next_event().await;
            let is_finished = matches!(event, TransferEvent::Finished(_));
            let summary = event.log_warning(&previous);
            self.statistics.lock().record_traffic(&previous, &summary);
            unavailable_at = (!summary.unavailable.is_empty())
                .then(|| unavailable_at.unwrap_or_else(Instant::now));
            let is_due = |time: Instant| is_finished || time.elapsed() >= UNAVAILABLE_TIMEOUT;
            let has_loss =
                unavailable_at.is_some_and(is_due) && summary.report_state != ReportState::Pending;
            let is_arriving = arrivals.is_arriving(summary.received_bytes);
            partial.send_if_modified(|state| {
                *state = transfer.get_store().map(|store| PartialDelivery {
                    store: store.clone(),
                    unavailable: match has_loss {
                        true => summary.unavailable.clone(),
                        false => UnavailableRanges::default(),
                    },
                    is_confirmed: summary.report_state == ReportState::Confirmed,
                    is_arriving,
                    delivers_early: is_shared || has_loss || summary.error.is_some(),
                    is_unrelayed: summary.is_unrelayed && summary.relayed_bytes == 0,
                });
                state.is_some()
            });
            if is_finished {
                return summary;
            }
            previous = summary;
        }
    }

    /// Lets a complete transfer of `byte_count` bytes serve other readers for a while, if the
    /// budget allows. The readers of a hot region seldom reach the same bytes at the same time.
    fn relay_in_background(&self, transfer: Transfer, byte_count: u64) {
        let cost = u32::try_from(byte_count.max(MIN_RELAY_COST_BYTES)).unwrap_or(u32::MAX);
        let permit = self.relay_budget.clone().try_acquire_many_owned(cost);
        tokio::spawn(async move {
            if permit.is_ok() {
                sleep(RELAY_DURATION).await;
            }
            transfer.shutdown().await;
            drop(permit);
        });
    }
}

fn build_query<'a>(
    version: VersionName,
    reads: impl IntoIterator<Item = &'a LocatedRead>,
) -> Query {
    let patterns = reads.into_iter().flat_map(|read| {
        read.patterns.iter().map(|pattern| NamedPattern {
            file: Some(read.get_path().to_owned()),
            pattern: pattern.clone(),
        })
    });
    Query {
        version,
        paths: Vec::new(),
        patterns: patterns.collect(),
    }
}

impl Delivery {
    /// Splits the packed output of a request among its `files`.
    fn new(files: Vec<FileSelection>, mut output: Bytes) -> Result<Self, Error> {
        let lengths = files.iter().map(|file| file.extent.byte_count() as usize);
        let (actual, expected) = (output.len(), lengths.clone().sum::<usize>());
        if actual != expected {
            return Err(Error::other(format_args!(
                "a scheduled read has delivered {actual} bytes; expected {expected}"
            )));
        }
        let packed = lengths.map(|length| output.split_to(length)).collect();
        Ok(Self { files, packed })
    }

    fn extract(&self, read: &LocatedRead) -> Result<Bytes, Error> {
        let index = find_file_index(&self.files, read);
        extract_bytes(&self.files[index].extent, &self.packed[index], &read.extent)
    }
}
