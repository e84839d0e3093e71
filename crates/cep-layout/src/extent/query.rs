//! Counting, searching and expansion. Each takes time in proportion to the depth of the extent
//! and the size of its result.

use std::ops::Range;

use super::{Extent, Shape, find_child};
use crate::search::find_partition;
use crate::{LEAF_BYTES, RangeSet, intersect_ranges};

impl Extent {
    /// Returns the number of bytes below `offset`.
    pub fn count_bytes_before(&self, offset: u64) -> u64 {
        let offset = offset.saturating_sub(self.start);
        match &self.shape {
            _ if offset >= self.span => self.byte_count,
            _ if offset == 0 => 0,
            Shape::Dense => offset,
            Shape::Runs(runs) => runs.count_bytes_before(offset, self.span),
            Shape::Repeat(repeat) => {
                offset / repeat.stride * repeat.body.byte_count
                    + repeat.body.count_bytes_before(offset % repeat.stride)
            }
            Shape::Sequence(children) => {
                let child = &children[find_child(children, offset, self.span)];
                child.bytes_before + child.extent.count_bytes_before(offset)
            }
        }
    }

    /// Returns the number of bytes in `window`.
    pub fn count_bytes(&self, window: Range<u64>) -> u64 {
        self.count_bytes_before(window.end)
            .saturating_sub(self.count_bytes_before(window.start))
    }

    /// Returns the offset of the byte that has `rank` bytes before it.
    pub fn find_byte_by_rank(&self, rank: u64) -> Option<u64> {
        let offset = match &self.shape {
            _ if rank >= self.byte_count => return None,
            Shape::Dense => rank,
            Shape::Runs(runs) => runs.find_byte_by_rank(rank, self.byte_count),
            Shape::Repeat(repeat) => {
                let body = &repeat.body;
                rank / body.byte_count * repeat.stride
                    + body.find_byte_by_rank(rank % body.byte_count)?
            }
            Shape::Sequence(children) => {
                let is_before = |index: usize| children[index].bytes_before <= rank;
                let end = find_partition(children.len(), (rank, self.byte_count), is_before);
                let child = &children[end - 1];
                child.extent.find_byte_by_rank(rank - child.bytes_before)?
            }
        };
        Some(self.start + offset)
    }

    /// Returns the first byte at or after `offset`.
    pub fn find_next(&self, offset: u64) -> Option<u64> {
        self.find_run(offset).map(|run| run.start)
    }

    /// Returns the last byte below `end`.
    pub fn find_previous(&self, end: u64) -> Option<u64> {
        self.find_byte_by_rank(self.count_bytes_before(end).checked_sub(1)?)
    }

    /// Returns whether a byte lies in `window`.
    #[inline]
    pub fn overlaps(&self, window: &Range<u64>) -> bool {
        if matches!(self.shape, Shape::Dense) {
            return !intersect_ranges(window, &self.bounds()).is_empty();
        }
        self.find_next(window.start)
            .is_some_and(|next| next < window.end)
    }

    /// Returns the first run of bytes at or after `offset`. The next run may be adjacent to it.
    pub fn find_run(&self, offset: u64) -> Option<Range<u64>> {
        let offset = offset.saturating_sub(self.start);
        let (base, run) = match &self.shape {
            _ if offset >= self.span => return None,
            Shape::Dense => (0, offset..self.span),
            Shape::Runs(runs) => {
                let run = runs.iter_from(offset, self.span).next()?;
                (0, run.start.max(offset)..run.end)
            }
            Shape::Repeat(repeat) => {
                let base = offset - offset % repeat.stride;
                match repeat.body.find_run(offset - base) {
                    Some(run) => (base, run),
                    None => (base + repeat.stride, repeat.body.find_run(0)?),
                }
            }
            Shape::Sequence(children) => (
                0,
                children[find_child(children, offset, self.span)]
                    .extent
                    .find_run(offset)?,
            ),
        };
        Some(self.start + base + run.start..self.start + base + run.end)
    }

    /// Iterates lazily over the runs in `window`. Consecutive runs may be adjacent.
    pub fn iter_runs(&self, mut window: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            let run = intersect_ranges(&self.find_run(window.start)?, &window);
            window.start = run.end;
            (!run.is_empty()).then_some(run)
        })
    }

    /// Calls `visitor` with each of [`Self::iter_runs`], several times as fast.
    #[inline]
    pub fn for_each_run(&self, window: Range<u64>, mut visitor: impl FnMut(Range<u64>)) {
        match intersect_ranges(&window, &self.bounds()) {
            run if run.is_empty() => {}
            run if self.max_gap == 0 => visitor(run),
            _ => self.visit(0, &window, 0, &mut visitor),
        }
    }

    /// Calls `visitor` with the part in `window` of each run that has at least `min_length` bytes.
    /// It does not enumerate shorter repeated runs, and does not join adjacent ones.
    pub fn for_each_long_run(
        &self,
        window: Range<u64>,
        min_length: u64,
        mut visitor: impl FnMut(Range<u64>),
    ) {
        self.visit_long_runs(0, &window, min_length, &mut visitor);
    }

    /// `self.start` is relative to `base`.
    fn visit_long_runs(
        &self,
        base: u64,
        window: &Range<u64>,
        min_length: u64,
        visitor: &mut impl FnMut(Range<u64>),
    ) {
        let start = base + self.start;
        let window = intersect_ranges(window, &(start..start + self.span));
        match &self.shape {
            _ if window.is_empty() || self.byte_count < min_length => {}
            _ if self.max_gap == 0 => visitor(window),
            Shape::Dense => visitor(window),
            Shape::Runs(runs) => runs
                .iter_from(window.start - start, self.span)
                .map(|run| start + run.start..start + run.end)
                .take_while(|run| run.start < window.end)
                .filter(|run| run.end - run.start >= min_length)
                .for_each(|run| visitor(intersect_ranges(&run, &window))),
            Shape::Repeat(repeat) => {
                let mut base = window.start - (window.start - start) % repeat.stride;
                while base < window.end && repeat.body.byte_count >= min_length {
                    (repeat.body).visit_long_runs(base, &window, min_length, visitor);
                    base += repeat.stride;
                }
            }
            Shape::Sequence(children) => children
                [find_child(children, window.start - start, self.span)..]
                .iter()
                .take_while(|child| start + child.extent.start < window.end)
                .for_each(|it| (it.extent).visit_long_runs(start, &window, min_length, visitor)),
        }
    }

    /// Returns the bytes in `window` as explicit ranges.
    pub fn expand(&self, window: Range<u64>) -> RangeSet {
        self.expand_blocks(window, 0)
    }

    /// Returns the indexes of the leaves in `leaves` that contain a byte.
    pub fn expand_leaves(&self, leaves: Range<u64>) -> RangeSet {
        let window = leaves.start.saturating_mul(LEAF_BYTES)..leaves.end.saturating_mul(LEAF_BYTES);
        self.expand_blocks(window, LEAF_BYTES.ilog2())
    }

    /// Returns `offset >> shift` for every byte in `window`. Runs that are closer to each other
    /// than `1 << shift` are not enumerated.
    pub fn expand_blocks(&self, window: Range<u64>, shift: u32) -> RangeSet {
        let mut blocks = RangeSet::new();
        self.visit(0, &window, (1 << shift) - 1, &mut |range| {
            blocks.push(range.start >> shift..((range.end - 1) >> shift) + 1);
        });
        blocks
    }

    /// Calls `visitor` with ascending ranges that cover the bytes in `window`, begin and end with
    /// such a byte, and contain no gap longer than `max_gap`. `self.start` is relative to `base`.
    fn visit(
        &self,
        base: u64,
        window: &Range<u64>,
        max_gap: u64,
        visitor: &mut impl FnMut(Range<u64>),
    ) {
        let start = base + self.start;
        let window = intersect_ranges(window, &(start..start + self.span));
        match &self.shape {
            _ if window.is_empty() => {}
            Shape::Dense => visitor(window),
            _ if self.max_gap <= max_gap => {
                let first = self.find_next(window.start - base);
                if let (Some(first), Some(last)) = (first, self.find_previous(window.end - base))
                    && first <= last
                {
                    visitor(base + first..base + last + 1);
                }
            }
            Shape::Runs(runs) => runs
                .iter_from(window.start - start, self.span)
                .map(|run| start + run.start..start + run.end)
                .take_while(|run| run.start < window.end)
                .for_each(|run| visitor(intersect_ranges(&run, &window))),
            Shape::Repeat(repeat) => {
                let mut base = window.start - (window.start - start) % repeat.stride;
                while base < window.end {
                    if matches!(repeat.body.shape, Shape::Dense) {
                        let run = intersect_ranges(&window, &(base..base + repeat.body.span));
                        if !run.is_empty() {
                            visitor(run);
                        }
                    } else {
                        repeat.body.visit(base, &window, max_gap, visitor);
                    }
                    base += repeat.stride;
                }
            }
            Shape::Sequence(children) => children
                [find_child(children, window.start - start, self.span)..]
                .iter()
                .take_while(|child| start + child.extent.start < window.end)
                .for_each(|child| child.extent.visit(start, &window, max_gap, visitor)),
        }
    }

    /// Calls `visitor` with disjoint patterns whose union is the extent, until it fails. Each is
    /// its first run and its (stride, count) pairs, outermost first.
    pub fn try_for_each_pattern<E>(
        &self,
        visitor: &mut impl FnMut(Range<u64>, &[(u64, u64)]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.visit_patterns(&mut Vec::new(), visitor)
    }

    /// `dimensions` are those of the enclosing repeats.
    fn visit_patterns<E>(
        &self,
        dimensions: &mut Vec<(u64, u64)>,
        visitor: &mut impl FnMut(Range<u64>, &[(u64, u64)]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.iter_pieces(0).try_for_each(|piece| {
            let Shape::Repeat(repeat) = &piece.shape else {
                return visitor(piece.bounds(), dimensions);
            };
            dimensions.push((repeat.stride, repeat.count));
            let body = repeat.body.move_to(piece.start);
            body.visit_patterns(dimensions, visitor)?;
            dimensions.pop();
            Ok(())
        })
    }

    /// Iterates over the top-level runs and repeats that end after `offset`.
    pub(crate) fn iter_pieces(&self, offset: u64) -> impl Iterator<Item = Self> {
        let (whole, children) = match &self.shape {
            Shape::Sequence(children) => (
                None,
                &children[find_child(children, offset.saturating_sub(self.start), self.span)..],
            ),
            _ => (Some((self, self.start)), &[][..]),
        };
        let children = children
            .iter()
            .map(|child| (&child.extent, self.start + child.extent.start));
        whole
            .into_iter()
            .chain(children)
            .flat_map(move |(extent, start)| {
                let (piece, runs) = match &extent.shape {
                    _ if start + extent.span <= offset => (None, None),
                    Shape::Runs(runs) => (
                        None,
                        Some(runs.iter_from(offset.saturating_sub(start), extent.span)),
                    ),
                    _ => (Some(extent.move_to(start)), None),
                };
                let runs = runs.into_iter().flatten();
                piece
                    .into_iter()
                    .chain(runs.map(move |run| Self::dense(start + run.start, run.end - run.start)))
            })
    }

    /// Returns the number of nested repeats.
    pub(super) fn measure_depth(&self) -> usize {
        match &self.shape {
            Shape::Dense | Shape::Runs(_) => 0,
            Shape::Repeat(repeat) => 1 + repeat.body.measure_depth(),
            Shape::Sequence(children) => children
                .iter()
                .map(|child| child.extent.measure_depth())
                .max()
                .unwrap_or(0),
        }
    }
}
