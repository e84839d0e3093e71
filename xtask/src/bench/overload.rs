//! Throughput of a fan-out with more workers than its cores can serve.
//!
//! All processes of a cluster share a few cores. Each worker has a download limit, so a certain
//! number of workers saturates those cores. Multiples of that number should deliver the same rate.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::sys::resource::{Resource, UsageWho, getrlimit, getrusage, setrlimit};
use nix::sys::signal::Signal;
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::cli::{Cli, retry_operation};
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Host;
use crate::blackbox::output::OutputStatus;
use crate::blackbox::record::{Event, Recorder, Request};
use crate::blackbox::service::Service;
use crate::checker::history::{AttemptHistory, History};
use crate::checker::{RECORD_FILE_NAME, read_cluster_records};

const SCHEDULER_COUNT: usize = 3;
const HOLDER_COUNT: u64 = 16;
/// Each holder has the only copy of one part of the version.
const PART_BYTES: u64 = 4_000_000;
/// Each worker requests one range of this length, at a random offset.
const REQUEST_BYTES: u64 = 8_000_000;
const DOWNLOAD_BYTES_PER_S: u64 = 1_000_000;
/// The limit of holders and workers. The holders' total is far below the demand, so workers relay.
const UPLOAD_BYTES_PER_S: u64 = 3_000_000;
/// The duration of a request on idle cores.
const REQUEST_DURATION_S: f64 = REQUEST_BYTES as f64 / DOWNLOAD_BYTES_PER_S as f64;
/// The workers per core in the run that measures their CPU time. They must leave the cores idle.
const CALIBRATION_WORKERS_PER_CORE: usize = 24;
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The executable to measure.
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
    /// The number of cores that schedulers, holders and workers share.
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// The number of workers that saturates the cores. By default, it is measured.
    #[arg(long)]
    saturating_workers: Option<usize>,
    /// The multiples of that number to run.
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8")]
    factors: Vec<usize>,
    /// Workers that still run after this long are killed and counted as unanswered.
    #[arg(long, default_value = "4m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The parent of the temporary directory. Each worker writes 8 MB.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data_directory: PathBuf,
    /// A directory that keeps the records and logs of each run.
    #[arg(long)]
    output_directory: Option<PathBuf>,
}

/// The result of one run. No worker is run twice.
#[derive(Serialize)]
struct Measurement {
    worker_count: usize,
    completed_count: usize,
    /// The workers that exited with 3.
    unavailable_count: usize,
    /// The workers that exited with 4.
    retry_count: usize,
    unanswered_count: usize,
    /// The workers that reported ranges at any time.
    reporting_count: usize,
    /// From the first start to the last answer, or to the timeout.
    duration_s: f64,
    /// The durable bytes of all workers, over that duration.
    delivered_mb_per_s: f64,
    /// Of all processes, with the cluster's setup.
    cpu_s: f64,
}

/// Prints one line of JSON for each factor.
pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let saturating_count = match arguments.saturating_workers {
        Some(count) => count,
        None => {
            // The difference between two runs excludes the CPU time of the setup.
            let count = CALIBRATION_WORKERS_PER_CORE * arguments.cores;
            let cpu_s = measure_run(arguments, count)?.cpu_s - measure_run(arguments, 1)?.cpu_s;
            let cores_per_worker = cpu_s / REQUEST_DURATION_S / (count - 1) as f64;
            (arguments.cores as f64 / cores_per_worker).ceil() as usize
        }
    };
    println!(
        "{saturating_count} workers saturate {} cores",
        arguments.cores
    );
    for factor in &arguments.factors {
        let measurement = measure_run(arguments, factor * saturating_count)?;
        println!("{}", serde_json::to_string(&measurement)?);
    }
    Ok(())
}

fn measure_run(arguments: &Arguments, worker_count: usize) -> Result<Measurement> {
    let directory = tempfile::TempDir::with_prefix_in("cep-overload-", &arguments.data_directory)?;
    let log_parent = arguments.output_directory.as_deref();
    let log_directory =
        (log_parent.unwrap_or(directory.path())).join(format!("workers-{worker_count}"));
    fs::create_dir(&log_directory)
        .with_context(|| format!("creating {}", log_directory.display()))?;
    let start_cpu_s = measure_child_cpu_s()?;
    let run = Run {
        cli: Cli {
            binary: fs::canonicalize(&arguments.binary).context("finding the binary")?,
            config_directory: directory.path().join("config"),
        },
        core_list: list_last_cores(arguments.cores)?,
        recorder: Recorder::open(&log_directory.join(RECORD_FILE_NAME), String::new())?,
        directory: directory.path(),
        log_directory: &log_directory,
    };
    let (services, version) = run.start_cluster(arguments.seed)?;
    run.run_workers(&version, worker_count, arguments)?;
    drop(services);
    let cpu_s = measure_child_cpu_s()? - start_cpu_s;
    summarize_run(
        &History::new(read_cluster_records(&[&log_directory])?)?,
        cpu_s,
    )
}

/// Returns the CPU time of the child processes that have been reaped.
fn measure_child_cpu_s() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    Ok((usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1000.0)
}

/// Returns the last `count` of the allowed cores, separated by commas.
fn list_last_cores(count: usize) -> Result<String> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let cores = (0..CpuSet::count())
        .rev()
        .filter(|core| allowed.is_set(*core) == Ok(true));
    let cores: Vec<String> = cores.take(count).map(|core| core.to_string()).collect();
    ensure!(
        count > 0 && cores.len() == count,
        "--cores is {count}, but {} are available",
        cores.len()
    );
    Ok(cores.join(","))
}

struct Run<'a> {
    cli: Cli,
    core_list: String,
    recorder: Recorder,
    directory: &'a Path,
    log_directory: &'a Path,
}

impl Run<'_> {
    fn confine_command(&self, command: &Command) -> Command {
        let mut confined = Command::new("taskset");
        confined.args(["--cpu-list", &self.core_list]);
        confined.arg(command.get_program()).args(command.get_args());
        confined
    }

    fn start_service(&self, role: &str, name: &str, options: &[String]) -> Result<Service> {
        let mut command = self.cli.build_command(role, &[role, "--name", name]);
        let (host, command) = (
            Host::without_namespace(name),
            self.confine_command(command.args(options)),
        );
        let service = Service::new(
            host,
            command,
            self.directory,
            self.log_directory,
            &self.recorder,
        );
        service.start().map(|()| service)
    }

    /// Returns the schedulers and the holders, and their sealed version.
    fn start_cluster(&self, seed: u64) -> Result<(Vec<Service>, Arc<Version>)> {
        let operator = Host::without_namespace("operator");
        let names: Vec<_> = (0..SCHEDULER_COUNT)
            .map(|index| format!("scheduler-{index}"))
            .collect();
        let bind_listener = |_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
        let listeners = names
            .iter()
            .map(bind_listener)
            .collect::<Result<Vec<_>, _>>()?;
        let format_address =
            |(name, listener): (_, TcpListener)| Ok(format!("{name}={}", listener.local_addr()?));
        let addresses = names
            .iter()
            .zip(listeners)
            .map(format_address)
            .collect::<Result<Vec<_>>>()?;
        self.cli.init_cluster(&operator, &addresses)?;
        let start_scheduler = |name: &String| self.start_service("scheduler", name, &[]);
        let mut services = names
            .iter()
            .map(start_scheduler)
            .collect::<Result<Vec<_>>>()?;
        let get_name = |index| format!("holder-{index}");
        let parts = (0..HOLDER_COUNT)
            .map(|index| (get_name(index), vec![vec![index * PART_BYTES, PART_BYTES]]));
        let version = Version::with_single_file(
            "overload@v1",
            seed,
            HOLDER_COUNT * PART_BYTES,
            parts.collect(),
        );
        for index in 0..HOLDER_COUNT {
            let holder = self.start_service(
                "node",
                &get_name(index),
                &build_peer_options(index as usize),
            )?;
            version.write_holder_files(&holder.host.name, &holder.directory)?;
            retry_operation(SETUP_TIMEOUT, || self.cli.publish_part(&version, &holder))?;
            services.push(holder);
        }
        retry_operation(SETUP_TIMEOUT, || self.cli.seal_version(&version, &operator))?;
        self.recorder.record(Event::Schedulers(names));
        self.recorder.record(Event::Version(version.clone()));
        Ok((services, Arc::new(version)))
    }

    /// Starts all workers at once. They relay until the last one has answered.
    fn run_workers(
        &self,
        version: &Arc<Version>,
        worker_count: usize,
        arguments: &Arguments,
    ) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(arguments.seed);
        let create_download = |index| {
            let name = format!("worker-{index}");
            let offset = rng.random_range(0..=version.get_byte_count() - REQUEST_BYTES);
            let request = Request {
                name: name.clone(),
                host: name.clone(),
                version: version.name.clone(),
                selection: vec![vec![offset, REQUEST_BYTES]],
                ..Request::default()
            };
            let (host, directory) = (Host::without_namespace(&name), self.directory.join(&name));
            Download::new(
                request,
                version.clone(),
                host,
                &directory,
                self.log_directory,
                &self.recorder,
            )
        };
        let downloads = (0..worker_count)
            .map(create_download)
            .collect::<Result<Vec<_>>>()?;
        let deadline = Instant::now() + arguments.timeout;
        let mut attempts = Vec::new();
        for (index, download) in downloads.iter().enumerate() {
            let mut command = download.build_command(&self.cli);
            command.args(build_peer_options(HOLDER_COUNT as usize + index));
            command.args([
                "--linger=1h",
                &format!("--download-limit={DOWNLOAD_BYTES_PER_S}"),
            ]);
            attempts.push(download.start_attempt(self.confine_command(&command), false)?);
        }
        while !attempts.iter().all(Attempt::has_answered) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(100));
        }
        // Reaping takes long, so that the last workers would otherwise continue meanwhile.
        for attempt in &mut attempts {
            attempt.send_signal(Signal::SIGKILL);
        }
        attempts
            .into_iter()
            .try_for_each(|attempt| attempt.kill().map(drop))
    }
}

/// Each peer has its own loopback address, so that the planner does not take two for one host.
fn build_peer_options(index: usize) -> Vec<String> {
    let address = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + index as u32);
    vec![
        format!("--listen={address}:0"),
        format!("--advertise={address}"),
        format!("--upload-limit={UPLOAD_BYTES_PER_S}"),
    ]
}

fn summarize_run(history: &History, cpu_s: f64) -> Result<Measurement> {
    for request in history.requests.values() {
        let is_correct = |(_, status): &(f64, OutputStatus)| *status == OutputStatus::Correct;
        ensure!(
            request.get_completion_time().is_none() || request.output_checks.iter().all(is_correct),
            "the output of {request} is {:?}",
            request.output_checks
        );
    }
    let requests = history.requests.values();
    let attempts: Vec<&AttemptHistory> = requests.flat_map(|request| &request.attempts).collect();
    let count_state = |state| {
        attempts
            .iter()
            .filter(|attempt| attempt.get_state() == state)
            .count()
    };
    let has_report = |attempt: &&&AttemptHistory| {
        attempt
            .lines
            .iter()
            .any(|(_, line)| !line.unavailable.is_empty())
    };
    let get_delivered_bytes = |attempt: &&AttemptHistory| match attempt.get_state() {
        Some("complete") => Some(REQUEST_BYTES),
        _ => attempt
            .lines
            .iter()
            .filter_map(|(_, line)| line.durable_bytes)
            .max(),
    };
    let delivered_bytes: u64 = attempts.iter().filter_map(get_delivered_bytes).sum();
    let start_s = attempts
        .iter()
        .map(|attempt| attempt.lifetime.start)
        .fold(f64::INFINITY, f64::min);
    let last_lines = attempts
        .iter()
        .filter_map(|attempt| attempt.get_answer().or(attempt.lines.last()));
    let duration_s = last_lines
        .map(|(time_s, _)| *time_s)
        .fold(start_s, f64::max)
        - start_s;
    let round_to_tenths = |value: f64| (value * 10.0).round() / 10.0;
    Ok(Measurement {
        worker_count: attempts.len(),
        completed_count: count_state(Some("complete")),
        unavailable_count: count_state(Some("unavailable")),
        retry_count: count_state(Some("retry")),
        unanswered_count: count_state(None),
        reporting_count: attempts.iter().filter(has_report).count(),
        duration_s: round_to_tenths(duration_s),
        delivered_mb_per_s: round_to_tenths(delivered_bytes as f64 / 1e6 / duration_s),
        cpu_s: round_to_tenths(cpu_s),
    })
}
