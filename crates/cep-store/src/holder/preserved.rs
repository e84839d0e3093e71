//! The node's own copies of published bytes that an [append](super::appends) will rewrite.
//!
//! The publisher makes such bytes a part of their own, and lists those parts in `incoming/ID.preserve`.
//! The node copies each to `N.preserved-INDEX` when it adopts the publication. That copy is then the part's
//! file like any other, except that it cannot be published again. So, like a pinned copy, it has a second
//! index, the catalog records it, and only a confirmed removal deletes it. The copies of a
//! failed publication go with it, and those of a replaced one at the seal, until which it may return.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::error::HolderError;
use super::file_names::{COPY_PREFIX, PRESERVE_EXTENSION};
use super::free_space::{MAX_RESERVED_BYTES, check_free_space};
use super::index_file::read_index;
use super::part::Part;
use super::progress::{record_progress, run_steps_in_parallel};
use super::source_file::{Fingerprint, SourceFile};
use crate::files::{get_parent_directory, sync_file};
use crate::io_error::IoContext;

const COPY_STEP_BYTES: u64 = 8 << 20;
pub(super) const COPIES_LABEL: &str = "copies of --appendable";

/// Returns the indexes of the parts to preserve of the publication at `incoming_path`, if it is appendable.
pub(super) fn read_preserved_indexes(
    incoming_path: &Path,
) -> Result<Option<Vec<usize>>, HolderError> {
    let path = incoming_path.with_extension(PRESERVE_EXTENSION);
    let exists = fs::exists(&path).context("access", &path)?;
    exists.then(|| read_index(&path)).transpose()
}

/// Durably copies the `parts` with `indexes` beside `index_path`, and makes those copies their files.
pub(super) fn preserve_parts(
    parts: &mut [Part],
    indexes: &[usize],
    index_path: &Path,
) -> Result<(), HolderError> {
    let selected = Vec::from_iter(
        indexes
            .iter()
            .filter_map(|&index| Some((index, parts.get(index)?))),
    );
    let directory = get_parent_directory(index_path);
    let byte_counts = selected
        .iter()
        .map(|(_, part)| part.summary.extent.byte_count());
    check_free_space(
        directory,
        COPIES_LABEL,
        byte_counts.sum(),
        MAX_RESERVED_BYTES,
    )?;
    let directory = directory.canonicalize().context("resolve", directory)?;
    let index_path = directory.join(index_path.file_name().unwrap_or_default());
    let sources = Mutex::new(Vec::new());
    run_steps_in_parallel(&selected, |&(index, part)| {
        let path = index_path.with_extension(format!("{COPY_PREFIX}{index}"));
        let source = copy_bytes(&part.source, part.summary.extent.bounds(), path)?;
        sources.lock().push((index, source));
        Ok::<_, HolderError>(())
    })?;
    for (index, source) in sources.into_inner() {
        parts[index].source = source;
    }
    Ok(())
}

pub(super) fn copy_bytes(
    source: &SourceFile,
    bounds: Range<u64>,
    path: PathBuf,
) -> Result<SourceFile, HolderError> {
    let mut input = File::open(&source.path).context("open", &source.path)?;
    let positions = source.get_positions(bounds.clone());
    let mut copy = || {
        io::Seek::seek(&mut input, io::SeekFrom::Start(positions.start))?;
        let mut input = (&input).take(positions.end - positions.start);
        let mut output = File::create(&path)?;
        while io::copy(&mut (&mut input).take(COPY_STEP_BYTES), &mut output)? > 0 {
            record_progress();
        }
        sync_file(&output)?;
        output.metadata()
    };
    let mut fingerprint = Fingerprint::from(&copy().context("write", &path)?);
    // The file may have changed since the publisher has hashed it, so the seal must hash the copy.
    fingerprint.invalidate();
    Ok(SourceFile {
        path,
        offset: bounds.start,
        fingerprint,
        packed_extent: None,
    })
}

/// If `path` is that of a copy, returns its path in the version's `directory`, which may have moved since.
pub(super) fn locate_copy(path: &Path, directory: &Path) -> Option<PathBuf> {
    // The name of a directory in `orphaned` has the version's ID as its stem.
    let names = [directory.file_name(), directory.file_stem()];
    let is_copy = parse_copy_path(path).is_some() && names.contains(&path.parent()?.file_name());
    is_copy.then(|| directory.join(path.file_name().unwrap_or_default()))
}

/// Returns the number of the publication of the copy at `path`, if it is one.
pub(super) fn parse_copy_path(path: &Path) -> Option<u64> {
    let (number, extension) = path.file_name()?.to_str()?.split_once('.')?;
    number
        .parse()
        .ok()
        .filter(|_| extension.starts_with(COPY_PREFIX))
}
