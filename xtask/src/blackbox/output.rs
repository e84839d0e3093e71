//! The comparison of an output with the generated content.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::dataset::{CHUNK_BYTES, Version, generate_content, split_into_chunks};
use super::ranges::{Ranges, count_bytes, expand_selection, subtract_ranges};

/// The result of comparing an output with the requested bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutputStatus {
    Absent,
    Correct,
    /// The output has exactly the requested bytes other than these.
    Partial(Vec<Range<u64>>),
    /// The output has the wrong length, set of files or index.
    WrongShape(String),
    /// The first dataset offset whose byte differs.
    WrongByte(u64),
}

/// The documented content of `OUTPUT.index.json`.
#[derive(Deserialize)]
struct Index {
    complete: bool,
    ranges: Vec<IndexEntry>,
}

#[derive(Deserialize)]
struct IndexEntry {
    offset: u64,
    length: u64,
    stride: u64,
    count: u64,
    output_offset: u64,
}

/// Compares the output at `path` with the `requested` bytes of `version`, or with the part of them
/// that its index or its set of files claims.
pub fn check_output(
    version: &Version,
    requested: &Ranges,
    path: &Path,
) -> anyhow::Result<OutputStatus> {
    if !path.exists() {
        return Ok(OutputStatus::Absent);
    }
    let (claimed, status) = if version.is_tree() {
        check_tree(version, requested, path)?
    } else {
        check_packed_file(version, requested, path)?
    };
    let missing = subtract_ranges(requested, &claimed);
    Ok(match status {
        OutputStatus::Correct if !missing.is_empty() => {
            OutputStatus::Partial(missing.into_iter().collect())
        }
        status => status,
    })
}

/// Returns the bytes of the requested files that exist, and whether the directory has just those.
fn check_tree(
    version: &Version,
    requested: &Ranges,
    path: &Path,
) -> anyhow::Result<(Ranges, OutputStatus)> {
    let mut files = version.list_files(requested);
    files.retain(|(name, _)| path.join(name).is_file());
    let claimed = files.iter().map(|(_, slice)| (*slice).clone()).collect();
    let entry_count = fs::read_dir(path)?.count();
    if entry_count != files.len() {
        let description = format!("{entry_count} entries, but only the requested files {files:?}");
        return Ok((claimed, OutputStatus::WrongShape(description)));
    }
    for (name, slice) in files {
        let status = compare_file(version, &Ranges::from([slice.clone()]), &path.join(name))?;
        if status != OutputStatus::Correct {
            return Ok((claimed, status));
        }
    }
    Ok((claimed, OutputStatus::Correct))
}

/// Returns the bytes that the index lists (all requested ones without an index), and whether the
/// file has just those.
fn check_packed_file(
    version: &Version,
    requested: &Ranges,
    path: &Path,
) -> anyhow::Result<(Ranges, OutputStatus)> {
    let index_path = path.with_extension("index.json");
    if !index_path.exists() {
        return Ok((requested.clone(), compare_file(version, requested, path)?));
    }
    let index: Index = serde_json::from_slice(&fs::read(index_path)?)?;
    let (mut claimed, mut output_bytes, mut is_packed) = (Ranges::new(), 0, true);
    for entry in index.ranges {
        is_packed &= entry.output_offset == output_bytes
            && claimed.last().is_none_or(|last| last.end <= entry.offset);
        output_bytes += entry.length * entry.count;
        claimed.extend(expand_selection(&vec![vec![
            entry.offset,
            entry.length,
            entry.stride,
            entry.count,
        ]]));
    }
    let status = if is_packed
        && subtract_ranges(&claimed, requested).is_empty()
        && index.complete == (claimed == *requested)
    {
        compare_file(version, &claimed, path)?
    } else {
        OutputStatus::WrongShape("an index that contradicts the request".to_owned())
    };
    Ok((claimed, status))
}

fn compare_file(version: &Version, ranges: &Ranges, path: &Path) -> anyhow::Result<OutputStatus> {
    let file = File::open(path)?;
    let (length, expected_length) = (file.metadata()?.len(), count_bytes(ranges));
    if length != expected_length {
        let description = format!("{length} bytes, expected {expected_length}");
        return Ok(OutputStatus::WrongShape(description));
    }
    let mut reader = BufReader::with_capacity(CHUNK_BYTES as usize, file);
    for chunk in split_into_chunks(ranges) {
        let expected = generate_content(version.seed, &chunk);
        let mut actual = vec![0; expected.len()];
        reader.read_exact(&mut actual)?;
        if let Some(index) = actual
            .iter()
            .zip(&expected)
            .position(|(left, right)| left != right)
        {
            return Ok(OutputStatus::WrongByte(chunk.start + index as u64));
        }
    }
    Ok(OutputStatus::Correct)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde_json::json;

    use super::*;
    use crate::blackbox::cli::write_json;
    use crate::blackbox::dataset::flip_byte;

    #[test]
    fn output_check_detects_each_kind_of_difference() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("output");
        let version = Version::with_single_file("a@1", 7, 1000, BTreeMap::new());
        let requested = Ranges::from([5..20, 100..110]);
        let check = || check_output(&version, &requested, &path).unwrap();
        assert_eq!(check(), OutputStatus::Absent);
        let content = [
            generate_content(7, &(5..20)),
            generate_content(7, &(100..110)),
        ]
        .concat();
        fs::write(&path, &content).unwrap();
        assert_eq!(check(), OutputStatus::Correct);
        flip_byte(&path, 17).unwrap();
        assert_eq!(check(), OutputStatus::WrongByte(102));
        fs::write(&path, &content[15..]).unwrap();
        assert!(matches!(check(), OutputStatus::WrongShape(_)));

        let check_with_index = |offset: u64, is_complete: bool| {
            let entry = json!({"offset": offset, "length": 10, "stride": 0, "count": 1, "output_offset": 0});
            write_json(
                &path.with_extension("index.json"),
                &json!({"complete": is_complete, "ranges": [entry]}),
            )
            .unwrap();
            check()
        };
        assert!(
            matches!(check_with_index(100, false), OutputStatus::Partial(missing) if missing.iter().eq([&(5..20)]))
        );
        assert!(matches!(
            check_with_index(100, true),
            OutputStatus::WrongShape(_)
        ));
        assert!(matches!(
            check_with_index(5, false),
            OutputStatus::WrongByte(_)
        ));
    }
}
