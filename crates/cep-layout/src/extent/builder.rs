//! Construction of extents in normal form, from pieces in ascending order.

use std::ops::Range;
use std::sync::Arc;

use super::{Child, Extent, Repeat, RunList, Shape};
use crate::{RangeSet, intersect_ranges};

/// The length of a [`RunList`]. Shorter lists need narrower integers, but more children.
const RUNS_PER_LIST: usize = 64;

/// Concatenates extents whose bounds are ascending and disjoint.
#[derive(Default)]
pub(crate) struct ExtentBuilder {
    children: Vec<Extent>,
    /// The runs after the last child.
    runs: Vec<Range<u64>>,
}

impl ExtentBuilder {
    pub fn push(&mut self, extent: Extent) {
        match extent.shape {
            Shape::Dense => self.push_run(extent.bounds()),
            Shape::Repeat(_) => {
                self.flush_runs();
                self.children.push(extent);
            }
            _ => extent.iter_pieces(0).for_each(|piece| self.push(piece)),
        }
    }

    fn push_run(&mut self, run: Range<u64>) {
        match self.runs.last_mut() {
            _ if run.is_empty() => {}
            Some(last) if last.end == run.start => last.end = run.end,
            _ => {
                if self.runs.len() == RUNS_PER_LIST {
                    self.flush_runs();
                }
                self.runs.push(run);
            }
        }
    }

    fn flush_runs(&mut self) {
        if !self.runs.is_empty() {
            self.children.push(encode_runs(&self.runs));
            self.runs.clear();
        }
    }

    pub fn finish(mut self) -> Extent {
        if self.children.is_empty() && !self.runs.is_empty() {
            return encode_runs(&self.runs);
        }
        self.flush_runs();
        if self.children.len() < 2 {
            return self.children.pop().unwrap_or(Extent::EMPTY);
        }
        let mut sequence = Extent::dense(self.children[0].start, 0);
        let children = self.children.into_iter().map(|mut extent| {
            extent.start -= sequence.start;
            let bytes_before = sequence.byte_count;
            sequence.include(&extent);
            Child {
                bytes_before,
                bucket_start: 0,
                extent,
            }
        });
        let mut children: Arc<[Child]> = children.collect();
        let unshared = Arc::get_mut(&mut children).expect("the children have just been collected");
        fill_buckets(unshared, sequence.span);
        sequence.shape = Shape::Sequence(children);
        sequence
    }
}

/// Sets [`Child::bucket_start`] for a sequence of `span`.
fn fill_buckets(children: &mut [Child], span: u64) {
    let (bucket_bytes, mut index) = (span / children.len() as u64, 0);
    for bucket in 0..children.len() {
        while children[index].extent.end() <= bucket as u64 * bucket_bytes {
            index += 1;
        }
        children[bucket].bucket_start = index as u32;
    }
}

fn encode_runs(runs: &[Range<u64>]) -> Extent {
    if let [run] = runs {
        return run.clone().into();
    }
    let mut list = Extent::dense(runs[0].start, 0);
    for run in runs {
        list.include(&Extent::dense(run.start - list.start, run.end - run.start));
    }
    list.shape = Shape::Runs(RunList::new(runs));
    list
}

impl Extent {
    /// Updates the totals for a new last `child`, whose start is relative.
    fn include(&mut self, child: &Self) {
        self.max_gap = self.max_gap.max(child.max_gap).max(child.start - self.span);
        self.byte_count += child.byte_count;
        self.span = child.end();
    }

    /// Returns `count` copies at distance `stride`, which must be at least the span.
    pub(super) fn repeat(&self, stride: u64, count: u64) -> Self {
        if count == 0 || self.is_empty() {
            return Self::EMPTY;
        }
        match &self.shape {
            _ if count == 1 => self.clone(),
            Shape::Dense if stride == self.span => Self::dense(self.start, stride * count),
            Shape::Repeat(inner) if inner.stride * inner.count == stride => inner
                .body
                .move_to(self.start)
                .repeat(inner.stride, inner.count * count),
            _ => Self {
                start: self.start,
                span: stride * (count - 1) + self.span,
                byte_count: self.byte_count * count,
                max_gap: self.max_gap.max(stride - self.span),
                shape: Shape::Repeat(Arc::new(Repeat {
                    stride,
                    count,
                    body: self.move_to(0),
                })),
            },
        }
    }

    /// Returns the bytes in `window`, still symbolic.
    pub fn clip(&self, window: Range<u64>) -> Self {
        let window = intersect_ranges(&window, &self.bounds());
        if window == self.bounds() {
            return self.clone();
        }
        if window.is_empty() || self.is_contiguous() {
            return window.into();
        }
        let mut builder = ExtentBuilder::default();
        builder.push_clipped(self, &window);
        builder.finish()
    }
}

impl ExtentBuilder {
    /// Appends the bytes of `extent` in `window`.
    pub(super) fn push_clipped(&mut self, extent: &Extent, window: &Range<u64>) {
        let window = intersect_ranges(window, &extent.bounds());
        match &extent.shape {
            _ if window.is_empty() => {}
            Shape::Dense => self.push_run(window),
            Shape::Repeat(repeat) => {
                let Repeat { stride, body, .. } = &**repeat;
                let get_copy = |index: u64| body.move_to(extent.start + index * stride);
                // The copies `first..end` lie entirely in the window.
                let first = (window.start - extent.start).div_ceil(*stride);
                let end = (window.end - extent.start + stride - body.span) / stride;
                if first > 0 {
                    self.push_clipped(&get_copy(first - 1), &window);
                }
                if first <= end {
                    self.push(get_copy(first).repeat(*stride, end - first));
                    self.push_clipped(&get_copy(end), &window);
                }
            }
            _ => extent
                .iter_pieces(window.start)
                .take_while(|piece| piece.start < window.end)
                .for_each(|piece| self.push_clipped(&piece, &window)),
        }
    }
}

impl From<&RangeSet> for Extent {
    fn from(ranges: &RangeSet) -> Self {
        let mut builder = ExtentBuilder::default();
        ranges.iter().for_each(|range| builder.push(range.into()));
        builder.finish()
    }
}
