//! The slots of one node, and their limit.

use std::collections::VecDeque;
use std::net::SocketAddr;

use cep_layout::NodeId;
use cep_messages::dispatch::ThrottledSource;
use rustc_hash::FxHashMap;

use super::queue::{Credential, WaitQueue};
use crate::peers::PeerKey;
use parking_lot::Mutex;

/// The duration of a start, and the time with few receivers that precedes one. A late answer is reported within it.
const START_DURATION_S: f64 = 3.0;
/// A node justifies one slot with this many sent bytes in one sample. That is two minimum windows, so
/// the first window of a receiver, which may only have reached a queue, justifies no further receiver.
const SLOT_BYTES: u64 = 32 << 10;
/// The time over which sent bytes count, and for which a completion or an attachment is recent.
const SAMPLE_DURATION_S: f64 = 1.5;
/// A node is throttled if this many receivers get a late answer within this time.
const LATE_RECEIVER_COUNT: usize = 3;
const LATE_WINDOW_S: f64 = 7.0;
/// The time without a late answer after which a limit grows. On a link that drops packets, a
/// connection can be silent for most of it.
const PERIOD_S: f64 = 20.0;
/// The time for which late answers of other nodes prolong a throttle.
const MAX_IDLE_THROTTLE_S: f64 = 120.0;
/// The silence after which a node gets other receivers, and all suspect it. They report it 12 to 15 s later.
const UNRESPONSIVE_TIMEOUT_S: f64 = 13.0;
/// The silence after which all suspect a node without a session, as they would without a throttle.
const DETACHED_TIMEOUT_S: f64 = 8.0;
/// The time for which a slot takes new assignments, which amortizes its handshake, and that after
/// which they are revoked if others wait.
const SLOT_DURATION_S: f64 = 10.0;
const MAX_SLOT_DURATION_S: f64 = 40.0;

#[derive(Debug)]
pub struct Receiver {
    pub credential: Credential,
    pub attached_at: f64,
}

/// A receiver that must learn at once of its state at a throttled node.
#[derive(Clone, Copy, Debug)]
pub struct SlotChange {
    pub receiver: PeerKey,
    /// Set if it has lost its slot, so that its assignments from this address must be revoked.
    pub evicted_from: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    admitted_at: f64,
    /// The receiver's loads on the node. A slot of a throttled gate outlasts them by one search.
    load_count: usize,
}

#[derive(Debug, Default)]
struct Throttle {
    slot_limit: usize,
    /// The last late answer.
    reduced_at: f64,
    /// The last change of `slot_limit`, or `reduced_at`.
    adjusted_at: f64,
    /// The time at which it ends, unless there is a further reason for it.
    expires_at: f64,
    /// Searches, which only read the state, append the receivers that they find no slot for.
    queue: Mutex<WaitQueue>,
    /// From this time on, a new request may exceed the limit by one slot. The congestion may be near
    /// the other receivers, and the node's rate then raises the limit.
    extra_slot_at: f64,
}

impl Throttle {
    fn extend_deadline(&mut self, until: f64) {
        self.expires_at = self.expires_at.max(until);
    }
}

#[derive(Debug)]
pub struct Gate {
    address: SocketAddr,
    /// The last node that has attached with this address.
    pub node: NodeId,
    /// The attached holders with this address. A gate outlasts them, since congestion ends sessions.
    pub holder_count: usize,
    slots: FxHashMap<PeerKey, Slot>,
    initial_slot_count: usize,
    /// The start of the busy period, the receivers that it may still admit, and its last prompt completion.
    started_at: f64,
    credit_count: usize,
    completed_at: f64,
    /// When a slot was last released, and when one of at least `initial_slot_count` was.
    released_at: f64,
    busy_at: f64,
    /// The times and the sizes of the node's latest reports of sent bytes.
    sent_bytes: VecDeque<(f64, u64)>,
    /// The last evidence that the node reaches any receiver, or the end of a time without any.
    answered_at: f64,
    /// The latest receivers with a late answer, and its time.
    late_receivers: VecDeque<(PeerKey, f64)>,
    throttle: Option<Throttle>,
}

impl Gate {
    pub fn new(now: f64, address: SocketAddr, node: NodeId, initial_slot_count: usize) -> Self {
        Self {
            address,
            node,
            holder_count: 0,
            slots: FxHashMap::default(),
            initial_slot_count,
            started_at: 0.0,
            credit_count: initial_slot_count,
            completed_at: 0.0,
            released_at: f64::NEG_INFINITY,
            busy_at: f64::NEG_INFINITY,
            sent_bytes: VecDeque::new(),
            answered_at: now,
            late_receivers: VecDeque::new(),
            throttle: None,
        }
    }

    pub fn attach_holder(&mut self, now: f64, node: NodeId) {
        (self.node, self.holder_count) = (node, self.holder_count + 1);
        // Nobody waits for it until its holdings have passed the queue too.
        if let Some(throttle) = &mut self.throttle {
            throttle.extend_deadline(now + PERIOD_S);
        }
    }

    pub fn is_attached(&self) -> bool {
        self.holder_count > 0
    }

    pub fn is_throttled(&self) -> bool {
        self.throttle.is_some()
    }

    fn is_idle(&self, now: f64) -> bool {
        self.slots.is_empty() && now >= self.released_at + START_DURATION_S
    }

    /// Returns whether its node has been detached and silent for long.
    pub fn is_obsolete(&self, now: f64) -> bool {
        !self.is_attached() && !self.is_throttled() && now >= self.answered_at + MAX_SLOT_DURATION_S
    }

    /// Returns the number of slots that the node's send rate justifies.
    fn count_justified_slots(&self, now: f64) -> usize {
        let recent = (self.sent_bytes.iter()).filter(|(time, _)| now < time + SAMPLE_DURATION_S);
        (recent.fold(0, |sum: u64, report| sum.saturating_add(report.1)) / SLOT_BYTES) as usize
    }

    /// Returns the limit of a throttled gate.
    fn get_slot_limit(&self, now: f64) -> usize {
        let slot_limit = self.throttle.as_ref().map_or(0, |it| it.slot_limit);
        slot_limit.max(self.count_justified_slots(now))
    }

    /// Returns whether it has more receivers than its rate justifies. Those with late answers count
    /// without a slot, since they may pull without an assignment.
    pub fn is_oversubscribed(&self, now: f64) -> bool {
        self.slots.len().max(self.late_receivers.len()) > self.count_justified_slots(now)
    }

    /// Returns whether it has used all credits, and no new receiver has recently completed a cell.
    pub fn is_stalled(&self, now: f64) -> bool {
        self.credit_count == 0 && now >= self.completed_at + SAMPLE_DURATION_S
    }

    /// Returns whether the receiver `key` may get an assignment, and queues it if all slots are occupied.
    pub fn request_slot(
        &self,
        now: f64,
        (key, receiver): (PeerKey, &Receiver),
        is_replacement: bool,
    ) -> bool {
        let Some(throttle) = &self.throttle else {
            return self.credit_count > 0
                || now >= self.started_at + START_DURATION_S
                || self.slots.contains_key(&key)
                || self.slots.len() < self.count_justified_slots(now);
        };
        if let Some(slot) = self.slots.get(&key) {
            return is_replacement || now < slot.admitted_at + SLOT_DURATION_S;
        }
        let (mut queue, slot_limit) = (throttle.queue.lock(), self.get_slot_limit(now));
        let is_new = now < receiver.attached_at + SAMPLE_DURATION_S;
        if is_new && now >= throttle.extra_slot_at && self.slots.len() <= slot_limit {
            true
        } else if self.slots.len() < slot_limit {
            queue.get_first().is_none_or(|first| first == key)
        } else {
            queue.push(key, &receiver.credential);
            false
        }
    }

    pub fn add_load(&mut self, now: f64, receiver: PeerKey) {
        if self.is_idle(now) && self.is_attached() {
            self.answered_at = now;
        }
        // A few receivers show nothing about the capacity for many, however long they have run.
        if self.slots.len() < self.initial_slot_count && now >= self.busy_at + START_DURATION_S {
            self.start_busy_period(now);
        }
        let slot = self.slots.entry(receiver).or_insert_with(|| {
            self.credit_count = self.credit_count.saturating_sub(1);
            Slot {
                admitted_at: now,
                load_count: 0,
            }
        });
        slot.load_count += 1;
        if let Some(throttle) = &mut self.throttle {
            throttle.queue.get_mut().remove(receiver, true);
        }
    }

    pub fn remove_load(&mut self, now: f64, receiver: PeerKey) {
        if let Some(slot) = self.slots.get_mut(&receiver) {
            slot.load_count -= 1;
            if slot.load_count == 0 && self.throttle.is_none() {
                self.release_slot(now, receiver);
            }
        }
    }

    /// `receiver` has taken all assignments that it can use, and so gives up an unused slot or offer.
    pub fn end_search(&mut self, now: f64, receiver: PeerKey) {
        if self.find_next_receiver(now) == Some(receiver) || self.slots.contains_key(&receiver) {
            self.withdraw(now, receiver);
        }
    }

    /// Removes `receiver` from the queue, and releases its slot if that is unused.
    pub fn withdraw(&mut self, now: f64, receiver: PeerKey) {
        if let Some(throttle) = &mut self.throttle {
            throttle.queue.get_mut().remove(receiver, false);
        }
        if (self.slots.get(&receiver)).is_some_and(|slot| slot.load_count == 0) {
            self.release_slot(now, receiver);
        }
    }

    /// Lets a receiver that needs this detached node wait for a slot, in which it pulls without an assignment.
    pub fn request_direct_slot(&mut self, now: f64, receiver: (PeerKey, &Receiver)) {
        if self.request_slot(now, receiver, false) {
            self.add_load(now, receiver.0);
            self.remove_load(now, receiver.0);
        }
    }

    /// A detached node reports no rate. A cell that its receiver has pulled directly ends the throttle
    /// instead, unless `late_at`, the last late answer of any node, is recent.
    pub fn record_direct_completion(&mut self, now: f64, receiver: PeerKey, late_at: f64) {
        if self.slots.contains_key(&receiver) {
            self.answered_at = now;
            if now >= late_at + LATE_WINDOW_S {
                self.end_throttle(now);
            }
        }
    }

    fn end_throttle(&mut self, now: f64) {
        self.throttle = None;
        self.slots.retain(|_, slot| slot.load_count > 0);
        self.start_busy_period(now);
    }

    /// Returns the waiting receiver for which a slot is free.
    pub fn find_next_receiver(&self, now: f64) -> Option<PeerKey> {
        let first = self.throttle.as_ref()?.queue.lock().get_first()?;
        (self.slots.len() < self.get_slot_limit(now)).then_some(first)
    }

    fn start_busy_period(&mut self, now: f64) {
        (self.started_at, self.completed_at) = (now, now);
        self.credit_count = self.initial_slot_count.saturating_sub(self.slots.len());
    }

    fn release_slot(&mut self, now: f64, receiver: PeerKey) {
        if self.slots.len() >= self.initial_slot_count {
            self.busy_at = now;
        }
        self.slots.remove(&receiver);
        self.released_at = now;
    }

    /// A prompt completion admits a successor of `receiver` and one more, so the slots double per
    /// assignment. A later one may have waited in a queue, and counts only through the node's rate.
    pub fn record_completion(&mut self, now: f64, receiver: PeerKey) {
        let slot = self.slots.get(&receiver);
        if slot.is_none_or(|slot| now < slot.admitted_at + SAMPLE_DURATION_S) {
            let credit_limit = self.initial_slot_count + self.slots.len();
            (self.credit_count, self.completed_at) =
                ((self.credit_count + 2).min(credit_limit), now);
        }
        self.record_answer(now);
    }

    pub fn record_answer(&mut self, now: f64) {
        self.answered_at = now;
    }

    pub fn record_sent_bytes(&mut self, now: f64, byte_count: u64) {
        (self.sent_bytes).retain(|(time, _)| now < time + SAMPLE_DURATION_S);
        self.sent_bytes.push_back((now, byte_count));
        self.answered_at = now;
    }

    /// The leader has read no report during the last `pause_s`, so that time shows no silence or recovery.
    pub fn skip_pause(&mut self, now: f64, pause_s: f64) {
        self.answered_at = now.min(self.answered_at + pause_s);
        if let Some(throttle) = &mut self.throttle {
            throttle.extend_deadline((throttle.expires_at + pause_s).min(now + LATE_WINDOW_S));
        }
    }

    /// Returns whether enough receivers have got late answers to rule out their own paths.
    pub fn record_late_answer(&mut self, now: f64, receiver: PeerKey) -> bool {
        self.answered_at = now;
        (self.late_receivers)
            .retain(|&(other, time)| other != receiver && now < time + LATE_WINDOW_S);
        self.late_receivers.push_front((receiver, now));
        self.late_receivers.truncate(LATE_RECEIVER_COUNT);
        self.late_receivers.len() == LATE_RECEIVER_COUNT
    }

    /// Returns whether it is throttled and has had a late answer within the last period.
    pub fn is_congested(&self, now: f64) -> bool {
        (self.throttle.as_ref()).is_some_and(|throttle| now < throttle.reduced_at + PERIOD_S)
    }

    /// Starts a throttle with one slot or halves its limit, and evicts the latest receivers beyond that.
    pub fn reduce_limit(&mut self, now: f64) -> Vec<SlotChange> {
        let (justified_count, is_new) = (self.count_justified_slots(now), !self.is_throttled());
        let throttle = self.throttle.get_or_insert_default();
        (throttle.slot_limit, throttle.adjusted_at) = ((throttle.slot_limit / 2).max(1), now);
        throttle.reduced_at = now;
        let slot_limit = throttle.slot_limit.max(justified_count);
        if is_new || self.slots.len() > slot_limit {
            throttle.extra_slot_at = now + SLOT_DURATION_S;
        }
        let mut changes = self.evict(now, |index, _| index >= slot_limit);
        // The others would soon time out, and give up the only connections that are established.
        changes.extend(
            self.slots
                .keys()
                .filter(|_| is_new)
                .map(|&receiver| SlotChange {
                    receiver,
                    evicted_from: None,
                }),
        );
        changes
    }

    /// Doubles a limit that has caused no late answer for a period, and ends one that keeps nobody waiting
    /// or that the node's rate has made needless. Evicts the receivers that keep others waiting too long.
    ///
    /// `late_at` is the last late answer of any throttled node. An idle node behind the same link has late
    /// heartbeats, so all its receivers would test it.
    pub fn update_throttle(&mut self, now: f64, late_at: f64) -> Vec<SlotChange> {
        let (slot_limit, justified_count) =
            (self.get_slot_limit(now), self.count_justified_slots(now));
        let Some(throttle) = &mut self.throttle else {
            return Vec::new();
        };
        let waiter_count = throttle.queue.get_mut().len();
        if waiter_count > 0 || self.holder_count == 0 && !self.slots.is_empty() {
            throttle.extend_deadline(now + LATE_WINDOW_S);
        } else if now < throttle.reduced_at + MAX_IDLE_THROTTLE_S {
            throttle.extend_deadline(late_at + LATE_WINDOW_S);
        }
        if now >= throttle.expires_at
            || justified_count > self.slots.len() + waiter_count + self.initial_slot_count
        {
            self.end_throttle(now);
            return Vec::new();
        }
        if now >= throttle.adjusted_at + PERIOD_S && self.holder_count > 0 {
            (throttle.slot_limit, throttle.adjusted_at) = (slot_limit.saturating_mul(2), now);
        }
        let answered_at = self.answered_at;
        self.evict(now, |_, slot| {
            let is_silent = now >= slot.admitted_at.max(answered_at) + UNRESPONSIVE_TIMEOUT_S;
            waiter_count > 0 && (is_silent || now >= slot.admitted_at + MAX_SLOT_DURATION_S)
        })
    }

    /// Releases the slots that `is_evicted` selects, which also gets their order of admission.
    fn evict(&mut self, now: f64, is_evicted: impl Fn(usize, &Slot) -> bool) -> Vec<SlotChange> {
        let mut slots = Vec::from_iter(self.slots.iter().map(|(&key, &slot)| (key, slot)));
        slots.sort_by(|left, right| left.1.admitted_at.total_cmp(&right.1.admitted_at));
        let mut evictions = Vec::new();
        for (index, (receiver, slot)) in slots.into_iter().enumerate() {
            if is_evicted(index, &slot) {
                self.release_slot(now, receiver);
                evictions.push(SlotChange {
                    receiver,
                    evicted_from: Some(self.address),
                });
            }
        }
        evictions
    }

    /// Returns what `receiver` is told about this throttled gate.
    pub fn describe_throttle(
        &self,
        now: f64,
        receiver: PeerKey,
        receiver_count: u64,
        has_announced: bool,
    ) -> ThrottledSource {
        let is_unresponsive = match self.is_attached() {
            true => now >= self.answered_at + UNRESPONSIVE_TIMEOUT_S && !self.is_idle(now),
            false => now >= self.answered_at + DETACHED_TIMEOUT_S,
        };
        ThrottledSource {
            node: self.node,
            address: self.address,
            is_admitted: self.slots.contains_key(&receiver),
            is_unresponsive,
            waiter_count: (self.throttle.as_ref()).map_or(0, |it| it.queue.lock().len() as u64),
            receiver_count,
            has_announced,
        }
    }
}
