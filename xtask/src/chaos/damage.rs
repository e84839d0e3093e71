//! Damage to the files of a stopped process, without knowledge of their formats.

use std::fmt;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::Rng;

use super::cluster::Cluster;
use crate::blackbox::dataset::{SINGLE_FILE_NAME, Version, flip_byte};
use crate::blackbox::record::{ActiveFault, Effect};
use crate::blackbox::service::Service;

/// A damaged byte may make its aligned group of this size unavailable, and nothing else.
const GROUP_BYTES: u64 = 16_384;

/// What happens to a file.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Zeroed,
    Truncated,
    /// One byte is inverted.
    Changed,
    Deleted,
}

impl Damage {
    /// Returns a random kind of damage.
    pub fn choose(rng: &mut impl Rng) -> Self {
        [Self::Zeroed, Self::Truncated, Self::Changed, Self::Deleted][rng.random_range(0..4)]
    }

    /// Damages one random file below `directory`, or all of them.
    pub fn apply_to_directory(self, directory: &Path, rng: &mut impl Rng) -> anyhow::Result<()> {
        let mut paths = list_files(directory)?;
        if !paths.is_empty() && rng.random_bool(0.6) {
            paths = vec![paths.swap_remove(rng.random_range(0..paths.len()))];
        }
        paths
            .iter()
            .try_for_each(|path| Ok(self.apply_to_file(path, rng)?))
    }

    /// Damages the file at `path`.
    pub fn apply_to_file(self, path: &Path, rng: &mut impl Rng) -> io::Result<()> {
        let length = fs::metadata(path)?.len();
        let offset = rng.random_range(0..length.max(1));
        match self {
            Self::Zeroed => fs::write(path, vec![0; length as usize])?,
            Self::Truncated => File::options().write(true).open(path)?.set_len(offset)?,
            Self::Changed if length == 0 => {}
            Self::Changed => flip_byte(path, offset)?,
            Self::Deleted => fs::remove_file(path)?,
        }
        Ok(())
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// Returns the regular files at or below `path`, sorted.
pub fn list_files(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(path
            .is_file()
            .then(|| path.to_owned())
            .into_iter()
            .collect());
    }
    let mut paths = Vec::new();
    for entry in fs::read_dir(path)? {
        paths.extend(list_files(&entry?.path())?);
    }
    paths.sort();
    Ok(paths)
}

/// Returns the path of the only file of `version` on `holder`.
pub fn get_file_path(version: &Version, holder: &Service) -> PathBuf {
    version
        .get_holder_directory(&holder.directory)
        .join(SINGLE_FILE_NAME)
}

/// Records that the groups which `range` overlaps are damaged on `holder`.
pub fn begin_damage(
    cluster: &Cluster,
    kind: &str,
    holder: &Service,
    version: &Version,
    range: Range<u64>,
) -> ActiveFault {
    let start = range.start / GROUP_BYTES * GROUP_BYTES;
    let selection = vec![vec![start, range.end.next_multiple_of(GROUP_BYTES) - start]];
    cluster.begin_fault(
        kind,
        &holder.host,
        Effect::DataDamaged {
            version: version.name.clone(),
            selection,
        },
    )
}
