//! Plans the queries, probes and direct pulls for the ranges that lack evidence or a leader.
//!
//! Each kind has a fixed rate per holder or per worker, so no delay or failure adds work.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::liveness::LivenessQuery;

use super::holder::Holder;
use super::{Availability, PROBE_INTERVAL, PROBE_TIMEOUT};
use crate::worker::Action;
use crate::worker::coverage::Coverage;

/// The limit of the holders from which a worker transfers without an assignment at one time. They
/// alternate with the others every [`PROBE_INTERVAL`].
const MAX_DIRECT_SOURCE_COUNT: usize = 8;
/// The limit of the holders that one check asks for their absences: 400 within four seconds.
const MAX_QUERY_COUNT: usize = 48;
/// Without a leader, a stream asks one holder beyond its window at this interval. All workers lose
/// their leader at once, and each query can cost a handshake.
const SURVEY_INTERVAL: Duration = Duration::from_millis(800);
/// The limit of the holders that a worker pings because relays serve it.
const MAX_TESTED_PATH_COUNT: usize = 8;
/// A pull that tests a holder precedes all others, because it decides a report.
pub const TEST_PRIORITY: u8 = 0;
/// A transfer without an assignment must not delay the first copies that a leader has ordered.
const TRANSFER_PRIORITY: u8 = u8::MAX;

/// Positions that may be pulled from a holder without an assignment.
pub struct DirectPull {
    pub node: NodeId,
    pub address: SocketAddr,
    pub positions: RangeSet,
    pub priority: u8,
    /// Whether the pull may start now. One that is running continues in any case.
    pub is_due: bool,
    /// Whether it is the probe of a failed path, and counts as failed if it is not sent.
    pub is_probe: bool,
}

/// The result of one check. Direct pulls that it does not list must end.
#[derive(Default)]
pub struct ProbePlan {
    pub actions: Vec<Action>,
    pub direct_pulls: Vec<DirectPull>,
    /// The holders to ask for their absences. Each stays due until [`Availability::record_query`].
    pub queried_holders: Vec<SocketAddr>,
    /// The positions that no pull has claimed, and no test of this plan will claim.
    unclaimed: RangeSet,
}

impl Availability {
    pub fn plan_probes(&mut self, now: Duration, coverage: &Coverage) -> ProbePlan {
        self.unsupported = self.find_without_holder(
            coverage,
            |holder| holder.is_suspect(now),
            |holder| holder.negative_replies.select_all(),
        );
        // In one list, cells may be lost only because their holders have yet to attach.
        let unplanned = if self.has_leader(now) {
            coverage
                .intersect_missing(&self.repeatedly_lost)
                .union(&self.find_on_blocked_disks(now, coverage))
        } else {
            coverage.get_missing()
        };
        let mut plan = ProbePlan::default();
        plan.actions.extend(self.take_query(now));
        plan.actions.extend(self.take_path_tests(now, coverage));
        let has_new_damage = self.holders.values().any(Holder::has_new_damage);
        if self.unsupported.is_empty() && unplanned.is_empty() && !has_new_damage {
            return plan;
        }
        plan.actions.extend(self.take_refresh(now));
        let sought = self.unsupported.union(&unplanned);
        plan.unclaimed = sought.subtract(&coverage.intersect_in_flight(&sought));
        let sources = self.select_direct_sources(now, &unplanned.subtract(&coverage.deferred));
        plan.queried_holders = self.select_queried_holders(now, &sources, &unplanned, coverage);
        let mut holders: Vec<_> = self.holders.iter_mut().collect();
        holders.sort_by_key(|(_, holder)| holder.next_test_at);
        for (&node, holder) in holders {
            let unsupported = holder.positions.intersect(&self.unsupported);
            let unplanned = sources.contains(&node).then_some(&unplanned);
            plan.add_holder(now, node, holder, &unsupported, unplanned);
        }
        plan
    }

    /// Returns the holders that are due for a query, those that have waited longest first.
    ///
    /// The direct `sources` are asked, the holders whose negative replies decide a report, and those
    /// whose heartbeats or pings show new damage. Other holders of `unplanned` positions are asked less often.
    fn select_queried_holders(
        &mut self,
        now: Duration,
        sources: &[NodeId],
        unplanned: &RangeSet,
        coverage: &Coverage,
    ) -> Vec<SocketAddr> {
        let (surveyed, mut survey_count) = if self.has_leader(now) {
            (unplanned.clone(), MAX_QUERY_COUNT)
        } else {
            let is_due = now >= self.surveyed_at + SURVEY_INTERVAL;
            (unplanned.intersect(&coverage.deferred), is_due.into())
        };
        let mut holders = Vec::from_iter(
            self.holders
                .iter()
                .filter(|(_, holder)| !holder.is_failing()),
        );
        holders.sort_by_key(|(node, holder)| (holder.queried_at, node.0 ^ self.seed));
        let mut addresses = Vec::new();
        for (node, holder) in holders {
            let is_due = |interval| holder.queried_at.is_none_or(|time| now >= time + interval);
            if addresses.len() == MAX_QUERY_COUNT || !is_due(PROBE_TIMEOUT) {
                break;
            }
            let refused = holder.negative_replies.select_all();
            let has_new_damage = holder.has_new_damage() && is_due(PROBE_INTERVAL);
            if !has_new_damage
                && !sources.contains(node)
                && refused.intersect(&self.unsupported).is_empty()
            {
                if survey_count == 0
                    || !is_due(PROBE_INTERVAL)
                    || holder.is_suspect(now)
                    || holder.positions.intersect(&surveyed).is_empty()
                {
                    continue;
                }
                (survey_count, self.surveyed_at) = (survey_count - 1, now);
            }
            addresses.extend(
                holder
                    .address
                    .filter(|address| !addresses.contains(address)),
            );
        }
        addresses
    }

    /// Records that the holder at `address` has been asked for its absences.
    pub fn record_query(&mut self, now: Duration, address: SocketAddr) {
        self.find_holders(address).for_each(|holder| {
            (holder.queried_at, holder.queried_damage_id) = (Some(now), holder.damage_id)
        });
    }

    /// Returns, once per request, pings of needed holders that have sent no response. A worker that
    /// relays serve would otherwise not notice that it is cut off from them.
    fn take_path_tests(&mut self, now: Duration, coverage: &Coverage) -> Vec<Action> {
        let is_due = self.has_relay && now >= self.started_at + PROBE_TIMEOUT;
        if !is_due || std::mem::replace(&mut self.has_tested_paths, true) {
            return Vec::new();
        }
        let mut holders = Vec::from_iter(self.holders.iter_mut().filter(|(_, holder)| {
            holder.get_response_time().is_zero()
                && !holder.is_failing()
                && !coverage.intersect_missing(&holder.positions).is_empty()
        }));
        holders.sort_by_key(|(node, _)| node.0 ^ self.seed);
        holders.truncate(MAX_TESTED_PATH_COUNT);
        let pings = holders.into_iter().filter_map(|(_, holder)| {
            holder.tested_at = Some(now);
            holder.address.map(Action::Ping)
        });
        pings.collect()
    }

    /// Returns a ping of the silent holder at `address`, whose connection is closed before the kernel
    /// could time it out. One timeout makes all holders suspect, so one such ping runs at a time.
    pub fn take_eviction_test(&mut self, now: Duration, address: SocketAddr) -> Option<Action> {
        let mut test_times = self.holders.values().filter_map(|holder| holder.tested_at);
        if test_times.any(|time| now < time + PROBE_INTERVAL) {
            return None;
        }
        let mut holders = self.find_holders(address);
        holders
            .find(|holder| holder.unanswered_since.is_some() && !holder.is_failing())?
            .tested_at = Some(now);
        Some(Action::Ping(address))
    }

    /// Returns a periodic ping of the next holder of a stream that `is_idle`. It sends no pull, and
    /// would otherwise not notice a partition until its consumer reads again.
    pub fn take_idle_test(
        &mut self,
        now: Duration,
        is_idle: bool,
        coverage: &Coverage,
    ) -> Option<Action> {
        if is_idle && now < self.next_idle_test_at {
            return None;
        }
        self.next_idle_test_at = now + PROBE_INTERVAL;
        let position = is_idle.then(|| coverage.find_missing(0))??.start;
        let holders = self
            .holders
            .values_mut()
            .filter(|holder| !holder.is_failing());
        let next =
            holders.filter_map(|holder| Some((holder.positions.find_next(position)?, holder)));
        let (_, holder) = next.min_by_key(|&(position, _)| position)?;
        holder.tested_at.get_or_insert(now);
        holder.address.map(Action::Ping)
    }

    fn take_query(&mut self, now: Duration) -> Option<Action> {
        (now >= self.next_query_at).then(|| {
            self.next_query_at = now + PROBE_TIMEOUT;
            let holders = self.holders.iter();
            let failed = holders
                .filter(|(_, holder)| holder.has_path_error() || holder.unanswered_since.is_some());
            Action::QueryLiveness(LivenessQuery {
                sent_at: now,
                watched_nodes: self.watched_nodes.clone(),
                heard_nodes: Vec::new(),
                failed_nodes: failed.map(|(&node, _)| node).collect(),
                // The leader calls no cell lost that it has a holder for, even one that this worker lacks.
                needs_damage: now >= self.planned_at + PROBE_TIMEOUT
                    || self.holders.values().any(|holder| holder.is_suspect(now)),
            })
        })
    }

    /// The holder list may be out of date if the leader has a holder for positions without one here.
    /// A report is confirmed only for positions with a refresh since their loss.
    fn take_refresh(&mut self, now: Duration) -> Option<Action> {
        let is_due = now >= self.next_refresh_at
            && now < self.planned_at + PROBE_TIMEOUT
            && !self
                .unsupported
                .subtract(&self.lost.intersect(&self.refreshed))
                .is_empty();
        is_due.then(|| {
            self.next_refresh_at = now + PROBE_INTERVAL;
            Action::RefreshHolders
        })
    }

    /// Returns the current sources of `unplanned`, completed by those that have waited longest.
    /// Holders that have refused all of it come last.
    fn select_direct_sources(&mut self, now: Duration, unplanned: &RangeSet) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.iter_holders(unplanned).collect();
        nodes.retain(|node| !self.holders[node].is_failing());
        nodes.sort_by_key(|node| {
            let holder = &self.holders[node];
            let needed = holder.positions.intersect(unplanned);
            (
                needed
                    .subtract(&holder.negative_replies.select_all())
                    .is_empty(),
                now >= holder.direct_until,
                holder.direct_until,
                node.0 ^ self.seed,
            )
        });
        nodes.truncate(MAX_DIRECT_SOURCE_COUNT);
        nodes
    }
}

impl ProbePlan {
    /// Plans for a `holder` whose positions `unsupported` have no holder with evidence. It is a
    /// source of direct transfers if `unplanned` is given.
    fn add_holder(
        &mut self,
        now: Duration,
        node: NodeId,
        holder: &mut Holder,
        unsupported: &RangeSet,
        unplanned: Option<&RangeSet>,
    ) {
        let is_probe_due = !unsupported.is_empty() && holder.take_probe(now);
        let Some(address) = holder.address else {
            return;
        };
        let is_probe = holder.has_failed_pull();
        let mut add_pull = |positions: RangeSet, priority, is_due| {
            self.direct_pulls
                .extend((!positions.is_empty()).then_some(DirectPull {
                    node,
                    address,
                    positions,
                    priority,
                    is_due,
                    is_probe,
                }));
        };
        if is_probe_due {
            self.actions.push(Action::Ping(address));
        }
        if is_probe {
            return add_pull(unsupported.clone(), TEST_PRIORITY, is_probe_due);
        }
        let refused = holder.negative_replies.select_all();
        let mut tested = refused.intersect(unsupported);
        if let Some(unplanned) = unplanned {
            if now >= holder.direct_until {
                holder.direct_until = now + PROBE_INTERVAL;
            }
            let needed = holder.positions.intersect(unplanned);
            let lacking = needed.intersect(&refused);
            add_pull(needed.subtract(&lacking), TRANSFER_PRIORITY, true);
            tested = tested.union(&lacking);
        }
        // The next list repeats or withdraws its own entries.
        let tested = tested.subtract(&holder.listed_absent);
        // A leaf is in one pull at a time, so a test stays due until it has one to ask for.
        let is_test_due = now >= holder.next_test_at
            && !holder.is_failing()
            && !tested.intersect(&self.unclaimed).is_empty();
        if is_test_due {
            holder.next_test_at = now + PROBE_TIMEOUT;
            self.unclaimed = self.unclaimed.subtract(&tested);
        }
        add_pull(tested, TEST_PRIORITY, is_test_due);
    }
}
