//! The record of a run: one timestamped JSON line per request, answer, fault and observation.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::dataset::Version;
use super::network::Traffic;
use super::output::OutputStatus;
use super::ranges::Selection;
use super::stream::{StreamOptions, StreamOutput};

/// An event and its time in seconds since the Unix epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub time_s: f64,
    #[serde(flatten)]
    pub event: Event,
}

/// Something that the checker did or observed. An attempt is one run of `cep get`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The names of the scheduler replicas.
    Schedulers(Vec<String>),
    /// The hosts that share a machine. A fault that names the machine applies to all of them.
    Machine {
        name: String,
        hosts: Vec<String>,
    },
    /// A version and its placement.
    Version(Version),
    /// `cep publish` has succeeded.
    Published {
        holder: String,
    },
    /// `cep seal` has succeeded.
    Sealed {
        version: String,
    },
    Request(Request),
    /// `is_duplicate` marks a second process on an output that is in use.
    AttemptStarted {
        attempt: String,
        request: String,
        is_duplicate: bool,
        #[serde(default)]
        client: Client,
    },
    /// A line that `cep get --json` printed.
    Line {
        attempt: String,
        line: Line,
    },
    /// The interface counters of the worker, from the start of the attempt until its answer.
    Traffic {
        attempt: String,
        traffic: Traffic,
    },
    /// The attempt's process has a socket to the holder `peer` for the first time. The record has
    /// the time of the last observation without one.
    FirstConnection {
        attempt: String,
        peer: String,
    },
    AttemptEnded {
        attempt: String,
        exit: Exit,
    },
    OutputChecked {
        request: String,
        status: OutputStatus,
    },
    /// The consumer of a stream has reached the end of file.
    StreamEnded {
        attempt: String,
        output: StreamOutput,
    },
    /// A read through `cep mount` or `cep gateway` has returned.
    FileRead(FileRead),
    FaultStarted(Fault),
    FaultEnded {
        fault: String,
    },
    /// The IDs that a `cep requests`, started at `start_s`, has listed.
    Audit {
        start_s: f64,
        request_ids: BTreeSet<String>,
    },
    /// The time that a `cep status` took.
    Status {
        duration_s: f64,
    },
    /// A process crashed, printed a malformed line, or failed an operation that had to succeed.
    Malfunction(String),
    /// The cumulative resource usage of a scheduler process.
    Usage {
        host: String,
        cpu_s: f64,
        peak_rss_bytes: u64,
    },
    /// The time from killing the leader until `cep status` named another.
    Failover {
        duration_s: f64,
    },
}

/// One read of a version's only file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRead {
    pub host: String,
    pub version: String,
    pub range: std::ops::Range<u64>,
    pub start_s: f64,
    pub outcome: FileReadOutcome,
    /// For a mount without `--wait-for-holders`: when it has reported that this read waits.
    #[serde(default)]
    pub report_times_s: Option<Vec<f64>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileReadOutcome {
    Correct,
    /// `EIO` or status 503.
    Failed,
    /// The read was still waiting when its mount was terminated.
    Abandoned,
    /// Any other bytes or error.
    Wrong(String),
}

/// The interface through which an attempt runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Client {
    #[default]
    CommandLine,
    /// A download or a stream.
    PythonDownload,
    /// A read into memory.
    PythonRead,
}

/// What a worker asks for. Every attempt of a request uses the same output path.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Request {
    pub name: String,
    pub host: String,
    pub version: String,
    pub selection: Selection,
    /// Whether `--allow-partial` is passed.
    pub allows_partial: bool,
    /// Whether `--wait-for-holders` is passed, with a duration that exceeds every fault.
    pub waits_for_holders: bool,
    /// Whether no other answer than `complete` is allowed, whatever the recorded faults allow.
    pub must_complete: bool,
    /// Present for an ordered stream. It has no saved state, so each attempt starts anew.
    pub stream: Option<StreamOptions>,
}

impl Request {
    /// Returns the selection that the client is given, which includes the skipped bytes.
    pub fn build_client_selection(&self) -> Selection {
        let skip_bytes = self.stream.map_or(0, |stream| stream.skip_bytes);
        let skipped = (skip_bytes > 0).then(|| vec![0, skip_bytes]);
        self.selection.iter().cloned().chain(skipped).collect()
    }
}

/// The documented fields of a line of `cep get --json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event: Option<String>,
    /// Present only in the final line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub durable_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requested_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub received_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resumed_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relayed_bytes: Option<u64>,
    /// The responses to the direct pulls of a Python call. They include proofs and corrupt blocks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub direct_wire_bytes: Option<u64>,
    /// The cause of a `stalled` event.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The holders that a `stalled` event or a report concerns.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nodes: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unavailable: Vec<UnavailableRange>,
    /// Whether the loss in an `unavailable` event is a fact.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub confirmed: Option<bool>,
}

/// An entry of the `unavailable` list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnavailableRange {
    pub file: String,
    pub offset: u64,
    pub length: u64,
    pub reason: String,
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Status(i32),
    /// A signal that the checker did not send.
    Signal(i32),
    /// The checker ended the process, as a fault or to stop it from lingering.
    Killed,
    /// The process gave no answer in time.
    Timeout,
}

/// An injected or observed fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub id: String,
    /// The name under which the fault is counted.
    pub kind: String,
    /// A host, a machine, a request or a version.
    pub target: String,
    pub effect: Effect,
}

/// What a fault entitles the product to do. The checker reads this, and not the fault's kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// The host is dead or isolated, or has lost its disk.
    Down,
    /// The host's process is stopped.
    Paused,
    /// The host and the named host or machine cannot reach each other.
    CutFrom(String),
    /// The holder's copy of these ranges is wrong or missing.
    DataDamaged {
        version: String,
        selection: Selection,
    },
    /// The holder's reads of this version's files block.
    FileBlocked { version: String },
    /// The holder's reads of all published files block.
    DiskBlocked,
    /// The holder is live but slow.
    Slow,
    /// The host's process is short of CPU time, or its link is congested.
    Overloaded,
    /// The host receives small packets, but no large ones.
    LargePacketsLost,
    /// The request's saved state is damaged.
    StateDamaged,
    /// The request's completed output is damaged.
    OutputDamaged,
    /// The request's file system is full.
    DiskFull,
    /// The request is cancelled with `cep cancel`.
    Cancelled,
    /// The version is removed with `cep rm`.
    Removed,
    /// The consumer of the request's stream does not read.
    ConsumerBlocked,
    /// The request's credential is revoked, or is no reader of its dataset.
    Revoked,
    /// Nothing may change.
    Harmless,
}

/// Returns the seconds since the Unix epoch.
pub fn get_time() -> f64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs_f64()
}

/// Reads a record file. A last line without a newline is the remainder of a crash, and is skipped.
pub fn read_records(path: &Path) -> anyhow::Result<Vec<Record>> {
    let text = fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
    text.split_inclusive('\n')
        .filter(|line| line.ends_with('\n'))
        .map(|line| serde_json::from_str(line).with_context(|| format!("invalid record {line}")))
        .collect()
}

/// Appends records to a file, from any thread.
#[derive(Clone)]
pub struct Recorder {
    file: Arc<File>,
    id_prefix: String,
    id_count: Arc<AtomicU64>,
}

impl Recorder {
    /// Opens `path` for appending. `id_prefix` must be unique among the recorders of a run.
    pub fn open(path: &Path, id_prefix: String) -> anyhow::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        Ok(Self {
            file: Arc::new(file),
            id_prefix,
            id_count: Arc::default(),
        })
    }

    /// Returns a name that is unique in the run.
    pub fn create_id(&self, label: &str) -> String {
        let index = self.id_count.fetch_add(1, Ordering::Relaxed);
        format!("{}{label}{index}", self.id_prefix)
    }

    /// Records `event` at the current time.
    pub fn record(&self, event: Event) {
        self.record_at(get_time(), event);
    }

    /// Records `event` at `time_s`. Panics on failure, since an incomplete record proves nothing.
    pub fn record_at(&self, time_s: f64, event: Event) {
        let mut line = serde_json::to_vec(&Record { time_s, event }).expect("events serialize");
        line.push(b'\n');
        self.file
            .as_ref()
            .write_all(&line)
            .expect("the record file is writable");
    }

    /// Records the start of a fault, which ends when the result is dropped.
    pub fn begin_fault(&self, kind: &str, target: &str, effect: Effect) -> ActiveFault {
        self.begin_fault_at(get_time(), kind, target, effect)
    }

    /// Like `begin_fault`, for a fault that began at `time_s`.
    pub fn begin_fault_at(
        &self,
        time_s: f64,
        kind: &str,
        target: &str,
        effect: Effect,
    ) -> ActiveFault {
        let id = self.create_id("fault");
        let fault = Fault {
            id: id.clone(),
            kind: kind.into(),
            target: target.into(),
            effect,
        };
        self.record_at(time_s, Event::FaultStarted(fault));
        ActiveFault {
            recorder: self.clone(),
            id,
        }
    }
}

/// Records the end of a fault when dropped.
pub struct ActiveFault {
    recorder: Recorder,
    id: String,
}

impl Drop for ActiveFault {
    fn drop(&mut self) {
        self.recorder.record(Event::FaultEnded {
            fault: self.id.clone(),
        });
    }
}
