//! Decides which copies of a batch of segments count, and which node checks or copies it next.
//!
//! A copy counts, group by group, only while the incarnation that has reported it is alive and not
//! draining. Announcements and the placement are never evidence. A file that several nodes publish
//! is one copy. The edge groups of a replica, and a copy on volatile storage, are none.
//!
//! Bytes are *lost* only by facts: each holder says that it lacks them, or its lease has expired.
//! Bytes without a copy that are not lost are *untested*.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cep_layout::{NodeId, PeerId, RangeSet};
use cep_messages::replication::{
    CopyReport, FileIdentity, NodeEntry, SegmentBatch, get_group_keys, get_key_segments,
};

/// The registered nodes at one point in time.
pub type NodeEntries = BTreeMap<NodeId, NodeEntry>;

/// What one incarnation of a node has reported about a batch, as group keys.
struct VerifiedCopy {
    node: NodeId,
    incarnation: PeerId,
    intact_keys: RangeSet,
    damaged_keys: RangeSet,
    untested_keys: RangeSet,
    uncounted_keys: RangeSet,
    published_keys: BTreeMap<FileIdentity, RangeSet>,
    /// For each node that has reported earlier, the keys that both have in the same file.
    shared_keys: BTreeMap<NodeId, RangeSet>,
}

/// A batch, and what is known about its copies.
pub struct BatchCopies {
    pub batch: SegmentBatch,
    copies: Vec<VerifiedCopy>,
    /// The keys that each holder lacks by its own latest word, and the incarnation that has said so.
    absences: BTreeMap<NodeId, (PeerId, RangeSet)>,
    /// The target of each download that has lacked keys and could not reach a source.
    failed_targets: Vec<NodeId>,
}

impl BatchCopies {
    pub fn new(batch: SegmentBatch) -> Self {
        Self {
            batch,
            copies: Vec::new(),
            absences: BTreeMap::new(),
            failed_targets: Vec::new(),
        }
    }

    /// Records the `report` of `node` about `segments`. It was requested from `incarnation`.
    pub fn add_report(
        &mut self,
        node: NodeId,
        incarnation: PeerId,
        segments: &RangeSet,
        report: &CopyReport,
    ) {
        self.add_absences(node, incarnation, segments, report);
        let keys = get_group_keys(segments);
        let mut copy = VerifiedCopy {
            node,
            incarnation,
            intact_keys: keys.subtract(&report.missing_keys),
            damaged_keys: report.damaged_keys.clone(),
            untested_keys: report.untested_keys.clone(),
            uncounted_keys: report.uncounted_keys.clone(),
            published_keys: report.published_keys.clone(),
            shared_keys: BTreeMap::new(),
        };
        if report.has_failed_download() {
            self.failed_targets.push(node);
        }
        for earlier in self.copies.extract_if(.., |copy| copy.node == node) {
            if earlier.incarnation == incarnation {
                for (current, earlier) in [
                    (&mut copy.intact_keys, earlier.intact_keys),
                    (&mut copy.damaged_keys, earlier.damaged_keys),
                    (&mut copy.untested_keys, earlier.untested_keys),
                    (&mut copy.uncounted_keys, earlier.uncounted_keys),
                ] {
                    *current = current.union(&earlier.subtract(&keys));
                }
                for (file, earlier_keys) in earlier.published_keys {
                    let file_keys = copy.published_keys.entry(file).or_default();
                    *file_keys = file_keys.union(&earlier_keys.subtract(&keys));
                }
            }
        }
        if !self.batch.holders.contains(&node) {
            if copy.intact_keys.is_empty() {
                return;
            }
            self.batch.holders.push(node);
        }
        for other in &self.copies {
            copy.shared_keys
                .insert(other.node, copy.intersect_files(other));
        }
        self.copies.push(copy);
    }

    /// Records only what `report` says that `node` lacks. That needs no check.
    pub fn add_absences(
        &mut self,
        node: NodeId,
        incarnation: PeerId,
        segments: &RangeSet,
        report: &CopyReport,
    ) {
        let mut keys = report.missing_keys.subtract(&report.untested_keys);
        if let Some((_, earlier)) = self
            .absences
            .get(&node)
            .filter(|entry| entry.0 == incarnation)
        {
            keys = keys.union(&earlier.subtract(&get_group_keys(segments)));
        }
        self.absences.insert(node, (incarnation, keys));
    }

    /// Forgets what `node` has reported.
    pub fn remove_report(&mut self, node: NodeId) {
        self.copies.retain(|copy| copy.node != node);
        self.absences.remove(&node);
    }

    /// Restricts the batch and its reports to `segments`, and returns whether it had any other.
    /// `batch.byte_count` becomes an upper bound.
    pub fn retain_segments(&mut self, segments: &RangeSet) -> bool {
        let retained = self.batch.segments.intersect(segments);
        if retained == self.batch.segments {
            return false;
        }
        let keys = get_group_keys(&retained);
        for copy in &mut self.copies {
            copy.intact_keys = copy.intact_keys.intersect(&keys);
            copy.damaged_keys = copy.damaged_keys.intersect(&keys);
            copy.untested_keys = copy.untested_keys.intersect(&keys);
        }
        self.batch.segments = retained;
        true
    }

    /// Returns the eligible nodes that have reported intact keys, each with their segments.
    pub fn list_reported_segments(&self, nodes: &NodeEntries) -> Vec<(NodeId, RangeSet)> {
        let copies = self.iter_counted(nodes).map(|(copy, ..)| copy);
        copies
            .filter(|copy| !copy.intact_keys.is_empty())
            .map(|copy| (copy.node, get_key_segments(&copy.intact_keys)))
            .collect()
    }

    /// Iterates over the registered holders with untested keys.
    pub fn iter_unchecked<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (NodeId, &'a NodeEntry)> {
        let holders = self.iter_holders(nodes);
        holders.filter(|&(node, _)| !self.find_untested(nodes, node).is_empty())
    }

    /// Returns the keys for which the current incarnation of `node` has reported no result.
    pub fn find_untested(&self, nodes: &NodeEntries, node: NodeId) -> RangeSet {
        match self.iter_current(nodes).find(|(copy, _)| copy.node == node) {
            Some((copy, _)) => copy.untested_keys.clone(),
            None => get_group_keys(&self.batch.segments),
        }
    }

    /// Returns the holders that may have any of `keys`, each with those. The other keys are lost.
    pub fn list_possible_holders(
        &self,
        nodes: &NodeEntries,
        keys: &RangeSet,
    ) -> Vec<(NodeId, RangeSet)> {
        let holders = self
            .iter_holders(nodes)
            .filter(|(_, entry)| !entry.is_lease_expired);
        let possible = holders.map(|(node, entry)| match self.absences.get(&node) {
            Some((incarnation, absent)) if *incarnation == entry.incarnation => {
                (node, keys.subtract(absent))
            }
            _ => (node, keys.clone()),
        });
        possible.filter(|(_, keys)| !keys.is_empty()).collect()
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
        for (_, _, counted_keys) in self.iter_counted(nodes) {
            for index in (1..=copy_count).rev() {
                levels[index] = levels[index].union(&levels[index - 1].intersect(&counted_keys));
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

    /// Returns the keys that `node` has reported as uncounted, or has only in a file that counts as
    /// the copy of another node.
    pub fn find_shared_keys(&self, nodes: &NodeEntries, node: NodeId) -> RangeSet {
        let own = self
            .iter_counted(nodes)
            .find(|(copy, ..)| copy.node == node);
        own.map(|(copy, _, counted_keys)| copy.intact_keys.subtract(&counted_keys))
            .unwrap_or_default()
    }

    /// Returns the cost of copying `keys` to `node`, or `None` if that would add no copy that counts.
    ///
    /// In order of importance, the cheapest node:
    /// 1. has failed least often to reach a source,
    /// 2. has a damaged copy to repair,
    /// 3. is farthest from the nodes that have failed, and then from the closest other copy: it
    ///    shares the fewest location labels, and then not the IP address,
    /// 4. has the most other keys of these segments, so that an attempt to obtain keys without a
    ///    source does not copy the rest again.
    pub fn get_target_cost(
        &self,
        nodes: &NodeEntries,
        node: NodeId,
        keys: &RangeSet,
    ) -> Option<impl Ord + use<>> {
        let target = nodes.get(&node).filter(|entry| entry.is_eligible())?;
        let (mut is_repair, mut proximity, mut held_key_count) = (false, (0, false), 0);
        for (copy, entry, counted_keys) in self.iter_counted(nodes) {
            if copy.node == node {
                keys.subtract(&counted_keys).bounds()?;
                is_repair = !copy.damaged_keys.intersect(keys).is_empty();
                let segment_keys = get_group_keys(&get_key_segments(keys));
                held_key_count = counted_keys.intersect(&segment_keys).count();
            } else if !counted_keys.intersect(keys).is_empty() {
                proximity = proximity.max(measure_proximity(target, entry));
            }
        }
        let failed = self.failed_targets.iter();
        let failure_count = failed.clone().filter(|&&other| other == node).count();
        let failure_proximity = failed
            .filter_map(|other| Some(measure_proximity(target, nodes.get(other)?)))
            .max();
        Some((
            failure_count,
            !is_repair,
            failure_proximity,
            proximity,
            Reverse(held_key_count),
        ))
    }

    fn iter_holders<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (NodeId, &'a NodeEntry)> {
        let holders = self.batch.holders.iter();
        holders.filter_map(|&node| Some((node, nodes.get(&node)?)))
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

    /// Iterates over the copies on eligible nodes, each with the keys for which it counts.
    fn iter_counted<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (&VerifiedCopy, &'a NodeEntry, RangeSet)> {
        let mut earlier_nodes = Vec::new();
        let eligible = self
            .iter_current(nodes)
            .filter(|(_, entry)| entry.is_eligible());
        eligible.map(move |(copy, entry)| {
            let shared = earlier_nodes
                .iter()
                .filter_map(|node| copy.shared_keys.get(node));
            let own_keys = copy.intact_keys.subtract(&copy.uncounted_keys);
            let counted_keys = shared.fold(own_keys, |keys, shared| keys.subtract(shared));
            earlier_nodes.push(copy.node);
            (copy, entry, counted_keys)
        })
    }
}

impl VerifiedCopy {
    /// Returns the keys that this copy and `other` have in the same file.
    fn intersect_files(&self, other: &Self) -> RangeSet {
        let shared = self.published_keys.iter().flat_map(|(file, keys)| {
            let first = FileIdentity::from_inode(file.inode);
            let candidates = other.published_keys.range(first..);
            candidates
                .take_while(|(candidate, _)| candidate.inode == file.inode)
                .filter(|(candidate, _)| file.may_equal(candidate))
                .flat_map(|(_, other_keys)| other_keys.intersect(keys))
        });
        shared.collect()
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

    fn create_entry(location: Location) -> NodeEntry {
        NodeEntry {
            name: String::new(),
            address: ([127, 0, 0, 1], 1).into(),
            incarnation: PeerId(1),
            drain: None,
            location: Some(location),
            is_lease_expired: false,
            processed_bytes: 0,
        }
    }

    /// Returns a batch of one segment without holders, and one node at each of `locations`.
    fn create_batch(locations: &[&str]) -> (BatchCopies, NodeEntries) {
        let batch = SegmentBatch {
            segments: (0..1).into(),
            ..SegmentBatch::default()
        };
        let entries = locations
            .iter()
            .map(|text| create_entry(text.parse().unwrap()));
        (
            BatchCopies::new(batch),
            (0..).map(NodeId).zip(entries).collect(),
        )
    }

    /// Returns the cheapest targets of the keys that have fewer than `copy_count` copies.
    fn list_best_targets(copies: &BatchCopies, nodes: &NodeEntries, copy_count: usize) -> Vec<u64> {
        let keys = copies.find_underreplicated(nodes, copy_count);
        let get_cost = |node: &NodeId| copies.get_target_cost(nodes, *node, &keys);
        let min_cost = nodes.keys().filter_map(get_cost).min();
        nodes
            .keys()
            .filter(|node| get_cost(node) == min_cost)
            .map(|node| node.0)
            .collect()
    }

    #[test]
    fn files_count_twice_only_if_their_inodes_birth_times_or_filesystems_differ() {
        for (files, is_shared) in [
            ([(7, Some(1), Some(5)), (7, Some(1), Some(5))], true),
            ([(7, Some(1), Some(5)), (7, None, None)], true),
            ([(7, None, None), (7, Some(1), Some(5))], true),
            ([(7, Some(1), None), (7, Some(2), None)], false),
            ([(7, Some(1), Some(5)), (7, Some(1), Some(6))], false),
            ([(7, None, None), (8, None, None)], false),
        ] {
            let (mut copies, nodes) = create_batch(&["a", "b"]);
            let segments = RangeSet::from(0..1);
            for (node, (inode, birth_time, filesystem_uuid)) in (0..).zip(files) {
                let file = FileIdentity {
                    inode,
                    birth_time,
                    filesystem_uuid,
                };
                let report = CopyReport {
                    published_keys: [(file, get_group_keys(&segments))].into(),
                    ..CopyReport::default()
                };
                copies.add_report(NodeId(node), PeerId(1), &segments, &report);
            }

            let underreplicated = copies.find_underreplicated(&nodes, 2);
            assert_eq!(!underreplicated.is_empty(), is_shared, "{files:?}");
        }
    }

    #[test]
    fn keys_are_lost_only_if_each_holder_lacks_them_or_has_an_expired_lease() {
        let (mut copies, mut nodes) = create_batch(&["a", "b"]);
        let (segments, keys) = (RangeSet::from(0..1), RangeSet::from(0..10));
        let [first, second] = [0, 1].map(NodeId);
        copies.batch.holders = vec![first, second];
        let report = CopyReport {
            missing_keys: keys.clone(),
            untested_keys: (0..4).into(),
            ..CopyReport::default()
        };
        copies.add_report(first, PeerId(1), &segments, &report);
        nodes.get_mut(&second).unwrap().location = None;
        let expected = [(first, (0..4).into()), (second, keys.clone())];
        assert_eq!(copies.list_possible_holders(&nodes, &keys), expected);
        assert_eq!(copies.iter_unchecked(&nodes).count(), 2);

        nodes.get_mut(&second).unwrap().is_lease_expired = true;
        assert_eq!(copies.list_possible_holders(&nodes, &keys), expected[..1]);

        // A restart may have brought the files back.
        nodes.get_mut(&first).unwrap().incarnation = PeerId(2);
        assert_eq!(
            copies.list_possible_holders(&nodes, &keys),
            [(first, keys.clone())]
        );
    }

    #[test]
    fn group_without_a_source_is_retried_on_the_node_that_has_the_rest_of_its_segment() {
        let (mut copies, nodes) = create_batch(&["a", "a", "b"]);
        let report = CopyReport {
            missing_keys: (5..6).into(),
            ..CopyReport::default()
        };
        copies.add_report(NodeId(1), PeerId(1), &(0..1).into(), &report);

        assert_eq!(list_best_targets(&copies, &nodes, 1), [1]);
    }

    #[test]
    fn target_that_cannot_reach_the_source_is_followed_by_one_in_another_location() {
        let (mut copies, nodes) = create_batch(&["a", "a", "b", "b"]);
        let segments = RangeSet::from(0..1);
        copies.add_report(NodeId(0), PeerId(1), &segments, &CopyReport::default());
        assert_eq!(list_best_targets(&copies, &nodes, 2), [2, 3]);

        let report = CopyReport {
            missing_keys: get_group_keys(&segments),
            unreachable_sources: vec![NodeId(0)],
            ..CopyReport::default()
        };
        copies.add_report(NodeId(2), PeerId(1), &segments, &report);

        assert_eq!(list_best_targets(&copies, &nodes, 2), [1]);
    }

    #[test]
    fn copies_count_by_group_and_only_on_the_live_incarnation_of_a_node_that_is_not_draining() {
        let entry = create_entry(Location::default());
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
