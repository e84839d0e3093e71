//! The windows of ordered streams and of agents.
//!
//! All missing cells of a stream are indexed, so that it learns of a loss far ahead. Only those in
//! its window are demand, and it relays only those that it has not expired. The entries have those
//! cells as masks, so a report costs time only for the regions that it changes.

use cep_messages::dispatch::WindowChange;

use super::{DemandIndex, Request};
use crate::cells::{CellMask, RegionId};
use crate::layout::Layout;
use crate::peers::PeerKey;

impl Request {
    /// Returns whether this is a stream whose window is full.
    pub fn is_waiting_for_consumer(&self) -> bool {
        self.window.is_some_and(|window| window.is_full)
    }
}

impl DemandIndex {
    /// Applies `change`, unless the request's last snapshot had no window.
    pub fn change_window(&mut self, key: PeerKey, layout: &Layout, change: &WindowChange) {
        let request = &mut self.requests[key];
        let Some(window) = &mut request.window else {
            return;
        };
        (window.byte_count, window.is_full) = (change.byte_count, change.is_full);
        request.snapshot_hash = None;
        let mut has_reopened_entry = false;
        for (cells, is_deferred) in [
            (&change.opened_cells, false),
            (&change.deferred_cells, true),
        ] {
            self.prefetch(key, layout.iter_masks(cells).map(|(region, _)| region));
            for cells in layout.iter_masks(cells) {
                has_reopened_entry |= self.mark_missing(key, layout, cells, is_deferred);
            }
        }
        let iter_expired = || layout.iter_masks(&change.expired_cells);
        self.prefetch(key, iter_expired().map(|(region, _)| region));
        for (region, cells) in iter_expired() {
            if let Some((index, _)) = self.requests[key].find_entry(region) {
                self.update_entry(key, index, |entry| entry.held &= !cells);
            }
        }
        let request = &mut self.requests[key];
        if has_reopened_entry {
            request.retain_complete_entries();
        }
        if let Some(unindexed) = &mut request.unindexed {
            unindexed.apply_change(layout, change);
        }
    }

    /// Makes `cells` missing, or only counts them if they are unindexed. Returns whether their entry
    /// was complete.
    fn mark_missing(
        &mut self,
        key: PeerKey,
        layout: &Layout,
        (region, cells): (RegionId, CellMask),
        is_deferred: bool,
    ) -> bool {
        let request = &mut self.requests[key];
        if request.find_entry(region).is_none()
            && let Some(old) = request.find_unindexed_cells(region)
        {
            request.missing_cell_count += u64::from((cells & !old.missing).count_ones());
            return false;
        }
        let index = self.get_or_insert_entry(key, layout, region);
        let request = &mut self.requests[key];
        let old_missing = request.get_entry(index).missing;
        if cells & !old_missing != 0 {
            request.missing_cell_count += u64::from((cells & !old_missing).count_ones());
            request
                .get_entry(index)
                .copied
                .update(|it| it & old_missing);
            request.stored_revision.set(0);
            request.add_dense_cells(layout, index, cells);
        }
        self.update_entry(key, index, |entry| {
            entry.missing |= cells;
            entry.held &= !cells;
            entry.deferred = entry.deferred & !cells | if is_deferred { cells } else { 0 };
        });
        old_missing == 0
    }
}
