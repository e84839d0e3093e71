//! The users at the two ends of an agent's socket.

use std::ffi::CString;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

/// The kernel reports every user that this user namespace does not map as this one.
const OVERFLOW_USER_ID: u32 = 65534;

/// Returns the user of the process that has connected to `socket`, or has made its peer listen.
#[expect(
    unsafe_code,
    reason = "rustix assumes that the peer is in this PID namespace"
)]
pub(super) fn get_peer_user(socket: impl AsFd) -> io::Result<u32> {
    use std::os::fd::AsRawFd;
    let mut credentials = libc::ucred {
        pid: 0,
        uid: OVERFLOW_USER_ID,
        gid: 0,
    };
    let mut length = size_of_val(&credentials) as libc::socklen_t;
    let (descriptor, pointer) = (socket.as_fd().as_raw_fd(), (&raw mut credentials).cast());
    // SAFETY: `pointer` refers to `length` writable bytes.
    if unsafe {
        libc::getsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            pointer,
            &mut length,
        )
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    match credentials.uid {
        OVERFLOW_USER_ID => Err(io::Error::other("the user at the other end is unknown")),
        user_id => Ok(user_id),
    }
}

/// Returns the ID of the account with the name or number `user`, if this host has it.
#[expect(unsafe_code, reason = "no safe binding has getpwnam_r")]
pub(super) fn find_user(user: &str) -> Option<u32> {
    if let Ok(user_id) = user.parse() {
        return Some(user_id);
    }
    let (name, mut buffer) = (CString::new(user).ok()?, vec![0; 64 << 10]);
    let (mut entry, mut found) = (MaybeUninit::uninit(), std::ptr::null_mut());
    // SAFETY: each pointer refers to a live value of its type, and `found` is null or refers to `entry`.
    unsafe {
        libc::getpwnam_r(
            name.as_ptr(),
            entry.as_mut_ptr(),
            buffer.as_mut_ptr(),
            buffer.len(),
            &mut found,
        );
        found.as_ref().map(|entry| entry.pw_uid)
    }
}

#[test]
fn accounts_are_found_by_name_or_number() {
    let users = ["root", "1234", "no such account", "a\0b"].map(find_user);
    assert_eq!(users, [Some(0), Some(1234), None, None]);
}
