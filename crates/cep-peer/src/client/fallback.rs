//! Completes the reads that the holders have not served at the first attempt.

use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_core::source_choice::BUSY_DELAY;
use cep_layout::VersionName;
use cep_session::{Error, ErrorKind};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::ClientError;
use super::direct::DirectFetch;
use super::failure_policy::FailurePolicy;
use super::losses::PendingRead;
use super::packed::unite_reads;
use super::read::take_received;
use super::state::ClientState;
use crate::transfer::{LossReport, PriorWait};

type ReadResults = Vec<Result<Bytes, ClientError>>;

impl ClientState {
    /// Stores the result of each of `pending`, which have `waited`, at its index in `results`.
    ///
    /// They become a scheduled request. While there is no leader, their holders are tried again.
    pub(super) async fn complete_reads(
        &self,
        version: &VersionName,
        mut pending: Vec<PendingRead>,
        mut waited: Duration,
        policy: FailurePolicy,
        results: &mut ReadResults,
    ) -> Result<(), ClientError> {
        if let Some(errors) = self.recall_lost_ranges(version, &pending).await {
            store_results(&pending, errors.into_iter().map(Err), results);
            return Ok(());
        }
        let files = unite_reads(pending.iter().map(|pending| &pending.read))?;
        let (started_at, mut fetch) = (Instant::now(), None);
        let outcome = loop {
            let repeat_pulls = async {
                loop {
                    sleep(BUSY_DELAY.mul_f64(rand::random_range(1.0..2.0))).await;
                    if !self.scheduler.has_leader() {
                        let plan = || DirectFetch::plan(&self.buffers, &files);
                        if let Some(fetch) = fetch.get_or_insert_with(plan)
                            && fetch
                                .fetch_missing(None, &self.pool, self.share, &self.statistics)
                                .await
                        {
                            return;
                        }
                    }
                }
            };
            let outcome = tokio::select! {
                outcome = self.schedule_reads(version, &pending, waited, policy) => outcome,
                () = repeat_pulls => break Vec::new(),
            };
            let is_holder_busy = matches!(&fetch, Some(Some(fetch)) if fetch.is_only_delayed());
            match find_retry_error(&outcome) {
                Some(error)
                    if is_holder_busy
                        && !self.scheduler.has_leader()
                        && started_at.elapsed() < self.peer.wait_limits.stall_timeout =>
                {
                    tracing::warn!("{error}; the read waits for its busy holders");
                    waited = Duration::ZERO;
                }
                _ => break outcome,
            }
        };
        store_results(&pending, outcome, results);
        if let Some(fetch) = fetch.flatten() {
            let byte_count = take_received(fetch, &mut pending, results);
            for read in &pending {
                self.report_unanswered_ranges(version, read, &mut results[read.index]);
            }
            sleep(self.reserve_download(byte_count)).await;
        }
        Ok(())
    }

    /// Reports the ranges of `read` if its `result` has none, because no leader took its request.
    fn report_unanswered_ranges(
        &self,
        version: &VersionName,
        read: &PendingRead,
        result: &mut Result<Bytes, ClientError>,
    ) {
        if let Err(ClientError::Failed(error)) = result
            && error.kind() == ErrorKind::Retry
            && error.details.is_none()
            && let Some(ranges) = self.find_unanswered_ranges(read)
        {
            let report = LossReport {
                message: format!(
                    "{}; the loss is unconfirmed: {error}",
                    ranges.describe(version)
                ),
                ranges,
                is_confirmed: false,
            };
            tracing::warn!(message = &report as &dyn std::error::Error);
            *result = Err(ClientError::retry(report));
        }
    }

    /// Returns the results of one scheduled request for `pending`, in the same order.
    async fn schedule_reads(
        &self,
        version: &VersionName,
        pending: &[PendingRead],
        waited: Duration,
        policy: FailurePolicy,
    ) -> ReadResults {
        let prior_wait = PriorWait {
            started_at: Instant::now() - waited,
        };
        let reads = Vec::from_iter(pending.iter().map(|pending| pending.read.clone()));
        let (sender, unrelayed) = oneshot::channel();
        let results = tokio::select! {
            biased;
            results = self.scheduled.read(version, reads, prior_wait, policy, sender) => results,
            Some(errors) = self.recall_lost_holders(version, pending, unrelayed) => {
                return errors.into_iter().map(Err).collect();
            }
        };
        for (read, result) in pending.iter().zip(&results) {
            if let Err(ClientError::Unavailable { ranges, .. }) = result {
                self.record_loss(read, ranges, self.pool.get_origin().elapsed());
            }
        }
        results
    }
}

fn store_results(
    pending: &[PendingRead],
    outcome: impl IntoIterator<Item = Result<Bytes, ClientError>>,
    results: &mut ReadResults,
) {
    for (pending, result) in pending.iter().zip(outcome) {
        results[pending.index] = result;
    }
}

fn find_retry_error(results: &ReadResults) -> Option<&Error> {
    results.iter().find_map(|result| match result {
        Err(ClientError::Failed(error)) if error.kind() == ErrorKind::Retry => Some(error),
        _ => None,
    })
}
