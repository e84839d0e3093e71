//! A workload's dataset as a sealed version, and the mapping between its cells and flat offsets.

use std::ops::Range;
use std::sync::Arc;

use cep_core::catalog::Inventory;
use cep_layout::{
    CellId, Extent, FileId, LayoutError, Manifest, NodeId, Placement, RangeSet, Selection,
    SelectionItem,
};
use cep_messages::publication::PartSummary;

use super::seal::{ROOT, seal_version};
use super::{Workload, WorkloadError};

/// The sealed version. Holder `i` of the workload has `NodeId(i)`.
pub struct Dataset {
    pub manifest: Arc<Manifest>,
    pub placement: Arc<Placement>,
    /// The size of the log entries that sealed the version.
    pub log_bytes: u64,
    /// The flat offset of each file, and then the end of the dataset.
    file_starts: Vec<u64>,
    /// The flat offsets of each cell.
    cell_offsets: Vec<Range<u64>>,
    regions: Vec<Region>,
}

/// Consecutive cells with ascending offsets: contiguous segments, or one sparse segment.
pub(super) struct Region {
    pub end_cell: CellId,
    pub sparse_extent: Option<Extent>,
}

impl Dataset {
    /// Seals the holders' extents as files that start at the ascending `file_starts`, from 0 on.
    pub fn seal(workload: &Workload, mut file_starts: Vec<u64>) -> Result<Self, WorkloadError> {
        file_starts.push(workload.dataset_bytes);
        let inventories = (0..).zip(&workload.holders).map(|(index, holder)| {
            let parts = list_parts(&file_starts, &holder.extent)?;
            Ok(Inventory {
                node: NodeId(index),
                label: holder.id.clone(),
                parts,
            })
        });
        let (version, log_bytes) = seal_version(inventories.collect::<Result<_, LayoutError>>()?)?;
        let mut dataset = Self {
            manifest: version.manifest,
            placement: version.placement,
            log_bytes,
            file_starts,
            cell_offsets: Vec::new(),
            regions: Vec::new(),
        };
        dataset.index_cells()?;
        Ok(dataset)
    }

    fn index_cells(&mut self) -> Result<(), LayoutError> {
        let mut previous_end = None;
        for segment in 0..self.manifest.segment_count() {
            let base = self.file_starts[self.manifest.get_segment_file(segment) as usize];
            let grid = self.manifest.get_cell_grid(segment);
            let offsets = grid
                .get_cells()
                .map(|cell| grid.get_offsets(cell..cell + 1));
            self.cell_offsets
                .extend(offsets.map(|range| base + range.start..base + range.end));
            let extent = self.get_segment_extent(segment)?;
            let (bounds, is_contiguous) = (extent.bounds(), extent.is_contiguous());
            if is_contiguous && previous_end == Some(bounds.start) {
                self.regions.pop();
            }
            previous_end = is_contiguous.then_some(bounds.end);
            let sparse_extent = (!is_contiguous).then_some(extent);
            self.regions.push(Region {
                end_cell: grid.get_cells().end,
                sparse_extent,
            });
        }
        Ok(())
    }

    /// Returns the flat offsets of `segment`.
    pub(super) fn get_segment_extent(&self, segment: u32) -> Result<Extent, LayoutError> {
        let extent = self.manifest.get_segment_extent(segment);
        self.flatten_extent(self.manifest.get_segment_file(segment), &extent)
    }

    fn flatten_extent(&self, file: FileId, extent: &Extent) -> Result<Extent, LayoutError> {
        let extent = extent.clip(0..self.manifest.get_file_length(file));
        extent.with_start(self.file_starts[file as usize] + extent.bounds().start)
    }

    /// Returns the flat offsets of `selection`.
    pub(super) fn flatten_selection(&self, selection: &Selection) -> Result<Extent, LayoutError> {
        let files = selection.iter_files();
        let extents = files.map(|(file, item)| self.flatten_extent(file, item.get_extent()));
        Extent::from_extents(extents.collect::<Result<_, _>>()?)
    }

    /// Returns the selection of the flat offsets `extent`.
    pub fn build_selection(&self, extent: &Extent) -> Result<Selection, LayoutError> {
        Selection::new(split_by_file(&self.file_starts, extent)?)
    }

    /// Returns the segments of each of `holder_count` holders.
    pub(super) fn list_holdings(&self, holder_count: usize) -> Vec<RangeSet> {
        let mut holdings = vec![RangeSet::new(); holder_count];
        for segment in 0..self.manifest.segment_count() {
            for node in self.placement.get_holders(segment) {
                holdings[node.0 as usize].push(segment.into()..u64::from(segment) + 1);
            }
        }
        holdings
    }

    pub(super) fn find_region(&self, cell: CellId) -> &Region {
        &self.regions[self
            .regions
            .partition_point(|region| region.end_cell <= cell)]
    }

    /// Returns the flat offsets of `cells`, which must lie in one region.
    pub(super) fn get_offsets(&self, cells: &Range<CellId>) -> Range<u64> {
        self.cell_offsets[cells.start as usize].start..self.cell_offsets[cells.end as usize - 1].end
    }

    /// Returns the cell among `cells` that contains `offset`, or their end.
    pub(super) fn find_cell(&self, cells: &Range<CellId>, offset: u64) -> CellId {
        let offsets = &self.cell_offsets[cells.start as usize..cells.end as usize];
        cells.start + offsets.partition_point(|range| range.end <= offset) as CellId
    }
}

/// Returns the part of each file that the flat offsets `extent` touch.
fn list_parts(file_starts: &[u64], extent: &Extent) -> Result<Vec<PartSummary>, LayoutError> {
    let items = split_by_file(file_starts, extent)?;
    let files = items
        .iter()
        .flat_map(|item| item.files.iter().map(move |file| (file as usize, item)));
    let parts = files.map(|(file, item)| {
        let file_length = file_starts[file + 1] - file_starts[file];
        let name = format!("ocean/{:05}/chunk-{:03}.bin", file / 1000, file % 1000);
        PartSummary {
            name,
            file_length,
            extent: item.get_extent().clip(0..file_length),
            root: ROOT,
        }
    });
    Ok(parts.collect())
}

fn split_by_file(file_starts: &[u64], extent: &Extent) -> Result<Vec<SelectionItem>, LayoutError> {
    let (end, length) = (extent.bounds().end, file_starts[file_starts.len() - 1]);
    if end > length {
        return Err(LayoutError::PastEnd {
            file: "dataset".to_owned(),
            end,
            length,
        });
    }
    let find_file = |offset| file_starts.partition_point(|&start| start <= offset) - 1;
    let (mut items, mut position) = (Vec::<SelectionItem>::new(), 0);
    while let Some(run) = extent.find_run(position) {
        let (file, end_file) = (find_file(run.start), find_file(run.end));
        let start = file_starts[file];
        if run.start == start && end_file > file {
            items.push(SelectionItem::new(file as FileId..end_file as FileId, None));
            position = file_starts[end_file];
        } else {
            position = file_starts[file + 1];
            let in_file = extent.clip(start..position).with_start(run.start - start)?;
            let item = SelectionItem::new(file as FileId, Some(in_file));
            // Merging at once keeps the memory of a request for 300,000 equal files small.
            match items.last_mut() {
                Some(last)
                    if last.files.first + last.files.count == item.files.first
                        && last.extent == item.extent =>
                {
                    last.files.count += 1;
                }
                _ => items.push(item),
            }
        }
    }
    Ok(items)
}
