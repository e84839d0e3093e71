//! The files and directories that the kernel knows, and their attributes.

use std::sync::Arc;
use std::time::SystemTime;

use cep_vfs::{PathEntry, Version};
use fuser::{FileAttr, FileType, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The size of the reads of buffered readers, such as the NetCDF library.
pub const BLOCK_BYTES: u32 = 64 << 10;

/// A file or directory of a version.
#[derive(Clone)]
pub struct Inode {
    pub version: Arc<Version>,
    pub entry: PathEntry,
}

impl Inode {
    /// Returns a number that no other inode has, and that stays when the kernel forgets this one.
    /// A directory has the first file of its first child, so the depth tells them apart.
    pub fn get_number(&self) -> INodeNo {
        let depth = self.entry.path.split_terminator('/').count() as u64;
        let version = u64::from(self.version.index()) + 1;
        INodeNo(version << 44 | depth << 32 | u64::from(self.entry.files.start))
    }

    /// Returns its path in the mount, which starts with the name of its version.
    pub fn get_path(&self) -> String {
        match self.entry.path.as_str() {
            "" => self.version.name().to_string(),
            path => format!("{}/{path}", self.version.name()),
        }
    }

    /// Returns the last component of its path in the mount.
    pub fn get_name(&self) -> &str {
        match self.entry.path.rsplit('/').next() {
            Some("") | None => self.version.name().as_str(),
            Some(name) => name,
        }
    }

    pub fn get_attributes(&self) -> FileAttr {
        build_attributes(
            self.get_number(),
            self.entry.length,
            self.version.get_modification_time(),
        )
    }
}

/// Returns the attributes of a file of `length` bytes, or without one of a directory.
pub fn build_attributes(number: INodeNo, length: Option<u64>, time: SystemTime) -> FileAttr {
    // The mount refuses writes anyway, and `cp` and `tar` give these modes to their copies.
    let (kind, perm) = match length {
        Some(_) => (FileType::RegularFile, 0o644),
        None => (FileType::Directory, 0o755),
    };
    let size = length.unwrap_or(0);
    FileAttr {
        ino: number,
        size,
        blocks: size.div_ceil(512),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind,
        perm,
        // For a directory, 1 says that the number of subdirectories is unknown.
        nlink: 1,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        rdev: 0,
        blksize: BLOCK_BYTES,
        flags: 0,
    }
}

#[derive(Default)]
struct State {
    /// With the number of lookups that the kernel has yet to forget.
    inodes: FxHashMap<INodeNo, (Arc<Inode>, u64)>,
    /// By their paths in the mount. The kernel may look up a known one again without a leader.
    directories: FxHashMap<String, Arc<Inode>>,
}

#[derive(Default)]
pub struct InodeTable(Mutex<State>);

impl InodeTable {
    pub fn get(&self, number: INodeNo) -> Option<Arc<Inode>> {
        (self.0.lock().inodes.get(&number)).map(|(inode, _)| inode.clone())
    }

    /// Returns the directory at `path` in the mount, if the kernel knows it.
    pub fn find_directory(&self, path: &str) -> Option<Arc<Inode>> {
        self.0.lock().directories.get(path).cloned()
    }

    pub fn record_lookup(&self, inode: Inode) {
        let state = &mut *self.0.lock();
        let (_, lookup_count) = state.inodes.entry(inode.get_number()).or_insert_with(|| {
            let inode = Arc::new(inode);
            if inode.entry.length.is_none() {
                state.directories.insert(inode.get_path(), inode.clone());
            }
            (inode, 0)
        });
        *lookup_count += 1;
    }

    pub fn forget_lookups(&self, number: INodeNo, forgotten_count: u64) {
        let state = &mut *self.0.lock();
        if let Some((inode, lookup_count)) = state.inodes.get_mut(&number) {
            *lookup_count = lookup_count.saturating_sub(forgotten_count);
            if *lookup_count == 0 {
                if inode.entry.length.is_none() {
                    state.directories.remove(&inode.get_path());
                }
                state.inodes.remove(&number);
            }
        }
    }
}
