//! Keeps the planner's versions equal to the sealed versions of the catalog.

use std::sync::Arc;
use std::time::Duration;

use cep_layout::VersionId;
use cep_messages::session::CloseReason;

use super::{Leader, SessionKind};
use crate::state::ClusterState;

impl Leader {
    pub(super) fn synchronize_versions(&mut self, now: Duration, state: &ClusterState) {
        let is_removed = |version: &VersionId| state.catalog.get_sealed(*version).is_none();
        let removed: Vec<_> = self.versions.keys().copied().filter(is_removed).collect();
        for version in removed {
            self.remove_version(now, version);
        }
        for sealed in state.catalog.iter_sealed() {
            let (id, placement) = (sealed.info.id, &sealed.placement);
            if self
                .versions
                .get(&id)
                .is_some_and(|known| Arc::ptr_eq(known, placement))
            {
                continue;
            }
            self.planner
                .set_version(id, sealed.manifest.clone(), placement.clone());
            self.caches
                .set_version(id, sealed.manifest.clone(), placement.clone());
            self.versions.insert(id, placement.clone());
        }
    }

    fn remove_version(&mut self, now: Duration, removed: VersionId) {
        self.close_sessions(now, |session| {
            matches!(session.kind, SessionKind::Receiver { version, .. } if version == removed)
                .then_some(CloseReason::VersionRemoved)
        });
        for session in self.sessions.values_mut() {
            if let SessionKind::Holder(holder) = &mut session.kind {
                holder.holdings.remove(&removed);
            }
        }
        self.versions.remove(&removed);
        self.caches.remove_version(removed);
        self.planner.remove_version(removed);
    }
}
