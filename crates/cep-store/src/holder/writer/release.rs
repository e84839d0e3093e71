//! Drops the segments of a layer that no version uses any more, while others are still in use.
//!
//! The bytes of pinned copies go first, and the indexes follow. After a crash the node therefore still
//! lists those segments, and drops them again.

use std::collections::BTreeSet;
use std::fs::File;

use cep_layout::{RangeSet, VersionId, VersionInfo};
use rustix::fs::{FallocateFlags, fallocate};

use super::HolderWriter;
use super::removal::list_entries;
use crate::holder::binding::{Binding, BoundSegment};
use crate::holder::error::HolderError;
use crate::holder::file_names::{DATA_EXTENSION, MIRROR_EXTENSION, SEGMENTS_EXTENSION};
use crate::holder::index_file::write_index;
use crate::holder::preserved::parse_copy_path;
use crate::holder::progress::record_progress;
use crate::holder::version::{
    HeldVersion, is_stored_as_pinned, list_bindings, needs_mirror, read_index_if_readable,
};

impl HolderWriter {
    /// Stops serving the published files of the `unused` segments of `layer`, and deletes the node's own
    /// copies of the `freed` ones. A binding without a readable index stays as it is.
    pub fn release_segments(
        &mut self,
        layer: &VersionInfo,
        unused: &RangeSet,
        freed: &RangeSet,
    ) -> Result<(), HolderError> {
        let Some(held) = self
            .store
            .get_version(layer.id)
            .filter(|held| held.info == *layer)
        else {
            return Ok(());
        };
        let is_dropped = |segment: &BoundSegment, is_pinned: bool| {
            let is_own_copy = is_pinned || held.locate_preserved_copy(segment).is_some();
            if is_own_copy { freed } else { unused }.contains(segment.id.into())
        };
        let dropped =
            (held.segments.values()).filter(|copy| is_dropped(&copy.bound, copy.is_pinned()));
        let numbers = BTreeSet::from_iter(dropped.map(|copy| copy.binding_number));
        if numbers.is_empty() {
            return Ok(());
        }
        let mut version = HeldVersion::clone(&held);
        let result = numbers.into_iter().try_for_each(|number| {
            record_progress();
            let get_path = |extension| held.get_binding_path(number, extension);
            let read =
                |extension| read_index_if_readable::<Binding>(&get_path(extension)).transpose();
            let Some(mut binding) = read(SEGMENTS_EXTENSION)
                .or_else(|| read(MIRROR_EXTENSION))
                .transpose()?
            else {
                return Ok(());
            };
            let has_pinned_copies = binding.segments.iter().any(is_stored_as_pinned);
            let has_mirror = binding.segments.iter().any(needs_mirror);
            let dropped = (binding.segments).extract_if(.., |segment| {
                is_dropped(segment, is_stored_as_pinned(segment))
            });
            let dropped = Vec::from_iter(dropped);
            for path in dropped
                .iter()
                .filter_map(|bound| held.locate_preserved_copy(bound))
            {
                // A copy that stays is removed with its layer.
                let _ = std::fs::remove_file(path);
            }
            if binding.segments.is_empty() {
                version.remove_binding_files(number);
                version.binding_numbers.remove(&number);
            } else {
                if has_pinned_copies
                    && let Err(error) = punch_holes(&get_path(DATA_EXTENSION), &dropped)
                {
                    tracing::warn!(
                        "cannot free a part of {:?}: {error}",
                        get_path(DATA_EXTENSION)
                    );
                }
                if has_mirror {
                    write_index(&get_path(MIRROR_EXTENSION), &binding)?;
                }
                write_index(&get_path(SEGMENTS_EXTENSION), &binding)?;
            }
            for segment in dropped {
                version.segments.remove(&(segment.id, number));
            }
            Ok(())
        });
        self.checked_bindings.remove(&layer.id);
        self.store.set_version(layer.id, Some(version));
        self.store.record_health_change(layer.id);
        result
    }

    /// Deletes the copies of `--appendable` in the directory of `version` that no segment uses, except
    /// those of `open_publications`.
    pub(super) fn remove_unused_copies(
        &self,
        version: VersionId,
        open_publications: &BTreeSet<u64>,
    ) -> Result<(), HolderError> {
        let directory = self.get_version_directory(version);
        let mut paths = BTreeSet::from_iter(list_entries(&directory)?.into_iter().filter(|path| {
            parse_copy_path(path).is_some_and(|number| !open_publications.contains(&number))
        }));
        if paths.is_empty() {
            return Ok(());
        }
        let mut unread_bindings = list_bindings(&directory)?;
        if let Some(held) = self.store.get_version(version) {
            unread_bindings.retain(|number| !held.binding_numbers.contains(number));
            // A stored path has its symbolic links resolved, so only its file name identifies a copy.
            let copies = held.segments.values();
            for name in copies.filter_map(|copy| copy.bound.source.path.file_name()) {
                paths.remove(&directory.join(name));
            }
        }
        // A binding without a readable index may use any of them.
        for path in paths.iter().filter(|_| unread_bindings.is_empty()) {
            record_progress();
            // A copy that stays is removed with its layer.
            let _ = std::fs::remove_file(path);
        }
        Ok(())
    }
}

/// Frees the space of the pinned `segments` in their data file.
fn punch_holes(path: &std::path::Path, segments: &[BoundSegment]) -> std::io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let positions = segments
        .iter()
        .filter(|segment| is_stored_as_pinned(segment));
    let positions = positions
        .map(|segment| segment.source.offset..segment.source.offset + segment.extent.byte_count());
    for run in RangeSet::from_iter(positions) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&file, flags, run.start, run.end - run.start)?;
    }
    Ok(())
}
