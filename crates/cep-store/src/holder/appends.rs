//! Finds the bytes that an append to a Zarr store or a NetCDF-3 file rewrites.
//!
//! The node [preserves](super::preserved) those. All other bytes stay as they are, and are served in place.

mod signatures;

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use self::signatures::{describe_refusal, find_header_end};
use super::error::HolderError;
use super::progress::record_progress;
use super::scanned_file::ScannedFile;
use crate::files::ignore_not_found;
use crate::io_error::IoContext;

const ZARR_METADATA_NAMES: [&str; 5] = ["zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata"];

/// How the published files will grow after the seal.
#[derive(Clone, Debug, Default)]
pub struct Appends {
    /// The only dimension along which Zarr arrays grow. `None` preserves the partial chunks of all.
    pub dimension: Option<String>,
}

/// The chunks of a Zarr array that an append may rewrite.
enum RewrittenChunks {
    /// For each dimension that may grow, the index of the first chunk that extends beyond the array.
    Partial(Vec<Option<u64>>),
    /// xarray writes an array that does not grow again, and a codec need not repeat its output.
    All,
}

impl Appends {
    /// Sets `preserved_end` of each of `files`. Fails unless it is known what an append rewrites of each.
    pub(super) fn mark_rewritten_bytes(
        &self,
        files: &mut [ScannedFile],
    ) -> Result<(), HolderError> {
        let mut arrays = HashMap::new();
        let mut has_dimension = false;
        for file in files {
            record_progress();
            let path = &file.source.path;
            // A symbolic link or `--as` can give a file of a Zarr store another name on the disk.
            let names = [path, Path::new(&file.name)];
            file.preserved_end = if names.into_iter().any(is_metadata_file) {
                u64::MAX
            } else if let Some(is_rewritten) =
                self.is_rewritten_chunk(path, &mut arrays, &mut has_dimension)?
            {
                if is_rewritten { u64::MAX } else { 0 }
            } else if names.into_iter().any(is_chunk_key) {
                return Err(describe_refusal(
                    path,
                    "it has the name of a Zarr chunk, but no directory above it has the metadata of \
                     its array, which tells the chunks that an append rewrites; write the array's \
                     zarr.json, or its .zarray and .zattrs, to the directory of each publisher",
                ));
            } else if file.source.offset > 0 {
                return Err(describe_refusal(
                    path,
                    "a piece with --offset does not show the format of its file; give the option \
                     only to the piece at offset 0",
                ));
            } else {
                find_header_end(path)?
            };
        }
        match &self.dimension {
            // A misspelled name would leave the partial chunks unprotected.
            Some(name) if !has_dimension && arrays.values().any(Option::is_some) => {
                Err(HolderError::Invalid(format!(
                    "no published Zarr array has the dimension {name:?} of --append-dim"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns `None` unless `path` is a chunk of a Zarr array. `arrays` caches each directory's metadata.
    fn is_rewritten_chunk(
        &self,
        path: &Path,
        arrays: &mut HashMap<PathBuf, Option<RewrittenChunks>>,
        has_dimension: &mut bool,
    ) -> Result<Option<bool>, HolderError> {
        // The key is `1.2`, `1/2`, `c.1.2` or `c/1/2`. Its indexes are collected from the last to the first.
        let mut indexes = Vec::new();
        for (entry, directory) in path.ancestors().zip(path.ancestors().skip(1)) {
            let Some(entry_indexes) = parse_chunk_indexes(entry) else {
                return Ok(None);
            };
            indexes.extend(entry_indexes);
            if !arrays.contains_key(directory) {
                let array = self.read_array(directory, has_dimension)?;
                arrays.insert(directory.to_owned(), array);
            }
            match &arrays[directory] {
                Some(RewrittenChunks::Partial(partial_indexes)) => {
                    let mut pairs = indexes.iter().zip(partial_indexes.iter().rev());
                    let is_partial = pairs
                        .any(|(&index, partial)| partial.is_some_and(|partial| index >= partial));
                    return Ok(Some(is_partial || indexes.len() != partial_indexes.len()));
                }
                Some(RewrittenChunks::All) => return Ok(Some(true)),
                None => {}
            }
        }
        Ok(None)
    }

    /// Returns `None` unless `directory` is a Zarr array. Sets `has_dimension` if the array can grow.
    fn read_array(
        &self,
        directory: &Path,
        has_dimension: &mut bool,
    ) -> Result<Option<RewrittenChunks>, HolderError> {
        let (metadata, chunks_key, names) = match read_json(&directory.join("zarr.json"))? {
            Some(metadata) if metadata["node_type"] == "array" => {
                let names = metadata["dimension_names"].clone();
                (metadata, "/chunk_grid/configuration/chunk_shape", names)
            }
            _ => {
                let Some(metadata) = read_json(&directory.join(".zarray"))? else {
                    return Ok(None);
                };
                let attributes = read_json(&directory.join(".zattrs"))?.unwrap_or_default();
                (metadata, "/chunks", attributes["_ARRAY_DIMENSIONS"].clone())
            }
        };
        let parse_lengths = |key| {
            let lengths = metadata.pointer(key)?.as_array()?.iter();
            lengths.map(Value::as_u64).collect::<Option<Vec<_>>>()
        };
        let shapes = parse_lengths("/shape").zip(parse_lengths(chunks_key));
        let Some((shape, chunks)) = shapes.filter(|(shape, chunks)| shape.len() == chunks.len())
        else {
            return Err(HolderError::Invalid(format!(
                "cannot publish the Zarr array {directory:?} with --appendable: it has no regular chunk grid"
            )));
        };
        let uses_gzip = |key| metadata[key].to_string().contains("gzip");
        if self.dimension.is_none()
            && names[0].is_string()
            && (uses_gzip("codecs") || uses_gzip("compressor"))
        {
            return Err(HolderError::Invalid(format!(
                "the Zarr array {directory:?} uses gzip, which stores the time of each write, so an \
                 append changes its chunks unless it has the append dimension; name that with --append-dim"
            )));
        }
        let mut is_growing = false;
        let dimensions = shape.into_iter().zip(chunks).enumerate();
        let indexes = dimensions.map(|(axis, (length, chunk_length))| {
            let names = self.dimension.as_deref().zip(names[axis].as_str());
            let may_grow = names.is_none_or(|(expected, actual)| expected == actual);
            is_growing |= may_grow;
            may_grow.then(|| length.checked_div(chunk_length).unwrap_or(0))
        });
        let indexes = indexes.collect();
        *has_dimension |= is_growing;
        Ok(Some(match is_growing {
            true => RewrittenChunks::Partial(indexes),
            false => RewrittenChunks::All,
        }))
    }
}

/// Returns the indexes in the last component of `path`, from the last to the first, if it can be a
/// component of a chunk key.
fn parse_chunk_indexes(path: &Path) -> Option<Vec<u64>> {
    let items = path.file_name()?.to_str()?.rsplit('.');
    let items = items.filter(|&item| item != "c");
    items.map(|item| item.parse().ok()).collect()
}

fn is_metadata_file(path: &Path) -> bool {
    ZARR_METADATA_NAMES.iter().any(|name| path.ends_with(name))
}

fn is_chunk_key(path: &Path) -> bool {
    parse_chunk_indexes(path).is_some_and(|indexes| !indexes.is_empty())
}

fn read_json(path: &Path) -> Result<Option<Value>, HolderError> {
    let bytes = ignore_not_found(fs::read(path)).context("read", path)?;
    let value = bytes.map(|bytes| parse_json(&bytes)).transpose();
    value.map_err(|error| HolderError::Invalid(format!("{path:?} is no Zarr metadata: {error}")))
}

/// Python writes attributes as `NaN` or `Infinity`, which JSON lacks. No value of those is needed.
fn parse_json(bytes: &[u8]) -> serde_json::Result<Value> {
    serde_json::from_slice(bytes).or_else(|_| {
        let text = String::from_utf8_lossy(bytes);
        serde_json::from_str(&text.replace("NaN", "0").replace("Infinity", "0"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::holder::{NodeDirectory, PublicationSource};

    const ARRAY_METADATA: &[u8] = br#"{"shape": [5, 4], "chunks": [2, 2]}"#;

    /// Returns `preserved_end` of the last of `files`, which is published as `file_name`.
    fn find_preserved_end(files: &[(&str, &[u8])], file_name: Option<&str>) -> Result<u64, String> {
        let (directory, mut path) = (tempfile::tempdir().unwrap(), PathBuf::new());
        for (name, content) in files {
            path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, content).unwrap();
        }
        let source = PublicationSource {
            path,
            file_name: file_name.map(str::to_owned),
            appends: Some(Appends::default()),
            ..Default::default()
        };
        let scan = source.scan(&NodeDirectory::new(directory.path()));
        Ok(scan.map_err(|error| error.to_string())?.files[0].preserved_end)
    }

    #[test]
    fn chunks_that_extend_beyond_their_array_are_preserved() {
        for (key, is_preserved) in [("1.1", false), ("2.0", true), ("3/0", true), ("0.2", true)] {
            let files = [("t/.zarray", ARRAY_METADATA), (&format!("t/{key}"), b"x")];
            let expected = if is_preserved { u64::MAX } else { 0 };
            assert_eq!(find_preserved_end(&files, None), Ok(expected), "{key}");
        }
    }

    #[test]
    fn chunk_without_the_metadata_of_its_array_is_refused() {
        for (name, file_name) in [("t/0.1", None), ("t/c/0/1", None), ("rank", Some("t/c.0"))] {
            let error = find_preserved_end(&[(name, b"x")], file_name).unwrap_err();
            assert!(error.contains("name of a Zarr chunk"), "{error}");
        }
        assert_eq!(find_preserved_end(&[("fort.10", b"x")], None), Ok(0));
    }

    #[test]
    fn format_whose_append_rewrites_scattered_bytes_is_refused() {
        for (format, signature, offset) in [
            ("HDF5", &b"\x89HDF\r\n\x1a\n"[..], 512),
            ("HDF5", b"\x89HDF\r\n\x1a\n", 1 << 20),
            ("ZIP", b"PK\x03\x04", 0),
            ("tar", b"ustar", 257),
        ] {
            let content = [&vec![0; offset], signature].concat();
            let error = find_preserved_end(&[("a", &content)], None).unwrap_err();
            assert!(error.contains(format), "{error}");
        }
    }
}
