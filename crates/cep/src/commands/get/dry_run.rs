//! `cep get --dry-run`: sizes a request and asks the leader for its lost bytes, without registering it.

use std::time::Duration;

use cep_layout::{CellId, RequestLayout};
use cep_messages::admin::{
    ATTACHMENT_PERIOD, AdminCall, AdminReply, LostCells, MAX_LOST_RANGES_PER_PAGE,
};
use cep_peer::{
    Error, ErrorKind, Holders, Query, ResolvedQuery, SchedulerClient, Summary, UnavailableExtent,
    UnavailableRanges, UnavailableReason,
};
use cep_transport::Config;
use tokio::time::{Instant, sleep};

/// The interval at which a provisional loss is checked again.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the summary that a transfer of `query` is expected to end with.
pub async fn assess_query(config: &Config, query: &Query) -> Result<Summary, Error> {
    let client = SchedulerClient::new(config)?;
    let ResolvedQuery {
        layout, holders, ..
    } = query.resolve(&client).await?;
    let deadline = Instant::now() + ATTACHMENT_PERIOD;
    let unavailable = loop {
        let lost = fetch_lost_cells(&client, &layout).await?;
        let unavailable = select_lost_bytes(&layout, &holders, &lost);
        if unavailable.is_empty() || !lost.is_provisional || Instant::now() >= deadline {
            break unavailable;
        }
        sleep(POLL_INTERVAL).await;
    };
    let (lost_bytes, requested_bytes) = (unavailable.count_bytes(), layout.requested_bytes());
    let error = (lost_bytes > 0).then(|| {
        let message = format!(
            "{lost_bytes} of {requested_bytes} requested bytes have no intact copy on a live node ({})",
 unavailable.describe_holders()
        );
        Error::new(ErrorKind::Unavailable, message)
    });
    Ok(Summary {
        requested_bytes,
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
    let (version, mut lost) = (layout.version().id, LostCells::default());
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

/// Returns the bytes of `layout` in the `lost` cells. The leader cannot tell a missing copy from a
/// corrupt one.
fn select_lost_bytes(
    layout: &RequestLayout,
    holders: &Holders,
    lost: &LostCells,
) -> UnavailableRanges {
    let extents = layout.segments().iter().flat_map(|segment| {
        let is_dead = |holder| lost.dead_holders.binary_search(holder).is_ok();
        let reason = if segment.holders.iter().any(is_dead) {
            UnavailableReason::Unreachable
        } else {
            UnavailableReason::Missing
        };
        let grid = segment.get_cell_grid(layout.version().cell_shift);
        let cells = grid.get_cells();
        let runs = lost.cells.iter_within(cells.start.into()..cells.end.into());
        runs.map(move |run| {
            let offsets = grid.get_offsets(run.start as CellId..run.end as CellId);
            UnavailableExtent {
                file: segment.file,
                bytes: layout.get_selected_extent(segment.id).clip(offsets),
                reason,
                holders: segment.holders.clone(),
            }
        })
    });
    UnavailableRanges::new(layout, holders, extents)
}
