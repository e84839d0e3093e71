//! Advisory locks on whole files. The kernel ends them with their process, so a crash leaves nothing
//! to clean up.
//!
//! Each lock is taken in both ways that the file system supports:
//!
//! - An open file description lock (`F_OFD_SETLK`) excludes other hosts on GPFS, where `flock` does
//!   not, and is the only kind on DVS.
//! - `flock` is the only kind that earlier versions of cep see on a local file system.
//!
//! Both belong to the open file, so they exclude other threads, pass to a child process, and
//! survive the `close` of another descriptor.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::io::Errno;

/// The kernel's internal `ENOTSUPP`, which some file systems pass on.
const ENOTSUPP: Errno = Errno::from_raw_os_error(524);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// An exclusive lock needs a file that is open for writing, and a shared one for reading.
#[derive(Clone, Copy, Debug)]
pub enum LockMode {
    Exclusive,
    Shared,
}

/// The result of one of the two system calls.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    Granted,
    Conflict,
    Unsupported(Errno),
}

/// Locks `file`. Returns false if another open file holds a conflicting lock.
pub fn try_lock_file(file: &File, mode: LockMode) -> io::Result<bool> {
    let (operation, lock_type) = match mode {
        LockMode::Exclusive => (libc::LOCK_EX, libc::F_WRLCK),
        LockMode::Shared => (libc::LOCK_SH, libc::F_RDLCK),
    };
    let flock_attempt = call_flock(file, operation)?;
    if flock_attempt == Attempt::Conflict {
        return Ok(false);
    }
    match (flock_attempt, call_fcntl(file, lock_type)?) {
        (Attempt::Granted, Attempt::Conflict) => {
            // Where `flock` is emulated with the other kind, as on SMB, it may be the conflict.
            call_flock(file, libc::LOCK_UN)?;
            let is_locked = call_fcntl(file, lock_type)? == Attempt::Granted;
            if is_locked {
                call_flock(file, operation)?;
            }
            Ok(is_locked)
        }
        (Attempt::Unsupported(_), Attempt::Unsupported(errno)) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the file system supports neither fcntl nor flock locks: {errno}; use a directory \
                 on another file system, or enable locks for the mount (`-o flock` on Lustre, a \
                 running lock manager on NFS)"
            ),
        )),
        (_, fcntl_attempt) => Ok(fcntl_attempt != Attempt::Conflict),
    }
}

/// Waits until `file` is locked.
pub fn lock_file(file: &File, mode: LockMode) -> io::Result<()> {
    while !try_lock_file(file, mode)? {
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Ends the lock of `file`, also for the child processes that share it.
pub fn unlock_file(file: &File) -> io::Result<()> {
    let fcntl_result = call_fcntl(file, libc::F_UNLCK);
    fcntl_result.and(call_flock(file, libc::LOCK_UN)).map(drop)
}

#[expect(
    unsafe_code,
    reason = "`File::try_lock` does not promise to call flock"
)]
fn call_flock(file: &File, operation: libc::c_int) -> io::Result<Attempt> {
    // SAFETY: the call takes no pointer.
    classify_call(|| unsafe { libc::flock(file.as_raw_fd(), operation | libc::LOCK_NB) })
}

#[expect(unsafe_code, reason = "no safe binding has F_OFD_SETLK")]
fn call_fcntl(file: &File, lock_type: libc::c_int) -> io::Result<Attempt> {
    let lock = libc::flock {
        l_type: lock_type as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    };
    // SAFETY: `lock` outlives the call, which only reads it.
    classify_call(|| unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &raw const lock) })
}

fn classify_call(call: impl Fn() -> libc::c_int) -> io::Result<Attempt> {
    while call() != 0 {
        let error = io::Error::last_os_error();
        return match Errno::from_io_error(&error) {
            Some(Errno::INTR) => continue,
            Some(Errno::AGAIN | Errno::ACCESS) => Ok(Attempt::Conflict),
            Some(
                errno @ (Errno::NOSYS | Errno::OPNOTSUPP | ENOTSUPP | Errno::NOLCK | Errno::INVAL),
            ) => Ok(Attempt::Unsupported(errno)),
            _ => Err(error),
        };
    }
    Ok(Attempt::Granted)
}

#[cfg(test)]
mod tests {
    use super::LockMode::{Exclusive, Shared};
    use super::*;

    fn open_twice() -> [File; 2] {
        let file = tempfile::NamedTempFile::new().unwrap();
        [file.reopen().unwrap(), file.reopen().unwrap()]
    }

    #[test]
    fn only_shared_locks_coexist() {
        for first_mode in [Exclusive, Shared] {
            for second_mode in [Exclusive, Shared] {
                let [first, second] = open_twice();
                assert!(try_lock_file(&first, first_mode).unwrap());
                drop(first.try_clone());

                let expected = matches!((first_mode, second_mode), (Shared, Shared));
                assert_eq!(try_lock_file(&second, second_mode).unwrap(), expected);
                unlock_file(&first).unwrap();
                assert!(try_lock_file(&second, second_mode).unwrap());
            }
        }
    }

    #[test]
    fn lock_excludes_a_plain_flock_in_both_directions() {
        let [earlier_version, file] = open_twice();
        earlier_version.try_lock().unwrap();
        assert!(!try_lock_file(&file, Exclusive).unwrap());

        earlier_version.unlock().unwrap();
        assert!(try_lock_file(&file, Exclusive).unwrap());
        assert!(earlier_version.try_lock().is_err());
    }

    #[test]
    fn refused_lock_keeps_no_flock() {
        let [other_host, file] = open_twice();
        assert!(call_fcntl(&other_host, libc::F_WRLCK).unwrap() == Attempt::Granted);

        assert!(!try_lock_file(&file, Exclusive).unwrap());
        other_host.try_lock().unwrap();
    }
}
