//! Identifiers shared by every crate.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The index of a file in its version, in the byte order of the names.
pub type FileId = u32;
/// The index of a segment in its manifest, ordered by file and first byte, or in its chain.
pub type SegmentId = u32;
/// The index of a cell in its version. The cells of one segment are consecutive.
pub type CellId = u32;
/// A BLAKE3 output: a tree node or a version digest.
pub type Hash = [u8; 32];

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident, $format:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

define_id!(
    /// A version: the index of the log entry that created it, followed by 24 random bits.
    VersionId, "{}"
);

impl VersionId {
    /// The position of the 5 bits for a cell shift. The ID of a version is below them.
    const CELL_SHIFT_POSITION: u32 = 58;
    const ALL_FILES_FLAG: u64 = 1 << 63;

    /// Returns the ID for the cells of `cell_shift` in the chain of this root, if they are not the root's.
    pub fn with_cell_shift(self, cell_shift: u32) -> Self {
        Self(self.0 | u64::from(cell_shift) << Self::CELL_SHIFT_POSITION)
    }

    /// Returns the argument of [`Self::with_cell_shift`].
    pub fn get_cell_shift(self) -> Option<u32> {
        let cell_shift = (self.0 & !Self::ALL_FILES_FLAG) >> Self::CELL_SHIFT_POSITION;
        (cell_shift != 0).then_some(cell_shift as u32)
    }

    /// Returns the ID without a cell shift or a flag. For the ID in a pull, that is the chain's root.
    pub fn get_root(self) -> Self {
        Self(self.0 & ((1 << Self::CELL_SHIFT_POSITION) - 1))
    }

    /// Converts the ID in a pull to the catalog's ID for all files of that chain, as the planner numbers them.
    pub fn select_all_files(self) -> Self {
        Self(self.0 | Self::ALL_FILES_FLAG)
    }

    /// Reverts [`Self::select_all_files`], if this is its result.
    pub fn get_selected_chain(self) -> Option<Self> {
        (self.0 & Self::ALL_FILES_FLAG != 0).then_some(Self(self.0 & !Self::ALL_FILES_FLAG))
    }
}

define_id!(
    /// A holder's data directory: random, and stable across restarts.
    NodeId, "{:016x}"
);
define_id!(
    /// One incarnation of a holder or worker: the index of the log entry that registered it.
    PeerId, "{}"
);
define_id!(
    /// A request: random, chosen and stored by its worker before submission.
    RequestId, "{:016x}"
);
