//! The part of a snapshot that has no entries yet.

use cep_layout::RangeSet;
use cep_messages::dispatch::{Snapshot, WindowChange};

use crate::cells::{self, CellMask, RegionId};
use crate::layout::Layout;

/// The cells of a request from `next_region` on, except in the regions that have an entry.
#[derive(Debug)]
pub struct UnindexedCells {
    missing: RangeSet,
    /// Without the expired cells.
    held: RangeSet,
    /// The cells in the window, if the request has one.
    open: Option<RangeSet>,
    pub next_region: RegionId,
}

/// The cells of a request in one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RegionCells {
    pub missing: CellMask,
    pub held: CellMask,
    /// The missing cells outside the window.
    pub deferred: CellMask,
}

impl RegionCells {
    /// Returns whether the region lists an entry with these cells, as a waiter or as a relay.
    pub fn is_listed(&self) -> bool {
        self.missing & !self.deferred | self.held != 0
    }

    fn new(missing: CellMask, held: CellMask, open: Option<CellMask>) -> Self {
        Self {
            missing,
            held: held & !missing,
            deferred: open.map_or(0, |open| missing & !open),
        }
    }
}

impl UnindexedCells {
    pub fn new(layout: &Layout, snapshot: &Snapshot) -> Self {
        let (window, held) = (
            &snapshot.window,
            snapshot.held_cells.clip(layout.get_cells()),
        );
        Self {
            missing: snapshot.missing_cells.clip(layout.get_cells()),
            held: match window {
                Some(window) => held.subtract(&window.expired_cells),
                None => held,
            },
            open: (window.as_ref()).map(|window| window.open_cells.clip(layout.get_cells())),
            next_region: 0,
        }
    }

    pub fn get_missing(&self) -> &RangeSet {
        &self.missing
    }

    /// Returns the cells of `region`, unless that precedes `next_region`.
    pub fn find_cells(&self, region: RegionId) -> Option<RegionCells> {
        let get_mask = |set| cells::get_mask(set, region);
        (region >= self.next_region).then(|| {
            let open = self.open.as_ref().map(get_mask);
            RegionCells::new(get_mask(&self.missing), get_mask(&self.held), open)
        })
    }

    /// Iterates over the regions that have cells, from `next_region` on.
    pub fn iter_regions(&self) -> impl Iterator<Item = (RegionId, RegionCells)> {
        let bounds = cells::get_region_cells(self.next_region).start..u64::MAX;
        let iter_masks = |set| cells::iter_masks(RangeSet::iter_within(set, bounds.clone()));
        let [mut missing, mut held] =
            [&self.missing, &self.held].map(|it| iter_masks(it).peekable());
        let mut open = self.open.as_ref().map(|set| iter_masks(set).peekable());
        std::iter::from_fn(move || {
            let next_regions = [missing.peek(), held.peek()].into_iter().flatten();
            let region = next_regions.map(|&(region, _)| region).min()?;
            let take_mask = |masks: &mut std::iter::Peekable<_>| {
                while masks.next_if(|&(other, _)| other < region).is_some() {}
                (masks.next_if(|&(other, _)| other == region)).map_or(0, |(_, mask)| mask)
            };
            let (missing, held) = (take_mask(&mut missing), take_mask(&mut held));
            let cells = RegionCells::new(missing, held, open.as_mut().map(take_mask));
            Some((region, cells))
        })
    }

    /// Applies the part of `change` from `next_region` on.
    pub fn apply_change(&mut self, layout: &Layout, change: &WindowChange) {
        let bounds = cells::get_region_cells(self.next_region).start..layout.get_cells().end;
        let [opened, deferred, expired] = [
            &change.opened_cells,
            &change.deferred_cells,
            &change.expired_cells,
        ]
        .map(|cells| cells.clip(bounds.clone()));
        if !opened.is_empty() || !deferred.is_empty() {
            self.missing = self.missing.union(&opened.union(&deferred));
            if let Some(open) = &mut self.open {
                *open = open.union(&opened).subtract(&deferred);
            }
        }
        if !expired.is_empty() {
            self.held = self.held.subtract(&expired);
        }
    }
}
