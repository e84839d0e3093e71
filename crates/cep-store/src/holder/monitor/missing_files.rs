//! Notices within a second that missing files may have returned, however many they are.
//!
//! The [`Monitor`](super::Monitor) needs a system call for each file. Here, the outermost inaccessible path above a file
//! proves that it is still missing, so one call covers a whole directory. Once that path is accessible,
//! the files below it are untested, and a pull of one of them checks it at once.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use cep_layout::VersionId;

use crate::holder::segment::HeldSegment;
use crate::holder::store::HolderStore;

/// A directory with this many missing entries is listed, instead of a `stat` of each.
const MIN_LISTED_ENTRY_COUNT: usize = 256;

type MissingCopy = (VersionId, Weak<HeldSegment>);

/// An inaccessible entry of an accessible directory.
struct MissingEntry {
    /// Whether a listing of the directory lacks it, unlike a dangling link.
    is_unlisted: bool,
    /// The copies whose files are at or below it.
    copies: Vec<MissingCopy>,
}

/// Watches the paths whose absence makes the files of a store missing.
pub struct MissingFileMonitor {
    store: Arc<HolderStore>,
    directories: HashMap<PathBuf, HashMap<OsString, MissingEntry>>,
}

impl MissingFileMonitor {
    pub fn new(store: Arc<HolderStore>) -> Self {
        let ids = store.list_held_versions().into_iter();
        for version in ids.filter_map(|id| store.get_version(id)) {
            let copies = version.segments.values();
            let missing = copies.filter(|copy| copy.is_source_missing());
            (store.newly_missing.lock())
                .extend(missing.map(|copy| (version.info.id, copy.get_key())));
        }
        Self {
            store,
            directories: HashMap::new(),
        }
    }

    /// Returns whether [`Self::run_step`] has anything to do. Does no I/O.
    pub fn has_missing_files(&self) -> bool {
        !self.directories.is_empty() || !self.store.newly_missing.lock().is_empty()
    }

    /// Makes the missing files untested that may have returned.
    pub fn run_step(&mut self) {
        let mut returned = Vec::new();
        let newly_missing = std::mem::take(&mut *self.store.newly_missing.lock());
        for (version, key) in newly_missing {
            if let Some(copy) = self.store.get_segment(version, key) {
                let copies = self.find_missing_entry(&copy.bound.source.path);
                let copies = copies.map_or(&mut returned, |entry| &mut entry.copies);
                copies.push((version, Arc::downgrade(&copy)));
            }
        }
        self.directories.retain(|directory, entries| {
            let names = (entries.len() >= MIN_LISTED_ENTRY_COUNT).then(|| list_names(directory));
            let names = names.flatten();
            entries.retain(|name, entry| {
                let is_accessible = match &names {
                    Some(names) if entry.is_unlisted => names.contains(name),
                    _ => directory.join(name).exists(),
                };
                if is_accessible {
                    returned.append(&mut entry.copies);
                }
                entry.copies.retain(|(_, copy)| copy.strong_count() > 0);
                !entry.copies.is_empty()
            });
            !entries.is_empty()
        });
        let mut versions = HashSet::new();
        for (version, copy) in returned {
            if let Some(copy) = copy.upgrade().filter(|copy| copy.is_source_missing()) {
                copy.may_have_returned.store(true, Ordering::Relaxed);
                versions.insert(version);
            }
        }
        self.store.unlisted.lock().extend(versions);
    }

    /// Returns the entry that makes the file at `path` inaccessible, if it is.
    fn find_missing_entry(&mut self, path: &Path) -> Option<&mut MissingEntry> {
        let is_known = |path: &&Path| {
            let entries = path.parent().and_then(|it| self.directories.get(it));
            (entries.zip(path.file_name()))
                .is_some_and(|(entries, name)| entries.contains_key(name))
        };
        let find_outermost = || path.ancestors().take_while(|path| !path.exists()).last();
        let path = path.ancestors().find(is_known).or_else(find_outermost)?;
        let entries = self
            .directories
            .entry(path.parent()?.to_owned())
            .or_default();
        let create_entry = || MissingEntry {
            is_unlisted: (path.symlink_metadata())
                .is_err_and(|error| error.kind() == ErrorKind::NotFound),
            copies: Vec::new(),
        };
        Some(
            entries
                .entry(path.file_name()?.to_owned())
                .or_insert_with(create_entry),
        )
    }
}

/// Returns the names in `directory`, unless that is unknown.
fn list_names(directory: &Path) -> Option<HashSet<OsString>> {
    match directory.read_dir() {
        Ok(entries) => entries.map(|entry| Some(entry.ok()?.file_name())).collect(),
        Err(error) => (error.kind() == ErrorKind::NotFound).then(HashSet::new),
    }
}
