//! The state of one version: its layout, its regions and what each holder can serve.

use std::iter;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use cep_layout::{
    Cell, CellId, ClassId, Manifest, Placement, RangeSet, SegmentId, Selection, VersionId,
};
use cep_messages::dispatch::Holdings;
use rustc_hash::FxHashMap;

use crate::cells::{self, CellCounts, CellMask, MaskList, RegionId};
use crate::flow::FirstCopies;
use crate::index::Region;
use crate::peer::PeerKey;

#[derive(Debug)]
pub struct Version {
    pub manifest: Arc<Manifest>,
    pub placement: Arc<Placement>,
    /// `None` for a region that no request has touched.
    pub regions: Vec<Option<Box<Region>>>,
    /// The number of live holders with an intact copy of each cell.
    pub replica_counts: Vec<CellCounts>,
    pub shares: FxHashMap<PeerKey, Share>,
    pub first_copies: FirstCopies,
}

/// The cells of a version that one holder serves.
#[derive(Debug, Default)]
pub struct Share {
    pub intact: MaskList,
    pub damaged: MaskList,
    /// The index in `intact` at which the next search for first copies starts.
    pub cursor: usize,
    /// The indexes in `intact` of the best regions so far, each with its last known value.
    pub best_regions: Vec<(usize, f64)>,
}

impl Version {
    pub fn new(manifest: Arc<Manifest>, placement: Arc<Placement>) -> Self {
        let region_count = cells::count_regions(manifest.cell_count());
        Self {
            manifest,
            placement,
            regions: iter::repeat_with(|| None).take(region_count).collect(),
            replica_counts: vec![CellCounts::default(); region_count],
            shares: FxHashMap::default(),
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

    /// Replaces what `holder` serves. Segments and cells that do not exist are ignored.
    pub fn set_share(&mut self, holder: PeerKey, holdings: &Holdings) {
        self.remove_share(holder);
        let mut stored = RangeSet::new();
        let segment_ids = 0..self.manifest.segment_count().into();
        for segments in holdings.segments.iter_within(segment_ids) {
            let first = self.manifest.get_segment_cells(segments.start as SegmentId);
            let last = self
                .manifest
                .get_segment_cells(segments.end as SegmentId - 1);
            stored.push(first.start.into()..last.end.into());
        }
        let share = Share {
            intact: MaskList::new(stored.subtract(&holdings.damaged_cells).iter()),
            damaged: MaskList::new(stored.intersect(&holdings.damaged_cells).iter()),
            ..Share::default()
        };
        for (region, cells) in share.intact.iter() {
            self.replica_counts[region as usize].add(cells);
        }
        self.shares.insert(holder, share);
    }

    pub fn remove_share(&mut self, holder: PeerKey) {
        let share = self.shares.remove(&holder).unwrap_or_default();
        for (region, cells) in share.intact.iter() {
            self.replica_counts[region as usize].subtract(cells);
        }
    }

    /// Returns the cells of `region` of which some live holder has an intact copy.
    pub fn get_stored_cells(&self, region: RegionId) -> CellMask {
        self.replica_counts[region as usize].select_positive()
    }

    /// Splits `cells` by segment.
    pub fn iter_segments(
        &self,
        region: RegionId,
        mut cells: CellMask,
    ) -> impl Iterator<Item = (SegmentId, CellMask)> {
        let mut next_segment: Option<SegmentId> = None;
        iter::from_fn(move || {
            let cell = (cells != 0).then(|| cells::get_first_cell(region, cells))?;
            let get_cells = |segment| self.manifest.get_segment_cells(segment);
            let segment = next_segment
                .filter(|&segment| get_cells(segment).contains(&cell))
                .unwrap_or_else(|| self.manifest.find_cell_segment(cell));
            next_segment = Some(segment + 1);
            let end = get_cells(segment).end.into();
            let part = cells & cells::get_range_mask(region, cell.into()..end);
            cells &= !part;
            Some((segment, part))
        })
    }

    pub fn get_class(&self, segment: SegmentId) -> Option<ClassId> {
        let classes = self.placement.segment_classes();
        classes.get(segment as usize).copied()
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
