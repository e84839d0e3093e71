//! Selections, range sets, manifests, segments and cells.
//!
//! A [`Pattern`] is what a user writes, an [`Extent`] is a symbolic union of patterns in one file,
//! and a [`Selection`] has an extent for each requested file. [`cut_parts`] turns the published
//! parts of a file into the segments of a [`Manifest`]. A worker combines its selection with the
//! manifest's records in a [`RequestLayout`], and expands it to a [`RangeSet`] window by window.

mod chain;
mod cut;
mod encoding;
mod error;
mod extent;
mod format;
mod ids;
mod limits;
mod location;
mod manifest;
mod names;
mod packed_offsets;
mod parse;
mod pattern;
mod placement;
mod range_set;
mod records;
mod request_layout;
mod search;
mod selection;
mod version_info;

pub use chain::{Chain, ChainView, LayerIndex};
pub use cut::{
    CutError, PartOrder, SegmentCut, cut_ordered_parts, cut_parts, split_at_segment_limit,
};
pub use error::LayoutError;
pub use extent::{Extent, ExtentCursor};
pub use format::format_ranges;
pub use ids::*;
pub use limits::*;
pub use location::Location;
pub use manifest::{
    Cell, FileTable, Manifest, ManifestBuilder, PathEntry, count_common_bytes, trim_path,
};
pub use names::{VersionName, validate_dataset_name, validate_file_name};
pub use parse::{
    MAX_SELECTION_FILE_BYTES, ParseError, SelectionFile, parse_duration, parse_selection_file,
    parse_size,
};
pub use pattern::{NamedPattern, Pattern};
pub use placement::{ClassId, Placement, PlacementBuilder};
pub use range_set::{RangeSet, intersect_ranges};
pub use records::{CellGrid, FileRecord, RecordCursor, RecordPage, SegmentRecord};
pub use request_layout::RequestLayout;
pub use selection::{FileRun, Selection, SelectionItem};
pub use version_info::{Lineage, VersionInfo};
