//! The computation of a seal: from the nodes' parts to a manifest and a placement.
//!
//! [`Assembly::new`] merges the nodes' sorted parts, and cuts one file at a time into segments. A segment
//! that equals a part has that part's root; for the others it lists queries to the nodes. Only those
//! need memory beside the manifest. [`Assembly::finish`] takes their answers and requires all parts
//! that cover a segment to yield the same root.

use std::sync::Arc;

use cep_layout::{
    CutError, Extent, Hash, MAX_SEGMENT_BYTES, ManifestBuilder, NodeId, PartOrder,
    PlacementBuilder, RangeSet, SegmentCut, SegmentId, cut_ordered_parts, format_ranges,
};
use cep_messages::catalog::SealOptions;
use cep_messages::publication::PartIndex;

use super::inventory::{Inventory, ListedPart, PartMerger};
use super::{SealError, SealedContent};

/// One part's root of a segment.
#[derive(Clone, Copy)]
struct RootSource {
    inventory: usize,
    root: Root,
}

#[derive(Clone, Copy)]
enum Root {
    Known(Hash),
    /// The index of the answer among those of the inventory.
    Queried(usize),
}

/// A segment with a root that a node must compute, or with roots that disagree.
struct UnverifiedSegment {
    id: SegmentId,
    file_name: String,
    extent: Extent,
    sources: Vec<RootSource>,
}

/// The node of an inventory, and the roots that it must compute.
struct Contributor {
    node: NodeId,
    label: String,
    preserved_parts: RangeSet,
    queries: Vec<(PartIndex, Extent)>,
}

/// A version that has been cut into segments, and awaits some of their roots.
pub struct Assembly {
    contributors: Vec<Contributor>,
    manifest: ManifestBuilder,
    placement: PlacementBuilder,
    unverified: Vec<UnverifiedSegment>,
}

impl Assembly {
    /// Cuts the parts into segments. Fails on gaps, conflicting lengths and unexpected totals.
    pub fn new(inventories: Vec<Inventory>, options: SealOptions) -> Result<Self, SealError> {
        Self::with_order(inventories, Some(options), PartOrder::Canonical)
    }

    /// Like [`Self::new`], in any `order`. Without `options`, the files are only a layer of their
    /// version, and may have any totals.
    pub fn with_order(
        inventories: Vec<Inventory>,
        options: Option<SealOptions>,
        order: PartOrder,
    ) -> Result<Self, SealError> {
        let contributors = inventories.iter().map(|inventory| Contributor {
            node: inventory.node,
            label: inventory.label.clone(),
            preserved_parts: inventory.preserved_parts.clone(),
            queries: Vec::new(),
        });
        let mut assembly = Self {
            contributors: contributors.collect(),
            manifest: ManifestBuilder::new(),
            placement: PlacementBuilder::default(),
            unverified: Vec::new(),
        };
        let (mut merger, mut parts) = (PartMerger::new(inventories)?, Vec::new());
        let (mut error, mut is_valid) = (SealError::default(), true);
        let (mut file_count, mut byte_count) = (0, 0u64);
        while merger.read_file(&mut parts)? {
            let first = &parts[0].summary;
            file_count += 1;
            byte_count = byte_count.saturating_add(first.file_length);
            // After a problem, the other files are only examined for further ones.
            let result = match assembly
                .cut_file(&parts, order)
                .and_then(|cuts| assembly.check_preservation(&parts, cuts))
            {
                Ok(cuts) if is_valid => assembly.add_file(&parts, cuts),
                Ok(_) => Ok(()),
                Err(cause) => Err(format!("file {:?}: {cause}", first.name)),
            };
            is_valid &= result.map_err(|text| error.add_problem(text)).is_ok();
        }
        error.into_result()?;
        if let Some(options) = options {
            if file_count == 0 {
                return Err(SealError::from_problem("no file has been published"));
            }
            SealError::check_totals(file_count, byte_count, options)?;
        }
        Ok(assembly)
    }

    /// Iterates over the nodes, each with the segments whose roots it must compute.
    pub fn iter_queries(&self) -> impl Iterator<Item = (NodeId, &[(PartIndex, Extent)])> {
        let contributors = self.contributors.iter();
        contributors.map(|contributor| (contributor.node, &contributor.queries[..]))
    }

    /// Builds the manifest. `answers` has the roots in the order of [`Self::iter_queries`].
    pub fn finish(mut self, answers: &[Vec<Hash>]) -> Result<SealedContent, SealError> {
        let query_counts = self.iter_queries().map(|(_, queries)| queries.len());
        if !answers.iter().map(Vec::len).eq(query_counts) {
            return Err(SealError::from_problem(
                "a node returned the wrong number of roots",
            ));
        }
        let get_root = |source: &RootSource| match source.root {
            Root::Known(root) => root,
            Root::Queried(index) => answers[source.inventory][index],
        };
        let mut error = SealError::default();
        for segment in &self.unverified {
            let (first, root) = (&segment.sources[0], get_root(&segment.sources[0]));
            if let Some(other) = segment.sources.iter().find(|other| get_root(other) != root) {
                let [first, other] = [first, other].map(|one| &self.contributors[one.inventory]);
                error.add_problem(format_args!(
                    "file {:?}: the replicas on {} and {} disagree in {}{}",
                    segment.file_name,
                    first.label,
                    other.label,
                    segment.extent.format_runs(),
                    explain_conflict(first, other),
                ));
            }
            self.manifest.set_root(segment.id, root);
        }
        error.into_result()?;
        Ok(SealedContent {
            manifest: Arc::new(self.manifest.finish()),
            placement: Arc::new(self.placement.finish()),
        })
    }

    fn cut_file(&self, parts: &[ListedPart], order: PartOrder) -> Result<Vec<SegmentCut>, String> {
        let length = parts[0].summary.file_length;
        if let Some(other) = parts.iter().find(|part| part.summary.file_length != length) {
            let other_length = other.summary.file_length;
            let [first, other] = [&parts[0], other].map(|part| &self.contributors[part.inventory]);
            return Err(format!(
                "its size is {length} bytes on {} but {other_length} bytes on {}{}",
                first.label,
                other.label,
                explain_conflict(first, other),
            ));
        }
        // Nearly all files of a large version are one segment.
        if (1..=MAX_SEGMENT_BYTES).contains(&length) {
            let extent = Extent::from(0..length);
            if parts.iter().all(|part| part.summary.extent == extent) {
                let parts = (0..parts.len()).collect();
                return Ok(vec![SegmentCut { extent, parts }]);
            }
        }
        let extents = Vec::from_iter(parts.iter().map(|part| part.summary.extent.clone()));
        cut_ordered_parts(length, &extents, order)
            .map_err(|error| describe_cut_error(error, length))
    }

    /// Fails if an append would rewrite a replica of bytes that another part has preserved.
    fn check_preservation(
        &self,
        parts: &[ListedPart],
        cuts: Vec<SegmentCut>,
    ) -> Result<Vec<SegmentCut>, String> {
        for cut in cuts.iter().filter(|cut| cut.parts.len() > 1) {
            let find_label = |is_preserved| {
                cut.parts.iter().find_map(|&index| {
                    let contributor = &self.contributors[parts[index].inventory];
                    let actual = contributor
                        .preserved_parts
                        .contains(parts[index].index.into());
                    (actual == is_preserved).then_some(&contributor.label)
                })
            };
            if let Some((first, other)) = find_label(true).zip(find_label(false)) {
                return Err(format!(
                    "{first} has copied {} for --appendable, and {other} has not; publish it with the \
                     same options on both",
                    cut.extent.format_runs()
                ));
            }
        }
        Ok(cuts)
    }

    /// Appends the file of `parts`, and adds a query for each root that no part already has.
    fn add_file(&mut self, parts: &[ListedPart], cuts: Vec<SegmentCut>) -> Result<(), String> {
        let (file, ids) = (&parts[0].summary, self.manifest.segment_count()..);
        let segments = ids.zip(cuts).map(|(id, cut)| {
            let covering = cut.parts.iter().map(|&index| &parts[index]);
            let contributors = &mut self.contributors;
            let holders = covering
                .clone()
                .map(|part| contributors[part.inventory].node);
            self.placement.add_segment(holders);
            let is_whole =
                |part: &ListedPart| part.summary.extent.byte_count() == cut.extent.byte_count();
            let root = parts[cut.parts[0]].summary.root;
            if !(covering.clone()).all(|part| is_whole(part) && part.summary.root == root) {
                let sources = covering.map(|part| {
                    let (inventory, mut root) = (part.inventory, Root::Known(part.summary.root));
                    if !is_whole(part) {
                        let queries = &mut contributors[inventory].queries;
                        root = Root::Queried(queries.len());
                        queries.push((part.index, cut.extent.clone()));
                    }
                    RootSource { inventory, root }
                });
                self.unverified.push(UnverifiedSegment {
                    id,
                    file_name: file.name.clone(),
                    extent: cut.extent.clone(),
                    sources: sources.collect(),
                });
            }
            (cut.extent, root)
        });
        let result = self
            .manifest
            .add_file(&file.name, file.file_length, segments);
        result.map_err(|error| error.to_string())
    }
}

/// Returns why a conflict between two parts of one node was not resolved by a replacement.
fn explain_conflict(first: &Contributor, other: &Contributor) -> &'static str {
    if first.node == other.node {
        " (a publication replaces only the parts that it covers, and that have its --part)"
    } else {
        ""
    }
}

fn describe_cut_error(error: CutError, length: u64) -> String {
    let CutError::Gaps { ranges, byte_count } = error else {
        return error.to_string();
    };
    let is_tail = ranges.ranges() == std::slice::from_ref(&(length - byte_count..length));
    let kind = if is_tail { "missing tail" } else { "gap" };
    format!(
        "{kind}: no part covers {byte_count} of its {length} bytes, in {}",
        format_ranges(ranges.iter())
    )
}
