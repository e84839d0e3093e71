//! Decides which copies of a batch of segments count, and which node checks or copies it next.
//!
//! A copy counts, group by group, only while the incarnation that has reported it is alive and not
//! draining. Announcements and the placement are never evidence. A file that several nodes publish
//! is one copy, and none if a draining node has it. The edge groups of a replica, and a copy on
//! volatile storage, are none. A copy on unidentified storage justifies no [`Purpose::Removal`].
//!
//! Bytes are *lost* only by facts: each holder says that it lacks them, or its lease has expired.
//! Bytes without a copy that are not lost are *untested*.

mod counted;
#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use cep_layout::{NodeId, PeerId, RangeSet};
use cep_messages::replication::{
    CopyReport, FileIdentity, NodeEntry, SegmentBatch, get_group_keys, get_key_segments,
};
use itertools::Itertools;

use crate::counting::{Evidence, FileUse, discount_views, select_counted_units};
pub use counted::CountedCopies;
use counted::CountedCopy;

/// The registered nodes at one point in time.
pub type NodeEntries = BTreeMap<NodeId, NodeEntry>;

/// The group keys in each file of a node.
type FileKeys = BTreeMap<FileIdentity, RangeSet>;

/// Why copies are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To decide whether another copy is needed.
    Replication,
    /// To decide whether the copy of this node may go, by a drain or a deletion.
    Removal(NodeId),
}

/// What one incarnation of a node has reported about a batch, as group keys.
struct VerifiedCopy {
    node: NodeId,
    incarnation: PeerId,
    intact_keys: RangeSet,
    damaged_keys: RangeSet,
    untested_keys: RangeSet,
    uncounted_keys: RangeSet,
    view_keys: RangeSet,
    has_unidentified_keys: bool,
    published_keys: FileKeys,
}

/// A batch, and what is known about its copies.
pub struct BatchCopies {
    pub batch: SegmentBatch,
    purpose: Purpose,
    copies: Vec<VerifiedCopy>,
    /// The files that draining nodes, and the node of a removal, have listed.
    listed_files: BTreeMap<NodeId, FileKeys>,
    /// The keys that each holder lacks by its own latest word, and the incarnation that has said so.
    absences: BTreeMap<NodeId, (PeerId, RangeSet)>,
    /// The target of each download that has lacked keys and could not reach a source.
    failed_targets: Vec<NodeId>,
}

impl BatchCopies {
    pub fn new(batch: SegmentBatch, purpose: Purpose) -> Self {
        Self {
            batch,
            purpose,
            listed_files: BTreeMap::new(),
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
            uncounted_keys: match self.purpose {
                Purpose::Replication => report.uncounted_keys.clone(),
                Purpose::Removal(_) => report.uncounted_keys.union(&report.unidentified_keys),
            },
            view_keys: get_group_keys(&report.view_segments),
            has_unidentified_keys: !report.unidentified_keys.is_empty(),
            published_keys: report.published_keys.clone(),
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
                    (&mut copy.view_keys, earlier.view_keys),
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
        self.copies.push(copy);
        // A shared file counts on the node whose disk has it, so the next copy goes elsewhere.
        self.copies.sort_by_key(|copy| copy.has_unidentified_keys);
    }

    /// Records the result of [`ListFiles`](cep_messages::replication::CopyAction::ListFiles) on `node`.
    pub fn add_files(&mut self, node: NodeId, report: &CopyReport) {
        (self.listed_files).insert(node, report.published_keys.clone());
    }

    /// Iterates over the leaving holders, alive or not, whose files are unknown and may be those that
    /// another node has reported.
    pub fn iter_unlisted<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (NodeId, &'a NodeEntry)> {
        let has_files =
            (self.iter_eligible(nodes)).any(|(copy, _)| !copy.published_keys.is_empty());
        self.iter_holders(nodes).filter(move |(node, _)| {
            has_files && self.is_leaving(nodes, *node) && !self.listed_files.contains_key(node)
        })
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

    /// Disregards the damage that `node` has reported outside `placed_segments`, since repair has deleted
    /// those copies. Returns whether there was any.
    pub fn retain_damage(&mut self, node: NodeId, placed_segments: &RangeSet) -> bool {
        let keys = get_group_keys(placed_segments);
        let copy = self.copies.iter_mut().find(|copy| copy.node == node);
        copy.is_some_and(|copy| {
            let retained = copy.damaged_keys.intersect(&keys);
            std::mem::replace(&mut copy.damaged_keys, retained) != copy.damaged_keys
        })
    }

    /// Returns the eligible nodes that have reported intact keys, each with their segments.
    pub fn list_reported_segments(&self, nodes: &NodeEntries) -> Vec<(NodeId, RangeSet)> {
        self.iter_eligible(nodes)
            .filter(|(copy, _)| !copy.intact_keys.is_empty())
            .map(|(copy, _)| (copy.node, get_key_segments(&copy.intact_keys)))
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
        self.count_copies(nodes).find_underreplicated(copy_count)
    }

    /// Returns the group keys that no node has reported as intact, not even a draining one.
    pub fn find_unverified(&self) -> RangeSet {
        let keys = get_group_keys(&self.batch.segments);
        let copies = self.copies.iter();
        copies.fold(keys, |keys, copy| keys.subtract(&copy.intact_keys))
    }

    /// Decides for which keys each reported copy counts.
    pub fn count_copies<'a>(&'a self, nodes: &'a NodeEntries) -> CountedCopies<'a> {
        let listings = self.listed_files.iter();
        let listings = listings.filter(|(node, _)| self.is_leaving(nodes, **node));
        let (mut evidence, mut files): (Vec<_>, Vec<_>) = listings
            .map(|(_, files)| (Evidence::Leaving, files))
            .collect();
        let leaving_count = evidence.len();
        let is_undecided = self.has_unknown_leaving_files(nodes);
        for (copy, _) in self.iter_eligible(nodes) {
            let mut keys = copy.intact_keys.subtract(&copy.uncounted_keys);
            if is_undecided {
                keys = keys.subtract(&copy.published_keys.values().flatten().collect());
            }
            evidence.push(Evidence::Durable(keys));
            files.push(&copy.published_keys);
        }
        let uses = files.into_iter().enumerate().flat_map(|(copy, files)| {
            let files = files.iter();
            files.map(move |(&file, keys)| FileUse {
                file,
                copy,
                units: keys.clone(),
            })
        });
        let uses = uses.sorted_by_key(|it| (it.file.inode, it.copy));
        let Ok(mut counted) = select_counted_units(evidence, uses);
        let views = Vec::from_iter(self.iter_eligible(nodes).map(|it| it.0.view_keys.clone()));
        if views.iter().any(|keys| !keys.is_empty()) {
            let Ok(()) = discount_views(&mut counted[leaving_count..], &views);
        }
        let copies = (self.iter_eligible(nodes)).zip(counted.into_iter().skip(leaving_count));
        let copies = copies.map(|((copy, entry), counted_keys)| CountedCopy {
            node: copy.node,
            entry,
            intact_keys: &copy.intact_keys,
            durable_keys: copy.intact_keys.subtract(&copy.uncounted_keys),
            damaged_keys: &copy.damaged_keys,
            counted_keys,
        });
        CountedCopies {
            keys: get_group_keys(&self.batch.segments),
            copies: copies.collect(),
            failed_targets: &self.failed_targets,
            nodes,
        }
    }

    /// Returns whether any published file may be that of a leaving holder, which has not listed its files.
    ///
    /// A dead or forgotten holder cannot list them. That matters only to the removal of another node's
    /// copy: a replication removes nothing, and the drain of a dead node fails anyway.
    fn has_unknown_leaving_files(&self, nodes: &NodeEntries) -> bool {
        let holders = self.batch.holders.iter().copied();
        holders
            .filter(|&node| self.is_leaving(nodes, node) && !self.listed_files.contains_key(&node))
            .any(|node| {
                nodes.get(&node).is_some_and(NodeEntry::is_alive)
                    || matches!(self.purpose, Purpose::Removal(removed) if removed != node)
            })
    }

    fn is_leaving(&self, nodes: &NodeEntries, node: NodeId) -> bool {
        self.purpose == Purpose::Removal(node)
            || nodes.get(&node).is_none_or(|entry| entry.drain.is_some())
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

    fn iter_eligible<'a>(
        &self,
        nodes: &'a NodeEntries,
    ) -> impl Iterator<Item = (&VerifiedCopy, &'a NodeEntry)> {
        let copies = self.iter_current(nodes);
        copies.filter(|(copy, entry)| entry.is_alive() && !self.is_leaving(nodes, copy.node))
    }
}
