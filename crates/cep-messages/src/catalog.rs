//! Calls that read and change the catalog of versions, and its commands in the replicated log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use cep_layout::{
    Extent, FileId, FileRecord, Hash, Location, NodeId, RangeSet, RecordCursor, SegmentId,
    SegmentRecord, Selection, VersionId, VersionInfo, VersionName,
};
use serde::{Deserialize, Serialize};

use crate::copy_policy::NodePolicy;
use crate::publication::{
    ChainEnd, LayoutHash, PartNumber, PublicationId, Task, TaskId, TaskResult,
};
use crate::published_files::PublishedFiles;
use crate::replication::{
    BatchPage, CopyReport, DrainId, Holding, PinnedTotals, RangeSummary, ReplicationCall,
};
use crate::time::UnixSeconds;

/// The limit of the paths in one [`CatalogCall::Resolve`].
pub const MAX_RESOLVED_PATH_COUNT: usize = 4096;

/// The limit of the runs in one command that records inherited files or republished segments.
pub const MAX_RECORDED_RUN_COUNT: usize = 65_536;

/// A call on the catalog. Each variant names its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogCall {
    /// Looks up files and directories of a sealed version: [`CatalogReply::Resolved`]. The empty
    /// path is the root directory.
    Resolve {
        name: VersionName,
        paths: Vec<String>,
        /// The bytes of each file whose records the caller needs, if it needs any.
        extent: Option<Extent>,
    },
    /// Lists the records that `selection` touches, from `start` on: [`CatalogReply::Records`].
    GetRecords {
        version: VersionId,
        selection: Arc<Selection>,
        start: RecordCursor,
    },
    /// Lists the versions whose names follow `after`: [`CatalogReply::Versions`].
    ListVersions {
        after: Option<VersionName>,
    },
    /// Lists the children of the directory `path`, or with `is_recursive` all files below it,
    /// from the file `start` on: [`CatalogReply::Directory`]. A file lists itself.
    ListDirectory {
        version: VersionId,
        path: String,
        is_recursive: bool,
        start: FileId,
    },
    /// Records that a publisher is about to hash its files, unless the version is sealed:
    /// [`CatalogReply::Done`].
    StartPublication(PublishRequest),
    /// Forgets the start of a publication that has failed before its adoption, so that no seal needs
    /// its node: [`CatalogReply::Done`].
    WithdrawPublication(PublishRequest),
    /// Forgets a recorded publication whose marker cannot be written: [`CatalogReply::Done`].
    DiscardPublication(PublishRequest),
    /// Selects those `publications` of `node` that belong to no open version:
    /// [`CatalogReply::Publications`].
    FindObsoletePublications {
        node: NodeId,
        publications: BTreeSet<PublicationId>,
    },
    /// Makes `node` adopt a publication from its data directory: [`CatalogReply::Done`], or
    /// [`CatalogReply::Replicated`] if the version is sealed and the publication equals it. The log
    /// records that replica in a second call, with `is_confirmed`.
    Publish(PublishRequest),
    /// Seals an open version: [`CatalogReply::Sealed`], also if it was sealed already. A repetition
    /// has the same `seal`.
    Seal {
        name: VersionName,
        seal: SealId,
        options: SealOptions,
    },
    /// Removes a version, open or sealed: [`CatalogReply::Removed`]. A version with pinned copies
    /// requires `deletes_pinned_copies`.
    Remove {
        name: VersionName,
        deletes_pinned_copies: bool,
    },
    /// Waits for a task of `node` that is not in `running`, but not for long, and not if the catalog
    /// has changed since `cursor`: [`CatalogReply::Tasks`].
    PollTasks {
        node: NodeId,
        running: Vec<TaskId>,
        cursor: Option<CatalogCursor>,
        /// What the tasks in `running` have checked or downloaded so far.
        processed_bytes: u64,
        policy: NodePolicy,
    },
    /// Delivers the result of a task: [`CatalogReply::Done`].
    CompleteTask {
        node: NodeId,
        task: TaskId,
        result: TaskResult,
    },
    /// Tells a node what has become of its versions: [`CatalogReply::NodeVersions`].
    /// Each version that the node knows to be sealed comes with its name.
    GetNodeVersions {
        versions: Vec<(VersionId, Option<VersionName>)>,
    },
    /// Lists the segments that are placed on `node`, and their files: [`CatalogReply::Records`].
    GetNodeRecords {
        node: NodeId,
        version: VersionId,
        start: SegmentId,
    },
    /// Returns one segment, without its file: [`CatalogReply::Records`].
    GetSegmentRecord {
        version: VersionId,
        segment: SegmentId,
    },
    Replication(ReplicationCall),
    /// Has the scheduler test whether `address` leads to `node`: [`CatalogReply::Reachability`].
    PingNode {
        node: NodeId,
        address: SocketAddr,
    },
    /// Sets the entry of `node` in [`NodeAddresses`](crate::session::NodeAddresses), which is not replicated.
    SetNodeAddresses {
        node: NodeId,
        addresses: Vec<SocketAddr>,
    },
    /// Finds the version that `NAME@latest` means now: [`CatalogReply::Sealed`]. All other calls take
    /// names literally, so that a sequence of them never mixes two versions.
    ResolveLatest(VersionName),
    /// Opens `name` as a child of `parent`, and removes paths of that, without a publication:
    /// [`CatalogReply::Done`].
    RemovePaths {
        name: VersionName,
        parent: Parent,
    },
    /// Adds to the files of the parent that `publication` has omitted as unchanged, unless `name` is not
    /// open: [`CatalogReply::Done`].
    RecordInheritedFiles {
        name: VersionName,
        publication: PublicationId,
        files: RangeSet,
    },
    /// Lists the segments of a sealed version that one publisher had inherited, and another has published
    /// again with the same content: [`CatalogReply::Segments`].
    ListRepublishedSegments(VersionId),
}

/// The most addresses in [`CatalogCall::SetNodeAddresses`].
pub const MAX_NODE_ADDRESS_COUNT: usize = 8;

/// The result of [`CatalogCall::PingNode`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reachability {
    Reached,
    /// Another node or a worker has the address.
    OtherServer,
    NoReply,
}

impl From<ReplicationCall> for CatalogCall {
    fn from(call: ReplicationCall) -> Self {
        Self::Replication(call)
    }
}

/// The result of a successful [`CatalogCall`] or [`CatalogCommand`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogReply {
    Done,
    Resolved(Resolution),
    Records(RecordPage),
    /// A page of versions in the order of their names. An empty page is the last.
    Versions(Vec<VersionSummary>),
    Directory(DirectoryPage),
    /// The ID of the version that [`CatalogCommand::Open`] has found or created.
    Opened(VersionId),
    Sealed(VersionInfo),
    Replicated,
    Publications(BTreeSet<PublicationId>),
    Tasks {
        tasks: Vec<(TaskId, Task)>,
        changes: CatalogChanges,
        policy: NodePolicy,
    },
    /// One entry for each version of the call.
    NodeVersions(Vec<NodeVersion>),
    /// The pinned copies that the removal deletes.
    Removed(PinnedTotals),
    Draining(DrainId),
    /// `None` if the node has nothing of the version.
    Holdings(Vec<Option<Holding>>),
    /// In ascending order of their IDs. An empty page is the last.
    Layers(Vec<VersionInfo>),
    Segments(RangeSet),
    Batches(BatchPage),
    Copies(CopyReport),
    Ranges(RangeSummary),
    /// Describes the node's data of the versions that the catalog has not sealed.
    UnrecordedCopies(Vec<String>),
    Reachability(Reachability),
    Datasets(BTreeMap<String, crate::access::DatasetEntry>),
}

/// A committed entry of the log. Terms and indexes repeat after a restore, and this does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    /// The random number that the leader of the entry's term has logged.
    pub leader_nonce: u64,
    pub index: u64,
}

/// The state of the catalog up to which a node knows its changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogCursor {
    /// The number of changes up to `log`.
    pub generation: u64,
    pub log: LogCursor,
}

/// The changes of the catalog since the cursor of a [`CatalogCall::PollTasks`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogChanges {
    /// For the next call.
    pub cursor: CatalogCursor,
    /// The versions that were sealed, removed or given a replica. `None` if any may have been.
    pub versions: Option<BTreeSet<VersionId>>,
}

/// A sealed version and some of its paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resolution {
    pub version: VersionInfo,
    /// One entry for each path of the call; `None` if it does not exist.
    pub entries: Vec<Option<PathEntry>>,
    /// The records of all files of `entries`, within the call's `extent`, if they are few. It saves a
    /// [`CatalogCall::GetRecords`].
    pub records: Option<RecordPage>,
    /// See [`VersionSummary::modified_at`].
    pub modified_at: Option<UnixSeconds>,
}

/// A file or directory of a sealed version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathEntry {
    /// The full name, without a leading or trailing slash.
    pub path: String,
    /// The file itself, or all files below the directory.
    pub files: Range<FileId>,
    /// The length of a file; `None` for a directory.
    pub length: Option<u64>,
}

/// Consecutive records in ascending order of their files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordPage {
    pub version: VersionInfo,
    pub files: Vec<FileRecord>,
    pub segments: Vec<SegmentRecord>,
    /// The holders in `segments` that the cluster has not forgotten.
    pub holders: BTreeMap<NodeId, NodeContact>,
    /// The locations of those `holders` that have stated one to the leader.
    pub locations: BTreeMap<NodeId, Location>,
    /// The start of the next page, if there is one.
    pub next: Option<RecordCursor>,
}

/// The name and the address of a node's last registration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeContact {
    pub name: String,
    pub address: SocketAddr,
}

impl RecordPage {
    /// Returns the last page of a listing without records.
    pub fn new(version: VersionInfo) -> Self {
        Self {
            version,
            files: Vec::new(),
            segments: Vec::new(),
            holders: BTreeMap::new(),
            locations: BTreeMap::new(),
            next: None,
        }
    }
}

/// Consecutive entries of a directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    pub entries: Vec<PathEntry>,
    /// The start of the next page, if there is one.
    pub next: Option<FileId>,
}

/// One line of a listing of versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSummary {
    pub name: VersionName,
    /// Set once the version is sealed.
    pub sealed: Option<VersionInfo>,
    /// The number of nodes that have published parts.
    pub node_count: usize,
    /// The leader's time at the seal. `None` also if a release without seal times has sealed it.
    pub sealed_at: Option<UnixSeconds>,
    /// The time of its files: `sealed_at`, or a second after that of the previous seal if that is later.
    pub modified_at: Option<UnixSeconds>,
    /// Whether `NAME@latest` means this version.
    pub is_latest: bool,
    /// The version from whose files it has started. That may have been removed since.
    pub parent: Option<VersionName>,
}

/// Parts that a publisher hashes and leaves in a node's data directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PublishRequest {
    pub name: VersionName,
    pub node: NodeId,
    pub publication: PublicationId,
    /// Describes the published path. A later publication of the same source supersedes this one.
    pub source: String,
    pub part: Option<PartNumber>,
    pub parent: Option<Parent>,
    /// Set in the second [`CatalogCall::Publish`] of a replica, which follows its publisher's confirmation.
    pub is_confirmed: bool,
}

/// The sealed version from whose files another one starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parent {
    pub name: VersionName,
    /// Its files and directories that the other version does not inherit.
    pub removed_paths: Vec<String>,
}

/// What the seal of a version with a parent logs besides its layer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChildSeal {
    /// The parent's IDs of the files that the version removes.
    pub removed_files: RangeSet,
    /// The digest and the totals of the whole version.
    pub digest: Hash,
    pub file_count: u32,
    pub byte_count: u64,
}

/// One run of `cep seal`: random, chosen by its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealId(pub u64);

/// The conditions of a seal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SealOptions {
    /// Fail unless the version has exactly this many files.
    pub expected_file_count: Option<u64>,
    /// Fail unless the lengths of the files add up to exactly this.
    pub expected_byte_count: Option<u64>,
    /// Leave out the parts of unreachable nodes and lost publications, instead of failing.
    pub ignore_lost_parts: bool,
    /// Run every check and return the result, but leave the version open.
    pub is_dry_run: bool,
}

/// The state of a version, as one node needs to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeVersion {
    /// With the current end of its chain, if it has a parent.
    Open(Option<ChainEnd>),
    Sealed(VersionInfo),
    /// A sealed layer with segments that no version uses any more.
    PartlyUnused {
        layer: VersionInfo,
        unused_segments: RangeSet,
        /// Those of them whose pinned copies a user has had deleted.
        freed_segments: RangeSet,
    },
    /// With the segments whose pinned copies earlier removals have had deleted.
    Removed(Removal, RangeSet),
    /// The catalog has no trace of this version: the schedulers have old or empty disks.
    Unknown,
    /// Like [`Self::Unknown`], and another sealed version has its name.
    Replaced,
}

/// A committed removal. Nothing else lets a node delete the files of a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// `None` if the version was open.
    pub sealed: Option<VersionInfo>,
    /// Whether the user has confirmed the deletion of pinned copies.
    pub deletes_pinned_copies: bool,
}

/// A change to the catalog in the replicated log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogCommand {
    /// Creates an open version, unless one has this name: [`CatalogReply::Opened`], or
    /// [`CatalogReply::Sealed`] if it is sealed. It invalidates every seal in progress.
    Open {
        name: VersionName,
    },
    /// Records that `node` has durably adopted `publication` into an open version.
    AddPublication {
        version: VersionId,
        node: NodeId,
        source: String,
        publication: PublicationId,
    },
    /// Adds a piece of an encoded manifest. It discards the pieces of earlier attempts.
    AddManifestChunk {
        version: VersionId,
        attempt: TaskId,
        index: u32,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// Seals the version with the chunks of `attempt`, if the version still has `revision`:
    /// [`CatalogReply::Sealed`].
    CommitSeal {
        version: VersionId,
        attempt: TaskId,
        revision: u64,
        digest: Hash,
    },
    /// Adds `node` to the holders of some segments of a sealed version: [`CatalogReply::Replicated`].
    AddReplica {
        version: VersionId,
        node: NodeId,
        segments: RangeSet,
    },
    /// Removes a version without pinned copies: [`CatalogReply::Removed`]. In logs up to format 5, a
    /// repetition has the same `nonce`.
    Remove {
        name: VersionName,
        nonce: u64,
    },
    /// Like [`Self::AddPublication`], and makes the seal require all `part.count()` parts.
    AddNumberedPublication {
        version: VersionId,
        node: NodeId,
        source: String,
        publication: PublicationId,
        part: PartNumber,
    },
    /// Like [`Self::Remove`], also if the version has pinned copies.
    RemoveWithPinnedCopies {
        name: VersionName,
        nonce: u64,
    },
    /// Like [`Self::AddReplica`], for copies in the node's data directory. Logs of format 2 have
    /// it. It is applied, and never proposed.
    AddPinnedCopies {
        version: VersionId,
        node: NodeId,
        segments: RangeSet,
    },
    /// Makes the node refuse publications, replicas and pinned copies: [`CatalogReply::Draining`].
    StartDrain(NodeId),
    CancelDrain(NodeId),
    /// Like [`Self::Open`], which earlier logs have. The random `nonce` becomes a part of a new
    /// version's ID, because log indexes repeat after a restore.
    OpenWithNonce {
        name: VersionName,
        nonce: [u8; 3],
    },
    /// Adds `node` to the holders of segments that it already stores, also if it is draining.
    RecordCopies {
        version: VersionId,
        node: NodeId,
        pinned: RangeSet,
        published: RangeSet,
    },
    /// Records that a publisher on `node` has started, so that a seal notices if it never finishes.
    StartPublication {
        version: VersionId,
        node: NodeId,
        source: String,
        publication: PublicationId,
        part: Option<PartNumber>,
    },
    /// Reverts [`Self::StartPublication`], unless `node` has adopted the publication.
    WithdrawPublication {
        name: VersionName,
        node: NodeId,
        source: String,
        publication: PublicationId,
    },
    /// Like [`Self::CancelDrain`], if this is the current drain. Earlier logs have it.
    CancelDrainById(NodeId, DrainId),
    /// Like [`Self::WithdrawPublication`], also if `node` has adopted the publication.
    DiscardPublication {
        name: VersionName,
        node: NodeId,
        source: String,
        publication: PublicationId,
    },
    /// Makes the open `version` refuse publications until `seal` ends. Fails if `seal` has ended
    /// before, and other publications have been added since.
    StartSeal {
        version: VersionId,
        seal: SealId,
    },
    /// Ends a seal that leaves its version open.
    EndSeal(SealId),
    /// Like [`Self::AddPublication`] and [`Self::AddNumberedPublication`], which earlier logs have.
    AddPublicationWithLayout {
        version: VersionId,
        node: NodeId,
        source: String,
        publication: PublicationId,
        part: Option<PartNumber>,
        layout: LayoutHash,
    },
    /// Like [`Self::CommitSeal`], which earlier logs have, and records the order and `time` of the seal.
    CommitSealWithTime {
        version: VersionId,
        attempt: TaskId,
        revision: u64,
        digest: Hash,
        time: UnixSeconds,
    },
    /// Like [`Self::OpenWithNonce`], for a version with a parent. The paths are removed if the seal includes
    /// `publication`, or in any case if there is none.
    OpenChild {
        name: VersionName,
        nonce: [u8; 3],
        parent: Parent,
        publication: Option<PublicationId>,
    },
    /// Like [`Self::CommitSealWithTime`], for a version with a parent. `digest` is that of its layer.
    CommitChildSeal {
        version: VersionId,
        attempt: TaskId,
        revision: u64,
        digest: Hash,
        time: UnixSeconds,
        child: ChildSeal,
    },
    Repair(crate::repair::RepairCommand),
    /// Records that an append rewrites `segments` of the sealed layer `version` in the published files.
    RecordPreservedSegments {
        version: VersionId,
        segments: RangeSet,
    },
    /// See [`CatalogCall::RecordInheritedFiles`].
    RecordInheritedFiles {
        name: VersionName,
        publication: PublicationId,
        files: RangeSet,
    },
    /// Sets the result of [`CatalogCall::ListRepublishedSegments`] for the open `version`, by the IDs in its layer.
    RecordRepublishedSegments {
        version: VersionId,
        segments: RangeSet,
    },
    /// Replaces one page of the files that `node` publishes of a sealed layer, if it is draining.
    RecordDrainedFiles {
        version: VersionId,
        node: NodeId,
        page_index: u32,
        files: PublishedFiles,
    },
}
