//! Attaches a FUSE session to its directory, without ever exposing that directory to the readers of
//! an ended mount. Zarr would read it as fill values.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use fuser::{Config, Filesystem, Session};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::path::Arg;

/// The type of a mount in `/proc/self/mountinfo` is `fuse.` and this.
pub const SUBTYPE: &str = "cep";
/// Another program may hold the lock of the parent directory for any time.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A directory that is empty, or has the mount of a `cep mount` that has ended.
pub struct Mountpoint {
    path: PathBuf,
    has_ended_mount: bool,
    /// Keeps two mounts that start together from both finding the directory empty.
    _lock: Option<File>,
}

impl Mountpoint {
    /// Fails with [`ErrorKind::InvalidInput`] if a mount at `path` would hide files, or expose an
    /// empty directory to the readers of an ended one.
    pub fn acquire(path: &Path) -> io::Result<Self> {
        let refuse = |reason: &str| Err(io::Error::new(ErrorKind::InvalidInput, reason));
        // A trailing slash would need an answer from the ended mount.
        let path = fs::canonicalize(PathBuf::from_iter(path.components()))?;
        let lock = path.parent().and_then(lock_directory);
        let directory = rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let has_ended_mount = rustix::fs::fstatfs(&directory).err() == Some(Errno::NOTCONN);
        match (is_in_cep_mount(&directory), has_ended_mount) {
            (true, false) => return refuse("another `cep mount` is serving it"),
            (true, true) if clone_mount(&path).is_ok() => {}
            (_, true) => {
                return refuse(&format!(
                    "it is the mount of a process that has ended, and only root can replace one of `cep mount`; \
                     stop its readers, and run `fusermount3 -u -z {}`",
                    path.display()
                ));
            }
            _ if fs::read_dir(&path)?.next().is_some() => return refuse("it is not empty"),
            _ => {}
        }
        Ok(Self {
            path,
            has_ended_mount,
            _lock: lock,
        })
    }

    /// Mounts `filesystem` here.
    pub(crate) fn create_session<F: Filesystem>(
        self,
        filesystem: F,
        config: &Config,
    ) -> io::Result<Session<F>> {
        if !self.has_ended_mount {
            return Session::new(filesystem, &self.path, config);
        }
        // fuser opens its mountpoint, which an ended mount refuses.
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let name = format!("cep-mount-{}-{}", std::process::id(), time.as_nanos());
        let staging_directory = std::env::temp_dir().join(name);
        fs::create_dir(&staging_directory)?;
        let result =
            Session::new(filesystem, &staging_directory, config).and_then(|mut session| {
                let mount = clone_mount(&staging_directory)?;
                session.unmount_callable().unmount()?;
                self.path
                    .into_with_c_str(|path| Ok(replace_mount(&mount, path)))??;
                Ok(session)
            });
        let _ = fs::remove_dir(&staging_directory);
        result
    }
}

/// Returns `None` where the file system has no such locks.
fn lock_directory(path: &Path) -> Option<File> {
    let (directory, started_at) = (File::open(path).ok()?, Instant::now());
    while matches!(directory.try_lock(), Err(fs::TryLockError::WouldBlock))
        && started_at.elapsed() < LOCK_TIMEOUT
    {
        std::thread::sleep(LOCK_RETRY_INTERVAL);
    }
    Some(directory)
}

fn is_in_cep_mount(directory: &OwnedFd) -> bool {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", directory.as_raw_fd()));
    let info = info.unwrap_or_default();
    let id = info.lines().find_map(|line| line.strip_prefix("mnt_id:"));
    let (mounts, kind) = (
        fs::read("/proc/self/mountinfo"),
        format!(" - fuse.{SUBTYPE} "),
    );
    (String::from_utf8_lossy(&mounts.unwrap_or_default()).lines())
        .any(|line| line.split(' ').next() == id.map(str::trim) && line.contains(&kind))
}

/// Returns a detached copy of the mount at `path`. That needs the privilege to mount.
#[expect(unsafe_code, reason = "the enabled bindings lack open_tree")]
fn clone_mount(path: &Path) -> io::Result<OwnedFd> {
    let flags = libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC;
    let path = path.into_c_str()?;
    // SAFETY: `path` is a C string, and a result other than -1 is a new descriptor.
    unsafe {
        match libc::syscall(libc::SYS_open_tree, libc::AT_FDCWD, path.as_ptr(), flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// Attaches `mount` beneath the ended mount at `path`, and detaches that. Before Linux 6.5 it covers
/// the ended mount, which then needs an unmount of its own.
#[expect(unsafe_code, reason = "the enabled bindings lack move_mount")]
fn replace_mount(mount: &OwnedFd, path: &CStr) -> io::Result<()> {
    let attach = |flags: libc::c_uint| {
        let (source, flags) = (mount.as_raw_fd(), flags | libc::MOVE_MOUNT_F_EMPTY_PATH);
        let (empty, target) = (c"".as_ptr(), path.as_ptr());
        // SAFETY: both pointers are C strings.
        unsafe {
            libc::syscall(
                libc::SYS_move_mount,
                source,
                empty,
                libc::AT_FDCWD,
                target,
                flags,
            ) == 0
        }
    };
    let is_replaced = match attach(libc::MOVE_MOUNT_BENEATH) {
        // SAFETY: `path` is a C string.
        true => unsafe { libc::umount2(path.as_ptr(), libc::MNT_DETACH) == 0 },
        false => attach(0),
    };
    is_replaced
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}
