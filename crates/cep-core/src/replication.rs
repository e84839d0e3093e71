//! Decides which copies of a batch of segments count, and which node checks or copies it next.
//!
//! A copy counts, group by group, only while the incarnation that has reported it is alive and not
//! draining. Announcements and the placement are never evidence.

use std::collections::BTreeMap;

use cep_layout::{NodeId, PeerId, RangeSet};
use cep_messages::replication::{CopyReport, NodeEntry, SegmentBatch, get_group_keys};

/// The registered nodes at one point in time.
pub type NodeEntries = BTreeMap<NodeId, NodeEntry>;

/// What one incarnation of a node has reported about a batch, as group keys.
struct VerifiedCopy {
    node: NodeId,
    incarnation: PeerId,
    intact_keys: RangeSet,
    damaged_keys: RangeSet,
}

/// A batch, and what is known about its copies.
pub struct BatchCopies {
    pub batch: SegmentBatch,
    copies: Vec<VerifiedCopy>,
}

impl BatchCopies {
    pub fn new(batch: SegmentBatch) -> Self {
        let copies = Vec::new();
        Self { batch, copies }
    }

    /// Records the `report` of `node` about `segments`. It was requested from `incarnation`.
    pub fn add_report(
        &mut self,
        node: NodeId,
        incarnation: PeerId,
        segments: &RangeSet,
        report: &CopyReport,
    ) {
        let keys = get_group_keys(segments);
        let mut copy = VerifiedCopy {
            node,
            incarnation,
            intact_keys: keys.subtract(&report.missing_keys),
            damaged_keys: report.damaged_keys.clone(),
        };
        for earlier in self.copies.extract_if(.., |copy| copy.node == node) {
            if earlier.incarnation == incarnation {
                copy.intact_keys = copy.intact_keys.union(&earlier.intact_keys.subtract(&keys));
                copy.damaged_keys = copy
                    .damaged_keys
                    .union(&earlier.damaged_keys.subtract(&keys));
            }
        }
        if !self.batch.holders.contains(&node) {
            if copy.intact_keys.is_empty() {
                return;
            }
            self.batch.holders.push(node);
        }
        self.copies.push(copy);
    }

    /// Iterates over the registered holders whose current incarnation has not reported.
    pub fn iter_unchecked<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (NodeId, &'a NodeEntry)> {
        let holders = self.batch.holders.iter();
        holders
            .filter(|&&node| self.iter_current(nodes).all(|(copy, _)| copy.node != node))
            .filter_map(|&node| Some((node, nodes.get(&node)?)))
    }

    /// Iterates over the nodes that have reported damage, each with its group keys.
    pub fn iter_damage(&self) -> impl Iterator<Item = (NodeId, &RangeSet)> {
        let damage = self
            .copies
            .iter()
            .map(|copy| (copy.node, &copy.damaged_keys));
        damage.filter(|(_, keys)| !keys.is_empty())
    }

    /// Returns the group keys with fewer than `copy_count` copies that count.
    pub fn find_underreplicated(&self, nodes: &NodeEntries, copy_count: usize) -> RangeSet {
        // Entry `index` has the keys with at least `index` copies.
        let mut levels = vec![RangeSet::new(); copy_count + 1];
        levels[0] = get_group_keys(&self.batch.segments);
        for (copy, _) in self.iter_counted(nodes) {
            for index in (1..=copy_count).rev() {
                levels[index] =
                    levels[index].union(&levels[index - 1].intersect(&copy.intact_keys));
            }
        }
        levels[0].subtract(&levels[copy_count])
    }

    /// Returns the group keys that no node has reported as intact, not even a draining one.
    pub fn find_unverified(&self) -> RangeSet {
        let keys = get_group_keys(&self.batch.segments);
        let copies = self.copies.iter();
        copies.fold(keys, |keys, copy| keys.subtract(&copy.intact_keys))
    }

    /// Returns the cost of copying `keys` to `node`, or `None` if that would add no copy that counts.
    ///
    /// The repair of a damaged copy is cheapest. Next is the node that shares the fewest location
    /// labels, and then not the IP address, with the closest other copy.
    pub fn get_target_cost(
        &self,
        nodes: &NodeEntries,
        node: NodeId,
        keys: &RangeSet,
    ) -> Option<impl Ord + use<>> {
        let target = nodes.get(&node).filter(|entry| entry.is_eligible())?;
        let (mut is_repair, mut proximity) = (false, (0, false));
        for (copy, entry) in self.iter_counted(nodes) {
            if copy.node == node {
                keys.subtract(&copy.intact_keys).bounds()?;
                is_repair = !copy.damaged_keys.intersect(keys).is_empty();
            } else if !copy.intact_keys.intersect(keys).is_empty() {
                proximity = proximity.max(measure_proximity(target, entry));
            }
        }
        Some((!is_repair, proximity))
    }

    fn iter_current<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (&VerifiedCopy, &'a NodeEntry)> {
        let copies = self.copies.iter();
        copies
            .filter_map(|copy| Some((copy, nodes.get(&copy.node)?)))
            .filter(|(copy, entry)| copy.incarnation == entry.incarnation)
    }

    fn iter_counted<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (&VerifiedCopy, &'a NodeEntry)> {
        self.iter_current(nodes)
            .filter(|(_, entry)| entry.is_eligible())
    }
}

/// Returns the length of the common prefix of two nodes' labels, and whether they share a host.
fn measure_proximity(left: &NodeEntry, right: &NodeEntry) -> (usize, bool) {
    let [left_labels, right_labels] = [left, right].map(|entry| {
        entry
            .location
            .iter()
            .flat_map(|location| location.iter_labels())
    });
    let common_labels = left_labels
        .zip(right_labels)
        .take_while(|(left, right)| left == right);
    (
        common_labels.count(),
        left.address.ip() == right.address.ip(),
    )
}

#[cfg(test)]
mod tests {
    use cep_layout::Location;

    use super::*;

    #[test]
    fn copies_count_by_group_and_only_on_the_live_incarnation_of_a_node_that_is_not_draining() {
        let entry = NodeEntry {
            name: String::new(),
            address: ([127, 0, 0, 1], 1).into(),
            incarnation: PeerId(1),
            drain: None,
            location: Some(Location::default()),
            processed_bytes: 0,
        };
        let segments = RangeSet::from(0..2);
        let mut copies = BatchCopies::new(SegmentBatch {
            segments: segments.clone(),
            ..SegmentBatch::default()
        });
        let mut nodes = NodeEntries::new();
        for (node, missing) in [(NodeId(0), 0..6), (NodeId(1), 4..9)] {
            let report = CopyReport {
                missing_keys: missing.into(),
                ..CopyReport::default()
            };
            nodes.insert(node, entry.clone());
            // A repeated report is no second copy.
            copies.add_report(node, entry.incarnation, &segments, &report);
            copies.add_report(node, entry.incarnation, &segments, &report);
        }
        let actual = [1, 2, 3].map(|copy_count| copies.find_underreplicated(&nodes, copy_count));
        assert_eq!(
            actual,
            [(4..6).into(), (0..9).into(), get_group_keys(&segments)]
        );

        let changes: [fn(&mut NodeEntry); 3] = [
            |entry| entry.drain = Some(1),
            |entry| entry.location = None,
            |entry| entry.incarnation = PeerId(2),
        ];
        for change in changes {
            let mut nodes = nodes.clone();
            change(nodes.get_mut(&NodeId(1)).unwrap());
            assert_eq!(copies.find_underreplicated(&nodes, 1), (0..6).into());
        }
    }
}
