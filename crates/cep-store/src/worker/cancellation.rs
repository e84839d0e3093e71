//! Ends the disk operations of a transfer whose caller no longer waits for it.
//!
//! A blocking thread cannot be aborted, and may be preempted after any check. So a cancelled
//! transfer begins no further change, and the next one of its output waits until it has ended.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::error::StoreError;
use crate::fork_guard::exclude_fork;

/// The transfers that may access an output. A forked child also has those of its parent.
static REGISTRATIONS: Mutex<Vec<Arc<Entry>>> = Mutex::new(Vec::new());

/// A flag that the clones of one transfer share.
#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<AtomicBool>);

impl Cancellation {
    /// Makes each later step that would change the output or its state fail. Does no I/O.
    pub fn cancel(&self) {
        self.0.store(true, Ordering::SeqCst);
    }

    fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }

    pub(super) fn check_active(&self) -> Result<(), StoreError> {
        if self.is_cancelled() {
            return Err(StoreError::Cancelled);
        }
        Ok(())
    }
}

#[derive(Debug)]
struct Entry {
    process_id: u32,
    output: PathBuf,
    cancellation: Cancellation,
}

/// Exists from before a transfer first checks its [`Cancellation`] until after its last write.
#[derive(Debug)]
pub(super) struct Registration(Arc<Entry>);

impl Registration {
    pub fn new(output: &Path, cancellation: Cancellation) -> Self {
        let entry = Arc::new(Entry {
            process_id: std::process::id(),
            output: output.to_owned(),
            cancellation,
        });
        exclude_fork(|| REGISTRATIONS.lock().push(entry.clone()));
        Self(entry)
    }

    /// Returns whether a cancelled transfer of this process may still write to the same output.
    pub fn has_cancelled_writer(&self) -> bool {
        let is_cancelled_writer = |entry: &Arc<Entry>| {
            entry.cancellation.is_cancelled()
                && (entry.process_id, &entry.output) == (self.0.process_id, &self.0.output)
        };
        exclude_fork(|| REGISTRATIONS.lock().iter().any(is_cancelled_writer))
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        exclude_fork(|| (REGISTRATIONS.lock()).retain(|entry| !Arc::ptr_eq(entry, &self.0)));
    }
}
