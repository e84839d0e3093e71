//! The recent runs of `cep seal`.
//!
//! A seal includes only publications that the log has recorded before its start, however often its
//! call is repeated. While it runs, its version refuses all others. If it has ended and one has been
//! added, it cannot start again.

use std::collections::VecDeque;

use cep_layout::VersionId;
use cep_messages::catalog::SealId;
use serde::{Deserialize, Serialize};

/// The number of seals whose repetition is recognized.
const RECENT_SEAL_COUNT: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum SealState {
    Running,
    Ended,
    /// A publication has been added since its end.
    Outdated,
}

#[derive(Clone, Serialize, Deserialize)]
struct SealRecord {
    id: SealId,
    version: VersionId,
    state: SealState,
}

/// The seals in the order of their first starts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SealTable(VecDeque<SealRecord>);

impl SealTable {
    /// Starts or resumes the seal `id`. Returns false if `version` has other publications than at its
    /// first start.
    pub(super) fn start_seal(&mut self, id: SealId, version: VersionId) -> bool {
        let state = SealState::Running;
        if let Some(seal) = self.0.iter_mut().find(|seal| seal.id == id) {
            let is_current = seal.version == version && seal.state != SealState::Outdated;
            if is_current {
                seal.state = state;
            }
            return is_current;
        }
        if self.0.len() == RECENT_SEAL_COUNT {
            let ended_index = self.0.iter().position(|seal| seal.state != state);
            self.0.remove(ended_index.unwrap_or(0));
        }
        self.0.push_back(SealRecord { id, version, state });
        true
    }

    pub(super) fn end_seal(&mut self, id: SealId) {
        self.change_states(SealState::Running, SealState::Ended, |seal| seal.id == id);
    }

    /// Ends the seals of `version`, which is no longer open.
    pub(super) fn close_version(&mut self, version: VersionId) {
        self.change_states(SealState::Running, SealState::Ended, |seal| {
            seal.version == version
        });
    }

    /// Records that `version`, which has no running seal, has gained a publication.
    pub(super) fn record_publication(&mut self, version: VersionId) {
        self.change_states(SealState::Ended, SealState::Outdated, |seal| {
            seal.version == version
        });
    }

    /// Returns the oldest running seal of `version`.
    pub(super) fn find_running_seal(&self, version: VersionId) -> Option<SealId> {
        let mut seals = self.0.iter();
        let seal = seals.find(|seal| seal.version == version && seal.state == SealState::Running);
        seal.map(|seal| seal.id)
    }

    fn change_states(
        &mut self,
        old_state: SealState,
        new_state: SealState,
        is_selected: impl Fn(&SealRecord) -> bool,
    ) {
        for seal in &mut self.0 {
            if seal.state == old_state && is_selected(seal) {
                seal.state = new_state;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_bounded_and_evicts_ended_seals_first() {
        let mut table = SealTable::default();
        assert!(table.start_seal(SealId(0), VersionId(1)));
        for id in (1..2 * RECENT_SEAL_COUNT as u64).map(SealId) {
            assert!(table.start_seal(id, VersionId(2)));
            table.end_seal(id);
        }
        assert_eq!(table.0.len(), RECENT_SEAL_COUNT);
        assert_eq!(table.find_running_seal(VersionId(1)), Some(SealId(0)));
        assert_eq!(table.find_running_seal(VersionId(2)), None);
    }
}
