//! A local cluster of real processes, for the benchmarks.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::RngCore;
use tempfile::TempDir;

use crate::usage::read_peak_rss_bytes;

pub const BLOCK_BYTES: usize = 1 << 20;

/// A local cluster in a temporary directory. Dropping it stops the processes.
pub struct Cluster {
    binary: PathBuf,
    pub node_count: usize,
    directory: TempDir,
}

impl Cluster {
    /// Starts the processes of `binary`, with their files under `parent_directory`.
    pub fn start(
        binary: &Path,
        parent_directory: &Path,
        scheduler_count: usize,
        node_count: usize,
    ) -> Result<Self> {
        let cluster = Self {
            binary: std::path::absolute(binary)?,
            node_count,
            directory: tempfile::tempdir_in(parent_directory)?,
        };
        cluster.run(&format!(
            "cluster up cluster --schedulers {scheduler_count} --nodes {node_count}"
        ))?;
        Ok(cluster)
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .current_dir(&self.directory)
            .env("CEP_CONFIG", "cluster/cluster.toml");
        command.args(arguments.split(' '));
        command
    }

    pub fn run(&self, arguments: &str) -> Result<()> {
        run_command(self.build_command(arguments))
    }

    /// Writes and syncs a file, so that it is clean in the page cache.
    pub fn write_file(&self, relative_path: &str, byte_count: usize) -> Result<()> {
        let mut block = vec![0; BLOCK_BYTES];
        rand::rng().fill_bytes(&mut block);
        let mut file = File::create(self.get_path(relative_path))?;
        for offset in (0..byte_count).step_by(BLOCK_BYTES) {
            file.write_all(&block[..BLOCK_BYTES.min(byte_count - offset)])?;
        }
        Ok(file.sync_all()?)
    }

    pub fn measure_log_bytes(&self) -> Result<u64> {
        let entries = fs::read_dir(self.get_path("cluster/scheduler-0"))?;
        entries.map(|entry| Ok(entry?.metadata()?.len())).sum()
    }

    pub fn read_pid(&self, name: &str) -> Result<u32> {
        Ok(
            fs::read_to_string(self.get_path(&format!("cluster/{name}/pid")))?
                .trim()
                .parse()?,
        )
    }

    pub fn read_peak_memory(&self, name: &str) -> Result<String> {
        let peak_bytes = read_peak_rss_bytes(self.read_pid(name)?)?;
        Ok(format!("{} kB", peak_bytes / 1024))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.run("cluster down cluster") {
            eprintln!("{error:#}");
        }
    }
}

pub fn run_command(mut command: Command) -> Result<()> {
    let output = command
        .output()
        .with_context(|| format!("starting {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
