//! The pool's record of one connection.

use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::{ACKNOWLEDGEMENT_TIMEOUT, CHECK_INTERVAL, SUSPICION_TIMEOUT};
use cep_transport::executor::ConnectionTask;
use cep_transport::{PathState, SharedStream, get_path_state};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::pipeline::{Outbox, Pipeline};
use super::request::Event;

/// A connection that owes an answer gets a probe after this much silence, so that a source whose
/// queue is long does not become suspect, and the kernel has something to get acknowledged.
const PROBE_DELAY: Duration = Duration::from_secs(2);

pub(super) enum Phase {
    Connecting,
    Handshaking,
    Open(SharedStream),
}

pub(super) struct Connection {
    pub id: u64,
    pub runtime: Handle,
    pub pipeline: Pipeline,
    pub phase: Phase,
    /// Wakes its task, which then sends what the pipeline has.
    pub wakeup: Arc<Notify>,
    pub task: Option<ConnectionTask>,
    /// When it last received a byte, or started to owe an answer.
    pub heard_at: Duration,
    /// When a reader was last known to use it.
    pub used_at: Duration,
    /// Whether it has received nothing since it was idle, so that its peer may be long gone.
    pub is_unconfirmed: bool,
    /// Whether its source has answered a request, which only the expected node does.
    pub is_identified: bool,
    /// Whether a reader has been dropped since its requests were last checked.
    pub has_abandoned_requests: bool,
    /// Whether its task has read anything since the last check.
    has_input: bool,
    /// The kernel's count of its received bytes at the last check.
    kernel_bytes: Option<u64>,
    /// The time of the last probe and whether the path has timed out, both since `heard_at`.
    probed_at: Option<Duration>,
    has_path_timeout: bool,
}

/// What the periodic check of a connection has found.
#[derive(PartialEq, Eq)]
pub(super) enum Finding {
    /// Part of a response has arrived that was too small to wake its task.
    UnreadBytes,
    /// The peer's kernel has acknowledged nothing for [`ACKNOWLEDGEMENT_TIMEOUT`].
    PathTimeout,
}

impl Connection {
    pub fn new(now: Duration, id: u64, runtime: Handle, pipeline: Pipeline) -> Self {
        Self {
            id,
            runtime,
            pipeline,
            phase: Phase::Connecting,
            wakeup: Arc::default(),
            task: None,
            heard_at: now,
            used_at: now,
            is_unconfirmed: false,
            is_identified: false,
            has_abandoned_requests: false,
            has_input: false,
            kernel_bytes: None,
            probed_at: None,
            has_path_timeout: false,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    pub fn get_path_state(&self) -> Option<PathState> {
        match &self.phase {
            Phase::Open(stream) => stream.with_socket(|socket| get_path_state(socket)).ok(),
            Phase::Connecting | Phase::Handshaking => None,
        }
    }

    /// Returns whether its source owes a handshake or an answer.
    pub fn is_waiting(&self) -> bool {
        !self.is_open() || self.pipeline.is_waiting()
    }

    /// Returns whether it may have failed. It may also be slow, so it stays open.
    pub fn is_stalled(&self, now: Duration) -> bool {
        self.is_waiting() && now >= self.heard_at + ACKNOWLEDGEMENT_TIMEOUT
    }

    /// Call it before a request is added.
    pub fn record_use(&mut self, now: Duration) {
        if !self.is_waiting() {
            (self.heard_at, self.is_unconfirmed, self.kernel_bytes) = (now, true, None);
        }
        self.used_at = now;
    }

    pub fn record_input(&mut self, now: Duration) {
        (self.heard_at, self.has_input, self.is_unconfirmed) = (now, true, false);
        (self.probed_at, self.has_path_timeout) = (None, false);
    }

    /// Probes it if that is due, and tells the readers that have long waited that it is not silent.
    /// It is called every [`CHECK_INTERVAL`] while the connection is waiting.
    pub fn check_progress(&mut self, now: Duration, outbox: &mut Outbox) -> Option<Finding> {
        self.pipeline.cancel_abandoned();
        if self.pipeline.has_reader() {
            self.used_at = now;
        }
        let path = self.get_path_state();
        let kernel_bytes = path.map(|path| path.received_bytes);
        let previous_bytes = std::mem::replace(&mut self.kernel_bytes, kernel_bytes);
        let mut finding = None;
        if !self.has_input && previous_bytes.is_some() && kernel_bytes > previous_bytes {
            self.record_input(now);
            finding = Some(Finding::UnreadBytes);
        }
        if std::mem::take(&mut self.has_input) && !self.pipeline.is_direct() {
            let sent_before = now.saturating_sub(CHECK_INTERVAL);
            (self.pipeline).notify_readers(sent_before, || Event::Activity, outbox);
        }
        // Probes never end: only sending reveals a connection that its peer has dropped.
        let probe_at = (self.probed_at).map_or(self.heard_at + PROBE_DELAY, |probed_at| {
            probed_at + SUSPICION_TIMEOUT
        });
        if self.is_open() && now >= probe_at {
            self.probed_at = Some(now);
            self.pipeline.add_probe(None);
        }
        self.wake_if_needed();
        let is_unacknowledged = matches!(self.phase, Phase::Connecting)
            || path.and_then(|path| path.unacknowledged_duration) >= Some(ACKNOWLEDGEMENT_TIMEOUT);
        if self.is_stalled(now) && is_unacknowledged && !self.has_path_timeout {
            self.has_path_timeout = true;
            finding = Some(Finding::PathTimeout);
        }
        finding
    }

    pub fn wake_if_needed(&self) {
        if self.pipeline.has_unsent_messages() {
            self.wakeup.notify_one();
        }
    }
}
