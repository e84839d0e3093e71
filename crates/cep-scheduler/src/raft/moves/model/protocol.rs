//! The requests between replicas. Each is atomic, and any other step can come between two.
//!
//! `sender`, `receiver` and `leader` are indexes of machines.

use std::collections::{BTreeMap, BTreeSet};

use cep_core::recovery::TermMarker;
use cep_messages::raft::{ProbeReply, ReplicaId};
use cep_transport::MAX_SCHEDULERS;
use rand::prelude::*;

use super::{
    Model,
    machine::{Disk, ReturnAttempt, Role},
};
use crate::raft::{
    metadata::MetadataChange,
    moves::{check_return, may_request_return},
    network::Refusal,
    types::LogCommand,
};

impl Model {
    fn find_reachable(&self, sender: usize, address: &str) -> Option<usize> {
        let receiver: usize = address.parse().unwrap();
        let is_cut = self.cut_links.contains(&(sender, receiver));
        (self.machines[receiver].is_running && !is_cut).then_some(receiver)
    }

    fn report_moves(&mut self, sender: usize, receiver: usize) {
        let [sender, receiver] = self.machines.get_disjoint_mut([sender, receiver]).unwrap();
        let (address, metadata) = (sender.get_address(), sender.disk.metadata.clone());
        let own_history = receiver.get_history();
        let moves = &mut receiver.process.reported_moves;
        moves.handle_report(address, metadata, &sender.get_history(), &own_history);
    }

    /// Most requests use a pooled connection, which exchanges no moves.
    fn connect_peer(&mut self, sender: usize, peer: ReplicaId) -> Option<usize> {
        let machine = &self.machines[sender];
        let (target, known) = (
            &machine.process.configured[peer as usize],
            machine.get_known_metadata(),
        );
        let receiver =
            self.find_reachable(sender, known.resolve_address(&target.name, &target.address))?;
        if self.rng.random_bool(0.1) {
            self.report_moves(sender, receiver);
            self.report_moves(receiver, sender);
        }
        Some(receiver)
    }

    fn connect_configured(&mut self, sender: usize, peer: ReplicaId) -> Option<usize> {
        let target = &self.machines[sender].process.configured[peer as usize];
        let receiver = self.find_reachable(sender, &target.address)?;
        self.report_moves(sender, receiver);
        Some(receiver)
    }

    fn is_accepted(&self, sender: usize, receiver: usize) -> bool {
        let known = self.machines[receiver].get_known_metadata();
        known
            .find_successor(self.machines[sender].get_address())
            .is_none()
    }

    /// Returns the machine of `peer` if it accepts Raft's requests from `sender`.
    fn connect_voter(&mut self, sender: usize, peer: ReplicaId) -> Option<usize> {
        let receiver = self.connect_peer(sender, peer)?;
        let (own, other) = (&self.machines[sender], &self.machines[receiver]);
        if !self.is_accepted(sender, receiver)
            || !other.has_bound()
            || own.get_history().diverges_from(&other.get_history())
        {
            return None;
        }
        let (own_term, other_term) = (own.disk.term, other.disk.term);
        self.machines[sender].raise_term(other_term);
        (own_term >= other_term).then_some(receiver)
    }

    pub(super) fn send_probe(&mut self, sender: usize, peer: ReplicaId) -> Option<()> {
        let probe = self.machines[sender].process.recovery.get_probe()?;
        self.machines[sender].process.diverged_peers.remove(&peer);
        let connected = self.connect_peer(sender, peer);
        let current = connected.filter(|&receiver| self.is_accepted(sender, receiver));
        let receiver = current
            .or_else(|| self.connect_configured(sender, peer))
            .or(connected)?;
        let has_commit = probe.requests_commit
            && self.is_accepted(sender, receiver)
            && self.commit_command(receiver, None);
        let responder = &self.machines[receiver];
        let (position, history) = (responder.disk.get_position(), responder.get_history());
        let reply = ProbeReply {
            probe,
            incarnation: responder.process.incarnation,
            position,
            committed: has_commit.then_some(position.last_log),
        };
        if current.is_some() {
            self.report_moves(receiver, sender);
            self.machines[sender]
                .process
                .peer_histories
                .insert(peer, history.clone());
        }
        let machine = &mut self.machines[sender];
        let (own_history, process) = (machine.get_history(), &mut machine.process);
        if !history.diverges_from(&own_history) {
            let is_contested = process
                .peer_histories
                .values()
                .any(|other| other.diverges_from(&history));
            if current.is_some() && (!is_contested || has_commit) {
                process.recovery.handle_reply(peer, reply);
                machine.update_recovery();
            }
            return None;
        }
        process.diverged_peers.insert(peer, history);
        let diverged = Vec::from_iter(process.diverged_peers.values());
        if (has_commit || own_history.is_superseded(&diverged, self.replica_count))
            && !machine.has_bound()
        {
            machine.disk.log = Disk::default().log;
            machine.disk.metadata.clear_addresses();
            machine.process.last_applied_move = None;
            machine.process.diverged_peers.clear();
            self.events.insert(match current {
                Some(_) => "archive",
                None => "archive after a reply from a former address",
            });
        }
        None
    }

    pub(super) fn start_campaign(&mut self, candidate: usize) {
        let machine = &mut self.machines[candidate];
        let mut position = machine.disk.get_position();
        position.term = (position.term + 1).next_multiple_of(MAX_SCHEDULERS as u64) + machine.id;
        if machine.process.recovery.allows_vote(position) {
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
            voters.insert(peer);
            if voters.len() > self.replica_count / 2 {
                candidate.process.role = Role::Leader(BTreeMap::new());
                candidate.disk.append_entry(self.rng.random(), None);
                self.record_election(sender);
            }
        }
        None
    }

    /// Appends what a leader commits before it serves, or else an entry of a client.
    pub(super) fn append_next_entry(&mut self, leader: usize) {
        let machine = &mut self.machines[leader];
        let mut merged = machine.process.applied.clone();
        merged.extend_addresses(&machine.get_known_metadata());
        let command = if machine.process.applied_count < machine.disk.log.len() {
            return;
        } else if machine.is_serving() {
            None
        } else if merged.cluster_id.is_none() {
            Some(LogCommand::ClusterMetadata(MetadataChange::SetClusterId(1)))
        } else if merged != machine.process.applied {
            Some(LogCommand::ClusterMetadata(MetadataChange::MergeAddresses(
                merged,
            )))
        } else {
            let (term, nonce, time) = (machine.disk.term, self.rng.random(), self.time);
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
        follower.raise_term(leader.disk.term);
        follower.disk.log.clone_from(&leader.disk.log);
        follower.apply_entries(leader.process.applied_count);
        follower.update_recovery();
        let length = leader.disk.log.len();
        lengths.insert(peer, length);
        if lengths.values().filter(|&&other| other == length).count() >= self.replica_count / 2 {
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

    /// Lets a replaced replica exit, or ask `peer` for its consent.
    pub(super) fn request_return(&mut self, sender: usize, peer: ReplicaId) -> Option<()> {
        let machine = &mut self.machines[sender];
        let address = machine.get_address().clone();
        if machine.process.return_attempt.is_none() {
            let known = machine.get_known_metadata();
            known.find_successor(&address)?;
            if machine.has_bound() || !may_request_return(&machine.disk.metadata, &address) {
                (machine.is_running, machine.has_exited) = (false, true);
                self.events.insert("exit of a replaced machine");
                return None;
            }
            let (is_unanimous, consenting) = (false, BTreeSet::new());
            machine.process.return_attempt = Some(ReturnAttempt {
                address_count: known.count_addresses(&address.name),
                is_unanimous,
                consenting,
            });
        }
        let mut attempt = machine.process.return_attempt.take()?;
        let current = self.connect_peer(sender, peer);
        let receiver = current.or_else(|| self.connect_configured(sender, peer))?;
        if let Err(refusal) = self.handle_return(sender, receiver, &attempt) {
            self.machines[sender].is_running = refusal == Refusal::Recovering;
            self.events.insert("refused return");
            return None;
        }
        attempt.consenting.insert(peer);
        if current.is_none() && attempt.is_unanimous {
            self.events.insert("consent from a former address");
        }
        let machine = &mut self.machines[sender];
        if attempt.consenting.len() + 1 == self.replica_count {
            if attempt.is_unanimous {
                self.events.insert(match machine.disk.metadata.cluster_id {
                    Some(_) => "return of a backup",
                    None => "return of an empty disk",
                });
                return None;
            }
            (attempt.is_unanimous, attempt.consenting) = (true, BTreeSet::new());
        }
        machine.process.return_attempt = Some(attempt);
        None
    }

    fn handle_return(
        &mut self,
        sender: usize,
        receiver: usize,
        attempt: &ReturnAttempt,
    ) -> Result<(), Refusal> {
        let (id, address) = (
            self.machines[sender].id,
            self.machines[sender].get_address().clone(),
        );
        let is_rebuild = self.machines[receiver]
            .process
            .configured
            .contains(&address)
            && self.connect_peer(receiver, id).is_none()
            && !self.machines[receiver].has_bound();
        let known = self.machines[receiver].get_known_metadata();
        check_return(&known, &address, attempt.address_count, is_rebuild)?;
        if attempt.is_unanimous {
            self.trace.push(format!("{receiver} consents to {sender}"));
            self.machines[receiver]
                .disk
                .metadata
                .record_return(&known, &address);
        }
        Ok(())
    }
}
