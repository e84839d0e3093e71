//! The segments that a node holds of one sealed version, from all of its bindings.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cep_layout::{SegmentId, VersionInfo};
use serde::de::DeserializeOwned;

use super::binding::{Binding, BoundSegment};
use super::error::HolderError;
use super::file_names::{
    BACKUP_EXTENSION, DATA_EXTENSION, EDGES_EXTENSION, MIRROR_EXTENSION, REPAIR_EXTENSION,
    SEGMENTS_EXTENSION, TREES_EXTENSION,
};
use super::index_file::{list_numbered, read_optional_index, write_index};
use super::segment::{CopyKey, Health, HeldSegment};
use crate::files::ignore_not_found;
use crate::io_error::IoContext;

/// The stored health of the segments whose files have changed, by copy.
type HealthRecords = Vec<(CopyKey, Health)>;

/// An immutable set of held segments. A new binding replaces the whole value.
#[derive(Clone)]
pub(super) struct HeldVersion {
    pub info: VersionInfo,
    pub segments: BTreeMap<CopyKey, Arc<HeldSegment>>,
    /// The bindings that were read or written. Nothing is known about the files of any other.
    pub binding_numbers: BTreeSet<u64>,
    directory: PathBuf,
}

impl HeldVersion {
    pub(super) fn new(info: VersionInfo, directory: PathBuf) -> Self {
        Self {
            info,
            segments: BTreeMap::new(),
            binding_numbers: BTreeSet::new(),
            directory,
        }
    }

    /// Reads the bindings in `directory`, if it has any. No published byte is read.
    pub(super) fn load(directory: &Path) -> Result<Option<Self>, HolderError> {
        let mut version = None;
        for number in list_bindings(directory)? {
            let read = |extension| {
                read_index_if_readable::<Binding>(&directory.join(format!("{number}.{extension}")))
                    .transpose()
            };
            if let Some(binding) = read(SEGMENTS_EXTENSION).or_else(|| read(MIRROR_EXTENSION)) {
                let binding = binding?;
                let backup_path = directory.join(format!("{number}.{BACKUP_EXTENSION}"));
                if !backup_path.exists()
                    && let Err(error) = binding.write_backup(&backup_path)
                {
                    tracing::warn!("{error}");
                }
                let mirror_path = backup_path.with_extension(MIRROR_EXTENSION);
                if binding.segments.iter().any(needs_mirror)
                    && !mirror_path.exists()
                    && let Err(error) = write_index(&mirror_path, &binding)
                {
                    tracing::warn!("{error}");
                }
                let create = || Self::new(binding.version.clone(), directory.to_owned());
                version
                    .get_or_insert_with(create)
                    .add_binding(number, binding);
            }
        }
        let Some(version) = version else {
            return Ok(None);
        };
        let health_path = version.get_health_path();
        let records = read_index_if_readable::<HealthRecords>(&health_path)?;
        if records.is_none() && !matches!(health_path.try_exists(), Ok(false)) {
            // The record of the damage is lost, so the monitor has to hash every segment.
            for segment in version.segments.values() {
                segment.health.lock().fingerprint = None;
            }
        }
        for (key, health) in records.into_iter().flatten() {
            if let Some(segment) = version.segments.get(&key) {
                *segment.health.lock() = health;
            }
        }
        let keys = read_index_if_readable::<Vec<CopyKey>>(&version.get_missing_path())?;
        for key in keys.into_iter().flatten() {
            if let Some(segment) = version.segments.get(&key) {
                segment.health.lock().is_source_missing = true;
            }
        }
        Ok(Some(version))
    }

    /// Returns an unused binding number, and the path of its tree file.
    pub(super) fn allocate_binding(&self) -> Result<(u64, PathBuf), HolderError> {
        // A binding whose indexes have vanished from the disk is still served.
        let last_loaded = self.binding_numbers.last().copied();
        let number = list_bindings(&self.directory)?
            .pop_last()
            .max(last_loaded)
            .unwrap_or(0)
            + 1;
        // A killed node may have left large files without an index.
        let _ = std::fs::remove_file(self.get_binding_path(number, EDGES_EXTENSION));
        let marker_path = self.get_binding_path(number, REPAIR_EXTENSION);
        ignore_not_found(std::fs::remove_file(&marker_path)).context("remove", &marker_path)?;
        Ok((number, self.get_binding_path(number, TREES_EXTENSION)))
    }

    /// Durably adds `binding`, whose trees are synced, and removes the bindings that it supersedes.
    pub(super) fn commit_binding(
        &mut self,
        number: u64,
        binding: Binding,
    ) -> Result<(), HolderError> {
        binding.write_backup(&self.get_binding_path(number, BACKUP_EXTENSION))?;
        write_index(&self.get_binding_path(number, SEGMENTS_EXTENSION), &binding)?;
        if binding.segments.iter().any(needs_mirror) {
            write_index(&self.get_binding_path(number, MIRROR_EXTENSION), &binding)?;
        }
        self.add_binding(number, binding);
        let used: BTreeSet<_> = self
            .segments
            .values()
            .map(|held| held.binding_number)
            .collect();
        for other in self.binding_numbers.clone() {
            if other != number && !used.contains(&other) {
                self.binding_numbers.remove(&other);
                self.remove_binding_files(other);
            }
        }
        Ok(())
    }

    /// Removes the files of a binding that no segment uses. The indexes follow the data, so that the next
    /// binding completes an interrupted removal.
    pub(super) fn remove_binding_files(&self, number: u64) {
        for extension in [
            DATA_EXTENSION,
            EDGES_EXTENSION,
            TREES_EXTENSION,
            BACKUP_EXTENSION,
            MIRROR_EXTENSION,
            SEGMENTS_EXTENSION,
            REPAIR_EXTENSION,
        ] {
            let path = self.get_binding_path(number, extension);
            if let Err(error) =
                ignore_not_found(std::fs::remove_file(&path)).context("remove", &path)
            {
                tracing::warn!("{error}");
            }
        }
    }

    /// Durably records the results of checks, so that a restart does not repeat them.
    pub(super) fn save_health(&self) -> Result<(), HolderError> {
        let records = self
            .segments
            .iter()
            .filter_map(|(&key, segment)| Some((key, segment.get_changed_health()?)));
        let records: HealthRecords = records.collect();
        let missing = records
            .iter()
            .filter(|(_, health)| health.is_source_missing);
        let missing: Vec<CopyKey> = missing.map(|(key, _)| *key).collect();
        let path = self.get_health_path();
        // An empty file needs no space, and makes the next start check every segment.
        write_index(&path, &records).inspect_err(|_| drop(File::create(&path)))?;
        write_index(&self.get_missing_path(), &missing)
    }

    /// Iterates over the copies of `segment`, oldest first.
    pub(super) fn iter_copies(
        &self,
        segment: SegmentId,
    ) -> impl DoubleEndedIterator<Item = &Arc<HeldSegment>> {
        let copies = self.segments.range((segment, 0)..=(segment, u64::MAX));
        copies.map(|(_, copy)| copy)
    }

    /// A copy displaces the earlier ones of its kind that have no other groups, unless it is not
    /// verified. So a published file outlasts a pinned copy, which repair may delete. A published
    /// file, which its owner may delete, displaces only copies that are read from the same file, and
    /// not with edge groups in place of that file's groups.
    fn add_binding(&mut self, number: u64, binding: Binding) {
        self.binding_numbers.insert(number);
        let trees_path: Arc<Path> = self.get_binding_path(number, TREES_EXTENSION).into();
        for mut bound in binding.segments {
            let is_pinned = is_stored_as_pinned(&bound);
            if is_pinned {
                bound.source.path = self.get_binding_path(number, DATA_EXTENSION);
                bound.source.packed_extent = Some(Arc::new(bound.extent.clone()));
            }
            // The stored path may lead to the directory of which this one is a copy.
            if let Some(path) = self.locate_preserved_copy(&bound)
                && path.exists()
            {
                bound.source.path = path;
            }
            let is_displaced = |earlier: &&Arc<HeldSegment>| {
                let absent_groups = earlier.bound.get_absent_groups();
                is_pinned == earlier.is_pinned()
                    && (is_pinned
                        || earlier.bound.source.has_same_location(&bound.source)
                            && earlier
                                .bound
                                .list_source_groups()
                                .subtract(&bound.list_source_groups())
                                .is_empty())
                    && bound.get_absent_groups().subtract(absent_groups).is_empty()
            };
            let displaced = self.iter_copies(bound.id).filter(is_displaced);
            let displaced: Vec<_> = displaced.map(|copy| copy.get_key()).collect();
            if bound.is_verified {
                for key in displaced {
                    self.segments.remove(&key);
                }
            }
            let segment = HeldSegment::new(bound, number, trees_path.clone());
            self.segments.insert(segment.get_key(), Arc::new(segment));
        }
    }

    pub(super) fn get_binding_path(&self, number: u64, extension: &str) -> PathBuf {
        self.directory.join(format!("{number}.{extension}"))
    }

    /// Returns the path in this directory of the file of `bound`, if that is a copy of `--appendable`.
    pub(super) fn locate_preserved_copy(&self, bound: &BoundSegment) -> Option<PathBuf> {
        super::preserved::locate_copy(&bound.source.path, &self.directory)
    }

    fn get_health_path(&self) -> PathBuf {
        self.directory.join("health")
    }

    fn get_missing_path(&self) -> PathBuf {
        self.directory.join("missing")
    }
}

/// Like [`read_optional_index`], and also ignores a read error, so that the node still serves the
/// rest of its data. The file is kept.
pub(super) fn read_index_if_readable<T: DeserializeOwned>(
    path: &Path,
) -> Result<Option<T>, HolderError> {
    match read_optional_index(path) {
        // Wrong permissions are a mistake of the operator, and affect more than one file.
        Err(HolderError::Io(error)) if error.cause.kind() != ErrorKind::PermissionDenied => {
            tracing::warn!("ignoring a file: {error}");
            Ok(None)
        }
        result => result,
    }
}

/// Returns the numbers of the bindings in `directory`.
pub(super) fn list_bindings(directory: &Path) -> Result<BTreeSet<u64>, HolderError> {
    let mut indexes = list_numbered(directory, SEGMENTS_EXTENSION)?;
    indexes.extend(list_numbered(directory, MIRROR_EXTENSION)?);
    Ok(indexes.into_iter().map(|(number, _)| number).collect())
}

/// Published files can be published again, but the node's own copies are unusable without their index.
pub(super) fn needs_mirror(bound: &BoundSegment) -> bool {
    is_stored_as_pinned(bound) || super::preserved::parse_copy_path(&bound.source.path).is_some()
}

pub(super) fn is_stored_as_pinned(bound: &BoundSegment) -> bool {
    bound.source.path.as_os_str().is_empty()
}
