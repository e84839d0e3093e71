//! All that the lock of an executor protects.

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::OwnedFd;
use std::sync::{Condvar, Mutex};
use std::task::Waker;
use std::time::Instant;

use async_task::Runnable;
use tokio::runtime::Runtime;

use super::job::{Job, QueueId};
use super::load::LoadMeter;

/// Its runtime and one thread last as long as the process.
pub struct Executor {
    pub(super) runtime: Runtime,
    pub(super) state: Mutex<State>,
    pub(super) wakeup: Condvar,
    /// Expires no later than when the next running job counts as blocked.
    pub(super) job_timer: OwnedFd,
}

pub(super) struct State {
    pub tasks: VecDeque<Runnable>,
    /// The jobs that no thread has reserved for itself.
    pub jobs: VecDeque<Job>,
    /// By number, and so oldest first.
    pub running_jobs: BTreeMap<u64, RunningJob>,
    pub started_job_count: u64,
    /// The jobs that wait for a blocked one of their queue.
    pub postponed_jobs: Vec<Job>,
    pub is_timer_armed: bool,
    pub has_poller: bool,
    /// Makes the poller return, so that it can take work.
    pub poller_waker: Option<Waker>,
    pub polled_at: Instant,
    /// The threads that are neither idle nor blocked.
    pub active_thread_count: usize,
    pub idle_thread_count: usize,
    /// The idle threads that have been signalled, and already count as active.
    pub wakeup_count: usize,
    pub load: LoadMeter,
}

pub(super) struct RunningJob {
    pub queue: QueueId,
    pub started_at: Instant,
    pub is_blocked: bool,
}

impl State {
    /// Returns the state of an executor with one thread.
    pub fn new(core_count: usize) -> Self {
        let now = Instant::now();
        Self {
            tasks: VecDeque::new(),
            jobs: VecDeque::new(),
            running_jobs: BTreeMap::new(),
            started_job_count: 0,
            postponed_jobs: Vec::new(),
            is_timer_armed: false,
            has_poller: false,
            poller_waker: None,
            polled_at: now,
            active_thread_count: 1,
            idle_thread_count: 0,
            wakeup_count: 0,
            load: LoadMeter::new(now, core_count),
        }
    }

    pub fn has_work(&self) -> bool {
        !self.tasks.is_empty() || !self.jobs.is_empty()
    }

    /// Returns the index in `jobs` of the first one that cannot block.
    pub fn find_computation(&self) -> Option<usize> {
        self.jobs.iter().position(|job| !job.may_block)
    }

    pub fn is_queue_blocked(&self, queue: QueueId) -> bool {
        (self.running_jobs.values()).any(|job| job.is_blocked && job.queue == queue)
    }
}
