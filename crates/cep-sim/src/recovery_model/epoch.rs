//! The operator's start of one new epoch, and its spread to the replicas.

use std::collections::BTreeSet;

use cep_core::recovery::{EpochAction, EpochRecord, Recovery};

use super::state::NEW_EPOCH;
use super::{
    Action, RecoveryModel,
    state::{Disk, ReplicaSet, State, list_prefixes},
};

impl RecoveryModel {
    pub(super) fn list_epoch_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.epoch_record.is_some() {
            let replicas = (0..).zip(&state.replicas);
            let uninformed = replicas.filter(|(_, replica)| !replica.has_epoch);
            return actions.extend(uninformed.map(|(replica, _)| Action::LearnEpoch { replica }));
        }
        if !self.limits.has_new_epoch {
            return;
        }
        let logs = (state.campaigns.iter()).flat_map(|campaign| list_prefixes(campaign.log));
        let backups = BTreeSet::from_iter(logs.chain([0]));
        let backups = backups.iter().map(|&log| Disk {
            term: state.get_last_term(log).max(1),
            log,
        });
        let sets = (0..1u16 << self.limits.replica_count).map(|set| set as ReplicaSet);
        for members in sets.filter(|set| state.is_majority(set.count_ones() as usize)) {
            let backups = backups.clone().map(Some).chain([None]);
            actions.extend(backups.map(|backup| Action::StartEpoch { members, backup }));
        }
    }

    pub(super) fn start_epoch(&self, state: &mut State, members: ReplicaSet, backup: Option<Disk>) {
        let mut record = EpochRecord {
            epoch: NEW_EPOCH,
            ..EpochRecord::default()
        };
        for id in (0..self.limits.replica_count).filter(|id| members & (1 << id) != 0) {
            if let Some(disk) = backup {
                self.restart_replica(state, id, disk);
            }
            let replica = &mut state.replicas[id as usize];
            state.accepts_loss |= std::mem::take(&mut replica.is_stale);
            record.members.insert(id.into(), replica.incarnation.into());
        }
        state.epoch_record = Some(record);
        state.used_replica_count = self.limits.replica_count;
    }

    /// A process that must stop is started again at once, and then hears of the epoch again.
    pub(super) fn learn_epoch(&self, state: &mut State, id: u8) {
        let record = state.epoch_record.as_ref().expect("the action is enabled");
        let replica = &mut state.replicas[id as usize];
        let action = match &mut replica.recovery {
            Some(recovery) => recovery.handle_epoch(id.into(), record, true),
            // The model has dropped the state of a replica that has caught up, and so has a bound.
            None if record.members.get(&id.into()) == Some(&replica.incarnation.into()) => {
                EpochAction::Adopt
            }
            None => EpochAction::Stop,
        };
        if action == EpochAction::Stop {
            let disk = replica.disk;
            self.restart_replica(state, id, disk);
            return self.learn_epoch(state, id);
        }
        let probe = replica.recovery.as_ref().and_then(Recovery::get_probe);
        replica.first_round = probe.map_or(0, |probe| probe.round as u8);
        replica.has_epoch = true;
        replica.bound_term = (replica.bound_term).map(|term| term.max(state.first_epoch_term));
        state.raise_term(id, state.first_epoch_term);
    }
}
