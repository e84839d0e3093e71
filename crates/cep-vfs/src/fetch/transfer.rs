//! Moves the bytes of a fetch from the cluster to the cache: in small reads, or as one stream.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::{NamedPattern, Pattern, RangeSet};
use cep_peer::{ByteStream, ClientError, Query, Read, StreamOptions};
use cep_session::Error;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

use super::limits::{MAX_PIECE_COUNT, MAX_WINDOW_BYTES, MIN_STREAM_BYTES};
use super::{FAILURE_LIFETIME, FailureCause, RecentFailure, SharedFile};

/// The limit of the unread bytes that one read-ahead puts into the cache.
const MAX_UNREAD_BYTES: u64 = 8 << 20;
/// A read-ahead ends after this long without a read, or after the shorter time if other streams
/// lack memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// For this long after a read has failed, others of its file fail as soon as their holders have, and
/// no relay has sent this process a byte for [`RELAY_TIMEOUT`].
const RECENT_FAILURE_AGE: Duration = Duration::from_secs(8);
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);
/// Such failures renew that time, but only for this long after a read has had its full time.
const MAX_CAUSE_AGE: Duration = Duration::from_secs(30);
/// How long such a read waits for a silent leader to locate its file.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a complete stream keeps relaying its window.
const RELAY_DURATION: Duration = Duration::from_secs(2);

impl SharedFile {
    /// Fetches `ranges` for a waiting read.
    pub(super) async fn transfer_demand(
        &self,
        id: u64,
        ranges: &RangeSet,
        is_retry: bool,
    ) -> Result<(), ClientError> {
        let result = match self.get_recent_failure().filter(|_| !is_retry) {
            None => self.transfer_piece(id, ranges).await,
            Some(previous) => match self.transfer_after_failure(id, ranges, &previous).await {
                Some(result) => result,
                None => {
                    let error = Error::retry(format_args!(
                        "no source answers, and an earlier read has failed: {}",
                        previous.cause.message
                    ));
                    self.record_failure(Instant::now(), previous.cause);
                    return Err(error.into());
                }
            },
        };
        if let Err(error) = &result {
            let is_unreachable = !self.are_holders_answering(ranges).await;
            let cause = FailureCause {
                failed_at: Instant::now(),
                message: error.to_string(),
                was_unreachable: is_unreachable,
            };
            self.record_failure(cause.failed_at, Arc::new(cause));
        }
        result
    }

    fn record_failure(&self, failed_at: Instant, cause: Arc<FailureCause>) {
        let mut failures = self.fetcher.recent_failures.lock();
        failures.retain(|_, failure| failure.failed_at.elapsed() < RECENT_FAILURE_AGE);
        failures.insert(self.key, RecentFailure { failed_at, cause });
    }

    pub(super) fn get_recent_failure(&self) -> Option<RecentFailure> {
        let failure = self.fetcher.recent_failures.lock().get(&self.key).cloned();
        failure.filter(|failure| {
            failure.failed_at.elapsed() < RECENT_FAILURE_AGE
                && failure.cause.failed_at.elapsed() < MAX_CAUSE_AGE
        })
    }

    async fn are_holders_answering(&self, ranges: &RangeSet) -> bool {
        let (client, bounds) = (&self.fetcher.client, ranges.bounds().unwrap_or_default());
        (client.are_holders_answering(self.version.name(), &self.path, bounds)).await
    }

    /// Like [`Self::transfer_piece`], but returns `None` and does not wait for the report of a loss.
    /// HDF5 and the NetCDF library ignore some errors, and their next read must not take as long again.
    async fn transfer_after_failure(
        &self,
        id: u64,
        ranges: &RangeSet,
        previous: &RecentFailure,
    ) -> Option<Result<(), ClientError>> {
        let (client, name) = (&self.fetcher.client, self.version.name());
        if timeout(LOOKUP_TIMEOUT, client.stat_cached(name, &self.path))
            .await
            .is_err()
            && !client.get_scheduler().has_leader()
        {
            return None;
        }
        let read_directly = async {
            let read = Read::patterns(&self.path, convert_to_patterns(ranges)?);
            client.try_read(name, read).await
        };
        if let Some(result) = read_directly.await.transpose() {
            return Some(result.map(|packed| self.store_bytes(id, ranges, packed)));
        }
        // A holder that has returned may be too slow for a direct read.
        if previous.cause.was_unreachable && self.are_holders_answering(ranges).await {
            return Some(self.transfer_piece(id, ranges).await);
        }
        // The previous read may have just waited for relays.
        let is_repeated = previous.failed_at != previous.cause.failed_at;
        let awaits_relays = !is_repeated || previous.failed_at.elapsed() >= FAILURE_LIFETIME;
        let wait_for_silence = async {
            let (mut previous_bytes, mut received_at) = (0, Instant::now());
            while awaits_relays
                && client.get_scheduler().is_connected()
                && received_at.elapsed() < RELAY_TIMEOUT
            {
                let received_bytes = client.get_statistics().scheduled_bytes;
                if received_bytes != previous_bytes {
                    (previous_bytes, received_at) = (received_bytes, Instant::now());
                }
                sleep(RELAY_TIMEOUT / 10).await;
            }
        };
        tokio::select! {
            result = self.transfer_piece(id, ranges) => Some(result),
            () = wait_for_silence => None,
        }
    }

    /// Fetches `ranges` with one read, which needs no scheduler if their holders answer.
    async fn transfer_piece(&self, id: u64, ranges: &RangeSet) -> Result<(), ClientError> {
        let read = Read::patterns(&self.path, convert_to_patterns(ranges)?);
        let started_at = Instant::now();
        let packed = self.fetcher.client.read(self.version.name(), read).await?;
        (self.fetcher.piece_size).record_read(packed.len() as u64, started_at.elapsed());
        self.store_bytes(id, ranges, packed);
        Ok(())
    }

    /// Fetches `ranges` in order, as the readers at `positions` approach them. Ends early if the
    /// memory for read-ahead is in use.
    pub(super) async fn transfer_ahead(
        &self,
        id: u64,
        ranges: &RangeSet,
        mut positions: watch::Receiver<u64>,
    ) -> Result<(), ClientError> {
        if self.fetcher.client.get_scheduler().is_connected()
            && let Some(window) = self.fetcher.streams.reserve_window(ranges.count())
        {
            return self
                .transfer_stream(id, ranges, &mut positions, window)
                .await;
        }
        let pieces = stream::unfold((0, positions), |(offset, mut positions)| async move {
            let piece = take_prefix(ranges, offset, self.fetcher.piece_size.get_bytes());
            let bounds = piece.bounds()?;
            let has_reader = self
                .wait_for_reader(ranges, bounds.start, &mut positions)
                .await;
            let permit = has_reader.then(|| self.fetcher.streams.reserve_piece())??;
            Some(((piece, permit), (bounds.end, positions)))
        });
        let transfer = |(piece, permit)| async move {
            let _permit = permit;
            self.transfer_piece(id, &piece).await
        };
        pieces
            .map(Ok)
            .try_for_each_concurrent(MAX_PIECE_COUNT, transfer)
            .await
    }

    async fn transfer_stream(
        &self,
        id: u64,
        ranges: &RangeSet,
        positions: &mut watch::Receiver<u64>,
        window: OwnedSemaphorePermit,
    ) -> Result<(), ClientError> {
        let mut stream = self.start_stream(ranges, (window.num_permits() as u64) << 20)?;
        let mut offset = 0;
        while let Some(start) = ranges.find_next(offset) {
            if !self.wait_for_reader(ranges, start, positions).await {
                return Ok(());
            }
            let block = stream.try_next().await?;
            let block = block.ok_or_else(|| {
                Error::other(format_args!("the stream has ended at offset {start}"))
            })?;
            let piece = take_prefix(ranges, start, block.len() as u64);
            offset = piece.bounds().map_or(start, |bounds| bounds.end);
            self.store_bytes(id, &piece, block);
        }
        // The readers of a hot region seldom reach the same bytes at the same time.
        if self.fetcher.streams.get_max_window_bytes() == MAX_WINDOW_BYTES {
            tokio::spawn(async move {
                sleep(RELAY_DURATION).await;
                drop((stream, window));
            });
        }
        Ok(())
    }

    fn start_stream(&self, ranges: &RangeSet, window_bytes: u64) -> Result<ByteStream, Error> {
        let patterns = convert_to_patterns(ranges)?
            .into_iter()
            .map(|pattern| NamedPattern {
                file: None,
                pattern,
            });
        let query = Query {
            version: self.version.name().clone(),
            paths: vec![self.path.clone()],
            patterns: patterns.collect(),
        };
        let options = StreamOptions {
            window_bytes,
            ..StreamOptions::default()
        };
        Ok(self.fetcher.client.stream(query, options))
    }

    /// Waits until few bytes of `ranges` before `offset` are unread. Returns false if the readers
    /// are idle for too long.
    async fn wait_for_reader(
        &self,
        ranges: &RangeSet,
        offset: u64,
        positions: &mut watch::Receiver<u64>,
    ) -> bool {
        let mut read_at = Instant::now();
        loop {
            let position = (*positions.borrow_and_update()).min(offset);
            if ranges.clip(position..offset).count() < MAX_UNREAD_BYTES {
                return true;
            }
            let is_contended = || self.fetcher.streams.get_max_window_bytes() < MIN_STREAM_BYTES;
            match timeout(CONTENDED_IDLE_TIMEOUT, positions.changed()).await {
                Ok(Ok(())) => read_at = Instant::now(),
                Err(_) if read_at.elapsed() < IDLE_TIMEOUT && !is_contended() => {}
                _ => return false,
            }
        }
    }
}

/// Returns the first `byte_count` bytes of `ranges` from `offset` on.
fn take_prefix(ranges: &RangeSet, offset: u64, mut byte_count: u64) -> RangeSet {
    let prefix = ranges.iter_within(offset..u64::MAX).map_while(|range| {
        let length = byte_count.min(range.end - range.start);
        byte_count -= length;
        (length > 0).then_some(range.start..range.start + length)
    });
    prefix.collect()
}

fn convert_to_patterns(ranges: &RangeSet) -> Result<Vec<Pattern>, Error> {
    let patterns = ranges
        .iter()
        .map(|range| Pattern::new(range.start, range.end - range.start, []));
    patterns.collect::<Result<_, _>>().map_err(Error::invalid)
}
