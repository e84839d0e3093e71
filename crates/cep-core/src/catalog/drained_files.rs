//! The catalog's record of the files of draining nodes, and the [`CopyExclusions`] that follow from it.

use std::sync::Arc;

use cep_layout::{NodeId, VersionId};
use cep_messages::published_files::PublishedFiles;
use cep_messages::session::CallError;

use super::{Catalog, CopyExclusions, SealedVersion};

impl Catalog {
    fn get_copy_exclusions(&self, layer: VersionId) -> CopyExclusions {
        let pinned = self.iter_pinned(layer);
        CopyExclusions {
            preserved_segments: self.preserved.get(&layer).cloned(),
            pinned_segments: pinned
                .map(|(node, it)| (node, it.segments.clone()))
                .collect(),
            drained_files: self.drained_files.get(&layer).cloned(),
        }
    }

    /// Returns `layer` with its [`SealedVersion::exclusions`], for a count of its copies.
    pub fn clone_with_exclusions(&self, layer: &SealedVersion) -> SealedVersion {
        SealedVersion {
            exclusions: self.get_copy_exclusions(layer.info.id),
            ..layer.clone()
        }
    }

    /// Returns whether `node` is draining, and the page `index` of its files of `layer` is not `files`.
    pub fn lacks_drained_files(
        &self,
        layer: VersionId,
        (node, index): (NodeId, u32),
        files: &PublishedFiles,
    ) -> bool {
        let page = (self.drained_files.get(&layer)).and_then(|pages| pages.get(&(node, index)));
        self.get_drain(node).is_some() && page.is_none_or(|page| **page != *files)
    }

    pub(super) fn record_drained_files(
        &mut self,
        layer: VersionId,
        page: (NodeId, u32),
        files: PublishedFiles,
    ) -> Result<(), CallError> {
        self.require_sealed(layer)?;
        if self.lacks_drained_files(layer, page, &files) {
            Arc::make_mut(self.drained_files.entry(layer).or_default()).insert(page, files.into());
        }
        Ok(())
    }

    pub(super) fn forget_drained_files(&mut self, node: NodeId) {
        self.drained_files.retain(|_, pages| {
            if pages.keys().any(|page| page.0 == node) {
                Arc::make_mut(pages).retain(|page, _| page.0 != node);
            }
            !pages.is_empty()
        });
    }
}
