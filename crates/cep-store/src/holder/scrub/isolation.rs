//! Runs the checks of files so that a blocked file delays the others, and never fails them.
//!
//! One thread checks the files in turn. Only when no thread has completed a step for the disk timeout
//! are their files given up, and more threads take over. A slow disk therefore gets no further load,
//! and a check that waits behind another one does not time out.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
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

/// The check of one file. It returns whether it has a result.
pub(super) type Check = Box<dyn FnOnce() -> bool + Send>;

/// Runs the checks of all tasks of a node.
pub(in crate::holder) struct CheckRunner {
    pub disk_timeout: Duration,
    /// The file of each check that has timed out and has yet to return.
    blocked_paths: Arc<Mutex<Vec<PathBuf>>>,
}

/// The state that the threads between two timeouts share.
#[derive(Default)]
struct Round {
    waiting: VecDeque<(PathBuf, Check)>,
    running: Vec<PathBuf>,
    failed: Vec<PathBuf>,
    has_timed_out: bool,
}

impl CheckRunner {
    pub fn new(disk_timeout: Duration) -> Self {
        Self {
            disk_timeout,
            blocked_paths: Arc::default(),
        }
    }

    /// Returns whether a check of the file at `path` has timed out, and is still blocked.
    pub fn has_timed_out(&self, path: &Path) -> bool {
        self.blocked_paths.lock().iter().any(|other| other == path)
    }

    /// Forgets the blocked checks of the paths that `is_replaced`. They say nothing about the new files.
    pub fn abandon_checks(&self, is_replaced: impl Fn(&Path) -> bool) {
        self.blocked_paths.lock().retain(|path| !is_replaced(path));
    }

    /// Returns the files without a result, each as [`Absence::TimedOut`] or [`Absence::Untested`].
    pub(super) fn run_checks(
        &self,
        mut checks: VecDeque<(PathBuf, Check)>,
    ) -> BTreeMap<PathBuf, Absence> {
        let (mut absences, mut thread_count) = (BTreeMap::new(), 1);
        while !checks.is_empty() && thread_count > 0 {
            let round = self.run_round(checks, thread_count);
            absences.extend(
                round
                    .running
                    .into_iter()
                    .map(|path| (path, Absence::TimedOut)),
            );
            absences.extend(
                round
                    .failed
                    .into_iter()
                    .map(|path| (path, Absence::Untested)),
            );
            checks = round.waiting;
            let spare_count =
                MAX_BLOCKED_THREAD_COUNT.saturating_sub(self.blocked_paths.lock().len());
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
        let (clock, (sender, end)) = (ProgressClock::start(), mpsc::channel::<()>());
        let start_thread = |_: &usize| {
            let (round, clock) = (round.clone(), clock.clone());
            let (blocked_paths, sender) = (self.blocked_paths.clone(), sender.clone());
            let thread = std::thread::Builder::new().name("scrub".to_owned());
            let run = move || {
                clock.observe_steps(|| run_queue(&round, &blocked_paths));
                drop(sender);
            };
            thread.spawn(run).is_ok()
        };
        if (0..thread_count).take_while(start_thread).count() == 0 {
            // The process is at its thread limit.
            run_queue(&round, &self.blocked_paths);
        }
        drop(sender);
        // Counting polls excludes the time for which the whole process was paused.
        let mut stall_duration = Duration::ZERO;
        while stall_duration < self.disk_timeout
            && end.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
        {
            record_progress();
            stall_duration = clock
                .get_stall_duration()
                .min(stall_duration + POLL_INTERVAL);
        }
        let mut round = round.lock();
        // A check that has panicked has no result.
        if stall_duration < self.disk_timeout {
            let running = std::mem::take(&mut round.running);
            round.failed.extend(running);
        }
        for path in &round.running {
            tracing::warn!(
                ?path,
                "the check of the file has been blocked for {:?}",
                self.disk_timeout
            );
            self.blocked_paths.lock().push(path.clone());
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

fn run_queue(round: &Mutex<Round>, blocked_paths: &Mutex<Vec<PathBuf>>) {
    let take_check = || {
        let mut round = round.lock();
        let (path, check) = round.waiting.pop_front()?;
        round.running.push(path.clone());
        record_progress();
        Some((path, check))
    };
    while let Some((path, check)) = take_check() {
        let has_result = check();
        let mut round = round.lock();
        if round.has_timed_out {
            return remove_path(&mut blocked_paths.lock(), &path);
        }
        remove_path(&mut round.running, &path);
        round.failed.extend((!has_result).then_some(path));
    }
}

/// Removes one occurrence of `path`. Two tasks may have checked one file at the same time.
fn remove_path(paths: &mut Vec<PathBuf>, path: &Path) {
    if let Some(index) = paths.iter().position(|other| other == path) {
        paths.swap_remove(index);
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
            let check: Check = Box::new(move || {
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
            while !runner.blocked_paths.lock().is_empty() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }
}
