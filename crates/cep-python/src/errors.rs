//! Maps the client's errors to the exceptions of `cep.errors`.

use std::fmt::Display;

use cep_peer::{ClientError, ErrorKind, UnavailableRanges};
use pyo3::prelude::*;
use pyo3::{PyTypeInfo, import_exception};

import_exception!(cep.errors, CepError);
import_exception!(cep.errors, InvalidRequestError);
import_exception!(cep.errors, PathIsDirectoryError);
import_exception!(cep.errors, PathNotFoundError);
import_exception!(cep.errors, RetryError);
import_exception!(cep.errors, UnavailableError);
import_exception!(cep.errors, VersionNotFoundError);
import_exception!(cep.errors, VersionRemovedError);

/// The attribute `ranges` is a list up to this length, and a `LazyRanges` above it.
const MAX_RANGE_COUNT: usize = 100_000;

pub fn convert_error(error: &ClientError) -> PyErr {
    let (message, reported_ranges) = (error.to_string(), error.get_reported_ranges());
    match error {
        ClientError::PathNotFound { .. } => PathNotFoundError::new_err(message),
        ClientError::IsDirectory { .. } => PathIsDirectoryError::new_err(message),
        ClientError::Unavailable { ranges, .. } => {
            create_range_error::<UnavailableError>(message, ranges)
        }
        ClientError::Failed(error) => match error.kind() {
            ErrorKind::Invalid => InvalidRequestError::new_err(message),
            ErrorKind::NotFound if error.is_version_removed => {
                VersionRemovedError::new_err(message)
            }
            ErrorKind::NotFound => VersionNotFoundError::new_err(message),
            ErrorKind::Retry => match reported_ranges {
                Some(ranges) => create_range_error::<RetryError>(message, ranges),
                None => RetryError::new_err(message),
            },
            ErrorKind::Unavailable => UnavailableError::new_err(message),
            ErrorKind::Cancelled | ErrorKind::Other => CepError::new_err(message),
        },
    }
}

/// Returns an exception of the type `E`, which has the attribute `ranges`.
pub fn create_range_error<E: PyTypeInfo>(message: String, ranges: &UnavailableRanges) -> PyErr {
    if ranges.iter().nth(MAX_RANGE_COUNT).is_some() {
        return PyErr::new::<E, _>((message, ranges.encode_patterns()));
    }
    let ranges = ranges.iter().map(|range| {
        let file = range.file.to_string();
        (file, range.offset, range.length, range.reason)
    });
    PyErr::new::<E, _>((message, Vec::from_iter(ranges)))
}

/// Returns the exception for an invalid argument.
pub fn reject_argument(error: impl Display) -> PyErr {
    InvalidRequestError::new_err(error.to_string())
}
