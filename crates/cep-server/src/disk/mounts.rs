//! Gives each file system of a version its own state, so that a blocked one takes no thread of
//! the others. A file's device is unknown until it is open, so its path decides.

use std::path::Path;
use std::sync::Arc;

use cep_store::MountTable;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// One `T` for each mount that is in use.
pub(super) struct Mounts<T> {
    table: MountTable,
    values: Mutex<FxHashMap<String, Arc<T>>>,
}

impl<T: Default> Mounts<T> {
    /// Reads the mount table, which accesses none of the mounted file systems.
    pub fn read_table() -> Self {
        Self {
            table: MountTable::read(),
            values: Mutex::default(),
        }
    }

    /// Returns the value for the file at the canonical `path`.
    pub fn find_mount(&self, path: &Path) -> Arc<T> {
        let id = self.table.find_mount_id(path).unwrap_or_default();
        self.values.lock().entry(id.to_owned()).or_default().clone()
    }
}

#[test]
fn files_share_a_value_only_within_one_mount() {
    let mounts = Mounts::<u8>::read_table();
    let [first, second, other] =
        ["/proc/a", "/proc/b/c", "/proc2/a"].map(|path| mounts.find_mount(path.as_ref()));
    assert!(Arc::ptr_eq(&first, &second));
    assert!(!Arc::ptr_eq(&first, &other));
}
