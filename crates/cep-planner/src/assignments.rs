//! The assignments in progress. They mark cells in the index, and load the links of the network.

use cep_messages::dispatch::AssignmentId;
use slotmap::SecondaryMap;
use smallvec::SmallVec;

use crate::cells::{CellMask, RegionId};
use crate::index::{DemandIndex, EntryIndex};
use crate::network::{Network, Path};
use crate::peers::PeerKey;
use crate::time_scale::TimeScale;

/// The delay from which an assignment is evidence about its links.
pub const LATE_ROUNDS: f64 = 0.5;
/// The delay from which an assignment that is late because of its receiver loads no source.
const STALLED_ROUNDS: f64 = 2.0;
/// The delay from which it loads only a source that reports a saturated link. Its path may be broken.
const STUCK_ROUNDS: f64 = 6.0;

/// The incomplete cells of an assignment in one region.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub entry: EntryIndex,
    pub region: RegionId,
    pub cells: CellMask,
    /// The mean wire bytes per cell.
    pub cell_bytes: u64,
}

pub type Pieces = SmallVec<[Piece; 2]>;

pub fn count_bytes(pieces: &[Piece]) -> u64 {
    pieces
        .iter()
        .map(|piece| piece.cell_bytes * u64::from(piece.cells.count_ones()))
        .sum()
}

/// The load of an assignment on the path from one of its sources.
#[derive(Clone, Debug)]
pub struct Load {
    /// May have been removed. It is the null key if the assignment has been adopted from an earlier
    /// term before its source has attached.
    pub source: PeerKey,
    path: Path,
    byte_count: u64,
}

/// An assignment that has not ended.
#[derive(Clone, Debug)]
pub struct ActiveAssignment {
    pub id: AssignmentId,
    /// The first source, and the fallbacks that are expected to send bytes.
    pub loads: SmallVec<[Load; 1]>,
    pub pieces: Pieces,
    /// Has the [bit](get_entry_bit) of each entry in `pieces`, so that most lookups need not read those.
    entry_filter: u64,
    pub issued_at: f64,
    /// The estimated time of completion.
    pub due_at: f64,
    /// The earliest time at which a second source is looked for.
    pub share_at: f64,
    /// Whether it waits for cells that a relay is still receiving.
    pub is_cut_through: bool,
}

fn get_entry_bit(entry: EntryIndex) -> u64 {
    1 << (entry % u64::BITS)
}

impl ActiveAssignment {
    pub fn new(id: AssignmentId, pieces: Pieces, issued_at: f64) -> Self {
        Self {
            id,
            loads: SmallVec::new(),
            entry_filter: (pieces.iter()).fold(0, |bits, piece| bits | get_entry_bit(piece.entry)),
            pieces,
            issued_at,
            due_at: issued_at,
            share_at: issued_at,
            is_cut_through: false,
        }
    }

    pub fn get_source(&self) -> PeerKey {
        self.loads[0].source
    }

    pub fn get_cells(&self, entry: EntryIndex) -> CellMask {
        if self.entry_filter & get_entry_bit(entry) == 0 {
            return 0;
        }
        let pieces = self.pieces.iter().filter(|piece| piece.entry == entry);
        pieces.fold(0, |cells, piece| cells | piece.cells)
    }

    /// Returns whether it is late although no source is saturated or waiting for the cells.
    pub fn is_late_downstream(&self, now: f64, time_scale: &TimeScale, network: &Network) -> bool {
        let has_capacity = |load: &Load| {
            load.path.uplink == PeerKey::default()
                || network
                    .find_upload_meter(load.path.uplink)
                    .is_some_and(|meter| !meter.is_saturated())
        };
        now > self.due_at + LATE_ROUNDS * time_scale.round_s
            && !self.is_cut_through
            && self.loads.iter().all(has_capacity)
    }
}

/// The assignments of one peer.
#[derive(Debug, Default)]
pub struct Account {
    pub assignments: Vec<ActiveAssignment>,
    /// The incomplete bytes of `assignments`.
    pub assigned_bytes: u64,
    /// The last time at which it completed an assignment, or that of its attachment. An assignment
    /// that ends without its cells must not stop the growth of the budget for other cells.
    pub active_at: f64,
    /// The receiver of each load that has this peer as its source.
    pub children: Vec<PeerKey>,
    /// The time at which it has forwarded the cells that it is still receiving.
    pub forwarded_at: f64,
}

#[derive(Debug, Default)]
pub struct Assignments {
    accounts: SecondaryMap<PeerKey, Account>,
    count: usize,
}

impl std::ops::Index<PeerKey> for Assignments {
    type Output = Account;

    fn index(&self, key: PeerKey) -> &Account {
        &self.accounts[key]
    }
}

impl Assignments {
    /// Returns the number of the assignments of all peers.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn add_peer(&mut self, now: f64, key: PeerKey) {
        self.accounts.insert(key, Account::default());
        self.accounts[key].active_at = now;
    }

    /// Removes a peer that has no assignments, and returns the receiver of each load on it.
    pub fn remove_peer(&mut self, key: PeerKey) -> Vec<PeerKey> {
        self.accounts.remove(key).unwrap_or_default().children
    }

    /// Adds an assignment of `key`, whose `sources` each send a share of its bytes.
    pub fn insert(
        &mut self,
        (index, network): (&mut DemandIndex, &mut Network),
        now: f64,
        key: PeerKey,
        mut assignment: ActiveAssignment,
        sources: impl IntoIterator<Item = (PeerKey, f64)>,
    ) {
        let (total_bytes, job) = (count_bytes(&assignment.pieces), index[key].share);
        self.accounts[key].assigned_bytes += total_bytes;
        let mut duration_s =
            self.accounts[key].assigned_bytes as f64 / network.get_download_rate(key);
        for (source, share) in sources {
            let byte_count = (total_bytes as f64 * share) as u64;
            let path = network.add_load(now, source, (key, job), byte_count);
            assignment.loads.push(Load {
                source,
                path,
                byte_count,
            });
            if let Some(account) = self.accounts.get_mut(source) {
                account.children.push(key);
                duration_s = duration_s.max(network.get_backlog_s(source, key, job));
            }
        }
        if assignment.is_cut_through {
            self.accounts[assignment.get_source()].forwarded_at = assignment.due_at;
        }
        assignment.due_at = assignment.due_at.max(now + duration_s);
        index.prefetch(key, assignment.pieces.iter().map(|piece| piece.region));
        for piece in &assignment.pieces {
            let assigned = index[key].get_entry(piece.entry).assigned;
            index.set_assigned(key, piece.entry, assigned | piece.cells);
        }
        self.accounts[key].assignments.push(assignment);
        self.count += 1;
    }

    /// Removes the assignments of `key` that satisfy `predicate`, and returns them. Their cells are
    /// needed again unless another assignment has them.
    pub fn remove(
        &mut self,
        (index, network): (&mut DemandIndex, &mut Network),
        now: f64,
        key: PeerKey,
        predicate: impl Fn(&ActiveAssignment) -> bool,
    ) -> Vec<ActiveAssignment> {
        let assignments = &mut self.accounts[key].assignments;
        let removed: Vec<_> = assignments
            .extract_if(.., |assignment| predicate(assignment))
            .collect();
        self.count -= removed.len();
        for assignment in &removed {
            for load in &assignment.loads {
                network.remove_load(&load.path, load.byte_count, false);
                if let Some(source) = self.accounts.get_mut(load.source)
                    && let Some(position) = source.children.iter().position(|&child| child == key)
                {
                    source.children.swap_remove(position);
                }
            }
            let account = &mut self.accounts[key];
            account.assigned_bytes -= count_bytes(&assignment.pieces);
            if assignment.pieces.is_empty() {
                account.active_at = now;
            }
            for piece in &assignment.pieces {
                let others = account.assignments.iter();
                let cells = others.fold(0, |cells, other| cells | other.get_cells(piece.entry));
                index.set_assigned(key, piece.entry, cells);
            }
        }
        removed
    }

    /// Removes the cells that are no longer missing from the assignments of `key`. Returns the
    /// sources whose load has fallen, each with a region of that load.
    pub fn trim(
        &mut self,
        (index, network): (&mut DemandIndex, &mut Network),
        key: PeerKey,
    ) -> SmallVec<[(PeerKey, RegionId); 4]> {
        let (account, mut sources) = (&mut self.accounts[key], SmallVec::new());
        for assignment in &mut account.assignments {
            let old_bytes = count_bytes(&assignment.pieces);
            let first_piece = assignment.pieces.first().copied();
            assignment.pieces.retain(|piece| {
                piece.cells &= index[key].get_entry(piece.entry).missing;
                piece.cells != 0
            });
            let completed_bytes = old_bytes - count_bytes(&assignment.pieces);
            let Some(piece) = first_piece.filter(|_| completed_bytes > 0) else {
                continue;
            };
            account.assigned_bytes -= completed_bytes;
            for load in &mut assignment.loads {
                let byte_count = (u128::from(load.byte_count) * u128::from(completed_bytes)
                    / u128::from(old_bytes)) as u64;
                network.remove_load(&load.path, byte_count, true);
                load.byte_count -= byte_count;
                sources.push((load.source, piece.region));
            }
        }
        sources
    }

    pub fn postpone_sharing(&mut self, key: PeerKey, position: usize, time: f64) {
        self.accounts[key].assignments[position].share_at = time;
    }

    /// Stretches the expected duration of every assignment by `factor`.
    pub fn scale_due_times(&mut self, now: f64, factor: f64) {
        for account in self.accounts.values_mut() {
            account.forwarded_at = now + (account.forwarded_at - now) * factor;
            for assignment in &mut account.assignments {
                assignment.due_at =
                    assignment.issued_at + (assignment.due_at - assignment.issued_at) * factor;
            }
        }
    }

    /// Attributes each late assignment to the links on its path or to its receiver. One whose
    /// receiver is silent, or whose source has free capacity, stops
    /// loading that source, so that a paused or slow receiver leaves no source idle.
    pub fn attribute_delays<'a>(
        &mut self,
        network: &mut Network,
        now: f64,
        get_time_scale: impl Fn(PeerKey) -> &'a TimeScale,
    ) {
        for (key, account) in &mut self.accounts {
            let assignments = account.assignments.iter_mut();
            for assignment in assignments.filter(|assignment| assignment.due_at < now) {
                let time_scale = get_time_scale(key);
                let silent_since = now - time_scale.get_silence_s();
                let stalled_since = now - STALLED_ROUNDS * time_scale.round_s;
                let is_stuck = assignment.due_at < now - STUCK_ROUNDS * time_scale.round_s;
                let reported_at = network.get_download_meter(key).updated_at;
                let is_silent = reported_at.max(assignment.due_at) < silent_since;
                let is_late_in_network = network.is_measured
                    && !is_silent
                    && !network.is_downlink_busy(now, time_scale, key)
                    && assignment.is_late_downstream(now, time_scale, network);
                for load in &mut assignment.loads {
                    if is_late_in_network {
                        network.record_late_bytes(key, &load.path, load.byte_count);
                    }
                    let meter = network.find_upload_meter(load.path.uplink);
                    let has_capacity = meter.is_some_and(|meter| {
                        meter.report_expected_since > stalled_since
                            && !meter.is_saturated()
                            && (is_stuck || !meter.is_limited())
                    });
                    if is_silent {
                        let path = std::mem::take(&mut load.path);
                        network.remove_load(&path, load.byte_count, false);
                    } else if has_capacity && assignment.due_at < stalled_since {
                        network.release_uplink(&mut load.path, load.byte_count);
                    }
                }
            }
        }
    }
}
