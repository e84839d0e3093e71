//! One version of a chain as its readers see it: its own file IDs, with the chain's segments and cells.

use std::ops::Range;
use std::sync::Arc;

use super::FileMap;
use super::layer::{CellNumbering, Layer, LayerIndex};
use crate::error::check_limit;
use crate::manifest::{DigestBuilder, RECORD_OVERHEAD_BYTES, estimate_record_bytes};
use crate::{
    FileId, FileRun, FileTable, Hash, LayoutError, MAX_FILE_BYTES, Manifest, Placement,
    RecordCursor, RecordPage, SegmentId, SegmentRecord, Selection, SelectionItem,
};

/// A version of a [`Chain`](super::Chain), or all its files.
pub struct ChainView<'a> {
    pub(super) layers: &'a [Layer],
    pub(super) numbering: &'a CellNumbering,
    pub(super) files: Arc<FileMap>,
}

impl FileTable for ChainView<'_> {
    fn file_count(&self) -> u32 {
        self.files.file_count()
    }

    fn get_file_name(&self, file: FileId) -> &str {
        let (layer, local_file) = self.locate_file(file);
        layer.manifest.get_file_name(local_file)
    }

    fn get_file_length(&self, file: FileId) -> u64 {
        let (layer, local_file) = self.locate_file(file);
        layer.manifest.get_file_length(local_file)
    }
}

impl ChainView<'_> {
    /// Returns the base-2 logarithm of the cell size.
    pub fn cell_shift(&self) -> u32 {
        self.numbering.cell_shift
    }

    /// Returns the digest and the size that one manifest with the same files would have. It takes
    /// time in proportion to all files.
    pub fn compute_digest(&self) -> Result<(Hash, u64), LayoutError> {
        let (mut digest, mut byte_count) = (DigestBuilder::new(self.file_count()), 0);
        for (manifest, file) in self.iter_files(0..self.file_count()) {
            digest.add_file(manifest, file);
            byte_count += manifest.get_file_length(file);
            check_limit("byte count of a version", byte_count, MAX_FILE_BYTES)?;
        }
        Ok((digest.finish(), byte_count))
    }

    /// Returns the layer that has `file`, and the IDs of its segments in that layer.
    pub fn locate_segments(&self, file: FileId) -> (LayerIndex, Range<SegmentId>) {
        let (layer, local_file) = self.locate_file(file);
        let index = self.find_layer_index(layer.first_file + local_file);
        (index, layer.manifest.get_file_segments(local_file))
    }

    /// Returns whether `file` has the cuts and the roots of `other_file` in `other`.
    pub fn has_equal_file(&self, file: FileId, other: &Manifest, other_file: FileId) -> bool {
        let (layer, local_file) = self.locate_file(file);
        let describe = |manifest: &Manifest, file| {
            let segments = manifest.get_file_segments(file);
            Vec::from_iter(segments.map(|id| {
                (
                    manifest.get_segment_extent(id),
                    manifest.get_segment_root(id),
                )
            }))
        };
        describe(&layer.manifest, local_file) == describe(other, other_file)
    }

    /// Fails if one of the files of `layer` is a directory of this version, or is below one of its files.
    pub fn check_directories(&self, layer: &Manifest) -> Result<(), LayoutError> {
        let (mut previous, mut position) = ("", 0);
        for name in (0..layer.file_count()).map(|file| layer.get_file_name(file)) {
            let prefix = format!("{name}/");
            position = self.find_first_file(name, position);
            let next = self.find_first_file(&prefix, position);
            let is_directory =
                next < self.file_count() && self.get_file_name(next).starts_with(&prefix);
            let conflict = crate::manifest::iter_new_directories(previous, name)
                .find(|directory| self.find_file(directory).is_some());
            if let Some(conflict) = conflict.or(is_directory.then_some(name)) {
                return Err(LayoutError::FileIsDirectory(conflict.to_owned()));
            }
            previous = name;
        }
        Ok(())
    }

    /// Like [`Manifest::check_selection`].
    pub fn check_selection(&self, selection: &Selection) -> Result<u64, LayoutError> {
        let mut byte_count = 0;
        for item in selection.items() {
            let FileRun { first, stride, .. } = item.files;
            let last = item.files.get_last() as FileId;
            if last >= self.file_count() {
                return Err(LayoutError::UnknownFile(last));
            }
            for (manifest, file) in self.iter_files(first..last + 1).step_by(stride as usize) {
                let (name, length) = (manifest.get_file_name(file), manifest.get_file_length(file));
                byte_count += item.count_file_bytes(name, length)?;
            }
        }
        Ok(byte_count)
    }

    /// Returns `selection` under the chain's file IDs, without the files that do not exist.
    pub fn convert_selection(&self, selection: &Selection) -> Result<Selection, LayoutError> {
        Selection::new(selection.items().iter().flat_map(|item| {
            let FileRun { first, stride, .. } = item.files;
            let runs = (self.files).iter_runs(first..item.files.get_last() as FileId + 1);
            runs.map(move |(files, first_chain_file)| {
                let start = first + (files.start - first).next_multiple_of(stride);
                let run = FileRun {
                    first: first_chain_file + (start - files.start),
                    count: files.end.saturating_sub(start).div_ceil(stride),
                    stride,
                };
                SelectionItem::new(run, item.extent.clone())
            })
        }))
    }

    /// Like [`Manifest::list_records`], with the chain's `placement`. The segments are in the order of
    /// their files, and the cursor counts those of its file.
    pub fn list_records(
        &self,
        placement: &Placement,
        selection: &Selection,
        mut cursor: RecordCursor,
        max_bytes: usize,
    ) -> RecordPage {
        let (mut page, mut page_bytes) = (RecordPage::default(), 0);
        while let Some((file, item)) = selection.find_file(cursor.file)
            && file < self.file_count()
        {
            if page_bytes > max_bytes {
                page.next = Some(cursor);
                break;
            }
            let (layer, local_file) = self.locate_file(file);
            let segments = layer.manifest.get_file_segments(local_file);
            if cursor.segment == 0 {
                let mut record = layer.manifest.get_file_record(local_file);
                record.id = file;
                page_bytes += RECORD_OVERHEAD_BYTES + record.name.len();
                page.files.push(record);
            }
            let remaining = segments.start.saturating_add(cursor.segment)..segments.end;
            (cursor.file, cursor.segment) = (file + 1, 0);
            if let Some(segment) =
                (layer.manifest).find_extent_segment(item.get_extent(), remaining)
            {
                let record = self.create_record(layer, segment, file, placement);
                page_bytes += estimate_record_bytes(&record);
                page.segments.push(record);
                if segment + 1 < segments.end {
                    (cursor.file, cursor.segment) = (file, segment + 1 - segments.start);
                }
            }
        }
        page
    }

    /// Returns the record of the chain's `segment`, with the chain's ID of its file.
    pub fn find_segment_record(
        &self,
        segment: SegmentId,
        placement: &Placement,
    ) -> Option<SegmentRecord> {
        let index = (self.layers).partition_point(|layer| layer.get_segments().end <= segment);
        let layer = self.layers.get(index)?;
        let segment = segment - layer.first_segment;
        let file = layer.first_file + layer.manifest.get_segment_file(segment);
        Some(self.create_record(layer, segment, file, placement))
    }

    fn create_record(
        &self,
        layer: &Layer,
        local_segment: SegmentId,
        file: FileId,
        placement: &Placement,
    ) -> SegmentRecord {
        let id = layer.first_segment + local_segment;
        SegmentRecord {
            id,
            file,
            extent: layer.manifest.get_segment_extent(local_segment),
            root: layer.manifest.get_segment_root(local_segment),
            first_cell: self.numbering.first_cells[id as usize],
            holders: placement.get_holders(id).to_vec(),
        }
    }

    /// Iterates over `files`, each as the manifest of its layer and its ID there.
    fn iter_files(
        &self,
        files: std::ops::Range<FileId>,
    ) -> impl Iterator<Item = (&Manifest, FileId)> {
        let runs = self.files.iter_runs(files);
        let chain_files = runs.flat_map(|(files, first)| first..first + files.len() as FileId);
        let mut layer = &self.layers[0];
        chain_files.map(move |chain_file| {
            if !layer.get_files().contains(&chain_file) {
                layer = self.find_layer(chain_file);
            }
            (&*layer.manifest, chain_file - layer.first_file)
        })
    }

    fn locate_file(&self, file: FileId) -> (&Layer, FileId) {
        let chain_file = self.files.get_chain_file(file);
        let layer = self.find_layer(chain_file);
        (layer, chain_file - layer.first_file)
    }

    fn find_layer(&self, chain_file: FileId) -> &Layer {
        &self.layers[self.find_layer_index(chain_file)]
    }

    fn find_layer_index(&self, chain_file: FileId) -> LayerIndex {
        (self.layers).partition_point(|layer| layer.first_file <= chain_file) - 1
    }
}
