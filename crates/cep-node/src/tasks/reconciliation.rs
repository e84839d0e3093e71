//! Keeps the node's versions in step with the catalog.
//!
//! The catalog can go back in time, when the schedulers are restored from a backup. The absence of
//! a version therefore justifies no deletion.

use std::collections::BTreeSet;
use std::path::Path;

use cep_layout::{RangeSet, VersionId, VersionInfo};
use cep_messages::catalog::{CatalogCall, CatalogReply, NodeVersion, Removal};
use cep_session::Error;
use cep_session::catalog::call_catalog;
use cep_store::holder::{HolderError, HolderWriter};

use super::TaskRunner;
use super::changes::Scope;

/// What a reconciliation does if it cannot delete files that no version uses.
#[derive(Clone, Copy)]
enum FailedDeletion {
    Fail,
    /// A drain does not need the space. The next reconciliation of that version tries again.
    Ignore,
}

impl FailedDeletion {
    fn filter_result(self, result: Result<(), HolderError>) -> Result<(), HolderError> {
        match (self, result) {
            (Self::Ignore, Err(error)) => {
                tracing::warn!("draining without the deletion of unused files: {error}");
                Ok(())
            }
            (_, result) => result,
        }
    }
}

impl TaskRunner {
    /// Has the catalog place on this node all that it stores, and describes what it cannot place.
    pub(super) async fn record_for_drain(&self) -> Result<Vec<String>, Error> {
        self.store_policy().await;
        let unsealed = (self.reconcile_scope(Scope::All, None, FailedDeletion::Ignore)).await;
        self.record_stored_copies().await?;
        let orphans = self.write(|writer| writer.list_pinned_orphans()).await?;
        let orphans = orphans.iter().map(|path| describe_lost_copies(path));
        Ok(unsealed?.into_iter().chain(orphans).collect())
    }

    /// Binds the versions in `scope` that were sealed, and removes those that were removed. Frees
    /// the ID `required` for an open version. Describes the data that no drain can copy, because
    /// the catalog has not sealed its version. What fails is requested again.
    pub(super) async fn reconcile_versions(
        &self,
        scope: Scope,
        required: Option<VersionId>,
    ) -> Result<Vec<String>, Error> {
        self.reconcile_scope(scope, required, FailedDeletion::Fail)
            .await
    }

    async fn reconcile_scope(
        &self,
        scope: Scope,
        required: Option<VersionId>,
        failed_deletion: FailedDeletion,
    ) -> Result<Vec<String>, Error> {
        let _exclusive = self.reconciliation_lock.lock().await;
        let orphan_result = self.restore_orphans().await;
        let selected = match &scope {
            Scope::All => None,
            Scope::Versions(versions) => Some(versions.clone()),
        };
        let local = self.write(move |writer| writer.list_versions(selected));
        let local = match local.await {
            Ok(local) => local,
            Err(error) => {
                self.changes.request_comparison(scope);
                return Err(error);
            }
        };
        let ids = Vec::from_iter(local.iter().map(|&(id, _)| id));
        let mut failed = BTreeSet::from_iter(ids.iter().copied());
        let reconcile = async {
            let (mut result, mut descriptions) = (orphan_result, Vec::new());
            let states = self.fetch_states(&local).await?;
            for ((id, bound), state) in local.into_iter().zip(states) {
                let outcome =
                    self.apply_state(id, bound, state, required == Some(id), failed_deletion);
                result = result.and(outcome.await.map(|description| {
                    failed.remove(&id);
                    descriptions.extend(description);
                }));
            }
            result.map(|()| descriptions)
        };
        let result = self.changes.track_call(&ids, reconcile).await;
        result.inspect_err(|_| self.changes.request_comparison(Scope::Versions(failed)))
    }

    /// Makes the files with `id`, which are `bound` to a sealed version if known, follow its `state`.
    async fn apply_state(
        &self,
        id: VersionId,
        bound: Option<VersionInfo>,
        state: NodeVersion,
        is_required: bool,
        failed_deletion: FailedDeletion,
    ) -> Result<Option<String>, Error> {
        match state {
            NodeVersion::Sealed(info) if bound.as_ref().is_none_or(|own| *own == info) => {
                return self.follow_seal(&info).await.map(|()| None);
            }
            NodeVersion::PartlyUnused {
                layer,
                unused_segments,
                freed_segments,
            } if bound.as_ref().is_none_or(|own| *own == layer) => {
                self.follow_seal(&layer).await?;
                self.write(move |writer| {
                    let result = writer.release_segments(&layer, &unused_segments, &freed_segments);
                    failed_deletion.filter_result(result)
                })
                .await?;
                self.holdings_changed.notify_one();
                return Ok(None);
            }
            NodeVersion::Removed(removal, freed) => {
                self.write(move |writer| {
                    apply_removal(writer, id, bound, removal, &freed, failed_deletion)
                })
                .await?;
                self.records.request_deferred(Some(id));
            }
            NodeVersion::Open(_) if is_required => {
                self.write(move |writer| release_bindings(writer, id))
                    .await?;
            }
            NodeVersion::Open(_) | NodeVersion::Unknown => {
                if let Some(info) = bound {
                    warn_of_lost_version(&info);
                }
                let (is_open, chain_end) = match state {
                    NodeVersion::Open(chain_end) => (true, chain_end),
                    _ => (false, None),
                };
                self.store.update_chain_end(id, chain_end);
                if !is_open || chain_end.is_some() {
                    self.changes.record_dependent(id);
                }
                let describe = self.write(move |writer| describe_unsealed(writer, id, is_open));
                return describe.await;
            }
            NodeVersion::Sealed(_) | NodeVersion::PartlyUnused { .. } | NodeVersion::Replaced => {
                self.write(move |writer| writer.release_version(id)).await?;
            }
        }
        // The directory may have contained an orphan, which the next comparison restores.
        self.changes.request_comparison(id.into());
        Ok(None)
    }

    async fn follow_seal(&self, layer: &VersionInfo) -> Result<(), Error> {
        self.store.confirm_layer(layer);
        self.retry_incomplete_record(layer.id);
        self.bind_parts(layer).await
    }

    /// Makes sure that the node has no other sealed version under `id` than `expected`, or none if
    /// the version with that ID is open.
    pub(super) async fn release_version_id(
        &self,
        id: VersionId,
        expected: Option<&VersionInfo>,
    ) -> Result<(), Error> {
        let find_other = || {
            self.store
                .get_version_info(id)
                .filter(|bound| Some(bound) != expected)
        };
        if find_other().is_some()
            || (expected.is_none() && self.write(move |writer| writer.has_bindings(id)).await?)
        {
            self.reconcile_versions(id.into(), expected.is_none().then_some(id))
                .await?;
        }
        match find_other() {
            None => Ok(()),
            Some(VersionInfo { name, .. }) => Err(Error::retry(format_args!(
                "the version with ID {id} was sealed as {name} after the task was issued"
            ))),
        }
    }

    /// Serves the orphaned directories whose versions the catalog has again.
    async fn restore_orphans(&self) -> Result<(), Error> {
        let orphans = self.write(HolderWriter::list_orphans).await?;
        let versions: Vec<_> = orphans
            .iter()
            .map(|(_, info)| (info.id, Some(info.clone())))
            .collect();
        for ((path, info), state) in orphans.into_iter().zip(self.fetch_states(&versions).await?) {
            let id = info.id;
            if let NodeVersion::Sealed(layer) | NodeVersion::PartlyUnused { layer, .. } = state
                && layer == info
            {
                self.write(move |writer| writer.restore_orphan(&path, id))
                    .await?;
                self.records.request_record(id);
                // It may have publications to bind.
                self.changes.request_comparison(id.into());
            }
        }
        Ok(())
    }

    /// Returns the state of each of `versions`, according to a linearizable read.
    async fn fetch_states(
        &self,
        versions: &[(VersionId, Option<VersionInfo>)],
    ) -> Result<Vec<NodeVersion>, Error> {
        if versions.is_empty() {
            return Ok(Vec::new());
        }
        let versions = versions
            .iter()
            .map(|(id, bound)| (*id, bound.as_ref().map(|info| info.name.clone())))
            .collect();
        Ok(call_catalog!(self.client, CatalogCall::GetNodeVersions { versions } => NodeVersions))
    }
}

/// Deletes the files with `id`, which are `bound` to a sealed version if known, provided that
/// `removal` covers all of them.
fn apply_removal(
    writer: &mut HolderWriter,
    id: VersionId,
    bound: Option<VersionInfo>,
    removal: Removal,
    freed_segments: &RangeSet,
    failed_deletion: FailedDeletion,
) -> Result<(), HolderError> {
    if let Some(layer) = &removal.sealed {
        writer.release_segments(layer, freed_segments, freed_segments)?;
    }
    // The files of an open version are unchanged, so its copies of `--appendable` are not the only ones.
    let deletes_copies = removal.deletes_pinned_copies || removal.sealed.is_none();
    let is_same_version = match removal.sealed {
        Some(removed) => bound.is_none_or(|own| own == removed),
        None => !writer.has_bindings(id)?,
    };
    if is_same_version && (deletes_copies || writer.find_pinned_directory(id)?.is_none()) {
        tracing::info!(version = %id, "removing the files of a removed version");
        failed_deletion.filter_result(writer.remove_version(id))
    } else {
        writer.release_version(id)
    }
}

/// Frees `id` unless it has only publications.
fn release_bindings(writer: &mut HolderWriter, id: VersionId) -> Result<(), HolderError> {
    if writer.has_bindings(id)? {
        writer.release_version(id)?;
    }
    Ok(())
}

fn warn_of_lost_version(VersionInfo { id, name, .. }: &VersionInfo) {
    tracing::warn!(%id, "keeping the hashes of {name}, which the catalog has lost");
}

/// Describes the node's data with `id`, whose version is unknown to the catalog or `is_open`.
fn describe_unsealed(
    writer: &HolderWriter,
    id: VersionId,
    is_open: bool,
) -> Result<Option<String>, HolderError> {
    let has_parts = writer.has_unbound_parts(id)?;
    if writer.has_bindings(id)? || has_parts && !is_open {
        return Ok(Some(describe_lost_copies(
            &writer.get_version_directory(id),
        )));
    }
    Ok(has_parts.then(|| {
        format!(
            "it has parts of the open version with ID {id}; seal or remove the open versions that \
             `cep ls` lists"
        )
    }))
}

fn describe_lost_copies(directory: &Path) -> String {
    format!(
        "{directory:?} belongs to a version that the schedulers have lost or removed; restore \
         them from a later backup, or delete that directory if the version is not needed"
    )
}
