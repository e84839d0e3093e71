//! Byte ranges as text, for error messages.

use std::ops::Range;

use crate::Extent;

/// The limit of the ranges that one message lists.
const MAX_FORMATTED_RANGE_COUNT: usize = 8;

/// Formats the first few `ranges` as `bytes 0..10, 20..30`, with exclusive ends.
pub fn format_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> String {
    let mut ranges = ranges.into_iter();
    let listed = ranges.by_ref().take(MAX_FORMATTED_RANGE_COUNT);
    let listed: Vec<_> = listed.map(|range| format!("{range:?}")).collect();
    let suffix = ranges.next().map_or("", |_| " and more");
    format!("bytes {}{suffix}", listed.join(", "))
}

impl Extent {
    /// Formats the first few runs as [`format_ranges`] does.
    pub fn format_runs(&self) -> String {
        format_ranges(self.iter_runs(self.bounds()))
    }
}
