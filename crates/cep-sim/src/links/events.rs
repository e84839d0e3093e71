//! The virtual clock and its pending events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use cep_planner::Output;
use slab::Slab;

use super::leader::LeaderInput;
use super::pull::{Pull, Response};

/// The index of one incarnation of a holder, worker or stage. It is also its `PeerId`.
pub(super) type PeerIndex = usize;
/// The index of a machine: the workload's holders, and then its workers.
pub(super) type HostIndex = usize;

pub(super) enum Event {
    /// A holder or worker starts, or returns after a fault.
    HostStart(HostIndex),
    /// The workload's fault with this index begins.
    Fault(usize),
    /// The receivers notice that a source is dead.
    SourceFailure(PeerIndex),
    LeaderElected,
    /// A message reaches the leader, unless its term has ended.
    LeaderMessage {
        term: u64,
        input: LeaderInput,
    },
    LeaderWake,
    /// A command of the planner reaches its peer, unless its term has ended.
    Command {
        term: u64,
        peer: PeerIndex,
        output: Output,
    },
    /// The live holders report their upload counters.
    HolderHeartbeat,
    ReceiverWake(PeerIndex),
    PullArrival(Pull),
    /// A deferred pull of this relay may have waited too long.
    DeferralTimeout(PeerIndex),
    UploadIdle(HostIndex),
    Delivery(Response),
}

/// Events in the order of their time, and then of their insertion.
#[derive(Default)]
pub(super) struct EventQueue {
    now: Duration,
    /// The time in nanoseconds, the insertion count, and the key in `events`.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Slab<Event>,
    insertion_count: u64,
}

impl EventQueue {
    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn schedule_at(&mut self, time: Duration, event: Event) {
        self.insertion_count += 1;
        let nanoseconds = time.max(self.now).as_nanos() as u64;
        self.order.push(Reverse((
            nanoseconds,
            self.insertion_count,
            self.events.insert(event),
        )));
    }

    pub fn schedule_after(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.now + delay, event);
    }

    /// Schedules `event` unless `timer` already holds an earlier time.
    pub fn set_timer(&mut self, timer: &mut Option<Duration>, time: Duration, event: Event) {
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
    pub fn pop(&mut self) -> Option<Event> {
        let Reverse((nanoseconds, _, key)) = self.order.pop()?;
        self.now = Duration::from_nanos(nanoseconds);
        Some(self.events.remove(key))
    }
}
