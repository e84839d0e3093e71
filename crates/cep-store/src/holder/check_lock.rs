//! Lets one check of a copy run at a time, so that many reports of one fault cause one repair.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::progress::{ProgressClock, record_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct CheckLock {
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Default)]
struct State {
    /// The number of the latest guard.
    generation: u64,
    /// The clock of the check that has the lock.
    owner: Option<ProgressClock>,
}

pub(super) struct CheckGuard<'a> {
    lock: &'a CheckLock,
    generation: u64,
}

impl CheckLock {
    /// Waits for the end of another check, whose steps count as this thread's meanwhile.
    pub fn lock(&self) -> CheckGuard<'_> {
        let mut state = self.state.lock();
        while let Some(clock) = &state.owner {
            if clock.get_stall_duration() < 2 * POLL_INTERVAL {
                record_progress();
            }
            self.released.wait_for(&mut state, POLL_INTERVAL);
        }
        state.generation += 1;
        state.owner = Some(ProgressClock::get_current());
        CheckGuard {
            lock: self,
            generation: state.generation,
        }
    }

    /// Lets the next check start although the running one has not ended, if that `is_outdated`: it
    /// waits for a file system that has been unmounted, and may never return.
    pub fn abandon_owner_if(&self, is_outdated: impl FnOnce() -> bool) {
        if self.state.lock().owner.take_if(|_| is_outdated()).is_some() {
            self.released.notify_one();
        }
    }
}

impl CheckGuard<'_> {
    /// Returns whether a later check has taken the lock, so that the result of this one is outdated.
    pub fn is_superseded(&self) -> bool {
        self.lock.state.lock().generation != self.generation
    }
}

impl Drop for CheckGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.lock.state.lock();
        if state.generation == self.generation {
            state.owner = None;
            self.lock.released.notify_one();
        }
    }
}
