//! Applies the reports of receivers and holders.

use std::time::Duration;

use cep_layout::{PeerId, RangeSet};
use cep_messages::dispatch::{
    AssignmentId, AssignmentResult, Progress, Shortfall, ShortfallCause, Snapshot, UploadLoad,
    WorkerReport,
};
use cep_messages::liveness::MAX_WATCHED_NODE_COUNT;

use super::Planner;
use crate::assignments::{ActiveAssignment, Piece, Pieces};
use crate::cells::{CellMask, RegionId};
use crate::dispatch;
use crate::history::Exclusion;
use crate::index::Role;
use crate::network::Observation;
use crate::peers::PeerKey;
use crate::routing::{MAX_ASSIGNMENT_COUNT, RECOVERY_BUDGET_ROUNDS, REPLACEMENT_BUDGET_ROUNDS};
use crate::state::State;

/// The age at which an assignment that a snapshot does not know counts as lost.
const MAX_TRANSIT_S: f64 = 1.0;
/// The stretched rounds that are added to that age.
const MAX_WAIT_ROUNDS: f64 = 2.0;
/// The time after which a holder is asked again for cells that it lacked, since it may be repaired.
const HOLDER_EXCLUSION_S: f64 = 5.0;

impl Planner {
    /// Applies a report of a worker or a stage.
    pub fn handle_report(&mut self, now: Duration, peer: PeerId, report: &WorkerReport) {
        self.state.now = now.as_secs_f64();
        let Some(key) = self.find_receiver(peer) else {
            return;
        };
        let was_complete = self.state.index[key].missing_cell_count == 0;
        match report {
            WorkerReport::Snapshot(snapshot) => self.apply_snapshot(key, snapshot),
            WorkerReport::Progress(_) if !self.state.index[key].has_snapshot => {}
            WorkerReport::Progress(progress) => self.apply_progress(key, progress),
            WorkerReport::LateAnswers(addresses) => {
                let state = &mut self.state;
                for &address in addresses {
                    let changes = state.gates.record_late_answer(state.now, address, key);
                    self.dispatcher.apply_slot_changes(state, changes);
                }
            }
            WorkerReport::Answers(addresses) => {
                for &address in addresses {
                    self.state.gates.record_answer(self.state.now, address);
                }
            }
            WorkerReport::Download(_) => {}
            WorkerReport::Unreachable(nodes) => {
                let failed_nodes = &mut self.state.histories[key].failed_nodes;
                if failed_nodes.len() < MAX_WATCHED_NODE_COUNT {
                    failed_nodes.extend(nodes.current.iter().chain(&nodes.earlier));
                }
                self.state.histories[key]
                    .unreachable_nodes
                    .clone_from(&nodes.current);
            }
        }
        if was_complete && self.state.index[key].missing_cell_count > 0 {
            self.record_demand(now, key);
            self.start_small_request(key);
        }
    }

    /// Routes the cells whose holders the worker `peer` cannot reach through other nodes, and replaces
    /// routes that have failed. Returns whether the worker has a route or waits for one.
    pub fn reroute_cells(&mut self, now: Duration, peer: PeerId) -> bool {
        self.state.now = now.as_secs_f64();
        let Some(key) = self.find_receiver(peer) else {
            return false;
        };
        let state = &mut self.state;
        // A node gets a new key with each attachment.
        let history = &mut state.histories[key];
        let nodes = history.unreachable_nodes.iter();
        history.unreachable_holders = nodes
            .filter_map(|&node| state.peers.find_node(node))
            .collect();
        if state.now >= history.rerouted_until && history.unreachable_holders.is_empty() {
            history.route_search_at = state.now;
            return false;
        }
        self.stages.stage_unreachable_cells(state, key)
    }

    /// Applies the upload counters of a holder.
    pub fn handle_upload_load(&mut self, now: Duration, peer: PeerId, load: UploadLoad) {
        let state = &mut self.state;
        state.now = now.as_secs_f64();
        if let Some((key, _)) = state.peers.find_holder(peer) {
            let meter = state.network.find_upload_meter(key);
            let byte_count = meter.map_or(0, |meter| meter.count_new_bytes(load));
            state.gates.record_sent_bytes(state.now, key, byte_count);
            state
                .network
                .record_upload(state.now, &state.time_scale, key, load);
        }
    }

    fn apply_snapshot(&mut self, key: PeerKey, snapshot: &Snapshot) {
        let state = &mut self.state;
        self.held_bytes.insert(key, snapshot.held_bytes);
        // These leave only now, however long ago they were issued.
        let unsent_ids = self.dispatcher.outbox.list_unsent(key);
        self.dispatcher.outbox.flush(state, key);
        let mut in_transit = state.remove_assignments(key, |_| true);
        // A snapshot may also have waited for a loaded leader.
        let time_scale = state.get_time_scale(key);
        let wait_s = MAX_WAIT_ROUNDS * time_scale.round_s * f64::from(time_scale.is_stretched());
        in_transit.retain(|assignment| {
            Some(assignment.id) > snapshot.last_assignment
                && (state.now - assignment.issued_at < MAX_TRANSIT_S + wait_s
                    || unsent_ids.contains(&assignment.id))
                && !dispatch::is_orphan(state, assignment)
        });
        let layout = &state.versions[&state.index[key].version].layout;
        if state.index.set_cells(key, layout, snapshot) {
            self.index_queue.push_back(key);
        } else {
            self.dispatcher.queue_receiver(state.now, key);
        }
        for active in in_transit {
            let (source, cells) = (active.get_source(), dispatch::collect_cells(&active.pieces));
            adopt_assignment(state, key, (active.id, active.issued_at), source, &cells);
        }
        // Cells of further assignments are assigned again, which moves no byte twice.
        for assignment in snapshot.assignments.iter().take(3 * MAX_ASSIGNMENT_COUNT) {
            let source = state.peers.find_key(assignment.source.peer);
            let source = source.filter(|&source| state.peers.get_source(source).is_some());
            let (source, cells) = (source.unwrap_or_default(), &assignment.cells);
            adopt_assignment(state, key, (assignment.id, state.now), source, cells);
        }
        state.index.set_can_stage(key, snapshot.can_stage);
        if state.index[key].role == Role::Stage {
            let cells = snapshot.missing_cells.union(&snapshot.held_cells);
            self.stages.adopt_cells(state, key, &cells);
        }
    }

    fn apply_progress(&mut self, key: PeerKey, progress: &Progress) {
        let state = &mut self.state;
        let old_bytes = self.held_bytes.insert(key, progress.held_bytes);
        let new_bytes = progress.held_bytes.saturating_sub(old_bytes.unwrap_or(0));
        record_rates(state, key, progress, new_bytes);
        if new_bytes > 0 {
            state.histories[key].route_search_at = state.now;
        }
        let completed_masks = collect_masks(state, key, &progress.completed_cells);
        (state.index).prefetch(key, completed_masks.iter().map(|&(region, _)| region));
        for &(region, cells) in &completed_masks {
            if state.gates.has_throttles() && has_sourceless_cell(state, key, (region, cells)) {
                state.gates.record_direct_completion(state.now, key);
            }
            let layout = &state.versions[&state.index[key].version].layout;
            state.index.complete_cells(key, layout, (region, cells));
            trim_exclusions(state, key, region);
        }
        if let Some(change) = &progress.window {
            let layout = &state.versions[&state.index[key].version].layout;
            state.index.change_window(key, layout, change);
        }
        state.refresh_job(key);
        let results = &progress.ended_assignments;
        results
            .iter()
            .for_each(|result| record_result(state, key, result));
        let relieved_sources = state
            .assignments
            .trim((&mut state.index, &mut state.network), key);
        if state.index[key].role != Role::Stage {
            for &(source, _) in &relieved_sources {
                state.gates.record_completion(state.now, source, key);
            }
        }
        let mut ended = state.remove_assignments(key, |assignment| {
            assignment.pieces.is_empty() || results.iter().any(|result| result.id == assignment.id)
        });
        ended.retain(|assignment| !assignment.pieces.is_empty());
        let mut shortfalls = results.iter().flat_map(|result| &result.shortfalls);
        let has_failure = shortfalls.any(|shortfall| shortfall.cause == ShortfallCause::Failed);
        // The report of a failure can arrive between a source's removal and its orphans' replacement.
        let has_orphan = ended
            .iter()
            .any(|assignment| dispatch::is_orphan(state, assignment));
        let budget_rounds = match (has_orphan, has_failure) {
            (true, _) => f64::INFINITY,
            (_, true) => RECOVERY_BUDGET_ROUNDS,
            _ => REPLACEMENT_BUDGET_ROUNDS,
        };
        // A busy leader leaves the other cells to the next search, which needs fewer assignments.
        if !has_orphan && !has_failure && state.time_scale.is_leader_busy() {
            ended.retain(|assignment| is_awaited(state, key, assignment));
        }
        // With several unreachable replicas, there is always another one to assign.
        let is_stuck =
            !self.dispatcher.reassign(state, key, &ended, budget_rounds) || new_bytes == 0;
        if is_stuck && has_failure {
            self.stages.stage_unreachable_cells(state, key);
        }
        if has_failure || has_orphan {
            self.dispatcher.outbox.flush(state, key);
        }
        self.queue_receiver(key);
        let gained = self.state.sampler.sample(&completed_masks, 2);
        let gained = gained.map(|&(region, _)| (key, region));
        for (source, region) in relieved_sources.into_iter().chain(gained) {
            self.dispatcher.offer_source(&self.state, source, region);
        }
    }
}

/// Returns whether the consumer of the stream `key`, or a child of `key`, waits for `assignment`.
fn is_awaited(state: &State, key: PeerKey, assignment: &ActiveAssignment) -> bool {
    let overlaps = |other: &Piece| {
        (assignment.pieces.iter())
            .any(|it| it.region == other.region && it.cells & other.cells != 0)
    };
    let children = state.assignments[key].children.iter();
    (state.index[key].window.as_ref()).is_some_and(|window| window.is_ordered())
        || children
            .flat_map(|&child| &state.assignments[child].assignments)
            .filter(|active| active.is_cut_through && active.get_source() == key)
            .any(|active| active.pieces.iter().any(overlaps))
}

fn has_sourceless_cell(state: &State, key: PeerKey, (id, cells): (RegionId, CellMask)) -> bool {
    let region = state.index.find_region(state.index[key].version, id);
    let relayed = region.map_or(0, |region| region.relays.counts.select_positive());
    cells & !relayed & !state.get_version(key).get_stored_cells(id) != 0
}

fn collect_masks(state: &State, key: PeerKey, cells: &RangeSet) -> Vec<(RegionId, CellMask)> {
    state.get_version(key).layout.iter_masks(cells).collect()
}

/// Records an assignment that `key` has. Its bytes are estimated, which keeps a rebuild short.
fn adopt_assignment(
    state: &mut State,
    key: PeerKey,
    (id, issued_at): (AssignmentId, f64),
    source: PeerKey,
    cells: &RangeSet,
) {
    let mut pieces = Pieces::new();
    for (region, cells) in collect_masks(state, key, cells) {
        let layout = &state.versions[&state.index[key].version].layout;
        let entry = state.index.get_or_insert_entry(key, layout, region);
        let cells = cells & state.index[key].get_entry(entry).missing;
        let cell_bytes = state.index[key].shape.cell_bytes as u64 + 1;
        pieces.extend((cells != 0).then_some(Piece {
            entry,
            region,
            cells,
            cell_bytes,
        }));
    }
    if !pieces.is_empty() {
        let assignment = ActiveAssignment::new(id, pieces, issued_at);
        state.add_assignment(key, assignment, [(source, 1.0)]);
        state.histories[key].record_connection(source);
    }
}

/// Updates the estimates of the links of `key`, which has received `new_bytes` of its selection.
fn record_rates(state: &mut State, key: PeerKey, progress: &Progress, new_bytes: u64) {
    let time_scale = &state.jobs[state.index[key].share].time_scale;
    let mut assignments = state.assignments[key].assignments.iter();
    let observation = Observation {
        byte_count: new_bytes as f64 * state.index[key].shape.overhead_factor,
        peak_bytes_per_s: Some(progress.download_bytes_per_s as f64),
        is_late: assignments
            .any(|assignment| assignment.is_late_downstream(state.now, time_scale, &state.network)),
    };
    let network = &mut state.network;
    network.record_download(state.now, time_scale, key, observation);
    if state.index[key].role != Role::Stage {
        network.record_upload(state.now, time_scale, key, progress.upload);
    }
}

fn record_result(state: &mut State, key: PeerKey, result: &AssignmentResult) {
    let mut assignments = state.assignments[key].assignments.iter();
    let assignment = assignments.find(|active| active.id == result.id);
    let is_relayed =
        assignment.is_some_and(|active| state.index.get(active.get_source()).is_some());
    let has_failed = |shortfall: &Shortfall| shortfall.cause == ShortfallCause::Failed;
    if let Some(assignment) =
        assignment.filter(|_| result.source_bytes > 0 && !result.shortfalls.iter().any(has_failed))
    {
        let (source, history) = (assignment.get_source(), &mut state.histories[key]);
        history.retain_failures(|failed| failed != source && state.peers.contains(failed));
        if state.index.get(source).is_some() {
            history.record_relay_result(state.now, false);
        }
        state.network.record_success(state.now, source);
        record_round_trip(state, key, source, result.round_trip_us as f32 / 1e6);
    }
    // A relay may answer without ever having a byte: its address leads elsewhere, or its output is gone.
    if result.source_bytes == 0
        && !result.shortfalls.is_empty()
        && !result.shortfalls.iter().any(has_failed)
        && is_relayed
    {
        state.histories[key].record_relay_result(state.now, true);
    }
    for shortfall in &result.shortfalls {
        let Some(source) = state.peers.find_key(shortfall.peer) else {
            continue;
        };
        let duration_s = match shortfall.cause {
            ShortfallCause::Failed if state.gates.is_congested(state.now, source) => continue,
            ShortfallCause::Failed => {
                if state.histories[key].record_failure(state.now, source) {
                    state.network.record_failure(state.now, source);
                    if state.index.get(source).is_some() {
                        state.histories[key].record_relay_result(state.now, true);
                    }
                }
                continue;
            }
            ShortfallCause::Unready => state.get_time_scale(key).round_s.min(HOLDER_EXCLUSION_S),
            ShortfallCause::Exhausted if state.index.get(source).is_none() => HOLDER_EXCLUSION_S,
            ShortfallCause::Exhausted => f64::INFINITY,
        };
        for (region, cells) in collect_masks(state, key, &shortfall.cells) {
            let until = state.now + duration_s;
            let exclusion = Exclusion {
                source,
                cells,
                until,
            };
            state.histories[key].add_exclusion(region, exclusion);
            trim_exclusions(state, key, region);
        }
    }
}

/// Records the round trip from `key` to `source`. For a receiver without a shared location, it is the
/// only evidence of a saturated link between the two hosts.
fn record_round_trip(state: &mut State, key: PeerKey, source: PeerKey, round_trip_s: f32) {
    if round_trip_s == 0.0 || state.network.iter_locations(key).next().is_some() {
        return;
    }
    state.histories[key].record_round_trip(source, round_trip_s);
    // Near peers are rare in a sample, so a discovery serves both directions.
    if state.histories[key].is_near(round_trip_s)
        && let Some(history) = state.histories.get_mut(source)
        && !history.is_connected(key)
    {
        history.record_connection(key);
        history.record_round_trip(key, round_trip_s);
    }
}

fn trim_exclusions(state: &mut State, key: PeerKey, region: RegionId) {
    let missing = state.index[key]
        .find_entry(region)
        .map_or(0, |(_, entry)| entry.missing);
    state.histories[key].trim_exclusions(state.now, region, missing);
}
