//! Compact sets of selected leaves.
//!
//! A strided request has too many runs to list. A *span* starts at a selected leaf and also covers
//! the unselected leaves that follow each of its selected ones. Neighboring blocks therefore merge,
//! and a complete segment is one range. Union and difference of span sets are span sets.

use std::ops::Range;

use cep_layout::{RangeSet, RequestLayout, SegmentId};
use cep_proof::get_leaf_bytes;

/// Converts between the selected leaves of one segment and their spans.
#[derive(Clone, Copy)]
pub(super) struct Spans<'a> {
    pub layout: &'a RequestLayout,
    pub segment: SegmentId,
}

impl Spans<'_> {
    /// Returns the spans of `leaves`, each of whose runs starts at a selected leaf.
    pub fn widen(self, leaves: &RangeSet) -> RangeSet {
        let get_end = |end| {
            self.layout
                .find_selected_leaf(self.segment, end)
                .unwrap_or(end)
        };
        leaves
            .iter()
            .map(|run| run.start..get_end(run.end))
            .collect()
    }

    /// Returns the selected leaves of `spans` in `window`.
    pub fn expand(self, spans: &RangeSet, window: Range<u64>) -> RangeSet {
        let selected = self.layout.get_selected_extent(self.segment);
        let spans = spans.iter_within(window);
        spans
            .flat_map(|span| selected.expand_leaves(span))
            .collect()
    }

    /// Returns the selected leaves of `spans` in `window`, and the nearest one on each side of it.
    pub fn expand_with_neighbors(self, spans: &RangeSet, window: Range<u64>) -> RangeSet {
        let Self { layout, segment } = self;
        let previous = spans
            .iter_within(0..window.start)
            .next_back()
            .and_then(|span| layout.find_previous_selected_leaf(segment, span.end));
        let next = layout
            .find_selected_leaf(segment, window.end)
            .and_then(|leaf| spans.find_next(leaf));
        let mut leaves = self.expand(spans, window);
        for leaf in previous.into_iter().chain(next) {
            leaves.insert(leaf..leaf + 1);
        }
        leaves
    }

    /// Returns the number of requested bytes in `spans`, or in any other set of leaves.
    pub fn count_bytes(self, spans: &RangeSet) -> u64 {
        let selected = self.layout.get_selected_extent(self.segment);
        let windows = spans.iter().map(get_leaf_bytes);
        windows.map(|window| selected.count_bytes(window)).sum()
    }
}
