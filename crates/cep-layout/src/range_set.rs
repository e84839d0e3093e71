//! An explicit set of integers: bytes, leaves, cells or segment IDs.

use std::fmt;
use std::hint::select_unpredictable;
use std::ops::Range;

use smallvec::SmallVec;

use crate::LayoutError;
use crate::encoding::{Reader, implement_serde_as_bytes, write_varint};

/// Half-open ranges that are sorted, not empty, disjoint and not adjacent.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct RangeSet(Ranges);

/// Most sets have one range, which needs no allocation. This has the size of a `Vec`.
type Ranges = SmallVec<[Range<u64>; 1]>;

impl RangeSet {
    /// Returns the empty set.
    pub const fn new() -> Self {
        Self(Ranges::new_const())
    }

    /// Returns the empty set, with memory for `range_count` ranges.
    pub fn with_capacity(range_count: usize) -> Self {
        Self(Ranges::with_capacity(range_count))
    }

    /// Adds `range`: in constant time if it starts at or after the start of the last range.
    #[inline]
    pub fn push(&mut self, range: Range<u64>) {
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start < last.start => self.insert(range),
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }

    /// Adds `range` at any position.
    pub fn insert(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|other| other.end < range.start);
        let end = self.0.partition_point(|other| other.start <= range.end);
        if first == end {
            return self.0.insert(first, range);
        }
        self.0[first] = range.start.min(self.0[first].start)..range.end.max(self.0[end - 1].end);
        self.0.drain(first + 1..end);
    }

    /// Removes `range`.
    pub fn remove(&mut self, range: Range<u64>) {
        let mut indexes = self.find_overlapping(&range);
        if indexes.is_empty() {
            return;
        }
        let head = self.0[indexes.start].start..range.start;
        let tail = range.end..self.0[indexes.end - 1].end;
        for rest in [head, tail].into_iter().filter(|rest| !rest.is_empty()) {
            match indexes.next() {
                Some(index) => self.0[index] = rest,
                None => self.0.insert(indexes.end, rest),
            }
        }
        self.0.drain(indexes);
    }

    /// Replaces each element by its half, rounded down.
    pub fn halve(&mut self) {
        let (ranges, mut count) = (&mut self.0[..], 0_usize);
        // The loop has no branch on the data, since the merges of a strided set are unpredictable.
        let mut merged = 0..0;
        for index in 0..ranges.len() {
            let (start, end) = (ranges[index].start / 2, ranges[index].end.div_ceil(2));
            let is_separate = (index == 0) | (start > merged.end);
            merged = select_unpredictable(is_separate, start, merged.start)..end;
            count += usize::from(is_separate);
            ranges[count - 1] = merged.clone();
        }
        self.0.truncate(count);
    }

    /// Iterates over the ranges in ascending order.
    #[inline]
    pub fn iter(&self) -> std::iter::Cloned<std::slice::Iter<'_, Range<u64>>> {
        self.0.iter().cloned()
    }

    /// Returns the ranges in ascending order.
    #[inline]
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    /// Returns whether the set has no element.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of elements: the sum of the ranges' lengths.
    pub fn count(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the smallest range that contains the set.
    #[inline]
    pub fn bounds(&self) -> Option<Range<u64>> {
        Some(self.0.first()?.start..self.0.last()?.end)
    }

    /// Returns whether `value` is an element.
    pub fn contains(&self, value: u64) -> bool {
        self.find_next(value) == Some(value)
    }

    /// Returns the smallest element that is at least `value`.
    pub fn find_next(&self, value: u64) -> Option<u64> {
        let index = self.0.partition_point(|range| range.end <= value);
        Some(self.0.get(index)?.start.max(value))
    }

    /// Returns whether an element lies in `range`.
    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.find_next(range.start)
            .is_some_and(|next| next < range.end)
    }

    /// Appends the elements of `other` plus `offset`, under the condition of [`Self::push`].
    pub fn push_shifted(&mut self, other: &Self, offset: u64) {
        (other.iter()).for_each(|range| self.push(range.start + offset..range.end + offset));
    }

    /// Returns the elements in `window`.
    pub fn clip(&self, window: Range<u64>) -> Self {
        Self(self.iter_within(window).collect())
    }

    /// Iterates over the ranges clipped to `window`.
    pub fn iter_within(&self, window: Range<u64>) -> impl DoubleEndedIterator<Item = Range<u64>> {
        let overlapping = &self.0[self.find_overlapping(&window)];
        overlapping
            .iter()
            .map(move |range| intersect_ranges(range, &window))
    }

    /// Returns the elements of either set.
    pub fn union(&self, other: &Self) -> Self {
        let mut union = Self(Ranges::with_capacity(self.0.len().max(other.0.len())));
        let mut others = other.iter().peekable();
        for range in self {
            while let Some(earlier) = others.next_if(|next| next.start < range.start) {
                union.push(earlier);
            }
            union.push(range);
        }
        others.for_each(|range| union.push(range));
        union
    }

    /// Returns the elements of both sets, in time proportional to the smaller one and the result.
    pub fn intersect(&self, other: &Self) -> Self {
        if other.0.len() < self.0.len() {
            return other.intersect(self);
        }
        let mut rest = &other.0[..];
        Self(
            self.iter()
                .flat_map(|range| take_within(&mut rest, range))
                .collect(),
        )
    }

    /// Returns whether both sets have an element, in time proportional to the smaller one.
    pub fn intersects(&self, other: &Self) -> bool {
        if other.0.len() < self.0.len() {
            return other.intersects(self);
        }
        self.0.iter().any(|range| other.overlaps(range))
    }

    /// Returns the elements that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        let (mut difference, mut rest) = (Self::new(), &other.0[..]);
        for range in self {
            let mut start = range.start;
            for removed in take_within(&mut rest, range.clone()) {
                difference.push(start..removed.start);
                start = removed.end;
            }
            difference.push(start..range.end);
        }
        difference
    }

    /// Returns the indexes of the ranges that overlap `window`.
    fn find_overlapping(&self, window: &Range<u64>) -> Range<usize> {
        if window.is_empty() {
            return 0..0;
        }
        let first = self.0.partition_point(|range| range.end <= window.start);
        first..first + self.0[first..].partition_point(|range| range.start < window.end)
    }

    /// Encodes each range as its distance from the previous one and its length.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(4 * self.0.len());
        let mut previous_end = 0;
        for range in self {
            write_varint(&mut output, range.start - previous_end);
            write_varint(&mut output, range.end - range.start);
            previous_end = range.end;
        }
        output
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, LayoutError> {
        let mut reader = Reader(bytes);
        let mut position = 0u64;
        // A range has two varints, and the last byte of each is below 0x80.
        let mut set = Self::with_capacity(bytes.iter().filter(|&&byte| byte < 0x80).count() / 2);
        while !reader.is_empty() {
            let (gap, length) = (reader.read_varint()?, reader.read_varint()?);
            position = position
                .checked_add(gap)
                .and_then(|start| start.checked_add(length))
                .ok_or(LayoutError::Malformed("range end overflows"))?;
            set.push(position - length..position);
        }
        Ok(set)
    }
}

implement_serde_as_bytes!(RangeSet);

/// Returns the common part of two ranges. Its end is never less than its start.
#[inline]
pub fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    let start = left.start.max(right.start);
    start..left.end.min(right.end).max(start)
}

/// Iterates over `ranges` clipped to `window`, and drops those that end before it. The search doubles
/// its step from the front, so a pass of ascending windows over a set of their own size is linear.
fn take_within<'a>(
    ranges: &mut &'a [Range<u64>],
    window: Range<u64>,
) -> impl Iterator<Item = Range<u64>> + use<'a> {
    let (is_before, mut limit) = (|range: &Range<u64>| range.end <= window.start, 1);
    while ranges.get(limit).is_some_and(is_before) {
        limit *= 2;
    }
    *ranges = &ranges[ranges[..limit.min(ranges.len())].partition_point(is_before)..];
    let overlapping = ranges
        .iter()
        .take_while(move |range| range.start < window.end);
    overlapping.map(move |range| intersect_ranges(range, &window))
}

/// Extends `previous` by `next`, which starts no earlier, if they touch. Returns whether they do.
#[inline]
fn merge_into_previous(next: &mut Range<u64>, previous: &mut Range<u64>) -> bool {
    let is_merged = next.start <= previous.end;
    if is_merged {
        previous.end = previous.end.max(next.end);
    }
    is_merged
}

impl From<Range<u64>> for RangeSet {
    fn from(range: Range<u64>) -> Self {
        let mut set = Self::new();
        set.push(range);
        set
    }
}

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges: Ranges = ranges
            .into_iter()
            .filter(|range| !range.is_empty())
            .collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(merge_into_previous);
        Self(ranges)
    }
}

impl<'a> IntoIterator for &'a RangeSet {
    type Item = Range<u64>;
    type IntoIter = std::iter::Cloned<std::slice::Iter<'a, Range<u64>>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl IntoIterator for RangeSet {
    type Item = Range<u64>;
    type IntoIter = smallvec::IntoIter<[Range<u64>; 1]>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl fmt::Debug for RangeSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
