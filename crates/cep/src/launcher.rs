//! Starts further `cep` processes, for the local cluster and the demo.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// The way to start another instance of the running command.
#[derive(Clone, Debug)]
pub enum Launcher {
    /// The running executable is `cep` itself.
    CurrentExecutable,
    /// The command is embedded in another program, as in `python -m cep`.
    Embedded {
        /// The executable, for example the Python interpreter.
        program: OsString,
        /// The arguments that precede those of `cep`.
        arguments: Vec<OsString>,
    },
}

impl Launcher {
    /// Makes the clients of this process start their agent in this way.
    pub fn set_agent_command(&self) {
        match self.clone() {
            // This is the running program even if its file has been replaced.
            Self::CurrentExecutable => {
                cep_peer::set_agent_command("/proc/self/exe".into(), Vec::new())
            }
            Self::Embedded { program, arguments } => {
                cep_peer::set_agent_command(program, arguments)
            }
        }
    }

    /// Replaces this process by `cep` with `arguments`, and keeps its ID. Returns only on a failure.
    pub(crate) fn replace_process(&self, arguments: &[OsString]) -> io::Error {
        (self.build_command()).map_or_else(|error| error, |mut it| it.args(arguments).exec())
    }

    /// Returns a command that runs `cep` with the arguments that the caller appends.
    pub(crate) fn build_command(&self) -> io::Result<Command> {
        match self {
            Self::CurrentExecutable => Ok(Command::new(std::env::current_exe()?)),
            Self::Embedded { program, arguments } => {
                let mut command = Command::new(program);
                command.args(arguments);
                Ok(command)
            }
        }
    }
}
