//! The exclusive use of a data directory by one node or scheduler.
//!
//! A file lock may exclude only the users of one mount, as on Lustre with `localflock`. A process
//! therefore also creates an empty *owner file* that is named after its mount. It owns the directory
//! once it has removed all other owner files, and for as long as its own exists. Of two processes, at
//! least one lists the file of the other, so there is at most one owner, whatever the timing.
//!
//! Timing decides only who wins. An owner keeps removing other owner files, and a new process gives it
//! [`TAKEOVER_DELAY`] to do so. Owner files outlast their processes, so a restart on the same mount
//! neither waits nor needs disk space. On a full disk, a new process renames the file of another.
//!
//! If there is none to rename, the length of the sparse lock file is a hash of the owner's mount. A new
//! process truncates the file, and gives a running owner the same delay to restore its length.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::file_lock::{LockMode, try_lock_file};
use crate::files::ignore_not_found;
use crate::io_error::{IoContext, IoError};

pub(crate) const LOCK_FILE: &str = "lock";
/// Exists while a process waits for the directory. An owner removes it to refuse that process, whose
/// owner file a cached listing may lack.
pub(crate) const REQUEST_FILE: &str = "lock.request";
pub(crate) const OWNER_PREFIX: &str = "lock.owner-";
/// A probe of the lock, or a killed process's exit, holds it briefly, so a new process retries.
const LOCK_ATTEMPT_COUNT: u32 = 50;
const RETRY_DELAY: Duration = Duration::from_millis(20);
const MONITOR_INTERVAL: Duration = Duration::from_millis(500);
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const ZFS_SUPER_MAGIC: rustix::fs::FsWord = 0x2fc1_2fc1;

/// The kernel's random ID of this boot, if it is readable.
pub(crate) static BOOT_ID: LazyLock<Option<String>> = LazyLock::new(|| {
    let content = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    Some(content.ok()?.trim().to_owned())
});

/// Why a process does not own a data directory.
#[derive(Debug, thiserror::Error)]
pub enum LockError {
    #[error(transparent)]
    Io(#[from] IoError),
    #[error("data directory {0:?} is in use by another process")]
    InUse(PathBuf),
    #[error(
        "data directory {0:?} no longer has the lock file of this process; if it was unmounted or \
         moved, put it back, and restart the process"
    )]
    Replaced(PathBuf),
    #[error(
        "data directory {0:?} no longer has the owner file of this process: a process on another \
         host or mount has taken the directory over, or the file was deleted"
    )]
    TakenOver(PathBuf),
}

impl From<LockError> for io::Error {
    fn from(error: LockError) -> Self {
        Self::other(error)
    }
}

/// The ownership of a data directory, which ends when this value is dropped.
pub struct DirectoryLock {
    claim: Arc<Claim>,
    is_taken_over: watch::Receiver<bool>,
    /// The monitor thread ends when this is dropped.
    _monitor: mpsc::Sender<()>,
    _file: File,
}

impl DirectoryLock {
    /// Takes ownership of the existing `directory`. Blocks for up to a few seconds.
    pub fn acquire(directory: &Path) -> Result<Self, LockError> {
        let path = directory.join(LOCK_FILE);
        let file = File::create(&path).context("create", &path)?;
        for _ in 0..LOCK_ATTEMPT_COUNT {
            if try_lock_file(&file, LockMode::Exclusive).context("lock", &path)? {
                let mount_id = get_mount_id(&file).context("access", &path)?;
                return Self::claim_directory(directory, file, &mount_id, TAKEOVER_DELAY);
            }
            std::thread::sleep(RETRY_DELAY);
        }
        Err(LockError::InUse(directory.to_owned()))
    }

    /// Returns whether a process whose file locks reach this one has locked `directory`.
    pub fn is_locked(directory: &Path) -> bool {
        File::open(directory.join(LOCK_FILE))
            .is_ok_and(|file| matches!(try_lock_file(&file, LockMode::Shared), Ok(false)))
    }

    /// Fails unless this process still owns the directory at its path. After a success, any later
    /// owner finds what this process has synced before the call.
    pub fn check_ownership(&self) -> Result<(), LockError> {
        self.claim.check_ownership()
    }

    /// Returns once another process has taken the directory over.
    pub async fn wait_for_takeover(&self) -> LockError {
        let _ = self.is_taken_over.clone().wait_for(|&value| value).await;
        LockError::TakenOver(self.claim.directory.clone())
    }

    fn claim_directory(
        directory: &Path,
        file: File,
        mount_id: &str,
        takeover_delay: Duration,
    ) -> Result<Self, LockError> {
        let claim = Arc::new(Claim::new(directory, &file, mount_id)?);
        claim
            .take_ownership(takeover_delay)
            .map_err(|error| match error {
                LockError::TakenOver(directory) => LockError::InUse(directory),
                error => error,
            })?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (takeover_sender, is_taken_over) = watch::channel(false);
        let shared_claim = claim.clone();
        let monitor = move || {
            while stop_receiver.recv_timeout(MONITOR_INTERVAL)
                == Err(mpsc::RecvTimeoutError::Timeout)
            {
                if let Err(LockError::TakenOver(_)) = shared_claim.keep_ownership() {
                    takeover_sender.send_replace(true);
                    return;
                }
            }
        };
        let builder = std::thread::Builder::new().name("directory-lock".to_owned());
        builder
            .spawn(monitor)
            .context("start a thread to monitor", directory)?;
        Ok(Self {
            claim,
            is_taken_over,
            _monitor: stop_sender,
            _file: file,
        })
    }
}

/// The lock file and the owner file of one process.
struct Claim {
    directory: PathBuf,
    /// The device and the inode of the lock file.
    lock_file_id: (u64, u64),
    owner_path: PathBuf,
    /// False while the disk is too full for an empty file. Any process with an owner file wins then.
    has_owner_file: AtomicBool,
    /// The nonzero length of the lock file that identifies this mount while it has no owner file.
    lock_file_length: u64,
}

impl Claim {
    fn new(directory: &Path, lock_file: &File, mount_id: &str) -> Result<Self, IoError> {
        let metadata = lock_file.metadata().context("access", directory)?;
        let [low, high, ..] = *blake3::hash(mount_id.as_bytes()).as_bytes();
        Ok(Self {
            directory: directory.to_owned(),
            lock_file_id: (metadata.dev(), metadata.ino()),
            owner_path: directory.join(format!("{OWNER_PREFIX}{mount_id}")),
            has_owner_file: AtomicBool::new(false),
            lock_file_length: 1 + u64::from(u16::from_le_bytes([low, high])),
        })
    }

    fn take_ownership(&self, takeover_delay: Duration) -> Result<(), LockError> {
        let has_owner_file = match self.create_owner_file() {
            Ok(true) => true,
            result => self.rename_owner_file()? || result?,
        };
        self.has_owner_file.store(has_owner_file, Ordering::SeqCst);
        let other_owners = self.list_other_owners()?;
        if has_owner_file && !other_owners.is_empty() {
            self.wait_for_refusal(takeover_delay)?;
        }
        remove_files(&other_owners)?;
        if !has_owner_file {
            self.wait_for_refusal(takeover_delay)?;
        }
        self.keep_ownership()
    }

    /// Fails if a running owner refuses this process within `timeout`.
    fn wait_for_refusal(&self, timeout: Duration) -> Result<(), LockError> {
        let request_path = self.directory.join(REQUEST_FILE);
        let has_request = File::create(&request_path).is_ok();
        let deadline = Instant::now() + timeout;
        loop {
            let is_last_check = Instant::now() >= deadline;
            if has_request && matches!(exists_on_server(&request_path), Ok(false)) {
                remove_files(std::slice::from_ref(&self.owner_path))?;
            }
            self.check_ownership()?;
            if is_last_check {
                return Ok(());
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Refuses the processes that are waiting for the directory.
    fn keep_ownership(&self) -> Result<(), LockError> {
        // The list comes first, so that a former owner does not remove the file of its successor.
        let mut paths = self.list_other_owners()?;
        let request_path = Some(self.directory.join(REQUEST_FILE));
        paths.extend(request_path.filter(|path| matches!(exists_on_server(path), Ok(true))));
        self.check_ownership()?;
        if self.has_owner_file.load(Ordering::SeqCst) {
            return Ok(remove_files(&paths)?);
        }
        if self.create_owner_file()? && self.list_other_owners()?.is_empty() {
            self.has_owner_file.store(true, Ordering::SeqCst);
        } else if self.read_lock_file_length() == Some(0) {
            // A failure must not prevent the start of a node.
            let file = File::options()
                .write(true)
                .open(self.directory.join(LOCK_FILE));
            let _ = file.and_then(|file| file.set_len(self.lock_file_length));
        }
        Ok(())
    }

    fn check_ownership(&self) -> Result<(), LockError> {
        let is_owner = self.is_owner()?;
        let path = self.directory.join(LOCK_FILE);
        let metadata = ignore_not_found(path.metadata()).context("access", &path)?;
        if metadata.is_none_or(|actual| (actual.dev(), actual.ino()) != self.lock_file_id) {
            return Err(LockError::Replaced(self.directory.clone()));
        }
        // The directory may have been moved back between the two lookups.
        if is_owner || self.is_owner()? {
            return Ok(());
        }
        Err(LockError::TakenOver(self.directory.clone()))
    }

    fn is_owner(&self) -> Result<bool, IoError> {
        if self.has_owner_file.load(Ordering::SeqCst) {
            exists_on_server(&self.owner_path).context("access", &self.owner_path)
        } else {
            let length = self.read_lock_file_length().unwrap_or(0);
            Ok(
                [0, self.lock_file_length].contains(&length)
                    && self.list_other_owners()?.is_empty(),
            )
        }
    }

    /// Opens the file, like [`exists_on_server`].
    fn read_lock_file_length(&self) -> Option<u64> {
        let file = File::open(self.directory.join(LOCK_FILE)).ok()?;
        Some(file.metadata().ok()?.len())
    }

    /// Returns false if the disk is full, which must not prevent the start of a node.
    fn create_owner_file(&self) -> Result<bool, IoError> {
        let full_disk_errors = [ErrorKind::StorageFull, ErrorKind::QuotaExceeded];
        match File::create(&self.owner_path) {
            // sshfs reports a full disk as EPERM.
            Err(error) if error.raw_os_error() == Some(libc::EPERM) => Ok(false),
            Err(error) if full_disk_errors.contains(&error.kind()) => Ok(false),
            result => result.map(|_| true).context("create", &self.owner_path),
        }
    }

    /// Obtains the owner file without a new inode, and returns whether that has succeeded.
    fn rename_owner_file(&self) -> Result<bool, IoError> {
        let rename = |path| fs::rename(path, &self.owner_path).is_ok();
        Ok(
            exists_on_server(&self.owner_path).context("access", &self.owner_path)?
                || self.list_other_owners()?.into_iter().any(rename),
        )
    }

    fn list_other_owners(&self) -> Result<Vec<PathBuf>, IoError> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.directory).context("list", &self.directory)? {
            let entry = entry.context("list", &self.directory)?;
            let is_owner_file = entry
                .file_name()
                .to_string_lossy()
                .starts_with(OWNER_PREFIX);
            paths.extend(
                Some(entry.path()).filter(|path| is_owner_file && *path != self.owner_path),
            );
        }
        Ok(paths)
    }
}

/// Returns a name that two processes share only if their locks on `file` exclude each other.
fn get_mount_id(file: &File) -> io::Result<String> {
    // Only one kernel at a time mounts these, so a reboot or a moved disk needs no delay.
    if is_local_filesystem(file) {
        return Ok("local".to_owned());
    }
    let device = file.metadata()?.dev();
    Ok(match &*BOOT_ID {
        Some(boot_id) => format!("{boot_id}-{device:x}"),
        None => format!("{:032x}", rand::random::<u128>()),
    })
}

/// Returns whether `file` is on a file system that is known to have no server.
pub(crate) fn is_local_filesystem(file: &File) -> bool {
    matches!(
        rustix::fs::fstatfs(file).map(|status| status.f_type),
        Ok(libc::EXT4_SUPER_MAGIC
            | libc::XFS_SUPER_MAGIC
            | libc::BTRFS_SUPER_MAGIC
            | libc::F2FS_SUPER_MAGIC
            | libc::TMPFS_MAGIC
            | ZFS_SUPER_MAGIC)
    )
}

/// Opens `path`, since NFS and sshfs answer a `stat` from their caches.
fn exists_on_server(path: &Path) -> io::Result<bool> {
    match File::open(path).map_err(|error| error.kind()) {
        Ok(_) => Ok(true),
        Err(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => Ok(false),
        // The process may be at its descriptor limit.
        Err(_) => fs::exists(path),
    }
}

fn remove_files(paths: &[PathBuf]) -> Result<(), IoError> {
    for path in paths {
        ignore_not_found(fs::remove_file(path)).context("remove", path)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A test that waits for this long fails by its timeout.
    const LONG_DELAY: Duration = Duration::from_secs(3600);

    /// Starts a process whose file lock excludes nobody.
    fn start_on_mount(
        directory: &Path,
        mount_id: &str,
        takeover_delay: Duration,
    ) -> Result<DirectoryLock, LockError> {
        let file = File::create(directory.join(LOCK_FILE)).unwrap();
        DirectoryLock::claim_directory(directory, file, mount_id, takeover_delay)
    }

    /// Returns the claim of a process without a monitor thread.
    fn create_claim(directory: &Path, mount_id: &str) -> Claim {
        let file = File::create(directory.join(LOCK_FILE)).unwrap();
        Claim::new(directory, &file, mount_id).unwrap()
    }

    #[test]
    fn running_owner_refuses_a_process_on_another_mount() {
        let directory = tempfile::tempdir().unwrap();
        let owner = DirectoryLock::acquire(directory.path()).unwrap();

        let result = start_on_mount(directory.path(), "second", LONG_DELAY);

        assert!(matches!(result, Err(LockError::InUse(_))));
        owner.check_ownership().unwrap();
    }

    #[test]
    fn restart_on_the_same_mount_does_not_wait() {
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            let owner = start_on_mount(directory.path(), "first", LONG_DELAY).unwrap();
            owner.check_ownership().unwrap();
        }
    }

    #[test]
    fn paused_owner_loses_the_directory_and_leaves_its_successor_alone() {
        let directory = tempfile::tempdir().unwrap();
        let paused = create_claim(directory.path(), "first");
        paused.take_ownership(LONG_DELAY).unwrap();

        let successor = start_on_mount(directory.path(), "second", Duration::ZERO).unwrap();

        for result in [paused.check_ownership(), paused.keep_ownership()] {
            assert!(matches!(result, Err(LockError::TakenOver(_))));
        }
        successor.check_ownership().unwrap();
    }

    #[test]
    fn owner_without_space_for_its_file_loses_to_any_other() {
        let directory = tempfile::tempdir().unwrap();
        let without_file = create_claim(directory.path(), "first");
        without_file.check_ownership().unwrap();

        let _successor = start_on_mount(directory.path(), "second", LONG_DELAY).unwrap();

        let result = without_file.keep_ownership();
        assert!(matches!(result, Err(LockError::TakenOver(_))));
    }

    #[test]
    fn length_of_the_lock_file_selects_one_of_two_processes_without_owner_files() {
        let directory = tempfile::tempdir().unwrap();
        let claims = ["first", "second"].map(|mount_id| create_claim(directory.path(), mount_id));
        let file = File::create(directory.path().join(LOCK_FILE)).unwrap();

        file.set_len(claims[1].lock_file_length).unwrap();

        let result = claims[0].keep_ownership();
        assert!(matches!(result, Err(LockError::TakenOver(_))));
        claims[1].check_ownership().unwrap();
    }

    #[test]
    fn simultaneous_starts_leave_at_most_one_owner() {
        for _ in 0..200 {
            let directory = tempfile::tempdir().unwrap();
            let claims = ["a", "b", "c"].map(|mount_id| create_claim(directory.path(), mount_id));
            let barrier = std::sync::Barrier::new(claims.len());
            let started = std::thread::scope(|scope| {
                let threads = claims.each_ref().map(|claim| {
                    let barrier = &barrier;
                    scope.spawn(move || {
                        barrier.wait();
                        claim.take_ownership(Duration::ZERO).map(|()| claim)
                    })
                });
                threads.map(|thread| thread.join().unwrap())
            });
            let owners = started.iter().flatten();
            assert!(
                owners
                    .filter(|claim| claim.check_ownership().is_ok())
                    .count()
                    <= 1
            );
        }
    }

    #[test]
    fn moved_directory_is_owned_again_after_its_return() {
        let parent = tempfile::tempdir().unwrap();
        let [path, moved_path] = ["data", "moved"].map(|name| parent.path().join(name));
        fs::create_dir(&path).unwrap();
        let owner = DirectoryLock::acquire(&path).unwrap();

        fs::rename(&path, &moved_path).unwrap();
        assert!(matches!(
            owner.check_ownership(),
            Err(LockError::Replaced(_))
        ));

        fs::rename(&moved_path, &path).unwrap();
        owner.check_ownership().unwrap();
    }
}
