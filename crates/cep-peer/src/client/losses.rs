//! Remembers confirmed losses, so that consecutive reads do not each wait for their own report.
//!
//! A remembered loss fails a read only together with new evidence: the read's own direct pulls have
//! failed, the leader names the same holders, and none of the failing ones answers a ping.

use std::ops::Range;
use std::time::Duration;

use cep_core::monitor::{HolderMonitor, SUSPICION_TIMEOUT, UnavailableReason};
use cep_core::source_choice::Source;
use cep_core::worker::UnavailableExtent;
use cep_layout::VersionName;
use futures_util::future::join_all;
use itertools::Itertools;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::ClientError;
use super::locations::LocatedSegment;
use super::loss_table::Loss;
use super::packed::LocatedRead;
use super::state::ClientState;
use crate::UnavailableRanges;

/// The limit of the remembered reads.
const MAX_LOSS_COUNT: usize = 1024;
/// How long a read waits for a holder that may have returned since its last failed pull.
const PING_TIMEOUT: Duration = Duration::from_millis(20);

/// A read that the holders have not served directly.
#[derive(Clone)]
pub(super) struct PendingRead {
    /// Its index in its batch.
    pub index: usize,
    pub read: LocatedRead,
    /// The indexes in its location of the segments whose holders have failed, and were not busy.
    pub failed_segments: Vec<usize>,
}

impl PendingRead {
    fn iter_failed_segments(&self) -> impl Iterator<Item = &LocatedSegment> {
        let indexes = self.failed_segments.iter();
        indexes.map(|&index| &self.read.location.segments[index])
    }

    /// Returns the bytes of the read in `segments`, unless there are none.
    fn select_unreachable_ranges<'a>(
        &self,
        segments: impl IntoIterator<Item = &'a LocatedSegment>,
    ) -> Option<UnavailableRanges> {
        let extents = segments.into_iter().map(|LocatedSegment { record, .. }| {
            Some(UnavailableExtent {
                file: record.file,
                bytes: record.extent.intersect(&self.read.extent).ok()?,
                reason: UnavailableReason::Unreachable,
                holders: record.holders.clone(),
            })
        });
        let (extents, holders) = (
            extents.collect::<Option<Vec<_>>>()?,
            &self.read.location.holders,
        );
        let ranges =
            UnavailableRanges::with_file_names(|_| Some(self.read.get_path()), holders, extents);
        (!ranges.is_empty()).then_some(ranges)
    }

    /// Returns the holders of the failed segments that `monitor` knows to have lost their leases.
    fn list_lost_holders(&self, monitor: &HolderMonitor, now: Duration) -> Vec<Source> {
        let sources = self
            .iter_failed_segments()
            .flat_map(|segment| &segment.replicas.sources);
        let lost = sources.filter(|source| get_loss_time(monitor, now, source).is_some());
        lost.copied().collect()
    }
}

fn get_loss_time(monitor: &HolderMonitor, now: Duration, source: &Source) -> Option<Duration> {
    monitor.get_loss_time(now, source.holder?)
}

impl ClientState {
    /// See [`Client::are_holders_answering`](super::Client::are_holders_answering).
    pub(super) async fn are_holders_answering(
        &self,
        version: &VersionName,
        path: &str,
        range: Range<u64>,
    ) -> bool {
        let Ok(Ok(location)) = timeout(PING_TIMEOUT, self.locations.find_one(version, path)).await
        else {
            return false;
        };
        let segments = location.segments.iter().filter(|segment| {
            let mut runs = segment.record.extent.iter_runs(range.clone());
            runs.next().is_some()
        });
        let replicas = Vec::from_iter(segments.map(|segment| &segment.replicas.sources));
        let sources = replicas.iter().copied().flatten().unique();
        join_all(sources.map(|&source| timeout(PING_TIMEOUT, self.pool.ping_holder(source)))).await;
        self.pool.update_monitor(|monitor, _| {
            let is_answering =
                |source: &Source| source.holder.is_some_and(|node| !monitor.is_failing(node));
            (replicas.iter()).all(|sources| sources.iter().any(is_answering))
        })
    }

    /// Remembers that the loss of `ranges` of `pending` was confirmed at `confirmed_at`.
    pub(super) fn record_loss(
        &self,
        pending: &PendingRead,
        ranges: &UnavailableRanges,
        confirmed_at: Duration,
    ) {
        let loss = Loss {
            read: pending.read.clone(),
            ranges: ranges.clone(),
            lost_holders: self.list_lost_holders(pending),
            confirmed_at,
        };
        let mut losses = self.losses.0.lock();
        losses.push_front(loss);
        losses.truncate(MAX_LOSS_COUNT);
    }

    /// Returns the error of each of `reads` if all of them lie within reads that have just failed.
    pub(super) async fn recall_lost_ranges(
        &self,
        version: &VersionName,
        reads: &[PendingRead],
    ) -> Option<Vec<ClientError>> {
        let find_error = |read| Some(ClientError::unavailable(version, self.find_ranges(read)?));
        let errors = reads.iter().map(find_error).collect::<Option<_>>()?;
        (self.are_holders_unchanged(version, reads).await).then_some(errors)
    }

    fn find_ranges(&self, pending: &PendingRead) -> Option<UnavailableRanges> {
        let (read, path) = (&pending.read, pending.read.get_path());
        let (now, lost_holders) = (
            self.pool.get_origin().elapsed(),
            self.list_lost_holders(pending),
        );
        let mut losses = self.losses.0.lock();
        losses.retain(|loss| now < loss.confirmed_at + SUSPICION_TIMEOUT);
        let loss = losses.iter().find(|loss| {
            loss.read.location.is_equivalent(&read.location)
                && loss.read.extent.covers(&read.extent)
        })?;
        let ranges = loss.ranges.intersect(path, &read.extent);
        let mut failed_bytes = 0;
        for segment in pending.iter_failed_segments() {
            let fails_alike =
                |source| lost_holders.contains(source) == loss.lost_holders.contains(source);
            if segment.replicas.sources.iter().all(fails_alike) {
                failed_bytes += ranges.intersect(path, &segment.record.extent).count_bytes();
            }
        }
        (failed_bytes > 0 && failed_bytes == ranges.count_bytes()).then_some(ranges)
    }

    /// Returns the error of each of `reads` if all of them have failed at lost holders only. Other
    /// bytes of those may still have a relay or a cache, so it waits until `unrelayed` says that
    /// a request has found none.
    pub(super) async fn recall_lost_holders(
        &self,
        version: &VersionName,
        reads: &[PendingRead],
        unrelayed: oneshot::Receiver<()>,
    ) -> Option<Vec<ClientError>> {
        // Other ranges of the same holders have yet to be waited for.
        let is_waiting = !self.peer.wait_limits.wait_for_holders.is_zero();
        unrelayed.await.ok().filter(|_| !is_waiting)?;
        let losses = reads.iter().map(|read| self.find_lost_segments(read));
        let losses = losses.collect::<Option<Vec<_>>>()?;
        if !self.are_holders_unchanged(version, reads).await {
            return None;
        }
        let errors = reads.iter().zip(losses).map(|(read, (ranges, lost_at))| {
            self.record_loss(read, &ranges, lost_at);
            ClientError::unavailable(version, ranges)
        });
        Some(errors.collect())
    }

    /// Returns the bytes of `pending` in its failed segments, and the time of their oldest loss.
    fn find_lost_segments(&self, pending: &PendingRead) -> Option<(UnavailableRanges, Duration)> {
        let mut lost_at = Duration::MAX;
        for LocatedSegment { replicas, .. } in pending.iter_failed_segments() {
            lost_at = lost_at.min(self.pool.update_monitor(|monitor, now| {
                let times = replicas
                    .sources
                    .iter()
                    .map(|source| get_loss_time(monitor, now, source));
                times.min().flatten()
            })?);
        }
        let ranges = pending.select_unreachable_ranges(pending.iter_failed_segments())?;
        Some((ranges, lost_at))
    }

    /// Returns the bytes of `pending` in the failed segments of which no holder answers.
    pub(super) fn find_unanswered_ranges(
        &self,
        pending: &PendingRead,
    ) -> Option<UnavailableRanges> {
        let segments = self.pool.update_monitor(|monitor, _| {
            let is_failing =
                |source: &Source| source.holder.is_none_or(|node| monitor.is_failing(node));
            let segments = pending.iter_failed_segments();
            Vec::from_iter(
                segments.filter(|segment| segment.replicas.sources.iter().all(is_failing)),
            )
        });
        pending.select_unreachable_ranges(segments)
    }

    fn list_lost_holders(&self, pending: &PendingRead) -> Vec<Source> {
        (self.pool).update_monitor(|monitor, now| pending.list_lost_holders(monitor, now))
    }

    /// Returns whether a leader has the same holders for `reads`, and the lost ones stay so.
    async fn are_holders_unchanged(&self, version: &VersionName, reads: &[PendingRead]) -> bool {
        let locations = Vec::from_iter(reads.iter().map(|pending| &*pending.read.location));
        let list_lost = || {
            let sources = reads.iter().flat_map(|read| self.list_lost_holders(read));
            Vec::from_iter(sources.unique())
        };
        let lost = list_lost();
        let ping = |&source| timeout(PING_TIMEOUT, self.pool.ping_holder(source));
        let (is_current, _) = tokio::join!(
            self.locations.are_current(version, &locations),
            join_all(lost.iter().map(ping))
        );
        is_current && list_lost() == lost
    }
}
