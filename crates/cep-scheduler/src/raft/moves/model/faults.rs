//! Faults, and the operator's procedures.

use std::collections::BTreeSet;

use cep_messages::raft::ReplicaId;
use cep_transport::SchedulerAddress;
use rand::prelude::*;

use super::{
    Model,
    machine::{Disk, Machine},
};
use crate::raft::{metadata::MetadataChange, types::LogCommand};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    StopMachine,
    StopAll,
    PartitionSites,
    CutLinks,
    EndPartition,
    LoseDisk,
    ReplaceReplica,
    UpdateConfiguration,
    RemoveReplacedMachine,
    RebuildFromSurvivor,
    RestoreAll,
}

impl Fault {
    pub const ALL: [Self; 11] = [
        Self::StopMachine,
        Self::StopAll,
        Self::PartitionSites,
        Self::CutLinks,
        Self::EndPartition,
        Self::LoseDisk,
        Self::ReplaceReplica,
        Self::UpdateConfiguration,
        Self::RemoveReplacedMachine,
        Self::RebuildFromSurvivor,
        Self::RestoreAll,
    ];
}

impl Model {
    pub(super) fn inject_fault(&mut self) {
        let index = self.rng.random_range(0..self.machines.len());
        let id = self.machines[index].id;
        let fault = *self.faults.choose(&mut self.rng).unwrap();
        self.trace.push(format!("{fault:?} at {index}"));
        match fault {
            Fault::StopMachine => self.machines[index].is_running = false,
            Fault::StopAll => self
                .machines
                .iter_mut()
                .for_each(|machine| machine.is_running = false),
            Fault::PartitionSites => self.cut_random_links(true),
            Fault::CutLinks => self.cut_random_links(false),
            Fault::EndPartition => self.cut_links.clear(),
            Fault::LoseDisk if self.tolerates_loss(id) => {
                let disk = self.choose_disk(id);
                self.machines[index].replace_disk(disk);
            }
            Fault::ReplaceReplica if self.tolerates_loss(id) => _ = self.replace_replica(id),
            Fault::UpdateConfiguration if self.is_current(index) => {
                self.machines[index].configured = self.addresses.clone()
            }
            Fault::RemoveReplacedMachine
                if !self.is_current(index) && !self.machines[index].has_bound() =>
            {
                (
                    self.machines[index].is_running,
                    self.machines[index].can_start,
                ) = (false, false);
            }
            Fault::RebuildFromSurvivor => _ = self.rebuild_from_survivor(),
            Fault::RestoreAll => _ = self.restore_all(),
            _ => {}
        }
        if self.find_leader().is_some() {
            let disks = self.addresses.iter().map(|replica| {
                (
                    replica.clone(),
                    self.machines[get_index(replica)].disk.clone(),
                )
            });
            self.backups.push(disks.collect());
        }
    }

    /// Cuts the links between two random sites, or else random links in one direction. Some machines restart.
    fn cut_random_links(&mut self, has_sites: bool) {
        let sites = Vec::from_iter(self.machines.iter().map(|_| self.rng.random_bool(0.5)));
        self.cut_links.clear();
        for machine in &mut self.machines {
            machine.is_running &= self.rng.random_bool(0.8);
        }
        for sender in 0..sites.len() {
            for receiver in 0..sites.len() {
                let is_cut = if has_sites {
                    sites[sender] != sites[receiver]
                } else {
                    self.rng.random_bool(0.3)
                };
                self.cut_links.extend(is_cut.then_some((sender, receiver)));
            }
        }
    }

    fn is_current(&self, index: usize) -> bool {
        self.addresses.contains(self.machines[index].get_address())
    }

    /// Returns whether a majority has its data if replica `id` loses its disk.
    fn tolerates_loss(&self, id: ReplicaId) -> bool {
        let lost = self
            .machines
            .iter()
            .filter(|machine| machine.can_start && machine.has_lost_data);
        BTreeSet::from_iter(lost.map(|machine| machine.id).chain([id])).len()
            <= self.replica_count / 2
    }

    /// Returns an empty disk, or any backup of replica `id`, also one that a restore has abandoned.
    fn choose_disk(&mut self, id: ReplicaId) -> Disk {
        let backup = self
            .backups
            .choose(&mut self.rng)
            .filter(|_| self.rng.random_bool(0.7));
        backup.map_or_else(Disk::default, |disks| disks[id as usize].1.clone())
    }

    pub(super) fn find_leader(&self) -> Option<usize> {
        let leaders = (0..self.machines.len()).filter(|&index| self.machines[index].is_serving());
        leaders.max_by_key(|&index| self.machines[index].disk.term)
    }

    /// The replaced machine keeps restarting, and the other configurations change later or never.
    fn replace_replica(&mut self, id: ReplicaId) -> Option<()> {
        let leader = self
            .find_leader()
            .filter(|&leader| self.machines[leader].id != id && id != 0)?;
        let mut metadata = self.machines[leader].get_known_metadata();
        let SchedulerAddress { name, address } =
            self.machines[leader].process.configured[id as usize].clone();
        let old_address = metadata.resolve_address(&name, &address).to_owned();
        let new_address = self.machines.len().to_string();
        self.machines[old_address.parse::<usize>().unwrap()].is_running = false;
        let mut addresses = self.addresses.clone();
        addresses[id as usize].address.clone_from(&new_address);
        self.trace
            .push(format!("{leader} moves {old_address} to {new_address}"));
        metadata.apply(MetadataChange::MoveReplica {
            name,
            old_address,
            new_address,
        });
        let change = MetadataChange::MergeAddresses(metadata.clone());
        self.machines.push(Machine::new(id, addresses.clone()));
        self.commit_command(leader, Some(LogCommand::ClusterMetadata(change)));
        self.replicate_to_all(leader);
        let confirming = self
            .machines
            .iter()
            .filter(|machine| machine.disk.metadata.contains_moves(&metadata));
        let is_confirmed = confirming.count() > self.replica_count / 2;
        self.machines.last_mut()?.can_start = is_confirmed;
        is_confirmed.then(|| self.addresses = addresses)
    }

    /// Moves all replicas but the leader to any of their former machines, with any disks. Of the
    /// machines that count as lost, those of one replica keep restarting.
    fn rebuild_from_survivor(&mut self) -> Option<()> {
        let survivor = self.find_leader()?;
        let machine = &self.machines[survivor];
        (machine.process.applied_count == self.acknowledged.len()
            && machine.disk.log.len() == self.acknowledged.len())
        .then_some(())?;
        let restarting_id = self.rng.random_range(0..self.replica_count as u64);
        for id in 0..self.replica_count as u64 {
            let machines = self.machines.iter().enumerate();
            let candidates = machines.filter(|(_, machine)| machine.id == id && machine.can_start);
            let mut index = candidates.choose(&mut self.rng).unwrap().0;
            if id == self.machines[survivor].id {
                index = survivor;
            } else {
                let disk = match self.backups.last().filter(|_| self.rng.random_bool(0.5)) {
                    Some(latest) => latest[id as usize].1.clone(),
                    None => self.choose_disk(id),
                };
                self.machines[index].replace_disk(disk);
            }
            self.addresses[id as usize] = self.machines[index].get_address().clone();
        }
        self.restart_at_addresses(Some(restarting_id));
        None
    }

    /// Returns all replicas to one backup, which abandons the later entries and moves.
    fn restore_all(&mut self) -> Option<()> {
        let backup = self.backups.choose(&mut self.rng)?.clone();
        self.addresses.clear();
        for (replica, disk) in backup {
            self.machines[get_index(&replica)].replace_disk(disk);
            self.addresses.push(replica);
        }
        self.acknowledged.clear();
        self.elected_terms.clear();
        self.restart_at_addresses(None);
        None
    }

    pub(super) fn restart_at_addresses(&mut self, restarting_id: Option<ReplicaId>) {
        self.trace.push(format!(
            "rebuild at {:?}",
            Vec::from_iter(self.addresses.iter().map(get_index))
        ));
        for machine in &mut self.machines {
            (machine.is_running, machine.has_exited) = (false, false);
            machine.can_start &= Some(machine.id) == restarting_id;
            if self.addresses.contains(machine.get_address()) {
                (machine.configured, machine.can_start) = (self.addresses.clone(), true);
            }
        }
    }
}

pub(super) fn get_index(replica: &SchedulerAddress) -> usize {
    replica.address.parse().unwrap()
}
