//! A payload that is one file. It has its final length from the start.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cep_layout::{RangeSet, intersect_ranges};
use rustix::io::Errno;

use super::error::StoreError;
use super::fingerprint::Fingerprint;
use super::huge_pages::HugePages;
use super::state::{is_file_at, open_for_update};
use super::write_hints::{MIN_EARLY_WRITEBACK_FILE_BYTES, prepare_file, write_and_start_writeback};
use super::write_monitor::{MIN_MONITORED_BYTES, OwnAccess, WriteMonitor};
use crate::files::{evict_cached_pages, evict_clean_pages, sync_file};
use crate::filesystem::has_other_writer;
use crate::io_error::IoContext;

pub(super) struct PackedPayload {
    file: File,
    /// The file's path when it was opened.
    path: PathBuf,
    length: u64,
    huge_pages: Option<HugePages>,
    monitor: Option<WriteMonitor>,
}

impl PackedPayload {
    pub fn new(file: File, path: PathBuf, length: u64) -> Self {
        Self {
            file,
            path,
            length,
            huge_pages: None,
            monitor: None,
        }
    }

    pub fn open_for_update(path: &Path, length: u64) -> Result<Self, StoreError> {
        let file = open_for_update(path)?;
        file.set_len(length).context("resize", path)?;
        Ok(Self {
            huge_pages: prepare_file(&file, length),
            ..Self::new(file, path.to_owned(), length)
        })
    }

    pub fn start_monitor(&mut self) {
        if self.length >= MIN_MONITORED_BYTES {
            let monitor = WriteMonitor::start(OwnAccess::OneDescriptor);
            self.monitor = monitor.filter(|monitor| monitor.add_file(&self.file));
        }
    }

    pub fn is_monitored(&self) -> bool {
        self.monitor.is_some()
    }

    pub fn has_only_own_writes(&self) -> bool {
        self.monitor.as_ref().is_some_and(|monitor| {
            has_other_writer(&self.file) == Some(false) && !monitor.has_foreign_event()
        })
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> Result<(), StoreError> {
        let result = match &self.huge_pages {
            Some(huge_pages) => huge_pages.write(&self.file, offset, data),
            None if self.length < MIN_EARLY_WRITEBACK_FILE_BYTES => {
                self.file.write_all_at(data, offset)
            }
            None => write_and_start_writeback(&self.file, offset, data),
        };
        Ok(result.context("write", &self.path)?)
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// Appends the bytes at `offsets` to `output`. Zeroing it first would add half to the cost.
    #[expect(
        unsafe_code,
        reason = "no safe call reads into a part of the spare capacity"
    )]
    pub fn append_bytes(&self, mut offsets: Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        while !offsets.is_empty() {
            let length = (offsets.end - offsets.start) as usize;
            output.reserve(length);
            let buffer = &mut output.spare_capacity_mut()[..length];
            let byte_count = match rustix::io::pread(&self.file, buffer, offsets.start) {
                Ok(([], _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok((bytes, _)) => bytes.len(),
                Err(Errno::INTR) => 0,
                Err(error) => return Err(error.into()),
            };
            // SAFETY: the kernel has initialized that many bytes of the spare capacity.
            unsafe { output.set_len(output.len() + byte_count) };
            offsets.start += byte_count as u64;
        }
        Ok(())
    }

    pub fn evict_cached_pages(&self, report_failure: impl Fn()) -> Result<(), StoreError> {
        Ok(evict_cached_pages(&self.file, report_failure).context("fsync", &self.path)?)
    }

    pub fn release_pages(&self) {
        let _ = evict_clean_pages(&self.file);
    }

    /// Returns the length on the disk, or `None` unless this is a regular file.
    pub fn get_file_length(&self) -> Result<Option<u64>, StoreError> {
        let metadata = self.file.metadata().context("stat", &self.path)?;
        Ok(metadata.is_file().then_some(metadata.len()))
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        // Later writes would hide a truncation behind a hole of zeros.
        if self.find_defect()?.is_some() {
            let path = self.path.clone();
            return Err(StoreError::StateChanged { path });
        }
        Ok(sync_file(&self.file).context("fsync", &self.path)?)
    }

    /// Returns `None` if the file has a defect.
    pub fn read_fingerprint(&self) -> Result<Option<Fingerprint>, StoreError> {
        let status = rustix::fs::fstat(&self.file).context("stat", &self.path)?;
        Ok(self
            .find_defect()?
            .is_none()
            .then(|| Fingerprint::of_file(&status)))
    }

    /// Describes a difference between the file's type or length and those of the output.
    pub fn find_defect(&self) -> Result<Option<String>, StoreError> {
        let metadata = self.file.metadata().context("stat", &self.path)?;
        if !metadata.is_file() || !is_file_at(&self.file, &self.path)? {
            return Ok(Some("it is not the expected regular file".to_owned()));
        }
        let (actual, expected) = (metadata.len(), self.length);
        Ok((actual != expected).then(|| format!("it has {actual} bytes; expected {expected}")))
    }
}

/// A partial packed output, read by the packed offsets of the complete one.
pub(super) struct PartialPayload {
    file: PackedPayload,
    /// Each run of packed offsets, and its position in `file`.
    runs: Vec<(Range<u64>, u64)>,
    /// Whether a read leaves absent bytes as they are in its buffer, instead of failing.
    pub skips_absent_bytes: bool,
}

impl PartialPayload {
    pub fn new(file: PackedPayload, packed_offsets: &RangeSet) -> Self {
        let runs = packed_offsets.iter().scan(0, |end, run| {
            let position = *end;
            *end += run.end - run.start;
            Some((run, position))
        });
        let runs = runs.collect();
        Self {
            file,
            runs,
            skips_absent_bytes: false,
        }
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let index = self.runs.partition_point(|(run, _)| run.end <= offset);
        let end = offset + buffer.len() as u64;
        let runs = self.runs[index..].iter();
        let mut byte_count = 0;
        for (run, position) in runs.take_while(|(run, _)| run.start < end) {
            let common = intersect_ranges(run, &(offset..end));
            let part =
                &mut buffer[(common.start - offset) as usize..(common.end - offset) as usize];
            self.file
                .read(position + (common.start - run.start), part)?;
            byte_count += part.len();
        }
        if byte_count < buffer.len() && !self.skips_absent_bytes {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(())
    }
}
