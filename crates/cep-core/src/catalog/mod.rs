//! The replicated catalog: every version's name, state, manifest and placement.
//!
//! A version is *open* while nodes publish parts. The catalog then knows only which nodes have
//! publications. A seal uploads the manifest in chunks, which stay invisible until one small
//! command commits the digest. All large values are shared, so a clone for a snapshot is cheap.
//!
//! Each seal stores a *layer* ([`SealedVersion`]) with the files that were published into it. Nodes, pinned
//! copies and the status go by layers, which have each segment once. Readers go by a [`VersionView`].

mod assembly;
mod batches;
mod chain_table;
#[cfg(test)]
mod chain_tests;
mod chains;
mod changes;
mod datasets;
mod drained_files;
mod exclusions;
mod format_1;
mod format_2;
mod format_3;
mod format_4;
pub(crate) mod format_5;
mod holdings;
mod inheritance;
mod inventory;
mod listing;
mod open;
mod pinned;
mod pinned_segments;
mod preserved;
mod removal;
mod repair;
mod repair_state;
mod runs;
mod seal_error;
mod seal_order;
mod sealed_version;
mod seals;
#[cfg(test)]
mod tests;
mod view;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cep_layout::{Hash, NodeId, RangeSet, VersionId, VersionInfo, VersionName};
use cep_messages::catalog::{
    CatalogCommand, CatalogReply, ChildSeal, NodeVersion, PublishRequest, Removal, SealId,
};
use cep_messages::publication::{PublicationId, TaskId};
use cep_messages::replication::DrainId;
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

pub use assembly::Assembly;
use chain_table::{ChainTable, InheritanceTable};
pub use chain_table::{OpenChild, SharedChain};
pub use exclusions::CopyExclusions;
use exclusions::DrainedFiles;
pub(crate) use format_1::CatalogV1;
pub(crate) use format_2::CatalogV2;
pub(crate) use format_3::CatalogV3;
pub(crate) use format_4::CatalogV4;
pub use inheritance::InheritedFiles;
pub use inventory::Inventory;
pub use open::{OpenVersion, SealedContent};
use pinned_segments::PinnedSegments;
pub use repair_state::{RepairCopies, RepairState};
pub use runs::{NodeRuns, PublicationRun};
pub use seal_error::SealError;
use seal_order::{SealOrder, SealStamp};
pub use sealed_version::SealedVersion;
use seals::SealTable;
pub use view::VersionView;

/// The limit of the open and sealed versions of a cluster.
pub const MAX_VERSION_COUNT: usize = 65_536;

/// One version for each generation, oldest first. The last one belongs to the current generation.
#[derive(Clone, Default)]
pub(super) struct RecentChanges(VecDeque<VersionId>);

/// The state machine. See the module documentation.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Catalog {
    ids: BTreeMap<VersionName, VersionId>,
    open: BTreeMap<VersionId, Arc<OpenVersion>>,
    sealed: BTreeMap<VersionId, SealedVersion>,
    /// The digest of each removed version. Its name can be sealed again only with that digest.
    removed_digests: BTreeMap<VersionName, Hash>,
    recent_removals: VecDeque<u64>,
    generation: u64,
    pinned: BTreeMap<(VersionId, NodeId), PinnedSegments>,
    drains: BTreeMap<NodeId, DrainId>,
    removals: BTreeMap<VersionId, Removal>,
    seals: SealTable,
    seal_order: SealOrder,
    chains: ChainTable,
    repair: RepairState,
    /// The segments of each layer that an append rewrites in the published files.
    preserved: BTreeMap<VersionId, Arc<RangeSet>>,
    inheritance: InheritanceTable,
    drained_files: BTreeMap<VersionId, Arc<DrainedFiles>>,
    #[serde(skip)]
    changes: RecentChanges,
}

impl Serialize for Catalog {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut catalog = Self::deserialize(deserializer)?;
        catalog.derive_chains().map_err(serde::de::Error::custom)?;
        Ok(catalog)
    }
}

impl Catalog {
    /// Applies the command at `log_index`. A failed command changes no visible state.
    pub fn apply(
        &mut self,
        log_index: u64,
        command: CatalogCommand,
    ) -> Result<CatalogReply, CallError> {
        match command {
            CatalogCommand::Open { name } => {
                return self.open_version(log_index, VersionId(log_index), name);
            }
            CatalogCommand::OpenWithNonce { name, nonce } => {
                self.check_parent(&name, None)?;
                return self.open_version(log_index, create_version_id(log_index, nonce), name);
            }
            CatalogCommand::OpenChild {
                name,
                nonce,
                parent,
                publication,
            } => {
                let id = create_version_id(log_index, nonce);
                return self.open_child(log_index, id, name, &parent, publication);
            }
            CatalogCommand::StartPublication {
                version,
                node,
                source,
                publication,
                part,
            } => {
                let run = PublicationRun {
                    id: publication,
                    part,
                    is_adopted: false,
                    layout: None,
                    log_index,
                };
                self.add_run(log_index, version, node, source, run)?;
            }
            CatalogCommand::WithdrawPublication {
                name,
                node,
                source,
                publication,
            } => {
                if let Some(open) = self.ids.get(&name).and_then(|id| self.open.get_mut(id)) {
                    Arc::make_mut(open).remove_runs(node, &source, |run| {
                        run.id == publication && !run.is_adopted
                    });
                }
            }
            CatalogCommand::DiscardPublication {
                name,
                node,
                source,
                publication,
            } => {
                if let Some(open) = self.ids.get(&name).and_then(|id| self.open.get_mut(id)) {
                    let open = Arc::make_mut(open);
                    open.remove_runs(node, &source, |run| run.id == publication);
                    open.revision = log_index;
                }
            }
            CatalogCommand::AddPublication {
                version,
                node,
                source,
                publication,
            } => {
                let run = PublicationRun::new_adopted(publication, None);
                self.add_run(log_index, version, node, source, run)?;
            }
            CatalogCommand::AddNumberedPublication {
                version,
                node,
                source,
                publication,
                part,
            } => {
                let run = PublicationRun::new_adopted(publication, Some(part));
                self.add_run(log_index, version, node, source, run)?;
            }
            CatalogCommand::AddPublicationWithLayout {
                version,
                node,
                source,
                publication,
                part,
                layout,
            } => {
                let run = PublicationRun {
                    layout: Some(layout),
                    ..PublicationRun::new_adopted(publication, part)
                };
                self.add_run(log_index, version, node, source, run)?;
            }
            CatalogCommand::StartSeal { version, seal } => self.start_seal(version, seal)?,
            CatalogCommand::EndSeal(seal) => self.seals.end_seal(seal),
            CatalogCommand::AddManifestChunk {
                version,
                attempt,
                index,
                bytes,
            } => {
                self.get_open_mut(version)?
                    .add_chunk(attempt, index, bytes)?;
            }
            CatalogCommand::CommitSeal {
                version,
                attempt,
                revision,
                digest,
            } => {
                let info = self.commit_seal(version, attempt, revision, digest, None, None)?;
                return Ok(CatalogReply::Sealed(info));
            }
            CatalogCommand::CommitSealWithTime {
                version,
                attempt,
                revision,
                digest,
                time,
            } => {
                let stamp = Some(SealStamp { log_index, time });
                let info = self.commit_seal(version, attempt, revision, digest, stamp, None)?;
                return Ok(CatalogReply::Sealed(info));
            }
            CatalogCommand::CommitChildSeal {
                version,
                attempt,
                revision,
                digest,
                time,
                child,
            } => {
                let stamp = Some(SealStamp { log_index, time });
                let info =
                    self.commit_seal(version, attempt, revision, digest, stamp, Some(child))?;
                return Ok(CatalogReply::Sealed(info));
            }
            CatalogCommand::RecordPreservedSegments { version, segments } => {
                self.record_preserved_segments(version, &segments)?;
            }
            CatalogCommand::RecordInheritedFiles {
                name,
                publication,
                files,
            } => self.record_inherited_files(&name, publication, &files),
            CatalogCommand::RecordRepublishedSegments { version, segments } => {
                self.require_open(version)?;
                (self.inheritance.republished_segments).insert(version, segments.into());
            }
            CatalogCommand::RecordDrainedFiles {
                version,
                node,
                page_index,
                files,
            } => self.record_drained_files(version, (node, page_index), files)?,
            CatalogCommand::AddReplica {
                version,
                node,
                segments,
            } => {
                self.check_not_draining(node)?;
                self.add_holder(version, node, &segments)?;
                return Ok(CatalogReply::Replicated);
            }
            CatalogCommand::Remove { name, nonce } => {
                return self
                    .remove_version(&name, nonce, false)
                    .map(CatalogReply::Removed);
            }
            CatalogCommand::RemoveWithPinnedCopies { name, nonce } => {
                return self
                    .remove_version(&name, nonce, true)
                    .map(CatalogReply::Removed);
            }
            CatalogCommand::AddPinnedCopies {
                version,
                node,
                segments,
            } => self.add_pinned_copies(version, node, &segments)?,
            CatalogCommand::RecordCopies {
                version,
                node,
                pinned,
                published,
            } => self.record_copies(version, node, &pinned, &published)?,
            CatalogCommand::StartDrain(node) => {
                return self
                    .start_drain(log_index, node)
                    .map(CatalogReply::Draining);
            }
            CatalogCommand::Repair(command) => return self.apply_repair_command(command),
            CatalogCommand::CancelDrain(node) => self.end_drain(node),
            CatalogCommand::CancelDrainById(node, drain) => {
                if self.get_drain(node) == Some(drain) {
                    self.end_drain(node);
                }
            }
        }
        Ok(CatalogReply::Done)
    }

    /// Returns the ID of the open or sealed version `name`.
    pub fn find_version(&self, name: &VersionName) -> Result<VersionId, CallError> {
        self.ids.get(name).copied().ok_or_else(|| {
            let is_removed = self.removed_digests.contains_key(name);
            let state = if is_removed {
                "was removed"
            } else if name.is_latest() {
                "is an alias, and this operation needs the name of a version; see `cep ls`"
            } else {
                "does not exist"
            };
            CallError::NotFound(format!("version {name} {state}"))
        })
    }

    /// Returns the layer `version`, if it exists.
    pub fn get_sealed(&self, version: VersionId) -> Option<&SealedVersion> {
        self.sealed.get(&version)
    }

    /// Returns the layer `version` if it exists, and an error otherwise.
    pub fn require_sealed(&self, version: VersionId) -> Result<&SealedVersion, CallError> {
        self.get_sealed(version)
            .ok_or_else(|| describe_unsealed_version(version))
    }

    /// Returns `version` if it is open.
    pub fn get_open(&self, version: VersionId) -> Option<&Arc<OpenVersion>> {
        self.open.get(&version)
    }

    /// Returns `version` if it is still open, and an error otherwise.
    pub fn require_open(&self, version: VersionId) -> Result<&Arc<OpenVersion>, CallError> {
        self.get_open(version)
            .ok_or_else(|| describe_closed_version(version))
    }

    /// Returns a seal for which the publications into `name` must wait.
    pub fn find_running_seal(&self, name: &VersionName) -> Option<SealId> {
        self.seals.find_running_seal(*self.ids.get(name)?)
    }

    /// Returns whether an open version has recorded the adoption of `request`.
    pub fn has_adopted(&self, request: &PublishRequest) -> bool {
        let open = self.ids.get(&request.name).and_then(|id| self.open.get(id));
        let runs = open.and_then(|open| open.runs.get(&request.node)?.0.get(&request.source));
        (runs.into_iter().flatten()).any(|run| run.id == request.publication && run.is_adopted)
    }

    /// Returns those `publications` of `node` that belong to no open version.
    pub fn find_obsolete_publications(
        &self,
        node: NodeId,
        mut publications: BTreeSet<PublicationId>,
    ) -> BTreeSet<PublicationId> {
        let runs = self.open.values().filter_map(|open| open.runs.get(&node));
        for run in runs.flat_map(|runs| runs.iter_runs()) {
            publications.remove(&run.id);
        }
        publications
    }

    /// Iterates over the layers in ID order. Those of their segments that are not unused are all the
    /// bytes of the cluster, each once.
    pub fn iter_sealed(&self) -> impl Iterator<Item = &SealedVersion> {
        self.sealed.values()
    }

    /// Returns what a node should do with its files of `version`, which it may know to have been
    /// sealed as `sealed_name`.
    pub fn get_node_version(
        &self,
        version: VersionId,
        sealed_name: Option<&VersionName>,
    ) -> NodeVersion {
        let get_freed_segments = || {
            let segments = self.chains.freed_segments.get(&version);
            segments.map_or_else(RangeSet::new, |it| RangeSet::clone(it))
        };
        if let Some(sealed) = self.sealed.get(&version) {
            let layer = sealed.info.clone();
            if sealed.unused_segments.is_empty() {
                return NodeVersion::Sealed(layer);
            }
            NodeVersion::PartlyUnused {
                layer,
                unused_segments: RangeSet::clone(&sealed.unused_segments),
                freed_segments: get_freed_segments(),
            }
        } else if self.open.contains_key(&version) {
            NodeVersion::Open(self.find_chain_end(version))
        } else if let Some(removal) = self.removals.get(&version) {
            NodeVersion::Removed(removal.clone(), get_freed_segments())
        } else if sealed_name.is_some_and(|name| self.find_view(name).is_ok()) {
            NodeVersion::Replaced
        } else {
            NodeVersion::Unknown
        }
    }

    /// Checks that sealing `name` with `digest` does not reuse the name for other content.
    pub fn check_name_reuse(&self, name: &VersionName, digest: &Hash) -> Result<(), CallError> {
        match self.removed_digests.get(name) {
            Some(previous) if previous != digest => Err(CallError::Invalid(format!(
                "version {name} was sealed with another digest before it was removed, and a name \
                 is never reused for other content; publish under a new version name"
            ))),
            _ => Ok(()),
        }
    }

    fn add_run(
        &mut self,
        log_index: u64,
        version: VersionId,
        node: NodeId,
        source: String,
        run: PublicationRun,
    ) -> Result<(), CallError> {
        self.check_not_draining(node)?;
        if self.seals.find_running_seal(version).is_some() {
            return Err(CallError::Retry(format!(
                "version with ID {version} is being sealed"
            )));
        }
        self.get_open_mut(version)?
            .add_publication(log_index, node, source, run)?;
        if run.is_adopted {
            self.seals.record_publication(version);
        }
        Ok(())
    }

    fn start_seal(&mut self, version: VersionId, seal: SealId) -> Result<(), CallError> {
        let name = self.require_open(version)?.name.clone();
        if self.seals.start_seal(seal, version) {
            return Ok(());
        }
        Err(CallError::Invalid(format!(
            "cannot seal {name}, which stays open: it was removed, or has gained a publication, \
             since this command started; run it again to seal the current publications"
        )))
    }

    fn get_open_mut(&mut self, version: VersionId) -> Result<&mut OpenVersion, CallError> {
        self.open
            .get_mut(&version)
            .map(Arc::make_mut)
            .ok_or_else(|| describe_closed_version(version))
    }

    fn open_version(
        &mut self,
        log_index: u64,
        version: VersionId,
        name: VersionName,
    ) -> Result<CatalogReply, CallError> {
        if let Some(&version) = self.ids.get(&name) {
            if let Some(view) = self.get_view(version) {
                return Ok(CatalogReply::Sealed(view.info));
            }
            self.get_open_mut(version)?.revision = log_index;
            return Ok(CatalogReply::Opened(version));
        }
        if self.ids.len() >= MAX_VERSION_COUNT {
            return Err(CallError::Invalid(format!(
                "cannot create version {name}: the cluster has the maximum of \
                 {MAX_VERSION_COUNT} versions"
            )));
        }
        self.open
            .insert(version, Arc::new(OpenVersion::new(name.clone(), log_index)));
        self.ids.insert(name, version);
        Ok(CatalogReply::Opened(version))
    }

    fn commit_seal(
        &mut self,
        version: VersionId,
        attempt: TaskId,
        revision: u64,
        digest: Hash,
        stamp: Option<SealStamp>,
        child: Option<ChildSeal>,
    ) -> Result<VersionInfo, CallError> {
        if let Some(view) = self.get_view(version) {
            return Ok(view.info);
        }
        let parent = self
            .find_open_child(version)
            .map(|(chain, child)| (child.root, chain.get_layer_id(child.parent)));
        if parent.is_some() != child.is_some() {
            return Err(describe_closed_version(version));
        }
        let open = self.get_open_mut(version)?;
        let name = open.name.clone();
        let SealedContent {
            manifest,
            placement,
        } = open.take_content(attempt, revision, digest)?;
        self.check_name_reuse(&name, &child.as_ref().map_or(digest, |child| child.digest))?;
        let mut layer = manifest.get_version_info(version, name.clone());
        let mut info = layer.clone();
        if let Some(child) = child {
            (info, layer.lineage) = self.add_member(version, name.clone(), &manifest, child)?;
        }
        self.removed_digests.remove(&name);
        self.open.remove(&version);
        self.inheritance.inherited_files.remove(&version);
        self.seals.close_version(version);
        self.seal_order.insert(&info, stamp);
        let sealed = SealedVersion {
            info: layer,
            manifest,
            placement,
            unused_segments: Arc::default(),
            exclusions: CopyExclusions::default(),
        };
        self.sealed.insert(version, sealed);
        self.record_change(version);
        match parent {
            // The open version may have been the last user of the files that it replaces.
            Some((root, parent)) if !self.has_view(parent) => {
                self.release_segments(Some(root), self.list_unused_segments(root, None), false);
            }
            _ => self.derive_placement(version),
        }
        Ok(info)
    }

    fn add_holder(
        &mut self,
        version: VersionId,
        node: NodeId,
        segments: &RangeSet,
    ) -> Result<(), CallError> {
        let mut sealed = self.require_sealed(version)?.clone();
        sealed.placement = Arc::new(sealed.placement.add_holder(node, segments));
        self.sealed.insert(version, sealed);
        self.derive_placement(version);
        self.record_change(version);
        Ok(())
    }
}

/// Log indexes repeat after a restore, so an ID also has a random `nonce`.
fn create_version_id(log_index: u64, nonce: [u8; 3]) -> VersionId {
    let id = (nonce.into_iter()).fold(log_index, |id, byte| id << u8::BITS | u64::from(byte));
    VersionId(id).get_root()
}

fn describe_unsealed_version(version: VersionId) -> CallError {
    CallError::NotFound(format!(
        "version with ID {version} is not sealed or was removed"
    ))
}

fn describe_closed_version(version: VersionId) -> CallError {
    CallError::Retry(format!(
        "version with ID {version} was sealed or removed meanwhile"
    ))
}
