//! An I/O error with the operation that failed and its path, and what such an error proves.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// What a failed `stat`, `open` or `read` proves about its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoErrorClass {
    /// The path leads to no file that this process may read.
    Missing,
    /// The file is too short, or its content or the metadata of its file system is invalid.
    Damaged,
    /// The device has failed this read. A repetition may succeed, and may take many seconds.
    Unreadable,
    /// Nothing, as for a lack of descriptors or memory, a stale NFS handle, or an unknown error.
    Transient,
}

impl IoErrorClass {
    pub fn classify_error(error: &io::Error) -> Self {
        match (error.raw_os_error(), error.kind()) {
            (Some(libc::EIO), _) => Self::Unreadable,
            // A FUSE file system without its server has ENOTCONN, and is as good as unmounted.
            (Some(libc::ELOOP | libc::ENODEV | libc::ENXIO | libc::ENOTCONN), _)
            | (_, ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied) => {
                Self::Missing
            }
            // ext4 and XFS report a wrong checksum with EBADMSG, and other corruption with EUCLEAN.
            (Some(libc::EBADMSG | libc::EUCLEAN | libc::ENODATA | libc::EILSEQ), _)
            | (_, ErrorKind::UnexpectedEof | ErrorKind::InvalidData)
            | (_, ErrorKind::IsADirectory | ErrorKind::NotSeekable) => Self::Damaged,
            _ => Self::Transient,
        }
    }
}

/// Returns whether `error` proves nothing about its file.
pub fn is_transient_error(error: &io::Error) -> bool {
    IoErrorClass::classify_error(error) == IoErrorClass::Transient
}

/// Turns an error that proves something about its file into `None`.
pub(crate) fn keep_transient_error<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if !is_transient_error(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns an error of the class [`IoErrorClass::Damaged`].
pub(crate) fn describe_invalid_data(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

/// A failed operation on a file or directory.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {path:?}: {cause}{}", self.get_advice())]
pub struct IoError {
    operation: &'static str,
    path: PathBuf,
    pub(crate) cause: io::Error,
}

impl IoError {
    pub fn get_class(&self) -> IoErrorClass {
        IoErrorClass::classify_error(&self.cause)
    }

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

#[cfg(test)]
mod tests {
    use super::IoErrorClass::*;
    use super::*;

    #[test]
    fn only_errors_about_the_file_itself_prove_its_loss() {
        for (code, expected) in [
            (libc::ENOENT, Missing),
            (libc::EACCES, Missing),
            (libc::EUCLEAN, Damaged),
            (libc::EIO, Unreadable),
            (libc::EMFILE, Transient),
            (libc::ENFILE, Transient),
            (libc::ENOMEM, Transient),
            (libc::ESTALE, Transient),
            (libc::ETIMEDOUT, Transient),
            (libc::EAGAIN, Transient),
        ] {
            let error = io::Error::from_raw_os_error(code);
            assert_eq!(IoErrorClass::classify_error(&error), expected, "{error}");
        }
        assert!(!is_transient_error(&ErrorKind::UnexpectedEof.into()));
    }
}
