//! The calls behind `cep drain`, `cep replicate`, `cep scrub` and `cep ls --node`.
//!
//! The command keeps the progress and every call is idempotent, so a failover only repeats the calls
//! in flight. See `journal/pinned-copies.md`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{
    Extent, GROUP_BYTES, Location, MAX_SEGMENT_BYTES, NodeId, PeerId, RangeSet, SegmentId,
    VersionId, VersionInfo, VersionName,
};
use serde::{Deserialize, Serialize};

use crate::access::AccessChange;
pub use crate::published_files::FileIdentity;
use crate::published_files::PublishedFiles;
use crate::repair::{PinnedBinding, SettingsChange};

/// A segment lies within one aligned window of this many groups.
pub const GROUPS_PER_SEGMENT: u64 = MAX_SEGMENT_BYTES / GROUP_BYTES;
/// The most entries in [`RangeSummary::first_ranges`].
pub const MAX_SUMMARY_RANGE_COUNT: usize = 20;

/// A range of offsets in one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRange {
    pub file: String,
    pub offsets: Range<u64>,
}

/// A call about the copies of sealed versions. Each variant names its
/// [`CatalogReply`](crate::catalog::CatalogReply).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationCall {
    /// Marks a node as draining, unless it has parts of an open version: `Draining`.
    StartDrain(NodeId),
    /// Lets a node accept publications and pinned copies again: `Done`.
    CancelDrain(NodeId),
    /// Sums what the catalog places on `node` of each version in `names`: `Holdings`.
    ListHoldings {
        node: NodeId,
        names: Vec<VersionName>,
    },
    /// Lists a page of the layers whose IDs follow `after`, or only of those with segments of the version
    /// `used_by`: `Layers`. The calls below take the ID of a layer as their `version`.
    ListLayers {
        used_by: Option<VersionId>,
        after: Option<VersionId>,
    },
    /// Lists the segments from `start` on that any version uses, or only those of the version `used_by`
    /// and of `node`: `Batches`.
    ListBatches {
        version: VersionId,
        used_by: Option<VersionId>,
        node: Option<NodeId>,
        start: SegmentId,
    },
    /// Lists a page of the records of `segments`, and of their files: `Records`.
    GetRecords {
        version: VersionId,
        segments: RangeSet,
    },
    /// Finds the segments of the files with `names`: `Segments`.
    FindSegments {
        version: VersionId,
        names: Vec<String>,
    },
    /// Has `node` run `task`: `Copies`.
    RunCopyTask {
        version: VersionId,
        node: NodeId,
        task: CopyTask,
    },
    /// Has a node record every copy that it stores: `UnrecordedCopies`.
    RecordStoredCopies(NodeId),
    /// From `node`, once its `pinned` and `published` copies of these segments are durable: `Done`.
    RecordCopies {
        version: VersionInfo,
        node: NodeId,
        pinned: RangeSet,
        published: RangeSet,
        /// The copies of `--appendable`. Like pinned ones, they make a removal need a confirmation.
        preserved: RangeSet,
    },
    /// From the draining `node`, one page of the files in which it has published segments: `Done`.
    RecordDrainedFiles {
        version: VersionId,
        node: NodeId,
        page_index: u32,
        files: PublishedFiles,
    },
    /// Converts [group keys](get_group_keys) to file ranges: `Ranges`.
    DescribeGroups { version: VersionId, keys: RangeSet },
    /// Changes the settings of a dataset, and returns them: `Datasets`.
    ChangeSettings {
        dataset: String,
        settings: SettingsChange,
        access: AccessChange,
    },
    /// Lists the settings of `dataset`, or else all that differ from the defaults: `Datasets`.
    ListSettings { dataset: Option<String> },
}

/// One run of a drain, a replication or a scrub: random, chosen by the command.
pub type RunId = u64;

/// A node's work on its copies of `segments`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyTask {
    pub run: RunId,
    pub segments: RangeSet,
    pub action: CopyAction,
}

/// What a [`CopyTask`] does before its report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyAction {
    /// Nothing. The report has the results of earlier checks, and is no evidence of a copy.
    ListKnownDamage,
    /// Hashes the copies.
    Check,
    /// Hashes the copies again if they may have changed since their check in this run.
    Recheck,
    /// Hashes the copies, and pins the segments that are incomplete or in `shared_segments`, from
    /// the first of `sources` that proves each byte.
    Pin {
        sources: Vec<NodeId>,
        /// The segments with intact groups that do not count: [`CopyReport::uncounted_keys`], and
        /// those of a published file that is also another node's copy.
        shared_segments: RangeSet,
        requester: PinRequester,
    },
    /// Like [`Self::ListKnownDamage`], with [`CopyReport::published_keys`] and [`CopyReport::awaited`].
    ListKnownCopies { repair_delay: Duration },
    /// Like [`Self::ListKnownDamage`]. [`CopyReport::published_keys`] has every file of the node, whatever
    /// its state, or only those of its pinned copies.
    ListFiles { is_pinned_only: bool },
    /// Allows a later [`Self::Delete`] of this run, until another run examines one of the segments.
    PrepareDeletion,
    /// Deletes the binding `number`, if it has only pinned copies of the prepared segments.
    Delete { number: u64 },
}

/// For whom a node pins copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PinRequester {
    Replicate,
    /// The node refuses if it cannot identify the storage of its data directory.
    Drain,
    /// The download yields to readers, and leaves more space free.
    Repair,
}

impl CopyAction {
    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::PrepareDeletion | Self::Delete { .. })
    }
}

/// Returns the *group keys* of all of `segments`. The keys number the groups of a whole version:
/// each segment has [`GROUPS_PER_SEGMENT`] of them, whether or not it has bytes in each group.
pub fn get_group_keys(segments: &RangeSet) -> RangeSet {
    let runs = segments.iter();
    runs.map(|run| run.start * GROUPS_PER_SEGMENT..run.end * GROUPS_PER_SEGMENT)
        .collect()
}

/// Returns the segments that have any of the group `keys`.
pub fn get_key_segments(keys: &RangeSet) -> RangeSet {
    let runs = keys.iter();
    runs.map(|run| run.start / GROUPS_PER_SEGMENT..run.end.div_ceil(GROUPS_PER_SEGMENT))
        .collect()
}

/// The mapping between the group keys of one segment and the groups of its file.
pub struct SegmentKeys {
    pub keys: Range<u64>,
    first_group: u64,
}

impl SegmentKeys {
    pub fn new(segment: SegmentId, extent: &Extent) -> Self {
        let first_key = u64::from(segment) * GROUPS_PER_SEGMENT;
        Self {
            keys: first_key..first_key + GROUPS_PER_SEGMENT,
            first_group: extent.bounds().start / MAX_SEGMENT_BYTES * GROUPS_PER_SEGMENT,
        }
    }

    /// Returns the keys of `groups`, which belong to the segment.
    pub fn get_keys(&self, groups: Range<u64>) -> Range<u64> {
        let convert = |group| group - self.first_group + self.keys.start;
        convert(groups.start)..convert(groups.end)
    }

    /// Returns the file offsets that `keys` cover, which belong to the segment.
    pub fn get_offsets(&self, keys: Range<u64>) -> Range<u64> {
        let convert = |key| (key - self.keys.start + self.first_group) * GROUP_BYTES;
        convert(keys.start)..convert(keys.end)
    }
}

/// The index of the log entry that has started a drain.
pub type DrainId = u64;

/// A registered node, as the leader knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub address: SocketAddr,
    /// Changes when the node restarts.
    pub incarnation: PeerId,
    pub drain: Option<DrainId>,
    /// Set if and only if the node has a session.
    pub location: Option<Location>,
    /// Whether it has been silent for so long that its bytes count as lost.
    pub is_lease_expired: bool,
    /// What its running tasks, of any command, have checked or downloaded so far.
    pub processed_bytes: u64,
}

impl NodeEntry {
    pub fn is_alive(&self) -> bool {
        self.location.is_some()
    }

    /// Returns whether its copies count, and whether it may receive more.
    pub fn is_eligible(&self) -> bool {
        self.is_alive() && self.drain.is_none()
    }
}

/// The limit of the `names` in [`ReplicationCall::ListHoldings`].
pub const MAX_HOLDING_NAME_COUNT: usize = 1024;

/// What the catalog places on one node of one version. All counts are zero for an open version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub file_count: u64,
    pub byte_count: u64,
    pub pinned_bytes: u64,
}

/// The pinned copies of one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedTotals {
    pub node_count: u64,
    pub byte_count: u64,
}

/// Segments with the same holders: the unit of checking and copying.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentBatch {
    pub segments: RangeSet,
    pub byte_count: u64,
    pub holders: Vec<NodeId>,
}

/// The batches of consecutive segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchPage {
    pub batches: Vec<SegmentBatch>,
    /// The start of the next page, if there is one.
    pub next: Option<SegmentId>,
}

/// The [group keys](get_group_keys) that a node lacks of some segments. It has just verified all
/// others, and those that count are durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub missing_keys: RangeSet,
    /// Those of `missing_keys` that the node should have, and has found changed, deleted, unreadable
    /// or blocked for its disk timeout.
    pub damaged_keys: RangeSet,
    /// Those of `missing_keys` that it may have, because their check has no result.
    pub untested_keys: RangeSet,
    /// The verified keys that are only edge groups of a replica, which a plain removal deletes, or
    /// only on volatile storage, in a `cep mount` or in a file that cannot be synced. A node that has
    /// stored its drain lists all keys.
    pub uncounted_keys: RangeSet,
    /// The other verified keys that are only on storage that the node cannot identify.
    pub unidentified_keys: RangeSet,
    /// The keys whose files have been missing for less than the repair delay, and the time until the
    /// first of those reaches it.
    pub awaited: Option<Box<(RangeSet, Duration)>>,
    /// The size of the pinned copies that the task has added.
    pub copied_bytes: u64,
    /// The sources that have not answered a pull of the task.
    pub unreachable_sources: Vec<NodeId>,
    /// The verified keys without a pinned copy, by the file that has them.
    pub published_keys: BTreeMap<FileIdentity, RangeSet>,
    /// The segments of `published_keys` whose files are the node's own copies of `--appendable`.
    pub preserved_segments: Box<RangeSet>,
    /// See [`Holdings::view_segments`](crate::dispatch::Holdings::view_segments).
    pub view_segments: Box<RangeSet>,
    /// The pinned copies that the task has added, if repair may delete them.
    pub added_binding: Option<PinnedBinding>,
    pub deleted_bytes: u64,
}

impl CopyReport {
    /// Adds to `uncounted_keys` the keys of `rewritable_segments` that the node serves only in place,
    /// where an append may rewrite them.
    pub fn exclude_rewritable_copies(&mut self, rewritable_segments: &RangeSet) {
        let keys = get_group_keys(&rewritable_segments.subtract(&self.preserved_segments));
        self.exclude_published_keys(&keys);
    }

    /// Adds to `uncounted_keys` those of `keys` that the node has not pinned.
    pub fn exclude_published_keys(&mut self, keys: &RangeSet) {
        if !keys.is_empty() {
            let published: RangeSet = self.published_keys.values().flatten().collect();
            self.uncounted_keys = self.uncounted_keys.union(&published.intersect(keys));
        }
    }

    /// Returns whether the node lacks keys that a source may have which it could not reach.
    pub fn has_failed_download(&self) -> bool {
        !self.missing_keys.is_empty() && !self.unreachable_sources.is_empty()
    }
}

/// Some bytes of a version, for a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSummary {
    pub byte_count: u64,
    /// The bounds of the first runs of groups.
    pub first_ranges: Vec<FileRange>,
}

impl RangeSummary {
    /// Adds `byte_count` bytes, and as many of their `ranges` as fit.
    pub fn add_ranges(&mut self, byte_count: u64, ranges: impl IntoIterator<Item = FileRange>) {
        self.byte_count += byte_count;
        let capacity = MAX_SUMMARY_RANGE_COUNT.saturating_sub(self.first_ranges.len());
        self.first_ranges.extend(ranges.into_iter().take(capacity));
    }
}
