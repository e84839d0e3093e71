//! The lower bound on the makespan, as in `bench/testbed/bound.py` but without expansion.

use cep_layout::{Extent, LayoutError};
use petgraph::algo::maximum_flow::dinics;
use petgraph::graph::DiGraph;
use serde::Serialize;

use super::{Dataset, Node, Workload};

/// The number of halvings of the interval that contains the first-copy time.
const BISECTION_COUNT: usize = 18;

/// Times that no fault-free schedule can beat.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Bound {
    /// The latest start time plus download time of a worker.
    pub download_s: f64,
    /// The time for all upload links together to send all requested bytes.
    pub upload_s: f64,
    /// The time for the holders to send each requested byte once, if it was computed.
    pub first_copy_s: Option<f64>,
}

impl Bound {
    /// Computes the download and upload terms.
    pub fn from_links(workload: &Workload) -> Self {
        let nodes = workload.holders.iter().chain(&workload.workers);
        let total_rate: f64 = nodes.map(|node| node.upload_bytes_per_s.get() as f64).sum();
        let (mut bound, mut later_bytes) = (Self::default(), 0.0);
        for worker in sort_by_start(workload).into_iter().rev() {
            let start_s = worker.start.as_secs_f64();
            later_bytes += worker.extent.byte_count() as f64;
            bound.download_s = bound.download_s.max(start_s + worker.get_download_s());
            bound.upload_s = bound.upload_s.max(start_s + later_bytes / total_rate);
        }
        bound
    }

    /// Computes all terms. The first-copy term is left out if the union of the requests exceeds
    /// the limits of an extent.
    pub fn compute(workload: &Workload, dataset: &Dataset) -> Self {
        let first_copy_s = compute_late_first_copy_s(workload, dataset).ok();
        Self {
            first_copy_s,
            ..Self::from_links(workload)
        }
    }

    /// Returns the largest term.
    pub fn get_max_s(&self) -> f64 {
        self.download_s
            .max(self.upload_s)
            .max(self.first_copy_s.unwrap_or(0.0))
    }
}

fn sort_by_start(workload: &Workload) -> Vec<&Node> {
    let mut workers: Vec<_> = workload.workers.iter().collect();
    workers.sort_by_key(|worker| worker.start);
    workers
}

/// Returns the maximum, over the quartiles of the start times, of that time plus the first-copy
/// time of the bytes that no earlier worker requests.
fn compute_late_first_copy_s(workload: &Workload, dataset: &Dataset) -> Result<f64, LayoutError> {
    let workers = sort_by_start(workload);
    let count_demand = |worker_count: usize| {
        let extents = workers[..worker_count]
            .iter()
            .map(|worker| worker.extent.clone());
        count_class_bytes(dataset, &Extent::from_extents(extents.collect())?)
    };
    let total = count_demand(workers.len())?;
    let quartiles = (0..4).filter_map(|quarter| workers.get(workers.len() * quarter / 4));
    let mut starts: Vec<_> = quartiles.map(|worker| worker.start).collect();
    starts.dedup();
    starts.into_iter().try_fold(0.0f64, |max_s, start| {
        let earlier = count_demand(workers.partition_point(|worker| worker.start < start))?;
        let later: Vec<_> = total
            .iter()
            .zip(earlier)
            .map(|(all, earlier)| all - earlier)
            .collect();
        Ok(max_s.max(start.as_secs_f64() + compute_first_copy_s(workload, dataset, &later)))
    })
}

/// Returns the bytes of `extent` in each placement class.
fn count_class_bytes(dataset: &Dataset, extent: &Extent) -> Result<Vec<u64>, LayoutError> {
    let mut class_bytes = vec![0; dataset.placement.classes().len()];
    for (segment, &class) in (0..).zip(dataset.placement.segment_classes()) {
        let common = dataset.get_segment_extent(segment)?.intersect(extent)?;
        class_bytes[class as usize] += common.byte_count();
    }
    Ok(class_bytes)
}

/// Returns the shortest time in which a flow from the holders can supply `class_bytes`.
fn compute_first_copy_s(workload: &Workload, dataset: &Dataset, class_bytes: &[u64]) -> f64 {
    let total_bytes: u64 = class_bytes.iter().sum();
    let mut graph = DiGraph::<(), u64>::new();
    let (source, sink) = (graph.add_node(()), graph.add_node(()));
    let holders: Vec<_> = workload
        .holders
        .iter()
        .map(|_| graph.add_node(()))
        .collect();
    let links: Vec<_> = holders
        .iter()
        .map(|&holder| graph.add_edge(holder, sink, 0))
        .collect();
    let rates = workload
        .holders
        .iter()
        .map(|holder| holder.upload_bytes_per_s.get() as f64);
    for (nodes, &byte_count) in dataset.placement.classes().iter().zip(class_bytes) {
        let class = graph.add_node(());
        graph.add_edge(source, class, byte_count);
        for node in nodes {
            graph.add_edge(class, holders[node.0 as usize], byte_count);
        }
    }
    let mut is_feasible = |time_s: f64| {
        links
            .iter()
            .zip(rates.clone())
            .for_each(|(&link, rate)| graph[link] = (rate * time_s) as u64);
        dinics(&graph, source, sink).0 == total_bytes
    };
    let mut low_s = total_bytes as f64 / rates.clone().sum::<f64>();
    while !is_feasible(2.0 * low_s) {
        low_s *= 2.0;
    }
    let mut step_s = low_s;
    for _ in 0..BISECTION_COUNT {
        step_s /= 2.0;
        if !is_feasible(low_s + step_s) {
            low_s += step_s;
        }
    }
    low_s
}
