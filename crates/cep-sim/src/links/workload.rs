//! The testbed's workload file. Extents are offsets in one flat dataset.

use std::num::NonZeroU64;
use std::time::Duration;

use cep_core::catalog::SealError;
use cep_layout::{Extent, LayoutError, Pattern};
use cep_messages::session::CallError;
use cep_messages::share::{DEFAULT_WEIGHT, JobName, Owner, Share};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::HostIndex;

/// The name of the credential of all peers.
pub(super) const OWNER: &str = "model";

/// A workload that cannot be simulated.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("invalid selection of worker {worker}: {cause}")]
    InvalidSelection { worker: String, cause: LayoutError },
    #[error("fault target {0:?} is neither a node nor \"leader\"")]
    UnknownTarget(String),
    #[error("a node has the rack {0:?}, which is not in `racks`")]
    UnknownRack(String),
    #[error("a worker has the host {0:?}, which is not in `hosts`")]
    UnknownHost(String),
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error("cannot seal the holders' extents: {0}")]
    Seal(#[from] SealError),
    #[error(transparent)]
    Catalog(#[from] CallError),
}

/// Holders, workers and faults, as `bench/testbed/generate.py` writes them.
#[derive(Clone, Debug, Deserialize)]
pub struct Workload {
    pub name: String,
    pub dataset_bytes: u64,
    pub holders: Vec<Node>,
    pub workers: Vec<Node>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub racks: Vec<Rack>,
    #[serde(default)]
    pub hosts: Vec<SharedHost>,
    /// `bench/testbed/compare.py` adds it to its workload files.
    floor: Option<Floor>,
}

#[derive(Clone, Debug, Deserialize)]
struct Floor {
    bound_s: f64,
}

impl Workload {
    /// Iterates in the order of [`HostIndex`].
    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.holders.iter().chain(&self.workers)
    }

    pub fn find_host(&self, id: &str) -> Option<HostIndex> {
        self.iter_nodes().position(|node| node.id == id)
    }

    /// Returns the floor if the file has one, and otherwise the end of the slowest download.
    pub(super) fn get_floor_s(&self) -> f64 {
        let workers = self.workers.iter();
        let ends = workers.map(|worker| worker.start.as_secs_f64() + worker.get_download_s());
        let floor = self.floor.as_ref();
        floor.map_or_else(|| ends.fold(0.0, f64::max), |floor| floor.bound_s)
    }
}

/// The link between a rack and the core.
#[derive(Clone, Debug, Deserialize)]
pub struct Rack {
    pub id: String,
    pub upload_bytes_per_s: NonZeroU64,
    pub download_bytes_per_s: NonZeroU64,
}

/// One link for all workers that name it.
#[derive(Clone, Debug, Deserialize)]
pub struct SharedHost {
    pub id: String,
    pub upload_bytes_per_s: NonZeroU64,
    pub download_bytes_per_s: NonZeroU64,
    pub rack: Option<String>,
}

/// A holder and the bytes that it stores, or a worker and the bytes that it requests.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub id: String,
    pub upload_bytes_per_s: NonZeroU64,
    pub download_bytes_per_s: NonZeroU64,
    #[serde(default, rename = "start_s", deserialize_with = "deserialize_seconds")]
    pub start: Duration,
    #[serde(
        rename = "extents",
        alias = "selection",
        deserialize_with = "deserialize_extent"
    )]
    pub extent: Extent,
    pub rack: Option<String>,
    #[serde(default)]
    pub job: JobName,
    /// The ID of its shared host. See [`Workload::merge_hosts`].
    pub host: Option<String>,
    /// The start and the selection of each successive receiver of a shared host. The last is `extent`.
    #[serde(skip)]
    pub unions: Vec<(Duration, Extent)>,
    /// The start and the selection of each task of that receiver, in the order of their starts.
    #[serde(skip)]
    pub tasks: Vec<(Duration, Extent)>,
}

impl Node {
    pub fn get_share(&self) -> Share {
        Share::new(Owner::new(OWNER, DEFAULT_WEIGHT), &self.job)
    }

    /// Returns the time that the node's download link needs for its extent.
    pub fn get_download_s(&self) -> f64 {
        self.extent.byte_count() as f64 / self.download_bytes_per_s.get() as f64
    }
}

/// The failure of a node, or of the target `leader`.
#[derive(Clone, Debug, Deserialize)]
pub struct Fault {
    #[serde(rename = "at_s", deserialize_with = "deserialize_seconds")]
    pub at: Duration,
    pub action: FaultAction,
    pub target: String,
    /// The time until the target returns. Without one, the fault is permanent.
    pub duration_s: Option<f64>,
}

impl Fault {
    /// Returns [`Duration::MAX`] for a permanent fault.
    pub fn get_duration(&self) -> Duration {
        let duration = self.duration_s.map(Duration::try_from_secs_f64);
        duration.and_then(Result::ok).unwrap_or(Duration::MAX)
    }
}

/// A killed node resets its connections. A paused or partitioned one is only silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultAction {
    Kill,
    Pause,
    Partition,
}

fn deserialize_seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Duration::try_from_secs_f64(f64::deserialize(deserializer)?).map_err(D::Error::custom)
}

fn deserialize_extent<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Extent, D::Error> {
    let parse = |item: Vec<u64>| match item.as_chunks() {
        ([[offset, length], dimensions @ ..], []) => {
            let dimensions: Vec<_> = dimensions.iter().map(|&pair| pair.into()).collect();
            Pattern::new(*offset, *length, dimensions).map_err(D::Error::custom)
        }
        _ => Err(D::Error::invalid_length(
            item.len(),
            &"offset, length, and stride-count pairs",
        )),
    };
    let items = Vec::<Vec<u64>>::deserialize(deserializer)?;
    let patterns: Vec<_> = items.into_iter().map(parse).collect::<Result<_, _>>()?;
    Extent::from_patterns(patterns).map_err(D::Error::custom)
}
