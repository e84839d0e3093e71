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

/// The inodes, with the number of lookups that the kernel has yet to forget.
#[derive(Default)]
pub struct InodeTable(Mutex<FxHashMap<INodeNo, (Arc<Inode>, u64)>>);

impl InodeTable {
    pub fn get(&self, number: INodeNo) -> Option<Arc<Inode>> {
        self.0.lock().get(&number).map(|(inode, _)| inode.clone())
    }

    pub fn record_lookup(&self, inode: Inode) {
        let mut inodes = self.0.lock();
        inodes
            .entry(inode.get_number())
            .or_insert_with(|| (Arc::new(inode), 0))
            .1 += 1;
    }

    pub fn forget_lookups(&self, number: INodeNo, forgotten_count: u64) {
        let mut inodes = self.0.lock();
        if let Some((_, lookup_count)) = inodes.get_mut(&number) {
            *lookup_count = lookup_count.saturating_sub(forgotten_count);
            if *lookup_count == 0 {
                inodes.remove(&number);
            }
        }
    }
}
