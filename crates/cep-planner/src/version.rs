//! The state of one version: its layout and its regions.

use std::cell::OnceCell;
use std::iter;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use cep_layout::{
    Cell, CellId, Manifest, NodeId, Placement, RangeSet, SegmentId, Selection, VersionId,
};
use rustc_hash::FxHashMap;

use crate::cells::{self, CellCounts, CellMask, RegionId};
use crate::flow::FirstCopies;
use crate::index::Region;
use crate::peer::PeerKey;
use crate::storage::{RegionStorage, Share};

#[derive(Debug)]
pub struct Version {
    pub manifest: Arc<Manifest>,
    pub placement: Arc<Placement>,
    /// `None` for a region that no request has touched.
    pub regions: Vec<Option<Box<Region>>>,
    /// Each region's first segment and the first cells of its others, once they have been needed.
    segment_starts: Vec<OnceCell<(SegmentId, CellMask)>>,
    /// The number of live holders with an intact copy of each cell.
    pub replica_counts: Vec<CellCounts>,
    pub shares: FxHashMap<PeerKey, Share>,
    /// The keys of `shares` by node.
    pub share_holders: FxHashMap<NodeId, PeerKey>,
    pub first_copies: FirstCopies,
}

impl Version {
    pub fn new(manifest: Arc<Manifest>, placement: Arc<Placement>) -> Self {
        let region_count = cells::count_regions(manifest.cell_count());
        Self {
            manifest,
            placement,
            regions: iter::repeat_with(|| None).take(region_count).collect(),
            segment_starts: vec![OnceCell::new(); region_count],
            replica_counts: vec![CellCounts::default(); region_count],
            shares: FxHashMap::default(),
            share_holders: FxHashMap::default(),
            first_copies: FirstCopies::default(),
        }
    }

    /// Returns the IDs of all cells.
    pub fn get_cells(&self) -> Range<u64> {
        0..self.manifest.cell_count().into()
    }

    /// Iterates over the masks of `set`, ignoring cells that do not exist.
    pub fn iter_masks<'a>(
        &self,
        set: &'a RangeSet,
    ) -> impl Iterator<Item = (RegionId, CellMask)> + use<'a> {
        cells::iter_masks(set.iter_within(self.get_cells()))
    }

    pub fn find_region(&self, region: RegionId) -> Option<&Region> {
        self.regions[region as usize].as_deref()
    }

    /// Returns a region in which some request has an entry.
    pub fn get_region(&self, region: RegionId) -> &Region {
        let found = self.find_region(region);
        found.unwrap_or_else(|| panic!("region {region} has no entry"))
    }

    pub fn get_region_mut(&mut self, region: RegionId) -> &mut Region {
        self.regions[region as usize].get_or_insert_default()
    }

    pub fn set_placement(&mut self, placement: Arc<Placement>) {
        self.placement = placement;
        self.first_copies = FirstCopies::default();
        for region in self.regions.iter_mut().flatten() {
            region.storage = RegionStorage::default();
        }
    }

    /// Returns the cells of `region` that exist.
    pub fn get_region_mask(&self, region: RegionId) -> CellMask {
        cells::get_range_mask(region, self.get_cells())
    }

    /// Returns the bytes of `cell`, without the manifest's binary search.
    pub fn get_cell(&self, cell: CellId) -> Cell<'_> {
        self.manifest
            .get_cell_range(self.find_segment(cell), cell..cell + 1)
    }

    fn find_segment(&self, cell: CellId) -> SegmentId {
        let region = cells::get_region(cell.into());
        let starts = &self.segment_starts[region as usize];
        let (first_segment, later_starts) =
            *starts.get_or_init(|| self.find_segment_starts(region));
        let passed = later_starts & cells::get_range_mask(region, 0..u64::from(cell) + 1);
        first_segment + passed.count_ones()
    }

    /// Returns the segment of the first cell of `region`, and the first cells of its other segments.
    fn find_segment_starts(&self, region: RegionId) -> (SegmentId, CellMask) {
        let first = self
            .manifest
            .find_cell_segment(cells::get_first_cell(region, CellMask::MAX));
        let starts = (first + 1..self.manifest.segment_count())
            .map(|segment| u64::from(self.manifest.get_segment_cells(segment).start))
            .map(|cell| cells::get_range_mask(region, cell..cell + 1))
            .take_while(|&start| start != 0);
        (first, starts.sum())
    }

    /// Splits `cells` by segment.
    pub fn iter_segments(
        &self,
        region: RegionId,
        mut cells: CellMask,
    ) -> impl Iterator<Item = (SegmentId, CellMask)> {
        iter::from_fn(move || {
            let cell = (cells != 0).then(|| cells::get_first_cell(region, cells))?;
            let segment = self.find_segment(cell);
            let end = self.manifest.get_segment_cells(segment).end.into();
            let part = cells & cells::get_range_mask(region, cell.into()..end);
            cells &= !part;
            Some((segment, part))
        })
    }

    /// Iterates over the runs of `cells` within one segment, each as if it were one cell.
    pub fn iter_runs(&self, region: RegionId, cells: CellMask) -> impl Iterator<Item = Cell<'_>> {
        self.iter_segments(region, cells)
            .flat_map(move |(segment, part)| {
                cells::iter_runs(region, part).map(move |run| {
                    self.manifest
                        .get_cell_range(segment, run.start as CellId..run.end as CellId)
                })
            })
    }

    pub fn count_selected_bytes(
        &self,
        selection: &Selection,
        region: RegionId,
        cells: CellMask,
    ) -> u64 {
        let runs = self.iter_runs(region, cells);
        runs.map(|run| run.count_selected_bytes(selection)).sum()
    }
}

/// The versions by ID. Indexing panics for an unknown ID, which no request can have.
#[derive(Debug, Default)]
pub struct Versions(FxHashMap<VersionId, Version>);

impl Versions {
    pub fn get(&self, id: &VersionId) -> Option<&Version> {
        self.0.get(id)
    }

    pub fn get_mut(&mut self, id: &VersionId) -> Option<&mut Version> {
        self.0.get_mut(id)
    }

    pub fn insert(&mut self, id: VersionId, version: Version) {
        self.0.insert(id, version);
    }

    pub fn remove(&mut self, id: &VersionId) {
        self.0.remove(id);
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Version> {
        self.0.values_mut()
    }
}

impl Index<&VersionId> for Versions {
    type Output = Version;

    fn index(&self, id: &VersionId) -> &Version {
        &self.0[id]
    }
}

impl IndexMut<&VersionId> for Versions {
    fn index_mut(&mut self, id: &VersionId) -> &mut Version {
        let version = self.get_mut(id);
        version.unwrap_or_else(|| panic!("version {id} is unknown"))
    }
}
