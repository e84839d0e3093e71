//! The conditions under which a publication becomes a replica of a sealed version.

use std::fs::File;
use std::path::Path;

use cep_layout::{Extent, LayoutError, SegmentRecord};

use super::binding::{Binding, BoundSegment, SealedRecords};
use super::edges::EdgeWriter;
use super::error::HolderError;
use super::fragment::{FetchBlock, FragmentError, Overlap};
use super::part_tree::PartTree;
use super::parts::{PartEntry, PartTable, find_window_parts};
use crate::files::sync_file;
use crate::io_error::IoContext;

/// Checks that every part has the name and the length of a file of the version.
pub(super) fn check_files(table: &PartTable, records: &SealedRecords) -> Result<(), HolderError> {
    for part in table.entries.iter().map(|entry| &entry.part.summary) {
        let refuse = |reason: &str| Err(describe_refusal(records, &part.name, reason));
        let Ok(file) = records
            .files
            .binary_search_by(|file| file.name.cmp(&part.name))
        else {
            return refuse("is not one of its files");
        };
        let (actual, expected) = (part.file_length, records.files[file].length);
        if actual != expected {
            return refuse(&format!("has {actual} bytes, expected {expected}"));
        }
    }
    Ok(())
}

/// Checks that every segment of `binding` has its sealed root.
pub(super) fn check_content(binding: &Binding, records: &SealedRecords) -> Result<(), HolderError> {
    let Some(segment) = binding.segments.iter().find(|segment| !segment.is_verified) else {
        return Ok(());
    };
    let record = records
        .segments
        .iter()
        .find(|record| record.id == segment.id);
    let name = record.map_or("", |record| records.get_file_name(record));
    Err(describe_difference(records, name, &segment.extent))
}

/// Verifies the bytes that `table` has of the segments that it does not cover, and adds them to
/// `binding`. Their trees are appended to the file at `trees_path`, and synced.
pub(super) fn add_fragments(
    table: &PartTable,
    records: &SealedRecords,
    fetch_block: &mut FetchBlock,
    binding: &mut Binding,
    trees_path: &Path,
) -> Result<(), HolderError> {
    let file = File::options()
        .write(true)
        .open(trees_path)
        .context("open", trees_path)?;
    let mut edge_writer = EdgeWriter::new(trees_path);
    for segment in records.segments {
        let name = records.get_file_name(segment);
        let entries = find_window_parts(&table.entries, name, &segment.extent);
        let Some((entry, extent)) = find_overlap(entries, segment)? else {
            continue;
        };
        let groups = PartTree::load(entry)?.compute_groups(&extent)?;
        let overlap = Overlap {
            segment,
            extent: &extent,
            groups,
        };
        let (fragment, rows) = match overlap.verify(fetch_block, &mut edge_writer) {
            Ok(verified) => verified,
            Err(FragmentError::Storage(error)) => return Err(error),
            Err(FragmentError::Differs) => return Err(describe_difference(records, name, &extent)),
            Err(FragmentError::Unverifiable) => {
                return Err(HolderError::Unverifiable {
                    file_name: name.to_owned(),
                    part: extent.format_runs(),
                    segment: segment.extent.format_runs(),
                });
            }
        };
        let last_tree = binding.segments.last().map(BoundSegment::locate_tree);
        let tree_offset = last_tree.map_or(0, |tree| tree.get_end_offset());
        let bound = BoundSegment {
            is_verified: true,
            fragment: Some(Box::new(fragment)),
            ..BoundSegment::new(segment, entry, tree_offset)
        };
        let tree = bound.locate_tree();
        tree.write_rows(&file, &rows).context("write", trees_path)?;
        binding.segments.push(bound);
    }
    sync_file(&file).context("write", trees_path)?;
    edge_writer.sync_file()
}

/// Returns the part of one publication that has some but not all bytes of `segment`, and those
/// bytes. Parts and segments end at the same aligned windows, so there is at most one.
fn find_overlap<'a>(
    entries: &'a [PartEntry],
    segment: &SegmentRecord,
) -> Result<Option<(&'a PartEntry, Extent)>, LayoutError> {
    let bounds = segment.extent.bounds();
    let entry = entries
        .iter()
        .find(|entry| entry.part.summary.extent.overlaps(&bounds));
    let Some(entry) = entry.filter(|entry| !entry.part.summary.extent.covers(&segment.extent))
    else {
        return Ok(None);
    };
    let overlap = entry.part.summary.extent.intersect(&segment.extent)?;
    Ok((!overlap.is_empty()).then_some((entry, overlap)))
}

fn describe_difference(records: &SealedRecords, file_name: &str, extent: &Extent) -> HolderError {
    let reason = format!(
        "differs from the sealed content within {}",
        extent.format_runs()
    );
    describe_refusal(records, file_name, &reason)
}

fn describe_refusal(records: &SealedRecords, file_name: &str, reason: &str) -> HolderError {
    HolderError::Invalid(format!(
        "version {} is sealed and accepts only replicas, but {file_name:?} {reason}",
        records.version.name
    ))
}
