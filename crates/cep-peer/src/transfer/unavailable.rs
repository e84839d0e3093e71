//! The unavailable bytes of a request. They stay symbolic, because a strided selection can have
//! billions of runs.

use std::io::{self, Write};
use std::sync::Arc;

use cep_core::worker::{UnavailableExtent, UnavailableReason};
use cep_layout::{Extent, FileId, MAX_FILE_COUNT, RequestLayout, VersionName};
use itertools::Itertools;
use serde::{Serialize, Serializer};

use super::Holders;

/// The largest flat array that [`UnavailableRanges::write_json`] writes.
const MAX_FLAT_JSON_BYTES: usize = 64 << 20;
/// The most patterns that it writes instead: one for each file of the largest version.
const MAX_JSON_PATTERN_COUNT: usize = MAX_FILE_COUNT;

/// The most node names in one message.
const MAX_NAMED_NODE_COUNT: usize = 8;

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
    /// The names of the holders.
    nodes: Arc<[String]>,
}

impl UnavailableRanges {
    /// Returns the set of the disjoint `extents` of the files of `layout`.
    pub fn new(
        layout: &RequestLayout,
        holders: &Holders,
        extents: impl IntoIterator<Item = UnavailableExtent>,
    ) -> Self {
        Self::with_file_names(|file| Some(&layout.get_file(file)?.name), holders, extents)
    }

    /// Like [`Self::new`], for a reader without a layout.
    pub(crate) fn with_file_names<'a>(
        get_file_name: impl Fn(FileId) -> Option<&'a str>,
        holders: &Holders,
        extents: impl IntoIterator<Item = UnavailableExtent>,
    ) -> Self {
        let nonempty = extents
            .into_iter()
            .filter(|extent| !extent.bytes.is_empty());
        let parts = nonempty.filter_map(|extent| {
            Some(Part {
                file: Arc::from(get_file_name(extent.file)?),
                bytes: extent.bytes,
                reason: extent.reason,
                nodes: extent
                    .holders
                    .iter()
                    .map(|&node| holders.get_name(node))
                    .collect(),
            })
        });
        Self::from_parts(parts.collect())
    }

    /// Unites the interleaved `parts` of one file and reason. Merging their runs into one range
    /// would otherwise take time in proportion to the number of runs.
    fn from_parts(mut parts: Vec<Part>) -> Self {
        parts.sort_by(|left, right| {
            let get_key = |part: &Part| (part.reason, part.bytes.bounds().start);
            (&left.file, get_key(left)).cmp(&(&right.file, get_key(right)))
        });
        let mut united = Vec::with_capacity(parts.len());
        let mut parts = parts.into_iter().peekable();
        while let Some(first) = parts.next() {
            let mut end = first.bytes.bounds().end;
            let (mut extents, mut nodes) = (vec![first.bytes.clone()], first.nodes.to_vec());
            while let Some(next) = parts.next_if(|next| {
                next.file == first.file
                    && next.reason == first.reason
                    && next.bytes.bounds().start < end
            }) {
                end = end.max(next.bytes.bounds().end);
                extents.push(next.bytes);
                nodes.extend_from_slice(&next.nodes);
            }
            let nodes: Arc<[_]> = nodes.into();
            if extents.len() > 1
                && let Ok(union) = Extent::from_extents(extents.clone())
            {
                extents = vec![union];
            }
            united.extend(extents.into_iter().map(|bytes| Part {
                file: first.file.clone(),
                bytes,
                reason: first.reason,
                nodes: nodes.clone(),
            }));
        }
        Self(united.into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|part| part.bytes.byte_count()).sum()
    }

    /// Returns the sorted names of the nodes that have published the ranges.
    pub fn list_nodes(&self) -> Vec<String> {
        let names = self.0.iter().flat_map(|part| part.nodes.iter());
        names.unique().sorted().cloned().collect()
    }

    /// Returns the first names of [`Self::list_nodes`] for a message.
    pub fn describe_holders(&self) -> String {
        format_nodes(&self.list_nodes())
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

    /// Writes the array of all ranges if it has at most 64 MiB, and otherwise an object with strided
    /// patterns. `docs/outputs.md` describes both.
    pub fn write_json(&self, writer: &mut impl Write) -> io::Result<()> {
        if self.fits_flat_json(MAX_FLAT_JSON_BYTES) {
            Ok(serde_json::Serializer::new(writer).collect_seq(self.iter())?)
        } else {
            self.write_patterns(writer, MAX_JSON_PATTERN_COUNT)
        }
    }

    /// Returns the ranges as a JSON object of strided patterns, on one line.
    pub fn encode_patterns(&self) -> String {
        let mut bytes = Vec::new();
        let result = self.write_patterns(&mut bytes, MAX_JSON_PATTERN_COUNT);
        result.expect("a vector accepts every write");
        bytes.retain(|&byte| byte != b'\n');
        String::from_utf8(bytes).expect("JSON is UTF-8")
    }

    fn fits_flat_json(&self, max_bytes: usize) -> bool {
        let mut byte_count = "[".len();
        self.iter().all(|range| {
            let entry = serde_json::to_vec(&range).expect("a range has string keys");
            byte_count += entry.len() + ",".len();
            byte_count <= max_bytes
        })
    }

    /// Files that lack the same bytes for the same reason share a group, as they share a selection.
    fn write_patterns(&self, writer: &mut impl Write, max_pattern_count: usize) -> io::Result<()> {
        let mut parts: Vec<&Part> = self.0.iter().collect();
        parts.sort_by_key(|part| {
            let bounds = part.bytes.bounds();
            (
                part.reason,
                bounds.start,
                bounds.end,
                part.bytes.byte_count(),
            )
        });
        let groups =
            parts.chunk_by(|left, right| left.reason == right.reason && left.bytes == right.bytes);
        let (mut remaining_count, mut is_complete) = (max_pattern_count, true);
        write!(writer, r#"{{"cep_unavailable":1,"groups":["#)?;
        for (index, group) in groups.enumerate() {
            let separator = if index == 0 { "" } else { "," };
            write!(writer, "{separator}\n{{\"files\":")?;
            let files = group.iter().map(|part| &part.file);
            serde_json::Serializer::new(&mut *writer).collect_seq(files)?;
            let reason = get_reason_name(group[0].reason);
            write!(writer, r#","reason":"{reason}","patterns":["#)?;
            is_complete = write_extent(writer, &group[0].bytes, &mut remaining_count)?;
            write!(writer, "]}}")?;
            if !is_complete {
                break;
            }
        }
        writeln!(writer, "\n],\"complete\":{is_complete}}}")
    }

    /// Returns whether all bytes of `other` are in this set. It may return a wrong `false` if their
    /// strides are unrelated.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let unite_parts = |parts: &[Part]| {
            Extent::from_extents(parts.iter().map(|part| part.bytes.clone()).collect_vec())
        };
        let mut files = other.0.chunk_by(|left, right| left.file == right.file);
        files.all(|parts| {
            let start = self.0.partition_point(|part| part.file < parts[0].file);
            let end = self.0.partition_point(|part| part.file <= parts[0].file);
            let own_parts = &self.0[start..end];
            own_parts == parts
                || matches!(
                    (unite_parts(parts), unite_parts(own_parts)),
                    (Ok(bytes), Ok(own_bytes)) if bytes.subtract_approximately(&own_bytes).is_empty()
                )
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
                nodes: part.nodes.clone(),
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
        let (byte_count, nodes) = (self.count_bytes(), self.describe_holders());
        let cause = self.describe_cause();
        format!("{byte_count} bytes of {version} are unavailable{first}; {nodes}{cause}")
    }

    /// Returns the end of a message that explains `corrupt` ranges, or nothing without any.
    pub fn describe_cause(&self) -> String {
        let mut parts = self.0.iter();
        let corrupt = parts.find(|part| part.reason == UnavailableReason::Corrupt);
        corrupt.map_or_else(String::new, |part| {
            format!(
                "; {:?} was modified after its publication, or its disk is faulty",
                part.file
            )
        })
    }
}

impl Part {
    fn iter_ranges(&self) -> impl Iterator<Item = UnavailableRange> {
        let runs = self.bytes.iter_runs(self.bytes.bounds());
        runs.map(|run| UnavailableRange {
            file: self.file.clone(),
            offset: run.start,
            length: run.end - run.start,
            reason: get_reason_name(self.reason),
        })
    }
}

fn get_reason_name(reason: UnavailableReason) -> &'static str {
    match reason {
        UnavailableReason::Unreachable => "unreachable",
        UnavailableReason::Missing => "missing",
        UnavailableReason::Corrupt => "corrupt",
    }
}

/// Writes up to `remaining_count` patterns of `extent` as the elements of an array, and subtracts
/// their number. Returns whether those were all.
fn write_extent(
    writer: &mut impl Write,
    extent: &Extent,
    remaining_count: &mut usize,
) -> io::Result<bool> {
    let mut separator = "";
    // The error is `None` at the limit.
    let result: Result<(), Option<io::Error>> =
        extent.try_for_each_pattern(&mut |run, dimensions| {
            *remaining_count = remaining_count.checked_sub(1).ok_or(None)?;
            write!(writer, "{separator}[{},{}", run.start, run.end - run.start)?;
            for (stride, count) in dimensions.iter().rev() {
                write!(writer, ",{stride},{count}")?;
            }
            separator = ",";
            Ok(write!(writer, "]")?)
        });
    match result {
        Err(Some(error)) => Err(error),
        result => Ok(result.is_ok()),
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

/// Lists the first of the node `names` for a message.
pub(super) fn format_nodes(names: &[String]) -> String {
    let quoted = names
        .iter()
        .take(MAX_NAMED_NODE_COUNT)
        .map(|name| format!("{name:?}"))
        .join(", ");
    match names.len().saturating_sub(MAX_NAMED_NODE_COUNT) {
        0 => format!("holders: {quoted}"),
        count => format!("holders: {quoted} and {count} more"),
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::Pattern;
    use serde_json::{Value, json};

    use super::*;

    const RUN_COUNT: u64 = 1 << 40;

    /// Returns missing runs of 4 bytes, 8 bytes apart.
    fn create_strided_part(file: &str, offset: u64, run_count: u64) -> Part {
        let pattern = Pattern::new(offset, 4, [(8, run_count)]).unwrap();
        Part {
            file: file.into(),
            bytes: Extent::from_patterns([pattern]).unwrap(),
            reason: UnavailableReason::Missing,
            nodes: Arc::default(),
        }
    }

    fn parse_output(write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> Value {
        let mut bytes = Vec::new();
        write(&mut bytes).unwrap();
        serde_json::from_slice(&bytes).unwrap()
    }

    #[test]
    fn interleaved_parts_merge_without_expansion() {
        let parts = [4, 0].map(|offset| create_strided_part("a", offset, RUN_COUNT));
        let ranges = UnavailableRanges::from_parts(parts.into());

        assert_eq!(
            parse_output(|bytes| ranges.write_json(bytes)),
            json!([{"file": "a", "offset": 0, "length": 8 * RUN_COUNT, "reason": "missing"}])
        );
    }

    #[test]
    fn smaller_report_with_other_bytes_is_not_covered() {
        let create_ranges = |file, offset, run_count| {
            UnavailableRanges::from_parts(vec![create_strided_part(file, offset, run_count)])
        };
        let previous = create_ranges("a", 0, RUN_COUNT);

        assert!(previous.covers(&create_ranges("a", 8, 2)));
        assert!(previous.covers(&UnavailableRanges::default()));
        assert!(!previous.covers(&create_ranges("a", 4, 2)));
        assert!(!previous.covers(&create_ranges("b", 8, 2)));
    }

    #[test]
    fn flat_array_is_measured_exactly() {
        let ranges = UnavailableRanges::from_parts(vec![create_strided_part("a\"", 0, 1000)]);
        let mut bytes = Vec::new();
        ranges.write_json(&mut bytes).unwrap();

        assert!(ranges.fits_flat_json(bytes.len()));
        assert!(!ranges.fits_flat_json(bytes.len() - 1));
    }

    #[test]
    fn long_list_becomes_patterns_that_files_share() {
        let parts = [("a", 0), ("b", 4), ("c\"", 0)];
        let parts = parts.map(|(file, offset)| create_strided_part(file, offset, RUN_COUNT));
        let ranges = UnavailableRanges::from_parts(parts.into());
        let create_group = |files: &[&str], patterns: Value| json!({"files": files, "reason": "missing", "patterns": patterns});
        let first_group = create_group(&["a", "c\""], json!([[0, 4, 8, RUN_COUNT]]));

        let groups = json!([
            first_group,
            create_group(&["b"], json!([[4, 4, 8, RUN_COUNT]]))
        ]);
        assert_eq!(
            parse_output(|bytes| ranges.write_json(bytes)),
            json!({"cep_unavailable": 1, "groups": groups, "complete": true})
        );
        let groups = json!([first_group, create_group(&["b"], json!([]))]);
        assert_eq!(
            parse_output(|bytes| ranges.write_patterns(bytes, 1)),
            json!({"cep_unavailable": 1, "groups": groups, "complete": false})
        );
    }

    #[test]
    fn lists_the_start_of_a_trillion_interleaved_runs() {
        let create_part = |offset, reason| Part {
            file: "a".into(),
            bytes: Extent::from_patterns([Pattern::new(offset, 2, [(10, 1 << 40)]).unwrap()])
                .unwrap(),
            reason,
            nodes: Arc::default(),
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
