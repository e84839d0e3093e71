//! The versions and the concurrent requests of a scripted episode.

use std::fs;
use std::slice;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::cluster::{ANSWER_TIMEOUT, Cluster};
use super::load::{choose_stream_options, create_request, repeat_attempt, run_request};
use super::python::{IN_MEMORY_METHODS, Reader};
use super::version_faults::{
    SCRATCH_DATASET, create_dataset_version, publish_and_seal, run_removal,
};
use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Host;
use crate::blackbox::record::Request;
use crate::blackbox::service::wait_until;

/// Longer than the limit of 30 s for a report, so that a false one has time to end a request.
const LONG_FAULT_S: std::ops::Range<f64> = 35.0..50.0;

/// Calls `run` with a new version of `byte_count` bytes on the lone holder, and then removes it.
pub fn run_with_version(
    cluster: &Cluster,
    byte_count: u64,
    rng: &mut StdRng,
    run: impl FnOnce(&Arc<Version>, &mut StdRng) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    run_with_dataset_version(cluster, SCRATCH_DATASET, byte_count, rng, run)
}

/// Like [`run_with_version`], for a version of `dataset`.
pub fn run_with_dataset_version(
    cluster: &Cluster,
    dataset: &str,
    byte_count: u64,
    rng: &mut StdRng,
    run: impl FnOnce(&Arc<Version>, &mut StdRng) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let holders = [&cluster.lone_holder];
    let version = create_dataset_version(
        cluster,
        dataset,
        &holders,
        slice::from_ref(&(0..byte_count)),
        rng,
    );
    let lock = cluster.scheduler_lock.lock();
    publish_and_seal(cluster, &version, &holders)?;
    drop(lock);
    run(&version, rng)?;
    let _lock = cluster.scheduler_lock.lock();
    run_removal(cluster, &version)?;
    let directory = version.get_holder_directory(&cluster.lone_holder.directory);
    Ok(fs::remove_dir_all(directory)?)
}

/// A request that is run until it completes.
pub struct Job {
    pub version: Arc<Version>,
    pub request: Request,
    /// Further options of `cep get`, or `None` for an in-memory read in Python.
    options: Option<&'static [&'static str]>,
    /// A holder to which the first connection of each `cep get` is recorded.
    observed_holder: Option<Host>,
}

impl Job {
    /// Returns a `cep get` of the selection `item` on the shared worker host.
    pub fn new(cluster: &Cluster, version: &Arc<Version>, item: &[u64]) -> Self {
        let selection = vec![item.to_vec()];
        Self {
            request: create_request(cluster, &cluster.shared_worker, version, selection),
            version: version.clone(),
            options: Some(&[]),
            observed_holder: None,
        }
    }

    pub fn with_options(mut self, options: &'static [&'static str]) -> Self {
        self.options = Some(options);
        self
    }

    pub fn with_observed_holder(mut self, holder: &Host) -> Self {
        self.observed_holder = Some(holder.clone());
        self
    }

    pub fn with_python(mut self) -> Self {
        self.options = None;
        self
    }

    pub fn with_stream(mut self, rng: &mut StdRng) -> Self {
        self.request.stream = Some(choose_stream_options(&self.request.selection, rng));
        self
    }

    pub fn with_waiting(mut self) -> Self {
        self.request.waits_for_holders = true;
        self
    }

    pub fn with_expected_completion(mut self) -> Self {
        self.request.must_complete = true;
        self
    }

    pub fn run(self, cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
        let host = &cluster.shared_worker;
        match (self.options, &cluster.environment.python_interpreter) {
            (Some(options), _) => {
                run_request(cluster, host, self.version, self.request, |download| {
                    repeat_attempt(|_| {
                        let start = Instant::now();
                        let attempt = start_attempt(cluster, download, options)?;
                        if let Some(holder) = &self.observed_holder {
                            attempt.record_first_connection(holder, ANSWER_TIMEOUT);
                        }
                        attempt.finish(ANSWER_TIMEOUT.saturating_sub(start.elapsed()))
                    })
                })
            }
            (None, Some(interpreter)) => {
                let mut reader = Reader::start(cluster, host, interpreter)?;
                run_request(cluster, host, self.version, self.request, |download| {
                    reader.complete_read(cluster, download, IN_MEMORY_METHODS, rng)
                })
            }
            (None, None) => Ok(()),
        }
    }
}

pub fn start_attempt<'a>(
    cluster: &Cluster,
    download: &'a Download,
    options: &[&str],
) -> anyhow::Result<Attempt<'a>> {
    let mut command = download.build_command(&cluster.cli);
    command.args(options);
    download.start_attempt(command, false)
}

/// Starts the jobs of an episode concurrently, and waits for them.
pub struct Jobs<'scope, 'env> {
    cluster: &'env Cluster<'env>,
    scope: &'scope thread::Scope<'scope, 'env>,
    threads: Vec<thread::ScopedJoinHandle<'scope, anyhow::Result<()>>>,
    pub rng: StdRng,
}

impl Jobs<'_, '_> {
    pub fn start(&mut self, jobs: impl IntoIterator<Item = Job>) {
        for job in jobs {
            let (cluster, mut rng) = (self.cluster, StdRng::from_rng(&mut self.rng));
            let run_job = move || job.run(cluster, &mut rng);
            self.threads.push(self.scope.spawn(run_job));
        }
    }

    /// Waits until the jobs or the run have ended, or for a duration from `range_s`.
    pub fn wait(&mut self, range_s: std::ops::Range<f64>) {
        let timeout = Duration::from_secs_f64(self.rng.random_range(range_s));
        wait_until(timeout, || {
            self.cluster.has_ended() || self.threads.iter().all(|thread| thread.is_finished())
        });
    }

    /// Starts `jobs`, and waits for them or until a fault has lasted long enough.
    pub fn run_during_fault(&mut self, jobs: impl IntoIterator<Item = Job>) -> anyhow::Result<()> {
        self.start(jobs);
        self.wait(LONG_FAULT_S);
        Ok(())
    }
}

/// Calls `inject_fault`, which starts jobs and ends its fault, and then waits for those jobs.
pub fn run_jobs<'env>(
    cluster: &'env Cluster,
    rng: &mut StdRng,
    inject_fault: impl for<'scope> FnOnce(&mut Jobs<'scope, 'env>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    thread::scope(|scope| {
        let mut jobs = Jobs {
            cluster,
            scope,
            threads: Vec::new(),
            rng: StdRng::from_rng(rng),
        };
        inject_fault(&mut jobs)?;
        let mut threads = jobs.threads.into_iter();
        threads.try_for_each(|thread| thread.join().expect("a request panicked"))
    })
}

/// Returns `count` jobs for consecutive parts of `version`, and one Python read of the first part.
pub fn split_into_jobs(cluster: &Cluster, version: &Arc<Version>, count: u64) -> Vec<Job> {
    let length = version.get_byte_count() / count;
    let create_job = |index| Job::new(cluster, version, &[index * length, length]);
    let python_job = create_job(0).with_python();
    (0..count).map(create_job).chain([python_job]).collect()
}
