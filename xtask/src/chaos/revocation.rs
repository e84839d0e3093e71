//! A reader loses its credential, or its access to the dataset, during its transfer.

use std::thread;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use super::cluster::{ANSWER_TIMEOUT, Cluster, Disruption, OPERATION_TIMEOUT};
use super::jobs::{Job, run_with_dataset_version};
use super::load::run_request;
use super::scheduler_faults::{disrupt_all, list_replicas, run_exclusively};
use super::version_faults::SCRATCH_DATASET;
use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::record::{ActiveFault, Effect};
use crate::blackbox::service::wait_until;

const VERSION_BYTES: u64 = 3_000_000;
/// At this rate, the transfer would outlast `OBSERVATION_DURATION`.
const DOWNLOAD_LIMIT: &str = "100kB";
/// Longer than the 10 s within which a revocation takes effect.
const OBSERVATION_DURATION: Duration = Duration::from_secs(13);

/// How a reader is excluded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exclusion {
    Revocation,
    ReaderList,
}

/// The request must fail, also after a restart of all servers, and resume once its reader is admitted again.
pub fn exclude_reader(
    cluster: &Cluster,
    exclusion: Exclusion,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    let name = cluster.recorder.create_id("user");
    let issue_credential = || {
        let arguments = [
            "credential",
            "issue",
            "--role=reader",
            "--overwrite",
            "--name",
            &name,
        ];
        cluster.run_operation("scheduler", &arguments, 0)
    };
    issue_credential()?;
    let dataset = match exclusion {
        Exclusion::Revocation => SCRATCH_DATASET,
        Exclusion::ReaderList => "restricted",
    };
    run_with_dataset_version(cluster, dataset, VERSION_BYTES, rng, |version, rng| {
        let set_readers = |names: &str| {
            let arguments = ["dataset", "set", dataset, "--readers", names];
            cluster.run_operation("scheduler", &arguments, 0)
        };
        let exclude = || match exclusion {
            Exclusion::Revocation => {
                cluster.run_operation("scheduler", &["credential", "revoke", &name], 0)
            }
            Exclusion::ReaderList => set_readers("none"),
        };
        let admit = || match exclusion {
            Exclusion::Revocation => issue_credential(),
            Exclusion::ReaderList => set_readers(&name),
        };
        let mut job = Job::new(cluster, version, &[0, VERSION_BYTES]);
        if rng.random_bool(0.3) {
            job = job.with_stream(rng);
        }
        let run_attempts = |download: &Download| {
            let start_attempt = |download_limit: &str| {
                let mut command =
                    download.build_command_as(&cluster.cli, &format!("reader-{name}"));
                command.args(["--download-limit", download_limit]);
                download.start_attempt(command, false)
            };
            if exclusion == Exclusion::ReaderList {
                admit()?;
            }
            let fault =
                exclude_during_attempt(cluster, exclude, start_attempt(DOWNLOAD_LIMIT)?, rng)?;
            disrupt_all(
                cluster,
                &list_replicas(cluster, rng)?,
                Disruption::Kill,
                &mut || cluster.restart_holder(&cluster.lone_holder, None),
            )?;
            cluster.find_leader(OPERATION_TIMEOUT)?;
            start_attempt(DOWNLOAD_LIMIT)?.finish(ANSWER_TIMEOUT)?;
            admit()?;
            drop(fault);
            start_attempt("1GB")?.finish(ANSWER_TIMEOUT).map(drop)
        };
        run_exclusively(cluster, || {
            run_request(
                cluster,
                &cluster.shared_worker,
                job.version,
                job.request,
                run_attempts,
            )
        })
    })
}

/// Calls `exclude` and ends `attempt`. Either the leader then dies, or the worker is cut off from
/// the schedulers, so that only the holder can stop the transfer.
fn exclude_during_attempt(
    cluster: &Cluster,
    exclude: impl FnOnce() -> anyhow::Result<()>,
    mut attempt: Attempt,
    rng: &mut StdRng,
) -> anyhow::Result<ActiveFault> {
    let host = &cluster.shared_worker;
    wait_until(ANSWER_TIMEOUT, || {
        attempt.get_progress().request_id.is_some() || attempt.has_answered()
    });
    thread::sleep(Duration::from_secs_f64(rng.random_range(0.0..2.0)));
    let mut partitions = Vec::new();
    if let Some(network) = cluster.network.as_ref().filter(|_| rng.random_bool(0.4)) {
        for scheduler in &cluster.schedulers {
            let effect = Effect::CutFrom(scheduler.host.name.clone());
            let fault = cluster.begin_fault("scheduler_cut_from_one_worker", host, effect);
            partitions.push((network.partition_host(host, Some(&scheduler.host))?, fault));
        }
    }
    let replicas = list_replicas(cluster, rng)?;
    let killed = &replicas[..usize::from(partitions.is_empty())];
    let fault = cluster.recorder.begin_fault(
        "credential_revoked",
        &attempt.download.request.name,
        Effect::Revoked,
    );
    exclude()?;
    disrupt_all(cluster, killed, Disruption::Kill, &mut || {
        attempt.wait_for_exit(OBSERVATION_DURATION);
        Ok(())
    })?;
    attempt.kill().map(|_| fault)
}
