//! Measures for how long each node has been dead, except during an outage of many.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::NodeId;

/// The most time that an election takes from a dead node's total.
const STORAGE_INTERVAL_S: u64 = 60;

/// The times of each dead node.
pub struct DeadTimes(BTreeMap<NodeId, DeadTime>);

#[derive(Clone, Copy, Default)]
struct DeadTime {
    /// The time that counts toward a repair delay.
    counted: Duration,
    /// It also includes the time of a suspension. Nodes with similar values have died together.
    total: Duration,
}

/// Returns how many of `node_count` nodes may die within one repair delay, and still be repaired.
fn get_max_dead_count(node_count: usize) -> usize {
    (node_count / 20).max(if node_count >= 5 { 2 } else { 1 })
}

impl DeadTimes {
    pub fn new(stored: BTreeMap<NodeId, Duration>) -> Self {
        let times = stored.into_iter();
        Self(BTreeMap::from_iter(times.map(|(node, time)| {
            (
                node,
                DeadTime {
                    counted: time,
                    total: time,
                },
            )
        })))
    }

    pub fn get_time(&self, node: NodeId) -> Duration {
        self.0
            .get(&node)
            .map_or(Duration::ZERO, |time| time.counted)
    }

    /// Adds `elapsed` to `dead_nodes`, of `node_count` in all, and forgets the others. Nodes of
    /// which too many have died within one of `delays` do not approach it. Returns the number of those.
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
        // For each suspended node, the delay before the first one that suspends it.
        let mut limits = BTreeMap::new();
        let previous_delays = std::iter::once(Duration::ZERO).chain(delays.iter().copied());
        for (previous, &delay) in previous_delays.zip(delays) {
            let waiting = self.0.iter().filter(|(_, time)| time.counted < delay);
            let mut waiting = Vec::from_iter(waiting.map(|(&node, time)| (time.total, node)));
            waiting.sort_unstable();
            let (max_count, mut end) = (get_max_dead_count(node_count), 0);
            for (start, window) in waiting.windows(max_count + 1).enumerate() {
                if window[max_count].0 - window[0].0 < delay {
                    for &(_, node) in &waiting[start.max(end)..=start + max_count] {
                        limits.entry(node).or_insert(previous);
                    }
                    end = start + max_count + 1;
                }
            }
        }
        for (node, time) in &mut self.0 {
            let limit = limits.get(node).copied().unwrap_or(Duration::MAX);
            time.counted = (time.counted + elapsed).min(limit);
            time.total += elapsed;
        }
        limits.len()
    }

    /// Returns the successor of the `stored` times. They are rounded down so that they seldom change, but
    /// never past one of `delays` or their stored value. Beyond all delays, a time changes when it doubles.
    pub fn round_for_storage(
        &self,
        stored: &BTreeMap<NodeId, Duration>,
        delays: &BTreeSet<Duration>,
    ) -> BTreeMap<NodeId, Duration> {
        let times = self.0.iter().map(|(&node, &DeadTime { counted, .. })| {
            let mut interval_count = counted.as_secs() / STORAGE_INTERVAL_S;
            if delays.last().is_none_or(|&delay| delay <= counted) {
                interval_count = interval_count.checked_ilog2().map_or(0, |log| 1 << log);
            }
            let earlier = stored.get(&node).filter(|&&time| time <= counted);
            let floor = delays.range(..=counted).next_back().max(earlier);
            let rounded = Duration::from_secs(interval_count * STORAGE_INTERVAL_S);
            (node, rounded.max(floor.copied().unwrap_or_default()))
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
    fn a_later_single_failure_is_no_part_of_an_outage() {
        let mut times = DeadTimes::new(BTreeMap::new());
        assert!(run_for(&mut times, 5000, &[1, 2, 3]).is_empty());
        assert_eq!(run_for(&mut times, 600, &[1, 2, 3, 4]), [4]);
    }

    #[test]
    fn old_failures_are_no_outage_under_a_first_or_a_longer_delay() {
        for delays in [[].into(), BTreeSet::from([Duration::from_secs(2)])] {
            let (mut times, mut stored) = (DeadTimes::new(BTreeMap::new()), BTreeMap::new());
            for dead_count in 1..=3 {
                let nodes = (1..=dead_count).map(NodeId).collect();
                times.advance(2 * DELAY, &nodes, 32, &delays);
                stored = times.round_for_storage(&stored, &delays);
            }

            let mut times = DeadTimes::new(stored);

            assert_eq!(run_for(&mut times, 1, &[1, 2, 3]), [1, 2, 3]);
        }
    }

    #[test]
    fn a_return_restarts_the_delay_and_an_election_continues_it() {
        let mut times = DeadTimes::new(BTreeMap::new());
        run_for(&mut times, 500, &[1, 2]);
        run_for(&mut times, 1, &[1]);
        assert!(run_for(&mut times, 50, &[1, 2]).is_empty());
        let mut times = DeadTimes::new(times.round_for_storage(&[].into(), &[DELAY].into()));
        assert!(run_for(&mut times, 59, &[1, 2]).is_empty());
        assert_eq!(run_for(&mut times, 1, &[1, 2]), [1]);
    }
}
