//! The planner's interface, and the loop that runs its pending work in bounded steps.

mod busy_relays;
mod caches;
mod membership;
mod reports;
mod status;

use std::collections::VecDeque;
use std::time::Duration;

use cep_layout::{PeerId, VersionId};
use cep_messages::dispatch::ThrottledSource;
use slotmap::SecondaryMap;

use crate::dispatch::{self, Dispatcher};
use crate::flow;
use crate::peers::PeerKey;
use crate::routing::Budget;
use crate::settings::Settings;
use crate::stages::Stages;
use crate::state::{Output, State};
pub use status::Throughput;

/// The interval of the periodic work, unless that is more than half a round or less than 1/16.
const TICK_S: f64 = 0.1;
/// The least interval of the periodic work per peer, which is about 20 times what a peer costs it.
const MIN_TICK_S_PER_PEER: f64 = 1e-5;
/// The number of versions for which one tick starts stages.
const STAGED_VERSION_COUNT: usize = 4;
/// The steps of the flows that may run without a pause, for all versions together.
const FLOW_BURST_STEP_COUNT: f64 = 100.0;
/// The longest time for which a search waits until all demand has been indexed.
const MAX_INDEXING_DELAY_S: f64 = 0.25;
/// The number of requests whose indexing can take that long.
const INDEXING_BACKLOG_COUNT: usize = 128;
/// The number of a receiver's first lost segments for which it waits at detached nodes.
const MAX_SCANNED_SEGMENT_COUNT: usize = 1024;

/// The demand for a run of cells.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RegionDemand {
    /// The largest number of requests that wait for a source of one cell.
    pub waiting_request_count: u32,
    /// The largest number of relays that offer one cell.
    pub relay_count: u32,
}

/// Plans the transfers of one leader's term.
///
/// After a batch of events, and at [`poll_timeout`](Self::poll_timeout), call
/// [`run_step`](Self::run_step) until it returns `false`, and send every
/// [`poll_output`](Self::poll_output). Events may be handled between any two steps. Events about an
/// unknown peer or version are ignored, and equal inputs give equal outputs unless it searches on
/// several threads.
#[derive(Debug)]
pub struct Planner {
    state: State,
    dispatcher: Dispatcher,
    stages: Stages,
    /// The selected bytes that each receiver has reported.
    held_bytes: SecondaryMap<PeerKey, u64>,
    index_queue: VecDeque<PeerKey>,
    flow_queue: VecDeque<VersionId>,
    /// The index of the active version for which stages were last started.
    staged_index: usize,
    /// The time from which the flows may run their next step.
    flow_step_at: f64,
    next_tick_at: Option<Duration>,
    /// The requests that have joined since the last tick, and those of them that are not small.
    joined_count: usize,
    joined_bulk_count: usize,
}

impl Planner {
    /// Returns a planner without versions or peers. `term` fences its assignments.
    pub fn new(term: u64) -> Self {
        Self::with_settings(term, Settings::default())
    }

    /// Returns a planner with another policy than the default.
    pub fn with_settings(term: u64, settings: Settings) -> Self {
        Self {
            state: State::new(term, settings),
            dispatcher: Dispatcher::default(),
            stages: Stages::default(),
            held_bytes: SecondaryMap::new(),
            index_queue: VecDeque::new(),
            flow_queue: VecDeque::new(),
            staged_index: 0,
            flow_step_at: f64::NEG_INFINITY,
            next_tick_at: None,
            joined_count: 0,
            joined_bulk_count: 0,
        }
    }

    /// Does a bounded amount of work, and returns whether more is pending.
    pub fn run_step(&mut self, now: Duration) -> bool {
        self.state.now = now.as_secs_f64();
        let is_tick = self.next_tick_at.is_some_and(|time| time <= now);
        if is_tick && !self.has_orphans() {
            // Stages are sized for the demand, so they wait until it has stopped growing quickly.
            let is_stable = 20 * self.joined_bulk_count <= self.state.time_scale.active_count;
            if !self.state.update_estimates() {
                return true;
            }
            self.run_tick(now, is_stable);
        }
        if self.has_orphans() {
            self.dispatcher.replace_orphans(&mut self.state);
        } else {
            self.dispatcher.serve_small_requests(&mut self.state);
            let indexed = self.index_queue.pop_front();
            if let Some(key) = indexed.filter(|&key| self.state.peers.contains(key)) {
                let layout = &self.state.versions[&self.state.index[key].version].layout;
                let has_backlog = self.index_queue.len() >= INDEXING_BACKLOG_COUNT;
                self.state.index.run_step(key, layout, has_backlog);
                self.queue_receiver(key);
            }
            // Idle workers repeat their snapshots, so an overloaded leader never ends its indexing.
            let deadline = self.state.now - MAX_INDEXING_DELAY_S;
            if indexed.is_none() || is_tick || self.dispatcher.has_receiver_queued_before(deadline)
            {
                self.run_flow_step();
                self.index_queue
                    .extend(self.dispatcher.run_step(&mut self.state));
            }
        }
        self.dispatcher.has_work(&self.state) || self.is_indexing() || self.has_flow_step()
    }

    /// Records that the caller's thread has worked for `duration`. Searches shrink while it is busy.
    pub fn record_busy_time(&mut self, duration: Duration) {
        self.state.load.record_busy_time(duration.as_secs_f64());
    }

    /// Returns the next command and its recipient.
    pub fn poll_output(&mut self) -> Option<(PeerId, Output)> {
        self.state.outputs.pop_front()
    }

    /// Returns the time at which [`run_step`](Self::run_step) has work without any new event.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let batch_at = self.dispatcher.get_batch_time(&self.state);
        // Rounding down would end the wait before the batch is due.
        let batch_at =
            batch_at.map(|time| Duration::from_secs_f64(time) + Duration::from_micros(1));
        self.next_tick_at.into_iter().chain(batch_at).min()
    }

    /// Returns whether a snapshot is waiting to be indexed.
    pub fn is_indexing(&self) -> bool {
        !self.index_queue.is_empty()
    }

    /// Returns whether searches run in batches, on several threads.
    pub fn is_batching(&self) -> bool {
        dispatch::is_batching(&self.state)
    }

    /// Returns whether assignments of a removed source are waiting to be replaced.
    pub fn has_orphans(&self) -> bool {
        self.dispatcher.has_orphans()
    }

    /// Assigns some of the cells of `peer` that only relays can serve, whatever else it has queued.
    /// It so receives their bytes before it reports the rest, and before the relays leave.
    pub fn assign_lost_cells(&mut self, now: Duration, peer: PeerId) {
        self.state.now = now.as_secs_f64();
        if let Some(key) = self.find_receiver(peer) {
            self.dispatcher.assign_lost_cells(&mut self.state, key);
        }
    }

    /// Lets `peer` wait for the throttled nodes that are detached, and store lost cells that it may pull now.
    pub fn update_direct_slots(&mut self, now: Duration, peer: PeerId) {
        if !self.state.gates.has_throttles() {
            return;
        }
        let Some(key) = self.find_receiver(peer) else {
            return;
        };
        let (gates, request) = (&mut self.state.gates, &self.state.index[key]);
        let version = &self.state.versions[&request.version];
        let is_needed = |node| {
            (request.entries.iter())
                .flat_map(|entry| {
                    let lost = entry.get_admitted() & !version.get_stored_cells(entry.region);
                    version.layout.iter_segments(entry.region, lost)
                })
                .take(MAX_SCANNED_SEGMENT_COUNT)
                .any(|(segment, _)| version.storage.is_placed_on(segment, node))
        };
        gates.update_direct_slots(now.as_secs_f64(), key, is_needed);
    }

    /// Returns the nodes whose receivers are limited, and whether `peer` is one of those.
    pub fn list_throttled(&self, now: Duration, peer: PeerId) -> Vec<ThrottledSource> {
        if !self.state.gates.has_throttles() {
            return Vec::new();
        }
        let list = |key| self.state.list_throttled(now.as_secs_f64(), key);
        self.find_receiver(peer).map(list).unwrap_or_default()
    }

    fn find_receiver(&self, peer: PeerId) -> Option<PeerKey> {
        self.state
            .peers
            .find_key(peer)
            .filter(|&key| self.state.index.get(key).is_some())
    }

    /// Queues the search of a receiver, and the indexing of further cells if it has too few.
    fn queue_receiver(&mut self, key: PeerKey) {
        if self.state.index.needs_step(key) {
            self.index_queue.push_back(key);
        }
        self.dispatcher.queue_receiver(self.state.now, key);
    }

    /// Indexes a new request at once if it is small, so that it waits for no large one.
    fn start_small_request(&mut self, key: PeerKey) {
        let state = &mut self.state;
        if Budget::compute(state, key).is_small {
            let layout = &state.versions[&state.index[key].version].layout;
            state.index.run_step(key, layout, false);
            self.dispatcher.queue_small_request(state.now, key);
        }
    }

    /// Records that `key` has started to miss cells. The estimates are updated at once whenever the
    /// number of requests has doubled.
    fn record_demand(&mut self, now: Duration, key: PeerKey) {
        let version = self.state.index[key].version;
        if !self.state.active_versions.contains(&version) {
            self.state.active_versions.push(version);
        }
        self.state.join_job(key);
        self.joined_count += 1;
        self.joined_bulk_count += usize::from(!Budget::compute(&self.state, key).is_small);
        if self.joined_count > self.state.time_scale.active_count || self.next_tick_at.is_none() {
            self.next_tick_at = Some(now);
        }
    }

    /// Does the periodic work that follows an update of the estimates.
    fn run_tick(&mut self, now: Duration, is_stable: bool) {
        (self.joined_count, self.joined_bulk_count) = (0, 0);
        let state = &mut self.state;
        let changes = state.gates.update_throttles(state.now);
        self.dispatcher.apply_slot_changes(state, changes);
        self.dispatcher.offer_free_slots(state);
        for &id in &state.active_versions {
            let get_rate = |holder| state.network.get_uplink(holder).bytes_per_s;
            if state.settings.first_copy_flow
                && let Some(version) = state.versions.get_mut(&id)
                && version
                    .first_copies
                    .start_solve(state.now, &version.storage, get_rate)
            {
                self.flow_queue.push_back(id);
            }
        }
        if state.settings.staging && is_stable {
            for _ in 0..state.active_versions.len().min(STAGED_VERSION_COUNT) {
                self.staged_index = (self.staged_index + 1) % state.active_versions.len();
                let id = state.active_versions[self.staged_index];
                if state.settings.union_stages {
                    self.stages.stage_unions(state, id);
                }
                self.stages.stage_hot_cells(state, id);
            }
        }
        for key in self.stages.stop_unused(state) {
            self.dispatcher.remove_peer(state, key);
        }
        let is_active = !state.active_versions.is_empty();
        if is_active {
            self.dispatcher.queue_periodic_searches(state);
        }
        let interval_s = (TICK_S * state.time_scale.get_scan_divisor().sqrt())
            .clamp(state.periodic_round_s / 16.0, state.periodic_round_s / 2.0)
            .max(TICK_S / 100.0)
            .max(MIN_TICK_S_PER_PEER * state.histories.len() as f64);
        self.next_tick_at = (is_active || !self.stages.is_empty())
            .then(|| now + Duration::from_secs_f64(interval_s));
    }

    fn has_flow_step(&self) -> bool {
        !self.flow_queue.is_empty() && self.flow_step_at <= self.state.now
    }

    fn run_flow_step(&mut self) {
        if !self.has_flow_step() {
            return;
        }
        let state = &mut self.state;
        let earliest = state.now - FLOW_BURST_STEP_COUNT * flow::PAUSE_S_PER_STEP;
        self.flow_step_at = self.flow_step_at.max(earliest) + flow::PAUSE_S_PER_STEP;
        if let Some(id) = self.flow_queue.pop_front()
            && let Some(version) = state.versions.get_mut(&id)
        {
            let inputs = flow::Inputs {
                version: id,
                layout: &version.layout,
                storage: &version.storage,
                index: &state.index,
                sampler: &state.sampler,
            };
            if version
                .first_copies
                .run_step(state.now, state.periodic_round_s, &inputs)
            {
                self.flow_queue.push_front(id);
            }
        }
    }
}
