//! A host whose tasks share an agent. No fault of the agent or its cache excuses a broken promise.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use nix::sys::signal::Signal;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::cluster::Cluster;
use super::damage::Damage;
use super::environment::SmallDisk;
use super::steps::{Step, choose_weighted, repeat_step};
use super::{load, python};
use crate::blackbox::network::Host;
use crate::blackbox::record::Effect;
use crate::blackbox::service::{Process, open_log, wait_until};

const DOWNLOAD_TASK_COUNT: usize = 4;
const STREAM_TASK_COUNT: usize = 2;
const DISK_BYTES: u64 = 1 << 30;
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum Fault {
    Kill,
    Terminate,
    Pause,
    DamagedCache,
    FullDisk,
}

/// Runs the tasks of a new host and the faults of its agent, until the run ends.
pub fn run_host(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let name = cluster.recorder.create_id("agent-host");
    let host = &cluster.get_network()?.add_host(&name)?.into_shared();
    // The faults of a task's process are recorded under a name of its own.
    let create_task = |role: &str, index: usize| host.with_name(format!("{name}-{role}-{index}"));
    let mut steps: Vec<Box<Step>> = vec![Box::new(|rng| run_agent(cluster, host, rng))];
    for task in (0..DOWNLOAD_TASK_COUNT).map(|index| create_task("download", index)) {
        steps.push(Box::new(move |rng| {
            load::run_unpreempted_request(cluster, &task, rng)
        }));
    }
    for task in (0..STREAM_TASK_COUNT).map(|index| create_task("stream", index)) {
        steps.push(Box::new(move |rng| load::run_stream(cluster, &task, rng)));
    }
    if let Some(interpreter) = &cluster.environment.python_interpreter {
        let task = create_task("python", 0);
        steps.push(Box::new(move |rng| {
            python::run_reads(cluster, &task, interpreter, rng)
        }));
    }
    thread::scope(|scope| {
        for step in steps {
            let mut rng = StdRng::from_rng(rng);
            scope.spawn(move || repeat_step(cluster, || step(&mut rng)));
        }
    });
    Ok(())
}

/// Runs an agent on `host` under faults, until one of them or the end of the run stops it.
pub fn run_agent(cluster: &Cluster, host: &Host, rng: &mut StdRng) -> anyhow::Result<()> {
    let directory = cluster.directory.join(format!("{}-cache", host.name));
    fs::create_dir_all(&directory)?;
    let disk = SmallDisk::mount(&directory, DISK_BYTES)?;
    let log_path = cluster
        .log_directory
        .join(format!("{}-agent.log", host.name));
    let mut command = cluster.cli.build_command("reader", &["agent"]);
    command.args([
        "--listen",
        &format!("{}:0", host.address),
        "--cache-memory",
        "32MiB",
    ]);
    command.args([
        "--cache-size",
        ["0", "10MB", "200MB"][rng.random_range(0..3)],
    ]);
    command.arg("--cache-directory").arg(&directory);
    let mut agent = Process::spawn(host, command.stderr(open_log(&log_path)?))?;
    loop {
        cluster.sleep_randomly(rng, 1.0..20.0);
        let status = agent.get_exit_status();
        ensure!(
            status.is_none(),
            "the agent of {} exited: {status:?}",
            host.name
        );
        if cluster.has_ended() {
            return Ok(());
        }
        let faults = [
            (2, Fault::Kill),
            (1, Fault::Terminate),
            (3, Fault::Pause),
            (3, Fault::DamagedCache),
            (1, Fault::FullDisk),
        ];
        let begin_fault = |kind| cluster.begin_fault(kind, host, Effect::Harmless);
        match choose_weighted(rng, &faults) {
            fault @ (Fault::Kill | Fault::Terminate) => {
                let (kind, signal) = match fault {
                    Fault::Kill => ("agent_kill", Signal::SIGKILL),
                    _ => ("agent_sigterm", Signal::SIGTERM),
                };
                let _fault = begin_fault(kind);
                agent.send_signal(signal);
                let has_exited = wait_until(EXIT_TIMEOUT, || agent.get_exit_status().is_some());
                ensure!(has_exited, "the agent of {} ignored {signal}", host.name);
                cluster.sleep(Duration::from_millis([0, 2000][rng.random_range(0..2)]));
                return Ok(());
            }
            Fault::Pause => {
                let _fault = begin_fault("agent_pause");
                agent.send_signal(Signal::SIGSTOP);
                cluster.wait_during_fault(rng, 0.1)?;
                agent.send_signal(Signal::SIGCONT);
            }
            Fault::DamagedCache => {
                let _fault = begin_fault("agent_cache_damaged");
                damage_open_files(agent.0.id(), &directory, rng)?;
            }
            Fault::FullDisk => {
                let _fault = begin_fault("agent_disk_full");
                // This fails if the content grows meanwhile. A size of 0 would mean no limit.
                let _ = disk.shrink(1);
                cluster.wait_during_fault(rng, 0.0)?;
                disk.resize(DISK_BYTES)?;
            }
        }
    }
}

/// Damages half of the files that the process `process_id` has open in `directory`. They have no names.
fn damage_open_files(process_id: u32, directory: &Path, rng: &mut StdRng) -> anyhow::Result<()> {
    for entry in fs::read_dir(format!("/proc/{process_id}/fd"))?.flatten() {
        // The agent may reuse the number, so the file that is checked is opened first.
        let is_cached = |path: &Path| {
            path.read_link()
                .is_ok_and(|target| target.starts_with(directory))
        };
        if is_cached(&entry.path())
            && rng.random_bool(0.5)
            && let Ok(file) = fs::File::open(entry.path())
            && let path = Path::new("/proc/self/fd").join(file.as_raw_fd().to_string())
            && is_cached(&path)
        {
            [Damage::Zeroed, Damage::Truncated, Damage::Changed][rng.random_range(0..3)]
                .apply_to_file(&path, rng)?;
        }
    }
    Ok(())
}
