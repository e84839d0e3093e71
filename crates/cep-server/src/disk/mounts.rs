//! Gives each file system of a version its own state, so that a blocked one takes no thread of
//! the others. A file's device is unknown until it is open, so its path decides.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;

/// One `T` for each mount point that is in use.
pub(super) struct Mounts<T>(FxHashMap<PathBuf, OnceLock<Arc<T>>>);

impl<T: Default> Mounts<T> {
    /// Reads the mount table, which accesses none of the mounted file systems.
    pub fn read_table() -> Self {
        Self::parse_table(&std::fs::read("/proc/self/mounts").unwrap_or_default())
    }

    fn parse_table(table: &[u8]) -> Self {
        let lines = table.split(|&byte| byte == b'\n');
        let fields = lines.filter_map(|line| line.split(|&byte| byte == b' ').nth(1));
        let paths = fields.map(unescape_path).chain(["/".into()]);
        Self(paths.map(|path| (path, OnceLock::new())).collect())
    }

    /// Returns the value for the file at the absolute `path`.
    pub fn find_mount(&self, path: &Path) -> &Arc<T> {
        let mount = path.ancestors().find_map(|path| self.0.get(path));
        mount
            .unwrap_or_else(|| &self.0[Path::new("/")])
            .get_or_init(Arc::default)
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
fn files_share_a_value_only_within_one_mount() {
    let mounts =
        Mounts::<u8>::parse_table(b"/dev/a / ext4 rw 0 0\nhost:/ /mnt/my\\040disk nfs rw 0 0\n");
    let [first, second, other] = ["/mnt/my disk/a", "/mnt/my disk/b/c", "/mnt/my disk2/a"]
        .map(|path| mounts.find_mount(path.as_ref()));
    assert!(Arc::ptr_eq(first, second));
    assert!(!Arc::ptr_eq(first, other));
}
