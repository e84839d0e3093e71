//! The task of a transfer: registers it, makes received bytes durable, and detects its end.

mod finish;
mod reports;

use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::SUSPICION_TIMEOUT;
use cep_core::worker::{Completion, ReportState, StallReason, Worker};
use cep_layout::RequestLayout;
use cep_messages::session::Outcome;
use cep_session::{Error, ErrorKind, LEADER_TIMEOUT, SchedulerClient, Stopwatch};
use cep_store::worker::WorkerStore;
use itertools::Itertools;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};

use super::prior_wait::StartupWait;
use super::startup::StoreCell;
use super::stream::StreamSender;
use super::waiting::{LeaderWait, StallAction, Waits};
use super::{
    Attachment, AttachmentEvent, Destination, GetRequest, Stall, Summary, TransferEvent,
    resume_panic, startup,
};
use crate::pool::Pool;
use crate::pull::Receiver;

/// The interval of syncs and progress events. Received bytes are durable within a second.
const SYNC_INTERVAL: Duration = Duration::from_millis(450);
/// An unacknowledged request that has had no leader for this long, in total, should be retried later.
/// With a leader that is merely slow, the stall timeout applies.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(22);
/// The registration gets this long even if the startup, which may hash a large existing output,
/// has used up [`ACKNOWLEDGEMENT_TIMEOUT`].
const MIN_REGISTRATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a shutdown waits for a leader to record the outcome. Unavailable ranges wait less,
/// because a caller of the library learns of them only afterwards.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(5);
/// The shortest interval between two announcements of unavailable ranges.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a task verifies before it reports, and the interval at which an update looks for its probes.
const VERIFICATION_SLICE: Duration = Duration::from_millis(5);

/// The result of a step on a blocking thread.
enum DiskResult {
    /// The request, or its holders.
    RequestSaved,
    Synced {
        durable_bytes: u64,
    },
    /// Some steps of the verification of resumed bytes.
    Verified {
        resumed_bytes: u64,
        /// The time until the next steps. `None` after the last.
        next_delay: Option<Duration>,
    },
}

/// How far the request is from being durable on the schedulers and here.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RegistrationState {
    /// No leader has answered this run. One has acknowledged an earlier run if it `is_rerun`.
    Waiting {
        is_rerun: bool,
    },
    /// A rerun goes on although a leader has not accepted it, so the schedulers may lack the request.
    Resumed,
    /// A leader has committed the request, in this run or an earlier one. Its state here is being saved.
    Committed,
    Acknowledged,
}

struct Driver {
    attachment: Attachment,
    layout: Arc<RequestLayout>,
    pub(super) store: Arc<WorkerStore>,
    events: mpsc::UnboundedSender<TransferEvent>,
    summary: Summary,
    disk_tasks: JoinSet<Result<DiskResult, Error>>,
    destination: Destination,
    is_syncing: bool,
    registration: RegistrationState,
    /// Whether a disk task is making the request or its holders durable.
    is_saving_request: bool,
    /// Whether the holders have changed since their last save began.
    has_unsaved_holders: bool,
    /// Dropped when nothing more will arrive.
    stream_sender: Option<StreamSender>,
    /// The running time since the start of the request, which each tick reads.
    stopwatch: Stopwatch,
    /// The part of the time of `stopwatch` in which a leader was answering.
    leader_time: Duration,
    /// Whether the output's disk has not answered within the stall timeout.
    is_output_blocked: bool,
    /// The number of final checks that have found damage.
    repair_count: usize,
    waits: Waits,
    /// Whether the unavailable ranges have changed since `announced_at`.
    has_announcement: bool,
    announced_at: Option<Instant>,
}

/// Why a caller stops a transfer.
pub(super) enum StopReason {
    Interruption,
    /// An interruption whose cause the caller knows.
    Failure(Error),
    /// The consumer of a stream needs no further bytes.
    Cancellation,
}

/// Runs a transfer until `stop`. Returns its final state.
pub(super) async fn run_transfer(
    client: Result<(SchedulerClient, Pool), Error>,
    request: GetRequest,
    prior_wait: StartupWait,
    events: mpsc::UnboundedSender<TransferEvent>,
    mut stop: oneshot::Receiver<StopReason>,
    store_cell: StoreCell,
    stream_sender: StreamSender,
) -> Summary {
    let leader_wait = LeaderWait {
        limits: request.peer.wait_limits,
        waited: prior_wait.waited.into(),
        events: &events,
    };
    let started = tokio::select! {
        started = async {
            startup::start(client?, &request, &prior_wait, &leader_wait, &store_cell).await
        } => started,
        _ = &mut stop => Err(describe_interruption()),
    };
    let mut summary = Summary::default();
    match started {
        Err(error) => summary.error = Some(error),
        Ok(None) => {}
        Ok(Some(started)) => {
            summary.request_id = Some(started.request_id);
            summary.version = Some(started.layout.version().name.clone());
            summary.requested_bytes = started.layout.requested_bytes();
            if started.store.is_finished() {
                (summary.resumed_bytes, summary.durable_bytes) =
                    (summary.requested_bytes, summary.requested_bytes);
            }
            if let Some(attachment) = started.attachment {
                let min_timeout = match request.destination {
                    Destination::Path { .. } => MIN_REGISTRATION_TIMEOUT,
                    Destination::Memory | Destination::Stream(_) => {
                        ACKNOWLEDGEMENT_TIMEOUT - LEADER_TIMEOUT
                    }
                };
                let elapsed = leader_wait.get_waited().min(ACKNOWLEDGEMENT_TIMEOUT);
                let driver = Driver {
                    attachment,
                    layout: started.layout,
                    store: started.store,
                    events,
                    summary,
                    disk_tasks: JoinSet::new(),
                    destination: request.destination,
                    is_syncing: false,
                    registration: RegistrationState::Waiting {
                        is_rerun: started.was_acknowledged,
                    },
                    is_saving_request: false,
                    has_unsaved_holders: true,
                    stream_sender: Some(stream_sender),
                    stopwatch: Stopwatch::start_at(elapsed),
                    leader_time: Duration::ZERO,
                    is_output_blocked: false,
                    repair_count: 0,
                    waits: Waits::new(request.peer.wait_limits),
                    has_announcement: false,
                    announced_at: None,
                };
                let deadline = if started.was_acknowledged {
                    SUSPICION_TIMEOUT
                } else {
                    ACKNOWLEDGEMENT_TIMEOUT.max(elapsed + min_timeout)
                };
                return driver.run(deadline, stop).await;
            }
        }
    }
    let _ = events.send(TransferEvent::Finished(summary.clone()));
    summary
}

fn describe_interruption() -> Error {
    Error::retry("the transfer was stopped before it was complete; the same request resumes it")
}

impl Driver {
    async fn run(mut self, deadline: Duration, mut stop: oneshot::Receiver<StopReason>) -> Summary {
        let (result, mut stop_reason) = match self.download(deadline, &mut stop).await {
            Ok(result) => (result, None),
            Err(reason) => (Err(describe_interruption()), Some(reason)),
        };
        self.summary.error = result.err();
        if self.summary.error.is_some() {
            self.save_incomplete().await;
        }
        self.stream_sender = None;
        self.emit_event(TransferEvent::Finished);
        let is_resumable = matches!(self.destination, Destination::Path { .. });
        if !is_resumable && matches!(stop_reason, Some(StopReason::Cancellation)) {
            // The leader may have committed the request already, which would then stay active.
            let _ = timeout(OUTCOME_TIMEOUT, self.wait_for_registration()).await;
        }
        let outcome = match self.summary.error.as_ref().map(Error::kind) {
            None if self.is_stream() => {
                match self.wait_for_consumer(&mut stop, &mut stop_reason).await {
                    // The leader has ended the request.
                    _ if self.summary.error.is_some() => return self.summary,
                    outcome => outcome,
                }
            }
            None => Outcome::Complete,
            Some(ErrorKind::Unavailable) => Outcome::Unavailable,
            Some(ErrorKind::Other) => Outcome::Failed,
            Some(ErrorKind::Retry) if !is_resumable && self.is_registered() => match stop_reason {
                Some(StopReason::Cancellation) => Outcome::Cancelled,
                _ => Outcome::Failed,
            },
            Some(_) => return self.summary,
        };
        let error = match (&self.summary.error, &stop_reason) {
            (_, Some(StopReason::Failure(error))) | (Some(error), _) => Some(error),
            _ => None,
        };
        if let Some(error) =
            error.filter(|_| matches!(outcome, Outcome::Failed | Outcome::Unavailable))
        {
            self.attachment.session.set_error(error);
        }
        let commit = tokio::spawn(self.attachment.session.finish(outcome));
        if outcome == Outcome::Complete && !stop.is_terminated() {
            self.relay_until_stopped(stop).await;
        }
        let limit = match outcome {
            Outcome::Unavailable => ANNOUNCEMENT_INTERVAL,
            _ => OUTCOME_TIMEOUT,
        };
        let _ = timeout(limit, commit).await;
        self.summary
    }

    async fn wait_for_registration(&mut self) {
        while !self.is_registered() {
            match self.attachment.next_event().await {
                AttachmentEvent::Attached(_) => self.registration = RegistrationState::Committed,
                AttachmentEvent::Failed(_) => return,
                _ => {}
            }
        }
    }

    /// Returns when the output is complete or cannot be completed, or the reason of `stop`.
    async fn download(
        &mut self,
        deadline: Duration,
        stop: &mut oneshot::Receiver<StopReason>,
    ) -> Result<Result<(), Error>, StopReason> {
        let mut timer = interval_at(Instant::now() + SYNC_INTERVAL, SYNC_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let store = self.store.clone();
        self.is_saving_request = true;
        self.spawn_store_task(move || {
            Ok(store.sync_request().map(|()| DiskResult::RequestSaved)?)
        });
        if !self.store.get_unverified_leaves().is_empty() {
            self.start_verification();
        }
        loop {
            let result = tokio::select! {
                biased;
                reason = &mut *stop => return Err(reason.unwrap_or(StopReason::Interruption)),
                _ = timer.tick() => {
                    // The many tasks of an agent each wake up once for all their timers.
                    if self.attachment.receiver.inspect(Worker::is_delegated) {
                        timer.reset_at(cep_session::get_next_tick());
                    }
                    self.handle_tick(deadline)
                }
                Some(result) = self.disk_tasks.join_next() => {
                    let result = resume_panic(result).await;
                    result.and_then(|result| self.handle_disk_result(result))
                }
                event = self.attachment.next_event() => self.handle_event(event),
            };
            let completion = self
                .attachment
                .receiver
                .inspect(|worker| worker.get_completion());
            match (result, completion) {
                (Err(error), _) => return Ok(Err(error)),
                (_, Some(Completion::Unavailable))
                    if self.get_report_state() == ReportState::Confirmed =>
                {
                    return Ok(Err(self.describe_unavailable()));
                }
                (_, Some(Completion::Complete)) if self.is_acknowledged() => {
                    match self.finish_output(stop).await {
                        Ok(false) => {}
                        result => return Ok(result.map(drop)),
                    }
                }
                _ => {}
            }
        }
    }

    fn handle_event(&mut self, event: AttachmentEvent) -> Result<(), Error> {
        match event {
            AttachmentEvent::Attached(_)
                if self.registration != RegistrationState::Acknowledged =>
            {
                self.registration = RegistrationState::Committed;
                self.save_holders();
            }
            AttachmentEvent::UnavailableChanged => {
                self.has_announcement = true;
                self.announce_unavailable();
            }
            AttachmentEvent::HoldersChanged => {
                self.has_unsaved_holders = true;
                self.save_holders();
            }
            AttachmentEvent::Failed(error) => return Err(error),
            AttachmentEvent::Attached(_) | AttachmentEvent::Advanced => {}
        }
        Ok(())
    }

    /// Returns whether a leader has committed the request, in this run or an earlier one.
    fn is_registered(&self) -> bool {
        !matches!(self.registration, RegistrationState::Waiting { .. })
    }

    /// Returns whether the request ID is durable in the cluster and here, so that a rerun after any
    /// failure continues the same request.
    fn is_acknowledged(&self) -> bool {
        !matches!(
            self.registration,
            RegistrationState::Waiting { .. } | RegistrationState::Committed
        )
    }

    fn is_stream(&self) -> bool {
        matches!(self.destination, Destination::Stream(_))
    }

    /// Starts to save changed holders once the request is durable. The acknowledgement follows that.
    fn save_holders(&mut self) {
        if !self.is_registered() || self.is_saving_request {
            return;
        }
        if !std::mem::take(&mut self.has_unsaved_holders) || !self.store.is_on_disk() {
            if self.registration == RegistrationState::Committed {
                self.registration = RegistrationState::Acknowledged;
                self.emit_event(TransferEvent::Acknowledged);
                // Bytes of direct pulls wait until now: a request that gets no acknowledgement fails.
                if let Some(sender) = &self.stream_sender {
                    sender
                        .send_replace(Some((self.attachment.receiver.clone(), self.store.clone())));
                }
            }
            return;
        }
        let store = self.store.clone();
        let (holders, segments) = (
            self.attachment.holders.clone(),
            self.attachment.held_segments.clone(),
        );
        self.is_saving_request = true;
        self.disk_tasks.spawn_blocking(move || {
            holders.save(&store, &segments)?;
            Ok(DiskResult::RequestSaved)
        });
    }

    fn handle_tick(&mut self, deadline: Duration) -> Result<(), Error> {
        let elapsed = self.stopwatch.read_elapsed();
        self.leader_time =
            elapsed.min(self.leader_time + self.attachment.session.take_leader_time());
        if let RegistrationState::Waiting { is_rerun } = self.registration
            && elapsed >= deadline
        {
            if is_rerun {
                self.attachment
                    .receiver
                    .update(|worker, _| worker.handle_earlier_acknowledgement());
                let session = &self.attachment.session;
                self.registration = match session.has_leader() || session.get_refusal().is_some() {
                    true => RegistrationState::Resumed,
                    false => RegistrationState::Committed,
                };
                self.save_holders();
            } else if let Some(refusal) = self.attachment.session.get_refusal() {
                return Err(refusal);
            } else if elapsed - self.leader_time >= deadline
                && !self.attachment.session.has_leader()
            {
                return Err(Error::retry(format_args!(
                    "no scheduler has acknowledged the request within {ACKNOWLEDGEMENT_TIMEOUT:?}"
                )));
            }
        }
        self.requeue_lost_leaves();
        if !self.is_syncing
            && !self.is_stream()
            && self.store.get_held_bytes() != self.summary.durable_bytes
        {
            self.is_syncing = true;
            let store = self.store.clone();
            self.spawn_store_task(move || {
                Ok(DiskResult::Synced {
                    durable_bytes: store.sync()?,
                })
            });
        } else if self.is_acknowledged() {
            self.emit_event(TransferEvent::Progress);
        }
        self.announce_unavailable();
        self.check_stall()
    }

    /// Announces a stall, and fails at the stall timeout.
    fn check_stall(&mut self) -> Result<(), Error> {
        let (receiver, holders) = (&self.attachment.receiver, &self.attachment.holders);
        // Bytes of direct pulls are not announced before the registration, and cannot end the request.
        let duration = if self.is_registered() {
            receiver.inspect(Worker::get_idle_time)
        } else {
            self.stopwatch.read_elapsed()
        };
        let report_age = receiver.inspect(Worker::get_report_age);
        let mut action = self.waits.check_stall(Instant::now(), duration, report_age);
        // A wait for the other tasks of an agent is announced, but has no timeout.
        let time_without_bytes = duration.max(receiver.inspect(Worker::get_time_without_bytes));
        if action.is_none() && self.is_registered() {
            let is_due = (self.waits).take_announcement(Instant::now(), time_without_bytes);
            action = is_due.then_some(StallAction::Announce);
        }
        let Some(action) = action else {
            return Ok(());
        };
        // A leader that refuses the registration never confirms the loss.
        if self.get_report_state() == ReportState::Unconfirmed
            && let Some(refusal) = self.attachment.session.get_refusal()
        {
            return Err(refusal);
        }
        let cause = receiver.inspect(Worker::describe_stall);
        let stall = Stall {
            reason: if self.is_registered() {
                cause.reason
            } else {
                StallReason::NoLeader
            },
            nodes: cause
                .nodes
                .iter()
                .map(|&node| holders.get_name(node))
                .sorted()
                .dedup()
                .collect(),
            duration: time_without_bytes,
        };
        match action {
            StallAction::Announce => {
                self.emit_event(|summary| TransferEvent::Stalled(summary, stall))
            }
            StallAction::Fail => {
                self.announce_last_report();
                let advice = if self.is_stream() {
                    ""
                } else {
                    "; the same request resumes it"
                };
                let ranges = &self.summary.unavailable;
                let report = match ranges.is_empty() {
                    true => String::new(),
                    false => format!(
                        "; {} bytes are unavailable, unconfirmed",
                        ranges.count_bytes()
                    ),
                };
                return Err(Error::retry(format_args!("{stall}{report}{advice}")));
            }
        }
        Ok(())
    }

    fn handle_disk_result(&mut self, result: DiskResult) -> Result<(), Error> {
        match result {
            DiskResult::RequestSaved => {
                self.is_saving_request = false;
                self.save_holders();
            }
            DiskResult::Synced { durable_bytes } => {
                self.is_syncing = false;
                self.summary.durable_bytes = durable_bytes;
                if self.is_acknowledged() {
                    self.emit_event(TransferEvent::Progress);
                }
            }
            DiskResult::Verified {
                resumed_bytes,
                next_delay,
            } => {
                self.summary.resumed_bytes += resumed_bytes;
                match next_delay {
                    None => {}
                    Some(Duration::ZERO) => self.start_verification(),
                    Some(delay) => self.await_probes(delay),
                }
            }
        }
        Ok(())
    }

    /// A store in memory takes no blocking thread, since another request's disk may block the last one.
    fn spawn_store_task(
        &mut self,
        task: impl FnOnce() -> Result<DiskResult, Error> + Send + 'static,
    ) {
        match self.store.is_on_disk() {
            true => self.disk_tasks.spawn_blocking(task),
            false => self.disk_tasks.spawn(async { task() }),
        };
    }

    /// Continues the verification after `delay`, in which the probes of an update may arrive.
    fn await_probes(&mut self, delay: Duration) {
        self.disk_tasks.spawn(async move {
            tokio::time::sleep(delay).await;
            Ok(DiskResult::Verified {
                resumed_bytes: 0,
                next_delay: Some(Duration::ZERO),
            })
        });
    }

    fn start_verification(&mut self) {
        let receiver: Arc<Receiver> = self.attachment.receiver.clone();
        let store = self.store.clone();
        self.disk_tasks.spawn_blocking(move || {
            let (deadline, mut resumed_bytes) = (Instant::now() + VERIFICATION_SLICE, 0);
            store.abandon_comparisons(&receiver.inspect(Worker::list_failed_comparisons));
            while let Some(step) = store.verify_next()? {
                receiver.update(|worker, _| {
                    worker.handle_verified(step.segment, &step.intact, step.requested_bytes);
                    worker.handle_lost(step.segment, &step.damaged);
                    worker.set_compared(step.segment, &step.compared);
                });
                if !step.damaged.is_empty() {
                    // An agent would otherwise learn of them only after its next status.
                    receiver.demand_changed.notify_one();
                }
                resumed_bytes += step.requested_bytes;
                if Instant::now() >= deadline {
                    return Ok(DiskResult::Verified {
                        resumed_bytes,
                        next_delay: Some(Duration::ZERO),
                    });
                }
            }
            let next_delay = store.is_awaiting_probes().then_some(VERIFICATION_SLICE);
            Ok(DiskResult::Verified {
                resumed_bytes,
                next_delay,
            })
        });
    }
}
