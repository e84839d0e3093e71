//! Proves that no other program has written to a file of the payload, without reading that file.
//!
//! fanotify queues an event with the process ID for each write or truncation, and for the last
//! `close` or `munmap` of each writable `open`. A write through a mapping has no event of its own,
//! but its writer has either closed the file or still has it open, which a lease reveals.
//!
//! Events name a thread only for a privileged reader, so all writes of this process count as the
//! store's. A program that embeds the client therefore has no monitor.
//!
//! Linux merges equal events, so the queue needs no reader until the final check. Nothing waits for
//! this process, and it gets no signal. See `journal/final-check.md`.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::mem::offset_of;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};

use libc::{FAN_ATTRIB, FAN_CLOSE_WRITE, FAN_DELETE_SELF, FAN_MODIFY, FAN_MOVE_SELF};

use crate::filesystem::is_local_filesystem;

/// A smaller file is read back about as fast as Linux creates and destroys a monitor.
pub(super) const MIN_MONITORED_BYTES: u64 = 8 << 20;
const EVENT_MASK: u64 = FAN_MODIFY | FAN_CLOSE_WRITE | FAN_ATTRIB | FAN_MOVE_SELF | FAN_DELETE_SELF;

type Event = libc::fanotify_event_metadata;

/// How this process accesses the monitored files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OwnAccess {
    /// Through one descriptor, so that any `close` is that of another writer.
    OneDescriptor,
    DescriptorPerWrite,
}

pub(super) struct WriteMonitor {
    events: File,
    /// The events that this process may cause.
    own_mask: u64,
    has_foreign_event: AtomicBool,
}

impl WriteMonitor {
    /// Returns `None` without fanotify: before Linux 5.13, in most containers, or beyond the user's
    /// limit of groups.
    #[expect(unsafe_code, reason = "no safe binding has fanotify")]
    pub fn start(access: OwnAccess) -> Option<Self> {
        let flags = libc::FAN_REPORT_FID | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK;
        // SAFETY: the call takes no pointer.
        let descriptor = unsafe { libc::fanotify_init(flags, libc::O_RDONLY as u32) };
        (descriptor >= 0).then(|| Self {
            // SAFETY: the descriptor is new, and nothing else owns it.
            events: unsafe { File::from_raw_fd(descriptor) },
            own_mask: match access {
                OwnAccess::OneDescriptor => FAN_MODIFY,
                OwnAccess::DescriptorPerWrite => FAN_MODIFY | FAN_CLOSE_WRITE,
            },
            has_foreign_event: AtomicBool::new(false),
        })
    }

    /// Monitors `file` from now on. Returns false if that fails, or if its bytes can change without
    /// this kernel's knowledge, as on a file server or below an overlay. Also returns false for a file
    /// with several links, since the store's write to one name would change another.
    #[expect(unsafe_code, reason = "no safe binding has fanotify")]
    pub fn add_file(&self, file: &File) -> bool {
        let (group, target, path) = (self.events.as_raw_fd(), file.as_raw_fd(), std::ptr::null());
        is_local_filesystem(file)
            // SAFETY: with a null path, the call marks the open file.
            && unsafe { libc::fanotify_mark(group, libc::FAN_MARK_ADD, EVENT_MASK, target, path) }
                == 0
            // A later link has an event.
            && file.metadata().is_ok_and(|metadata| metadata.nlink() == 1)
    }

    /// Returns whether another program has ever changed, moved or closed for writing a monitored
    /// file. To cover mappings, the caller first checks that no file is open for writing.
    pub fn has_foreign_event(&self) -> bool {
        let mut buffer = [0; 4096];
        while !self.has_foreign_event.load(Ordering::Relaxed) {
            match (&self.events).read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Ok(length) if self.are_events_own(&buffer[..length]) == Some(true) => {}
                _ => self.has_foreign_event.store(true, Ordering::Relaxed),
            }
        }
        true
    }

    /// Returns `None` for malformed `events`. An overflow of the queue is an event with its own mask.
    fn are_events_own(&self, mut events: &[u8]) -> Option<bool> {
        loop {
            let length = u32::from_ne_bytes(*events.first_chunk()?) as usize;
            let event;
            (event, events) = events.split_at_checked(length)?;
            let mask = u64::from_ne_bytes(*event.get(offset_of!(Event, mask)..)?.first_chunk()?);
            let id = u32::from_ne_bytes(*event.get(offset_of!(Event, pid)..)?.first_chunk()?);
            let is_own = id == std::process::id() && mask & !self.own_mask == 0;
            if !is_own || events.is_empty() {
                return Some(is_own);
            }
        }
    }
}
