//! Checksummed records, the unit of every file in a replica's data directory.
//!
//! The framing is that of [`cep_store::checksummed_record`], and every body is one encoded value.
//! The first record of a file is its format version.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
};

use cep_store::checksummed_record::{RECORD_HEADER_BYTES, append_record, parse_record};
use cep_store::{directory_lock::DirectoryLock, files};
use serde::{Serialize, de::DeserializeOwned};

/// The version of the identity, log and snapshot formats, including the commands and the state.
/// Earlier versions are read too: they have fewer commands and log operations, and other encodings of the state.
pub(super) const FORMAT_VERSION: u32 = 5;

/// A large file is synchronized in steps of this size, so that it never delays a log fsync long.
const SYNC_STEP_BYTES: usize = 8 << 20;

/// A file cannot be parsed.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    #[error("a checksum does not match")]
    Corrupt,
    #[error("format version {0} is not supported; expected 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error(transparent)]
    Decode(#[from] cep_messages::DecodeError),
}

impl From<FormatError> for io::Error {
    fn from(error: FormatError) -> Self {
        io::Error::new(io::ErrorKind::InvalidData, error)
    }
}

/// Returns the record that contains `value`.
pub(super) fn encode_record(value: &impl Serialize) -> Vec<u8> {
    let mut record = Vec::new();
    append_record(&mut record, &[&cep_messages::encode(value)]);
    record
}

/// Returns the body of the intact record at the start of `bytes`, and the bytes after it.
pub(super) fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let body = parse_record(bytes)?;
    Some((body, &bytes[RECORD_HEADER_BYTES + body.len()..]))
}

/// Decodes the record at the start of `bytes` and advances past it.
pub(super) fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, FormatError> {
    let (body, rest) = split_record(bytes).ok_or(FormatError::Corrupt)?;
    *bytes = rest;
    Ok(cep_messages::decode(body)?)
}

/// Returns the format version at the start of `file_content`, and the bytes after its record.
pub(super) fn split_version(mut file_content: &[u8]) -> Result<(u32, &[u8]), FormatError> {
    match take_record(&mut file_content)? {
        version @ 1..=FORMAT_VERSION => Ok((version, file_content)),
        version => Err(FormatError::UnsupportedVersion(version)),
    }
}

/// Checks the version record at the start of `file_content` and returns the bytes after it.
pub(super) fn skip_version(file_content: &[u8]) -> Result<&[u8], FormatError> {
    Ok(split_version(file_content)?.1)
}

/// Atomically and durably replaces `path` with the version record and `parts`, unless `lock` has
/// lost the directory.
///
/// Returns the new file, positioned at its end.
pub(super) fn replace_file(
    lock: &DirectoryLock,
    path: &Path,
    parts: &[impl AsRef<[u8]>],
) -> io::Result<File> {
    lock.check_ownership()?;
    files::replace_file(path, |file| {
        file.write_all(&encode_record(&FORMAT_VERSION))?;
        for chunk in parts
            .iter()
            .flat_map(|part| part.as_ref().chunks(SYNC_STEP_BYTES))
        {
            file.write_all(chunk)?;
            if chunk.len() == SYNC_STEP_BYTES {
                file.sync_data()?;
            }
        }
        Ok(lock.check_ownership()?)
    })
}
