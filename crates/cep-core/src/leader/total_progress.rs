//! The sum of the active requests, and the time until the last of them ends.
//!
//! A busy source serves its requests in turn, so the rate of one says nothing about its end.
//! Requests that compete for a source therefore form a group, which ends at the group's rate.
//! It ends later if one of its sources, or the link of one of its requests, needs longer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::{PeerId, RequestId};
use cep_messages::admin::{ATTACHMENT_PERIOD, TotalProgress};
use cep_messages::session::Subject;

use super::Leader;

/// An attached request that lacks bytes.
struct PendingRequest {
    peer: PeerId,
    missing_bytes: u64,
    /// The sources that it pulls from or waits for. None if its own limit determines its rate.
    sources: Vec<PeerId>,
    /// The time that it needs at its own limit, or on its own link.
    min_remaining_s: f64,
    is_receiving: bool,
}

impl Leader {
    /// Sums the progress of `requests`, each with its requested bytes, that have reported to this leader.
    pub fn sum_progress(&self, now: Duration, requests: &[(RequestId, u64)]) -> TotalProgress {
        let (mut total, mut pending, mut can_finish) = (TotalProgress::default(), Vec::new(), true);
        for &(request, requested_bytes) in requests {
            let session = self.get_session(Subject::Request(request));
            let download = session.and_then(|session| self.rates.get_download(session.peer));
            let Some((session, download)) = session.zip(download) else {
                // Its worker may be about to attach to a new leader.
                can_finish &= now >= self.started_at + ATTACHMENT_PERIOD;
                continue;
            };
            total.requested_bytes += requested_bytes;
            total.held_bytes += download.held_bytes.min(requested_bytes);
            let missing_bytes = requested_bytes.saturating_sub(download.held_bytes);
            if missing_bytes > 0 {
                can_finish &= !session.has_lost_cells;
                let throughput = self.measure_throughput(now, session.peer);
                let unreported_bytes =
                    download.estimate_unreported_bytes(now, throughput.bytes_per_s);
                let missing_bytes = missing_bytes.saturating_sub(unreported_bytes).max(1);
                let sources = self
                    .planner
                    .list_sources(self.rates.get_receiver(session.peer));
                // A path that limits a request to less than its share of a source is its own.
                let path_limit = download
                    .path_bytes_per_s
                    .filter(|_| throughput.bytes_per_s > 0)
                    .filter(|_| sources.iter().any(|&source| self.is_saturated(now, source)))
                    .map(|rate| rate.max(throughput.bytes_per_s));
                let limit = download.max_bytes_per_s.into_iter().chain(path_limit).min();
                pending.push(PendingRequest {
                    peer: session.peer,
                    missing_bytes,
                    sources: if throughput.is_at_limit {
                        Vec::new()
                    } else {
                        sources
                    },
                    min_remaining_s: limit.map_or(0.0, |limit| missing_bytes as f64 / limit as f64),
                    is_receiving: throughput.bytes_per_s > 0,
                });
            }
        }
        let total_rate = self.rates.measure_total_rate(now);
        if !requests.is_empty() {
            total.download_bytes_per_s = total_rate as u64;
        }
        let remaining_s = can_finish.then(|| self.estimate_remaining_s(now, &pending, total_rate));
        total.remaining_s = remaining_s
            .filter(|time| time.is_finite())
            .map(|time| (time.round() as u64).max(u64::from(!pending.is_empty())));
        total
    }

    /// Returns the time that the slowest group needs. It is infinite if one receives nothing.
    fn estimate_remaining_s(
        &self,
        now: Duration,
        pending: &[PendingRequest],
        total_rate: f64,
    ) -> f64 {
        let waiting = pending.iter().filter(|request| !request.is_receiving);
        let awaited: BTreeSet<_> = waiting.flat_map(|request| &request.sources).collect();
        let groups = group_requests(pending, |source| {
            awaited.contains(&source) || self.is_saturated(now, source)
        });
        let measure_rate = |group: &Group| {
            let peers = group.requests.iter().map(|request| request.peer);
            self.rates.measure_download_rate(now, peers)
        };
        let rates = Vec::from_iter(groups.iter().map(measure_rate));
        // Requests that have just ended leave their share of a source to the others.
        let freed_rate = (total_rate - rates.iter().sum::<f64>()).max(0.0);
        let times = groups.iter().zip(rates).map(|(group, rate)| {
            let sources = group.sources.iter();
            let upload_rate: f64 = sources
                .map(|&source| self.rates.measure_upload_rate(now, source))
                .sum();
            let missing_bytes: u64 = group
                .requests
                .iter()
                .map(|request| request.missing_bytes)
                .sum();
            missing_bytes as f64 / rate.max(upload_rate.min(rate + freed_rate))
        });
        let min_times = pending.iter().map(|request| request.min_remaining_s);
        let sources = groups.iter().flat_map(|group| &group.sources);
        let source_times = sources.filter_map(|&source| self.estimate_upload_s(now, source));
        times
            .chain(min_times)
            .chain(source_times)
            .fold(0.0, f64::max)
    }

    /// Returns the time that `source` needs for its unassigned first copies, if it is a saturated holder.
    fn estimate_upload_s(&self, now: Duration, source: PeerId) -> Option<f64> {
        let rate = self.rates.measure_upload_rate(now, source);
        if rate <= 0.0 || !self.rates.is_saturated(now, source) {
            return None;
        }
        let load = self.planner.get_holder_load(source, rate as u64)?;
        Some(load.first_copy_bytes as f64 / rate)
    }
}

/// Requests that are connected by the contended `sources`.
#[derive(Default)]
struct Group<'a> {
    requests: Vec<&'a PendingRequest>,
    sources: Vec<PeerId>,
}

fn group_requests(
    pending: &[PendingRequest],
    is_contended: impl Fn(PeerId) -> bool,
) -> Vec<Group<'_>> {
    let mut receivers = BTreeMap::<PeerId, Vec<usize>>::new();
    for (index, request) in pending.iter().enumerate() {
        for &source in &request.sources {
            receivers.entry(source).or_default().push(index);
        }
    }
    receivers.retain(|&source, _| is_contended(source));
    let (mut groups, mut is_grouped) = (Vec::new(), vec![false; pending.len()]);
    for first in 0..pending.len() {
        let (mut group, mut queue) = (Group::default(), vec![first]);
        while let Some(index) = queue.pop() {
            if !std::mem::replace(&mut is_grouped[index], true) {
                group.requests.push(&pending[index]);
                for source in &pending[index].sources {
                    if let Some(indexes) = receivers.remove(source) {
                        group.sources.push(*source);
                        queue.extend(indexes);
                    }
                }
            }
        }
        groups.extend((!group.requests.is_empty()).then_some(group));
    }
    groups
}
