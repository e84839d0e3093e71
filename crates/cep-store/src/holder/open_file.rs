//! An open file of a holder, and what the kernel tells about its pages in the page cache.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::{Advice, CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

use crate::IoErrorClass;
use crate::filesystem::{DirectFile, is_local_filesystem};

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
    /// Like [`Self::Cached`], for one of the many blocks of a pull. A download of many small files
    /// reads none twice, so they do not evict other open files.
    Batched,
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
    IoErrorClass::classify_error(error) == IoErrorClass::Unreadable
}

/// A source of positioned reads.
pub(super) trait ReadAt {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()>;

    /// Appends the bytes at `positions` to `output`.
    fn append_bytes(&self, positions: Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        let start = output.len();
        output.resize(start + (positions.end - positions.start) as usize, 0);
        self.fill_buffer(&mut output[start..], positions.start)
    }
}

impl ReadAt for File {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        let result = self.read_exact_at(buffer, position);
        restart_call_clock();
        result
    }
}

impl ReadAt for DirectFile {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        self.read_exact_at(buffer, position)
    }
}

/// A published file or a tree file, open for reading.
pub struct ReadableFile {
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

/// Opens `path`, and returns whether it is known to have contained no symbolic link.
fn open_and_check_path(path: &Path) -> io::Result<(File, bool)> {
    let (flags, resolve_flags) = (OFlags::RDONLY | OFlags::CLOEXEC, ResolveFlags::NO_SYMLINKS);
    let open = || rustix::fs::openat2(CWD, path, flags, Mode::empty(), resolve_flags);
    match rustix::io::retry_on_intr(open) {
        Ok(file) => Ok((file.into(), true)),
        // `openat2` exists since Linux 5.6, and some sandboxes refuse it.
        Err(Errno::LOOP | Errno::NOSYS | Errno::PERM) => {
            let file = File::open(path)?;
            let target = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
            Ok((file, target.is_ok_and(|target| target == path)))
        }
        Err(error) => Err(error.into()),
    }
}

impl ReadableFile {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let (file, has_canonical_path) = open_and_check_path(path)?;
        let status = rustix::fs::fstat(&file)?;
        // tmpfs has no block device.
        let is_in_memory = rustix::fs::major(status.st_dev) == 0
            && rustix::fs::fstatfs(&file).is_ok_and(|status| status.f_type == libc::TMPFS_MAGIC);
        Ok(Self {
            path: path.into(),
            device: status.st_dev,
            inode: status.st_ino,
            has_canonical_path,
            is_in_memory,
            has_cachestat: AtomicBool::new(true),
            has_nowait: AtomicBool::new(true),
            is_replaced: AtomicBool::new(false),
            file,
        })
    }

    pub fn path(&self) -> &Arc<Path> {
        &self.path
    }

    pub(super) fn as_file(&self) -> &File {
        &self.file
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

    /// Returns false only if a read of `positions` would certainly come from the disk.
    pub(super) fn may_have_cached_pages(&self, positions: Range<u64>) -> bool {
        // Stacked file systems keep the pages with another inode.
        !is_local_filesystem(&self.file) || self.count_cached_pages(positions) != Some(0)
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

    /// Appends the bytes at `positions` to `output`, unless that would wait for the disk. Returns whether
    /// it has, or none if the file system cannot tell. Zeroing `output` first would add half to the cost.
    #[expect(
        unsafe_code,
        reason = "no safe binding of preadv2 takes uninitialized memory"
    )]
    fn append_without_waiting(&self, positions: Range<u64>, output: &mut Vec<u8>) -> Option<bool> {
        if !self.has_nowait.load(Ordering::Relaxed) {
            return None;
        }
        let length = (positions.end - positions.start) as usize;
        output.reserve(length);
        let buffer = libc::iovec {
            iov_base: output.spare_capacity_mut().as_mut_ptr().cast(),
            iov_len: length,
        };
        let flags = if self.is_in_memory {
            0
        } else {
            libc::RWF_NOWAIT
        };
        let (low, high) = (positions.start as usize, (positions.start >> 32) as usize);
        let descriptor = self.file.as_raw_fd() as usize;
        // SAFETY: `buffer` lies within the capacity of `output`. Older C libraries have no wrapper.
        let result = unsafe {
            libc::syscall(
                libc::SYS_preadv2,
                descriptor,
                &buffer,
                1_usize,
                low,
                high,
                flags,
            )
        };
        let error = (result < 0).then(|| Errno::from_io_error(&io::Error::last_os_error()));
        restart_call_clock();
        if let Some(Some(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL)) = error {
            self.has_nowait.store(false, Ordering::Relaxed);
            return None;
        }
        let is_complete = usize::try_from(result) == Ok(length);
        if is_complete {
            // SAFETY: the kernel has written that many bytes.
            unsafe { output.set_len(output.len() + length) };
        }
        Some(is_complete)
    }
}

/// Reads a [`ReadableFile`] in a [`ReadMode`].
pub(super) struct ModalReader<'a> {
    file: &'a ReadableFile,
    mode: ReadMode,
}

impl ReadAt for ModalReader<'_> {
    fn fill_buffer(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        if self.file.is_in_memory || self.mode == ReadMode::Blocking {
            return self.file.file.fill_buffer(buffer, position);
        }
        let mut bytes = Vec::new();
        self.append_bytes(position..position + buffer.len() as u64, &mut bytes)?;
        buffer.copy_from_slice(&bytes);
        Ok(())
    }

    fn append_bytes(&self, positions: Range<u64>, output: &mut Vec<u8>) -> io::Result<()> {
        let Self { file, mode } = *self;
        if mode == ReadMode::Blocking {
            return file.file.append_bytes(positions, output);
        }
        if !file.is_in_memory && file.is_cached(positions.clone()) == Some(false) {
            return Err(ErrorKind::WouldBlock.into());
        }
        match file.append_without_waiting(positions.clone(), output) {
            Some(true) => Ok(()),
            _ if file.is_in_memory => file.file.append_bytes(positions, output),
            None if mode != ReadMode::Nonblocking => file.file.append_bytes(positions, output),
            _ => Err(ErrorKind::WouldBlock.into()),
        }
    }
}
