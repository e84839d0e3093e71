//! Files that hold one value: a checksummed record with a format version, replaced atomically.

use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::error::HolderError;
use super::progress::record_progress;
use crate::checksummed_record::{append_record, parse_record};
use crate::files::write_atomically;
use crate::io_error::IoContext;

/// The version of every file in a node's data directory.
const FORMAT_VERSION: u8 = 1;
/// The limit of an encoded value, which follows from the length field of a record.
const MAX_INDEX_BYTES: usize = u32::MAX as usize - 1;

/// Durably replaces the file at `path` with `value`.
pub(super) fn write_index<T: Serialize>(path: &Path, value: &T) -> Result<(), HolderError> {
    let encoding = cep_messages::encode(value);
    if encoding.len() > MAX_INDEX_BYTES {
        return Err(HolderError::Invalid(format!(
            "index {path:?} needs {} bytes, above the limit of {MAX_INDEX_BYTES}",
            encoding.len()
        )));
    }
    record_progress();
    let mut content = Vec::new();
    append_record(&mut content, &[&[FORMAT_VERSION], &encoding]);
    Ok(write_atomically(path, &content).context("write", path)?)
}

/// Reads the value that [`write_index`] stored at `path`.
pub(super) fn read_index<T: DeserializeOwned>(path: &Path) -> Result<T, HolderError> {
    let content = fs::read(path).context("read", path)?;
    record_progress();
    let body = parse_record(&content).and_then(<[u8]>::split_first);
    // The checksum matches, so a file that does not decode is not damaged and must be kept.
    let describe_foreign_file = || {
        HolderError::Invalid(format!(
            "{path:?} was not written by a node; is it in a scheduler's data directory?"
        ))
    };
    match body.ok_or_else(|| HolderError::DamagedIndex(path.to_owned()))? {
        // The first record of a scheduler's file has only a version number, whatever its value.
        (_, []) => Err(describe_foreign_file()),
        (&FORMAT_VERSION, encoding) => {
            cep_messages::decode(encoding).map_err(|_| describe_foreign_file())
        }
        (&actual, _) => Err(HolderError::UnsupportedFormat {
            path: path.to_owned(),
            actual,
            expected: FORMAT_VERSION,
        }),
    }
}

/// Like [`read_index`], but a missing or damaged file yields `None`. The caller can do without it.
pub(super) fn read_optional_index<T: DeserializeOwned>(
    path: &Path,
) -> Result<Option<T>, HolderError> {
    match read_index(path) {
        Err(HolderError::Io(error)) if error.cause.kind() == std::io::ErrorKind::NotFound => {
            Ok(None)
        }
        Err(error @ HolderError::DamagedIndex(_)) => {
            tracing::warn!("ignoring a file: {error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns the entries `NUMBER.EXTENSION` of `directory` in numeric order. The empty `extension`
/// selects the entries without one, and a missing directory has no entry.
pub(super) fn list_numbered(
    directory: &Path,
    extension: &str,
) -> Result<Vec<(u64, PathBuf)>, HolderError> {
    if !fs::exists(directory).context("access", directory)? {
        return Ok(Vec::new());
    }
    let mut entries = Vec::new();
    for entry in fs::read_dir(directory).context("list", directory)? {
        let path = entry.context("list", directory)?.path();
        let number = path
            .file_stem()
            .and_then(|stem| stem.to_str()?.parse().ok());
        if path.extension().unwrap_or_default() == extension {
            entries.extend(number.map(|number| (number, path)));
        }
    }
    entries.sort_unstable();
    Ok(entries)
}

/// Removes an index file and then its companion with `data_extension`.
pub(super) fn remove_index(path: &Path, data_extension: &str) {
    for path in [path, &path.with_extension(data_extension)] {
        if let Err(error) = fs::remove_file(path).context("remove", path) {
            tracing::warn!("{error}");
        }
    }
}
