//! Notices mounts and unmounts, without accessing any mounted file system.

use std::fs::File;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::mounts::MountTable;

/// The current [`MountTable`].
pub struct MountWatcher {
    /// Linux signals `POLLPRI` on it once after each change of the table.
    file: Option<File>,
    table: MountTable,
}

impl MountWatcher {
    pub fn start() -> Self {
        let file = File::open("/proc/self/mountinfo").ok();
        Self {
            file,
            table: MountTable::read(),
        }
    }

    pub(crate) fn table(&self) -> &MountTable {
        &self.table
    }

    /// If the table has changed since the previous call, returns a predicate for the canonical paths
    /// that now lead to another mount.
    pub fn take_change(&mut self) -> Option<impl Fn(&Path) -> bool> {
        let mut descriptors = [PollFd::new(self.file.as_ref()?, PollFlags::PRI)];
        if poll(&mut descriptors, Some(&Timespec::default())) != Ok(1) {
            return None;
        }
        let previous = std::mem::replace(&mut self.table, MountTable::read());
        let current = &self.table;
        Some(move |path: &Path| previous.find_mount_id(path) != current.find_mount_id(path))
    }
}
