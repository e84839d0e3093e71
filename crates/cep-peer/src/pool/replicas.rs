//! The order in which a reader without a planner tries the holders of a segment.

use std::cmp::Reverse;

use cep_core::source_choice::Source;
use cep_layout::{Location, NodeId};
use cep_messages::cache::CHUNK_LEAF_COUNT;
use cep_messages::catalog::RecordPage;
use cep_messages::pull::BlockRequest;

use super::list_sources;

/// The holders of one segment, nearest first.
#[derive(Clone, Debug)]
pub struct Replicas {
    pub sources: Vec<Source>,
    /// The number of `sources` that are as near as the first.
    nearest_count: usize,
}

impl Replicas {
    /// Orders those `holders` that `page` lists for a reader at `location`. Equally near ones keep
    /// their order.
    pub fn new(holders: &[NodeId], page: &RecordPage, location: &Location) -> Self {
        let get_depth = |source: &Source| {
            let other = source.holder.and_then(|node| page.locations.get(&node));
            other.map_or(0, |other| other.count_common_labels(location))
        };
        let mut sources = list_sources(holders, &page.holders);
        sources.sort_by_key(|source| Reverse(get_depth(source)));
        let nearest = sources.first().map(get_depth);
        let nearest_count = sources.partition_point(|source| Some(get_depth(source)) == nearest);
        Self {
            sources,
            nearest_count,
        }
    }

    /// Ignores the order, which changes when a new leader has yet to learn of a location.
    pub fn has_same_sources(&self, other: &Self) -> bool {
        self.sources.len() == other.sources.len()
            && self
                .sources
                .iter()
                .all(|source| other.sources.contains(source))
    }

    /// Iterates in the order in which all readers at one location prefer the holders for `block`. One
    /// of them so notices the repeated reads of a chunk, and has it in its page cache.
    pub fn order_for_block(&self, block: &BlockRequest) -> impl Iterator<Item = Source> + use<'_> {
        let chunk_index = block.leaves.bounds().unwrap_or_default().start / CHUNK_LEAF_COUNT;
        let rotation = (block.segment as usize + chunk_index as usize) % self.nearest_count.max(1);
        let (nearest, others) = self.sources.split_at(self.nearest_count);
        let (earlier, later) = nearest.split_at(rotation);
        later.iter().chain(earlier).chain(others).copied()
    }
}
