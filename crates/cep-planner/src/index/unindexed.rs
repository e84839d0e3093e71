//! The part of a snapshot that has no entries yet.

use cep_layout::RangeSet;

use crate::cells::{self, CellMask, RegionId};

/// The cells of a snapshot from `next_region` on.
#[derive(Debug)]
pub struct UnindexedCells {
    pub missing: RangeSet,
    pub held: RangeSet,
    pub next_region: RegionId,
}

/// A region, and the missing and the held cells of a request in it.
pub type RegionCells = (RegionId, CellMask, CellMask);

impl UnindexedCells {
    /// Iterates over the regions that have cells, from `next_region` on.
    pub fn iter_regions(&self) -> impl Iterator<Item = RegionCells> {
        let window = cells::get_region_cells(self.next_region).start..u64::MAX;
        let [mut missing, mut held] = [&self.missing, &self.held]
            .map(|set| cells::iter_masks(set.iter_within(window.clone())).peekable());
        std::iter::from_fn(move || {
            let next_regions = [missing.peek(), held.peek()].into_iter().flatten();
            let region = next_regions.map(|&(region, _)| region).min()?;
            let [missing, held] = [&mut missing, &mut held].map(|masks| {
                masks
                    .next_if(|mask| mask.0 == region)
                    .map_or(0, |mask| mask.1)
            });
            Some((region, missing, held))
        })
    }
}
