//! Everything that the planner knows in one term, and the commands that it has yet to send.

use std::collections::VecDeque;

use cep_layout::{PeerId, VersionId};
use cep_messages::dispatch::{StageCommand, ThrottledSource, WorkerCommand};
use cep_messages::share::Share;
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;

use crate::admission::Gates;
use crate::assignments::{ActiveAssignment, Assignments};
use crate::caches::Caches;
use crate::history::SourceHistory;
use crate::index::{DemandIndex, Request, Role};
use crate::jobs::Jobs;
use crate::leader_load::LeaderLoad;
use crate::network::{MAX_PRICE, Network};
use crate::peers::{Peer, PeerKey, Peers};
use crate::sampler::Sampler;
use crate::settings::Settings;
use crate::time_scale::{DownloadTime, TimeScale};
use crate::version::Version;

/// The price of a holder without first copies to send. Requests that arrive later may need it.
const MIN_HOLDER_PRICE: f64 = 0.5;
/// The share of the remaining time from which a holder's demand has a price, and the price of each doubling.
const MAX_DEMAND_SHARE: f64 = 0.5;
const DEMAND_PRICE: f64 = 1.5;
/// The limit of that price. A receiver that is short of work pays it, so the holder is not left idle.
const MAX_DUPLICATE_PRICE: f64 = 3.0;
/// The ratio of a worker's downlink to its uplink at which the uplink has its full price.
const MAX_ASYMMETRY: f64 = 11.0;
/// The round per peer below which no short job makes the periodic work, which visits them all, more
/// frequent.
const MIN_ROUND_S_PER_PEER: f64 = 0.001;
/// The number of incomplete requests from which the leader keeps CPU time free, since the replacements
/// after a failure would otherwise take too long.
const HEADROOM_REQUEST_COUNT: usize = 500;
/// A request is short below this share of the mean size in its job.
const MAX_SHORT_SIZE_RATIO: f64 = 0.125;
/// One step runs further phases of an update until it has visited this many peers.
const STEP_VISIT_COUNT: usize = 32_768;

/// A command for one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Worker(WorkerCommand),
    Holder(StageCommand),
}

/// A part of the update of the estimates, which visits each peer a few times.
#[derive(Clone, Copy, Debug)]
enum Phase {
    Priors,
    Delays,
    Links,
    TimeScale { upload_rate: f64 },
}

#[derive(Debug)]
pub struct State {
    pub term: u64,
    pub settings: Settings,
    pub now: f64,
    /// That of all requests together, for the estimates of shared links. Searches use their job's.
    pub time_scale: TimeScale,
    /// The round of the periodic work: that of the shortest job, if the leader has the CPU time.
    pub periodic_round_s: f64,
    pub load: LeaderLoad,
    pub jobs: Jobs,
    pub sampler: Sampler,
    pub peers: Peers,
    pub caches: Caches,
    pub versions: FxHashMap<VersionId, Version>,
    /// The versions with an incomplete request.
    pub active_versions: Vec<VersionId>,
    pub index: DemandIndex,
    pub network: Network,
    pub assignments: Assignments,
    pub gates: Gates,
    pub histories: SecondaryMap<PeerKey, SourceHistory>,
    pub outputs: VecDeque<(PeerId, Output)>,
    first_copy_bytes: SecondaryMap<PeerKey, u64>,
    /// The source of assignment IDs, ranks and stage IDs.
    sequence: u64,
    /// The next phase of [`Self::update_estimates`].
    phase: Phase,
    /// Whether any rate had been measured before the update in progress.
    was_measured: bool,
}

impl State {
    pub fn new(term: u64, settings: Settings) -> Self {
        Self {
            term,
            network: Network::new(settings.link_rates.clone()),
            settings,
            now: 0.0,
            time_scale: TimeScale::default(),
            periodic_round_s: TimeScale::default().round_s,
            load: LeaderLoad::default(),
            jobs: Jobs::default(),
            sampler: Sampler::new(term),
            peers: Peers::default(),
            caches: Caches::default(),
            versions: FxHashMap::default(),
            active_versions: Vec::new(),
            index: DemandIndex::default(),
            assignments: Assignments::default(),
            gates: Gates::default(),
            histories: SecondaryMap::new(),
            outputs: VecDeque::new(),
            first_copy_bytes: SecondaryMap::new(),
            sequence: 0,
            phase: Phase::Priors,
            was_measured: false,
        }
    }

    pub fn allocate_sequence_number(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    pub fn send(&mut self, key: PeerKey, output: Output) {
        self.outputs
            .extend(self.peers.get(key).map(|peer| (peer.id, output)));
    }

    /// Adds a peer whose ID is not in use. A stage uses the links of its `holder`.
    pub fn add_peer(
        &mut self,
        peer: Peer,
        request: Option<Request>,
        holder: Option<PeerKey>,
    ) -> PeerKey {
        let key = self.peers.insert(peer);
        self.network
            .add_peer(self.now, key, holder.unwrap_or(key), peer.node.is_some());
        self.assignments.add_peer(self.now, key);
        if let Some(mut request) = request {
            request.prefers_caches = self.caches.count_caches(request.version) > 0;
            self.jobs.add_receiver(key, request.share);
            self.index.add_request(key, request);
            self.histories.insert(key, SourceHistory::default());
            self.gates.add_receiver(self.now, key, holder);
        } else if let Some(holder) = peer.node.zip(peer.address) {
            self.gates.add_node(self.now, holder, &self.settings);
            self.gates.add_holder(self.now, key, holder);
        }
        key
    }

    /// Removes a peer that has no stages, and returns the receivers that it was serving.
    pub fn remove_peer(&mut self, key: PeerKey) -> Vec<PeerKey> {
        if self.histories.remove(key).is_some() {
            self.remove_assignments(key, |_| true);
            self.jobs.remove_receiver(key, self.index[key].share);
            self.index.remove_request(key);
        }
        if self
            .peers
            .remove(key)
            .is_some_and(|peer| peer.node.is_some())
        {
            self.versions
                .values_mut()
                .for_each(|version| version.storage.remove_share(key));
        }
        self.caches.remove(key);
        self.network.remove_peer(key);
        let mut children = self.assignments.remove_peer(key);
        self.gates.remove_peer(self.now, key, &children);
        children.sort_unstable();
        children.dedup();
        children
    }

    pub fn add_assignment(
        &mut self,
        key: PeerKey,
        assignment: ActiveAssignment,
        shares: impl IntoIterator<Item = (PeerKey, f64)>,
    ) {
        let tables = (&mut self.index, &mut self.network);
        let shares = shares.into_iter();
        let shares = shares.inspect(|&(source, _)| self.gates.add_load(self.now, source, key));
        self.assignments
            .insert(tables, self.now, key, assignment, shares);
    }

    pub fn remove_assignments(
        &mut self,
        key: PeerKey,
        predicate: impl Fn(&ActiveAssignment) -> bool,
    ) -> Vec<ActiveAssignment> {
        let tables = (&mut self.index, &mut self.network);
        let removed = self.assignments.remove(tables, self.now, key, predicate);
        for load in removed.iter().flat_map(|assignment| &assignment.loads) {
            self.gates.remove_load(self.now, load.source, key);
        }
        removed
    }

    /// Returns the version that the receiver `key` requests.
    pub fn get_version(&self, key: PeerKey) -> &Version {
        &self.versions[&self.index[key].version]
    }

    /// Returns the time scale of the job of the receiver `key`.
    pub fn get_time_scale(&self, key: PeerKey) -> &TimeScale {
        &self.jobs[self.index[key].share].time_scale
    }

    /// Returns the rounds of `key` in which the links from `source` drain the backlogs of its job.
    pub fn get_backlog_rounds(&self, source: PeerKey, key: PeerKey) -> f64 {
        let share = self.index[key].share;
        self.network.get_backlog_s(source, key, share) / self.jobs[share].time_scale.round_s
    }

    /// Returns the throttled nodes as `receiver` is told of them.
    pub fn list_throttled(&self, now: f64, receiver: PeerKey) -> Vec<ThrottledSource> {
        let has_announced = |node| self.get_version(receiver).storage.has_share(node);
        self.gates.list_throttled(now, receiver, has_announced)
    }

    /// Returns the bytes of first copies that `holder` had yet to be assigned at the last tick, in all versions.
    pub fn get_first_copy_bytes(&self, holder: PeerKey) -> u64 {
        self.first_copy_bytes.get(holder).copied().unwrap_or(0)
    }

    fn update_first_copy_bytes(&mut self) {
        self.first_copy_bytes.clear();
        for id in &self.active_versions {
            for (holder, byte_count) in self.versions[id].first_copies.iter_loads() {
                if self.peers.contains(holder)
                    && let Some(entry) = self.first_copy_bytes.entry(holder)
                {
                    *entry.or_default() += byte_count;
                }
            }
        }
    }

    /// Updates the rates, the job's remaining time, the round and the prices. Returns false if the
    /// peers are so many that the update needs a further call.
    pub fn update_estimates(&mut self) -> bool {
        for _ in 0..STEP_VISIT_COUNT.div_ceil(self.histories.len().max(1)) {
            let get_time_scale = |key| match self.index.get(key) {
                Some(request) => &self.jobs[request.share].time_scale,
                None => &self.time_scale,
            };
            self.phase = match self.phase {
                Phase::Priors => {
                    self.update_priors();
                    Phase::Delays
                }
                Phase::Delays => {
                    (self.assignments).attribute_delays(
                        &mut self.network,
                        self.now,
                        get_time_scale,
                    );
                    Phase::Links
                }
                Phase::Links => Phase::TimeScale {
                    upload_rate: self.network.update_links(
                        self.now,
                        &self.time_scale,
                        get_time_scale,
                    ),
                },
                Phase::TimeScale { upload_rate } => {
                    self.update_time_scale(upload_rate);
                    self.phase = Phase::Priors;
                    return true;
                }
            };
        }
        false
    }

    /// Returns the total and the missing bytes of each of `keys` that is a downloading worker.
    fn list_workers(&self, keys: impl Iterator<Item = PeerKey>) -> Vec<(PeerKey, f64, f64)> {
        let requests = keys.map(|key| (key, &self.index[key]));
        let workers = requests.filter(|(_, request)| {
            request.missing_cell_count > 0
                && request.role != Role::Stage
                && !request.is_waiting_for_consumer()
        });
        workers
            .map(|(key, request)| (key, request.shape.total_bytes, request.get_missing_bytes()))
            .collect()
    }

    fn list_download_times(&self, workers: &[(PeerKey, f64, f64)]) -> Vec<DownloadTime> {
        let times = workers.iter().map(|&(key, total_bytes, missing_bytes)| {
            let rate = self.network.get_download_rate(key);
            DownloadTime {
                total_s: total_bytes / rate,
                remaining_s: missing_bytes / rate,
                window_s: self.index[key]
                    .window
                    .as_ref()
                    .map_or(f64::INFINITY, |window| window.byte_count as f64 / rate),
            }
        });
        times.collect()
    }

    /// Records that the request `key` has started. If it is short for its job, it moves to that job's
    /// short part, which is planned as a job of its own.
    pub fn join_job(&mut self, key: PeerKey) {
        let (request, old_share) = (&self.index[key], self.index[key].share);
        let max_bytes = MAX_SHORT_SIZE_RATIO * self.jobs[old_share].mean_bytes;
        let is_short = request.role != Role::Stage && request.shape.total_bytes < max_bytes;
        let share = old_share.select_part(old_share.is_short || is_short);
        if share != old_share {
            self.jobs.remove_receiver(key, old_share);
            self.jobs.add_receiver(key, share);
            self.index.set_share(key, share);
        }
        self.jobs[share].joined_count += 1;
        self.refresh_job(key);
    }

    /// Updates the time scale of the job of `key` if it is outdated. A short job cannot wait for a tick.
    pub fn refresh_job(&mut self, key: PeerKey) {
        let share = self.index[key].share;
        if self.jobs[share].is_outdated(self.now) {
            let workers = self.list_workers(self.jobs[share].receivers.iter().copied());
            self.update_job(share, &workers);
        }
    }

    /// Updates the job `share` from its `workers`, and returns their download times.
    fn update_job(&mut self, share: Share, workers: &[(PeerKey, f64, f64)]) -> Vec<DownloadTime> {
        let times = self.list_download_times(workers);
        let job = &mut self.jobs[share];
        job.mean_bytes =
            workers.iter().map(|worker| worker.1).sum::<f64>() / workers.len().max(1) as f64;
        job.time_scale.copy_load(&self.time_scale);
        (job.time_scale).update_round(&self.settings, &times, job.source_s);
        (job.updated_at, job.active_count, job.joined_count) = (self.now, times.len(), 0);
        times
    }

    fn update_priors(&mut self) {
        let requests = self.index.iter().map(|(_, request)| request);
        let incomplete = requests.filter(|request| request.missing_cell_count > 0);
        self.active_versions = incomplete.map(|request| request.version).collect();
        self.active_versions.dedup();
        self.active_versions.sort_unstable();
        self.active_versions.dedup();
        self.was_measured = self.network.is_measured;
        let workers = self.list_workers(self.index.iter().map(|(key, _)| key));
        if !workers.is_empty() {
            let mean_bytes =
                workers.iter().map(|worker| worker.1).sum::<f64>() / workers.len() as f64;
            self.network
                .update_priors(workers.iter().map(|worker| worker.0), mean_bytes);
        }
    }

    /// Returns the time that the first copies of `holder` take for each job that it serves. `jobs`
    /// has the missing bytes of those that are downloading.
    ///
    /// The flow knows no jobs. Their backlogs are a few of their rounds, and so about in proportion
    /// to their remaining times.
    fn list_first_copy_times(
        &self,
        holder: PeerKey,
        jobs: &FxHashMap<Share, f64>,
    ) -> Vec<(Share, f64)> {
        let link = self.network.get_uplink(holder);
        let total_s = self.get_first_copy_bytes(holder) as f64 / link.bytes_per_s;
        if jobs.len() == 1 {
            return jobs.keys().map(|&share| (share, total_s)).collect();
        }
        let estimate_time = |share| {
            let max_s = jobs.get(&share)? / link.get_fair_rate(share);
            let job_s = total_s * link.get_backlog_s(share) / link.get_total_backlog_s();
            Some((share, job_s.min(max_s)))
        };
        link.iter_shares().filter_map(estimate_time).collect()
    }

    /// Updates the rounds and the prices. All uplinks together have `upload_rate`.
    fn update_time_scale(&mut self, upload_rate: f64) {
        self.update_first_copy_bytes();
        let old_round_s = self.time_scale.round_s;
        let (mut jobs, mut missing_bytes) = (Vec::new(), FxHashMap::default());
        for share in self.jobs.list_shares() {
            let workers = self.list_workers(self.jobs[share].receivers.iter().copied());
            let byte_count: f64 = workers.iter().map(|worker| worker.2).sum();
            self.jobs[share].source_s = byte_count / upload_rate;
            missing_bytes.extend((!workers.is_empty()).then_some((share, byte_count)));
            jobs.push((share, workers));
        }
        let holders = self.peers.list_holders().into_iter();
        let holders = holders.map(|key| (key, self.list_first_copy_times(key, &missing_bytes)));
        let holders = Vec::from_iter(holders);
        let mut source_s = missing_bytes.values().sum::<f64>() / upload_rate;
        for &(share, first_copy_s) in holders.iter().flat_map(|(_, times)| times) {
            let job = &mut self.jobs[share];
            (job.source_s, source_s) = (job.source_s.max(first_copy_s), source_s.max(first_copy_s));
        }
        let requests = self.index.iter().map(|(_, request)| request);
        self.time_scale.unreported_count = requests.filter(|it| !it.has_snapshot).count();
        let active_count: usize = jobs.iter().map(|(_, workers)| workers.len()).sum();
        let assignment_count = self.assignments.count() as f64 / active_count.max(1) as f64;
        let needs_headroom = active_count >= HEADROOM_REQUEST_COUNT;
        (self.load).update_factors(self.now, old_round_s, assignment_count, needs_headroom);
        self.time_scale.update_load(active_count, &self.load);
        let mut all_times = Vec::new();
        for (share, workers) in &jobs {
            all_times.extend(self.update_job(*share, workers));
            self.update_worker_prices(workers);
        }
        (self.time_scale).update_round(&self.settings, &all_times, source_s);
        let rounds = self
            .jobs
            .iter_active()
            .map(|(_, job)| job.time_scale.round_s);
        let min_round_s = MIN_ROUND_S_PER_PEER * (holders.len() + self.histories.len()) as f64;
        self.periodic_round_s =
            (rounds.fold(f64::INFINITY, f64::min).max(min_round_s)).min(self.time_scale.round_s);
        for (holder, times) in holders {
            let get_utilization =
                |(share, time_s)| time_s / self.jobs[share].time_scale.time_left_s;
            let utilization = times.into_iter().map(get_utilization).fold(0.0, f64::max);
            self.network.set_price(
                holder,
                MIN_HOLDER_PRICE + (MAX_PRICE - MIN_HOLDER_PRICE) * utilization.min(1.0).powi(2),
            );
        }
        let upload_s = missing_bytes.values().sum::<f64>() / upload_rate;
        self.update_duplicate_prices(upload_s / self.time_scale.time_left_s);
        if !self.was_measured {
            self.assignments
                .scale_due_times(self.now, self.time_scale.round_s / old_round_s);
        }
    }

    /// Prices the duplicates of the holders that have more demand than they can serve, and than the
    /// mean holder. Their uplinks are left to the bytes that no relay has, unless the missing bytes need
    /// all uplinks: `utilization` is their share of those in the remaining time.
    fn update_duplicate_prices(&mut self, utilization: f64) {
        let holders = self.peers.list_holders().into_iter();
        let mut demands_s = SecondaryMap::from_iter(holders.map(|holder| (holder, 0.0)));
        for id in &self.active_versions {
            for (&holder, byte_count) in self.versions[id].first_copies.iter_demands() {
                if let Some(demand_s) = demands_s.get_mut(holder) {
                    *demand_s += byte_count / self.network.get_uplink(holder).bytes_per_s;
                }
            }
        }
        let mean_s = demands_s.values().sum::<f64>() / demands_s.len().max(1) as f64;
        let limit_s = mean_s.max(MAX_DEMAND_SHARE * self.time_scale.time_left_s);
        let spare_share = 1.0 - utilization.min(1.0).powi(4);
        for (holder, demand_s) in demands_s {
            let price = MIN_HOLDER_PRICE + DEMAND_PRICE * (demand_s / limit_s).max(1.0).log2();
            (self.network)
                .set_duplicate_price(holder, price.min(MAX_DUPLICATE_PRICE) * spare_share);
        }
    }

    /// A worker's pulls wait behind its responses, so relaying over a weak uplink slows its download.
    /// That delays the job only if the download has no slack.
    fn update_worker_prices(&mut self, workers: &[(PeerKey, f64, f64)]) {
        for &(key, _, missing_bytes) in workers {
            let rate = self.network.get_download_rate(key);
            let asymmetry = rate / self.network.get_uplink(key).bytes_per_s / MAX_ASYMMETRY;
            let urgency = missing_bytes / rate / self.get_time_scale(key).time_left_s;
            let price = MAX_PRICE * asymmetry.min(1.0).powi(2) * urgency.min(1.0).powi(4);
            self.network.set_price(key, price);
        }
    }
}
