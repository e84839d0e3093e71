//! The checkers of the promises. They compare the state machines' claims with the models' state.

use std::time::Duration;

use cep_core::leader::ABANDON_TIMEOUT;
use cep_layout::{NodeId, RequestId};
use cep_messages::admin::RequestState;
use cep_messages::session::Outcome;
use rangemap::RangeMap;

use super::cluster::VERSION;
use super::dataset::{Leaves, extend_to_groups, get_key_segment, get_segment_keys};
use super::events::Event;
use super::ids::{HostId, ProcessId};
use super::world::World;
use super::{Counter, Promise};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The promised limit for a report of unavailable ranges.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
/// A holder must have been healthy for this long before a report of its ranges counts as false: the
/// worker has to probe it, or ask again for a range that it had denied, and wait for its queue.
const RECOVERY_LIMIT: Duration = Duration::from_secs(10);
/// The evidence of a loss is at most 8 s old, and a holder needs some time to connect to a replica.
const LOSS_EVIDENCE_LIMIT: Duration = RECOVERY_LIMIT;
/// A lease, less the time in which a worker tells the replicas of a reply.
const SHORTEST_LEASE: Duration = Duration::from_millis(19_500);
/// After the last fault, some worker receives a leaf or is answered at least this often.
const STALL_LIMIT: Duration = Duration::from_secs(35);
/// The same in an overload scenario, where the handshakes of all workers may precede the first pull.
const OVERLOAD_STALL_LIMIT: Duration = Duration::from_secs(120);

impl World {
    /// Checks a pull before it is sent.
    pub fn check_pull(&mut self, process: ProcessId, leaves: &Leaves) {
        let store = self.get_store(process);
        let repeated = leaves.intersect(&store.durable.subtract(&store.corrupt));
        self.expect_empty(
            Promise::NoResend,
            process,
            "pulls the durable leaves",
            &repeated,
        );
        let unrequested = leaves.subtract(&self.receivers[&process].query.leaves);
        self.expect_empty(
            Promise::ExactCoverage,
            process,
            "pulls the unrequested leaves",
            &unrequested,
        );
    }

    /// Checks verified leaves before they are stored.
    pub fn record_delivery(&mut self, process: ProcessId, leaves: &Leaves) {
        let repeated = leaves.intersect(&self.get_store(process).held);
        self.expect_empty(
            Promise::ExactCoverage,
            process,
            "stores for the second time the leaves",
            &repeated,
        );
        if !leaves.is_empty() && self.receivers[&process].run.is_some() {
            self.last_progress = self.network.now;
        }
    }

    /// Restarts a worker's limit of silence for `leaves`.
    pub fn record_supply(&mut self, process: ProcessId, leaves: &Leaves) {
        let now = self.network.now;
        if let Some(run) = &mut self.get_receiver(process).run {
            run.supplied_at
                .extend(leaves.iter().map(|keys| (keys, now)));
        }
    }

    /// Records that a heartbeat or a reply of `host` has arrived.
    pub fn record_sign_of_life(&mut self, host: HostId) {
        self.exempt_silent_host(host);
        self.hosts[host].answered_at = self.network.now;
    }

    /// Overload that lets nothing of `host` through for a whole lease cannot be told from a crash.
    fn exempt_silent_host(&mut self, host: HostId) {
        let (now, host) = (self.network.now, &mut self.hosts[host]);
        if self.options.overload.is_some() && now >= host.answered_at + SHORTEST_LEASE {
            host.record_disturbance(now);
        }
    }

    /// A message that `host` has sent before its outage restarts the limit of silence when it arrives.
    pub fn record_answer(&mut self, process: ProcessId, host: HostId) {
        self.record_sign_of_life(host);
        if host < self.holder_count && self.hosts[host].outage.contains(&self.network.now) {
            let segments = self.dataset.iter_placed_segments(host);
            self.record_supply(process, &segments.map(get_segment_keys).collect());
        }
    }

    /// Checks the store of a worker that has declared `outcome`.
    pub fn check_outcome(&mut self, process: ProcessId, outcome: Outcome) {
        let store = self.get_store(process);
        let corrupt = store.corrupt.intersect(&store.held);
        (0..self.holder_count).for_each(|holder| self.exempt_silent_host(holder));
        let unavailable = if outcome == Outcome::Complete {
            Leaves::new()
        } else {
            self.list_unavailable(process)
        };
        // A stream that is answered must have delivered every byte before a reported one.
        let awaited = self
            .find_awaited_leaf(process)
            .filter(|_| outcome != Outcome::Complete);
        let missing = awaited.unwrap_or_else(|| self.list_missing(process));
        self.expect_empty(
            Promise::Integrity,
            process,
            "delivers the corrupt leaves",
            &corrupt,
        );
        self.expect_empty(
            Promise::ExactCoverage,
            process,
            "neither has nor reports the leaves",
            &missing.subtract(&unavailable),
        );
        self.check_unavailable(process, &unavailable);
        self.check_loss(process, &unavailable);
    }

    /// Checks that no holder of the `lost` leaves has run and served them without a fault since
    /// before their report. A partition between it and this worker is no such fault.
    fn check_loss(&mut self, process: ProcessId, lost: &Leaves) {
        for holder in 0..self.holder_count {
            let host = &self.hosts[holder];
            if self.network.now >= host.disturbed_until + LOSS_EVIDENCE_LIMIT
                && self.has_reached_every_replica(holder, LOSS_EVIDENCE_LIMIT)
            {
                let intact = host
                    .store
                    .held
                    .subtract(&extend_to_groups(&host.store.corrupt));
                let claim =
                    format!("ends with a loss, although holder {holder} runs and has the leaves");
                self.expect_empty(
                    Promise::NoFalseUnavailability,
                    process,
                    &claim,
                    &intact.intersect(lost),
                );
            }
        }
    }

    /// Checks that the committed state has every acknowledged request.
    pub fn check_acknowledged_requests(&mut self) {
        for host in self.holder_count..self.hosts.len() {
            if self.hosts[host]
                .job
                .as_ref()
                .is_some_and(|job| job.is_acknowledged)
                && self.get_request_state(host).is_none()
            {
                self.report_violation(
                    Promise::DurableRequests,
                    format!("the log has lost the request of host {host}"),
                );
            }
        }
    }

    /// Returns whether every request has a final outcome, or has lost its worker and was ended.
    pub fn has_ended(&self) -> bool {
        (self.holder_count..self.hosts.len()).all(|host| {
            self.hosts[host]
                .job
                .as_ref()
                .is_some_and(|job| job.final_outcome.is_some())
                || (self.hosts[host].is_lost
                    && self.get_request_state(host) != Some(RequestState::Active))
        })
    }

    /// Checks that the request table agrees with the outcomes that the workers were confirmed.
    pub fn check_final_states(&mut self) {
        self.check_acknowledged_requests();
        for host in self.holder_count..self.hosts.len() {
            let Some(job) = &self.hosts[host].job else {
                continue;
            };
            match (job.final_outcome, self.get_request_state(host)) {
                (None, _)
                | (Some(Outcome::Complete), Some(RequestState::Complete))
                | (Some(Outcome::Unavailable), Some(RequestState::Unavailable)) => {}
                (_, Some(RequestState::VersionRemoved))
                    if self.cluster.state.catalog.get_sealed(VERSION).is_none() => {}
                (_, Some(RequestState::Cancelled)) if job.was_cancelled => {}
                (outcome, state) => {
                    let detail = format!(
                        "the request of host {host} has outcome {outcome:?} but state {state:?}"
                    );
                    self.report_violation(Promise::DurableRequests, detail);
                }
            }
        }
    }

    pub fn run_periodic_checks(&mut self) {
        for host in self.holder_count..self.hosts.len() {
            if let Some(process) = self.find_pulling_worker(host) {
                let unavailable = self.list_unavailable(process);
                if self.options.overload.is_none() {
                    self.check_unavailable(process, &unavailable);
                    self.check_silence(process, &unavailable);
                } else if !unavailable.is_empty() {
                    // A starved holder may be reported, but the request must not end with that.
                    self.increment(Counter::OverloadReports);
                }
            }
        }
        if self.has_ended() {
            self.check_cache_removal();
        } else {
            self.check_liveness();
        }
        self.network
            .schedule(self.network.now + CHECK_INTERVAL, Event::Check);
    }

    /// Checks that the reported leaves are missing, and that no working holder has one.
    fn check_unavailable(&mut self, process: ProcessId, unavailable: &Leaves) {
        if unavailable.is_empty() {
            return;
        }
        let unexpected = unavailable.subtract(&self.list_missing(process));
        self.expect_empty(
            Promise::ExactCoverage,
            process,
            "reports the held or unrequested leaves",
            &unexpected,
        );
        let host = self.network.get_host(process);
        for holder in 0..self.holder_count {
            let blockage_end = self
                .network
                .get_blockage_end(host, holder)
                .max(self.network.get_blockage_end(holder, host));
            let healthy_since = blockage_end
                .max(self.hosts[holder].disturbed_until)
                .max(self.network.get_pause_end(host));
            if self.network.now >= healthy_since + RECOVERY_LIMIT {
                let store = &self.hosts[holder].store;
                let available = store
                    .held
                    .intersect(unavailable)
                    .subtract(&extend_to_groups(&store.corrupt));
                let claim = format!(
                    "reports as unavailable, although holder {holder} serves them, the leaves"
                );
                self.expect_empty(Promise::NoFalseUnavailability, process, &claim, &available);
            }
        }
    }

    /// Checks that the missing leaves without any holder for [`SILENCE_LIMIT`] are reported.
    fn check_silence(&mut self, process: ProcessId, unavailable: &Leaves) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        let unreported = self.list_missing(process).subtract(unavailable);
        let Some(run) = &self.receivers[&process].run else {
            return;
        };
        let (Some(acknowledged_at), Some(limit_start)) =
            (run.acknowledged_at, now.checked_sub(SILENCE_LIMIT))
        else {
            return;
        };
        let supplied = select_leaves_after(&run.supplied_at, limit_start);
        if acknowledged_at.max(self.network.get_pause_end(host)) > limit_start {
            return;
        }
        let is_lost = |node: &NodeId| {
            let outage = &self.hosts[node.0 as HostId].outage;
            outage.contains(&now) && outage.start <= limit_start
        };
        let lost: Leaves = (0..self.dataset.manifest.segment_count())
            .filter(|&segment| {
                self.dataset
                    .placement
                    .get_holders(segment)
                    .iter()
                    .all(is_lost)
            })
            .map(get_segment_keys)
            .collect();
        let claim =
            format!("has had no holder since {limit_start:.3?} and does not report the leaves");
        let overdue = unreported.intersect(&lost).subtract(&supplied);
        self.expect_empty(Promise::BoundedSilence, process, &claim, &overdue);
    }

    /// Removes the version after the last request, and checks that the caches delete it.
    fn check_cache_removal(&mut self) {
        if self.cluster.state.catalog.get_sealed(VERSION).is_some() {
            self.remove_version();
            self.faults_end_at = self.faults_end_at.max(self.network.now);
        } else if self.network.now > self.faults_end_at + STALL_LIMIT
            && let Some(host) = self.find_caching_holder()
        {
            self.report_violation(
                Promise::CacheRemoval,
                format!("holder {host} still caches the removed version"),
            );
        }
    }

    fn check_liveness(&mut self) {
        let is_waiting = |host: &HostId| {
            self.hosts[*host]
                .job
                .as_ref()
                .is_some_and(|job| job.final_outcome.is_none())
        };
        let waiting: Vec<_> = (0..self.hosts.len()).filter(is_waiting).collect();
        let are_all_lost = waiting.iter().all(|&host| self.hosts[host].is_lost);
        let limit = if are_all_lost {
            ABANDON_TIMEOUT + STALL_LIMIT
        } else if self.options.overload.is_some() {
            OVERLOAD_STALL_LIMIT
        } else {
            STALL_LIMIT
        };
        let jobs = self
            .hosts
            .iter()
            .filter_map(|host| host.job.as_ref()?.stream.as_ref());
        let blockage_ends = jobs.map(|stream| stream.blockage.end);
        let since = blockage_ends.fold(self.last_progress.max(self.faults_end_at), Duration::max);
        if self.network.now > since + limit {
            let detail = format!(
                "the requests of hosts {waiting:?} have made no progress since {since:.3?}"
            );
            self.report_violation(Promise::Liveness, detail);
        }
    }

    fn list_missing(&self, process: ProcessId) -> Leaves {
        self.receivers[&process]
            .query
            .leaves
            .subtract(&self.get_store(process).held)
    }

    fn list_unavailable(&self, process: ProcessId) -> Leaves {
        let extents = self.receivers[&process].worker.list_unavailable();
        let leaves = extents.iter().flat_map(|extent| {
            let bytes = extent.bytes.expand(extent.bytes.bounds());
            self.dataset.find_leaves(extent.file, &bytes)
        });
        leaves.collect()
    }

    fn get_request_state(&self, host: HostId) -> Option<RequestState> {
        self.cluster
            .state
            .requests
            .get(RequestId(host as u64))
            .map(|record| record.state)
    }

    /// Reports a violation unless `leaves` is empty. `claim` says what `process` does with them.
    pub fn expect_empty(
        &mut self,
        promise: Promise,
        process: ProcessId,
        claim: &str,
        leaves: &Leaves,
    ) {
        if let Some(run) = leaves.ranges().first() {
            let (segment, first_leaf, host) = (
                get_key_segment(run.start),
                run.start as u32,
                self.network.get_host(process),
            );
            let detail = format!(
                "host {host} process {process} {claim} from leaf {first_leaf} of segment {segment} on, {} in all",
                leaves.count()
            );
            self.report_violation(promise, detail);
        }
    }
}

/// Returns the leaves whose time in `times` is after `start`.
fn select_leaves_after(times: &RangeMap<u64, Duration>, start: Duration) -> Leaves {
    let recent = times.iter().filter(|(_, time)| **time > start);
    recent.map(|(keys, _)| keys.clone()).collect()
}
