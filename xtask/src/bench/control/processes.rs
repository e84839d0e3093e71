//! Runs the fleet against three scheduler processes, through real scheduler clients.
//!
//! The tasks of a host share their connections, since 128,000 would exceed most descriptor limits.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use cep_messages::session::{Outcome, Registration, Report};
use cep_peer::{SchedulerClient, SessionEvent};
use cep_transport::{Config, Endpoint};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::Arguments;
use super::fleet::{self, Action, Event, Fleet, PeerIndex};
use super::links::Links;
use super::measurements::SAMPLE_INTERVAL;
use super::publication::publish_versions;
use super::report;
use super::workload::Site;
use crate::bench::cluster::Cluster;
use crate::bench::sessions::find_leader;
use crate::usage::read_thread_cpu_seconds;

const SCHEDULER_COUNT: usize = 3;
const USER_COUNT: usize = 50;
const MAX_BATCH_EVENTS: usize = 1024;
const OPENED_SESSION_COUNT: usize = 512;

enum SessionCommand {
    Report(Report),
    Finish,
}

type Events = mpsc::UnboundedSender<(PeerIndex, Event)>;
type Commands = mpsc::UnboundedSender<SessionCommand>;

pub fn run_processes(arguments: &Arguments, site: &Site, binary: &Path) -> Result<()> {
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let cluster = Cluster::start(binary, &std::env::temp_dir(), SCHEDULER_COUNT, 1)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(run_fleet(arguments, site, &cluster));
    runtime.shutdown_background();
    result
}

/// Returns the client of each holder and of each request. Job `i` belongs to user `i % USER_COUNT`.
fn create_clients(
    arguments: &Arguments,
    site: &Site,
    cluster: &Cluster,
) -> Result<Vec<SchedulerClient>> {
    let load_credential = |name: &str| -> Result<_> {
        let config = Config::load(cluster.get_path(&format!("cluster/{name}.toml")))?;
        Ok((Endpoint::new(&config)?, config))
    };
    let issue_credential = |user| {
        cluster.run(&format!("credential issue --role reader --name user{user}"))?;
        load_credential(&format!("reader-user{user}"))
    };
    let users = (0..USER_COUNT.min(site.jobs.len())).map(issue_credential);
    let (users, node) = (users.collect::<Result<Vec<_>>>()?, load_credential("node")?);
    let links = Links::new(arguments);
    let connect = |(endpoint, config): &(Endpoint, Config), machine| {
        SchedulerClient::with_endpoint(config, endpoint.clone())
            .with_location(links.get_location(machine))
    };
    let mut clients = Vec::from_iter((0..arguments.holders).map(|holder| connect(&node, holder)));
    let mut by_host = BTreeMap::new();
    for request in site.iter_requests() {
        let (user, machine) = (request.job % USER_COUNT, arguments.holders + request.host);
        let client = by_host.entry((machine, user));
        clients.push(
            client
                .or_insert_with(|| connect(&users[user], machine))
                .clone(),
        );
    }
    Ok(clients)
}

async fn run_fleet(arguments: &Arguments, site: &Site, cluster: &Cluster) -> Result<()> {
    let config = Config::load(cluster.get_path("cluster/cluster.toml"))?;
    let clients = create_clients(arguments, site, cluster)?;
    let (sender, mut events) = mpsc::unbounded_channel();
    let open = |peer: PeerIndex, registration| {
        Some(open_session(&clients[peer], peer, registration, &sender))
    };
    let holders = 0..arguments.holders;
    let sessions = holders.map(|holder| open(holder, fleet::create_holder_registration(holder)));
    let mut sessions = Vec::from_iter(sessions);
    sessions.resize(clients.len(), None);
    let publisher = SchedulerClient::new(&config)?;
    let versions = publish_versions(site, &publisher, &clients[..arguments.holders]).await?;
    let mut fleet = Fleet::new(arguments, site, versions);
    let mut leader = find_leader(&config).await?;
    let mut cpu_times = read_cpu_times(cluster);
    let (start, mut sample_at, mut batch) = (Instant::now(), SAMPLE_INTERVAL, Vec::new());
    events.recv_many(&mut batch, usize::MAX).await;
    for (peer, event) in batch.drain(..) {
        fleet.handle_event(start.elapsed(), peer, event);
    }
    // The sessions open in batches, so that this thread meanwhile handles the events of the first.
    let mut unopened = fleet.start_tasks().into_iter();
    let mut max_lag = Duration::ZERO;
    while fleet.count_incomplete() > 0 && start.elapsed() < arguments.time_limit {
        let now = start.elapsed();
        for (peer, event) in batch.drain(..) {
            fleet.handle_event(now, peer, event);
        }
        while fleet.poll_timeout() <= now {
            fleet.handle_timeout(now);
        }
        while let Some(action) = fleet.poll_action() {
            let send = |peer: PeerIndex, command| {
                let session: &Option<Commands> = &sessions[peer];
                if let Some(session) = session {
                    let _ = session.send(command);
                }
            };
            match action {
                Action::Open(peer) => sessions[peer] = open(peer, fleet.create_registration(peer)),
                Action::ReportAll(peers, report) => {
                    // This thread could not wake a hundred thousand sessions per second.
                    let senders = Vec::from_iter(sessions[peers].iter().flatten().cloned());
                    tokio::spawn(async move {
                        for sender in senders {
                            let _ = sender.send(SessionCommand::Report(report.clone()));
                        }
                    });
                }
                Action::Report(peer, report) => send(peer, SessionCommand::Report(report)),
                Action::Finish(peer) => send(peer, SessionCommand::Finish),
                Action::Close(peer) => sessions[peer] = None,
                Action::KillLeader => {
                    println!(
                        "peak memory of {leader}: {}",
                        cluster.read_peak_memory(&leader)?
                    );
                    let process = Pid::from_raw(cluster.read_pid(&leader)? as i32);
                    kill(process, Signal::SIGKILL)?;
                }
            }
        }
        for peer in unopened.by_ref().take(OPENED_SESSION_COUNT) {
            sessions[peer] = open(peer, fleet.create_registration(peer));
        }
        max_lag = max_lag.max(start.elapsed() - now);
        if now >= sample_at {
            sample_at += SAMPLE_INTERVAL;
            let earlier = std::mem::replace(&mut cpu_times, read_cpu_times(cluster));
            let usage;
            (leader, usage) = describe_leader(&earlier, &cpu_times);
            let lag_ms = std::mem::take(&mut max_lag).as_millis();
            let usage = format!("longest step of the generator {lag_ms} ms; {usage}");
            report::print_sample(&mut fleet, now, &usage);
        }
        tokio::select! {
            biased;
            _ = events.recv_many(&mut batch, MAX_BATCH_EVENTS) => {}
            () = std::future::ready(()), if unopened.len() > 0 => {}
            () = sleep_until(start + fleet.poll_timeout().min(sample_at)) => {}
        }
    }
    report::print_summary(&fleet, arguments);
    if let Ok(memory) = cluster.read_peak_memory(&leader) {
        println!("peak memory of {leader}: {memory}");
    }
    Ok(())
}

/// The CPU seconds of the threads of each name, for each running scheduler.
type CpuTimes = BTreeMap<String, BTreeMap<String, f64>>;

fn read_cpu_times(cluster: &Cluster) -> CpuTimes {
    let names = (0..SCHEDULER_COUNT).map(|index| format!("scheduler-{index}"));
    let read_times = |name: &str| read_thread_cpu_seconds(cluster.read_pid(name)?);
    (names.filter_map(|name| Some((name.clone(), read_times(&name).ok()?)))).collect()
}

/// Returns the scheduler whose leader's thread has been busiest, and the cores of its threads.
fn describe_leader(earlier: &CpuTimes, later: &CpuTimes) -> (String, String) {
    let get_cores = |name: &String, thread: &str| {
        let [start, end] = [earlier, later].map(|times| times.get(name)?.get(thread).copied());
        (end.unwrap_or(0.0) - start.unwrap_or(0.0)) / SAMPLE_INTERVAL.as_secs_f64()
    };
    let names = later.keys();
    let Some(leader) = names.max_by_key(|name| (1e3 * get_cores(name, "leader")) as u64) else {
        return Default::default();
    };
    let threads = later[leader].keys();
    let threads = threads.map(|thread| (thread, get_cores(leader, thread)));
    let threads = threads.filter(|&(_, cores)| cores >= 0.005);
    let texts = Vec::from_iter(threads.map(|(thread, cores)| format!("{thread} {cores:.2}")));
    (leader.clone(), format!("cores: {}", texts.join(", ")))
}

/// Runs a session until the returned sender is dropped.
fn open_session(
    client: &SchedulerClient,
    peer: PeerIndex,
    registration: Registration,
    events: &Events,
) -> Commands {
    let (client, events) = (client.clone(), events.clone());
    let (sender, mut commands) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut session = client.open_session(registration);
        loop {
            let event = tokio::select! {
                event = session.next_event() => event,
                command = commands.recv() => {
                    match command {
                        Some(SessionCommand::Report(report)) => session.send(report),
                        Some(SessionCommand::Finish) => {
                            tokio::spawn(session.finish(Outcome::Complete));
                        }
                        None => return,
                    }
                    continue;
                }
            };
            let event = match event {
                SessionEvent::Attached { .. } => Event::Attached,
                SessionEvent::Detached => Event::Detached,
                SessionEvent::Worker(command) => Event::Command(command),
                SessionEvent::Ended(end) => return eprintln!("peer {peer} has ended: {end:?}"),
                _ => continue,
            };
            if events.send((peer, event)).is_err() {
                return;
            }
        }
    });
    sender
}
