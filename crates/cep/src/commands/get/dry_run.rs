//! `cep get --dry-run`: sizes a request and checks its holders' leases, without registering it.

use std::collections::BTreeSet;
use std::sync::Arc;

use cep_layout::{NodeId, RangeSet, RequestLayout, SegmentRecord, VersionInfo};
use cep_messages::admin::Overview;
use cep_peer::{Error, ErrorKind, Query, SchedulerClient, Summary, UnavailableRange};
use cep_transport::Config;

use super::json::MAX_UNAVAILABLE_ENTRIES;
use crate::terminal::print_diagnostic;

/// Returns the summary that a transfer of `query` is expected to end with.
pub async fn assess_query(config: &Config, query: &Query) -> Result<Summary, Error> {
    let layout = query.resolve(&SchedulerClient::new(config)?).await?.layout;
    let overview = fetch_overview(config).await?;
    let live_nodes = overview
        .nodes
        .iter()
        .filter(|node| node.is_alive == Some(true));
    let live_nodes: BTreeSet<NodeId> = live_nodes.map(|node| node.id).collect();
    let lost_segments: Vec<&SegmentRecord> = layout
        .segments()
        .iter()
        .filter(|segment| {
            !segment
                .holders
                .iter()
                .any(|holder| live_nodes.contains(holder))
        })
        .collect();
    let lost_bytes: u64 = lost_segments
        .iter()
        .map(|segment| layout.get_selected_extent(segment.id).byte_count())
        .sum();
    if lost_bytes == 0 {
        warn_about_incomplete_copies(&overview, layout.version());
    }
    let requested_bytes = layout.requested_bytes();
    let error = (lost_bytes > 0).then(|| {
        let message =
            format!("{lost_bytes} of {requested_bytes} requested bytes have no live holder");
        Error::new(ErrorKind::Unavailable, message)
    });
    Ok(Summary {
        requested_bytes,
        unavailable: list_ranges(&layout, &lost_segments).into(),
        error,
        ..Summary::default()
    })
}

async fn fetch_overview(config: &Config) -> Result<Overview, Error> {
    let status = cep_peer::get_cluster_status(config).await?;
    let (Some(_), Some(overview)) = (status.leader, status.overview) else {
        return Err(Error::retry(
            "there is no leader, so the liveness of the nodes is unknown",
        ));
    };
    Ok(overview)
}

/// A live holder may have only a part of a segment, or a damaged copy. The status has only the
/// total of such bytes.
fn warn_about_incomplete_copies(overview: &Overview, version: &VersionInfo) {
    let status = overview
        .versions
        .iter()
        .find(|status| status.id == version.id);
    let byte_count = status
        .and_then(|status| status.availability)
        .map_or(0, |availability| availability.unavailable_bytes);
    if byte_count > 0 {
        print_diagnostic(format_args!(
            "warning: up to {byte_count} bytes of {} have no intact copy on a live node, and the \
             request may include some of them",
            version.name
        ));
    }
}

/// Returns the selected bytes of `segments`, sorted and merged. A strided selection can have
/// billions of runs, so only the first [`MAX_UNAVAILABLE_ENTRIES`] are expanded.
fn list_ranges(layout: &RequestLayout, segments: &[&SegmentRecord]) -> Vec<UnavailableRange> {
    let mut ranges = Vec::new();
    for file_segments in segments.chunk_by(|left, right| left.file == right.file) {
        let runs: RangeSet = file_segments
            .iter()
            .flat_map(|segment| {
                layout
                    .get_selected_extent(segment.id)
                    .iter_runs(segment.extent.bounds())
            })
            .take(MAX_UNAVAILABLE_ENTRIES - ranges.len())
            .collect();
        let file: Arc<str> = layout
            .get_file(file_segments[0].file)
            .map_or("", |file| &file.name)
            .into();
        ranges.extend(runs.iter().map(|run| UnavailableRange {
            file: file.clone(),
            offset: run.start,
            length: run.end - run.start,
            reason: "unreachable",
        }));
    }
    ranges
}
