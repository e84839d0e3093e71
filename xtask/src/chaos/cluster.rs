//! One local cluster: its hosts, processes and published versions.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::sys::signal::Signal;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::environment::{Environment, SmallDisk};
use super::overload::{LONG_STOP_DURATION, starve_process};
use super::placement::build_versions;
use crate::blackbox::cli::{Cli, retry_operation, run_with_statuses};
use crate::blackbox::dataset::Version;
use crate::blackbox::network::{Host, Network};
use crate::blackbox::ranges::expand_selection;
use crate::blackbox::record::{ActiveFault, Effect, Event, Recorder};
use crate::blackbox::service::{Service, wait_until};
use crate::checker::RECORD_FILE_NAME;

const HOLDER_COUNT: usize = 6;
const WORKER_COUNT: usize = 12;
const STREAM_WORKER_COUNT: usize = 3;
/// Holders stage a range only if at least 16 requests wait for it.
const BURST_WORKER_COUNT: usize = 24;
/// The usual size of the file systems that faults fill. It is only a limit, and uses no memory.
const DISK_BYTES: u64 = 1 << 30;
/// The limit for electing a leader, publishing or sealing while the schedulers have a quorum.
pub const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
/// A holder's usual `--upload-limit`. Two holders cannot serve the hot region without relays.
const HOLDER_UPLOAD_LIMIT: &str = "4MB";

/// Exceeds the longest sequence of faults that can delay one attempt.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(150);

/// A running cluster.
pub struct Cluster<'a> {
    pub environment: &'a Environment,
    pub cli: Cli,
    pub recorder: Recorder,
    pub directory: PathBuf,
    pub log_directory: PathBuf,
    /// `None` if all hosts share the loopback interface.
    pub network: Option<Network>,
    pub schedulers: Vec<Service>,
    pub holders: Vec<Service>,
    /// Holds only the versions of the scripted episodes.
    pub lone_holder: Service,
    /// A second such holder, which runs only during the episodes that need it.
    pub spare_holder: Service,
    /// Each of these hosts runs one request at a time, so that its counters belong to it.
    pub workers: Vec<Host>,
    /// Like `workers`, for ordered streams.
    pub stream_workers: Vec<Host>,
    /// These all start a request for the same range when `has_pending_burst` is set.
    pub burst_workers: Vec<Host>,
    pub has_pending_burst: AtomicBool,
    /// Runs the small requests.
    pub small_worker: Host,
    /// Runs the requests for the versions of single episodes.
    pub scratch_worker: Host,
    /// Runs the reads through the Python package.
    pub python_worker: Host,
    /// Runs the Python reads of the versions of single episodes.
    pub scratch_python_worker: Host,
    /// Runs all requests of the scripted episodes.
    pub shared_worker: Host,
    /// The relay of a detector episode, or the other end of its competing flows.
    pub relay_worker: Host,
    /// Runs `cep status` and the like. It is the target of no fault.
    pub operator: Host,
    pub versions: Vec<Arc<Version>>,
    /// Whether workers can hardly relay, so that idle holders have to stage the hot region.
    pub has_weak_uplinks: bool,
    /// Held during every fault of a scheduler, so that only planned faults overlap.
    pub scheduler_lock: Mutex<()>,
    /// The same for `holders`. It is acquired before `scheduler_lock`.
    pub holder_lock: Mutex<()>,
    /// Per worker host: whether its process is to be preempted now.
    pub preemptions: Vec<AtomicBool>,
    /// By host name: the file systems of every second service, which can be filled.
    disks: BTreeMap<String, SmallDisk>,
    deadline: Instant,
}

/// How a service is made unreachable.
#[derive(Clone, Copy, PartialEq)]
pub enum Disruption {
    Kill,
    Pause,
    Partition,
    /// Only the packets that the host sends are lost.
    OneWayPartition,
}

impl<'a> Cluster<'a> {
    /// Starts the processes and publishes the versions. Faults may last for `duration` from then.
    /// Bit 0 of `seed` selects five replicas instead of three, bit 1 weak worker uplinks, and
    /// bit 2 frequent snapshots, so that restarted replicas have to install one. Bit 3 gives the version
    /// of many files a parent.
    pub fn start(
        environment: &'a Environment,
        seed: u64,
        directory: &Path,
        log_directory: &Path,
        duration: Duration,
    ) -> anyhow::Result<Self> {
        fs::create_dir_all(directory)?;
        fs::create_dir_all(log_directory)?;
        let network = environment.has_namespaces.then(Network::new).transpose()?;
        let create_host = |name: &str| {
            network.as_ref().map_or_else(
                || Ok(Host::without_namespace(name)),
                |network| network.add_host(name),
            )
        };
        let create_hosts = |role: &str, count: usize| -> anyhow::Result<Vec<Host>> {
            (0..count)
                .map(|index| create_host(&format!("{role}-{index}")))
                .collect()
        };
        let scheduler_hosts = create_hosts("scheduler", if seed & 1 == 0 { 3 } else { 5 })?;
        let holder_hosts = create_hosts("holder", HOLDER_COUNT)?;
        let holder_names: Vec<String> = holder_hosts.iter().map(|host| host.name.clone()).collect();
        let mut disks = BTreeMap::new();
        for host in scheduler_hosts
            .iter()
            .step_by(2)
            .chain(holder_hosts.iter().step_by(2))
            .filter(|_| network.is_some())
        {
            let path = directory.join(&host.name);
            fs::create_dir(&path)?;
            disks.insert(host.name.clone(), SmallDisk::mount(&path, DISK_BYTES)?);
        }
        let cli = Cli {
            binary: environment.binary.clone(),
            config_directory: directory.join("config"),
        };
        let recorder = Recorder::open(&log_directory.join(RECORD_FILE_NAME), format!("c{seed}-"))?;
        let create_holder = |host: Host| {
            let address = find_free_address(&host)?;
            let arguments = ["node", "--name", &host.name, "--listen", &address];
            let command = cli.build_command("node", &arguments);
            let service = Service::new(host, command, directory, log_directory, &recorder);
            service.set_options(&["--upload-limit", HOLDER_UPLOAD_LIMIT]);
            anyhow::Ok(service)
        };
        let mut cluster = Self {
            environment,
            directory: directory.to_owned(),
            log_directory: log_directory.to_owned(),
            schedulers: Vec::new(),
            holders: holder_hosts
                .into_iter()
                .map(create_holder)
                .collect::<anyhow::Result<_>>()?,
            lone_holder: create_holder(create_host("lone-holder")?)?,
            spare_holder: create_holder(create_host("spare-holder")?)?,
            stream_workers: create_hosts("stream-worker", STREAM_WORKER_COUNT)?,
            workers: create_hosts("worker", WORKER_COUNT)?,
            burst_workers: create_hosts("burst-worker", BURST_WORKER_COUNT)?,
            has_pending_burst: AtomicBool::new(false),
            small_worker: create_host("small-worker")?,
            scratch_worker: create_host("scratch-worker")?,
            python_worker: create_host("python-worker")?,
            scratch_python_worker: create_host("scratch-python-worker")?,
            shared_worker: create_host("shared-worker")?.into_shared(),
            relay_worker: create_host("relay-worker")?.into_shared(),
            operator: create_host("operator")?,
            versions: build_versions(&mut StdRng::seed_from_u64(seed), &holder_names)
                .map(Arc::new)
                .into(),
            has_weak_uplinks: seed & 2 != 0,
            scheduler_lock: Mutex::new(()),
            holder_lock: Mutex::new(()),
            preemptions: (0..WORKER_COUNT).map(|_| AtomicBool::new(false)).collect(),
            deadline: Instant::now(),
            cli,
            recorder,
            disks,
            network,
        };
        let options: &[&str] = if seed & 4 == 0 {
            &[]
        } else {
            &["--snapshot-threshold", "1"]
        };
        cluster.start_schedulers(scheduler_hosts, options)?;
        cluster.start_holders(seed & 8 != 0)?;
        cluster.deadline = Instant::now() + duration;
        Ok(cluster)
    }

    fn start_schedulers(&mut self, hosts: Vec<Host>, options: &[&str]) -> anyhow::Result<()> {
        let describe_host = |host: &Host| Ok(format!("{}={}", host.name, find_free_address(host)?));
        let addresses: Vec<String> = hosts
            .iter()
            .map(describe_host)
            .collect::<anyhow::Result<_>>()?;
        self.cli.init_cluster(&self.operator, &addresses)?;
        self.recorder.record(Event::Schedulers(
            hosts.iter().map(|host| host.name.clone()).collect(),
        ));
        for host in hosts {
            let service = self.cli.create_scheduler(
                host,
                &self.directory,
                &self.log_directory,
                &self.recorder,
            );
            service.set_options(options);
            service.start()?;
            self.schedulers.push(service);
        }
        self.find_leader(OPERATION_TIMEOUT).map(drop)
    }

    fn start_holders(&self, has_parent: bool) -> anyhow::Result<()> {
        self.holders
            .iter()
            .chain([&self.lone_holder])
            .try_for_each(Service::start)?;
        for version in &self.versions {
            if has_parent && version.is_tree() {
                publish_as_child(self, version)?;
            } else {
                (self.holders.iter()).try_for_each(|holder| self.restore_part(version, holder))?;
            }
            self.recorder
                .record(Event::Version(Version::clone(version)));
            retry_operation(OPERATION_TIMEOUT, || {
                self.cli.seal_version(version, &self.operator)
            })?;
        }
        Ok(())
    }

    /// Writes and publishes all files of `holder`.
    pub fn restore_holder(&self, holder: &Service) -> anyhow::Result<()> {
        self.versions
            .iter()
            .try_for_each(|version| self.restore_part(version, holder))
    }

    /// Writes and publishes the files of `version` that `holder` stores, if there are any.
    pub fn restore_part(&self, version: &Version, holder: &Service) -> anyhow::Result<()> {
        if !version.holders.contains_key(&holder.host.name) {
            return Ok(());
        }
        version.write_holder_files(&holder.host.name, &holder.directory)?;
        retry_operation(OPERATION_TIMEOUT, || self.cli.publish_part(version, holder))
    }

    /// Restarts `holder` with `upload_limit`, or with its usual limit.
    pub fn restart_holder(
        &self,
        holder: &Service,
        upload_limit: Option<&str>,
    ) -> anyhow::Result<()> {
        holder.set_options(&[
            "--upload-limit",
            upload_limit.unwrap_or(HOLDER_UPLOAD_LIMIT),
        ]);
        self.disrupt_service(holder, "holder", Disruption::Kill, || Ok(()))
    }

    /// Returns whether the files of `service` are on tmpfs.
    pub fn is_volatile(&self, service: &Service) -> bool {
        self.disks.contains_key(&service.host.name)
    }

    /// Returns the network of an episode that needs namespaces.
    pub fn get_network(&self) -> anyhow::Result<&Network> {
        self.network.as_ref().context("there are no namespaces")
    }

    /// Returns the index of the leader, after waiting up to `timeout` for one.
    pub fn find_leader(&self, timeout: Duration) -> anyhow::Result<usize> {
        let name = retry_operation(timeout, || self.cli.get_leader(&self.operator))?;
        let index = self
            .schedulers
            .iter()
            .position(|scheduler| scheduler.host.name == name);
        index.ok_or_else(|| anyhow::anyhow!("leader {name} is not a scheduler"))
    }

    /// Applies `disruption` to `service` while `action` runs. Without namespaces, a pause replaces
    /// a partition. `role` is the prefix of the fault's kind.
    pub fn disrupt_service(
        &self,
        service: &Service,
        role: &str,
        disruption: Disruption,
        action: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let begin_fault = |suffix: &str, effect| {
            self.begin_fault(&format!("{role}_{suffix}"), &service.host, effect)
        };
        match (disruption, &self.network) {
            (Disruption::Kill, _) => {
                let _fault = begin_fault("kill", Effect::Down);
                service.kill();
                let result = action();
                service.start().and(result)
            }
            (Disruption::Pause, _) | (_, None) => {
                let _fault = begin_fault("pause", Effect::Paused);
                service.send_signal(Signal::SIGSTOP);
                let result = action();
                service.send_signal(Signal::SIGCONT);
                result
            }
            (Disruption::Partition, Some(network)) => {
                let _fault = begin_fault("partition", Effect::Down);
                let _rules = network.partition_host(&service.host, None)?;
                action()
            }
            (Disruption::OneWayPartition, Some(network)) => {
                let _fault = begin_fault("one_way_partition", Effect::Down);
                let _rule = network.drop_packets(Some(&service.host), None)?;
                action()
            }
        }
    }

    /// Limits `service` to `core_fraction` of a core while `action` runs.
    pub fn starve_service(
        &self,
        service: &Service,
        role: &str,
        core_fraction: f64,
        action: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let process_id = service.get_process_id().context("the service is stopped")?;
        let _fault = self.begin_fault(
            &format!("{role}_starved"),
            &service.host,
            Effect::Overloaded,
        );
        starve_process(process_id, core_fraction, LONG_STOP_DURATION, action)
    }

    /// Returns one of `services` whose disk can be filled. Without namespaces there is none.
    pub fn choose_fillable<'s>(
        &self,
        services: &'s [Service],
        rng: &mut StdRng,
    ) -> Option<&'s Service> {
        services
            .iter()
            .filter(|service| self.is_volatile(service))
            .choose(rng)
    }

    /// Leaves `service`, a result of `choose_fillable`, little or no space while `action` runs.
    pub fn fill_disk<T>(
        &self,
        service: &Service,
        rng: &mut StdRng,
        action: impl FnOnce(&mut StdRng) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let disk = &self.disks[&service.host.name];
        let free_bytes = [0, rng.random_range(0..20_000)][rng.random_range(0..2)];
        // This fails if the content grows meanwhile.
        retry_operation(OPERATION_TIMEOUT, || disk.shrink(free_bytes))?;
        let result = action(rng);
        disk.resize(DISK_BYTES).and(result)
    }

    /// Restarts `service` with a wall clock that then jumps, if the machine supports it.
    pub fn jump_clock(
        &self,
        service: &Service,
        role: &str,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let Some(clock) = self.environment.create_clock(&service.directory)? else {
            return Ok(());
        };
        let restart = self.begin_fault(&format!("{role}_kill"), &service.host, Effect::Down);
        service.start_with_command(|command| clock.apply_to_command(command))?;
        drop(restart);
        self.sleep_randomly(rng, 1.0..3.0);
        let _fault = self.begin_fault(
            &format!("{role}_clock_jump"),
            &service.host,
            Effect::Harmless,
        );
        clock.set_random_offset(rng)
    }

    /// Records the start of a fault of `host`.
    pub fn begin_fault(&self, kind: &str, host: &Host, effect: Effect) -> ActiveFault {
        self.recorder.begin_fault(kind, &host.name, effect)
    }

    /// Returns whether the time for new faults and requests is over.
    pub fn has_ended(&self) -> bool {
        Instant::now() >= self.deadline || self.environment.is_interrupted.load(Ordering::Relaxed)
    }

    /// Returns the time that is left for new faults and requests.
    pub fn get_remaining_time(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }

    /// Runs `cep ARGUMENTS` with the credential of `role`. Another status than `expected_status` is an error.
    pub fn run_operation(
        &self,
        role: &str,
        arguments: &[&str],
        expected_status: i32,
    ) -> anyhow::Result<()> {
        let mut command = self.cli.build_command(role, arguments);
        run_with_statuses(&self.operator, &mut command, &[expected_status]).map(drop)
    }

    /// Sleeps for `duration`, or until the run ends.
    pub fn sleep(&self, duration: Duration) {
        wait_until(duration, || self.has_ended());
    }

    /// Sleeps for a number of seconds that is drawn from `range_s`, or until the run ends.
    pub fn sleep_randomly(&self, rng: &mut StdRng, range_s: Range<f64>) {
        self.sleep(Duration::from_secs_f64(rng.random_range(range_s)));
    }

    /// Waits for the duration of a fault: usually seconds, and sometimes more than the 30 s after
    /// which unavailable ranges must have been reported.
    pub fn wait_during_fault(&self, rng: &mut StdRng, long_probability: f64) -> anyhow::Result<()> {
        let range_s = if rng.random_bool(long_probability) {
            33.0..40.0
        } else {
            0.1..5.0
        };
        self.sleep_randomly(rng, range_s);
        Ok(())
    }
}

/// Returns an address of `host` with a port that is not in use.
pub fn find_free_address(host: &Host) -> anyhow::Result<String> {
    host.enter(|| {
        Ok(TcpListener::bind((host.address, 0))?
            .local_addr()?
            .to_string())
    })
}

/// Publishes every second file of `version` into a parent, which is removed, and the others into `version`.
/// Its files and its segments then have different orders.
pub fn publish_as_child(cluster: &Cluster, version: &Version) -> anyhow::Result<()> {
    let parent = format!("{}-parent", version.name);
    for (remainder, arguments) in [
        (1, vec!["publish", &parent]),
        (0, vec!["publish", &version.name, "--parent", &parent]),
    ] {
        for holder in &cluster.holders {
            let Some(extents) = version.holders.get(&holder.host.name).map(expand_selection) else {
                continue;
            };
            let files = version.files.iter().skip(remainder).step_by(2);
            let rows: String = (files.filter(|(_, slice)| extents.overlaps(slice)))
                .map(|(name, slice)| format!("{name},0,{}\n", slice.end - slice.start))
                .collect();
            if rows.is_empty() {
                continue;
            }
            version.write_holder_files(&holder.host.name, &holder.directory)?;
            let selection_path = holder.directory.join("layer.csv");
            fs::write(&selection_path, rows)?;
            retry_operation(OPERATION_TIMEOUT, || {
                let mut command = cluster.cli.build_command("publisher", &arguments);
                command.arg(version.get_holder_directory(&holder.directory));
                command.arg("--selection").arg(&selection_path);
                command.arg("--node").arg(holder.get_data_directory());
                run_with_statuses(&holder.host, &mut command, &[0])
            })?;
        }
        let operation = if remainder == 1 { "seal" } else { "rm" };
        retry_operation(OPERATION_TIMEOUT, || {
            cluster.run_operation("publisher", &[operation, &parent], 0)
        })?;
    }
    Ok(())
}
