//! Process-wide setup: logging, signals, descriptor limits, priorities and runtimes.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context as _, Result};
use cep_transport::executor::Executor;
use rustix::process::{Pid, Signal};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{self, SignalKind};
use tokio::time::timeout;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::code_pages::schedule_collapse;
use crate::exit::build_invalid_error;
use crate::standard_streams::StandardStream;
use crate::terminal::print_diagnostic;

/// Selects what is logged, for example `debug` or `info,cep_peer=trace`.
const LOG_VARIABLE: &str = "CEP_LOG";
/// Holds the PID of a parent whose exit must end this process.
const PARENT_VARIABLE: &str = "CEP_EXIT_WITH_PARENT";
/// tokio's setting for the number of worker threads. It overrides [`MAX_NODE_THREAD_COUNT`].
const THREAD_COUNT_VARIABLE: &str = "TOKIO_WORKER_THREADS";
/// With one thread per core, a few hundred nodes on one host would exhaust its thread IDs.
const MAX_NODE_THREAD_COUNT: usize = 8;
/// An agent needs about one thread for each GB/s that it pulls, and one for each 5 GB/s that it delivers.
const MAX_AGENT_THREAD_COUNT: usize = 16;
/// A blocked file system keeps up to 256 threads per version and device, and all together up to
/// 2,048 more. The others need theirs.
const MAX_NODE_BLOCKING_THREAD_COUNT: usize = 8192;
/// A leader works for thousands of peers, and cannot do so with the CPU share of one of them.
const SCHEDULER_NICE_VALUE: i32 = -15;
/// A delivered request of a mount or gateway relays for 2 s, and then sends its outcome.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(4);

/// Logs to stderr at `default_level`, unless `CEP_LOG` says otherwise.
pub fn initialize_logging(default_level: LevelFilter) {
    // openraft logs every failed call to a stopped replica as an error.
    let default = Targets::new()
        .with_default(default_level)
        .with_target("openraft", LevelFilter::OFF)
        // fuser warns of every operation that a read-only file system omits.
        .with_target("fuser", LevelFilter::ERROR);
    let filter = match std::env::var(LOG_VARIABLE) {
        Ok(text) if !text.is_empty() => text.parse().unwrap_or_else(|error| {
            print_diagnostic(format_args!(
                "warning: ignoring {LOG_VARIABLE}={text:?}: {error}"
            ));
            default
        }),
        _ => default,
    };
    let output = tracing_subscriber::fmt::layer()
        .with_writer(|| StandardStream::Stderr)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false);
    // An embedding program may have installed its own subscriber.
    let _ = tracing_subscriber::registry()
        .with(output)
        .with(filter)
        .try_init();
}

/// Makes a panic on any thread or task call `report` and end the process.
///
/// tokio would otherwise contain the panic, and leave a server or a transfer running without one
/// of its tasks. All state on disk is safe against a crash.
pub fn exit_on_panic(report: impl Fn(&dyn Display) + Send + Sync + 'static) {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if cep_transport::is_panic_expected() {
            return;
        }
        print_panic(panic);
        report(panic);
        std::process::exit(crate::exit::ERROR.into());
    }));
}

/// Makes the `cep` process that `command` starts exit with this one, even after SIGKILL.
///
/// The kernel tracks the spawning thread, so spawn `command` from the main thread.
pub fn bind_to_parent(command: &mut Command) {
    command.env(PARENT_VARIABLE, std::process::id().to_string());
}

/// Carries out the parent's call of [`bind_to_parent`], if there was one.
pub fn apply_parent_binding() -> Result<()> {
    let Ok(expected) = std::env::var(PARENT_VARIABLE) else {
        return Ok(());
    };
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let parent = Pid::as_raw(rustix::process::getppid());
    anyhow::ensure!(
        parent.to_string() == expected,
        "parent process {expected} has exited"
    );
    Ok(())
}

/// Keeps freed frame buffers in the heap. By default glibc returns them to the kernel, and each
/// frame then faults its pages in again. See `journal/data-path.md`.
#[cfg_attr(
    target_env = "gnu",
    expect(unsafe_code, reason = "no safe binding has mallopt")
)]
pub fn retain_frame_buffers() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` takes no pointer. It is called before any other thread exists.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 8 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 32 << 20);
    }
}

/// Runs `client` on a runtime without worker threads, which is the cheapest to start.
pub fn run_client<T>(client: impl Future<Output = Result<T>>) -> Result<T> {
    run_to_completion(Builder::new_current_thread().enable_all().build(), client)
}

/// Like [`run_client`], for a client that gets a runtime for its transfer, on other threads.
/// Whatever blocks the transfer, the main thread then still prints progress and handles signals.
pub fn run_transfer_client<T, F: Future<Output = Result<T>>>(
    create_client: impl FnOnce(io::Result<Handle>) -> F,
) -> Result<T> {
    let runtime = Builder::new_current_thread().enable_all().build();
    let runtime = runtime.context("cannot create the runtime")?;
    let executor = Executor::start();
    let supervised = executor.as_ref().ok().copied();
    supervised.inspect(|executor| schedule_collapse(executor.handle()));
    let client = create_client(executor.map(|executor| executor.handle().clone()));
    let result = match supervised {
        Some(executor) => executor.supervise(&runtime, survive_file_size_limit(client)),
        None => runtime.block_on(client),
    };
    runtime.shutdown_background();
    result
}

/// Runs `scheduler` as a server with one thread per core.
pub fn run_scheduler(scheduler: impl Future<Output = Result<()>>) -> Result<()> {
    if let Err(error) = raise_priority() {
        tracing::debug!("cannot set the nice value to {SCHEDULER_NICE_VALUE}: {error}");
    }
    run_server(
        Builder::new_multi_thread(),
        count_cores(),
        exit_on_termination(scheduler),
    )
}

/// Runs `node` as a server with at most [`MAX_NODE_THREAD_COUNT`] worker threads.
pub fn run_node(node: impl Future<Output = Result<()>>) -> Result<()> {
    run_node_with_own_signals(exit_on_termination(node))
}

/// Runs a mount or gateway like a node, but leaves the signals to `server`. Its last requests then get
/// time to send their outcomes.
pub fn run_file_server(server: impl Future<Output = Result<()>>) -> Result<()> {
    run_node_with_own_signals(async {
        let result = server.await;
        let _ = timeout(OUTCOME_TIMEOUT, cep_peer::internal::wait_for_transfers()).await;
        result
    })
}

fn run_node_with_own_signals(node: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.max_blocking_threads(MAX_NODE_BLOCKING_THREAD_COUNT);
    // A read from the page cache may use a worker thread only if another one remains.
    run_server(builder, count_cores().clamp(2, MAX_NODE_THREAD_COUNT), node)
}

/// Runs `agent` as a server with at most [`MAX_AGENT_THREAD_COUNT`] worker threads.
pub fn run_agent(agent: impl Future<Output = Result<()>>) -> Result<()> {
    run_server(
        Builder::new_multi_thread(),
        count_cores().min(MAX_AGENT_THREAD_COUNT),
        exit_on_termination(agent),
    )
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `server` until it fails or the process is asked to terminate.
pub async fn exit_on_termination(server: impl Future<Output = Result<()>>) -> Result<()> {
    let mut termination = Termination::listen()?;
    tokio::select! {
        result = server => result,
        signal = termination.wait() => {
            tracing::info!("exiting on {}", get_signal_name(signal));
            Ok(())
        }
    }
}

fn run_server(
    mut builder: Builder,
    default_worker_count: usize,
    server: impl Future<Output = Result<()>>,
) -> Result<()> {
    if let Err(error) = cep_transport::raise_descriptor_limit() {
        tracing::warn!("cannot raise the descriptor limit: {error}");
    }
    let worker_count = match std::env::var(THREAD_COUNT_VARIABLE) {
        Ok(text) if !text.is_empty() => text.parse().map(NonZeroUsize::get).map_err(|error| {
            build_invalid_error(format_args!(
                "invalid {THREAD_COUNT_VARIABLE}={text:?}: {error}"
            ))
        })?,
        _ => default_worker_count,
    };
    let runtime = cep_transport::build_parallel_runtime(&mut builder, worker_count);
    run_to_completion(runtime, async {
        schedule_collapse(&Handle::current());
        server.await
    })
}

fn run_to_completion<T>(
    runtime: io::Result<Runtime>,
    task: impl Future<Output = Result<T>>,
) -> Result<T> {
    let runtime = runtime.context("cannot create the runtime")?;
    let result = runtime.block_on(survive_file_size_limit(task));
    // Everything acknowledged is durable, so a thread that is blocked on I/O need not finish.
    runtime.shutdown_background();
    result
}

/// With a handler, a write beyond `ulimit -f` fails like one to a full disk, and does not kill the process.
async fn survive_file_size_limit<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    let _handler = unix::signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
    task.await
}

/// Lowers the nice value of this thread and of later ones, unless the user has chosen one.
fn raise_priority() -> io::Result<()> {
    if rustix::process::getpriority_process(None)? != 0 {
        return Ok(());
    }
    rustix::process::setpriority_process(None, SCHEDULER_NICE_VALUE)?;
    // Linux may divide the CPU time among sessions first. Another process's session is left alone.
    if is_session_leader() {
        std::fs::write("/proc/self/autogroup", SCHEDULER_NICE_VALUE.to_string())?;
    }
    Ok(())
}

/// The session ID is 0 if its leader is outside this PID namespace, as in a container.
#[expect(unsafe_code, reason = "rustix's getsid assumes an ID other than 0")]
fn is_session_leader() -> bool {
    // SAFETY: `getsid` takes no pointer.
    let session_id = unsafe { libc::getsid(0) };
    session_id == rustix::process::getpid().as_raw_pid()
}

/// Receives SIGTERM and SIGINT, which no longer end the process once this exists.
pub struct Termination {
    terminate: unix::Signal,
    interrupt: unix::Signal,
    has_fired: bool,
}

impl Termination {
    pub fn listen() -> Result<Self> {
        let listen = |kind| unix::signal(kind).context("cannot install a signal handler");
        Ok(Self {
            terminate: listen(SignalKind::terminate())?,
            interrupt: listen(SignalKind::interrupt())?,
            has_fired: false,
        })
    }

    /// Waits for the next signal. This method is cancel safe.
    pub async fn wait(&mut self) -> Signal {
        let signal = tokio::select! {
            _ = self.terminate.recv() => Signal::TERM,
            _ = self.interrupt.recv() => Signal::INT,
        };
        self.has_fired = true;
        signal
    }

    /// Returns whether [`Self::wait`] has returned a signal.
    pub fn has_fired(&self) -> bool {
        self.has_fired
    }
}

/// Returns the name of a signal from [`Termination::wait`].
pub fn get_signal_name(signal: Signal) -> &'static str {
    if signal == Signal::INT {
        "SIGINT"
    } else {
        "SIGTERM"
    }
}
