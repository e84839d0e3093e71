//! The invariants of the model. Most detect a state from which an entry can be lost, which is far more
//! frequent than the loss itself.

use super::{Model, faults::get_index, machine::Disk};
use crate::raft::types::get_marker;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    TwoLeadersInOneTerm,
    /// A leader lacks an entry that was acknowledged in an earlier term.
    LostEntry,
    /// A replica may vote for a log without an entry that was acknowledged before its start.
    LowBound,
    /// A replaced machine takes part in Raft without a rebuild.
    ReplacedVoter,
    /// A replaced machine ends its successor without a rebuild.
    EvictedSuccessor,
    /// Two logs count as diverged without a restore, so an intact one may be moved aside.
    FalseDivergence,
    NoProgress,
}

impl Model {
    pub(super) fn check(&mut self, holds: bool, violation: Violation) {
        if !holds && !self.is_restoring && self.violation.is_none() {
            self.trace.push(format!("{violation:?}"));
            self.violation = Some(violation);
        }
    }

    fn has_acknowledged_entries(&self, index: usize) -> bool {
        self.acknowledged.is_none_or(|(position, entry_id)| {
            let entry = self.machines[index].disk.log.get(position.index as usize);
            entry.is_some_and(|&(id, _)| id == entry_id)
        })
    }

    pub(super) fn is_accepted_by_peers(&self, index: usize) -> bool {
        self.peer_epoch.accepts(self.machines[index].get_epoch())
    }

    pub(super) fn record_election(&mut self, leader: usize) {
        let term = self.machines[leader].disk.term;
        self.record_step(format!("{leader} leads term {term}"));
        if !self.is_accepted_by_peers(leader) {
            return;
        }
        let is_first = self.elected_terms.insert(term);
        self.check(is_first, Violation::TwoLeadersInOneTerm);
        let is_stale = term < self.get_acknowledged_position().term;
        self.check(
            is_stale || self.has_acknowledged_entries(leader),
            Violation::LostEntry,
        );
    }

    pub(super) fn record_commit(&mut self, leader: usize) {
        let machine = &self.machines[leader];
        let (entry_id, entry) = machine.disk.log.last().unwrap();
        let (entry_id, position) = (*entry_id, machine.disk.get_position().last_log);
        // No client is told of the marker itself.
        if !machine.is_serving()
            || !self.is_accepted_by_peers(leader)
            || get_marker(entry).is_some()
            || self.acknowledged_ids.contains(&entry_id)
        {
            return;
        }
        for &(id, _) in machine.disk.log.iter().rev() {
            if !self.acknowledged_ids.insert(id) {
                break;
            }
        }
        self.check(self.has_acknowledged_entries(leader), Violation::LostEntry);
        self.acknowledged = Some((position, entry_id));
    }

    /// Checks the bound that machine `index` has just obtained.
    pub(super) fn record_bound(&mut self, index: usize) {
        self.record_step(format!("{index} has a bound"));
        let machine = &self.machines[index];
        let bound = machine.process.recovery.get_bound().unwrap().last_log;
        let is_covered = bound.max(machine.disk.get_position().last_log)
            >= machine.process.acknowledged_at_start;
        let may_vote = !machine.is_replaced
            || machine.process.precedes_replacement
            || machine.has_lost_data
            || machine.is_abandoned && !self.is_accepted_by_peers(index)
            || !self.tolerates_loss(None);
        // No replica sends requests to an abandoned machine.
        let is_addressed = self.is_current(index) || machine.has_returned;
        // An intact member of a new epoch does not wait for the others, but has forgotten nothing.
        let mut peers = (0..self.replica_count as u64).filter(|&peer| peer != machine.id);
        let is_intact_member =
            !machine.has_lost_data && peers.any(|peer| machine.process.recovery.is_excluded(peer));
        self.check(
            is_covered || !is_addressed || is_intact_member,
            Violation::LowBound,
        );
        self.check(may_vote, Violation::ReplacedVoter);
    }

    /// Checks a return of machine `index` that the operator has not intended. It must look like a rebuild:
    /// the disk is not that of the replaced machine, and each other replica has been waiting for it.
    pub(super) fn record_return(&mut self, index: usize) {
        let machine = &self.machines[index];
        let is_rebuild =
            machine.has_lost_data && machine.process.waiting_peers.len() + 1 == self.replica_count;
        self.check(
            !machine.is_replaced || is_rebuild,
            Violation::EvictedSuccessor,
        );
        self.machines[index].is_replaced = false;
        self.machines[index].has_returned |= !self.is_current(index);
    }

    /// Ends the faults, and starts all replicas at the intended addresses. Each must catch up, if need
    /// be after the remedy that its error names, unless logs have diverged without a majority.
    pub(super) fn check_progress(&mut self) {
        let settings = std::mem::take(&mut self.settings);
        self.cut_links.clear();
        let has_progress = (0..=self.replica_count).any(|_| self.attempt_rebuild());
        self.check(has_progress, Violation::NoProgress);
        self.settings = settings;
    }

    /// Returns whether all replicas catch up, or wait for the operator's choice between diverged logs.
    fn attempt_rebuild(&mut self) -> bool {
        let indexes = Vec::from_iter(self.addresses.iter().map(get_index));
        self.restart_at_addresses(None);
        let mut remaining_steps = 2000 * self.machines.len();
        while remaining_steps > 0 && self.violation.is_none() {
            self.run_step();
            let mut machines = indexes.iter().map(|&index| &self.machines[index]);
            if machines.clone().any(|machine| machine.has_exited) {
                remaining_steps = remaining_steps.min(100 * self.machines.len());
            }
            if machines.all(|machine| machine.is_running && machine.process.applied_count > 0) {
                return true;
            }
            remaining_steps -= 1;
        }
        let exited = Vec::from_iter(
            self.machines
                .iter_mut()
                .filter(|machine| machine.has_exited),
        );
        if !exited.is_empty() {
            exited
                .into_iter()
                .for_each(|machine| machine.replace_disk(Disk::default()));
            return false;
        }
        let epochs = Vec::from_iter(
            indexes
                .iter()
                .map(|&index| self.machines[index].get_epoch()),
        );
        if epochs.iter().any(|&epoch| epoch != epochs[0]) {
            // Only two recoveries with one number need a third, and a majority of disks from earlier epochs.
            let latest_count = epochs
                .iter()
                .filter(|&&epoch| epoch == self.latest_epoch.epoch)
                .count();
            if !self.has_correct_clock || latest_count <= self.replica_count / 2 {
                self.restart_in_new_epoch(None);
            }
            return false;
        }
        let histories = Vec::from_iter(
            indexes
                .iter()
                .map(|&index| self.machines[index].get_history()),
        );
        let mut has_diverged = false;
        for (history, &index) in histories.iter().zip(&indexes) {
            let others = histories.iter().map(|other| &**other);
            let diverged = Vec::from_iter(others.filter(|other| other.diverges_from(history)));
            if history.is_superseded(&diverged, self.replica_count) {
                // A replica with a bound replaces its log only at its next start.
                self.check(self.machines[index].has_bound(), Violation::NoProgress);
                return false;
            }
            has_diverged |= !diverged.is_empty();
        }
        has_diverged
    }
}
