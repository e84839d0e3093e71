//! A seeded model of replicas that are replaced, rebuilt, restored, restarted and partitioned.
//!
//! It runs the real recovery rule, histories and rules on moves. Raft and the order in which the
//! drivers call those rules are modelled. It has no snapshots. No term may have two leaders, and only a
//! restore of a majority may drop an entry that a serving leader has committed.

mod checks;
mod epochs;
mod faults;
mod machine;
mod protocol;
mod recovery;
mod rules;
mod scenarios;

use std::collections::BTreeSet;
use std::ops::Range;

use cep_core::recovery::EpochRecord;
use cep_messages::{epoch::Epoch, raft::LogPosition};
use cep_transport::SchedulerAddress;
use rand::prelude::*;

use self::{
    checks::Violation,
    faults::Fault,
    machine::{Disk, Machine, Role},
    rules::Rule,
};
use crate::raft::{metadata::MetadataChange, types::LogCommand};

const FAULT_COUNT: usize = 30;
const DEFAULT_SEED_COUNT: u64 = 200;
const MAX_SEARCH_SEEDS: u64 = 10_000;

/// The probabilities of a machine's optional actions in one of its steps. They differ between seeds.
struct Settings {
    start: f64,
    new_connection: f64,
    apply: f64,
    check_replacement: f64,
    expire_reports: f64,
    confirm_move: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            start: 0.3,
            new_connection: 0.1,
            apply: 0.5,
            check_replacement: 0.5,
            expire_reports: 0.005,
            confirm_move: 0.95,
        }
    }
}

impl Settings {
    fn choose(rng: &mut StdRng) -> Self {
        let mut choose = |values: &[f64]| *values.choose(rng).unwrap();
        Self {
            start: choose(&[0.1, 0.5]),
            new_connection: choose(&[0.0, 0.03, 0.3]),
            apply: choose(&[0.05, 0.5]),
            check_replacement: choose(&[0.02, 0.5, 1.0]),
            expire_reports: choose(&[0.0, 0.02, 0.5]),
            ..Self::default()
        }
    }
}

struct Model {
    rng: StdRng,
    time: u64,
    replica_count: usize,
    broken_rule: Option<Rule>,
    settings: Settings,
    faults: Vec<Fault>,
    /// The address of a machine is its index.
    machines: Vec<Machine>,
    cut_links: BTreeSet<(usize, usize)>,
    /// The addresses that the operator intends.
    addresses: Vec<SchedulerAddress>,
    backups: Vec<Vec<(SchedulerAddress, Disk)>>,
    /// Otherwise an epoch can have the number of an earlier one, or a lower one.
    has_correct_clock: bool,
    /// The operator's last `cep recover`.
    latest_epoch: EpochRecord,
    /// The epoch that all clients have seen. They ignore the leaders of earlier ones.
    peer_epoch: Epoch,
    /// Nothing is promised while the operator restores one replica after another.
    is_restoring: bool,
    has_restored: bool,
    /// The position and ID of the last entry that a serving leader has committed.
    acknowledged: Option<(LogPosition, u64)>,
    /// The IDs of that entry and of all before it.
    acknowledged_ids: BTreeSet<u64>,
    elected_terms: BTreeSet<u64>,
    /// The kinds of rare steps that have occurred.
    events: BTreeSet<&'static str>,
    is_fault_due: bool,
    violation: Option<Violation>,
    trace: Vec<String>,
}

impl Model {
    fn new(seed: u64, broken_rule: Option<Rule>) -> Self {
        let replica_count = [3, 3, 5][seed as usize % 3];
        let addresses = Vec::from_iter((0..replica_count).map(|id: usize| SchedulerAddress {
            name: id.to_string(),
            address: id.to_string(),
        }));
        let machines = (0..replica_count as u64).map(|id| Machine::new(id, addresses.clone()));
        let mut rng = StdRng::seed_from_u64(seed);
        let faults = Fault::choose_set(&mut rng, seed);
        Self {
            settings: Settings::choose(&mut rng),
            rng,
            faults,
            time: 0,
            replica_count,
            broken_rule,
            machines: machines.collect(),
            cut_links: BTreeSet::new(),
            addresses,
            backups: Vec::new(),
            has_correct_clock: seed.is_multiple_of(2),
            latest_epoch: EpochRecord::default(),
            peer_epoch: Epoch::default(),
            is_restoring: false,
            has_restored: false,
            acknowledged: None,
            acknowledged_ids: BTreeSet::new(),
            elected_terms: BTreeSet::new(),
            events: BTreeSet::new(),
            is_fault_due: false,
            violation: None,
            trace: vec![format!("seed {seed}")],
        }
    }

    fn is_broken(&self, rule: Rule) -> bool {
        self.broken_rule == Some(rule)
    }

    /// Adds a step of the protocol to the trace. The next fault often follows it at once.
    fn record_step(&mut self, description: String) {
        self.trace.push(description);
        self.is_fault_due |= self.rng.random_bool(0.15);
    }

    fn run_until_fault(&mut self) {
        let step_count = (self.machines.len() * self.replica_count) << self.rng.random_range(2..7);
        for _ in 0..step_count {
            if std::mem::take(&mut self.is_fault_due) || self.violation.is_some() {
                return;
            }
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        self.time += 1;
        let index = self.rng.random_range(0..self.machines.len());
        let machine = &mut self.machines[index];
        let peer = (machine.id + self.rng.random_range(1..self.replica_count as u64))
            % self.replica_count as u64;
        if !machine.is_running {
            if machine.can_start && self.rng.random_bool(self.settings.start) {
                self.start_machine(index);
            }
            return;
        }
        if self.rng.random_bool(self.settings.apply) {
            machine.apply_entries(machine.process.commit_count);
        }
        let has_timed_out = self.rng.random_bool(0.05) && !self.hears_leader(index);
        match self.machines[index].process.role {
            Role::Leader(_) => {
                self.append_next_entry(index);
                self.replicate_log(index, peer);
            }
            Role::Candidate(_) if self.rng.random_bool(0.95) => _ = self.request_vote(index, peer),
            _ if has_timed_out => self.start_campaign(index),
            _ => {}
        }
        if has_timed_out && self.rng.random_bool(self.settings.check_replacement) {
            self.exit_if_superseded(index);
        }
        self.run_probe(index, peer);
        if self.rng.random_bool(self.settings.expire_reports) {
            self.expire_reports(index);
        }
        if self.rng.random_bool(self.settings.check_replacement) {
            self.request_return(index, peer);
        }
    }

    fn start_machine(&mut self, index: usize) {
        self.machines[index].start_process(self.rng.random());
        self.machines[index].process.acknowledged_at_start = self.get_acknowledged_position();
    }

    fn hears_leader(&mut self, index: usize) -> bool {
        let silence = self.time - self.machines[index].process.contact_time;
        silence < (3 * self.machines.len() * self.replica_count) as u64
            && self.rng.random_bool(0.99)
    }

    fn get_acknowledged_position(&self) -> LogPosition {
        self.acknowledged.unwrap_or_default().0
    }
}

/// Returns the model after the faults of `seed`, or at its first violation.
fn run_faults(seed: u64, broken_rule: Option<Rule>) -> Model {
    let mut model = Model::new(seed, broken_rule);
    for _ in 0..FAULT_COUNT {
        model.run_until_fault();
        if model.violation.is_none() {
            model.inject_fault();
        }
    }
    model
}

/// Asserts that `seed` has no violation under all rules, and returns the kinds of its rare steps.
fn check_seed(seed: u64) -> BTreeSet<&'static str> {
    let mut model = run_faults(seed, None);
    model.check_progress();
    assert_eq!(model.violation, None, "{:?}", model.trace);
    model.events
}

/// `CEP_MODEL_SEEDS` sets the number of seeds, which start at `CEP_MODEL_FIRST_SEED`.
fn get_seeds() -> Range<u64> {
    let read_variable = |name| std::env::var(name).ok().map(|value| value.parse().unwrap());
    let first_seed: u64 = read_variable("CEP_MODEL_FIRST_SEED").unwrap_or(0);
    first_seed..first_seed + read_variable("CEP_MODEL_SEEDS").unwrap_or(DEFAULT_SEED_COUNT)
}

#[test]
fn moves_and_restores_never_elect_two_leaders_or_lose_an_entry() {
    let mut events = BTreeSet::new();
    for seed in get_seeds() {
        events.append(&mut check_seed(seed));
    }
    assert_eq!(events.len(), 8, "a rare step has not occurred: {events:?}");
}

#[test]
fn each_broken_rule_causes_a_violation() {
    let find_violation = |rule: Rule, seed| {
        let mut model = run_faults(seed, Some(rule));
        if rule.is_for_progress() {
            model.check_progress();
        }
        let violation = model.violation?;
        (rule.is_for_progress() == (violation == Violation::NoProgress))
            .then_some((seed, violation))
    };
    std::thread::scope(|scope| {
        for (rule, first_seed) in Rule::SEARCHED {
            scope.spawn(move || {
                let found = (first_seed..first_seed + MAX_SEARCH_SEEDS)
                    .find_map(|seed| find_violation(rule, seed));
                let (seed, violation) = found.unwrap_or_else(|| panic!("no seed needs {rule:?}"));
                println!("without {rule:?}, seed {seed} has {violation:?}");
                check_seed(seed);
            });
        }
    });
}

/// Replica 2 has moved to machine 3. Replica 1 has applied a move to 4, and replica 0 has stored a return.
#[test]
fn rebuild_after_an_interrupted_move_elects_a_leader() {
    let broken = (Some(Rule::ReturnAfterConflict), Some(Violation::NoProgress));
    for (rule, expected) in [(None, None), broken] {
        let mut model = Model::new(0, rule);
        model.check_progress();
        let mut disk = model.machines[0].disk.clone();
        let mut returned = disk.metadata.clone();
        for index in [3, 4] {
            returned.clone_from(&disk.metadata);
            returned.record_return(&disk.metadata, &model.addresses[2]);
            let change = MetadataChange::MoveReplica {
                name: "2".to_owned(),
                old_address: (index - 1).to_string(),
                new_address: index.to_string(),
            };
            disk.metadata.apply(change.clone());
            disk.append_entry(index, Some(LogCommand::ClusterMetadata(change)));
            let mut configured = model.addresses.clone();
            configured[2].address = index.to_string();
            model.machines.push(Machine::new(2, configured));
        }
        model.machines[1].replace_disk(disk.clone());
        model.machines[0].replace_disk(Disk {
            metadata: returned,
            ..disk
        });
        model.machines[2].replace_disk(Disk::default());
        model.abandon_entries();
        model.check_progress();
        assert_eq!(model.violation, expected, "{:?}", model.trace);
    }
}
