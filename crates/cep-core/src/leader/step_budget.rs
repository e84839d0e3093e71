//! Divides the leader's thread between reading events and planning.

/// The most events that the driver handles between two steps.
pub const MAX_BATCH_EVENTS: usize = 512;
/// With one step per batch, a thread that is short of CPU time would read reports and assign almost
/// nothing. See `journal/dispatch-policy.md`.
const EVENTS_PER_STEP: usize = 2;

/// The steps that the driver may run before it reads the next batch of events.
#[derive(Debug)]
pub struct StepBudget {
    remaining_count: usize,
}

impl StepBudget {
    /// Returns the budget after a batch of `event_count` events. It allows at least one step.
    pub fn new(event_count: usize) -> Self {
        Self {
            remaining_count: 1 + event_count / EVENTS_PER_STEP,
        }
    }

    /// Returns whether another step may run, and counts it. Steps that replace the assignments of
    /// a lost source always may, and are not counted.
    pub fn take_step(&mut self, has_orphans: bool) -> bool {
        if has_orphans {
            return true;
        }
        let is_allowed = self.remaining_count > 0;
        self.remaining_count -= usize::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orphans_are_replaced_beyond_the_budget() {
        let mut budget = StepBudget::new(2);
        let has_orphans = [true, false, true, false, false, true, false];
        assert_eq!(
            has_orphans.map(|has_orphans| budget.take_step(has_orphans)),
            [true, true, true, true, false, true, false]
        );
    }
}
