//! Divides the leader's thread between reading events and planning.

use std::time::Duration;

/// The most events that the driver handles between two steps, apart from delegated tasks' attachments.
pub const MAX_BATCH_EVENTS: usize = 512;
/// With one step per batch, a thread that is short of CPU time would read reports and assign almost
/// nothing. See `journal/dispatch-policy.md`.
const EVENTS_PER_STEP: usize = 2;
/// New requests would otherwise wait for hundreds of long steps.
const MAX_STEPS_DURATION: Duration = Duration::from_millis(50);

/// The steps that the driver may run before it reads the next batch of events.
#[derive(Debug)]
pub struct StepBudget {
    remaining_count: usize,
    deadline: Duration,
}

impl StepBudget {
    /// Returns the budget after a batch of `event_count` events. It allows at least one step.
    pub fn new(now: Duration, event_count: usize) -> Self {
        Self {
            remaining_count: 1 + event_count / EVENTS_PER_STEP,
            deadline: now + MAX_STEPS_DURATION,
        }
    }

    /// Returns whether another step may run, and counts it. Steps that replace the assignments of
    /// a lost source always may, and are not counted.
    pub fn take_step(&mut self, now: Duration, has_orphans: bool) -> bool {
        if has_orphans {
            return true;
        }
        let is_allowed = self.remaining_count > 0;
        self.remaining_count -= usize::from(is_allowed);
        if now >= self.deadline {
            self.remaining_count = 0;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_steps_end_the_budget() {
        let mut budget = StepBudget::new(Duration::from_millis(10), 512);
        let take_step = |time_ms| budget.take_step(Duration::from_millis(time_ms), false);
        assert_eq!([10, 59, 60, 61].map(take_step), [true, true, true, false]);
    }

    #[test]
    fn orphans_are_replaced_beyond_the_budget() {
        let mut budget = StepBudget::new(Duration::ZERO, 2);
        let has_orphans = [true, false, true, false, false, true, false];
        assert_eq!(
            has_orphans.map(|has_orphans| budget.take_step(Duration::ZERO, has_orphans)),
            [true, true, true, true, false, true, false]
        );
    }
}
