//! A symbolic set of bytes in one file.
//!
//! An extent is a tree whose children are sorted and whose bounds are disjoint. Interleaved
//! patterns are merged when it is built, so a query descends one path and never has to account for
//! overlap. Its size depends on the number of patterns, not on the number of runs.

mod builder;
mod codec;
mod combine;
mod cursor;
mod periodic;
mod query;
mod run_list;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

pub(crate) use builder::ExtentBuilder;
pub(crate) use combine::{Combiner, Operation};
pub use cursor::ExtentCursor;
use run_list::RunList;

use crate::error::check_limit;
use crate::search::find_partition_near;
use crate::{LayoutError, MAX_FILE_BYTES};

/// A set of bytes in one file: a part, a segment or a request's bytes. Cheap to clone.
///
/// Equality compares the structure: the same set built from different patterns may be unequal.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Extent {
    /// The first byte. Offsets in `shape` are relative to it.
    start: u64,
    /// The distance from the first byte to the end of the last run.
    span: u64,
    byte_count: u64,
    /// The length of the longest gap between two runs.
    max_gap: u64,
    shape: Shape,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Shape {
    /// One run, or nothing if the span is 0.
    Dense,
    Runs(RunList),
    Repeat(Arc<Repeat>),
    /// Two or more children, none of them a sequence.
    Sequence(Arc<[Child]>),
}

/// `count >= 2` copies of `body`, where `body.start == 0` and `body.span <= stride`.
#[derive(PartialEq, Eq, Hash)]
struct Repeat {
    stride: u64,
    count: u64,
    body: Extent,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Child {
    bytes_before: u64,
    /// The `n` children divide the span into `n` equal buckets. This is the first child that ends
    /// after the start of the bucket with this child's index.
    bucket_start: u32,
    extent: Extent,
}

impl Extent {
    /// The extent without bytes.
    pub const EMPTY: Self = Self::dense(0, 0);

    const fn dense(start: u64, length: u64) -> Self {
        Self {
            start,
            span: length,
            byte_count: length,
            max_gap: 0,
            shape: Shape::Dense,
        }
    }

    /// Returns the extent that contains every valid offset.
    pub fn everything() -> &'static Self {
        static EVERYTHING: Extent = Extent::dense(0, MAX_FILE_BYTES);
        &EVERYTHING
    }

    /// Returns the smallest range that contains every byte, or `0..0` if there is none.
    #[inline]
    pub fn bounds(&self) -> Range<u64> {
        self.start..self.end()
    }

    /// Returns the number of bytes.
    pub fn byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns whether the extent has no byte.
    pub fn is_empty(&self) -> bool {
        self.byte_count == 0
    }

    /// Returns whether the extent contains every byte of its bounds.
    #[inline]
    pub fn is_contiguous(&self) -> bool {
        self.byte_count == self.span
    }

    #[inline]
    fn end(&self) -> u64 {
        self.start + self.span
    }

    /// Returns the same shape with its first byte at `start`.
    pub fn with_start(&self, start: u64) -> Result<Self, LayoutError> {
        check_limit("range end", start.saturating_add(self.span), MAX_FILE_BYTES)?;
        Ok(self.move_to(start))
    }

    fn move_to(&self, start: u64) -> Self {
        if self.is_empty() {
            Self::EMPTY
        } else {
            Self {
                start,
                ..self.clone()
            }
        }
    }
}

/// Returns the index of the first child that ends after the relative `offset`, in a sequence of `span`.
///
/// The children of a union are unevenly spaced, so the search starts in the bucket of `offset`.
#[inline]
fn find_child(children: &[Child], offset: u64, span: u64) -> usize {
    let estimate = || {
        let position = offset as f32 / span as f32 * children.len() as f32;
        let bucket = position as usize;
        let [start, end] = [bucket, bucket.saturating_add(1)].map(|bucket| {
            (children.get(bucket)).map_or(children.len(), |child| child.bucket_start as usize)
        });
        start + ((position - bucket as f32).min(1.0) * (end - start) as f32) as usize
    };
    find_partition_near(children.len(), estimate, |index| {
        children[index].extent.end() <= offset
    })
}

/// Offsets above [`MAX_FILE_BYTES`] are dropped.
impl From<Range<u64>> for Extent {
    fn from(range: Range<u64>) -> Self {
        match range.end.min(MAX_FILE_BYTES).saturating_sub(range.start) {
            0 => Self::EMPTY,
            length => Self::dense(range.start, length),
        }
    }
}

impl fmt::Debug for Extent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.shape {
            Shape::Dense => self.bounds().fmt(formatter),
            Shape::Repeat(repeat) => {
                let Repeat {
                    stride,
                    count,
                    body,
                } = &**repeat;
                write!(formatter, "{} + {count} x {stride} of {body:?}", self.start)
            }
            _ => formatter.debug_list().entries(self.iter_pieces(0)).finish(),
        }
    }
}
