//! The operations on versions that share segments. See `journal/shared-segments.md`.
//!
//! A snapshot has only the difference of each child from its parent. The tables that answer readers, and
//! the segments that no version uses, are derived from those.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{
    Chain, FileTable, LayerIndex, LayoutError, Lineage, Manifest, PathEntry, Placement, RangeSet,
    VersionId, VersionInfo, VersionName,
};
use cep_messages::catalog::{CatalogReply, ChildSeal, Parent};
use cep_messages::publication::{ChainEnd, PublicationId};
use cep_messages::session::CallError;

use super::Catalog;
use super::chain_table::{ChainMember, OpenChild, SharedChain};

/// The limit of the paths that all publications into one version remove, counted as runs of files.
const MAX_REMOVED_RUN_COUNT: usize = 65_536;

impl Catalog {
    /// Returns the chain of `version`, which is one of its members or layers.
    pub fn find_chain(&self, version: VersionId) -> Option<(SharedChain, LayerIndex)> {
        let &(root, index) = self.chains.positions.get(&version)?;
        let (tables, placement) = self.chains.tables[&root].clone();
        let members = self.chains.members[&root].clone();
        Some((
            SharedChain {
                members,
                tables,
                placement,
            },
            index,
        ))
    }

    /// Returns what the open `version` inherits, if it has a parent.
    pub fn find_open_child(&self, version: VersionId) -> Option<(SharedChain, Arc<OpenChild>)> {
        let child = self.chains.open_children.get(&version)?;
        Some((self.find_chain(child.root)?.0, child.clone()))
    }

    /// Returns the earliest position in its chain at which the open `version` can be sealed.
    pub fn find_chain_end(&self, version: VersionId) -> Option<ChainEnd> {
        let chain = self.chains.open_children.get(&version)?.root;
        let segment_count = self.chains.tables[&chain].1.segment_classes().len() as u32;
        Some(ChainEnd {
            chain,
            segment_count,
        })
    }

    /// Returns the name of the parent of the open or sealed `version`. That may have been removed since.
    pub fn get_parent_name(&self, version: VersionId) -> Option<&VersionName> {
        let (root, parent) = match self.chains.open_children.get(&version) {
            Some(child) => (child.root, child.parent),
            None => {
                let &(root, index) = self.chains.positions.get(&version).filter(|it| it.1 > 0)?;
                (root, self.chains.members[&root][index].parent)
            }
        };
        Some(&self.chains.members[&root][parent].info.name)
    }

    /// Fails if `name` is open, and `parent` is not the one of its earlier publications.
    pub(super) fn check_parent(
        &self,
        name: &VersionName,
        parent: Option<&VersionName>,
    ) -> Result<(), CallError> {
        let open = self.ids.get(name).filter(|id| self.open.contains_key(id));
        let Some(expected) = open
            .map(|&id| self.get_parent_name(id))
            .filter(|&it| it != parent)
        else {
            return Ok(());
        };
        let expected = expected.map_or("no --parent".to_owned(), |name| format!("--parent {name}"));
        Err(CallError::Invalid(format!(
            "the open version {name} was started with {expected}, and all its publications must \
             agree; to start over, run `cep rm {name}`"
        )))
    }

    /// Like [`Self::open_version`], and records the files that `publication` removes. Without one, the
    /// removal is unconditional.
    pub(super) fn open_child(
        &mut self,
        log_index: u64,
        new_id: VersionId,
        name: VersionName,
        parent: &Parent,
        publication: Option<PublicationId>,
    ) -> Result<CatalogReply, CallError> {
        self.check_parent(&name, Some(&parent.name))?;
        let known_id = self.ids.get(&name).copied();
        if known_id.is_some_and(|id| !self.open.contains_key(&id)) {
            return self.open_version(log_index, new_id, name);
        }
        if publication.is_none() && self.find_running_seal(&name).is_some() {
            return Err(CallError::Retry(format!("version {name} is being sealed")));
        }
        let known_child = known_id.map(|id| OpenChild::clone(&self.chains.open_children[&id]));
        let mut child = known_child.map_or_else(|| self.create_child(&name, &parent.name), Ok)?;
        let removed_files = match self.chains.tables.get(&child.root) {
            Some((tables, _)) => find_removed_files(&tables.get_version(child.parent), parent)?,
            None => find_removed_files(&*self.sealed[&child.root].manifest, parent)?,
        };
        if !removed_files.is_empty() {
            let files = child.removed_files.entry(publication).or_default();
            *files = files.union(&removed_files);
        }
        let run_counts = child
            .removed_files
            .values()
            .map(|files| files.ranges().len());
        if run_counts.sum::<usize>() > MAX_REMOVED_RUN_COUNT {
            return Err(CallError::Invalid(format!(
                "version {name} would remove more than {MAX_REMOVED_RUN_COUNT} paths; remove \
                 directories instead of single files, or use several versions"
            )));
        }
        let reply = self.open_version(log_index, new_id, name)?;
        if !self.chains.members.contains_key(&child.root) {
            let root = ChainMember {
                info: self.sealed[&child.root].info.clone(),
                parent: 0,
                removed_files: RangeSet::new(),
                removed_manifest: None,
            };
            (self.chains.members).insert(child.root, Arc::new(vec![Arc::new(root)]));
            self.derive_tables(child.root)
                .expect("a root has its layer");
        }
        let version = known_id.unwrap_or(new_id);
        if publication.is_none() {
            self.seals.record_publication(version);
        }
        self.chains.open_children.insert(version, Arc::new(child));
        Ok(reply)
    }

    fn create_child(
        &self,
        name: &VersionName,
        parent: &VersionName,
    ) -> Result<OpenChild, CallError> {
        if parent.get_dataset() != name.get_dataset() {
            return Err(CallError::Invalid(format!(
                "the parent {parent} of {name} must be a version of {}",
                name.get_dataset()
            )));
        }
        let id = (self
            .find_view(parent)
            .map(|view| view.info.get_catalog_id()))
        .map_err(|error| {
            CallError::NotFound(format!("cannot use the parent of {name}: {error}"))
        })?;
        let (root, parent) = self.chains.positions.get(&id).copied().unwrap_or((id, 0));
        Ok(OpenChild {
            root,
            parent,
            removed_files: BTreeMap::new(),
        })
    }

    /// Appends the open child `version` to its chain. Returns its identity for readers, and the lineage of
    /// its `layer`. A failure changes nothing.
    pub(super) fn add_member(
        &mut self,
        version: VersionId,
        name: VersionName,
        layer: &Arc<Manifest>,
        seal: ChildSeal,
    ) -> Result<(VersionInfo, Lineage), CallError> {
        let (chain, child) = self
            .find_open_child(version)
            .expect("the version has a parent");
        let mut tables = Chain::clone(&chain.tables);
        let index = (tables.add_layer(child.parent, &seal.removed_files, layer.clone()))
            .map_err(|error| CallError::Invalid(format!("cannot seal {name}: {error}")))?;
        let cell_shift = tables.get_version(index).cell_shift();
        let info = VersionInfo {
            id: chain.get_id(cell_shift),
            name,
            digest: seal.digest,
            cell_shift,
            file_count: seal.file_count,
            byte_count: seal.byte_count,
            lineage: Lineage::Child {
                catalog_id: version,
            },
        };
        let lineage = Lineage::Layer {
            chain: child.root,
            root_cell_shift: chain.members[0].info.cell_shift,
            segments: tables.get_layer_segments(index),
        };
        let member = ChainMember {
            info: info.clone(),
            parent: child.parent,
            removed_files: seal.removed_files,
            removed_manifest: None,
        };
        let SharedChain {
            mut members,
            placement,
            ..
        } = chain;
        Arc::make_mut(&mut members).push(Arc::new(member));
        self.chains.members.insert(child.root, members);
        (self.chains.tables).insert(child.root, (Arc::new(tables), placement));
        self.chains.positions.insert(version, (child.root, index));
        self.chains.open_children.remove(&version);
        Ok((info, lineage))
    }

    /// Updates the placement of the chain of `layer`, if it has one.
    pub(super) fn derive_placement(&mut self, layer: VersionId) {
        let Some((chain, _)) = self.find_chain(layer) else {
            return;
        };
        let parts = (0..chain.members.len()).map(|index| {
            let sealed = self.sealed.get(&chain.get_layer_id(index));
            let segment_count = chain.tables.get_layer_segments(index).len();
            (sealed.map(|sealed| &*sealed.placement), segment_count)
        });
        let placement = Arc::new(Placement::concatenate(parts));
        (self.chains.tables).insert(chain.get_layer_id(0), (chain.tables, placement));
    }

    /// Derives what a snapshot omits.
    pub(super) fn derive_chains(&mut self) -> Result<(), LayoutError> {
        for root in Vec::from_iter(self.chains.members.keys().copied()) {
            self.derive_tables(root)?;
            for (id, segments) in self.list_unused_segments(root, None) {
                (self.sealed.entry(id)).and_modify(|layer| layer.unused_segments = segments.into());
            }
        }
        Ok(())
    }

    fn derive_tables(&mut self, root: VersionId) -> Result<(), LayoutError> {
        let get_manifest = |member: &ChainMember| {
            let layer = self.sealed.get(&member.info.get_catalog_id());
            (layer.map(|layer| layer.manifest.clone()))
                .or_else(|| member.removed_manifest.clone())
                .ok_or(LayoutError::Malformed("a chain lacks one of its layers"))
        };
        let members = &self.chains.members[&root];
        let mut tables = Chain::new(get_manifest(&members[0])?);
        for member in &members[1..] {
            tables.add_layer(member.parent, &member.removed_files, get_manifest(member)?)?;
        }
        for (index, member) in members.iter().enumerate() {
            (self.chains.positions).insert(member.info.get_catalog_id(), (root, index));
        }
        (self.chains.tables).insert(root, (Arc::new(tables), Arc::default()));
        self.derive_placement(root);
        Ok(())
    }
}

/// Returns the files of `version` at and below the paths that `parent` removes.
fn find_removed_files(version: &impl FileTable, parent: &Parent) -> Result<RangeSet, CallError> {
    let find_files = |path: &String| match version.resolve_path(path) {
        Some(PathEntry::File(file)) => Ok(file.into()..u64::from(file) + 1),
        _ if cep_layout::trim_path(path).is_empty() => Err(CallError::Invalid(format!(
            "cannot remove {path:?}: it is the root directory; publish without --parent instead"
        ))),
        Some(PathEntry::Directory(files)) => Ok(files.start.into()..files.end.into()),
        _ => Err(CallError::NotFound(format!(
            "cannot remove {path:?}: it does not exist in the parent {}",
            parent.name
        ))),
    };
    parent.removed_paths.iter().map(find_files).collect()
}
