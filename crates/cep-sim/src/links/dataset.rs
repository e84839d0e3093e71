//! A workload's dataset as a sealed version, and what its holders and workers tell the leader.

use std::sync::Arc;

use cep_core::catalog::{Inventory, SealedVersion};
use cep_layout::{
    Extent, FileId, LayoutError, NodeId, RangeSet, RecordCursor, RequestId, RequestLayout,
    Selection, SelectionItem,
};
use cep_messages::dispatch::Holdings;
use cep_messages::publication::PartSummary;
use cep_messages::session::{
    HolderRegistration, HolderReport, Registration, Report, WorkerRegistration,
};
use rayon::prelude::*;

use super::ids::get_address;
use super::seal::{Log, ROOT, VERSION};
use super::{HostIndex, Node, Workload, WorkloadError};

/// The sealed version. Holder `i` of the workload has `NodeId(i)`.
pub struct Dataset {
    pub version: SealedVersion,
    /// The size of the log entries that sealed the version.
    pub log_bytes: u64,
    pub(super) log: Log,
    /// The segments of each holder.
    pub(super) holdings: Vec<RangeSet>,
    /// The flat offset of each file, and then the end of the dataset.
    file_starts: Vec<u64>,
}

impl Dataset {
    /// Seals the holders' extents as files that start at the ascending `file_starts`, from 0 on.
    pub fn seal(workload: &Workload, mut file_starts: Vec<u64>) -> Result<Self, WorkloadError> {
        file_starts.push(workload.dataset_bytes);
        let inventories = (0..).zip(&workload.holders).map(|(index, holder)| {
            let parts = list_parts(&file_starts, &holder.extent)?;
            Ok(Inventory::new(NodeId(index), holder.id.clone(), parts))
        });
        let inventories = inventories.collect::<Result<_, LayoutError>>()?;
        let mut log = Log::default();
        let version = log.seal_version("ocean@v1".parse()?, inventories)?;
        let mut holdings = vec![RangeSet::new(); workload.holders.len()];
        for segment in 0..version.manifest.segment_count() {
            for node in version.placement.get_holders(segment) {
                holdings[node.0 as usize].push(segment.into()..u64::from(segment) + 1);
            }
        }
        Ok(Self {
            version,
            log_bytes: log.byte_count,
            log,
            holdings,
            file_starts,
        })
    }

    /// Returns the registration of each host.
    pub fn list_registrations(
        &self,
        workload: &Workload,
    ) -> Result<Vec<Registration>, WorkloadError> {
        let register_node = |(host, node): (HostIndex, &Node)| {
            if host < workload.holders.len() {
                return Ok(Registration::Holder(HolderRegistration {
                    node: NodeId(host as u64),
                    name: node.id.clone(),
                    address: get_address(host),
                }));
            }
            Ok(Registration::Worker(WorkerRegistration {
                job: node.job.clone(),
                request: RequestId(host as u64),
                version: VERSION,
                selection: self.build_selection(node, &node.extent)?,
                address: Some(get_address(host)),
                is_delegated: false,
            }))
        };
        let nodes = workload.holders.par_iter().chain(&workload.workers);
        nodes.enumerate().map(register_node).collect()
    }

    pub(super) fn build_selection(
        &self,
        worker: &Node,
        extent: &Extent,
    ) -> Result<Arc<Selection>, WorkloadError> {
        let selection = split_by_file(&self.file_starts, extent).and_then(Selection::new);
        selection.map(Arc::new).map_err(|cause| {
            let worker = worker.id.clone();
            WorkloadError::InvalidSelection { worker, cause }
        })
    }

    /// Returns the report with which `holder` starts a session.
    pub fn create_holdings_report(&self, holder: HostIndex) -> Report {
        let holdings = Holdings::new(VERSION, self.holdings[holder].clone());
        Report::Holder(HolderReport::Holdings(holdings.into()))
    }

    pub(super) fn build_layout(&self, selection: Arc<Selection>) -> RequestLayout {
        let SealedVersion {
            info,
            manifest,
            placement,
            ..
        } = &self.version;
        let records =
            manifest.list_records(placement, &selection, RecordCursor::default(), usize::MAX);
        RequestLayout::new(info.clone(), selection, records.files, records.segments)
            .expect("the records match the selection")
    }
}

/// Returns the part of each file that the flat offsets `extent` touch.
fn list_parts(file_starts: &[u64], extent: &Extent) -> Result<Vec<PartSummary>, LayoutError> {
    let items = split_by_file(file_starts, extent)?;
    let files = items
        .iter()
        .flat_map(|item| item.files.iter().map(move |file| (file as usize, item)));
    let parts = files.map(|(file, item)| {
        let file_length = file_starts[file + 1] - file_starts[file];
        let name = format!("ocean/{:05}/chunk-{:03}.bin", file / 1000, file % 1000);
        PartSummary {
            name,
            file_length,
            extent: item.get_extent().clip(0..file_length),
            root: ROOT,
        }
    });
    Ok(parts.collect())
}

fn split_by_file(file_starts: &[u64], extent: &Extent) -> Result<Vec<SelectionItem>, LayoutError> {
    let (end, length) = (extent.bounds().end, file_starts[file_starts.len() - 1]);
    if end > length {
        return Err(LayoutError::PastEnd {
            file: "dataset".to_owned(),
            end,
            length,
        });
    }
    let find_file = |offset| file_starts.partition_point(|&start| start <= offset) - 1;
    let (mut items, mut position) = (Vec::<SelectionItem>::new(), 0);
    while let Some(run) = extent.find_run(position) {
        let (file, end_file) = (find_file(run.start), find_file(run.end));
        let start = file_starts[file];
        if run.start == start && end_file > file {
            items.push(SelectionItem::new(file as FileId..end_file as FileId, None));
            position = file_starts[end_file];
        } else {
            position = file_starts[file + 1];
            let in_file = extent.clip(start..position).with_start(run.start - start)?;
            let item = SelectionItem::new(file as FileId, Some(in_file));
            // Merging at once keeps the memory of a request for 300,000 equal files small.
            match items.last_mut() {
                Some(last)
                    if last.files.first + last.files.count == item.files.first
                        && last.extent == item.extent =>
                {
                    last.files.count += 1;
                }
                _ => items.push(item),
            }
        }
    }
    Ok(items)
}
