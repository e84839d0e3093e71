//! Sums the requests by credential and job.

use std::cmp::Reverse;

use cep_layout::RequestId;
use cep_messages::admin::{JobStatus, MAX_OVERVIEW_JOBS, RequestState};
use rustc_hash::FxHashMap;

use super::OriginTable;
use crate::requests::RequestRecord;

/// The ID and the requested bytes of some active requests.
pub(super) type RequestSizes = Vec<(RequestId, u64)>;

#[derive(Default)]
struct Totals {
    /// Indexed by [`RequestState`].
    request_counts: [u64; RequestState::ALL.len()],
    active_requests: RequestSizes,
}

/// Returns the largest jobs of `records`, each with its active requests, and the number of other jobs.
pub(super) fn sum_jobs<'a>(
    records: impl Iterator<Item = &'a RequestRecord>,
    origins: &OriginTable,
) -> (Vec<(JobStatus, RequestSizes)>, u64) {
    let mut jobs = FxHashMap::<_, Totals>::default();
    for record in records {
        let request = record.registration.request;
        let key = (record.owner.as_str(), origins.get_job(request));
        let totals = jobs.entry(key).or_default();
        totals.request_counts[record.state as usize] += 1;
        if record.state == RequestState::Active {
            (totals.active_requests).push((request, record.requested_bytes));
        }
    }
    let mut jobs = Vec::from_iter(jobs);
    let omitted_count = jobs.len().saturating_sub(MAX_OVERVIEW_JOBS);
    jobs.sort_unstable_by_key(|(key, totals)| {
        let request_count: u64 = totals.request_counts.iter().sum();
        (Reverse((totals.active_requests.len(), request_count)), *key)
    });
    let listed = jobs.into_iter().take(MAX_OVERVIEW_JOBS);
    let rows = listed.map(|((owner, job), totals)| {
        let counts = RequestState::ALL.into_iter().zip(totals.request_counts);
        let sizes = totals.active_requests.iter().map(|&(_, size)| size);
        let status = JobStatus {
            owner: owner.to_owned(),
            job: job.cloned().unwrap_or_default(),
            request_counts: counts.filter(|&(_, count)| count > 0).collect(),
            requested_bytes: sizes.fold(0, u64::saturating_add),
            progress: None,
        };
        (status, totals.active_requests)
    });
    (rows.collect(), omitted_count as u64)
}
