//! Runs one machine's share of a workload.
//!
//! Launchers do not communicate: they agree on a start time. A launcher that is started again with
//! the same directories, as after a power loss, continues where its records end.

mod services;
mod workers;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::monitor::{observe_faults, record_restart};
use super::workload::{Action, Fault, Node, SCHEDULER_COUNT, Workload, select_share};
use crate::blackbox::cli::Cli;
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Host;
use crate::blackbox::record::{
    ActiveFault, Effect, Event, Record, Recorder, get_time, read_records,
};
use crate::checker::RECORD_FILE_NAME;

/// The time in which the schedulers exit after their audit.
const SHUTDOWN_DURATION_S: f64 = 2.0;

/// Schedulers run this much longer than the workers, for the final audit.
pub(super) const AUDIT_DURATION_S: f64 = 10.0;

/// The arguments of `cargo xtask fleet launch`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file with one host name per line. The first three are the schedulers.
    #[arg(long)]
    hosts: PathBuf,
    /// The index of this machine in the host list.
    #[arg(long)]
    index: usize,
    /// A workload file of the testbed.
    #[arg(long)]
    workload: PathBuf,
    /// The `cep` executable.
    #[arg(long)]
    binary: PathBuf,
    /// The result of `cep init` for the replicas `scheduler-0` to `scheduler-2`.
    #[arg(long)]
    config_directory: PathBuf,
    /// Receives the datasets, the outputs and the state of the processes.
    #[arg(long)]
    data_directory: PathBuf,
    /// Receives the records and the logs.
    #[arg(long)]
    output_directory: PathBuf,
    /// Time 0 of the workload, in seconds since the Unix epoch.
    #[arg(long)]
    start_time: f64,
    /// The time from the start until all processes are stopped.
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long a worker relays after it has completed.
    #[arg(long, default_value = "0")]
    linger: String,
    /// Divides the rates and multiplies the times of the workload.
    #[arg(long, default_value_t = 1.0)]
    slowdown: f64,
    /// Holders and then workers listen on consecutive TCP ports from this one.
    #[arg(long, default_value_t = 8000)]
    first_port: usize,
    /// Exchange UDP heartbeats on this port with all machines, and record outages as faults.
    #[arg(long)]
    heartbeat_port: Option<u16>,
}

struct Launcher {
    arguments: Arguments,
    /// This machine's line of the host list.
    machine: String,
    workload: Workload,
    version: Arc<Version>,
    cli: Cli,
    recorder: Recorder,
    /// What earlier launchers on this machine have recorded.
    earlier_records: Vec<Record>,
    end_time_s: f64,
}

/// Runs the processes of machine `arguments.index` until the end of the workload.
pub fn launch_machine(arguments: Arguments) -> anyhow::Result<()> {
    let host_list = fs::read_to_string(&arguments.hosts).context("reading the host list")?;
    let (machines, index): (Vec<&str>, _) =
        (host_list.split_whitespace().collect(), arguments.index);
    ensure!(
        machines.len() > SCHEDULER_COUNT.max(index),
        "{} hosts are too few for index {index}",
        machines.len()
    );
    let launcher = &Launcher::new(arguments, machines[index])?;
    let holders = select_share(&launcher.workload.holders, index, machines.len());
    let workers = select_share(&launcher.workload.workers, index, machines.len());
    let mut hosts: Vec<String> = holders
        .iter()
        .chain(&workers)
        .map(|(_, node)| node.id.clone())
        .collect();
    hosts.extend((index < SCHEDULER_COUNT).then(|| get_scheduler_name(index)));
    launcher.recorder.record(Event::Machine {
        name: machines[index].to_owned(),
        hosts,
    });
    record_restart(
        &launcher.recorder,
        machines[index],
        &launcher.earlier_records,
    );
    thread::scope(|scope| {
        if let Some(port) = launcher.arguments.heartbeat_port {
            let observe = move || {
                observe_faults(
                    &launcher.recorder,
                    &machines,
                    index,
                    port,
                    launcher.end_time_s,
                )
            };
            scope.spawn(move || launcher.record_error(observe()));
        }
        if index < SCHEDULER_COUNT {
            scope.spawn(|| launcher.record_error(launcher.run_scheduler()));
        }
        for (index, holder) in holders {
            scope.spawn(move || launcher.record_error(launcher.run_holder(index, holder)));
        }
        launcher.record_error(launcher.run_workers(&workers));
    });
    // The holders of a run that follows at once would otherwise publish to this run's schedulers.
    thread::sleep(get_duration_until(
        launcher.end_time_s + AUDIT_DURATION_S + SHUTDOWN_DURATION_S,
    ));
    Ok(())
}

fn get_scheduler_name(index: usize) -> String {
    format!("scheduler-{index}")
}

fn get_duration_until(time_s: f64) -> Duration {
    Duration::from_secs_f64((time_s - get_time()).max(0.0))
}

impl Launcher {
    fn new(arguments: Arguments, machine: &str) -> anyhow::Result<Self> {
        fs::create_dir_all(&arguments.output_directory)?;
        let record_path = arguments.output_directory.join(RECORD_FILE_NAME);
        let earlier_records = if record_path.exists() {
            read_records(&record_path)?
        } else {
            Vec::new()
        };
        let workload = Workload::load(&arguments.workload, arguments.slowdown)?;
        Ok(Self {
            version: Arc::new(workload.build_version()),
            cli: Cli {
                binary: fs::canonicalize(&arguments.binary)?,
                config_directory: arguments.config_directory.clone(),
            },
            recorder: Recorder::open(
                &record_path,
                format!("m{}-{}-", arguments.index, earlier_records.len()),
            )?,
            end_time_s: arguments.start_time + arguments.duration.as_secs_f64(),
            earlier_records,
            machine: machine.to_owned(),
            workload,
            arguments,
        })
    }

    fn record_error(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.recorder.record(Event::Malfunction(format!(
                "machine {}: {error:#}",
                self.arguments.index
            )));
        }
    }

    fn has_recorded(&self, predicate: impl Fn(&Event) -> bool) -> bool {
        self.earlier_records
            .iter()
            .any(|record| predicate(&record.event))
    }

    /// Returns the faults of `target` that are still to come, with their absolute times.
    fn list_faults(&self, target: &str) -> Vec<(f64, &Fault)> {
        let faults = self
            .workload
            .list_faults(target)
            .map(|fault| (self.arguments.start_time + fault.at_s, fault));
        faults
            .filter(|(time_s, _)| (get_time()..self.end_time_s).contains(time_s))
            .collect()
    }

    fn begin_fault(&self, fault: &Fault, host: &Host) -> ActiveFault {
        match fault.action {
            Action::Kill => self.recorder.begin_fault("kill", &host.name, Effect::Down),
            Action::Pause => self
                .recorder
                .begin_fault("pause", &host.name, Effect::Paused),
        }
    }

    fn build_peer_options(&self, port_index: usize, node: &Node) -> [String; 3] {
        [
            format!(
                "--listen={}:{}",
                self.machine,
                self.arguments.first_port + port_index
            ),
            format!("--upload-limit={}", node.upload_bytes_per_s),
            format!("--download-limit={}", node.download_bytes_per_s),
        ]
    }
}
