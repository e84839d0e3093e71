//! The windows of ordered streams.
//!
//! All missing cells of a stream are indexed, so that it learns of a loss far ahead. Only those in
//! its window are demand, and it relays only those that it has not expired.

use cep_layout::RangeSet;
use cep_messages::dispatch::StreamWindow;

use super::{DemandIndex, Entry, Request};
use crate::cells;
use crate::layout::Layout;
use crate::peers::PeerKey;

impl Entry {
    pub(super) fn apply_window(&mut self, window: &StreamWindow) {
        self.deferred = !cells::get_mask(&window.open_cells, self.region);
        self.held &= !cells::get_mask(&window.expired_cells, self.region);
    }
}

impl Request {
    /// Returns whether this is a stream whose window is full.
    pub fn is_waiting_for_consumer(&self) -> bool {
        let window = self.window.as_ref();
        window.is_some_and(|window| window.open_cells.is_empty())
    }
}

impl DemandIndex {
    /// Replaces the window of a stream.
    pub fn set_window(&mut self, key: PeerKey, layout: &Layout, window: &StreamWindow) {
        if self.requests[key].window.as_deref() == Some(window) {
            return;
        }
        let old = self.requests[key].window.replace(Box::new(window.clone()));
        let old = old.unwrap_or_default();
        let changed: RangeSet = [
            window.open_cells.subtract(&old.open_cells),
            old.open_cells.subtract(&window.open_cells),
            window.expired_cells.subtract(&old.expired_cells),
        ]
        .into_iter()
        .flatten()
        .collect();
        for (region, _) in layout.iter_masks(&changed) {
            if let Some((index, _)) = self.requests[key].find_entry(region) {
                self.update_entry(key, index, |_| {});
            }
        }
    }
}
