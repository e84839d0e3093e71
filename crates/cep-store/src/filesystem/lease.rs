//! Asks Linux whether a file is open elsewhere, by taking a lease and returning it at once.
//!
//! A lease is never kept: while its owner is paused, it would block each `open` for 45 s.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::fs::OFlags;

/// The `fcntl` command that selects the signal for a broken lease. The crate `libc` lacks it.
const F_SETSIG: libc::c_int = 10;

/// Returns whether `file` may be open or mapped for writing by another `open` than its own. If `file`
/// itself is writable, readers count too. Returns `None` if leases are not permitted, as for the file
/// of another user.
#[expect(unsafe_code, reason = "no safe binding has leases")]
pub(crate) fn has_other_writer(file: &File) -> Option<bool> {
    let is_read_only = rustix::fs::fcntl_getfl(file).ok()? & OFlags::RWMODE == OFlags::RDONLY;
    let lease_type = if is_read_only {
        libc::F_RDLCK
    } else {
        libc::F_WRLCK
    };
    // SAFETY: these commands take no pointer.
    let control =
        |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // A process that opens the file meanwhile causes a signal. SIGURG is ignored by default.
    if control(F_SETSIG, libc::SIGURG) && control(libc::F_SETLEASE, lease_type) {
        control(libc::F_SETLEASE, libc::F_UNLCK);
        return Some(false);
    }
    (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
}
