//! The time at which an operation last completed a step of hashing or indexing.
//!
//! A publication or a seal may take hours, so only the time between its steps distinguishes a
//! blocked disk from a slow one. The steps of other operations do not count.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crate::files::run_in_parallel;

thread_local! {
    static CURRENT_CLOCK: RefCell<ProgressClock> = RefCell::new(ProgressClock::start());
}

/// The time of an operation's last step and whether it is cancelled, which its threads share.
#[derive(Clone)]
pub struct ProgressClock(Arc<StepTime>, Arc<AtomicBool>);

struct StepTime {
    origin: Instant,
    /// Since `origin`. The threads of an operation write it once per millisecond, not once per step.
    milliseconds: AtomicU64,
}

/// Makes an operation fail at its next file or read when this value is dropped.
pub struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl ProgressClock {
    pub fn start() -> Self {
        let time = StepTime {
            origin: Instant::now(),
            milliseconds: AtomicU64::new(0),
        };
        Self(Arc::new(time), Arc::default())
    }

    pub fn cancel_on_drop(&self) -> CancellationGuard {
        CancellationGuard(self.1.clone())
    }

    /// Returns the clock that [`record_progress`] restarts on this thread.
    pub(super) fn get_current() -> Self {
        CURRENT_CLOCK.with_borrow(Self::clone)
    }

    /// Runs `work`, whose start and steps restart this clock.
    pub fn observe_steps<T>(&self, work: impl FnOnce() -> T) -> T {
        let previous = CURRENT_CLOCK.replace(self.clone());
        self.restart();
        let result = work();
        CURRENT_CLOCK.set(previous);
        result
    }

    /// Makes all further steps of this thread restart this clock.
    pub(super) fn observe_thread(&self) {
        if !CURRENT_CLOCK.with_borrow(|clock| Arc::ptr_eq(&clock.0, &self.0)) {
            CURRENT_CLOCK.set(self.clone());
        }
    }

    pub fn restart(&self) {
        let milliseconds = self.0.origin.elapsed().as_millis() as u64;
        if self.0.milliseconds.load(Ordering::Relaxed) != milliseconds {
            self.0.milliseconds.store(milliseconds, Ordering::Relaxed);
        }
    }

    /// Returns the time since the last step.
    pub fn get_stall_duration(&self) -> Duration {
        let step_time = Duration::from_millis(self.0.milliseconds.load(Ordering::Relaxed));
        self.0.origin.elapsed().saturating_sub(step_time)
    }
}

/// Records that this thread has completed a step.
pub fn record_progress() {
    CURRENT_CLOCK.with_borrow(ProgressClock::restart);
}

/// Fails if the operation of this thread is cancelled.
pub(super) fn check_not_cancelled() -> io::Result<()> {
    if CURRENT_CLOCK.with_borrow(|clock| clock.1.load(Ordering::Relaxed)) {
        return Err(io::Error::other("the operation was cancelled"));
    }
    Ok(())
}

/// Like [`run_in_parallel`], and counts each item as a step of this thread.
pub(crate) fn run_steps_in_parallel<T: Sync, E: Send>(
    items: &[T],
    operation: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let clock = ProgressClock::get_current();
    run_in_parallel(items, |item| {
        clock.observe_thread();
        clock.restart();
        operation(item)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::holder::run_on_all_cores;

    #[test]
    fn only_the_steps_of_its_own_operation_restart_a_clock() {
        let [blocked, active] = [(); 2].map(|()| ProgressClock::start());
        blocked.0.milliseconds.store(u64::MAX, Ordering::Relaxed);
        active.observe_steps(|| {
            active.0.milliseconds.store(u64::MAX, Ordering::Relaxed);
            let step = || {
                record_progress();
                Ok(())
            };
            run_on_all_cores(step).unwrap();
        });
        assert_ne!(active.0.milliseconds.load(Ordering::Relaxed), u64::MAX);
        assert_eq!(blocked.0.milliseconds.load(Ordering::Relaxed), u64::MAX);
    }
}
