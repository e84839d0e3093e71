//! Runs the file operations of a cache, and keeps a disk that blocks from delaying its pulls.

use std::sync::Arc;
use std::time::Duration;

use cep_session::{resume_panic, run_blocking};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::timeout;

/// The limit of the concurrent file operations, so that a blocked disk takes few threads.
const MAX_OPERATION_COUNT: usize = 8;
/// A read that takes this long counts as a miss. The holders have the same bytes.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct CacheDisk {
    permits: Arc<Semaphore>,
    read_timeout: Duration,
    /// The task of the last read that has exceeded `read_timeout`.
    overdue_read: Mutex<Option<AbortHandle>>,
}

impl CacheDisk {
    pub fn new(read_timeout: Duration) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MAX_OPERATION_COUNT)),
            read_timeout,
            overdue_read: Mutex::default(),
        }
    }

    /// Runs the blocking `operation`, however long that takes.
    pub fn run_operation<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        operation: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let permit = self.permits.clone().acquire_owned();
        async move {
            let permit = permit.await;
            run_blocking(move || {
                let _permit = permit;
                operation()
            })
            .await
        }
    }

    /// Returns the result of `read`, or none after the timeout. While an earlier read is overdue,
    /// it returns none at once, so that the timeouts of several reads do not add up.
    pub async fn try_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if (self.overdue_read.lock().as_ref()).is_some_and(|task| !task.is_finished()) {
            return None;
        }
        let mut task = tokio::spawn(self.run_operation(read));
        let Ok(result) = timeout(self.read_timeout, &mut task).await else {
            tracing::warn!(
                "a read of the cache has not returned within {:?}; the holders replace its files",
                self.read_timeout
            );
            *self.overdue_read.lock() = Some(task.abort_handle());
            return None;
        };
        Some(resume_panic(result).await)
    }
}

#[tokio::test]
async fn blocked_read_is_a_miss_and_suspends_reads_until_it_returns() {
    let mut disk = CacheDisk::new(Duration::from_millis(10));
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    assert_eq!(disk.try_read(move || receiver.recv()).await, None);

    disk.read_timeout = Duration::from_secs(600);
    assert_eq!(disk.try_read(|| 7).await, None);

    drop(sender);
    while disk.try_read(|| 7).await != Some(7) {
        tokio::task::yield_now().await;
    }
}
