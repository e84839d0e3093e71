//! Identifiers shared by every crate.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The index of a file in its version, in the byte order of the names.
pub type FileId = u32;
/// The index of a segment in its version, ordered by file and first byte.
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
