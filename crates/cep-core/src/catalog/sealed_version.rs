//! The record of a sealed version.

use std::sync::Arc;

use cep_layout::{Manifest, Placement, RangeSet, VersionInfo};
use serde::{Deserialize, Serialize};

use super::exclusions::CopyExclusions;

/// A layer, and its current holders. It is the whole of a version without a parent, and keeps the name
/// of its version for as long as any other uses its segments.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedVersion {
    pub info: VersionInfo,
    pub manifest: Arc<Manifest>,
    /// Replaced whenever a replica is added.
    pub placement: Arc<Placement>,
    /// The segments that no version uses any more. Their copies count for nothing.
    #[serde(skip)]
    pub unused_segments: Arc<RangeSet>,
    /// Empty, except in the result of `Catalog::clone_with_exclusions`.
    #[serde(skip)]
    pub exclusions: CopyExclusions,
}

impl SealedVersion {
    pub(super) fn list_all_segments(&self) -> RangeSet {
        (0..self.manifest.segment_count().into()).into()
    }
}
