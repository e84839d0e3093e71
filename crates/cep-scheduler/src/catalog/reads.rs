//! Reads of the catalog.
//!
//! A sealed version is immutable, so any replica that has applied it answers from its own state.
//! Every other answer, such as "unknown version", follows a linearizable read.

use cep_core::catalog::{Catalog, SealedVersion, VersionView};
use cep_layout::{Extent, Location, NodeId, SegmentId, VersionId, VersionName};
use cep_messages::catalog::{CatalogReply, NodeContact, RecordPage};
use cep_messages::session::CallError;

use super::{CatalogService, run_blocking};

impl CatalogService {
    pub(super) async fn resolve_paths(
        &self,
        name: &VersionName,
        paths: &[String],
        extent: Option<Extent>,
    ) -> Result<CatalogReply, CallError> {
        let sealed = self.find_sealed(|catalog| catalog.find_view(name)).await?;
        let mut resolution = sealed.resolve_paths(paths, extent)?;
        resolution.modified_at =
            (self.raft).read(|state| state.get_modification_time(&resolution.version));
        if let Some(page) = &mut resolution.records {
            self.add_addresses(page);
        }
        Ok(CatalogReply::Resolved(resolution))
    }

    /// The read is linearizable, so the result is at least as recent as every acknowledged seal.
    pub(super) async fn resolve_latest(
        &self,
        name: &VersionName,
    ) -> Result<CatalogReply, CallError> {
        let info = self.read_linearizably(|catalog| Ok(catalog.resolve_latest(name)?.info));
        info.await?.map(CatalogReply::Sealed)
    }

    pub(super) async fn list_records(
        &self,
        version: VersionId,
        get_page: impl FnOnce(&VersionView) -> RecordPage,
    ) -> Result<CatalogReply, CallError> {
        let mut page = get_page(&self.get_view(version).await?);
        self.add_addresses(&mut page);
        Ok(CatalogReply::Records(page))
    }

    /// After a seal, all holders ask at once, and a page may need a scan of the whole placement. On the
    /// runtime's threads, that would delay heartbeats.
    pub(super) async fn list_node_records(
        &self,
        version: VersionId,
        node: NodeId,
        start: SegmentId,
    ) -> Result<CatalogReply, CallError> {
        let sealed = self.get_sealed(version).await?;
        let _permit = self.listing_permits.acquire().await;
        let mut page = run_blocking(move || sealed.list_node_records(node, start)).await;
        self.add_addresses(&mut page);
        Ok(CatalogReply::Records(page))
    }

    pub(super) async fn list_versions(
        &self,
        after: Option<&VersionName>,
    ) -> Result<CatalogReply, CallError> {
        self.raft.wait_for_read_barrier().await?;
        Ok(CatalogReply::Versions(self.raft.read(|state| {
            let mut versions = state.catalog.list_versions(after);
            for version in &mut versions {
                version.modified_at =
                    (version.sealed.as_ref()).and_then(|info| state.get_modification_time(info));
            }
            versions
        })))
    }

    pub(super) async fn get_node_versions(
        &self,
        versions: &[(VersionId, Option<VersionName>)],
    ) -> Result<CatalogReply, CallError> {
        let states = self.read_linearizably(|catalog| {
            versions
                .iter()
                .map(|(version, name)| catalog.get_node_version(*version, name.as_ref()))
                .collect()
        });
        states.await.map(CatalogReply::NodeVersions)
    }

    pub(super) async fn get_view(&self, version: VersionId) -> Result<VersionView, CallError> {
        self.find_sealed(|catalog| catalog.require_view(version))
            .await
    }

    /// Returns the layer `version`.
    pub(super) async fn get_sealed(&self, version: VersionId) -> Result<SealedVersion, CallError> {
        self.find_sealed(|catalog| catalog.require_sealed(version).cloned())
            .await
    }

    pub(super) async fn read_linearizably<T>(
        &self,
        read: impl FnOnce(&Catalog) -> T,
    ) -> Result<T, CallError> {
        self.raft.wait_for_read_barrier().await?;
        Ok(self.raft.read(|state| read(&state.catalog)))
    }

    async fn find_sealed<T>(
        &self,
        find: impl Fn(&Catalog) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        if self.raft.is_current()
            && let Ok(sealed) = self.raft.read(|state| find(&state.catalog))
        {
            return Ok(sealed);
        }
        self.read_linearizably(&find).await?
    }

    /// Records the `location` of `node` for later pages, if the credential `caller` owns that node.
    pub fn set_node_location(&self, caller: &str, node: NodeId, location: &Location) {
        self.raft.read(|state| {
            let mut locations = self.node_locations.lock();
            if (state.nodes.get(node)).is_some_and(|record| record.owner == caller) {
                locations.insert(node, location.clone());
            }
            if locations.len() > 2 * cep_core::nodes::MAX_NODES {
                locations.retain(|&node, _| state.nodes.get(node).is_some());
            }
        });
    }

    pub(super) fn add_addresses(&self, page: &mut RecordPage) {
        self.raft.read(|state| {
            for &node in page.segments.iter().flat_map(|segment| &segment.holders) {
                if let Some(record) = state.nodes.get(node) {
                    page.holders.entry(node).or_insert_with(|| NodeContact {
                        name: record.name.clone(),
                        address: record.address,
                    });
                }
            }
        });
        let locations = self.node_locations.lock();
        let find_location = |&node| Some((node, locations.get(&node)?.clone()));
        let known = page.holders.keys().filter_map(find_location);
        page.locations = known
            .filter(|(_, location)| *location != Location::default())
            .collect();
    }
}
