//! What a job has found, and why it has not reached its goal.

use std::collections::{BTreeMap, BTreeSet};

use cep_core::replication::NodeEntries;
use cep_layout::{NodeId, RangeSet, VersionId, VersionInfo, VersionName};
use cep_messages::catalog::CatalogReply;
use cep_messages::replication::{RangeSummary, ReplicationCall};
use cep_session::catalog::call_catalog;
use cep_session::{Error, ErrorKind, SchedulerClient};
use itertools::Itertools;

use super::goal::{Batch, Goal};

/// The most nodes that an error message names.
const MAX_NAMED_NODE_COUNT: usize = 5;

/// Some bytes of each version on each node.
pub type NodeFindings = BTreeMap<(VersionName, NodeId), Finding>;

/// The result of a drain, a replication or a scrub that has run to its end.
#[derive(Debug, Default)]
pub struct Outcome {
    /// The damaged or missing bytes that the checks have found, unless they were repaired.
    pub damage: NodeFindings,
    /// The copies that the job needed, and could neither read nor show to be damaged.
    pub untested: NodeFindings,
    /// The bytes that each holder lacks by its own word, unless its lease has expired.
    pub unavailable: BTreeMap<VersionName, RangeSummary>,
    /// `None` if the goal is reached.
    pub error: Option<Error>,
}

/// Some bytes of one version on one node.
#[derive(Debug, Default)]
pub struct Finding {
    pub node_name: String,
    pub ranges: RangeSummary,
}

/// Builds an [`Outcome`] from the batches after the last pass.
struct Collector<'a> {
    client: &'a SchedulerClient,
    goal: Goal,
    nodes: &'a NodeEntries,
    outcome: Outcome,
    /// The holders that a scrub has not checked, and whose leases have expired.
    dead_holders: BTreeSet<NodeId>,
    underreplicated_bytes: u64,
    /// The bytes without an intact copy that are not known to be lost.
    undecided_bytes: u64,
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
        let mut collector = Collector {
            client,
            goal,
            nodes,
            outcome: Self::default(),
            dead_holders: BTreeSet::new(),
            underreplicated_bytes: 0,
            undecided_bytes: 0,
        };
        let get_start = |batch: &&Batch| batch.copies.batch.segments.find_next(0);
        // The batches of a removed version have no segments.
        let batches = batches.iter().filter(|batch| get_start(batch).is_some());
        for batch in batches.sorted_by_key(get_start) {
            collector.add_batch(batch).await?;
        }
        Ok(Self {
            error: collector.create_error(failures),
            ..collector.outcome
        })
    }
}

impl Collector<'_> {
    async fn add_batch(&mut self, batch: &Batch<'_>) -> Result<(), Error> {
        let Batch {
            version, copies, ..
        } = batch;
        let unobtained = self.goal.find_unobtained(batch, self.nodes);
        let mut untested =
            BTreeMap::from_iter(copies.list_possible_holders(self.nodes, &unobtained));
        let undecided: RangeSet = untested.values().flatten().collect();
        let underreplicated = self.goal.find_underreplicated(copies, self.nodes);
        self.underreplicated_bytes += self
            .describe_keys(version, underreplicated.subtract(&unobtained))
            .await?
            .byte_count;
        let lost = self
            .describe_keys(version, unobtained.subtract(&undecided))
            .await?;
        if lost.byte_count > 0 {
            let ranges = self
                .outcome
                .unavailable
                .entry(version.name.clone())
                .or_default();
            ranges.add_ranges(lost.byte_count, lost.first_ranges);
        }
        self.undecided_bytes += self.describe_keys(version, undecided).await?.byte_count;
        if let Goal::Scrub = self.goal {
            for node in self.goal.iter_unchecked(copies, self.nodes) {
                if self.nodes[&node].is_lease_expired {
                    self.dead_holders.insert(node);
                } else {
                    untested.insert(node, copies.find_untested(self.nodes, node));
                }
            }
        }
        for (node, keys) in copies.iter_damage() {
            let ranges = self.describe_keys(version, keys.clone()).await?;
            add_finding(&mut self.outcome.damage, self.nodes, version, node, ranges);
        }
        for (node, keys) in untested {
            let ranges = self.describe_keys(version, keys).await?;
            add_finding(
                &mut self.outcome.untested,
                self.nodes,
                version,
                node,
                ranges,
            );
        }
        Ok(())
    }

    async fn describe_keys(
        &self,
        version: &VersionInfo,
        keys: RangeSet,
    ) -> Result<RangeSummary, Error> {
        if keys.is_empty() {
            return Ok(RangeSummary::default());
        }
        describe_groups(self.client, version.id, keys).await
    }

    /// Returns the first cause that applies.
    fn create_error(&self, failures: &BTreeMap<NodeId, Error>) -> Option<Error> {
        let Self {
            outcome,
            nodes,
            underreplicated_bytes,
            undecided_bytes,
            ..
        } = self;
        let count_bytes = |findings: &NodeFindings| -> u64 {
            findings
                .values()
                .map(|finding| finding.ranges.byte_count)
                .sum()
        };
        let (damaged_bytes, untested_bytes) =
            (count_bytes(&outcome.damage), count_bytes(&outcome.untested));
        let lost_bytes: u64 = outcome
            .unavailable
            .values()
            .map(|ranges| ranges.byte_count)
            .sum();
        let untested_nodes = outcome.untested.keys().map(|(_, node)| node);
        let causes = describe_nodes(
            untested_nodes.chain(failures.keys()).unique(),
            nodes,
            failures,
        );
        Some(if *underreplicated_bytes > 0 {
            Error::other(format_args!(
                "no further node can store a copy of {underreplicated_bytes} bytes{}",
                describe_nodes(nodes.keys(), nodes, failures)
            ))
        } else if *undecided_bytes > 0 {
            Error::retry(format_args!(
                "{undecided_bytes} bytes could not be read from any holder, and are not known to be \
                 lost; run the command again{causes}"
            ))
        } else if lost_bytes > 0 {
            let message =
                format_args!("{lost_bytes} bytes have no intact copy on a running node{causes}");
            Error::new(ErrorKind::Unavailable, message)
        } else if !self.dead_holders.is_empty() {
            let causes = describe_nodes(self.dead_holders.iter(), nodes, failures);
            Error::other(format_args!("some holders were not checked{causes}"))
        } else if damaged_bytes > 0 && matches!(self.goal, Goal::Scrub) {
            Error::other(format_args!(
                "{damaged_bytes} bytes are damaged or missing, and have an intact copy on another \
                 node; `cep replicate` repairs them"
            ))
        } else if untested_bytes > 0 {
            Error::retry(format_args!(
                "{untested_bytes} bytes are untested, and have an intact copy on another node; run \
                 the command again{causes}"
            ))
        } else {
            return None;
        })
    }
}

fn add_finding(
    findings: &mut NodeFindings,
    nodes: &NodeEntries,
    version: &VersionInfo,
    node: NodeId,
    ranges: RangeSummary,
) {
    let finding = findings.entry((version.name.clone(), node)).or_default();
    finding.node_name = nodes
        .get(&node)
        .map_or_else(|| node.to_string(), |entry| entry.name.clone());
    finding
        .ranges
        .add_ranges(ranges.byte_count, ranges.first_ranges);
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

pub(super) async fn describe_groups(
    client: &SchedulerClient,
    version: VersionId,
    keys: RangeSet,
) -> Result<RangeSummary, Error> {
    let call = ReplicationCall::DescribeGroups { version, keys };
    Ok(call_catalog!(client, call.into() => Ranges))
}
