//! The read-only ioctls of file systems. They need no privilege.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

const FS_IOC_FIEMAP: Opcode = opcode::read_write::<[u8; 32]>(b'f', 11);
const XFS_IOC_FSGEOMETRY_V1: Opcode = opcode::read::<[u8; 112]>(b'X', 100);
const BTRFS_IOC_FS_INFO: Opcode = opcode::read::<[u8; 1024]>(0x94, 31);

/// Returns the UUID of the file system of `path`, if that is ext4, XFS or Btrfs. That of ext4 is
/// folded to 64 bits. It opens no file of a server, which may block or recall it from tape.
pub(crate) fn read_filesystem_uuid(path: &Path) -> Option<u128> {
    let parse_uuid = |bytes: &[u8]| bytes.first_chunk().copied().map(u128::from_be_bytes);
    let uuid = match rustix::fs::statfs(path).ok()?.f_type {
        libc::EXT4_SUPER_MAGIC => rustix::fs::statvfs(path).ok()?.f_fsid.into(),
        libc::XFS_SUPER_MAGIC => {
            let file = open_without_waiting(path).ok()?;
            parse_uuid(&call_ioctl::<XFS_IOC_FSGEOMETRY_V1, 112>(&file, [0; _])?[64..])?
        }
        libc::BTRFS_SUPER_MAGIC => {
            let file = open_without_waiting(path).ok()?;
            parse_uuid(&call_ioctl::<BTRFS_IOC_FS_INFO, 1024>(&file, [0; _])?[16..])?
        }
        _ => return None,
    };
    (uuid != 0).then_some(uuid)
}

/// Returns whether the file system that stores `file` maps files to blocks, as none in memory does.
/// An overlay passes the call to the layer that has the file.
pub(super) fn has_block_map(file: &File) -> bool {
    // `fm_length` is 1. With an `fm_extent_count` of 0, the kernel writes only this header.
    let mut header = [0; 32];
    header[8..16].copy_from_slice(&1u64.to_ne_bytes());
    call_ioctl::<FS_IOC_FIEMAP, 32>(file, header).is_some()
}

pub(super) fn open_without_waiting(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).custom_flags(libc::O_NONBLOCK).open(path)
}

#[expect(unsafe_code, reason = "no safe binding has these ioctls")]
fn call_ioctl<const OPCODE: Opcode, const LENGTH: usize>(
    file: &File,
    mut argument: [u8; LENGTH],
) -> Option<[u8; LENGTH]> {
    // SAFETY: each opcode of this module accesses only its `LENGTH` bytes, and follows no pointer.
    let result = unsafe { ioctl(file, Updater::<OPCODE, _>::new(&mut argument)) };
    result.ok().map(|()| argument)
}
