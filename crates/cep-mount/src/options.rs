//! The options of a mount.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct MountOptions {
    /// Whether other users may read the mount, with the credential of this process.
    pub allows_other_users: bool,
    /// Whether `read` calls use the kernel's page cache. Repeated and very small reads are then much
    /// faster, and `MAP_SHARED` works before Linux 6.6. It is off by default, because a call can then
    /// never fail whole: a removal ends its reader. Turn it on for many small reads. See
    /// `journal/mount-and-gateway.md`.
    pub uses_page_cache: bool,
    /// How long a request waits after the report of lost bytes or of a missing leader, before it fails
    /// with `EIO`. By default it has no limit, because many programs take that error for data. Set it
    /// for programs that check each read. See `journal/mount-waits.md`.
    pub wait_for_holders: Option<Duration>,
}
