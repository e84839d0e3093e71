//! Publications into a sealed version, which become replicas of its segments in each of their layers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use cep_layout::{Lineage, RangeSet, Selection, SelectionItem, VersionId, VersionInfo};
use cep_messages::catalog::{CatalogReply, MAX_RESOLVED_PATH_COUNT, RecordPage};
use cep_messages::publication::PublicationId;
use cep_messages::replication::ReplicationCall;
use cep_session::{Error, catalog};
use cep_store::holder::FetchBlock;
use tokio::time::sleep;

use super::{RETRY_DELAY, TaskRunner, borrow_records};

impl TaskRunner {
    /// Returns the segments of each layer that the node serves from `publication`. It has none until the
    /// publisher has confirmed it, and then repeats its call.
    pub(super) async fn add_replica(
        &self,
        version: VersionInfo,
        publication: PublicationId,
        preserved_segments: BTreeMap<VersionId, RangeSet>,
    ) -> Result<Vec<(VersionInfo, RangeSet)>, Error> {
        if !self
            .write(move |writer| Ok(writer.has_pending_replica(publication)))
            .await?
        {
            self.stage_replica(version, publication, preserved_segments)
                .await?;
        }
        self.has_pending_replica.notify_one();
        self.settle_replica(publication).await
    }

    /// Settles the pending replicas whose publishers have ended without repeating their calls.
    pub(super) async fn settle_replicas_forever(&self) -> Infallible {
        loop {
            match self.settle_pending_replicas().await {
                Ok(0) => self.has_pending_replica.notified().await,
                Ok(_) => {}
                Err(error) => tracing::warn!("cannot add or discard a replica: {error}"),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the number of replicas that were pending.
    async fn settle_pending_replicas(&self) -> Result<usize, Error> {
        let publications = self.write(|writer| writer.list_pending_replicas()).await?;
        let mut result = Ok(publications.len());
        for publication in publications {
            result = self.settle_replica(publication).await.and(result);
        }
        result
    }

    async fn settle_replica(
        &self,
        publication: PublicationId,
    ) -> Result<Vec<(VersionInfo, RangeSet)>, Error> {
        let layers = self
            .write(move |writer| writer.settle_replica(publication))
            .await?;
        for (layer, _) in &layers {
            // The leader's record ends with the publisher's call, which may be interrupted.
            self.records.request_record(layer.id);
            self.holdings_changed.notify_one();
            self.changes.request_comparison(layer.id.into());
        }
        Ok(layers)
    }

    /// Compares `publication` with all layers of `version`, and keeps it as a pending replica.
    async fn stage_replica(
        &self,
        version: VersionInfo,
        publication: PublicationId,
        preserved_segments: BTreeMap<VersionId, RangeSet>,
    ) -> Result<(), Error> {
        let names = self
            .write(move |writer| writer.list_staged_files(publication))
            .await?;
        let entries = catalog::resolve(&self.client, &version.name, &names)
            .await?
            .entries;
        let files = entries
            .into_iter()
            .flatten()
            .filter(|entry| entry.length.is_some());
        let id = version.get_catalog_id();
        let page = match Selection::new(files.map(|file| SelectionItem::new(file.files, None))) {
            Ok(selection) => catalog::fetch_records(&self.client, id, &selection.into()).await?,
            Err(_) => RecordPage::new(version.clone()),
        };
        let page = Arc::new(page);
        let shared_page = page.clone();
        self.write(move |writer| {
            writer.check_staged_files(publication, &borrow_records(&shared_page))
        })
        .await?;
        let pages = match version.lineage {
            Lineage::Root => vec![page],
            _ => self.split_by_layer(id, &page).await?,
        };
        for page in &pages {
            self.prepare_version(&page.version).await?;
        }
        let fetchers = Vec::from_iter(pages.iter().map(|page| self.create_fetcher(page.clone())));
        self.write(move |writer| {
            let layers = pages.iter().zip(fetchers).map(|(page, mut fetcher)| {
                let fetch_block: Box<FetchBlock> =
                    Box::new(move |holders, block| fetcher.fetch_block(holders, block));
                (borrow_records(page), fetch_block)
            });
            writer.stage_replica(publication, layers, &preserved_segments)
        })
        .await
    }

    /// Returns the records that each layer of the child `id` has for the segments in `page`.
    async fn split_by_layer(
        &self,
        id: VersionId,
        page: &RecordPage,
    ) -> Result<Vec<Arc<RecordPage>>, Error> {
        let ids = page.segments.iter().map(|segment| u64::from(segment.id));
        let segments: RangeSet = ids.map(|id| id..id + 1).collect();
        let mut pages = Vec::new();
        for layer in catalog::list_layers(&self.client, Some(id)).await? {
            let (start, end) = match &layer.lineage {
                Lineage::Layer { segments, .. } => (segments.start.into(), segments.end.into()),
                // The catalog ignores the IDs beyond the root's.
                _ => (0, u64::MAX),
            };
            let own_ids = segments
                .iter_within(start..end)
                .map(|run| run.start - start..run.end - start);
            let own_ids: RangeSet = own_ids.collect();
            if own_ids.is_empty() {
                continue;
            }
            let page = catalog::fetch_segment_records(&self.client, layer.id, &own_ids).await?;
            if !page.segments.is_empty() {
                pages.push(Arc::new(page));
            }
        }
        Ok(pages)
    }

    /// Returns the records of those files of `layer` that have one of `names`, and any bytes.
    pub(super) async fn fetch_file_records(
        &self,
        layer: VersionId,
        names: &[String],
    ) -> Result<RecordPage, Error> {
        let mut segments = RangeSet::new();
        for names in names.chunks(MAX_RESOLVED_PATH_COUNT) {
            let call = ReplicationCall::FindSegments {
                version: layer,
                names: names.to_vec(),
            };
            segments.push_shifted(
                &catalog::call_catalog!(self.client, call.into() => Segments),
                0,
            );
        }
        catalog::fetch_segment_records(&self.client, layer, &segments).await
    }
}
