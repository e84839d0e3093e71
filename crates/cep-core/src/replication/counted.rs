//! What follows from the copies that count: a deficit, the next target, or a permitted deletion.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

use cep_layout::{Location, NodeId, RangeSet};
use cep_messages::replication::{NodeEntry, get_group_keys, get_key_segments};

use crate::counting::find_scarce_units;

/// The reported copy of a node that is alive and not leaving.
pub(super) struct CountedCopy<'a> {
    pub node: NodeId,
    pub entry: &'a NodeEntry,
    pub intact_keys: &'a RangeSet,
    /// The intact keys that count unless another node has the same file.
    pub durable_keys: RangeSet,
    pub damaged_keys: &'a RangeSet,
    pub counted_keys: RangeSet,
}

/// The copies of the group `keys` of one batch, under one list of the `nodes`.
pub struct CountedCopies<'a> {
    pub(super) keys: RangeSet,
    pub(super) copies: Vec<CountedCopy<'a>>,
    pub(super) failed_targets: &'a [NodeId],
    pub(super) nodes: &'a BTreeMap<NodeId, NodeEntry>,
}

impl CountedCopies<'_> {
    /// Returns the group keys with fewer than `copy_count` copies that count.
    pub fn find_underreplicated(&self, copy_count: usize) -> RangeSet {
        let counted = self.copies.iter().map(|copy| &copy.counted_keys);
        find_scarce_units(self.keys.clone(), counted, copy_count)
    }

    /// Returns the keys that `node` has intact, and for which its copy does not count.
    pub fn find_shared_keys(&self, node: NodeId) -> RangeSet {
        let own = self.copies.iter().find(|copy| copy.node == node);
        own.map(|copy| copy.intact_keys.subtract(&copy.counted_keys))
            .unwrap_or_default()
    }

    /// Returns whether `node`, which lacks `missing_keys`, may delete its copy under a target of
    /// `copy_count`. Each key must keep that many copies. It must also stay on as many hosts, and in as
    /// many locations of each level, as before or as the target, whichever is less.
    pub fn permits_deletion(
        &self,
        node: NodeId,
        missing_keys: &RangeSet,
        copy_count: usize,
    ) -> bool {
        let Some(own) = self.nodes.get(&node) else {
            return false;
        };
        let keys = self.keys.subtract(missing_keys);
        let entries = self.copies.iter().map(|copy| copy.entry).chain([own]);
        let level_count = entries.map(|entry| iter_labels(entry).count()).max();
        self.find_underreplicated(copy_count).is_empty()
            && self.keeps_domains(own, &keys, copy_count, get_host)
            && (1..=level_count.unwrap_or(0)).all(|level| {
                self.keeps_domains(own, &keys, copy_count, |entry| {
                    Vec::from_iter(iter_labels(entry).take(level))
                })
            })
    }

    /// Returns whether each of `keys` has another copy in the failure domain of `own`, or copies in
    /// `copy_count` domains.
    fn keeps_domains<'e, D: Ord>(
        &'e self,
        own: &'e NodeEntry,
        keys: &RangeSet,
        copy_count: usize,
        get_domain: impl Fn(&'e NodeEntry) -> D,
    ) -> bool {
        let mut domains = BTreeMap::<D, RangeSet>::new();
        for copy in &self.copies {
            let domain_keys = domains.entry(get_domain(copy.entry)).or_default();
            *domain_keys = domain_keys.union(&copy.counted_keys);
        }
        let own_keys = domains.remove(&get_domain(own)).unwrap_or_default();
        find_scarce_units(keys.subtract(&own_keys), domains.values(), copy_count).is_empty()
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
    pub fn get_target_cost(&self, node: NodeId, keys: &RangeSet) -> Option<impl Ord + use<>> {
        let target = self.nodes.get(&node).filter(|entry| entry.is_eligible())?;
        let (mut is_repair, mut proximity, mut held_key_count) = (false, (0, false), 0);
        for copy in &self.copies {
            if copy.node == node {
                keys.subtract(&copy.counted_keys).bounds()?;
                is_repair = copy.damaged_keys.intersects(keys);
                let segment_keys = get_group_keys(&get_key_segments(keys));
                held_key_count = copy.counted_keys.intersect(&segment_keys).count();
            }
            // Of the nodes that publish one file, any may have the disk that stores it.
            let other_keys = match copy.node == node {
                true => &copy.durable_keys.subtract(&copy.counted_keys),
                false => &copy.durable_keys,
            };
            if other_keys.intersects(keys) {
                proximity = proximity.max(measure_proximity(target, copy.entry));
            }
        }
        let failed = self.failed_targets.iter();
        let failure_count = failed.clone().filter(|&&other| other == node).count();
        let failure_proximity = failed
            .filter_map(|other| Some(measure_proximity(target, self.nodes.get(other)?)))
            .max();
        Some((
            failure_count,
            !is_repair,
            failure_proximity,
            proximity,
            Reverse(held_key_count),
        ))
    }
}

/// Returns the address of the host of a node. All loopback addresses belong to one.
fn get_host(entry: &NodeEntry) -> Option<IpAddr> {
    Some(entry.address.ip()).filter(|ip| !ip.is_loopback())
}

fn iter_labels(entry: &NodeEntry) -> impl Iterator<Item = &str> {
    entry.location.iter().flat_map(Location::iter_labels)
}

/// Returns the length of the common prefix of two nodes' labels, and whether they share a host.
fn measure_proximity(left: &NodeEntry, right: &NodeEntry) -> (usize, bool) {
    let labels = iter_labels(left).zip(iter_labels(right));
    (
        labels.take_while(|(left, right)| left == right).count(),
        left.address.ip() == right.address.ip(),
    )
}
