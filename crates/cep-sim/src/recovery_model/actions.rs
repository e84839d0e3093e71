//! The actions that are enabled in a state, and their effects.

use std::collections::BTreeSet;

use cep_core::recovery::Recovery;
use cep_messages::epoch::Epoch;
use cep_messages::raft::{Probe, ProbeReply, ReplicaId};

use super::action::Action;
use super::state::{Disk, FIRST_EPOCH_TERM, HeldReply, NEW_EPOCH, State, list_prefixes};
use super::{RecoveryModel, Rule};

impl RecoveryModel {
    pub(super) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !self.can_become_unsafe(state) {
            return;
        }
        for (index, campaign) in (0..).zip(&state.campaigns) {
            if campaign.has_won
                && campaign.is_active
                && state.entries.len() < self.limits.entry_count.into()
            {
                actions.push(Action::Append { campaign: index });
            }
        }
        self.list_epoch_actions(state, actions);
        actions.extend(state.held_reply.map(|_| Action::DeliverHeldReply));
        for replica in 0..self.limits.replica_count {
            self.list_restarts(state, replica, actions);
            self.list_probes(state, replica, actions);
            if state.replicas[replica as usize].bound_term.is_some() {
                self.list_campaigns(state, replica, actions);
                list_responses(state, replica, actions);
            } else {
                self.list_bound_actions(state, replica, actions);
            }
        }
        // Symmetry reduction: of the unused replicas, only the first may act.
        actions.retain(|action| action.get_highest_replica() <= state.used_replica_count);
    }

    /// A violation needs another election, or a commit by a leader that has been superseded.
    fn can_become_unsafe(&self, state: &State) -> bool {
        let campaigns = state.campaigns.iter();
        let leader_terms = campaigns.clone().filter(|campaign| campaign.has_won);
        let highest_term = leader_terms.map(|leader| leader.term).max();
        let mut active = campaigns.filter(|campaign| campaign.is_active);
        state.campaigns.len() <= self.limits.campaign_count.into()
            || active.any(|campaign| !campaign.has_won || Some(campaign.term) < highest_term)
    }

    fn list_restarts(&self, state: &State, replica: u8, actions: &mut Vec<Action>) {
        if state.restart_count == self.limits.restart_count {
            return;
        }
        let current = &state.replicas[replica as usize];
        actions.push(Action::Restart {
            replica,
            disk: current.disk,
        });
        let stale_count = state
            .replicas
            .iter()
            .filter(|replica| replica.is_stale)
            .count();
        if !current.is_stale && state.is_majority(stale_count + 1) {
            return;
        }
        let leader_logs = state
            .campaigns
            .iter()
            .flat_map(|campaign| list_prefixes(campaign.log));
        for log in BTreeSet::from_iter(leader_logs.chain([0])) {
            // A log never shrinks to a prefix of itself, so an older disk has no extension of it.
            if log != current.disk.log && log & current.disk.log == current.disk.log {
                continue;
            }
            // Term 1 stands for an empty disk too: no vote request has a lower term.
            let lowest_term = state.get_last_term(log).max(1);
            let terms = (lowest_term..=current.disk.term)
                .filter(|term| term % FIRST_EPOCH_TERM <= self.limits.campaign_count + 1);
            let disks = terms.map(|term| Disk { term, log });
            let old_disks = disks.filter(|&disk| disk != current.disk);
            actions.extend(old_disks.map(|disk| Action::Restart { replica, disk }));
        }
    }

    fn list_probes(&self, state: &State, replica: u8, actions: &mut Vec<Action>) {
        let Some((recovery, probe)) = get_recovery(state, replica) else {
            return;
        };
        let own = &state.replicas[replica as usize];
        let has_same_epoch =
            |peer: &ReplicaId| state.replicas[*peer as usize].has_epoch == own.has_epoch;
        let round = probe.round - u64::from(own.first_round);
        if round == 0 && !self.limits.has_full_probing {
            if recovery
                .get_awaited_peers()
                .all(|peer| has_same_epoch(&peer))
            {
                actions.push(Action::ProbeAll { replica });
            }
        } else if round < self.limits.round_count.into() {
            for peer in recovery
                .get_awaited_peers()
                .filter(has_same_epoch)
                .map(|peer| peer as u8)
            {
                actions.push(Action::Probe { replica, peer });
                if self.limits.has_full_probing && !state.has_held_reply {
                    actions.push(Action::HoldReply { replica, peer });
                }
            }
        }
    }

    fn list_bound_actions(&self, state: &State, replica: u8, actions: &mut Vec<Action>) {
        if get_recovery(state, replica).is_some_and(|(recovery, _)| recovery.get_bound().is_some())
        {
            return actions.push(Action::Join { replica });
        }
        let old_entry_count = state.replicas[replica as usize].old_entry_count;
        for (campaign, leader) in (0..).zip(&state.campaigns) {
            let followers = state.replicas.iter().filter(|follower| {
                follower.bound_term.is_some() && follower.disk.term == leader.term
            });
            let passes_read_index = self.rule == Rule::ReadIndex
                && leader.is_active
                && state.is_majority(followers.count());
            for prefix in list_prefixes(leader.log) {
                let entry = &state.entries[prefix.ilog2() as usize];
                let is_new = prefix.ilog2() >= old_entry_count.into();
                let is_reported = is_new || (passes_read_index && prefix == leader.log);
                let has_same_epoch = leader.has_epoch == state.replicas[replica as usize].has_epoch;
                if is_reported && has_same_epoch && entry.is_committed && entry.term == leader.term
                {
                    actions.push(Action::ReportCommit {
                        replica,
                        campaign,
                        prefix,
                    });
                }
            }
        }
    }

    fn list_campaigns(&self, state: &State, replica: u8, actions: &mut Vec<Action>) {
        if state.campaigns.len() > self.limits.campaign_count.into() {
            return;
        }
        let Disk {
            term: own_term,
            log,
        } = state.replicas[replica as usize].disk;
        let first_term = own_term - own_term % FIRST_EPOCH_TERM;
        for term in own_term + 1..=first_term + self.limits.campaign_count + 1 {
            // A term belongs to one replica, which may use it again after it has forgotten it.
            let is_own = state
                .campaigns
                .iter()
                .all(|other| other.term != term || other.candidate == replica);
            if is_own && state.grants_vote(replica, Disk { term, log }) {
                actions.push(Action::Campaign { replica, term });
            }
        }
    }

    pub(super) fn apply_action(&self, state: &mut State, action: Action) {
        state.used_replica_count = state
            .used_replica_count
            .max(action.get_highest_replica() + 1);
        match action {
            Action::Campaign { replica, term } => state.start_campaign(replica, term),
            Action::GrantVote { replica, campaign } => state.grant_vote(campaign, replica),
            Action::Append { campaign } => state.append_entry(campaign),
            Action::Replicate {
                replica,
                campaign,
                prefix,
            } => {
                state.replicate_prefix(campaign, replica, prefix);
                check_catch_up(state, replica);
            }
            Action::Restart { replica, disk } => {
                state.restart_count += 1;
                self.restart_replica(state, replica, disk);
            }
            Action::StartEpoch { members, backup } => self.start_epoch(state, members, backup),
            Action::LearnEpoch { replica } => self.learn_epoch(state, replica),
            Action::ProbeAll { replica } => self.run_first_round(state, replica),
            Action::Probe { replica, peer } => {
                self.deliver_reply(state, create_reply(state, replica, peer));
            }
            Action::HoldReply { replica, peer } => {
                state.held_reply = Some(create_reply(state, replica, peer));
                state.has_held_reply = true;
            }
            Action::DeliverHeldReply => {
                let held_reply = state.held_reply.take().expect("the action is enabled");
                self.deliver_reply(state, held_reply);
            }
            Action::ReportCommit {
                replica,
                campaign,
                prefix,
            } => {
                let mut message =
                    create_reply(state, replica, state.campaigns[campaign as usize].candidate);
                message.reply.committed = Some(state.get_last_log(prefix));
                self.deliver_reply(state, message);
            }
            Action::Join { replica } => join_raft(state, replica),
        }
    }

    pub(super) fn restart_replica(&self, state: &mut State, id: u8, disk: Disk) {
        state.end_campaigns(id);
        let peer_count = match self.rule {
            Rule::NoRecovery => 0,
            Rule::MajorityOfReplies => state.replicas.len() / 2 + 1,
            _ => state.replicas.len() - 1,
        };
        let others = (0..self.limits.replica_count)
            .rev()
            .filter(|&peer| peer != id);
        let peers = others.take(peer_count).map(ReplicaId::from).collect();
        let replica = &mut state.replicas[id as usize];
        if disk != replica.disk {
            (replica.is_stale, replica.has_epoch) = (true, disk.term >= FIRST_EPOCH_TERM);
            state.accepts_loss |= state.epoch_record.is_some();
        }
        let epoch = if replica.has_epoch {
            NEW_EPOCH
        } else {
            Epoch::default()
        };
        replica.first_round = 0;
        replica.disk = disk;
        replica.incarnation += 1;
        replica.recovery = Some(Recovery::new(replica.incarnation.into(), epoch, peers));
        replica.bound_term = None;
        replica.old_entry_count = state.entries.len() as u8;
        if self.rule == Rule::OneRound {
            self.run_first_round(state, id);
        }
    }

    fn run_first_round(&self, state: &mut State, replica: u8) {
        let (recovery, _) = get_recovery(state, replica).expect("the replica is recovering");
        for peer in Vec::from_iter(recovery.get_awaited_peers()) {
            self.deliver_reply(state, create_reply(state, replica, peer as u8));
        }
    }

    fn deliver_reply(&self, state: &mut State, message: HeldReply) {
        let recovery = &mut state.replicas[message.receiver as usize].recovery;
        if let Some(recovery) = recovery
            && let Some(probe) = recovery.get_probe()
        {
            recovery.handle_reply(
                message.sender.into(),
                self.rule.distort_reply(message.reply, probe),
            );
            check_catch_up(state, message.receiver);
        }
    }
}

/// Lists what a replica that takes part in Raft can do on a request from a candidate or leader.
fn list_responses(state: &State, replica: u8, actions: &mut Vec<Action>) {
    let has_epoch = state.replicas[replica as usize].has_epoch;
    let campaigns = (0..).zip(&state.campaigns);
    for (index, campaign) in campaigns.filter(|(_, campaign)| campaign.has_epoch == has_epoch) {
        let request = Disk {
            term: campaign.term,
            log: campaign.log,
        };
        if campaign.has_won && campaign.term >= state.replicas[replica as usize].disk.term {
            let prefixes = list_prefixes(campaign.log);
            actions.extend(prefixes.map(|prefix| Action::Replicate {
                replica,
                campaign: index,
                prefix,
            }));
        } else if !campaign.has_won && campaign.is_active && state.grants_vote(replica, request) {
            actions.push(Action::GrantVote {
                replica,
                campaign: index,
            });
        }
    }
}

fn get_recovery(state: &State, replica: u8) -> Option<(&Recovery, Probe)> {
    let recovery = state.replicas[replica as usize].recovery.as_ref()?;
    Some((recovery, recovery.get_probe()?))
}

fn create_reply(state: &State, receiver: u8, sender: u8) -> HeldReply {
    let (_, probe) = get_recovery(state, receiver).expect("the receiver is recovering");
    let responder = &state.replicas[sender as usize];
    let reply = ProbeReply {
        probe,
        incarnation: responder.incarnation.into(),
        position: state.get_position(responder.disk),
        committed: None,
    };
    HeldReply {
        sender,
        receiver,
        reply,
    }
}

fn join_raft(state: &mut State, id: u8) {
    let recovery = state.replicas[id as usize].recovery.as_ref();
    let bound = recovery.and_then(Recovery::get_bound);
    let term = state.compress_term(bound.expect("the action is enabled").term);
    let replica = &mut state.replicas[id as usize];
    (replica.bound_term, replica.old_entry_count) = (Some(term), 0);
    state.raise_term(id, term);
    check_catch_up(state, id);
}

/// Drops the recovery of a replica that has caught up, so that equivalent states are equal.
fn check_catch_up(state: &mut State, id: u8) {
    let last_log = state.get_last_log(state.replicas[id as usize].disk.log);
    let replica = &mut state.replicas[id as usize];
    if let (Some(recovery), Some(_)) = (&mut replica.recovery, replica.bound_term) {
        recovery.handle_local_log(last_log);
        if recovery.get_probe().is_none() {
            (replica.recovery, replica.is_stale, replica.first_round) = (None, false, 0);
        }
    }
}
