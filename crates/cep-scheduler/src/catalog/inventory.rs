//! The first step of a seal: which publications it includes, and their parts.

use std::collections::BTreeMap;
use std::fmt::Display;

use cep_core::catalog::{Inventory, NodeRuns, OpenVersion, SealError};
use cep_layout::{NodeId, RangeSet, SegmentId, VersionId, VersionName};
use cep_messages::catalog::SealOptions;
use cep_messages::publication::{PartIndex, PublicationId, PublicationState, Task, TaskOutput};
use cep_messages::replication::{CopyAction, CopyTask, get_key_segments};
use cep_messages::session::CallError;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::{CatalogService, TaskError};

/// The limit of the running tasks of [`CatalogService::check_spared_segments`].
const CONCURRENT_CHECK_COUNT: usize = 64;

pub(super) type PublicationStates = BTreeMap<PublicationId, PublicationState>;

pub(super) fn describe_failure(name: &VersionName, cause: impl Display) -> CallError {
    CallError::Invalid(format!("cannot seal {name}, which stays open: {cause}"))
}

impl CatalogService {
    /// Returns the parts and the states of the confirmed publications, unless the version may lack some.
    pub(super) async fn collect_inventories(
        &self,
        version: VersionId,
        open: &OpenVersion,
        options: SealOptions,
    ) -> Result<(Vec<Inventory>, PublicationStates), CallError> {
        let convert_error = |error: SealError| describe_failure(&open.name, error);
        let has_totals =
            options.expected_file_count.is_some() || options.expected_byte_count.is_some();
        // The totals of a child are also right if it inherits a file in place of a missing publication.
        let has_parent = self
            .raft
            .read(|state| state.catalog.get_parent_name(version).is_some());
        let checks_totals = has_totals && !has_parent;

        let nodes = open.runs.iter().filter(|(_, runs)| {
            runs.iter_runs()
                .any(|run| run.is_adopted || (run.part.is_none() && !checks_totals))
        });
        let reports = nodes.map(|(&node, runs)| async move {
            match self.retain_publications(version, node, runs).await {
                Ok(states) => Ok((node, states)),
                Err(TaskError::Unreachable) if options.ignore_lost_parts || !runs.has_parts() => {
                    Ok((node, PublicationStates::new()))
                }
                Err(error) => Err(self.describe_task_error(node, &error)),
            }
        });
        let reports = join_all(reports.collect::<Vec<_>>()).await;
        let reports = SealError::collect_results(reports).map_err(convert_error)?;
        for (node, states) in &reports {
            let mut adopted = open.runs[node].iter_adopted();
            // The publisher may be repeating its call, which waits for the end of this one.
            if adopted.any(|run| states.get(&run.id) == Some(&PublicationState::Running)) {
                return Err(CallError::Retry(format!(
                    "cannot seal {} yet: a `cep publish` on {} has yet to confirm its publication",
                    open.name,
                    self.get_node_label(*node)
                )));
            }
        }
        let publications = self
            .check_publications(open, &reports, options, checks_totals, has_parent)
            .map_err(convert_error)?;

        let mut inventories = Vec::new();
        for (node, states) in reports {
            if states
                .values()
                .any(|&state| state == PublicationState::Confirmed)
            {
                inventories.push(async move {
                    let inventory = self.list_parts(version, node).await;
                    inventory.map_err(|error| self.describe_task_error(node, &error))
                });
            }
        }
        let inventories = SealError::collect_results(join_all(inventories).await);
        Ok((inventories.map_err(convert_error)?, publications))
    }

    /// Fails on lost publications and missing numbered parts. Also fails on unfinished publications,
    /// unless the seal `checks_totals`. Returns the last confirmed publication of each source.
    fn check_publications(
        &self,
        open: &OpenVersion,
        reports: &[(NodeId, PublicationStates)],
        options: SealOptions,
        checks_totals: bool,
        has_parent: bool,
    ) -> Result<PublicationStates, SealError> {
        let mut publications = PublicationStates::new();
        let (mut parts, mut error) = (Vec::new(), SealError::default());
        for (node, states) in reports {
            let (summary, label) = (
                open.runs[node].summarize_runs(states),
                self.get_node_label(*node),
            );
            parts.extend(summary.parts);
            publications.extend(summary.publications);
            for source in summary
                .lost_sources
                .iter()
                .filter(|_| !options.ignore_lost_parts)
            {
                error.add_problem(format_args!(
                    "{label} has lost the publication of {source}, or its publisher was killed while \
                     the node was down; publish it again"
                ));
            }
            let is_unnumbered = open.runs[node].iter_adopted().any(|run| run.part.is_none());
            let is_unverifiable = options.ignore_lost_parts && has_parent && is_unnumbered;
            for source in summary.lost_sources.iter().filter(|_| is_unverifiable) {
                error.add_problem(format_args!(
                    "the publication of {source} on {label} is lost, and without --part nothing shows \
                     whether the parent's files would take its place; start over with `cep rm`"
                ));
            }
            // Publishing a lost source again usually suffices.
            let is_loss_final = options.ignore_lost_parts || summary.lost_sources.is_empty();
            let replaced_sources = open.runs[node].list_possibly_replaced_sources(states);
            for source in replaced_sources.iter().filter(|_| is_loss_final) {
                error.add_problem(format_args!(
                    "{label} has lost a publication that may have replaced parts of {source}; if \
                     those parts are current, publish them again, and otherwise start over with `cep rm`"
                ));
            }
            let alternative = match has_parent {
                true => "start over with `cep rm`",
                false => "seal without it by passing --expect-files or --expect-bytes",
            };
            for source in summary.unfinished_sources.iter().filter(|_| !checks_totals) {
                error.add_problem(format_args!(
                    "the publication of {source} on {label} has not finished; wait for it, publish \
                     it again there, or {alternative}"
                ));
            }
        }
        error.into_result()?;
        open.check_numbered_parts(&parts).map(|()| publications)
    }

    /// Fails unless each node still has the `spared` segments of each layer, which it has omitted from
    /// `name` as unchanged, and which a removal names.
    pub(super) async fn check_spared_segments(
        &self,
        name: &VersionName,
        spared: BTreeMap<(NodeId, VersionId), RangeSet>,
    ) -> Result<(), CallError> {
        let checks = spared.into_iter().map(async |((node, layer), segments)| {
            let task = CopyTask { run: rand::random(), segments, action: CopyAction::Check };
            let report = match self.run_copy_task(layer, node, task, CallError::Failed).await {
                Err(CallError::Failed(cause)) => return Err(describe_failure(name, cause)),
                result => result?,
            };
            if report.missing_keys.is_empty() {
                return Ok(());
            }
            let sealed = self.get_sealed(layer).await?;
            let segment = get_key_segments(&report.missing_keys).ranges()[0].start;
            let file = sealed.manifest.get_segment_file(segment as SegmentId);
            Err(describe_failure(name, format_args!(
                "{} has skipped file {:?} as unchanged, which overrides its removal, and no longer has it; \
                 publish its directory again",
                self.get_node_label(node),
                sealed.manifest.get_file_name(file),
            )))
        });
        stream::iter(Vec::from_iter(checks))
            .buffer_unordered(CONCURRENT_CHECK_COUNT)
            .try_collect()
            .await
    }

    async fn retain_publications(
        &self,
        version: VersionId,
        node: NodeId,
        runs: &NodeRuns,
    ) -> Result<PublicationStates, TaskError> {
        let recorded = runs.iter_adopted().map(|run| run.id).collect();
        match self
            .run_task(node, Task::RetainPublications { version, recorded })
            .await?
        {
            TaskOutput::Publications(states) => Ok(states),
            _ => Err(TaskError::unexpected_output()),
        }
    }

    async fn list_parts(&self, version: VersionId, node: NodeId) -> Result<Inventory, TaskError> {
        let (mut pages, mut start): (_, PartIndex) = (Vec::new(), 0);
        let mut preserved_parts = RangeSet::new();
        loop {
            let TaskOutput::Parts(page) = self
                .run_task(node, Task::ListParts { version, start })
                .await?
            else {
                return Err(TaskError::unexpected_output());
            };
            preserved_parts.push_shifted(&page.preserved_parts, start.into());
            start = start.saturating_add(page.parts.count());
            pages.push(page.parts);
            if page.is_last {
                let label = self.get_node_label(node);
                return Ok(Inventory {
                    node,
                    label,
                    pages,
                    preserved_parts,
                });
            }
        }
    }
}
