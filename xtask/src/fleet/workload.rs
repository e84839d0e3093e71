//! The testbed's workload format, and the assignment of its nodes to machines.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Deserialize;

use crate::blackbox::dataset::Version;
use crate::blackbox::ranges::Selection;

/// The first machines of the host list run one scheduler replica each, and nothing else.
pub const SCHEDULER_COUNT: usize = 3;

/// A workload of `bench/testbed`.
#[derive(Deserialize)]
pub struct Workload {
    seed: u64,
    dataset_bytes: u64,
    pub holders: Vec<Node>,
    pub workers: Vec<Node>,
    faults: Vec<Fault>,
}

/// A holder or a worker.
#[derive(Deserialize)]
pub struct Node {
    pub id: String,
    pub upload_bytes_per_s: u64,
    pub download_bytes_per_s: u64,
    #[serde(default)]
    pub start_s: f64,
    #[serde(alias = "extents")]
    pub selection: Selection,
}

/// A fault that the launcher of the target's machine applies.
#[derive(Deserialize)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    target: String,
    pub duration_s: f64,
}

/// Partitions and permanent faults are not supported: inject them from outside.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
}

impl Workload {
    /// Reads a workload, then divides its rates and multiplies its times by `slowdown`.
    pub fn load(path: &Path, slowdown: f64) -> anyhow::Result<Self> {
        ensure!(slowdown > 0.0, "slowdown={slowdown} is not positive");
        let text = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        let mut workload: Self =
            serde_json::from_slice(&text).with_context(|| format!("parsing {}", path.display()))?;
        for node in workload.holders.iter_mut().chain(&mut workload.workers) {
            node.upload_bytes_per_s = (node.upload_bytes_per_s as f64 / slowdown) as u64;
            node.download_bytes_per_s = (node.download_bytes_per_s as f64 / slowdown) as u64;
            node.start_s *= slowdown;
        }
        for fault in &mut workload.faults {
            fault.at_s *= slowdown;
            fault.duration_s *= slowdown;
        }
        workload
            .faults
            .sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        Ok(workload)
    }

    /// Returns the dataset as a version.
    pub fn build_version(&self) -> Version {
        let holders = self
            .holders
            .iter()
            .map(|holder| (holder.id.clone(), holder.selection.clone()));
        Version::with_single_file("fleet@v1", self.seed, self.dataset_bytes, holders.collect())
    }

    /// Returns the faults of `target`, in the order of their times.
    pub fn list_faults(&self, target: &str) -> impl Iterator<Item = &Fault> {
        self.faults
            .iter()
            .filter(move |fault| fault.target == target)
    }
}

/// Returns the share of `nodes`, with their indexes, that machine `machine_index` runs.
///
/// Each machine gets a run of consecutive nodes, because generated workloads cycle through the
/// kinds of request: a round-robin assignment could put all requests of one kind on few machines.
pub fn select_share(
    nodes: &[Node],
    machine_index: usize,
    machine_count: usize,
) -> Vec<(usize, &Node)> {
    let get_machine =
        |index: usize| SCHEDULER_COUNT + index * (machine_count - SCHEDULER_COUNT) / nodes.len();
    nodes
        .iter()
        .enumerate()
        .filter(|(index, _)| get_machine(*index) == machine_index)
        .collect()
}
