//! Follows the sealed versions of the catalog, and loads the requested ones into the planner.
//!
//! The leader always has every holder's announcements, in their compact encoding. The planner's tables
//! take about 2 MB for a version, so it has a version only while that has receivers, and briefly
//! afterwards. A version is loaded with all its holders and caches before its first receiver is added.
//! Nothing but a receiver asks the planner about a version, so an unloaded one cannot appear to be lost.
//!
//! For the planner and the caches, a chain is one version that grows. Holders announce its layers one by
//! one, and this module combines those.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Manifest, Placement, RangeSet, VersionId};
use cep_messages::dispatch::Holdings;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::session::{CloseReason, Subject};

use super::version_table::{Layer, Versions};
use super::{Leader, SessionId, SessionKind};
use crate::catalog::{Catalog, SharedChain};

/// A version stays loaded for this long after its last receiver, so that a series of short requests
/// loads it once.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit of the loaded versions without receivers.
const MAX_IDLE_COUNT: usize = 64;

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
            let known = self
                .versions
                .layers
                .keys()
                .chain(self.versions.chains.keys());
            BTreeSet::from_iter(current.chain(known.map(|id| id.get_root())))
        });
        let mut roots = BTreeSet::new();
        for id in changes {
            let chain = catalog.find_chain(id);
            let layer = catalog.get_sealed(id).map(|sealed| Layer {
                placement: sealed.placement.clone(),
                root: chain.map_or(id, |(chain, _)| chain.get_layer_id(0)),
                has_view: catalog.has_view(id),
            });
            roots.extend(layer.as_ref().map(|layer| layer.root));
            roots.extend(self.versions.chains.contains_key(&id).then_some(id));
            let previous = match layer {
                Some(layer) => self.versions.layers.insert(id, layer),
                None => self.remove_layer(id),
            };
            let Some(previous) = previous else {
                continue;
            };
            roots.insert(previous.root);
            if previous.has_view && !catalog.has_view(id) && self.has_receivers(previous.root) {
                self.close_sessions(now, |session| {
                    matches!(session.kind, SessionKind::Receiver { catalog_id, .. } if catalog_id == id)
                        .then_some(CloseReason::VersionRemoved)
                });
            }
        }
        for root in roots {
            match (catalog.find_chain(root), catalog.get_sealed(root)) {
                (Some((chain, _)), _) => self.update_chain(now, &chain),
                (None, Some(sealed)) => {
                    self.update_version(root, sealed.manifest.clone(), sealed.placement.clone())
                }
                (None, None) => iter_chain_ids(root).for_each(|id| self.remove_version(now, id)),
            }
        }
    }

    fn has_receivers(&self, root: VersionId) -> bool {
        iter_chain_ids(root).any(|id| self.versions.loaded.get(&id) > Some(&0))
    }

    fn update_version(
        &mut self,
        id: VersionId,
        manifest: Arc<Manifest>,
        placement: Arc<Placement>,
    ) {
        if self.versions.loaded.contains_key(&id) {
            (self.planner).set_version(id, manifest.clone(), placement.clone());
        }
        (self.caches).set_version(id, manifest.clone(), placement.clone());
        self.versions.sealed.insert(id, (manifest, placement));
    }

    fn update_chain(&mut self, now: Duration, chain: &SharedChain) {
        for id in chain
            .tables
            .iter_cell_shifts()
            .map(|shift| chain.get_id(shift))
        {
            let count_layers = |chain: &SharedChain| Some(chain.get_all_files(id)?.layer_count());
            let known_count = self
                .versions
                .chains
                .insert(id, chain.clone())
                .as_ref()
                .and_then(count_layers);
            let files = chain
                .get_all_files(id)
                .expect("the chain has this cell size");
            let added_layers = known_count.unwrap_or(0)..files.layer_count();
            let manifest = match added_layers.is_empty() {
                true => self.versions.sealed[&id].0.clone(),
                false => files.concatenate_layers(),
            };
            self.update_version(id, manifest, chain.placement.clone());
            if self.versions.loaded.contains_key(&id) && !added_layers.is_empty() {
                self.repeat_holdings(now, id, |table| {
                    (added_layers.clone()).any(|layer| table.contains(chain.get_layer_id(layer)))
                });
            }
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
        let loaded = loaded.filter(|(version, _)| !self.versions.chains.contains_key(version));
        for holdings in loaded.filter_map(|(&version, _)| update.get(version)) {
            self.planner.handle_holdings(now, session.peer, &holdings);
        }
        let Versions {
            chains,
            loaded,
            layers,
            ..
        } = &self.versions;
        let changed_chains = chains.iter().filter(|(id, chain)| {
            loaded.contains_key(id)
                && (0..chain.members.len()).any(|layer| update.contains(chain.get_layer_id(layer)))
        });
        let changed_chains = Vec::from_iter(changed_chains.map(|(&id, _)| id));
        Arc::make_mut(&mut holder.holdings).merge(update, |version| !layers.contains_key(&version));
        for version in changed_chains {
            let holdings = self.versions.find_holdings(&holder.holdings, version);
            let holdings = holdings.unwrap_or_else(|| Holdings::new(version, RangeSet::new()));
            self.planner.handle_holdings(now, session.peer, &holdings);
        }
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
        let (manifest, placement) = self.versions.sealed[&version].clone();
        self.planner.set_version(version, manifest, placement);
        self.repeat_holdings(now, version, |_| true);
        self.caches.repeat_cells(version);
        self.offer_cached_cells(now);
    }

    /// Tells the planner what each holder whose table `is_selected` has announced of `version`.
    fn repeat_holdings(
        &mut self,
        now: Duration,
        version: VersionId,
        is_selected: impl Fn(&HoldingsTable) -> bool,
    ) {
        // A node may announce segments before the catalog places them on it.
        let announcements = self.iter_holder_sessions().filter_map(|session| {
            let SessionKind::Holder(holder) = &session.kind else {
                return None;
            };
            is_selected(&holder.holdings).then(|| (session.peer, holder.holdings.clone()))
        });
        for (peer, table) in Vec::from_iter(announcements) {
            if let Some(holdings) = self.versions.find_holdings(&table, version) {
                self.planner.handle_holdings(now, peer, &holdings);
            }
        }
    }

    fn unload_version(&mut self, version: VersionId) {
        if self.versions.loaded.remove(&version).is_some() {
            self.versions.idle.retain(|&(_, other)| other != version);
            self.planner.remove_version(version);
        }
    }

    fn remove_version(&mut self, now: Duration, removed: VersionId) {
        if self.versions.sealed.remove(&removed).is_none() {
            return;
        }
        self.versions.chains.remove(&removed);
        if self.versions.loaded.get(&removed) > Some(&0) {
            self.close_sessions(now, |session| {
                matches!(session.kind, SessionKind::Receiver { version, .. } if version == removed)
                    .then_some(CloseReason::VersionRemoved)
            });
        }
        self.caches.remove_version(removed);
        self.unload_version(removed);
    }

    fn remove_layer(&mut self, removed: VersionId) -> Option<Layer> {
        let layer = self.versions.layers.remove(&removed)?;
        for node in layer.placement.list_holders() {
            let session_id = self.by_subject.get(&Subject::Node(node));
            if let Some(session) = session_id.and_then(|id| self.sessions.get_mut(id))
                && let SessionKind::Holder(holder) = &mut session.kind
            {
                Arc::make_mut(&mut holder.holdings).remove(removed);
            }
        }
        Some(layer)
    }
}

/// Iterates over all IDs that the readers of the chain `root` can use.
fn iter_chain_ids(root: VersionId) -> impl Iterator<Item = VersionId> {
    (0..=cep_layout::MAX_SEGMENT_BYTES.ilog2()).map(move |shift| root.with_cell_shift(shift))
}
