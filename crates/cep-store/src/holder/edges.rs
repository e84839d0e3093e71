//! Where the fragments of one publication keep the copies of their edge groups.
//!
//! The two ends of a contiguous part go into the index, and so stay in memory. All others go into the
//! binding's sparse edge file, which has the layout of a file of pinned copies.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cep_layout::{Extent, GROUP_BYTES};

use super::error::HolderError;
use super::file_names::EDGES_EXTENSION;
use super::free_space::{MAX_RESERVED_BYTES, check_free_space};
use crate::files::{get_parent_directory, sync_file};
use crate::io_error::IoContext;

/// The limits of the edges in an index: for one segment, and in total.
const MAX_INDEXED_SEGMENT_BYTES: u64 = 2 * GROUP_BYTES;
const MAX_INDEXED_BYTES: u64 = 16 << 20;

/// The edges of a binding that is being created.
pub(super) struct EdgeWriter {
    path: PathBuf,
    file: Option<File>,
    end_position: u64,
    indexed_bytes: u64,
}

impl EdgeWriter {
    pub(super) fn new(trees_path: &Path) -> Self {
        Self {
            path: trees_path.with_extension(EDGES_EXTENSION),
            file: None,
            end_position: 0,
            indexed_bytes: 0,
        }
    }

    /// Returns the positions of `segment` in the edge file, unless its `edge_bytes` fit the index.
    pub(super) fn allocate_segment(
        &mut self,
        segment: &Extent,
        edge_bytes: u64,
    ) -> Result<Option<Range<u64>>, HolderError> {
        if edge_bytes <= MAX_INDEXED_SEGMENT_BYTES.min(MAX_INDEXED_BYTES - self.indexed_bytes) {
            self.indexed_bytes += edge_bytes;
            return Ok(None);
        }
        check_free_space(
            get_parent_directory(&self.path),
            "edge groups of the replica",
            edge_bytes,
            MAX_RESERVED_BYTES,
        )?;
        let start = self.end_position;
        self.end_position += segment.byte_count();
        Ok(Some(start..self.end_position))
    }

    pub(super) fn write_bytes(&mut self, bytes: &[u8], position: u64) -> Result<(), HolderError> {
        let file = match &self.file {
            Some(file) => file,
            None => self
                .file
                .insert(File::create(&self.path).context("create", &self.path)?),
        };
        Ok(file
            .write_all_at(bytes, position)
            .context("write", &self.path)?)
    }

    pub(super) fn sync_file(self) -> Result<(), HolderError> {
        Ok(self
            .file
            .iter()
            .try_for_each(sync_file)
            .context("write", &self.path)?)
    }
}
