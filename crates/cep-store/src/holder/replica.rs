//! The conditions under which a publication becomes a replica of a sealed version.

use cep_layout::{Extent, format_ranges};

use super::binding::{Binding, SealedRecords};
use super::error::HolderError;
use super::parts::PartTable;

/// Checks that every part is in a file of the version and consists of whole segments.
pub(super) fn check_layout(table: &PartTable, records: &SealedRecords) -> Result<(), HolderError> {
    let assignments = records.assign_segments(table);
    for (index, entry) in table.entries.iter().enumerate() {
        let part = &entry.part.summary;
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
        let segments = assignments.get(&index).into_iter().flatten();
        let extents = segments.map(|segment| &segment.extent);
        if extents.clone().map(Extent::byte_count).sum::<u64>() < part.extent.byte_count() {
            let rest = extents
                .into_iter()
                .try_fold(part.extent.clone(), |rest, extent| rest.subtract(extent))?;
            let ranges = format_ranges(rest.iter_runs(rest.bounds()));
            return refuse(&format!("has only a fraction of a segment, in {ranges}"));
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
    let reason = format!(
        "differs from the sealed content within {}",
        segment.format_extent()
    );
    Err(describe_refusal(records, name, &reason))
}

fn describe_refusal(records: &SealedRecords, file_name: &str, reason: &str) -> HolderError {
    HolderError::Invalid(format!(
        "version {} is sealed and accepts only replicas, but {file_name:?} {reason}",
        records.version.name
    ))
}
