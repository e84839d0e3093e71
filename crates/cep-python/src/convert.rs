//! Converts between the client's types and the plain tuples that cross into Python.

use bytes::Bytes;
use cep_peer::{
    ByteSelection, ClientError, NamedPattern, PathEntry, Pattern, PeerSettings, Read, VersionInfo,
    VersionName, WaitLimits,
};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;

use crate::buffer::copy_to_python;
use crate::errors::{convert_error, reject_argument};

/// Offset, length, and (stride, count) pairs.
pub type PatternFields = (u64, u64, Vec<(u64, u64)>);
/// Path, slice start, slice end, and the patterns that replace the slice.
pub type ReadFields = (String, i64, i64, Option<Vec<PatternFields>>);
/// File count, byte count, and the digest in hexadecimal.
pub type SealFields = (u32, u64, String);
/// The fields of [`PeerSettings`] in their order.
pub type PeerFields = (Text, Text, Option<bool>, Text, Text, Text, Text);
type Text = Option<String>;

pub fn build_peer_settings(fields: PeerFields) -> PeerSettings {
    let (listen, advertise, no_relay, upload_limit, download_limit, location, job) = fields;
    PeerSettings {
        listen,
        advertise,
        no_relay,
        upload_limit,
        download_limit,
        location,
        job,
    }
}

/// The stall timeout and the wait for holders, in the syntax of the command line.
pub type WaitFields = (String, String);

pub fn build_wait_limits((stall_timeout, wait_for_holders): WaitFields) -> PyResult<WaitLimits> {
    let parse = |name: &str, text: &str| {
        cep_layout::parse_duration(text).map_err(|error| {
            reject_argument(format_args!("cannot use {text:?} as {name}: {error}"))
        })
    };
    Ok(WaitLimits {
        stall_timeout: parse("stall_timeout", &stall_timeout)?,
        wait_for_holders: parse("wait_for_holders", &wait_for_holders)?,
    })
}

pub fn parse_version(text: &str) -> PyResult<VersionName> {
    text.parse().map_err(reject_argument)
}

/// Returns whether `text` has the syntax of `NAME@VERSION`.
#[pyfunction]
pub fn is_version_name(text: &str) -> bool {
    text.parse::<VersionName>().is_ok()
}

pub fn build_pattern(fields: PatternFields) -> PyResult<Pattern> {
    Pattern::try_from(fields).map_err(reject_argument)
}

/// Returns whether the patterns `left` and `right` have a byte in common.
#[pyfunction]
pub fn has_overlap(left: Vec<PatternFields>, right: Vec<PatternFields>) -> PyResult<bool> {
    let [left, right] = [left, right].map(|fields| {
        let patterns: Vec<_> = fields
            .into_iter()
            .map(build_pattern)
            .collect::<PyResult<_>>()?;
        cep_layout::Extent::from_patterns(patterns).map_err(reject_argument)
    });
    Ok(!left?
        .intersect(&right?)
        .map_err(reject_argument)?
        .is_empty())
}

/// Returns patterns that apply to each file of a request.
pub fn build_unnamed_patterns(patterns: Vec<PatternFields>) -> PyResult<Vec<NamedPattern>> {
    let build = |fields| {
        build_pattern(fields).map(|pattern| NamedPattern {
            file: None,
            pattern,
        })
    };
    patterns.into_iter().map(build).collect()
}

pub fn build_read((path, start, end, patterns): ReadFields) -> PyResult<Read> {
    let bytes = match patterns {
        None => ByteSelection::Slice { start, end },
        Some(patterns) => ByteSelection::Patterns(
            patterns
                .into_iter()
                .map(build_pattern)
                .collect::<PyResult<_>>()?,
        ),
    };
    Ok(Read { path, bytes })
}

/// Returns the path and the length, which is `None` for a directory.
pub fn convert_entry(entry: PathEntry) -> (String, Option<u64>) {
    (entry.path, entry.length)
}

pub fn convert_seal(version: VersionInfo) -> SealFields {
    (
        version.file_count,
        version.byte_count,
        version.format_digest(),
    )
}

/// Returns a list with the exception or the bytes of each read, as `bytearray` if `is_mutable`.
pub fn convert_results(
    py: Python<'_>,
    results: impl IntoIterator<Item = Result<Bytes, ClientError>>,
    is_mutable: bool,
) -> PyResult<Py<PyAny>> {
    let convert = |result: Result<Bytes, ClientError>| match result {
        Ok(bytes) => copy_to_python(py, &bytes, is_mutable),
        Err(error) => Ok(convert_error(&error).into_value(py).into_any()),
    };
    let objects: PyResult<Vec<_>> = results.into_iter().map(convert).collect();
    objects?.into_py_any(py)
}
