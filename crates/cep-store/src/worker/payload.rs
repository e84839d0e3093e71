//! Where the requested bytes are: in memory, in one packed file or in a directory tree.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cep_layout::FileId;
use parking_lot::RwLock;

use super::error::{IoContext, StoreError};
use super::state::{
    OutputForm, StoredRequest, get_metadata, is_file_at, open_for_update, remove_path,
};
use super::tree_payload::TreePayload;

/// The requested bytes, addressed by packed offset. Open descriptors survive the final rename.
pub(super) enum Payload {
    Memory(RwLock<Vec<u8>>),
    Packed(PackedFile),
    Tree(TreePayload),
}

pub(super) struct PackedFile {
    file: File,
    path: PathBuf,
    length: u64,
}

impl Payload {
    pub fn in_memory(length: u64) -> Self {
        Self::Memory(RwLock::new(vec![0; length as usize]))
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
            let file = open_for_update(path)?;
            let length = request.layout.requested_bytes();
            file.set_len(length).context("resize", path)?;
            return Ok(Self::new(file, path, request));
        }
        std::fs::create_dir_all(path).context("create", path)?;
        let payload = Self::open_for_reading(path, request)?;
        if let Self::Tree(tree) = &payload {
            tree.remove_unexpected_entries()?;
        }
        Ok(payload)
    }

    pub fn open_for_reading(path: &Path, request: &StoredRequest) -> Result<Self, StoreError> {
        let file = File::open(path).context("open", path)?;
        Ok(Self::new(file, path, request))
    }

    fn new(file: File, path: &Path, request: &StoredRequest) -> Self {
        let (path, layout) = (path.to_owned(), request.layout.clone());
        match &request.form {
            OutputForm::Packed => {
                let length = layout.requested_bytes();
                Self::Packed(PackedFile { file, path, length })
            }
            OutputForm::Tree { strip_prefix } => {
                Self::Tree(TreePayload::new(file, path, layout, strip_prefix.clone()))
            }
        }
    }

    /// Writes `data`, which belongs to `file`, at the packed offset `offset`.
    pub fn write(&self, file: FileId, offset: u64, data: &[u8]) -> Result<(), StoreError> {
        match self {
            Self::Memory(bytes) => {
                let mut bytes = bytes.write();
                let target = bytes.get_mut(offset as usize..offset as usize + data.len());
                let target = target.ok_or(StoreError::Unsupported("the buffer was taken"))?;
                target.copy_from_slice(data);
                Ok(())
            }
            Self::Packed(packed) => {
                let result = packed.file.write_all_at(data, offset);
                result.context("write", &packed.path)
            }
            Self::Tree(tree) => tree.write(file, offset, data),
        }
    }

    /// Fills `buffer` with the bytes of `file` at the packed offset `offset`.
    pub fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Memory(bytes) => {
                let bytes = bytes.read();
                let source = bytes.get(offset as usize..offset as usize + buffer.len());
                buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
                Ok(())
            }
            Self::Packed(packed) => packed.file.read_exact_at(buffer, offset),
            Self::Tree(tree) => tree.read(file, offset, buffer),
        }
    }

    /// Includes `file`, which an earlier run may have left unsynced, in the next `sync`.
    pub fn mark_unsynced(&self, file: FileId) {
        if let Self::Tree(tree) = self {
            tree.mark_unsynced(file);
        }
    }

    /// Makes all completed writes durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        match self {
            Self::Memory(_) => Ok(()),
            Self::Packed(packed) => {
                // Later writes would hide a truncation behind a hole of zeros.
                if self.find_defect()?.is_some() {
                    let path = packed.path.clone();
                    return Err(StoreError::StateChanged { path });
                }
                packed.file.sync_data().context("fsync", &packed.path)
            }
            Self::Tree(tree) => tree.sync(),
        }
    }

    /// Describes a difference between the names, types or lengths on disk and those of a complete
    /// output, if there is one.
    pub fn find_defect(&self) -> Result<Option<String>, StoreError> {
        let PackedFile { file, path, length } = match self {
            Self::Memory(_) => return Ok(None),
            Self::Packed(packed) => packed,
            Self::Tree(tree) => return tree.find_defect(),
        };
        let metadata = file.metadata().context("stat", path)?;
        Ok(if !metadata.is_file() || !is_file_at(file, path)? {
            Some("it is not the expected regular file".to_owned())
        } else {
            let actual = metadata.len();
            (actual != *length).then(|| format!("it has {actual} bytes; expected {length}"))
        })
    }

    pub fn take_bytes(&self) -> Option<Vec<u8>> {
        match self {
            Self::Memory(bytes) => Some(std::mem::take(&mut bytes.write())),
            _ => None,
        }
    }
}
