//! Publications into a sealed version, which become replicas of its segments in each of their layers.

use std::sync::Arc;

use cep_layout::{Lineage, RangeSet, Selection, SelectionItem, VersionId, VersionInfo};
use cep_messages::catalog::{CatalogReply, MAX_RESOLVED_PATH_COUNT, RecordPage};
use cep_messages::publication::PublicationId;
use cep_messages::replication::ReplicationCall;
use cep_session::{Error, catalog};
use cep_store::holder::FetchBlock;

use super::{TaskRunner, borrow_records};

impl TaskRunner {
    /// Returns the segments of each layer that the node serves from `publication`.
    pub(super) async fn add_replica(
        &self,
        version: VersionInfo,
        publication: PublicationId,
    ) -> Result<Vec<(VersionInfo, RangeSet)>, Error> {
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
        if version.lineage == Lineage::Root {
            return Ok(vec![self.bind_replica(page, publication, false).await?]);
        }
        let ids = page.segments.iter().map(|segment| u64::from(segment.id));
        let segments: RangeSet = ids.map(|id| id..id + 1).collect();
        self.write(move |writer| writer.check_staged_files(publication, &borrow_records(&page)))
            .await?;
        let mut added = Vec::new();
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
                added.push(self.bind_replica(page, publication, true).await?);
            }
        }
        Ok(added)
    }

    /// Binds `publication` to the segments of one layer in `page`. Unless it `is_checked`, it may have no others.
    async fn bind_replica(
        &self,
        page: RecordPage,
        publication: PublicationId,
        is_checked: bool,
    ) -> Result<(VersionInfo, RangeSet), Error> {
        let (layer, page) = (page.version.clone(), Arc::new(page));
        let mut fetcher = self.create_fetcher(page.clone());
        let bind = async {
            self.prepare_version(&layer).await?;
            self.write(move |writer| {
                let fetch_block: &mut FetchBlock =
                    &mut |holders, block| fetcher.fetch_block(holders, block);
                match is_checked {
                    true => {
                        writer.add_layer_replica(publication, &borrow_records(&page), fetch_block)
                    }
                    false => writer.add_replica(publication, &borrow_records(&page), fetch_block),
                }
            })
            .await
        };
        let segments = bind.await;
        self.records.defer_record(layer.id);
        self.changes.request_comparison(layer.id.into());
        Ok((layer, segments?))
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
