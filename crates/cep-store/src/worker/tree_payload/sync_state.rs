//! The written files of a tree that the next sync must cover.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;

use cep_layout::FileId;
use parking_lot::{Mutex, RwLock};

#[derive(Default)]
pub(super) struct UnsyncedFiles {
    /// Each file, with a descriptor that precedes its unsynced writes if this run keeps one.
    pub files: BTreeMap<FileId, Option<File>>,
    pub descriptor_count: usize,
    /// Whether a written file has no descriptor.
    pub needs_syncfs: bool,
}

#[derive(Default)]
pub(super) struct SyncState {
    /// Shared during each write, and exclusive while a sync takes `unsynced`.
    pub write_gate: RwLock<()>,
    pub unsynced: Mutex<UnsyncedFiles>,
    /// Whether a sync has failed. The mutex serializes them.
    pub has_failed: Mutex<bool>,
    /// The files that have been synced since their pages were last released.
    pub synced_files: Mutex<BTreeSet<FileId>>,
}
