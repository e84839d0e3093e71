//! Removes the blocks of versions that the catalog no longer has.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{SegmentRecord, Selection, SelectionItem};
use cep_messages::catalog::{CatalogCall, CatalogReply};
use cep_session::{Error, ErrorKind, SchedulerClient, catalog};
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::host::Host;

/// The interval at which the agent asks without an announced removal. That finds the versions that a
/// restore has lost, and those that were read after their removal.
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// The least time between two checks.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// The limit of the unanswered queries. They overlap behind a slow link.
const MAX_QUERY_COUNT: usize = 16;

pub(crate) async fn forget_removed_versions(host: &Host, client: &SchedulerClient) -> Infallible {
    let first_byte = Selection::new([SelectionItem::new(0, Some((0..1).into()))]);
    let (cache, selection) = (&host.cache, &Arc::new(first_byte.expect("it has a byte")));
    let check_read_version = |(catalog_id, chain)| async move {
        let reply = catalog::fetch_records(client, catalog_id, selection).await;
        if reply.is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            cache.remove_version(chain);
        }
    };
    let check_cached_version = |(version, cached): (_, SegmentRecord)| async move {
        let segment = cached.id;
        let reply = client.call_catalog(CatalogCall::GetSegmentRecord { version, segment });
        let records = reply.await.map(|reply| match reply {
            CatalogReply::Records(page) => page.segments,
            _ => Vec::new(),
        });
        if is_removed(&cached, records) {
            cache.remove_version(version);
        }
    };
    let mut removals = client.endpoint().watch_removals();
    loop {
        sleep(MIN_CHECK_INTERVAL).await;
        let interval =
            (REMOVAL_CHECK_INTERVAL - MIN_CHECK_INTERVAL).mul_f64(rand::random_range(0.5..1.0));
        let _ = timeout(interval, removals.changed()).await;
        let read = stream::iter(host.read_versions.take_chains());
        tokio::join!(
            read.for_each_concurrent(MAX_QUERY_COUNT, check_read_version),
            stream::iter(cache.list_versions())
                .for_each_concurrent(MAX_QUERY_COUNT, check_cached_version),
        );
    }
}

/// Judges the catalog's `records` for the IDs of the `cached` segment. After a restore, the ID of a lost
/// version can belong to another.
fn is_removed(cached: &SegmentRecord, records: Result<Vec<SegmentRecord>, Error>) -> bool {
    match records {
        Ok(records) => records.iter().any(|record| record.root != cached.root),
        Err(error) => {
            if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Retry) {
                // The agent's own credential need not be a reader. It is told only of a removal.
                tracing::debug!("cannot check whether a cached version exists: {error}");
            }
            error.kind() == ErrorKind::NotFound
        }
    }
}

#[test]
fn a_version_is_removed_if_its_id_is_unknown_or_has_other_content() {
    let create_record = |root| SegmentRecord {
        id: 0,
        file: 0,
        extent: (0..1000).into(),
        root: [root; 32],
        first_cell: 0,
        holders: Vec::new(),
    };
    let replies = [
        Ok(vec![create_record(1)]),
        Ok(vec![create_record(2)]),
        Err(Error::new(ErrorKind::NotFound, "no such version")),
        Err(Error::retry("no leader")),
    ];
    let actual = replies.map(|reply| is_removed(&create_record(1), reply));
    assert_eq!(actual, [false, true, true, false]);
}
