//! Writes to stdout and stderr, which may be full pipes, files on a blocked disk, or non-blocking.
//!
//! `println!` panics when the reader of a pipe has exited. A transfer must outlive its log reader,
//! so text that cannot be written is discarded, and [`check_stdout`] reports that afterwards.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, FileType, StatxFlags, fstat, statx};
use rustix::io::Errno;
use tokio::sync::Notify;

/// How long a process that has to exit waits for its stdout or stderr.
pub const FLUSH_GRACE_PERIOD: Duration = Duration::from_secs(5);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Log lines are dropped while this many writes are pending.
const MAX_PENDING_COUNT: usize = 10_000;

/// The first failure to write to stdout, other than a closed pipe.
static STDOUT_ERROR: OnceLock<io::Error> = OnceLock::new();
/// Both streams share it, because they may be one pipe.
static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    policy: None,
    has_thread: false,
    texts: VecDeque::new(),
    pending_count: 0,
});
static TEXT_QUEUED: Condvar = Condvar::new();
static TEXT_WRITTEN: Notify = Notify::const_new();

/// The text that a thread of its own writes.
struct Queue {
    policy: Option<QueuePolicy>,
    has_thread: bool,
    texts: VecDeque<(StandardStream, Vec<u8>)>,
    /// The number of `texts`, plus one during a write.
    pending_count: usize,
}

/// Which text is queued.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueuePolicy {
    /// Text for a file, and text that a pipe may have no space for. The thread runs only while
    /// there is such text, so that thousands of workers fit on one machine.
    IfWriteMayBlock,
    /// All text. The thread starts at once.
    Always,
}

impl Queue {
    /// Starts the thread unless it runs. Returns false at the thread limit.
    fn start_thread(&mut self) -> bool {
        let thread = std::thread::Builder::new().name("cep-output".to_owned());
        self.has_thread = self.has_thread || thread.spawn(write_queue).is_ok();
        self.has_thread
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StandardStream {
    Stdout,
    Stderr,
}

impl AsFd for StandardStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Stdout => rustix::stdio::stdout(),
            Self::Stderr => rustix::stdio::stderr(),
        }
    }
}

impl StandardStream {
    /// Writes all of `bytes`, however long that takes.
    pub fn write_blocking(self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match rustix::io::write(self, bytes) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(byte_count) => bytes = &bytes[byte_count..],
                Err(Errno::INTR) => {}
                // The next write reports any failure of the descriptor.
                Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(&self, PollFlags::OUT)], None)),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Writes `text` with a single call if possible, so that the lines of processes that share a
    /// log do not interleave.
    pub fn write_text(self, text: Vec<u8>) {
        let mut queue = lock_queue();
        let may_block = queue.policy.is_some_and(|policy| {
            policy == QueuePolicy::Always
                || queue.pending_count > 0
                || text.len() > libc::PIPE_BUF
                || self.is_file()
                || !is_writable(self)
        });
        if may_block && queue.start_thread() {
            queue.texts.push_back((self, text));
            queue.pending_count += 1;
            return TEXT_QUEUED.notify_one();
        }
        drop(queue);
        self.write_or_discard(&text);
    }

    /// Returns whether a short line would wait neither for earlier text nor for a pipe's reader.
    pub fn is_idle(self) -> bool {
        lock_queue().pending_count == 0 && (self.is_file() || is_writable(self))
    }

    /// Returns whether this is a regular file. Any call on it, even `poll`, may block if its disk does.
    fn is_file(self) -> bool {
        static IS_FILE: [OnceLock<bool>; 2] = [const { OnceLock::new() }; 2];
        *IS_FILE[self as usize].get_or_init(|| {
            // The flag keeps NFS and FUSE from asking their server.
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let mode =
                statx(self, "", flags, StatxFlags::TYPE).map(|status| status.stx_mode.into());
            let mode = mode.or_else(|_| fstat(self).map(|status| status.st_mode));
            mode.is_ok_and(|mode| FileType::from_raw_mode(mode).is_file())
        })
    }

    fn write_or_discard(self, text: &[u8]) {
        if let Err(error) = self.write_blocking(text)
            && self == Self::Stdout
            && error.kind() != ErrorKind::BrokenPipe
        {
            STDOUT_ERROR.get_or_init(|| error);
        }
    }
}

/// Writes log lines.
impl io::Write for StandardStream {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        if lock_queue().pending_count < MAX_PENDING_COUNT {
            self.write_text(text.to_vec());
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Leaves text that may block to another thread from now on. The process must flush the queue before
/// it exits.
pub fn enable_queue(policy: QueuePolicy) {
    let mut queue = lock_queue();
    queue.policy = Some(policy);
    if policy == QueuePolicy::Always {
        queue.start_thread();
    }
}

/// Waits until all queued text is written.
pub async fn flush_queue() {
    loop {
        let written = TEXT_WRITTEN.notified();
        if lock_queue().pending_count == 0 {
            return;
        }
        written.await;
    }
}

/// Like [`flush_queue`], but needs no runtime, and waits for at most [`FLUSH_GRACE_PERIOD`].
pub fn flush_queue_blocking() {
    let deadline = std::time::Instant::now() + FLUSH_GRACE_PERIOD;
    while lock_queue().pending_count > 0 && std::time::Instant::now() < deadline {
        std::thread::sleep(FLUSH_POLL_INTERVAL);
    }
}

/// Fails if stdout lacks some output, for example because its disk is full.
pub fn check_stdout() -> anyhow::Result<()> {
    match STDOUT_ERROR.get() {
        Some(error) => anyhow::bail!("cannot write to stdout: {error}"),
        None => Ok(()),
    }
}

fn lock_queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_queue() {
    let mut queue = lock_queue();
    loop {
        let Some((stream, text)) = queue.texts.pop_front() else {
            if queue.policy == Some(QueuePolicy::IfWriteMayBlock) {
                queue.has_thread = false;
                return;
            }
            queue = TEXT_QUEUED
                .wait(queue)
                .unwrap_or_else(PoisonError::into_inner);
            continue;
        };
        drop(queue);
        stream.write_or_discard(&text);
        queue = lock_queue();
        queue.pending_count -= 1;
        TEXT_WRITTEN.notify_waiters();
    }
}

/// Returns whether a short write to `stream` would not block, as it does on a full pipe.
pub fn is_writable(stream: impl AsFd) -> bool {
    let mut descriptors = [PollFd::new(&stream, PollFlags::OUT)];
    poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
}
