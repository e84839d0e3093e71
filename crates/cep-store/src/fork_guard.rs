//! Keeps a forked child from holding a lock of its parent.
//!
//! A lock belongs to the open file, which `fork` shares. An idle worker of a Python process pool
//! would so keep an output locked after its parent was killed.

use std::cell::Cell;
use std::fs::File;
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

type Descriptors = MutexGuard<'static, Vec<RawFd>>;

static DESCRIPTORS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

thread_local! {
    /// Held by the thread that calls `fork`, for the duration of that call.
    static FORK_GUARD: Cell<Option<Descriptors>> = const { Cell::new(None) };
}

/// A file whose descriptor refers to `/dev/null` in a forked child.
#[derive(Debug)]
pub(crate) struct UninheritedFile(File);

impl UninheritedFile {
    pub fn new(file: File) -> Self {
        lock_descriptors().push(file.as_raw_fd());
        Self(file)
    }
}

impl Deref for UninheritedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for UninheritedFile {
    fn drop(&mut self) {
        lock_descriptors().retain(|&descriptor| descriptor != self.0.as_raw_fd());
    }
}

/// Runs `operation` while no thread forks, so that no child inherits a mutex that it has locked.
pub(crate) fn exclude_fork<T>(operation: impl FnOnce() -> T) -> T {
    let _guard = lock_descriptors();
    operation()
}

#[expect(unsafe_code, reason = "no safe binding has pthread_atfork")]
fn lock_descriptors() -> Descriptors {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the handlers are functions of this library, and the child's does not allocate.
    REGISTRATION.call_once(|| unsafe {
        libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(start_child));
    });
    DESCRIPTORS.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn prepare_fork() {
    let _ = FORK_GUARD.try_with(|guard| guard.set(Some(lock_descriptors())));
}

extern "C" fn resume_parent() {
    drop(FORK_GUARD.try_with(Cell::take));
}

#[expect(
    unsafe_code,
    reason = "the descriptors belong to other threads' values"
)]
extern "C" fn start_child() {
    let Ok(Some(mut descriptors)) = FORK_GUARD.try_with(Cell::take) else {
        return;
    };
    for descriptor in descriptors.drain(..) {
        // SAFETY: the path is a C string, and `descriptor` stays open for its owner.
        unsafe {
            let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
            libc::dup3(null, descriptor, libc::O_CLOEXEC);
            libc::close(null);
        }
    }
}
