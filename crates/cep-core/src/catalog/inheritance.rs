//! The files that the publishers of a child have omitted with `--skip-unchanged`.
//!
//! The seal treats such a file like a published one: a removal does not affect it, and another
//! publisher's content for it must be the same. See `journal/what-a-step-publishes.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cep_layout::{FileId, FileTable, Manifest, NodeId, RangeSet, VersionId, VersionName};
use cep_messages::catalog::MAX_RECORDED_RUN_COUNT;
use cep_messages::publication::{PublicationId, PublicationState};

use super::{Catalog, NodeRuns, OpenChild, OpenVersion, SealError, SealedContent, SharedChain};

/// The parent's files that one included publication has omitted.
struct Omission {
    node: NodeId,
    source: String,
    files: Arc<RangeSet>,
    /// Whether a later publication on `node` has the same publisher, and so may replace `files`.
    has_successor: bool,
}

/// The parent's files that the publications of one seal have omitted.
pub struct InheritedFiles(Vec<Omission>);

impl Catalog {
    /// Returns the files that the `included` publications of `version` have omitted.
    pub fn list_inherited_files(
        &self,
        version: VersionId,
        open: &OpenVersion,
        included: &BTreeMap<PublicationId, PublicationState>,
    ) -> InheritedFiles {
        let Some(recorded) = self.inheritance.inherited_files.get(&version) else {
            return InheritedFiles(Vec::new());
        };
        let omissions = (open.runs.iter())
            .flat_map(|(&node, runs)| list_omissions(node, runs, included, recorded));
        InheritedFiles(omissions.collect())
    }

    /// Returns the segments of the layer `version` that no publication into its children may omit, by
    /// their IDs in the chain.
    pub fn list_republished_segments(&self, version: VersionId) -> RangeSet {
        let mut segments = RangeSet::new();
        if let Some(recorded) = self.inheritance.republished_segments.get(&version)
            && let Some((chain, index)) = self.find_chain(version)
        {
            segments.push_shifted(
                recorded,
                chain.tables.get_layer_segments(index).start.into(),
            );
        }
        segments
    }

    pub(super) fn record_inherited_files(
        &mut self,
        name: &VersionName,
        publication: PublicationId,
        files: &RangeSet,
    ) {
        if let Some(&version) = self.ids.get(name)
            && self.chains.open_children.contains_key(&version)
        {
            let publications = self.inheritance.inherited_files.entry(version).or_default();
            let recorded = publications.entry(publication).or_default();
            *recorded = Arc::new(recorded.union(files));
        }
    }
}

fn list_omissions(
    node: NodeId,
    runs: &NodeRuns,
    included: &BTreeMap<PublicationId, PublicationState>,
    recorded: &BTreeMap<PublicationId, Arc<RangeSet>>,
) -> Vec<Omission> {
    let part_indexes = runs
        .iter_runs()
        .filter(|run| included.contains_key(&run.id));
    let part_indexes = part_indexes.filter_map(|run| Some(run.part?.index()));
    let has_one_publisher = BTreeSet::from_iter(part_indexes).len() <= 1;
    let is_current = |id| (included.get(id)).is_some_and(|&it| it != PublicationState::Superseded);
    let last_runs =
        Vec::from_iter(runs.0.iter().filter_map(|(source, runs)| {
            Some((source, runs.iter().find(|run| is_current(&run.id))?))
        }));
    let last_index = last_runs.iter().map(|(_, run)| run.log_index).max();
    let omissions = last_runs.into_iter().filter_map(|(source, run)| {
        Some(Omission {
            node,
            source: source.to_owned(),
            files: recorded.get(&run.id)?.clone(),
            has_successor: has_one_publisher && Some(run.log_index) < last_index,
        })
    });
    omissions.collect()
}

impl InheritedFiles {
    /// Returns the parent's IDs of all files.
    pub fn collect_files(&self) -> RangeSet {
        self.0.iter().flat_map(|it| it.files.iter()).collect()
    }

    /// Returns, by node and layer, the segments of the files that stay in `child` in spite of a removal. The
    /// removal suggests that they were deleted after their publication.
    pub fn list_spared_segments(
        &self,
        (chain, child): (&SharedChain, &OpenChild),
        included: impl Fn(PublicationId) -> bool,
        layer: &Manifest,
    ) -> BTreeMap<(NodeId, VersionId), RangeSet> {
        let parent = chain.tables.get_version(child.parent);
        let (removed_files, mut runs) = (
            child.collect_removals(included),
            BTreeMap::<_, Vec<_>>::new(),
        );
        for omission in &self.0 {
            for file in omission.files.intersect(&removed_files).iter().flatten() {
                if layer
                    .find_file(parent.get_file_name(file as FileId))
                    .is_none()
                {
                    let (index, ids) = parent.locate_segments(file as FileId);
                    let key = (omission.node, chain.get_layer_id(index));
                    runs.entry(key)
                        .or_default()
                        .push(ids.start.into()..ids.end.into());
                }
            }
        }
        (runs.into_iter())
            .map(|(key, runs)| (key, runs.into_iter().collect()))
            .collect()
    }

    /// Fails if `layer` replaces one of the files with other content. Returns the segments of `layer` that
    /// replace one with the same content. `get_label` names a node in the error.
    pub fn compare_layer(
        &self,
        (chain, child): (&SharedChain, &OpenChild),
        layer: &SealedContent,
        get_label: impl Fn(NodeId) -> String,
    ) -> Result<RangeSet, SealError> {
        let (parent, manifest) = (chain.tables.get_version(child.parent), &*layer.manifest);
        let (mut equal_segments, mut error) = (RangeSet::new(), SealError::default());
        let all_files = self.collect_files();
        for file in (0..manifest.file_count()).take_while(|_| !all_files.is_empty()) {
            let name = manifest.get_file_name(file);
            let is_inherited = |&id: &FileId| all_files.contains(id.into());
            let Some(parent_file) = parent.find_file(name).filter(is_inherited) else {
                continue;
            };
            let segments = manifest.get_file_segments(file);
            if parent.has_equal_file(parent_file, manifest, file) {
                if equal_segments.ranges().len() < MAX_RECORDED_RUN_COUNT {
                    equal_segments.push(segments.start.into()..segments.end.into());
                }
                continue;
            }
            let holders =
                BTreeSet::from_iter(segments.flat_map(|id| layer.placement.get_holders(id)));
            let conflict = self.0.iter().find(|omission| {
                omission.files.contains(parent_file.into())
                    && !(omission.has_successor && holders.iter().all(|&&it| it == omission.node))
            });
            if let Some(Omission { node, source, .. }) = conflict {
                let other = holders.iter().find(|&&it| it != node).or(holders.first());
                error.add_problem(format_args!(
                    "file {name:?}: the replicas on {} and {} disagree, since the publication of \
                     {source} has the parent's content and the other does not; correct or delete one \
                     of the files, and publish its directory again",
                    get_label(*node),
                    other.map_or_else(|| "another node".to_owned(), |&&it| get_label(it)),
                ));
            }
        }
        error.into_result().map(|()| equal_segments)
    }
}
