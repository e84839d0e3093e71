//! Compares the files of a scan with those of the version's parent.
//!
//! A file is inherited only if the node serves the parent's content of it from the same path, and it
//! is unchanged since. Any other file is published, so a doubt costs time and omits nothing.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::PathBuf;

use cep_layout::{Lineage, RangeSet, SegmentRecord, VersionInfo};
use rayon::iter::Either;
use rayon::prelude::*;

use super::Scan;
use crate::holder::binding::{Binding, BoundSegment, SealedRecords};
use crate::holder::directory::NodeDirectory;
use crate::holder::error::HolderError;
use crate::holder::file_names::SEGMENTS_EXTENSION;
use crate::holder::groups::{fold_groups, hash_groups};
use crate::holder::index_file::{list_numbered, read_optional_index};
use crate::holder::progress::record_progress;
use crate::holder::recent_change::has_reliable_timestamps;
use crate::holder::run_on_all_cores;
use crate::holder::scanned_file::ScannedFile;

impl Scan {
    /// Returns the paths to remove so that no file of `parent` stays that the scan lacks. A directory
    /// below `prefix` stands for its files if the scan has none of them.
    pub fn list_missing_paths(&self, parent: &SealedRecords, prefix: &str) -> Vec<String> {
        let names = self.files.iter().map(|file| file.name.as_str());
        let directories: HashSet<_> = names.clone().flat_map(iter_ancestors).collect();
        let names: HashSet<_> = names.collect();
        let missing = parent.files.iter().map(|file| file.name.as_str());
        let missing = missing.filter(|name| !names.contains(name)).map(|name| {
            let is_missing = |path: &&str| path.len() > prefix.len() && !directories.contains(path);
            iter_ancestors(name).find(is_missing).unwrap_or(name)
        });
        let mut paths = Vec::from_iter(missing);
        paths.dedup();
        paths.into_iter().map(str::to_owned).collect()
    }

    /// Drops the files that the version inherits unchanged from `parent`. The node of `directory`
    /// stores those in `layers`. Nothing at or below `removed_paths` is inherited, nor a file with one
    /// of `republished_segments`. Returns the parent's IDs of the dropped files.
    pub fn skip_unchanged_files(
        &mut self,
        parent: &SealedRecords,
        removed_paths: &[String],
        directory: &NodeDirectory,
        layers: &[VersionInfo],
        republished_segments: &RangeSet,
    ) -> Result<RangeSet, HolderError> {
        let copies = load_published_copies(directory, layers)?;
        let removed: HashSet<_> = (removed_paths.iter())
            .map(|path| cep_layout::trim_path(path))
            .collect();
        let records: HashMap<_, _> = (parent.files.iter())
            .map(|file| (file.name.as_str(), file))
            .collect();
        let segments: HashMap<_, _> = (parent.segments)
            .chunk_by(|left, right| left.file == right.file)
            .map(|segments| (segments[0].file, segments))
            .collect();
        let find_inherited_id = |file: &ScannedFile| {
            record_progress();
            let mut paths = iter_ancestors(&file.name).chain([file.name.as_str()]);
            let record = records.get(file.name.as_str());
            let record = record.filter(|_| !paths.any(|path| removed.contains(path)))?;
            let segments = segments.get(&record.id).copied().unwrap_or_default();
            let copies = copies.get(&file.source.path).map_or(&[][..], Vec::as_slice);
            let is_inherited = record.length == file.file_length
                && !(segments.iter()).any(|it| republished_segments.contains(it.id.into()))
                && is_unchanged(file, segments, copies);
            is_inherited.then_some(u64::from(record.id))
        };
        let files = std::mem::take(&mut self.files).into_par_iter();
        let classify = |file| match find_inherited_id(&file) {
            Some(id) => Either::Left(id..id + 1),
            None => Either::Right(file),
        };
        let inherited: Vec<_>;
        (inherited, self.files) = run_on_all_cores(|| Ok(files.partition_map(classify)))?;
        Ok(inherited.into_iter().collect())
    }
}

/// Iterates over the directories above the file `name`, outermost first.
fn iter_ancestors(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(index, _)| &name[..index])
}

/// Returns the whole segments that the node has bound in `layers`, by the paths of their files.
/// Each has its ID in the chain, like the parent's records.
fn load_published_copies(
    directory: &NodeDirectory,
    layers: &[VersionInfo],
) -> Result<HashMap<PathBuf, Vec<BoundSegment>>, HolderError> {
    let mut copies = HashMap::<_, Vec<_>>::new();
    for layer in layers {
        let first_id = match &layer.lineage {
            Lineage::Layer { segments, .. } => segments.start,
            _ => 0,
        };
        let directory = directory.get_version_directory(layer.id);
        for (_, path) in list_numbered(&directory, SEGMENTS_EXTENSION)? {
            let binding = read_optional_index::<Binding>(&path)?;
            let binding = binding.filter(|binding| binding.version == *layer);
            for mut bound in binding.into_iter().flat_map(|binding| binding.segments) {
                if bound.is_verified && bound.fragment.is_none() && bound.source.offset == 0 {
                    bound.id += first_id;
                    let path = std::mem::take(&mut bound.source.path);
                    copies.entry(path).or_default().push(bound);
                }
            }
        }
    }
    Ok(copies)
}

/// Returns whether `file` is whole and has the content of `segments`, and each is among its `copies`.
fn is_unchanged(file: &ScannedFile, segments: &[SegmentRecord], copies: &[BoundSegment]) -> bool {
    let source = &file.source;
    // The copy of a file that an append will rewrite must not be the file itself.
    if file.preserved_end > 0 || file.extent.byte_count() != file.file_length {
        return false;
    }
    let Ok((opened, metadata)) = File::open(&source.path).and_then(|opened| {
        // Opening a file revalidates the attributes that a network file system has cached.
        opened.metadata().map(|metadata| (opened, metadata))
    }) else {
        return false;
    };
    let copies = (copies.iter()).filter(|copy| copy.source.fingerprint == (&metadata).into());
    // A copy of a superseded segment may have the same root, but is not served for the parent.
    let served: HashSet<_> = copies.map(|copy| (copy.id, copy.root)).collect();
    let has_content = |SegmentRecord { extent, root, .. }: &SegmentRecord| {
        hash_groups(&opened, source, extent).is_ok_and(|row| fold_groups(extent, row) == *root)
    };
    metadata.len() == file.file_length
        && segments
            .iter()
            .all(|segment| served.contains(&(segment.id, segment.root)))
        && (has_reliable_timestamps(&opened) || segments.iter().all(has_content))
}
