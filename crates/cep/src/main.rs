//! The `cep` executable.

use std::process::ExitCode;

fn main() -> ExitCode {
    ExitCode::from(cep::run(
        std::env::args_os(),
        &cep::Launcher::CurrentExecutable,
    ))
}
