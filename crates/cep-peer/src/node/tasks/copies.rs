//! The tasks that check a node's copies and add pinned ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cep_layout::{NodeId, RangeSet, SegmentId, VersionInfo};
use cep_messages::catalog::RecordPage;
use cep_messages::replication::{CopyReport, ReplicationCall, get_group_keys, get_key_segments};
use cep_store::holder::StagedCopies;
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::{BlockFetcher, RETRY_DELAY, TaskRunner, borrow_records};
use crate::{Error, ErrorKind, catalog};

impl TaskRunner {
    pub(super) async fn check_copies(
        &self,
        version: VersionInfo,
        segments: RangeSet,
        processed_bytes: Arc<AtomicU64>,
    ) -> Result<CopyReport, Error> {
        self.prepare_version(&version).await?;
        let store = self.store.clone();
        self.run_disk_operation(async {}, move |()| {
            for segment in segments.iter().flatten() {
                let byte_count = store.scrub_segment(version.id, segment as SegmentId)?;
                processed_bytes.fetch_add(byte_count, Ordering::Relaxed);
            }
            Ok(store.report_copies(version.id, &segments))
        })
        .await
    }

    /// Returns once the catalog places on this node every segment that the report does not lack.
    pub(super) async fn pin_copies(
        &self,
        version: VersionInfo,
        segments: RangeSet,
        sources: Vec<NodeId>,
        processed_bytes: Arc<AtomicU64>,
    ) -> Result<CopyReport, Error> {
        self.prepare_version(&version).await?;
        let page = catalog::fetch_segment_records(&self.client, version.id, &segments).await?;
        let unplaced = page
            .segments
            .iter()
            .filter(|record| !record.holders.contains(&self.node));
        let unplaced: RangeSet = unplaced
            .map(|record| record.id.into()..u64::from(record.id) + 1)
            .collect();
        let staged = self.stage_copies(page, sources, processed_bytes).await?;
        let (info, copied_bytes) = (version.clone(), staged.count_bytes());
        self.write(move |writer| writer.add_pinned_copies(&info, staged))
            .await?;
        // The version may have been removed during the download.
        self.catalog_changed.notify_one();
        let report = self.store.report_copies(version.id, &segments);
        let served = get_key_segments(&get_group_keys(&segments).subtract(&report.missing_keys));
        let pinned = self.store.list_pinned_segments(version.id);
        self.record_copies(version, served.intersect(&pinned.union(&unplaced)))
            .await?;
        Ok(CopyReport {
            copied_bytes,
            ..report
        })
    }

    /// Records the pinned copies that a crash has kept out of the catalog, or that the catalog lists
    /// under an identity that the node has lost.
    pub(super) async fn record_stored_copies(&self) -> Infallible {
        for id in self.store.list_held_versions() {
            let segments = self.store.list_pinned_segments(id);
            while !segments.is_empty()
                && let Some(version) = self.store.get_version_info(id)
                && let Err(error) = self.record_copies(version, segments.clone()).await
                && error.kind() == ErrorKind::Retry
            {
                sleep(RETRY_DELAY).await;
            }
        }
        std::future::pending().await
    }

    /// Downloads the segments of `page`. No other download starts until the result is dropped.
    async fn stage_copies(
        &self,
        page: RecordPage,
        sources: Vec<NodeId>,
        processed_bytes: Arc<AtomicU64>,
    ) -> Result<StagedCopies, Error> {
        let (store, endpoint) = (self.store.clone(), self.endpoint.clone());
        let (runtime, limiter) = (Handle::current(), self.download_limiter.clone());
        self.run_disk_operation(self.staging_lock.clone().lock_owned(), move |exclusive| {
            let create_fetcher =
                || BlockFetcher::new(endpoint.clone(), runtime.clone(), limiter.clone(), &page);
            store.stage_copies(
                exclusive,
                &borrow_records(&page),
                &sources,
                create_fetcher,
                &processed_bytes,
            )
        })
        .await
    }

    async fn record_copies(&self, version: VersionInfo, segments: RangeSet) -> Result<(), Error> {
        let call = ReplicationCall::RecordCopies {
            version,
            node: self.node,
            segments,
        };
        self.client.call_catalog(call.into()).await.map(drop)
    }
}
