//! The segments of which nodes have pinned copies.

use std::sync::Arc;

use cep_layout::RangeSet;
use serde::{Deserialize, Serialize};

use super::SealedVersion;

/// The segments of one version of which one node has pinned copies.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PinnedSegments {
    pub(super) segments: Arc<RangeSet>,
    pub(super) byte_count: u64,
}

impl PinnedSegments {
    /// Returns the size of those that are among `segments` of their `layer`.
    pub(super) fn count_bytes(&self, layer: &SealedVersion, segments: &RangeSet) -> u64 {
        match self.segments.intersect(segments) {
            selected if selected == *self.segments => self.byte_count,
            selected => layer.count_bytes(&selected),
        }
    }
}
