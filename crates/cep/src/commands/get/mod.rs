//! `cep get`: drives one [`Transfer`], reports it, and handles signals, timeouts and lingering.

mod arguments;
mod command;
mod dry_run;
mod globs;
mod json;
mod reporter;
mod stdout;
mod titles;

use std::ffi::OsString;
use std::io;
use std::time::Duration;

use anyhow::{Context as _, Result};
use cep_layout::VersionName;
use cep_peer::{
    AliasKey, Config, Error, ErrorKind, GetRequest, PeerOptions, Query, SchedulerClient,
    StreamReader, Summary, Transfer, TransferEvent, catalog,
};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::arguments::Arguments;
use self::reporter::Reporter;
use crate::arguments::ConfigArguments;
use crate::exit;
use crate::process::{Termination, get_signal_name};
use crate::standard_streams::{FLUSH_GRACE_PERIOD, QueuePolicy, enable_queue, flush_queue};

/// The mean interval at which `--wait-for-version` asks for the version.
const VERSION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a process that was told to terminate waits for the leader to record its outcome.
const OUTCOME_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// How long an interrupted process waits for its disk to make the received data durable.
const SYNC_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// Runs the transfer on `runtime`. The failure to start that is reported like any other.
pub async fn run(
    arguments: Arguments,
    config: &ConfigArguments,
    runtime: io::Result<Handle>,
) -> Result<u8> {
    // Its test for a terminal can block on a file, so signals keep their default action until then.
    let reporter = Reporter::new(&arguments);
    let mut termination = Termination::listen()?;
    let started_at = Instant::now();
    enable_queue(QueuePolicy::IfWriteMayBlock);
    let mut transfer = None;
    let result = tokio::select! {
        result = download(&arguments, config, runtime, &reporter, &mut transfer) => Ok(result),
        error = wait_for_interruption(&mut termination, &arguments, started_at) => Err(error),
        never = reporter.repeat_progress() => match never {},
    };
    let mut interrupted_at = result.is_err().then(Instant::now);
    let summary = match result {
        Ok(Ok(summary)) => summary,
        Ok(Err(error)) => summarize_error(exit::convert_error(&error)),
        Err(interruption) => tokio::select! {
            summary = interrupt(transfer.take(), interruption.clone(), arguments.is_stream()) => summary,
            // A further signal stops waiting for a disk that does not complete the fsync.
            _ = termination.wait() => reporter.summarize_latest(interruption),
            () = sleep(SYNC_GRACE_PERIOD) => reporter.summarize_latest(Error::retry(format_args!(
                "{interruption}; the disk has not completed its writes within {SYNC_GRACE_PERIOD:?}"
            ))),
            never = reporter.repeat_progress() => match never {},
        },
    };
    let disk_timeout = match interrupted_at {
        Some(time) => SYNC_GRACE_PERIOD.saturating_sub(time.elapsed()),
        None => arguments.batch.stall_timeout,
    };
    let unavailable_path = tokio::select! {
        biased;
        path = reporter.save_unavailable(&summary) => path,
        _ = wait_for_interruption(&mut termination, &arguments, started_at), if interrupted_at.is_none() => None,
        () = sleep(disk_timeout) => None,
    };
    reporter.print_summary(&summary, unavailable_path);
    if summary.error.is_none() {
        // COMMAND shares stdout, and its lines follow the summary.
        flush_output(
            &mut termination,
            &arguments,
            started_at,
            &mut interrupted_at,
        )
        .await;
    }
    let cause = summary.error.clone();
    let result = match summary.error {
        // The summary has the message, and is the last line of stderr.
        Some(error) if arguments.json && arguments.is_stream() => {
            Ok(exit::get_status(error.kind()))
        }
        Some(error) => Err(error.into()),
        // The output was completed during the shutdown, but the command must not start any more.
        None if interrupted_at.is_some() && !arguments.command.is_empty() => {
            Err(Error::retry("the output is complete, but COMMAND was not started").into())
        }
        None if transfer.is_none() => Ok(exit::SUCCESS),
        None => relay_output(&arguments, &mut termination).await,
    };
    let status = result.unwrap_or_else(|error| exit::report_error(&error));
    if let Some(transfer) = transfer {
        // The output is durable, so after a signal the leader gets little time to record that.
        tokio::select! {
            _ = transfer.shutdown_with_cause(cause) => {}
            () = sleep(OUTCOME_GRACE_PERIOD), if termination.has_fired() => {}
            _ = termination.wait() => {}
        }
    }
    flush_output(
        &mut termination,
        &arguments,
        started_at,
        &mut interrupted_at,
    )
    .await;
    Ok(status)
}

/// Waits for the reader of stdout or stderr, for a limited time after an interruption. Sets
/// `interrupted_at` if that occurs meanwhile.
async fn flush_output(
    termination: &mut Termination,
    arguments: &Arguments,
    started_at: Instant,
    interrupted_at: &mut Option<Instant>,
) {
    let wait_for_deadline = async {
        if interrupted_at.is_none() && !termination.has_fired() {
            wait_for_interruption(termination, arguments, started_at).await;
        }
        let deadline = *interrupted_at.get_or_insert_with(Instant::now) + FLUSH_GRACE_PERIOD;
        // The disk may have used up the period.
        sleep_until(deadline.max(Instant::now() + OUTCOME_GRACE_PERIOD)).await;
    };
    tokio::select! {
        biased;
        () = flush_queue() => {}
        () = wait_for_deadline => {}
    }
}

/// Returns whether the command line `arguments`, which need not be valid, asks for `get --json`.
pub fn is_json_requested(arguments: &[OsString]) -> bool {
    ["get", "--json"].iter().all(|expected| {
        let mut own_arguments = arguments.iter().take_while(|argument| *argument != "--");
        own_arguments.any(|argument| argument == expected)
    })
}

/// Sends the JSON lines to stderr if the command line `arguments`, which need not be valid, asks
/// for a stream. Nothing but the stream's bytes may reach its consumer.
pub fn select_json_destination(arguments: &[OsString]) {
    let own_arguments = arguments.split(|argument| argument == "--").next();
    let own_arguments = own_arguments.unwrap_or_default();
    let is_attached = |argument: &OsString| {
        ["--output=-", "-o-", "-o=-"]
            .iter()
            .any(|form| argument == form)
    };
    let is_separate =
        |pair: &[OsString]| (pair[0] == "--output" || pair[0] == "-o") && pair[1] == "-";
    if own_arguments.iter().any(is_attached) || own_arguments.windows(2).any(is_separate) {
        json::redirect_to_stderr();
    }
}

/// Prints the JSON summary line for a failure outside [`run`].
pub fn print_failure(error: Error) {
    json::print_summary(&summarize_error(error), None);
}

/// Runs the request to its end. The caller owns the transfer, so that it can cancel this future
/// and still save the state.
async fn download(
    arguments: &Arguments,
    config: &ConfigArguments,
    runtime: io::Result<Handle>,
    reporter: &Reporter,
    transfer: &mut Option<Transfer>,
) -> Result<Summary> {
    arguments.check_output_options()?;
    let peer = arguments.resolve_peer_options()?;
    let runtime = runtime.context("cannot create the runtime of the transfer")?;
    // The file may be a pipe, or on a blocked disk.
    let config = config.clone();
    let config = runtime.spawn_blocking(move || config.load()).await??;
    let (query, mut titles) = arguments.load_query().await?;
    titles::retain_possible_paths(&mut titles);
    if arguments.batch.wait_for_version {
        let client = SchedulerClient::for_task(&config, &peer)?;
        let output = arguments
            .output
            .clone()
            .filter(|_| !arguments.batch.dry_run);
        let is_resumable = {
            let (query, client, titles) = (query.clone(), client.clone(), titles.clone());
            move || {
                (output.as_ref())
                    .is_some_and(|output| query.has_acknowledged_state(&client, &titles, output))
            }
        };
        wait_for_version(&client, &query.version, reporter, is_resumable).await?;
    }
    let output = (arguments.output.clone()).filter(|_| !arguments.batch.dry_run);
    if let Some(output) = output.clone() {
        let destination = arguments.build_destination(output);
        destination.check_alias(&query.version)?;
    }
    let mut resumed_output = output.filter(|_| query.version.is_latest() && !arguments.is_stream());
    loop {
        let (mut query, mut alias_key) = (query.clone(), None);
        if query.version.is_latest() {
            let client = SchedulerClient::for_task(&config, &peer)?;
            let (alias, output) = (query.version.clone(), resumed_output.clone());
            alias_key = query.resolve_latest(&client, &titles, output).await?;
            if !arguments.json {
                reporter.print_notice(format_args!("{alias} is {}", query.version));
            }
        }
        let request = (query, titles.clone(), alias_key, peer.clone());
        let result = run_query(arguments, &config, request, &runtime, reporter, transfer).await;
        if !is_refused_as_absent(&result) || resumed_output.take().is_none() {
            return result;
        }
    }
}

/// Returns whether a request has ended before it was valid, as it does if its version was removed, or lost in a restore.
fn is_refused_as_absent(result: &Result<Summary>) -> bool {
    let error = match result {
        Ok(summary) => (summary.error.as_ref()).filter(|_| summary.request_id.is_none()),
        Err(error) => error.downcast_ref(),
    };
    error.is_some_and(|error| error.kind() == ErrorKind::NotFound)
}

/// The part of [`download`] that follows the resolution of `NAME@latest`.
async fn run_query(
    arguments: &Arguments,
    config: &Config,
    (mut query, mut titles, alias_key, peer): (Query, Vec<String>, Option<AliasKey>, PeerOptions),
    runtime: &Handle,
    reporter: &Reporter,
    transfer: &mut Option<Transfer>,
) -> Result<Summary> {
    globs::expand_globs(
        config,
        &mut query,
        (&titles, alias_key),
        arguments.output.clone(),
    )
    .await?;
    titles::check_titles(config, arguments, &query, (&mut titles, alias_key)).await?;
    let Some(output) = arguments
        .output
        .clone()
        .filter(|_| !arguments.batch.dry_run)
    else {
        return Ok(dry_run::assess_query(config, &query).await?);
    };
    let transfer = transfer.insert({
        let _guard = runtime.enter();
        Transfer::start_checked(
            config,
            GetRequest {
                query,
                destination: arguments.build_destination(output),
                peer,
            },
            titles,
            alias_key,
        )
    });
    let Some(reader) = transfer.take_reader() else {
        return Ok(report_events(transfer, reporter).await);
    };
    let result = run_stream(transfer, reader, reporter).await;
    Ok(result.unwrap_or_else(|error| reporter.summarize_latest(error)))
}

/// Writes `reader` to stdout. A cancellation does not wait for the consumer, which may block
/// indefinitely.
async fn run_stream(
    transfer: &mut Transfer,
    reader: StreamReader,
    reporter: &Reporter,
) -> Result<Summary, Error> {
    let written = Notify::new();
    let write = async {
        stdout::write_stream(reader)
            .await
            .map(|()| written.notify_one())
    };
    let events = async {
        let summary = report_events(transfer, reporter).await;
        match summary.error {
            Some(error) if error.kind() == ErrorKind::Cancelled => Err(error),
            _ => tokio::select! {
                () = written.notified() => Ok(summary),
                error = transfer.wait_for_cancellation() => Err(error),
            },
        }
    };
    Ok(tokio::try_join!(events, write)?.0)
}

/// Reports the events of `transfer`, and returns its last summary.
async fn report_events(transfer: &mut Transfer, reporter: &Reporter) -> Summary {
    loop {
        // Events wait in their compact form while nobody reads the lines.
        flush_queue().await;
        let event = transfer.next_event().await;
        reporter.print_warning(&event);
        match event {
            TransferEvent::Acknowledged(summary) => reporter.print_acknowledgement(summary),
            TransferEvent::Progress(summary) => reporter.print_progress(summary),
            TransferEvent::Unavailable(summary) => reporter.print_unavailable(summary),
            TransferEvent::Stalled(summary, stall) => reporter.print_stall(&summary, &stall),
            TransferEvent::Finished(summary) => {
                reporter.set_latest(summary.clone());
                return summary;
            }
        }
    }
}

/// Without a leader, it ends early if `is_resumable`, which may block on a disk, returns true.
async fn wait_for_version(
    client: &SchedulerClient,
    version: &VersionName,
    reporter: &Reporter,
    is_resumable: impl FnOnce() -> bool + Send + 'static,
) -> Result<(), Error> {
    let (mut is_announced, mut is_resumable) = (false, Some(is_resumable));
    loop {
        let lookup = async {
            catalog::resolve(
                client,
                &catalog::resolve_latest(client, version).await?,
                &[],
            )
            .await
        };
        match lookup.await {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Retry) => {
                // Once a leader has denied the version, the stored request is obsolete.
                if let Some(is_resumable) = is_resumable.take()
                    && error.kind() == ErrorKind::Retry
                    && let Ok(true) = cep_transport::run_on_thread("cep-state", is_resumable).await
                {
                    return Ok(());
                }
                if !std::mem::replace(&mut is_announced, true) {
                    reporter.print_notice(format_args!("waiting: {error}"));
                }
            }
            result => return result.map(drop),
        }
        // The jitter spreads the tasks of a job array, which all start at once.
        sleep(VERSION_POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

/// Waits for a termination signal or the end of `--timeout`, and describes it.
async fn wait_for_interruption(
    termination: &mut Termination,
    arguments: &Arguments,
    started_at: Instant,
) -> Error {
    let timeout = arguments.batch.timeout;
    let cause = tokio::select! {
        signal = termination.wait() => format!("interrupted by {}", get_signal_name(signal)),
        () = sleep(timeout.unwrap_or_default().saturating_sub(started_at.elapsed())), if timeout.is_some() => {
            format!("not complete within --timeout {:?}", timeout.unwrap_or_default())
        }
    };
    let advice = if arguments.is_stream() {
        "--skip-bytes continues after the bytes that the consumer has"
    } else {
        "run the same command to resume"
    };
    Error::retry(format_args!("{cause}; {advice}"))
}

/// Stops `transfer` and makes its data durable. It may have ended for another reason meanwhile.
async fn interrupt(transfer: Option<Transfer>, interruption: Error, is_stream: bool) -> Summary {
    let Some(transfer) = transfer else {
        return summarize_error(interruption);
    };
    let mut summary = transfer
        .shutdown_with_cause(Some(interruption.clone()))
        .await;
    // A stream that has received all bytes may not have written them.
    let error = summary.error.as_ref();
    if error.map_or(is_stream, |error| error.kind() == ErrorKind::Retry) {
        summary.error = Some(interruption);
    }
    summary
}

fn summarize_error(error: Error) -> Summary {
    Summary {
        error: Some(error),
        ..Summary::default()
    }
}

/// Keeps the process alive during COMMAND and `--linger`, and returns the exit status.
async fn relay_output(arguments: &Arguments, termination: &mut Termination) -> Result<u8> {
    if arguments.is_stream() {
        stdout::close_stdout().context("cannot close stdout")?;
    }
    let linger_deadline = Instant::now() + arguments.linger;
    let status = match (arguments.command.split_first(), &arguments.output) {
        (Some((program, program_arguments)), Some(output)) => {
            command::run_command(program, program_arguments, output, termination).await?
        }
        _ => exit::SUCCESS,
    };
    if !arguments.linger.is_zero() && !termination.has_fired() {
        tokio::select! {
            () = sleep_until(linger_deadline) => {}
            _ = termination.wait() => {}
        }
    }
    Ok(status)
}
