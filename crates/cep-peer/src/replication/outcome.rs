//! What a job has found, and why it has not reached its goal.

use std::collections::{BTreeMap, BTreeSet};

use cep_core::replication::NodeEntries;
use cep_layout::{NodeId, VersionName};
use cep_messages::replication::RangeSummary;
use cep_session::{Error, ErrorKind, SchedulerClient};
use itertools::Itertools;

use super::describe_groups;
use super::job::{Batch, Goal};

/// The most nodes that an error message names.
const MAX_NAMED_NODE_COUNT: usize = 5;

/// The result of a drain, a replication or a scrub that has run to its end.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The damaged or missing bytes that the checks have found, unless they were repaired.
    pub damage: BTreeMap<(VersionName, NodeId), Damage>,
    /// The bytes of which no reachable node has an intact copy.
    pub unavailable: BTreeMap<VersionName, RangeSummary>,
    /// `None` if the goal is reached.
    pub error: Option<Error>,
}

/// The damage of one version on one node.
#[derive(Debug, Default)]
pub struct Damage {
    pub node_name: String,
    pub ranges: RangeSummary,
}

impl Outcome {
    /// Summarizes `batches` after the last pass, in which some nodes have had `failures`.
    pub(super) async fn collect(
        client: &SchedulerClient,
        goal: Goal,
        batches: &[Batch<'_>],
        nodes: &NodeEntries,
        failures: &BTreeMap<NodeId, Error>,
    ) -> Result<Self, Error> {
        let mut outcome = Self::default();
        let (mut unchecked, mut underreplicated_bytes) = (BTreeSet::new(), 0);
        let get_start = |batch: &&Batch| batch.copies.batch.segments.find_next(0);
        for Batch {
            version,
            copies,
            unavailable_keys,
        } in batches.iter().sorted_by_key(get_start)
        {
            // The batches of a removed version have no segments.
            if copies.batch.segments.is_empty() {
                continue;
            }
            for (node, keys) in copies.iter_damage() {
                let found = describe_groups(client, version.id, keys.clone()).await?;
                let damage = outcome
                    .damage
                    .entry((version.name.clone(), node))
                    .or_default();
                damage.node_name = nodes
                    .get(&node)
                    .map_or_else(|| node.to_string(), |entry| entry.name.clone());
                damage
                    .ranges
                    .add_ranges(found.byte_count, found.first_ranges);
            }
            let keys = goal.find_underreplicated(copies, nodes);
            let unavailable_keys = if let Goal::Scrub = goal {
                unchecked.extend(goal.iter_unchecked(copies, nodes));
                copies.find_unverified()
            } else {
                unavailable_keys.intersect(&copies.find_underreplicated(nodes, 1))
            };
            let keys = keys.subtract(&unavailable_keys);
            if !keys.is_empty() {
                underreplicated_bytes +=
                    describe_groups(client, version.id, keys).await?.byte_count;
            }
            if !unavailable_keys.is_empty() {
                let found = describe_groups(client, version.id, unavailable_keys).await?;
                let ranges = outcome.unavailable.entry(version.name.clone()).or_default();
                ranges.add_ranges(found.byte_count, found.first_ranges);
            }
        }
        let unavailable_bytes: u64 = outcome
            .unavailable
            .values()
            .map(|ranges| ranges.byte_count)
            .sum();
        let damaged_bytes: u64 = outcome
            .damage
            .values()
            .map(|damage| damage.ranges.byte_count)
            .sum();
        outcome.error = if underreplicated_bytes > 0 {
            Some(Error::other(format_args!(
                "no further node can store a copy of {underreplicated_bytes} bytes{}",
                describe_nodes(nodes.keys(), nodes, failures)
            )))
        } else if unavailable_bytes > 0 {
            let causes = describe_nodes(failures.keys(), nodes, failures);
            let message = format_args!(
                "{unavailable_bytes} bytes have no intact copy on a reachable node{causes}"
            );
            Some(Error::new(ErrorKind::Unavailable, message))
        } else if !unchecked.is_empty() {
            let causes = describe_nodes(unchecked.iter(), nodes, failures);
            Some(Error::other(format_args!(
                "some holders were not checked{causes}"
            )))
        } else if damaged_bytes > 0 && matches!(goal, Goal::Scrub) {
            Some(Error::other(format_args!(
                "{damaged_bytes} bytes are damaged or missing, and have an intact copy on another \
                 node; `cep replicate` repairs them"
            )))
        } else {
            None
        };
        Ok(outcome)
    }
}

/// Returns one line for each of the first of `selected` that has failed, is dead or is draining.
fn describe_nodes<'a>(
    selected: impl Iterator<Item = &'a NodeId>,
    nodes: &NodeEntries,
    failures: &BTreeMap<NodeId, Error>,
) -> String {
    let selected = selected.sorted_by_key(|node| !failures.contains_key(node));
    let lines = selected.filter_map(|node| match (failures.get(node), nodes.get(node)?) {
        (Some(error), _) => Some(format!("\n  {error}")),
        (None, entry) if entry.drain.is_some() => {
            Some(format!("\n  node {:?} is draining", entry.name))
        }
        (None, entry) => (!entry.is_alive()).then(|| format!("\n  node {:?} is dead", entry.name)),
    });
    lines.take(MAX_NAMED_NODE_COUNT).collect()
}
