//! The settings of datasets, and the log entries of automatic repair. See `journal/automatic-repair.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, VersionId};
use serde::{Deserialize, Serialize};

/// The limit of [`DatasetSettings::copy_count`].
pub const MAX_COPY_COUNT: u32 = 8;
pub const DEFAULT_REPAIR_DELAY: Duration = Duration::from_secs(600);
/// The nodes of one outage fall silent within this time, so that it is recognized before any repair.
pub const MIN_REPAIR_DELAY: Duration = Duration::from_secs(1);

/// What applies to all versions with one `NAME`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetSettings {
    /// The number of copies that the leader maintains. Without one, it adds and deletes none.
    pub copy_count: Option<u32>,
    /// How long the copies of a dead node still count.
    pub repair_delay: Duration,
}

impl Default for DatasetSettings {
    fn default() -> Self {
        Self {
            copy_count: None,
            repair_delay: DEFAULT_REPAIR_DELAY,
        }
    }
}

/// New values for some fields of [`DatasetSettings`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SettingsChange {
    pub copy_count: Option<Option<u32>>,
    pub repair_delay: Option<Duration>,
}

/// The pinned copies that one task has stored in one file, which is the unit of their deletion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedBinding {
    pub number: u64,
    pub segments: RangeSet,
}

/// A binding that automatic repair has made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairCopy {
    pub version: VersionId,
    pub node: NodeId,
    pub binding: PinnedBinding,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairCommand {
    ChangeSettings {
        dataset: String,
        change: SettingsChange,
    },
    /// Replaces the times for which nodes have been dead, so that the next leader continues them.
    SetDeadTimes(BTreeMap<NodeId, Duration>),
    RecordCopy(RepairCopy),
    /// Removes `copy` from the placement, after which its node may delete it. Each of its bytes has
    /// been hashed on `copy_count` of `witnesses`, after `deletion_count` earlier deletions.
    ReleaseCopy {
        copy: RepairCopy,
        witnesses: Vec<NodeId>,
        copy_count: u32,
        deletion_count: u64,
    },
    /// Records that the node no longer has the binding.
    ForgetCopy(RepairCopy),
}

/// What the leader's repair has done since its process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RepairStatus {
    pub copied_bytes: u64,
    pub deleted_bytes: u64,
    /// The dead nodes that are not repaired, because so many have failed together.
    pub suspended_node_count: u64,
}
