//! Decides whether a file system keeps its synced files across a reboot.
//!
//! A file system is as durable as the least durable storage below it: the layers of an overlay, the
//! members of a device-mapper, RAID or Btrfs volume, and the file of a loop device. The storage of a
//! server, as for NFS or FUSE, is invisible, and so is unidentified.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FsWord, major, minor};

use super::ioctl::{has_block_map, open_without_waiting, read_filesystem_uuid};
use super::mounts::MountTable;

const RAMFS_MAGIC: FsWord = 0x8584_58f6;
/// The types of the local file systems that have no device number of a block device, or may lack sysfs.
const DISK_MAGICS: [FsWord; 5] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    0x2fc1_2fc1, // ZFS
    0xca45_1a4e, // bcachefs
];
/// The names of the block devices in memory, without their numbers: brd, zram and null_blk.
const MEMORY_DEVICE_NAMES: [&str; 3] = ["ram", "zram", "nullb"];

/// Whether a reboot keeps the synced files of a file system. Less durable values are smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Durability {
    /// The file system is a `cep mount`, which only shows the copies of others.
    CepMount,
    Volatile,
    /// An overlay has layers that this process cannot reach, as in a container. No file has this value.
    Unknown,
    /// Like [`Self::Unidentified`], and a FUSE process may invent inode numbers for the files of others.
    Fuse,
    /// A server has the storage. It may be scratch space, or the disk of any host.
    Unidentified,
    Durable,
}

/// The durability of each file system that one operation has accessed, by device number. It must
/// not outlive that operation, because a later mount can get the same number.
#[derive(Default)]
pub(crate) struct DurabilityCache {
    devices: HashMap<u64, Durability>,
    /// The results of [`Self::examine_mount`], by mount point.
    mount_points: HashMap<PathBuf, Durability>,
    mounts: OnceCell<MountTable>,
}

impl DurabilityCache {
    /// Returns the durability of the regular file at `path`, once it is synced.
    pub(crate) fn examine_file(&mut self, path: &Path) -> io::Result<Durability> {
        Ok(match self.examine_path(path)? {
            Durability::Unknown if has_block_map(&open_without_waiting(path)?) => {
                Durability::Durable
            }
            Durability::Unknown => Durability::Volatile,
            durability => durability,
        })
    }

    /// Like [`Self::examine_file`] for a canonical `path`, but examines only its mount. That takes no
    /// system call for each file, and never waits for a server.
    pub(crate) fn examine_mount(&mut self, path: &Path) -> Durability {
        let Some(mount_point) = self.get_mounts().find_local_mount_point(path) else {
            return match self.get_mounts().is_in_cep_mount(path) {
                true => Durability::CepMount,
                false if self.get_mounts().is_in_fuse_mount(path) => Durability::Fuse,
                false => Durability::Unidentified,
            };
        };
        if let Some(&durability) = self.mount_points.get(mount_point) {
            return durability;
        }
        let durability = match self.examine_path(mount_point) {
            Ok(Durability::Unknown) | Err(_) => {
                self.examine_file(path).unwrap_or(Durability::Volatile)
            }
            Ok(durability) => durability,
        };
        self.mount_points.insert(mount_point.to_owned(), durability);
        durability
    }

    fn get_mounts(&self) -> &MountTable {
        self.mounts.get_or_init(MountTable::read)
    }

    fn examine_path(&mut self, path: &Path) -> io::Result<Durability> {
        let device = path.metadata()?.dev();
        if let Some(&durability) = self.devices.get(&device) {
            return Ok(durability);
        }
        let filesystem_type = rustix::fs::statfs(path)?.f_type;
        // A mount can hide its own layer or image, whose path then leads back to that mount.
        self.devices.insert(device, Durability::Unknown);
        let durability = match filesystem_type {
            libc::TMPFS_MAGIC | libc::HUGETLBFS_MAGIC | RAMFS_MAGIC => Durability::Volatile,
            libc::OVERLAYFS_SUPER_MAGIC => self.examine_overlay(path),
            libc::BTRFS_SUPER_MAGIC => self.examine_btrfs(path),
            libc::FUSE_SUPER_MAGIC if self.get_mounts().is_cep_device(device) => {
                Durability::CepMount
            }
            libc::FUSE_SUPER_MAGIC if major(device) == 0 => Durability::Fuse,
            libc::FUSE_SUPER_MAGIC => Durability::Unidentified,
            _ if DISK_MAGICS.contains(&filesystem_type)
                || get_device_directory(device).exists() =>
            {
                self.examine_device(&get_device_directory(device))
            }
            _ => Durability::Unidentified,
        };
        self.devices.insert(device, durability);
        Ok(durability)
    }

    fn examine_overlay(&mut self, path: &Path) -> Durability {
        let file = open_without_waiting(path).ok();
        let Some(options) = file.and_then(|file| self.get_mounts().find_overlay_options(&file))
        else {
            return Durability::Unknown;
        };
        if options.is_volatile {
            return Durability::Volatile;
        }
        let layers = options.layers.iter().map(|layer| {
            let result = layer.is_absolute().then(|| self.examine_path(layer));
            result.and_then(Result::ok).unwrap_or(Durability::Unknown)
        });
        layers.min().unwrap_or(Durability::Unknown)
    }

    /// The device number of a Btrfs file is that of its subvolume, not of a block device.
    fn examine_btrfs(&mut self, path: &Path) -> Durability {
        let uuid = read_filesystem_uuid(path);
        let mut name = format!("{:032x}", uuid.unwrap_or_default());
        for index in [8, 13, 18, 23] {
            name.insert(index, '-');
        }
        self.examine_members(&Path::new("/sys/fs/btrfs").join(name).join("devices"))
    }

    /// Examines the block device whose directory in sysfs is `directory`, if there is one.
    fn examine_device(&mut self, directory: &Path) -> Durability {
        let Ok(mut directory) = directory.canonicalize() else {
            return Durability::Durable;
        };
        if directory.join("partition").exists() {
            directory.pop();
        }
        let name = directory.file_name().unwrap_or_default().to_string_lossy();
        if MEMORY_DEVICE_NAMES.contains(&name.trim_end_matches(char::is_numeric)) {
            return Durability::Volatile;
        }
        match fs::read(directory.join("loop/backing_file")) {
            Ok(line) => self.examine_image(OsStr::from_bytes(line.trim_ascii_end()).as_ref()),
            Err(_) => self.examine_members(&directory.join("slaves")),
        }
    }

    /// Examines the block devices that `directory` lists in sysfs.
    fn examine_members(&mut self, directory: &Path) -> Durability {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let members = entries.map(|entry| self.examine_device(&entry.path()));
        members.min().unwrap_or(Durability::Durable)
    }

    /// Examines the file of a loop device. One that no path leads to is volatile: it may have been
    /// deleted, or be a memfd.
    fn examine_image(&mut self, path: &Path) -> Durability {
        let durability = match path.metadata() {
            Ok(metadata) if metadata.file_type().is_block_device() => {
                return self.examine_device(&get_device_directory(metadata.rdev()));
            }
            // The image is in a directory that only root can search.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => path
                .ancestors()
                .find_map(|ancestor| self.examine_path(ancestor).ok())
                .filter(|&durability| durability != Durability::Unknown),
            _ => self.examine_file(path).ok(),
        };
        durability.unwrap_or(Durability::Volatile)
    }
}

fn get_device_directory(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", major(device), minor(device)).into()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Creates the sysfs directory of the block device `name`, with links to its `members`.
    fn create_device(root: &Path, name: &str, members: &[&str]) {
        let directory = root.join(name).join("slaves");
        fs::create_dir_all(&directory).unwrap();
        for (index, member) in members.iter().enumerate() {
            symlink(root.join(member), directory.join(index.to_string())).unwrap();
        }
    }

    #[test]
    fn stack_of_block_devices_is_volatile_if_any_member_is() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let image = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        for (name, content) in [
            ("ram0/ram0p1/partition", "1\n".to_owned()),
            (
                "loop0/loop/backing_file",
                format!("{}\n", image.path().display()),
            ),
            ("loop1/loop/backing_file", "/image (deleted)\n".to_owned()),
        ] {
            fs::create_dir_all(root.join(name).parent().unwrap()).unwrap();
            fs::write(root.join(name), content).unwrap();
        }
        for (name, members, expected) in [
            ("sda", &[][..], Durability::Durable),
            ("pmem0", &[], Durability::Durable),
            ("zram12", &[], Durability::Volatile),
            ("md0", &["sda", "pmem0"], Durability::Durable),
            ("dm-0", &["md0"], Durability::Durable),
            ("dm-1", &["dm-0", "zram12"], Durability::Volatile),
            ("dm-2", &["dm-1"], Durability::Volatile),
            ("dm-3", &["ram0/ram0p1"], Durability::Volatile),
            ("dm-4", &["loop0"], Durability::Volatile),
            ("dm-5", &["loop1"], Durability::Volatile),
        ] {
            create_device(root, name, members);
            let actual = DurabilityCache::default().examine_device(&root.join(name));
            assert_eq!(actual, expected, "{name}");
        }
    }
}
