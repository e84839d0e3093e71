//! Reads with `O_DIRECT`, which show what the disk has and leave the page cache as it is.
//!
//! After a failed writeback, Linux keeps the pages as clean, and returns the error to only one later
//! sync of any process. A successful sync of a descriptor that was opened after a write therefore
//! does not prove that the disk has the bytes. Only such a read does.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Once;

use crate::files::evict_clean_pages;

/// The alignment of the address, the position and the length of a read.
const ALIGNMENT_BYTES: u64 = 4096;
/// The kernel reads nothing ahead, so a read of the first size is extended to the second.
const MIN_SEQUENTIAL_BYTES: u64 = 64 << 10;
const READ_AHEAD_BYTES: u64 = 4 << 20;

/// A file that is read without the page cache, as far as its file system supports that.
pub struct DirectFile {
    direct: Option<File>,
    buffered: File,
    /// Precedes the first buffered read, which then reaches the disk unless a process maps the pages.
    eviction: Once,
    /// Nothing is read ahead beyond this position.
    end_position: u64,
    window: RefCell<Window>,
}

/// The result of the last direct read.
#[derive(Default)]
struct Window {
    positions: Range<u64>,
    buffer: Vec<u8>,
    /// The index in `buffer` of the first of `positions`.
    start_index: usize,
}

impl DirectFile {
    pub fn open(path: &Path, end_position: u64) -> io::Result<Self> {
        let direct = match File::options()
            .read(true)
            .custom_flags(libc::O_DIRECT)
            .open(path)
        {
            Err(error) if is_unsupported(&error) => None,
            result => Some(result?),
        };
        Ok(Self {
            direct,
            buffered: File::open(path)?,
            eviction: Once::new(),
            end_position,
            window: RefCell::default(),
        })
    }

    fn read_directly(&self, file: &File, output: &mut [u8], start: u64) -> io::Result<()> {
        let (mut window, end) = (self.window.borrow_mut(), start + output.len() as u64);
        let is_loaded =
            |window: &Window| window.positions.start <= start && end <= window.positions.end;
        if !is_loaded(&window) && end - start >= MIN_SEQUENTIAL_BYTES {
            // An error may concern only later bytes.
            let _ = window.load_range(
                file,
                start..self.end_position.min(start + READ_AHEAD_BYTES).max(end),
            );
        }
        if !is_loaded(&window) {
            window.load_range(file, start..end)?;
        }
        if !is_loaded(&window) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let index = window.start_index + (start - window.positions.start) as usize;
        output.copy_from_slice(&window.buffer[index..index + output.len()]);
        Ok(())
    }

    /// Fails if the file ends before `buffer` is full.
    pub fn read_exact_at(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        let result = self
            .direct
            .as_ref()
            .map(|file| self.read_directly(file, buffer, position));
        // The kernel shortens a read if a FUSE server refuses a later chunk of it as unaligned.
        let is_inconclusive = |error: &io::Error| {
            is_unsupported(error) || error.kind() == io::ErrorKind::UnexpectedEof
        };
        let result = result.filter(|result| !result.as_ref().is_err_and(is_inconclusive));
        result.unwrap_or_else(|| {
            (self.eviction).call_once(|| drop(evict_clean_pages(&self.buffered)));
            self.buffered.read_exact_at(buffer, position)
        })
    }
}

impl Window {
    /// Reads the aligned range around `positions`, up to the end of `file`.
    fn load_range(&mut self, file: &File, positions: Range<u64>) -> io::Result<()> {
        let start = positions.start / ALIGNMENT_BYTES * ALIGNMENT_BYTES;
        let length = (positions.end.next_multiple_of(ALIGNMENT_BYTES) - start) as usize;
        self.buffer.resize(length + ALIGNMENT_BYTES as usize, 0);
        self.start_index = self.buffer.as_ptr().align_offset(ALIGNMENT_BYTES as usize);
        self.positions = start..start;
        self.positions.end +=
            file.read_at(&mut self.buffer[self.start_index..][..length], start)? as u64;
        Ok(())
    }
}

fn is_unsupported(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidInput | io::ErrorKind::Unsupported
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unaligned_reads_return_the_content_up_to_the_end_of_the_file() {
        let content: Vec<u8> = (0..5_000_001).map(|index| (index % 251) as u8).collect();
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        std::fs::write(&path, &content).unwrap();
        let file = DirectFile::open(&path, 4_500_000).unwrap();

        for range in [
            1..2,
            4095..300_000,
            300_000..300_001,
            4_100_000..5_000_001,
            7..9,
        ] {
            let mut actual = vec![0; range.len()];
            file.read_exact_at(&mut actual, range.start as u64).unwrap();
            assert!(actual == content[range.clone()], "{range:?}");
        }
        assert!(file.read_exact_at(&mut [0; 2], 5_000_000).is_err());
    }
}
