//! `cep get --dry-run`: sizes a request and asks the leader for its lost bytes, without registering it.
//!
//! The leader knows only cells, so the live holders of lost cells are asked for the exact bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cep_layout::{CellId, LEAF_BYTES, NodeId, RangeSet, RequestLayout, SegmentId, SegmentRecord};
use cep_messages::admin::{
    ATTACHMENT_PERIOD, AdminCall, AdminReply, LostCells, MAX_LOST_RANGES_PER_PAGE,
};
use cep_messages::pull::{Absence, Absences};
use cep_peer::{
    Error, ErrorKind, Holders, Query, ResolvedQuery, SchedulerClient, Summary, UnavailableExtent,
    UnavailableRanges, UnavailableReason, fetch_absences,
};
use cep_transport::{Config, Endpoint};
use tokio::time::{Instant, sleep};

/// The interval at which a provisional loss is checked again.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The wait for all holders' answers. The leader's cells stand for a holder that has not answered.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the summary that a transfer of `query` is expected to end with.
pub async fn assess_query(config: &Config, query: &Query) -> Result<Summary, Error> {
    let client = SchedulerClient::new(config)?;
    let ResolvedQuery {
        layout, holders, ..
    } = query.resolve(&client).await?;
    let deadline = Instant::now() + ATTACHMENT_PERIOD;
    let unavailable = loop {
        let lost = fetch_lost_cells(&client, &layout).await?;
        let absences = query_holders(client.endpoint(), &layout, &holders, &lost).await;
        let unavailable = select_lost_bytes(&layout, &holders, &lost, &absences);
        if unavailable.is_empty() || !lost.is_provisional || Instant::now() >= deadline {
            break unavailable;
        }
        sleep(POLL_INTERVAL).await;
    };
    let (lost_bytes, requested_bytes) = (unavailable.count_bytes(), layout.requested_bytes());
    let error = (lost_bytes > 0).then(|| {
        let message = format!(
            "{lost_bytes} of {requested_bytes} requested bytes have no intact copy on a live node ({}){}",
            unavailable.describe_holders(),
            unavailable.describe_cause()
        );
        Error::new(ErrorKind::Unavailable, message)
    });
    Ok(Summary {
        version: Some(layout.version().name.clone()),
        requested_bytes,
        is_report_confirmed: error.is_some(),
        unavailable,
        error,
        ..Summary::default()
    })
}

/// Returns all pages of the lost cells of the version of `layout` as one.
async fn fetch_lost_cells(
    client: &SchedulerClient,
    layout: &RequestLayout,
) -> Result<LostCells, Error> {
    let (version, mut lost) = (layout.version().get_catalog_id(), LostCells::default());
    loop {
        let start = lost.cells.bounds().map_or(0, |cells| cells.end as CellId);
        let call = AdminCall::ListLostCells { version, start };
        let AdminReply::LostCells(page) = client.call_admin(call).await? else {
            return Err(Error::other(
                "the scheduler's reply is not a list of lost cells",
            ));
        };
        lost = LostCells {
            cells: lost.cells.union(&page.cells),
            dead_holders: page.dead_holders,
            is_provisional: lost.is_provisional || page.is_provisional,
        };
        if page.cells.ranges().len() < MAX_LOST_RANGES_PER_PAGE {
            return Ok(lost);
        }
    }
}

/// Returns the answers of the live holders of the `lost` cells, with leaves sorted by segment.
async fn query_holders(
    endpoint: &Endpoint,
    layout: &RequestLayout,
    holders: &Holders,
    lost: &LostCells,
) -> BTreeMap<NodeId, Absences> {
    let segments = layout.segments().iter();
    let nodes: BTreeSet<_> = segments
        .filter(|segment| !find_lost_offsets(layout, segment, lost).is_empty())
        .flat_map(|segment| segment.holders.iter().copied())
        .filter(|node| lost.dead_holders.binary_search(node).is_err())
        .collect();
    let deadline = Instant::now() + HOLDER_TIMEOUT;
    let addresses = holders
        .iter_addresses()
        .filter(|(node, _)| nodes.contains(node));
    let mut answers =
        fetch_absences(endpoint, addresses.collect(), layout.version().id, deadline).await;
    for absences in answers.values_mut() {
        absences.leaves.sort_by_key(|entry| entry.0);
    }
    answers
}

/// Returns the bytes of `layout` in the `lost` cells that no holder with `absences` serves.
fn select_lost_bytes(
    layout: &RequestLayout,
    holders: &Holders,
    lost: &LostCells,
    absences: &BTreeMap<NodeId, Absences>,
) -> UnavailableRanges {
    let mut extents = Vec::new();
    for segment in layout.segments() {
        let (mut offsets, mut damaged) =
            (find_lost_offsets(layout, segment, lost), RangeSet::new());
        if offsets.is_empty() {
            continue;
        }
        for absences in segment.holders.iter().filter_map(|node| absences.get(node)) {
            offsets = offsets.intersect(&find_absent_offsets(absences, segment.id, None));
            damaged = damaged.union(&find_absent_offsets(
                absences,
                segment.id,
                Some(Absence::Damaged),
            ));
        }
        let is_dead = |holder| lost.dead_holders.binary_search(holder).is_ok();
        let other_reason = if segment.holders.iter().any(is_dead) {
            UnavailableReason::Unreachable
        } else {
            UnavailableReason::Missing
        };
        for (reason, offsets) in [
            (UnavailableReason::Corrupt, offsets.intersect(&damaged)),
            (other_reason, offsets.subtract(&damaged)),
        ] {
            extents.extend(offsets.into_iter().map(|run| UnavailableExtent {
                file: segment.file,
                bytes: layout.get_selected_extent(segment.id).clip(run),
                reason,
                holders: segment.holders.clone(),
            }));
        }
    }
    UnavailableRanges::new(layout, holders, extents)
}

/// Returns the file offsets of the `lost` cells of `segment`.
fn find_lost_offsets(
    layout: &RequestLayout,
    segment: &SegmentRecord,
    lost: &LostCells,
) -> RangeSet {
    let grid = segment.get_cell_grid(layout.version().cell_shift);
    let cells = grid.get_cells();
    let runs = lost.cells.iter_within(cells.start.into()..cells.end.into());
    runs.map(|run| grid.get_offsets(run.start as CellId..run.end as CellId))
        .collect()
}

/// Returns the file offsets of `segment` that are absent for `reason`, or for any.
fn find_absent_offsets(
    absences: &Absences,
    segment: SegmentId,
    reason: Option<Absence>,
) -> RangeSet {
    let has_reason = |actual: &Absence| reason.is_none_or(|expected| *actual == expected);
    if absences
        .segments
        .iter()
        .any(|(reason, ids)| has_reason(reason) && ids.contains(segment.into()))
    {
        return (0..u64::MAX).into();
    }
    let start = absences.leaves.partition_point(|entry| entry.0 < segment);
    absences.leaves[start..]
        .iter()
        .take_while(|entry| entry.0 == segment)
        .filter(|entry| has_reason(&entry.1))
        .flat_map(|entry| entry.2.iter())
        .map(|leaves| {
            leaves.start.saturating_mul(LEAF_BYTES)..leaves.end.saturating_mul(LEAF_BYTES)
        })
        .collect()
}
