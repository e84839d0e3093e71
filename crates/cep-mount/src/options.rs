//! The options of a mount.

#[derive(Clone, Copy, Debug, Default)]
pub struct MountOptions {
    /// Whether other users may read the mount, with the credential of this process.
    pub allows_other_users: bool,
    /// Whether `read` calls use the kernel's page cache. Repeated and very small reads are then much
    /// faster, and `MAP_SHARED` works before Linux 6.6. It is off by default, because a call that
    /// reaches lost bytes then returns short, and the NetCDF library fills the rest with zeros. Turn
    /// it on for readers that repeat a short read. See `journal/mount-and-gateway.md`.
    pub uses_page_cache: bool,
}
