//! Runs one machine's share of a workload.
//!
//! Launchers do not communicate: they agree on a start time. A launcher that is started again with
//! the same directories, as after a power loss, continues where its records end.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::signal::Signal;

use super::monitor::{observe_faults, record_restart, record_usage};
use super::workload::{Action, Fault, Node, SCHEDULER_COUNT, Workload, select_share};
use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::cli::{Cli, retry_operation};
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Host;
use crate::blackbox::record::{
    ActiveFault, Effect, Event, Record, Recorder, Request, get_time, read_records,
};
use crate::blackbox::service::{Service, wait_until};
use crate::judge::RECORD_FILE_NAME;

/// The version is sealed this long before the start. Every holder must have published by then.
const SEAL_LEAD_S: f64 = 15.0;
/// Schedulers run this much longer than the workers, for the final audit.
const AUDIT_DURATION_S: f64 = 10.0;
const MONITOR_INTERVAL_S: f64 = 2.0;
const RESTART_DELAY: Duration = Duration::from_millis(500);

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
    #[arg(long, default_value = "86400s")]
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
    let launcher = &Launcher::new(arguments)?;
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
        for (index, worker) in workers {
            scope.spawn(move || launcher.record_error(launcher.run_worker(index, worker)));
        }
    });
    Ok(())
}

fn get_scheduler_name(index: usize) -> String {
    format!("scheduler-{index}")
}

fn get_duration_until(time_s: f64) -> Duration {
    Duration::from_secs_f64((time_s - get_time()).max(0.0))
}

impl Launcher {
    fn new(arguments: Arguments) -> anyhow::Result<Self> {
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

    /// Applies `fault` to `service`, and calls `observe` at its beginning.
    fn disrupt_service(
        &self,
        service: &Service,
        fault: &Fault,
        observe: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let (_fault, end_time_s) = (
            self.begin_fault(fault, &service.host),
            get_time() + fault.duration_s,
        );
        match fault.action {
            Action::Kill => service.kill(),
            Action::Pause => service.send_signal(Signal::SIGSTOP),
        }
        observe();
        thread::sleep(get_duration_until(end_time_s));
        service.send_signal(Signal::SIGCONT);
        if service.get_process_id().is_none() {
            service.start()
        } else {
            Ok(())
        }
    }

    /// Keeps `service` running until `time_s`, and calls `observe` periodically.
    fn supervise_service(
        &self,
        service: &Service,
        time_s: f64,
        observe: impl Fn(),
    ) -> anyhow::Result<()> {
        while get_time() < time_s {
            thread::sleep(get_duration_until(
                time_s.min(get_time() + MONITOR_INTERVAL_S),
            ));
            service.restart_after_crash()?;
            observe();
        }
        Ok(())
    }

    fn run_scheduler(&self) -> anyhow::Result<()> {
        let Arguments {
            index,
            data_directory,
            output_directory,
            ..
        } = &self.arguments;
        let host = Host::without_namespace(&get_scheduler_name(*index));
        let service = self.cli.create_scheduler(
            host.clone(),
            data_directory,
            output_directory,
            &self.recorder,
        );
        service.start()?;
        if *index == 0 && !self.has_recorded(|event| matches!(event, Event::Sealed { .. })) {
            self.seal_version(&host)?;
        }
        let observe = || record_usage(&self.recorder, &service);
        for (time_s, fault) in self.list_faults("leader") {
            // All replicas must ask before the leader is gone, or its successor would be hit too.
            self.supervise_service(&service, time_s - MONITOR_INTERVAL_S, observe)?;
            let is_leader = self
                .cli
                .get_leader(&host)
                .is_ok_and(|leader| leader == host.name);
            self.supervise_service(&service, time_s, observe)?;
            if is_leader {
                self.disrupt_service(&service, fault, || self.measure_failover(&host))?;
            }
        }
        self.supervise_service(&service, self.end_time_s, observe)?;
        let audit_end_s = self.end_time_s + AUDIT_DURATION_S;
        if *index == 0 {
            retry_operation(get_duration_until(audit_end_s), || {
                self.cli.audit_requests(&host, &self.recorder)
            })?;
        }
        self.supervise_service(&service, audit_end_s, || {})
    }

    fn seal_version(&self, host: &Host) -> anyhow::Result<()> {
        self.recorder.record(Event::Schedulers(
            (0..SCHEDULER_COUNT).map(get_scheduler_name).collect(),
        ));
        self.recorder
            .record(Event::Version(Version::clone(&self.version)));
        thread::sleep(get_duration_until(self.arguments.start_time - SEAL_LEAD_S));
        retry_operation(get_duration_until(self.end_time_s), || {
            self.cli.seal_version(&self.version, host)
        })?;
        self.recorder.record(Event::Sealed {
            version: self.version.name.clone(),
        });
        Ok(())
    }

    fn measure_failover(&self, old_leader: &Host) {
        let start_s = get_time();
        let has_new_leader = || {
            self.cli
                .get_leader(old_leader)
                .is_ok_and(|leader| leader != old_leader.name)
        };
        if wait_until(get_duration_until(self.end_time_s), has_new_leader) {
            self.recorder.record(Event::Failover {
                duration_s: get_time() - start_s,
            });
        }
    }

    fn build_peer_options(&self, port_index: usize, node: &Node) -> [String; 3] {
        [
            format!(
                "--listen=0.0.0.0:{}",
                self.arguments.first_port + port_index
            ),
            format!("--upload-limit={}", node.upload_bytes_per_s),
            format!("--download-limit={}", node.download_bytes_per_s),
        ]
    }

    fn run_holder(&self, index: usize, holder: &Node) -> anyhow::Result<()> {
        let Arguments {
            data_directory,
            output_directory,
            ..
        } = &self.arguments;
        let mut command = self.cli.build_command("node", &["node"]);
        command.args(self.build_peer_options(index, holder));
        let service = Service::new(
            Host::without_namespace(&holder.id),
            command,
            data_directory,
            output_directory,
            &self.recorder,
        );
        service.start()?;
        if !self.has_recorded(
            |event| matches!(event, Event::Published { holder: id } if *id == holder.id),
        ) {
            self.version
                .write_holder_files(&holder.id, &service.directory)?;
            retry_operation(get_duration_until(self.end_time_s), || {
                self.cli.publish_part(&self.version, &service)
            })?;
            self.recorder.record(Event::Published {
                holder: holder.id.clone(),
            });
        }
        for (time_s, fault) in self.list_faults(&holder.id) {
            self.supervise_service(&service, time_s, || {})?;
            self.disrupt_service(&service, fault, || {})?;
        }
        self.supervise_service(&service, self.end_time_s, || {})
    }

    /// Returns whether an earlier launcher saw `worker` complete. Its output must have survived.
    fn has_completed(&self, worker: &Node) -> bool {
        let mut attempts = Vec::new();
        self.earlier_records
            .iter()
            .any(|record| match &record.event {
                Event::AttemptStarted {
                    attempt, request, ..
                } if *request == worker.id => {
                    attempts.push(attempt);
                    false
                }
                Event::Line { attempt, line } => {
                    line.state.as_deref() == Some("complete") && attempts.contains(&attempt)
                }
                _ => false,
            })
    }

    fn run_worker(&self, index: usize, worker: &Node) -> anyhow::Result<()> {
        let request = Request {
            name: worker.id.clone(),
            host: worker.id.clone(),
            version: self.version.name.clone(),
            selection: worker.selection.clone(),
        };
        let (host, directory) = (
            Host::without_namespace(&worker.id),
            self.arguments.data_directory.join(&worker.id),
        );
        let download = Download::new(
            request,
            self.version.clone(),
            host,
            &directory,
            &self.arguments.output_directory,
            &self.recorder,
        )?;
        if self.has_completed(worker) {
            return download.check_output();
        }
        let start_time_s = self.arguments.start_time + worker.start_s;
        thread::sleep(get_duration_until(start_time_s.min(self.end_time_s)));
        while get_time() < self.end_time_s {
            let mut command = download.build_command(&self.cli);
            command.args(self.build_peer_options(self.workload.holders.len() + index, worker));
            command.args(["--linger", &self.arguments.linger]);
            if self.supervise_attempt(download.start_attempt(command, false)?, &download.host)? {
                break;
            }
            thread::sleep(RESTART_DELAY);
        }
        Ok(())
    }

    /// Applies the worker's faults to `attempt`, and returns whether it completed.
    fn supervise_attempt(&self, mut attempt: Attempt, host: &Host) -> anyhow::Result<bool> {
        for (time_s, fault) in self.list_faults(&host.name) {
            if attempt.wait_for_exit(get_duration_until(time_s)) {
                break;
            }
            let (_fault, duration) = (
                self.begin_fault(fault, host),
                Duration::from_secs_f64(fault.duration_s),
            );
            match fault.action {
                Action::Kill => return attempt.kill().inspect(|_| thread::sleep(duration)),
                Action::Pause => {
                    attempt.send_signal(Signal::SIGSTOP);
                    thread::sleep(duration);
                    attempt.send_signal(Signal::SIGCONT);
                }
            }
        }
        attempt.wait_for_exit(get_duration_until(self.end_time_s));
        if attempt.has_answered() {
            attempt.kill()
        } else {
            attempt.finish(Duration::ZERO)
        }
    }
}
