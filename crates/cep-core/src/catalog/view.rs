//! A sealed version as its readers see it, and the layers that store its segments.

use std::sync::Arc;

use cep_layout::{
    ChainView, FileId, FileTable, LayerIndex, LayoutError, Lineage, RangeSet, RecordCursor,
    SegmentId, SegmentRecord, Selection, VersionId, VersionInfo, VersionName,
};
use cep_messages::catalog::RecordPage;
use cep_messages::session::CallError;

use super::{Catalog, SealedVersion, SharedChain};

/// A sealed version, or all files of a chain as the planner numbers them.
#[derive(Clone)]
pub struct VersionView {
    pub info: VersionInfo,
    content: Content,
}

#[derive(Clone)]
enum Content {
    Root(SealedVersion),
    Child(SharedChain, LayerIndex),
    AllFiles(SharedChain),
}

/// The tables of a [`Content`].
pub(super) enum Files<'a> {
    Root(&'a SealedVersion),
    Chain(ChainView<'a>, &'a SharedChain),
}

impl Catalog {
    /// Returns the sealed version `name`, or an error that says why there is none.
    pub fn find_view(&self, name: &VersionName) -> Result<VersionView, CallError> {
        if self.removed_digests.contains_key(name) {
            let state = if self.ids.contains_key(name) {
                ", and is not sealed again yet"
            } else {
                ""
            };
            return Err(CallError::VersionRemoved(format!(
                "version {name} was removed{state}"
            )));
        }
        self.get_view(self.find_version(name)?).ok_or_else(|| {
            CallError::NotFound(format!(
                "version {name} is not sealed; run `cep seal {name}`"
            ))
        })
    }

    /// Returns whether `version` is sealed and not removed. Its layer can outlast that.
    pub fn has_view(&self, version: VersionId) -> bool {
        (self.sealed.get(&version))
            .is_some_and(|layer| self.ids.get(&layer.info.name) == Some(&version))
    }

    /// Returns what has the catalog ID `version`: a sealed version, or [all files](VersionId::select_all_files) of a chain.
    pub fn get_view(&self, version: VersionId) -> Option<VersionView> {
        let selected = version.get_selected_chain();
        let id = selected.unwrap_or(version);
        if selected.is_some()
            && let Some((chain, 0)) = self.find_chain(id.get_root())
        {
            let info = VersionInfo {
                id,
                cell_shift: chain.get_all_files(id)?.cell_shift(),
                lineage: Lineage::Child {
                    catalog_id: version,
                },
                ..chain.members[0].info.clone()
            };
            let content = Content::AllFiles(chain);
            return Some(VersionView { info, content });
        }
        let layer = self.sealed.get(&id).filter(|_| self.has_view(id))?;
        let (mut info, content) = match self.find_chain(id) {
            Some((chain, index @ 1..)) if selected.is_none() => (
                chain.members[index].info.clone(),
                Content::Child(chain, index),
            ),
            Some((_, 1..)) => return None,
            _ => (layer.info.clone(), Content::Root(layer.clone())),
        };
        if selected.is_some() {
            info.lineage = Lineage::Child {
                catalog_id: version,
            };
        }
        Some(VersionView { info, content })
    }

    /// Like [`Self::get_view`], with an error.
    pub fn require_view(&self, version: VersionId) -> Result<VersionView, CallError> {
        self.get_view(version)
            .ok_or_else(|| super::describe_unsealed_version(version))
    }

    /// Returns `layer`. With `used_by`, the segments that are not that version's count as unused.
    pub fn require_used_layer(
        &self,
        layer: VersionId,
        used_by: Option<VersionId>,
    ) -> Result<SealedVersion, CallError> {
        let Some(version) = used_by else {
            return self.require_sealed(layer).cloned();
        };
        self.require_view(version)?;
        let sealed = self.require_sealed(layer)?;
        let used = match (self.find_chain(version), self.chains.positions.get(&layer)) {
            (Some((chain, index)), Some(&(root, layer_index))) if chain.get_layer_id(0) == root => {
                chain.tables.find_layer_segments(index, layer_index)
            }
            _ if layer == version => return Ok(sealed.clone()),
            _ => RangeSet::new(),
        };
        Ok(sealed.restrict_segments(&used))
    }

    /// Returns the layers of which `version` uses segments. In each, all others count as unused.
    pub fn list_version_layers(&self, version: VersionId) -> Result<Vec<SealedVersion>, CallError> {
        let (chain, used) = match self.require_view(version)?.content {
            Content::Root(layer) => return Ok(vec![layer]),
            Content::Child(chain, index) => {
                let used = chain.tables.find_used_segments([index].into_iter());
                (chain, used)
            }
            Content::AllFiles(chain) => {
                let ids = (0..chain.members.len()).map(|index| chain.get_layer_id(index));
                return Ok(ids.filter_map(|id| self.sealed.get(&id).cloned()).collect());
            }
        };
        let used = used.into_iter().enumerate();
        let layers = used
            .filter(|(_, used)| !used.is_empty())
            .map(|(index, used)| self.sealed[&chain.get_layer_id(index)].restrict_segments(&used));
        Ok(layers.collect())
    }
}

impl SealedVersion {
    /// Returns a copy in which all segments other than `used` count as unused.
    fn restrict_segments(&self, used: &RangeSet) -> Self {
        Self {
            unused_segments: Arc::new(self.list_all_segments().subtract(used)),
            ..self.clone()
        }
    }
}

impl VersionView {
    pub(super) fn get_files(&self) -> Files<'_> {
        match &self.content {
            Content::Root(layer) => Files::Root(layer),
            Content::Child(chain, index) => Files::Chain(chain.tables.get_version(*index), chain),
            Content::AllFiles(chain) => {
                let files = chain.get_all_files(self.info.id);
                Files::Chain(files.expect("the view has been found"), chain)
            }
        }
    }

    /// Checks that every file and byte of `selection` exists, and returns the number of bytes.
    pub fn check_selection(&self, selection: &Selection) -> Result<u64, LayoutError> {
        match self.get_files() {
            Files::Root(layer) => layer.manifest.check_selection(selection),
            Files::Chain(files, _) => files.check_selection(selection),
        }
    }

    /// Returns `selection` with the file IDs that the planner has for `self.info.id`.
    pub fn convert_selection(
        &self,
        selection: Arc<Selection>,
    ) -> Result<Arc<Selection>, LayoutError> {
        match &self.content {
            Content::Child(chain, index) => (chain
                .tables
                .get_version(*index)
                .convert_selection(&selection))
            .map(Arc::new),
            _ => Ok(selection),
        }
    }

    /// Returns the version's cells that overlap `cells` of `layer`, one of [its layers](Catalog::list_version_layers).
    pub fn convert_cells(&self, layer: &VersionInfo, cells: RangeSet) -> RangeSet {
        match self.get_files() {
            Files::Chain(files, chain) if !cells.is_empty() => {
                let index =
                    (0..files.layer_count()).find(|&index| chain.get_layer_id(index) == layer.id);
                index.map_or_else(RangeSet::new, |index| files.convert_cells(index, &cells))
            }
            _ => cells,
        }
    }

    /// Returns a page with the record of `segment`, if it exists.
    pub fn get_segment_page(&self, segment: SegmentId) -> RecordPage {
        let record: Option<SegmentRecord> = match self.get_files() {
            Files::Root(layer) => (segment < layer.manifest.segment_count())
                .then(|| layer.manifest.get_segment_record(segment, &layer.placement)),
            Files::Chain(files, chain) => files.find_segment_record(segment, &chain.placement),
        };
        RecordPage {
            segments: Vec::from_iter(record),
            ..RecordPage::new(self.info.clone())
        }
    }

    /// Returns the records at `start` that `selection` touches, up to about `max_bytes`.
    pub(super) fn get_page(
        &self,
        selection: &Selection,
        start: RecordCursor,
        max_bytes: usize,
    ) -> RecordPage {
        let cep_layout::RecordPage {
            files,
            segments,
            next,
        } = match self.get_files() {
            Files::Root(layer) => {
                layer
                    .manifest
                    .list_records(&layer.placement, selection, start, max_bytes)
            }
            Files::Chain(files, chain) => {
                files.list_records(&chain.placement, selection, start, max_bytes)
            }
        };
        RecordPage {
            files,
            segments,
            next,
            ..RecordPage::new(self.info.clone())
        }
    }
}

impl FileTable for Files<'_> {
    fn file_count(&self) -> u32 {
        match self {
            Self::Root(layer) => layer.manifest.file_count(),
            Self::Chain(files, _) => files.file_count(),
        }
    }

    fn get_file_name(&self, file: FileId) -> &str {
        match self {
            Self::Root(layer) => layer.manifest.get_file_name(file),
            Self::Chain(files, _) => files.get_file_name(file),
        }
    }

    fn get_file_length(&self, file: FileId) -> u64 {
        match self {
            Self::Root(layer) => layer.manifest.get_file_length(file),
            Self::Chain(files, _) => files.get_file_length(file),
        }
    }
}

impl Catalog {
    /// Like [`Self::find_view`], but `NAME@latest` is the most recently sealed version of `NAME`.
    pub fn resolve_latest(&self, name: &VersionName) -> Result<VersionView, CallError> {
        if !name.is_latest() || self.ids.contains_key(name) {
            return self.find_view(name);
        }
        let dataset = name.get_dataset();
        self.require_view(self.find_latest_id(dataset).ok_or_else(|| {
            CallError::NotFound(format!(
                "version {name} does not exist: {dataset} has no sealed version"
            ))
        })?)
    }

    /// Fails if a publication into `name` would create a version named `latest`.
    pub fn check_not_reserved(&self, name: &VersionName) -> Result<(), CallError> {
        if name.is_latest() && !self.ids.contains_key(name) {
            return Err(CallError::Invalid(format!(
                "cannot publish {name}: `latest` is the alias of the most recently sealed version; \
                 publish under another version name"
            )));
        }
        Ok(())
    }

    /// Returns the version that `latest` means for `dataset`. A stored version with that name,
    /// which earlier releases allowed, takes precedence.
    pub(super) fn find_latest_id(&self, dataset: &str) -> Option<VersionId> {
        let literal_name: VersionName = format!("{dataset}@latest").parse().ok()?;
        let find_most_recent = || Some(self.seal_order.datasets.get(dataset)?.last()?.1);
        (self.ids.get(&literal_name).copied()).or_else(find_most_recent)
    }
}
