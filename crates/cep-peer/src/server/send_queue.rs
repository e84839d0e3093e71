//! Admits responses to the uplink in order of priority, and only as fast as the link drains.
//!
//! The queue of a saturated link then forms here, where urgent pulls can pass, and not in the
//! kernel, where it delays this process's own requests and overflows. See
//! `journal/pull-window.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cep_messages::dispatch::{Rank, UploadLoad};
use cep_messages::pull::Pull;
use cep_transport::{RateLimiter, SharedStream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::drain_meter::DrainMeter;
use super::socket::get_device_queue_bytes;

/// The backlog that the kernel may hold, as time at the recent rate, and at least.
const BACKLOG_DURATION: Duration = Duration::from_millis(8);
const MIN_BACKLOG_BYTES: u64 = 12 << 10;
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

/// Orders responses: by priority, and then by the age of their assignments, as receivers do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Precedence {
    priority: u8,
    rank: Option<Rank>,
}

impl From<&Pull> for Precedence {
    fn from(pull: &Pull) -> Self {
        Self {
            priority: pull.priority,
            rank: pull.rank,
        }
    }
}

/// The precedence and the arrival number of a waiting response.
type TicketKey = (Precedence, u64);

pub(super) struct SendQueue {
    limiter: RateLimiter,
    state: Mutex<QueueState>,
}

struct QueueState {
    tickets: BTreeMap<TicketKey, Arc<Notify>>,
    ticket_count: u64,
    /// The bytes of the admitted responses that have not reached their sockets.
    admitted_bytes: u64,
    /// The sockets that may have bytes in the device's queue.
    sockets: Vec<Weak<SharedStream>>,
    /// The time until which the upload limit is used up.
    limited_until: Instant,
    sent_bytes: u64,
    /// The start of the current sample of the rate, and `sent_bytes` at that time.
    sample_start: (Instant, u64),
    bytes_per_s: f64,
    download_bytes_per_s: u64,
    drain_meter: DrainMeter,
    /// Whether the backlog was over its limit at the last measurement.
    is_waiting: bool,
    /// The moving average of the backlog, as time at `bytes_per_s`.
    device_delay: Duration,
    busy_since: Option<Instant>,
    busy_duration: Duration,
}

/// A response's entry in the queue.
struct Ticket<'a> {
    queue: &'a SendQueue,
    key: TicketKey,
}

/// An admitted response. Drop it once its bytes have been offered to the socket.
pub(super) struct Admission<'a> {
    queue: &'a SendQueue,
    byte_count: u64,
    socket: Weak<SharedStream>,
}

impl SendQueue {
    pub fn new(upload_limit: Option<u64>) -> Self {
        let now = Instant::now();
        let state = QueueState {
            tickets: BTreeMap::new(),
            ticket_count: 0,
            admitted_bytes: 0,
            sockets: Vec::new(),
            limited_until: now,
            sent_bytes: 0,
            sample_start: (now, 0),
            bytes_per_s: 0.0,
            download_bytes_per_s: 0,
            drain_meter: DrainMeter::new(now),
            is_waiting: false,
            device_delay: Duration::ZERO,
            busy_since: None,
            busy_duration: Duration::ZERO,
        };
        Self {
            limiter: RateLimiter::new(upload_limit),
            state: Mutex::new(state),
        }
    }

    /// Waits until `byte_count` bytes may be written to `socket`. Cancel-safe.
    pub async fn admit(
        &self,
        precedence: Precedence,
        byte_count: u64,
        socket: &Arc<SharedStream>,
    ) -> Admission<'_> {
        let wake = Arc::new(Notify::new());
        let ticket = Ticket {
            queue: self,
            key: self.state.lock().add_ticket(precedence, wake.clone()),
        };
        loop {
            let Err(delay) = self.try_admit(ticket.key, byte_count) else {
                return Admission {
                    queue: self,
                    byte_count,
                    socket: Arc::downgrade(socket),
                };
            };
            match delay {
                Some(delay) => drop(timeout(delay, wake.notified()).await),
                None => wake.notified().await,
            }
        }
    }

    /// Admits the ticket `key`, or returns when to try again. Without a delay it gets notified.
    fn try_admit(&self, key: TicketKey, byte_count: u64) -> Result<(), Option<Duration>> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state
            .tickets
            .first_key_value()
            .is_some_and(|(first, _)| *first != key)
        {
            return Err(None);
        }
        if let Some(delay) = state.get_delay(now) {
            state.busy_since.get_or_insert(now);
            return Err(Some(delay));
        }
        state.limited_until = now + self.limiter.reserve(now, byte_count);
        state.admitted_bytes += byte_count;
        state.sent_bytes += byte_count;
        state.drain_meter.add_bytes(byte_count);
        Ok(())
    }

    pub fn set_download_rate(&self, bytes_per_s: u64) {
        self.state.lock().download_bytes_per_s = bytes_per_s;
    }

    pub fn has_backlog(&self) -> bool {
        self.state
            .lock()
            .busy_since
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
    fn add_ticket(&mut self, precedence: Precedence, wake: Arc<Notify>) -> TicketKey {
        self.ticket_count += 1;
        self.tickets.insert((precedence, self.ticket_count), wake);
        (precedence, self.ticket_count)
    }

    /// Returns how long the link needs before it takes another response, if it needs any time.
    fn get_delay(&mut self, now: Instant) -> Option<Duration> {
        if now < self.limited_until {
            return Some(self.limited_until - now);
        }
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
        self.is_waiting = backlog_bytes >= limit_bytes;
        // Waiting until part of the limit has drained as well saves most of the measurements.
        let excess_bytes = backlog_bytes.checked_sub(limit_bytes)? + limit_bytes / 4;
        let drain_duration = self.drain_meter.estimate_duration(excess_bytes);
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
        if let Some((_, wake)) = self.tickets.first_key_value() {
            wake.notify_one();
        } else if let Some(since) = self.busy_since.take() {
            self.busy_duration += since.elapsed();
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.tickets.remove(&self.key);
        state.wake_first();
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.admitted_bytes -= self.byte_count;
        if !state
            .sockets
            .iter()
            .any(|socket| socket.ptr_eq(&self.socket))
        {
            state.sockets.push(self.socket.clone());
        }
        state.wake_first();
    }
}
