//! Command line of cep, a many-to-many transfer service for byte ranges.
//!
//! The command is a library so that the Python package can ship it too. See [`run`].

mod arguments;
mod code_pages;
mod commands;
mod exit;
mod heap_pages;
mod launcher;
mod local;
mod paths;
mod process;
mod standard_streams;
mod terminal;

use std::ffi::OsString;

use cep_peer::Error;
use clap::Parser;

use crate::commands::{Cli, get};
pub use crate::launcher::Launcher;

/// Runs the command line `arguments`, whose first element is the program name, and returns the
/// exit status.
///
/// Call it once, on the main thread: it installs signal handlers, a panic hook and a logger.
pub fn run(arguments: impl IntoIterator<Item = OsString>, launcher: &Launcher) -> u8 {
    let arguments: Vec<OsString> = arguments.into_iter().collect();
    let has_summary_line = get::is_json_requested(&arguments);
    get::select_json_destination(&arguments);
    process::exit_on_panic(move |panic| {
        if has_summary_line {
            get::print_failure(Error::other(format_args!("internal error: {panic}")));
        }
        standard_streams::flush_queue_blocking();
    });
    match Cli::try_parse_from(&arguments) {
        Ok(cli) => {
            let is_server = cli.is_server();
            let status =
                cli.run(launcher)
                    .unwrap_or_else(|error| match error.downcast_ref::<Error>() {
                        Some(cause) if is_server && cause.is_secret_mismatch => {
                            standard_streams::flush_queue_blocking();
                            let cause = launcher.replace_process(&arguments[1..]);
                            exit::report_error(
                                &Error::failed("restart with the new ID", cause).into(),
                            )
                        }
                        _ => exit::report_error(&error),
                    });
            if is_server {
                standard_streams::flush_queue_blocking();
            }
            status
        }
        Err(error) => {
            let _ = error.print();
            if !error.use_stderr() {
                return exit::SUCCESS;
            }
            if has_summary_line {
                get::print_failure(Error::invalid(describe_usage_error(&error)));
            }
            exit::INVALID
        }
    }
}

/// Returns the message of `error` without its prefix and the usage text.
fn describe_usage_error(error: &clap::Error) -> String {
    let text = error.to_string();
    let message = text.split("\n\n").next().unwrap_or_default();
    message.trim_start_matches("error: ").to_owned()
}
