//! Faults of workers. Every worker is also a relay, so these are the faults of relays too.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::sys::signal::Signal;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::{ANSWER_TIMEOUT, Cluster};
use super::damage::{Damage, list_files};
use super::environment::SmallDisk;
use super::overload::{SHORT_STOP_DURATION, choose_core_fraction, starve_process};
use super::steps::choose_weighted;
use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::cli::run_command;
use crate::blackbox::dataset::flip_byte;
use crate::blackbox::network::Network;
use crate::blackbox::ranges::count_bytes;
use crate::blackbox::record::{ActiveFault, Effect};
use crate::blackbox::service::wait_until;

const DOWNLOAD_BYTES_PER_S: u64 = 1_500_000;
const LINGER_DURATION: &str = "3s";
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);
/// Later attempts of a request get no fault of their own, so that it can complete.
const MAX_FAULTY_ATTEMPT_COUNT: usize = 3;

/// Runs one attempt and returns whether the request is finished.
type Scenario<'a> = fn(&mut FaultyWorker<'a>) -> anyhow::Result<bool>;

/// Kills the processes of half of the workers at once.
pub fn preempt_half(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 15.0..60.0);
    for flag in cluster
        .preemptions
        .choose_multiple(rng, cluster.preemptions.len() / 2)
    {
        flag.store(!cluster.has_ended(), Ordering::Relaxed);
    }
    Ok(())
}

/// The attempts of one request.
pub struct FaultyWorker<'a> {
    cluster: &'a Cluster<'a>,
    /// Set when the process is to be preempted.
    preemption: &'a AtomicBool,
    download: &'a Download,
    rng: &'a mut StdRng,
    attempt_index: usize,
    disk: Option<SmallDisk>,
}

impl<'a> FaultyWorker<'a> {
    const PROCESS_SCENARIOS: [(u32, Scenario<'a>); 9] = [
        (45, Self::run_without_fault),
        (18, Self::kill_at_random_time),
        (3, Self::terminate_process),
        (2, Self::cancel_request),
        (8, Self::pause_process),
        (8, Self::partition_worker),
        (2, Self::partition_from_sources),
        (2, Self::jump_clock),
        (3, Self::starve_worker),
    ];
    /// These do not apply to a stream.
    const FILE_SCENARIOS: [(u32, Scenario<'a>); 6] = [
        (5, Self::kill_before_rename),
        (5, Self::kill_after_rename),
        (9, Self::damage_state),
        (6, Self::damage_relayed_output),
        (6, Self::fill_disk),
        (3, Self::start_second_process),
    ];

    /// Returns a runner for `download`.
    pub fn new(
        cluster: &'a Cluster,
        preemption: &'a AtomicBool,
        download: &'a Download,
        rng: &'a mut StdRng,
    ) -> Self {
        Self {
            cluster,
            preemption,
            download,
            rng,
            attempt_index: 0,
            disk: None,
        }
    }

    /// Runs an attempt with a random fault, and returns whether the request is finished.
    pub fn run_attempt(&mut self, attempt_index: usize) -> anyhow::Result<bool> {
        self.attempt_index = attempt_index;
        self.preemption.store(false, Ordering::Relaxed);
        if attempt_index >= MAX_FAULTY_ATTEMPT_COUNT || self.cluster.has_ended() {
            return self.start_attempt()?.finish(ANSWER_TIMEOUT);
        }
        let mut scenarios = Self::PROCESS_SCENARIOS.to_vec();
        if self.download.request.stream.is_none() {
            scenarios.extend(Self::FILE_SCENARIOS);
        }
        choose_weighted(self.rng, &scenarios)(self)
    }

    fn build_command(&self) -> Command {
        let upload_limit = if self.cluster.has_weak_uplinks {
            DOWNLOAD_BYTES_PER_S / 10
        } else {
            DOWNLOAD_BYTES_PER_S
        };
        let mut command = self.download.build_command(&self.cluster.cli);
        command.args(["--download-limit", &DOWNLOAD_BYTES_PER_S.to_string()]);
        command.args([
            "--upload-limit",
            &upload_limit.to_string(),
            "--linger",
            LINGER_DURATION,
        ]);
        command.args(["--listen", &format!("{}:0", self.download.host.address)]);
        command
    }

    /// Returns none unless a partition would affect only this request.
    fn get_network(&self) -> Option<&'a Network> {
        (self.cluster.network.as_ref()).filter(|_| self.download.host.is_exclusive())
    }

    fn start_attempt(&self) -> anyhow::Result<Attempt<'a>> {
        self.download.start_attempt(self.build_command(), false)
    }

    /// Starts an attempt and waits for a random part of the time that the request needs.
    fn start_and_wait(&mut self) -> anyhow::Result<Attempt<'a>> {
        let attempt = self.start_attempt()?;
        self.wait_randomly(&attempt);
        Ok(attempt)
    }

    fn wait_randomly(&mut self, attempt: &Attempt) {
        let duration_s = count_bytes(&self.download.requested) as f64 / DOWNLOAD_BYTES_PER_S as f64;
        let max_delay_s = if self.rng.random_bool(0.1) {
            0.05
        } else {
            duration_s
        };
        wait_until(
            Duration::from_secs_f64(self.rng.random::<f64>() * max_delay_s),
            || attempt.has_answered(),
        );
    }

    /// Records a fault of the request's process or files.
    fn begin_request_fault(&self, kind: &str, effect: Effect) -> ActiveFault {
        self.cluster
            .recorder
            .begin_fault(kind, &self.download.request.name, effect)
    }

    /// Kills `attempt`. The request is run again even if it had completed.
    fn kill_attempt(&self, attempt: Attempt, kind: &str) -> anyhow::Result<bool> {
        let _fault = self
            .cluster
            .begin_fault(kind, &self.download.host, Effect::Down);
        attempt.kill().map(|_| false)
    }

    /// Lets `attempt` end by itself, unless it is preempted.
    fn finish_attempt(&self, mut attempt: Attempt) -> anyhow::Result<bool> {
        let is_in_time = wait_until(ANSWER_TIMEOUT, || {
            attempt.has_answered() || self.preemption.load(Ordering::Relaxed)
        });
        if is_in_time && !attempt.wait_for_answer(Duration::ZERO)? {
            return self.kill_attempt(attempt, "worker_preemption");
        }
        attempt.finish(if is_in_time {
            EXIT_TIMEOUT
        } else {
            Duration::ZERO
        })
    }

    fn run_without_fault(&mut self) -> anyhow::Result<bool> {
        self.finish_attempt(self.start_attempt()?)
    }

    fn kill_at_random_time(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_and_wait()?;
        self.kill_attempt(attempt, "worker_kill")
    }

    /// Extrapolates the completion time from the progress, and kills shortly before it.
    fn kill_before_rename(&mut self) -> anyhow::Result<bool> {
        let (attempt, requested_bytes) =
            (self.start_attempt()?, count_bytes(&self.download.requested));
        let get_missing_bytes =
            || requested_bytes.saturating_sub(attempt.get_progress().durable_bytes);
        wait_until(ANSWER_TIMEOUT, || {
            attempt.has_answered() || get_missing_bytes() < DOWNLOAD_BYTES_PER_S
        });
        let remaining_s = get_missing_bytes() as f64 / DOWNLOAD_BYTES_PER_S as f64;
        wait_until(
            Duration::from_secs_f64(remaining_s * self.rng.random_range(0.5..1.0)),
            || attempt.has_answered(),
        );
        self.kill_attempt(attempt, "worker_kill_near_end")
    }

    fn kill_after_rename(&mut self) -> anyhow::Result<bool> {
        let (attempt, deadline) = (self.start_attempt()?, Instant::now() + ANSWER_TIMEOUT);
        while !self.download.output_path.exists()
            && !attempt.has_answered()
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_micros(200));
        }
        self.kill_attempt(attempt, "worker_kill_at_rename")
    }

    fn terminate_process(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_and_wait()?;
        let _fault = self
            .cluster
            .begin_fault("worker_sigterm", &self.download.host, Effect::Down);
        attempt.terminate(EXIT_TIMEOUT)
    }

    /// The command may fail without a leader, or come too late. A rerun resumes the request.
    fn cancel_request(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_and_wait()?;
        if let Some(request_id) = attempt.get_progress().request_id {
            let _fault = self.begin_request_fault("request_cancel", Effect::Cancelled);
            let mut command = self
                .cluster
                .cli
                .build_command("reader", &["cancel", &request_id]);
            let _ = run_command(&self.cluster.operator, &mut command);
        }
        self.finish_attempt(attempt)
    }

    fn pause_process(&mut self) -> anyhow::Result<bool> {
        let mut attempt = self.start_and_wait()?;
        let (kind, range_s) = if self.rng.random_bool(0.08) {
            ("worker_pause_for_a_minute", 60.0..62.0)
        } else {
            ("worker_pause", 0.5..6.0)
        };
        let fault = self
            .cluster
            .begin_fault(kind, &self.download.host, Effect::Paused);
        attempt.send_signal(Signal::SIGSTOP);
        self.cluster.sleep_randomly(self.rng, range_s);
        attempt.send_signal(Signal::SIGCONT);
        drop(fault);
        self.finish_attempt(attempt)
    }

    fn starve_worker(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_and_wait()?;
        let (process_id, core_fraction) =
            (attempt.get_process_id(), choose_core_fraction(self.rng));
        let fault =
            self.cluster
                .begin_fault("worker_starved", &self.download.host, Effect::Overloaded);
        starve_process(process_id, core_fraction, SHORT_STOP_DURATION, || {
            self.wait_during_fault(&attempt, 0.5);
            Ok(())
        })?;
        drop(fault);
        self.finish_attempt(attempt)
    }

    /// Cuts the worker off from every host, or from one holder only.
    fn partition_worker(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_and_wait()?;
        if let Some(network) = self.get_network() {
            let holder = self
                .cluster
                .holders
                .choose(self.rng)
                .filter(|_| self.rng.random_bool(0.5));
            let (kind, effect) = match holder {
                Some(holder) => (
                    "holder_cut_from_one_worker",
                    Effect::CutFrom(holder.host.name.clone()),
                ),
                None => ("worker_partition", Effect::Down),
            };
            let _fault = self.cluster.begin_fault(kind, &self.download.host, effect);
            let _rules =
                network.partition_host(&self.download.host, holder.map(|holder| &holder.host))?;
            self.wait_during_fault(&attempt, 0.25);
        }
        self.finish_attempt(attempt)
    }

    /// Cuts the worker off from all holders, and half of the time from all relays too. The leader
    /// still reaches both sides, so it considers those sources live.
    fn partition_from_sources(&mut self) -> anyhow::Result<bool> {
        let (attempt, cluster, host) = (self.start_and_wait()?, self.cluster, &self.download.host);
        if let Some(network) = self.get_network() {
            let mut peers: Vec<_> = cluster.holders.iter().map(|holder| &holder.host).collect();
            let mut faults = Vec::new();
            if self.rng.random_bool(0.5) {
                peers.extend(cluster.workers.iter().chain(&cluster.burst_workers));
                peers.extend(&cluster.stream_workers);
                faults.push(cluster.begin_fault("worker_cut_from_peers", host, Effect::Down));
            } else {
                faults.extend(peers.iter().map(|holder| {
                    let effect = Effect::CutFrom(holder.name.clone());
                    cluster.begin_fault("holder_cut_from_one_worker", host, effect)
                }));
            }
            let _rules: Vec<_> = peers
                .iter()
                .map(|peer| network.partition_host(host, Some(peer)))
                .collect::<anyhow::Result<_>>()?;
            self.wait_during_fault(&attempt, 0.75);
        }
        self.finish_attempt(attempt)
    }

    /// Waits for seconds, or with `long_probability` until a report is overdue.
    fn wait_during_fault(&mut self, attempt: &Attempt, long_probability: f64) {
        let duration_s = if self.rng.random_bool(long_probability) {
            40.0
        } else {
            self.rng.random_range(0.5..6.0)
        };
        wait_until(Duration::from_secs_f64(duration_s), || {
            attempt.has_answered() || self.cluster.has_ended()
        });
    }

    /// Zeroes, truncates, changes or deletes files of the saved state between two attempts.
    fn damage_state(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_and_wait()?;
        self.kill_attempt(attempt, "worker_kill")?;
        let state_directory = self.download.output_path.with_extension("cep");
        if !self.download.output_path.exists() && state_directory.exists() {
            let damage = Damage::choose(self.rng);
            let _fault =
                self.begin_request_fault(&format!("worker_state_{damage}"), Effect::StateDamaged);
            damage.apply_to_directory(&state_directory, self.rng)?;
        }
        Ok(false)
    }

    /// Changes the output of a lingering relay, which then serves wrong bytes. The same command is
    /// run once more, and must not confirm that output.
    fn damage_relayed_output(&mut self) -> anyhow::Result<bool> {
        let mut attempt = self.start_attempt()?;
        if !attempt.wait_for_answer(ANSWER_TIMEOUT)? || !attempt.is_complete() {
            return attempt.finish(EXIT_TIMEOUT);
        }
        self.download.check_output()?;
        self.verify_output()
            .context("`cep verify` rejected a complete output")?;
        let fault = self.begin_request_fault("relay_wrong_bytes", Effect::OutputDamaged);
        for path in list_files(&self.download.output_path)? {
            let length = fs::metadata(&path)?.len();
            let first_offset = self.rng.random_range(0..length.min(100_000));
            (first_offset..length)
                .step_by(100_000)
                .try_for_each(|offset| flip_byte(&path, offset))?;
        }
        attempt.finish(EXIT_TIMEOUT)?;
        drop(fault);
        ensure!(
            self.verify_output().is_err(),
            "`cep verify` accepted the damaged {}",
            self.download.output_path.display()
        );
        self.start_attempt()?.finish(ANSWER_TIMEOUT).map(|_| true)
    }

    fn verify_output(&self) -> anyhow::Result<()> {
        let mut command = self.cluster.cli.build_command("reader", &["verify"]);
        run_command(
            &self.cluster.operator,
            command.arg(&self.download.output_path),
        )
        .map(drop)
    }

    /// Runs the first attempt on a file system that is too small, and later ones with enough space.
    fn fill_disk(&mut self) -> anyhow::Result<bool> {
        if self.attempt_index > 0 || !self.cluster.environment.has_namespaces {
            return self.run_without_fault();
        }
        let requested_bytes = count_bytes(&self.download.requested);
        let max_size_bytes = if self.rng.random_bool(0.2) {
            20_000
        } else {
            requested_bytes
        };
        let directory = self
            .download
            .output_path
            .parent()
            .expect("the output has a parent");
        let disk = SmallDisk::mount(directory, self.rng.random_range(1..=max_size_bytes))?;
        let _fault = self.begin_request_fault("worker_disk_full", Effect::DiskFull);
        let is_complete = self.run_without_fault()?;
        self.disk
            .insert(disk)
            .resize(requested_bytes * 4 + (1 << 24))?;
        Ok(is_complete)
    }

    fn start_second_process(&mut self) -> anyhow::Result<bool> {
        let attempt = self.start_attempt()?;
        wait_until(ANSWER_TIMEOUT, || {
            attempt.get_progress().request_id.is_some() || attempt.has_answered()
        });
        if !attempt.has_answered() {
            let _fault = self.begin_request_fault("worker_second_process", Effect::Harmless);
            let mut duplicate = self.download.start_attempt(self.build_command(), true)?;
            duplicate.wait_for_exit(Duration::from_secs(2));
            duplicate.kill()?;
        }
        self.finish_attempt(attempt)
    }

    fn jump_clock(&mut self) -> anyhow::Result<bool> {
        let directory = self
            .download
            .output_path
            .ancestors()
            .nth(2)
            .expect("the request has a directory");
        let Some(clock) = self.cluster.environment.create_clock(directory)? else {
            return self.run_without_fault();
        };
        let mut command = self.build_command();
        clock.apply_to_command(&mut command);
        let attempt = self.download.start_attempt(command, false)?;
        self.wait_randomly(&attempt);
        let _fault = self.begin_request_fault("worker_clock_jump", Effect::Harmless);
        clock.set_random_offset(self.rng)?;
        self.finish_attempt(attempt)
    }
}
