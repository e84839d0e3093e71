//! The write monitor of the large files of a tree. It marks inodes, while writes go by name.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};

use cep_layout::FileId;
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::{TreeMonitor, TreePayload};
use crate::filesystem::has_other_writer;
use crate::holder::progress::record_progress;
use crate::worker::write_monitor::{MIN_MONITORED_BYTES, OwnAccess, WriteMonitor};

/// Each file keeps one event in the monitor's queue, which holds 16,384.
const MAX_MONITORED_FILE_COUNT: usize = 8192;

impl TreePayload {
    pub fn start_monitor(&mut self) {
        let mut lengths = self.layout.files().iter().map(|file| file.length);
        if lengths.any(|length| length >= MIN_MONITORED_BYTES) {
            let monitor = WriteMonitor::start(OwnAccess::DescriptorPerWrite);
            self.monitor = monitor.map(|monitor| {
                Box::new(TreeMonitor {
                    monitor,
                    inodes: Mutex::default(),
                    has_replaced_file: AtomicBool::new(false),
                })
            });
        }
    }

    /// Monitors `file` if it is large, and returns whether it is monitored. May create it.
    pub fn monitor_file(&self, file: FileId) -> bool {
        let Some(state) = self.get_monitor(file) else {
            return false;
        };
        let mut inodes = state.inodes.lock();
        if inodes.len() < MAX_MONITORED_FILE_COUNT {
            inodes.entry(file).or_insert_with(|| {
                let file = self.create_file(self.find_relative_path(file)).ok()?;
                get_inode(&file).filter(|_| state.monitor.add_file(&file))
            });
        }
        inodes.get(&file).is_some_and(Option::is_some)
    }

    fn get_monitor(&self, file: FileId) -> Option<&TreeMonitor> {
        let state = self.monitor.as_deref()?;
        (self.layout.get_file(file)?.length >= MIN_MONITORED_BYTES).then_some(state)
    }

    /// Makes [`Self::has_only_own_writes`] false if `file` is monitored, and `target` is another inode.
    pub(super) fn check_monitored_inode(&self, file: FileId, target: &File) {
        if let Some(state) = self.get_monitor(file) {
            let expected = state.inodes.lock().get(&file).copied().flatten();
            if expected.is_some() && get_inode(target) != expected {
                state.has_replaced_file.store(true, Ordering::Relaxed);
            }
        }
    }

    pub fn has_only_own_writes(&self) -> bool {
        let Some(state) = &self.monitor else {
            return true;
        };
        let is_exclusive = |(file, inode): (FileId, Option<u64>)| {
            record_progress();
            let open = || self.open_file(self.find_relative_path(file), OFlags::RDONLY);
            inode.is_none()
                || open().is_ok_and(|file| {
                    get_inode(&file) == inode && has_other_writer(&file) == Some(false)
                })
        };
        let inodes = state.inodes.lock().clone();
        inodes.into_iter().all(is_exclusive)
            && !state.has_replaced_file.load(Ordering::Relaxed)
            && !state.monitor.has_foreign_event()
    }
}

fn get_inode(file: &File) -> Option<u64> {
    Some(file.metadata().ok()?.ino())
}
