//! Plans the probes and direct pulls for ranges that lack evidence.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::{MAX_HANDSHAKE_DELAY, PROBE_SPREAD};

use super::Availability;
use super::holder::Holder;
use super::probes::ProbePlan;
use crate::leader::FIRST_STATUS_DELAY;
use crate::worker::coverage::Coverage;

/// The holders of a range are probed after this long without evidence.
pub(super) const PROBE_THRESHOLD: Duration = Duration::from_secs(8);
/// A holder that answers is pulled from directly after this long without the leader's word.
const DIRECT_THRESHOLD: Duration = Duration::from_secs(10);
/// The leader's last status, and its last word about a holder, are overdue after this long.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// A holder that has returned without the leader's notice is pulled from after this long without
/// any byte. Its answer postpones the report, so it must also lead to progress.
const RETURN_THRESHOLD: Duration = Duration::from_secs(3);
/// The holders of a range are left alone while its relays' evidence is younger than this.
/// Otherwise a late lease would send every receiver of a hot range to its holders at once.
const RELAY_THRESHOLD: Duration = Duration::from_secs(5);
/// The wait for the first status. After a late acknowledgement no holder has recent evidence.
const FIRST_STATUS_TIMEOUT: Duration = FIRST_STATUS_DELAY.saturating_add(Duration::from_secs(1));
/// A worker that has received nothing for this long pulls directly, whatever the leader plans: the
/// leader's limits on busy holders have no deadline. It goes on for a short time only, because
/// thousands of workers may be waiting for the same holder.
const STARVATION_THRESHOLD: Duration = Duration::from_secs(22);
const STARVATION_PULL_DURATION: Duration = Duration::from_secs(2);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);
/// The bytes of a worker's first pulls over those of a handshake. At a crowded holder, such pulls
/// would queue ahead of the first copies that all of its workers are waiting for.
const PULL_DELAY_FACTOR: u32 = 16;
/// The delay of a crowded holder's pings for the last turn. It leaves time for a report.
const MAX_PING_DELAY: Duration = Duration::from_secs(12);
/// The interval at which a holder is asked again for the ranges that it has denied, and sampled.
const DENIAL_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// A pull from a holder that no leader has ordered.
pub struct DirectPull {
    pub node: NodeId,
    pub address: SocketAddr,
    pub positions: RangeSet,
    pub purpose: PullPurpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PullPurpose {
    Transfer,
    /// The holder has denied the positions before, or they are samples.
    Test,
    /// One leaf for a starved worker, whose other pulls may be in a long queue at the holder.
    KeepAlive,
}

/// What the worker should do about ranges that lack evidence.
#[derive(Default)]
pub struct Recovery {
    pub probes: ProbePlan,
    pub direct_pulls: Vec<DirectPull>,
    /// The missing positions that the leader cannot be relied on to assign.
    pub unplanned: RangeSet,
}

impl Availability {
    /// Returns the probes and direct pulls that are due.
    pub fn plan_recovery(&mut self, now: Duration, coverage: &Coverage) -> Recovery {
        self.unsupported = self.find_stale(now, coverage);
        let subtract_relayed = |set| self.relays.subtract_recent(now, RELAY_THRESHOLD, set);
        let returned = self.find_returned(now, coverage);
        let unsupported = subtract_relayed(self.unsupported.union(&returned));
        let lost = subtract_relayed(coverage.intersect_missing(&self.repeatedly_lost));
        let mut recovery = Recovery {
            unplanned: unsupported
                .union(&lost)
                .union(&self.find_starved(now, coverage)),
            ..Recovery::default()
        };
        let mut probed_nodes = Vec::new();
        for (&node, holder) in &mut self.holders {
            let Some(address) = holder.address else {
                continue;
            };
            // A leader paces the retries of a failed holder. The probes of thousands of workers
            // would prolong an overload that has made them fail.
            let is_retried = holder.is_failing && now >= self.status_at + STATUS_TIMEOUT;
            if recovery.unplanned.is_empty() && !is_retried {
                continue;
            }
            // A live holder of lost positions must say why. Those of a silent one are simply late.
            let needed = holder.positions.intersect(if holder.is_reported_silent {
                &unsupported
            } else {
                &recovery.unplanned
            });
            let is_stale = now >= holder.evidence_at + PROBE_THRESHOLD + holder.get_ping_delay()
                && !needed.is_empty();
            if is_stale || (is_retried && coverage.has_missing(&holder.positions)) {
                probed_nodes.push(node);
            }
            let needed = if holder.is_pull_delayed(now) {
                needed.intersect(&lost)
            } else {
                needed
            };
            if needed.is_empty() || !holder.allows_direct_pulls(now) {
                continue;
            }
            let denied = needed.intersect(&holder.denials.select_all());
            let retried = holder.take_retry(now, &needed, coverage);
            let servable = needed.subtract(&denied);
            let pulls = [
                (retried, PullPurpose::Test),
                (
                    holder.take_keep_alive(now, &servable, coverage),
                    PullPurpose::KeepAlive,
                ),
                (servable, PullPurpose::Transfer),
            ];
            let pulls = pulls
                .into_iter()
                .filter(|(positions, _)| !positions.is_empty());
            recovery
                .direct_pulls
                .extend(pulls.map(|(positions, purpose)| DirectPull {
                    node,
                    address,
                    positions,
                    purpose,
                }));
        }
        recovery.probes = self.plan_probes(now, &probed_nodes);
        recovery
    }

    /// Returns the missing positions of the holders that a starved worker may pull from now.
    fn find_starved(&mut self, now: Duration, coverage: &Coverage) -> RangeSet {
        let starved_at = *self.idle_since.get_or_insert(now) + STARVATION_THRESHOLD;
        let mut starved = RangeSet::new();
        for holder in self.holders.values_mut() {
            if now >= starved_at + holder.get_pull_delay() {
                holder.starved_until = now + STARVATION_PULL_DURATION;
            }
            if now < holder.starved_until {
                starved = starved.union(&coverage.intersect_missing(&holder.positions));
            }
        }
        starved
    }

    /// Returns the missing positions that every holder has denied or has no recent evidence for.
    fn find_stale(&self, now: Duration, coverage: &Coverage) -> RangeSet {
        let has_waited = |time| now >= time + FIRST_STATUS_TIMEOUT;
        let has_waited = self.acknowledged_at.is_some_and(has_waited);
        let is_quiet = |holder: &Holder| {
            let time = holder.reported_live_at.min(holder.evidence_at);
            (has_waited || holder.is_failing) && now >= time + PROBE_THRESHOLD
        };
        self.find_unsupported(coverage, |holder| holder.denials.select_all(), is_quiet)
    }

    /// Returns the missing positions of the holders that have returned without the leader's notice,
    /// if the worker is idle.
    fn find_returned(&self, now: Duration, coverage: &Coverage) -> RangeSet {
        let is_idle = self
            .idle_since
            .is_some_and(|time| now >= time + RETURN_THRESHOLD);
        let holders = self.holders.values();
        holders
            .filter(|holder| is_idle && holder.is_return_unnoticed(now))
            .flat_map(|holder| coverage.intersect_missing(&holder.positions))
            .collect()
    }
}

impl Holder {
    /// Returns how much later than usual a crowded holder is probed.
    pub(super) fn get_ping_delay(&self) -> Duration {
        let delay = self.handshake_delay.unwrap_or_default();
        MAX_PING_DELAY.mul_f64(delay.div_duration_f64(MAX_HANDSHAKE_DELAY))
    }

    /// Returns how much later than usual a crowded holder is pulled from without an assignment.
    fn get_pull_delay(&self) -> Duration {
        let scale = |delay: Duration| delay.max(PROBE_SPREAD) * PULL_DELAY_FACTOR;
        self.handshake_delay.map_or(Duration::ZERO, scale)
    }

    fn is_pull_delayed(&self, now: Duration) -> bool {
        self.is_crowded()
            && now < self.reported_live_at + self.get_pull_delay()
            && now >= self.starved_until
    }

    /// Returns whether the leader's last word is `age` old, and this worker's turn has come since.
    /// The turns start again when the holder returns, or those of its outage would all be due.
    fn is_status_older(&self, now: Duration, age: Duration) -> bool {
        let returned_at = self
            .outage
            .as_ref()
            .map_or(Duration::ZERO, |outage| outage.end);
        let first_turn_at = returned_at.max(self.reported_live_at + age);
        now >= first_turn_at + self.handshake_delay.unwrap_or_default()
    }

    fn is_return_unnoticed(&self, now: Duration) -> bool {
        self.has_returned && self.is_status_older(now, STATUS_TIMEOUT)
    }

    fn allows_direct_pulls(&self, now: Duration) -> bool {
        let is_unleased = self.is_status_older(now, DIRECT_THRESHOLD) && self.has_answered;
        let is_leased = now < self.reported_live_at.min(self.evidence_at) + PROBE_THRESHOLD;
        !self.is_failing && (is_unleased || is_leased || self.is_return_unnoticed(now))
    }

    /// Returns the first leaf of `needed` that is not in flight, if a starved worker is due for one.
    fn take_keep_alive(
        &mut self,
        now: Duration,
        needed: &RangeSet,
        coverage: &Coverage,
    ) -> RangeSet {
        if now >= self.starved_until || now < self.next_keep_alive_at {
            return RangeSet::new();
        }
        self.next_keep_alive_at = now + KEEP_ALIVE_INTERVAL;
        let unrequested = needed.subtract(&coverage.intersect_in_flight(needed));
        let samples = self.select_samples(&unrequested, &coverage.positions);
        samples
            .bounds()
            .map(|bounds| bounds.start..bounds.start + 1)
            .into_iter()
            .collect()
    }

    /// Returns those of `needed` that are to be asked for ahead of all others now: the denied ones,
    /// and samples of the rest if no leader reports on this holder.
    fn take_retry(&mut self, now: Duration, needed: &RangeSet, coverage: &Coverage) -> RangeSet {
        if now < self.next_retry_at {
            return RangeSet::new();
        }
        let denied = needed.intersect(&self.denials.select_all());
        let is_unleased = now >= self.reported_live_at + STATUS_TIMEOUT;
        if is_unleased || !denied.is_empty() {
            self.next_retry_at = now + DENIAL_RETRY_INTERVAL;
        }
        if !is_unleased {
            return denied;
        }
        denied.union(&self.select_samples(&needed.subtract(&denied), &coverage.positions))
    }
}
