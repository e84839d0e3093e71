//! Scripted runs of three replicas. Machine 0 leads first, and replica 2 moves to machine 3.

use super::{
    Model,
    checks::Violation,
    machine::{Disk, Machine, Role},
    rules::Rule,
};

const FORMER: usize = 2;
const SUCCESSOR: usize = 3;
/// Exceeds the rounds that a bound needs, and those that a new leader needs to serve.
const ROUND_COUNT: usize = 6;

impl Model {
    fn start_cluster(broken_rule: Option<Rule>) -> Self {
        let mut model = Self::new(0, broken_rule);
        (model.settings.new_connection, model.settings.confirm_move) = (0.0, 1.0);
        model.restart_machines(&[0, 1, FORMER]);
        model.run_probes(&[0, 1, FORMER]);
        assert!(model.elect_and_commit(0));
        model.apply_committed_entries(&[1, FORMER]);
        model
    }

    fn restart_machines(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.start_machine(index));
    }

    fn get_peers(&self, index: usize) -> Vec<u64> {
        Vec::from_iter((0..3).filter(|&peer| peer != self.machines[index].id))
    }

    fn run_probes(&mut self, indexes: &[usize]) {
        for index in indexes.repeat(ROUND_COUNT) {
            self.run_probe_round(index);
        }
    }

    fn run_probe_round(&mut self, index: usize) {
        for peer in self.get_peers(index) {
            if let Some(reply) = self.send_probe(index, peer) {
                self.handle_reply(index, peer, reply);
            }
        }
    }

    /// Returns whether `candidate` is elected, and commits an entry of a client.
    fn elect_and_commit(&mut self, candidate: usize) -> bool {
        self.start_campaign(candidate);
        for peer in self.get_peers(candidate) {
            self.request_vote(candidate, peer);
        }
        for _ in 0..ROUND_COUNT {
            if matches!(self.machines[candidate].process.role, Role::Leader(_)) {
                self.append_next_entry(candidate);
                self.replicate_to_all(candidate);
            }
        }
        self.commit_command(candidate, None)
    }

    fn start_successor(&mut self) {
        self.replace_replica(2);
        self.cut_links.clear();
        self.restart_machines(&[SUCCESSOR]);
        self.run_probes(&[SUCCESSOR]);
    }

    /// Completes a move. The emptied former machine then obtains both approvals of the first phase of a
    /// return, while the successor is partitioned. Returns the disk of machine 0 before that.
    fn obtain_preliminary_approvals(&mut self) -> Disk {
        self.start_successor();
        assert!(self.commit_command(0, None));
        self.apply_committed_entries(&[1, SUCCESSOR]);
        self.isolate_machines(&[SUCCESSOR]);
        self.machines[FORMER].replace_disk(Disk::default());
        self.restart_machines(&[0, 1, FORMER]);
        self.run_probes(&[FORMER]);
        for peer in [0, 1] {
            self.request_return(FORMER, peer);
        }
        self.machines[0].disk.clone()
    }

    /// The former machine restarts when only machine 0 has stored its return. The two commit an entry,
    /// and machine 0 then restarts from a backup that precedes the return.
    fn lose_only_approval_of_return(&mut self) {
        let backup = self.obtain_preliminary_approvals();
        self.request_return(FORMER, 0);
        self.restart_machines(&[FORMER]);
        self.run_probes(&[0, 1, FORMER]);
        self.isolate_machines(&[0, FORMER]);
        assert!(self.elect_and_commit(0));
        self.apply_committed_entries(&[FORMER]);
        assert!(self.tolerates_loss(Some(0)));
        self.machines[0].replace_disk(backup);
        self.restart_machines(&[0]);
        self.isolate_machines(&[0, 1]);
    }

    fn restart_without_former_machine(&mut self) {
        self.isolate_machines(&[FORMER]);
        self.restart_machines(&[0, 1, SUCCESSOR]);
        self.run_probes(&[0, 1, SUCCESSOR]);
    }

    fn apply_committed_entries(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let machine = &mut self.machines[index];
            machine.apply_entries(machine.process.commit_count);
        }
    }
}

/// Asserts that `scenario` has no violation, and that it has `expected` without `rule`.
fn check_scenario(rule: Rule, expected: Violation, scenario: impl Fn(&mut Model)) {
    for (broken_rule, expected) in [(None, None), (Some(rule), Some(expected))] {
        let mut model = Model::start_cluster(broken_rule);
        scenario(&mut model);
        model.check_progress();
        assert_eq!(model.violation, expected, "{:?}", model.trace);
    }
}

/// Machine 1 acknowledges the entries of a move without applying them. The operator starts the
/// successor whatever the result, and the former machine, which was only paused, resumes.
#[test]
fn two_machines_of_an_unconfirmed_move_lose_no_entry() {
    for rule in [Rule::RetireAddressFirst, Rule::ConfirmMove] {
        check_scenario(rule, Violation::LostEntry, |model| {
            model.settings.confirm_move = 0.0;
            model.start_successor();
            model.isolate_machines(&[0, SUCCESSOR]);
            model.commit_command(0, None);
            model.machines[FORMER].is_running = true;
            model.elect_and_commit(1);
            assert!(matches!(model.machines[1].process.role, Role::Leader(_)));
        });
    }
}

/// Machine 0 loses the disk with its approval. That retracts its report, so machine 1 could vote for
/// the successor, which has kept running.
#[test]
fn retracted_report_of_a_return_loses_no_entry() {
    check_scenario(Rule::ConfirmReturn, Violation::LostEntry, |model| {
        model.lose_only_approval_of_return();
        model.run_probes(&[0]);
        model.cut_links.clear();
        for _ in 0..2 {
            model.elect_and_commit(SUCCESSOR);
        }
    });
}

/// Machine 0 loses the disk with its approval, and restarts together with machine 1 and the successor.
#[test]
fn restart_after_a_lost_approval_yields_no_low_bound() {
    check_scenario(Rule::ConfirmReturn, Violation::LowBound, |model| {
        model.lose_only_approval_of_return();
        model.restart_without_former_machine();
    });
}

/// The leader has committed the return, and replies to the former machine with a commit. Machine 1 has
/// not applied that entry, and has no connection to the former machine.
#[test]
fn commit_of_a_leader_does_not_confirm_a_return() {
    check_scenario(Rule::ConfirmReturn, Violation::LowBound, |model| {
        let backup = model.obtain_preliminary_approvals();
        model.cut_links.clear();
        model.run_probes(&[0, 1]);
        model.isolate_machines(&[0, 1]);
        let known = model.machines[0].get_known_metadata();
        let returned = model.machines[FORMER].get_address().clone();
        (model.machines[0].disk.metadata).record_return(&known, &returned);
        model.record_return(FORMER);
        assert!(model.elect_and_commit(0));
        model.cut_links = [(FORMER, 1), (1, FORMER)].into();
        model.run_probes(&[FORMER]);
        model.isolate_machines(&[0, FORMER]);
        model.commit_command(0, None);
        model.machines[0].replace_disk(backup);
        model.restart_without_former_machine();
    });
}

/// Replica 1 moves too, to machine 4. The emptied machine 0 learns that only from the lagging machine 3,
/// whose predecessor reports before each round of probes.
#[test]
fn report_of_a_former_machine_yields_no_low_bound() {
    check_scenario(Rule::KeepReportsPerAddress, Violation::LowBound, |model| {
        model.start_successor();
        assert_eq!(model.replace_replica(1), Some(()));
        model.cut_links.clear();
        model.restart_machines(&[4]);
        model.run_probes(&[4]);
        model.isolate_machines(&[0, 4]);
        assert!(model.commit_command(0, None));
        model.machines[0].replace_disk(Disk::default());
        model.isolate_machines(&[4]);
        model.restart_machines(&[0, 1, FORMER]);
        for _ in 0..ROUND_COUNT {
            model.report_moves(FORMER, 0);
            model.run_probe_round(0);
        }
    });
}

/// A rebuild gives replicas 1 and 2 the new machines 3 and 4 by configuration alone. The lost machines
/// were only partitioned, and are a majority that must serve. Peers that have seen the epoch refuse it,
/// and it ends when it reaches machine 0, even if that has lost its disk.
#[test]
fn former_machines_that_run_after_a_rebuild_lose_no_entry() {
    check_scenario(Rule::JoinOnlyInbound, Violation::LostEntry, |model| {
        model.rebuild_beside_former_machines();
        model.isolate_machines(&[0, 3, 4]);
        model.run_probes(&[0, 3, 4]);
        assert!(model.elect_and_commit(0));
        assert!(model.elect_and_commit(1) && !model.is_accepted_by_peers(1));
        model.machines[0].replace_disk(Disk::default());
        model.restart_machines(&[0]);
        model.connect_peer(3, 0);
        model.isolate_machines(&[0, 1, 2]);
        for former in [1, 2] {
            model.connect_peer(former, 0);
            assert!(!model.machines[former].is_running);
        }
        model.restart_machines(&[1, 2]);
        model.run_probes(&[1, 2]);
        for _ in 0..2 {
            model.elect_and_commit(1);
        }
    });
}

/// What happens between a rebuild and the return of the former machine.
#[derive(Clone, Copy)]
enum Interlude {
    Nothing,
    RecoveryOfAll,
    RecoveryWithoutNewMachine,
    FormerDiskEmptied,
}

/// A rebuild gives replica 1 the new machine 3, and excludes replica 2. That one returns with its former
/// configuration, and would elect itself with the former machine of replica 1.
fn check_return_of_former_machine(interlude: Interlude) {
    check_scenario(Rule::JoinOnlyIfAdmitted, Violation::LostEntry, |model| {
        model.addresses[1].address = "3".into();
        model.machines[1].is_abandoned = true;
        model.machines[0].configured = model.addresses.clone();
        (model.machines).push(Machine::new(1, model.addresses.clone()));
        model.isolate_machines(&[0, 3]);
        model.restart_in_new_epoch(Some(2));
        model.peer_epoch = model.latest_epoch.epoch;
        model.run_probes(&[0, 3]);
        assert!(model.elect_and_commit(0));
        model.cut_links.clear();
        if let Interlude::FormerDiskEmptied = interlude {
            model.machines[1].replace_disk(Disk::default());
        }
        model.restart_machines(&[1, 2]);
        model.connect_peer(0, 2);
        match interlude {
            Interlude::Nothing | Interlude::FormerDiskEmptied => {}
            Interlude::RecoveryOfAll => {
                model.start_epoch(&[0, 3, 2], 3);
                assert!(model.elect_and_commit(0));
            }
            Interlude::RecoveryWithoutNewMachine => {
                model.machines[3].is_running = false;
                model.start_epoch(&[0, 2], 2);
                model.run_probes(&[0, 2]);
                assert!(model.elect_and_commit(0));
                model.restart_machines(&[1, 3]);
                model.connect_peer(0, 1);
                model.run_probes(&[3]);
            }
        }
        model.peer_epoch = model.latest_epoch.epoch;
        model.run_probes(&[2, 1]);
        model.connect_peer(2, 1);
        model.run_probes(&[1]);
        assert!(model.commit_command(0, None));
        model.isolate_machines(&[0, 3]);
        assert!(model.commit_command(0, None));
        model.elect_and_commit(2);
    });
}

#[test]
fn excluded_replica_admits_no_former_machine() {
    check_return_of_former_machine(Interlude::Nothing);
    check_return_of_former_machine(Interlude::RecoveryOfAll);
}

#[test]
fn epoch_admits_no_former_machine_of_an_excluded_name() {
    check_return_of_former_machine(Interlude::RecoveryWithoutNewMachine);
}

#[test]
fn epoch_admits_no_emptied_former_machine() {
    check_return_of_former_machine(Interlude::FormerDiskEmptied);
}

/// A rebuild from a backup starts no epoch. The former leader has a later term, and runs on.
#[test]
fn former_leader_of_the_same_epoch_overwrites_no_entry() {
    check_scenario(Rule::RefuseDivergedLeader, Violation::LostEntry, |model| {
        let backup = model.machines[0].disk.clone();
        for _ in 0..4 {
            assert!(model.elect_and_commit(FORMER));
        }
        model.machines[1].is_running = false;
        (model.addresses[1].address, model.addresses[2].address) = ("3".into(), "4".into());
        let addresses = model.addresses.clone();
        (model.machines).extend([1, 2].map(|id| Machine::new(id, addresses.clone())));
        model.machines[0].configured = addresses;
        model.machines[0].replace_disk(backup);
        model.abandon_entries();
        model.restart_machines(&[0, 3, 4]);
        model.run_probes(&[0, 3, 4]);
        assert!(model.elect_and_commit(0));
        model.commit_command(FORMER, None);
    });
}

/// Machine 0 commits an entry with machine 4 alone, and loses its disk. The former majority reaches it,
/// and would otherwise give it a log with which machine 3 elects it.
#[test]
fn former_machines_give_no_entry_to_an_emptied_member() {
    check_scenario(Rule::RefuseOtherEpoch, Violation::LostEntry, |model| {
        model.rebuild_beside_former_machines();
        model.run_probes(&[0, 3, 4]);
        model.isolate_machines(&[0, 4]);
        assert!(model.elect_and_commit(0));
        model.machines[0].replace_disk(Disk::default());
        model.restart_machines(&[0]);
        model.isolate_machines(&[0, 3, 4]);
        let record = model.latest_epoch.clone();
        model.handle_epoch(0, &record, true);
        model.run_probes(&[0]);
        model.isolate_machines(&[0, 1, 2]);
        for _ in 0..2 {
            model.elect_and_commit(1);
        }
        model.isolate_machines(&[0, 3]);
        model.elect_and_commit(0);
    });
}

/// The excluded leader of a restore keeps running, and reaches a member whose restart has ended the override.
/// The other member leads, and has an entry of its term without a marker.
#[test]
fn excluded_leader_that_runs_after_the_override_loses_no_entry() {
    let mut model = Model::start_cluster(None);
    let backups = [0, 1].map(|index| model.machines[index].disk.clone());
    assert!(model.elect_and_commit(FORMER));
    model.isolate_machines(&[FORMER]);
    for (index, backup) in backups.into_iter().enumerate() {
        model.machines[index].replace_disk(backup);
    }
    model.abandon_entries();
    model.restart_in_new_epoch(Some(FORMER));
    model.run_probes(&[0, 1]);
    model.start_campaign(0);
    model.request_vote(0, 1);
    assert!(matches!(model.machines[0].process.role, Role::Leader(_)));
    model.restart_machines(&[1]);
    model.isolate_machines(&[0]);
    model.run_probes(&[1]);
    assert!(!model.machines[1].has_bound());
    assert!(!model.commit_command(FORMER, None));
    assert!(!model.machines[FORMER].is_running);
    model.check_progress();
    assert_eq!(model.violation, None, "{:?}", model.trace);
}

/// The excluded leader of a restore keeps running, and is replaced during a partition. A second
/// recovery, with an empty disk, excludes its name again while its successor runs too.
#[test]
fn excluded_machine_that_runs_after_its_replacement_loses_no_entry() {
    let mut model = Model::start_cluster(None);
    let backups = [0, 1].map(|index| model.machines[index].disk.clone());
    // The excluded leader has a later term than the restored replicas will reach.
    for _ in 0..4 {
        assert!(model.elect_and_commit(FORMER));
    }
    model.isolate_machines(&[FORMER]);
    for (index, backup) in backups.into_iter().enumerate() {
        model.machines[index].replace_disk(backup);
    }
    model.abandon_entries();
    model.restart_in_new_epoch(Some(FORMER));
    model.machines[FORMER].process.is_excluded = true;
    model.run_probes(&[0, 1]);
    assert!(model.elect_and_commit(0));
    model.start_successor();
    assert!(model.commit_command(0, None));
    model.machines[1].replace_disk(Disk::default());
    model.restart_machines(&[1]);
    model.start_epoch(&[1, 0], 2);
    model.run_probes(&[1]);
    model.machines[FORMER].is_running = true;
    assert!(!model.commit_command(FORMER, None));
    model.check_progress();
    assert_eq!(model.violation, None, "{:?}", model.trace);
}
