//! A payload that is a directory of whole files.
//!
//! Files are opened per operation, relative to the root's descriptor. So the store needs few
//! descriptors and keeps working after the root is renamed. `RequestLayout` has validated the names.

mod fingerprint;
mod links;
mod monitoring;
mod removal;
mod sync_state;
mod syncing;

use std::cmp::Ordering;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use cep_layout::{FileId, FileRecord, RangeSet, RequestLayout};
use parking_lot::{Mutex, RwLock};
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use self::sync_state::SyncState;
use super::error::StoreError;
use super::state::{is_file_at, remove_path};
use super::write_hints::write_and_start_writeback;
use super::write_monitor::WriteMonitor;
use crate::files::close_file;
use crate::holder::progress::{record_progress, run_steps_in_parallel};
use crate::io_error::IoContext;

pub(super) struct TreeMonitor {
    monitor: WriteMonitor,
    /// The inode of each file that has been tried, or `None` if it cannot be monitored.
    inodes: Mutex<HashMap<FileId, Option<u64>>>,
    /// Whether a write has gone to another inode than the monitored one.
    has_replaced_file: AtomicBool,
}

pub(super) struct TreePayload {
    root: File,
    /// The root's path when it was opened.
    path: PathBuf,
    layout: Arc<RequestLayout>,
    /// The bytes of each name before its path relative to the root.
    prefix_length: usize,
    sync_state: SyncState,
    /// The first failed `close`, which may concern any earlier write to its file. The lock is shared
    /// during each `close`, so that `sync` can wait for one that has taken the error from its fsync.
    close_failure: RwLock<OnceLock<(PathBuf, Errno)>>,
    monitor: Option<Box<TreeMonitor>>,
}

/// The result of comparing a directory tree with the request.
#[derive(Default)]
struct Scan {
    full_length_files: Vec<FileId>,
    short_file_count: usize,
    /// The relative paths of the requested directories that exist, each after its parent.
    directories: Vec<PathBuf>,
    /// The relative paths of entries that have an unknown name or the wrong type, or are too long.
    unexpected_paths: Vec<PathBuf>,
}

impl TreePayload {
    pub fn new(root: File, path: PathBuf, layout: Arc<RequestLayout>, strip_prefix: &str) -> Self {
        let first_name = layout.files().first().map_or("", |file| &file.name);
        let relative_path = Path::new(first_name).strip_prefix(strip_prefix);
        let prefix_length =
            relative_path.map_or(0, |path| first_name.len() - path.as_os_str().len());
        Self {
            root,
            path,
            layout,
            prefix_length,
            sync_state: SyncState::default(),
            close_failure: RwLock::default(),
            monitor: None,
        }
    }

    /// Returns the path of `file` relative to the root.
    fn get_relative_path<'a>(&self, file: &'a FileRecord) -> &'a Path {
        Path::new(file.name.get(self.prefix_length..).unwrap_or(&file.name))
    }

    fn find_relative_path(&self, file: FileId) -> &Path {
        let record = self.layout.get_file(file);
        self.get_relative_path(record.expect("the layout has the file of each segment"))
    }

    pub fn write(&self, file: FileId, packed_offset: u64, data: &[u8]) -> Result<(), StoreError> {
        let offset = packed_offset - self.layout.get_packed_offset(file, 0);
        self.update_file(file, |target| {
            self.check_monitored_inode(file, target);
            write_and_start_writeback(target, offset, data)
        })
    }

    /// Copies the whole `file` from `source`, a tree of the same files.
    pub fn copy_file(&self, file: FileId, source: &Self) -> Result<(), StoreError> {
        self.update_file(file, |mut target| {
            source.use_file(source.find_relative_path(file), |mut source| {
                io::copy(&mut source, &mut target).map(drop)
            })
        })
    }

    /// Calls `update` with `file`, which is created if necessary.
    fn update_file(
        &self,
        file: FileId,
        update: impl FnOnce(&File) -> io::Result<()>,
    ) -> Result<(), StoreError> {
        let name = self.find_relative_path(file);
        let (target, _guard) = self.start_write(file)?;
        match update(&target).and(self.close_file(name, target)) {
            Ok(()) => Ok(()),
            result => Ok(result.context("write", &self.path.join(name))?),
        }
    }

    pub fn read(&self, file: FileId, packed_offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let offset = packed_offset - self.layout.get_packed_offset(file, 0);
        self.use_file(self.find_relative_path(file), |file| {
            file.read_exact_at(buffer, offset)
        })
    }

    /// Calls `operation` with the file or directory `name`, opened for reading.
    fn use_file(
        &self,
        name: &Path,
        operation: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        // The first read after a write would change the inode again. Only its owner may prevent that.
        let file = match self.open_file(name, OFlags::RDONLY | OFlags::NOATIME) {
            Err(Errno::PERM) => self.open_file(name, OFlags::RDONLY),
            result => result,
        }?;
        operation(&file).and(self.close_file(name, file))
    }

    /// Lustre and FUSE report a failed write to whichever descriptor is closed next, even a reader's.
    fn close_file(&self, name: &Path, file: File) -> io::Result<()> {
        let failure = self.close_failure.read();
        close_file(file).inspect_err(|error| {
            let errno = Errno::from_io_error(error).unwrap_or(Errno::IO);
            failure.get_or_init(|| (self.path.join(name), errno));
        })
    }

    /// Creates the files of length 0, for which no block arrives.
    pub fn create_empty_files(&self) -> Result<(), StoreError> {
        let mut empty_files = self.layout.files().iter().filter(|file| file.length == 0);
        empty_files.try_for_each(|file| {
            self.write(file.id, self.layout.get_packed_offset(file.id, 0), &[])
        })
    }

    /// Calls `operation` with a directory and a path in it that lead to `name`. `PATH_MAX` includes
    /// the terminating null byte, so the longest valid name takes two steps.
    fn resolve_name<T>(
        &self,
        name: &Path,
        operation: impl FnOnce(&File, &Path) -> rustix::io::Result<T>,
    ) -> rustix::io::Result<T> {
        if name.as_os_str().len() >= libc::PATH_MAX as usize
            && let (Some(parent), Some(file_name)) = (name.parent(), name.file_name())
        {
            let directory = self.open_file(parent, OFlags::PATH | OFlags::DIRECTORY)?;
            return operation(&directory, Path::new(file_name));
        }
        operation(&self.root, name)
    }

    fn get_status(&self, name: &Path) -> Result<Stat, StoreError> {
        let result = self.read_status(name);
        result.or_else(|_| Ok(result.context("stat", &self.path.join(name))?))
    }

    fn read_status(&self, name: &Path) -> rustix::io::Result<Stat> {
        self.resolve_name(name, |directory, name| {
            rustix::fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW)
        })
    }

    fn open_file(&self, name: &Path, flags: OFlags) -> rustix::io::Result<File> {
        let flags = flags | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        self.resolve_name(name, |directory, name| {
            rustix::fs::openat(directory, name, flags, Mode::from(0o666)).map(File::from)
        })
    }

    fn create_file(&self, name: &Path) -> io::Result<File> {
        let create = || self.open_file(name, OFlags::WRONLY | OFlags::CREATE);
        match create() {
            Err(Errno::NOENT) => {}
            result => return Ok(result?),
        }
        self.create_parents(name)?;
        Ok(create()?)
    }

    fn create_parents(&self, name: &Path) -> rustix::io::Result<()> {
        let directories: Vec<_> = list_directories(name).collect();
        for directory in directories.into_iter().rev() {
            match rustix::fs::mkdirat(&self.root, directory, Mode::from(0o777)) {
                Ok(()) | Err(Errno::EXIST) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns an empty tree of the same files in the directory `path`.
    pub fn create_sibling(&self, path: &Path) -> Result<Self, StoreError> {
        let root = fs::create_dir(path).and_then(|()| File::open(path));
        let root = root.context("create", path)?;
        Ok(Self {
            prefix_length: self.prefix_length,
            ..Self::new(root, path.to_owned(), self.layout.clone(), "")
        })
    }

    pub fn remove_unexpected_entries(&self) -> Result<(), StoreError> {
        // The absolute path of an entry may be too long, so it is moved first.
        let moved_path = self.path.with_file_name("unexpected");
        for name in self.scan_entries()?.unexpected_paths {
            remove_path(&moved_path)?;
            let result = self.resolve_name(&name, |directory, name| {
                rustix::fs::renameat(directory, name, rustix::fs::CWD, &moved_path)
            });
            result.context("remove", &self.path.join(name))?;
            remove_path(&moved_path)?;
        }
        Ok(())
    }

    /// Describes a difference between the tree's names and lengths and those of the request.
    pub fn find_defect(&self) -> Result<Option<String>, StoreError> {
        let (scan, defect) = self.list_complete_files()?;
        let missing_count = self.layout.files().len() - scan.full_length_files.len();
        let describe_missing = || format!("{missing_count} files are missing");
        Ok(defect.or_else(|| (missing_count > 0).then(describe_missing)))
    }

    /// Returns the packed offsets of the files that have their full length, and describes any other
    /// entry.
    pub fn find_complete_files(&self) -> Result<(RangeSet, Option<String>), StoreError> {
        let (scan, defect) = self.list_complete_files()?;
        let pack = |file, offset| self.layout.get_packed_offset(file, offset);
        let offsets = scan
            .full_length_files
            .into_iter()
            .map(|file| pack(file, 0)..pack(file, u64::MAX));
        Ok((offsets.collect(), defect))
    }

    fn list_complete_files(&self) -> Result<(Scan, Option<String>), StoreError> {
        let metadata = self.root.metadata().context("stat", &self.path)?;
        if !metadata.is_dir() || !is_file_at(&self.root, &self.path)? {
            return Ok((
                Scan::default(),
                Some("it is not the expected directory".to_owned()),
            ));
        }
        let scan = self.scan_entries()?;
        let defect = match (scan.unexpected_paths.first(), scan.short_file_count) {
            (Some(name), _) => {
                let path = self.path.join(name);
                Some(format!("{path:?} is not requested, or is too long"))
            }
            (None, 0) => None,
            (None, count) => Some(format!("{count} files are too short")),
        };
        Ok((scan, defect))
    }

    fn scan_entries(&self) -> Result<Scan, StoreError> {
        let mut scan = Scan::default();
        let mut listing = fs::read_dir(&self.path).context("list", &self.path)?;
        if listing.next().is_none() {
            return Ok(scan);
        }
        // The record of each file, and `None` for each directory.
        let mut expected = HashMap::with_capacity(self.layout.files().len());
        for file in self.layout.files() {
            let name = self.get_relative_path(file);
            expected.insert(name.as_os_str(), Some(file));
            for directory in list_directories(name) {
                if expected.insert(directory.as_os_str(), None).is_some() {
                    break;
                }
            }
        }
        let (mut pending_directories, mut files) = (vec![Path::new("")], Vec::new());
        while let Some(directory) = pending_directories.pop() {
            let path = self.path.join(directory);
            let name = if directory.as_os_str().is_empty() {
                Path::new(".")
            } else {
                directory
            };
            let entries = self.open_file(name, OFlags::DIRECTORY).and_then(Dir::new);
            for entry in entries.context("list", &path)? {
                let entry = entry.context("list", &path)?;
                record_progress();
                let name = match entry.file_name().to_bytes() {
                    b"." | b".." => continue,
                    name => directory.join(OsStr::from_bytes(name)),
                };
                let file_type = match entry.file_type() {
                    FileType::Unknown => FileType::from_raw_mode(self.get_status(&name)?.st_mode),
                    file_type => file_type,
                };
                match expected.get_key_value(name.as_os_str()) {
                    Some((&name, None)) if file_type.is_dir() => {
                        pending_directories.push(Path::new(name));
                        scan.directories.push(name.into());
                    }
                    Some((&name, &Some(file))) if file_type.is_file() => {
                        files.push((Path::new(name), file))
                    }
                    _ => scan.unexpected_paths.push(name),
                }
            }
        }
        // On one thread, this takes a fifth of a transfer of small files.
        let scan = Mutex::new(scan);
        run_steps_in_parallel(&files, |&(name, file)| {
            let status = self.get_status(name)?;
            let mut scan = scan.lock();
            match (status.st_size as u64).cmp(&file.length) {
                Ordering::Less => scan.short_file_count += 1,
                Ordering::Equal => scan.full_length_files.push(file.id),
                Ordering::Greater => scan.unexpected_paths.push(name.to_owned()),
            }
            Ok::<_, StoreError>(())
        })?;
        Ok(scan.into_inner())
    }
}

/// Iterates over the directories above the relative path `name`, innermost first, without the root.
fn list_directories(name: &Path) -> impl Iterator<Item = &Path> {
    let directories = name.ancestors().skip(1);
    directories.filter(|directory| !directory.as_os_str().is_empty())
}
