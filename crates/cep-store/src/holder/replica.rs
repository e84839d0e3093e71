//! The conditions under which a publication becomes a replica of a sealed version.

use cep_layout::{Extent, FileId, LayoutError};

use super::binding::{Binding, SealedRecords};
use super::error::HolderError;
use super::parts::PartTable;

/// Checks that every part is in a file of the version and consists of whole segments.
pub(super) fn check_layout(table: &PartTable, records: &SealedRecords) -> Result<(), HolderError> {
    let mut covered_bytes = vec![0; table.entries.len()];
    for (index, segment) in records.assign_segments(table) {
        covered_bytes[index] += segment.extent.byte_count();
    }
    for (entry, covered_bytes) in table.entries.iter().zip(covered_bytes) {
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
        if covered_bytes < part.extent.byte_count() {
            return refuse(&describe_fraction(
                &part.extent,
                records.files[file].id,
                records,
            )?);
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
        segment.extent.format_runs()
    );
    Err(describe_refusal(records, name, &reason))
}

/// Names the first segment of which `part` has only some bytes.
fn describe_fraction(
    part: &Extent,
    file: FileId,
    records: &SealedRecords,
) -> Result<String, LayoutError> {
    for segment in records
        .segments
        .iter()
        .filter(|segment| segment.file == file)
    {
        let overlap = part.intersect(&segment.extent)?;
        if (1..segment.extent.byte_count()).contains(&overlap.byte_count()) {
            return Ok(format!(
                "has only {} of the segment at {}; a replica consists of whole segments",
                overlap.format_runs(),
                segment.extent.format_runs()
            ));
        }
    }
    Ok("has bytes outside its segments".to_owned())
}

fn describe_refusal(records: &SealedRecords, file_name: &str, reason: &str) -> HolderError {
    HolderError::Invalid(format!(
        "version {} is sealed and accepts only replicas, but {file_name:?} {reason}",
        records.version.name
    ))
}
