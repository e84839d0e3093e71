//! A range with nested strides, as a user writes it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{LayoutError, MAX_DIMENSION_COUNT, MAX_FILE_BYTES};

/// `length` bytes at `offset + i * stride + ...`, for every index `i < count` of every dimension.
///
/// Dimensions may come in any order and may overlap: the pattern is the union of its runs. It is
/// empty if its length or a count is 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(
    try_from = "(u64, u64, Vec<(u64, u64)>)",
    into = "(u64, u64, Vec<(u64, u64)>)"
)]
pub struct Pattern {
    offset: u64,
    length: u64,
    dimensions: Vec<(u64, u64)>,
}

impl Pattern {
    /// Validates a pattern whose `dimensions` are (stride, count) pairs.
    pub fn new(
        offset: u64,
        length: u64,
        dimensions: impl Into<Vec<(u64, u64)>>,
    ) -> Result<Self, LayoutError> {
        let pattern = Self {
            offset,
            length,
            dimensions: dimensions.into(),
        };
        if pattern.dimensions.len() > MAX_DIMENSION_COUNT {
            return Err(LayoutError::TooManyDimensions(pattern.dimensions.len()));
        }
        if pattern.end() > MAX_FILE_BYTES {
            return Err(LayoutError::Overflow {
                pattern: pattern.to_string(),
            });
        }
        Ok(pattern)
    }

    /// Returns the offset of the first run.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Returns the length of each run.
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Returns the (stride, count) pairs in their original order.
    pub fn dimensions(&self) -> &[(u64, u64)] {
        &self.dimensions
    }

    /// Returns the end of the last run.
    pub fn end(&self) -> u64 {
        let first_end = self.offset.saturating_add(self.length);
        self.dimensions
            .iter()
            .fold(first_end, |end, &(stride, count)| {
                end.saturating_add(stride.saturating_mul(count.saturating_sub(1)))
            })
    }
}

impl TryFrom<(u64, u64, Vec<(u64, u64)>)> for Pattern {
    type Error = LayoutError;

    fn try_from(fields: (u64, u64, Vec<(u64, u64)>)) -> Result<Self, LayoutError> {
        Self::new(fields.0, fields.1, fields.2)
    }
}

impl From<Pattern> for (u64, u64, Vec<(u64, u64)>) {
    fn from(pattern: Pattern) -> Self {
        (pattern.offset, pattern.length, pattern.dimensions)
    }
}

/// Formats as `OFFSET:LENGTH[:STRIDE:COUNT]...`.
impl fmt::Display for Pattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.offset, self.length)?;
        self.dimensions
            .iter()
            .try_for_each(|(stride, count)| write!(formatter, ":{stride}:{count}"))
    }
}

/// A pattern and the name of its file. Without a name it applies to each file of the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedPattern {
    pub file: Option<String>,
    pub pattern: Pattern,
}
