//! Maps the client's errors to the exceptions of `cep.errors`.

use std::fmt::Display;

use cep_peer::{ClientError, ErrorKind};
use pyo3::import_exception;
use pyo3::prelude::*;

import_exception!(cep.errors, CepError);
import_exception!(cep.errors, InvalidRequestError);
import_exception!(cep.errors, PathIsDirectoryError);
import_exception!(cep.errors, PathNotFoundError);
import_exception!(cep.errors, RetryError);
import_exception!(cep.errors, UnavailableError);
import_exception!(cep.errors, VersionNotFoundError);
import_exception!(cep.errors, VersionRemovedError);

/// `UnavailableError.ranges` is a list up to this length, and a `LazyRanges` above it.
const MAX_RANGE_COUNT: usize = 100_000;

pub fn convert_error(error: &ClientError) -> PyErr {
    let message = error.to_string();
    match error {
        ClientError::PathNotFound { .. } => PathNotFoundError::new_err(message),
        ClientError::IsDirectory { .. } => PathIsDirectoryError::new_err(message),
        ClientError::Unavailable { ranges, .. } if ranges.iter().nth(MAX_RANGE_COUNT).is_some() => {
            UnavailableError::new_err((message, ranges.encode_patterns()))
        }
        ClientError::Unavailable { ranges, .. } => {
            let ranges: Vec<_> = ranges
                .iter()
                .map(|range| {
                    (
                        range.file.to_string(),
                        range.offset,
                        range.length,
                        range.reason,
                    )
                })
                .collect();
            UnavailableError::new_err((message, ranges))
        }
        ClientError::Failed(error) => match error.kind() {
            ErrorKind::Invalid => InvalidRequestError::new_err(message),
            ErrorKind::NotFound if error.is_version_removed => {
                VersionRemovedError::new_err(message)
            }
            ErrorKind::NotFound => VersionNotFoundError::new_err(message),
            ErrorKind::Retry => RetryError::new_err(message),
            ErrorKind::Unavailable => UnavailableError::new_err(message),
            ErrorKind::Cancelled | ErrorKind::Other => CepError::new_err(message),
        },
    }
}

/// Returns the exception for an invalid argument.
pub fn reject_argument(error: impl Display) -> PyErr {
    InvalidRequestError::new_err(error.to_string())
}
