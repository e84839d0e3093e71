//! The assignments in progress, and the load that they put on receivers and sources.

use cep_messages::dispatch::{Assignment, AssignmentId, Rank, WorkerCommand};
use slotmap::Key;
use smallvec::SmallVec;

use crate::cells::CellMask;
use crate::index::{EntryIndex, EntryRef};
use crate::peer::{Peer, PeerKey};
use crate::planner::{Output, Planner};

/// The bytes that a relay receives before it forwards them.
pub const BLOCK_BYTES: f64 = 16_384.0;

/// The delay from which an assignment may be stalled by its receiver.
const STALLED_ROUNDS: f64 = 2.0;

/// The incomplete cells of an assignment in one region.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub entry: EntryIndex,
    pub cells: CellMask,
    /// The mean wire bytes per cell.
    pub cell_bytes: u64,
}

impl Piece {
    pub fn count_bytes(&self) -> u64 {
        self.cell_bytes * u64::from(self.cells.count_ones())
    }
}

pub type Pieces = SmallVec<[Piece; 2]>;

/// An assignment that has not ended.
#[derive(Clone, Debug)]
pub struct ActiveAssignment {
    pub id: AssignmentId,
    /// May have been removed. It is the null key if the assignment has been adopted from an earlier
    /// term before its source has joined.
    pub source: PeerKey,
    /// The peer whose backlog includes this assignment, or the null key.
    pub link_owner: PeerKey,
    pub is_direct: bool,
    /// Whether it only ends a stall. Its receiver then still counts as idle.
    pub is_keep_alive: bool,
    /// The number of relays above this assignment that were still receiving its cells.
    pub depth: u32,
    pub pieces: Pieces,
    pub issued_at: f64,
    /// The estimated time of completion.
    pub due_at: f64,
    /// The earliest time at which a second source is looked for.
    pub share_at: f64,
}

impl ActiveAssignment {
    pub fn count_bytes(&self) -> u64 {
        self.pieces.iter().map(Piece::count_bytes).sum()
    }

    pub fn get_cells(&self, entry: EntryIndex) -> CellMask {
        let pieces = self.pieces.iter().filter(|piece| piece.entry == entry);
        pieces.fold(0, |cells, piece| cells | piece.cells)
    }
}

/// An assignment that the dispatcher has decided on.
#[derive(Debug)]
pub struct Draft {
    pub source: PeerKey,
    pub fallbacks: SmallVec<[PeerKey; 4]>,
    pub pieces: Pieces,
    pub priority: u8,
    /// A replacement has the lowest rank, so that the children of its receiver keep waiting.
    pub is_replacement: bool,
    pub parent: Option<Parent>,
}

/// The assignment under which a relay is still receiving the cells that it forwards.
#[derive(Clone, Copy, Debug)]
pub struct Parent {
    pub due_at: f64,
    pub depth: u32,
}

impl Planner {
    pub(crate) fn create_piece(&self, target: EntryRef, cells: CellMask) -> Piece {
        let request = &self.requests[target.request];
        let version = &self.versions[&request.version];
        let region = self.get_entry(target).region;
        let selected_bytes = version.count_selected_bytes(&request.selection, region, cells);
        let wire_bytes = selected_bytes as f64 * request.get_shape().overhead_factor;
        Piece {
            entry: target.index,
            cells,
            cell_bytes: wire_bytes as u64 / u64::from(cells.count_ones()) + 1,
        }
    }

    /// Records an assignment for `key`, and adds it to the receiver's next message.
    pub(crate) fn issue_assignment(&mut self, key: PeerKey, draft: Draft) {
        let get_source = |source: PeerKey| self.peers[source].get_source();
        let source = get_source(draft.source).expect("only peers with an address are sources");
        let fallbacks = draft
            .fallbacks
            .iter()
            .copied()
            .filter_map(get_source)
            .collect();
        let (term, sequence) = (self.term, self.allocate_sequence_number());
        let id = AssignmentId { term, sequence };
        let order = if draft.is_replacement { 0 } else { sequence };
        let request = &mut self.requests[key];
        request.coverages.get_mut().record_assignment();
        let cells = request.collect_cells(&draft.pieces);
        request.unsent_assignments.push(Assignment {
            id,
            rank: Rank { term, order },
            priority: draft.priority,
            cells,
            source,
            fallbacks,
        });
        self.add_assignment(key, id, draft.source, draft.pieces, draft.parent);
    }

    /// Records an assignment that `key` has, or is about to get.
    pub(crate) fn add_assignment(
        &mut self,
        key: PeerKey,
        id: AssignmentId,
        source: PeerKey,
        pieces: Pieces,
        parent: Option<Parent>,
    ) {
        let link_owner = self
            .uplinks
            .get(source)
            .map_or(source, |uplink| uplink.owner);
        let mut assignment = ActiveAssignment {
            id,
            source,
            link_owner,
            is_direct: self.holders.contains_key(source),
            is_keep_alive: false,
            depth: parent.map_or(0, |parent| parent.depth + 1),
            pieces,
            issued_at: self.now,
            due_at: self.now,
            share_at: self.now,
        };
        self.add_load(key, &assignment);
        let request = &self.requests[key];
        let mut rounds = self.get_download_rounds(request, request.assigned_bytes);
        if self.peers.contains_key(source) {
            rounds = rounds.max(self.get_upload_rounds(source));
            self.peers[source].receivers.push(key);
            self.requests[key].record_connection(source, self.now);
        }
        assignment.due_at = self.now + rounds * self.pace.round_s;
        if let Some(parent) = parent {
            let forwarded_at =
                self.estimate_forwarded_at(source, parent.due_at, assignment.count_bytes() as f64);
            self.peers[link_owner].forwarded_at = forwarded_at;
            assignment.due_at = assignment.due_at.max(forwarded_at);
        }
        for piece in &assignment.pieces {
            self.update_entry(EntryRef::new(key, piece.entry), |entry| {
                entry.assigned |= piece.cells;
            });
        }
        self.requests[key].assignments.push(assignment);
    }

    /// Returns the time at which `relay` has forwarded `bytes` that it has received at `due_at`.
    pub(crate) fn estimate_forwarded_at(&self, relay: PeerKey, due_at: f64, bytes: f64) -> f64 {
        let rate = self.get_upload_rate(relay);
        let hop_s = self.settings.hop_rounds * self.pace.round_s + bytes.min(BLOCK_BYTES) / rate;
        let owner = &self.peers[self.uplinks[relay].owner];
        (due_at + hop_s).max(owner.forwarded_at + bytes / rate)
    }

    /// Removes the assignments of `key` that satisfy `predicate`, and returns them. Their cells are
    /// needed again unless another assignment has them.
    pub(crate) fn remove_assignments(
        &mut self,
        key: PeerKey,
        mut predicate: impl FnMut(&ActiveAssignment) -> bool,
    ) -> Vec<ActiveAssignment> {
        let request = &mut self.requests[key];
        let removed: Vec<_> = request
            .assignments
            .extract_if(.., |assignment| predicate(assignment))
            .collect();
        for assignment in &removed {
            self.subtract_load(key, assignment, assignment.count_bytes());
            if let Some(source) = self.peers.get_mut(assignment.source)
                && let Some(index) = source.receivers.iter().position(|&other| other == key)
            {
                source.receivers.swap_remove(index);
            }
            for piece in &assignment.pieces {
                let assigned = self.requests[key]
                    .assignments
                    .iter()
                    .fold(0, |cells, other| cells | other.get_cells(piece.entry));
                self.update_entry(EntryRef::new(key, piece.entry), |entry| {
                    entry.assigned = assigned;
                });
            }
            if !assignment.is_keep_alive {
                self.requests[key].dispatch.last_active_at = self.now;
            }
        }
        removed
    }

    /// Removes the cells that are no longer missing from the assignments of `key`, and offers the
    /// capacity that this frees to other receivers.
    pub(crate) fn trim_assignments(&mut self, key: PeerKey) {
        let mut assignments = std::mem::take(&mut self.requests[key].assignments);
        for assignment in &mut assignments {
            let (old_bytes, entries) = (assignment.count_bytes(), &self.requests[key].entries);
            let first_piece = assignment.pieces.first();
            let region = first_piece.map(|piece| entries[piece.entry as usize].region);
            assignment.pieces.retain(|piece| {
                piece.cells &= entries[piece.entry as usize].missing;
                piece.cells != 0
            });
            let completed_bytes = old_bytes - assignment.count_bytes();
            if let Some(region) = region.filter(|_| completed_bytes > 0) {
                self.subtract_load(key, assignment, completed_bytes);
                self.offer_source(assignment.source, region);
            }
        }
        self.requests[key].assignments = assignments;
        self.remove_assignments(key, |assignment| assignment.pieces.is_empty());
    }

    /// Stretches the expected duration of every assignment by `factor`.
    pub(crate) fn scale_due_times(&mut self, factor: f64) {
        for peer in self.peers.values_mut() {
            peer.forwarded_at = self.now + (peer.forwarded_at - self.now) * factor;
        }
        for assignment in self
            .requests
            .values_mut()
            .flat_map(|request| &mut request.assignments)
        {
            assignment.due_at =
                assignment.issued_at + (assignment.due_at - assignment.issued_at) * factor;
        }
    }

    /// Sends the new assignments and revocations of `key` in one message.
    pub(crate) fn flush_commands(&mut self, key: PeerKey) {
        let request = &mut self.requests[key];
        if request.unsent_assignments.is_empty() && request.unsent_revocations.is_empty() {
            return;
        }
        let command = WorkerCommand::Assign {
            assignments: std::mem::take(&mut request.unsent_assignments),
            revocations: std::mem::take(&mut request.unsent_revocations),
            report_interval_ms: (self.pace.round_s * 1000.0) as u32,
        };
        self.outputs
            .push_back((self.peers[key].id, Output::Worker(command)));
    }

    fn add_load(&mut self, key: PeerKey, assignment: &ActiveAssignment) {
        let bytes = assignment.count_bytes();
        let direct_bytes = if assignment.is_direct { bytes } else { 0 };
        self.requests[key].assigned_bytes += bytes;
        self.requests[key].direct_bytes += direct_bytes;
        if let Some(uplink) = self.uplinks.get_mut(assignment.link_owner) {
            if uplink.backlog_bytes == 0 {
                self.peers[assignment.link_owner]
                    .meter
                    .end_idle_time(self.now);
            }
            uplink.backlog_bytes += bytes;
        }
        if let Some(holder) = self.holders.get_mut(assignment.source) {
            holder.direct_bytes += bytes;
        }
    }

    fn subtract_load(&mut self, key: PeerKey, assignment: &ActiveAssignment, bytes: u64) {
        let direct_bytes = if assignment.is_direct { bytes } else { 0 };
        self.requests[key].assigned_bytes -= bytes;
        self.requests[key].direct_bytes -= direct_bytes;
        self.subtract_backlog(assignment, bytes);
    }

    fn subtract_backlog(&mut self, assignment: &ActiveAssignment, bytes: u64) {
        if let Some(uplink) = self.uplinks.get_mut(assignment.link_owner) {
            uplink.backlog_bytes -= bytes;
        }
        if let Some(holder) = self.holders.get_mut(assignment.link_owner) {
            holder.direct_bytes -= if assignment.is_direct { bytes } else { 0 };
            self.queue_holder(assignment.link_owner);
        }
    }

    /// Stops counting as load of their sources the assignments that are late because of their
    /// receiver: it has not reported since `silent_since`, or the source reports free capacity. A
    /// paused or slow receiver thus leaves no source idle.
    pub(crate) fn release_stalled_assignments(&mut self, silent_since: f64) {
        let deadline = self.now - STALLED_ROUNDS * self.pace.round_s;
        let has_capacity = |owner: &Peer| {
            owner.meter.report_expected_since > deadline && !owner.meter.is_saturated()
        };
        let mut released = Vec::new();
        for request in self.requests.values_mut() {
            let is_silent = request.downlink.reported_at < silent_since;
            for assignment in &mut request.assignments {
                if assignment.due_at < deadline
                    && let Some(owner) = self.peers.get(assignment.link_owner)
                    && (is_silent && assignment.due_at < silent_since || has_capacity(owner))
                {
                    released.push(assignment.clone());
                    assignment.link_owner = PeerKey::null();
                }
            }
        }
        for assignment in released {
            self.subtract_backlog(&assignment, assignment.count_bytes());
        }
    }
}
