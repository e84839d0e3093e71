//! The write-ahead log file and the thread that appends to it.
//!
//! Each record is one group commit: a list of [`LogOperation`]s, followed by one fdatasync. Only
//! the last record can therefore be torn by a power loss. A request's callback runs after its sync.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use openraft::storage::IOFlushed;
use serde::{Deserialize, Serialize};

use super::record::{self, FormatError};
use crate::raft::types::{Entry, LogId, TypeConfig, Vote, estimate_entry_bytes};

/// A record is closed once its entries reach this size.
const MAX_RECORD_BYTES: u64 = 64 << 20;

/// One change to the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum LogOperation {
    SaveVote(Vote),
    Append(Entry),
    /// Removes the entries at and after this index.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
}

/// The readable prefix of a log file.
#[derive(Default)]
pub(super) struct ParsedLog {
    pub operations: Vec<LogOperation>,
    /// Whether a record other than the last is damaged.
    pub is_corrupt: bool,
}

pub(super) fn parse_log(file_content: &[u8]) -> Result<ParsedLog, FormatError> {
    let mut log = ParsedLog::default();
    let mut bytes = match record::skip_version(file_content) {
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
    log.is_corrupt = (1..bytes.len()).any(|start| record::split_record(&bytes[start..]).is_some());
    Ok(log)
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
    path: &Path,
    operations: &[LogOperation],
) -> io::Result<mpsc::Sender<WriteRequest>> {
    let writer = LogWriter {
        file: rewrite_log(path, operations)?,
        path: path.to_owned(),
        failure: None,
    };
    let (sender, receiver) = mpsc::channel();
    let builder = thread::Builder::new().name("raft-log".to_owned());
    builder.spawn(move || writer.run(receiver))?;
    Ok(sender)
}

struct LogWriter {
    file: File,
    path: PathBuf,
    /// After a failed write or sync the content of the file is unknown, so nothing more is written.
    failure: Option<String>,
}

impl LogWriter {
    fn run(mut self, receiver: mpsc::Receiver<WriteRequest>) {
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
                && let Err(error) = self.write_operations(&operations, is_rewrite)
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
        if is_rewrite {
            self.file = rewrite_log(&self.path, operations)?;
            return Ok(());
        }
        encode_records(operations).iter().try_for_each(|record| {
            self.file.write_all(record)?;
            cep_store::files::sync_file(&self.file)
        })
    }
}

/// Replaces the file. A final empty record keeps damage to the others from looking like a torn write.
fn rewrite_log(path: &Path, operations: &[LogOperation]) -> io::Result<File> {
    let mut records = encode_records(operations);
    records.push(record::encode_record(&Vec::<LogOperation>::new()));
    record::replace_file(path, &records)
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
