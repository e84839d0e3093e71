//! Which live holders store the cells of a version.

use std::sync::{Arc, OnceLock};

use cep_layout::{ClassId, NodeId, Placement, SegmentId};
use cep_messages::dispatch::Holdings;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::cells::{CellCounts, CellMask, MaskList, RegionId};
use crate::layout::Layout;
use crate::peers::PeerKey;
use crate::region_set::RegionSet;

/// The cells of a version that one holder serves.
#[derive(Debug)]
struct Share {
    node: NodeId,
    intact: MaskList,
    damaged: MaskList,
    /// The regions of `intact`.
    regions: RegionSet,
}

/// The cells of a region that one holder serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Replica {
    pub holder: PeerKey,
    pub intact: CellMask,
    pub damaged: CellMask,
}

/// Consecutive cells of a region whose segments have the same placement class.
#[derive(Clone, Copy, Debug)]
pub struct ClassCells {
    pub class: ClassId,
    /// The mean size of the cells.
    pub cell_bytes: f32,
    pub cells: CellMask,
}

/// The placement of one region. Its lists are derived on first use.
#[derive(Clone, Debug, Default)]
struct RegionStorage {
    /// The number of live holders with an intact copy of each cell.
    replica_counts: CellCounts,
    classes: OnceLock<SmallVec<[ClassCells; 2]>>,
    replicas: OnceLock<SmallVec<[Replica; 3]>>,
    /// The union of the intact cells of `replicas`.
    stored_cells: OnceLock<CellMask>,
}

#[derive(Debug)]
pub struct Storage {
    placement: Arc<Placement>,
    regions: Vec<RegionStorage>,
    shares: FxHashMap<PeerKey, Share>,
    /// The keys of `shares` by node.
    holders: FxHashMap<NodeId, PeerKey>,
    /// Changes whenever the stored cells may. It is never 0.
    pub revision: u64,
}

impl Storage {
    pub fn new(layout: &Layout, placement: Arc<Placement>) -> Self {
        Self {
            placement,
            regions: vec![RegionStorage::default(); layout.count_regions()],
            shares: FxHashMap::default(),
            holders: FxHashMap::default(),
            revision: 1,
        }
    }

    /// Adds the regions by which `layout` has grown.
    pub fn add_regions(&mut self, layout: &Layout) {
        (self.regions).resize(layout.count_regions(), RegionStorage::default());
    }

    /// Replaces the placement, and returns whether it is another one.
    pub fn set_placement(&mut self, placement: Arc<Placement>) -> bool {
        if Arc::ptr_eq(&self.placement, &placement) {
            return false;
        }
        (self.placement, self.revision) = (placement, self.revision + 1);
        for region in &mut self.regions {
            (region.classes, region.replicas, region.stored_cells) = Default::default();
        }
        true
    }

    /// Replaces what `holder` serves. Segments and cells that do not exist are ignored.
    pub fn set_share(
        &mut self,
        layout: &Layout,
        node: NodeId,
        holder: PeerKey,
        holdings: &Holdings,
    ) {
        self.remove_share(holder);
        let stored = layout.manifest.find_cells(&holdings.segments);
        let intact = MaskList::new(stored.subtract(&holdings.damaged_cells).iter());
        let share = Share {
            node,
            regions: intact.iter().map(|(region, _)| region).collect(),
            intact,
            damaged: MaskList::new(stored.intersect(&holdings.damaged_cells).iter()),
        };
        self.update_regions(&share, CellCounts::add);
        self.shares.insert(holder, share);
        self.holders.insert(node, holder);
    }

    pub fn remove_share(&mut self, holder: PeerKey) {
        if let Some(share) = self.shares.remove(&holder) {
            self.holders.remove(&share.node);
            self.update_regions(&share, CellCounts::subtract);
        }
    }

    fn update_regions(&mut self, share: &Share, update_counts: fn(&mut CellCounts, CellMask)) {
        self.revision += 1;
        let damaged = share.damaged.iter().map(|(region, _)| (region, 0));
        for (region, cells) in share.intact.iter().chain(damaged) {
            let region = &mut self.regions[region as usize];
            update_counts(&mut region.replica_counts, cells);
            (region.replicas, region.stored_cells) = Default::default();
        }
    }

    pub fn iter_holders(&self) -> impl Iterator<Item = PeerKey> {
        self.shares.keys().copied()
    }

    /// Returns whether `node` has announced what it serves.
    pub fn has_share(&self, node: NodeId) -> bool {
        self.holders.contains_key(&node)
    }

    pub fn is_placed_on(&self, segment: SegmentId, node: NodeId) -> bool {
        self.placement.get_holders(segment).contains(&node)
    }

    pub fn count_classes(&self) -> usize {
        self.placement.classes().len()
    }

    pub fn iter_class_holders(&self, class: ClassId) -> impl Iterator<Item = PeerKey> {
        let nodes = self.placement.classes()[class as usize].iter();
        nodes.filter_map(|node| self.holders.get(node).copied())
    }

    /// Returns all cells of which `holder` has an intact copy.
    pub fn find_share(&self, holder: PeerKey) -> Option<&MaskList> {
        Some(&self.shares.get(&holder)?.intact)
    }

    /// Returns the regions of [`Self::find_share`].
    pub fn find_regions(&self, holder: PeerKey) -> Option<&RegionSet> {
        Some(&self.shares.get(&holder)?.regions)
    }

    /// Returns the cells of `region` of which some live holder in the placement has an intact copy.
    pub fn get_stored_cells(&self, layout: &Layout, region: RegionId) -> CellMask {
        *self.regions[region as usize].stored_cells.get_or_init(|| {
            let replicas = self.get_replicas(layout, region).iter();
            replicas.fold(0, |cells, replica| cells | replica.intact)
        })
    }

    /// Returns the least number of live holders of one of the non-empty `cells`.
    pub fn count_replicas(&self, region: RegionId, cells: CellMask) -> u32 {
        self.regions[region as usize]
            .replica_counts
            .select_smallest(cells)
            .1
    }

    /// Splits `cells` by placement class.
    pub fn iter_classes(
        &self,
        layout: &Layout,
        region: RegionId,
        cells: CellMask,
    ) -> impl Iterator<Item = ClassCells> {
        let cache = &self.regions[region as usize].classes;
        let parts = cache
            .get_or_init(|| self.list_classes(layout, region))
            .iter();
        parts
            .map(move |part| ClassCells {
                cells: part.cells & cells,
                ..*part
            })
            .filter(|part| part.cells != 0)
    }

    fn list_classes(&self, layout: &Layout, region: RegionId) -> SmallVec<[ClassCells; 2]> {
        let mut parts = SmallVec::<[ClassCells; 2]>::new();
        for (segment, cells) in layout.iter_segments(region, layout.get_region_mask(region)) {
            let Some(&class) = self.placement.segment_classes().get(segment as usize) else {
                continue;
            };
            let segment_cells = layout.manifest.get_segment_cells(segment);
            let cell_share = cells.count_ones() as f32 / segment_cells.len() as f32;
            let bytes = layout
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

    /// Returns the live holders of `region`.
    pub fn get_replicas(&self, layout: &Layout, region: RegionId) -> &[Replica] {
        self.regions[region as usize].replicas.get_or_init(|| {
            let mut replicas: SmallVec<_> = self
                .iter_classes(layout, region, CellMask::MAX)
                .flat_map(|part| self.iter_class_holders(part.class))
                .map(|holder| Replica {
                    holder,
                    intact: self.shares[&holder].intact.get_mask(region),
                    damaged: self.shares[&holder].damaged.get_mask(region),
                })
                .filter(|replica| replica.intact | replica.damaged != 0)
                .collect();
            replicas.sort_unstable();
            replicas.dedup();
            replicas
        })
    }
}
