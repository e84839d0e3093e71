//! A seeded model of replicas that are replaced, rebuilt, restored, restarted and partitioned.
//!
//! It runs the real recovery rule, histories and rules on moves. Raft and the order in which the
//! drivers call those rules are modelled. It has no snapshots and no override. No term may have two
//! leaders, and only a restore of all replicas may drop an entry that a serving leader has committed.

mod faults;
mod machine;
mod protocol;

use std::collections::BTreeSet;

use cep_transport::SchedulerAddress;
use rand::prelude::*;

use self::{
    faults::Fault,
    machine::{Disk, Machine, Role},
};
use crate::raft::types::get_marker;

const FAULT_COUNT: usize = 30;

struct Model {
    rng: StdRng,
    time: u64,
    replica_count: usize,
    /// A random subset, so that some seeds repeat a rare combination.
    faults: Vec<Fault>,
    /// The address of a machine is its index.
    machines: Vec<Machine>,
    cut_links: BTreeSet<(usize, usize)>,
    /// The addresses that the operator intends.
    addresses: Vec<SchedulerAddress>,
    backups: Vec<Vec<(SchedulerAddress, Disk)>>,
    /// The IDs of the entries that serving leaders have committed.
    acknowledged: Vec<u64>,
    elected_terms: BTreeSet<u64>,
    /// The kinds of rare steps that have occurred.
    events: BTreeSet<&'static str>,
    trace: Vec<String>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let replica_count = [3, 3, 5][seed as usize % 3];
        let addresses = Vec::from_iter((0..replica_count).map(|id: usize| SchedulerAddress {
            name: id.to_string(),
            address: id.to_string(),
        }));
        let machines = (0..replica_count as u64).map(|id| Machine::new(id, addresses.clone()));
        let mut rng = StdRng::seed_from_u64(seed);
        let mut faults = vec![Fault::EndPartition, Fault::ReplaceReplica];
        faults.extend(Fault::ALL.into_iter().filter(|_| rng.random_bool(0.5)));
        Self {
            rng,
            faults,
            time: 0,
            replica_count,
            machines: machines.collect(),
            cut_links: BTreeSet::new(),
            addresses,
            backups: Vec::new(),
            acknowledged: Vec::new(),
            elected_terms: BTreeSet::new(),
            events: BTreeSet::new(),
            trace: vec![format!("seed {seed}")],
        }
    }

    fn run_step(&mut self) {
        self.time += 1;
        let index = self.rng.random_range(0..self.machines.len());
        let machine = &mut self.machines[index];
        let peer = (machine.id + self.rng.random_range(1..self.replica_count as u64))
            % self.replica_count as u64;
        if !machine.is_running {
            if machine.can_start && self.rng.random_bool(0.1) {
                machine.start_process(self.rng.random());
            }
            return;
        }
        let has_timed_out = self.rng.random_bool(0.03) && !self.hears_leader(index);
        match self.machines[index].process.role {
            Role::Leader(_) => {
                self.append_next_entry(index);
                self.replicate_log(index, peer);
            }
            Role::Candidate(_) if self.rng.random_bool(0.95) => _ = self.request_vote(index, peer),
            _ if has_timed_out => self.start_campaign(index),
            _ => {}
        }
        self.send_probe(index, peer);
        if self.rng.random_bool(0.5) {
            self.request_return(index, peer);
        }
    }

    /// Ends the faults, and restarts all replicas at the intended addresses. Each must catch up, if need
    /// be after the remedy that its error names, unless logs have diverged without a majority.
    fn check_progress(&mut self) {
        self.cut_links.clear();
        let indexes = Vec::from_iter(self.addresses.iter().map(faults::get_index));
        for _attempt in 0..self.replica_count {
            self.restart_at_addresses(None);
            for _ in 0..2000 * self.machines.len() {
                self.run_step();
                let mut machines = indexes.iter().map(|&index| &self.machines[index]);
                if machines.all(|machine| machine.is_running && machine.process.applied_count > 0) {
                    return;
                }
            }
            let exited = self
                .machines
                .iter_mut()
                .filter(|machine| machine.has_exited);
            let exited = Vec::from_iter(exited);
            if !exited.is_empty() {
                exited
                    .into_iter()
                    .for_each(|machine| machine.replace_disk(Disk::default()));
                continue;
            }
            let histories = Vec::from_iter(
                indexes
                    .iter()
                    .map(|&index| self.machines[index].get_history()),
            );
            for history in &histories {
                let diverged = Vec::from_iter(
                    histories
                        .iter()
                        .filter(|other| other.diverges_from(history)),
                );
                assert!(
                    !history.is_superseded(&diverged, self.replica_count),
                    "a superseded log remains: {:?}",
                    self.trace
                );
            }
            if histories
                .iter()
                .any(|history| histories.iter().any(|other| other.diverges_from(history)))
            {
                return;
            }
        }
        panic!("a replica does not catch up: {:?}", self.trace);
    }

    fn hears_leader(&mut self, index: usize) -> bool {
        let is_connected = |leader| !self.cut_links.contains(&(leader, index));
        self.find_leader().is_some_and(is_connected) && self.rng.random_bool(0.9)
    }

    fn record_election(&mut self, leader: usize) {
        let term = self.machines[leader].disk.term;
        self.trace.push(format!("{leader} leads term {term}"));
        assert!(
            self.elected_terms.insert(term),
            "a term has two leaders: {:?}",
            self.trace
        );
    }

    fn record_commit(&mut self, leader: usize) {
        let machine = &self.machines[leader];
        let entry_ids = Vec::from_iter(machine.disk.log.iter().map(|&(entry_id, _)| entry_id));
        // No client is told of the marker itself.
        let is_marker = get_marker(&machine.disk.log[entry_ids.len() - 1].1).is_some();
        if machine.is_serving() && !is_marker && !self.acknowledged.starts_with(&entry_ids) {
            assert!(
                entry_ids.starts_with(&self.acknowledged),
                "{leader} has lost an entry: {:?}",
                self.trace
            );
            self.acknowledged = entry_ids;
        }
    }
}

/// Returns the kinds of rare steps that `seed` has.
fn run_seed(seed: u64) -> BTreeSet<&'static str> {
    let mut model = Model::new(seed);
    for _ in 0..FAULT_COUNT {
        let step_count =
            (model.machines.len() * model.replica_count) << model.rng.random_range(1..7);
        (0..step_count).for_each(|_| model.run_step());
        model.inject_fault();
    }
    model.check_progress();
    model.events
}

/// A known issue: one replica has applied a move that overtakes the return which another has stored.
#[test]
#[should_panic(expected = "a replica does not catch up")]
fn rebuild_after_an_interrupted_move_elects_a_leader() {
    run_seed(6559);
}

/// `CEP_MODEL_SEEDS` sets the number of seeds, which start at `CEP_MODEL_FIRST_SEED`.
#[test]
fn moves_and_restores_never_elect_two_leaders_or_lose_an_entry() {
    let seed_count = std::env::var("CEP_MODEL_SEEDS").map_or(150, |count| count.parse().unwrap());
    let mut events = BTreeSet::new();
    let first_seed = std::env::var("CEP_MODEL_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first_seed..first_seed + seed_count {
        events.append(&mut run_seed(seed));
    }
    assert_eq!(events.len(), 7, "a rare step has not occurred: {events:?}");
}
