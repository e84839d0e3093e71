//! Where the requested bytes are: in memory, in one packed file or in a directory tree.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use cep_layout::FileId;

use super::error::StoreError;
use super::fingerprint::{Fingerprint, Timestamp};
use super::memory_payload::{MemoryPayload, SharedBytes};
use super::packed_payload::{PackedPayload, PartialPayload};
use super::state::{OutputForm, StatePaths, StoredRequest, get_metadata, remove_path};
use super::tree_payload::TreePayload;
use super::window_payload::WindowPayload;
use super::write_hints::PageScope;
use crate::io_error::IoContext;

/// The requested bytes, addressed by packed offset. Open descriptors survive the final rename.
pub(super) enum Payload {
    Memory(Arc<MemoryPayload>),
    Window(WindowPayload),
    Packed(PackedPayload),
    /// Read-only.
    Partial(PartialPayload),
    Tree(TreePayload),
}

impl Payload {
    pub fn in_memory(length: u64) -> Result<Self, StoreError> {
        Ok(Self::Memory(Arc::new(MemoryPayload::new(length as usize)?)))
    }

    /// Opens or creates the payload at `path`, and removes from it whatever cannot belong to
    /// `request`.
    pub fn open_for_update(path: &Path, request: &StoredRequest) -> Result<Self, StoreError> {
        let is_usable = get_metadata(path)?.is_none_or(|metadata| match request.form {
            OutputForm::Packed => metadata.is_file(),
            OutputForm::Tree { .. } => metadata.is_dir(),
        });
        if !is_usable {
            remove_path(path)?;
        }
        if request.form == OutputForm::Packed {
            let length = request.layout.requested_bytes();
            return PackedPayload::open_for_update(path, length).map(Self::Packed);
        }
        std::fs::create_dir_all(path).context("create", path)?;
        let payload = Self::open_for_reading(path, request)?;
        if let Self::Tree(tree) = &payload {
            tree.remove_unexpected_entries()?;
        }
        Ok(payload)
    }

    /// Starts the write monitor of large files, where that is possible.
    pub fn start_monitor(&mut self) {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => {}
            Self::Packed(packed) => packed.start_monitor(),
            Self::Tree(tree) => tree.start_monitor(),
        }
    }

    pub fn open_for_reading(path: &Path, request: &StoredRequest) -> Result<Self, StoreError> {
        let file = File::open(path).context("open", path)?;
        let (path, layout) = (path.to_owned(), request.layout.clone());
        Ok(match &request.form {
            OutputForm::Packed => {
                Self::Packed(PackedPayload::new(file, path, layout.requested_bytes()))
            }
            OutputForm::Tree { strip_prefix } => {
                Self::Tree(TreePayload::new(file, path, layout, strip_prefix))
            }
        })
    }

    /// Writes `data`, which belongs to `file`, at the packed offset `offset`.
    pub fn write(&self, file: FileId, offset: u64, data: &[u8]) -> Result<(), StoreError> {
        match self {
            Self::Memory(bytes) => {
                bytes.write(offset as usize, data);
                Ok(())
            }
            Self::Window(window) => {
                window.write(offset, data);
                Ok(())
            }
            Self::Packed(packed) => packed.write(offset, data),
            Self::Partial(_) => Err(StoreError::Unsupported("a partial output is read-only")),
            Self::Tree(tree) => tree.write(file, offset, data),
        }
    }

    /// Fills `buffer` with the bytes of `file` at the packed offset `offset`.
    pub fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Memory(bytes) => bytes.read(offset as usize, buffer),
            Self::Window(window) => window.read(offset, buffer),
            Self::Packed(packed) => packed.read(offset, buffer),
            Self::Partial(partial) => partial.read(offset, buffer),
            Self::Tree(tree) => tree.read(file, offset, buffer),
        }
    }

    /// Returns whether [`Self::has_only_own_writes`] covers `file` from now on.
    pub fn monitor_file(&self, file: FileId) -> bool {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => false,
            Self::Packed(packed) => packed.is_monitored(),
            Self::Tree(tree) => tree.monitor_file(file),
        }
    }

    /// Returns whether it is certain that no other program has written to a monitored file.
    pub fn has_only_own_writes(&self) -> bool {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => false,
            Self::Packed(packed) => packed.has_only_own_writes(),
            Self::Tree(tree) => tree.has_only_own_writes(),
        }
    }

    /// Includes `file`, which an earlier run may have left unsynced, in the next `sync`.
    pub fn mark_unsynced(&self, file: FileId) {
        if let Self::Tree(tree) = self {
            tree.mark_unsynced(file);
        }
    }

    /// Makes later reads of the files that an earlier run has written return what the disk has.
    /// Marks the state at `paths` as damaged if their writeback has failed.
    pub fn evict_cached_pages(&self, paths: &StatePaths) -> Result<(), StoreError> {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => Ok(()),
            Self::Packed(packed) => packed.evict_cached_pages(|| paths.mark_damaged()),
            Self::Tree(tree) => tree.evict_cached_pages(paths),
        }
    }

    /// Advises the kernel to free the cached pages that are on the disk.
    pub fn release_pages(&self, scope: PageScope) {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => {}
            Self::Packed(packed) => packed.release_pages(),
            Self::Tree(tree) => tree.release_pages(scope),
        }
    }

    /// Makes all completed writes durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => Ok(()),
            Self::Packed(packed) => packed.sync(),
            Self::Tree(tree) => tree.sync(),
        }
    }

    /// Describes a difference between the names, types or lengths on disk and those of a complete
    /// output, if there is one.
    pub fn find_defect(&self) -> Result<Option<String>, StoreError> {
        match self {
            Self::Memory(_) | Self::Window(_) => Ok(None),
            Self::Packed(packed) => packed.find_defect(),
            Self::Partial(_) => Ok(Some("it is a partial output".to_owned())),
            Self::Tree(tree) => tree.find_defect(),
        }
    }

    /// Returns a time that separates earlier changes from later ones, if that is possible and cheaper
    /// than a fingerprint.
    pub fn start_timestamp_interval(&self) -> Option<Timestamp> {
        match self {
            Self::Tree(tree) => tree.start_timestamp_interval(),
            _ => None,
        }
    }

    /// Returns a value that a write to any file changes, within the resolution of timestamps, or
    /// `None` unless this is a complete output without a defect.
    pub fn read_fingerprint(&self) -> Result<Option<Fingerprint>, StoreError> {
        match self {
            Self::Memory(_) | Self::Window(_) | Self::Partial(_) => Ok(None),
            Self::Packed(packed) => packed.read_fingerprint(),
            Self::Tree(tree) => tree.read_fingerprint(),
        }
    }

    pub fn share_bytes(&self) -> Option<SharedBytes> {
        match self {
            Self::Memory(bytes) => Some(bytes.share_bytes()),
            _ => None,
        }
    }
}
