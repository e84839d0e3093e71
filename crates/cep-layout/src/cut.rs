//! Cutting the published parts of a file into segments, each with a constant set of parts.

use crate::extent::{Combiner, ExtentBuilder, Operation};
use crate::limits::*;
use crate::{Extent, LayoutError, RangeSet};

/// Every part passes through several set operations, so a file has more steps than a selection.
const MAX_CUT_STEPS: u64 = 8 * MAX_COMBINE_STEPS;
/// A list of at most this many ranges or strided patterns becomes one segment for each.
const MAX_SEPARATE_PIECES: usize = 64;
/// In a longer list, shorter pieces share segments, this many at most. That bounds a record.
const MAX_SEGMENT_PIECES: usize = 4096;

/// One segment of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentCut {
    pub extent: Extent,
    /// The indexes of the parts that contain the extent, in ascending order.
    pub parts: Vec<usize>,
}

/// The order of parts with the same first byte. It can change the structure of the segments, which the
/// digest covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartOrder {
    Canonical,
    /// That of the caller, which earlier releases used.
    Given,
}

/// Why the parts of a file cannot be sealed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CutError {
    /// `ranges` has the first [`MAX_REPORTED_GAPS`] gaps.
    #[error("no part covers {byte_count} bytes, in the ranges {ranges:?}")]
    Gaps { ranges: RangeSet, byte_count: u64 },
    #[error("part end {end} exceeds file length {length}")]
    PastEnd { part: usize, end: u64, length: u64 },
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

/// Cuts a file of `length` bytes into segments, ordered by their first byte.
///
/// Strided parts stay symbolic, also where they overlap. No segment crosses a multiple of
/// [`MAX_SEGMENT_BYTES`]. An empty file has no segment. The order of `parts` affects no extent.
pub fn cut_parts(length: u64, parts: &[Extent]) -> Result<Vec<SegmentCut>, CutError> {
    cut_ordered_parts(length, parts, PartOrder::Canonical)
}

/// Like [`cut_parts`], in any `order`.
pub fn cut_ordered_parts(
    length: u64,
    parts: &[Extent],
    order: PartOrder,
) -> Result<Vec<SegmentCut>, CutError> {
    if let Some(part) = parts.iter().position(|part| part.bounds().end > length) {
        return Err(CutError::PastEnd {
            part,
            end: parts[part].bounds().end,
            length,
        });
    }
    let min_segment_count = length.div_ceil(MAX_SEGMENT_BYTES);
    crate::error::check_limit("segment count", min_segment_count, MAX_SEGMENT_COUNT as u64)?;
    let mut combiner = Combiner::new(MAX_CUT_STEPS);
    let mut indexes: Vec<_> = (0..parts.len()).collect();
    indexes.sort_by_cached_key(|&index| {
        let encoding = (order == PartOrder::Canonical).then(|| parts[index].encode());
        (parts[index].bounds().start, encoding)
    });
    let tree = PartTree::build(&mut combiner, parts, &indexes)?;
    if tree.union.byte_count() < length {
        let gaps = combiner.combine(Operation::Difference, &(0..length).into(), &tree.union)?;
        let ranges = gaps.iter_runs(0..length).take(MAX_REPORTED_GAPS).collect();
        return Err(CutError::Gaps {
            ranges,
            byte_count: gaps.byte_count(),
        });
    }
    let mut segments = Vec::new();
    for mut class in tree.classify(&mut combiner, tree.union.clone())? {
        class.parts.sort_unstable();
        for extent in group_pieces(&class.extent) {
            segments.extend(split_at_segment_limit(&extent).map(|extent| SegmentCut {
                extent,
                parts: class.parts.clone(),
            }));
        }
    }
    segments.sort_by_key(|segment| segment.extent.bounds().start);
    Ok(segments)
}

/// A balanced tree of unions, which finds the parts of a byte without comparing all pairs.
struct PartTree<'a> {
    union: Extent,
    indexes: &'a [usize],
    children: Option<Box<[Self; 2]>>,
}

impl<'a> PartTree<'a> {
    fn build(
        combiner: &mut Combiner,
        parts: &[Extent],
        indexes: &'a [usize],
    ) -> Result<Self, LayoutError> {
        if indexes.len() < 2 {
            let union = indexes
                .first()
                .map_or(Extent::EMPTY, |&index| parts[index].clone());
            return Ok(Self {
                union,
                indexes,
                children: None,
            });
        }
        let (left, right) = indexes.split_at(indexes.len() / 2);
        let children = [
            Self::build(combiner, parts, left)?,
            Self::build(combiner, parts, right)?,
        ];
        let union = combiner.combine(Operation::Union, &children[0].union, &children[1].union)?;
        Ok(Self {
            union,
            indexes,
            children: Some(Box::new(children)),
        })
    }

    /// Partitions `region`, a subset of the union, by the set of parts that contain each byte.
    fn classify(
        &self,
        combiner: &mut Combiner,
        region: Extent,
    ) -> Result<Vec<SegmentCut>, LayoutError> {
        if region.is_empty() {
            return Ok(Vec::new());
        }
        // A whole union keeps the structure that was published, which is the most compact.
        let is_whole = region.byte_count() == self.union.byte_count();
        let region = if is_whole { self.union.clone() } else { region };
        let Some([left, right]) = self.children.as_deref() else {
            return Ok(vec![SegmentCut {
                extent: region,
                parts: self.indexes.to_vec(),
            }]);
        };
        let mut restrict = |child: &Self| {
            if is_whole {
                Ok(child.union.clone())
            } else {
                combiner.combine(Operation::Intersection, &region, &child.union)
            }
        };
        let (in_left, in_right) = (restrict(left)?, restrict(right)?);
        let shared = if in_left.byte_count() + in_right.byte_count() > region.byte_count() {
            combiner.combine(Operation::Intersection, &in_left, &in_right)?
        } else {
            Extent::EMPTY
        };
        let mut classes = Vec::new();
        for (child, in_child) in [(left, in_left), (right, in_right)] {
            let exclusive = combiner.combine(Operation::Difference, &in_child, &shared)?;
            classes.extend(child.classify(combiner, exclusive)?);
        }
        for left_class in left.classify(combiner, shared)? {
            for mut class in right.classify(combiner, left_class.extent)? {
                class.parts.extend(&left_class.parts);
                classes.push(class);
            }
        }
        Ok(classes)
    }
}

/// Splits `extent` into its ranges and strided patterns, but keeps many small ones together.
fn group_pieces(extent: &Extent) -> Vec<Extent> {
    let is_short_list = extent.iter_pieces(0).nth(MAX_SEPARATE_PIECES).is_none();
    let (mut groups, small): (Vec<_>, Vec<_>) = extent
        .iter_pieces(0)
        .partition(|piece| is_short_list || piece.byte_count() >= GROUP_BYTES);
    for pieces in small.chunks(MAX_SEGMENT_PIECES) {
        let mut builder = ExtentBuilder::default();
        pieces.iter().for_each(|piece| builder.push(piece.clone()));
        groups.push(builder.finish());
    }
    groups
}

/// Cuts `extent` at the multiples of [`MAX_SEGMENT_BYTES`]. No piece is empty.
pub fn split_at_segment_limit(extent: &Extent) -> impl Iterator<Item = Extent> {
    let windows = extent.expand_blocks(extent.bounds(), MAX_SEGMENT_BYTES.ilog2());
    let clip = |index| extent.clip(index * MAX_SEGMENT_BYTES..(index + 1) * MAX_SEGMENT_BYTES);
    windows.into_iter().flatten().map(clip)
}
