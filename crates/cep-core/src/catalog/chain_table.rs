//! The table of the chains of versions, and of the children that are not sealed yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{
    Chain, ChainView, FileTable, LayerIndex, LayoutError, Manifest, Placement, RangeSet, VersionId,
    VersionInfo,
};
use cep_messages::catalog::ChildSeal;
use cep_messages::publication::PublicationId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ChainTable {
    /// The versions of each chain that has a layer, by its root, in the order of their seals.
    pub members: BTreeMap<VersionId, Arc<Vec<Arc<ChainMember>>>>,
    pub open_children: BTreeMap<VersionId, Arc<OpenChild>>,
    /// The unused segments of each remaining layer whose pinned copies a user has had deleted.
    pub freed_segments: BTreeMap<VersionId, Arc<RangeSet>>,
    #[serde(skip)]
    pub tables: BTreeMap<VersionId, (Arc<Chain>, Arc<Placement>)>,
    /// The root and the index of each member.
    #[serde(skip)]
    pub positions: BTreeMap<VersionId, (VersionId, LayerIndex)>,
}

/// What `--skip-unchanged` has omitted. Snapshots of format 5 have a [`ChainTable`] without it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct InheritanceTable {
    /// For each open child, the parent's files that each publication has omitted.
    pub inherited_files: BTreeMap<VersionId, BTreeMap<PublicationId, Arc<RangeSet>>>,
    /// The segments of each layer that all their publishers must publish into its children, so that they
    /// hold the same ones again. Otherwise each would supersede the other's in turn.
    pub republished_segments: BTreeMap<VersionId, Arc<RangeSet>>,
}

/// A version that has been sealed in a chain. It stays after its removal, since later ones build on it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChainMember {
    pub info: VersionInfo,
    /// The root is its own parent.
    pub(super) parent: LayerIndex,
    pub(super) removed_files: RangeSet,
    /// The manifest of its layer, once the catalog has removed that.
    pub(super) removed_manifest: Option<Arc<Manifest>>,
}

/// What an open version inherits. It keeps all segments of its parent in use.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenChild {
    pub(super) root: VersionId,
    pub(super) parent: LayerIndex,
    /// The parent's files that each publication removes, if a seal includes it.
    pub(super) removed_files: BTreeMap<Option<PublicationId>, RangeSet>,
}

impl OpenChild {
    /// Returns the parent's files that the `included` publications and the commands without a path remove.
    pub(super) fn collect_removals(&self, included: impl Fn(PublicationId) -> bool) -> RangeSet {
        let removals = self.removed_files.iter();
        let removals = removals.filter(|(publication, _)| publication.is_none_or(&included));
        removals.flat_map(|(_, files)| files).collect()
    }
}

/// The state of a chain at one time.
#[derive(Clone)]
pub struct SharedChain {
    pub members: Arc<Vec<Arc<ChainMember>>>,
    pub tables: Arc<Chain>,
    /// The holders of the chain's segments.
    pub placement: Arc<Placement>,
}

impl SharedChain {
    /// Returns the ID that readers use with the cells of `cell_shift`.
    pub fn get_id(&self, cell_shift: u32) -> VersionId {
        let root = &self.members[0].info;
        match cell_shift == root.cell_shift {
            true => root.id,
            false => root.id.with_cell_shift(cell_shift),
        }
    }

    /// Returns the files for `id`, which [`Self::get_id`] has returned.
    pub fn get_all_files(&self, id: VersionId) -> Option<ChainView<'_>> {
        let cell_shift = id
            .get_cell_shift()
            .unwrap_or(self.members[0].info.cell_shift);
        (self.tables.get_all_files(cell_shift)).filter(|_| self.get_id(cell_shift) == id)
    }

    /// Returns the ID under which the catalog and the nodes have `layer`.
    pub fn get_layer_id(&self, layer: LayerIndex) -> VersionId {
        self.members[layer].info.get_catalog_id()
    }

    /// Checks the version that `child` would be with the files of `layer` and the removals of the
    /// `included` publications, which spare `inherited_files`. Returns what its seal must log.
    pub fn prepare_child(
        &self,
        child: &OpenChild,
        included: impl Fn(PublicationId) -> bool,
        inherited_files: &RangeSet,
        layer: &Arc<Manifest>,
    ) -> Result<ChildSeal, LayoutError> {
        let removed_files = child.collect_removals(included).subtract(inherited_files);
        let mut tables = Chain::clone(&self.tables);
        let index = tables.add_layer(child.parent, &removed_files, layer.clone())?;
        let version = tables.get_version(index);
        version.check_directories(layer)?;
        let (digest, byte_count) = version.compute_digest()?;
        Ok(ChildSeal {
            removed_files,
            digest,
            file_count: version.file_count(),
            byte_count,
        })
    }
}
