//! The errors of a holder's files and of publication.

use std::path::PathBuf;

use cep_layout::LayoutError;

use crate::IoError;
use crate::directory_lock::LockError;

/// Why an operation on a node's data directory or on a published file failed.
#[derive(Debug, thiserror::Error)]
pub enum HolderError {
    #[error(transparent)]
    Io(#[from] IoError),
    #[error("{0:?} is damaged")]
    DamagedIndex(PathBuf),
    #[error("{path:?} has format version {actual}, expected {expected}")]
    UnsupportedFormat {
        path: PathBuf,
        actual: u8,
        expected: u8,
    },
    #[error(transparent)]
    Lock(#[from] LockError),
    #[error("{path:?} has changed since its publication, in {ranges}; publish it again")]
    Changed { path: PathBuf, ranges: String },
    #[error(
        "{0:?} has other bytes on the disk than in the page cache, so its writeback has failed, or \
         it is being written; write the file again"
    )]
    NotWrittenBack(PathBuf),
    #[error(
        "{path:?} has changed since its publication, from {published_length} to {length} bytes; publish it again"
    )]
    Extended {
        path: PathBuf,
        published_length: u64,
        length: u64,
    },
    #[error("the stored hashes of {0:?} are damaged; publish it again")]
    DamagedHashes(PathBuf),
    #[error(
        "cannot compare {part} of {file_name:?} with the sealed content: no holder serves the rest \
         of their segment, {segment}; start a holder, or publish the whole segment"
    )]
    Unverifiable {
        file_name: String,
        part: String,
        segment: String,
    },
    #[error(
        "not enough space in {directory:?}: the {content} need {required_bytes} bytes, and \
         {available_bytes} are available"
    )]
    NoSpace {
        directory: PathBuf,
        content: &'static str,
        required_bytes: u64,
        available_bytes: u64,
    },
    #[error(
        "data directory {0:?} is on volatile storage, so no copy on this node counts; see \
         `cep node --trust-volatile-storage`"
    )]
    VolatileDirectory(PathBuf),
    #[error("cannot start the hashing threads: {0}")]
    ThreadPool(rayon::ThreadPoolBuildError),
    /// The arguments of a publication or a task are wrong.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

impl HolderError {
    /// Returns whether the caller's input is at fault, rather than the node.
    pub fn is_invalid_input(&self) -> bool {
        matches!(self, Self::Invalid(_) | Self::Layout(_))
    }
}
