//! Sizes that the formats depend on, and the limits of selections and manifests.

/// The size of a Merkle leaf. A leaf index is `file offset / LEAF_BYTES`.
pub const LEAF_BYTES: u64 = 256;
/// The size of the smallest subtree whose hash a holder stores.
pub const GROUP_BYTES: u64 = 16 * 1024;
/// The largest distance between the first byte of a segment and its end.
pub const MAX_SEGMENT_BYTES: u64 = 1 << 30;
/// The largest file length and range end. The sum of two offsets cannot overflow.
pub const MAX_FILE_BYTES: u64 = 1 << 60;
/// The largest number of files in a version.
pub const MAX_FILE_COUNT: usize = 1 << 26;
/// The largest number of segments in a version.
pub const MAX_SEGMENT_COUNT: usize = 1 << 27;
/// The largest number of files that the overlapping items of a selection name, with repetitions.
pub const MAX_OVERLAPPING_FILE_COUNT: u64 = 1 << 25;
/// The largest length of a file name, including its directories.
pub const MAX_FILE_NAME_BYTES: usize = 4096;
/// The largest length of each half of `NAME@VERSION`.
pub const MAX_VERSION_NAME_BYTES: usize = 128;
/// The largest number of labels in a location.
pub const MAX_LOCATION_LABEL_COUNT: usize = 8;
/// The largest length of one label of a location.
pub const MAX_LOCATION_LABEL_BYTES: usize = 64;
/// The largest number of (stride, count) pairs in a pattern.
pub const MAX_DIMENSION_COUNT: usize = 16;
/// The deepest nesting of strides in an extent. A union can nest deeper than its patterns.
pub const MAX_NESTING_DEPTH: usize = 2 * MAX_DIMENSION_COUNT;
/// The largest number of steps spent on combining interleaved patterns with unrelated strides.
pub const MAX_COMBINE_STEPS: u64 = 1 << 23;
/// The size of the pieces in which an encoded manifest enters the replicated log.
pub const MAX_MANIFEST_PIECE_BYTES: usize = 256 * 1024;
/// The largest number of gaps that one seal error lists.
pub const MAX_REPORTED_GAPS: usize = 1000;
