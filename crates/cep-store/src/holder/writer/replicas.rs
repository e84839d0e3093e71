//! Adds a replica to all layers of a sealed version, or to none.
//!
//! A verified replica is first *pending*: it is durable outside the directories of the layers, and
//! neither served nor counted. The outcome in its publisher's marker then binds or deletes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use cep_layout::{RangeSet, VersionId, VersionInfo};
use cep_messages::publication::{PublicationId, PublicationState};

use super::HolderWriter;
use super::preserved_copies::{link_copies, link_file, preserve_segments};
use super::removal::list_entries;
use crate::files::{ignore_not_found, sync_directory};
use crate::holder::binding::{Binding, BoundSegment, SealedRecords};
use crate::holder::error::HolderError;
use crate::holder::file_names::{EDGES_EXTENSION, TREES_EXTENSION};
use crate::holder::fragment::FetchBlock;
use crate::holder::index_file::{read_optional_index, write_index};
use crate::holder::{replica, run_on_all_cores};
use crate::io_error::IoContext;

/// The files of a pending replica are `replica-ID.pending`, which has its bindings, and
/// `replica-ID-INDEX.{trees,edges,preserved-SEGMENT}` for each of those.
const PENDING_PREFIX: &str = "replica-";

impl HolderWriter {
    /// Makes a staged publication, which has passed [`Self::check_staged_files`], a pending replica if
    /// it equals the segments of all `layers`. The function of a layer is needed only for the segments of which
    /// the publication has some but not all bytes. The node copies `preserved_segments`, which an append
    /// may rewrite in these files too.
    pub fn stage_replica<'a>(
        &mut self,
        publication: PublicationId,
        layers: impl Iterator<Item = (SealedRecords<'a>, Box<FetchBlock<'a>>)>,
        preserved_segments: &BTreeMap<VersionId, RangeSet>,
    ) -> Result<(), HolderError> {
        let table = self.load_staged(publication)?;
        // The trees of an earlier attempt may be linked to a binding.
        self.remove_pending_replica(publication)?;
        let verify = |(index, (records, mut fetch_block)): (
            _,
            (SealedRecords, Box<FetchBlock>),
        )| {
            let trees_path = self.get_pending_trees_path(publication, index);
            let mut binding = run_on_all_cores(|| {
                // One publication has each byte in one file.
                records.write_trees(&records.assign_segments(&table).remove(0), &trees_path)
            })?;
            replica::check_content(&binding, &records)?;
            replica::add_fragments(
                &table,
                &records,
                &mut fetch_block,
                &mut binding,
                &trees_path,
            )?;
            let preserved = preserved_segments.get(&records.version.id);
            let is_preserved =
                |bound: &BoundSegment| preserved.is_some_and(|ids| ids.contains(bound.id.into()));
            if binding
                .segments
                .iter()
                .any(|bound| is_preserved(bound) && bound.fragment.is_some())
            {
                return Err(HolderError::Invalid(format!(
                    "version {} was published with --appendable, so a replica must have all or none \
                     of each part that an append rewrites; use `cep replicate`",
                    records.version.name
                )));
            }
            preserve_segments(
                binding.segments.iter_mut().filter(|it| is_preserved(it)),
                &trees_path,
            )?;
            Ok(binding)
        };
        let bindings: Result<Vec<_>, HolderError> = layers.enumerate().map(verify).collect();
        let result = bindings.and_then(|bindings| {
            self.store.markers.check_not_failed(publication)?;
            write_index(&self.get_pending_index_path(publication), &bindings)
        });
        result.inspect_err(|_| drop(self.remove_pending_replica(publication)))
    }

    pub fn has_pending_replica(&self, publication: PublicationId) -> bool {
        self.get_pending_index_path(publication).exists()
    }

    /// Returns the publications that have any file of a pending replica.
    pub fn list_pending_replicas(&self) -> Result<BTreeSet<PublicationId>, HolderError> {
        let paths = list_entries(&self.store.directory.get_versions_directory())?;
        Ok(paths
            .iter()
            .filter_map(|path| parse_pending_path(path))
            .collect())
    }

    /// Binds or deletes a pending replica, unless its publisher still runs. Returns the segments that
    /// it adds to each layer, wholly or in part.
    pub fn settle_replica(
        &mut self,
        publication: PublicationId,
    ) -> Result<Vec<(VersionInfo, RangeSet)>, HolderError> {
        let bindings: Vec<Binding> = match self.store.markers.read_publication_state(publication)? {
            PublicationState::Running => return Ok(Vec::new()),
            state if state.has_failed() => Vec::new(),
            _ => {
                read_optional_index(&self.get_pending_index_path(publication))?.unwrap_or_default()
            }
        };
        let mut added = Vec::new();
        for (index, binding) in bindings.into_iter().enumerate() {
            let layer = binding.version.clone();
            let ids = binding.segments.iter().map(|segment| u64::from(segment.id));
            let segments = ids.map(|id| id..id + 1).collect();
            // After a restore of the schedulers, another version may have the ID.
            if (self.store.get_version_info(layer.id)).is_none_or(|held| held == layer) {
                self.link_binding(binding, &self.get_pending_trees_path(publication, index))?;
                added.push((layer, segments));
            }
        }
        self.remove_pending_replica(publication)?;
        Ok(added)
    }

    /// Durably removes the index of a pending replica, and then its other files.
    pub(super) fn remove_pending_replica(
        &self,
        publication: PublicationId,
    ) -> Result<(), HolderError> {
        self.store.check_directory()?;
        let directory = self.store.directory.get_versions_directory();
        let path = self.get_pending_index_path(publication);
        if (ignore_not_found(fs::remove_file(&path)).context("remove", &path)?).is_some() {
            sync_directory(&directory).context("sync", &directory)?;
        }
        for path in list_entries(&directory)? {
            if parse_pending_path(&path) == Some(publication) {
                fs::remove_file(&path).context("remove", &path)?;
            }
        }
        Ok(())
    }

    /// Serves `binding`, whose trees stay at `source_path` too, so that a crash can be followed by a repetition.
    fn link_binding(&self, mut binding: Binding, source_path: &Path) -> Result<(), HolderError> {
        let mut version = self.prepare_version(&binding.version)?;
        let (number, trees_path) = version.allocate_binding()?;
        version.remove_binding_files(number);
        for extension in [TREES_EXTENSION, EDGES_EXTENSION] {
            let [source, target] =
                [source_path, &trees_path].map(|path| path.with_extension(extension));
            link_file(&source, &target)?;
        }
        link_copies(&mut binding, &trees_path, |bound| {
            let path = &bound.source.path;
            let is_own = parse_pending_path(path) == parse_pending_path(source_path);
            path.file_name()
                .filter(|_| is_own)
                .map(|name| source_path.with_file_name(name))
        })?;
        self.store.check_directory()?;
        version.commit_binding(number, binding)?;
        self.store.set_version(version.info.id, Some(version));
        Ok(())
    }

    fn get_pending_index_path(&self, publication: PublicationId) -> PathBuf {
        let name = format!("{PENDING_PREFIX}{publication}.pending");
        self.store.directory.get_versions_directory().join(name)
    }

    fn get_pending_trees_path(&self, publication: PublicationId, index: usize) -> PathBuf {
        let name = format!("{PENDING_PREFIX}{publication}-{index}.{TREES_EXTENSION}");
        self.store.directory.get_versions_directory().join(name)
    }
}

fn parse_pending_path(path: &Path) -> Option<PublicationId> {
    let name = path.file_name()?.to_str()?.strip_prefix(PENDING_PREFIX)?;
    u64::from_str_radix(name.get(..16)?, 16)
        .ok()
        .map(PublicationId)
}
