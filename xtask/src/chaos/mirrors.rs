//! A model that appends in place, and a mirror that follows `NAME@latest` with `cep get --update`.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;

use super::cluster::{Cluster, OPERATION_TIMEOUT};
use crate::blackbox::cli::{retry_operation, run_command, run_with_statuses};
use crate::blackbox::dataset::generate_content;
use crate::blackbox::service::Process;

const STEP_COUNT: usize = 4;
const STEP_BYTES: u64 = 400_000;
const EDITED_FILE_BYTES: u64 = 3_000_000;

type Files = BTreeMap<String, Vec<u8>>;

struct Mirror<'a> {
    cluster: &'a Cluster<'a>,
    dataset: String,
    output: PathBuf,
    /// The content of each version, whose index is its name.
    versions: Vec<Files>,
    /// The version that the output had at the last check.
    installed: Option<usize>,
    /// The most that an update may receive for each version.
    max_step_bytes: u64,
    /// Whether its updates use the agent of their host, if there is one.
    may_use_agent: bool,
}

/// Updates are killed, their holder restarts, and newer versions appear meanwhile. The mirror must
/// always have one whole version, never go back, and receive little more than the new bytes.
pub fn follow_latest(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    follow_appends(cluster, rng)?;
    follow_edits(cluster, rng)
}

fn follow_appends(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let mut mirror = Mirror::new(cluster, 2 * STEP_BYTES * 105 / 100, true);
    let source = mirror.output.with_file_name("source");
    let (mut files, seed) = (Files::new(), rng.random());
    for step in 0..STEP_COUNT {
        let mut history = generate_content(seed, &(0..(step as u64 + 2) * STEP_BYTES));
        // The signature and the record count of NetCDF-3.
        history[..5].copy_from_slice(&[b'C', b'D', b'F', 1, step as u8]);
        files.insert("history".to_owned(), history);
        files.insert(
            format!("step-{step}"),
            generate_content(rng.random(), &(0..STEP_BYTES)),
        );
        files.remove(&format!("step-{}", step.wrapping_sub(2)));
        mirror.seal_files(&files, &source, rng.random_bool(0.5))?;
        mirror.run_updates(rng, step + 1 == STEP_COUNT)?;
    }
    let _lock = cluster.scheduler_lock.lock();
    mirror.check_first_version()?;
    mirror.remove_versions()
}

/// A file changes at random offsets, so that its comparison takes several rounds of probes.
fn follow_edits(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let mut mirror = Mirror::new(cluster, EDITED_FILE_BYTES, false);
    let mut content = generate_content(rng.random(), &(0..EDITED_FILE_BYTES));
    for step in 0..2 {
        for _ in 0..rng.random_range(5..40) {
            let length = 1 << rng.random_range(0..13);
            let offset = rng.random_range(0..content.len() - length);
            content[offset..][..length]
                .iter_mut()
                .for_each(|byte| *byte = byte.wrapping_add(1));
        }
        let files = [
            ("grid".to_owned(), vec![1; 100]),
            ("restart".to_owned(), content.clone()),
        ];
        let source = mirror.output.with_file_name(format!("source-{step}"));
        mirror.seal_files(&files.into(), &source, rng.random_bool(0.5))?;
        mirror.run_updates(rng, true)?;
    }
    let _lock = cluster.scheduler_lock.lock();
    mirror.remove_versions()
}

impl<'a> Mirror<'a> {
    fn new(cluster: &'a Cluster<'a>, max_step_bytes: u64, may_use_agent: bool) -> Self {
        let dataset = cluster.recorder.create_id("model");
        Self {
            cluster,
            output: cluster.directory.join(&dataset).join("mirror"),
            dataset,
            versions: Vec::new(),
            installed: None,
            max_step_bytes,
            may_use_agent,
        }
    }

    /// Kills some updates, and then may bring the mirror to the latest version.
    fn run_updates(&mut self, rng: &mut StdRng, must_complete: bool) -> anyhow::Result<()> {
        while rng.random_bool(0.6) {
            self.kill_update(rng)?;
        }
        let step = self.versions.len() - 1;
        // The first run may complete an earlier version, which a killed run has begun.
        if (must_complete || rng.random_bool(0.6)) && self.complete_update()? != step {
            ensure!(
                self.complete_update()? == step,
                "{step} is not the latest version"
            );
        }
        Ok(())
    }

    fn remove_versions(&self) -> anyhow::Result<()> {
        let cluster = self.cluster;
        for step in 0..self.versions.len() {
            let name = format!("{}@{step}", self.dataset);
            retry_operation(OPERATION_TIMEOUT, || {
                let mut command = cluster
                    .cli
                    .build_command("publisher", &["rm", &name, "--delete-pinned-copies"]);
                run_with_statuses(&cluster.operator, &mut command, &[0, 2])
            })?;
        }
        Ok(fs::remove_dir_all(cluster.directory.join(&self.dataset))?)
    }

    /// Changes the files in `source` in place, and seals `files` as the next version.
    fn seal_files(&mut self, files: &Files, source: &Path, has_parent: bool) -> anyhow::Result<()> {
        let (cluster, holder) = (self.cluster, &self.cluster.lone_holder);
        let (step, mut options) = (self.versions.len(), Vec::new());
        let name = format!("{}@{step}", self.dataset);
        let parent = self.versions.last().filter(|_| has_parent);
        if let Some(parent) = parent {
            options.push(format!("--parent={}@{}", self.dataset, step - 1));
            let removed = parent.keys().filter(|name| !files.contains_key(*name));
            options.extend(removed.map(|name| format!("--remove={name}")));
        }
        fs::create_dir_all(source)?;
        let _lock = cluster.scheduler_lock.lock();
        for (file_name, content) in files {
            if parent.is_some_and(|parent| parent.get(file_name) == Some(content)) {
                continue;
            }
            let (path, mut file) = (source.join(file_name), fs::File::options());
            file.write(true)
                .create(true)
                .open(&path)?
                .write_all(content)?;
            retry_operation(OPERATION_TIMEOUT, || {
                let arguments = ["publish", &name, "--appendable"];
                let mut command = cluster.cli.build_command("publisher", &arguments);
                command.arg(&path).args(&options).arg("--node");
                run_command(&holder.host, command.arg(holder.get_data_directory()))
            })?;
        }
        retry_operation(OPERATION_TIMEOUT, || {
            cluster.run_operation("publisher", &["seal", &name], 0)
        })?;
        self.versions.push(files.clone());
        Ok(())
    }

    /// The appends must have left it intact.
    fn check_first_version(&self) -> anyhow::Result<()> {
        let (name, path) = (
            format!("{}@0", self.dataset),
            self.output.with_file_name("first"),
        );
        retry_operation(OPERATION_TIMEOUT, || {
            let mut command = self
                .cluster
                .cli
                .build_command("reader", &["get", &name, "history", "--output"]);
            run_command(&self.cluster.shared_worker, command.arg(&path))
        })?;
        ensure!(
            fs::read(path)? == self.versions[0]["history"],
            "{name} has changed"
        );
        Ok(())
    }

    fn build_update(&self) -> Command {
        let alias = format!("{}@latest", self.dataset);
        let arguments = ["get", &alias, "--update", "--json", "--output"];
        let mut command = self.cluster.cli.build_command("reader", &arguments);
        command.arg(&self.output);
        if !self.may_use_agent {
            command.env("CEP_AGENT", "off");
        }
        command
    }

    fn kill_update(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let mut command = self.build_update();
        command.args(["--download-limit", "1MB"]);
        command.stdout(Stdio::null()).stderr(Stdio::null());
        let process = Process::spawn(&self.cluster.shared_worker, &mut command)?;
        self.cluster.sleep_randomly(rng, 0.0..1.2);
        if rng.random_bool(0.3) {
            (self.cluster).restart_holder(&self.cluster.lone_holder, None)?;
        }
        drop(process);
        self.check_output()
    }

    /// Returns the version that the update has installed.
    fn complete_update(&mut self) -> anyhow::Result<usize> {
        let (earlier, _lock) = (self.installed, self.cluster.scheduler_lock.lock());
        let stdout = retry_operation(OPERATION_TIMEOUT, || {
            run_command(&self.cluster.shared_worker, &mut self.build_update())
        })?;
        self.check_output()?;
        let installed = self.installed.context("an update has left no output")?;
        let summary: serde_json::Value =
            serde_json::from_str(stdout.lines().last().unwrap_or_default())?;
        ensure!(
            summary["version"] == format!("{}@{installed}", self.dataset),
            "the mirror has version {installed} after {summary}"
        );
        if let Some(earlier) = earlier {
            let max_bytes = self.max_step_bytes * (installed - earlier) as u64;
            let received_bytes = summary["received_bytes"].as_u64().unwrap_or(u64::MAX);
            ensure!(
                received_bytes <= max_bytes,
                "the update from version {earlier} has received more than {max_bytes} bytes: {summary}"
            );
        }
        Ok(installed)
    }

    fn check_output(&mut self) -> anyhow::Result<()> {
        if self.installed.is_none() && !self.output.exists() {
            return Ok(());
        }
        let mut files = Files::new();
        for entry in fs::read_dir(&self.output).context("listing the mirror")? {
            let entry = entry?;
            files.insert(
                entry.file_name().display().to_string(),
                fs::read(entry.path())?,
            );
        }
        let version = self.versions.iter().position(|expected| *expected == files);
        ensure!(
            version.is_some() && version >= self.installed,
            "the mirror had version {:?}, and now has {version:?}",
            self.installed
        );
        self.installed = version;
        Ok(())
    }
}
