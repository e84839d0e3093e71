//! Follows the sealed versions of the catalog, and loads the requested ones into the planner.
//!
//! The leader always has every holder's announcements, in their compact encoding. The planner's tables
//! take about 2 MB for a version, so it has a version only while that has receivers, and briefly
//! afterwards. A version is loaded with all its holders and caches before its first receiver is added.
//! Nothing but a receiver asks the planner about a version, so an unloaded one cannot appear to be lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cep_layout::VersionId;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::session::{CloseReason, Subject};

use super::{Leader, SessionId, SessionKind};
use crate::catalog::{Catalog, SealedContent};

/// A version stays loaded for this long after its last receiver, so that a series of short requests
/// loads it once.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit of the loaded versions without receivers.
const MAX_IDLE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Versions {
    /// The generation of the catalog at the last synchronization.
    generation: Option<u64>,
    sealed: BTreeMap<VersionId, SealedContent>,
    /// The versions that the planner has, each with the number of its receivers' sessions.
    loaded: BTreeMap<VersionId, usize>,
    /// The loaded versions without receivers, each with the time at which its last one left.
    idle: VecDeque<(Duration, VersionId)>,
}

impl Versions {
    pub(super) fn is_synchronized(&self) -> bool {
        self.generation.is_some()
    }
}

impl Leader {
    /// Returns the number of versions for which the planner has tables.
    pub fn count_loaded_versions(&self) -> usize {
        self.versions.loaded.len()
    }

    /// Applies the changes of `catalog` since the previous call.
    pub(super) fn synchronize_versions(&mut self, now: Duration, catalog: &Catalog) {
        let known = self.versions.generation.replace(catalog.get_generation());
        let changes = known.and_then(|generation| catalog.list_changes_since(generation));
        let changes = changes.unwrap_or_else(|| {
            let current = catalog.iter_sealed().map(|sealed| sealed.info.id);
            BTreeSet::from_iter(current.chain(self.versions.sealed.keys().copied()))
        });
        for id in changes {
            let Some(sealed) = catalog.get_sealed(id) else {
                self.remove_version(now, id);
                continue;
            };
            let (manifest, placement) = (sealed.manifest.clone(), sealed.placement.clone());
            if self.versions.loaded.contains_key(&id) {
                (self.planner).set_version(id, manifest.clone(), placement.clone());
            }
            (self.caches).set_version(id, manifest.clone(), placement.clone());
            let content = SealedContent {
                manifest,
                placement,
            };
            self.versions.sealed.insert(id, content);
        }
    }

    /// Stores the announcements `update` of the holder `session_id`, and applies those of loaded versions.
    pub(super) fn handle_holdings(
        &mut self,
        now: Duration,
        session_id: SessionId,
        update: HoldingsTable,
    ) {
        let Some((session, bounds)) = self.sessions.get_mut(&session_id).zip(update.get_bounds())
        else {
            return;
        };
        let SessionKind::Holder(holder) = &mut session.kind else {
            return;
        };
        let loaded = self.versions.loaded.range(bounds);
        for holdings in loaded.filter_map(|(&version, _)| update.get(version)) {
            self.planner.handle_holdings(now, session.peer, &holdings);
        }
        let is_removed = |version| !self.versions.sealed.contains_key(&version);
        Arc::make_mut(&mut holder.holdings).merge(update, is_removed);
    }

    /// Counts a further receiver of the sealed `version`, and loads that if necessary.
    pub(super) fn acquire_version(&mut self, now: Duration, version: VersionId) {
        let receiver_count = self.versions.loaded.get(&version).copied();
        (self.versions.loaded).insert(version, receiver_count.unwrap_or(0) + 1);
        match receiver_count {
            None => self.load_version(now, version),
            Some(0) => self.versions.idle.retain(|&(_, other)| other != version),
            Some(_) => {}
        }
    }

    /// Reverts one call of [`Self::acquire_version`].
    pub(super) fn release_version(&mut self, now: Duration, version: VersionId) {
        if let Some(receiver_count) = self.versions.loaded.get_mut(&version) {
            *receiver_count -= 1;
            (self.versions.idle).extend((*receiver_count == 0).then_some((now, version)));
        }
    }

    pub(super) fn unload_idle_versions(&mut self, now: Duration) {
        while let Some(&(idle_since, version)) = self.versions.idle.front()
            && (now >= idle_since + IDLE_TIMEOUT || self.versions.idle.len() > MAX_IDLE_COUNT)
        {
            self.unload_version(version);
        }
    }

    fn load_version(&mut self, now: Duration, version: VersionId) {
        let content = self.versions.sealed[&version].clone();
        (self.planner).set_version(version, content.manifest, content.placement);
        // A node may announce segments before the catalog places them on it.
        let announcements = self.iter_holder_sessions().filter_map(|session| {
            let SessionKind::Holder(holder) = &session.kind else {
                return None;
            };
            Some((session.peer, holder.holdings.clone()))
        });
        for (peer, table) in Vec::from_iter(announcements) {
            if let Some(holdings) = table.get(version) {
                self.planner.handle_holdings(now, peer, &holdings);
            }
        }
        self.caches.repeat_cells(version);
        self.offer_cached_cells(now);
    }

    fn unload_version(&mut self, version: VersionId) {
        if self.versions.loaded.remove(&version).is_some() {
            self.versions.idle.retain(|&(_, other)| other != version);
            self.planner.remove_version(version);
        }
    }

    fn remove_version(&mut self, now: Duration, removed: VersionId) {
        let Some(content) = self.versions.sealed.remove(&removed) else {
            return;
        };
        if self.versions.loaded.get(&removed) > Some(&0) {
            self.close_sessions(now, |session| {
                matches!(session.kind, SessionKind::Receiver { version, .. } if version == removed)
                    .then_some(CloseReason::VersionRemoved)
            });
        }
        for node in content.placement.list_holders() {
            let session_id = self.by_subject.get(&Subject::Node(node));
            if let Some(session) = session_id.and_then(|id| self.sessions.get_mut(id))
                && let SessionKind::Holder(holder) = &mut session.kind
            {
                Arc::make_mut(&mut holder.holdings).remove(removed);
            }
        }
        self.caches.remove_version(removed);
        self.unload_version(removed);
    }
}
