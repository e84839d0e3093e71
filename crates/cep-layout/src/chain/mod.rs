//! Versions that share segments: a root and its descendants.
//!
//! Each seal appends a *layer*, which is the manifest of the files that it has published. The chain numbers
//! the files, segments and cells of all layers consecutively, and never reuses a number. Readers of all
//! its versions therefore have one ID for a shared segment. A version is a map from its own file IDs,
//! which follow the names, to those of the chain.
//!
//! The cells of a chain that has grown by far would be too many. It then starts another numbering with
//! larger cells, for the versions that follow. Files and segments keep their IDs.

mod file_map;
mod layer;
mod view;

use std::ops::Range;
use std::sync::Arc;

use file_map::{FileMap, FileMapBuilder, add_sums};
pub use layer::LayerIndex;
pub use view::ChainView;

use crate::error::check_limit;
use crate::manifest::choose_cell_shift;
use crate::{
    CellGrid, CellId, Extent, FileId, FileTable, LayoutError, MAX_FILE_COUNT, MAX_SEGMENT_COUNT,
    Manifest, RangeSet, SegmentId,
};
use layer::{CellNumbering, Layer};

/// A chain gets larger cells when its segments span more than this many.
const MAX_CELL_COUNT: u64 = 1 << 21;
/// The number of cells that they span afterwards, at most.
const RESCALED_CELL_COUNT: u64 = 1 << 18;

/// The layers of a chain, and the version that each has completed.
#[derive(Clone, Debug)]
pub struct Chain {
    layers: Vec<Layer>,
    /// In ascending order of the cell size. Only the last has all layers.
    numberings: Vec<Arc<CellNumbering>>,
    /// The sum of the lengths of the segments' bounds.
    total_span: u64,
}

impl Chain {
    /// Returns the chain of `root` alone. Its IDs are those of that manifest.
    pub fn new(root: Arc<Manifest>) -> Self {
        let mut numbering = CellNumbering::new(root.cell_shift());
        numbering.add_layer(&root);
        Self {
            numberings: vec![Arc::new(numbering)],
            total_span: root.sum_segment_spans(),
            layers: vec![Layer {
                first_file: 0,
                first_segment: 0,
                files: Arc::new(FileMap::new_identity(root.file_count())),
                cell_shift: root.cell_shift(),
                manifest: root,
            }],
        }
    }

    /// Appends the version that has the files of `manifest`, and those of the version `parent` except
    /// its `removed_files` and the files that `manifest` replaces. A failure changes nothing.
    pub fn add_layer(
        &mut self,
        parent: LayerIndex,
        removed_files: &RangeSet,
        manifest: Arc<Manifest>,
    ) -> Result<LayerIndex, LayoutError> {
        let last = &self.layers[self.layers.len() - 1];
        let (first_file, first_segment) = (last.get_files().end, last.get_segments().end);
        let mut cell_shift = last.cell_shift;
        check_limit(
            "file count of all versions of a chain",
            (first_file + manifest.file_count()).into(),
            MAX_FILE_COUNT as u64,
        )?;
        check_limit(
            "segment count of all versions of a chain",
            (first_segment + manifest.segment_count()).into(),
            MAX_SEGMENT_COUNT as u64,
        )?;
        let files = self.merge_files(parent, removed_files, &manifest, first_file);
        self.total_span += manifest.sum_segment_spans();
        let larger_shift = choose_cell_shift(self.total_span, RESCALED_CELL_COUNT);
        if self.total_span >> cell_shift > MAX_CELL_COUNT && larger_shift > cell_shift {
            cell_shift = larger_shift;
            let mut numbering = CellNumbering::new(cell_shift);
            (self.layers.iter()).for_each(|layer| numbering.add_layer(&layer.manifest));
            self.numberings.push(Arc::new(numbering));
        }
        let last_index = self.numberings.len() - 1;
        Arc::make_mut(&mut self.numberings[last_index]).add_layer(&manifest);
        self.layers.push(Layer {
            manifest,
            first_file,
            first_segment,
            files: Arc::new(files),
            cell_shift,
        });
        Ok(self.layers.len() - 1)
    }

    /// Takes time in proportion to the changes, and to the pages of the parent's map.
    fn merge_files(
        &self,
        parent: LayerIndex,
        removed_files: &RangeSet,
        manifest: &Manifest,
        first_file: FileId,
    ) -> FileMap {
        let (view, mut builder) = (self.get_version(parent), FileMapBuilder::default());
        let inherit = |builder: &mut FileMapBuilder, files: Range<FileId>| {
            let mut start = files.start;
            for removed in removed_files.iter_within(start.into()..files.end.into()) {
                builder.copy_files(&view.files, start..removed.start as FileId);
                start = removed.end as FileId;
            }
            builder.copy_files(&view.files, start..files.end);
        };
        let mut next = 0;
        for file in 0..manifest.file_count() {
            let name = manifest.get_file_name(file);
            let position = view.find_first_file(name, next);
            inherit(&mut builder, next..position);
            builder.add_run(first_file + file..first_file + file + 1);
            let is_replaced = position < view.file_count() && view.get_file_name(position) == name;
            next = position + FileId::from(is_replaced);
        }
        inherit(&mut builder, next..view.file_count());
        builder.finish()
    }

    pub fn layer_count(&self) -> usize {
        self.layers.len()
    }

    /// Returns the manifest of `layer`, which has IDs of its own, from 0.
    pub fn get_manifest(&self, layer: LayerIndex) -> &Arc<Manifest> {
        &self.layers[layer].manifest
    }

    /// Returns the chain's IDs of the segments of `layer`.
    pub fn get_layer_segments(&self, layer: LayerIndex) -> Range<SegmentId> {
        self.layers[layer].get_segments()
    }

    /// Returns the version that `layer` has completed.
    pub fn get_version(&self, layer: LayerIndex) -> ChainView<'_> {
        let Layer {
            files, cell_shift, ..
        } = &self.layers[layer];
        ChainView {
            files: files.clone(),
            ..(self.get_all_files(*cell_shift)).expect("each version has a numbering")
        }
    }

    /// Returns all files that have cells of `cell_shift`, under the chain's own IDs. They are not in
    /// the order of their names.
    pub fn get_all_files(&self, cell_shift: u32) -> Option<ChainView<'_>> {
        let mut numberings = self.numberings.iter();
        let numbering = numberings.find(|numbering| numbering.cell_shift == cell_shift)?;
        let layers = &self.layers[..numbering.layer_count];
        let file_count = layers[layers.len() - 1].get_files().end;
        Some(ChainView {
            layers,
            numbering,
            files: Arc::new(FileMap::new_identity(file_count)),
        })
    }

    /// Iterates over the cell sizes of the versions, as base-2 logarithms.
    pub fn iter_cell_shifts(&self) -> impl Iterator<Item = u32> {
        (self.numberings.iter()).map(|numbering| numbering.cell_shift)
    }

    /// Returns for each layer those of its segments that any of `versions` uses, under the layer's IDs.
    pub fn find_used_segments(&self, versions: impl Iterator<Item = LayerIndex>) -> Vec<RangeSet> {
        let files = FileMap::collect_chain_files(versions.map(|index| &*self.layers[index].files));
        let find_used = |layer: &Layer| layer.find_segments(&files);
        self.layers.iter().map(find_used).collect()
    }

    /// Returns for each of `versions` the sums of `measure_segments` over its segments. That gets
    /// disjoint, non-empty ranges under the IDs of a layer, and also some that no version uses.
    pub fn sum_segments<const N: usize>(
        &self,
        versions: &[LayerIndex],
        mut measure_segments: impl FnMut(LayerIndex, Range<SegmentId>) -> [u64; N],
    ) -> Vec<[u64; N]> {
        let maps = Vec::from_iter(versions.iter().map(|&index| &*self.layers[index].files));
        FileMap::sum_files(&maps, |Range { start, end }| {
            let first = (self.layers).partition_point(|layer| layer.get_files().end <= start);
            let files = RangeSet::from(start.into()..end.into());
            (first..self.layers.len())
                .take_while(|&index| self.layers[index].first_file < end)
                .filter_map(|index| {
                    let ids = self.layers[index].find_segments(&files).bounds()?;
                    Some(measure_segments(index, ids.start as u32..ids.end as u32))
                })
                .fold([0; N], add_sums)
        })
    }

    /// Like [`Self::find_used_segments`], for one `version` and one `layer`.
    pub fn find_layer_segments(&self, version: LayerIndex, layer: LayerIndex) -> RangeSet {
        let (map, layer) = (&self.layers[version].files, &self.layers[layer]);
        let (Range { start, end }, runs) = (layer.get_files(), map.iter_runs(0..map.file_count()));
        let runs = runs.map(|(files, first)| {
            first.max(start).into()..end.min(first + files.len() as FileId).into()
        });
        layer.find_segments(&runs.filter(|run: &Range<u64>| !run.is_empty()).collect())
    }
}

impl ChainView<'_> {
    /// Returns the number of the layers that have cells of this size.
    pub fn layer_count(&self) -> usize {
        self.layers.len()
    }

    /// Returns the manifest of all those layers under the chain's IDs, for the planner. It has no file
    /// names and no digest.
    pub fn concatenate_layers(&self) -> Arc<Manifest> {
        if let [root] = self.layers {
            return root.manifest.clone();
        }
        let manifests = Vec::from_iter(self.layers.iter().map(|layer| &*layer.manifest));
        Arc::new(Manifest::concatenate(&manifests, self.cell_shift()))
    }

    /// Returns the chain's cells that overlap `cells` of `layer`. Cells that do not exist are ignored.
    pub fn convert_cells(&self, layer: LayerIndex, cells: &RangeSet) -> RangeSet {
        let (layer, mut converted) = (&self.layers[layer], Vec::new());
        let manifest = &layer.manifest;
        for run in cells.iter_within(0..manifest.cell_count().into()) {
            let run = run.start as CellId..run.end as CellId;
            for segment in
                manifest.find_cell_segment(run.start)..=manifest.find_cell_segment(run.end - 1)
            {
                let grid = manifest.get_cell_grid(segment);
                let offsets = Extent::from(grid.get_offsets(run.clone()));
                let chain_grid = CellGrid {
                    first_cell: self.numbering.first_cells
                        [(layer.first_segment + segment) as usize],
                    cell_shift: self.cell_shift(),
                    ..grid
                };
                converted.extend(chain_grid.find_cells(&offsets));
            }
        }
        converted.into_iter().collect()
    }
}
