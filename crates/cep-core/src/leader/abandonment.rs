//! Ends the active requests whose workers do not return.

use std::time::Duration;

use cep_layout::{PeerId, RequestId};
use cep_messages::log::RequestCommand;
use rustc_hash::FxHashMap;

use crate::requests::RequestTable;

/// An active request is abandoned once it has had no session for this long under one leader.
/// Its worker can still resume: registering again reopens it.
pub const ABANDON_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// The interval between the sweeps of the active requests.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The most requests that one call of [`DetachedRequests::sweep`] examines.
const MAX_RECORDS_PER_CALL: usize = 512;

/// The time since which each request has had no session.
pub(super) struct DetachedRequests {
    /// May include ended requests until the next sweep.
    since: FxHashMap<RequestId, Duration>,
    /// The entries that the sweep in progress has not moved to `since`. It drops the rest.
    unswept: FxHashMap<RequestId, Duration>,
    /// The incarnation at which the sweep in progress continues.
    cursor: Option<PeerId>,
    last_sweep: Duration,
}

impl DetachedRequests {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            since: FxHashMap::default(),
            unswept: FxHashMap::default(),
            cursor: None,
            last_sweep: now,
        }
    }

    pub(super) fn handle_attachment(&mut self, request: RequestId) {
        self.since.remove(&request);
        self.unswept.remove(&request);
    }

    pub(super) fn handle_detachment(&mut self, now: Duration, request: RequestId) {
        self.since.insert(request, now);
    }

    /// Returns the approximate time at which `request`, which has no session, last had one.
    pub(super) fn get_detachment_time(&self, request: RequestId) -> Duration {
        let since = self.since.get(&request).or(self.unswept.get(&request));
        since.copied().unwrap_or(self.last_sweep)
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.cursor.is_some()
    }

    /// Starts a sweep if one is due, or continues it. Returns the command that ends the overdue
    /// requests among those that it has examined.
    pub(super) fn sweep(
        &mut self,
        now: Duration,
        requests: &RequestTable,
        is_attached: impl Fn(RequestId) -> bool,
    ) -> Option<RequestCommand> {
        if !self.is_sweeping() && now >= self.last_sweep + SWEEP_INTERVAL {
            (self.cursor, self.last_sweep) = (Some(PeerId(0)), now);
            std::mem::swap(&mut self.since, &mut self.unswept);
        }
        let mut records = requests.iter_active_from(self.cursor?);
        let mut overdue = Vec::new();
        for record in records.by_ref().take(MAX_RECORDS_PER_CALL) {
            let request = record.registration.request;
            if !is_attached(request) {
                let since = self.unswept.remove(&request).unwrap_or(now);
                if now >= *self.since.entry(request).or_insert(since) + ABANDON_TIMEOUT {
                    overdue.push((request, record.peer));
                }
            }
        }
        self.cursor = records.next().map(|record| record.peer);
        if !self.is_sweeping() {
            self.unswept.clear();
        }
        (!overdue.is_empty()).then_some(RequestCommand::Abandon { requests: overdue })
    }
}
