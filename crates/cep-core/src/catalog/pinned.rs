//! The replicated state of drains and pinned copies.
//!
//! A draining node has no part of an open version, and accepts no new data. It still records the
//! copies that it stores, which no other drain counts, so that its own drain includes them.

use std::sync::Arc;

use cep_layout::{NodeId, RangeSet, VersionId, VersionName};
use cep_messages::replication::{DrainId, PinnedTotals};
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

use super::Catalog;

/// The segments of one version of which one node has pinned copies.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PinnedSegments {
    segments: Arc<RangeSet>,
    byte_count: u64,
}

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

    /// Returns those of `segments` that are not recorded as pinned on `node`.
    pub fn subtract_pinned(
        &self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
    ) -> RangeSet {
        let pinned = self.pinned.get(&(version, node));
        pinned.map_or_else(
            || segments.clone(),
            |pinned| segments.subtract(&pinned.segments),
        )
    }

    /// Returns the size of the pinned copies of `version` on `node`.
    pub fn get_pinned_bytes(&self, version: VersionId, node: NodeId) -> u64 {
        let pinned = self.pinned.get(&(version, node));
        pinned.map_or(0, |pinned| pinned.byte_count)
    }

    pub(super) fn sum_pinned(&self, version: VersionId) -> PinnedTotals {
        let nodes = self
            .pinned
            .range((version, NodeId(0))..=(version, NodeId(u64::MAX)));
        PinnedTotals {
            node_count: nodes.clone().count() as u64,
            byte_count: nodes.map(|(_, pinned)| pinned.byte_count).sum(),
        }
    }

    /// Refuses the unconfirmed removal of a version with pinned copies.
    pub(super) fn check_not_pinned(&self, name: &VersionName) -> Result<(), CallError> {
        let totals = self.ids.get(name).map(|&version| self.sum_pinned(version));
        match totals.filter(|totals| totals.node_count > 0) {
            None => Ok(()),
            Some(PinnedTotals {
                node_count,
                byte_count,
            }) => Err(CallError::Invalid(format!(
                "removing {name} would delete {byte_count} bytes of pinned copies on {node_count} \
                 of its holders, which may be the only copies of those bytes; pass \
                 --delete-pinned-copies to confirm"
            ))),
        }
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
        Ok(*self.drains.entry(node).or_insert(log_index))
    }

    pub(crate) fn end_drain(&mut self, node: NodeId) {
        self.drains.remove(&node);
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
        let manifest = &self.require_sealed(version)?.manifest;
        let count_bytes = |segment| manifest.get_segment_extent(segment as u32).byte_count();
        let added_bytes: u64 = added.iter().flatten().map(count_bytes).sum();
        let pinned = self.pinned.entry((version, node)).or_default();
        pinned.segments = Arc::new(pinned.segments.union(&added));
        pinned.byte_count += added_bytes;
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
