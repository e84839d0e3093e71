//! The virtual clock and its pending events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use slab::Slab;

/// Events in the order of their time, and then of their insertion.
pub struct EventQueue<E> {
    now: Duration,
    /// The time in nanoseconds, the insertion count, and the key in `events`.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Slab<E>,
    insertion_count: u64,
}

impl<E> Default for EventQueue<E> {
    fn default() -> Self {
        Self {
            now: Duration::ZERO,
            order: BinaryHeap::new(),
            events: Slab::new(),
            insertion_count: 0,
        }
    }
}

impl<E> EventQueue<E> {
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn schedule_at(&mut self, time: Duration, event: E) {
        self.insertion_count += 1;
        let nanoseconds = u64::try_from(time.max(self.now).as_nanos()).unwrap_or(u64::MAX);
        let key = self.events.insert(event);
        self.order
            .push(Reverse((nanoseconds, self.insertion_count, key)));
    }

    pub fn schedule_after(&mut self, delay: Duration, event: E) {
        self.schedule_at(self.now + delay, event);
    }

    /// Schedules `event` unless `timer` already holds an earlier time.
    pub fn set_timer(&mut self, timer: &mut Option<Duration>, time: Duration, event: E) {
        let time = time.max(self.now);
        if timer.is_none_or(|pending| time < pending) {
            *timer = Some(time);
            self.schedule_at(time, event);
        }
    }

    /// Clears `timer` and returns true if it is due. Otherwise its event was superseded.
    pub fn expire_timer(&self, timer: &mut Option<Duration>) -> bool {
        timer.take_if(|time| *time <= self.now).is_some()
    }

    /// Advances the clock to the next event.
    pub fn pop(&mut self) -> Option<E> {
        let Reverse((nanoseconds, _, key)) = self.order.pop()?;
        self.now = Duration::from_nanos(nanoseconds);
        Some(self.events.remove(key))
    }
}
