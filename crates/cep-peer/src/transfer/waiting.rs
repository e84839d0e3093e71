//! How long a transfer waits for a stalled source, and for the holders of unavailable ranges.

use std::time::Duration;

use cep_core::worker::{ReportState, STALL_THRESHOLD, StallReason};
use cep_session::{Error, Stopwatch, get_next_tick};
use cep_session::{WaitLimits, run_blocking};
use cep_store::holder::ProgressClock;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::stall::Stall;
use super::{Summary, TransferEvent};

/// The interval at which a stall is announced again.
const STALL_REPEAT_INTERVAL: Duration = Duration::from_secs(10);
/// A stall that began with a wait for the leader is attributed to the disk only after this wait for it.
const MIN_DISK_STALL: Duration = Duration::from_secs(2);

/// What a transfer must do about its time without a byte.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum StallAction {
    Announce,
    Fail,
}

/// Applies [`WaitLimits`].
#[derive(Clone)]
pub(super) struct Waits {
    limits: WaitLimits,
    /// When the transfer was last seen to wait for holders.
    waited_at: Option<Instant>,
    announced_at: Option<Instant>,
}

impl Waits {
    pub fn new(limits: WaitLimits) -> Self {
        Self {
            limits,
            waited_at: None,
            announced_at: None,
        }
    }

    /// Waits for `step`, which follows `idle_time` without a byte. Passes each stall with `reason` to
    /// `announce`, and fails at the stall timeout.
    ///
    /// An interval in which `clock` restarts is no part of a stall, and restarts the stall timeout. The
    /// user cannot see that progress, so the other intervals add up for the announcement.
    pub async fn wait_for_step<T>(
        &mut self,
        reason: StallReason,
        idle_time: Duration,
        clock: &ProgressClock,
        step: impl Future<Output = T>,
        announce: impl Fn(Stall),
    ) -> Result<T, Error> {
        let (mut step, mut stopwatch) = (Box::pin(step), Stopwatch::start_at(idle_time));
        let (mut duration, mut restarted_at) = (idle_time, Duration::ZERO);
        loop {
            let (checked_at, start) = (std::time::Instant::now(), stopwatch.read_elapsed());
            if let Ok(output) = timeout_at(get_next_tick(), &mut step).await {
                return Ok(output);
            }
            let end = stopwatch.read_elapsed();
            if checked_at.elapsed() > clock.get_stall_duration() {
                restarted_at = end;
                continue;
            }
            duration += end - start;
            let stall = Stall {
                reason,
                nodes: Vec::new(),
                duration,
            };
            if end - restarted_at >= self.limits.stall_timeout && !self.has_waited(Instant::now()) {
                return Err(Error::retry(stall));
            }
            if self.take_announcement(Instant::now(), duration) {
                announce(stall);
            }
        }
    }

    pub fn disable_stall_timeout(&mut self) {
        self.limits.stall_timeout = Duration::MAX;
    }

    /// Returns whether a report whose newest range has `report_age` still waits for a holder.
    fn is_awaiting_holders(&self, report_age: Option<Duration>) -> bool {
        report_age.is_some_and(|age| age < self.limits.wait_for_holders)
    }

    /// Returns what a report in `state` means once the wait for its holders is taken into account.
    pub fn limit_report_state(
        &self,
        state: ReportState,
        report_age: Option<Duration>,
    ) -> ReportState {
        if self.is_awaiting_holders(report_age) {
            return ReportState::Pending;
        }
        state
    }

    /// The stall timeout does not cut short a wait for holders. Nor does it apply for
    /// [`STALL_THRESHOLD`] afterwards, in which the report ends the request or the holder delivers.
    pub fn check_stall(
        &mut self,
        now: Instant,
        idle_time: Duration,
        report_age: Option<Duration>,
    ) -> Option<StallAction> {
        if self.is_awaiting_holders(report_age) {
            self.waited_at = Some(now);
        }
        if idle_time >= self.limits.stall_timeout && !self.has_waited(now) {
            return Some(StallAction::Fail);
        }
        self.take_announcement(now, idle_time)
            .then_some(StallAction::Announce)
    }

    fn has_waited(&self, now: Instant) -> bool {
        (self.waited_at).is_some_and(|time| now < time + STALL_THRESHOLD)
    }

    /// Returns whether a stall of `duration` must be announced, and if so counts it as announced.
    pub fn take_announcement(&mut self, now: Instant, duration: Duration) -> bool {
        let is_due = duration >= STALL_THRESHOLD
            && (self.announced_at).is_none_or(|time| now >= time + STALL_REPEAT_INTERVAL);
        if is_due {
            self.announced_at = Some(now);
        }
        is_due
    }
}

/// Applies [`WaitLimits`] to the calls that precede a transfer, which a slow leader or a blocked
/// disk can prolong.
pub(super) struct LeaderWait<'a> {
    pub limits: WaitLimits,
    /// The time spent on the cluster so far, without pauses of this process and work on the output.
    pub waited: Mutex<Duration>,
    pub events: &'a mpsc::UnboundedSender<TransferEvent>,
}

impl LeaderWait<'_> {
    /// Waits for `call`, announces the stall meanwhile, and fails at the stall timeout.
    pub async fn wait_for_call<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (idle_time, clock) = (self.get_waited(), ProgressClock::start());
        let step = self.wait_for_step(StallReason::NoLeader, idle_time, &clock, call);
        let mut stopwatch = Stopwatch::start_at(idle_time);
        let result = stopwatch.run_until(Duration::MAX, step).await;
        *self.waited.lock() = stopwatch.read_elapsed();
        result.expect("the stopwatch has no limit")?
    }

    pub fn get_waited(&self) -> Duration {
        *self.waited.lock()
    }

    /// Runs `operation`, which blocks on the output's disk, on another thread. Announces a stall
    /// while it makes no progress, and fails at the stall timeout. Both count the earlier wait for the leader.
    pub async fn wait_for_disk<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        let clock = ProgressClock::start();
        let observer = clock.clone();
        let step = run_blocking(move || observer.observe_steps(operation));
        let idle_time = self.get_waited().min(STALL_THRESHOLD - MIN_DISK_STALL);
        self.wait_for_step(StallReason::SlowOutput, idle_time, &clock, step)
            .await
    }

    async fn wait_for_step<T>(
        &self,
        reason: StallReason,
        idle_time: Duration,
        clock: &ProgressClock,
        step: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let announce = |stall| {
            let _ = self
                .events
                .send(TransferEvent::Stalled(Summary::default(), stall));
        };
        let mut waits = Waits::new(self.limits);
        waits
            .wait_for_step(reason, idle_time, clock, step, announce)
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slow_call_before_the_transfer_is_announced_as_a_stall() {
        let (events, mut received) = mpsc::unbounded_channel();
        let wait = LeaderWait {
            limits: WaitLimits::default(),
            waited: Mutex::new(STALL_THRESHOLD),
            events: &events,
        };
        let event = wait
            .wait_for_call(async { Ok(received.recv().await) })
            .await
            .unwrap();
        assert!(
            matches!(event, Some(TransferEvent::Stalled(_, stall)) if stall.reason == StallReason::NoLeader)
        );
    }

    #[tokio::test]
    async fn waits_for_the_leader_and_for_the_disk_add_up_to_an_announcement() {
        let (events, mut received) = mpsc::unbounded_channel();
        let wait = LeaderWait {
            limits: WaitLimits::default(),
            waited: Mutex::new(STALL_THRESHOLD),
            events: &events,
        };
        let (release, released) = std::sync::mpsc::channel::<()>();
        let operation = wait.wait_for_disk(move || released.recv_timeout(STALL_THRESHOLD * 4 / 5));
        let event = tokio::select! {
            _ = operation => None,
            event = received.recv() => event,
        };
        drop(release);
        assert!(
            matches!(event, Some(TransferEvent::Stalled(_, stall)) if stall.reason == StallReason::SlowOutput)
        );
    }

    #[tokio::test]
    async fn waits_for_consecutive_disk_operations_add_up_to_an_announcement() {
        let (clock, second) = (ProgressClock::start(), Duration::from_secs(1));
        let (stalls, mut received) = mpsc::unbounded_channel();
        let step = async {
            tokio::time::sleep(second / 4).await;
            clock.restart();
            tokio::time::timeout(10 * second, received.recv()).await
        };
        let mut waits = Waits::new(WaitLimits {
            stall_timeout: STALL_THRESHOLD,
            ..WaitLimits::default()
        });
        let (reason, idle_time) = (StallReason::SlowOutput, STALL_THRESHOLD - second);
        let announce = |stall| stalls.send(stall).unwrap();
        let result = waits.wait_for_step(reason, idle_time, &clock, step, announce);
        let stall = result.await.unwrap().expect("no stall was announced");
        assert!(stall.unwrap().duration >= STALL_THRESHOLD);
    }

    #[test]
    fn wait_for_holders_outlasts_the_stall_timeout_and_then_ends() {
        let (start, minute) = (Instant::now(), Duration::from_secs(60));
        let mut waits = Waits::new(WaitLimits {
            stall_timeout: minute,
            wait_for_holders: 5 * minute,
        });
        assert_eq!(waits.check_stall(start, STALL_THRESHOLD / 2, None), None);
        assert_eq!(
            waits.check_stall(start, minute, None),
            Some(StallAction::Fail)
        );

        let mut check_stall = |age| waits.check_stall(start + age, age, Some(age));
        assert_eq!(check_stall(2 * minute), Some(StallAction::Announce));
        assert_eq!(check_stall(2 * minute), None);
        assert_eq!(
            check_stall(5 * minute - minute / 60),
            Some(StallAction::Announce)
        );
        assert_eq!(check_stall(5 * minute), None);
        assert_eq!(
            check_stall(5 * minute + STALL_THRESHOLD),
            Some(StallAction::Fail)
        );
        let get_state = |age| waits.limit_report_state(ReportState::Confirmed, Some(age));
        assert_eq!(get_state(2 * minute), ReportState::Pending);
        assert_eq!(get_state(5 * minute), ReportState::Confirmed);
    }
}
