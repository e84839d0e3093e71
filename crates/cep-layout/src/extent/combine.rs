//! Union, intersection and difference without expansion.
//!
//! Where two repeats overlap, the result is periodic in the least common multiple of their
//! strides, so one period is combined and then repeated. Only unrelated strides are enumerated,
//! and a step limit bounds that work.

use std::ops::Range;

use super::{Extent, ExtentBuilder, Shape};
use crate::{LayoutError, MAX_COMBINE_STEPS, MAX_NESTING_DEPTH, Pattern, RangeSet};

/// Below this number of runs, enumerating them is faster than a symbolic intersection.
const MAX_ENUMERATED_RUNS: usize = 16;
/// The step limit of the approximate operations, which run between two scheduler events.
const MAX_OVERLAP_STEPS: u64 = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    Union,
    Intersection,
    Difference,
}

impl Operation {
    fn includes(self, is_in_left: bool, is_in_right: bool) -> bool {
        match self {
            Self::Union => is_in_left || is_in_right,
            Self::Intersection => is_in_left && is_in_right,
            Self::Difference => is_in_left && !is_in_right,
        }
    }
}

/// Runs set operations under one step limit.
pub(crate) struct Combiner {
    step_limit: u64,
    step_count: u64,
}

impl Combiner {
    pub fn new(step_limit: u64) -> Self {
        Self {
            step_limit,
            step_count: 0,
        }
    }

    pub fn combine(
        &mut self,
        operation: Operation,
        left: &Extent,
        right: &Extent,
    ) -> Result<Extent, LayoutError> {
        let mut output = ExtentBuilder::default();
        self.merge(operation, [left, right], 0..u64::MAX, 0, &mut output)?;
        self.check_depth(output.finish())
    }

    /// Returns the union of `extents`, merging neighbors first.
    pub fn unite(&mut self, mut extents: Vec<Extent>) -> Result<Extent, LayoutError> {
        extents.sort_by_key(|extent| extent.start);
        self.unite_sorted(&extents)
    }

    fn unite_sorted(&mut self, extents: &[Extent]) -> Result<Extent, LayoutError> {
        if extents.is_sorted_by(|left, right| left.end() <= right.start) {
            let mut output = ExtentBuilder::default();
            extents
                .iter()
                .for_each(|extent| output.push(extent.clone()));
            return Ok(output.finish());
        }
        let (left, right) = extents.split_at(extents.len() / 2);
        let (left, right) = (self.unite_sorted(left)?, self.unite_sorted(right)?);
        self.combine(Operation::Union, &left, &right)
    }

    fn build_pattern(&mut self, pattern: &Pattern) -> Result<Extent, LayoutError> {
        let mut dimensions = pattern.dimensions().to_vec();
        dimensions.sort_unstable();
        let first_run = Extent::from(pattern.offset()..pattern.offset() + pattern.length());
        let extent = dimensions
            .into_iter()
            .try_fold(first_run, |body, (stride, count)| {
                self.repeat_overlapping(&body, stride, count)
            })?;
        self.check_depth(extent)
    }

    /// Returns the union of `count` copies of `body` at any `stride`.
    fn repeat_overlapping(
        &mut self,
        body: &Extent,
        stride: u64,
        count: u64,
    ) -> Result<Extent, LayoutError> {
        if count < 2 || stride >= body.span {
            return Ok(body.repeat(stride, count));
        }
        if stride == 0 || body.is_contiguous() {
            return Ok(if stride == 0 {
                body.clone()
            } else {
                Extent::dense(body.start, body.span + stride * (count - 1))
            });
        }
        // At most `layer_count` copies overlap at any offset.
        let layer_count = body.span.div_ceil(stride).min(count);
        let (mut layers, mut united_count) = (body.clone(), 1);
        while united_count < layer_count {
            let added_count = united_count.min(layer_count - united_count);
            let shifted = layers.move_to(body.start + added_count * stride);
            layers = self.combine(Operation::Union, &layers, &shifted)?;
            united_count += added_count;
        }
        // Between the start of the last layer and that of the last copy, the union is periodic.
        let period_start = body.start + (layer_count - 1) * stride;
        let period = layers.clip(period_start..period_start + stride);
        let tail = layers.clip(period_start + stride..u64::MAX);
        let mut output = ExtentBuilder::default();
        output.push_clipped(&layers, &(0..period_start));
        output.push(period.repeat(stride, count - layer_count + 1));
        output.push(tail.move_to(tail.start + (count - layer_count) * stride));
        Ok(output.finish())
    }

    /// Appends the result of `operation` in `window`. Each piece costs `step_cost` steps: the
    /// top level is free, since its work is linear in the input.
    fn merge(
        &mut self,
        operation: Operation,
        operands: [&Extent; 2],
        mut window: Range<u64>,
        step_cost: u64,
        output: &mut ExtentBuilder,
    ) -> Result<(), LayoutError> {
        let mut cursors = operands.map(|extent| extent.iter_pieces(window.start));
        let mut pieces = [cursors[0].next(), cursors[1].next()];
        while !window.is_empty() {
            self.step_count += step_cost;
            if self.step_count > self.step_limit {
                return Err(self.build_error());
            }
            for side in 0..2 {
                let is_passed = |piece: &Option<Extent>| {
                    piece
                        .as_ref()
                        .is_some_and(|piece| piece.end() <= window.start)
                };
                if is_passed(&pieces[side]) {
                    pieces[side] = cursors[side].next();
                }
                if is_passed(&pieces[side]) {
                    cursors[side] = operands[side].iter_pieces(window.start);
                    pieces[side] = cursors[side].next();
                }
            }
            window.start = self.merge_pieces(operation, &pieces, &window, output)?;
        }
        Ok(())
    }

    /// Appends the result up to the next boundary of the current `pieces`, and returns it.
    fn merge_pieces(
        &mut self,
        operation: Operation,
        pieces: &[Option<Extent>; 2],
        window: &Range<u64>,
        output: &mut ExtentBuilder,
    ) -> Result<u64, LayoutError> {
        let starts = [0, 1].map(|side| pieces[side].as_ref().map_or(u64::MAX, |piece| piece.start));
        let first_result = match operation {
            Operation::Union => starts[0].min(starts[1]),
            Operation::Intersection => starts[0].max(starts[1]),
            Operation::Difference => starts[0],
        };
        if first_result > window.start {
            return Ok(first_result);
        }
        let active = [0, 1].map(|side| {
            pieces[side]
                .as_ref()
                .filter(|piece| piece.start <= window.start)
        });
        let boundaries = [0, 1].map(|side| active[side].map_or(starts[side], Extent::end));
        let window = window.start..window.end.min(boundaries[0]).min(boundaries[1]);
        match active {
            [Some(left), Some(right)] => {
                self.merge_overlap(operation, left, right, &window, output)?;
            }
            [Some(only), None] | [None, Some(only)] => output.push_clipped(only, &window),
            [None, None] => {}
        }
        Ok(window.end)
    }

    /// Appends the result in a `window` that lies within the bounds of both pieces.
    fn merge_overlap(
        &mut self,
        operation: Operation,
        left: &Extent,
        right: &Extent,
        window: &Range<u64>,
        output: &mut ExtentBuilder,
    ) -> Result<(), LayoutError> {
        // Within the window, the result may be everything, nothing or the other piece.
        let (is_in_gaps, is_in_runs, other) = match (&left.shape, &right.shape) {
            (_, Shape::Dense) => (
                operation.includes(false, true),
                operation.includes(true, true),
                left,
            ),
            (Shape::Dense, _) => (
                operation.includes(true, false),
                operation.includes(true, true),
                right,
            ),
            _ => return self.merge_periodic(operation, [left, right], window.clone(), output),
        };
        match (is_in_gaps, is_in_runs) {
            (true, true) => output.push(window.clone().into()),
            (false, true) => output.push_clipped(other, window),
            (false, false) => {}
            (true, false) => {
                self.merge_periodic(operation, [left, right], window.clone(), output)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::merge_overlap`], where at least one piece is a repeat.
    fn merge_periodic(
        &mut self,
        operation: Operation,
        pieces: [&Extent; 2],
        mut window: Range<u64>,
        output: &mut ExtentBuilder,
    ) -> Result<(), LayoutError> {
        let strides = pieces.map(|piece| match &piece.shape {
            Shape::Repeat(repeat) => repeat.stride,
            _ => 1,
        });
        let side = usize::from(strides[1] > strides[0]);
        let (outer, stride) = (pieces[side], strides[side]);
        let Shape::Repeat(repeat) = &outer.shape else {
            unreachable!("a repeat has a stride of at least 2");
        };
        let period =
            (strides[0] / num_integer::gcd(strides[0], strides[1])).saturating_mul(strides[1]);
        while !window.is_empty() {
            let copy_start = window.start - (window.start - outer.start) % stride;
            let period_count = (window.end - window.start) / period;
            if copy_start == window.start && period_count >= 2 {
                let mut body = ExtentBuilder::default();
                self.merge_periodic(
                    operation,
                    pieces,
                    copy_start..copy_start + period,
                    &mut body,
                )?;
                output.push(body.finish().repeat(period, period_count));
                window.start += period * period_count;
            } else {
                let copy = repeat.body.move_to(copy_start);
                let mut operands = pieces;
                operands[side] = &copy;
                let end = window.end.min(copy_start + stride);
                self.merge(operation, operands, window.start..end, 1, output)?;
                window.start = end;
            }
        }
        Ok(())
    }

    fn check_depth(&self, extent: Extent) -> Result<Extent, LayoutError> {
        if extent.measure_depth() <= MAX_NESTING_DEPTH {
            Ok(extent)
        } else {
            Err(self.build_error())
        }
    }

    fn build_error(&self) -> LayoutError {
        LayoutError::TooComplex {
            step_limit: self.step_limit,
        }
    }
}

impl Extent {
    /// Returns the union of `patterns`, which may come in any order and may overlap.
    pub fn from_patterns<P: std::borrow::Borrow<Pattern>>(
        patterns: impl IntoIterator<Item = P>,
    ) -> Result<Self, LayoutError> {
        let mut combiner = Combiner::new(MAX_COMBINE_STEPS);
        let (mut runs, mut extents) = (Vec::new(), Vec::new());
        for pattern in patterns {
            match combiner.build_pattern(pattern.borrow())? {
                run if run.is_contiguous() => runs.push(run.bounds()),
                strided => extents.push(strided),
            }
        }
        extents.push(Self::from(&RangeSet::from_iter(runs)));
        combiner.unite(extents)
    }

    /// Returns the union of `extents`, which may come in any order and may overlap.
    pub fn from_extents(extents: Vec<Self>) -> Result<Self, LayoutError> {
        Combiner::new(MAX_COMBINE_STEPS).unite(extents)
    }

    /// Returns the bytes of either extent.
    pub fn union(&self, other: &Self) -> Result<Self, LayoutError> {
        Combiner::new(MAX_COMBINE_STEPS).combine(Operation::Union, self, other)
    }

    /// Returns the bytes of both extents.
    pub fn intersect(&self, other: &Self) -> Result<Self, LayoutError> {
        self.intersect_with_limit(other, MAX_COMBINE_STEPS)
    }

    /// Returns the bytes that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Result<Self, LayoutError> {
        Combiner::new(MAX_COMBINE_STEPS).combine(Operation::Difference, self, other)
    }

    /// Returns whether every byte of `other` is in this extent. The result is always exact, so it
    /// takes time in proportion to the runs of `other` if their strides are unrelated.
    pub fn covers(&self, other: &Self) -> bool {
        if other.is_empty() || self == other {
            return true;
        }
        let covers_run = |run: Range<u64>| self.count_bytes(run.clone()) == run.end - run.start;
        let mut runs = other.iter_runs(other.bounds());
        if other.start < self.start
            || other.end() > self.end()
            || !runs.next().is_some_and(covers_run)
        {
            return false;
        }
        self.is_contiguous()
            || other
                .subtract(self)
                .map_or_else(|_| runs.all(covers_run), |rest| rest.is_empty())
    }

    fn intersect_with_limit(&self, other: &Self, step_limit: u64) -> Result<Self, LayoutError> {
        match (self.is_contiguous(), other.is_contiguous()) {
            (_, true) => Ok(self.clip(other.bounds())),
            (true, _) => Ok(other.clip(self.bounds())),
            _ => Combiner::new(step_limit).combine(Operation::Intersection, self, other),
        }
    }

    /// Returns the bytes of both extents in bounded time, or a superset of them if thousands of
    /// runs with unrelated strides are interleaved.
    pub fn intersect_approximately(&self, other: &Self) -> Self {
        self.intersect_with_limit(other, MAX_OVERLAP_STEPS)
            .unwrap_or_else(|_| self.clip(other.bounds()))
    }

    /// Returns the bytes that are not in `other` in bounded time, or all bytes if thousands of runs
    /// with unrelated strides are interleaved.
    pub fn subtract_approximately(&self, other: &Self) -> Self {
        let mut combiner = Combiner::new(MAX_OVERLAP_STEPS);
        let difference = combiner.combine(Operation::Difference, self, other);
        difference.unwrap_or_else(|_| self.clone())
    }

    /// Returns the number of bytes of both extents in `window`. If thousands of runs with
    /// unrelated strides are interleaved, it returns a positive estimate in bounded time.
    pub fn count_overlap(&self, other: &Self, window: Range<u64>) -> u64 {
        let length = window.end.saturating_sub(window.start);
        let counts = [self, other].map(|extent| extent.count_bytes(window.clone()));
        if counts.contains(&0) || counts.contains(&length) || std::ptr::eq(self, other) {
            return counts[0].min(counts[1]);
        }
        let mut runs = self.iter_runs(window.clone());
        let first_runs = runs.by_ref().take(MAX_ENUMERATED_RUNS);
        let enumerated: u64 = first_runs.map(|run| other.count_bytes(run)).sum();
        let Some(next_run) = runs.next() else {
            return enumerated;
        };
        let mut output = ExtentBuilder::default();
        let rest = next_run.start..window.end;
        let mut combiner = Combiner::new(MAX_OVERLAP_STEPS);
        match combiner.merge(Operation::Intersection, [self, other], rest, 1, &mut output) {
            Ok(()) => enumerated + output.finish().byte_count,
            Err(_) => {
                (u128::from(counts[0]) * u128::from(counts[1])).div_ceil(length.into()) as u64
            }
        }
    }
}
