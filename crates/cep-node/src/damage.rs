//! Derives the damage ID of a node's heartbeats, from which workers without a leader learn whom to ask.

use std::collections::BTreeSet;

use cep_layout::VersionId;
use cep_messages::dispatch::Holdings;
use parking_lot::Mutex;

pub(super) struct DamageTracker(Mutex<DamageState>);

struct DamageState {
    damaged_versions: BTreeSet<VersionId>,
    /// Until then no leader has seen whether the node has lost whole versions while it was down.
    was_attached: bool,
    damage_id: u32,
}

impl DamageTracker {
    pub fn new() -> Self {
        Self(Mutex::new(DamageState {
            damaged_versions: BTreeSet::new(),
            was_attached: false,
            damage_id: rand::random(),
        }))
    }

    pub fn handle_attachment(&self) {
        self.0.lock().was_attached = true;
    }

    /// Records `holdings` that may have changed.
    pub fn handle_holdings(&self, holdings: &Holdings) {
        let mut state = self.0.lock();
        if holdings.damaged_cells.is_empty() {
            state.damaged_versions.remove(&holdings.version);
        } else {
            state.damaged_versions.insert(holdings.version);
            state.damage_id = state.damage_id.wrapping_add(1);
        }
    }

    pub fn get_damage_id(&self) -> Option<u32> {
        let state = self.0.lock();
        (!state.was_attached || !state.damaged_versions.is_empty()).then_some(state.damage_id)
    }
}
