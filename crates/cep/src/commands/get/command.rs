//! Runs the analysis command of `cep get ... -- COMMAND`.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;

use anyhow::Result;
use rustix::process::{Pid, kill_process};
use tokio::process::Command;

use crate::process::Termination;
use crate::terminal::print_diagnostic;

/// The statuses that a shell uses for a command that cannot be executed, is missing, or is killed.
const NOT_EXECUTABLE: u8 = 126;
const NOT_FOUND: u8 = 127;
const SIGNAL_BASE: i32 = 128;

/// Runs `program` without a shell, forwards termination signals to it, and returns its status.
pub async fn run_command(
    program: &OsString,
    arguments: &[OsString],
    output: &Path,
    termination: &mut Termination,
) -> Result<u8> {
    let mut child = match Command::new(program)
        .args(arguments)
        .env("CEP_OUTPUT", output)
        .spawn()
    {
        Ok(child) => child,
        Err(error) => {
            print_diagnostic(format_args!("error: cannot run {program:?}: {error}"));
            return Ok(if error.kind() == ErrorKind::NotFound {
                NOT_FOUND
            } else {
                NOT_EXECUTABLE
            });
        }
    };
    let status = loop {
        tokio::select! {
            status = child.wait() => break status?,
            signal = termination.wait() => {
                // The child has not been reaped, so its PID cannot have been reused.
                if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                    let _ = kill_process(pid, signal);
                }
            }
        }
    };
    let code = status
        .code()
        .unwrap_or_else(|| SIGNAL_BASE + status.signal().unwrap_or(0));
    Ok(code as u8)
}
