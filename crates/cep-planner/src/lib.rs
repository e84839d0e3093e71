//! Demand index, first-copy flow and dispatcher.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{FileId, Manifest, NodeId, PeerId, Placement, RangeSet, Selection, VersionId};
use cep_messages::dispatch::{Holdings, StageCommand, UploadLoad, WorkerCommand, WorkerReport};
use serde::{Deserialize, Serialize};

/// A command for one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Worker(WorkerCommand),
    Holder(StageCommand),
}

/// The planner's part of a receiver's heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceCells {
    pub lost_cells: RangeSet,
    pub relayed_cells: RangeSet,
}

/// What currently limits a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    None,
    NotReported,
    DownloadLink,
    BusySources,
    FailingSources,
    NoSource,
}

impl std::fmt::Display for Bottleneck {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{self:?}")
    }
}

/// The progress of one request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestStatus {
    pub held_bytes: u64,
    pub assigned_bytes: u64,
    pub source_count: u32,
    pub download_bytes_per_s: u64,
    pub bottleneck: Bottleneck,
}

/// The load of one holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderLoad {
    pub sent_bytes: u64,
    pub assigned_bytes: u64,
    pub first_copy_bytes: u64,
    pub upload_bytes_per_s: u64,
    pub receiver_count: u32,
    pub stage_count: u32,
}

/// The demand for a run of cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionDemand {
    pub first_file: FileId,
    pub first_offset: u64,
    pub waiting_request_count: u32,
    pub relay_count: u32,
}

/// Tunable parameters.
#[derive(Clone, Debug, Default)]
pub struct Settings {}

impl Settings {
    pub fn set(&mut self, name: &str, value: &str) -> Result<(), std::num::ParseFloatError> {
        Ok(())
    }
}

/// The planner of one term.
pub struct Planner {}

impl Planner {
    pub fn new(term: u64) -> Self {
        Self {}
    }
    pub fn with_settings(term: u64, settings: Settings) -> Self {
        Self {}
    }
    pub fn set_version(
        &mut self,
        id: VersionId,
        manifest: Arc<Manifest>,
        placement: Arc<Placement>,
    ) {
    }
    pub fn remove_version(&mut self, id: VersionId) {}
    pub fn add_holder(&mut self, now: Duration, peer: PeerId, node: NodeId, address: SocketAddr) {}
    pub fn handle_holdings(&mut self, now: Duration, peer: PeerId, holdings: &Holdings) {}
    pub fn handle_upload_load(&mut self, now: Duration, peer: PeerId, load: UploadLoad) {}
    pub fn add_worker(
        &mut self,
        now: Duration,
        peer: PeerId,
        address: Option<SocketAddr>,
        version: VersionId,
        selection: Arc<Selection>,
    ) {
    }
    pub fn add_stager(
        &mut self,
        now: Duration,
        peer: PeerId,
        holder: PeerId,
        stage_id: u64,
        version: VersionId,
        selection: Arc<Selection>,
    ) {
    }
    pub fn handle_report(&mut self, now: Duration, peer: PeerId, report: &WorkerReport) {}
    pub fn remove_peer(&mut self, now: Duration, peer: PeerId) {}
    pub fn run_step(&mut self, now: Duration) -> bool {
        false
    }
    pub fn poll_output(&mut self) -> Option<(PeerId, Output)> {
        None
    }
    pub fn poll_timeout(&self) -> Option<Duration> {
        None
    }
    pub fn get_source_cells(&self, peer: PeerId) -> SourceCells {
        SourceCells::default()
    }
    pub fn get_request_status(&self, peer: PeerId) -> Option<RequestStatus> {
        None
    }
    pub fn get_holder_load(&self, peer: PeerId) -> Option<HolderLoad> {
        None
    }
    pub fn get_region_demand(&self, version: VersionId, bucket_count: usize) -> Vec<RegionDemand> {
        Vec::new()
    }
}
