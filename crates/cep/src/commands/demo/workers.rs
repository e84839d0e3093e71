//! The demo's worker processes, observed through their JSON lines.

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context as _, Result, bail, ensure};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::sync::mpsc;

use super::setup::{Demo, VERSION, WORKER_LINK_LIMIT};
use super::snapshot::{Region, VARIABLES};

/// The fields of a `cep get --json` line that the demo uses.
#[derive(Deserialize)]
struct Line {
    durable_bytes: Option<u64>,
    state: Option<String>,
    relayed_bytes: Option<u64>,
    error: Option<String>,
}

struct Worker {
    child: Child,
    region: Region,
    output_path: PathBuf,
    durable_bytes: u64,
    /// Set once the worker has completed.
    relayed_bytes: Option<u64>,
}

/// A worker's index and its next line, or `None` at the end of its stdout.
type IndexedLine = (usize, Option<String>);

pub struct Workers {
    workers: Vec<Worker>,
    sender: mpsc::Sender<IndexedLine>,
    lines: mpsc::Receiver<IndexedLine>,
}

impl Default for Workers {
    fn default() -> Self {
        let (sender, lines) = mpsc::channel(1);
        Self {
            workers: Vec::new(),
            sender,
            lines,
        }
    }
}

impl Workers {
    /// Starts `worker_count` processes, which keep relaying until [`Self::stop`].
    pub fn start(&mut self, demo: &Demo<'_>, worker_count: usize) -> Result<()> {
        let limit = WORKER_LINK_LIMIT.to_string();
        for index in 0..worker_count {
            let region = Region::select_for_worker(index);
            let output_path = demo.directory.join(format!("output-{index}"));
            let mut child = demo
                .build_command(&["get", VERSION, VARIABLES[region.variable_index], "--json"])?
                .args(["--range", &region.format_range(), "--linger", "1h"])
                .args(["--upload-limit", &limit, "--download-limit", &limit])
                .args(["--listen", "127.0.0.1", "--output"])
                .arg(&output_path)
                .stdout(Stdio::piped())
                .stderr(Stdio::null())
                .spawn()?;
            let mut lines = BufReader::new(child.stdout.take().expect("stdout is a pipe")).lines();
            let sender = self.sender.clone();
            tokio::spawn(async move {
                while let Ok(Some(line)) = lines.next_line().await {
                    sender.send((index, Some(line))).await?;
                }
                sender.send((index, None)).await
            });
            self.workers.push(Worker {
                child,
                region,
                output_path,
                durable_bytes: 0,
                relayed_bytes: None,
            });
        }
        Ok(())
    }

    pub fn count_requested_bytes(&self) -> u64 {
        self.workers
            .iter()
            .map(|worker| worker.region.count_bytes())
            .sum()
    }

    pub fn count_durable_bytes(&self) -> u64 {
        self.workers.iter().map(|worker| worker.durable_bytes).sum()
    }

    /// Waits until the workers together hold `minimum_bytes`.
    pub async fn wait_for_durable_bytes(&mut self, minimum_bytes: u64) -> Result<()> {
        while self.count_durable_bytes() < minimum_bytes {
            self.process_next_line().await?;
        }
        Ok(())
    }

    /// Waits until every worker has completed, and returns the bytes that came from other workers.
    pub async fn wait_for_completion(&mut self) -> Result<u64> {
        loop {
            if let Some(total) = self.workers.iter().map(|worker| worker.relayed_bytes).sum() {
                return Ok(total);
            }
            self.process_next_line().await?;
        }
    }

    async fn process_next_line(&mut self) -> Result<()> {
        let (index, text) = self.lines.recv().await.expect("`self` owns a sender");
        let text = text.with_context(|| format!("worker {index} exited unexpectedly"))?;
        let line: Line = serde_json::from_str(&text)?;
        let worker = &mut self.workers[index];
        worker.durable_bytes = line.durable_bytes.unwrap_or(worker.durable_bytes);
        match line.state.as_deref() {
            None => {}
            Some("complete") => worker.relayed_bytes = Some(line.relayed_bytes.unwrap_or(0)),
            Some(state) => {
                bail!(
                    "worker {index} ended in state {state}: {}",
                    line.error.unwrap_or_default()
                )
            }
        }
        Ok(())
    }

    /// Compares every output with the generated `variables`.
    pub fn check_outputs(&self, variables: &[Vec<u8>]) -> Result<()> {
        for (
            index,
            Worker {
                region,
                output_path,
                ..
            },
        ) in self.workers.iter().enumerate()
        {
            let expected = region.extract(&variables[region.variable_index]);
            ensure!(
                std::fs::read(output_path)? == expected,
                "the output of worker {index} differs from the range {}",
                region.format_range()
            );
        }
        Ok(())
    }

    /// Kills the processes and waits for their exit.
    pub async fn stop(self) {
        for mut worker in self.workers {
            let _ = worker.child.kill().await;
        }
    }
}
