//! The subcommands. Each module has the `Arguments` of one, and its `run` function.

mod agent;
mod cancel;
mod cluster;
mod completions;
mod credential;
mod dataset;
mod demo;
mod drain;
mod file_tree;
mod forget_node;
mod gateway;
pub mod get;
mod init;
mod log;
mod ls;
mod mount;
mod node;
mod publish;
mod recover;
mod replace_scheduler;
mod replicate;
mod replication_report;
mod requests;
mod rm;
mod scheduler;
mod scrub;
mod seal;
mod status;
mod verify;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use tracing::level_filters::LevelFilter;

use crate::arguments::ConfigArguments;
use crate::launcher::Launcher;
use crate::process::{self, run_client, run_node, run_scheduler, run_transfer_client};
use crate::standard_streams::{QueuePolicy, check_stdout, enable_queue};

const EPILOGUE: &str = "\
Sizes accept suffixes (64MiB; MB is 10^6), and so do durations (30s). A rate is a size per second.
CEP_LOG sets the log level, for example CEP_LOG=debug.

Exit status: 0 complete, 1 other error, 2 invalid request, 3 some ranges unavailable, 4 retry later.";

/// Moves verified byte ranges of immutable datasets from many holders to many workers
#[derive(Parser)]
#[command(name = "cep", bin_name = "cep", version, max_term_width = 100, after_help = EPILOGUE)]
pub struct Cli {
    #[command(flatten)]
    config: ConfigArguments,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Get(get::Arguments),
    Ls(ls::Arguments),
    Mount(mount::Arguments),
    Gateway(gateway::Arguments),
    Verify(verify::Arguments),
    Publish(publish::Arguments),
    Seal(seal::Arguments),
    Rm(rm::Arguments),
    #[command(subcommand)]
    Dataset(dataset::Arguments),
    Replicate(replicate::Arguments),
    Scrub(scrub::Arguments),
    Status(status::Arguments),
    Requests(requests::Arguments),
    Cancel(cancel::Arguments),
    Log(log::Arguments),
    Init(init::Arguments),
    #[command(subcommand)]
    Credential(credential::Arguments),
    Scheduler(scheduler::Arguments),
    Recover(recover::Arguments),
    ReplaceScheduler(replace_scheduler::Arguments),
    Node(node::Arguments),
    Agent(agent::Arguments),
    Drain(drain::Arguments),
    ForgetNode(forget_node::Arguments),
    #[command(subcommand)]
    Cluster(cluster::Arguments),
    Demo(demo::Arguments),
    Completions(completions::Arguments),
}

impl Cli {
    pub fn is_server(&self) -> bool {
        matches!(
            self.command,
            Command::Scheduler(_)
                | Command::Node(_)
                | Command::Agent(_)
                | Command::Mount(_)
                | Command::Gateway(_)
        )
    }

    /// Runs the subcommand and returns its exit status.
    pub fn run(self, launcher: &Launcher) -> Result<u8> {
        let config = &self.config;
        process::initialize_logging(if self.is_server() {
            LevelFilter::INFO
        } else {
            LevelFilter::WARN
        });
        process::apply_parent_binding()?;
        launcher.set_agent_command();
        if matches!(
            self.command,
            Command::Get(_)
                | Command::Node(_)
                | Command::Agent(_)
                | Command::Mount(_)
                | Command::Gateway(_)
        ) {
            process::retain_frame_buffers();
        }
        if let Command::Agent(arguments) = &self.command {
            arguments.leave_parent();
        }
        if self.is_server() {
            enable_queue(QueuePolicy::Always);
        }
        match self.command {
            Command::Get(arguments) => {
                cep_peer::internal::enable_write_monitor();
                run_transfer_client(|runtime| get::run(arguments, config, runtime))
            }
            _ => self.run_other_command(launcher),
        }
    }

    /// The futures of these commands take over 500 KiB of stack, which each `cep get` would touch.
    #[inline(never)]
    fn run_other_command(self, launcher: &Launcher) -> Result<u8> {
        let config = &self.config;
        match self.command {
            Command::Get(_) => unreachable!("`run` handles it"),
            Command::Ls(arguments) => run_client(ls::run(arguments, config)),
            Command::Mount(arguments) => process::run_file_server(mount::run(arguments, config)),
            Command::Gateway(arguments) => process::run_file_server(process::exit_on_termination(
                gateway::run(arguments, config),
            )),
            Command::Verify(arguments) => verify::run(&arguments),
            Command::Publish(arguments) => return run_client(publish::run(arguments, config)),
            Command::Seal(arguments) => run_client(seal::run(arguments, config)),
            Command::Rm(arguments) => run_client(rm::run(arguments, config)),
            Command::Dataset(arguments) => run_client(dataset::run(arguments, config)),
            Command::Replicate(arguments) => run_client(replicate::run(arguments, config)),
            Command::Scrub(arguments) => run_client(scrub::run(arguments, config)),
            Command::Status(arguments) => run_client(status::run(arguments, config)),
            Command::Requests(arguments) => run_client(requests::run(arguments, config)),
            Command::Cancel(arguments) => run_client(cancel::run(arguments, config)),
            Command::Log(arguments) => run_client(log::run(arguments, config)),
            Command::Init(arguments) => init::run(&arguments),
            Command::Credential(arguments) => run_client(credential::run(arguments, config)),
            Command::Scheduler(arguments) => run_scheduler(scheduler::run(arguments, config)),
            Command::Recover(arguments) => run_client(recover::run(arguments, config)),
            Command::ReplaceScheduler(arguments) => {
                run_client(replace_scheduler::run(arguments, config))
            }
            Command::Node(arguments) => run_node(node::run(arguments, config)),
            Command::Agent(arguments) => agent::run(arguments, config),
            Command::Drain(arguments) => run_client(drain::run(arguments, config)),
            Command::ForgetNode(arguments) => run_client(forget_node::run(arguments, config)),
            Command::Cluster(arguments) => run_client(cluster::run(arguments, launcher)),
            Command::Demo(arguments) => run_client(demo::run(arguments, launcher)),
            Command::Completions(arguments) => completions::run(&arguments, Self::command()),
        }?;
        check_stdout()?;
        Ok(crate::exit::SUCCESS)
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn definitions_are_consistent() {
        super::Cli::command().debug_assert();
    }
}
