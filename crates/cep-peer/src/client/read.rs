//! Executes a batch of reads: directly where possible, and through the scheduler otherwise.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_layout::{Extent, LayoutError, Pattern, VersionName};
use cep_session::{Error, catalog};
use tokio::sync::mpsc;

use super::direct::DirectFetch;
use super::failure_policy::{FailurePolicy, IndexedResult, describe_cancellation};
use super::locations::Location;
use super::losses::PendingRead;
use super::packed::{LocatedRead, extract_bytes, find_file_index, unite_reads};
use super::state::ClientState;
use super::{ClientError, direct};
use crate::transfer::PriorWait;

/// The limit of the time of a lookup that counts toward the deadlines of the scheduled request. It
/// leaves time to connect after a lookup that was slow because of its size.
const MAX_LOOKUP_WAIT: Duration = Duration::from_secs(19);
/// The limit of the bytes of one batch: this machine's memory. The kernel may grant more, and then kill the process.
static MAX_BATCH_BYTES: LazyLock<u64> = LazyLock::new(|| {
    let system = rustix::system::sysinfo();
    system.totalram.saturating_mul(system.mem_unit.into())
});

/// Some bytes of one file.
#[derive(Clone, Debug)]
pub struct Read {
    pub path: String,
    pub bytes: ByteSelection,
}

/// Which bytes of a file a [`Read`] returns.
#[derive(Clone, Debug)]
pub enum ByteSelection {
    /// A range that is clipped to the file. A negative offset counts from the end of the file.
    Slice { start: i64, end: i64 },
    /// The union of the patterns in ascending order of offset. A byte past the end is an error.
    Patterns(Vec<Pattern>),
}

impl Read {
    /// Returns the read of the whole file `path`.
    pub fn whole_file(path: impl Into<String>) -> Self {
        Self::range(path, 0..u64::MAX)
    }

    /// Returns the read of `range`, which is clipped to the file.
    pub fn range(path: impl Into<String>, range: Range<u64>) -> Self {
        let [start, end] =
            [range.start, range.end].map(|offset| offset.min(i64::MAX as u64) as i64);
        let (path, bytes) = (path.into(), ByteSelection::Slice { start, end });
        Self { path, bytes }
    }

    /// Returns the read of the union of `patterns`.
    pub fn patterns(path: impl Into<String>, patterns: impl Into<Vec<Pattern>>) -> Self {
        let (path, bytes) = (path.into(), ByteSelection::Patterns(patterns.into()));
        Self { path, bytes }
    }

    /// Checks the read against its file. Returns `None` if it selects no byte.
    fn locate(
        self,
        version: &VersionName,
        location: Arc<Location>,
    ) -> Result<Option<LocatedRead>, ClientError> {
        let Some(length) = location.entry.length else {
            let (version, path) = (version.clone(), self.path);
            return Err(ClientError::IsDirectory { version, path });
        };
        let patterns = match self.bytes {
            ByteSelection::Patterns(patterns) => patterns,
            ByteSelection::Slice { start, end } => {
                let [start, end] = [start, end].map(|offset| clip_offset(offset, length));
                vec![Pattern::new(start, end.saturating_sub(start), []).map_err(Error::invalid)?]
            }
        };
        let extent = Extent::from_patterns(&patterns).map_err(Error::invalid)?;
        let (file, end) = (self.path, extent.bounds().end);
        if end > length {
            return Err(Error::invalid(LayoutError::PastEnd { file, end, length }).into());
        }
        Ok((!extent.is_empty()).then_some(LocatedRead {
            location,
            patterns,
            extent,
        }))
    }
}

/// Interprets `offset` like a bound of a Python slice of `length` bytes.
fn clip_offset(offset: i64, length: u64) -> u64 {
    u64::try_from(offset).map_or(length.saturating_add_signed(offset), |offset| {
        offset.min(length)
    })
}

impl ClientState {
    /// Returns the reads that select some bytes, and the results of the others.
    async fn locate_reads(
        &self,
        version: &VersionName,
        reads: Vec<Read>,
    ) -> Result<(Vec<(usize, LocatedRead)>, Vec<IndexedResult>), ClientError> {
        let paths: Vec<&str> = reads.iter().map(|read| read.path.as_str()).collect();
        let locations = self.locations.find_all(version, &paths).await?;
        let (mut pending, mut decided) = (Vec::with_capacity(reads.len()), Vec::new());
        for (index, (read, location)) in reads.into_iter().zip(locations).enumerate() {
            match location.and_then(|location| read.locate(version, location)) {
                Ok(Some(read)) => pending.push((index, read)),
                result => decided.push((index, result.map(|_| Bytes::new()))),
            }
        }
        Ok((pending, decided))
    }

    /// Sends the result of each of `reads` to `sender`, unless it fails.
    pub(super) async fn send_results(
        &self,
        version: VersionName,
        reads: Vec<Read>,
        window_bytes: u64,
        sender: mpsc::Sender<Vec<IndexedResult>>,
    ) -> Result<(), ClientError> {
        let started_at = Instant::now();
        let version = catalog::resolve_latest(&self.scheduler, &version).await?;
        let (pending, decided) = self.locate_reads(&version, reads).await?;
        let prior_wait = PriorWait {
            started_at: Instant::now() - started_at.elapsed().min(MAX_LOOKUP_WAIT),
        };
        if sender.send(decided).await.is_err() || pending.is_empty() {
            return Ok(());
        }
        (self.scheduled)
            .send_results(version, pending, prior_wait, window_bytes, sender)
            .await
    }

    pub(super) async fn read_many(
        &self,
        version: &VersionName,
        reads: Vec<Read>,
        policy: FailurePolicy,
    ) -> Result<Vec<Result<Bytes, ClientError>>, ClientError> {
        let started_at = Instant::now();
        // The box keeps the future of a direct read small.
        let resolved;
        let version = match version.is_latest() {
            true => {
                resolved = Box::pin(catalog::resolve_latest(&self.scheduler, version)).await?;
                &resolved
            }
            false => version,
        };
        let mut results = vec![Ok(Bytes::new()); reads.len()];
        let (located, decided) = self.locate_reads(version, reads).await?;
        let located_at = Instant::now();
        for (index, result) in decided {
            results[index] = result;
        }
        policy.check_results(&results)?;
        check_batch_size(located.iter().map(|(_, read)| read))?;

        let files = unite_reads(located.iter().map(|(_, read)| read))?;
        let mut pending = Vec::from_iter(located.into_iter().map(|(index, read)| PendingRead {
            index,
            read,
            failed_segments: Vec::new(),
        }));
        let mut direct_bytes = 0;
        if let Some(mut fetch) = DirectFetch::plan(&self.buffers, &files) {
            fetch
                .fetch_missing(
                    self.agent_reads.as_ref(),
                    &self.pool,
                    self.share,
                    &self.statistics,
                )
                .await;
            direct_bytes = take_received(fetch, &mut pending, &mut results);
        }

        // The pause follows the read, so that it counts toward no deadline of this batch.
        let pause = self.reserve_download(direct_bytes);
        if policy == FailurePolicy::AwaitFirst && pending.iter().all(|read| read.index > 0) {
            (pending.drain(..)).for_each(|read| results[read.index] = Err(describe_cancellation()));
        }
        if pending.is_empty() {
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            return Ok(results);
        }
        for failed in pending
            .iter()
            .filter(|read| !read.failed_segments.is_empty())
        {
            self.locations.mark_stale(version, failed.read.get_path());
            if policy == FailurePolicy::AbortWithoutFallback {
                return Ok(Vec::new());
            }
        }
        let waited = (located_at - started_at).min(MAX_LOOKUP_WAIT)
            + located_at.elapsed().min(direct::MAX_FAILURE_DURATION);
        // The box keeps the future of a direct read small.
        Box::pin(self.complete_reads(version, pending, waited, policy, &mut results)).await?;
        policy.check_results(&results)?;
        Ok(results)
    }

    /// Returns the pause that keeps direct reads of `byte_count` more bytes within their limit.
    pub(super) fn reserve_download(&self, byte_count: u64) -> Duration {
        (self.download_limiter).reserve(tokio::time::Instant::now(), byte_count)
    }
}

/// Moves the reads that `fetch` has completed from `pending` to `results`, and returns their bytes.
pub(super) fn take_received(
    fetch: DirectFetch<'_>,
    pending: &mut Vec<PendingRead>,
    results: &mut [Result<Bytes, ClientError>],
) -> u64 {
    let (files, received, mut byte_count) = (fetch.files, fetch.finish(), 0);
    pending.retain_mut(|pending| {
        let (file_index, extent) = (find_file_index(files, &pending.read), &pending.read.extent);
        let (selected, file) = (&files[file_index].extent, &received[file_index]);
        let is_missing = file.missing_offsets.overlaps(&extent.bounds());
        if is_missing {
            pending.failed_segments = file.list_failed_segments(&pending.read);
        } else {
            results[pending.index] =
                extract_bytes(selected, &file.packed, extent).map_err(Into::into);
            byte_count += extent.byte_count();
        }
        is_missing
    });
    byte_count
}

fn check_batch_size<'a>(reads: impl Iterator<Item = &'a LocatedRead>) -> Result<(), Error> {
    let byte_counts = reads.map(|read| read.extent.byte_count());
    match (byte_counts.fold(0, u64::saturating_add), *MAX_BATCH_BYTES) {
        (byte_count, limit) if byte_count > limit => Err(Error::invalid(format_args!(
            "a read of {byte_count} bytes exceeds this machine's memory of {limit} bytes; \
             download it to a file"
        ))),
        _ => Ok(()),
    }
}
