//! The seal coordinator.
//!
//! It logs its start, collects the parts of all nodes, has them compute the roots at the cuts, uploads
//! the manifest to the log and commits its digest. Nothing is visible before that commit, so after a
//! leader change the caller simply repeats the call.

use std::sync::Arc;

use cep_core::catalog::{
    Assembly, Catalog, InheritedFiles, Inventory, OpenChild, OpenVersion, SealError, SealedContent,
    SharedChain,
};
use cep_layout::{
    Extent, Hash, MAX_MANIFEST_PIECE_BYTES, Manifest, NodeId, PartOrder, VersionId, VersionInfo,
    VersionName,
};
use cep_messages::catalog::{CatalogCommand, CatalogReply, ChildSeal, SealId, SealOptions};
use cep_messages::publication::{PartIndex, Task, TaskOutput};
use cep_messages::session::CallError;
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;

use super::inventory::{PublicationStates, describe_failure};
use super::{CatalogService, TaskError};

/// A task for roots ends with the extent that exceeds this size.
const ROOT_QUERY_BYTES: usize = 1 << 20;
/// The manifest chunks in flight. Few, so that the registrations of workers pass between them.
const CONCURRENT_CHUNK_COUNT: usize = 4;

impl CatalogService {
    /// Seals the version unless it is sealed, and waits until its running holders serve it.
    pub(super) async fn seal(
        &self,
        name: &VersionName,
        seal: SealId,
        options: SealOptions,
    ) -> Result<VersionInfo, CallError> {
        let info = self.commit_seal(name, seal, options).await?;
        if !options.is_dry_run {
            self.wait_until_served(&info).await?;
        }
        Ok(info)
    }

    /// Waits until the running holders serve the sealed version `info`, unless it has been removed since.
    pub(super) async fn wait_until_served(&self, info: &VersionInfo) -> Result<(), CallError> {
        let find_layer = |catalog: &Catalog| catalog.get_sealed(info.get_catalog_id()).cloned();
        let Some(layer) = self.raft.read(|state| find_layer(&state.catalog)) else {
            return Ok(());
        };
        let name = &info.name;
        let holders = layer.placement.list_holders();
        let results = join_all(
            holders
                .into_iter()
                .map(|node| self.wait_until_bound(node, &layer.info)),
        );
        match SealError::collect_results(results.await) {
            Ok(_) => Ok(()),
            Err(error) => Err(CallError::Failed(format!(
                "version {name} is sealed, but not every holder serves it: {error}. A node keeps \
                 trying; remove the cause, and run the command again to confirm"
            ))),
        }
    }

    async fn commit_seal(
        &self,
        name: &VersionName,
        seal: SealId,
        options: SealOptions,
    ) -> Result<VersionInfo, CallError> {
        let _no_publication = self.lock_for_seal(name, seal).await;
        let lookup = self.read_linearizably(|catalog| {
            let version = catalog.find_version(name)?;
            Ok((version, catalog.get_open(version).cloned()))
        });
        let (version, open) = lookup.await??;
        let Some(open) = open else {
            let info = self.get_view(version).await?.info;
            let totals = SealError::check_totals(info.file_count.into(), info.byte_count, options);
            totals.map_err(|error| {
                CallError::Invalid(format!("version {name} is already sealed, and {error}"))
            })?;
            return Ok(info);
        };
        // This check needs no node, so a seal that comes too early fails at once.
        let adopted = open.runs.values().flat_map(|runs| runs.iter_adopted());
        let parts: Vec<_> = adopted.filter_map(|run| run.part).collect();
        open.check_numbered_parts(&parts)
            .map_err(|error| describe_failure(name, error))?;

        self.propose_step(CatalogCommand::StartSeal { version, seal })
            .await?;
        let result = self.seal_publications(version, options).await;
        let needs_end = match &result {
            Ok(_) => options.is_dry_run,
            Err(error) => !matches!(error, CallError::Retry(_)),
        };
        if needs_end {
            self.propose_step(CatalogCommand::EndSeal(seal)).await?;
        }
        result
    }

    /// Seals the publications of `version`, to which a running seal keeps the log from adding.
    async fn seal_publications(
        &self,
        version: VersionId,
        options: SealOptions,
    ) -> Result<VersionInfo, CallError> {
        let (open, parent) = self.raft.read(|state| {
            let open = state.catalog.require_open(version).cloned();
            open.map(|open| (open, state.catalog.find_open_child(version)))
        })?;
        let name = &open.name;
        let assemble = async |order| {
            let (inventories, publications) =
                self.collect_inventories(version, &open, options).await?;
            let totals = parent.is_none().then_some(options);
            let content = self.assemble_content(version, &open, inventories, totals, order);
            let content = content
                .await
                .map_err(|error| describe_failure(name, error))?;
            let (mut info, mut child) = (
                content.manifest.get_version_info(version, name.clone()),
                None,
            );
            if let Some(parent) = parent.clone() {
                let inherited = (self.raft).read(|state| {
                    state
                        .catalog
                        .list_inherited_files(version, &open, &publications)
                });
                let (service, layer) = (self.clone(), content.clone());
                let prepare = move || {
                    let get_label = |node| service.get_node_label(node);
                    let segments =
                        inherited.compare_layer((&parent.0, &parent.1), &layer, get_label)?;
                    let is_included = |id| publications.contains_key(&id);
                    let spared = inherited.list_spared_segments(
                        (&parent.0, &parent.1),
                        is_included,
                        &layer.manifest,
                    );
                    prepare_child(parent, &publications, &inherited, &layer.manifest, options)
                        .map(|seal| (seal, segments, spared))
                };
                let result = run_blocking(prepare).await;
                let (seal, segments, spared) =
                    result.map_err(|error| describe_failure(name, error))?;
                self.check_spared_segments(name, spared).await?;
                if !segments.is_empty() && !options.is_dry_run {
                    let command = CatalogCommand::RecordRepublishedSegments { version, segments };
                    self.propose_step(command).await?;
                }
                (info.digest, info.file_count, info.byte_count) =
                    (seal.digest, seal.file_count, seal.byte_count);
                child = Some(seal);
            }
            Ok::<_, CallError>((info, content, child))
        };
        let check_name_reuse = |info: &VersionInfo| {
            self.raft
                .read(|state| state.catalog.check_name_reuse(name, &info.digest))
        };
        let (mut info, mut content, mut child) = assemble(PartOrder::Canonical).await?;
        if check_name_reuse(&info).is_err() {
            // An earlier release may have sealed the same parts under this name.
            (info, content, child) = assemble(PartOrder::Given).await?;
            check_name_reuse(&info)?;
        }
        if options.is_dry_run {
            return Ok(info);
        }
        let info = self.commit_content(version, &open, content, child).await?;
        tracing::info!(version = %name, info.file_count, info.byte_count, "sealed");
        Ok(info)
    }

    async fn assemble_content(
        &self,
        version: VersionId,
        open: &OpenVersion,
        inventories: Vec<Inventory>,
        options: Option<SealOptions>,
        order: PartOrder,
    ) -> Result<SealedContent, SealError> {
        tracing::debug!(version = %open.name, node_count = inventories.len(), "cutting the parts");
        let assembly =
            run_blocking(move || Assembly::with_order(inventories, options, order)).await?;
        tracing::debug!(version = %open.name, "computing the roots at the cuts");
        let answers = assembly.iter_queries().map(|(node, queries)| async move {
            let roots = self.compute_roots(version, node, queries).await;
            roots.map_err(|error| self.describe_task_error(node, &error))
        });
        let answers = SealError::collect_results(join_all(answers).await)?;
        run_blocking(move || assembly.finish(&answers)).await
    }

    async fn compute_roots(
        &self,
        version: VersionId,
        node: NodeId,
        mut queries: &[(PartIndex, Extent)],
    ) -> Result<Vec<Hash>, TaskError> {
        let mut roots = Vec::with_capacity(queries.len());
        while !queries.is_empty() {
            let batch;
            (batch, queries) = queries.split_at(count_batched_queries(queries));
            let task = Task::ComputeRoots {
                version,
                segments: batch.to_vec(),
            };
            let TaskOutput::Roots(batch_roots) = self.run_task(node, task).await? else {
                return Err(TaskError::unexpected_output());
            };
            roots.extend(batch_roots);
        }
        Ok(roots)
    }

    async fn commit_content(
        &self,
        version: VersionId,
        open: &OpenVersion,
        content: SealedContent,
        child: Option<ChildSeal>,
    ) -> Result<VersionInfo, CallError> {
        let digest = content.manifest.digest();
        let content = Arc::new(content);
        tracing::debug!(version = %open.name, "logging the manifest");
        let attempt = self.create_task_id();
        let proposals = stream_encoding(content.clone()).zip(stream::iter(0..));
        let proposals = proposals.map(|(bytes, index)| {
            self.propose_step(CatalogCommand::AddManifestChunk {
                version,
                attempt,
                index,
                bytes,
            })
        });
        proposals
            .buffer_unordered(CONCURRENT_CHUNK_COUNT)
            .try_collect::<Vec<_>>()
            .await?;
        self.raft.read(|state| {
            if let Some(open) = state.catalog.get_open(version) {
                open.offer_content(attempt, &content);
            }
        });
        let (revision, time) = (open.revision, cep_transport::get_unix_milliseconds() / 1000);
        let command = match child {
            None => CatalogCommand::CommitSealWithTime {
                version,
                attempt,
                revision,
                digest,
                time,
            },
            Some(child) => CatalogCommand::CommitChildSeal {
                version,
                attempt,
                revision,
                digest,
                time,
                child,
            },
        };
        match self.propose(command).await? {
            CatalogReply::Sealed(info) => Ok(info),
            other => unreachable!("committing a seal returned {other:?}"),
        }
    }
}

/// Combines the files of `layer` with those that `child` inherits, and checks the result.
fn prepare_child(
    (chain, child): (SharedChain, Arc<OpenChild>),
    publications: &PublicationStates,
    inherited: &InheritedFiles,
    layer: &Arc<Manifest>,
    options: SealOptions,
) -> Result<ChildSeal, SealError> {
    let is_included = |id| publications.contains_key(&id);
    let seal = (chain.prepare_child(&child, is_included, &inherited.collect_files(), layer))
        .map_err(SealError::from_problem)?;
    if layer.file_count() == 0 && seal.removed_files.is_empty() {
        return Err(SealError::from_problem(
            "no file has been published or removed",
        ));
    }
    if seal.file_count == 0 {
        return Err(SealError::from_problem(
            "all files of the parent are removed, and none has been published",
        ));
    }
    SealError::check_totals(seal.file_count.into(), seal.byte_count, options)?;
    Ok(seal)
}

/// Encodes `content` in chunks, only slightly ahead of their consumer.
fn stream_encoding(content: Arc<SealedContent>) -> impl Stream<Item = Vec<u8>> {
    let (sender, mut receiver) = mpsc::channel(CONCURRENT_CHUNK_COUNT);
    tokio::task::spawn_blocking(move || {
        let send = |chunk: &[u8]| sender.blocking_send(chunk.to_vec());
        // It fails only if the seal has ended.
        let _ = cep_messages::encode_in_chunks(&content, MAX_MANIFEST_PIECE_BYTES, send);
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Returns how many of `queries` go into one task.
fn count_batched_queries(queries: &[(PartIndex, Extent)]) -> usize {
    let mut batch_bytes = 0;
    let batch = queries.iter().take_while(|(_, extent)| {
        let has_capacity = batch_bytes < ROOT_QUERY_BYTES;
        batch_bytes += size_of::<Hash>() + cep_messages::encode(extent).len();
        has_capacity
    });
    batch.count()
}

/// Runs a long computation outside the threads that serve Raft and the sessions.
pub(crate) async fn run_blocking<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> T {
    let result = tokio::task::spawn_blocking(compute).await;
    result.expect("a catalog computation neither panics nor is aborted")
}
