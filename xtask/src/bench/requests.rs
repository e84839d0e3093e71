//! Offers short scheduled requests at a fixed rate to real schedulers and nodes.
//!
//! The load is open-loop: a request's latency counts from the time at which it was due, and ends
//! when its outcome is committed.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cep_layout::{NamedPattern, Pattern, RequestId, Selection, SelectionItem, VersionInfo};
use cep_messages::dispatch::{Snapshot, WorkerCommand, WorkerReport};
use cep_messages::session::{Outcome, Registration, Report, WorkerRegistration};
use cep_peer::{Client, Destination, Query, SchedulerClient, SessionEvent, catalog};
use cep_transport::{Config, Endpoint};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::cluster::Cluster;
use super::sessions::find_leader;
use crate::usage::read_cpu_seconds;

const VERSION: &str = "ocean@v1";
const FILE_BYTES: u64 = 64 << 20;
const REQUEST_BYTES: u64 = 4096;
/// Further requests wait, and that time is part of their latency.
const MAX_CONCURRENT_REQUESTS: usize = 2000;
/// Longer than the delay of the clients' standby connections.
const SETTLE_DURATION: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Mode {
    /// `Client::download` into memory: lookup, registration, assignment, pull and outcome.
    Download,
    /// Only the leader's part: registration, snapshot, assignment and outcome.
    Session,
    /// Like `session`, with a new connection for each request, as separate processes have.
    Connection,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value_t = Mode::Download)]
    mode: Mode,
    /// The offered requests per second.
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    #[arg(long, default_value = "15s", value_parser = cep_layout::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 64)]
    clients: usize,
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// The `cep` executable.
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
}

/// One application.
struct Requester {
    config: Config,
    endpoint: Endpoint,
    scheduler: SchedulerClient,
    client: Client,
    version: VersionInfo,
}

/// Prints the achieved rate, the latencies and the CPU time per request.
pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    ensure!(
        arguments.rate > 0 && arguments.clients > 0 && !arguments.duration.is_zero(),
        "--rate, --clients and --duration must be positive"
    );
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let cluster = Cluster::start(&arguments.binary, &std::env::temp_dir(), 3, arguments.nodes)?;
    cluster.write_file("data", FILE_BYTES as usize)?;
    for index in 0..arguments.nodes {
        cluster.run(&format!(
            "publish {VERSION} data --node cluster/node-{index}"
        ))?;
    }
    cluster.run(&format!("seal {VERSION}"))?;
    tokio::runtime::Runtime::new()?.block_on(measure_requests(&cluster, arguments))
}

async fn measure_requests(cluster: &Cluster, arguments: &Arguments) -> Result<()> {
    let config = Config::load(cluster.get_path("cluster/cluster.toml"))?;
    let mut requesters = Vec::new();
    for _ in 0..arguments.clients {
        requesters.push(Arc::new(Requester::connect(&config).await?));
    }
    sleep(SETTLE_DURATION).await;
    let leader_pid = cluster.read_pid(&find_leader(&config).await?)?;
    let read_cpu_times = || -> Result<[f64; 3]> {
        let nodes = (0..arguments.nodes)
            .map(|index| read_cpu_seconds(cluster.read_pid(&format!("node-{index}"))?));
        Ok([
            read_cpu_seconds(leader_pid)?,
            nodes.sum::<Result<f64>>()?,
            read_cpu_seconds(std::process::id())?,
        ])
    };
    let (start, start_cpu_s) = (Instant::now(), read_cpu_times()?);
    let mut latencies = offer_requests(&requesters, arguments).await?;
    let (elapsed, end_cpu_s) = (start.elapsed(), read_cpu_times()?);
    latencies.sort_unstable();
    let count = latencies.len();
    let get_latency_ms =
        |per_mille: usize| latencies[(count - 1) * per_mille / 1000].as_micros() as f64 / 1e3;
    let get_cpu_us =
        |index: usize| ((end_cpu_s[index] - start_cpu_s[index]) * 1e6 / count as f64).round();
    let result = json!({
        "requests_per_s": (count as f64 / elapsed.as_secs_f64()).round(),
        "p50_ms": get_latency_ms(500),
        "p99_ms": get_latency_ms(990),
        "max_ms": get_latency_ms(1000),
        "leader_cpu_us": get_cpu_us(0),
        "node_cpu_us": get_cpu_us(1),
        "client_cpu_us": get_cpu_us(2),
    });
    println!("{result}");
    Ok(())
}

/// Returns the latency of each request that could be started within the duration.
async fn offer_requests(
    requesters: &[Arc<Requester>],
    arguments: &Arguments,
) -> Result<Vec<Duration>> {
    let (start, mode) = (Instant::now(), arguments.mode);
    let (mut tasks, mut latencies) = (JoinSet::<Result<Duration>>::new(), Vec::new());
    for (index, requester) in (0..).zip(requesters.iter().cloned().cycle()) {
        let due_at = start + Duration::from_secs(index) / arguments.rate;
        if due_at > Instant::now() {
            sleep_until(due_at).await;
        }
        if tasks.len() >= MAX_CONCURRENT_REQUESTS
            && let Some(result) = tasks.join_next().await
        {
            latencies.push(result??);
        }
        tasks.spawn(async move {
            requester.execute_request(mode).await?;
            Ok(due_at.elapsed())
        });
        if start.elapsed() >= arguments.duration {
            break;
        }
    }
    while let Some(result) = tasks.join_next().await {
        latencies.push(result??);
    }
    Ok(latencies)
}

impl Requester {
    async fn connect(config: &Config) -> Result<Self> {
        let endpoint = Endpoint::new(config)?;
        let scheduler = SchedulerClient::with_endpoint(config, endpoint.clone());
        let resolution = catalog::resolve(&scheduler, &VERSION.parse()?, &[]).await?;
        Ok(Self {
            config: config.clone(),
            endpoint,
            scheduler,
            client: Client::new(config.clone())?,
            version: resolution.version,
        })
    }

    async fn execute_request(&self, mode: Mode) -> Result<()> {
        let offset = rand::random_range(0..FILE_BYTES / REQUEST_BYTES) * REQUEST_BYTES;
        match mode {
            Mode::Download => self.download_range(offset).await,
            Mode::Session => self.run_session(&self.scheduler, offset).await,
            Mode::Connection => {
                let scheduler = SchedulerClient::with_endpoint(&self.config, self.endpoint.clone());
                self.run_session(&scheduler, offset).await
            }
        }
    }

    async fn download_range(&self, offset: u64) -> Result<()> {
        let pattern = Pattern::new(offset, REQUEST_BYTES, [])?;
        let query = Query {
            version: VERSION.parse()?,
            paths: Vec::new(),
            patterns: vec![NamedPattern {
                file: None,
                pattern,
            }],
        };
        let summary = self.client.download(query, Destination::Memory).await?;
        ensure!(
            summary.received_bytes == REQUEST_BYTES,
            "received {} bytes; expected {REQUEST_BYTES}",
            summary.received_bytes
        );
        Ok(())
    }

    async fn run_session(&self, scheduler: &SchedulerClient, offset: u64) -> Result<()> {
        let item = SelectionItem::new(0, Some((offset..offset + REQUEST_BYTES).into()));
        let mut session = scheduler.open_session(Registration::Worker(WorkerRegistration {
            job: Default::default(),
            request: RequestId(rand::random()),
            version: self.version.id,
            selection: Arc::new(Selection::new([item])?),
            address: None,
            is_delegated: false,
        }));
        loop {
            match session.next_event().await {
                SessionEvent::Attached { .. } => {
                    let cell = offset >> self.version.cell_shift;
                    session.send(Report::Worker(WorkerReport::Snapshot(Snapshot {
                        missing_cells: (cell..cell + 1).into(),
                        ..Snapshot::default()
                    })));
                }
                SessionEvent::Worker(WorkerCommand::Assign { .. }) => {
                    return Ok(session.finish(Outcome::Complete).await?);
                }
                SessionEvent::Ended(end) => bail!("the session has ended: {end:?}"),
                _ => {}
            }
        }
    }
}
