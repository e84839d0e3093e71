//! Finds the bytes that an append to a Zarr store or a NetCDF-3 file rewrites.
//!
//! The node [preserves](super::preserved) those. All other bytes stay as they are, and are served in place.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::error::HolderError;
use super::progress::record_progress;
use super::scanned_file::ScannedFile;
use crate::files::ignore_not_found;
use crate::io_error::IoContext;

const ZARR_METADATA_NAMES: [&str; 5] = ["zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata"];
/// The start of a NetCDF-3 file that is preserved. It has the record count, and all of a usual header.
const NETCDF_HEADER_BYTES: u64 = 64 << 10;
const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";

/// How the published files will grow after the seal.
#[derive(Clone, Debug, Default)]
pub struct Appends {
    /// The only dimension along which Zarr arrays grow. `None` preserves the partial chunks of all.
    pub dimension: Option<String>,
}

/// The chunks of a Zarr array that an append may rewrite.
enum RewrittenChunks {
    /// For each dimension, the index of the partial chunks that an append may fill.
    Partial(Vec<Option<u64>>),
    /// xarray writes an array that does not grow again, and a codec need not repeat its output.
    All,
}

impl Appends {
    /// Sets `preserved_end` of each of `files`. Fails if an append could rewrite any byte of one.
    pub(super) fn mark_rewritten_bytes(
        &self,
        files: &mut [ScannedFile],
    ) -> Result<(), HolderError> {
        let mut arrays = HashMap::new();
        let mut has_dimension = false;
        for file in files {
            record_progress();
            let path = &file.source.path;
            let name = path.file_name().and_then(|name| name.to_str());
            file.preserved_end = if name.is_some_and(|name| ZARR_METADATA_NAMES.contains(&name)) {
                u64::MAX
            } else if let Some(is_rewritten) =
                self.is_rewritten_chunk(path, &mut arrays, &mut has_dimension)?
            {
                if is_rewritten { u64::MAX } else { 0 }
            } else if file.source.offset == 0 {
                find_header_end(path)?
            } else {
                0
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
            let name = entry.file_name().unwrap_or_default().to_string_lossy();
            for item in name.rsplit('.').filter(|&item| item != "c") {
                let Ok(index) = item.parse::<u64>() else {
                    return Ok(None);
                };
                indexes.push(index);
            }
            if !arrays.contains_key(directory) {
                let array = self.read_array(directory, has_dimension)?;
                arrays.insert(directory.to_owned(), array);
            }
            match &arrays[directory] {
                Some(RewrittenChunks::Partial(partial_indexes)) => {
                    let mut pairs = indexes.iter().zip(partial_indexes.iter().rev());
                    return Ok(Some(pairs.any(|(&index, &partial)| Some(index) == partial)));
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
            (may_grow && length.checked_rem(chunk_length)? > 0).then(|| length / chunk_length)
        });
        let indexes = indexes.collect();
        *has_dimension |= is_growing;
        Ok(Some(match is_growing {
            true => RewrittenChunks::Partial(indexes),
            false => RewrittenChunks::All,
        }))
    }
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

/// Returns the end of the header of a NetCDF-3 file, and 0 for any other file that only grows.
fn find_header_end(path: &Path) -> Result<u64, HolderError> {
    let mut signature = Vec::new();
    let read = |file: File| file.take(8).read_to_end(&mut signature);
    File::open(path).and_then(read).context("read", path)?;
    match &signature[..] {
        [b'C', b'D', b'F', 1 | 2 | 5, ..] => Ok(NETCDF_HEADER_BYTES),
        HDF5_SIGNATURE => Err(HolderError::Invalid(format!(
            "cannot publish {path:?} with --appendable: it is a NetCDF-4 or HDF5 file, in which an append \
             rewrites scattered metadata; write a new file for each step, and publish it without that option"
        ))),
        _ => Ok(0),
    }
}
