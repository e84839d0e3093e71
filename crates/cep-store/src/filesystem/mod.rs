//! What the kernel tells about the storage below a file system.

mod direct_file;
mod durability;
mod ioctl;
mod lease;
mod mount_watcher;
mod mounts;

pub(crate) use direct_file::DirectFile;
pub(crate) use durability::{Durability, DurabilityCache};
pub(crate) use ioctl::read_filesystem_uuid;
pub(crate) use lease::has_other_writer;
pub use mount_watcher::MountWatcher;
pub use mounts::MountTable;

/// Returns whether `file` is on a common file system whose files only this kernel changes. That
/// excludes file servers, FUSE and overlays.
pub(crate) fn is_local_filesystem(file: &std::fs::File) -> bool {
    matches!(
        rustix::fs::fstatfs(file).map_or(0, |status| status.f_type),
        libc::EXT4_SUPER_MAGIC
            | libc::XFS_SUPER_MAGIC
            | libc::BTRFS_SUPER_MAGIC
            | libc::TMPFS_MAGIC
    )
}
