//! The state directory: its paths, its lock, and the request that it belongs to.

use std::fs::{self, File, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_layout::{Hash, RequestId, RequestLayout};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::cancellation::{Cancellation, Registration};
use super::deletion::check_deletable;
pub(super) use super::deletion::remove_path;
use super::error::StoreError;
use crate::checksummed_record::{append_record, parse_record};
use crate::file_lock::{LockMode, try_lock_file, unlock_file};
use crate::files::{
    append_suffix, create_directories, evict_cached_pages, get_parent_directory, ignore_not_found,
    sync_directory, write_atomically, write_file,
};
use crate::fork_guard::UninheritedFile;
use crate::io_error::IoContext;

/// The version of all formats in the state directory. The request file records it.
const FORMAT_VERSION: u32 = 1;
/// How long a lock is waited for. A killed transfer keeps it until its I/O has ended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The limit of a path component on Linux.
pub(super) const MAX_NAME_BYTES: usize = 255;
pub(super) const LOCK_NAME: &str = "lock";
const STATE_SUFFIX: &str = ".cep";
pub(super) const INDEX_SUFFIX: &str = ".index.json";

pub(super) type WriterToken = [u8; 16];

/// How the requested bytes are arranged in the output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputForm {
    /// One file with the requested bytes in ascending order of file name and offset.
    Packed,
    /// A directory of whole files, named without the leading directory `strip_prefix`.
    Tree { strip_prefix: String },
}

/// The request that a state directory belongs to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredRequest {
    pub id: RequestId,
    /// The name in the credential that registers `id`.
    pub owner: String,
    /// A hash of the cluster's authority and of the request as the user spelled it. It lets a rerun
    /// recognize its `layout` without a scheduler.
    pub key: Hash,
    pub form: OutputForm,
    pub layout: Arc<RequestLayout>,
}

impl StoredRequest {
    /// Returns whether both requests have the same output.
    pub(super) fn is_equivalent(&self, other: &Self) -> bool {
        let (own_version, other_version) = (self.layout.version(), other.layout.version());
        self.form == other.form
            && own_version.name == other_version.name
            && own_version.digest == other_version.digest
            && self.layout.selection() == other.layout.selection()
    }

    /// Returns whether the equivalent request `other` may use this ID. The schedulers tie an ID to
    /// its owner and its version ID, which changes when a version is removed and sealed again.
    pub(super) fn is_same_registration(&self, other: &Self) -> bool {
        self.owner == other.owner
            && self.layout.version().get_catalog_id() == other.layout.version().get_catalog_id()
    }

    /// Returns whether it selects every byte of its version.
    pub fn is_whole_version(&self) -> bool {
        let (layout, version) = (&self.layout, self.layout.version());
        layout.files().len() == version.file_count as usize
            && layout.requested_bytes() == version.byte_count
    }

    /// Returns `None` if the file is missing or damaged.
    pub(super) fn load(path: &Path) -> Result<Option<Self>, StoreError> {
        let bytes = ignore_not_found(fs::read(path)).context("read", path)?;
        let body = bytes.as_deref().and_then(parse_record);
        let Some((version, body)) = body.and_then(<[u8]>::split_first_chunk) else {
            return Ok(None);
        };
        match u32::from_le_bytes(*version) {
            FORMAT_VERSION => Ok(postcard::from_bytes(body).ok()),
            actual => Err(StoreError::FormatVersion {
                path: path.to_owned(),
                actual,
                expected: FORMAT_VERSION,
            }),
        }
    }

    /// Replaces the file, or creates it without an fsync. A torn file reads as missing.
    pub(super) fn save(&self, path: &Path) -> Result<(), StoreError> {
        let mut bytes = Vec::new();
        let body = cep_messages::encode(self);
        append_record(&mut bytes, &[&FORMAT_VERSION.to_le_bytes(), &body]);
        let result = match get_metadata(path)? {
            Some(_) => write_atomically(path, &bytes),
            None => write_file(path, &bytes),
        };
        Ok(result.context("write", path)?)
    }
}

/// The paths of an output and of its state.
#[derive(Clone, Debug)]
pub(super) struct StatePaths {
    pub output: PathBuf,
    pub directory: PathBuf,
    pub request: PathBuf,
    pub payload: PathBuf,
    pub journal: PathBuf,
    /// That of the transfer which accesses these paths.
    pub cancellation: Cancellation,
}

impl StatePaths {
    pub fn new(output: &Path) -> Result<Self, StoreError> {
        let name = output.file_name().ok_or(StoreError::InvalidOutput {
            path: output.to_owned(),
            reason: "the path does not end in a file name",
        })?;
        // The working directory of an embedding process may change during the transfer.
        let output = std::path::absolute(output.with_file_name(name)).context("resolve", output)?;
        check_name_length(&output, STATE_SUFFIX)?;
        let directory = append_suffix(&output, STATE_SUFFIX);
        Ok(Self {
            output,
            request: directory.join("request"),
            payload: directory.join("payload"),
            journal: directory.join("journal"),
            directory,
            cancellation: Cancellation::default(),
        })
    }

    pub fn check_output_deletable(&self) -> Result<(), StoreError> {
        check_deletable(&self.output, &self.directory)
    }

    pub fn sync_directory(&self) -> Result<(), StoreError> {
        Ok(sync_directory(&self.directory).context("fsync", &self.directory)?)
    }

    fn get_lock_path(&self) -> PathBuf {
        self.directory.join(LOCK_NAME)
    }

    pub fn get_index_path(&self) -> PathBuf {
        append_suffix(&self.output, INDEX_SUFFIX)
    }

    /// Returns the metadata of the output if it exists. Fails unless it is a file or a directory.
    pub fn get_output_metadata(&self) -> Result<Option<Metadata>, StoreError> {
        match get_metadata(&self.output)? {
            Some(metadata) if !metadata.is_file() && !metadata.is_dir() => {
                Err(StoreError::InvalidOutput {
                    path: self.output.clone(),
                    reason: "it is a symbolic link or a special file",
                })
            }
            metadata => Ok(metadata),
        }
    }
}

/// Fails if the name of `output` with `suffix` is too long for a file.
pub(super) fn check_name_length(output: &Path, suffix: &'static str) -> Result<(), StoreError> {
    let length = output.file_name().unwrap_or_default().len();
    let limit = MAX_NAME_BYTES - suffix.len();
    if length <= limit {
        return Ok(());
    }
    Err(StoreError::OutputNameTooLong {
        path: output.to_owned(),
        length,
        limit,
        suffix,
    })
}

/// Returns the absolute path of the directory that holds the state of `output`.
pub fn get_state_directory(output: &Path) -> Result<PathBuf, StoreError> {
    Ok(StatePaths::new(output)?.directory)
}

/// Returns the request that the state of `output` belongs to, if that is readable.
pub fn read_request(output: &Path) -> Option<StoredRequest> {
    let path = StatePaths::new(output).ok()?.request;
    StoredRequest::load(&path).ok()?
}

/// Like [`read_request`], but only if that request has a payload that has yet to become the output.
pub fn read_unfinished_request(output: &Path) -> Option<StoredRequest> {
    get_metadata(&StatePaths::new(output).ok()?.payload).ok()??;
    read_request(output)
}

/// The exclusive right to write one output.
///
/// Acquiring it destroys nothing, and releasing it removes a state directory that is still unused.
#[derive(Debug)]
pub struct OutputLock {
    pub(super) paths: StatePaths,
    pub(super) overwrite: bool,
    /// Whether the user has spelled the output as a directory.
    pub(super) has_trailing_slash: bool,
    /// Whether the complete output gets an index.
    pub(super) has_index: bool,
    /// Whether the request may update an earlier output of its dataset.
    pub(super) is_update: bool,
    /// Whether the request would reduce the output of a whole version to a part of one.
    pub(super) is_reduction: bool,
    pub(super) uses_write_monitor: bool,
    pub(super) is_uncached: bool,
    pub(super) stored_request: Option<StoredRequest>,
    /// `None` until this run changes the payload.
    pub(super) token: Option<WriterToken>,
    /// Whether a run of another request may still write to the payload's path.
    pub(super) has_displaced_writer: bool,
    /// `None` after [`Self::release`].
    file: Mutex<Option<UninheritedFile>>,
    /// `None` once the store is closed.
    pub(super) registration: Mutex<Option<Registration>>,
}

impl OutputLock {
    /// Locks the state directory of `output`, and creates it and its parents if necessary.
    ///
    /// Without `overwrite`, an existing `output` that has no state is an error.
    pub fn acquire(output: &Path, overwrite: bool) -> Result<Self, StoreError> {
        Self::acquire_cancellable(output, overwrite, Cancellation::default())
    }

    /// Like [`Self::acquire`]. `cancellation` also applies to the store that gets the lock.
    pub fn acquire_cancellable(
        output: &Path,
        overwrite: bool,
        cancellation: Cancellation,
    ) -> Result<Self, StoreError> {
        let paths = StatePaths {
            cancellation,
            ..StatePaths::new(output)?
        };
        let registration = Registration::new(&paths.output, paths.cancellation.clone());
        while registration.has_cancelled_writer() {
            paths.cancellation.check_active()?;
            std::thread::sleep(LOCK_POLL_INTERVAL);
        }
        let has_state = paths.check_ownership()?;
        if paths.get_output_metadata()?.is_some()
            && !overwrite
            && get_metadata(&paths.directory)?.is_none()
        {
            return Err(StoreError::OutputExists { path: paths.output });
        }
        let parent = get_parent_directory(&paths.output);
        paths.cancellation.check_active()?;
        create_directories(parent).context("create", parent)?;
        let mut lock = Self {
            file: Mutex::new(Some(lock_directory(&paths)?)),
            registration: Mutex::new(Some(registration)),
            paths,
            overwrite,
            has_trailing_slash: output.as_os_str().as_encoded_bytes().ends_with(b"/"),
            has_index: false,
            is_update: false,
            is_reduction: false,
            uses_write_monitor: false,
            is_uncached: false,
            stored_request: None,
            token: None,
            has_displaced_writer: false,
        };
        lock.paths.claim_directory(has_state)?;
        lock.paths.complete_conversion()?;
        lock.stored_request = lock.load_request()?;
        Ok(lock)
    }

    pub(super) fn load_request(&self) -> Result<Option<StoredRequest>, StoreError> {
        match StoredRequest::load(&self.paths.request) {
            // A leader can supply it again, and the journal keeps the received bytes.
            Err(StoreError::FormatVersion { .. } | StoreError::Io(_)) if self.overwrite => Ok(None),
            Err(StoreError::Io(error)) => self.paths.check_read_error(error.cause).map(|()| None),
            result => result,
        }
    }

    /// Sets whether the complete output gets an index, which is written before the lock is released.
    pub fn with_index(mut self, has_index: bool) -> Self {
        self.has_index = has_index;
        self
    }

    /// Sets whether the request replaces an unmodified output of its dataset, and reuses its bytes.
    pub fn with_update(mut self, is_update: bool) -> Self {
        self.is_update = is_update;
        self
    }

    /// Sets whether the request would reduce the output of a whole version to a part, which no update does.
    pub fn with_reduction(mut self, is_reduction: bool) -> Self {
        self.is_reduction = is_reduction;
        self
    }

    /// Sets whether the final check may skip large files that no other process has written to. That
    /// is right only if no code of this process but the store writes to the payload.
    pub fn with_write_monitor(mut self, uses_write_monitor: bool) -> Self {
        self.uses_write_monitor = uses_write_monitor;
        self
    }

    /// Sets whether durable bytes leave the page cache, so that later writes reuse their memory.
    pub fn with_uncached_payload(mut self, is_uncached: bool) -> Self {
        self.is_uncached = is_uncached;
        self
    }

    /// Returns the request of the store that owns this lock.
    pub(super) fn get_open_request(&self) -> &StoredRequest {
        let request = self.get_request();
        request.expect("opening a store sets the request of its lock")
    }

    /// Returns the request of an earlier run.
    pub fn get_request(&self) -> Option<&StoredRequest> {
        self.stored_request.as_ref()
    }

    /// Returns the request of an earlier run if that run has renamed its payload to the output.
    pub fn get_finished_request(&self) -> Option<&StoredRequest> {
        let is_renamed = self.paths.output.exists() && !self.paths.payload.exists();
        self.stored_request.as_ref().filter(|_| is_renamed)
    }

    /// Lets others use the state directory, which this owner only reads from now on.
    pub(super) fn release(&self) {
        let Some(file) = self.file.lock().take() else {
            return;
        };
        self.remove_token();
        // If the user has removed the directory, the one at its path belongs to another owner.
        if is_file_at(&file, &self.paths.get_lock_path()).unwrap_or(false) {
            self.paths.remove_unused_directory();
        }
        // A forked child may share the descriptor, so closing it need not end the lock.
        let _ = unlock_file(&file);
    }
}

impl Drop for OutputLock {
    fn drop(&mut self) {
        self.release();
    }
}

fn lock_directory(paths: &StatePaths) -> Result<UninheritedFile, StoreError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        paths.cancellation.check_active()?;
        if let Some(file) = try_lock_directory(paths)? {
            return Ok(file);
        }
        if Instant::now() >= deadline {
            let path = paths.output.clone();
            return Err(StoreError::Locked { path });
        }
        std::thread::sleep(LOCK_POLL_INTERVAL);
    }
}

/// The previous owner may remove the directory and the lock file between any two steps.
fn try_lock_directory(paths: &StatePaths) -> Result<Option<UninheritedFile>, StoreError> {
    let lock_path = paths.get_lock_path();
    fs::create_dir_all(&paths.directory).context("create", &paths.directory)?;
    let file = match open_for_update(&lock_path) {
        Err(StoreError::Io(error)) if error.cause.kind() == ErrorKind::NotFound => return Ok(None),
        result => UninheritedFile::new(result?),
    };
    let is_locked = try_lock_file(&file, LockMode::Exclusive).context("lock", &lock_path)?;
    Ok((is_locked && is_file_at(&file, &lock_path)?).then_some(file))
}

/// Opens `path` for reading and writing, and creates it if necessary.
pub(super) fn open_for_update(path: &Path) -> Result<File, StoreError> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false);
    Ok(options.open(path).context("open", path)?)
}

/// Returns whether `path` still names the open `file`.
pub(super) fn is_file_at(file: &File, path: &Path) -> Result<bool, StoreError> {
    let inode = file.metadata().context("stat", path)?.ino();
    Ok(get_metadata(path)?.is_some_and(|metadata| metadata.ino() == inode))
}

/// Returns the metadata of `path` if it exists, without following a symbolic link.
pub(super) fn get_metadata(path: &Path) -> Result<Option<Metadata>, StoreError> {
    Ok(ignore_not_found(fs::symlink_metadata(path)).context("stat", path)?)
}

/// Returns whether the request file is intact on the disk, and not only in the page cache.
pub(super) fn is_request_on_disk(paths: &StatePaths) -> Result<bool, StoreError> {
    evict_state_file(paths, &paths.request)?;
    let bytes = ignore_not_found(fs::read(&paths.request)).context("read", &paths.request)?;
    Ok(bytes.as_deref().and_then(parse_record).is_some())
}

/// Makes later reads of the file at `path`, if it exists, return what the disk has.
pub(super) fn evict_state_file(paths: &StatePaths, path: &Path) -> Result<(), StoreError> {
    if let Some(file) = ignore_not_found(File::open(path)).context("open", path)?
        && file.metadata().context("stat", path)?.len() > 0
    {
        evict_cached_pages(&file, || paths.mark_damaged()).context("fsync", path)?;
    }
    Ok(())
}
