//! Checks that a write leaves free space on the file system of the data directory.

use std::path::Path;

use super::error::HolderError;
use crate::io_error::IoContext;

/// Pinned copies leave a twentieth of their file system free. Unless automatic repair makes them,
/// this much suffices.
pub(super) const MAX_RESERVED_BYTES: u64 = 1 << 30;

pub(super) fn check_free_space(
    directory: &Path,
    content: &'static str,
    required_bytes: u64,
    max_reserved_bytes: u64,
) -> Result<(), HolderError> {
    let status = rustix::fs::statvfs(directory).map_err(std::io::Error::from);
    let status = status.context("access", directory)?;
    // Like `df`, this omits the blocks that only root may use.
    let usable_count = status.f_blocks.saturating_sub(status.f_bfree) + status.f_bavail;
    let reserved_bytes = (usable_count * status.f_frsize / 20).min(max_reserved_bytes);
    let available_bytes = (status.f_bavail * status.f_frsize).saturating_sub(reserved_bytes);
    // Some FUSE file systems report no size.
    if status.f_blocks == 0 || required_bytes <= available_bytes {
        return Ok(());
    }
    Err(HolderError::NoSpace {
        directory: directory.to_owned(),
        content,
        required_bytes,
        available_bytes,
    })
}
