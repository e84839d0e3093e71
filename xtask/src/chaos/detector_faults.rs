//! Episodes that a failure detector can get wrong: slow is not dead, and a loss is not a stall.
//!
//! Each has its own versions on a holder that no other episode disturbs, and its own workers. The
//! faults of schedulers overlap with them, except where an episode needs a leader or its absence.

use std::fs;
use std::slice;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::cluster::{Cluster, Disruption};
use super::environment::block_reads;
use super::holder_faults::get_file_path;
use super::load::{ANSWER_TIMEOUT, create_request, repeat_attempt, run_request};
use super::overload::{delay_reads, run_competing_flows};
use super::python::{IN_MEMORY_METHODS, Reader};
use super::scheduler_faults::{disrupt_all, list_replicas, run_exclusively};
use super::version_faults::{create_version, publish_and_seal, run_removal};
use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::dataset::Version;
use crate::blackbox::network::{Direction, Host};
use crate::blackbox::record::{Effect, Request};
use crate::blackbox::service::wait_until;

/// Longer than the limit of 30 s for a report, so that a false one has time to end a request.
const LONG_FAULT_S: std::ops::Range<f64> = 35.0..50.0;
/// A slow shared link: 4 Mbit/s.
const LINK_BYTES_PER_S: u64 = 500_000;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum DetectorEpisode {
    /// One worker reads short runs from a disk with a seek for each read.
    SlowDisk,
    /// Reads of one file block, while another version on that holder is requested.
    BlockedFile,
    /// 64 workers wait for a holder that has a fraction of a percent of a core.
    StarvedHolder,
    /// 128 workers share a slow downlink, or their holder has a slow uplink.
    CongestedLink,
    /// Only a relay reaches the holder, and the transfer takes more than 30 s.
    RelayOnly,
    /// The only holder is down for 25 to 60 s, and some requests wait for it.
    HolderReboot,
    /// A path passes small packets and drops large ones.
    LargePacketLoss,
    /// An acknowledged request is run again while the schedulers have no quorum.
    RerunWithoutQuorum,
    /// Other TCP flows fill the holder's uplink or the workers' downlink.
    CompetingTraffic,
}

/// Runs `episode`, unless the machine lacks what it needs.
pub fn run_episode(
    cluster: &Cluster,
    episode: DetectorEpisode,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    cluster.lone_holder.restart_after_crash()?;
    let can_block_reads = cluster.environment.can_block_reads;
    let can_shape_links = cluster.environment.can_shape_links;
    match episode {
        DetectorEpisode::SlowDisk if can_block_reads => read_from_slow_disk(cluster, rng),
        DetectorEpisode::BlockedFile if can_block_reads => block_one_file(cluster, rng),
        DetectorEpisode::StarvedHolder => starve_holder(cluster, rng),
        DetectorEpisode::CongestedLink if can_shape_links => congest_link(cluster, rng),
        DetectorEpisode::RelayOnly if can_shape_links => read_through_relay(cluster, rng),
        DetectorEpisode::HolderReboot => reboot_holder(cluster, rng),
        DetectorEpisode::LargePacketLoss if can_shape_links => drop_large_packets(cluster, rng),
        DetectorEpisode::RerunWithoutQuorum => rerun_without_quorum(cluster, rng),
        DetectorEpisode::CompetingTraffic if can_shape_links => compete_for_link(cluster, rng),
        _ => Ok(()),
    }
    .with_context(|| format!("episode {episode:?}"))?;
    cluster.sleep_randomly(rng, 0.5..3.0);
    Ok(())
}

/// Calls `run` with a new version of `byte_count` bytes on the lone holder, and then removes it.
fn run_with_version(
    cluster: &Cluster,
    byte_count: u64,
    rng: &mut StdRng,
    run: impl FnOnce(&Arc<Version>, &mut StdRng) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let holders = [&cluster.lone_holder];
    let version = create_version(cluster, &holders, slice::from_ref(&(0..byte_count)), rng);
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
struct Job {
    version: Arc<Version>,
    request: Request,
    /// Further options of `cep get`, or `None` for an in-memory read in Python.
    options: Option<&'static [&'static str]>,
}

impl Job {
    /// Returns a `cep get` of the selection `item` on the shared worker host.
    fn new(cluster: &Cluster, version: &Arc<Version>, item: &[u64]) -> Self {
        let selection = vec![item.to_vec()];
        Self {
            request: create_request(cluster, &cluster.shared_worker, version, selection),
            version: version.clone(),
            options: Some(&[]),
        }
    }

    fn with_options(mut self, options: &'static [&'static str]) -> Self {
        self.options = Some(options);
        self
    }

    fn with_python(mut self) -> Self {
        self.options = None;
        self
    }

    fn with_waiting(mut self) -> Self {
        self.request.waits_for_holders = true;
        self
    }

    fn with_expected_completion(mut self) -> Self {
        self.request.must_complete = true;
        self
    }

    fn run(self, cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
        let host = &cluster.shared_worker;
        match (self.options, &cluster.environment.python_interpreter) {
            (Some(options), _) => {
                run_request(cluster, host, self.version, self.request, |download| {
                    repeat_attempt(|_| {
                        start_attempt(cluster, download, options)?.finish(ANSWER_TIMEOUT)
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

fn start_attempt<'a>(
    cluster: &Cluster,
    download: &'a Download,
    options: &[&str],
) -> anyhow::Result<Attempt<'a>> {
    let mut command = download.build_command(&cluster.cli);
    command.args(options);
    download.start_attempt(command, false)
}

/// Starts the jobs of an episode concurrently, and waits for them.
struct Jobs<'scope, 'env> {
    cluster: &'env Cluster<'env>,
    scope: &'scope thread::Scope<'scope, 'env>,
    threads: Vec<thread::ScopedJoinHandle<'scope, anyhow::Result<()>>>,
    rng: StdRng,
}

impl Jobs<'_, '_> {
    fn start(&mut self, jobs: impl IntoIterator<Item = Job>) {
        for job in jobs {
            let (cluster, mut rng) = (self.cluster, StdRng::from_rng(&mut self.rng));
            let run_job = move || job.run(cluster, &mut rng);
            self.threads.push(self.scope.spawn(run_job));
        }
    }

    /// Waits until the jobs or the run have ended, or for a duration from `range_s`.
    fn wait(&mut self, range_s: std::ops::Range<f64>) {
        let timeout = Duration::from_secs_f64(self.rng.random_range(range_s));
        wait_until(timeout, || {
            self.cluster.has_ended() || self.threads.iter().all(|thread| thread.is_finished())
        });
    }

    /// Starts `jobs`, and waits for them or until a fault has lasted long enough.
    fn run_during_fault(&mut self, jobs: impl IntoIterator<Item = Job>) -> anyhow::Result<()> {
        self.start(jobs);
        self.wait(LONG_FAULT_S);
        Ok(())
    }
}

/// Calls `inject_fault`, which starts jobs and ends its fault, and then waits for those jobs.
fn run_jobs<'env>(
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
fn split_into_jobs(cluster: &Cluster, version: &Arc<Version>, count: u64) -> Vec<Job> {
    let length = version.get_byte_count() / count;
    let create_job = |index| Job::new(cluster, version, &[index * length, length]);
    let python_job = create_job(0).with_python();
    (0..count).map(create_job).chain([python_job]).collect()
}

fn read_from_slow_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const DENSE_BYTES: u64 = 16 << 20;
    const STRIDE: u64 = 20_000;
    const RUN_COUNT: u64 = 3_000;
    let holder = &cluster.lone_holder;
    let seek_time = Duration::from_millis(rng.random_range(8..40));
    let byte_count = DENSE_BYTES + STRIDE * RUN_COUNT;
    run_with_version(cluster, byte_count, rng, |version, rng| {
        // The first reads are fast. They open the window, so that pulls have many short runs.
        let mut job = Job::new(cluster, version, &[DENSE_BYTES, 256, STRIDE, RUN_COUNT]);
        job.request.selection.push(vec![0, DENSE_BYTES]);
        run_jobs(cluster, rng, |jobs| {
            let group = block_reads(&[get_file_path(version, holder)])?;
            cluster.restart_holder(holder, Some("1GB"))?;
            let _fault = cluster.begin_fault("holder_slow_disk", &holder.host, Effect::Slow);
            let get_sent_bytes = || {
                anyhow::Ok(
                    holder
                        .host
                        .read_traffic()?
                        .map(|traffic| traffic.sent_bytes),
                )
            };
            let cached_end = get_sent_bytes()?.map(|sent_bytes| sent_bytes + DENSE_BYTES / 4);
            let get_delay = || Ok(seek_time * u32::from(get_sent_bytes()? >= cached_end));
            delay_reads(group, get_delay, || jobs.run_during_fault([job]))
        })?;
        cluster.restart_holder(holder, None)
    })
}

fn block_one_file(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 2_000_000;
    let holder = &cluster.lone_holder;
    run_with_version(cluster, VERSION_BYTES, rng, |healthy, rng| {
        run_with_version(cluster, VERSION_BYTES, rng, |blocked, rng| {
            let blocked_count = rng.random_range(1..=24);
            run_jobs(cluster, rng, |jobs| {
                let effect = Effect::FileBlocked {
                    version: blocked.name.clone(),
                };
                let _fault = cluster.begin_fault("holder_blocked_file", &holder.host, effect);
                let _group = block_reads(&[get_file_path(blocked, holder)])?;
                cluster.restart_holder(holder, None)?;
                jobs.start(split_into_jobs(cluster, blocked, blocked_count));
                // A report of the healthy version counts as false once the restart is 10 s old.
                for _ in 0..3 {
                    jobs.wait(11.0..14.0);
                    jobs.start(split_into_jobs(cluster, healthy, 1));
                }
                jobs.wait(5.0..10.0);
                Ok(())
            })
        })
    })
}

fn starve_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 2_000_000;
    const REQUEST_BYTES: u64 = 500_000;
    let holder = &cluster.lone_holder;
    let core_fraction = rng.random_range(0.0005..0.003);
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let create_job = |_| {
            let offset = rng.random_range(0..VERSION_BYTES - REQUEST_BYTES);
            Job::new(cluster, version, &[offset, REQUEST_BYTES])
        };
        let overlapping_jobs: Vec<_> = (0..64).map(create_job).collect();
        run_jobs(cluster, rng, |jobs| {
            cluster.starve_service(holder, "holder_of_64_workers", core_fraction, || {
                jobs.run_during_fault(overlapping_jobs)
            })
        })
    })
}

/// Returns the name of the workers' downlink or of the holder's uplink, its host and its direction.
fn choose_link<'a>(cluster: &'a Cluster, rng: &mut StdRng) -> (&'a str, &'a Host, Direction) {
    if rng.random_bool(0.6) {
        (
            "worker_downlink",
            &cluster.shared_worker,
            Direction::Inbound,
        )
    } else {
        (
            "holder_uplink",
            &cluster.lone_holder.host,
            Direction::Outbound,
        )
    }
}

fn congest_link(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const WORKER_COUNT: u64 = 128;
    let (name, host, direction) = choose_link(cluster, rng);
    run_with_version(cluster, WORKER_COUNT << 18, rng, |version, rng| {
        run_jobs(cluster, rng, |jobs| {
            let kind = format!("{name}_congested");
            let _fault = cluster.begin_fault(&kind, host, Effect::Overloaded);
            let _limit = cluster
                .get_network()?
                .limit_rate(host, direction, LINK_BYTES_PER_S)?;
            jobs.start(split_into_jobs(cluster, version, WORKER_COUNT));
            jobs.wait(50.0..80.0);
            Ok(())
        })
    })
}

fn compete_for_link(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (name, host, direction) = choose_link(cluster, rng);
    let (source, destination) = match direction {
        Direction::Inbound => (&cluster.relay_worker, host),
        Direction::Outbound => (host, &cluster.relay_worker),
    };
    let flow_count = rng.random_range(4..=48);
    run_with_version(cluster, 16_000_000, rng, |version, rng| {
        run_jobs(cluster, rng, |jobs| {
            let kind = format!("{name}_competing_traffic");
            let _fault = cluster.begin_fault(&kind, host, Effect::Overloaded);
            run_competing_flows(source, destination, flow_count, || {
                let _limit =
                    cluster
                        .get_network()?
                        .limit_rate(host, direction, 2 * LINK_BYTES_PER_S)?;
                jobs.run_during_fault(split_into_jobs(cluster, version, 8))
            })
        })
    })
}

/// Every request has a working source throughout, so its first attempt must complete.
fn read_through_relay(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 18 * LINK_BYTES_PER_S;
    let (network, host) = (cluster.get_network()?, &cluster.shared_worker);
    let (relay_host, holder_host) = (&cluster.relay_worker, &cluster.lone_holder.host);
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let create_job =
            || Job::new(cluster, version, &[0, VERSION_BYTES]).with_expected_completion();
        let read_from_relay = |jobs: &mut Jobs| {
            let _fault = cluster.begin_fault("worker_slow_link", host, Effect::Overloaded);
            let _limit = network.limit_rate(host, Direction::Inbound, LINK_BYTES_PER_S / 2)?;
            jobs.run_during_fault([create_job(), create_job().with_python()])
        };
        let request = create_request(cluster, relay_host, version, vec![vec![0, VERSION_BYTES]]);
        // Only a leader tells a worker of relays.
        run_exclusively(cluster, || {
            run_request(cluster, relay_host, version.clone(), request, |download| {
                let mut relay = start_attempt(cluster, download, &["--linger", "10m"])?;
                relay.wait_for_answer(ANSWER_TIMEOUT)?;
                let effect = Effect::CutFrom(holder_host.name.clone());
                let _fault = cluster.begin_fault("holder_reachable_only_by_relay", host, effect);
                let _rules = network.partition_host(host, Some(holder_host))?;
                run_jobs(cluster, rng, read_from_relay)?;
                relay.kill().map(drop)
            })
        })
    })
}

fn reboot_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const PART_BYTES: u64 = 1_000_000;
    let holder = &cluster.lone_holder;
    run_with_version(cluster, 4 * PART_BYTES, rng, |version, rng| {
        let create_job = |index| Job::new(cluster, version, &[index * PART_BYTES, PART_BYTES]);
        let create_slow_job =
            |index| create_job(index).with_options(&["--download-limit", "100kB"]);
        // A machine that boots answers nothing, whereas the host of a killed process refuses.
        let network = cluster.network.as_ref().filter(|_| rng.random_bool(0.5));
        run_jobs(cluster, rng, |jobs| {
            jobs.start([create_slow_job(0), create_slow_job(1).with_waiting()]);
            jobs.wait(1.0..5.0);
            let _fault = cluster.begin_fault("holder_reboot", &holder.host, Effect::Down);
            let rules = network.map(|network| network.partition_host(&holder.host, None));
            let rules = rules.transpose()?;
            holder.kill();
            jobs.start([create_job(2).with_waiting()]);
            jobs.start([
                create_job(3).with_python(),
                create_job(3).with_python().with_waiting(),
            ]);
            jobs.wait(25.0..60.0);
            drop(rules);
            holder.start()
        })
    })
}

fn drop_large_packets(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let host = &cluster.shared_worker;
    run_with_version(cluster, 3_000_000, rng, |version, rng| {
        run_jobs(cluster, rng, |jobs| {
            let _fault =
                cluster.begin_fault("path_drops_large_packets", host, Effect::LargePacketsLost);
            let _limit = cluster.get_network()?.drop_large_packets(host)?;
            jobs.start(split_into_jobs(cluster, version, 1));
            jobs.wait(35.0..70.0);
            Ok(())
        })
    })
}

fn rerun_without_quorum(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 3_000_000;
    let host = &cluster.shared_worker;
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let job = Job::new(cluster, version, &[0, VERSION_BYTES]).with_expected_completion();
        let interrupt_and_rerun = |download: &Download| {
            let attempt = start_attempt(cluster, download, &["--download-limit", "500kB"])?;
            wait_until(ANSWER_TIMEOUT, || {
                attempt.get_progress().request_id.is_some() || attempt.has_answered()
            });
            cluster.sleep_randomly(rng, 0.0..2.0);
            let fault = cluster.begin_fault("worker_rerun_without_quorum", host, Effect::Down);
            attempt.kill()?;
            drop(fault);
            let replicas = list_replicas(cluster, rng)?;
            let lost = &replicas[rng.random_range(0..=replicas.len() / 2)..];
            let disruption = [Disruption::Kill, Disruption::Pause][rng.random_range(0..2)];
            disrupt_all(cluster, lost, disruption, &mut || {
                let attempt = start_attempt(cluster, download, &[])?;
                attempt.finish(ANSWER_TIMEOUT).map(drop)
            })
        };
        run_exclusively(cluster, || {
            run_request(cluster, host, job.version, job.request, interrupt_and_rerun)
        })
    })
}
