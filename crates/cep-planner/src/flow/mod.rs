//! Decides which holder sends the first copy of each placement class.
//!
//! A solve runs in bounded steps beside the dispatcher: it sums the uncopied demand per class,
//! builds a [`Network`] and balances it. Until the first result, any holder may send any copy.

mod network;

use cep_layout::VersionId;
use rustc_hash::FxHashMap;

use crate::cells::{CellMask, RegionId};
use crate::peer::PeerKey;
use crate::planner::Planner;
use crate::version::Version;
use network::Network;

/// The number of regions, classes or edges that one step visits.
const STEP_VISIT_COUNT: usize = 10_000;
/// The assumed share of the sparse demand for a cell that its sparse copies do not cover.
const PARTLY_COPIED_SHARE: f64 = 0.3;
/// The pause between two solves, in rounds, and in seconds per step that the first one took.
const PAUSE_ROUNDS: f64 = 2.0;
const PAUSE_S_PER_STEP: f64 = 0.005;

/// The flow of one version.
#[derive(Debug, Default)]
pub struct FirstCopies {
    plan: Option<Plan>,
    solve: Option<Solve>,
    next_solve_at: f64,
}

#[derive(Debug)]
struct Plan {
    network: Network,
    holder_indexes: FxHashMap<PeerKey, u32>,
}

#[derive(Debug)]
struct Solve {
    plan: Plan,
    class_bytes: Vec<u64>,
    next_region: usize,
    step_count: u32,
}

impl FirstCopies {
    /// Returns the bytes of first copies that `holder` has left to send, if a flow is known.
    pub fn get_load(&self, holder: PeerKey) -> Option<u64> {
        let plan = self.plan.as_ref()?;
        Some(plan.network.get_load(*plan.holder_indexes.get(&holder)?))
    }
}

impl Version {
    /// Returns those `cells` whose first copy the flow does not give to other holders only.
    pub fn select_planned(&self, holder: PeerKey, region: RegionId, cells: CellMask) -> CellMask {
        let Some(plan) = &self.first_copies.plan else {
            return cells;
        };
        let Some(&index) = plan.holder_indexes.get(&holder) else {
            return cells;
        };
        self.iter_classes(region, cells)
            .filter(|part| plan.network.get_flow(part.class, index) != Some(0))
            .fold(0, |planned, part| planned | part.cells)
    }

    /// Deducts first copies that `holder` has been assigned from the flow.
    pub fn consume_flow(&mut self, holder: PeerKey, region: RegionId, cells: CellMask, bytes: u64) {
        let Some(mut plan) = self.first_copies.plan.take() else {
            return;
        };
        if let Some(&index) = plan.holder_indexes.get(&holder) {
            for part in self.iter_classes(region, cells) {
                let part_bytes =
                    bytes * u64::from(part.cells.count_ones()) / u64::from(cells.count_ones());
                plan.network.consume(part.class, index, part_bytes);
            }
        }
        self.first_copies.plan = Some(plan);
    }
}

impl Solve {
    /// Does a bounded amount of work, and returns whether the plan is complete.
    fn run_step(&mut self, version: &Version) -> bool {
        self.step_count += 1;
        let mut visit_count = 0;
        while visit_count < STEP_VISIT_COUNT {
            visit_count += if self.next_region < version.regions.len() {
                self.add_region(version)
            } else if self.plan.network.class_count() < self.class_bytes.len() {
                self.add_class(version)
            } else {
                return self.plan.network.solve(STEP_VISIT_COUNT - visit_count);
            };
        }
        false
    }

    fn add_region(&mut self, version: &Version) -> usize {
        let id = self.next_region as RegionId;
        self.next_region += 1;
        let Some(region) = version.find_region(id) else {
            return 1;
        };
        let uncopied = region.waiting.select_positive() & !region.dense_copies.select_positive();
        let dense = region.dense_waiting.select_positive();
        let partly_copied = region.copies.select_positive();
        if uncopied == 0 {
            return 1;
        }
        let mut visit_count = 1;
        for part in version.iter_classes(id, uncopied) {
            let count_cells = |mask: CellMask| f64::from((part.cells & mask).count_ones());
            let sparse_count = count_cells(!dense & !partly_copied)
                + PARTLY_COPIED_SHARE * count_cells(!dense & partly_copied);
            let cell_count = count_cells(dense) + sparse_count * f64::from(region.max_density);
            self.class_bytes[part.class as usize] +=
                (f64::from(part.cell_bytes) * cell_count) as u64;
            visit_count += 2;
        }
        visit_count
    }

    fn add_class(&mut self, version: &Version) -> usize {
        let class = self.plan.network.class_count();
        let byte_count = self.class_bytes[class];
        let holders = version.placement.classes()[class]
            .iter()
            .filter(|_| byte_count > 0)
            .filter_map(|node| {
                self.plan
                    .holder_indexes
                    .get(version.share_holders.get(node)?)
                    .copied()
            });
        self.plan.network.add_class(byte_count, holders);
        1
    }
}

impl Planner {
    /// Starts a solve for `id` unless one is running or has just ended.
    pub(crate) fn start_flow(&mut self, id: VersionId) {
        let version = &self.versions[&id];
        if version.first_copies.solve.is_some() || self.now < version.first_copies.next_solve_at {
            return;
        }
        let holders = || version.shares.keys().copied();
        let plan = Plan {
            network: Network::new(holders().map(|holder| self.get_upload_rate(holder))),
            holder_indexes: holders().zip(0..).collect(),
        };
        let solve = Solve {
            plan,
            class_bytes: vec![0; version.placement.classes().len()],
            next_region: 0,
            step_count: 0,
        };
        self.versions[&id].first_copies.solve = Some(solve);
        self.flow_queue.push_back(id);
    }

    pub(crate) fn run_flow_step(&mut self, id: VersionId) {
        let Some(version) = self.versions.get_mut(&id) else {
            return;
        };
        let Some(mut solve) = version.first_copies.solve.take() else {
            return;
        };
        if solve.run_step(version) {
            let pause_s = f64::from(solve.step_count) * PAUSE_S_PER_STEP;
            let next_solve_at = self.now + pause_s.max(PAUSE_ROUNDS * self.pace.round_s);
            version.first_copies.plan = Some(solve.plan);
            version.first_copies.next_solve_at = next_solve_at;
        } else {
            version.first_copies.solve = Some(solve);
            self.flow_queue.push_back(id);
        }
    }
}
