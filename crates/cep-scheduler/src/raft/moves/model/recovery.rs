//! The requests of a replica without a bound: probes, and the return to a former address.

use std::collections::BTreeSet;

use cep_messages::raft::{ProbeReply, ReplicaId};
use rand::prelude::*;

use super::{
    Model,
    machine::{Disk, PendingReply, ReturnAttempt},
    rules::Rule,
};
use crate::raft::{
    moves::{check_return, is_return_unstored, may_request_return},
    network::RpcRefusal,
};

impl Model {
    /// Sends a probe to `peer` unless one is pending, and delivers the reply now or in a later step.
    pub(super) fn run_probe(&mut self, sender: usize, peer: ReplicaId) -> Option<()> {
        let pending = self.machines[sender].process.pending_replies.remove(&peer);
        let Some(pending) = pending.or_else(|| self.send_probe(sender, peer)) else {
            self.machines[sender].process.diverged_peers.remove(&peer);
            return None;
        };
        if self.rng.random_bool(0.2) {
            self.machines[sender]
                .process
                .pending_replies
                .insert(peer, pending);
        } else {
            self.handle_reply(sender, peer, pending);
        }
        None
    }

    pub(super) fn send_probe(&mut self, sender: usize, peer: ReplicaId) -> Option<PendingReply> {
        let probe = self.machines[sender].process.recovery.get_probe()?;
        let connected = self.connect_peer(sender, peer);
        let current = connected.filter(|&receiver| self.is_accepted(sender, receiver));
        // A refusal closes the connection.
        if let (Some(receiver), None) = (connected, current) {
            self.machines[sender].process.connections.remove(&receiver);
        }
        let receiver = current
            .or_else(|| self.connect_configured(sender, peer))
            .or(connected)?;
        let is_accepted = self.is_accepted(sender, receiver);
        if is_accepted && !self.is_broken(Rule::ConfirmReturn) {
            self.store_reported_return(sender, receiver);
        }
        let has_commit =
            probe.requests_commit && is_accepted && self.commit_command(receiver, None);
        let responder = &self.machines[receiver];
        let position = responder.disk.get_position();
        Some(PendingReply {
            responder: responder.get_address().clone(),
            reply: ProbeReply {
                probe,
                incarnation: responder.process.incarnation,
                position,
                committed: has_commit.then_some(position.last_log),
            },
            metadata: responder.disk.metadata.clone(),
            history: responder.get_history(),
            is_current: current.is_some()
                || is_accepted && self.is_broken(Rule::IgnoreReplyFromFormerAddress),
        })
    }

    fn store_reported_return(&mut self, sender: usize, receiver: usize) {
        let address = self.machines[sender].get_address().clone();
        let machine = &mut self.machines[receiver];
        let known = machine.get_known_metadata();
        if is_return_unstored(&known, &machine.disk.metadata, &address)
            && machine.process.configured.contains(&address)
        {
            machine.disk.metadata.record_return(&known, &address);
            self.trace
                .push(format!("{receiver} stores the return of {sender}"));
        }
    }

    fn is_return_unconfirmed(&self, index: usize) -> bool {
        let machine = &self.machines[index];
        !self.is_broken(Rule::ConfirmReturn)
            && machine.process.reported_moves.is_return_unconfirmed(
                &machine.disk.metadata,
                machine.get_address(),
                &machine.process.recovery,
                self.replica_count,
            )
    }

    pub(super) fn handle_reply(&mut self, index: usize, peer: ReplicaId, pending: PendingReply) {
        let PendingReply {
            responder,
            reply,
            metadata,
            history,
            is_current,
        } = pending;
        if is_current && !self.is_broken(Rule::LearnMovesFromReplies) {
            self.handle_report(index, responder, metadata, &history);
        }
        if reply.probe.epoch != self.machines[index].get_epoch() {
            return;
        }
        if is_current {
            self.machines[index]
                .process
                .peer_histories
                .insert(peer, history.clone());
        }
        let own_history = self.machines[index].get_history();
        let has_diverged =
            self.has_diverged(&own_history, &history) && !self.is_broken(Rule::IgnoreDivergedReply);
        let is_counted = is_current && !self.is_return_unconfirmed(index);
        let ignores_divergence = self.is_broken(Rule::IgnoreReplyWithDivergedPeer);
        let machine = &mut self.machines[index];
        let (had_bound, has_commit) = (machine.has_bound(), reply.committed.is_some());
        let process = &mut machine.process;
        if !has_diverged {
            process.diverged_peers.remove(&peer);
            let has_diverged_peer = process.peer_histories.iter().any(|(&id, other)| {
                !process.recovery.is_excluded(id) && other.diverges_from(&history)
            });
            if is_counted && (!has_diverged_peer || ignores_divergence || has_commit) {
                process.recovery.handle_reply(peer, reply);
                if !had_bound && machine.has_bound() {
                    self.record_bound(index);
                }
                self.machines[index].update_recovery();
            }
            return;
        }
        process.diverged_peers.insert(peer, history);
        let diverged = Vec::from_iter(process.diverged_peers.values().map(|history| &**history));
        if (has_commit || own_history.is_superseded(&diverged, self.replica_count)) && !had_bound {
            machine.disk.log = Disk::default().log;
            machine.disk.metadata.clear_addresses();
            process.last_applied_move = None;
            process.diverged_peers.clear();
            self.record_step(format!("{index} archives its log"));
            self.events.insert(if is_current {
                "archive"
            } else {
                "archive after a reply from a former address"
            });
        }
    }

    /// Stops a running replica if a reachable leader serves another history.
    pub(super) fn exit_if_superseded(&mut self, index: usize) -> Option<()> {
        let leader = self
            .find_leader()
            .filter(|&leader| !self.cut_links.contains(&(index, leader)))?;
        let machine = &self.machines[index];
        if machine.has_bound()
            && machine.get_epoch() == self.machines[leader].get_epoch()
            && machine
                .get_history()
                .diverges_from(&self.machines[leader].get_history())
            && self.commit_command(leader, None)
        {
            self.machines[index].is_running = false;
        }
        None
    }

    pub(super) fn expire_reports(&mut self, index: usize) {
        let address = self.machines[index].get_address().clone();
        if !self.is_broken(Rule::ExpireReports)
            && !self.machines[index].has_bound()
            && self.machines[index]
                .process
                .reported_moves
                .drop_stale_reports(&address)
            && !self.is_broken(Rule::DiscardRepliesAtExpiry)
        {
            self.machines[index].process.recovery.discard_replies();
            self.events.insert("expiry of a report");
        }
    }

    /// Lets a replaced replica exit, or ask `peer` for its approval.
    pub(super) fn request_return(&mut self, sender: usize, peer: ReplicaId) -> Option<()> {
        let attempt = self.machines[sender].process.return_attempt.take();
        let mut attempt = attempt.or_else(|| self.start_return(sender))?;
        let current = self.connect_peer(sender, peer);
        let receiver = current.or_else(|| self.connect_configured(sender, peer))?;
        if let Err(refusal) = self.handle_return(sender, receiver, &attempt) {
            if refusal != RpcRefusal::Recovering && self.is_replacement_certain(sender) {
                self.machines[sender].is_running = false;
                self.events.insert("refused return");
            }
            return None;
        }
        attempt.approving.insert(peer);
        if current.is_none() && attempt.is_unanimous {
            self.events.insert("approval from a former address");
        }
        let required_count = if self.is_broken(Rule::RequireAllApprovals) {
            self.replica_count / 2
        } else {
            self.replica_count - 1
        };
        let machine = &mut self.machines[sender];
        if attempt.approving.len() == required_count {
            if attempt.is_unanimous {
                self.events.insert(match machine.disk.metadata.cluster_id {
                    Some(_) => "return of a backup",
                    None => "return of an empty disk",
                });
                return None;
            }
            (attempt.is_unanimous, attempt.approving) = (true, BTreeSet::new());
        }
        machine.process.return_attempt = Some(attempt);
        None
    }

    fn has_successor(&self, index: usize) -> bool {
        let machine = &self.machines[index];
        let (known, address) = (machine.get_known_metadata(), machine.get_address());
        let moves = &machine.process.reported_moves;
        known.find_successor(address).is_some()
            || !machine.has_bound()
                && !self.is_broken(Rule::ReturnAfterConflict)
                && moves.find_conflicting_successor(&known, address).is_some()
    }

    fn start_return(&mut self, sender: usize) -> Option<ReturnAttempt> {
        let machine = &self.machines[sender];
        self.has_successor(sender).then_some(())?;
        let address = machine.get_address();
        let may_return = may_request_return(&machine.disk.metadata, address)
            || self.is_broken(Rule::RefuseReturnOfOldDisk);
        if may_return && !machine.has_bound() {
            return Some(ReturnAttempt {
                address_count: machine.get_known_metadata().count_addresses(&address.name),
                is_unanimous: false,
                approving: BTreeSet::new(),
            });
        }
        if self.is_replacement_certain(sender) {
            let machine = &mut self.machines[sender];
            (machine.is_running, machine.has_exited) = (false, !may_return);
            self.events.insert("exit of a replaced machine");
        }
        None
    }

    fn is_replacement_certain(&mut self, sender: usize) -> bool {
        let (id, mut is_refused) = (self.machines[sender].id, self.machines[sender].has_bound());
        let mut answer_count = 0;
        for peer in (0..self.replica_count as u64).filter(|&peer| peer != id) {
            let current = self.connect_peer(sender, peer);
            if let Some(receiver) = current.or_else(|| self.connect_configured(sender, peer)) {
                is_refused |=
                    self.machines[receiver].has_bound() && !self.is_accepted(sender, receiver);
                answer_count += 1;
            }
        }
        (is_refused || answer_count + 1 == self.replica_count) && self.has_successor(sender)
    }

    fn handle_return(
        &mut self,
        sender: usize,
        receiver: usize,
        attempt: &ReturnAttempt,
    ) -> Result<(), RpcRefusal> {
        let address = self.machines[sender].get_address().clone();
        let successor = self.connect_peer(receiver, self.machines[sender].id);
        let machine = &self.machines[receiver];
        let (peer, known) = (machine.id, machine.get_known_metadata());
        let conditions = [
            (
                Rule::ApproveOnlyConfiguredAddress,
                machine.process.configured.contains(&address),
            ),
            (
                Rule::ApproveOnlyWithoutSuccessor,
                successor.is_none_or(|index| index == sender),
            ),
            (Rule::ApproveOnlyWithoutBound, !machine.has_bound()),
        ];
        if conditions.iter().all(|&(_, holds)| holds) {
            self.machines[sender].process.waiting_peers.insert(peer);
        }
        let is_rebuild = conditions
            .iter()
            .all(|&(rule, holds)| holds || self.is_broken(rule));
        check_return(&known, &address, attempt.address_count, is_rebuild)?;
        if attempt.is_unanimous || self.is_broken(Rule::RecordOnlyUnanimousReturn) {
            self.machines[receiver]
                .disk
                .metadata
                .record_return(&known, &address);
            if known.find_successor(&address).is_some() {
                self.record_step(format!("{receiver} approves {sender}"));
                self.record_return(sender);
            }
        }
        Ok(())
    }
}
