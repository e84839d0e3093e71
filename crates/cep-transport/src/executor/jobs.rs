//! Functions that may block, and so run outside any task.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use super::Executor;
use super::job::{Job, PENDING_JOB, QueueId, has_pending_job};
use super::threads::{Activity, get_activity};

/// The limit of one queue's jobs on the blocking threads of a runtime without an executor.
const MAX_BLOCKING_THREAD_COUNT: usize = 8;

impl Executor {
    fn add_job(&'static self, job: Job) {
        // A second job must not wait for the first, which may block.
        if get_activity(self) == Some(Activity::Task) && !has_pending_job() {
            PENDING_JOB.set(Some(job));
        } else {
            self.add_work(|state| state.jobs.push_back(job));
        }
    }
}

/// The jobs that use one disk or buffer, and so may block together. They run in any order.
pub struct JobQueue(Backend);

enum Backend {
    Executor(&'static Executor, QueueId),
    BlockingPool(Handle, Arc<Semaphore>),
}

impl JobQueue {
    /// Returns a queue of the executor of `runtime`, or else of that runtime's blocking threads.
    pub fn new(runtime: &Handle) -> Self {
        static QUEUE_COUNT: AtomicU64 = AtomicU64::new(0);
        Self(match Executor::find(runtime) {
            Some(executor) => {
                Backend::Executor(executor, QUEUE_COUNT.fetch_add(1, Ordering::Relaxed))
            }
            None => {
                let thread_count = runtime.metrics().num_workers();
                let permits = Semaphore::new(thread_count.min(MAX_BLOCKING_THREAD_COUNT));
                Backend::BlockingPool(runtime.clone(), Arc::new(permits))
            }
        })
    }

    /// Queues `function`. The caller bounds the number of its jobs.
    pub fn submit(&self, function: impl FnOnce() + Send + 'static) {
        match &self.0 {
            &Backend::Executor(executor, queue) => {
                executor.add_job(Job {
                    queue,
                    may_block: true,
                    function: Box::new(function),
                });
            }
            Backend::BlockingPool(runtime, permits) => {
                let permit = permits.clone().acquire_owned();
                runtime.spawn(async move {
                    let permit = permit.await;
                    tokio::task::spawn_blocking(move || {
                        let _permit = permit;
                        function();
                    });
                });
            }
        }
    }

    /// Submits `function`, which does not block, if another thread can run its caller meanwhile.
    /// Otherwise calls it.
    pub fn submit_computation(&self, function: impl FnOnce() + Send + 'static) {
        let (runtime, permits) = match &self.0 {
            &Backend::Executor(executor, queue) => {
                return executor.add_job(Job {
                    queue,
                    may_block: false,
                    function: Box::new(function),
                });
            }
            Backend::BlockingPool(runtime, permits) => (runtime, permits),
        };
        if runtime.metrics().num_workers() > 1
            && let Ok(permit) = permits.clone().try_acquire_owned()
        {
            runtime.spawn_blocking(move || {
                let _permit = permit;
                function();
            });
        } else {
            function();
        }
    }

    /// Submits `function`, and returns its result. It is skipped if this future is dropped first.
    pub async fn run<T: Send + 'static>(&self, function: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.submit(move || {
            if !sender.is_closed() {
                let _ = sender.send(catch_unwind(AssertUnwindSafe(function)));
            }
        });
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and is about to drop this task.
            Err(_) => std::future::pending().await,
        }
    }
}
