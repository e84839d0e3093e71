//! The receiver of a search: its budget, the size of its assignments, and what it may wait for.

use std::cell::Cell;

use cep_layout::GROUP_BYTES;

use super::budget::{Budget, RECOVERY_BUDGET_ROUNDS};
use crate::assignments::LATE_ROUNDS;
use crate::cells::{CellMask, RegionId};
use crate::history::SourceHistory;
use crate::index::{EntryIndex, Region, Request, Role};
use crate::network::Network;
use crate::peers::PeerKey;
use crate::stages::is_union_stage_working;
use crate::state::State;
use crate::storage::Replica;
use crate::time_scale::TimeScale;
use crate::version::Version;

/// The number of relays that are compared per level of locations, and of the latest connections.
pub const CANDIDATE_COUNT: usize = 16;
/// The cost per open connection of another one, and per queued assignment of half of one. It bounds
/// the handshakes of a peer and the leader's work per byte.
pub const OVERHEAD_ROUNDS: f64 = 0.05;
/// The price and the backlog below which a holder has spare capacity.
const MAX_SPARE_PRICE: f64 = 0.75;
const MAX_SPARE_BACKLOG_ROUNDS: f64 = 1.0;
/// The longest wait for cells that a relay is still receiving. A relay defers a pull for longer.
pub const MAX_WAIT_S: f64 = 5.0;

/// Returns whether an assignment has enough blocks to be pipelined, and is short enough for a child
/// to wait for it. An overloaded leader never turns it on, since its searches cost more.
pub fn allows_cut_through(state: &State, key: PeerKey) -> bool {
    let time_scale = state.get_time_scale(key);
    let assignment_s = time_scale.get_assignment_s() / time_scale.stretch_factor;
    let byte_count =
        assignment_s * state.network.worker_bytes_per_s / state.time_scale.overload_factor;
    byte_count >= state.settings.cut_through_blocks * GROUP_BYTES as f64
        && assignment_s < MAX_WAIT_S
}

/// Returns the size of an assignment of `key` from a source that is at least as fast.
pub fn get_assignment_bytes(state: &State, key: PeerKey) -> f64 {
    state.network.get_download_rate(key) * state.get_time_scale(key).get_assignment_s()
}

/// Returns the cost of a new connection from `key` to a worker. A region with few relays offers no
/// choice, and a large assignment takes much longer than its handshake.
pub fn get_connection_rounds(state: &State, key: PeerKey, region: &Region) -> f64 {
    if region.relays.len() <= CANDIDATE_COUNT {
        return 0.0;
    }
    let connection_count = state.histories[key].get_connections().len();
    let share = (state.settings.connection_bytes / get_assignment_bytes(state, key)).min(1.0);
    OVERHEAD_ROUNDS * connection_count as f64 * share
}

pub struct Router<'a> {
    pub state: &'a State,
    pub network: &'a Network,
    pub key: PeerKey,
    pub request: &'a Request,
    pub version: &'a Version,
    pub history: &'a SourceHistory,
    pub time_scale: &'a TimeScale,
    pub budget: Budget,
    /// The result of [`get_assignment_bytes`].
    pub assignment_bytes: f64,
    pub is_replacement: bool,
    pub allows_cut_through: bool,
    /// The work of its searches so far, in examined relays.
    pub work_count: Cell<usize>,
}

impl<'a> Router<'a> {
    pub fn new(state: &'a State, key: PeerKey) -> Self {
        let budget = Budget::compute(state, key);
        Self {
            state,
            network: &state.network,
            key,
            request: &state.index[key],
            version: state.get_version(key),
            history: &state.histories[key],
            time_scale: state.get_time_scale(key),
            budget,
            assignment_bytes: get_assignment_bytes(state, key),
            is_replacement: false,
            allows_cut_through: !budget.is_small && allows_cut_through(state, key),
            work_count: Cell::new(0),
        }
    }

    /// Returns a router for cells that an earlier assignment had. It uses only sources that hold them.
    pub fn for_replacement(state: &'a State, key: PeerKey, budget_rounds: f64) -> Self {
        let mut router = Self::new(state, key);
        router.budget.rounds = budget_rounds;
        (router.is_replacement, router.allows_cut_through) = (true, false);
        router
    }

    pub fn add_work(&self, count: usize) {
        self.work_count.set(self.work_count.get() + count);
    }

    /// Returns a region in which the receiver has an entry.
    pub fn get_region(&self, id: RegionId) -> &'a Region {
        let region = self.state.index.find_region(self.request.version, id);
        region.expect("every entry has a region")
    }

    /// Returns the cells of `region` that `source` may be asked for.
    pub fn get_allowed_cells(&self, source: PeerKey, region: RegionId) -> CellMask {
        let now = self.state.now;
        !self.history.get_excluded_cells(now, source, region)
    }

    /// Returns those `cells` of the region `id` that a worker takes only from stages, because a union
    /// stage has them or is obtaining them. A receiver that has long been idle takes any source, and
    /// so does every receiver while a holder of the cells is idle.
    pub fn select_united_cells(&self, id: RegionId, cells: CellMask) -> CellMask {
        let (state, region) = (self.state, self.get_region(id));
        let is_urgent = self.is_replacement || self.budget.rounds >= RECOVERY_BUDGET_ROUNDS;
        if is_urgent || self.request.role == Role::Stage {
            return 0;
        }
        let stages = region.waiters.stages.iter().chain(&region.relays.stages);
        let united = stages
            .filter(|stage| stage.cells & cells != 0 && is_union_stage_working(state, stage.key))
            .filter(|stage| !self.history.is_suspect(state.now, stage.key))
            .map(|stage| stage.cells & self.get_allowed_cells(stage.key, id))
            .fold(0, |united, cells| united | cells);
        match united {
            0 => 0,
            _ => {
                let is_busy = |replica: &&Replica| {
                    let uplink = self.network.get_uplink(replica.holder);
                    uplink.get_total_backlog_s() >= self.time_scale.round_s
                };
                united & self.version.select_exclusive_cells(id, is_busy)
            }
        }
    }

    /// Returns whether `holder` has so much spare capacity that a busy leader compares no worker with
    /// it. Such a route costs the leader least, and no worker's cores send its bytes.
    pub fn is_spare_holder(&self, holder: PeerKey) -> bool {
        self.time_scale.is_leader_busy() && {
            let uplink = self.network.get_uplink(holder);
            let backlog_rounds = uplink.get_backlog_s(self.request.share) / self.time_scale.round_s;
            uplink.price.max(uplink.duplicate_price) < MAX_SPARE_PRICE
                && backlog_rounds
                    < MAX_SPARE_BACKLOG_ROUNDS.min(self.budget.rounds - MAX_SPARE_PRICE)
                && self.network.has_proven_rate(holder)
                && !self.state.gates.is_throttled(holder)
                && self.network.iter_locations(self.key).next().is_none()
        }
    }

    /// Returns whether the gate of `source` admits the receiver.
    pub fn request_slot(&self, source: PeerKey) -> bool {
        let (gates, now) = (&self.state.gates, self.state.now);
        gates.request_slot(now, source, self.key, self.is_replacement)
    }

    /// Returns the size of an assignment from `source`.
    pub fn get_target_bytes(&self, source: PeerKey) -> f64 {
        if self.budget.is_small || self.is_replacement {
            return f64::INFINITY;
        }
        let upload_rate = self.network.get_uplink(source).bytes_per_s;
        let rate = self.network.get_download_rate(self.key).min(upload_rate);
        rate * self.budget.assignment_s
    }

    pub fn count_cells(&self, byte_count: f64) -> u32 {
        ((byte_count / self.request.shape.cell_bytes).round() as u32).max(1)
    }

    /// Iterates over the assignments under which `relay` is on time to receive some `cells` of its
    /// `entry` by `deadline`: those cells, and the time.
    pub fn iter_arrivals(
        &self,
        (relay, entry): (PeerKey, EntryIndex),
        cells: CellMask,
        deadline: f64,
    ) -> impl Iterator<Item = (CellMask, f64)> {
        let earliest_due_at = self.state.now - LATE_ROUNDS * self.time_scale.round_s;
        let parents = self.state.assignments[relay].assignments.iter();
        parents
            .filter(move |parent| (earliest_due_at..=deadline).contains(&parent.due_at))
            .map(move |parent| (parent.get_cells(entry) & cells, parent.due_at))
            .filter(|&(cells, _)| cells != 0)
    }
}
