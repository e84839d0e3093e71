//! The removal of a version, and the release of the segments that no other version uses.
//!
//! A segment is *used* while a sealed version has it, or the parent of an open one. Nothing can use it
//! again afterwards. A layer stays until its own name is removed and none of its segments is used. Only
//! its [`Removal`], or its freed segments, let a node delete pinned copies, and both need a confirmation.

use std::sync::Arc;

use cep_layout::{RangeSet, VersionId, VersionName};
use cep_messages::catalog::Removal;
use cep_messages::replication::PinnedTotals;
use cep_messages::session::CallError;

use super::Catalog;

/// The number of removals whose repetition is recognized.
const RECENT_REMOVAL_COUNT: usize = 256;

impl Catalog {
    /// Removes `name`, and returns the pinned copies that this deletes. That must be `is_confirmed`.
    pub(super) fn remove_version(
        &mut self,
        name: &VersionName,
        nonce: u64,
        is_confirmed: bool,
    ) -> Result<PinnedTotals, CallError> {
        if self.recent_removals.contains(&nonce) {
            return Ok(PinnedTotals::default());
        }
        let version = self.find_version(name)?;
        let root = (self
            .chains
            .open_children
            .get(&version)
            .map(|child| child.root))
        .or_else(|| Some(self.chains.positions.get(&version)?.0));
        let unused = match (root, self.sealed.get(&version)) {
            (Some(root), _) => self.list_unused_segments(root, Some(version)),
            (None, Some(layer)) => vec![(version, layer.list_all_segments())],
            (None, None) => Vec::new(),
        };
        let pinned = self.sum_pinned(&unused);
        if pinned.node_count > 0 && !is_confirmed {
            return Err(CallError::Invalid(format!(
                "removing {name} would delete {} bytes of pinned copies on {} of its holders, which \
                 may be the only copies of those bytes; pass --delete-pinned-copies to confirm",
                pinned.byte_count, pinned.node_count
            )));
        }

        if let Some(view) = self.get_view(version) {
            self.removed_digests.insert(name.clone(), view.info.digest);
            self.seal_order.remove(&view.info);
        } else {
            self.open.remove(&version);
            self.chains.open_children.remove(&version);
            self.record_removal(version, is_confirmed);
        }
        self.ids.remove(name);
        self.inheritance.inherited_files.remove(&version);
        self.inheritance.republished_segments.remove(&version);
        self.seals.close_version(version);
        self.release_segments(root, unused, is_confirmed);
        if self.sealed.contains_key(&version) {
            self.record_change(version);
        }
        if self.recent_removals.len() == RECENT_REMOVAL_COUNT {
            self.recent_removals.pop_front();
        }
        self.recent_removals.push_back(nonce);
        Ok(pinned)
    }

    /// Returns each remaining layer of the chain `root`, with the segments that no version other than
    /// `ignored` uses.
    pub(super) fn list_unused_segments(
        &self,
        root: VersionId,
        ignored: Option<VersionId>,
    ) -> Vec<(VersionId, RangeSet)> {
        let (chain, _) = self.find_chain(root).expect("the chain exists");
        let sealed = (0..chain.members.len()).filter(|&index| {
            let id = chain.get_layer_id(index);
            Some(id) != ignored && self.has_view(id)
        });
        let parents = (self.chains.open_children.iter())
            .filter(|&(&id, child)| Some(id) != ignored && child.root == root)
            .map(|(_, child)| child.parent);
        let used = chain.tables.find_used_segments(sealed.chain(parents));
        let find_unused = |(index, used)| {
            let id = chain.get_layer_id(index);
            Some((
                id,
                self.sealed.get(&id)?.list_all_segments().subtract(&used),
            ))
        };
        used.into_iter()
            .enumerate()
            .filter_map(find_unused)
            .collect()
    }

    /// Records the `unused` segments of the layers of the chain `root`, or of a version without one.
    /// Their pinned copies stay recorded until a removal `is_confirmed`.
    pub(super) fn release_segments(
        &mut self,
        root: Option<VersionId>,
        unused: Vec<(VersionId, RangeSet)>,
        is_confirmed: bool,
    ) {
        let mut has_remaining_layer = false;
        for (id, segments) in unused {
            let (layer, segments) = (&self.sealed[&id], Arc::new(segments));
            let is_unused = !self.has_view(id) && *segments == layer.list_all_segments();
            let mut is_changed = layer.unused_segments != segments;
            if is_confirmed && !segments.is_empty() {
                self.forget_pinned(id, &segments);
                let previous = self.chains.freed_segments.insert(id, segments.clone());
                is_changed |= previous.as_ref() != Some(&segments);
            }
            if is_unused && self.iter_pinned(id).next().is_none() {
                self.record_removal(id, is_confirmed);
                continue;
            }
            has_remaining_layer = true;
            if is_changed {
                (self.sealed.entry(id)).and_modify(|layer| layer.unused_segments = segments);
                self.record_change(id);
            }
        }
        let Some(root) = root else {
            return;
        };
        // The parent of an open version may have only empty files, which need no layer.
        if has_remaining_layer
            || (self.chains.open_children.values()).any(|child| child.root == root)
        {
            return self.derive_placement(root);
        }
        self.record_change(root);
        self.chains.tables.remove(&root);
        for member in self
            .chains
            .members
            .remove(&root)
            .iter()
            .flat_map(|it| it.iter())
        {
            self.chains.positions.remove(&member.info.get_catalog_id());
        }
    }

    /// Lets the nodes delete their files of the layer or the open version `id`.
    fn record_removal(&mut self, id: VersionId, deletes_pinned_copies: bool) {
        let layer = self.sealed.remove(&id);
        self.preserved.remove(&id);
        self.drained_files.remove(&id);
        if let (Some(layer), Some((root, index))) = (&layer, self.chains.positions.get(&id)) {
            let members =
                Arc::make_mut(self.chains.members.get_mut(root).expect("the chain exists"));
            Arc::make_mut(&mut members[*index]).removed_manifest = Some(layer.manifest.clone());
        }
        // Otherwise a node that has missed the earlier removals still needs their confirmation.
        if deletes_pinned_copies {
            self.chains.freed_segments.remove(&id);
        }
        let removal = Removal {
            sealed: layer.map(|layer| layer.info),
            deletes_pinned_copies,
        };
        self.removals.insert(id, removal);
        self.record_change(id);
    }
}
