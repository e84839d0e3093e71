//! Messages about the read-through caches of idle nodes. `docs/cache.md` has the policy.
//!
//! A holder reports the lines that it sends while its link or disk limits its readers. The leader
//! reserves each on an idle node, which costs nothing until a later reader pulls it from there.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use cep_layout::{LEAF_BYTES, Location, PeerId, RangeSet, SegmentId, VersionId};
use serde::{Deserialize, Serialize};

/// A cache stores, loads and verifies aligned *chunks* of `1 << CHUNK_SHIFT` bytes.
pub const CHUNK_SHIFT: u32 = 20;
pub const CHUNK_LEAF_COUNT: u64 = (1 << CHUNK_SHIFT) / LEAF_BYTES;
/// A full cache evicts no line that it has served more recently than this.
pub const MIN_VICTIM_IDLE_TIME: Duration = Duration::from_secs(60);
/// A line may evict one that has been unused for this many times its own reuse interval. A cyclic
/// scan therefore keeps the part that fits.
const EVICTION_FACTOR: u32 = 4;
/// The limit of the lines of one list in a message.
pub const MAX_LISTED_LINE_COUNT: usize = 1 << 16;
/// As the source of a pull, selects the cache of a node.
pub const CACHE_PEER: PeerId = PeerId(1 << 62);

/// Returns the base-2 logarithm of the size of a version's lines. A line has whole cells and chunks.
pub fn get_line_shift(cell_shift: u32) -> u32 {
    cell_shift.max(CHUNK_SHIFT)
}

/// Returns how long a line must have been unused before one with `reuse_interval` may evict it.
pub fn get_min_victim_idle_time(reuse_interval: Duration) -> Duration {
    (reuse_interval * EVICTION_FACTOR).max(MIN_VICTIM_IDLE_TIME)
}

/// Returns the ID under which the planner knows the cache of `version` on `holder`.
pub fn derive_cache_peer(holder: PeerId, version: VersionId) -> PeerId {
    // The odd multiplier (2^64 divided by the golden ratio) spreads the holders over the ID space.
    let base = holder.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    PeerId((base.wrapping_add(version.0) % CACHE_PEER.0) | CACHE_PEER.0)
}

/// Returns whether `peer` selects a cache.
pub fn is_cache_peer(peer: PeerId) -> bool {
    peer.0 / CACHE_PEER.0 == 1
}

/// The hash of the outermost label of a location. The default is that of all hosts without labels.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Site(u32);

impl From<&Location> for Site {
    fn from(location: &Location) -> Self {
        Self(
            location
                .iter_labels()
                .next()
                .map_or(0, crate::share::hash_name),
        )
    }
}

/// The unit of placement and eviction: the bytes of a segment in one aligned range of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Line {
    pub version: VersionId,
    pub segment: SegmentId,
    /// The file offset divided by the size of a line.
    pub index: u64,
}

/// The bytes of a segment in one aligned range of `1 << CHUNK_SHIFT` bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chunk {
    pub version: VersionId,
    pub segment: SegmentId,
    pub line_shift: u32,
    pub index: u64,
}

impl Chunk {
    pub fn get_line(&self) -> Line {
        Line {
            version: self.version,
            segment: self.segment,
            index: self.index >> (self.line_shift - CHUNK_SHIFT),
        }
    }

    pub fn get_leaves(&self) -> Range<u64> {
        self.index * CHUNK_LEAF_COUNT..(self.index + 1) * CHUNK_LEAF_COUNT
    }
}

/// Iterates over the indexes of the chunks that have some of `leaves`.
pub fn iter_chunk_indexes(leaves: &RangeSet) -> impl Iterator<Item = u64> {
    let find_chunk = |index: u64| {
        let leaf = leaves.find_next(index.checked_mul(CHUNK_LEAF_COUNT)?)?;
        Some(leaf / CHUNK_LEAF_COUNT)
    };
    std::iter::successors(find_chunk(0), move |index| find_chunk(index + 1))
}

/// The size of a cache's files, and their limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheSize {
    pub used_bytes: u64,
    /// `--cache-size`, or less if the disk lacks the space.
    pub limit_bytes: u64,
}

/// From a node to the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheReport {
    /// The lines that a holder has been asked for while it limits its readers.
    Demand {
        sent: Vec<Line>,
        /// The lines with bytes that it has sent before. Each gets a [`CacheCommand::Refer`].
        repeated: Vec<Line>,
    },
    /// The changes of the node's cache since the previous report of this session.
    Contents {
        added: Vec<Line>,
        removed: Vec<Line>,
        /// How long the line that a new one would evict has been unused: `Duration::MAX` if there
        /// is free space, and zero if the cache stores nothing.
        victim_idle_time: Duration,
        size: CacheSize,
    },
    /// Like [`Self::Demand`], for the readers at another `site`, whatever the holder's load.
    RemoteDemand {
        site: Site,
        sent: Vec<Line>,
        repeated: Vec<Line>,
    },
}

/// From the leader to a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CacheCommand {
    /// Sets or removes the caches of lines that the node holds, until the end of the session.
    Refer(Vec<(Line, Option<Referral>)>),
    /// Deletes the cached lines of a version that the catalog does not have.
    RemoveVersion(VersionId),
    /// Replaces the other sites that have caches. Readers at any further site count as local.
    SetRemoteSites(Vec<Site>),
    /// Like [`Self::Refer`], for the readers at one of those sites.
    ReferRemote(Site, Vec<(Line, Option<Referral>)>),
}

/// The cache of one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Referral {
    pub address: SocketAddr,
    /// Whether all direct reads go there. Otherwise, only those of bytes that were sent before do.
    pub is_active: bool,
}
