//! Times the control plane with thousands of idle sessions: attachment, idle cost and failover.
//!
//! The sessions are real scheduler clients in this process, and the schedulers are real processes.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cep_layout::{RequestId, Selection, SelectionItem};
use cep_messages::dispatch::{Snapshot, WorkerReport};
use cep_messages::session::{Registration, Report, WorkerRegistration};
use cep_peer::{SchedulerClient, SessionEvent, catalog, get_cluster_status};
use cep_transport::{Config, Endpoint};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::cluster::Cluster;
use crate::usage::read_cpu_seconds;

/// Longer than the delay of the clients' standby connections.
const SETTLE_DURATION: Duration = Duration::from_secs(4);
const IDLE_DURATION: Duration = Duration::from_secs(8);
const ATTACH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 6000)]
    sessions: usize,
    #[arg(long, default_value_t = 3)]
    schedulers: usize,
    /// The `cep` executable.
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
}

/// Prints the times from the start of each phase until the sessions are attached.
pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    // A session has a connection to the leader and one to a follower.
    let descriptor_count = arguments.sessions * arguments.schedulers.min(2);
    ensure!(
        (1..descriptor_limit).contains(&(descriptor_count as u64)),
        "{} sessions need {descriptor_count} descriptors; expected 1 to {descriptor_limit}",
        arguments.sessions
    );
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let cluster = Cluster::start(
        &arguments.binary,
        &std::env::temp_dir(),
        arguments.schedulers,
        1,
    )?;
    cluster.write_file("data", 1000)?;
    cluster.run("publish ocean@v1 data --node cluster/node-0")?;
    cluster.run("seal ocean@v1")?;
    tokio::runtime::Runtime::new()?.block_on(run_phases(&cluster, arguments.sessions))
}

async fn run_phases(cluster: &Cluster, session_count: usize) -> Result<()> {
    let config = Config::load(cluster.get_path("cluster/cluster.toml"))?;
    let start = Instant::now();
    let mut attachments = open_sessions(&config, session_count).await?;
    print_attachments("register", start, session_count, &mut attachments).await?;
    sleep(SETTLE_DURATION).await;
    measure_idle_cost(cluster, &find_leader(&config).await?, session_count).await?;
    let reattachment_count = std::iter::from_fn(|| attachments.try_recv().ok()).count();
    println!("reattachments without a failure: {reattachment_count}");
    if config.schedulers.len() == 1 {
        return Ok(());
    }
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        let leader = Pid::from_raw(cluster.read_pid(&find_leader(&config).await?)? as i32);
        let start = Instant::now();
        kill(leader, signal)?;
        let result =
            print_attachments(signal.as_str(), start, session_count, &mut attachments).await;
        if signal == Signal::SIGSTOP {
            kill(leader, Signal::SIGCONT)?;
            sleep(SETTLE_DURATION).await;
        }
        result?;
    }
    Ok(())
}

/// Opens sessions that need nothing, and returns the times of their attachments.
async fn open_sessions(
    config: &Config,
    session_count: usize,
) -> Result<mpsc::UnboundedReceiver<Instant>> {
    let endpoint = Endpoint::new(config)?;
    let client = SchedulerClient::with_endpoint(config, endpoint.clone());
    let version = catalog::resolve(&client, &"ocean@v1".parse()?, &[])
        .await?
        .version
        .id;
    let selection = Arc::new(Selection::new([SelectionItem::new(0, None)])?);
    let (sender, attachments) = mpsc::unbounded_channel();
    for index in 0..session_count {
        let registration = WorkerRegistration {
            job: Default::default(),
            request: RequestId(index as u64),
            version,
            selection: selection.clone(),
            address: None,
            is_delegated: false,
        };
        let mut session = SchedulerClient::with_endpoint(config, endpoint.clone())
            .open_session(Registration::Worker(registration));
        let sender = sender.clone();
        tokio::spawn(async move {
            loop {
                if let SessionEvent::Attached { .. } = session.next_event().await {
                    session.send(Report::Worker(WorkerReport::Snapshot(Snapshot::default())));
                    if sender.send(Instant::now()).is_err() {
                        return;
                    }
                }
            }
        });
    }
    Ok(attachments)
}

async fn print_attachments(
    phase: &str,
    start: Instant,
    session_count: usize,
    attachments: &mut mpsc::UnboundedReceiver<Instant>,
) -> Result<()> {
    let mut delays = Vec::new();
    while delays.len() < session_count {
        let time = timeout(ATTACH_TIMEOUT, attachments.recv())
            .await
            .ok()
            .flatten();
        delays.push(
            time.with_context(|| format!("{phase}: only {} sessions have attached", delays.len()))?
                - start,
        );
    }
    delays.sort_unstable();
    let [first, median, p99, last] =
        [0, 50, 99, 100].map(|percent| delays[(session_count - 1) * percent / 100].as_millis());
    println!("{phase}: first {first} ms, p50 {median} ms, p99 {p99} ms, last {last} ms");
    Ok(())
}

async fn measure_idle_cost(cluster: &Cluster, leader: &str, session_count: usize) -> Result<()> {
    let pid = cluster.read_pid(leader)?;
    let (start_cpu_s, start_bytes) = (read_cpu_seconds(pid)?, read_loopback_bytes()?);
    sleep(IDLE_DURATION).await;
    let duration_s = IDLE_DURATION.as_secs_f64();
    println!(
        "idle: leader {:.2} cores and {} peak memory; {:.0} bytes/s per session on the loopback \
         interface (both directions, with packet headers and any unrelated traffic)",
        (read_cpu_seconds(pid)? - start_cpu_s) / duration_s,
        cluster.read_peak_memory(leader)?,
        (read_loopback_bytes()? - start_bytes) as f64 / duration_s / session_count as f64,
    );
    Ok(())
}

pub(super) async fn find_leader(config: &Config) -> Result<String> {
    get_cluster_status(config)
        .await?
        .leader
        .context("the cluster has no leader")
}

fn read_loopback_bytes() -> Result<u64> {
    let devices = fs::read_to_string("/proc/net/dev")?;
    let counters = devices
        .lines()
        .find_map(|line| line.trim_start().strip_prefix("lo:"));
    Ok(counters
        .and_then(|counters| counters.split_whitespace().next())
        .context("no loopback interface")?
        .parse()?)
}
