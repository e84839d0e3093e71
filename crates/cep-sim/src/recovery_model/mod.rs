//! An exhaustive model of Raft with old disks, driving the real [`cep_core::recovery::Recovery`].
//!
//! The model starts with replica 0 as leader of term 1. Within the [`Limits`], replicas campaign,
//! append, replicate, and restart with their current disk or any older one. At most a minority has
//! lost data and not yet caught up.
//!
//! Delayed messages need no queue. A vote or an acknowledgement counts for as long as its candidate
//! is active, also after its sender has forgotten it. A leader's entries remain deliverable, any
//! number of times, after that leader has stopped. Each probe is answered at a time of its own.
//! With [`Limits::has_full_probing`], one reply may also be held back across rounds and restarts.
//!
//! With [`Limits::has_new_epoch`], the operator once starts an epoch with any majority, which may have
//! returned to a backup. Each replica hears of it at any later time, or never, and the others run on.
//! If a disk is lost too, only the entries of the new epoch must survive. The model compares no histories.

mod action;
mod actions;
mod epoch;
mod rule;
mod state;
#[cfg(test)]
mod tests;

use stateright::{Checker, Model, Property};

pub use action::Action;
pub use rule::Rule;
pub use state::State;

const SAFETY: &str = "a term has one leader, which holds every entry committed in an earlier term";
const PROGRESS: &str = "a restarted replica recovers and becomes leader";

/// The size of one instance of the model.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// At most 8.
    pub replica_count: u8,
    pub campaign_count: u8,
    /// At most 8.
    pub entry_count: u8,
    pub restart_count: u8,
    /// The number of probe rounds per start. Rounds after the second repeat or lower the bound.
    pub round_count: u8,
    /// Whether the first round interleaves with other actions, and a reply can be held back.
    ///
    /// Otherwise the first round is one atomic step. That loses no outcome of the real rule, whose
    /// bound depends only on a round in which no peer has restarted since the previous one ended.
    pub has_full_probing: bool,
    pub has_new_epoch: bool,
}

/// The model of one rule within some limits.
#[derive(Clone, Copy, Debug)]
pub struct RecoveryModel {
    pub rule: Rule,
    pub limits: Limits,
}

/// The result of [`RecoveryModel::check`].
#[derive(Debug)]
pub struct ModelResult {
    pub state_count: usize,
    /// A sequence of actions that loses a committed entry or elects two leaders in one term.
    pub counterexample: Option<Vec<Action>>,
    /// Whether a restarted replica leads in some state, which shows that the check is not vacuous.
    pub has_progress: bool,
}

impl RecoveryModel {
    /// Visits every reachable state, or stops at the first violation.
    pub fn check(self, thread_count: usize) -> ModelResult {
        let stop_condition = stateright::HasDiscoveries::AnyFailures;
        let builder = self.checker().threads(thread_count);
        let checker = builder.finish_when(stop_condition).spawn_dfs().join();
        ModelResult {
            state_count: checker.unique_state_count(),
            counterexample: checker.discovery(SAFETY).map(|path| path.into_actions()),
            has_progress: checker.discovery(PROGRESS).is_some(),
        }
    }
}

impl Model for RecoveryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.limits.replica_count, self.rule)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.is_safe()),
            Property::sometimes(PROGRESS, |model: &Self, state: &State| {
                state.has_restarted_leader(model.limits.has_new_epoch)
            }),
        ]
    }
}
