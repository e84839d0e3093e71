//! Which holders store the cells of a version.

use std::cell::OnceCell;

use cep_layout::{ClassId, NodeId, RangeSet, SegmentId};
use cep_messages::dispatch::Holdings;
use smallvec::SmallVec;

use crate::cells::{CellMask, MaskList, RegionId};
use crate::peer::PeerKey;
use crate::version::Version;

/// The cells of a version that one holder serves.
#[derive(Debug)]
pub struct Share {
    node: NodeId,
    pub intact: MaskList,
    pub damaged: MaskList,
    /// The index in `intact` at which the next search for first copies starts.
    pub cursor: usize,
    /// The indexes in `intact` of the best regions so far, each with its last known value.
    pub best_regions: Vec<(usize, f64)>,
}

/// Consecutive cells of a region whose segments have the same placement class.
#[derive(Clone, Copy, Debug)]
pub struct ClassCells {
    pub class: ClassId,
    /// The mean size of the cells.
    pub cell_bytes: f32,
    pub cells: CellMask,
}

/// The placement of one region, derived on first use. Searches then visit no segment or share.
#[derive(Debug, Default)]
pub struct RegionStorage {
    classes: OnceCell<SmallVec<[ClassCells; 2]>>,
    holders: OnceCell<SmallVec<[(PeerKey, CellMask); 4]>>,
}

impl Version {
    /// Replaces what `holder` serves. Segments and cells that do not exist are ignored.
    pub fn set_share(&mut self, node: NodeId, holder: PeerKey, holdings: &Holdings) {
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
            node,
            intact: MaskList::new(stored.subtract(&holdings.damaged_cells).iter()),
            damaged: MaskList::new(stored.intersect(&holdings.damaged_cells).iter()),
            cursor: 0,
            best_regions: Vec::new(),
        };
        for (region, cells) in share.intact.iter() {
            self.replica_counts[region as usize].add(cells);
            self.invalidate_holders(region);
        }
        self.shares.insert(holder, share);
        self.share_holders.insert(node, holder);
    }

    pub fn remove_share(&mut self, holder: PeerKey) {
        let Some(share) = self.shares.remove(&holder) else {
            return;
        };
        self.share_holders.remove(&share.node);
        for (region, cells) in share.intact.iter() {
            self.replica_counts[region as usize].subtract(cells);
            self.invalidate_holders(region);
        }
    }

    fn invalidate_holders(&mut self, region: RegionId) {
        if let Some(region) = &mut self.regions[region as usize] {
            region.storage.holders.take();
        }
    }

    /// Returns the cells of `region` of which some live holder has an intact copy.
    pub fn get_stored_cells(&self, region: RegionId) -> CellMask {
        self.replica_counts[region as usize].select_positive()
    }

    /// Splits `cells` by placement class.
    pub fn iter_classes(
        &self,
        region: RegionId,
        cells: CellMask,
    ) -> impl Iterator<Item = ClassCells> {
        let cache = &self.get_region(region).storage.classes;
        let parts = cache.get_or_init(|| self.list_classes(region)).iter();
        parts
            .map(move |part| ClassCells {
                cells: part.cells & cells,
                ..*part
            })
            .filter(|part| part.cells != 0)
    }

    fn list_classes(&self, region: RegionId) -> SmallVec<[ClassCells; 2]> {
        let mut parts = SmallVec::<[ClassCells; 2]>::new();
        for (segment, cells) in self.iter_segments(region, self.get_region_mask(region)) {
            let Some(&class) = self.placement.segment_classes().get(segment as usize) else {
                continue;
            };
            let segment_cells = self.manifest.get_segment_cells(segment);
            let cell_share = cells.count_ones() as f32 / segment_cells.len() as f32;
            let bytes = self
                .manifest
                .get_cell_range(segment, segment_cells)
                .count_bytes() as f32
                * cell_share;
            if parts.last().is_none_or(|last| last.class != class) {
                parts.push(ClassCells {
                    class,
                    cell_bytes: 0.0,
                    cells: 0,
                });
            }
            let part = parts
                .last_mut()
                .expect("a part of this class has been added");
            let part_bytes = part.cell_bytes * part.cells.count_ones() as f32 + bytes;
            part.cells |= cells;
            part.cell_bytes = part_bytes / part.cells.count_ones() as f32;
        }
        parts
    }

    /// Iterates over the live holders of the classes of `cells`, each with its share. A holder
    /// appears once per class.
    pub fn iter_shares(
        &self,
        region: RegionId,
        cells: CellMask,
    ) -> impl Iterator<Item = (PeerKey, &Share)> {
        self.iter_classes(region, cells)
            .flat_map(|part| &self.placement.classes()[part.class as usize])
            .filter_map(|node| self.share_holders.get(node))
            .map(|&holder| (holder, &self.shares[&holder]))
    }

    /// Returns the live holders of `region`, each with its intact cells.
    pub fn get_holders(&self, region: RegionId) -> &[(PeerKey, CellMask)] {
        self.get_region(region).storage.holders.get_or_init(|| {
            let shares = self.iter_shares(region, CellMask::MAX);
            let mut holders: SmallVec<_> = shares
                .map(|(holder, share)| (holder, share.intact.get_mask(region)))
                .filter(|&(_, cells)| cells != 0)
                .collect();
            holders.sort_unstable();
            holders.dedup();
            holders
        })
    }

    /// Returns the cells of `region` of which `holder` has an intact copy.
    pub fn get_intact_cells(&self, holder: PeerKey, region: RegionId) -> CellMask {
        let mut holders = self.get_holders(region).iter();
        holders
            .find(|&&(key, _)| key == holder)
            .map_or(0, |&(_, cells)| cells)
    }
}
