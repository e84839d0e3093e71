//! Checksummed records, the unit of every file in a replica's data directory.
//!
//! The framing is that of [`cep_store::checksummed_record`], and every body is one encoded value.
//! The first record of a file is its format version.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use cep_store::checksummed_record::{RECORD_HEADER_BYTES, append_record, parse_record};
use cep_store::{directory_lock::DirectoryLock, files};
use serde::{Serialize, de::DeserializeOwned};

/// The version of the identity, log and snapshot formats, including the commands and the state.
/// Earlier versions are read too: they have fewer commands and log operations, and other encodings of the state.
pub(super) const FORMAT_VERSION: u32 = 6;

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
    replace_file_with(lock, path, |writer| {
        (parts.iter()).try_for_each(|part| writer.append(part.as_ref()))
    })
}

/// Like [`replace_file`], with the parts that `write_parts` appends.
pub(super) fn replace_file_with(
    lock: &DirectoryLock,
    path: &Path,
    write_parts: impl FnOnce(&mut FileWriter) -> io::Result<()>,
) -> io::Result<File> {
    lock.check_ownership()?;
    files::replace_file(path, |file| {
        let mut writer = FileWriter { file, length: 0 };
        writer.append(&encode_record(&FORMAT_VERSION))?;
        write_parts(&mut writer)?;
        Ok(lock.check_ownership()?)
    })
}

/// A new file, which is synchronized in steps of [`SYNC_STEP_BYTES`].
pub(super) struct FileWriter<'a> {
    file: &'a mut File,
    length: usize,
}

impl FileWriter<'_> {
    pub fn get_length(&self) -> u64 {
        self.length as u64
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        for chunk in bytes.chunks(SYNC_STEP_BYTES) {
            self.file.write_all(chunk)?;
            self.length += chunk.len();
            if self.length % SYNC_STEP_BYTES < chunk.len() {
                self.file.sync_data()?;
            }
        }
        Ok(())
    }

    /// Replaces bytes that have been appended.
    pub fn overwrite(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }
}
