//! The workers of one machine: each runs its request again until it completes.

use std::time::Duration;

use futures_util::future::join_all;
use nix::sys::signal::Signal;
use tokio::runtime::Builder;
use tokio::time::sleep;

use super::{Launcher, get_duration_until};
use crate::blackbox::attempt::{Attempt, Download};
use crate::blackbox::network::Host;
use crate::blackbox::record::{Event, Request, get_time};
use crate::fleet::workload::{Action, Node};

const RESTART_DELAY: Duration = Duration::from_millis(500);
/// Long, so that thousands of workers on one machine cost the launchers little CPU time.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Launcher {
    /// Supervises all `workers` on this thread: one for each of 6,000 would exhaust the process IDs.
    pub(super) fn run_workers(&self, workers: &[(usize, &Node)]) -> anyhow::Result<()> {
        let runs = workers.iter().map(|(index, worker)| async {
            self.record_error(self.run_worker(*index, worker).await)
        });
        Builder::new_current_thread()
            .enable_time()
            .build()?
            .block_on(join_all(runs));
        Ok(())
    }

    async fn run_worker(&self, index: usize, worker: &Node) -> anyhow::Result<()> {
        let request = Request {
            name: worker.id.clone(),
            host: worker.id.clone(),
            version: self.version.name.clone(),
            selection: worker.selection.clone(),
            ..Request::default()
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
        sleep(get_duration_until(start_time_s.min(self.end_time_s))).await;
        while get_time() < self.end_time_s {
            let mut command = download.build_command(&self.cli);
            command.args(self.build_peer_options(self.workload.holders.len() + index, worker));
            command.args(["--linger", &self.arguments.linger]);
            if self
                .supervise_attempt(download.start_attempt(command, false)?, &download.host)
                .await?
            {
                break;
            }
            sleep(RESTART_DELAY).await;
        }
        Ok(())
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

    /// Applies the worker's faults to `attempt`, and returns whether it completed.
    async fn supervise_attempt(
        &self,
        mut attempt: Attempt<'_>,
        host: &Host,
    ) -> anyhow::Result<bool> {
        for (time_s, fault) in self.list_faults(&host.name) {
            if wait_for_exit(&mut attempt, time_s).await {
                break;
            }
            let (_fault, duration) = (
                self.begin_fault(fault, host),
                Duration::from_secs_f64(fault.duration_s),
            );
            match fault.action {
                Action::Kill => {
                    let is_complete = attempt.kill()?;
                    sleep(duration).await;
                    return Ok(is_complete);
                }
                Action::Pause => {
                    attempt.send_signal(Signal::SIGSTOP);
                    sleep(duration).await;
                    attempt.send_signal(Signal::SIGCONT);
                }
            }
        }
        wait_for_exit(&mut attempt, self.end_time_s).await;
        if attempt.has_answered() {
            attempt.kill()
        } else {
            attempt.finish(Duration::ZERO)
        }
    }
}

/// Returns whether the process of `attempt` exited before `time_s`.
async fn wait_for_exit(attempt: &mut Attempt<'_>, time_s: f64) -> bool {
    while !attempt.wait_for_exit(Duration::ZERO) {
        if get_time() >= time_s {
            return false;
        }
        sleep(get_duration_until(time_s).min(EXIT_POLL_INTERVAL)).await;
    }
    true
}
