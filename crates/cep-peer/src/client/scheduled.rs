//! Reads through the scheduler, which relays and stages hot ranges. Concurrent reads of one
//! version share a request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cep_layout::{NamedPattern, VersionName};
use cep_transport::Config;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::ClientError;
use super::direct::MAX_DIRECT_BYTES;
use super::packed::{FileSelection, LocatedRead, extract_bytes, find_file_index, unite_reads};
use super::statistics::SharedStatistics;
use crate::{
    Destination, Error, GetRequest, PeerOptions, Query, Summary, Transfer, TransferEvent,
    UnavailableRange,
};

/// How long a small request waits for other reads to join it.
const MERGE_DELAY: Duration = Duration::from_millis(2);
/// How long a request goes on after its first unavailable range, to learn of the others.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_millis(1500);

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

/// A request that other reads may join until it is submitted.
struct OpenRequest {
    /// `None` once the request has been submitted.
    reads: Arc<Mutex<Option<Vec<LocatedRead>>>>,
    byte_count: u64,
    /// The request is cancelled when none of its reads awaits it any more.
    request: WeakShared<Request>,
}

/// What every request needs.
struct Submitter {
    config: Config,
    peer: PeerOptions,
    statistics: SharedStatistics,
    relay_budget: Arc<Semaphore>,
}

pub(super) struct ScheduledReader {
    submitter: Arc<Submitter>,
    open_requests: Mutex<HashMap<VersionName, OpenRequest>>,
}

impl ScheduledReader {
    pub fn new(config: Config, peer: PeerOptions, statistics: SharedStatistics) -> Self {
        let submitter = Submitter {
            config,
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
    /// byte fails for that reason; the others are submitted again.
    pub async fn read(
        &self,
        version: &VersionName,
        reads: Vec<LocatedRead>,
    ) -> Vec<Result<Bytes, ClientError>> {
        let mut results = vec![Ok(Bytes::new()); reads.len()];
        let mut pending: Vec<_> = reads.into_iter().enumerate().collect();
        while !pending.is_empty() {
            let reads = pending.iter().map(|(_, read)| read.clone()).collect();
            let outcome = self.join_request(version, reads).await;
            pending.retain(|(index, read)| {
                results[*index] = match &outcome {
                    Ok(delivery) => Ok(delivery.extract(read)),
                    Err(ClientError::Unavailable { ranges, .. }) if !ranges.is_empty() => {
                        match select_ranges(ranges, read) {
                            ranges if ranges.is_empty() => return true,
                            ranges => Err(ClientError::unavailable(version, ranges)),
                        }
                    }
                    Err(error) => Err(error.clone()),
                };
                false
            });
        }
        results
    }

    /// Adds `reads` to the open request of `version`, or to a new one.
    fn join_request(&self, version: &VersionName, reads: Vec<LocatedRead>) -> Shared<Request> {
        let byte_count: u64 = reads.iter().map(|read| read.extent.byte_count()).sum();
        let mut open_requests = self.open_requests.lock();
        if let Some(open) = open_requests.get_mut(version)
            && open.byte_count + byte_count <= MAX_DIRECT_BYTES
            && let Some(request) = open.request.upgrade()
            && let Some(open_reads) = open.reads.lock().as_mut()
        {
            open_reads.extend(reads);
            open.byte_count += byte_count;
            return request;
        }
        let reads = Arc::new(Mutex::new(Some(reads)));
        let (submitter, name, shared_reads) =
            (self.submitter.clone(), version.clone(), reads.clone());
        let request = async move {
            if byte_count < MAX_DIRECT_BYTES {
                sleep(MERGE_DELAY).await;
            }
            let reads = shared_reads.lock().take().unwrap_or_default();
            submitter.submit(name, reads).await.map(Arc::new)
        };
        let request = request.boxed().shared();
        let open = OpenRequest {
            reads,
            byte_count,
            request: request
                .downgrade()
                .expect("the request has not been polled"),
        };
        open_requests.insert(version.clone(), open);
        request
    }
}

impl Submitter {
    async fn submit(
        &self,
        version: VersionName,
        reads: Vec<LocatedRead>,
    ) -> Result<Delivery, ClientError> {
        let files = unite_reads(&reads)?;
        let request = GetRequest {
            query: build_query(version.clone(), &reads),
            destination: Destination::Memory,
            peer: self.peer.clone(),
            is_relay: true,
        };
        self.statistics.lock().scheduled_request_count += 1;
        let mut transfer = Transfer::start(&self.config, request);
        let summary = wait_for_outcome(&mut transfer).await;
        {
            let mut statistics = self.statistics.lock();
            statistics.scheduled_bytes += summary.received_bytes;
            statistics.relayed_bytes += summary.relayed_bytes;
        }
        if summary.error.is_some() || !summary.unavailable.is_empty() {
            // The scheduler learns of the outcome while the caller goes on.
            tokio::spawn(transfer.shutdown());
            ClientError::check_summary(&summary)?;
            return Err(ClientError::unavailable(&version, summary.unavailable));
        }
        let output = transfer.share_bytes()?;
        self.relay_in_background(transfer, output.len() as u64);
        Ok(Delivery::new(files, output)?)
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

fn build_query(version: VersionName, reads: &[LocatedRead]) -> Query {
    let patterns = reads.iter().flat_map(|read| {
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

/// Returns the summary of `transfer` when it has finished, or shortly after it has found
/// unavailable ranges: the rest of a large request could take much longer.
async fn wait_for_outcome(transfer: &mut Transfer) -> Summary {
    let mut failure: Option<(Instant, Summary)> = None;
    loop {
        let event = match &failure {
            None => transfer.next_event().await,
            Some((deadline, summary)) => match timeout_at(*deadline, transfer.next_event()).await {
                Ok(event) => event,
                Err(_) => return summary.clone(),
            },
        };
        match event {
            TransferEvent::Finished(summary) => return summary,
            TransferEvent::Unavailable(summary) => {
                let deadline = failure.map_or(Instant::now() + UNAVAILABLE_TIMEOUT, |last| last.0);
                failure = (!summary.unavailable.is_empty()).then_some((deadline, summary));
            }
            _ => {}
        }
    }
}

/// Returns the parts of the sorted `ranges` that `read` selects.
fn select_ranges(ranges: &[UnavailableRange], read: &LocatedRead) -> Arc<[UnavailableRange]> {
    let (path, bounds) = (read.get_path(), read.extent.bounds());
    let first_index = ranges.partition_point(|range| {
        (&*range.file, range.offset + range.length) <= (path, bounds.start)
    });
    let overlapping = ranges[first_index..]
        .iter()
        .take_while(|range| &*range.file == path && range.offset < bounds.end);
    let select_runs = |range: &UnavailableRange| {
        let (range, runs) = (
            range.clone(),
            read.extent
                .expand(range.offset..range.offset + range.length),
        );
        runs.into_iter().map(move |run| UnavailableRange {
            offset: run.start,
            length: run.end - run.start,
            ..range.clone()
        })
    };
    overlapping.flat_map(select_runs).collect()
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

    fn extract(&self, read: &LocatedRead) -> Bytes {
        let index = find_file_index(&self.files, read);
        extract_bytes(&self.files[index].extent, &self.packed[index], &read.extent)
    }
}
