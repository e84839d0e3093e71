//! One read of a file that bypasses the page cache, to find out whether its reads return.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use cep_layout::VersionId;
use cep_messages::pull::BlockRequest;

use super::groups::get_group_bytes;
use super::segment::HeldSegment;
use super::store::HolderStore;

/// The size and the alignment of the read, which `O_DIRECT` requires.
const SAMPLE_BYTES: usize = 4096;

#[repr(align(4096))]
struct AlignedBuffer([u8; SAMPLE_BYTES]);

/// A position within the served bytes of a file.
#[derive(Clone, Debug)]
pub struct FileSample {
    pub path: Arc<Path>,
    pub position: u64,
}

impl FileSample {
    /// Takes the middle of `copy`, since a file server is more likely to have cached a header.
    fn locate(copy: &HeldSegment) -> Self {
        let (source, groups) = (&copy.bound.source, copy.bound.list_source_groups());
        let positions = source.get_positions(match copy.bound.fragment {
            Some(_) => get_group_bytes(groups.bounds().unwrap_or_default()),
            None => copy.bound.extent.bounds(),
        });
        Self {
            path: source.path.as_path().into(),
            position: positions.start.midpoint(positions.end),
        }
    }

    /// Returns when the read does. An error is left to the pull that needs the bytes.
    pub fn read_uncached(&self) {
        let mut buffer = AlignedBuffer([0; SAMPLE_BYTES]);
        let mut options = File::options();
        let direct = options
            .read(true)
            .custom_flags(libc::O_DIRECT)
            .open(&self.path);
        if let Ok(file) = direct.or_else(|_| File::open(&self.path)) {
            let _ = file.read_at(
                &mut buffer.0,
                self.position - self.position % SAMPLE_BYTES as u64,
            );
        }
    }
}

impl HolderStore {
    /// Returns a sample of each file of `version`, in the order of the segments. Does no I/O.
    pub fn list_file_samples(&self, version: VersionId) -> Vec<FileSample> {
        let (layers, mut paths) = (self.list_chain_layers(version), HashSet::new());
        let held = Vec::from_iter(layers.into_iter().filter_map(|id| self.get_version(id)));
        let copies = held.iter().flat_map(|held| held.segments.values());
        copies
            .filter(|copy| paths.insert(copy.bound.source.path.as_os_str()))
            .map(|copy| FileSample::locate(copy))
            .collect()
    }

    /// Returns a sample of the file from which `block` is read. Does no I/O.
    pub fn get_block_sample(&self, version: VersionId, block: &BlockRequest) -> Option<FileSample> {
        Some(FileSample::locate(
            &*self.find_best_copy(version, block).ok()?,
        ))
    }
}
