//! `cep drain`, `cep replicate` and `cep scrub` under faults, and the losses that they must cover.
//!
//! Once a command has succeeded, the record gives the version a further holder that has no fault.
//! Any report of its bytes is then a false one.

use std::fs;
use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::thread;

use anyhow::ensure;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::{ANSWER_TIMEOUT, Cluster, Disruption, OPERATION_TIMEOUT};
use super::damage::{begin_damage, get_file_path, list_files};
use super::holder_faults::DISRUPTIONS;
use super::load::request_whole_version;
use super::scheduler_faults::run_exclusively;
use super::steps::choose_weighted;
use super::version_faults::{create_version, publish_and_seal, run_removal};
use crate::blackbox::cli::retry_operation;
use crate::blackbox::dataset::{Version, flip_byte};
use crate::blackbox::record::{Effect, Event};
use crate::blackbox::service::Service;

pub const VERSION_BYTES: u64 = 6_000_011;

/// Drains one holder, or at once both holders of a shared range. The drained holders are then lost.
pub fn drain_holders(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let drained = &list_publishers(cluster)[..rng.random_range(1..=2)];
    let commands: Vec<_> = drained
        .iter()
        .map(|holder| vec!["drain", &holder.host.name])
        .collect();
    let result = run_with_extents(
        cluster,
        &[0..4_000_003, 2_000_001..VERSION_BYTES],
        rng,
        |version, rng| {
            run_under_faults(cluster, "node_during_drain", &commands, rng)?;
            let refused = create_version(cluster, &drained[..1], slice::from_ref(&(0..1_000)), rng);
            refused.write_holder_files(&drained[0].host.name, &drained[0].directory)?;
            ensure!(
                cluster.cli.publish_part(&refused, drained[0]).is_err(),
                "a draining node has published {}",
                refused.name
            );
            run_exclusively(cluster, || {
                cluster.run_operation("publisher", &["rm", &version.name], 2)
            })?;
            read_without_nodes(cluster, version, "drained_holder_lost", drained)
        },
    );
    for command in commands {
        let arguments = [&command[..], &["--cancel"]].concat();
        retry_operation(OPERATION_TIMEOUT, || {
            cluster.run_operation("publisher", &arguments, 0)
        })?;
    }
    result
}

/// Requests 2 to 4 copies of a version with an intact and a damaged one. All but one are then lost.
pub fn replicate_version(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let [intact, damaged] = list_publishers(cluster);
    run_with_extents(
        cluster,
        &[0..VERSION_BYTES, 0..VERSION_BYTES],
        rng,
        |version, rng| {
            // A holder may not have attached to a new leader yet, which is status 1 too.
            let run_scrub =
                |status| cluster.run_operation("publisher", &["scrub", &version.name], status);
            retry_operation(ANSWER_TIMEOUT, || run_scrub(0))?;
            let offset = rng.random_range(0..VERSION_BYTES);
            let _fault = begin_damage(
                cluster,
                "replica_changed_byte",
                damaged,
                version,
                offset..offset + 1,
            );
            flip_byte(&get_file_path(version, damaged), offset)?;
            if rng.random_bool(0.5) {
                run_exclusively(cluster, || run_scrub(1))?;
            }
            let copy_count = rng.random_range(2..=4);
            let option = format!("--copies={copy_count}");
            let command = vec!["replicate", &version.name, &option];
            run_under_faults(cluster, "node_during_replication", &[command], rng)?;
            // The repaired copy is among them, so that one copy too few always leaves none.
            let mut targets: Vec<_> = cluster.holders.iter().chain([damaged]).collect();
            targets.retain(|node| has_pinned_copy(node));
            let mut lost = vec![intact];
            lost.extend(targets.choose_multiple(rng, copy_count - 2));
            read_without_nodes(cluster, version, "replicated_holder_lost", &lost)
        },
    )
}

/// Returns the holders that store no version of the random load, whose placement must not change.
pub fn list_publishers<'a>(cluster: &'a Cluster) -> [&'a Service; 2] {
    [&cluster.lone_holder, &cluster.spare_holder]
}

pub fn list_nodes<'a>(cluster: &'a Cluster) -> Vec<&'a Service> {
    cluster
        .holders
        .iter()
        .chain(list_publishers(cluster))
        .collect()
}

pub fn has_pinned_copy(node: &Service) -> bool {
    let paths = list_files(&node.get_data_directory().join("versions")).unwrap_or_default();
    paths
        .iter()
        .any(|path| path.extension() == Some("data".as_ref()))
}

/// Calls `run` with a new version of which the publishers store `extents`. Any node can receive a
/// pinned copy, so the random faults of holders, which erase disks, are suspended.
pub fn run_with_extents(
    cluster: &Cluster,
    extents: &[Range<u64>; 2],
    rng: &mut StdRng,
    run: impl FnOnce(&Arc<Version>, &mut StdRng) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (_lock, holders) = (cluster.holder_lock.lock(), list_publishers(cluster));
    cluster.spare_holder.start()?;
    let version = create_version(cluster, &holders, extents, rng);
    let lock = cluster.scheduler_lock.lock();
    publish_and_seal(cluster, &version, &holders)?;
    drop(lock);
    let result = run(&version, rng);
    let _lock = cluster.scheduler_lock.lock();
    run_removal(cluster, &version)?;
    let _fault = cluster.begin_fault("holder_kill", &cluster.spare_holder.host, Effect::Down);
    cluster.spare_holder.kill();
    for holder in holders {
        fs::remove_dir_all(version.get_holder_directory(&holder.directory))?;
    }
    result
}

/// Repeats each of `commands` until it succeeds, concurrently, while sources or targets fail.
pub fn run_under_faults(
    cluster: &Cluster,
    role: &str,
    commands: &[Vec<&str>],
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for arguments in commands {
            let run_command = || cluster.run_operation("publisher", arguments, 0);
            threads.push(scope.spawn(move || retry_operation(ANSWER_TIMEOUT, run_command)));
        }
        for _ in 0..rng.random_range(0..4) {
            cluster.sleep_randomly(rng, 0.0..0.7);
            let mut nodes = list_publishers(cluster).to_vec();
            nodes.extend(cluster.holders.iter().filter(|node| has_pinned_copy(node)));
            let node = nodes[rng.random_range(0..nodes.len())];
            cluster.disrupt_service(node, role, choose_weighted(rng, &DISRUPTIONS), || {
                cluster.wait_during_fault(rng, 0.05)
            })?;
        }
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a command panicked"))
    })
}

/// Requests `version` while `lost` are down. The other nodes restart without their caches first.
pub fn read_without_nodes(
    cluster: &Cluster,
    version: &Arc<Version>,
    kind: &str,
    lost: &[&Service],
) -> anyhow::Result<()> {
    let mut covered = Version::clone(version);
    covered.holders.insert(
        "remaining-copies".into(),
        vec![vec![0, version.get_byte_count()]],
    );
    cluster.recorder.record(Event::Version(covered));
    let mut faults = Vec::new();
    for node in list_nodes(cluster) {
        ensure!(
            !(cluster.is_volatile(node) && has_pinned_copy(node)),
            "{} has a pinned copy on tmpfs",
            node.host.name
        );
        if lost.iter().any(|other| other.host.name == node.host.name) {
            faults.push(cluster.begin_fault(kind, &node.host, Effect::Down));
            node.kill();
        } else {
            cluster.disrupt_service(node, "holder", Disruption::Kill, || {
                let paths = list_files(&node.get_data_directory().join("cache"))?;
                Ok(paths.iter().try_for_each(fs::remove_file)?)
            })?;
        }
    }
    let result = request_whole_version(cluster, version.clone());
    lost.iter().try_for_each(|node| node.start()).and(result)
}
