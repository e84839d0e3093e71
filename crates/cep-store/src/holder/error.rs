//! The errors of a holder's files and of publication.

use std::io;
use std::path::{Path, PathBuf};

use cep_layout::LayoutError;

/// Why an operation on a node's data directory or on a published file failed.
#[derive(Debug, thiserror::Error)]
pub enum HolderError {
    #[error("cannot {operation} {path:?}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("{0:?} is damaged")]
    DamagedIndex(PathBuf),
    #[error("{path:?} has format version {actual}, expected {expected}")]
    UnsupportedFormat {
        path: PathBuf,
        actual: u8,
        expected: u8,
    },
    #[error("data directory {0:?} is in use by another node process")]
    Locked(PathBuf),
    #[error("{path:?} has changed since its publication, in {ranges}; publish it again")]
    Changed { path: PathBuf, ranges: String },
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

/// Adds the operation and the path to an I/O error.
pub(super) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, HolderError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, HolderError> {
        self.map_err(|cause| HolderError::Io {
            operation,
            path: path.to_owned(),
            cause,
        })
    }
}
