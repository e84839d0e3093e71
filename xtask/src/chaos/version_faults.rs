//! Faults in the life of a version: its publication, its replicas and its removal.
//!
//! Each episode has a version of its own, and runs while no other fault of a holder does.

use std::ops::Range;
use std::slice;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::{ANSWER_TIMEOUT, Cluster, Disruption, OPERATION_TIMEOUT};
use super::damage::{begin_damage, get_file_path};
use super::load::{complete_download, request_whole_version, run_download};
use crate::blackbox::cli::{retry_operation, run_with_statuses};
use crate::blackbox::dataset::{Version, flip_byte};
use crate::blackbox::record::{Effect, Event};
use crate::blackbox::service::Service;

/// The dataset of the versions that episodes create.
pub const SCRATCH_DATASET: &str = "scratch";

/// Returns an unpublished version of one file, of which each of `holders` stores one of `extents`.
pub fn create_version(
    cluster: &Cluster,
    holders: &[&Service],
    extents: &[Range<u64>],
    rng: &mut StdRng,
) -> Arc<Version> {
    create_dataset_version(cluster, SCRATCH_DATASET, holders, extents, rng)
}

/// Like [`create_version`], for a version of `dataset`.
pub fn create_dataset_version(
    cluster: &Cluster,
    dataset: &str,
    holders: &[&Service],
    extents: &[Range<u64>],
    rng: &mut StdRng,
) -> Arc<Version> {
    let placement = holders.iter().zip(extents).map(|(holder, extent)| {
        (
            holder.host.name.clone(),
            vec![vec![extent.start, extent.end - extent.start]],
        )
    });
    let length = extents.iter().map(|extent| extent.end).max().unwrap_or(0);
    let name = format!("{dataset}@{}", cluster.recorder.create_id("v"));
    let version = Version::with_single_file(&name, rng.random(), length, placement.collect());
    cluster.recorder.record(Event::Version(version.clone()));
    Arc::new(version)
}

/// Writes and publishes the extents of `holders`.
pub fn publish_parts(
    cluster: &Cluster,
    version: &Version,
    holders: &[&Service],
) -> anyhow::Result<()> {
    holders
        .iter()
        .try_for_each(|holder| cluster.restore_part(version, holder))
}

/// Publishes the extents of `holders`, and seals `version`.
pub fn publish_and_seal(
    cluster: &Cluster,
    version: &Version,
    holders: &[&Service],
) -> anyhow::Result<()> {
    publish_parts(cluster, version, holders)?;
    retry_operation(OPERATION_TIMEOUT, || {
        cluster.cli.seal_version(version, &cluster.operator)
    })
}

/// Either the seal fails, or the version has the content that was published.
pub fn change_before_seal(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holders: Vec<&Service> = cluster.holders.choose_multiple(rng, 2).collect();
    let version = create_version(cluster, &holders, &[0..60_001, 40_003..100_000], rng);
    publish_parts(cluster, &version, &holders)?;
    let offset = rng.random_range(0..60_001);
    let _fault = begin_damage(
        cluster,
        "holder_changed_before_seal",
        holders[0],
        &version,
        offset..offset + 1,
    );
    flip_byte(&get_file_path(&version, holders[0]), offset)?;
    if cluster
        .cli
        .seal_version(&version, &cluster.operator)
        .is_ok()
    {
        request_whole_version(cluster, version)?;
    }
    Ok(())
}

/// Two holders add replicas of parts of a sealed version, and its first holder then dies.
pub fn move_sealed_version(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holders: Vec<&Service> = cluster.holders.choose_multiple(rng, 3).collect();
    let version = create_version(
        cluster,
        &holders,
        &[0..900_001, 0..500_003, 400_007..900_001],
        rng,
    );
    publish_and_seal(cluster, &version, &holders[..1])?;
    publish_parts(cluster, &version, &holders[1..])?;
    cluster.disrupt_service(holders[0], "holder", Disruption::Kill, || {
        request_whole_version(cluster, version)
    })
}

/// A version is removed during a transfer, which must end. Its name must not be sealed with other
/// content. With the same content it is, and the request resumes.
pub fn remove_version(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holders: Vec<&Service> = cluster.holders.choose_multiple(rng, 2).collect();
    let version = create_version(
        cluster,
        &holders,
        &[0..2_000_003, 1_000_001..3_000_000],
        rng,
    );
    let other_content = Version {
        seed: rng.random(),
        ..Version::clone(&version)
    };
    publish_and_seal(cluster, &version, &holders)?;
    let selection = vec![vec![0, version.get_byte_count()]];
    run_download(
        cluster,
        &cluster.scratch_worker,
        version.clone(),
        selection,
        |download| {
            let mut command = download.build_command(&cluster.cli);
            command.args(["--download-limit", "1MB"]);
            let attempt = download.start_attempt(command, false)?;
            cluster.sleep_randomly(rng, 0.0..3.0);
            let fault =
                cluster
                    .recorder
                    .begin_fault("version_removed", &version.name, Effect::Removed);
            run_removal(cluster, &version)?;
            attempt.finish(ANSWER_TIMEOUT)?;
            publish_parts(cluster, &other_content, &holders)?;
            ensure!(
                cluster
                    .cli
                    .seal_version(&other_content, &cluster.operator)
                    .is_err(),
                "{} was sealed again with other content",
                version.name
            );
            publish_and_seal(cluster, &version, &holders).context("restoring a removed version")?;
            drop(fault);
            complete_download(cluster, download)
        },
    )
}

/// Removes `version` with `cep rm`.
pub fn run_removal(cluster: &Cluster, version: &Version) -> anyhow::Result<()> {
    // Status 2, for an unknown version, follows a call that succeeded but lost its answer.
    let run = || {
        run_with_statuses(
            &cluster.operator,
            &mut cluster.cli.build_command(
                "publisher",
                &["rm", &version.name, "--delete-pinned-copies"],
            ),
            &[0, 2],
        )
    };
    retry_operation(OPERATION_TIMEOUT, run).map(drop)
}

/// A full disk excuses no report of what its holder already serves. It may fail a publication or
/// a seal, but one that succeeds must survive a restart.
pub fn publish_on_full_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let Some(holder) = cluster.choose_fillable(&cluster.holders, rng) else {
        return Ok(());
    };
    let version = create_version(cluster, &[holder], slice::from_ref(&(0..1_000_003)), rng);
    version.write_holder_files(&holder.host.name, &holder.directory)?;
    if rng.random_bool(0.5) {
        publish_parts(cluster, &version, &[holder])?;
    }
    let fault = cluster.begin_fault("holder_disk_full", &holder.host, Effect::Harmless);
    let is_sealed = cluster.fill_disk(holder, rng, |rng| {
        let _ = cluster.cli.publish_part(&version, holder);
        let is_sealed = cluster
            .cli
            .seal_version(&version, &cluster.operator)
            .is_ok();
        cluster.wait_during_fault(rng, 0.2).map(|()| is_sealed)
    })?;
    drop(fault);
    cluster.restart_holder(holder, None)?;
    if !is_sealed {
        publish_and_seal(cluster, &version, &[holder])?;
    }
    request_whole_version(cluster, version)
}
