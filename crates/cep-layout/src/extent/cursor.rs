//! Queries of windows that lie near each other, which search the top level of an extent only once.

use std::ops::Range;

use super::{Extent, Shape, find_child};

/// An extent, and the part of it that the last query has found.
#[derive(Clone, Debug)]
pub struct ExtentCursor<'a> {
    extent: &'a Extent,
    part: &'a Extent,
    /// The offsets in which only `part` has bytes.
    range: Range<u64>,
}

impl<'a> ExtentCursor<'a> {
    pub fn new(extent: &'a Extent) -> Self {
        Self {
            extent,
            part: extent,
            range: 0..0,
        }
    }

    /// Returns an extent that has the same bytes in `window`, and the offset to which it is relative.
    /// That is at most the start of `window`.
    #[inline]
    pub fn find_part(&mut self, window: &Range<u64>) -> (&'a Extent, u64) {
        let (extent, base) = (self.extent, self.extent.start);
        let Shape::Sequence(children) = &extent.shape else {
            return (extent, 0);
        };
        if !self.range.contains(&window.start) && extent.bounds().contains(&window.start) {
            let index = find_child(children, window.start - base, extent.span);
            let start = index.checked_sub(1).map(|it| children[it].extent.end());
            let end = children.get(index + 1).map(|next| base + next.extent.start);
            self.range = base + start.unwrap_or(0)..end.unwrap_or(u64::MAX);
            self.part = &children[index].extent;
        }
        match self.range.contains(&window.start) && window.end <= self.range.end {
            true => (self.part, base),
            false => (extent, 0),
        }
    }

    /// Returns whether a byte lies in `window`.
    #[inline]
    pub fn overlaps(&mut self, window: &Range<u64>) -> bool {
        let (part, base) = self.find_part(window);
        part.overlaps(&(window.start - base..window.end.saturating_sub(base)))
    }
}
