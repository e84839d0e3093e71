//! Measures for how long each node has been dead, except during an outage of many.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::NodeId;

/// The most time that an election takes from a dead node's total.
const STORAGE_INTERVAL_S: u64 = 60;

/// The time of each dead node.
pub struct DeadTimes(BTreeMap<NodeId, Duration>);

/// Returns how many of `node_count` nodes may die within one repair delay, and still be repaired.
fn get_max_dead_count(node_count: usize) -> usize {
    (node_count / 20).max(if node_count >= 5 { 2 } else { 1 })
}

impl DeadTimes {
    pub fn new(stored: BTreeMap<NodeId, Duration>) -> Self {
        Self(stored)
    }

    pub fn get_time(&self, node: NodeId) -> Duration {
        self.0.get(&node).copied().unwrap_or_default()
    }

    /// Adds `elapsed` to `dead_nodes`, of `node_count` in all, and forgets the others. While too many
    /// have yet to reach one of `delays`, they do not approach it. Returns the number of those.
    pub fn advance(
        &mut self,
        elapsed: Duration,
        dead_nodes: &BTreeSet<NodeId>,
        node_count: usize,
        delays: &BTreeSet<Duration>,
    ) -> usize {
        self.0.retain(|node, _| dead_nodes.contains(node));
        for &node in dead_nodes {
            self.0.entry(node).or_default();
        }
        // The first delay that too many are waiting for, and the one before it.
        let count_waiting = |delay| self.0.values().filter(|&&time| time < delay).count();
        let previous_delays = std::iter::once(Duration::ZERO).chain(delays.iter().copied());
        let suspension = (previous_delays.zip(delays.iter().copied()))
            .find(|&(_, delay)| count_waiting(delay) > get_max_dead_count(node_count));
        let suspended_count = suspension.map_or(0, |(_, delay)| count_waiting(delay));
        for time in self.0.values_mut() {
            *time = match suspension {
                Some((previous, delay)) if *time < delay => (*time + elapsed).min(previous),
                _ => *time + elapsed,
            };
        }
        suspended_count
    }

    /// Returns the times, rounded down so that they seldom change, but never past one of `delays`.
    pub fn round_for_storage(&self, delays: &BTreeSet<Duration>) -> BTreeMap<NodeId, Duration> {
        let max_delay = delays.last().copied().unwrap_or_default();
        let times = self.0.iter().map(|(&node, &time)| {
            let rounded = time.as_secs() / STORAGE_INTERVAL_S * STORAGE_INTERVAL_S;
            let reached = delays.range(..=time).next_back().copied();
            let rounded = Duration::from_secs(rounded).max(reached.unwrap_or_default());
            (node, rounded.min(max_delay))
        });
        times.filter(|(_, time)| !time.is_zero()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_secs(600);

    /// Lets `seconds` pass with `dead_nodes` of 32, and returns those that have reached [`DELAY`].
    fn run_for(times: &mut DeadTimes, seconds: u32, dead_nodes: &[u64]) -> Vec<u64> {
        let nodes = BTreeSet::from_iter(dead_nodes.iter().copied().map(NodeId));
        for _ in 0..seconds {
            times.advance(Duration::from_secs(1), &nodes, 32, &[DELAY].into());
        }
        let expired = nodes.iter().filter(|&&node| times.get_time(node) >= DELAY);
        expired.map(|node| node.0).collect()
    }

    #[test]
    fn an_outage_suspends_only_its_own_nodes_and_restarts_their_delay() {
        let mut times = DeadTimes::new(BTreeMap::new());
        assert_eq!(run_for(&mut times, 600, &[1, 2]), [1, 2]);
        assert_eq!(run_for(&mut times, 590, &[1, 2, 3]), [1, 2]);
        assert_eq!(run_for(&mut times, 5000, &[1, 2, 3, 4, 5]), [1, 2]);
        assert_eq!(run_for(&mut times, 599, &[1, 2, 3]), [1, 2]);
        assert_eq!(run_for(&mut times, 1, &[1, 2, 3]), [1, 2, 3]);
    }

    #[test]
    fn a_return_restarts_the_delay_and_an_election_continues_it() {
        let mut times = DeadTimes::new(BTreeMap::new());
        run_for(&mut times, 500, &[1, 2]);
        run_for(&mut times, 1, &[1]);
        assert!(run_for(&mut times, 50, &[1, 2]).is_empty());
        let mut times = DeadTimes::new(times.round_for_storage(&[DELAY].into()));
        assert!(run_for(&mut times, 59, &[1, 2]).is_empty());
        assert_eq!(run_for(&mut times, 1, &[1, 2]), [1]);
    }
}
