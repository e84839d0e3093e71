//! Runs the monitor's file operations one at a time, and continues without any that blocks.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, TryRecvError};
use std::time::Duration;

use cep_layout::VersionId;
use parking_lot::Mutex;

use crate::holder::CallClock;

/// A job keeps its thread to itself once it has completed no read for this long.
const JOB_STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// The limits of the threads of stalled jobs. Further jobs are skipped.
const MAX_STALLED_COUNT: usize = 256;
const MAX_STALLED_COUNT_PER_VERSION: usize = 16;

/// The file that a job accesses.
pub(super) struct JobTarget {
    pub version: Option<VersionId>,
    pub path: PathBuf,
}

pub(super) type Job = (JobTarget, Box<dyn FnOnce() + Send>);

#[derive(Default)]
pub(super) struct JobRunner {
    /// Each channel disconnects when its job ends.
    stalled: Vec<(JobTarget, Receiver<()>)>,
}

struct Queue {
    waiting: VecDeque<Job>,
    running: Option<JobTarget>,
}

impl JobRunner {
    /// Returns when each job has ended, has stalled, or was skipped because of a stalled one.
    pub(super) fn run_jobs(&mut self, mut jobs: VecDeque<Job>) {
        loop {
            self.stalled
                .retain(|(_, end)| end.try_recv() == Err(TryRecvError::Empty));
            jobs.retain(|(target, _)| self.is_startable(target));
            if jobs.is_empty() {
                return;
            }
            jobs = self.run_until_stalled(jobs);
        }
    }

    /// Lets new jobs start on the paths that `is_replaced`, whose stalled jobs may never end.
    pub(super) fn abandon_jobs(&mut self, is_replaced: impl Fn(&Path) -> bool) {
        self.stalled
            .retain(|(target, _)| !is_replaced(&target.path));
    }

    fn is_startable(&self, target: &JobTarget) -> bool {
        let mut stalled = self.stalled.iter().map(|(other, _)| other);
        let version_count = stalled
            .clone()
            .filter(|other| other.version == target.version)
            .count();
        self.stalled.len() < MAX_STALLED_COUNT
            && version_count < MAX_STALLED_COUNT_PER_VERSION
            && stalled.all(|other| other.path.as_os_str() != target.path.as_os_str())
    }

    /// Runs jobs on a new thread until one stalls, and returns those that have not started.
    fn run_until_stalled(&mut self, waiting: VecDeque<Job>) -> VecDeque<Job> {
        let queue = Arc::new(Mutex::new(Queue {
            waiting,
            running: None,
        }));
        let (clock, (sender, end)) = (CallClock::start(), mpsc::channel());
        let (shared_queue, shared_clock) = (queue.clone(), clock.clone());
        let thread = std::thread::Builder::new()
            .name("monitor-job".to_owned())
            .spawn(move || {
                run_queue(&shared_queue, &shared_clock);
                drop(sender);
            });
        if thread.is_err() {
            run_queue(&queue, &clock);
        }
        while end.recv_timeout(JOB_STALL_THRESHOLD / 8) == Err(RecvTimeoutError::Timeout) {
            let mut queue = queue.lock();
            if clock.get_start_time().elapsed() >= JOB_STALL_THRESHOLD
                && let Some(target) = queue.running.take()
            {
                self.stalled.push((target, end));
                return std::mem::take(&mut queue.waiting);
            }
        }
        VecDeque::new()
    }
}

fn run_queue(queue: &Mutex<Queue>, clock: &Arc<CallClock>) {
    let take_job = || {
        let mut queue = queue.lock();
        let (target, job) = queue.waiting.pop_front()?;
        queue.running = Some(target);
        Some(job)
    };
    while let Some(job) = take_job() {
        clock.clone().observe_reads(job);
    }
}
