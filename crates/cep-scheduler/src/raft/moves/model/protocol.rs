//! Connections, and the requests of Raft. Each is atomic, and any other step can come between two.
//!
//! `sender`, `receiver` and `leader` are indexes of machines.

use std::{collections::BTreeMap, rc::Rc};

use cep_core::recovery::{LogHistory, TermMarker};
use cep_messages::raft::ReplicaId;
use cep_transport::{MAX_SCHEDULERS, SchedulerAddress};
use rand::prelude::*;

use super::{Model, checks::Violation, machine::Role, rules::Rule};
use crate::raft::{
    metadata::{ClusterMetadata, MetadataChange},
    types::{LogCommand, get_marker},
};

impl Model {
    /// Returns the machine at `address`, if it is reachable and accepts the epoch of `sender`.
    pub(super) fn find_reachable(&mut self, sender: usize, address: &str) -> Option<usize> {
        let receiver: usize = address.parse().ok()?;
        let is_cut = self.cut_links.contains(&(sender, receiver));
        let is_running =
            [sender, receiver].map(|index| self.machines[index].is_running) == [true; 2];
        (is_running && !is_cut && self.exchange_epochs(sender, receiver)).then_some(receiver)
    }

    pub(super) fn report_moves(&mut self, sender: usize, receiver: usize) {
        let sender = &self.machines[sender];
        let (address, metadata) = (sender.get_address().clone(), sender.disk.metadata.clone());
        self.handle_report(receiver, address, metadata, &sender.get_history());
    }

    pub(super) fn handle_report(
        &mut self,
        receiver: usize,
        mut sender: SchedulerAddress,
        metadata: ClusterMetadata,
        history: &LogHistory,
    ) {
        if self.is_broken(Rule::KeepReportsPerAddress) {
            sender.address.clone_from(&sender.name);
        }
        let own_history = self.machines[receiver].get_history();
        let moves = &mut self.machines[receiver].process.reported_moves;
        moves.handle_report(&sender, metadata, history, &own_history);
    }

    pub(super) fn has_diverged(&mut self, own: &LogHistory, other: &LogHistory) -> bool {
        let has_diverged = own.diverges_from(other);
        self.check(
            self.has_restored || !has_diverged,
            Violation::FalseDivergence,
        );
        has_diverged
    }

    /// Most requests use a pooled connection, which exchanges no moves.
    pub(super) fn connect_peer(&mut self, sender: usize, peer: ReplicaId) -> Option<usize> {
        let machine = &self.machines[sender];
        let (target, known) = (
            machine.process.configured[peer as usize].clone(),
            machine.get_known_metadata(),
        );
        let receiver =
            self.find_reachable(sender, known.resolve_address(&target.name, &target.address))?;
        let incarnation = self.machines[receiver].process.incarnation;
        let pooled = self.machines[sender]
            .process
            .connections
            .insert(receiver, incarnation);
        if pooled != Some(incarnation) || self.rng.random_bool(self.settings.new_connection) {
            self.report_moves(sender, receiver);
            self.report_moves(receiver, sender);
        }
        Some(receiver)
    }

    pub(super) fn connect_configured(&mut self, sender: usize, peer: ReplicaId) -> Option<usize> {
        let target = self.machines[sender].process.configured[peer as usize].clone();
        let receiver = self.find_reachable(sender, &target.address)?;
        self.report_moves(sender, receiver);
        Some(receiver)
    }

    pub(super) fn is_accepted(&self, sender: usize, receiver: usize) -> bool {
        let known = self.machines[receiver].get_known_metadata();
        known
            .find_successor(self.machines[sender].get_address())
            .is_none()
            || self.is_broken(Rule::RefuseReplacedSender)
    }

    /// Returns the machine of `peer` if it accepts Raft's requests from `sender`.
    fn connect_voter(&mut self, sender: usize, peer: ReplicaId) -> Option<usize> {
        let receiver = self.connect_peer(sender, peer)?;
        let (own, other) = (&self.machines[sender], &self.machines[receiver]);
        let (own_term, other_term) = (own.disk.term, other.disk.term);
        let announced = match own.process.role {
            Role::Leader(_) => own.process.election_history.clone(),
            _ => own.get_history(),
        };
        let history = other.get_history();
        let is_compared = Rc::ptr_eq(&announced, &other.process.accepted_history);
        if !other.has_bound()
            || !self.is_accepted(sender, receiver)
            || !is_compared
                && self.has_diverged(&announced, &history)
                && !self.is_broken(Rule::RefuseDivergedLeader)
        {
            return None;
        }
        self.machines[sender].raise_term(other_term);
        (own_term >= other_term).then_some(receiver)
    }

    pub(super) fn start_campaign(&mut self, candidate: usize) {
        let machine = &mut self.machines[candidate];
        let mut position = machine.disk.get_position();
        position.term = (position.term + 1).next_multiple_of(MAX_SCHEDULERS as u64) + machine.id;
        if machine.process.recovery.allows_vote(position) {
            machine.process.contact_time = self.time;
            machine.disk.term = position.term;
            machine.process.role = Role::Candidate([machine.id].into());
        }
    }

    pub(super) fn request_vote(&mut self, sender: usize, peer: ReplicaId) -> Option<()> {
        let receiver = self.connect_voter(sender, peer)?;
        let [candidate, voter] = self.machines.get_disjoint_mut([sender, receiver]).unwrap();
        let position = candidate.disk.get_position();
        if let Role::Candidate(voters) = &mut candidate.process.role
            && voter.process.recovery.allows_vote(position)
            && position.last_log >= voter.disk.get_position().last_log
        {
            voter.raise_term(position.term);
            voter.process.contact_time = self.time;
            voters.insert(peer);
            if voters.len() > self.replica_count / 2 {
                candidate.process.role = Role::Leader(BTreeMap::new());
                candidate.disk.append_entry(self.rng.random(), None);
                candidate.process.election_history = candidate.get_history();
                self.record_election(sender);
            }
        }
        None
    }

    /// Appends what a leader commits before it serves, or else an entry of a client.
    pub(super) fn append_next_entry(&mut self, leader: usize) {
        let skips_wait = self.is_broken(Rule::CommitMarkerFirst);
        // Wrong clocks let the majority alone decide.
        let time = if self.is_broken(Rule::ArchiveOnlyForLaterHistory) {
            !self.time
        } else {
            self.time
        };
        let machine = &mut self.machines[leader];
        if machine.process.applied_count < machine.disk.log.len() {
            if skips_wait && get_marker(&machine.disk.log.last().unwrap().1).is_some() {
                machine.disk.append_entry(self.rng.random(), None);
            }
            return;
        }
        let mut merged = machine.process.applied.clone();
        merged.extend_addresses(&machine.get_known_metadata());
        let command = if machine.is_serving() {
            None
        } else if merged.cluster_id.is_none() {
            Some(LogCommand::ClusterMetadata(MetadataChange::SetClusterId(1)))
        } else if merged != machine.process.applied {
            Some(LogCommand::ClusterMetadata(MetadataChange::MergeAddresses(
                merged,
            )))
        } else {
            let (term, nonce) = (machine.disk.term, self.rng.random());
            Some(LogCommand::TermMarker(TermMarker { term, nonce, time }))
        };
        if command.is_some() || self.rng.random_bool(0.2) {
            machine.disk.append_entry(self.rng.random(), command);
        }
    }

    pub(super) fn replicate_log(&mut self, sender: usize, peer: ReplicaId) -> Option<()> {
        let receiver = self.connect_voter(sender, peer)?;
        let [leader, follower] = self.machines.get_disjoint_mut([sender, receiver]).unwrap();
        let Role::Leader(lengths) = &mut leader.process.role else {
            return None;
        };
        follower.process.contact_time = self.time;
        follower.process.accepted_history = leader.process.election_history.clone();
        follower.raise_term(leader.disk.term);
        let (log, own_log) = (&leader.disk.log, &mut follower.disk.log);
        let common_length = log
            .iter()
            .zip(&*own_log)
            .take_while(|(entry, own)| entry.0 == own.0)
            .count();
        if common_length < follower.process.commit_count {
            follower.is_running = false;
            let is_lost = self.acknowledged_ids.contains(&own_log[common_length].0);
            self.check(!is_lost, Violation::LostEntry);
            return None;
        }
        own_log.splice(common_length.., log[common_length..].iter().cloned());
        follower.process.commit_count = follower
            .process
            .commit_count
            .max(leader.process.applied_count);
        follower.has_returned |=
            !follower.is_abandoned && !self.addresses.contains(follower.get_address());
        follower.update_recovery();
        let length = leader.disk.log.len();
        lengths.insert(peer, length);
        if lengths.values().filter(|&&other| other == length).count() >= self.replica_count / 2 {
            leader.process.commit_count = length;
            leader.apply_entries(length);
            self.record_commit(sender);
        }
        None
    }

    pub(super) fn replicate_to_all(&mut self, leader: usize) {
        for peer in 0..self.replica_count as u64 {
            if peer != self.machines[leader].id {
                self.replicate_log(leader, peer);
            }
        }
    }

    /// Returns whether `leader` serves, and has committed `command` in one round.
    pub(super) fn commit_command(&mut self, leader: usize, command: Option<LogCommand>) -> bool {
        if !self.machines[leader].is_serving() {
            return false;
        }
        self.machines[leader]
            .disk
            .append_entry(self.rng.random(), command);
        self.replicate_to_all(leader);
        self.machines[leader].process.applied_count == self.machines[leader].disk.log.len()
    }
}
