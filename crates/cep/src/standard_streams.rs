//! Writes to stdout and stderr, which may be full pipes or in non-blocking mode.
//!
//! `println!` panics when the reader of a pipe has exited. A transfer must outlive its log reader,
//! so text that cannot be written is discarded, and [`check_stdout`] reports that afterwards.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::terminal::is_writable;

const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The first failure to write to stdout, other than a closed pipe.
static STDOUT_ERROR: OnceLock<io::Error> = OnceLock::new();
static IS_QUEUE_ENABLED: AtomicBool = AtomicBool::new(false);
/// The text for the writing thread, or `None` while there is no such thread. Both streams share it,
/// because they may be one pipe.
static QUEUE: Mutex<Option<Queue>> = Mutex::new(None);

type Queue = VecDeque<(StandardStream, Vec<u8>)>;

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
        if queue.is_none()
            && IS_QUEUE_ENABLED.load(Ordering::Relaxed)
            && (text.len() > libc::PIPE_BUF || !is_writable(self))
        {
            let thread = std::thread::Builder::new().name("cep-output".to_owned());
            *queue = thread.spawn(write_queue).ok().map(|_| Queue::new());
        }
        if let Some(queue) = &mut *queue {
            return queue.push_back((self, text));
        }
        drop(queue);
        self.write_or_discard(&text);
    }

    /// Returns whether a short line would be written at once.
    pub fn is_idle(self) -> bool {
        lock_queue().is_none() && is_writable(self)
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

impl io::Write for StandardStream {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        self.write_text(text.to_vec());
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Leaves text that may block to another thread from now on, so that the caller can still handle
/// signals. The caller must flush the queue before it exits.
pub fn enable_queue() {
    IS_QUEUE_ENABLED.store(true, Ordering::Relaxed);
}

/// Waits until all queued text is written.
pub async fn flush_queue() {
    while lock_queue().is_some() {
        tokio::time::sleep(FLUSH_POLL_INTERVAL).await;
    }
}

/// Like [`flush_queue`], but needs no runtime, and waits for at most `timeout`.
pub fn flush_queue_blocking(timeout: Duration) {
    let deadline = std::time::Instant::now() + timeout;
    while lock_queue().is_some() && std::time::Instant::now() < deadline {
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

fn lock_queue() -> MutexGuard<'static, Option<Queue>> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_queue() {
    loop {
        let mut queue = lock_queue();
        let Some((stream, text)) = queue.as_mut().and_then(Queue::pop_front) else {
            *queue = None;
            return;
        };
        drop(queue);
        stream.write_or_discard(&text);
    }
}
