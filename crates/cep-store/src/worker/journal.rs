//! An append-only sequence of checksummed records, in a file or in memory.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::error::StoreError;
use crate::checksummed_record::{
    RECORD_HEADER_BYTES, parse_record, scan_readable_records, scan_records,
};
use crate::files::sync_file;
use crate::holder::progress::record_progress;
use crate::io_error::IoContext;

/// Exceeds the record of the largest block: 65,536 isolated leaves with their edges and hashes.
const MAX_RECORD_BYTES: usize = 64 << 20;

/// The position of a record, header included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location {
    pub offset: u64,
    pub length: u32,
}

pub(super) struct Journal {
    file: Option<(File, PathBuf)>,
    tail: Mutex<Tail>,
}

/// The records that are not in the file, because it is closed or a write has failed.
#[derive(Default)]
struct Tail {
    offset: u64,
    bytes: Vec<u8>,
    /// The records of a journal without a file, by offset.
    records: HashMap<u64, Box<[u8]>>,
    /// The end of the records of earlier runs and of those whose payload is durable.
    synced_offset: u64,
    /// Whether nothing more is written to the file.
    is_closed: bool,
}

impl Journal {
    pub fn in_memory() -> Self {
        Self {
            file: None,
            tail: Mutex::default(),
        }
    }

    /// Calls `visit` with the body of each intact record of `file`. New records overwrite whatever
    /// follows the last of them, unless a part of the file is unreadable.
    pub fn replay(
        file: File,
        path: &Path,
        skips_unreadable_pages: bool,
        mut visit: impl FnMut(Location, &[u8]),
    ) -> Result<Self, StoreError> {
        let scan = if skips_unreadable_pages {
            scan_readable_records
        } else {
            scan_records
        };
        let offset = scan(&file, MAX_RECORD_BYTES, |offset, body: &[u8]| {
            let length = (RECORD_HEADER_BYTES + body.len()) as u32;
            visit(Location { offset, length }, body);
            record_progress();
        });
        let offset = offset.context("read", path)?;
        Ok(Self {
            file: Some((file, path.to_owned())),
            tail: Mutex::new(Tail {
                offset,
                synced_offset: offset,
                ..Tail::default()
            }),
        })
    }

    /// Appends `records` of the given `lengths`, which include their headers, and returns the offset of
    /// the first. They survive this process at once.
    pub fn append(
        &self,
        mut records: &[u8],
        lengths: impl Iterator<Item = u32>,
    ) -> Result<u64, StoreError> {
        let tail = &mut *self.tail.lock();
        let offset = tail.offset + tail.bytes.len() as u64;
        let Some((file, path)) = &self.file else {
            for length in lengths {
                let record;
                (record, records) = records.split_at(length as usize);
                tail.records.insert(tail.offset, record.into());
                tail.offset += u64::from(length);
            }
            tail.synced_offset = tail.offset;
            return Ok(offset);
        };
        if tail.is_closed || !tail.bytes.is_empty() {
            tail.bytes.extend_from_slice(records);
            return self.write_tail(tail).map(|()| offset);
        }
        let result = file.write_all_at(records, offset);
        match result {
            Ok(()) => tail.offset += records.len() as u64,
            Err(_) => tail.bytes.extend_from_slice(records),
        }
        Ok(result.context("write", path).map(|()| offset)?)
    }

    fn write_tail(&self, tail: &mut Tail) -> Result<(), StoreError> {
        if let Some((file, path)) = &self.file
            && !tail.is_closed
        {
            let result = file.write_all_at(&tail.bytes, tail.offset);
            result.context("write", path)?;
            tail.offset += tail.bytes.len() as u64;
            tail.bytes.clear();
        }
        Ok(())
    }

    pub fn count_unsynced_bytes(&self) -> u64 {
        let tail = self.tail.lock();
        tail.offset - tail.synced_offset
    }

    /// Returns the body of the record at `location`.
    pub fn read(&self, location: Location) -> io::Result<Vec<u8>> {
        let Some((file, _)) = &self.file else {
            let tail = self.tail.lock();
            let record = tail.records.get(&location.offset);
            return Ok(record.ok_or(io::ErrorKind::NotFound)?[RECORD_HEADER_BYTES..].to_vec());
        };
        let length = location.length as usize;
        let buffered = {
            let tail = self.tail.lock();
            let start = location.offset.checked_sub(tail.offset);
            start.map(|start| tail.bytes[start as usize..][..length].to_vec())
        };
        let mut record = buffered.unwrap_or_default();
        if record.is_empty() {
            record.resize(length, 0);
            file.read_exact_at(&mut record, location.offset)?;
            parse_record(&record).ok_or(io::ErrorKind::InvalidData)?;
        }
        record.drain(..RECORD_HEADER_BYTES);
        Ok(record)
    }

    /// Returns the error for a [`Self::read`] that has failed with `cause`.
    pub fn describe_read_error(&self, cause: io::Error) -> StoreError {
        let path = self.file.as_ref().map_or(Path::new(""), |(_, path)| path);
        let Err(error) = Err::<Infallible, _>(cause).context("read", path);
        error.into()
    }

    /// Frees the record at `location` of a journal in memory.
    pub fn discard(&self, location: Location) {
        self.tail.lock().records.remove(&location.offset);
    }

    /// Repeats a failed write, and returns the end offset of the records.
    pub fn flush(&self) -> Result<u64, StoreError> {
        let mut tail = self.tail.lock();
        self.write_tail(&mut tail)?;
        Ok(tail.offset)
    }

    /// Flushes the records, and keeps later ones out of the file.
    pub fn close(&self) {
        let mut tail = self.tail.lock();
        // No caller has been told that these records are durable; saving them only avoids a refetch.
        let _ = self.write_tail(&mut tail);
        tail.is_closed = true;
    }

    /// Makes the records before `flushed_offset` durable. Their payload must be durable already.
    pub fn sync(&self, flushed_offset: u64) -> Result<(), StoreError> {
        if let Some((file, path)) = &self.file {
            sync_file(file).context("fsync", path)?;
        }
        self.tail.lock().synced_offset = flushed_offset;
        Ok(())
    }

    /// Removes the records since the last `sync` from the file, and keeps later ones out of it.
    ///
    /// A rerun then does not depend on the eviction of their unwritten pages, which is only advice.
    pub fn discard_unsynced(&self) {
        let mut tail = self.tail.lock();
        tail.is_closed = true;
        if let Some((file, path)) = &self.file
            && let Err(error) = file.set_len(tail.synced_offset)
        {
            tracing::warn!(
                ?path,
                "cannot remove the records of a failed fsync: {error}"
            );
        }
    }
}

impl Drop for Journal {
    fn drop(&mut self) {
        self.close();
    }
}
