//! An open file of a holder, and what the kernel tells about its pages in the page cache.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::Advice;
use rustix::io::{Errno, ReadWriteFlags};

/// The number of `cachestat` on all architectures but Alpha and MIPS. It exists since Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

thread_local! {
    static CALL_CLOCK: RefCell<Option<Arc<CallClock>>> = const { RefCell::new(None) };
}

/// What a read may wait for. A read that would exceed its mode fails with
/// [`ErrorKind::WouldBlock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// Nothing, so that it can run on an event loop.
    Nonblocking,
    /// Anything but published bytes that are known to be outside the page cache.
    Cached,
    Blocking,
}

/// The time at which a thread's last read returned. It tells one blocked call from many slow ones.
pub struct CallClock(Mutex<Instant>);

impl CallClock {
    pub fn start() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Instant::now())))
    }

    /// Runs `work`, and restarts the clock after each of its reads of a holder's file.
    pub fn observe_reads<T>(self: Arc<Self>, work: impl FnOnce() -> T) -> T {
        CALL_CLOCK.set(Some(self));
        restart_call_clock();
        let result = work();
        CALL_CLOCK.set(None);
        result
    }

    pub fn get_start_time(&self) -> Instant {
        *self.0.lock()
    }
}

pub(super) fn restart_call_clock() {
    CALL_CLOCK.with_borrow(|clock| {
        if let Some(clock) = clock {
            *clock.0.lock() = Instant::now();
        }
    });
}

/// Returns whether `error` comes from the medium. Each repetition of its read may take many seconds.
pub(super) fn is_disk_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// A source of positioned reads.
pub(super) trait ReadAt {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()>;
}

impl ReadAt for File {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        let result = self.read_exact_at(buffer, position);
        restart_call_clock();
        result
    }
}

/// A published file or a tree file, open for reading.
pub struct OpenFile {
    file: File,
    path: Arc<Path>,
    device: u64,
    inode: u64,
    /// Whether `path` is known to have contained no symbolic link.
    has_canonical_path: bool,
    is_in_memory: bool,
    /// Each of these is cleared by the first call that shows otherwise.
    has_cachestat: AtomicBool,
    has_nowait: AtomicBool,
    /// Whether `path` is known to lead to another file now.
    pub(super) is_replaced: AtomicBool,
}

impl OpenFile {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        Ok(Self {
            path: path.into(),
            device: metadata.dev(),
            inode: metadata.ino(),
            has_canonical_path: std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))
                .is_ok_and(|target| target == path),
            is_in_memory: rustix::fs::fstatfs(&file)
                .is_ok_and(|status| status.f_type == libc::TMPFS_MAGIC),
            has_cachestat: AtomicBool::new(true),
            has_nowait: AtomicBool::new(true),
            is_replaced: AtomicBool::new(false),
            file,
        })
    }

    pub fn path(&self) -> &Arc<Path> {
        &self.path
    }

    pub fn device(&self) -> u64 {
        self.device
    }

    pub fn inode(&self) -> u64 {
        self.inode
    }

    /// Returns whether this is certainly the file that was published at its path with `inode`.
    pub(super) fn is_original(&self, inode: u64) -> bool {
        self.has_canonical_path && self.inode == inode
    }

    /// Brings `positions` into the page cache, by reading them into `buffer`. Returns false if they
    /// were cached already, or are no longer needed.
    pub(super) fn prefetch(&self, positions: Range<u64>, buffer: &mut Vec<u8>) -> io::Result<bool> {
        if self.is_replaced.load(Ordering::Relaxed)
            || self.is_cached(positions.clone()) == Some(true)
        {
            return Ok(false);
        }
        // The kernel's read-ahead would continue each stream in small reads of its own.
        let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::Random);
        let length = (positions.end - positions.start) as usize;
        buffer.resize(buffer.len().max(length), 0);
        self.file
            .fill_buffer(&mut buffer[..length], positions.start)?;
        // Some file systems bypass the page cache, and an overlay uses that of another inode.
        if self.count_cached_pages(positions) == Some(0) {
            self.has_cachestat.store(false, Ordering::Relaxed);
            if !self.has_nowait.load(Ordering::Relaxed) {
                let _ = rustix::fs::fadvise(&self.file, 0, None, Advice::Normal);
            }
        }
        Ok(true)
    }

    pub(super) fn supports_nonblocking_reads(&self) -> bool {
        self.is_in_memory || self.has_nowait.load(Ordering::Relaxed)
    }

    pub(super) fn with_mode(&self, mode: ReadMode) -> ModalReader<'_> {
        ModalReader { file: self, mode }
    }

    /// Returns whether all of the nonempty `positions` are in the page cache, if the kernel tells.
    fn is_cached(&self, positions: Range<u64>) -> Option<bool> {
        let page_bytes = rustix::param::page_size() as u64;
        let page_count = positions.end.div_ceil(page_bytes) - positions.start / page_bytes;
        Some(self.count_cached_pages(positions)? >= page_count)
    }

    /// Unlike a read with `RWF_NOWAIT`, this starts no I/O.
    #[expect(unsafe_code, reason = "no safe binding has cachestat")]
    pub(super) fn count_cached_pages(&self, positions: Range<u64>) -> Option<u64> {
        if !self.has_cachestat.load(Ordering::Relaxed) {
            return None;
        }
        let range = [positions.start, positions.end - positions.start];
        let mut counts = [0_u64; 5];
        let descriptor = self.file.as_raw_fd();
        // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`.
        let status = unsafe {
            libc::syscall(
                SYS_CACHESTAT,
                descriptor,
                range.as_ptr(),
                counts.as_mut_ptr(),
                0,
            )
        };
        if status != 0 {
            self.has_cachestat.store(false, Ordering::Relaxed);
            return None;
        }
        Some(counts[0])
    }

    /// Returns whether `buffer` was filled without waiting, or none if the file system cannot tell.
    fn read_without_waiting(&self, buffer: &mut [u8], position: u64) -> Option<bool> {
        if !self.has_nowait.load(Ordering::Relaxed) {
            return None;
        }
        let length = buffer.len();
        let buffers = &mut [IoSliceMut::new(buffer)];
        let result = rustix::io::preadv2(&self.file, buffers, position, ReadWriteFlags::NOWAIT);
        restart_call_clock();
        match result {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL) => {
                self.has_nowait.store(false, Ordering::Relaxed);
                None
            }
            result => Some(result == Ok(length)),
        }
    }
}

/// Reads an [`OpenFile`] in a [`ReadMode`].
pub(super) struct ModalReader<'a> {
    file: &'a OpenFile,
    mode: ReadMode,
}

impl ReadAt for ModalReader<'_> {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        let Self { file, mode } = *self;
        let positions = position..position + buffer.len() as u64;
        if file.is_in_memory || mode == ReadMode::Blocking {
            return file.file.fill_buffer(buffer, position);
        }
        if file.is_cached(positions) == Some(false) {
            return Err(ErrorKind::WouldBlock.into());
        }
        match file.read_without_waiting(buffer, position) {
            Some(true) => Ok(()),
            None if mode == ReadMode::Cached => file.file.fill_buffer(buffer, position),
            _ => Err(ErrorKind::WouldBlock.into()),
        }
    }
}
