//! Creates and links the [preserved copies](crate::holder::preserved) of a binding.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{copy_file, get_parent_directory, ignore_not_found, sync_file};
use crate::holder::binding::{Binding, BoundSegment};
use crate::holder::error::HolderError;
use crate::holder::file_names::COPY_PREFIX;
use crate::holder::free_space::{MAX_RESERVED_BYTES, check_free_space};
use crate::holder::preserved::{COPIES_LABEL, copy_bytes};
use crate::io_error::IoContext;

/// Durably copies the `segments` of a replica beside `trees_path`, and makes those copies their files.
pub(super) fn preserve_segments<'a>(
    segments: impl Iterator<Item = &'a mut BoundSegment>,
    trees_path: &Path,
) -> Result<(), HolderError> {
    for bound in segments {
        let path = trees_path.with_extension(format!("{COPY_PREFIX}{}", bound.id));
        let (directory, byte_count) = (get_parent_directory(&path), bound.extent.byte_count());
        check_free_space(directory, COPIES_LABEL, byte_count, MAX_RESERVED_BYTES)?;
        bound.source = copy_bytes(&bound.source, bound.extent.bounds(), path)?;
    }
    Ok(())
}

/// Gives the copies of `binding` that `locate` finds a further name beside `trees_path`, and uses that.
pub(super) fn link_copies(
    binding: &mut Binding,
    trees_path: &Path,
    locate: impl Fn(&BoundSegment) -> Option<PathBuf>,
) -> Result<(), HolderError> {
    let trees_path = std::path::absolute(trees_path).context("resolve", trees_path)?;
    let mut links = BTreeMap::new();
    for bound in &mut binding.segments {
        if let Some(source) = locate(bound) {
            // The names of the node's other copies have the numbers of their publications.
            let extension = format!("{COPY_PREFIX}{:016x}", rand::random::<u64>());
            bound.source.path = links
                .entry(source)
                .or_insert(trees_path.with_extension(extension))
                .clone();
        }
    }
    links
        .iter()
        .try_for_each(|(source, link)| link_file(source, link))
}

/// Gives the synced file `source` the further name `target`, unless it is missing.
pub(super) fn link_file(source: &Path, target: &Path) -> Result<(), HolderError> {
    let copy = |_| copy_file(source, target).and_then(|file| sync_file(&file));
    let result = ignore_not_found(fs::hard_link(source, target).or_else(copy));
    Ok(result.map(drop).context("create", target)?)
}
