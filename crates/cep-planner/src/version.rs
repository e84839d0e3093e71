//! The state of one version, other than the demand for it.

use std::sync::Arc;

use cep_layout::{Manifest, Placement};

use crate::cells::{CellMask, RegionId};
use crate::flow::FirstCopies;
use crate::layout::Layout;
use crate::peers::PeerKey;
use crate::storage::{Replica, Storage};

#[derive(Debug)]
pub struct Version {
    pub layout: Layout,
    pub storage: Storage,
    pub first_copies: FirstCopies,
    /// The time before which no region is examined for a union stage.
    pub union_scan_at: f64,
}

impl Version {
    pub fn new(manifest: Arc<Manifest>, placement: Arc<Placement>) -> Self {
        let layout = Layout::new(manifest);
        Self {
            storage: Storage::new(&layout, placement),
            layout,
            first_copies: FirstCopies::default(),
            union_scan_at: 0.0,
        }
    }

    /// Replaces the manifest by one that continues it. A new placement must follow.
    pub fn extend_manifest(&mut self, manifest: Arc<Manifest>) {
        self.layout = Layout::new(manifest);
        self.storage.add_regions(&self.layout);
    }

    pub fn get_replicas(&self, region: RegionId) -> &[Replica] {
        self.storage.get_replicas(&self.layout, region)
    }

    pub fn get_stored_cells(&self, region: RegionId) -> CellMask {
        self.storage.get_stored_cells(&self.layout, region)
    }

    /// Returns the stored cells of `region` whose replicas all satisfy `predicate`.
    pub fn select_exclusive_cells(
        &self,
        region: RegionId,
        predicate: impl Fn(&&Replica) -> bool,
    ) -> CellMask {
        let others = self.get_replicas(region).iter().filter(|it| !predicate(it));
        others.fold(self.get_stored_cells(region), |cells, it| {
            cells & !it.intact
        })
    }

    /// Returns those `cells` whose first copy the flow does not give to other holders only.
    pub fn select_planned(&self, holder: PeerKey, region: RegionId, cells: CellMask) -> CellMask {
        let parts = self.storage.iter_classes(&self.layout, region, cells);
        self.first_copies.select_planned(holder, parts)
    }

    /// Deducts `byte_count` bytes of `cells`, which `holder` has been assigned, from the flow.
    pub fn consume_flow(
        &mut self,
        holder: PeerKey,
        region: RegionId,
        cells: CellMask,
        byte_count: f64,
    ) {
        for part in self.storage.iter_classes(&self.layout, region, cells) {
            let share = f64::from(part.cells.count_ones()) / f64::from(cells.count_ones());
            self.first_copies
                .consume(holder, part.class, (byte_count * share) as u64);
        }
    }
}
