//! `cargo xtask chaos`: injects faults into local clusters under load, then checks the records.

mod agent_faults;
mod cache_faults;
mod chains;
mod cluster;
mod damage;
mod detector_faults;
mod environment;
mod episodes;
mod file_readers;
mod holder_faults;
mod jobs;
mod load;
mod mirrors;
mod overload;
mod pinned_copies;
mod placement;
mod python;
mod repair;
mod replica_loss;
mod revocation;
mod scheduler_faults;
mod steps;
mod version_faults;
mod worker_faults;

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::steps::{Step, repeat_step};
use crate::blackbox::cli::retry_operation;
use crate::blackbox::record::Event;
use crate::checker::history::History;
use crate::checker::{Verdict, read_cluster_records};
use cluster::Cluster;
use environment::Environment;
use episodes::ScriptedEpisode;

const AUDIT_INTERVAL: Duration = Duration::from_secs(15);

/// The arguments of `cargo xtask chaos`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Seeds the data, the requests and the faults. Thread timing still varies between runs.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long faults are injected, for example `30s`. Open requests then run to their end.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The number of independent clusters. Each needs about half a core and 500 MB.
    #[arg(long, default_value_t = 2)]
    clusters: u64,
    /// The executable to test. By default, the release binary is built.
    #[arg(long)]
    binary: Option<PathBuf>,
    /// An interpreter that has the `cep` package. If given, its clients are checked too.
    #[arg(long)]
    python: Option<PathBuf>,
    /// The scripted episodes that run beside the other faults. By default, all but `repair` and `access` in turn.
    #[arg(long, value_delimiter = ',')]
    episodes: Vec<ScriptedEpisode>,
    /// Run the requests of the scripted episodes through an agent, which has faults of its own.
    #[arg(long)]
    episode_agent: bool,
    /// The parent of the temporary directory for datasets and outputs. It must be on a disk.
    #[arg(long, default_value = "/var/tmp")]
    data_directory: PathBuf,
    /// A new directory that keeps records and logs. By default, only a failed run keeps them.
    #[arg(long)]
    output_directory: Option<PathBuf>,
}

/// Runs the check and returns whether every promise held.
pub fn run_chaos(arguments: Arguments) -> anyhow::Result<bool> {
    let binary = arguments
        .binary
        .map_or_else(build_binary, |path| Ok(fs::canonicalize(path)?))?;
    let mut default_episodes = ScriptedEpisode::value_variants().to_vec();
    default_episodes
        .retain(|episode| !matches!(episode, ScriptedEpisode::Repair | ScriptedEpisode::Access));
    let episodes = match arguments.episodes.as_slice() {
        [] => default_episodes.as_slice(),
        episodes => episodes,
    };
    let environment = Environment::prepare(binary, arguments.python)?;
    let data_directory =
        tempfile::TempDir::with_prefix_in("cep-chaos-", &arguments.data_directory)?;
    let output_directory = match &arguments.output_directory {
        Some(path) => fs::create_dir(path).map(|()| path.clone()),
        None => tempfile::TempDir::with_prefix("cep-chaos-logs-").map(|directory| directory.keep()),
    }
    .context("creating the output directory")?;
    let seeds = (0..arguments.clusters).map(|index| arguments.seed * 1000 + index);
    let run_seed = |seed: u64| {
        let name = format!("cluster-{seed}");
        let log_directory = output_directory.join(&name);
        let directory = data_directory.path().join(&name);
        Cluster::start(
            &environment,
            seed,
            &directory,
            &log_directory,
            arguments.duration,
        )
        .map(|cluster| run_cluster(&cluster, seed, episodes, arguments.episode_agent))
        .with_context(|| format!("running {name}; logs are in {}", log_directory.display()))?;
        History::new(read_cluster_records(&[log_directory])?)
    };
    let histories: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = seeds
            .map(|seed| scope.spawn(move || run_seed(seed)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a cluster panicked"))
            .collect()
    });
    let mut verdict = Verdict::default();
    for history in histories {
        verdict.check_history(&history?);
    }
    let is_clean = verdict.print_report()?;
    if is_clean && arguments.output_directory.is_none() {
        fs::remove_dir_all(output_directory)?;
    } else {
        eprintln!("records and logs are in {}", output_directory.display());
    }
    Ok(is_clean)
}

fn build_binary() -> anyhow::Result<PathBuf> {
    let mut command = Command::new(env!("CARGO"));
    command.args([
        "build",
        "--release",
        "--package",
        "cep",
        "--message-format=json-render-diagnostics",
    ]);
    let output = command.stderr(std::process::Stdio::inherit()).output()?;
    ensure!(output.status.success(), "{command:?} failed");
    serde_json::Deserializer::from_slice(&output.stdout)
        .into_iter::<serde_json::Value>()
        .find_map(|message| message.ok()?["executable"].as_str().map(PathBuf::from))
        .context("cargo built no executable")
}

/// Runs the load and the faults of schedulers, holders and workers concurrently.
fn run_cluster<'a>(
    cluster: &'a Cluster,
    seed: u64,
    episodes: &'a [ScriptedEpisode],
    has_episode_agent: bool,
) {
    let mut seeds = StdRng::seed_from_u64(seed);
    thread::scope(|scope| {
        let mut spawn_loop = |step: Box<Step<'a>>| {
            let mut rng = StdRng::from_rng(&mut seeds);
            scope.spawn(move || repeat_step(cluster, || step(&mut rng)));
        };
        spawn_loop(Box::new(|rng| scheduler_faults::run_episode(cluster, rng)));
        spawn_loop(Box::new(|rng| holder_faults::run_episode(cluster, rng)));
        spawn_loop(Box::new(|rng| worker_faults::preempt_half(cluster, rng)));
        spawn_loop(Box::new(|rng| load::run_small_request(cluster, rng)));
        spawn_loop(Box::new(|rng| load::run_burst(cluster, rng)));
        if let Some(interpreter) = &cluster.environment.python_interpreter {
            spawn_loop(Box::new(|rng| {
                python::run_reads(cluster, &cluster.python_worker, interpreter, rng)
            }));
        }
        for index in 0..cluster.workers.len() {
            spawn_loop(Box::new(move |rng| {
                load::run_bulk_request(cluster, index, rng)
            }));
        }
        for host in &cluster.stream_workers {
            spawn_loop(Box::new(|rng| load::run_stream(cluster, host, rng)));
        }
        // The clusters of a run start with different episodes.
        let episode_count = Cell::new(seed as usize);
        spawn_loop(Box::new(move |rng| {
            let index = episode_count.replace(episode_count.get() + 1) % episodes.len();
            episodes::run_episode(cluster, episodes[index], rng)
        }));
        spawn_loop(Box::new(|rng| file_readers::run_reads(cluster, rng)));
        // An agent serves every process of its network namespace.
        if cluster.network.is_some() {
            spawn_loop(Box::new(|rng| agent_faults::run_host(cluster, rng)));
            if has_episode_agent {
                spawn_loop(Box::new(|rng| {
                    agent_faults::run_agent(cluster, &cluster.shared_worker, rng)
                }));
            }
        }
        // An audit may fail while there is no quorum. Only the last one has to succeed.
        repeat_step(cluster, || {
            cluster.sleep(AUDIT_INTERVAL);
            cluster
                .cli
                .record_status_duration(&cluster.operator, &cluster.recorder);
            let _ = cluster
                .cli
                .audit_requests(&cluster.operator, &cluster.recorder);
            Ok(())
        });
    });
    let audit = || {
        cluster
            .cli
            .audit_requests(&cluster.operator, &cluster.recorder)
    };
    if let Err(error) = retry_operation(Duration::from_secs(20), audit) {
        cluster.recorder.record(Event::Malfunction(format!(
            "the final audit failed: {error:#}"
        )));
    }
    cluster
        .schedulers
        .iter()
        .chain(&cluster.holders)
        .chain([&cluster.lone_holder])
        .for_each(|service| service.kill());
}
