//! A partial output: a copy of the held data, while the state stays resumable.
//!
//! Missing bytes are left out, never filled in. A packed output has only the held ranges, and comes
//! with an index. A directory tree has only the complete files.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cep_layout::{FileRecord, RangeSet};
use walkdir::WalkDir;

use super::WorkerStore;
use super::error::StoreError;
use super::payload::Payload;
use super::state::{OutputLock, remove_path};
use super::tree_payload::TreePayload;
use crate::files::{ignore_not_found, sync_file, write_atomically};
use crate::io_error::IoContext;

const COPY_BUFFER_BYTES: u64 = 1 << 20;

impl WorkerStore {
    /// Makes an output of the held data appear atomically, and returns its number of bytes. A later
    /// run resumes the request and replaces that output.
    pub fn finish_partial(&self) -> Result<u64, StoreError> {
        let output = self.get_output()?;
        // The copy and its index must describe the same bytes.
        let _gate = self.write_gate.write();
        self.sync()?;
        let copy_path = output.get_copy_path();
        remove_path(&copy_path)?;
        let (byte_count, index_path) = match &self.payload {
            Payload::Tree(tree) => (self.copy_complete_files(tree, &copy_path)?, None),
            _ => (
                self.copy_held_bytes(output, &copy_path)?,
                Some(self.prepare_index()?),
            ),
        };
        output.record_partial_output(&copy_path)?;
        output.install_output(&copy_path, index_path.as_deref())?;
        Ok(byte_count)
    }

    fn copy_held_bytes(&self, output: &OutputLock, path: &Path) -> Result<u64, StoreError> {
        let mut copy = File::create(path).context("create", path)?;
        let mut buffer = vec![0; COPY_BUFFER_BYTES as usize];
        let mut byte_count = 0;
        self.visit_held_bytes(|file, offsets| {
            let pack = |offset| self.layout.get_packed_offset(file.id, offset);
            let packed: RangeSet = offsets
                .iter()
                .map(|run| pack(run.start)..pack(run.end))
                .collect();
            for run in &packed {
                for start in run.clone().step_by(buffer.len()) {
                    let chunk = &mut buffer[..COPY_BUFFER_BYTES.min(run.end - start) as usize];
                    let result = self.payload.read(file.id, start, chunk);
                    result.context("read", &output.paths.payload)?;
                    copy.write_all(chunk).context("write", path)?;
                }
            }
            byte_count += packed.count();
            Ok(())
        })?;
        sync_file(&copy).context("fsync", path)?;
        Ok(byte_count)
    }

    /// A hard link would let a later run write into a file that the user has moved and edited.
    fn copy_complete_files(&self, tree: &TreePayload, root: &Path) -> Result<u64, StoreError> {
        tree.create_empty_files()?;
        let copy = tree.create_sibling(root)?;
        let mut byte_count = 0;
        for file in self
            .layout
            .files()
            .iter()
            .filter(|file| self.is_file_held(file))
        {
            copy.copy_file(file.id, tree)?;
            byte_count += file.length;
        }
        copy.sync()?;
        Ok(byte_count)
    }

    fn is_file_held(&self, file: &FileRecord) -> bool {
        let index = self.index.lock();
        let count_held = |id| self.get_spans(id).count_bytes(index.get_held_spans(id));
        let segments = self.get_file_segments(file.id).iter();
        segments.map(|segment| count_held(segment.id)).sum::<u64>() == file.length
    }
}

impl OutputLock {
    fn get_copy_path(&self) -> PathBuf {
        self.paths.directory.join("copy")
    }

    /// The file with one line per partial output. Earlier lines stay, since a crash may leave the
    /// previous output in place.
    fn get_marker_path(&self) -> PathBuf {
        self.paths.directory.join("partial")
    }

    fn read_markers(&self) -> Result<String, StoreError> {
        let path = self.get_marker_path();
        let bytes = ignore_not_found(fs::read(&path)).context("read", &path)?;
        Ok(String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned())
    }

    fn record_partial_output(&self, copy_path: &Path) -> Result<(), StoreError> {
        let markers = self.read_markers()? + &compute_marker(copy_path)? + "\n";
        let path = self.get_marker_path();
        Ok(write_atomically(&path, markers.as_bytes()).context("write", &path)?)
    }

    /// Returns whether `overwrite` is set, or the output is an unmodified partial one.
    pub(super) fn may_replace_output(&self) -> Result<bool, StoreError> {
        if self.overwrite {
            return Ok(true);
        }
        let markers = self.read_markers()?;
        if markers.is_empty() {
            return Ok(false);
        }
        let marker = compute_marker(&self.paths.output)?;
        Ok(markers.lines().any(|line| line == marker))
    }

    pub(super) fn remove_partial_state(&self) -> Result<(), StoreError> {
        remove_path(&self.get_copy_path())?;
        remove_path(&self.get_marker_path())
    }
}

/// Identifies a file or a directory tree by attributes that a rename keeps and a modification
/// changes. The attributes of a directory alone do not reveal changes below it.
fn compute_marker(root: &Path) -> Result<String, StoreError> {
    let mut hasher = blake3::Hasher::new();
    for entry in WalkDir::new(root).sort_by_file_name() {
        let metadata = entry
            .and_then(|entry| entry.metadata())
            .context("list", root)?;
        let modification_time = (metadata.mtime(), metadata.mtime_nsec());
        hasher.update(&cep_messages::encode(&(
            metadata.ino(),
            metadata.len(),
            modification_time,
        )));
    }
    Ok(hasher.finalize().to_string())
}
