//! The operator's `cep recover`, and the epochs in the handshake.

use cep_core::recovery::{EpochAction, EpochRecord, choose_epoch_number};
use cep_messages::epoch::Epoch;
use rand::prelude::*;

use super::{Model, faults::get_index, machine::Machine, rules::Rule};
use crate::raft::epoch::{JoiningReplica, create_record};

impl Model {
    /// Starts an epoch with the machines `members`. The command reaches the first `reached_count`.
    pub(super) fn start_epoch(&mut self, members: &[usize], reached_count: usize) {
        let mut record = create_record(&self.addresses);
        // A node's refusal makes the operator pass `--after-epoch`.
        let mut highest_term = self.peer_epoch.get_first_term();
        for machine in members.iter().map(|&index| &self.machines[index]) {
            record
                .members
                .insert(machine.id, machine.process.incarnation);
            (record.addresses).insert(machine.id, machine.get_address().address.clone());
            let first_term = machine.get_epoch().get_first_term();
            highest_term = highest_term.max(machine.disk.term).max(first_term);
        }
        self.time += 1;
        let clock = if self.has_correct_clock { self.time } else { 0 };
        record.epoch = Epoch {
            number: choose_epoch_number(highest_term, clock).unwrap(),
            nonce: self.time,
        };
        self.trace.push(format!(
            "epoch {} of {members:?} reaches {reached_count}",
            record.epoch.number
        ));
        for &index in &members[..reached_count] {
            self.handle_epoch(index, &record, true);
        }
        self.latest_epoch = record;
    }

    /// Restarts the machines at the intended addresses, except `excluded`, and starts an epoch with them.
    pub(super) fn restart_in_new_epoch(&mut self, excluded: Option<usize>) {
        let indexes = self.addresses.iter().map(get_index);
        let members = Vec::from_iter(indexes.filter(|&index| Some(index) != excluded));
        for &index in &members {
            self.start_machine(index);
        }
        self.start_epoch(&members, members.len());
    }

    /// Returns whether `receiver` accepts the epoch of `sender`. Each learns of the other's.
    pub(super) fn exchange_epochs(&mut self, sender: usize, receiver: usize) -> bool {
        let has_same_epoch = |model: &Self| {
            model.machines[sender].get_epoch() == model.machines[receiver].get_epoch()
        };
        if has_same_epoch(self) || self.is_broken(Rule::RefuseOtherEpoch) {
            return true;
        }
        let (peer, machine) = (&self.machines[sender], &self.machines[receiver]);
        let (record, replica) = (
            peer.disk.epoch_record.clone(),
            JoiningReplica {
                id: machine.id,
                address: machine.get_address(),
                stored_term: machine.disk.term,
            },
        );
        let is_admitted =
            replica.is_admitted(&record, peer.id, &peer.disk.metadata, &peer.get_history())
                || self.is_broken(Rule::JoinOnlyIfAdmitted);
        self.handle_epoch(receiver, &record, is_admitted);
        let is_accepted = has_same_epoch(self);
        self.handle_epoch(
            sender,
            &self.machines[receiver].disk.epoch_record.clone(),
            self.is_broken(Rule::JoinOnlyInbound),
        );
        is_accepted
    }

    pub(super) fn handle_epoch(&mut self, index: usize, record: &EpochRecord, is_admitted: bool) {
        let machine = &mut self.machines[index];
        match machine
            .process
            .recovery
            .handle_epoch(machine.id, record, is_admitted)
        {
            EpochAction::Ignore => {}
            EpochAction::Adopt => {
                machine.disk.epoch_record.clone_from(record);
                machine.update_recovery();
                self.record_step(format!("{index} enters epoch {}", record.epoch.number));
            }
            EpochAction::Stop => {
                machine.is_running = false;
                self.trace.push(format!(
                    "{index} is stopped by epoch {}",
                    record.epoch.number
                ));
            }
        }
    }

    /// Runs the command on intact replicas, perhaps without machine `index`, which runs on. It may be
    /// interrupted, and must lose nothing.
    pub(super) fn recover_intact_replicas(&mut self, index: usize) -> Option<()> {
        let mut members = Vec::from_iter(self.addresses.iter().map(get_index));
        members.retain(|&member| member != index);
        members.shuffle(&mut self.rng);
        let is_intact = |machine: &Machine| machine.is_running && !machine.has_lost_data;
        let has_returned = self.machines.iter().any(|machine| machine.has_returned);
        (!has_returned
            && members
                .iter()
                .all(|&member| is_intact(&self.machines[member])))
        .then_some(())?;
        let reached_count = self.rng.random_range(1..=members.len());
        self.start_epoch(&members, reached_count);
        None
    }

    /// Gives all replicas but the leader new machines, by configuration alone, and starts an epoch. The
    /// former machines run on. Nodes and workers have seen the epoch, so they refuse those.
    pub(super) fn rebuild_beside_former_machines(&mut self) -> Option<()> {
        let survivor = self
            .find_survivor()
            .filter(|&leader| self.is_current(leader))?;
        self.machines
            .iter()
            .all(|machine| !machine.has_returned)
            .then_some(())?;
        let survivor_id = self.machines[survivor].id;
        let ids = (0..self.replica_count as u64).filter(|&id| id != survivor_id);
        for (index, id) in (self.machines.len()..).zip(ids.clone()) {
            self.addresses[id as usize].address = index.to_string();
        }
        for machine in &mut self.machines {
            machine.is_abandoned |= machine.id != survivor_id;
            machine.can_start &= machine.is_abandoned;
            machine.is_running &= machine.is_abandoned;
        }
        let addresses = &self.addresses;
        self.machines
            .extend(ids.map(|id| Machine::new(id, addresses.clone())));
        let machine = &mut self.machines[survivor];
        (machine.configured, machine.can_start) = (addresses.clone(), true);
        self.restart_in_new_epoch(None);
        self.peer_epoch = self.latest_epoch.epoch;
        None
    }
}
