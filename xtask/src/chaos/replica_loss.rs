//! The loss of a small range by all of its many holders.
//!
//! Such a range fits one pull, and is reported only after each holder has denied it.

use std::fs::{self, File};
use std::sync::Arc;
use std::thread;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::cluster::{Cluster, Disruption};
use super::damage::{begin_damage, get_file_path};
use super::load::{complete_download, run_download};
use super::python::Reader;
use super::scheduler_faults::{disrupt_all, run_exclusively};
use super::version_faults::{create_version, publish_and_seal, publish_parts};
use crate::blackbox::dataset::Version;
use crate::blackbox::ranges::Selection;
use crate::blackbox::record::Effect;
use crate::blackbox::service::Service;

const VERSION_BYTES: u64 = 200_003;
const MAX_REQUEST_BYTES: u64 = 4_000;

/// Three or more holders lose the file of a version, while `cep get` and Python request a few
/// kilobytes of it. One of the holders has published it under up to three node IDs.
pub fn truncate_all_replicas(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let holder_count = rng.random_range(3..=cluster.holders.len());
    let holders: Vec<&Service> = cluster.holders.choose_multiple(rng, holder_count).collect();
    let extent = 0..VERSION_BYTES;
    let version = create_version(cluster, &holders, &vec![extent; holder_count], rng);
    publish_and_seal(cluster, &version, &holders)?;
    for _ in 0..rng.random_range(0..3) {
        replace_node_id(cluster, holders[0], &version)?;
    }
    let reader = start_reader(cluster, &version, rng)?;
    let mut faults = Vec::new();
    for holder in &holders {
        let kind = "holder_all_replicas_truncated";
        faults.push(begin_damage(
            cluster,
            kind,
            holder,
            &version,
            0..VERSION_BYTES,
        ));
        File::create(get_file_path(&version, holder))?;
    }
    run_with_small_requests(cluster, &version, reader, rng, |rng| {
        wait_for_reports(cluster, rng)?;
        publish_parts(cluster, &version, &holders)?;
        drop(faults);
        Ok(())
    })
}

/// Restarts `holder` without its data directory. Its old ID remains a holder of `version`.
fn replace_node_id(cluster: &Cluster, holder: &Service, version: &Version) -> anyhow::Result<()> {
    let _fault = cluster.begin_fault("holder_new_node_id", &holder.host, Effect::Down);
    holder.kill();
    fs::remove_dir_all(holder.get_data_directory())?;
    holder.start()?;
    cluster.restore_holder(holder)?;
    cluster.restore_part(version, holder)
}

/// Returns a Python process that has the metadata of `version`, and so can read without a leader.
fn start_reader(
    cluster: &Cluster,
    version: &Arc<Version>,
    rng: &mut StdRng,
) -> anyhow::Result<Option<Reader>> {
    let Some(interpreter) = &cluster.environment.python_interpreter else {
        return Ok(None);
    };
    let mut reader = Reader::start(cluster, &cluster.scratch_python_worker, interpreter)?;
    reader.run_read(
        cluster,
        &cluster.scratch_python_worker,
        version.clone(),
        select_small_range(rng),
        rng,
    )?;
    Ok(Some(reader))
}

/// Runs `action` while `cep get` and `reader` each repeat a small request until it completes.
fn run_with_small_requests(
    cluster: &Cluster,
    version: &Arc<Version>,
    reader: Option<Reader>,
    rng: &mut StdRng,
    action: impl FnOnce(&mut StdRng) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (host, selection) = (&cluster.scratch_worker, select_small_range(rng));
    let run_get = || {
        run_download(cluster, host, version.clone(), selection, |download| {
            complete_download(cluster, download)
        })
    };
    let mut reader_rng = StdRng::from_rng(rng);
    let run_read = move || {
        let Some(mut reader) = reader else {
            return Ok(());
        };
        cluster.sleep_randomly(&mut reader_rng, 0.0..2.0);
        let selection = select_small_range(&mut reader_rng);
        reader.run_read(
            cluster,
            &cluster.scratch_python_worker,
            version.clone(),
            selection,
            &mut reader_rng,
        )
    };
    thread::scope(|scope| {
        let threads = [scope.spawn(run_get), scope.spawn(run_read)];
        action(rng)?;
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a request panicked"))
    })
}

/// Waits for more than the limit of 30 s, in half of the calls without any scheduler.
fn wait_for_reports(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    if rng.random_bool(0.5) {
        return cluster.wait_during_fault(rng, 1.0);
    }
    cluster.sleep_randomly(rng, 0.1..1.0);
    let schedulers: Vec<&Service> = cluster.schedulers.iter().collect();
    run_exclusively(cluster, || {
        disrupt_all(cluster, &schedulers, Disruption::Kill, &mut || {
            cluster.wait_during_fault(rng, 1.0)
        })
    })
}

fn select_small_range(rng: &mut StdRng) -> Selection {
    vec![vec![
        rng.random_range(0..VERSION_BYTES - MAX_REQUEST_BYTES),
        rng.random_range(1..MAX_REQUEST_BYTES),
    ]]
}
