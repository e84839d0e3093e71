//! Pulls from holders without an assignment: everything while no leader plans, and otherwise the
//! cells that the leader has no holder for.

use std::net::SocketAddr;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};

use super::Worker;
use super::assignment::ActiveAssignment;
use crate::monitor::SUSPICION_TIMEOUT;

/// The limit of the holders from which a worker pulls without an assignment at one time.
const MAX_DIRECT_SOURCE_COUNT: usize = 8;
/// The time after which those alternate with the others.
const DIRECT_SOURCE_PERIOD: Duration = SUSPICION_TIMEOUT;

impl Worker {
    /// Restricts the running direct pulls to the current sources, and starts those that are lacking.
    pub(super) fn update_direct_pulls(&mut self, now: Duration, missing: &RangeSet) {
        let mut planned = self.select_direct_sources(now, missing);
        let assignments = self.assignments.values_mut();
        for running in assignments.filter(|assignment| assignment.message.is_none()) {
            let source = (running.sources[0].node, running.sources[0].address);
            let index =
                (planned.iter()).position(|&(node, address, _)| (Some(node), address) == source);
            let kept = index.map(|index| planned.swap_remove(index).2);
            running.revoke(&running.positions.subtract(&kept.unwrap_or_default()));
        }
        for (node, address, positions) in planned {
            self.add_assignment(ActiveAssignment::direct(node, address, positions));
        }
    }

    /// Returns the current sources with their positions, completed by those that have waited longest.
    fn select_direct_sources(
        &mut self,
        now: Duration,
        missing: &RangeSet,
    ) -> Vec<(NodeId, SocketAddr, RangeSet)> {
        let unplanned = match self.leader.has_leader(now) {
            true => missing.intersect(&self.leader.repeatedly_lost),
            false => missing.clone(),
        };
        let unplanned = unplanned.subtract(&self.coverage.deferred);
        if unplanned.is_empty() {
            return Vec::new();
        }
        let mut sources = Vec::from_iter(self.watch.iter_sources(&unplanned));
        sources.sort_by_key(|(node, ..)| {
            let until = self.direct_until.get(node).copied().unwrap_or_default();
            (now >= until, until, node.0 ^ self.seed)
        });
        sources.truncate(MAX_DIRECT_SOURCE_COUNT);
        for (node, ..) in &sources {
            let until = self.direct_until.entry(*node).or_default();
            if now >= *until {
                *until = now + DIRECT_SOURCE_PERIOD;
            }
        }
        sources
    }
}
