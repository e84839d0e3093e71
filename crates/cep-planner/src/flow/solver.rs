//! A parametric max-flow that spreads classes of bytes over their holders.
//!
//! The result minimizes the largest finish time, then the second largest, and so on. Every class
//! is always assigned in full, so the state is usable at any time. For a group of holders the
//! solver sets each capacity to the group's mean finish time, and runs Dinic's algorithm from the
//! holders above their capacity to those below. If an excess remains, the minimum cut splits the
//! group into its overloaded part and the rest, and each is solved in the same way.

use std::ops::Range;

const UNLABELED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
struct Edge {
    class: u32,
    holder: u32,
    flow: u64,
}

#[derive(Clone, Debug, Default)]
struct HolderNode {
    rate: f64,
    load: u64,
    capacity: u64,
    edges: Vec<u32>,
    /// The index in `Solver::order` at which the holder's group starts.
    group: u32,
    /// The distance from a holder with an excess.
    label: u32,
    /// The index in `edges` below which no augmenting path continues in this phase.
    next_edge: usize,
}

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    SetCapacities,
    /// Expands `Solver::labeled[next]`.
    Label { next: usize },
    /// Drains the excess of `Solver::labeled[next]`.
    Augment { next: usize },
}

#[derive(Debug)]
pub struct Solver {
    holders: Vec<HolderNode>,
    edges: Vec<Edge>,
    /// The edges of class `c` are `class_starts[c]..class_starts[c + 1]`.
    class_starts: Vec<u32>,
    /// All holders, such that each group is a range.
    order: Vec<u32>,
    /// The groups that are not balanced yet. The last one is being solved.
    groups: Vec<Range<usize>>,
    /// The holders that have a label, in the order of their labels.
    labeled: Vec<u32>,
    phase: Phase,
}

impl Solver {
    /// Returns a solver without classes for holders with positive `rates`.
    pub fn new(rates: impl IntoIterator<Item = f64>) -> Self {
        let create_node = |rate| HolderNode {
            rate,
            ..HolderNode::default()
        };
        let holders: Vec<_> = rates.into_iter().map(create_node).collect();
        Self {
            order: (0..holders.len() as u32).collect(),
            groups: std::iter::once(0..holders.len()).collect(),
            holders,
            edges: Vec::new(),
            class_starts: vec![0],
            labeled: Vec::new(),
            phase: Phase::default(),
        }
    }

    pub fn class_count(&self) -> usize {
        self.class_starts.len() - 1
    }

    /// Appends a class and assigns it to the one of its `holders` that would finish first.
    pub fn add_class(&mut self, byte_count: u64, holders: impl IntoIterator<Item = u32>) {
        let class = self.class_count() as u32;
        for holder in holders {
            self.holders[holder as usize]
                .edges
                .push(self.edges.len() as u32);
            let flow = 0;
            self.edges.push(Edge {
                class,
                holder,
                flow,
            });
        }
        self.class_starts.push(self.edges.len() as u32);
        let get_finish_time = |&edge: &usize| {
            let holder = &self.holders[self.edges[edge].holder as usize];
            (holder.load + byte_count) as f64 / holder.rate
        };
        let best_edge = self
            .get_class_edges(class)
            .min_by(|left, right| get_finish_time(left).total_cmp(&get_finish_time(right)));
        if let Some(edge) = best_edge {
            self.edges[edge].flow = byte_count;
            self.holders[self.edges[edge].holder as usize].load += byte_count;
        }
    }

    /// Returns the bytes that `holder` sends.
    pub fn get_load(&self, holder: u32) -> u64 {
        self.holders[holder as usize].load
    }

    /// Returns the bytes of `class` that `holder` sends, or `None` if the class has no holders.
    pub fn get_flow(&self, class: u32, holder: u32) -> Option<u64> {
        let edges = &self.edges[self.get_class_edges(class)];
        let flows = edges.iter().filter(|edge| edge.holder == holder);
        edges
            .iter()
            .any(|edge| edge.flow > 0)
            .then(|| flows.map(|edge| edge.flow).sum())
    }

    /// Removes up to `byte_count` bytes of `class` that `holder` has been assigned.
    pub fn consume(&mut self, class: u32, holder: u32, byte_count: u64) {
        let class_edges = self.get_class_edges(class);
        let mut edges = self.edges[class_edges].iter_mut();
        if let Some(edge) = edges.find(|edge| edge.holder == holder) {
            let consumed = byte_count.min(edge.flow);
            edge.flow -= consumed;
            self.holders[holder as usize].load -= consumed;
        }
    }

    /// Visits about `edge_budget` edges, and returns whether the flow is optimal.
    pub fn solve(&mut self, edge_budget: usize) -> bool {
        let mut visit_count = 0;
        while let Some(group) = self.groups.last().cloned() {
            if visit_count >= edge_budget {
                return false;
            }
            visit_count += 1 + match self.phase {
                Phase::SetCapacities => self.set_capacities(group),
                Phase::Label { next } => self.label_neighbors(group, next),
                Phase::Augment { next } => self.drain_excess(group, next),
            };
        }
        true
    }

    fn get_class_edges(&self, class: u32) -> Range<usize> {
        self.class_starts[class as usize] as usize..self.class_starts[class as usize + 1] as usize
    }

    fn set_capacities(&mut self, group: Range<usize>) -> usize {
        let members = &self.order[group.clone()];
        let nodes = || members.iter().map(|&holder| &self.holders[holder as usize]);
        let total_load: u64 = nodes().map(|node| node.load).sum();
        let finish_time = total_load as f64 / nodes().map(|node| node.rate).sum::<f64>();
        for &holder in members {
            let node = &mut self.holders[holder as usize];
            node.group = group.start as u32;
            node.capacity = (finish_time * node.rate) as u64 + 1;
        }
        self.start_phase(group)
    }

    fn start_phase(&mut self, group: Range<usize>) -> usize {
        self.labeled.clear();
        for &holder in &self.order[group.clone()] {
            let node = &mut self.holders[holder as usize];
            (node.label, node.next_edge) = (UNLABELED, 0);
            if node.load > node.capacity {
                node.label = 0;
                self.labeled.push(holder);
            }
        }
        self.phase = Phase::Label { next: 0 };
        group.len()
    }

    fn label_neighbors(&mut self, group: Range<usize>, next: usize) -> usize {
        let Some(&holder) = self.labeled.get(next) else {
            return self.finish_labeling(group);
        };
        self.phase = Phase::Label { next: next + 1 };
        let (label, edge_count) = {
            let node = &self.holders[holder as usize];
            (node.label, node.edges.len())
        };
        if self.labeled.len() == group.len() {
            return 0;
        }
        for index in 0..edge_count {
            let edge = self.edges[self.holders[holder as usize].edges[index] as usize];
            if edge.flow == 0 {
                continue;
            }
            for other in self.get_class_edges(edge.class) {
                let neighbor = self.edges[other].holder;
                let node = &mut self.holders[neighbor as usize];
                if node.group as usize == group.start && node.label == UNLABELED {
                    node.label = label + 1;
                    self.labeled.push(neighbor);
                }
            }
        }
        edge_count
    }

    /// Augments if an excess can reach free capacity. Otherwise the labeled holders are a cut.
    fn finish_labeling(&mut self, group: Range<usize>) -> usize {
        let mut nodes = self
            .labeled
            .iter()
            .map(|&holder| &self.holders[holder as usize]);
        if nodes.any(|node| node.load < node.capacity) {
            self.phase = Phase::Augment { next: 0 };
            return group.len();
        }
        self.groups.pop();
        self.phase = Phase::SetCapacities;
        if (1..group.len()).contains(&self.labeled.len()) {
            self.order[group.clone()].sort_by_key(|&holder| self.holders[holder as usize].label);
            let middle = group.start + self.labeled.len();
            self.groups.extend([group.start..middle, middle..group.end]);
        }
        group.len()
    }

    /// Moves bytes along one shortest path from `labeled[next]`, or advances to the next holder.
    fn drain_excess(&mut self, group: Range<usize>, next: usize) -> usize {
        let has_label_zero = |&&holder: &&u32| self.holders[holder as usize].label == 0;
        let Some(&start) = self.labeled.get(next).filter(has_label_zero) else {
            return self.start_phase(group);
        };
        let node = &self.holders[start as usize];
        let excess = node.load.saturating_sub(node.capacity);
        let mut visit_count = 0;
        if excess == 0 || self.push_bytes(start, excess, &mut visit_count) == 0 {
            self.phase = Phase::Augment { next: next + 1 };
        }
        visit_count
    }

    /// Moves up to `limit` bytes from `holder` to the first free capacity along rising labels.
    /// The depth of the recursion is below the number of holders.
    fn push_bytes(&mut self, holder: u32, limit: u64, visit_count: &mut usize) -> u64 {
        let node = &self.holders[holder as usize];
        if node.load < node.capacity {
            return limit.min(node.capacity - node.load);
        }
        let (group, label) = (node.group, node.label);
        loop {
            let node = &self.holders[holder as usize];
            let Some(&from) = node.edges.get(node.next_edge) else {
                return 0;
            };
            *visit_count += 1;
            let Edge { class, flow, .. } = self.edges[from as usize];
            for to in self.get_class_edges(class).filter(|_| flow > 0) {
                let neighbor = self.edges[to].holder;
                let node = &self.holders[neighbor as usize];
                if node.group != group || node.label != label + 1 {
                    continue;
                }
                let moved = self.push_bytes(neighbor, limit.min(flow), visit_count);
                if moved > 0 {
                    self.edges[from as usize].flow -= moved;
                    self.edges[to].flow += moved;
                    self.holders[neighbor as usize].load += moved;
                    self.holders[holder as usize].load -= moved;
                    return moved;
                }
            }
            self.holders[holder as usize].next_edge += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use petgraph::Graph;
    use petgraph::algo::dinics;
    use rand::rngs::StdRng;
    use rand::seq::index::sample;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The byte count and the holders of each class.
    type Classes = Vec<(u64, Vec<u32>)>;

    fn solve_random_network(seed: u64) -> (Vec<f64>, Classes, Solver) {
        let mut rng = StdRng::seed_from_u64(seed);
        let holder_count = rng.random_range(1..25);
        let rates: Vec<f64> = (0..holder_count)
            .map(|_| rng.random_range(1.0..10.0))
            .collect();
        let mut solver = Solver::new(rates.clone());
        let mut classes = Classes::new();
        for _ in 0..rng.random_range(1..60) {
            let replica_count = rng.random_range(1..=holder_count.min(3));
            let indexes = sample(&mut rng, holder_count, replica_count);
            let holders: Vec<u32> = indexes.iter().map(|index| index as u32).collect();
            let byte_count = rng.random_range(1..10) * 10u64.pow(rng.random_range(7..10));
            solver.add_class(byte_count, holders.clone());
            classes.push((byte_count, holders));
        }
        while !solver.solve(10) {}
        (rates, classes, solver)
    }

    /// Returns whether an exact max-flow routes all classes within `finish_time`.
    fn is_feasible(rates: &[f64], classes: &Classes, finish_time: f64) -> bool {
        let mut graph = Graph::<(), u64>::new();
        let (source, sink) = (graph.add_node(()), graph.add_node(()));
        let holder_nodes: Vec<_> = rates.iter().map(|_| graph.add_node(())).collect();
        for (&node, rate) in holder_nodes.iter().zip(rates) {
            graph.add_edge(node, sink, (rate * finish_time) as u64);
        }
        for (byte_count, holders) in classes {
            let node = graph.add_node(());
            graph.add_edge(source, node, *byte_count);
            for &holder in holders {
                graph.add_edge(node, holder_nodes[holder as usize], *byte_count);
            }
        }
        dinics(&graph, source, sink).0 == classes.iter().map(|class| class.0).sum::<u64>()
    }

    #[test]
    fn largest_finish_time_matches_an_exact_solver() {
        for seed in 0..300 {
            let (rates, classes, solver) = solve_random_network(seed);
            let finish_time = (0..rates.len())
                .map(|holder| solver.get_load(holder as u32) as f64 / rates[holder])
                .fold(0.0, f64::max);
            assert!(
                is_feasible(&rates, &classes, finish_time * 1.0001),
                "{seed}"
            );
            assert!(
                !is_feasible(&rates, &classes, finish_time * 0.9999),
                "{seed}"
            );
        }
    }

    /// This condition is necessary and sufficient for a lexicographically optimal flow.
    #[test]
    fn every_class_is_sent_in_full_by_its_earliest_holders() {
        for seed in 0..300 {
            let (rates, classes, solver) = solve_random_network(seed);
            let get_time = |holder: u32| solver.get_load(holder) as f64 / rates[holder as usize];
            for (class, (byte_count, holders)) in classes.iter().enumerate() {
                let get_flow = |&holder: &u32| solver.get_flow(class as u32, holder).unwrap();
                assert_eq!(holders.iter().map(get_flow).sum::<u64>(), *byte_count);
                let times = holders.iter().map(|&holder| get_time(holder));
                let earliest = times.fold(f64::MAX, f64::min);
                for holder in holders.iter().filter(|holder| get_flow(holder) > 0) {
                    assert!(get_time(*holder) <= earliest * 1.0001, "seed {seed}");
                }
            }
        }
    }
}
