//! Runs the checks of files so that a blocked file delays the others, and never fails them.
//!
//! One thread checks the files in turn. Only when no thread has completed a step for the disk timeout
//! are their files given up, and more threads take over. A slow disk therefore gets no further load,
//! and a check that waits behind another one does not time out.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use cep_messages::pull::Absence;
use parking_lot::Mutex;

use crate::holder::progress::{ProgressClock, record_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The growth of the number of threads after each timeout.
const THREAD_COUNT_FACTOR: usize = 16;
/// With this many blocked threads, a run ends at its first timeout.
const MAX_BLOCKED_THREAD_COUNT: usize = 256;

/// The check of one file. It sets its argument during a sync, and returns whether it has a result.
pub(super) type Check = Box<dyn FnOnce(&AtomicBool) -> bool + Send>;

struct RunningCheck {
    path: PathBuf,
    /// The clock of its thread.
    clock: ProgressClock,
    /// A sync may write a whole file in one step, so its duration says nothing about the file's reads.
    is_syncing: AtomicBool,
}

impl RunningCheck {
    fn has_timed_out(&self, disk_timeout: Duration) -> bool {
        !self.is_syncing.load(Ordering::Acquire) && self.clock.get_stall_duration() >= disk_timeout
    }
}

type CheckList = Vec<Arc<RunningCheck>>;

/// Runs the checks of all tasks of a node.
pub(in crate::holder) struct CheckRunner {
    pub disk_timeout: Duration,
    /// The checks that were given up, and have yet to return.
    blocked_checks: Arc<Mutex<CheckList>>,
}

/// The state that the threads between two timeouts share.
#[derive(Default)]
struct Round {
    waiting: VecDeque<(PathBuf, Check)>,
    running: CheckList,
    failed: Vec<PathBuf>,
    has_timed_out: bool,
}

impl CheckRunner {
    pub fn new(disk_timeout: Duration) -> Self {
        Self {
            disk_timeout,
            blocked_checks: Arc::default(),
        }
    }

    /// Returns whether a check of the file at `path` has timed out, and is still blocked.
    pub fn has_timed_out(&self, path: &Path) -> bool {
        let checks = self.blocked_checks.lock();
        (checks.iter()).any(|check| check.path == path && check.has_timed_out(self.disk_timeout))
    }

    /// Returns the files that [`Self::has_timed_out`].
    pub fn list_timed_out_files(&self) -> Vec<PathBuf> {
        let checks = self.blocked_checks.lock();
        let checks = (checks.iter()).filter(|check| check.has_timed_out(self.disk_timeout));
        checks.map(|check| check.path.clone()).collect()
    }

    /// Forgets the blocked checks of the paths that `is_replaced`. They say nothing about the new files.
    pub fn abandon_checks(&self, is_replaced: impl Fn(&Path) -> bool) {
        (self.blocked_checks.lock()).retain(|check| !is_replaced(&check.path));
    }

    /// Returns the files without a result, each as [`Absence::TimedOut`] or [`Absence::Untested`].
    pub(super) fn run_checks(
        &self,
        mut checks: VecDeque<(PathBuf, Check)>,
    ) -> BTreeMap<PathBuf, Absence> {
        let (mut absences, mut thread_count) = (BTreeMap::new(), 1);
        while !checks.is_empty() && thread_count > 0 {
            let round = self.run_round(checks, thread_count);
            for check in round.running {
                let absence = match check.has_timed_out(self.disk_timeout) {
                    true => Absence::TimedOut,
                    false => Absence::Untested,
                };
                absences.insert(check.path.clone(), absence);
            }
            absences.extend(
                round
                    .failed
                    .into_iter()
                    .map(|path| (path, Absence::Untested)),
            );
            checks = round.waiting;
            let spare_count =
                MAX_BLOCKED_THREAD_COUNT.saturating_sub(self.blocked_checks.lock().len());
            thread_count = spare_count.min(THREAD_COUNT_FACTOR * thread_count);
        }
        absences.extend(
            checks
                .into_iter()
                .map(|(path, _)| (path, Absence::Untested)),
        );
        absences
    }

    /// Runs checks on up to `thread_count` threads, until all have ended or the running ones time out.
    fn run_round(&self, waiting: VecDeque<(PathBuf, Check)>, thread_count: usize) -> Round {
        let thread_count = thread_count.min(waiting.len());
        let round = Arc::new(Mutex::new(Round {
            waiting,
            ..Round::default()
        }));
        let clocks = Vec::from_iter((0..thread_count).map(|_| ProgressClock::start()));
        let (sender, end) = mpsc::channel::<()>();
        let start_thread = |&index: &usize| {
            let (round, clock) = (round.clone(), clocks[index].clone());
            let (blocked_checks, sender) = (self.blocked_checks.clone(), sender.clone());
            let thread = std::thread::Builder::new().name("scrub".to_owned());
            let run = move || {
                clock.observe_steps(|| run_queue(&round, &blocked_checks));
                drop(sender);
            };
            thread.spawn(run).is_ok()
        };
        if (0..thread_count).take_while(start_thread).count() == 0 {
            // The process is at its thread limit.
            run_queue(&round, &self.blocked_checks);
        }
        drop(sender);
        // Counting polls excludes the time for which the whole process was paused.
        let mut stall_duration = Duration::ZERO;
        while stall_duration < self.disk_timeout
            && end.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
        {
            record_progress();
            let durations = clocks.iter().map(ProgressClock::get_stall_duration);
            stall_duration = durations.fold(stall_duration + POLL_INTERVAL, Duration::min);
        }
        let mut round = round.lock();
        // A check that has panicked has no result.
        if stall_duration < self.disk_timeout {
            let running = std::mem::take(&mut round.running);
            (round.failed).extend(running.iter().map(|check| check.path.clone()));
        }
        for check in &round.running {
            tracing::warn!(
                path = ?check.path,
                "the check of the file has been blocked for {:?}",
                self.disk_timeout
            );
            self.blocked_checks.lock().push(check.clone());
        }
        std::mem::replace(
            &mut round,
            Round {
                has_timed_out: true,
                ..Round::default()
            },
        )
    }
}

fn run_queue(round: &Mutex<Round>, blocked_checks: &Mutex<CheckList>) {
    let take_check = || {
        let mut round = round.lock();
        let (path, check) = round.waiting.pop_front()?;
        let running = Arc::new(RunningCheck {
            path,
            clock: ProgressClock::get_current(),
            is_syncing: AtomicBool::new(false),
        });
        round.running.push(running.clone());
        record_progress();
        Some((running, check))
    };
    while let Some((running, check)) = take_check() {
        let has_result = check(&running.is_syncing);
        let is_other = |other: &Arc<RunningCheck>| !Arc::ptr_eq(other, &running);
        let mut round = round.lock();
        if round.has_timed_out {
            return blocked_checks.lock().retain(is_other);
        }
        round.running.retain(is_other);
        (round.failed).extend((!has_result).then(|| running.path.clone()));
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::RwLock;

    use super::*;

    /// Runs checks of `file_count` files, of which those below `blocked_count` wait for `gate`.
    fn run_checks(
        runner: &CheckRunner,
        gate: &Arc<RwLock<()>>,
        blocked_count: usize,
        file_count: usize,
    ) -> [usize; 2] {
        let checks = (0..file_count).map(|index| {
            let gate = (index < blocked_count).then(|| gate.clone());
            let check: Check = Box::new(move |_| {
                drop(gate.as_ref().map(|gate| gate.read()));
                true
            });
            (index.to_string().into(), check)
        });
        let absences = runner.run_checks(checks.collect());
        [Absence::TimedOut, Absence::Untested].map(|expected| {
            absences
                .values()
                .filter(|&&absence| absence == expected)
                .count()
        })
    }

    #[test]
    fn check_that_has_resumed_is_not_timed_out() {
        let runner = CheckRunner::new(Duration::from_secs(1));
        let (sender, steps) = mpsc::sync_channel(0);
        let check: Check = Box::new(move |_| {
            steps.iter().for_each(|()| record_progress());
            true
        });
        runner.run_checks([("a".into(), check)].into());
        assert_eq!(runner.list_timed_out_files(), [Path::new("a")]);

        // The second step is received after the progress of the first is recorded.
        (0..2).for_each(|_| sender.send(()).unwrap());

        assert!(!runner.has_timed_out(Path::new("a")));
    }

    #[test]
    fn only_blocked_files_time_out_and_those_beyond_the_thread_limit_are_untested() {
        for (blocked_count, expected) in [(0, [0, 0]), (1, [1, 0]), (40, [40, 0]), (280, [256, 44])]
        {
            let (runner, gate) = (
                CheckRunner::new(Duration::from_secs(1)),
                Arc::new(RwLock::new(())),
            );
            let guard = gate.write();

            assert_eq!(run_checks(&runner, &gate, blocked_count, 300), expected);

            assert_eq!(runner.has_timed_out(Path::new("0")), blocked_count > 0);
            assert_eq!(run_checks(&runner, &gate, 0, 300), [0, 0]);
            drop(guard);
            while !runner.blocked_checks.lock().is_empty() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }
}
