//! A partial output: a copy of the held data, while the state stays resumable.
//!
//! Missing bytes are left out, never filled in. A packed output has only the held ranges, and comes
//! with an index. A directory tree has only the complete files.

use std::io::Write;
use std::path::{Path, PathBuf};

use cep_layout::{FileId, FileRecord, RangeSet, SegmentRecord};

use super::WorkerStore;
use super::error::StoreError;
use super::existing_output::Comparison;
use super::final_check::AcceptedEvidence;
use super::packed_payload::{PackedPayload, PartialPayload};
use super::payload::Payload;
use super::state::{OutputForm, OutputLock, open_for_update, remove_path};
use super::tree_payload::TreePayload;
use crate::files::sync_file;
use crate::holder::progress::record_progress;
use crate::io_error::IoContext;

const COPY_BUFFER_BYTES: u64 = 1 << 20;

impl WorkerStore {
    /// Makes an output of the held data appear atomically, and returns its number of bytes. A later
    /// run resumes the request and replaces that output.
    ///
    /// An output that may be one of this request, and has bytes that are not held, is kept: it may be
    /// their last copy.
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
                self.copy_held_bytes(&copy_path)?,
                Some(self.prepare_index()?),
            ),
        };
        let path = output.paths.output.clone();
        let comparison = if output.overwrite && self.is_output_foreign()? {
            Some(Comparison::Different)
        } else {
            self.compare_output()?
        };
        let result = match comparison {
            Some(Comparison::Different) if !output.overwrite => {
                Err(StoreError::OutputExists { path })
            }
            Some(Comparison::Consistent {
                common_bytes,
                unheld_bytes,
                has_digest,
            }) if unheld_bytes > 0 => {
                // With `overwrite`, the caller may know that the unverified bytes are wrong.
                if has_digest && common_bytes == self.get_held_bytes() && !output.overwrite {
                    Ok(byte_count)
                } else {
                    let byte_count = unheld_bytes;
                    Err(StoreError::OutputKept { path, byte_count })
                }
            }
            _ => {
                output.install_output(&copy_path, index_path.as_deref())?;
                return Ok(byte_count);
            }
        };
        remove_path(&copy_path)?;
        index_path.iter().try_for_each(|path| remove_path(path))?;
        result
    }

    /// Returns whether the output is proven to be modified, or that of another request.
    ///
    /// Each proof concerns the output itself. Which state files exist, and which request they name,
    /// proves nothing, so their loss or damage can only make the result false.
    fn is_output_foreign(&self) -> Result<bool, StoreError> {
        let output = self.get_output()?;
        let (paths, request) = (&output.paths, output.get_open_request());
        let Some(metadata) = paths.get_output_metadata()? else {
            return Ok(false);
        };
        let requested_bytes = self.layout.requested_bytes();
        let has_other_structure = match request.form {
            OutputForm::Packed => {
                metadata.len() != requested_bytes && !output.has_output_index()?
            }
            OutputForm::Tree { .. } => !metadata.is_dir(),
        };
        if has_other_structure || self.unverified.lock().is_output_modified {
            return Ok(true);
        }
        let previous_paths = paths.get_previous_paths();
        // Returns the length of the output if the previous journal proves all of it for `request`.
        let prove_output = |request| {
            let (proven, total) = Self::count_proven_bytes(&previous_paths, request).ok()??;
            (proven == total).then_some(total)
        };
        let own_bytes = prove_output(request);
        // Two requests can have the same complete output.
        if own_bytes == Some(requested_bytes) {
            return Ok(false);
        }
        if let Some(is_owner) = paths.is_output_owner(request)? {
            return Ok(!is_owner);
        }
        let previous = paths.load_previous_request().ok().flatten();
        Ok(own_bytes.is_none()
            && (previous.as_ref()).is_some_and(|previous| {
                !previous.is_equivalent(request) && prove_output(previous).is_some()
            }))
    }

    fn copy_held_bytes(&self, path: &Path) -> Result<u64, StoreError> {
        let mut copy = open_for_update(path)?;
        let (mut byte_count, mut packed_offsets) = (0, RangeSet::new());
        self.read_held_bytes(&(0..u64::MAX).into(), |_, offset, bytes| {
            packed_offsets.insert(offset..offset + bytes.len() as u64);
            byte_count += bytes.len() as u64;
            Ok(copy.write_all(bytes).context("write", path)?)
        })?;
        sync_file(&copy).context("fsync", path)?;
        let copy = PackedPayload::new(copy, path.to_owned(), byte_count);
        let mut copy = PartialPayload::new(copy, &packed_offsets);
        // A block may lack some of its groups.
        copy.skips_absent_bytes = true;
        self.check_copy(&Payload::Partial(copy), self.layout.segments().iter())?;
        Ok(byte_count)
    }

    /// Fails unless `copy` has the held bytes of `segments` intact. Leaving out damaged ones would
    /// yield an output that lacks available bytes.
    fn check_copy<'a>(
        &self,
        copy: &Payload,
        segments: impl Iterator<Item = &'a SegmentRecord>,
    ) -> Result<(), StoreError> {
        let path = &self.get_output()?.paths.payload;
        let build_error = || StoreError::StateChanged { path: path.clone() };
        let accepted = AcceptedEvidence::MerkleTree;
        self.find_damage(copy, segments, accepted, |_, _, _| Err(build_error()))?;
        // Bytes that a receiver has rejected since the copy are no longer held, and were skipped.
        if self.index.lock().has_lost_spans() {
            return Err(build_error());
        }
        Ok(())
    }

    /// Calls `visit` with the file, packed offset and content of the held bytes among
    /// `packed_offsets`, in ascending order.
    pub(super) fn read_held_bytes(
        &self,
        packed_offsets: &RangeSet,
        mut visit: impl FnMut(FileId, u64, &[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let path = &self.get_output()?.paths.payload;
        let mut buffer = vec![0; COPY_BUFFER_BYTES as usize];
        self.visit_held_bytes(|file, offsets| {
            let pack = |offset| self.layout.get_packed_offset(file.id, offset);
            let packed: RangeSet = offsets
                .iter()
                .map(|run| pack(run.start)..pack(run.end))
                .collect();
            for run in packed
                .iter()
                .flat_map(|run| packed_offsets.iter_within(run))
            {
                for start in run.clone().step_by(buffer.len()) {
                    self.check_active()?;
                    let chunk = &mut buffer[..COPY_BUFFER_BYTES.min(run.end - start) as usize];
                    self.payload
                        .read(file.id, start, chunk)
                        .context("read", path)?;
                    visit(file.id, start, chunk)?;
                    record_progress();
                }
            }
            Ok(())
        })
    }

    /// A hard link would let a later run write into a file that the user has moved and edited.
    fn copy_complete_files(&self, tree: &TreePayload, root: &Path) -> Result<u64, StoreError> {
        tree.create_empty_files()?;
        let copy = tree.create_sibling(root)?;
        let files = self.layout.files().iter();
        let files = Vec::from_iter(files.filter(|file| self.is_file_held(file)));
        for file in &files {
            copy.copy_file(file.id, tree)?;
            record_progress();
        }
        copy.sync()?;
        let segments = files
            .iter()
            .flat_map(|file| self.get_file_segments(file.id));
        self.check_copy(&Payload::Tree(copy), segments)?;
        Ok(files.iter().map(|file| file.length).sum())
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

    pub(super) fn remove_partial_state(&self) -> Result<(), StoreError> {
        remove_path(&self.get_copy_path())?;
        // Earlier releases listed the attributes of their partial outputs in this file.
        remove_path(&self.paths.directory.join("partial"))
    }
}
