//! Tasks that the leader gives to a node for publications, seals and pinned copies.
//!
//! A node polls for tasks and runs those of one version in the order of their IDs. Every task is
//! idempotent, because a new leader starts over.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use cep_layout::{Extent, Hash, RangeSet, VersionId, VersionInfo};
use serde::{Deserialize, Serialize};

use crate::call_error::CallError;
use crate::part_list::PartList;
pub use crate::part_list::PartSummary;
use crate::replication::{CopyAction, CopyReport, CopyTask};

/// One run of `cep publish`: random, chosen by the publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicationId(pub u64);

impl fmt::Display for PublicationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// A hash of a publication's description, names, file lengths and extents. They decide what it replaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutHash(pub u64);

/// What a node knows about a run of `cep publish`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PublicationState {
    Running,
    /// The publisher has ended without a failure, and the node has its parts.
    Confirmed,
    /// Like [`Self::Confirmed`], and later publications have replaced all its parts.
    Replaced,
    /// The publisher has reported an error.
    Withdrawn,
    /// The publisher was cancelled, as by SIGTERM.
    Interrupted,
    /// The node has started after the publisher had ended without an outcome. That publisher was
    /// killed, unless the data directory is an old copy.
    Undecided,
    /// Like [`Self::Replaced`], by a later publication of the same source. The files that it has omitted
    /// as unchanged are replaced too.
    Superseded,
}

impl PublicationState {
    /// Returns whether the publisher has ended, and no seal may include its parts.
    pub fn has_failed(self) -> bool {
        matches!(self, Self::Withdrawn | Self::Interrupted | Self::Undecided)
    }
}

/// The `INDEX/COUNT` of `cep publish --part`. A seal requires a publication for every index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u32, u32)")]
pub struct PartNumber {
    index: u32,
    count: u32,
}

impl PartNumber {
    /// The index, from 0 to `count - 1`.
    pub fn index(self) -> u32 {
        self.index
    }

    pub fn count(self) -> u32 {
        self.count
    }
}

impl TryFrom<(u32, u32)> for PartNumber {
    type Error = String;

    fn try_from((index, count): (u32, u32)) -> Result<Self, String> {
        if index >= count {
            return Err(format!(
                "part index {index} is not below the part count {count}; indexes start at 0"
            ));
        }
        Ok(Self { index, count })
    }
}

impl FromStr for PartNumber {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers = text
            .split_once('/')
            .and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        numbers
            .ok_or_else(|| format!("invalid part {text:?}, expected INDEX/COUNT such as 0/4"))?
            .try_into()
    }
}

impl fmt::Display for PartNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

/// Identifies a task or an attempt to seal. Ordered by the time of issue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskId {
    /// The Raft term of the leader that issued the task.
    pub term: u64,
    pub sequence: u64,
}

/// The chain of an open version with a parent, and its number of segments so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainEnd {
    pub chain: VersionId,
    pub segment_count: u32,
}

/// The position of a part among a node's current parts of one version.
pub type PartIndex = u32;

/// Work for a node. Each variant names its output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Durably adds a publication to an open version: [`TaskOutput::Adopted`].
    Adopt {
        version: VersionId,
        publication: PublicationId,
        chain_end: Option<ChainEnd>,
    },
    /// Compares a publication with a sealed version and, if it is identical, durably keeps it. It
    /// becomes a replica once its publisher has confirmed it: [`TaskOutput::Replicated`].
    Replicate {
        version: VersionInfo,
        publication: PublicationId,
        /// The segments of each layer that an append rewrites. The node copies them.
        preserved_segments: BTreeMap<VersionId, RangeSet>,
    },
    /// Durably discards the publications that have failed or are not in `recorded`, the catalog's
    /// list for this node: [`TaskOutput::Publications`].
    RetainPublications {
        version: VersionId,
        recorded: Vec<PublicationId>,
    },
    /// Checks the files of the parts from `start` on, and lists them: [`TaskOutput::Parts`]. Other
    /// tasks overtake it.
    ListParts {
        version: VersionId,
        start: PartIndex,
    },
    /// Computes the root of each segment from the part that covers it: [`TaskOutput::Roots`].
    ComputeRoots {
        version: VersionId,
        segments: Vec<(PartIndex, Extent)>,
    },
    /// Binds the node's parts to the segments of a sealed version, and announces what it holds:
    /// [`TaskOutput::Done`].
    Bind { version: VersionInfo },
    /// Checks or adds copies: [`TaskOutput::Copies`]. Other tasks overtake it.
    Copies {
        version: VersionInfo,
        task: CopyTask,
    },
    /// Has the catalog place on the node all that it stores: [`TaskOutput::UnrecordedCopies`].
    RecordStoredCopies,
}

impl Task {
    /// Returns the version of which the task may give its node further bytes.
    pub fn get_added_version(&self) -> Option<VersionId> {
        match self {
            Self::Adopt { version, .. } => Some(*version),
            Self::Replicate { version, .. } => Some(version.id),
            Self::Copies { version, task } => {
                matches!(task.action, CopyAction::Pin { .. }).then_some(version.id)
            }
            _ => None,
        }
    }
}

/// The result of a successful [`Task`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskOutput {
    Done,
    Adopted(LayoutHash),
    /// The segments of each layer that the node serves of a replica, wholly or in part.
    Replicated(Vec<(VersionInfo, RangeSet)>),
    /// The version's remaining publications, and the unconfirmed ones of all versions.
    Publications(BTreeMap<PublicationId, PublicationState>),
    Parts(PartPage),
    Roots(Vec<Hash>),
    Copies(CopyReport),
    /// Describes the node's data of the versions that the catalog has not sealed.
    UnrecordedCopies(Vec<String>),
}

/// The result of a [`Task`].
pub type TaskResult = Result<TaskOutput, CallError>;

/// Consecutive parts of a node, in the order of their file names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartPage {
    pub parts: PartList,
    /// The indexes in `parts` of those that the node has copied for `--appendable`.
    pub preserved_parts: RangeSet,
    pub is_last: bool,
}
