//! Starts an agent for `CEP_AGENT=start`.

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixListener;
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use cep_transport::Config;

use crate::PeerOptions;

static COMMAND: OnceLock<(OsString, Vec<OsString>)> = OnceLock::new();

/// Sets the program that runs `cep`, and the arguments that precede those of `cep`. The default is `cep`
/// on the `PATH`. Only the first call has an effect.
pub fn set_agent_command(program: OsString, arguments: Vec<OsString>) {
    COMMAND.get_or_init(|| (program, arguments));
}

/// Starts an agent that accepts on `listener`, which becomes its stdout. It reads `config` from its stdin.
pub(super) fn start_agent(
    config: &Config,
    options: &PeerOptions,
    listener: UnixListener,
) -> io::Result<()> {
    let (program, arguments) = COMMAND.get().cloned().unwrap_or(("cep".into(), Vec::new()));
    let format = |value: Option<String>| value.unwrap_or_default();
    let (reader, mut writer) = io::pipe()?;
    writer.write_all(config.to_toml().as_bytes())?;
    drop(writer);
    let mut child = Command::new(&program)
        .args(arguments)
        .args(["agent", "--detached", "--config", "/dev/stdin"])
        .env(
            "CEP_LISTEN",
            format(options.listen.map(|it| it.to_string())),
        )
        .env(
            "CEP_ADVERTISE",
            format(options.advertise.map(|it| it.to_string())),
        )
        .env(
            "CEP_UPLOAD_LIMIT",
            format(options.upload_limit.map(|it| it.to_string())),
        )
        .env("CEP_NO_RELAY", options.no_relay.to_string())
        .env("CEP_LOCATION", options.location.to_string())
        // That limit belongs to this task, and the agent outlives it.
        .env_remove("CEP_DOWNLOAD_LIMIT")
        .env_remove("CEP_EXIT_WITH_PARENT")
        .stdin(reader)
        .stdout(OwnedFd::from(listener))
        .stderr(Stdio::null())
        .spawn()
        .map_err(|error| io::Error::other(format!("cannot run {program:?}: {error}")))?;
    // The child exits once it has forked the agent, and would remain as a zombie.
    let waiter = std::thread::Builder::new().name("cep-agent-wait".to_owned());
    let _ = waiter.spawn(move || child.wait());
    Ok(())
}
