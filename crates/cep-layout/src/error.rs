//! The errors of this crate's constructors and decoders.

use crate::limits::*;
use crate::{FileId, SegmentId};

/// An invalid selection, name, manifest or encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("range {pattern} overflows: it ends beyond the largest offset {MAX_FILE_BYTES}")]
    Overflow { pattern: String },
    #[error("range has {0} stride and count pairs; the limit is {MAX_DIMENSION_COUNT}")]
    TooManyDimensions(usize),
    #[error(
        "interleaved ranges with unrelated strides exceed the limit of {step_limit} steps or \
         {MAX_NESTING_DEPTH} nesting levels; use a common stride or list the ranges"
    )]
    TooComplex { step_limit: u64 },
    #[error("range end {end} exceeds length {length} of file {file:?}")]
    PastEnd { file: String, end: u64, length: u64 },
    #[error("selection is empty")]
    EmptySelection,
    #[error("file ID {0} is not in the version")]
    UnknownFile(FileId),
    #[error("invalid file name {name:?}: {reason}")]
    InvalidFileName { name: String, reason: &'static str },
    #[error(
        "invalid version name {0:?}: expected NAME@VERSION, each 1 to {MAX_VERSION_NAME_BYTES} \
         letters, digits or characters of \"._-+:\", starting with a letter or digit"
    )]
    InvalidVersionName(String),
    #[error(
        "invalid dataset name {0:?}: expected the NAME of NAME@VERSION, which starts with a letter or digit, and has only those and ._-+:"
    )]
    InvalidDatasetName(String),
    #[error(
        "invalid location {0:?}: expected LABEL/LABEL... with at most {MAX_LOCATION_LABEL_COUNT} \
         labels, each 1 to {MAX_LOCATION_LABEL_BYTES} ASCII letters, digits or characters of \"._-+:\""
    )]
    InvalidLocation(String),
    #[error("file {name:?} does not follow {previous:?} in byte order")]
    UnsortedFile { name: String, previous: String },
    #[error("{0:?} is both a file and a directory")]
    FileIsDirectory(String),
    #[error("invalid segments of file {file:?}: {reason}")]
    InvalidSegments { file: String, reason: &'static str },
    #[error("invalid record of segment {id}: {reason}")]
    InvalidSegmentRecord { id: SegmentId, reason: &'static str },
    #[error("records cover {actual} bytes of the selection, expected {expected}")]
    IncompleteRecords { expected: u64, actual: u64 },
    #[error("{quantity} exceeds the limit of {limit}")]
    LimitExceeded { quantity: &'static str, limit: u64 },
    #[error("manifest has format version {actual}, expected {expected}")]
    UnsupportedFormat { expected: u64, actual: u64 },
    #[error("malformed encoding: {0}")]
    Malformed(&'static str),
}

/// Returns `value`, or an error that names `quantity` if it exceeds `limit`.
pub(crate) fn check_limit(
    quantity: &'static str,
    value: u64,
    limit: u64,
) -> Result<u64, LayoutError> {
    if value > limit {
        return Err(LayoutError::LimitExceeded { quantity, limit });
    }
    Ok(value)
}
