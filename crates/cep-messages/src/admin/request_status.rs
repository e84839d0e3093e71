//! The status of one request.

use std::fmt;

use cep_layout::{Location, NodeId, RequestId};
use serde::{Deserialize, Serialize};

use crate::share::JobName;
use crate::time::UnixSeconds;

/// Where a worker runs, by its own account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerOrigin {
    pub host: String,
    /// The Slurm job, as `JOB` or `ARRAY_TASK`.
    pub job_id: Option<String>,
    /// The job whose share the request uses.
    pub job: JobName,
}

/// A row of the request table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestStatus {
    pub id: RequestId,
    /// The name in the credential that registered it.
    pub owner: String,
    /// `NAME@VERSION`.
    pub version: String,
    pub state: RequestState,
    pub requested_bytes: u64,
    pub registered_at: UnixSeconds,
    pub ended_at: Option<UnixSeconds>,
    /// Present for an active request, on the leader.
    pub progress: Option<RequestProgress>,
    /// Known while the worker of an active request has a session.
    pub location: Option<Location>,
    /// Known to the replicas that have led while its worker was attached.
    pub origin: Option<WorkerOrigin>,
    /// Why the worker has failed. Known to the replica that led at that time.
    pub error: Option<String>,
}

impl RequestStatus {
    /// Returns the worker's host, and its Slurm job or else its job name. Unknown ones are empty.
    pub fn get_host_and_job(&self) -> (&str, &str) {
        self.origin.as_ref().map_or(("", ""), |origin| {
            (
                &origin.host,
                origin.job_id.as_deref().unwrap_or(origin.job.as_str()),
            )
        })
    }

    /// Returns the share of the requested bytes that the worker holds, from 0 to 100. It is
    /// unknown unless the worker has reported to this leader and is still attached.
    pub fn get_done_percent(&self) -> Option<u64> {
        let progress = self.progress.as_ref()?;
        if let Bottleneck::NotReported | Bottleneck::WorkerDetached { .. } = progress.bottleneck {
            return None;
        }
        let held_bytes = u128::from(progress.held_bytes);
        Some(
            (held_bytes * 100)
                .checked_div(self.requested_bytes.into())
                .map_or(100, |percent| percent.min(100) as u64),
        )
    }
}

/// The state of a request's latest incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    Active,
    Complete,
    Unavailable,
    Failed,
    Cancelled,
    /// Its worker did not return in time.
    Abandoned,
    VersionRemoved,
}

impl RequestState {
    /// Every state, in declaration order.
    pub const ALL: [Self; 7] = [
        Self::Active,
        Self::Complete,
        Self::Unavailable,
        Self::Failed,
        Self::Cancelled,
        Self::Abandoned,
        Self::VersionRemoved,
    ];
}

impl fmt::Display for RequestState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Active => "active",
            Self::Complete => "complete",
            Self::Unavailable => "unavailable",
            Self::Failed => "failed",
            Self::Cancelled => "cancelled",
            Self::Abandoned => "abandoned",
            Self::VersionRemoved => "version_removed",
        })
    }
}

/// The leader's view of an active request. The numbers are zero while its worker is detached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestProgress {
    pub held_bytes: u64,
    /// The bytes of its assignments in progress.
    pub assigned_bytes: u64,
    pub source_count: u32,
    pub download_bytes_per_s: u64,
    pub bottleneck: Bottleneck,
}

/// What limits the progress of a request. Its `Display` form is a phrase for the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    None,
    #[default]
    NotReported,
    WorkerDetached {
        seconds: u64,
    },
    /// The worker receives at its highest rate. Rates cannot tell its own link from a share of another.
    DownloadLink,
    /// The uplink or the disk of a node. The planner leaves `name` empty, and the leader sets it.
    Node {
        id: NodeId,
        name: String,
    },
    /// The uplinks of the workers that relay to it.
    Relays,
    /// The link that connects a location, such as a rack, to the rest of the network.
    Location {
        labels: String,
    },
    /// Its assignments are on no saturated link.
    Path,
    /// It has no assignment, because other requests precede it at its sources.
    BusySources,
    FailingSources,
    NoSource,
    Consumer,
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::None => {
                "no bytes are missing; the worker is verifying or synchronizing its output"
            }
            Self::Consumer => "the window of the stream is full; it waits for its consumer",
            Self::NotReported => "the worker has not yet reported to this leader",
            Self::WorkerDetached { seconds } => {
                return write!(
                    formatter,
                    "the worker has been disconnected for {seconds} s"
                );
            }
            Self::DownloadLink => "limited by the worker's disk or link, or a link that it shares",
            Self::Node { name, .. } => {
                return write!(formatter, "limited by the link or disk of node {name:?}");
            }
            Self::Location { labels } => {
                return write!(formatter, "limited by the link of location {labels:?}");
            }
            Self::Relays => "limited by the links of the workers that relay to it",
            Self::Path => "its sources have free capacity; the worker or its network path is slow",
            Self::BusySources => "its sources are busy with other requests",
            Self::FailingSources => "the worker's pulls from its sources are failing",
            Self::NoSource => "some missing bytes have no live source",
        })
    }
}
