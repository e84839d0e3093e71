//! An I/O error with the operation that failed and its path.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// A failed operation on a file or directory.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {path:?}: {cause}{}", self.get_advice())]
pub struct IoError {
    operation: &'static str,
    path: PathBuf,
    pub(crate) cause: io::Error,
}

impl IoError {
    fn get_advice(&self) -> &'static str {
        match self.cause.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                "; the disk is full, so free some space and run the command again"
            }
            _ => "",
        }
    }
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, IoError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn context(self, operation: &'static str, path: &Path) -> Result<T, IoError> {
        self.map_err(|cause| IoError {
            operation,
            path: path.to_owned(),
            cause: cause.into(),
        })
    }
}
