//! What the kernel tells about the storage below a file system.

mod durability;
mod ioctl;
mod lease;
mod mount_watcher;
mod mounts;

pub(crate) use durability::DurabilityCache;
pub(crate) use ioctl::read_filesystem_uuid;
pub(crate) use lease::has_other_writer;
pub use mount_watcher::MountWatcher;
pub use mounts::MountTable;
