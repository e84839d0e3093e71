//! The mounts of this process, as `/proc/self/mountinfo` lists them.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};

/// The types of the file systems without a device number of a block device, and without a server.
const LOCAL_TYPES: [&str; 9] = [
    "bcachefs",
    "btrfs",
    "devtmpfs",
    "hugetlbfs",
    "overlay",
    "ramfs",
    "rootfs",
    "tmpfs",
    "zfs",
];

/// The topmost mount at each mount point.
pub struct MountTable(HashMap<OsString, Mount>);

struct Mount {
    id: String,
    /// Whether it has no server, which could block a system call.
    is_local: bool,
    /// Whether it uses the FUSE protocol, and has no block device.
    is_fuse: bool,
    /// The device number as `MAJOR:MINOR`, if it is a mount of `cep mount`.
    cep_device: Option<String>,
    options: String,
}

impl MountTable {
    /// Returns an empty table without `/proc`.
    pub fn read() -> Self {
        let content = fs::read("/proc/self/mountinfo").unwrap_or_default();
        let parse_line = |line: &str| {
            let (mount, filesystem) = line.split_once(" - ")?;
            let [id, _, device, _, path] = *Vec::from_iter(mount.split(' ')).first_chunk()?;
            let [kind, source, options] = *Vec::from_iter(filesystem.split(' ')).first_chunk()?;
            let mount = Mount {
                id: id.to_owned(),
                is_local: LOCAL_TYPES.contains(&kind)
                    || !device.starts_with("0:") && kind != "fuseblk",
                is_fuse: matches!(kind.split('.').next(), Some("fuse" | "virtiofs")),
                cep_device: matches!((kind, source), ("fuse.cep", _) | ("fuse", "cep"))
                    .then(|| device.to_owned()),
                options: options.to_owned(),
            };
            Some((decode_path(path).into(), mount))
        };
        // Bytes that are not UTF-8 get the kernel's octal escapes, which `decode_path` reverses.
        let mut text = String::with_capacity(content.len());
        for chunk in content.utf8_chunks() {
            text.push_str(chunk.valid());
            text.extend(chunk.invalid().iter().map(|byte| format!("\\{byte:03o}")));
        }
        Self(text.lines().filter_map(parse_line).collect())
    }

    /// Returns whether the table could not be read.
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the mount point above the canonical `path`, unless its file system has a server.
    pub(crate) fn find_local_mount_point<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let (path, mount) = self.find_mount(path)?;
        mount.is_local.then_some(path)
    }

    /// Returns whether the mount above the canonical `path` is one of `cep mount`.
    pub(super) fn is_in_cep_mount(&self, path: &Path) -> bool {
        (self.find_mount(path)).is_some_and(|(_, mount)| mount.cep_device.is_some())
    }

    /// Returns whether the mount above the canonical `path` uses FUSE without a block device.
    pub(super) fn is_in_fuse_mount(&self, path: &Path) -> bool {
        (self.find_mount(path)).is_some_and(|(_, mount)| mount.is_fuse)
    }

    /// Returns whether `device` is the device number of a `cep mount`.
    pub(super) fn is_cep_device(&self, device: u64) -> bool {
        let device = format!("{}:{}", major(device), minor(device));
        (self.0.values()).any(|mount| mount.cep_device.as_ref() == Some(&device))
    }

    /// Returns the ID of the mount above the canonical `path`. No other gets it while it has an open file.
    pub fn find_mount_id(&self, path: &Path) -> Option<&str> {
        Some(&self.find_mount(path)?.1.id)
    }

    /// Returns a mount point that is the canonical `directory`, or is below it.
    pub(crate) fn find_mount_point_within(&self, directory: &Path) -> Option<&Path> {
        let paths = self.0.keys().map(Path::new);
        paths.filter(|path| path.starts_with(directory)).min()
    }

    fn find_mount<'a>(&self, path: &'a Path) -> Option<(&'a Path, &Mount)> {
        let mut ancestors = path.ancestors();
        ancestors.find_map(|path| Some((path, self.0.get(path.as_os_str())?)))
    }

    /// Returns the options of the overlay through which `file` was opened.
    pub(super) fn find_overlay_options(&self, file: &File) -> Option<OverlayOptions> {
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).ok()?;
        let id = info.lines().find_map(|line| line.strip_prefix("mnt_id:"))?;
        let mount = self.0.values().find(|mount| mount.id == id.trim())?;
        Some(OverlayOptions::parse(&mount.options))
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct OverlayOptions {
    /// The paths as they were given to `mount`. They may be relative, or of another namespace.
    pub layers: Vec<PathBuf>,
    /// Whether the overlay ignores every fsync.
    pub is_volatile: bool,
}

impl OverlayOptions {
    fn parse(text: &str) -> Self {
        let mut options = Self::default();
        for option in text.split(',') {
            match option.split_once('=').unwrap_or((option, "")) {
                ("volatile", _) | ("fsync", "volatile") => options.is_volatile = true,
                ("lowerdir", paths) => {
                    let paths = paths.split(':').filter(|path| !path.is_empty());
                    options.layers.extend(paths.map(decode_path));
                }
                ("upperdir" | "lowerdir+" | "datadir+", path) => {
                    options.layers.push(decode_path(path));
                }
                _ => {}
            }
        }
        options
    }
}

/// Reverses the kernel's octal escapes, such as `\040`.
fn decode_path(text: &str) -> PathBuf {
    let mut pieces = text.split('\\');
    let mut bytes = Vec::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(3).unwrap_or(("", piece));
        bytes.extend(u8::from_str_radix(digits, 8));
        bytes.extend(rest.bytes());
    }
    OsString::from_vec(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_layer_and_of_volatile_is_parsed() {
        for (text, layers, is_volatile) in [
            (
                r"rw,lowerdir=/a:/b\040c::/d,upperdir=/volatile,workdir=/w",
                &["/a", "/b c", "/d", "/volatile"][..],
                false,
            ),
            (r"lowerdir+=/a:b,datadir+=/c\054", &["/a:b", "/c,"], false),
            ("rw,upperdir=/a,volatile", &["/a"], true),
            ("rw,upperdir=/a,fsync=volatile", &["/a"], true),
        ] {
            let expected = OverlayOptions {
                layers: layers.iter().map(PathBuf::from).collect(),
                is_volatile,
            };
            assert_eq!(OverlayOptions::parse(text), expected, "{text}");
        }
    }
}
