//! Decides, on the worker's own clock, which missing ranges have no reachable source.
//!
//! *Evidence* for a range is a verified block or a probe reply from one of its [`holder`]s, the
//! leader's word that such a holder has a lease, or its word that [`relays`] have every byte of the
//! range. A holder's [`denials`] cancel its evidence. Ranges without evidence first get
//! [`probes`] and other [`recovery`], and then a [`verdict`]. See `journal/unavailability.md`.

mod denials;
mod holder;
mod probes;
mod recovery;
mod relays;
mod samples;
mod verdict;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::SourceStatus;
use cep_messages::session::HEARTBEAT_INTERVAL;

use super::coverage::Coverage;
use super::positions::Positions;
use holder::Holder;
pub(super) use probes::PROBE_BATCH_INTERVAL;
pub(super) use recovery::{DirectPull, PullPurpose};
use relays::RelayEvidence;
pub use verdict::{UNAVAILABLE_THRESHOLD, UnavailableReason};

/// The longest interval at which a live leader sends its status, including timer slack.
const MAX_STATUS_INTERVAL: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(300));
/// A partition may have begun while a worker waited for an assignment. Up to this much of that wait
/// counts as time without evidence.
const MAX_IDLE_ALLOWANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Availability {
    holders: BTreeMap<NodeId, Holder>,
    relays: RelayEvidence,
    /// The positions that the last status reports no live holder for.
    lost: RangeSet,
    /// Those of `lost` that the status before it reported too.
    repeatedly_lost: RangeSet,
    /// The positions that were without evidence from a holder at the last check.
    unsupported: RangeSet,
    /// The estimated time at which the leader sent its last status, or acknowledged the session.
    status_at: Duration,
    /// When the caller started to wait for the request.
    started_at: Option<Duration>,
    acknowledged_at: Option<Duration>,
    /// The time of the first check since the acknowledgement or the last verified bytes.
    idle_since: Option<Duration>,
    /// Whether a pull from any source has failed since the last verified bytes.
    has_failed_pull: bool,
    has_queued_probes: bool,
}

impl Availability {
    /// Adds that `node` holds `positions`. The time without evidence starts at the `now` of the
    /// first call, so learning of a replica that is already dead does not postpone a report.
    pub fn add_holdings(&mut self, now: Duration, node: NodeId, positions: &RangeSet) {
        let started_at = *self.started_at.get_or_insert(now);
        let holder = self.holders.entry(node);
        let holder = holder.or_insert_with(|| Holder::new(started_at));
        holder.positions = holder.positions.union(positions);
    }

    pub fn set_address(&mut self, node: NodeId, address: SocketAddr) {
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.set_address(address);
        }
    }

    pub fn handle_attached(&mut self, now: Duration) {
        self.acknowledged_at.get_or_insert(now);
        self.status_at = now;
        self.lost = RangeSet::new();
    }

    /// Applies a status as of the time at which it was due. One that a partition or a pause of
    /// the leader has delayed says nothing about the time of its arrival.
    pub fn handle_status(&mut self, now: Duration, status: &SourceStatus, positions: &Positions) {
        self.status_at = now.min(self.status_at + MAX_STATUS_INTERVAL);
        for (node, holder) in &mut self.holders {
            if status.silent_holders.contains(node) {
                holder.is_reported_silent = true;
            } else {
                let delay = status
                    .handshake_delays
                    .iter()
                    .find(|(other, _)| other == node);
                holder.handle_live_status(self.status_at, delay.map(|&(_, delay)| delay));
            }
        }
        let lost = positions.expand_cells(&status.lost_cells);
        self.repeatedly_lost = lost.intersect(&self.lost);
        self.lost = lost;
        // The relays of a holder behind a partition are often behind it too.
        let partitioned = self.holders.values().filter(|holder| holder.is_partitioned);
        let claim = partitioned.fold(
            positions.expand_cells(&status.relayed_cells),
            |claim, holder| claim.subtract(&holder.positions),
        );
        self.relays.handle_claim(self.status_at, &claim);
    }

    /// Records a response of the source at `address`.
    pub fn handle_answer(&mut self, now: Duration, address: SocketAddr) {
        self.find_holders(address)
            .for_each(|holder| holder.handle_answer(now));
    }

    /// Records the reply of `node`, the source at `address`, to a probe or a ping.
    ///
    /// A direct pull soon shows whether a node that has taken over an address has its data. That
    /// of a crowded holder would come too late.
    pub fn handle_probe_reply(&mut self, now: Duration, address: SocketAddr, node: Option<NodeId>) {
        let holders = self.holders.iter_mut();
        for (&id, holder) in holders.filter(|(_, holder)| holder.address == Some(address)) {
            if holder.is_crowded() && node != Some(id) {
                holder.handle_failure(now, false);
            } else {
                holder.handle_answer(now);
            }
        }
    }

    /// Returns whether a ping replaces the probe of the holder at `address`.
    pub fn allows_ping(&mut self, address: SocketAddr) -> bool {
        self.find_holders(address)
            .any(|holder| holder.allows_ping())
    }

    /// Returns whether this worker's last attempt to reach the holder at `address` has failed.
    pub fn is_failing(&mut self, address: SocketAddr) -> bool {
        self.find_holders(address).any(|holder| holder.is_failing)
    }

    /// Records that the source at `address` has not answered since `attempt_at`.
    pub fn handle_failure(&mut self, attempt_at: Duration, address: SocketAddr, is_pull: bool) {
        self.has_failed_pull |= is_pull;
        self.find_holders(address)
            .for_each(|holder| holder.handle_failure(attempt_at, is_pull));
    }

    /// Records that a pull has had no response since `attempt_at`. A partition may separate this
    /// worker from more holders, which the leader still hears and would assign only one by one.
    pub fn handle_stall(&mut self, attempt_at: Duration) {
        let earliest_at = attempt_at.saturating_sub(MAX_IDLE_ALLOWANCE);
        let time = self
            .idle_since
            .unwrap_or(attempt_at)
            .clamp(earliest_at, attempt_at);
        for holder in self.holders.values_mut() {
            holder.doubt_status(time);
        }
    }

    /// Records the answer of the source at `address` that its reads are blocked.
    pub fn handle_blockage(&mut self, now: Duration, address: SocketAddr) {
        self.find_holders(address)
            .for_each(|holder| holder.handle_blockage(now));
    }

    /// Records that the caller failed to reach the holder at `address` before this worker existed.
    pub fn handle_earlier_failure(&mut self, address: SocketAddr) {
        self.find_holders(address)
            .for_each(|holder| holder.is_failing = true);
    }

    /// Records that verified bytes have arrived from any source.
    pub fn handle_delivery(&mut self) {
        self.idle_since = None;
        if std::mem::take(&mut self.has_failed_pull) {
            for holder in self.holders.values_mut() {
                holder.has_failed_pull = false;
            }
        }
    }

    /// Returns the time without verified bytes from any source.
    pub fn get_idle_time(&self, now: Duration) -> Duration {
        now.saturating_sub(self.idle_since.unwrap_or(now))
    }

    /// Records that a relay has delivered verified bytes of `positions`.
    pub fn handle_relay_delivery(&mut self, now: Duration, positions: &RangeSet) {
        let has_no_holder =
            |bounds| self.lost.overlaps(&bounds) || self.unsupported.overlaps(&bounds);
        if positions.bounds().is_some_and(has_no_holder) {
            self.relays.handle_delivery(now);
        }
    }

    /// Returns whether relays are still delivering bytes that no holder serves.
    pub fn is_relay_delivering(&self, now: Duration) -> bool {
        self.relays.is_delivering(now)
    }

    pub fn handle_denial(
        &mut self,
        now: Duration,
        node: NodeId,
        positions: &RangeSet,
        reason: UnavailableReason,
    ) {
        let (started_at, acknowledged_at) = (self.started_at, self.acknowledged_at);
        let delay = acknowledged_at
            .unwrap_or(now)
            .saturating_sub(started_at.unwrap_or(now));
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.handle_denial(now, positions, reason, delay);
        }
    }

    /// Withdraws the denials of `node` that its service of `positions` contradicts.
    pub fn handle_service(&mut self, node: NodeId, positions: &RangeSet) {
        if let Some(holder) = self.holders.get_mut(&node) {
            holder.denials.withdraw(positions);
        }
    }

    /// Excludes a pause of this process from the time without evidence.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        for holder in self.holders.values_mut() {
            holder.skip_pause(now, pause);
        }
        self.relays.skip_pause(now, pause);
        self.idle_since = self.idle_since.map(|time| now.min(time + pause));
    }

    fn find_holders(&mut self, address: SocketAddr) -> impl Iterator<Item = &mut Holder> {
        let holders = self.holders.values_mut();
        holders.filter(move |holder| holder.address == Some(address))
    }

    /// Returns the missing positions whose holders are all quiet or have denied them.
    fn find_unsupported(
        &self,
        coverage: &Coverage,
        get_denied: impl Fn(&Holder) -> RangeSet,
        is_quiet: impl Fn(&Holder) -> bool,
    ) -> RangeSet {
        let mut unsupported = RangeSet::new();
        for holder in self.holders.values() {
            if is_quiet(holder) {
                unsupported = unsupported.union(&coverage.intersect_missing(&holder.positions));
            } else if !holder.denials.is_empty() {
                unsupported = unsupported.union(&coverage.intersect_missing(&get_denied(holder)));
            }
        }
        for holder in self.holders.values().filter(|holder| !is_quiet(holder)) {
            if unsupported.is_empty() {
                break;
            }
            unsupported = unsupported.subtract(&holder.positions.subtract(&get_denied(holder)));
        }
        unsupported
    }
}
