//! Chooses the holders to probe.
//!
//! A request can have thousands of holders, and a worker has few descriptors. Every holder must
//! still get its first probe in time for the report. Those probes are spread over the time that
//! remains, because all workers lose their leader at once, and a holder that gets thousands of
//! handshakes in a second answers none.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::dispatch::PROBE_SPREAD;

use super::Availability;
use super::holder::Holder;
use super::recovery::PROBE_THRESHOLD;
use super::verdict::UNAVAILABLE_THRESHOLD;

/// The interval of the checks while probes are queued.
pub const PROBE_BATCH_INTERVAL: Duration = Duration::from_millis(200);
/// The limit of the unanswered probes. With its other connections, a worker stays below 256
/// descriptors.
const MAX_PENDING_COUNT: usize = 40;
/// The probes that one check may send regardless of any deadline.
const MIN_BATCH_COUNT: usize = 4;
/// The interval between the probes of one holder, unless it is crowded.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long a probe may take while no data waits for it. An overloaded holder would never complete
/// a handshake that is abandoned and repeated sooner.
const PROBE_TIMEOUT: Duration = Duration::from_secs(6);
/// The age from which an unanswered probe yields its connection to a repeated one. It yields to a
/// first probe at any age.
const MIN_REPLACED_AGE: Duration = Duration::from_millis(2500);

/// The probes of one check.
#[derive(Default)]
pub struct ProbePlan {
    /// The unanswered probes whose connections are needed for `added`.
    pub cancelled: Vec<SocketAddr>,
    pub added: Vec<SocketAddr>,
}

impl Availability {
    /// Returns whether probes are waiting for a later check.
    pub fn has_queued_probes(&self) -> bool {
        self.has_queued_probes
    }

    /// Returns whether the probe of `address` gets more time than a stalled source. That ends with
    /// the report of the holder's ranges, after which frequent attempts notice its return sooner.
    pub fn is_probe_running(&mut self, now: Duration, address: SocketAddr) -> bool {
        self.find_holders(address).any(|holder| {
            holder
                .probed_at
                .is_some_and(|time| now < time + PROBE_TIMEOUT)
                && now < holder.evidence_at + UNAVAILABLE_THRESHOLD
        })
    }

    /// Records that a probe of `address` is unanswered. It counts as failed from this time on.
    pub fn handle_probe_sent(&mut self, now: Duration, address: SocketAddr) {
        for holder in self.find_holders(address) {
            holder.probed_at = Some(now);
            holder.next_probe_at = now + PROBE_INTERVAL + holder.get_ping_delay() / 2;
            holder.failing_since.get_or_insert(now);
        }
    }

    /// Returns the probes to send now, among those of `nodes`.
    pub(super) fn plan_probes(&mut self, now: Duration, nodes: &[NodeId]) -> ProbePlan {
        let holders = nodes.iter().map(|node| &self.holders[node]);
        let due =
            holders.filter(|holder| holder.probed_at.is_none() && now >= holder.next_probe_at);
        let (mut first, mut repeated): (Vec<_>, Vec<_>) =
            due.partition(|holder| holder.failing_since.is_none());
        let due_count = first.len() + repeated.len();
        // Each worker starts with another holder.
        let rotation = self.acknowledged_at.unwrap_or_default().subsec_nanos() as usize;
        let first_index = rotation % first.len().max(1);
        first.rotate_left(first_index);
        first.sort_by_key(|holder| holder.evidence_at);
        first.truncate(count_first_probes(now, &first));
        repeated.sort_by_key(|holder| holder.next_probe_at);

        let mut pending = self.list_pending_probes();
        let free_count = MAX_PENDING_COUNT.saturating_sub(pending.len());
        let old_count = pending.partition_point(|&(time, _)| now >= time + MIN_REPLACED_AGE);
        repeated.truncate((free_count + old_count).saturating_sub(first.len()));
        let added = first.iter().chain(&repeated);
        let added: Vec<_> = added.filter_map(|holder| holder.address).collect();
        pending.truncate(added.len().saturating_sub(free_count));

        self.has_queued_probes = added.len() < due_count;
        let cancelled: Vec<_> = pending.into_iter().map(|(_, address)| address).collect();
        for &address in &cancelled {
            self.find_holders(address)
                .for_each(|holder| holder.probed_at = None);
        }
        ProbePlan { cancelled, added }
    }

    /// Returns the times and addresses of the unanswered probes, oldest first.
    fn list_pending_probes(&self) -> Vec<(Duration, SocketAddr)> {
        let holders = self.holders.values();
        let mut pending: Vec<_> = holders
            .filter_map(|holder| holder.probed_at.zip(holder.address))
            .collect();
        pending.sort_unstable();
        pending
    }
}

/// Returns how many of `holders`, which are sorted by the time of their evidence, this check must
/// probe for all of them to have failed by the time of the first report.
fn count_first_probes(now: Duration, holders: &[&Holder]) -> usize {
    let Some(oldest) = holders.first() else {
        return 0;
    };
    let deadline = oldest.evidence_at + PROBE_THRESHOLD + PROBE_SPREAD;
    let check_count = deadline
        .saturating_sub(now)
        .div_duration_f64(PROBE_BATCH_INTERVAL) as usize;
    let count = holders.len().div_ceil(check_count.max(1));
    count.clamp(MIN_BATCH_COUNT, MAX_PENDING_COUNT)
}
