//! `cep get --dry-run`: sizes a request and checks its holders' leases, without registering it.

use std::collections::BTreeSet;

use cep_layout::{NodeId, VersionInfo};
use cep_messages::admin::Overview;
use cep_peer::{
    Error, ErrorKind, Query, SchedulerClient, Summary, UnavailableExtent, UnavailableRanges,
    UnavailableReason,
};
use cep_transport::Config;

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
    let lost_segments = layout.segments().iter().filter(|segment| {
        let mut holders = segment.holders.iter();
        !holders.any(|holder| live_nodes.contains(holder))
    });
    let lost_extents = lost_segments.map(|segment| UnavailableExtent {
        file: segment.file,
        bytes: layout.get_selected_extent(segment.id).clone(),
        reason: UnavailableReason::Unreachable,
    });
    let unavailable = UnavailableRanges::new(&layout, lost_extents);
    let lost_bytes = unavailable.count_bytes();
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
        unavailable,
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
