//! Counts the copies of all bytes of each child, from the counts of the layers of its chain.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use cep_layout::{LayerIndex, VersionId};
use cep_messages::admin::{Availability, MAX_OVERVIEW_LOST_RANGES, MAX_VERSION_MAPS};
use cep_messages::repair::MAX_COPY_COUNT;
use cep_messages::replication::FileRange;
use itertools::Itertools;

use super::copy_summary::{CopySummary, CopyTotals};
use crate::catalog::{Catalog, SharedChain};

/// The number of values in a [`CopyTotals`].
const VALUE_COUNT: usize = 5 + MAX_COPY_COUNT as usize;

/// The totals of each child of one chain, by its catalog ID.
pub(super) type SharedChildTotals = Arc<OnceLock<BTreeMap<VersionId, ChildSummary>>>;

/// The copies of all bytes of a child.
pub(super) struct ChildSummary {
    pub totals: CopyTotals,
    /// The first lost ranges of its inherited bytes. Only the latest [`MAX_VERSION_MAPS`] children with a
    /// loss have them, since each takes time in proportion to its files.
    pub inherited_losses: Vec<FileRange>,
}

/// A chain, and its sealed versions other than the root.
#[derive(Clone)]
pub(super) struct ChainChildren {
    pub chain: SharedChain,
    pub children: Vec<LayerIndex>,
}

/// Returns the chains that have a sealed child, by their roots.
pub(super) fn list_chains(catalog: &Catalog) -> BTreeMap<VersionId, ChainChildren> {
    let mut chains = BTreeMap::new();
    for id in catalog.iter_sealed().map(|layer| layer.info.id) {
        if let Some((chain, index @ 1..)) = catalog.find_chain(id)
            && catalog.has_view(id)
        {
            let (root, children) = (chain.get_layer_id(0), Vec::new());
            let entry = chains.entry(root);
            (entry.or_insert(ChainChildren { chain, children }).children).push(index);
        }
    }
    chains
}

/// The inputs and the result of the count of one chain.
#[derive(Clone)]
pub(super) struct ChainCount {
    pub versions: ChainChildren,
    /// The summary of each layer that the catalog still has.
    pub layers: BTreeMap<LayerIndex, Weak<OnceLock<CopySummary>>>,
    pub totals: SharedChildTotals,
}

impl ChainCount {
    pub fn has_same_inputs(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|count| count.layers.values().map(Weak::as_ptr));
        self.versions.children == other.versions.children && own.eq(others)
    }

    /// Returns the totals, unless the summary of a layer is missing.
    pub fn sum_children(&self) -> Option<BTreeMap<VersionId, ChildSummary>> {
        let ChainChildren { chain, children } = &self.versions;
        let mut layers = BTreeMap::new();
        for (&index, summary) in &self.layers {
            layers.insert(index, summary.upgrade().filter(|it| it.get().is_some())?);
        }
        let sums = chain.tables.sum_segments(children, |layer, segments| {
            let Some(CopySummary {
                totals,
                runs: Some(runs),
                ..
            }) = layers.get(&layer).and_then(|summary| summary.get())
            else {
                return [0; VALUE_COUNT];
            };
            let copies = runs.select_segments(chain.tables.get_manifest(layer), segments);
            encode_totals(CopyTotals {
                has_unannounced_holder: totals.has_unannounced_holder,
                availability: copies.count_copies(None).0,
                scarce_bytes: copies.count_scarce_bytes(),
            })
        });
        let list_inherited_losses = |child| {
            let used = chain.tables.find_used_segments(std::iter::once(child));
            let summaries = layers
                .range(..child)
                .filter_map(|(&layer, it)| Some((layer, it.get()?)));
            let damaged = summaries.filter(|(_, summary)| !summary.lost_ranges.is_empty());
            let ranges = damaged.flat_map(|(layer, summary)| {
                let manifest = chain.tables.get_manifest(layer);
                let runs = summary
                    .runs
                    .iter()
                    .cartesian_product(used[layer].iter().collect_vec());
                runs.flat_map(|(runs, ids)| {
                    runs.select_segments(manifest, ids.start as u32..ids.end as u32)
                        .list_lost_ranges()
                })
            });
            ranges.take(MAX_OVERVIEW_LOST_RANGES).collect()
        };
        let mut listed_slots = 0..MAX_VERSION_MAPS;
        let summarize = |(&child, sums)| {
            let totals = decode_totals(sums);
            let is_listed =
                totals.availability.unavailable_bytes > 0 && listed_slots.next().is_some();
            let inherited_losses = if is_listed {
                list_inherited_losses(child)
            } else {
                Vec::new()
            };
            (
                chain.get_layer_id(child),
                ChildSummary {
                    totals,
                    inherited_losses,
                },
            )
        };
        Some(children.iter().zip(sums).rev().map(summarize).collect())
    }
}

fn encode_totals(totals: CopyTotals) -> [u64; VALUE_COUNT] {
    let mut values = [0; VALUE_COUNT];
    values[..5].copy_from_slice(&[
        totals.has_unannounced_holder.into(),
        totals.availability.single_copy_bytes,
        totals.availability.unavailable_bytes,
        totals.availability.volatile_bytes,
        totals.availability.unknown_bytes,
    ]);
    values[5..].copy_from_slice(&totals.scarce_bytes);
    values
}

fn decode_totals(values: [u64; VALUE_COUNT]) -> CopyTotals {
    let [
        unannounced_count,
        single_copy_bytes,
        unavailable_bytes,
        volatile_bytes,
        unknown_bytes,
        scarce_bytes @ ..,
    ] = values;
    CopyTotals {
        has_unannounced_holder: unannounced_count > 0,
        availability: Availability {
            single_copy_bytes,
            unavailable_bytes,
            volatile_bytes,
            unknown_bytes,
        },
        scarce_bytes,
    }
}
