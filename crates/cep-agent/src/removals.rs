//! Removes the blocks of versions that the catalog no longer has.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{SegmentRecord, Selection, SelectionItem, VersionId};
use cep_messages::catalog::{CatalogCall, CatalogReply};
use cep_session::{Error, ErrorKind, SchedulerClient, catalog};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use crate::Host;

/// The interval at which the agent asks whether the versions in its cache still exist.
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// The limit of the versions that one check takes from [`ReadVersions`].
const MAX_READ_VERSION_COUNT: usize = 1024;

/// The catalog IDs of the direct reads since the last check, each with the ID of its chain. The cache
/// knows only the latter, which outlasts the removal of one version. The leader ends other requests.
#[derive(Default)]
pub(crate) struct ReadVersions(Mutex<FxHashMap<VersionId, VersionId>>);

impl ReadVersions {
    pub fn record_read(&self, catalog_id: VersionId, chain: VersionId) {
        let mut chains = self.0.lock();
        if chains.len() < MAX_READ_VERSION_COUNT {
            chains.insert(catalog_id, chain);
        }
    }
}

pub(crate) async fn forget_removed_versions(host: &Host, client: &SchedulerClient) -> Infallible {
    let first_byte = Selection::new([SelectionItem::new(0, Some((0..1).into()))]);
    let (cache, selection) = (&host.cache, Arc::new(first_byte.expect("it has a byte")));
    loop {
        sleep(REMOVAL_CHECK_INTERVAL.mul_f64(rand::random_range(0.5..1.0))).await;
        let chains = std::mem::take(&mut *host.read_versions.0.lock());
        for (catalog_id, chain) in chains {
            let reply = catalog::fetch_records(client, catalog_id, &selection).await;
            if reply.is_err_and(|error| error.kind() == ErrorKind::NotFound) {
                cache.remove_version(chain);
            }
        }
        for (version, cached) in cache.list_versions() {
            let segment = cached.id;
            let reply = client.call_catalog(CatalogCall::GetSegmentRecord { version, segment });
            let records = reply.await.map(|reply| match reply {
                CatalogReply::Records(page) => page.segments,
                _ => Vec::new(),
            });
            if is_removed(&cached, records) {
                cache.remove_version(version);
            }
        }
    }
}

/// Judges the catalog's `records` for the IDs of the `cached` segment. After a restore, the ID of a lost
/// version can belong to another.
fn is_removed(cached: &SegmentRecord, records: Result<Vec<SegmentRecord>, Error>) -> bool {
    match records {
        Ok(records) => records.iter().any(|record| record.root != cached.root),
        Err(error) => {
            if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Retry) {
                tracing::warn!("cannot check whether a cached version exists: {error}");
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
