//! Applies the reports of receivers and holders.

use std::hash::BuildHasher;
use std::time::Duration;

use cep_layout::{PeerId, RangeSet};
use cep_messages::dispatch::{
    Assignment, AssignmentResult, Progress, Shortfall, ShortfallCause, Snapshot, UploadLoad,
    WorkerReport,
};
use rustc_hash::FxBuildHasher;

use crate::assignments::{Piece, Pieces};
use crate::cells::{CellMask, RegionId};
use crate::peer::{Backoff, PeerKey};
use crate::planner::Planner;
use crate::request::Exclusion;

/// The age at which an assignment that a snapshot does not know counts as lost.
const MAX_TRANSIT_S: f64 = 1.0;
/// The number of a snapshot's assignments that count as load. Cells of further ones are assigned
/// again, which moves no byte twice.
const MAX_ADOPTED_ASSIGNMENT_COUNT: usize = 256;
/// The backlog from which a source takes no cells that a relay lacked. They then wait like others.
const REASSIGNMENT_LIMIT_ROUNDS: f64 = 5.0;
/// The number of regions of a report in which its new cells are offered to waiting receivers.
const OFFERED_REGION_COUNT: usize = 2;
/// The time after which a holder is asked again for cells that it lacked, since it may be repaired.
const HOLDER_EXCLUSION_S: f64 = 5.0;

impl Planner {
    /// Applies a report of a worker or a stage.
    pub fn handle_report(&mut self, now: Duration, peer: PeerId, report: &WorkerReport) {
        self.set_time(now);
        let key = self.keys.get(&peer).copied().unwrap_or_default();
        let Some(request) = self.requests.get(key) else {
            return;
        };
        match report {
            WorkerReport::Snapshot(snapshot) => {
                let was_complete = request.missing_cell_count == 0;
                self.apply_snapshot(key, snapshot);
                if was_complete && self.requests[key].missing_cell_count > 0 {
                    self.record_demand(now, key);
                }
            }
            WorkerReport::Progress(_) if request.shape.is_none() => {}
            WorkerReport::Progress(progress) => self.apply_progress(key, progress),
        }
    }

    /// Applies the upload counters of a holder.
    pub fn handle_upload_load(&mut self, now: Duration, peer: PeerId, load: UploadLoad) {
        self.set_time(now);
        if let Some(key) = self.find_holder(peer) {
            self.record_upload_load(key, load);
        }
    }

    fn apply_snapshot(&mut self, key: PeerKey, snapshot: &Snapshot) {
        if self.requests[key].shape.is_none() {
            let dispatch = &mut self.requests[key].dispatch;
            (dispatch.attached_at, dispatch.last_active_at) = (self.now, self.now);
            dispatch.progressed_at = self.now - snapshot.idle_time.as_secs_f64();
            dispatch.progressed_bytes = snapshot.held_bytes;
        }
        let cells_hash = FxBuildHasher.hash_one((&snapshot.missing_cells, &snapshot.held_cells));
        let is_unchanged = self.requests[key].snapshot_hash.replace(cells_hash) == Some(cells_hash);
        // These leave only now, however long ago they were issued.
        let unsent = &self.requests[key].unsent_assignments;
        let unsent_ids: Vec<_> = unsent.iter().map(|assignment| assignment.id).collect();
        self.flush_commands(key);
        let previous = self.remove_assignments(key, |_| true);
        let request = &self.requests[key];
        let in_transit: Vec<_> = previous
            .iter()
            .filter(|assignment| Some(assignment.id) > snapshot.last_assignment)
            .filter(|assignment| {
                self.now - assignment.issued_at < MAX_TRANSIT_S
                    || unsent_ids.contains(&assignment.id)
            })
            .filter(|assignment| self.peers.contains_key(assignment.source))
            .map(|assignment| (assignment, request.collect_cells(&assignment.pieces)))
            .collect();

        if is_unchanged {
            self.queue_receiver(key)
        } else {
            self.start_indexing(key, snapshot)
        }
        for (assignment, cells) in in_transit {
            let pieces = self.create_missing_pieces(key, &cells);
            if !pieces.is_empty() {
                self.add_assignment(key, assignment.id, assignment.source, pieces, None);
                let restored = self.requests[key].assignments.last_mut();
                restored.expect("it has just been added").issued_at = assignment.issued_at;
            }
        }
        for assignment in snapshot
            .assignments
            .iter()
            .take(MAX_ADOPTED_ASSIGNMENT_COUNT)
        {
            self.adopt_assignment(key, assignment);
        }
        if self.requests[key].is_stage {
            self.adopt_stage_cells(key, &snapshot.missing_cells.union(&snapshot.held_cells));
        }
    }

    fn adopt_assignment(&mut self, key: PeerKey, assignment: &Assignment) {
        let source = self.keys.get(&assignment.source.peer).copied();
        let source = source.filter(|&source| self.peers[source].address.is_some());
        let pieces = self.create_missing_pieces(key, &assignment.cells);
        if !pieces.is_empty() {
            self.add_assignment(key, assignment.id, source.unwrap_or_default(), pieces, None);
        }
    }

    fn collect_masks(&self, key: PeerKey, cells: &RangeSet) -> Vec<(RegionId, CellMask)> {
        let version = &self.versions[&self.requests[key].version];
        version.iter_masks(cells).collect()
    }

    /// Returns the missing ones of `cells`. Their bytes are estimated, which keeps a rebuild short.
    fn create_missing_pieces(&mut self, key: PeerKey, cells: &RangeSet) -> Pieces {
        let mut pieces = Pieces::new();
        for (region, cells) in self.collect_masks(key, cells) {
            let target = self.get_or_insert_entry(key, region);
            let missing = cells & self.get_entry(target).missing;
            if missing != 0 {
                pieces.push(Piece {
                    entry: target.index,
                    cells: missing,
                    cell_bytes: self.requests[key].get_shape().cell_bytes as u64 + 1,
                });
            }
        }
        pieces
    }

    fn apply_progress(&mut self, key: PeerKey, progress: &Progress) {
        self.record_download(key, progress);
        let request = &mut self.requests[key];
        request.held_bytes = progress.held_bytes;
        let dispatch = &mut request.dispatch;
        if std::mem::replace(&mut dispatch.progressed_bytes, progress.held_bytes)
            < progress.held_bytes
        {
            dispatch.progressed_at = self.now;
        }
        let completed_masks = self.collect_masks(key, &progress.completed_cells);
        for &(region, cells) in &completed_masks {
            let target = self.get_or_insert_entry(key, region);
            let completed = cells & self.get_entry(target).missing;
            self.update_entry(target, |entry| {
                entry.missing &= !cells;
                entry.held |= cells;
            });
            let request = &mut self.requests[key];
            request.snapshot_hash = None;
            request.missing_cell_count -= u64::from(completed.count_ones());
            if completed != 0 && request.entries[target.index as usize].missing == 0 {
                request.complete_entries.push_back(target.index);
                request.exclusions.remove(&region);
            }
        }
        if !self.requests[key].is_stage {
            self.record_upload_load(key, progress.upload);
            self.update_uplink_reservation(key);
        }
        for result in &progress.ended_assignments {
            self.record_result(key, result);
        }
        self.trim_assignments(key);
        let results = &progress.ended_assignments;
        let incomplete = self.remove_assignments(key, |assignment| {
            results.iter().any(|result| result.id == assignment.id)
        });
        let mut shortfalls = results.iter().flat_map(|result| &result.shortfalls);
        let has_failure = shortfalls.any(|shortfall| shortfall.cause == ShortfallCause::Failed);
        let limit_rounds = if has_failure {
            f64::INFINITY
        } else {
            REASSIGNMENT_LIMIT_ROUNDS
        };
        // The report of a failure can arrive between a source's removal and its orphans' turn.
        let has_orphan = incomplete
            .iter()
            .any(|assignment| !self.peers.contains_key(assignment.source));
        self.reassign(key, &incomplete, (!has_orphan).then_some(limit_rounds));
        if has_failure || has_orphan {
            self.flush_commands(key);
        }
        self.resume_indexing(key);
        self.queue_receiver(key);
        for &(region, _) in self.sample(&completed_masks, OFFERED_REGION_COUNT) {
            self.offer_source(key, region);
        }
    }

    fn record_result(&mut self, key: PeerKey, result: &AssignmentResult) {
        let request = &mut self.requests[key];
        let assignment = request
            .assignments
            .iter()
            .find(|active| active.id == result.id);
        let has_failed = |shortfall: &Shortfall| shortfall.cause == ShortfallCause::Failed;
        if let Some(source) = assignment.map(|assignment| assignment.source)
            && result.source_bytes > 0
            && !result.shortfalls.iter().any(has_failed)
        {
            request.failures.remove(&source);
            if let Some(peer) = self.peers.get_mut(source) {
                peer.failures = Backoff::default();
                self.uplinks[source].failing_until = 0.0;
            }
        }
        for shortfall in &result.shortfalls {
            if let Some(&source) = self.keys.get(&shortfall.peer) {
                self.record_shortfall(key, source, shortfall);
            }
        }
    }

    fn record_shortfall(&mut self, key: PeerKey, source: PeerKey, shortfall: &Shortfall) {
        let now = self.now;
        let until = match shortfall.cause {
            ShortfallCause::Failed => {
                let failures = &mut self.requests[key].failures;
                failures.retain(|&other, _| self.peers.contains_key(other));
                let backoff = failures.entry(source).or_default();
                if !backoff.is_active(now) {
                    backoff.record_failure(now);
                    self.uplinks[source].failing_until = self.peers[source].record_failure(now);
                }
                return;
            }
            ShortfallCause::Unready => now + self.pace.round_s.min(HOLDER_EXCLUSION_S),
            ShortfallCause::Exhausted if self.holders.contains_key(source) => {
                now + HOLDER_EXCLUSION_S
            }
            ShortfallCause::Exhausted => f64::INFINITY,
        };
        for (region, cells) in self.collect_masks(key, &shortfall.cells) {
            let exclusion = Exclusion {
                source,
                cells,
                until,
            };
            self.requests[key].add_exclusion(region, exclusion, now);
        }
    }
}
