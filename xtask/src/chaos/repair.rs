//! Automatic repair, which adds and deletes copies while its target changes and nodes fail.
//!
//! The published files are deleted first, so every remaining copy is one that repair may delete.

use std::fs;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::{ANSWER_TIMEOUT, Cluster, Disruption, OPERATION_TIMEOUT};
use super::damage::{begin_damage, get_file_path};
use super::holder_faults::DISRUPTIONS;
use super::pinned_copies::{
    VERSION_BYTES, has_pinned_copy, list_nodes, list_publishers, read_without_nodes,
    run_with_extents,
};
use super::steps::choose_weighted;
use crate::blackbox::cli::retry_operation;
use crate::blackbox::dataset::Version;
use crate::blackbox::service::Service;

const STEP_COUNT: usize = 6;

/// Changes the target under faults, and then reads the version without one of its last two copies.
pub fn run_episode(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let extents = [0..4_000_003, 2_000_001..VERSION_BYTES];
    run_with_extents(cluster, &extents, rng, |version, rng| {
        let result = run_steps(cluster, version, rng);
        // Other episodes use this dataset too.
        result.and(set_target(cluster, version, "none"))
    })
}

fn run_steps(cluster: &Cluster, version: &Arc<Version>, rng: &mut StdRng) -> anyhow::Result<()> {
    wait_for_target(cluster, version, 3)?;
    let mut faults = Vec::new();
    for holder in list_publishers(cluster) {
        let bytes = 0..VERSION_BYTES;
        faults.push(begin_damage(
            cluster,
            "repaired_file_deleted",
            holder,
            version,
            bytes,
        ));
        fs::remove_file(get_file_path(version, holder))?;
    }
    // The status counts a deleted file until its node has noticed, which a restart ensures.
    for holder in list_publishers(cluster) {
        cluster.disrupt_service(holder, "node_during_repair", Disruption::Kill, || Ok(()))?;
    }
    for _ in (0..STEP_COUNT).take_while(|_| !cluster.has_ended()) {
        set_target(cluster, version, &rng.random_range(1..=3).to_string())?;
        cluster.sleep_randomly(rng, 0.0..1.5);
        let node = choose_holder(cluster, rng)?;
        let disruption = choose_weighted(rng, &DISRUPTIONS);
        cluster.disrupt_service(node, "node_during_repair", disruption, || {
            cluster.wait_during_fault(rng, 0.05)
        })?;
    }
    wait_for_target(cluster, version, 2)?;
    let lost = [choose_holder(cluster, rng)?];
    read_without_nodes(cluster, version, "repaired_holder_lost", &lost)
}

fn choose_holder<'a>(cluster: &'a Cluster, rng: &mut StdRng) -> anyhow::Result<&'a Service> {
    let mut nodes = list_nodes(cluster);
    nodes.retain(|node| has_pinned_copy(node));
    (nodes.choose(rng).copied()).context("repair has deleted all copies")
}

fn set_target(cluster: &Cluster, version: &Version, copies: &str) -> anyhow::Result<()> {
    let dataset = version.name.split('@').next().unwrap_or_default();
    let arguments = [
        "dataset",
        "set",
        dataset,
        "--repair-after=1s",
        "--copies",
        copies,
    ];
    retry_operation(OPERATION_TIMEOUT, || {
        cluster.run_operation("publisher", &arguments, 0)
    })
}

/// Sets the target to `copy_count`, and waits until every byte of `version` has reached it.
fn wait_for_target(cluster: &Cluster, version: &Version, copy_count: u32) -> anyhow::Result<()> {
    set_target(cluster, version, &copy_count.to_string())?;
    retry_operation(ANSWER_TIMEOUT, || {
        let status = cluster.cli.get_status(&cluster.operator)?;
        let mut entries = status["versions"].as_array().into_iter().flatten();
        let entry = entries.find(|entry| entry["name"] == version.name.as_str());
        ensure!(
            entry.is_some_and(
                |it| it["target_copies"] == copy_count && it["below_target_bytes"] == 0
            ),
            "{} has not reached its target of {copy_count} copies: {entry:?}",
            version.name
        );
        Ok(())
    })
}
