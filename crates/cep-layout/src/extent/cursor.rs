//! Queries of windows that lie near each other, which descend an extent's tree only once.

use std::ops::Range;

use super::{Extent, Shape, find_child};

/// An extent, and the nodes of it that the last query has found.
#[derive(Clone, Debug)]
pub struct ExtentCursor<'a> {
    root: Part<'a>,
    /// A child of the root, and the deepest node below it.
    outer: Part<'a>,
    inner: Part<'a>,
}

/// A node of the tree, and the offsets `start..end` in which only it has bytes.
#[derive(Clone, Copy, Debug)]
struct Part<'a> {
    extent: &'a Extent,
    /// The offset to which `extent` is relative. It is at most `start`.
    base: u64,
    start: u64,
    end: u64,
}

impl Part<'_> {
    #[inline]
    fn contains(&self, window: &Range<u64>) -> bool {
        (self.start <= window.start) & (window.start < self.end) & (window.end <= self.end)
    }

    /// Returns the node below this one that has the same bytes in `window`. A repeat of plain runs
    /// is not divided, since the next window is probably in another of its copies.
    fn find_child(&self, window: &Range<u64>) -> Option<Self> {
        let (extent, origin) = (self.extent, self.base + self.extent.start);
        let offset = (window.start.checked_sub(origin)).filter(|&offset| offset < extent.span)?;
        let (extent, base, start, end) = match &extent.shape {
            Shape::Sequence(children) => {
                let index = find_child(children, offset, extent.span);
                let start = index.checked_sub(1).map(|it| children[it].extent.end());
                let next = children.get(index + 1);
                let end = next.map_or(self.end, |next| origin + next.extent.start);
                let start = origin + start.unwrap_or(0);
                (&children[index].extent, origin, start, end)
            }
            Shape::Repeat(repeat)
                if matches!(repeat.body.shape, Shape::Repeat(_) | Shape::Sequence(_)) =>
            {
                let base = window.start - offset % repeat.stride;
                (&repeat.body, base, base, self.end.min(base + repeat.stride))
            }
            _ => return None,
        };
        let child = Self {
            extent,
            base,
            start,
            end,
        };
        child.contains(window).then_some(child)
    }
}

impl<'a> ExtentCursor<'a> {
    pub fn new(extent: &'a Extent) -> Self {
        let root = Part {
            extent,
            base: 0,
            start: 0,
            end: u64::MAX,
        };
        let empty = Part { end: 0, ..root };
        Self {
            root,
            outer: empty,
            inner: empty,
        }
    }

    /// Returns an extent that has the same bytes in `window`, and the offset to which it is relative.
    /// That is at most the start of `window`.
    #[inline]
    pub fn find_part(&mut self, window: &Range<u64>) -> (&'a Extent, u64) {
        let part = match self.inner.contains(window) {
            true => self.inner,
            false => self.descend(window),
        };
        (part.extent, part.base)
    }

    fn descend(&mut self, window: &Range<u64>) -> Part<'a> {
        if !self.outer.contains(window) {
            match self.root.find_child(window) {
                Some(child) => self.outer = child,
                None => return self.root,
            }
        }
        let mut part = self.outer;
        while let Some(child) = part.find_child(window) {
            part = child;
        }
        // A sequence at which the descent has ended may have a child for the next window.
        if !matches!(part.extent.shape, Shape::Sequence(_)) {
            self.inner = part;
        }
        part
    }

    /// Returns whether a byte lies in `window`.
    #[inline]
    pub fn overlaps(&mut self, window: &Range<u64>) -> bool {
        let (part, base) = self.find_part(window);
        let (start, end) = (window.start - base, window.end.saturating_sub(base));
        match &part.shape {
            // The result is unpredictable, so the most common case has no branch on it.
            Shape::Repeat(repeat)
                if repeat.body.is_contiguous() && start < end && part.bounds().contains(&start) =>
            {
                let phase = (start - part.start) % repeat.stride;
                (phase < repeat.body.span) | (end - start > repeat.stride - phase)
            }
            _ => part.overlaps(&(start..end)),
        }
    }

    /// Returns the bytes in `window`, as [`Extent::clip`] does.
    pub fn clip(&mut self, window: &Range<u64>) -> Extent {
        let (part, base) = self.find_part(window);
        let clipped = part.clip(window.start - base..window.end.saturating_sub(base));
        clipped.move_to(base + clipped.start)
    }
}
