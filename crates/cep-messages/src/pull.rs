//! The data plane: a receiver pulls blocks from a holder or a relay.
//!
//! Requests are pipelined and self-contained. Responses may arrive in any order.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{NodeId, PeerId, RangeSet, SegmentId, VersionId};
use cep_proof::Anchors;
use serde::{Deserialize, Serialize};

use crate::access::GrantList;
use crate::cache::Site;
use crate::dispatch::Rank;
use crate::share::Share;

/// The limit of the leaves of all blocks of one pull: 4 MiB of data.
pub const MAX_PULL_LEAF_COUNT: u64 = 1 << 14;
/// The limit of the blocks of one pull.
pub const MAX_PULL_BLOCK_COUNT: usize = 256;
/// The limit of the leaves of a pull that counts as a test: 8 KiB of data.
pub const MAX_TEST_LEAF_COUNT: u64 = 32;
/// The limit of the unanswered pulls on one connection.
pub const MAX_PENDING_PULL_COUNT: usize = 256;
/// [`Absences::leaves`] ends once it has this many runs, so that it fits a frame. Pulls find the others.
pub const MAX_ABSENT_RUN_COUNT: usize = 1 << 18;
/// The limit of an encoded [`ToSource`].
pub const MAX_REQUEST_FRAME_BYTES: usize = 1 << 20;
/// The limit of an encoded [`FromSource`] with its payload. An isolated leaf can need 22 hashes.
pub const MAX_RESPONSE_FRAME_BYTES: usize = 20 << 20;
/// The size and the alignment of the span that a holder reads from its disk at once.
pub const MAX_READ_AHEAD_BYTES: u64 = 8 << 20;
/// A holder reads through a gap of at most this size, which takes a hard disk less than a seek.
pub const MAX_READ_THROUGH_BYTES: u64 = 512 << 10;
/// A file is blocked while a system call on it has not returned for this long.
pub const BLOCKED_READ_THRESHOLD: Duration = Duration::from_secs(5);
/// For this long after it has found damage in a version, a holder verifies each block before sending.
pub const DAMAGE_SUSPICION_DURATION: Duration = Duration::from_secs(30);

/// Some leaves of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRequest {
    pub segment: SegmentId,
    /// Leaf indexes, which are file offsets divided by the leaf size.
    pub leaves: RangeSet,
    /// The tree nodes above `leaves` whose hashes the receiver has verified. Proofs end there.
    pub anchors: Anchors,
}

/// Which leaves of a block its source has served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockOutcome {
    Complete,
    /// Only `served`, which may be empty.
    Partial {
        served: RangeSet,
        reason: Absence,
    },
}

impl BlockOutcome {
    /// The outcome of a block of which nothing is served.
    pub fn absent(reason: Absence) -> Self {
        let served = RangeSet::new();
        Self::Partial { served, reason }
    }

    /// Returns the served leaves of `block`.
    pub fn get_served<'a>(&'a self, block: &'a BlockRequest) -> &'a RangeSet {
        match self {
            Self::Complete => &block.leaves,
            Self::Partial { served, .. } => served,
        }
    }
}

/// Why a source did not serve some leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Absence {
    /// The source does not have them.
    NotHeld,
    /// The holder has published only other bytes of their segment.
    NotPublished,
    /// The relay has not received them yet, or the holder has yet to learn of the seal.
    Unready,
    /// The source's copy failed its check, or its file is changed, truncated or unreadable.
    Damaged,
    /// The holder has yet to read them itself: a read that included them has failed, or their file
    /// system is blocked and no thread is left for their file.
    Untested,
    /// A system call on their file has not returned for [`BLOCKED_READ_THRESHOLD`].
    Blocked,
    /// A system call on their file has not returned for the holder's disk timeout.
    TimedOut,
}

impl Absence {
    /// Returns whether a holder that gives this reason has established that it lacks the leaves.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Unready | Self::Untested | Self::Blocked)
    }
}

/// All that a holder knows it would not serve of one version, with the reasons that pulls would get.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absences {
    /// The holder's [`ProbeReply::absence_revision`] at the time of this list.
    pub revision: Option<u32>,
    /// The IDs of the segments of which it serves nothing. They need not exist.
    pub segments: BTreeMap<Absence, RangeSet>,
    /// The unserved leaves of other segments.
    pub leaves: Vec<(SegmentId, Absence, RangeSet)>,
    /// The segments that an [`AbsenceFilter`] has selected, and a hash of them and their entries.
    pub segment_ids: Option<RangeSet>,
    pub digest: Option<u64>,
    /// Whether the entries are omitted, because the recipient has those of `digest`.
    pub is_unchanged: bool,
}

/// The part of a holder's [`Absences`] that a recipient asks for. The default is the whole list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbsenceFilter {
    /// The IDs of the needed segments, or `None` for all.
    pub segment_ids: Option<RangeSet>,
    /// The [`Absences::digest`] of the list that the recipient has.
    pub known_digest: Option<u64>,
}

impl Absences {
    /// Returns the runs of segments and of leaves. An entry without any counts as one.
    pub fn count_runs(&self) -> usize {
        let sets = (self.segments.values()).chain(self.leaves.iter().map(|(.., leaves)| leaves));
        sets.map(|set| set.ranges().len().max(1)).sum()
    }

    /// Returns whether the holder may lack further leaves.
    pub fn is_truncated(&self) -> bool {
        let run_counts = self.leaves.iter().map(|(.., leaves)| leaves.ranges().len());
        run_counts.sum::<usize>() >= MAX_ABSENT_RUN_COUNT
    }
}

/// A request for some blocks of one version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// Chosen by the receiver, and repeated in the responses.
    pub id: u64,
    pub version: VersionId,
    /// The node that the receiver expects at the address. Another process answers [`FromSource::WrongNode`].
    pub node: Option<NodeId>,
    /// Selects a stage or the cache in the source's process. Any other value selects the process's own data.
    pub source: Option<PeerId>,
    /// The rank of the assignment. Without one, the source never waits for missing leaves.
    pub rank: Option<Rank>,
    /// The share that pays for the response. Only a node may pull for another owner: a source
    /// replaces the owner in any other pull with that of the connection's credential.
    pub share: Share,
    /// That of the receiver. A holder refers it to the caches there.
    pub site: Site,
    /// 0 selects the short part of `share`. Otherwise, lower values are served first.
    pub priority: u8,
    /// Whether a source that other receivers saturate answers [`FromSource::Busy`] instead.
    pub is_optional: bool,
    /// Whether a holder may answer [`FromSource::Referred`] instead.
    pub is_referable: bool,
    /// Whether the pull tests its source, which then serves it before all queued pulls and never
    /// refuses or refers it. It has no effect above [`MAX_TEST_LEAF_COUNT`] leaves.
    pub is_test: bool,
    pub blocks: Vec<BlockRequest>,
    /// The leaves around the last block of which the receiver needs enough for one sequential read.
    pub read_ahead: Range<u64>,
}

impl Pull {
    /// Returns a pull of `blocks` from a process's own data, at the highest priority.
    pub fn new(version: VersionId, blocks: Vec<BlockRequest>) -> Self {
        Self {
            id: 0,
            version,
            node: None,
            source: None,
            rank: None,
            share: Share::default(),
            site: Site::default(),
            priority: 0,
            is_optional: false,
            is_referable: false,
            is_test: false,
            blocks,
            read_ahead: 0..0,
        }
    }

    /// Returns the part of `share` in which the pull is queued.
    pub fn get_queue_share(&self) -> Share {
        self.share.select_part(self.priority == 0)
    }

    /// Returns the read-ahead of `block`, which is empty outside the segment of the last block.
    pub fn get_read_ahead(&self, block: &BlockRequest) -> Range<u64> {
        match self.blocks.last() {
            Some(last) if last.segment == block.segment => self.read_ahead.clone(),
            _ => 0..0,
        }
    }
}

/// From a receiver to a source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToSource {
    Pull(Pull),
    /// Asks for a [`FromSource::ProbeReply`], which bypasses the send queue.
    Probe,
    /// Asks for [`FromSource::Absences`], which needs no disk and bypasses the send queue. A source
    /// that is no holder, or not `node`, sends a [`FromSource::ProbeReply`].
    ListHoldings {
        version: VersionId,
        node: Option<NodeId>,
        filter: AbsenceFilter,
    },
    /// The payload of `block` failed verification, so the source should check its own copy.
    /// It then closes the connection.
    CheckBlock {
        version: VersionId,
        source: Option<PeerId>,
        block: BlockRequest,
    },
    /// The receiver would drop the response to pull `id`. If that is pending, the source answers it
    /// with [`Absence::Unready`] once it has been read, without a wait for the link.
    Cancel {
        id: u64,
    },
    /// Answers a [`FromSource::Grants`] with later grants of that dataset.
    Grants(GrantList),
}

/// From a source to a receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromSource {
    /// Ends a pull. The frame's payload is the concatenation of the blocks' payloads.
    Blocks {
        id: u64,
        /// One entry per requested block.
        blocks: Vec<BlockHeader>,
        /// How long the pull waited in the source, for its data and for the link.
        wait_us: u64,
    },
    /// The pull is waiting for the link, or for data that the relay has yet to receive.
    Deferred {
        id: u64,
    },
    /// Ends an optional pull without data.
    Busy {
        id: u64,
    },
    /// Ends a referable pull without data. It has the address of each block's cache, if any.
    Referred {
        id: u64,
        caches: Vec<Option<SocketAddr>>,
    },
    /// Ends a pull that names another node, without data.
    WrongNode {
        id: u64,
        /// The source's ID if it is a holder.
        node: Option<NodeId>,
    },
    ProbeReply(ProbeReply),
    Absences(Absences),
    /// Precedes a response of a holder that has no session. The receiver renews that holder's lease.
    RenewLease,
    /// Refuses all pending pulls. The source closes the connection, since it has too many.
    Evicted,
    /// The grants by which the source refuses pulls of one dataset, once for each change. It answers those with
    /// [`Absence::Unready`], since either end may have yet to learn of a change.
    Grants(GrantList),
}

/// A source's answer to a probe, or to a ping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeReply {
    /// The source's ID if it is a holder.
    pub node: Option<NodeId>,
    /// Changes whenever any of a holder's [`Absences`] do. `None` if it knows of no fault in any
    /// version. Its heartbeats carry the same value.
    pub absence_revision: Option<u32>,
}

/// What a response has of one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHeader {
    pub outcome: BlockOutcome,
    pub payload_bytes: u32,
}
