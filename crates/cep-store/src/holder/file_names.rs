//! The names of the files in a node's data directory.

use std::path::Path;

use cep_messages::publication::{PartNumber, PublicationId};

pub(super) const SEGMENTS_EXTENSION: &str = "segments";

pub(super) const TREES_EXTENSION: &str = "trees";

/// A second copy of the trees of fragments, at the same offsets.
pub(super) const BACKUP_EXTENSION: &str = "backup";

/// The edges of fragments that are not in the index.
pub(super) const EDGES_EXTENSION: &str = "edges";

/// The bytes of a binding of pinned copies, and the second copy of its index.
pub(super) const DATA_EXTENSION: &str = "data";

pub(super) const MIRROR_EXTENSION: &str = "mirror";
/// An empty file beside a binding that automatic repair has made, and so may delete.
pub(super) const REPAIR_EXTENSION: &str = "repair";

/// The indexes of the parts to preserve, beside a publication in `incoming`.
pub(super) const PRESERVE_EXTENSION: &str = "preserve";

/// The second copy of the index of a publication that has copies of `--appendable`.
pub(super) const PARTS_MIRROR_EXTENSION: &str = "parts-mirror";

/// Precedes the index of the part in the extension of a copy.
pub(super) const COPY_PREFIX: &str = "preserved-";

pub(super) const MARKER_EXTENSION: &str = "marker";

/// Precedes the part number at the end of a description.
pub(super) const PART_SEPARATOR: &str = " as part ";

/// Returns the publication of `path`, if that has the name of a marker.
pub(super) fn parse_marker_path(path: &Path) -> Option<PublicationId> {
    let is_marker = path.extension()? == MARKER_EXTENSION;
    let stem = path.file_stem().filter(|_| is_marker)?.to_str()?;
    u64::from_str_radix(stem, 16).ok().map(PublicationId)
}

/// Returns the part number in a stored `description`. A path or name there ends with a quote, so it
/// is never taken for one.
pub(super) fn parse_part_number(description: &str) -> Option<PartNumber> {
    description.rsplit_once(PART_SEPARATOR)?.1.parse().ok()
}
