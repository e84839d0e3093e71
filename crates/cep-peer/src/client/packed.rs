//! Unites the reads of a batch by file, and extracts each read from the received bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cep_layout::{Extent, Pattern};
use cep_session::Error;
use cep_store::pages::AllocationError;

use super::locations::Location;

/// Some bytes of one file, all of which exist.
#[derive(Clone)]
pub(super) struct LocatedRead {
    pub location: Arc<Location>,
    pub patterns: Vec<Pattern>,
    /// The union of `patterns`. It is not empty.
    pub extent: Extent,
}

impl LocatedRead {
    pub fn get_path(&self) -> &str {
        &self.location.entry.path
    }
}

/// The bytes that a batch selects in one file.
pub(super) struct FileSelection {
    pub location: Arc<Location>,
    pub extent: Extent,
}

/// Returns the union of `reads` for each file, in the order of the names.
pub(super) fn unite_reads<'a>(
    reads: impl IntoIterator<Item = &'a LocatedRead>,
) -> Result<Vec<FileSelection>, Error> {
    let mut files: BTreeMap<&str, Vec<&LocatedRead>> = BTreeMap::new();
    for read in reads {
        files.entry(read.get_path()).or_default().push(read);
    }
    let unite = |reads: Vec<&LocatedRead>| {
        let extent = match reads[..] {
            [read] => read.extent.clone(),
            _ => Extent::from_patterns(reads.iter().flat_map(|read| &read.patterns))
                .map_err(Error::invalid)?,
        };
        let location = reads[0].location.clone();
        Ok(FileSelection { location, extent })
    };
    files.into_values().map(unite).collect()
}

/// Returns the index of the file of `read` in the result of [`unite_reads`].
pub(super) fn find_file_index(files: &[FileSelection], read: &LocatedRead) -> usize {
    files.partition_point(|file| file.location.entry.path.as_str() < read.get_path())
}

/// Returns the bytes of `subset`, given that `packed` has those of `extent` in ascending order.
pub(super) fn extract_bytes(
    extent: &Extent,
    packed: &Bytes,
    subset: &Extent,
) -> Result<Bytes, Error> {
    let (bounds, length) = (subset.bounds(), subset.byte_count() as usize);
    let get_position = |offset| extent.count_bytes_before(offset) as usize;
    let span = get_position(bounds.start)..get_position(bounds.end);
    if span.len() == length {
        return Ok(packed.slice(span));
    }
    let mut bytes = Vec::new();
    (bytes.try_reserve_exact(length)).map_err(|_| Error::invalid(AllocationError(length)))?;
    for run in subset.iter_runs(bounds) {
        let length = (run.end - run.start) as usize;
        bytes.extend_from_slice(&packed[get_position(run.start)..][..length]);
    }
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extracts_adjacent_and_interleaved_subsets() {
        let build_extent = |offset, length, stride| {
            let pattern = Pattern::new(offset, length, [(stride, 3)]).unwrap();
            Extent::from_patterns([pattern]).unwrap()
        };
        // Each byte has the value of its offset.
        let extent = build_extent(10, 3, 10);
        let packed = Bytes::from_static(&[10, 11, 12, 20, 21, 22, 30, 31, 32]);
        let extract = |subset: Extent| extract_bytes(&extent, &packed, &subset).unwrap();
        assert_eq!(extract(extent.clone()), packed);
        assert_eq!(extract((21..23).into())[..], [21, 22]);
        assert_eq!(extract(build_extent(11, 1, 10))[..], [11, 21, 31]);
    }
}
