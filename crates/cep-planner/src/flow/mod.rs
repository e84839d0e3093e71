//! Decides which holder sends the first copy of each placement class.
//!
//! A solve runs in bounded steps beside the dispatcher: it sums the uncopied demand per class,
//! builds a [`Solver`] and balances it. Until the first result, any holder may send any copy.

mod demand;
mod solver;
mod total_demand;

use cep_layout::{ClassId, VersionId};
use rustc_hash::FxHashMap;
use solver::Solver;
use total_demand::TotalDemand;

use crate::cells::{CellMask, RegionId};
use crate::index::DemandIndex;
use crate::layout::Layout;
use crate::peers::PeerKey;
use crate::sampler::Sampler;
use crate::storage::{ClassCells, Storage};

/// The number of regions, classes or edges that one step visits.
const STEP_VISIT_COUNT: usize = 10_000;
/// The pause after a solve per step that it took, if that exceeds two rounds.
pub const PAUSE_S_PER_STEP: f64 = 0.02;

/// What a solve reads.
pub struct Inputs<'a> {
    pub version: VersionId,
    pub layout: &'a Layout,
    pub storage: &'a Storage,
    pub index: &'a DemandIndex,
    pub sampler: &'a Sampler,
}

/// The flow of one version.
#[derive(Debug, Default)]
pub struct FirstCopies {
    plan: Option<Plan>,
    solve: Option<Solve>,
    next_solve_at: f64,
}

#[derive(Debug)]
struct Plan {
    solver: Solver,
    holder_indexes: FxHashMap<PeerKey, u32>,
    demand_bytes: FxHashMap<PeerKey, f64>,
}

#[derive(Debug)]
struct Solve {
    plan: Plan,
    class_bytes: Vec<u64>,
    demand: TotalDemand,
    next_region: usize,
    step_count: u32,
}

impl FirstCopies {
    fn find_holder(&self, holder: PeerKey) -> Option<(&Solver, u32)> {
        let plan = self.plan.as_ref()?;
        Some((&plan.solver, *plan.holder_indexes.get(&holder)?))
    }

    /// Iterates over the holders, each with the bytes of first copies that it has left to send.
    pub fn iter_loads(&self) -> impl Iterator<Item = (PeerKey, u64)> {
        self.plan.iter().flat_map(|plan| {
            let holders = plan.holder_indexes.iter();
            holders.map(|(&holder, &index)| (holder, plan.solver.get_load(index)))
        })
    }

    /// Iterates over the holders, each with the bytes that it would send if nobody relayed.
    pub fn iter_demands(&self) -> impl Iterator<Item = (&PeerKey, &f64)> {
        self.plan.iter().flat_map(|plan| &plan.demand_bytes)
    }

    /// Returns the cells of those `parts` that the flow does not give to other holders only.
    pub fn select_planned(
        &self,
        holder: PeerKey,
        parts: impl Iterator<Item = ClassCells>,
    ) -> CellMask {
        let found = self.find_holder(holder);
        parts
            .filter(|part| {
                found.is_none_or(|(solver, index)| solver.get_flow(part.class, index) != Some(0))
            })
            .fold(0, |planned, part| planned | part.cells)
    }

    /// Deducts first copies that `holder` has been assigned.
    pub fn consume(&mut self, holder: PeerKey, class: ClassId, byte_count: u64) {
        if let Some(plan) = &mut self.plan
            && let Some(&index) = plan.holder_indexes.get(&holder)
        {
            plan.solver.consume(class, index, byte_count);
        }
    }

    /// Starts a solve unless one is running or has just ended, and returns whether it did.
    pub fn start_solve(
        &mut self,
        now: f64,
        storage: &Storage,
        get_rate: impl Fn(PeerKey) -> f64,
    ) -> bool {
        if self.solve.is_some() || now < self.next_solve_at {
            return false;
        }
        self.solve = Some(Solve {
            plan: Plan {
                solver: Solver::new(storage.iter_holders().map(get_rate)),
                holder_indexes: storage.iter_holders().zip(0..).collect(),
                demand_bytes: FxHashMap::default(),
            },
            class_bytes: vec![0; storage.count_classes()],
            demand: TotalDemand::new(storage.count_classes()),
            next_region: 0,
            step_count: 0,
        });
        true
    }

    /// Does a bounded amount of work, and returns whether more is pending.
    pub fn run_step(&mut self, now: f64, round_s: f64, inputs: &Inputs<'_>) -> bool {
        if let Some(solve) = self.solve.take_if(|solve| solve.run_step(inputs)) {
            self.next_solve_at =
                now + (f64::from(solve.step_count) * PAUSE_S_PER_STEP).max(2.0 * round_s);
            self.plan = Some(solve.plan);
        }
        self.solve.is_some()
    }
}

impl Solve {
    /// Does a bounded amount of work, and returns whether the plan is complete.
    fn run_step(&mut self, inputs: &Inputs<'_>) -> bool {
        self.step_count += 1;
        let mut visit_count = 0;
        while visit_count < STEP_VISIT_COUNT {
            visit_count += if self.next_region < inputs.layout.count_regions() {
                self.add_region(inputs)
            } else if self.plan.solver.class_count() < self.class_bytes.len() {
                self.add_class(inputs.storage)
            } else {
                return self.plan.solver.solve(STEP_VISIT_COUNT - visit_count);
            };
        }
        false
    }

    fn add_region(&mut self, inputs: &Inputs<'_>) -> usize {
        let id = self.next_region as RegionId;
        self.next_region += 1;
        let Some(region) = inputs.index.find_region(inputs.version, id) else {
            return 1;
        };
        (self.demand).add_region(inputs.index, (inputs.layout, inputs.storage), (id, region));
        let uncopied =
            region.waiters.counts.select_positive() & !region.relays.dense_counts.select_positive();
        let sparse = uncopied & !region.waiters.dense_counts.select_positive();
        let (sparse_bytes, compared_count) = match sparse {
            0 if uncopied == 0 => return 1,
            0 => (0.0, 0),
            _ => demand::estimate_sparse_bytes(
                inputs.index,
                inputs.layout,
                inputs.sampler,
                (id, region),
                sparse,
            ),
        };
        let mut visit_count = 1 + 4 * compared_count;
        for part in inputs.storage.iter_classes(inputs.layout, id, uncopied) {
            let count_cells = |mask: CellMask| f64::from((part.cells & mask).count_ones());
            let byte_count = f64::from(part.cell_bytes) * count_cells(!sparse)
                + sparse_bytes * count_cells(sparse) / f64::from(sparse.count_ones().max(1));
            self.class_bytes[part.class as usize] += byte_count as u64;
            visit_count += 2;
        }
        visit_count
    }

    fn add_class(&mut self, storage: &Storage) -> usize {
        let class = self.plan.solver.class_count();
        (self.demand).distribute_class(storage, class as ClassId, &mut self.plan.demand_bytes);
        let byte_count = self.class_bytes[class];
        let holders = storage
            .iter_class_holders(class as ClassId)
            .filter(|_| byte_count > 0);
        let indexes = holders.filter_map(|holder| self.plan.holder_indexes.get(&holder).copied());
        self.plan.solver.add_class(byte_count, indexes);
        1
    }
}
