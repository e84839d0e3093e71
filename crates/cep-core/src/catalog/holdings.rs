//! Sums what the catalog places on one node, with one pass over the segments of each chain.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{LayerIndex, NodeId, RangeSet, SegmentId, VersionId, VersionName};
use cep_messages::replication::Holding;

use super::Catalog;

impl Catalog {
    /// Returns the holding of `node` in each of `names`, or `None` if it has nothing of that version.
    pub fn list_holdings(&self, node: NodeId, names: &[VersionName]) -> Vec<Option<Holding>> {
        let mut holdings = vec![None; names.len()];
        // The indexes in `names` and in the chain of the versions of each root.
        let mut chains = BTreeMap::<VersionId, (Vec<usize>, Vec<LayerIndex>)>::new();
        for (index, name) in names.iter().enumerate() {
            let Ok(version) = self.find_version(name) else {
                continue;
            };
            let open = self.get_open(version);
            holdings[index] = open
                .filter(|open| open.has_parts(node))
                .map(|_| Holding::default());
            // An open version keeps all bytes of its parent in use.
            let parent = self
                .chains
                .open_children
                .get(&version)
                .map(|child| (child.root, child.parent));
            if let Some((root, layer)) =
                parent.or_else(|| self.chains.positions.get(&version).copied())
            {
                let (indexes, layers) = chains.entry(root).or_default();
                indexes.push(index);
                layers.push(layer);
            } else if open.is_none() {
                let segments = 0..self.sealed[&version].manifest.segment_count();
                holdings[index] = create_holding(self.sum_held_segments(version, node, segments));
            }
        }
        for (root, (indexes, layers)) in chains {
            let (chain, _) = self.find_chain(root).expect("the chain exists");
            let sums = chain.tables.sum_segments(&layers, |layer, segments| {
                self.sum_held_segments(chain.get_layer_id(layer), node, segments)
            });
            for (index, sums) in indexes.into_iter().zip(sums) {
                holdings[index] = create_holding(sums).or(holdings[index].take());
            }
        }
        holdings
    }

    /// Returns the files, the bytes and the pinned bytes that `node` has of `segments`, which are those
    /// of whole files of the layer `id`.
    fn sum_held_segments(
        &self,
        id: VersionId,
        node: NodeId,
        segments: Range<SegmentId>,
    ) -> [u64; 3] {
        let Some(layer) = self.sealed.get(&id) else {
            return [0; 3];
        };
        let ids = RangeSet::from(segments.start.into()..segments.end.into());
        let (mut file_count, mut byte_count, mut previous_file) = (0, 0, None);
        for segment in segments.filter(|&it| layer.placement.get_holders(it).contains(&node)) {
            let file = layer.manifest.get_segment_file(segment);
            file_count += u64::from(previous_file.replace(file) != Some(file));
            byte_count += layer.manifest.get_segment_extent(segment).byte_count();
        }
        [
            file_count,
            byte_count,
            self.count_pinned_bytes(layer, node, &ids),
        ]
    }
}

fn create_holding([file_count, byte_count, pinned_bytes]: [u64; 3]) -> Option<Holding> {
    (file_count > 0).then_some(Holding {
        file_count,
        byte_count,
        pinned_bytes,
    })
}
