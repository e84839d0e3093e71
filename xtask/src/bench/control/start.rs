//! `bench start`: all tasks of a site start at once on real schedulers, and make the calls of `cep get`.
//!
//! Each host has one connection, as its agent does. Its receiver registers when its first task has its
//! layout. Nothing is planned, so the result is the cost of the requests themselves. With any
//! `--kill-leader-at`, the leader is killed before the outcomes.
//!
//! This process needs more CPU time than the leader, so the times are upper bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cep_core::counter_history::CounterHistory;
use cep_layout::{NamedPattern, Pattern, RequestId, VersionId};
use cep_messages::dispatch::{DOWNLOAD_REPORT_INTERVAL, Download, WorkerReport};
use cep_messages::session::{AgentRegistration, Outcome, Registration, Report, WorkerRegistration};
use cep_peer::{Query, SchedulerClient, Session, SessionEvent};
use cep_transport::{Config, Endpoint};
use futures_util::future::try_join_all;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::{Instant, sleep};

use super::Arguments;
use super::fleet::create_holder_registration;
use super::publication::publish_versions;
use super::workload::{Request, Site, generate_site};
use crate::bench::cluster::Cluster;
use crate::bench::sessions::find_leader;
use crate::usage::read_thread_cpu_seconds;

const SCHEDULER_COUNT: usize = 3;
const REPORT_COUNT: u32 = 3;
/// Longer than the delay of the clients' standby connections.
const SETTLE_DURATION: Duration = Duration::from_millis(2500);

/// The session of a task, and the times of its lookup and its acknowledgement.
struct StartedTask {
    session: Session,
    resolved_at: Instant,
    acknowledged_at: Instant,
}

pub fn run_start_benchmark(arguments: &Arguments) -> Result<()> {
    ensure!(arguments.agents, "expected --agents");
    let site = generate_site(arguments)?;
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let cluster = Cluster::start(&arguments.binary, &std::env::temp_dir(), SCHEDULER_COUNT, 1)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_phases(arguments, &site, &cluster));
    runtime.shutdown_background();
    result
}

async fn run_phases(arguments: &Arguments, site: &Site, cluster: &Cluster) -> Result<()> {
    let config = Config::load(cluster.get_path("cluster/cluster.toml"))?;
    let node_config = Config::load(cluster.get_path("cluster/node.toml"))?;
    let connect = |config, count| -> Result<_> {
        let endpoint = Endpoint::new(config)?;
        let create = |_| SchedulerClient::with_endpoint(config, endpoint.clone());
        Ok(Vec::from_iter((0..count).map(create)))
    };
    let holders = connect(&node_config, arguments.holders)?;
    let hosts = connect(&config, arguments.hosts)?;
    let mut holder_sessions = Vec::new();
    for (index, client) in holders.iter().enumerate() {
        holder_sessions.push(attach(client, create_holder_registration(index)).await?);
    }
    let versions = publish_versions(site, &SchedulerClient::new(&config)?, &holders).await?;
    let mut starts = Vec::new();
    let mut previous_receiver = None;
    for (receiver, task) in &site.delegated {
        let is_first = previous_receiver.replace(receiver) != Some(receiver);
        let receiver = is_first.then(|| site.receivers[*receiver].clone());
        let (client, query) = (hosts[task.host].clone(), create_query(site, task)?);
        starts.push(start_task(client, query, versions[task.job], receiver));
    }
    sleep(SETTLE_DURATION).await;

    let phase = Phase::begin(cluster, find_leader(&config).await?)?;
    let results = try_join_all(Vec::from_iter(starts.into_iter().map(tokio::spawn))).await?;
    let (tasks, receivers): (Vec<_>, Vec<_>) = results.into_iter().collect::<Result<_>>()?;
    phase.print_times("lookups", tasks.iter().map(|task| task.resolved_at));
    phase.print_times("receivers", receivers.iter().flatten().map(|it| it.1));
    let times = tasks.iter().map(|task| task.acknowledged_at);
    phase.print_times("acknowledgements", times);
    phase.print_usage(tasks.len())?;

    let mut sessions = Vec::from_iter(tasks.into_iter().map(|task| task.session));
    let phase = Phase::begin(cluster, phase.leader)?;
    send_counters(&sessions).await;
    println!("counters, for each report:");
    phase.print_usage(sessions.len() * REPORT_COUNT as usize)?;

    if arguments.kill_leader_at.is_some() {
        let mut phase = Phase::begin(cluster, phase.leader)?;
        kill(Pid::from_raw(phase.leader_pid as i32), Signal::SIGKILL)?;
        let reattach = async |mut session| {
            let time = wait_for_attachment(&mut session).await?;
            anyhow::Ok((session, time))
        };
        let tasks = Vec::from_iter(sessions.into_iter().map(reattach).map(tokio::spawn));
        let times: Vec<_>;
        (sessions, times) = (try_join_all(tasks).await?.into_iter()).collect::<Result<_>>()?;
        phase.print_times("attachments to a new leader", times.into_iter());
        phase.leader = find_leader(&config).await?;
        phase.leader_pid = cluster.read_pid(&phase.leader)?;
        phase.print_usage(sessions.len())?;
    }

    let phase = Phase::begin(cluster, find_leader(&config).await?)?;
    let finish = async |session: Session| {
        session.finish(Outcome::Complete).await?;
        anyhow::Ok(Instant::now())
    };
    let tasks = Vec::from_iter(sessions.into_iter().map(finish).map(tokio::spawn));
    let times = (try_join_all(tasks).await?.into_iter()).collect::<Result<Vec<_>>>()?;
    phase.print_times("outcomes", times.iter().copied());
    phase.print_usage(times.len())
}

/// Sends the counters of each session, as a task does while it receives bytes.
async fn send_counters(sessions: &[Session]) {
    let mut history = CounterHistory::new(Duration::ZERO, 0);
    for index in 1..=REPORT_COUNT {
        let (now, held_bytes) = (DOWNLOAD_REPORT_INTERVAL * index, u64::from(index) << 20);
        history.record_value(now, held_bytes);
        for session in sessions {
            session.send(Report::Worker(WorkerReport::Download(Download {
                held_bytes,
                received_bytes: history.list_samples(now),
                max_bytes_per_s: None,
                path_bytes_per_s: None,
                agent_receiver: None,
            })));
        }
        sleep(DOWNLOAD_REPORT_INTERVAL).await;
    }
}

/// Returns the query that `cep get --range` makes for `task`.
fn create_query(site: &Site, task: &Request) -> Result<Query> {
    let mut patterns = Vec::new();
    (task.get_extent()).try_for_each_pattern(&mut |run, dimensions| {
        let pattern = Pattern::new(run.start, run.end - run.start, dimensions)?;
        patterns.push(NamedPattern {
            file: None,
            pattern,
        });
        anyhow::Ok(())
    })?;
    Ok(Query {
        version: site.jobs[task.job].version.info.name.clone(),
        paths: Vec::new(),
        patterns,
    })
}

/// Starts a task, and after its lookup also `receiver`. Returns the latter's session and the time of its attachment.
async fn start_task(
    client: SchedulerClient,
    query: Query,
    version: VersionId,
    receiver: Option<Request>,
) -> Result<(StartedTask, Option<(Session, Instant)>)> {
    let layout = Box::pin(query.resolve(&client)).await?.layout;
    let resolved_at = Instant::now();
    let registration = Registration::Worker(WorkerRegistration {
        request: RequestId(rand::random()),
        version,
        selection: layout.selection().clone(),
        address: None,
        job: Default::default(),
        is_delegated: true,
    });
    let start_receiver = async {
        let Some(Request { selection, .. }) = receiver else {
            return Ok(None);
        };
        let registration = Registration::Agent(AgentRegistration {
            id: rand::random(),
            version,
            selection,
            address: None,
            job: Default::default(),
        });
        attach(&client, registration).await.map(Some)
    };
    let ((session, acknowledged_at), receiver) =
        tokio::try_join!(attach(&client, registration), start_receiver)?;
    let task = StartedTask {
        session,
        resolved_at,
        acknowledged_at,
    };
    Ok((task, receiver))
}

/// Returns the session of `registration`, and the time of its attachment.
async fn attach(
    client: &SchedulerClient,
    registration: Registration,
) -> Result<(Session, Instant)> {
    let mut session = client.open_session(registration);
    let time = wait_for_attachment(&mut session).await?;
    Ok((session, time))
}

async fn wait_for_attachment(session: &mut Session) -> Result<Instant> {
    loop {
        match session.next_event().await {
            SessionEvent::Attached { .. } => return Ok(Instant::now()),
            SessionEvent::Ended(end) => bail!("a session has ended: {end:?}"),
            _ => {}
        }
    }
}

/// The start of a measured phase.
struct Phase<'a> {
    cluster: &'a Cluster,
    leader: String,
    leader_pid: u32,
    started_at: Instant,
    /// The CPU seconds of each running scheduler's threads, by its process ID and their names.
    cpu_times: BTreeMap<u32, BTreeMap<String, f64>>,
}

impl<'a> Phase<'a> {
    fn begin(cluster: &'a Cluster, leader: String) -> Result<Self> {
        let pids =
            (0..SCHEDULER_COUNT).map(|index| cluster.read_pid(&format!("scheduler-{index}")));
        let read_times = |pid| Some((pid, read_thread_cpu_seconds(pid).ok()?));
        Ok(Self {
            cluster,
            leader_pid: cluster.read_pid(&leader)?,
            leader,
            cpu_times: pids.flatten().filter_map(read_times).collect(),
            started_at: Instant::now(),
        })
    }

    fn print_times(&self, label: &str, times: impl Iterator<Item = Instant>) {
        let mut times = Vec::from_iter(times.map(|time| (time - self.started_at).as_secs_f64()));
        times.sort_by(f64::total_cmp);
        let [median, p90, last] = [50, 90, 100].map(|it| times[(times.len() - 1) * it / 100]);
        println!("{label}: p50 {median:.2} s, p90 {p90:.2} s, last {last:.2} s");
    }

    /// Prints the CPU time of the leader's threads for each of `task_count` tasks.
    fn print_usage(&self, task_count: usize) -> Result<()> {
        let earlier = self.cpu_times.get(&self.leader_pid);
        let earlier = earlier.context("the leader was not running")?;
        let mut texts = Vec::new();
        for (thread, seconds) in read_thread_cpu_seconds(self.leader_pid)? {
            let time_us =
                1e6 * (seconds - earlier.get(&thread).unwrap_or(&0.0)) / task_count as f64;
            texts.extend((time_us >= 0.5).then(|| format!("{thread} {time_us:.0}")));
        }
        let memory = self.cluster.read_peak_memory(&self.leader)?;
        println!(
            "  leader's CPU µs per task: {}; peak memory {memory}",
            texts.join(", ")
        );
        Ok(())
    }
}
