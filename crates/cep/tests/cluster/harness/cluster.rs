//! A local cluster in a temporary directory.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::{Invocation, build_invocation, wait_for, wait_until};

/// The lines of each log that a failed test prints.
const LOG_TAIL_LINE_COUNT: usize = 30;

/// A running cluster, which is stopped on drop.
///
/// Commands run in the temporary directory, so relative paths suffice. The cluster's own files are
/// in its subdirectory `cluster`.
pub struct Cluster {
    root: TempDir,
}

impl Cluster {
    /// Starts 3 schedulers and `node_count` nodes.
    pub fn start(node_count: usize) -> Self {
        Self::start_with(&format!("--nodes {node_count}"))
    }

    /// Runs `cep cluster up` with `options`.
    pub fn start_with(options: &str) -> Self {
        Self::start_in(TempDir::new().unwrap(), options)
    }

    /// Runs `cep cluster up` with `options` in `root`, which may have the files of a cluster.
    pub fn start_in(root: TempDir, options: &str) -> Self {
        let cluster = Self { root };
        cluster
            .cep(&format!("cluster up cluster {options}"))
            .expect_success();
        cluster
    }

    /// Starts `node_count` nodes that each hold `content` as the file `a` of `ocean@v1`.
    pub fn start_with_replicas(node_count: usize, content: &[u8]) -> Self {
        Self::start_with_parts(content, &vec![0..content.len(); node_count])
    }

    /// Starts one node for each range in `parts` of `content`, the file `a` of `ocean@v1`.
    pub fn start_with_parts(content: &[u8], parts: &[Range<usize>]) -> Self {
        let cluster = Self::start(parts.len());
        for (node_index, part) in parts.iter().enumerate() {
            cluster.publish_part("ocean@v1", "a", node_index, content, part.clone());
        }
        cluster.cep("seal ocean@v1").expect_success();
        cluster
    }

    /// Returns an invocation of `cep` with the whitespace-separated `arguments`.
    pub fn cep(&self, arguments: &str) -> Invocation {
        build_invocation(self.root.path(), arguments)
            .with_variable("CEP_CONFIG", self.get_path("cluster/cluster.toml"))
    }

    /// Returns an invocation of bash with `script`, which finds `cep` in `PATH`.
    pub fn build_script(&self, script: &str) -> Invocation {
        let executable_directory = Path::new(env!("CARGO_BIN_EXE_cep")).parent().unwrap();
        let path = format!(
            "{}:{}",
            executable_directory.display(),
            std::env::var("PATH").unwrap()
        );
        let mut command = std::process::Command::new("bash");
        command
            .args(["-c", script])
            .current_dir(self.root.path())
            .env("PATH", path);
        Invocation::new(command).with_variable("CEP_CONFIG", self.get_path("cluster/cluster.toml"))
    }

    /// Returns the absolute form of a path in the temporary directory.
    pub fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.root.path().join(relative_path)
    }

    /// Writes a file in the temporary directory, and creates its parent directories.
    pub fn write_file(&self, relative_path: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.get_path(relative_path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, content).unwrap();
        path
    }

    /// Publishes `content[part]` as a part of `file`, from `parts/NODE_INDEX/VERSION/FILE.OFFSET`.
    #[track_caller]
    pub fn publish_part(
        &self,
        version: &str,
        file: &str,
        node_index: usize,
        content: &[u8],
        part: Range<usize>,
    ) {
        let (offset, file_size) = (part.start, content.len());
        let path = format!("parts/{node_index}/{version}/{file}.{offset}");
        self.write_file(&path, &content[part]);
        self.cep(&format!(
            "publish {version} {path} --node cluster/node-{node_index} --as {file} \
             --offset {offset} --file-size {file_size}"
        ))
        .expect_success();
    }

    /// Downloads the single file of `ocean@v1` to `output`, and checks that it is `expected`.
    #[track_caller]
    pub fn assert_download(&self, expected: &[u8]) {
        self.cep("get ocean@v1 --output output").expect_success();
        super::assert_content(&self.get_path("output"), expected);
    }

    /// Returns the output of `cep status --json`.
    pub fn get_status(&self) -> Value {
        self.cep("status --json").run().parse_last_line()
    }

    /// Waits until there is a leader, and returns its name.
    pub fn find_leader(&self) -> String {
        wait_for("a leader", || {
            self.get_status()["leader"].as_str().map(str::to_owned)
        })
    }

    /// Returns the address of the HTTP interface of the scheduler `name`. Starts missing processes.
    pub fn find_http_address(&self, name: &str) -> String {
        let prefix = format!("Status page of {name}: http://");
        let output = self.cep("cluster up cluster").expect_success().stdout;
        let url = output.lines().find_map(|line| line.strip_prefix(&prefix));
        url.unwrap().trim_end_matches('/').to_owned()
    }

    /// Returns the PID of the process `name`, for example `node-0`.
    pub fn get_pid(&self, name: &str) -> Pid {
        let text = fs::read_to_string(self.get_path(format!("cluster/{name}/pid"))).unwrap();
        Pid::from_raw(text.trim().parse().unwrap()).unwrap()
    }

    /// Sends `signal` to the running process `name`.
    pub fn send_signal(&self, name: &str, signal: Signal) {
        assert!(self.is_running(name), "{name} is not running");
        let pid = self.get_pid(name);
        kill_process(pid, signal).unwrap();
        // The other threads run on until the one that takes the signal gets a core.
        if signal == Signal::STOP {
            wait_until(&format!("stop of {name}"), || {
                let threads =
                    std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).unwrap();
                let mut statuses = threads
                    .flatten()
                    .flat_map(|thread| std::fs::read_to_string(thread.path().join("status")));
                statuses.all(|status| status.contains("State:\tT"))
            });
        }
    }

    /// Sends SIGKILL to the process `name` and waits until it has exited.
    pub fn kill(&self, name: &str) {
        self.send_signal(name, Signal::KILL);
        wait_until(&format!("exit of {name}"), || !self.is_running(name));
    }

    /// Returns whether the process `name` holds its lock.
    pub fn is_running(&self, name: &str) -> bool {
        let lock = fs::File::open(self.get_path(format!("cluster/run/{name}.lock"))).unwrap();
        // A child that another test is spawning shares the descriptor, so closing it may not unlock it.
        lock.try_lock().map(|()| lock.unlock().unwrap()).is_err()
    }

    /// Starts the processes that are not running, and waits until the cluster is ready.
    #[track_caller]
    pub fn restart_missing(&self) {
        self.cep("cluster up cluster").expect_success();
    }

    fn print_logs(&self) {
        for entry in fs::read_dir(self.get_path("cluster/logs"))
            .into_iter()
            .flatten()
            .flatten()
        {
            let log = fs::read_to_string(entry.path()).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
            eprintln!("--- {}\n{}", entry.file_name().display(), tail.join("\n"));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
            self.cep("cluster down cluster").run();
        } else {
            self.cep("cluster down cluster").expect_success();
        }
    }
}
