//! Admits responses to the uplink in fair shares, and only as fast as the link drains.
//!
//! The queue of a saturated link then forms here, where urgent pulls can pass, and not in the
//! kernel, where it delays this process's own requests and overflows. See
//! `journal/pull-window.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cep_core::fair_queue::FairQueue;
use cep_messages::dispatch::{Rank, UploadLoad};
use cep_messages::pull::Pull;
use cep_messages::share::Share;
use cep_transport::{RateLimiter, SharedStream};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::drain_meter::DrainMeter;
use super::interface_meter::InterfaceMeter;
use super::socket::get_device_queue_bytes;

/// The backlog that the kernel may hold, as time at the recent rate, and at least.
const BACKLOG_DURATION: Duration = Duration::from_millis(8);
const MIN_BACKLOG_BYTES: u64 = 12 << 10;
/// The backlog on a link that other programs fill, as time at the rate of the whole link. It leaves
/// the share of each connection to TCP.
const SHARED_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// An uplink that is this many times slower than the download holds less than one jumbo frame,
/// because the download's requests and acknowledgements wait behind each frame.
const ASYMMETRY_FACTOR: u64 = 4;
const ASYMMETRIC_BACKLOG_BYTES: u64 = 4 << 10;
/// The bounds of the interval at which a full kernel queue is measured again.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest interval of one sample of the send rate.
const RATE_INTERVAL: Duration = Duration::from_millis(50);
/// The limit of one sample of the device's delay, and the time for which the average is valid.
const MAX_DEVICE_DELAY: Duration = Duration::from_millis(200);
const DELAY_LIFETIME: Duration = Duration::from_millis(300);
/// The queue has a backlog once it has not been empty for this long.
const BUSY_THRESHOLD: Duration = Duration::from_millis(20);
/// A response costs its share at least this much, for its headers.
const MIN_RESPONSE_BYTES: u64 = 256;

/// Orders the responses of a share: by priority, then by the age of their assignments, as receivers
/// do, and then by arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TicketKey {
    /// `None` for a test, which precedes all shares.
    share: Option<Share>,
    priority: u8,
    rank: Option<Rank>,
    number: u64,
    byte_count: u64,
}

/// The first response of each share of each connection, with the connection's waker.
#[derive(Default)]
struct Tickets {
    tests: BTreeMap<TicketKey, Waker>,
    transfers: FairQueue<TicketKey, Waker>,
}

impl Tickets {
    fn insert(&mut self, key: TicketKey, waker: Waker) {
        match key.share {
            Some(share) => self.transfers.insert(share, key, waker),
            None => drop(self.tests.insert(key, waker)),
        }
    }

    fn remove(&mut self, key: &TicketKey) {
        match key.share {
            Some(share) => self.transfers.remove(share, key),
            None => self.tests.remove(key),
        };
    }

    fn get_first(&self) -> Option<(TicketKey, &Waker)> {
        let get_transfer = || (self.transfers.get_first()).map(|(_, key, waker)| (key, waker));
        let (&key, waker) = self.tests.first_key_value().or_else(get_transfer)?;
        Some((key, waker))
    }

    fn get_first_key(&self) -> Option<TicketKey> {
        Some(self.get_first()?.0)
    }
}

pub(super) struct SendQueue {
    limiter: RateLimiter,
    key_count: AtomicU64,
    state: Mutex<QueueState>,
}

struct QueueState {
    tickets: Tickets,
    /// The bytes of the admitted responses that have not reached their sockets.
    admitted_bytes: u64,
    /// The sockets that may have bytes in the device's queue.
    sockets: Vec<Weak<SharedStream>>,
    /// The time before which the link or the upload limit takes no response.
    closed_until: Instant,
    sent_bytes: u64,
    /// The start of the current sample of the rate, and `sent_bytes` at that time.
    sample_start: (Instant, u64),
    bytes_per_s: f64,
    download_bytes_per_s: u64,
    drain_meter: DrainMeter,
    interface_meter: InterfaceMeter,
    /// Whether the backlog was over its limit at the last measurement.
    is_waiting: bool,
    /// The moving average of the backlog, as time at `bytes_per_s`.
    device_delay: Duration,
    /// Since when responses have been waiting for the link.
    backlog_since: Option<Instant>,
    /// The reads that other threads are busy with.
    read_count: usize,
    /// Since when responses have been waiting for the link or for such reads.
    busy_since: Option<Instant>,
    busy_duration: Duration,
}

type Keys = SmallVec<[TicketKey; 2]>;

/// A connection's entries in the queue: its most urgent response of each share.
pub(super) struct Ticket<'a> {
    queue: &'a SendQueue,
    socket: Arc<SharedStream>,
    keys: Keys,
    retry_at: Option<Instant>,
}

/// An admitted response. Drop it once its bytes have been offered to the socket.
pub(super) struct Admission<'a> {
    queue: &'a SendQueue,
    key: TicketKey,
    sent_bytes: u64,
    socket: Weak<SharedStream>,
}

/// Counts a read on another thread while it exists.
pub(super) struct BusyRead<'a>(&'a SendQueue);

impl SendQueue {
    pub fn new(upload_limit: Option<u64>) -> Self {
        let now = Instant::now();
        let state = QueueState {
            tickets: Tickets::default(),
            admitted_bytes: 0,
            sockets: Vec::new(),
            closed_until: now,
            sent_bytes: 0,
            sample_start: (now, 0),
            bytes_per_s: 0.0,
            download_bytes_per_s: 0,
            drain_meter: DrainMeter::new(now),
            interface_meter: InterfaceMeter::default(),
            is_waiting: false,
            device_delay: Duration::ZERO,
            backlog_since: None,
            read_count: 0,
            busy_since: None,
            busy_duration: Duration::ZERO,
        };
        Self {
            limiter: RateLimiter::new(upload_limit),
            key_count: AtomicU64::new(0),
            state: Mutex::new(state),
        }
    }

    pub fn create_key(&self, pull: &Pull) -> TicketKey {
        TicketKey {
            share: (!pull.is_test).then_some(pull.get_queue_share()),
            priority: pull.priority,
            rank: pull.rank,
            number: self.key_count.fetch_add(1, Ordering::Relaxed),
            byte_count: count_pull_bytes(pull),
        }
    }

    pub fn create_ticket(&self, socket: &SharedStream) -> Ticket<'_> {
        Ticket {
            queue: self,
            socket: Arc::new(socket.clone()),
            keys: Keys::new(),
            retry_at: None,
        }
    }

    /// Includes the lifetime of the result in the busy time, so that the leader learns the rate of
    /// a holder that its disk limits.
    pub fn count_as_busy(&self) -> BusyRead<'_> {
        let mut state = self.state.lock();
        state.read_count += 1;
        state.update_busy_time();
        BusyRead(self)
    }

    pub fn set_download_rate(&self, bytes_per_s: u64) {
        self.state.lock().download_bytes_per_s = bytes_per_s;
    }

    pub fn has_backlog(&self) -> bool {
        self.state
            .lock()
            .backlog_since
            .is_some_and(|since| since.elapsed() >= BUSY_THRESHOLD)
    }

    /// Returns how long a packet of this process has recently waited in the device's queue.
    pub fn get_device_delay(&self) -> Duration {
        let state = self.state.lock();
        if state.sample_start.0.elapsed() < DELAY_LIFETIME {
            state.device_delay
        } else {
            Duration::ZERO
        }
    }

    pub fn get_load(&self) -> UploadLoad {
        let state = self.state.lock();
        let busy_duration = state.busy_duration
            + state
                .busy_since
                .map_or(Duration::ZERO, |since| since.elapsed());
        UploadLoad {
            sent_bytes: state.sent_bytes,
            busy_ms: busy_duration.as_millis() as u64,
        }
    }
}

impl QueueState {
    /// Returns how long the link needs before it takes another response, if it needs any time.
    fn get_delay(&mut self, now: Instant) -> Option<Duration> {
        let (sample_time, sample_bytes) = self.sample_start;
        let sample_rate = (self.sent_bytes - sample_bytes) as f64
            / (now - sample_time).max(RATE_INTERVAL).as_secs_f64();
        if now - sample_time >= RATE_INTERVAL {
            (self.sample_start, self.bytes_per_s) = (
                (now, self.sent_bytes),
                sample_rate.midpoint(self.bytes_per_s),
            );
        }
        let bytes_per_s = self.bytes_per_s.max(sample_rate).max(1.0);
        let mut backlog_bytes = self.admitted_bytes;
        self.sockets.retain(|socket| {
            let byte_count = socket
                .upgrade()
                .map_or(0, |socket| socket.with_socket(get_device_queue_bytes));
            backlog_bytes += byte_count;
            byte_count > 0
        });
        self.drain_meter
            .record_backlog(now, backlog_bytes, self.is_waiting);
        let backlog_duration = Duration::from_secs_f64(backlog_bytes as f64 / bytes_per_s);
        self.device_delay = (self.device_delay * 7 + backlog_duration.min(MAX_DEVICE_DELAY)) / 8;
        let limit_bytes = self
            .get_min_backlog_bytes()
            .max((bytes_per_s * BACKLOG_DURATION.as_secs_f64()) as u64);
        if backlog_bytes >= limit_bytes {
            self.interface_meter
                .update(now, self.sent_bytes, self.download_bytes_per_s);
        }
        let shared_bytes_per_s = self
            .interface_meter
            .get_shared_rate(now)
            .unwrap_or_default();
        let limit_bytes =
            limit_bytes.max((shared_bytes_per_s * SHARED_BACKLOG_DURATION.as_secs_f64()) as u64);
        self.is_waiting = backlog_bytes >= limit_bytes;
        // Waiting until part of the limit has drained as well saves most of the measurements.
        let excess_bytes = backlog_bytes.checked_sub(limit_bytes)? + limit_bytes / 4;
        // The backlog counts the memory of packets, and omits what waits in their sockets. The link
        // must stay busy even if it is twice as fast as the estimate.
        let drain_duration =
            (self.drain_meter).estimate_duration(excess_bytes.min(backlog_bytes / 2));
        Some(drain_duration.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
    }

    fn get_min_backlog_bytes(&self) -> u64 {
        let upload_duration = self
            .drain_meter
            .estimate_duration(self.download_bytes_per_s);
        if upload_duration.as_secs() >= ASYMMETRY_FACTOR {
            ASYMMETRIC_BACKLOG_BYTES
        } else {
            MIN_BACKLOG_BYTES
        }
    }

    fn wake_first(&mut self) {
        if let Some((_, waker)) = self.tickets.get_first() {
            waker.wake_by_ref();
        }
    }

    fn update_busy_time(&mut self) {
        if self.backlog_since.is_some() || self.read_count > 0 {
            self.busy_since.get_or_insert_with(Instant::now);
        } else if let Some(since) = self.busy_since.take() {
            self.busy_duration += since.elapsed();
        }
    }

    fn end_backlog_if_empty(&mut self) {
        if self.tickets.get_first().is_none() && self.backlog_since.take().is_some() {
            self.update_busy_time();
        }
    }
}

impl<'a> Ticket<'a> {
    /// Admits one of the responses `ready_keys`. While that is pending, the task is woken when one
    /// of them becomes the first, and must poll again at [`Ticket::get_retry_time`].
    pub fn poll_admission(
        &mut self,
        context: &Context<'_>,
        ready_keys: impl Iterator<Item = TicketKey>,
    ) -> Poll<Admission<'a>> {
        let keys = select_first_keys(ready_keys);
        let (mut state, now) = (self.queue.state.lock(), Instant::now());
        self.retry_at = None;
        if self.keys != keys {
            let old_first = state.tickets.get_first_key();
            for &key in keys.iter().filter(|key| !self.keys.contains(key)) {
                state.tickets.insert(key, context.waker().clone());
            }
            for key in self.keys.iter().filter(|key| !keys.contains(key)) {
                state.tickets.remove(key);
            }
            let first = state.tickets.get_first_key();
            if first != old_first && first.is_some_and(|first| !keys.contains(&first)) {
                state.wake_first();
            }
            self.keys = keys;
        }
        state.end_backlog_if_empty();
        let first = state.tickets.get_first_key();
        let Some(key) = first.filter(|first| self.keys.contains(first)) else {
            return Poll::Pending;
        };
        if now >= state.closed_until
            && let Some(delay) = state.get_delay(now)
        {
            state.closed_until = now + delay;
        }
        if now < state.closed_until {
            self.retry_at = Some(state.closed_until);
            state.backlog_since.get_or_insert(now);
            state.update_busy_time();
            return Poll::Pending;
        }
        state.tickets.remove(&key);
        self.keys.retain(|other| *other != key);
        state.admitted_bytes += key.byte_count;
        state.drain_meter.add_bytes(key.byte_count);
        state.wake_first();
        Poll::Ready(Admission {
            queue: self.queue,
            key,
            sent_bytes: 0,
            socket: Arc::downgrade(&self.socket),
        })
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Leaves the queue, since the connection has no response that it could write.
    pub fn withdraw(&mut self) {
        self.retry_at = None;
        let mut state = self.queue.state.lock();
        if !self.keys.is_empty() {
            (self.keys.drain(..)).for_each(|key| state.tickets.remove(&key));
            state.wake_first();
        }
        state.end_backlog_if_empty();
    }
}

/// Returns the lowest of `keys` in each share, in ascending order.
fn select_first_keys(keys: impl Iterator<Item = TicketKey>) -> Keys {
    let mut firsts = Keys::new();
    for key in keys {
        match firsts.binary_search_by_key(&key.share, |first| first.share) {
            Ok(index) => firsts[index] = firsts[index].min(key),
            Err(index) => firsts.insert(index, key),
        }
    }
    firsts
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.withdraw();
    }
}

impl Admission<'_> {
    pub fn get_key(&self) -> TicketKey {
        self.key
    }

    pub fn set_sent_bytes(&mut self, byte_count: u64) {
        self.sent_bytes = byte_count;
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.queue.state.lock(), Instant::now());
        state.admitted_bytes -= self.key.byte_count;
        state.sent_bytes += self.sent_bytes;
        state
            .drain_meter
            .replace_bytes(self.key.byte_count, self.sent_bytes);
        let limited_until = now + self.queue.limiter.reserve(now, self.sent_bytes);
        let old_first = state.tickets.get_first_key();
        if let Some(share) = self.key.share {
            let cost = self.sent_bytes.max(MIN_RESPONSE_BYTES);
            state.tickets.transfers.record_cost(share, cost);
        }
        // A measurement during the write has counted these bytes, which may have left since.
        if state.closed_until > now || state.tickets.get_first_key() != old_first {
            state.wake_first();
        }
        state.closed_until = limited_until;
        if !state
            .sockets
            .iter()
            .any(|socket| socket.ptr_eq(&self.socket))
        {
            state.sockets.push(self.socket.clone());
        }
    }
}

impl Drop for BusyRead<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.read_count -= 1;
        state.update_busy_time();
    }
}

/// Returns the bytes of the leaves of `pull`, saturating.
pub(crate) fn count_pull_bytes(pull: &Pull) -> u64 {
    let counts = pull.blocks.iter().map(|block| block.leaves.count());
    counts
        .fold(0, u64::saturating_add)
        .saturating_mul(cep_layout::LEAF_BYTES)
}
