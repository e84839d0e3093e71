//! Makes the kernel drop what it has cached of a file.

use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// The kernel refuses a notification for an inode that it has forgotten, which needs none.
#[derive(Default)]
pub struct Invalidator {
    notifier: OnceLock<Notifier>,
    /// The inodes and offsets whose invalidation waits for a read in progress.
    pending: Arc<Mutex<FxHashSet<(INodeNo, i64)>>>,
}

impl Invalidator {
    pub fn set_notifier(&self, notifier: Notifier) {
        let _ = self.notifier.set(notifier);
    }

    /// Makes the next call on `inode` ask for its attributes. This never waits.
    pub fn drop_attributes(&self, inode: INodeNo) {
        if let Some(notifier) = self.notifier.get() {
            let _ = notifier.inval_inode(inode, -1, 0);
        }
    }

    /// Starts to drop `length` bytes of pages from `offset` on, or all of them for the length 0.
    pub fn drop_pages(&self, inode: INodeNo, offset: i64, length: i64) {
        if let Some(notifier) = self.notifier.get().cloned()
            && self.pending.lock().insert((inode, offset))
        {
            let pending = self.pending.clone();
            tokio::task::spawn_blocking(move || {
                let _ = notifier.inval_inode(inode, offset, length);
                pending.lock().remove(&(inode, offset));
            });
        }
    }
}
