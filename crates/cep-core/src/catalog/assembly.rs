//! The computation of a seal: from the nodes' parts to a manifest and a placement.
//!
//! [`Assembly::new`] cuts the parts into segments. A segment that equals a part has that part's
//! root; for the others it lists queries to the nodes. [`Assembly::finish`] takes their answers and
//! requires all parts that cover a segment to yield the same root.

use std::sync::Arc;

use cep_layout::{
    CutError, Extent, Hash, ManifestBuilder, NodeId, PartOrder, cut_ordered_parts, format_ranges,
};
use cep_messages::catalog::SealOptions;
use cep_messages::publication::{PartIndex, PartSummary};

use super::{SealError, SealedContent};

/// The current parts of one node.
pub struct Inventory {
    pub node: NodeId,
    /// Identifies the node in error messages.
    pub label: String,
    pub parts: Vec<PartSummary>,
}

/// A part, by the index of its inventory and its index there.
#[derive(Clone, Copy)]
struct PartReference {
    inventory: usize,
    part: PartIndex,
}

/// Where one part's root of a segment comes from.
enum RootSource {
    Part(PartReference),
    Query { inventory: usize, index: usize },
}

struct PlannedSegment {
    extent: Extent,
    roots: Vec<RootSource>,
}

struct PlannedFile {
    /// Has the name and the length.
    first_part: PartReference,
    segments: Vec<PlannedSegment>,
}

/// A version that has been cut into segments, and awaits some of their roots.
pub struct Assembly {
    inventories: Vec<Inventory>,
    files: Vec<PlannedFile>,
    queries: Vec<Vec<(PartIndex, Extent)>>,
}

impl Assembly {
    /// Cuts the parts into segments. Fails on gaps, conflicting lengths and unexpected totals.
    pub fn new(inventories: Vec<Inventory>, options: SealOptions) -> Result<Self, SealError> {
        Self::with_order(inventories, options, PartOrder::Canonical)
    }

    /// Like [`Self::new`], in any `order`.
    pub fn with_order(
        inventories: Vec<Inventory>,
        options: SealOptions,
        order: PartOrder,
    ) -> Result<Self, SealError> {
        let mut references: Vec<_> = inventories
            .iter()
            .enumerate()
            .flat_map(|(inventory, Inventory { parts, .. })| {
                (0..parts.len() as PartIndex).map(move |part| PartReference { inventory, part })
            })
            .collect();
        let get_name = |reference: &PartReference| &get_part(&inventories, *reference).name;
        references.sort_by_key(get_name);
        let mut queries = vec![Vec::new(); inventories.len()];
        let mut files = Vec::new();
        let mut error = SealError::default();
        for parts in references.chunk_by(|left, right| get_name(left) == get_name(right)) {
            match plan_file(&inventories, parts, order, &mut queries) {
                Ok(file) => files.push(file),
                Err(cause) => {
                    error.add_problem(format_args!("file {:?}: {cause}", get_name(&parts[0])));
                }
            }
        }
        error.into_result()?;
        let assembly = Self {
            inventories,
            files,
            queries,
        };
        assembly.check_totals(options)?;
        Ok(assembly)
    }

    /// Iterates over the nodes, each with the segments whose roots it must compute.
    pub fn iter_queries(&self) -> impl Iterator<Item = (NodeId, &[(PartIndex, Extent)])> {
        let nodes = self.inventories.iter().map(|inventory| inventory.node);
        nodes.zip(self.queries.iter().map(Vec::as_slice))
    }

    /// Builds the manifest. `answers` has the roots in the order of [`Self::iter_queries`].
    pub fn finish(self, answers: &[Vec<Hash>]) -> Result<SealedContent, SealError> {
        if !answers
            .iter()
            .map(Vec::len)
            .eq(self.queries.iter().map(Vec::len))
        {
            return Err(SealError::from_problem(
                "a node returned the wrong number of roots",
            ));
        }
        let get_root = |source: &RootSource| match *source {
            RootSource::Part(part) => get_part(&self.inventories, part).root,
            RootSource::Query { inventory, index } => answers[inventory][index],
        };
        let mut builder = ManifestBuilder::new();
        let mut error = SealError::default();
        for file in &self.files {
            let PartSummary {
                name, file_length, ..
            } = get_part(&self.inventories, file.first_part);
            let segments = file.segments.iter().map(|segment| {
                let (first, root) = (&segment.roots[0], get_root(&segment.roots[0]));
                if let Some(other) = segment.roots.iter().find(|other| get_root(other) != root) {
                    let [first, other] = [first, other].map(|source| self.get_inventory(source));
                    error.add_problem(format_args!(
                        "file {name:?}: the replicas on {} and {} disagree in {}{}",
                        first.label,
                        other.label,
                        segment.extent.format_runs(),
                        explain_conflict(first, other),
                    ));
                }
                (segment.extent.clone(), root)
            });
            builder
                .add_file(name, *file_length, segments)
                .map_err(SealError::from_problem)?;
        }
        error.into_result()?;
        let segments = self.files.iter().flat_map(|file| &file.segments);
        let holders = segments.map(|segment| {
            segment
                .roots
                .iter()
                .map(|source| self.get_inventory(source).node)
        });
        Ok(SealedContent {
            manifest: Arc::new(builder.finish()),
            placement: Arc::new(holders.collect()),
        })
    }

    fn get_inventory(&self, source: &RootSource) -> &Inventory {
        let (RootSource::Part(PartReference { inventory, .. })
        | RootSource::Query { inventory, .. }) = *source;
        &self.inventories[inventory]
    }

    fn check_totals(&self, options: SealOptions) -> Result<(), SealError> {
        if self.files.is_empty() {
            return Err(SealError::from_problem("no file has been published"));
        }
        let lengths = self.files.iter();
        let lengths = lengths.map(|file| get_part(&self.inventories, file.first_part).file_length);
        let byte_count = lengths.fold(0, u64::saturating_add);
        SealError::check_totals(self.files.len() as u64, byte_count, options)
    }
}

fn get_part(inventories: &[Inventory], reference: PartReference) -> &PartSummary {
    &inventories[reference.inventory].parts[reference.part as usize]
}

/// Cuts the file of `parts`, and adds a query for each root that no part already has.
fn plan_file(
    inventories: &[Inventory],
    parts: &[PartReference],
    order: PartOrder,
    queries: &mut [Vec<(PartIndex, Extent)>],
) -> Result<PlannedFile, String> {
    let first_part = parts[0];
    let get_length = |part: &PartReference| get_part(inventories, *part).file_length;
    let length = get_length(&first_part);
    if let Some(other) = parts.iter().find(|part| get_length(part) != length) {
        let other_length = get_length(other);
        let [first, other] = [first_part, *other].map(|part| &inventories[part.inventory]);
        return Err(format!(
            "its size is {length} bytes on {} but {other_length} bytes on {}{}",
            first.label,
            other.label,
            explain_conflict(first, other),
        ));
    }
    let extents: Vec<_> = parts
        .iter()
        .map(|part| get_part(inventories, *part).extent.clone())
        .collect();
    let cuts = cut_ordered_parts(length, &extents, order)
        .map_err(|error| describe_cut_error(error, length))?;
    let segments = cuts.into_iter().map(|cut| {
        let roots = cut.parts.iter().map(|&index| {
            if extents[index].byte_count() == cut.extent.byte_count() {
                return RootSource::Part(parts[index]);
            }
            let PartReference { inventory, part } = parts[index];
            queries[inventory].push((part, cut.extent.clone()));
            RootSource::Query {
                inventory,
                index: queries[inventory].len() - 1,
            }
        });
        PlannedSegment {
            roots: roots.collect(),
            extent: cut.extent,
        }
    });
    Ok(PlannedFile {
        first_part,
        segments: segments.collect(),
    })
}

/// Returns why a conflict between two parts of one node was not resolved by a replacement.
fn explain_conflict(first: &Inventory, other: &Inventory) -> &'static str {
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
