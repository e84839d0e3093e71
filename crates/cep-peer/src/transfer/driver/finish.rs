//! The last steps of a transfer: publishes or saves its output, waits for its consumer, and relays.

use cep_core::worker::{StallReason, Worker};
use cep_layout::RangeSet;
use cep_messages::session::Outcome;
use cep_session::{Error, ErrorKind};
use cep_store::holder::ProgressClock;
use cep_store::worker::{StoreError, WorkerStore};
use futures_util::FutureExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::{DiskResult, Driver, SYNC_INTERVAL, StopReason, describe_interruption};
use crate::transfer::{
    AttachmentEvent, Destination, TransferEvent, UnavailableRanges, resume_panic, run_blocking,
};

/// How often one run fetches the bytes that its final check has found damaged.
const MAX_REPAIR_COUNT: usize = 3;

/// The results of the running disk tasks, and of the step that has followed them.
type LastStepResult<T> = Result<(Vec<DiskResult>, T), Error>;

impl Driver {
    /// Makes the leaves that the store has found damaged missing again. Returns if there were any.
    pub(super) fn requeue_lost_leaves(&self) -> bool {
        let lost = self.store.take_lost_leaves();
        for (segment, leaves) in &lost {
            self.attachment.receiver.update(|worker, _| {
                // The time of the check that has found them is no stall.
                worker.handle_verified(*segment, &RangeSet::new(), 0);
                worker.handle_lost(*segment, leaves);
            });
        }
        !lost.is_empty()
    }

    /// Publishes the output. Returns false if some leaves must be pulled again first.
    pub(super) async fn finish_output(
        &mut self,
        stop: &mut oneshot::Receiver<StopReason>,
    ) -> Result<bool, Error> {
        if self.is_stream() {
            self.summary.unavailable = UnavailableRanges::default();
            return Ok(true);
        }
        // Hashing a large output takes minutes, in which the leader still needs reports.
        let mut step = Box::pin(self.start_last_step(WorkerStore::finish));
        let (mut deferred_events, mut failure) = (Vec::new(), None);
        // A slow step must not hide the bytes that have arrived since the last progress event.
        let mut progress_at = Some(Instant::now() + SYNC_INTERVAL);
        let waited = loop {
            tokio::select! {
                biased;
                waited = &mut step => break waited,
                _ = &mut *stop, if !stop.is_terminated() => self.store.cancel_final_check(),
                () = sleep_until(progress_at.unwrap_or_else(Instant::now)), if progress_at.is_some() => {
                    progress_at = None;
                    self.emit_event(TransferEvent::Progress);
                }
                event = self.attachment.next_event(), if failure.is_none() => match event {
                    AttachmentEvent::Advanced => {}
                    AttachmentEvent::Failed(error) => {
                        failure = Some(error);
                        self.store.cancel_final_check();
                    }
                    event => deferred_events.push(event),
                },
            }
        };
        match self.end_last_step(waited)? {
            Ok(()) => {
                self.summary.durable_bytes = self.summary.requested_bytes;
                self.summary.unavailable = UnavailableRanges::default();
                Ok(true)
            }
            Err(StoreError::Cancelled | StoreError::Incomplete { .. })
                if stop.is_terminated() || failure.is_some() =>
            {
                Err(failure.unwrap_or_else(describe_interruption))
            }
            Err(StoreError::Incomplete { .. }) if self.repair_count == MAX_REPAIR_COUNT => {
                Err(Error::other(format_args!(
                    "the received data is damaged again after {MAX_REPAIR_COUNT} repairs; another \
                     program is writing to the state directory of the output, or its disk is faulty"
                )))
            }
            Err(StoreError::Incomplete { .. }) if self.requeue_lost_leaves() => {
                self.repair_count += 1;
                let mut events = deferred_events.into_iter();
                events.try_for_each(|event| self.handle_event(event))?;
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Runs `step` after the running disk tasks, and returns its result. Announces a stall meanwhile,
    /// and fails at the stall timeout or if one of those tasks has failed.
    fn start_last_step<T: Send + 'static>(
        &mut self,
        step: fn(&WorkerStore) -> T,
    ) -> impl Future<Output = Result<LastStepResult<T>, Error>> + use<T> {
        let clock = ProgressClock::start();
        let observer = clock.clone();
        let (mut tasks, store) = (std::mem::take(&mut self.disk_tasks), self.store.clone());
        let receiver = self.attachment.receiver.clone();
        let steps = async move {
            receiver.wait_for_writes().await;
            let mut results = Vec::new();
            while let Some(result) = tasks.join_next().await {
                results.push(resume_panic(result).await?);
            }
            let output = match store.is_on_disk() {
                true => run_blocking(move || observer.observe_steps(|| step(&store))).await,
                false => step(&store),
            };
            Ok((results, output))
        };
        let idle_time = self.attachment.receiver.inspect(Worker::get_idle_time);
        let (events, summary) = (self.events.clone(), self.update_summary());
        let announce = move |stall| {
            let _ = events.send(TransferEvent::Stalled(summary.clone(), stall));
        };
        let mut waits = self.waits.clone();
        async move {
            let reason = StallReason::SlowOutput;
            waits
                .wait_for_step(reason, idle_time, &clock, steps, announce)
                .await
        }
    }

    /// Applies the results of the disk tasks that have preceded a last step, and returns its own.
    fn end_last_step<T>(&mut self, waited: Result<LastStepResult<T>, Error>) -> Result<T, Error> {
        self.is_output_blocked = waited.is_err();
        let (results, output) = waited??;
        for result in results {
            match result {
                DiskResult::Verified { resumed_bytes, .. } => {
                    self.summary.resumed_bytes += resumed_bytes;
                }
                DiskResult::RequestSaved => self.is_saving_request = false,
                DiskResult::Synced { .. } => self.is_syncing = false,
            }
        }
        Ok(output)
    }

    /// Stops pulling and syncs. Delivers the available ranges if the request allows it.
    pub(super) async fn save_incomplete(&mut self) {
        self.attachment.receiver.stop();
        if self.is_stream() || self.is_output_blocked {
            return;
        }
        let is_unavailable = self
            .summary
            .error
            .as_ref()
            .is_some_and(|error| error.kind() == ErrorKind::Unavailable);
        let is_partial = is_unavailable
            && matches!(
                self.destination,
                Destination::Path {
                    allow_partial: true,
                    ..
                }
            );
        let save = if is_partial {
            // It copies the output, which takes any time.
            self.waits.disable_stall_timeout();
            WorkerStore::finish_partial
        } else {
            WorkerStore::sync
        };
        let waited = self.start_last_step(save).await;
        let saved = self.end_last_step(waited);
        // The caller has dropped the transfer, and this task is about to be aborted.
        if matches!(saved, Ok(Err(StoreError::Cancelled))) {
            return;
        }
        match saved.and_then(|saved| Ok(saved?)) {
            Ok(durable_bytes) => self.summary.durable_bytes = durable_bytes,
            Err(error) if is_partial => self.summary.error = Some(error),
            Err(error) => tracing::warn!("cannot save the state of the transfer: {error}"),
        }
    }

    /// Returns the outcome of a stream that has received every byte, and relays meanwhile. Sets
    /// `stop_reason` if `stop` ends the wait.
    pub(super) async fn wait_for_consumer(
        &mut self,
        stop: &mut oneshot::Receiver<StopReason>,
        stop_reason: &mut Option<StopReason>,
    ) -> Outcome {
        let receiver = self.attachment.receiver.clone();
        loop {
            tokio::select! {
                biased;
                () = receiver.stream_consumed.notified() => return Outcome::Complete,
                reason = &mut *stop => {
                    let is_taken = receiver.inspect(Worker::get_readable_offsets).is_empty();
                    *stop_reason = reason.ok();
                    return match stop_reason {
                        Some(StopReason::Cancellation) if is_taken => Outcome::Complete,
                        Some(StopReason::Cancellation) => Outcome::Cancelled,
                        // The reader may have ended since it was polled.
                        _ if receiver.stream_consumed.notified().now_or_never().is_some() => Outcome::Complete,
                        _ => Outcome::Failed,
                    };
                }
                event = self.attachment.next_event() => {
                    if let AttachmentEvent::Failed(error) = event
                        && error.kind() == ErrorKind::Cancelled
                    {
                        self.summary.error = Some(error);
                        self.emit_event(TransferEvent::Finished);
                        return Outcome::Cancelled;
                    }
                }
            }
        }
    }

    /// Serves other workers until `stop`.
    pub(super) async fn relay_until_stopped(&mut self, mut stop: oneshot::Receiver<StopReason>) {
        loop {
            tokio::select! {
                _ = &mut stop => return,
                _ = self.attachment.next_event() => {}
            }
        }
    }
}
