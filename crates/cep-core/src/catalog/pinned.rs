//! The operations of drains and pinned copies on the catalog.
//!
//! A draining node accepts no new data. It still records the
//! copies that it stores, which no other drain counts, so that its own drain includes them.

use std::collections::BTreeSet;
use std::sync::Arc;

use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::replication::{DrainId, PinnedTotals};
use cep_messages::session::CallError;

use super::pinned_segments::PinnedSegments;
use super::{Catalog, SealedVersion};

impl Catalog {
    /// Returns the drain of `node`, if it is draining.
    pub fn get_drain(&self, node: NodeId) -> Option<DrainId> {
        self.drains.get(&node).copied()
    }

    /// Refuses new data for a draining `node`.
    pub fn check_not_draining(&self, node: NodeId) -> Result<(), CallError> {
        match self.get_drain(node) {
            None => Ok(()),
            Some(_) => Err(CallError::Invalid(format!(
                "node {node} is draining and accepts no data; use another node, or run \
                 `cep drain {node} --cancel`"
            ))),
        }
    }

    /// Returns those of `segments` that are neither recorded as pinned on `node` nor freed.
    pub fn subtract_pinned(
        &self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
    ) -> RangeSet {
        let pinned = self
            .pinned
            .get(&(version, node))
            .map(|pinned| &pinned.segments);
        let known = pinned
            .into_iter()
            .chain(self.chains.freed_segments.get(&version));
        known.fold(segments.clone(), |segments, known| segments.subtract(known))
    }

    /// Returns the size of the pinned copies on `node` of `segments` of `layer`.
    pub(super) fn count_pinned_bytes(
        &self,
        layer: &SealedVersion,
        node: NodeId,
        segments: &RangeSet,
    ) -> u64 {
        let pinned = self.pinned.get(&(layer.info.id, node));
        pinned.map_or(0, |pinned| pinned.count_bytes(layer, segments))
    }

    pub(super) fn iter_pinned(
        &self,
        layer: VersionId,
    ) -> impl Iterator<Item = (NodeId, &PinnedSegments)> {
        let nodes = self
            .pinned
            .range((layer, NodeId(0))..=(layer, NodeId(u64::MAX)));
        nodes.map(|(&(_, node), pinned)| (node, pinned))
    }

    /// Sums the pinned copies of some segments of each of `layers`.
    pub(super) fn sum_pinned(&self, layers: &[(VersionId, RangeSet)]) -> PinnedTotals {
        let (mut nodes, mut byte_count) = (BTreeSet::new(), 0);
        for (id, segments) in layers {
            for (node, pinned) in self.iter_pinned(*id) {
                let selected_bytes = pinned.count_bytes(&self.sealed[id], segments);
                nodes.extend((selected_bytes > 0).then_some(node));
                byte_count += selected_bytes;
            }
        }
        let node_count = nodes.len() as u64;
        PinnedTotals {
            node_count,
            byte_count,
        }
    }

    /// Forgets the pinned copies of `segments` of `layer`.
    pub(super) fn forget_pinned(&mut self, layer: VersionId, segments: &RangeSet) {
        self.repair.forget_segments(layer, segments);
        let (nodes, layer) = (
            (layer, NodeId(0))..=(layer, NodeId(u64::MAX)),
            &self.sealed[&layer],
        );
        let emptied = self.pinned.extract_if(nodes, |_, pinned| {
            pinned.byte_count -= pinned.count_bytes(layer, segments);
            pinned.segments = Arc::new(pinned.segments.subtract(segments));
            pinned.segments.is_empty()
        });
        emptied.for_each(drop);
    }

    pub(super) fn start_drain(
        &mut self,
        log_index: u64,
        node: NodeId,
    ) -> Result<DrainId, CallError> {
        let mut open = self.open.values();
        if let Some(open) = open.find(|open| open.has_parts(node)) {
            return Err(CallError::Invalid(format!(
                "cannot drain node {node}: it has parts of the open version {0}; run `cep seal {0}` \
                 or `cep rm {0}` first",
                open.name
            )));
        }
        Ok(self.insert_drain(log_index, node))
    }

    /// Makes `node` draining, even if it has parts of an open version.
    pub(crate) fn insert_drain(&mut self, log_index: u64, node: NodeId) -> DrainId {
        *self.drains.entry(node).or_insert(log_index)
    }

    pub(crate) fn end_drain(&mut self, node: NodeId) {
        self.drains.remove(&node);
        self.forget_drained_files(node);
    }

    /// Places copies that `node` stores on it, whether or not it is draining.
    pub(super) fn record_copies(
        &mut self,
        version: VersionId,
        node: NodeId,
        pinned: &RangeSet,
        published: &RangeSet,
    ) -> Result<(), CallError> {
        let added = self.select_unrecorded(version, node, pinned)?;
        self.add_holder(version, node, &added.union(published))?;
        if added.is_empty() {
            return Ok(());
        }
        let added_bytes = self.require_sealed(version)?.count_bytes(&added);
        let pinned = self.pinned.entry((version, node)).or_default();
        pinned.segments = Arc::new(pinned.segments.union(&added));
        pinned.byte_count += added_bytes;
        Ok(())
    }

    /// Removes `node` from the holders of `segments`.
    pub(super) fn remove_pinned_copies(
        &mut self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
    ) -> Result<(), CallError> {
        let mut sealed = self.require_sealed(version)?.clone();
        if let Some(mut pinned) = self.pinned.remove(&(version, node)) {
            pinned.byte_count -= pinned.count_bytes(&sealed, segments);
            pinned.segments = Arc::new(pinned.segments.subtract(segments));
            if !pinned.segments.is_empty() {
                self.pinned.insert((version, node), pinned);
            }
        }
        sealed.placement = Arc::new(sealed.placement.remove_holder(node, segments));
        self.sealed.insert(version, sealed);
        self.derive_placement(version);
        self.record_change(version);
        Ok(())
    }

    pub(super) fn add_pinned_copies(
        &mut self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
    ) -> Result<(), CallError> {
        if self.select_unrecorded(version, node, segments)?.is_empty() {
            return Ok(());
        }
        self.check_not_draining(node)?;
        self.record_copies(version, node, segments, &RangeSet::new())
    }

    /// Returns those of `segments` that exist, and are not recorded as pinned on `node`.
    fn select_unrecorded(
        &self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
    ) -> Result<RangeSet, CallError> {
        let segment_count = self.require_sealed(version)?.manifest.segment_count();
        let unrecorded = self.subtract_pinned(version, node, segments);
        Ok(unrecorded.clip(0..segment_count.into()))
    }
}
