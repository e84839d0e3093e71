//! Runs reads from the page cache on the runtime's own threads, which saves two wake-ups each.
//!
//! Even such a read can block: on a fanotify hook of a virus scanner or a tape archive, or on swap.
//! It therefore has a task of its own, is a registered call, and may occupy only half the threads.

use std::path::Path;
use std::sync::{Arc, Weak};

use cep_messages::pull::Absence;
use cep_session::resume_panic;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::calls::{CALL_STALL_THRESHOLD, CallLimiter, Calls};

pub(super) struct InlineReader {
    calls: Calls,
    limiter: Arc<CallLimiter>,
    threads: Arc<Semaphore>,
}

impl InlineReader {
    pub fn start(calls: Calls) -> Self {
        let runtime = Handle::current();
        let thread_count = runtime.metrics().num_workers() / 2;
        let threads = Arc::new(Semaphore::new(0));
        let watched = Arc::downgrade(&threads);
        let watchdog = std::thread::Builder::new().name("read-watchdog".to_owned());
        let watch = move || wake_runtime(&runtime, &watched, thread_count);
        if thread_count > 0 && watchdog.spawn(watch).is_ok() {
            threads.add_permits(thread_count);
        }
        Self {
            calls,
            limiter: Arc::default(),
            threads,
        }
    }

    /// Runs `read` of the file at `path`, unless that file is stalled or no thread can be spared.
    pub async fn try_read<T: Send + 'static>(
        &self,
        path: &Arc<Path>,
        read: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Result<Option<T>, Absence> {
        let (calls, limiter) = (self.calls.clone(), self.limiter.clone());
        let (threads, file) = (self.threads.clone(), path.clone());
        let task = tokio::spawn(async move {
            let thread = threads.try_acquire_owned().ok();
            let thread = thread.filter(|_| !calls.is_stalled(&file))?;
            let (call, _thread) = (calls.register_call(&limiter, &file, None), thread);
            call.observe_reads(read)
        });
        let result = self
            .calls
            .wait_unless_blocked(&self.limiter, path, task)
            .await?;
        Ok(resume_panic(result).await)
    }
}

/// A blocked thread may be the one that polls the sockets and the timers, while the others sleep.
/// A new task wakes one of those, which takes over.
fn wake_runtime(runtime: &Handle, threads: &Weak<Semaphore>, thread_count: usize) {
    while let Some(free_count) = threads.upgrade().map(|threads| threads.available_permits()) {
        if free_count < thread_count {
            runtime.spawn(async {});
        }
        std::thread::sleep(CALL_STALL_THRESHOLD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_read_that_blocks_its_thread_leaves_the_runtime_running() {
        let reader = InlineReader::start(Calls::new(std::time::Duration::MAX));
        let [blocked, healthy] = ["blocked", "healthy"].map(|name| Arc::from(Path::new(name)));
        assert_eq!(reader.try_read(&healthy, || Some(7)).await, Ok(Some(7)));

        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        let blocked_read = reader.try_read(&blocked, move || receiver.recv().ok());

        assert_eq!(blocked_read.await, Err(Absence::Blocked));
        assert_eq!(reader.try_read(&healthy, || Some(7)).await, Ok(None));
    }
}
