//! The check that the disk still has the indexes of the copies that a node serves from memory.
//!
//! A copy without an index would be gone after a restart, so such an index is written again.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use cep_layout::{RangeSet, VersionId};
use cep_messages::replication::RunId;

use super::HolderWriter;
use crate::files::{create_directories, get_parent_directory};
use crate::holder::binding::{Binding, BoundSegment};
use crate::holder::error::HolderError;
use crate::holder::file_names::{MIRROR_EXTENSION, SEGMENTS_EXTENSION};
use crate::holder::index_file::{read_index, write_index};
use crate::holder::progress::record_progress;
use crate::holder::scrub::page_cache::evict_file;
use crate::holder::segment::HeldSegment;
use crate::holder::version::{HeldVersion, needs_mirror};
use crate::io_error::IoContext;

/// The number of runs from which the record of a version starts anew.
const MAX_RECORDED_RUN_COUNT: usize = 16;

impl HolderWriter {
    /// Makes sure that the disk has intact indexes of the node's copies of `segments`, and that no
    /// deletion that is under way removes them.
    pub fn repair_indexes(
        &mut self,
        version: VersionId,
        segments: &RangeSet,
        run: RunId,
    ) -> Result<(), HolderError> {
        self.cancel_deletion(version, segments);
        let Some(held) = self.store.get_version(version) else {
            return Ok(());
        };
        let runs = self.checked_bindings.entry(version).or_default();
        if runs.len() >= MAX_RECORDED_RUN_COUNT {
            runs.clear();
        }
        let checked = runs.entry(run).or_default();
        let mut numbers = BTreeSet::new();
        for copy in held.select_copies(segments) {
            if numbers.insert(copy.binding_number)
                && !(checked.contains(&copy.binding_number) && is_index_readable(copy))
            {
                repair_binding(&held, copy)?;
                checked.insert(copy.binding_number);
            }
        }
        Ok(())
    }
}

/// Returns whether the disk still yields the start of the index of `copy`.
fn is_index_readable(copy: &HeldSegment) -> bool {
    let path = copy.trees_path.with_extension(SEGMENTS_EXTENSION);
    record_progress();
    evict_file(&path);
    File::open(path).is_ok_and(|mut file| file.read_exact(&mut [0]).is_ok())
}

fn repair_binding(held: &HeldVersion, copy: &HeldSegment) -> Result<(), HolderError> {
    let mut copies = held.segments.values();
    let has_mirror = copy.is_pinned()
        || copies.any(|it| it.binding_number == copy.binding_number && needs_mirror(&it.bound));
    let mirror = has_mirror.then_some(MIRROR_EXTENSION);
    for extension in [SEGMENTS_EXTENSION].into_iter().chain(mirror) {
        let path = copy.trees_path.with_extension(extension);
        evict_file(&path);
        if let Err(error) = read_index::<Binding>(&path) {
            tracing::warn!("writing an index again: {error}");
            write_binding(held, copy.binding_number, &path)?;
        }
    }
    Ok(())
}

fn write_binding(held: &HeldVersion, number: u64, path: &Path) -> Result<(), HolderError> {
    let directory = get_parent_directory(path);
    create_directories(directory).context("create", directory)?;
    write_index(path, &rebuild_binding(held, number))
}

/// Returns the index of the binding `number`, with the copies that `held` still has of it.
pub(super) fn rebuild_binding(held: &HeldVersion, number: u64) -> Binding {
    let copies = held.segments.values();
    let segments = copies
        .filter(|copy| copy.binding_number == number)
        .map(|copy| {
            let (bound, mut source) = (&copy.bound, copy.bound.source.clone());
            if copy.is_pinned() {
                source.path = PathBuf::new();
            }
            BoundSegment {
                extent: bound.extent.clone(),
                fragment: bound.fragment.clone(),
                source,
                ..*bound
            }
        });
    Binding {
        version: held.info.clone(),
        segments: segments.collect(),
    }
}
