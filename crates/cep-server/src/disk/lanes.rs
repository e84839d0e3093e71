//! Gives each file system of a version its own [`Lane`], so that a blocked one takes no thread of
//! the others. A file's device is unknown until it is open, so its path decides.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::calls::Lane;

/// The lanes of one version, by mount point.
pub(super) struct Lanes(FxHashMap<PathBuf, Option<Arc<Lane>>>);

impl Lanes {
    /// Reads the mount table, which accesses none of the mounted file systems.
    pub fn read_mounts() -> Self {
        Self::parse_mounts(&std::fs::read("/proc/self/mounts").unwrap_or_default())
    }

    fn parse_mounts(table: &[u8]) -> Self {
        let lines = table.split(|&byte| byte == b'\n');
        let fields = lines.filter_map(|line| line.split(|&byte| byte == b' ').nth(1));
        Self(fields.map(|field| (unescape_path(field), None)).collect())
    }

    /// Returns the lane for the file at the absolute `path`.
    pub fn get_lane(&mut self, path: &Path) -> Arc<Lane> {
        let mount_point = path.ancestors().find(|path| self.0.contains_key(*path));
        let entry = self.0.entry(mount_point.unwrap_or("/".as_ref()).into());
        entry.or_default().get_or_insert_default().clone()
    }
}

/// Replaces each backslash and its three octal digits by that byte.
fn unescape_path(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at(part.len().min(3));
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

#[test]
fn files_share_a_lane_only_within_one_mount() {
    let mut lanes =
        Lanes::parse_mounts(b"/dev/a / ext4 rw 0 0\nhost:/ /mnt/my\\040disk nfs rw 0 0\n");
    let [first, second, other] = ["/mnt/my disk/a", "/mnt/my disk/b/c", "/mnt/my disk2/a"]
        .map(|path| lanes.get_lane(path.as_ref()));
    assert!(Arc::ptr_eq(&first, &second));
    assert!(!Arc::ptr_eq(&first, &other));
}
