//! The write-ahead log file and the thread that appends to it.
//!
//! Each record is one group commit: a list of [`LogOperation`]s, followed by one fdatasync. Only
//! the last record can therefore be torn by a power loss. A request's callback runs after its sync.
//!
//! Damage to the end of the file looks like a torn record, so a header has the length that is known
//! to be synced. The only replica of a cluster updates it before each callback. The others need not,
//! because the recovery rule restores whatever their logs lose. The header is in this file, and at
//! its start, so that a backup of a running replica copies it before the records that it covers.

use std::{
    fs::File,
    io::{self, Seek, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak, mpsc},
    thread,
};

use cep_core::recovery::EpochRecord;
use cep_store::{
    checksummed_record::RECORD_HEADER_BYTES, directory_lock::DirectoryLock, files::sync_file,
};
use openraft::storage::IOFlushed;
use serde::{Deserialize, Serialize};

use super::record::{self, FormatError};
use super::write_monitor::WriteMonitor;
use crate::raft::types::{Entry, LogId, TypeConfig, Vote, estimate_entry_bytes};

/// A record is closed once its entries reach this size.
const MAX_RECORD_BYTES: u64 = 64 << 20;
/// The header's records, which are overwritten in turn. A torn write or copy leaves one intact.
const LENGTH_SLOT_COUNT: usize = 2;
const LENGTH_SLOT_BYTES: usize = RECORD_HEADER_BYTES + size_of::<u64>();
/// The first format version whose log has the header.
const MIN_HEADER_VERSION: u32 = 3;

/// One change to the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum LogOperation {
    SaveVote(Vote),
    Append(Entry),
    /// Removes the entries at and after this index.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    SaveEpoch(EpochRecord),
}

/// The readable prefix of a log file.
#[derive(Default)]
pub(super) struct ParsedLog {
    pub operations: Vec<LogOperation>,
    /// Whether a record is damaged that is known to have been synced.
    pub is_corrupt: bool,
}

pub(super) fn parse_log(file_content: &[u8]) -> Result<ParsedLog, FormatError> {
    let mut log = ParsedLog::default();
    let (synced_length, mut bytes) = match split_header(file_content) {
        Err(FormatError::Corrupt) => {
            log.is_corrupt = true;
            return Ok(log);
        }
        result => result?,
    };
    while let Some((body, rest)) = record::split_record(bytes) {
        log.operations
            .extend(cep_messages::decode::<Vec<LogOperation>>(body)?);
        bytes = rest;
    }
    let intact_length = (file_content.len() - bytes.len()) as u64;
    if intact_length < synced_length {
        tracing::warn!(intact_length, synced_length, "the log lacks synced records");
        // `tar` and `rsync` fix a file's length before they read its header. Their copy of a
        // growing log is an older log, which ends with a whole record.
        log.is_corrupt = !bytes.is_empty() || log.operations.is_empty();
    } else {
        log.is_corrupt =
            (1..bytes.len()).any(|start| record::split_record(&bytes[start..]).is_some());
    }
    Ok(log)
}

/// Returns the synced length in the header of `file_content`, and the bytes after the header.
fn split_header(file_content: &[u8]) -> Result<(u64, &[u8]), FormatError> {
    let (version, bytes) = record::split_version(file_content)?;
    if version < MIN_HEADER_VERSION {
        return Ok((0, bytes));
    }
    let (slots, rest) = bytes
        .split_at_checked(LENGTH_SLOT_COUNT * LENGTH_SLOT_BYTES)
        .ok_or(FormatError::Corrupt)?;
    let lengths = (slots.chunks(LENGTH_SLOT_BYTES))
        .filter_map(|mut slot| record::take_record(&mut slot).ok())
        .map(u64::from_le_bytes);
    Ok((lengths.max().ok_or(FormatError::Corrupt)?, rest))
}

fn encode_length_slot(length: u64) -> Vec<u8> {
    record::encode_record(&length.to_le_bytes())
}

pub(super) fn get_length_slot_offset(slot: usize) -> u64 {
    (record::encode_record(&record::FORMAT_VERSION).len() + slot * LENGTH_SLOT_BYTES) as u64
}

pub(super) struct WriteRequest {
    pub operations: Vec<LogOperation>,
    /// Whether `operations` describe the whole log and replace the file.
    pub is_rewrite: bool,
    pub callback: IOFlushed<TypeConfig>,
}

/// Writes `operations` as the new content of `path`, and starts the thread that appends to it.
///
/// The rewrite also makes durable whatever was read from the page cache, which openraft assumes.
/// The thread ends when the sender is dropped. openraft bounds the number of queued requests.
pub(super) fn start_writer(
    directory_lock: &Arc<DirectoryLock>,
    path: &Path,
    operations: &[LogOperation],
    is_only_copy: bool,
    monitor: Arc<WriteMonitor>,
) -> io::Result<mpsc::Sender<WriteRequest>> {
    let writer = LogWriter {
        directory_lock: Arc::downgrade(directory_lock),
        file: rewrite_log(directory_lock, path, operations)?,
        path: path.to_owned(),
        next_length_slot: is_only_copy.then_some(0),
        failure: None,
    };
    let (sender, receiver) = mpsc::channel();
    let builder = thread::Builder::new().name("raft-log".to_owned());
    builder.spawn(move || writer.run(receiver, &monitor))?;
    Ok(sender)
}

struct LogWriter {
    /// Weak, so that the directory is free as soon as its storage is dropped.
    directory_lock: Weak<DirectoryLock>,
    file: File,
    path: PathBuf,
    /// `None` if appending does not update the header.
    next_length_slot: Option<usize>,
    /// After a failed write or sync the content of the file is unknown, so nothing more is written.
    failure: Option<String>,
}

impl LogWriter {
    fn run(mut self, receiver: mpsc::Receiver<WriteRequest>, monitor: &WriteMonitor) {
        while let Ok(first_request) = receiver.recv() {
            let (mut operations, mut callbacks, mut is_rewrite) = (Vec::new(), Vec::new(), false);
            for request in [first_request].into_iter().chain(receiver.try_iter()) {
                if request.is_rewrite {
                    operations.clear();
                    is_rewrite = true;
                }
                operations.extend(request.operations);
                callbacks.push(request.callback);
            }
            if self.failure.is_none()
                && let Err(error) =
                    monitor.run_write(|| self.write_operations(&operations, is_rewrite))
            {
                self.failure = Some(format!("cannot write {:?}: {error}", self.path));
            }
            for callback in callbacks {
                let error = self.failure.clone().map(io::Error::other);
                callback.io_completed(error.map_or(Ok(()), Err));
            }
        }
    }

    fn write_operations(
        &mut self,
        operations: &[LogOperation],
        is_rewrite: bool,
    ) -> io::Result<()> {
        let lock = self.directory_lock.upgrade();
        let lock = lock.ok_or_else(|| io::Error::other("the data directory is closed"))?;
        if is_rewrite {
            self.file = rewrite_log(&lock, &self.path, operations)?;
        } else {
            for record in encode_records(operations) {
                self.file.write_all(&record)?;
                sync_file(&self.file)?;
                self.save_synced_length()?;
            }
        }
        // A process that has taken the directory over has a new file, without these records.
        Ok(lock.check_ownership()?)
    }

    /// Needs a sync of its own: with a shared one, a power loss could keep it and tear the record.
    fn save_synced_length(&mut self) -> io::Result<()> {
        let Some(slot) = self.next_length_slot else {
            return Ok(());
        };
        self.next_length_slot = Some((slot + 1) % LENGTH_SLOT_COUNT);
        let record = encode_length_slot(self.file.stream_position()?);
        self.file
            .write_all_at(&record, get_length_slot_offset(slot))?;
        sync_file(&self.file)
    }
}

fn rewrite_log(lock: &DirectoryLock, path: &Path, operations: &[LogOperation]) -> io::Result<File> {
    let records = encode_records(operations);
    let record_bytes: usize = records.iter().map(Vec::len).sum();
    let length = get_length_slot_offset(LENGTH_SLOT_COUNT) + record_bytes as u64;
    let mut parts = vec![encode_length_slot(length); LENGTH_SLOT_COUNT];
    parts.extend(records);
    record::replace_file(lock, path, &parts)
}

fn encode_records(operations: &[LogOperation]) -> Vec<Vec<u8>> {
    let mut record_bytes = 0;
    let closes_record = |operation: &LogOperation| {
        if let LogOperation::Append(entry) = operation {
            record_bytes += estimate_entry_bytes(entry);
        }
        let is_full = record_bytes >= MAX_RECORD_BYTES;
        if is_full {
            record_bytes = 0;
        }
        is_full
    };
    let groups = operations.split_inclusive(closes_record);
    groups.map(|group| record::encode_record(&group)).collect()
}
