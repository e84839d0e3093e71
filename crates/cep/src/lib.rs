//! Command line of cep, a many-to-many transfer service for byte ranges.
//!
//! The command is a library so that the Python package can ship it too. See [`run`].

mod arguments;
mod commands;
mod exit;
mod launcher;
mod local;
mod process;
mod terminal;

use std::ffi::OsString;

use clap::Parser;

use crate::commands::{Cli, get};
pub use crate::launcher::Launcher;

/// Runs the command line `arguments`, whose first element is the program name, and returns the
/// exit status.
///
/// Call it once, on the main thread: it installs signal handlers and a global logger.
pub fn run(arguments: impl IntoIterator<Item = OsString>, launcher: &Launcher) -> u8 {
    let arguments: Vec<OsString> = arguments.into_iter().collect();
    match Cli::try_parse_from(&arguments) {
        Ok(cli) => cli
            .run(launcher)
            .unwrap_or_else(|error| exit::report_error(&error)),
        Err(error) => {
            let _ = error.print();
            if !error.use_stderr() {
                return exit::SUCCESS;
            }
            get::report_usage_error(&arguments, &error);
            exit::INVALID
        }
    }
}
