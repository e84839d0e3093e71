//! `cep demo`: the main job on a temporary local cluster, driven through the public commands.

mod setup;
mod snapshot;
mod workers;

use std::process::Stdio;
use std::time::Instant;

use anyhow::{Context as _, Result, bail, ensure};
use cep_transport::Config;
use clap::builder::RangedU64ValueParser;
use tokio::process::Command;

use self::setup::{Demo, VERSION, WORKER_LINK_LIMIT};
use self::snapshot::{DEPTH_COUNT, LEVEL_BYTES, VARIABLES};
use self::workers::Workers;
use crate::launcher::Launcher;
use crate::local::{Counts, LocalCluster, StartOptions};
use crate::process::{self, Termination, get_signal_name};
use crate::terminal::{format_bytes, print_line};

const SCHEDULER_COUNT: usize = 3;
const NODE_COUNT: usize = 4;
/// Loopback is much faster than a real network, so these limits in bytes per second stand in for
/// the links of nodes and workers.
const NODE_UPLOAD_LIMIT: u64 = 2_000_000;

/// Start a temporary cluster, run many workers, kill the leader, and check every output
///
/// Needs no configuration and no root, and leaves no process or file behind.
#[derive(clap::Args)]
pub struct Arguments {
    /// Number of worker processes
    #[arg(long, value_name = "N", default_value_t = 36)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(1..=256))]
    workers: usize,
}

pub async fn run(arguments: Arguments, launcher: &Launcher) -> Result<()> {
    let mut termination = Termination::listen()?;
    let directory = tempfile::Builder::new().prefix("cep-demo-").tempdir()?;
    let counts = Counts {
        schedulers: Some(SCHEDULER_COUNT),
        nodes: Some(NODE_COUNT),
    };
    let mut demo = Demo {
        launcher,
        directory: directory.path(),
        cluster: LocalCluster::create_or_open(&directory.path().join("cluster"), counts)?,
        variables: std::array::from_fn(snapshot::generate_variable),
    };
    let mut workers = Workers::default();
    let result = tokio::select! {
        result = demo.run_steps(&mut workers, arguments.workers) => result,
        signal = termination.wait() => Err(anyhow::anyhow!("interrupted by {}", get_signal_name(signal))),
    };
    workers.stop().await;
    result.and(demo.cluster.stop())
}

impl Demo<'_> {
    async fn run_steps(&mut self, workers: &mut Workers, worker_count: usize) -> Result<()> {
        let options = StartOptions {
            launcher: self.launcher,
            is_bound_to_parent: true,
            node_upload_limit: Some(NODE_UPLOAD_LIMIT),
        };
        self.cluster.wait_until_ready(&options).await?;
        print_line(format_args!(
            "Started {SCHEDULER_COUNT} schedulers, and {NODE_COUNT} nodes that upload at {}/s each.",
            format_bytes(NODE_UPLOAD_LIMIT)
        ));
        self.publish_snapshot().await?;

        let start = Instant::now();
        workers.start(self, worker_count)?;
        let requested_bytes = workers.count_requested_bytes();
        print_line(format_args!(
            "Started {worker_count} workers with {}/s links. They request {} in total.",
            format_bytes(WORKER_LINK_LIMIT),
            format_bytes(requested_bytes)
        ));
        workers.wait_for_durable_bytes(requested_bytes / 10).await?;
        let leader = self.find_leader().await?;
        self.cluster.kill(&leader)?;
        print_line(format_args!(
            "Killed the leader, {leader}, after {:.1} s with {}% received.",
            start.elapsed().as_secs_f64(),
            100 * workers.count_durable_bytes() / requested_bytes
        ));
        let relayed_bytes = workers.wait_for_completion().await?;
        let makespan = start.elapsed();

        workers.check_outputs(&self.variables)?;
        let leader = self.find_leader().await?;
        print_line(format_args!(
            "All {worker_count} outputs are correct. The new leader is {leader}."
        ));
        print_line(format_args!(
            "\nMakespan: {:.1} s. Without relay, the nodes would need at least {:.1} s.",
            makespan.as_secs_f64(),
            requested_bytes as f64 / (NODE_COUNT as u64 * NODE_UPLOAD_LIMIT) as f64
        ));
        print_line(format_args!(
            "Relayed by workers: {} ({}% of the requested bytes).",
            format_bytes(relayed_bytes),
            100 * relayed_bytes / requested_bytes
        ));
        Ok(())
    }

    /// Gives each node a slab of depth levels of each variable, and a replica of the next slab.
    async fn publish_snapshot(&self) -> Result<()> {
        let slab_bytes = DEPTH_COUNT / NODE_COUNT * LEVEL_BYTES;
        for (variable, content) in VARIABLES.iter().zip(&self.variables) {
            for (slab_index, slab) in content.chunks(slab_bytes).enumerate() {
                let path = self.directory.join(format!("{variable}.{slab_index}"));
                cep_store::files::write_file(&path, slab)?;
                for node_index in [slab_index, (slab_index + 1) % NODE_COUNT] {
                    let mut command =
                        self.build_command(&["publish", VERSION, "--as", variable])?;
                    command.arg(&path).arg("--node");
                    command.arg(
                        self.cluster
                            .get_data_directory(&format!("node-{node_index}")),
                    );
                    command.args(["--offset", &(slab_index * slab_bytes).to_string()]);
                    command.args(["--file-size", &content.len().to_string()]);
                    run_command(command)
                        .await
                        .context("cannot publish the snapshot")?;
                }
            }
        }
        let sealed = run_command(self.build_command(&["seal", VERSION])?).await?;
        print_line(format_args!(
            "Published a generated ocean snapshot in parts, with 2 replicas."
        ));
        print_line(sealed.trim_end());
        Ok(())
    }

    async fn find_leader(&self) -> Result<String> {
        let config = Config::load(self.cluster.get_config_path())?;
        let deadline = Instant::now() + crate::local::READY_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(leader) = cep_peer::get_cluster_status(&config).await?.leader {
                return Ok(leader);
            }
            tokio::time::sleep(crate::local::POLL_INTERVAL).await;
        }
        bail!(
            "no leader was elected within {:?}",
            crate::local::READY_TIMEOUT
        )
    }

    fn build_command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = self.launcher.build_command()?;
        command
            .args(arguments)
            .arg("--config")
            .arg(self.cluster.get_config_path());
        process::bind_to_parent(&mut command);
        let mut command = Command::from(command);
        // In its own process group it does not receive Ctrl-C, so the demo controls the shutdown.
        command
            .stdin(Stdio::null())
            .process_group(0)
            .kill_on_drop(true);
        Ok(command)
    }
}

/// Runs `command` and returns its stdout.
async fn run_command(mut command: Command) -> Result<String> {
    let output = command.output().await?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(String::from_utf8(output.stdout)?)
}
