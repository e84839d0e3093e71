//! Moves the bytes of a fetch from the cluster to the cache: in small reads, or as one stream.

use std::time::Duration;

use cep_layout::{NamedPattern, Pattern, RangeSet};
use cep_peer::{ByteStream, ClientError, Query, Read, StreamOptions};
use cep_session::Error;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

use super::limits::{MAX_PIECE_COUNT, MAX_WINDOW_BYTES, MIN_STREAM_BYTES};
use super::{FAILURE_LIFETIME, RecentFailure, SharedFile};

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
/// How long a complete stream keeps relaying its window.
const RELAY_DURATION: Duration = Duration::from_secs(2);

impl SharedFile {
    /// Fetches `ranges` for a waiting read.
    pub(super) async fn transfer_demand(
        &self,
        id: u64,
        ranges: &RangeSet,
    ) -> Result<(), ClientError> {
        let previous = self.get_recent_failure();
        let result = match previous {
            Some(previous) => self.transfer_after_failure(id, ranges, previous).await,
            None => self.transfer_piece(id, ranges).await,
        };
        if result.is_err() {
            let mut failures = self.fetcher.recent_failures.lock();
            failures.retain(|_, failure| failure.failed_at.elapsed() < RECENT_FAILURE_AGE);
            let (failed_at, is_repeated) = (Instant::now(), previous.is_some());
            failures.insert(
                self.key,
                RecentFailure {
                    failed_at,
                    is_repeated,
                },
            );
        }
        result
    }

    pub(super) fn get_recent_failure(&self) -> Option<RecentFailure> {
        let failure = self.fetcher.recent_failures.lock().get(&self.key).copied();
        failure.filter(|failure| failure.failed_at.elapsed() < RECENT_FAILURE_AGE)
    }

    /// Like [`Self::transfer_piece`], but does not wait for the report of a loss. HDF5 and the NetCDF
    /// library ignore some errors, and their next read must not take as long again.
    async fn transfer_after_failure(
        &self,
        id: u64,
        ranges: &RangeSet,
        previous: RecentFailure,
    ) -> Result<(), ClientError> {
        let (client, patterns) = (&self.fetcher.client, convert_to_patterns(ranges)?);
        if let Some(packed) = client
            .try_read(self.version.name(), Read::patterns(&self.path, patterns))
            .await?
        {
            self.store_bytes(id, ranges, packed);
            return Ok(());
        }
        // The previous read may have just waited for relays.
        let awaits_relays =
            !previous.is_repeated || previous.failed_at.elapsed() >= FAILURE_LIFETIME;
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
            result = self.transfer_piece(id, ranges) => result,
            () = wait_for_silence => Err(Error::retry("an earlier read has failed, and no source answers this one").into()),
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
