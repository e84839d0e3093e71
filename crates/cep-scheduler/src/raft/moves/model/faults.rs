//! Faults, and the operator's procedures.

use std::collections::BTreeSet;

use cep_messages::raft::ReplicaId;
use cep_transport::SchedulerAddress;
use rand::prelude::*;

use super::{
    Model,
    machine::{Disk, Machine, Role},
    rules::Rule,
};
use crate::raft::{
    metadata::{ClusterMetadata, MetadataChange, UNASSIGNED_ADDRESS},
    moves::may_request_return,
    types::LogCommand,
};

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
    RestoreSequentially,
    RestoreWithOverride,
    RebuildWithOverride,
    IsolateReplicaSet,
    IsolateMachine,
    StartRemovedMachine,
    CheckProgress,
    RecoverIntactReplicas,
    RebuildBesideFormerMachines,
}

impl Fault {
    const OPTIONAL: [Self; 18] = [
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
        Self::RestoreSequentially,
        Self::RestoreWithOverride,
        Self::RebuildWithOverride,
        Self::IsolateReplicaSet,
        Self::IsolateMachine,
        Self::StartRemovedMachine,
        Self::CheckProgress,
    ];

    /// Returns the faults of one seed. Most rules matter only in a combination that a small set repeats.
    pub fn choose_set(rng: &mut StdRng, seed: u64) -> Vec<Self> {
        let (required, probability): (&[_], _) = match rng.random_range(0..6) {
            0 | 1 => (&[Self::ReplaceReplica, Self::IsolateReplicaSet], 0.05),
            2 => (
                &[Self::RestoreWithOverride, Self::RebuildWithOverride],
                0.15,
            ),
            3 => (&[Self::RestoreAll, Self::IsolateReplicaSet], 0.15),
            _ => (&[Self::ReplaceReplica], 0.35),
        };
        let optional = Self::OPTIONAL
            .into_iter()
            .filter(|_| rng.random_bool(probability));
        let epoch_faults: &[_] = match seed % 11 {
            4 | 5 => &[Self::RecoverIntactReplicas, Self::StopMachine],
            8 => &[Self::RebuildBesideFormerMachines, Self::LoseDisk],
            _ => &[],
        };
        optional
            .chain([Self::EndPartition])
            .chain(required.iter().chain(epoch_faults).copied())
            .collect()
    }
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
            Fault::LoseDisk => self.lose_disk(index),
            Fault::ReplaceReplica if self.tolerates_loss(Some(id)) => _ = self.replace_replica(id),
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
            Fault::RestoreAll => _ = self.restore_all(false),
            Fault::RestoreSequentially => _ = self.restore_all(true),
            Fault::RestoreWithOverride => _ = self.restore_with_override(),
            Fault::RebuildWithOverride => _ = self.rebuild_with_override(),
            Fault::IsolateReplicaSet => self.isolate_replica_set(index),
            Fault::IsolateMachine => self.isolate_machines(&[index]),
            Fault::StartRemovedMachine => _ = self.start_removed_machine(),
            Fault::RecoverIntactReplicas => _ = self.recover_intact_replicas(index),
            Fault::RebuildBesideFormerMachines => _ = self.rebuild_beside_former_machines(),
            Fault::CheckProgress => self.check_progress(),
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

    pub(super) fn isolate_machines(&mut self, site: &[usize]) {
        self.cut_links.clear();
        for outside in (0..self.machines.len()).filter(|index| !site.contains(index)) {
            let links = site
                .iter()
                .flat_map(|&inside| [(inside, outside), (outside, inside)]);
            self.cut_links.extend(links);
        }
    }

    /// Isolates and restarts the machines that machine `index` is configured for, and some others. One
    /// may lag, and one may lose its disk.
    fn isolate_replica_set(&mut self, index: usize) {
        let mut site = Vec::from_iter(self.machines[index].configured.iter().map(get_index));
        let other = self.rng.random_range(0..self.machines.len());
        let current = get_index(self.addresses.choose(&mut self.rng).unwrap());
        match self.rng.random_range(0..4) {
            0 => site[self.machines[other].id as usize] = other,
            1 => {}
            _ => {
                self.isolate_machines(&[current]);
                self.run_until_fault();
                site.push(current);
            }
        }
        self.trace.push(format!("site {site:?}"));
        self.isolate_machines(&site);
        for &index in &site {
            self.machines[index].is_running &= self.rng.random_bool(0.3);
        }
        if self.rng.random_bool(0.7) {
            site.resize(2 * site.len(), index);
            let index = *site.choose(&mut self.rng).unwrap();
            self.lose_disk(index);
        }
    }

    fn lose_disk(&mut self, index: usize) {
        let id = self.machines[index].id;
        if self.tolerates_loss(Some(id)) && !self.machines[index].is_abandoned {
            let disk = self.choose_disk(id);
            self.trace.push(format!(
                "{index} has a disk with {} entries",
                disk.log.len()
            ));
            self.machines[index].replace_disk(disk);
        }
    }

    /// Starts a machine that the operator has given up. One whose move a restore has abandoned counts
    /// as a lost disk, since the others cannot know that it is replaced.
    fn start_removed_machine(&mut self) -> Option<()> {
        self.acknowledged.and(self.find_leader())?;
        let removed = (0..self.machines.len()).filter(|&index| !self.machines[index].can_start);
        let index = removed.choose(&mut self.rng)?;
        let tolerates_loss = self.tolerates_loss(Some(self.machines[index].id));
        let machine = &mut self.machines[index];
        machine.has_lost_data |= !machine.is_replaced;
        machine.can_start = tolerates_loss;
        self.trace
            .push(format!("{index} can start: {tolerates_loss}"));
        None
    }

    pub(super) fn is_current(&self, index: usize) -> bool {
        self.addresses.contains(self.machines[index].get_address())
    }

    /// Returns whether a majority has its data if replica `id` loses its disk.
    pub(super) fn tolerates_loss(&self, id: Option<ReplicaId>) -> bool {
        let lost = self
            .machines
            .iter()
            .filter(|machine| machine.can_start && machine.has_lost_data && !machine.is_abandoned);
        BTreeSet::from_iter(lost.map(|machine| machine.id).chain(id)).len()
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
        let leaders = (0..self.machines.len())
            .filter(|&index| self.machines[index].is_serving() && self.is_accepted_by_peers(index));
        leaders.max_by_key(|&index| {
            let machine = &self.machines[index];
            (!machine.process.is_excluded, machine.disk.term)
        })
    }

    /// The replaced machine keeps restarting, and the other configurations change later or never.
    pub(super) fn replace_replica(&mut self, id: ReplicaId) -> Option<()> {
        let leader = self
            .find_leader()
            .filter(|&leader| self.machines[leader].id != id && id != 0)?;
        let known = self.machines[leader].get_known_metadata();
        let SchedulerAddress { name, address } =
            self.machines[leader].process.configured[id as usize].clone();
        let old_address = known.resolve_address(&name, &address);
        let new_address = self.machines.len().to_string();
        let replaced = (old_address.parse()).unwrap_or(get_index(&self.addresses[id as usize]));
        self.machines[replaced].is_running &= old_address == UNASSIGNED_ADDRESS;
        let mut addresses = self.addresses.clone();
        addresses[id as usize].address.clone_from(&new_address);
        self.record_step(format!("{leader} moves {old_address} to {new_address}"));
        let retired = known.plan_move(&name, old_address, UNASSIGNED_ADDRESS);
        let assigned = retired.plan_move(&name, UNASSIGNED_ADDRESS, &new_address);
        self.machines.push(Machine::new(id, addresses.clone()));
        let is_confirmed = (self.is_broken(Rule::RetireAddressFirst)
            || self.commit_move(leader, &retired))
            && self.commit_move(leader, &assigned);
        let machine = &mut self.machines[replaced];
        machine.is_replaced |=
            is_confirmed && assigned.find_successor(machine.get_address()).is_some();
        machine.process.precedes_replacement = true;
        // A disk that has not applied the cluster ID, or its own return, is still that of a rebuild.
        machine.has_lost_data |= may_request_return(&machine.disk.metadata, machine.get_address());
        self.machines.last_mut()?.can_start = is_confirmed;
        // Only the successor may hear of the commit.
        if self.rng.random_bool(0.2) {
            self.isolate_machines(&[leader, self.machines.len() - 1]);
        }
        is_confirmed.then(|| self.addresses = addresses)
    }

    /// Returns whether `leader` has committed and confirmed one entry of a move.
    fn commit_move(&mut self, leader: usize, metadata: &ClusterMetadata) -> bool {
        let change = MetadataChange::MergeAddresses(metadata.clone());
        self.commit_command(leader, Some(LogCommand::ClusterMetadata(change)))
            && (self.is_broken(Rule::ConfirmMove) || self.confirm_move(leader, metadata))
    }

    /// Returns whether a majority has stored `metadata` after one more round of `leader`.
    fn confirm_move(&mut self, leader: usize, metadata: &ClusterMetadata) -> bool {
        self.replicate_to_all(leader);
        let (id, mut count) = (self.machines[leader].id, 1);
        for peer in (0..self.replica_count as u64).filter(|&peer| peer != id) {
            if let Some(index) = self.connect_peer(leader, peer)
                && self.rng.random_bool(self.settings.confirm_move)
            {
                let machine = &mut self.machines[index];
                machine.apply_entries(machine.process.commit_count);
                count += usize::from(machine.disk.metadata.contains_moves(metadata));
            }
        }
        count > self.replica_count / 2
    }

    /// Moves all replicas but the leader to any of their former machines, with any disks. Of the
    /// machines that count as lost, those of one replica keep restarting.
    fn rebuild_from_survivor(&mut self) -> Option<()> {
        let survivor = self.find_survivor()?;
        let restarting_id = self.rng.random_range(0..self.replica_count as u64);
        for id in 0..self.replica_count as u64 {
            let machines = self.machines.iter().enumerate();
            let candidates = machines.filter(|(_, machine)| {
                machine.id == id && machine.can_start && !machine.is_abandoned
            });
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
        // A predecessor of the survivor would complete the cluster of an old backup.
        let survivor_id = self.machines[survivor].id;
        self.restart_at_addresses(Some(restarting_id).filter(|&id| id != survivor_id));
        None
    }

    /// Returns all replicas to one backup, which abandons the later entries and moves. If that
    /// `is_sequential`, each starts before the next is stopped.
    fn restore_all(&mut self, is_sequential: bool) -> Option<()> {
        let mut backup = self.backups.choose(&mut self.rng)?.clone();
        self.addresses = backup.iter().map(|(replica, _)| replica.clone()).collect();
        (self.is_restoring, self.has_restored) = (true, true);
        backup.shuffle(&mut self.rng);
        for (replica, disk) in backup {
            if is_sequential {
                self.run_until_fault();
            }
            for machine in &mut self.machines {
                if machine.get_address().name == replica.name {
                    (machine.is_running, machine.can_start, machine.is_replaced) =
                        (false, false, false);
                }
            }
            let machine = &mut self.machines[get_index(&replica)];
            machine.replace_disk(disk);
            (machine.configured, machine.can_start) = (self.addresses.clone(), true);
            machine.is_abandoned = false;
        }
        self.is_restoring = false;
        self.abandon_entries();
        self.trace.push(format!(
            "restored at {:?}",
            Vec::from_iter(self.addresses.iter().map(get_index))
        ));
        // Nodes refuse the epoch of the backup until the operator starts another.
        let mut restored = self
            .addresses
            .iter()
            .map(|replica| &self.machines[get_index(replica)]);
        if restored.any(|machine| machine.get_epoch() != self.latest_epoch.epoch) {
            self.restart_in_new_epoch(None);
        }
        None
    }

    /// Restores all replicas but the leader, which is cut off and keeps running. The others exclude it.
    fn restore_with_override(&mut self) -> Option<()> {
        let excluded = self
            .find_leader()
            .filter(|&leader| self.is_current(leader))?;
        let backups = self.backups.iter().filter(|backup| {
            backup
                .iter()
                .map(|(replica, _)| replica)
                .eq(&self.addresses)
        });
        let backup = backups.choose(&mut self.rng)?.clone();
        self.restart_at_addresses(None);
        self.abandon_entries();
        self.isolate_machines(&[excluded]);
        self.machines
            .iter_mut()
            .for_each(|machine| machine.is_replaced = false);
        let machine = &mut self.machines[excluded];
        (
            machine.is_running,
            machine.has_lost_data,
            machine.process.is_excluded,
        ) = (true, true, true);
        machine.process.role = Role::Leader(Default::default());
        for (replica, disk) in backup {
            if get_index(&replica) != excluded {
                self.machines[get_index(&replica)].replace_disk(disk);
            }
        }
        self.restart_in_new_epoch(Some(excluded));
        None
    }

    /// Empties the followers of a leader beside which an excluded machine still runs. The operator may
    /// repeat the override.
    fn rebuild_with_override(&mut self) -> Option<()> {
        let survivor = self.find_survivor()?;
        let history = self.machines[survivor].get_history();
        let excluded = self.machines.iter().position(|machine| {
            machine.is_running
                && machine.process.is_excluded
                && machine.get_history().diverges_from(&history)
        })?;
        let repeats_override = self.rng.random_bool(0.5);
        self.cut_links.clear();
        for index in Vec::from_iter(self.addresses.iter().map(get_index)) {
            if index != survivor && index != excluded {
                self.machines[index].replace_disk(Disk::default());
            }
            self.machines[index].is_running &= index == excluded;
        }
        if repeats_override {
            self.restart_in_new_epoch(Some(excluded));
        }
        None
    }

    /// Returns a leader whose disk suffices for a rebuild.
    pub(super) fn find_survivor(&mut self) -> Option<usize> {
        let survivor = self.find_leader()?;
        let disk = &self.machines[survivor].disk;
        (disk.log.last()?.0 == self.acknowledged?.1).then_some(())?;
        // The lost disks may have had later terms.
        self.elected_terms.retain(|&term| term <= disk.term);
        self.has_restored = true;
        Some(survivor)
    }

    pub(super) fn abandon_entries(&mut self) {
        for machine in &mut self.machines {
            machine.process.acknowledged_at_start = Default::default();
        }
        (self.has_restored, self.acknowledged) = (true, None);
        self.acknowledged_ids.clear();
        self.elected_terms.clear();
    }

    /// Stops all machines except those that are already waiting at the intended addresses.
    pub(super) fn restart_at_addresses(&mut self, restarting_id: Option<ReplicaId>) {
        self.trace.push(format!(
            "rebuild at {:?}",
            Vec::from_iter(self.addresses.iter().map(get_index))
        ));
        // The operator gives up the disks of machines that have returned unasked.
        for index in 0..self.machines.len() {
            if !self.is_current(index) && std::mem::take(&mut self.machines[index].has_returned) {
                let current = get_index(&self.addresses[self.machines[index].id as usize]);
                self.machines[current].has_lost_data = true;
                self.machines[index].can_start = false;
                self.abandon_entries();
            }
        }
        for machine in &mut self.machines {
            machine.is_running &=
                !machine.has_bound() && machine.process.configured == self.addresses;
            machine.has_exited = false;
            machine.can_start &= Some(machine.id) == restarting_id;
            if self.addresses.contains(machine.get_address()) {
                (machine.configured, machine.can_start) = (self.addresses.clone(), true);
                machine.is_replaced = false;
            }
        }
    }
}

pub(super) fn get_index(replica: &SchedulerAddress) -> usize {
    replica.address.parse().unwrap()
}
