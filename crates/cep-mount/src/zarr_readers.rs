//! Decides which calls get a substitute for a chunk of a removed or denied version.
//!
//! A substitute misleads other programs: rsync copies it as zeros, and `numpy.fromfile` as data. So it
//! exists only within a Zarr store, and only for a process that has loaded a library which needs it.

use cep_vfs::is_chunk_key;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::reader_thread::read_thread_file;

/// A reader opens one of these in the directory of an array, or in a directory above it.
const METADATA_NAMES: [&str; 3] = [".zarray", ".zmetadata", "zarr.json"];

/// A library that takes an error for an absent chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ZarrLibrary {
    /// Release 2 ignores an error of `stat`. Every release loads numcodecs.
    ZarrPython,
    /// It also ignores an error of `open`.
    Gdal,
}

/// Returns the library that the process of `thread_id` has loaded, or `None` for a hidden thread.
pub async fn find_zarr_library(thread_id: u32) -> Option<ZarrLibrary> {
    // The read waits for the lock of the process's mappings.
    let read = move || parse_mappings(&read_thread_file(thread_id, "maps")?);
    tokio::task::spawn_blocking(read).await.ok()?
}

fn parse_mappings(mappings: &str) -> Option<ZarrLibrary> {
    if mappings.contains("/libgdal") {
        return Some(ZarrLibrary::Gdal);
    }
    (mappings.contains("/numcodecs/")).then_some(ZarrLibrary::ZarrPython)
}

/// The paths of the directories whose Zarr metadata has been opened.
#[derive(Default)]
pub struct ZarrDirectories(Mutex<FxHashSet<String>>);

impl ZarrDirectories {
    /// Notes that the file `path` of the mount has been opened.
    pub fn record_open(&self, path: &str) {
        if let Some((directory, name)) = path.rsplit_once('/')
            && METADATA_NAMES.contains(&name)
        {
            self.0.lock().insert(directory.to_owned());
        }
    }

    /// The suffix `.zarr` counts too, since a Dask worker gets consolidated metadata from its client.
    pub fn contains_chunk(&self, path: &str) -> bool {
        let directories = self.0.lock();
        let mut ancestors = path.match_indices('/').map(|(index, _)| &path[..index]);
        is_chunk_key(path) && ancestors.any(|it| it.ends_with(".zarr") || directories.contains(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_numbers_within_a_store_are_chunks() {
        let directories = ZarrDirectories::default();
        directories.record_open("a@1/x/.zarray");
        directories.record_open("a@1/y/1.nc");
        for name in ["x/0", "x/10.2", "x/c.0.1", "x/c/0/1", "z.zarr/t/0"] {
            assert!(directories.contains_chunk(&format!("a@1/{name}")), "{name}");
        }
        for name in ["0", "y/0", "xx/0", "x/0/x", "x/1.nc", "x/c", "x/1."] {
            let path = format!("a@1/{name}");
            assert!(!directories.contains_chunk(&path), "{name}");
        }
    }

    #[test]
    fn gdal_has_priority_over_numcodecs() {
        let (codec, gdal) = ("/lib/numcodecs/zstd.so\n", "/lib/libgdal.so.32\n");
        assert_eq!(parse_mappings("/usr/bin/rsync\n"), None);
        assert_eq!(parse_mappings(codec), Some(ZarrLibrary::ZarrPython));
        let mappings = format!("{codec}{gdal}");
        assert_eq!(parse_mappings(&mappings), Some(ZarrLibrary::Gdal));
    }
}
