//! A job, and the one that the current thread has to run next.

use std::cell::Cell;

pub(super) type QueueId = u64;

pub(super) struct Job {
    pub queue: QueueId,
    pub may_block: bool,
    pub function: Box<dyn FnOnce() + Send>,
}

thread_local! {
    /// The job that this thread runs when its current task returns.
    pub(super) static PENDING_JOB: Cell<Option<Job>> = const { Cell::new(None) };
}

pub(super) fn take_pending_job() -> Option<Job> {
    PENDING_JOB.take()
}

/// Returns whether a job waits for the current task, which should then yield.
pub fn has_pending_job() -> bool {
    let job = PENDING_JOB.take();
    let is_pending = job.is_some();
    PENDING_JOB.set(job);
    is_pending
}
