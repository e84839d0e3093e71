//! The return of an orphaned directory to a node that serves other copies of its version.
//!
//! Each binding gets a new number, and leaves the orphan only after its new index is durable. Its
//! copies count as unverified, so they displace no other, and the monitor checks them.

use std::fs;
use std::path::Path;

use super::HolderWriter;
use super::index_check::rebuild_binding;
use super::preserved_copies::link_copies;
use super::removal::list_entries;
use crate::files::{copy_file, ignore_not_found, sync_file};
use crate::holder::error::HolderError;
use crate::holder::file_names::{DATA_EXTENSION, EDGES_EXTENSION, TREES_EXTENSION};
use crate::holder::version::{HeldVersion, is_stored_as_pinned};
use crate::io_error::IoContext;

impl HolderWriter {
    /// Moves the readable bindings of `orphan`, and removes its `directory` if it has nothing else.
    pub(super) fn merge_orphan(
        &self,
        directory: &Path,
        orphan: &HeldVersion,
    ) -> Result<(), HolderError> {
        let mut result = Ok(());
        for &number in &orphan.binding_numbers {
            let added = self.add_orphaned_binding(orphan, number);
            result = result.and(added.map(|()| orphan.remove_binding_files(number)));
        }
        if result.is_ok() {
            // Several bindings may share one of them.
            let copies = orphan.segments.values();
            for path in copies.filter_map(|copy| orphan.locate_preserved_copy(&copy.bound)) {
                ignore_not_found(fs::remove_file(&path)).context("remove", &path)?;
            }
        }
        let paths = list_entries(directory)?;
        let is_check_result = |path: &Path| path.ends_with("health") || path.ends_with("missing");
        if paths.iter().all(|path| is_check_result(path)) {
            for path in &paths {
                fs::remove_file(path).context("remove", path)?;
            }
            fs::remove_dir(directory).context("remove", directory)?;
        }
        result
    }

    fn add_orphaned_binding(
        &self,
        orphan: &HeldVersion,
        source_number: u64,
    ) -> Result<(), HolderError> {
        let mut binding = rebuild_binding(orphan, source_number);
        let source_data = orphan.get_binding_path(source_number, DATA_EXTENSION);
        let has_data = fs::exists(&source_data).context("access", &source_data)?;
        // An interrupted removal leaves the index of pinned copies without their bytes.
        let segments = &mut binding.segments;
        segments.retain(|bound| has_data || !is_stored_as_pinned(bound));
        if segments.is_empty() {
            return Ok(());
        }
        let mut version = self.prepare_version(&orphan.info)?;
        let (number, trees_path) = version.allocate_binding()?;
        version.remove_binding_files(number);
        for bound in segments {
            bound.is_verified = false;
        }
        link_copies(&mut binding, &trees_path, |bound| {
            orphan.locate_preserved_copy(bound)
        })?;
        if has_data {
            let data_path = trees_path.with_extension(DATA_EXTENSION);
            fs::hard_link(&source_data, &data_path).context("create", &data_path)?;
        }
        let edges_path = trees_path.with_extension(EDGES_EXTENSION);
        let link = fs::hard_link(source_data.with_extension(EDGES_EXTENSION), &edges_path);
        ignore_not_found(link).context("create", &edges_path)?;
        let copy = copy_file(&source_data.with_extension(TREES_EXTENSION), &trees_path);
        // A check rebuilds missing hashes.
        ignore_not_found(copy.and_then(|file| sync_file(&file))).context("create", &trees_path)?;
        version.commit_binding(number, binding)?;
        self.store.set_version(orphan.info.id, Some(version));
        Ok(())
    }
}
