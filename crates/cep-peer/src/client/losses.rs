//! Remembers confirmed losses, so that consecutive reads do not each wait for their own report.
//!
//! A remembered loss fails a read only together with new evidence: the read's own direct pulls have
//! failed, the leader names the same holders, and none of the silent ones answers a ping.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_core::monitor::{SUSPICION_TIMEOUT, UnavailableReason};
use cep_core::worker::UnavailableExtent;
use cep_layout::{RequestLayout, VersionName};
use cep_messages::pull::ProbeReply;
use cep_transport::send_ping;
use futures_util::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::locations::LocatedSegment;
use super::packed::LocatedRead;
use super::{ClientError, ClientState};
use crate::UnavailableRanges;

/// How long a confirmed loss is remembered. Reads that it fails do not prolong that.
pub(super) const LOSS_LIFETIME: Duration = SUSPICION_TIMEOUT;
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
}

/// A read that has failed with a confirmed loss of `ranges`.
struct Loss {
    read: LocatedRead,
    ranges: UnavailableRanges,
    silent_holders: Vec<SocketAddr>,
    confirmed_at: Instant,
}

#[derive(Default)]
pub(super) struct Losses(Mutex<VecDeque<Loss>>);

impl ClientState {
    /// Remembers that a scheduled request has just confirmed the loss of `ranges` of `pending`.
    pub(super) fn record_loss(&self, pending: &PendingRead, ranges: &UnavailableRanges) {
        // Other ranges of the same holders have yet to be waited for.
        let is_waiting = !self.peer.wait_limits.wait_for_holders.is_zero();
        for segment in pending.iter_failed_segments().filter(|_| !is_waiting) {
            let lost = ranges.intersect(pending.read.get_path(), &segment.record.extent);
            if (lost.iter().next()).is_some_and(|range| range.reason == "unreachable") {
                (segment.addresses.iter()).for_each(|&address| self.holders.mark_lost(address));
            }
        }
        self.insert_loss(pending, ranges, Instant::now());
    }

    fn insert_loss(&self, pending: &PendingRead, ranges: &UnavailableRanges, time: Instant) {
        let loss = Loss {
            read: pending.read.clone(),
            ranges: ranges.clone(),
            silent_holders: self.list_silent_holders(pending),
            confirmed_at: time,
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
        let mut losses = self.losses.0.lock();
        losses.retain(|loss| loss.confirmed_at.elapsed() < LOSS_LIFETIME);
        let loss = losses.iter().find(|loss| {
            loss.read.location.is_equivalent(&read.location)
                && loss.read.extent.covers(&read.extent)
        })?;
        let ranges = loss.ranges.intersect(path, &read.extent);
        let mut failed_bytes = 0;
        for segment in pending.iter_failed_segments() {
            let fails_alike = |address: &SocketAddr| {
                self.holders.is_silent(*address) == loss.silent_holders.contains(address)
            };
            if segment.addresses.iter().all(fails_alike) {
                failed_bytes += ranges.intersect(path, &segment.record.extent).count_bytes();
            }
        }
        (failed_bytes > 0 && failed_bytes == ranges.count_bytes()).then_some(ranges)
    }

    /// Returns the error of each of `reads` if all of them have failed at lost holders only. Other
    /// bytes of those may still have a relay or a cache, so it waits until `unrelayed` has the layout
    /// of a request that has found none.
    pub(super) async fn recall_lost_holders(
        &self,
        version: &VersionName,
        reads: &[PendingRead],
        unrelayed: oneshot::Receiver<Arc<RequestLayout>>,
    ) -> Option<Vec<ClientError>> {
        let layout = unrelayed.await.ok()?;
        let losses = reads
            .iter()
            .map(|read| self.find_lost_segments(&layout, read));
        let losses = losses.collect::<Option<Vec<_>>>()?;
        if !self.are_holders_unchanged(version, reads).await {
            return None;
        }
        let errors = reads.iter().zip(losses).map(|(read, (ranges, lost_at))| {
            self.insert_loss(read, &ranges, lost_at);
            ClientError::unavailable(version, ranges)
        });
        Some(errors.collect())
    }

    /// Returns the bytes of `pending` in its failed segments, and the time of their oldest loss.
    fn find_lost_segments(
        &self,
        layout: &RequestLayout,
        pending: &PendingRead,
    ) -> Option<(UnavailableRanges, Instant)> {
        let (mut extents, mut lost_at) = (Vec::new(), Instant::now());
        for LocatedSegment { record, addresses } in pending.iter_failed_segments() {
            let times = addresses
                .iter()
                .map(|&address| self.holders.get_loss_time(address));
            lost_at = lost_at.min(times.min().flatten()?);
            extents.push(UnavailableExtent {
                file: record.file,
                bytes: record.extent.intersect(&pending.read.extent).ok()?,
                reason: UnavailableReason::Unreachable,
                holders: record.holders.clone(),
            });
        }
        let ranges = UnavailableRanges::new(layout, &pending.read.location.holders, extents);
        (!ranges.is_empty()).then_some((ranges, lost_at))
    }

    fn list_silent_holders(&self, pending: &PendingRead) -> Vec<SocketAddr> {
        let segments = pending.iter_failed_segments();
        let addresses = segments.flat_map(|segment| segment.addresses.iter().copied());
        Vec::from_iter(addresses.filter(|&address| self.holders.is_silent(address)))
    }

    /// Returns whether a leader has the same holders for `reads`, and the silent ones stay so.
    async fn are_holders_unchanged(&self, version: &VersionName, reads: &[PendingRead]) -> bool {
        let locations = reads.iter().map(|pending| &*pending.read.location);
        let silent_holders = reads.iter().flat_map(|read| self.list_silent_holders(read));
        let ping = |address| timeout(PING_TIMEOUT, send_ping::<ProbeReply>(address));
        let (locations, pings) = (Vec::from_iter(locations), silent_holders.unique().map(ping));
        let (is_current, replies) = tokio::join!(
            self.locations.are_current(version, &locations),
            join_all(pings)
        );
        is_current && !replies.iter().any(|reply| matches!(reply, Ok(Ok(_))))
    }
}
