//! `cep agent`.

use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::time::Duration;

use anyhow::{Context as _, Result};
use cep_agent::{AgentAddress, AgentOptions, DiskOptions, MIN_CACHE_BYTES};
use cep_peer::Error;
use cep_transport::Config;

use crate::arguments::{
    ConfigArguments, OptionalSize, PeerArguments, parse_duration, parse_optional_size,
};
use crate::exit::build_invalid_error;
use crate::process::run_agent;

/// The idle timeout of an agent that a client has started.
const DETACHED_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Pull, verify and cache for all tasks of this host, in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// Memory for verified blocks [default: an eighth of the memory, at most 16GiB]
    #[arg(long, value_name = "SIZE", env = "CEP_CACHE_MEMORY", value_parser = parse_optional_size)]
    cache_memory: Option<OptionalSize>,
    /// A local directory for the blocks that memory has evicted [default: none]
    #[arg(long, value_name = "DIR", env = "CEP_CACHE_DIRECTORY")]
    cache_directory: Option<OsString>,
    /// The limit of the files in --cache-directory [default: a tenth of its free space, at most 64GiB]
    #[arg(long, value_name = "SIZE", env = "CEP_CACHE_SIZE", value_parser = parse_optional_size)]
    cache_size: Option<OptionalSize>,
    /// Exit after this long without a task or a relayed byte [default: never]
    #[arg(long, value_name = "DURATION", env = "CEP_AGENT_IDLE_TIMEOUT", value_parser = parse_duration)]
    idle_timeout: Option<Duration>,
    /// Also serve the tasks of other users, whose configuration names this account as `agent_user`
    #[arg(long)]
    all_users: bool,
    /// A client has started this process, with the listening socket as its stdout
    #[arg(long, hide = true)]
    detached: bool,
    #[command(flatten)]
    peer: PeerArguments,
}

impl Arguments {
    /// Continues an agent that a client has started in a grandchild, so that the client's `wait` does not
    /// wait for it. Must precede the first thread. If there is one, or `fork` fails, it stays a child.
    #[expect(unsafe_code, reason = "fork has no safe binding")]
    pub fn leave_parent(&self) {
        let has_one_thread =
            || std::fs::read_dir("/proc/self/task").is_ok_and(|it| it.count() == 1);
        // SAFETY: no other thread exists that could hold a lock.
        if self.detached && has_one_thread() && unsafe { libc::fork() } > 0 {
            // SAFETY: `_exit` takes no pointer, and the child has all the state.
            unsafe { libc::_exit(0) }
        }
    }
}

pub fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let config = config.load()?;
    let memory_bytes =
        (arguments.cache_memory.flatten()).unwrap_or_else(cep_agent::select_cache_memory);
    if memory_bytes < MIN_CACHE_BYTES {
        return Err(build_invalid_error(format_args!(
            "--cache-memory is {memory_bytes} bytes; the minimum is {MIN_CACHE_BYTES}"
        )));
    }
    let capacity_bytes = arguments.cache_size.flatten();
    let directory =
        (arguments.cache_directory).filter(|path| !path.is_empty() && capacity_bytes != Some(0));
    let directory = directory
        .map(std::path::absolute)
        .transpose()
        .context("cannot resolve --cache-directory")?;
    let options = AgentOptions {
        memory_bytes,
        disk: directory.map(|directory| DiskOptions {
            directory,
            capacity_bytes,
        }),
        idle_timeout: (arguments.idle_timeout)
            .or(arguments.detached.then_some(DETACHED_IDLE_TIMEOUT)),
        serves_all_users: arguments.all_users,
        peer: arguments.peer.resolve_server_options()?,
    };
    let listener = match arguments.detached {
        true => detach().context("cannot detach from the client")?,
        false => bind_socket(&config)?,
    };
    run_agent(async { Ok(cep_agent::run(&config, listener, options).await?) })
}

fn bind_socket(config: &Config) -> Result<UnixListener, Error> {
    let address = AgentAddress::new(config);
    address.bind().map_err(|error| match error.kind() {
        io::ErrorKind::AddrInUse => Error::retry(format_args!(
            "an agent of this user and cluster is already running at @{}",
            address.name()
        )),
        _ => Error::failed(format_args!("listen at @{}", address.name()), error),
    })
}

/// Gives up the client's terminal, directory and descriptors, and returns the socket that it has passed.
#[expect(
    unsafe_code,
    reason = "the inherited descriptors have no owner in this process"
)]
fn detach() -> io::Result<UnixListener> {
    rustix::process::setsid()?;
    std::env::set_current_dir("/")?;
    let entries = std::fs::read_dir("/proc/self/fd")?;
    let numbers = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    for number in Vec::from_iter(numbers) {
        // SAFETY: every descriptor that this process has opened itself has the flag `FD_CLOEXEC`.
        unsafe {
            if number > libc::STDERR_FILENO && libc::fcntl(number, libc::F_GETFD) == 0 {
                libc::close(number);
            }
        }
    }
    let listener = io::stdout().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdout(io::stderr())?;
    Ok(listener.into())
}
