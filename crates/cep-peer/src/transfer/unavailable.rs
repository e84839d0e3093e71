//! The unavailable bytes of a request. They stay symbolic, because a strided selection can have
//! billions of runs.

use std::sync::Arc;

use cep_core::worker::{UnavailableExtent, UnavailableReason};
use cep_layout::{Extent, RequestLayout, VersionName};
use itertools::Itertools;
use serde::Serialize;

/// Requested bytes without a reachable, intact source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UnavailableRange {
    pub file: Arc<str>,
    pub offset: u64,
    pub length: u64,
    /// `unreachable`, `missing` or `corrupt`.
    pub reason: &'static str,
}

/// A set of [`UnavailableRange`]s, whose size is that of the selection and not that of the list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnavailableRanges(Arc<[Part]>);

/// Nonempty and disjoint from the other parts, which are sorted by `file`.
#[derive(Debug, PartialEq, Eq)]
struct Part {
    file: Arc<str>,
    bytes: Extent,
    reason: UnavailableReason,
}

impl UnavailableRanges {
    /// Returns the set of the disjoint `extents` of the files of `layout`.
    pub fn new(
        layout: &RequestLayout,
        extents: impl IntoIterator<Item = UnavailableExtent>,
    ) -> Self {
        let nonempty = extents
            .into_iter()
            .filter(|extent| !extent.bytes.is_empty());
        let parts = nonempty.filter_map(|extent| {
            Some(Part {
                file: Arc::from(&*layout.get_file(extent.file)?.name),
                bytes: extent.bytes,
                reason: extent.reason,
            })
        });
        let sorted = parts.sorted_by(|left, right| left.file.cmp(&right.file));
        Self(sorted.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|part| part.bytes.byte_count()).sum()
    }

    /// Iterates lazily over the ranges, sorted and merged.
    pub fn iter(&self) -> impl Iterator<Item = UnavailableRange> {
        let files = self.0.chunk_by(|left, right| left.file == right.file);
        files.flat_map(|parts| {
            let ranges = parts.iter().map(Part::iter_ranges);
            ranges
                .kmerge_by(|left, right| left.offset < right.offset)
                .coalesce(merge_adjacent)
        })
    }

    /// Returns the subset within `extent` of `file`.
    pub(crate) fn intersect(&self, file: &str, extent: &Extent) -> Self {
        let first_index = self.0.partition_point(|part| &*part.file < file);
        let parts = self.0[first_index..].iter();
        let parts = parts
            .take_while(|part| &*part.file == file)
            .map(|part| Part {
                file: part.file.clone(),
                bytes: (part.bytes.intersect(extent))
                    .unwrap_or_else(|_| part.bytes.intersect_approximately(extent)),
                reason: part.reason,
            });
        Self(parts.filter(|part| !part.bytes.is_empty()).collect())
    }

    /// Returns the message of the error that these ranges of `version` are unavailable.
    pub(crate) fn describe(&self, version: &VersionName) -> String {
        let first = self.iter().next().map_or_else(String::new, |range| {
            format!(
                "; the first range is [{}, {}) of {:?} ({})",
                range.offset,
                range.offset + range.length,
                range.file,
                range.reason
            )
        });
        let byte_count = self.count_bytes();
        format!("{byte_count} bytes of {version} are unavailable{first}")
    }
}

impl Part {
    fn iter_ranges(&self) -> impl Iterator<Item = UnavailableRange> {
        let runs = self.bytes.iter_runs(self.bytes.bounds());
        runs.map(|run| UnavailableRange {
            file: self.file.clone(),
            offset: run.start,
            length: run.end - run.start,
            reason: match self.reason {
                UnavailableReason::Unreachable => "unreachable",
                UnavailableReason::Missing => "missing",
                UnavailableReason::Corrupt => "corrupt",
            },
        })
    }
}

/// Returns the union of two ranges of one file if it is one range, and otherwise both.
fn merge_adjacent(
    mut left: UnavailableRange,
    right: UnavailableRange,
) -> Result<UnavailableRange, (UnavailableRange, UnavailableRange)> {
    if (left.offset + left.length, left.reason) != (right.offset, right.reason) {
        return Err((left, right));
    }
    left.length += right.length;
    Ok(left)
}

#[cfg(test)]
mod tests {
    use cep_layout::Pattern;

    use super::*;

    #[test]
    fn lists_the_start_of_a_trillion_interleaved_runs() {
        let create_part = |offset, reason| Part {
            file: "a".into(),
            bytes: Extent::from_patterns([Pattern::new(offset, 2, [(10, 1 << 40)]).unwrap()])
                .unwrap(),
            reason,
        };
        let ranges = UnavailableRanges(Arc::new([
            create_part(4, UnavailableReason::Corrupt),
            create_part(2, UnavailableReason::Missing),
            create_part(0, UnavailableReason::Missing),
        ]));
        let list_first = |ranges: &UnavailableRanges| -> Vec<_> {
            let ranges = ranges.iter().take(3);
            ranges
                .map(|range| (range.offset, range.length, range.reason))
                .collect()
        };
        assert_eq!(ranges.count_bytes(), 6 << 40);
        let expected = [(0, 4, "missing"), (4, 2, "corrupt"), (10, 4, "missing")];
        assert_eq!(list_first(&ranges), expected);
        let subset = ranges.intersect("a", &(13..15).into());
        assert_eq!(
            list_first(&subset),
            [(13, 1, "missing"), (14, 1, "corrupt")]
        );
        assert!(ranges.intersect("b", &(13..15).into()).is_empty());
    }
}
