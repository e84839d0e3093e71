//! The removal of a version's files, and the directory `orphaned` for those that must be kept.
//!
//! A node deletes a version only after the catalog has removed exactly that version. Files that
//! cannot stay in `versions/ID` for any other reason move to `orphaned/ID.RANDOM`, and move back if
//! the catalog has their version again.

use std::fs;
use std::path::{Path, PathBuf};

use cep_layout::{Lineage, VersionId, VersionInfo};

use super::HolderWriter;
use crate::files::{
    create_directories, get_parent_directory, ignore_not_found, restrict_to_owner, sync_directory,
};
use crate::holder::directory::is_version_file;
use crate::holder::error::HolderError;
use crate::holder::file_names::{DATA_EXTENSION, SEGMENTS_EXTENSION};
use crate::holder::index_file::list_numbered;
use crate::holder::parts::has_publications;
use crate::holder::preserved::parse_copy_path;
use crate::holder::progress::record_progress;
use crate::holder::version::HeldVersion;
use crate::io_error::IoContext;

impl HolderWriter {
    /// Returns the directory of the node's files of `version`.
    pub fn get_version_directory(&self, version: VersionId) -> PathBuf {
        self.store.directory.get_version_directory(version)
    }

    /// Returns whether the directory of `version` has files of a sealed version, readable or not.
    pub fn has_bindings(&self, version: VersionId) -> Result<bool, HolderError> {
        let directory = self.get_version_directory(version);
        Ok(self.store.get_version(version).is_some()
            || has_pinned_copies(&directory)?
            || !list_numbered(&directory, SEGMENTS_EXTENSION)?.is_empty())
    }

    /// Returns the directory of `version` if it has pinned copies or those of `--appendable`, with or
    /// without their indexes.
    pub fn find_pinned_directory(
        &self,
        version: VersionId,
    ) -> Result<Option<PathBuf>, HolderError> {
        let directory = self.get_version_directory(version);
        Ok(has_own_copies(&directory)?.then_some(directory))
    }

    /// Stops serving `version` and removes the node's own files of it, pinned copies included. The
    /// published files stay, and anything else in its directory is orphaned.
    pub fn remove_version(&mut self, version: VersionId) -> Result<(), HolderError> {
        let directory = self.get_version_directory(version);
        self.close_version(version);
        self.orphan_subdirectories(&directory)?;
        let entries = list_entries(&directory)?.into_iter();
        let (own_paths, other_paths): (Vec<_>, Vec<_>) =
            entries.partition(|path| is_version_file(path));
        for path in own_paths {
            record_progress();
            ignore_not_found(fs::remove_file(&path)).context("remove", &path)?;
        }
        if !other_paths.is_empty() {
            return self.orphan_directory(&directory);
        }
        Ok(fs::remove_dir(&directory).context("remove", &directory)?)
    }

    /// Stops serving `version`, and frees its ID without deleting anything.
    pub fn release_version(&mut self, version: VersionId) -> Result<(), HolderError> {
        let directory = self.get_version_directory(version);
        self.orphan_subdirectories(&directory)?;
        let result = self.orphan_directory(&directory);
        // Files that stay must keep their identity, or another version would take them for its own.
        if result.is_ok() || matches!(fs::exists(&directory), Ok(false)) {
            self.close_version(version);
        }
        result
    }

    /// Directs the pulls of its segments to `layer`, which the catalog has. Orphans the lost layers
    /// that have had the same segments, so that none is served after a start without a leader.
    pub fn confirm_layer(&mut self, layer: &VersionInfo) {
        self.store.confirm_layer(layer);
        let (chain, segments) = match &layer.lineage {
            Lineage::Layer {
                chain, segments, ..
            } => (*chain, segments.clone()),
            // A root that was open in a restored backup keeps its ID, and can be sealed with more segments.
            _ => {
                let held = self
                    .store
                    .get_version(layer.id)
                    .filter(|held| held.info == *layer);
                let last = held.and_then(|held| Some(held.segments.last_key_value()?.0.0));
                (layer.id, 0..last.map_or(0, |id| id + 1))
            }
        };
        let overlapping = self.store.layers.read().list_overlapping(chain, segments);
        for id in overlapping.into_iter().filter(|&id| id != layer.id) {
            if let Err(error) = self.release_version(id) {
                tracing::warn!("cannot orphan a version that the catalog has lost: {error}");
            }
        }
    }

    /// Returns the directories in `orphaned` that have a readable index, each with its version.
    pub fn list_orphans(&mut self) -> Result<Vec<(PathBuf, VersionInfo)>, HolderError> {
        let mut known = std::mem::take(&mut self.orphans);
        for path in list_entries(&self.get_orphaned_directory())? {
            let load = || Ok::<_, HolderError>(HeldVersion::load(&path)?.map(|held| held.info));
            match known.remove(&path).map_or_else(load, Ok) {
                Ok(info) => drop(self.orphans.insert(path, info)),
                Err(error) => tracing::debug!("ignoring an orphaned directory: {error}"),
            }
        }
        let orphans = self.orphans.iter();
        Ok(orphans
            .filter_map(|(path, info)| Some((path.clone(), info.clone()?)))
            .collect())
    }

    /// Returns the directories in `orphaned` that have pinned copies or those of `--appendable`.
    pub fn list_pinned_orphans(&self) -> Result<Vec<PathBuf>, HolderError> {
        let mut orphans = Vec::new();
        for path in list_entries(&self.get_orphaned_directory())? {
            if !path.is_file() && has_own_copies(&path)? {
                orphans.push(path);
            }
        }
        Ok(orphans)
    }

    /// Serves the directory `orphan` as `version` again: beside the node's other copies or
    /// publications of that version, or in place of any other files with its ID.
    pub fn restore_orphan(&mut self, orphan: &Path, version: VersionId) -> Result<(), HolderError> {
        let info = self.store.get_version_info(version);
        if info.is_some() || !self.has_bindings(version)? && self.has_unbound_parts(version)? {
            self.orphans.remove(orphan);
            match HeldVersion::load(orphan)? {
                None => return Ok(()),
                Some(held) if info.is_none_or(|info| held.info == info) => {
                    return self.merge_orphan(orphan, &held);
                }
                Some(_) => {}
            }
        }
        let directory = self.get_version_directory(version);
        if fs::exists(&directory).context("access", &directory)? {
            self.release_version(version)?;
        }
        move_directory(orphan, &directory)?;
        tracing::info!("serving {orphan:?} again, since the catalog has its version");
        if has_publications(&directory)? {
            self.store.unbound_versions.lock().insert(version);
        }
        self.store
            .set_version(version, HeldVersion::load(&directory)?);
        Ok(())
    }

    /// A node creates no subdirectory, but `mv orphaned/ID.RANDOM versions/ID` can.
    fn orphan_subdirectories(&self, directory: &Path) -> Result<(), HolderError> {
        let mut subdirectories = list_entries(directory)?
            .into_iter()
            .filter(|path| path.is_dir());
        subdirectories.try_for_each(|path| self.orphan_directory(&path))
    }

    fn orphan_directory(&self, directory: &Path) -> Result<(), HolderError> {
        let (parent, stem) = (
            self.get_orphaned_directory(),
            directory.file_stem().unwrap_or_default(),
        );
        let target = parent.join(format!("{}.{:016x}", stem.display(), rand::random::<u64>()));
        create_directories(&parent).context("create", &parent)?;
        restrict_to_owner(&parent);
        move_directory(directory, &target)?;
        tracing::warn!("moved {directory:?} to {target:?}, since no removal confirms its deletion");
        Ok(())
    }

    fn get_orphaned_directory(&self) -> PathBuf {
        self.store.directory.root().join("orphaned")
    }
}

fn has_pinned_copies(directory: &Path) -> Result<bool, HolderError> {
    Ok(!list_numbered(directory, DATA_EXTENSION)?.is_empty())
}

fn has_own_copies(directory: &Path) -> Result<bool, HolderError> {
    let is_preserved = |path: &PathBuf| parse_copy_path(path).is_some();
    Ok(has_pinned_copies(directory)? || list_entries(directory)?.iter().any(is_preserved))
}

/// Returns the paths in `directory`, which need not exist.
pub(super) fn list_entries(directory: &Path) -> Result<Vec<PathBuf>, HolderError> {
    let entries = ignore_not_found(fs::read_dir(directory)).context("list", directory)?;
    let entries = entries.into_iter().flatten();
    entries
        .map(|entry| Ok(entry.context("list", directory)?.path()))
        .collect()
}

fn move_directory(source: &Path, target: &Path) -> Result<(), HolderError> {
    fs::rename(source, target).context("create", target)?;
    for parent in [target, source].map(get_parent_directory) {
        sync_directory(parent).context("sync", parent)?;
    }
    Ok(())
}
