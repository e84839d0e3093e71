//! Ends the active requests whose workers do not return.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::RequestId;
use cep_messages::log::RequestCommand;

use crate::requests::RequestTable;

/// An active request is abandoned once it has had no session for this long under one leader.
/// Its worker can still resume: registering again reopens it.
pub const ABANDON_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// The interval between the scans of the request table.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The most requests in one `Abandon` command.
const MAX_ABANDONED_PER_COMMAND: usize = 8192;

/// The time since which each request has had no session.
pub(super) struct DetachedRequests {
    /// May include ended requests until the next sweep.
    since: BTreeMap<RequestId, Duration>,
    last_sweep: Duration,
}

impl DetachedRequests {
    pub(super) fn new(now: Duration) -> Self {
        Self {
            since: BTreeMap::new(),
            last_sweep: now,
        }
    }

    pub(super) fn handle_attachment(&mut self, request: RequestId) {
        self.since.remove(&request);
    }

    pub(super) fn handle_detachment(&mut self, now: Duration, request: RequestId) {
        self.since.insert(request, now);
    }

    /// Returns the approximate time at which `request`, which has no session, last had one.
    pub(super) fn get_detachment_time(&self, request: RequestId) -> Duration {
        self.since.get(&request).copied().unwrap_or(self.last_sweep)
    }

    /// Scans the table if that is due, and returns the command that ends the overdue requests.
    pub(super) fn sweep(
        &mut self,
        now: Duration,
        requests: &RequestTable,
        is_attached: impl Fn(RequestId) -> bool,
    ) -> Option<RequestCommand> {
        if now < self.last_sweep + SWEEP_INTERVAL {
            return None;
        }
        self.last_sweep = now;
        let previous = std::mem::take(&mut self.since);
        let mut overdue = Vec::new();
        for record in requests
            .iter_active()
            .filter(|record| !is_attached(record.registration.request))
        {
            let request = record.registration.request;
            let since = previous.get(&request).copied().unwrap_or(now);
            self.since.insert(request, since);
            if now >= since + ABANDON_TIMEOUT && overdue.len() < MAX_ABANDONED_PER_COMMAND {
                overdue.push((request, record.peer));
            }
        }
        (!overdue.is_empty()).then_some(RequestCommand::Abandon { requests: overdue })
    }
}
