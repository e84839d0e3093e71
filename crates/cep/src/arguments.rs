//! Options and value syntax that several subcommands share.

use std::ffi::OsString;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use cep_layout::{MAX_SELECTION_FILE_BYTES, SelectionFile};
use cep_peer::{PeerOptions, PeerSettings, SchedulerClient};
use cep_transport::{Config, ConfigError};

use crate::exit::{build_input_error, build_invalid_error};

/// The longest accepted duration. Adding a much larger one to a point in time could overflow.
const MAX_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// The option that names the cluster.
#[derive(Clone, clap::Args)]
pub struct ConfigArguments {
    /// Configuration file: the scheduler addresses and one credential
    #[arg(
        long,
        global = true,
        env = "CEP_CONFIG",
        value_name = "FILE",
        value_hint = clap::ValueHint::FilePath,
        display_order = 900
    )]
    config: Option<OsString>,
}

impl ConfigArguments {
    /// Returns the path of the configuration file.
    pub fn get_path(&self) -> Result<&Path> {
        let path = self.config.as_ref().filter(|path| !path.is_empty());
        path.map(Path::new).ok_or_else(|| {
            build_invalid_error(
                "no cluster is configured: pass --config FILE or set CEP_CONFIG \
                 (`cep cluster up DIR` writes DIR/cluster.toml)",
            )
        })
    }

    /// Reads the configuration file.
    pub fn load(&self) -> Result<Config> {
        Config::load(self.get_path()?).map_err(|error| match &error {
            ConfigError::Io { cause, .. } => build_input_error(cause, &error),
            _ => build_invalid_error(error),
        })
    }

    /// Returns a client of the configured schedulers. It requires a runtime.
    pub fn create_client(&self) -> Result<SchedulerClient> {
        Ok(SchedulerClient::new(&self.load()?)?)
    }
}

/// The network options of `cep node` and `cep get`. [`PeerSettings`] reads their variables.
#[derive(clap::Args)]
#[command(next_help_heading = "Peer options")]
pub struct PeerArguments {
    /// Serve other peers at this IP address, host name, interface or subnet, optionally with :PORT
    /// [env: CEP_LISTEN] [default: a free port]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
    /// Tell other peers to connect to this address, for example ib0 or 10.1.0.0/16
    /// [env: CEP_ADVERTISE] [default: the local address of the connection to the scheduler]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Option<String>,
    /// Send at most RATE bytes per second, for example 50MB [env: CEP_UPLOAD_LIMIT]
    #[arg(long, value_name = "RATE")]
    upload_limit: Option<String>,
    /// Receive at most RATE bytes per second [env: CEP_DOWNLOAD_LIMIT]
    #[arg(long, value_name = "RATE")]
    download_limit: Option<String>,
    /// This host's position in the network, outermost label first, for example site/rack
    /// [env: CEP_LOCATION]
    #[arg(long, value_name = "LABEL/LABEL...")]
    location: Option<String>,
}

impl PeerArguments {
    /// Returns the arguments as they were given.
    pub fn get_settings(&self) -> PeerSettings {
        PeerSettings {
            listen: self.listen.clone(),
            advertise: self.advertise.clone(),
            no_relay: None,
            upload_limit: self.upload_limit.clone(),
            download_limit: self.download_limit.clone(),
            location: self.location.clone(),
            job: None,
        }
    }

    /// Like [`Self::resolve_options`], for a server. A service manager restarts one whose interface or name
    /// appears later, unless it exits with 2.
    pub fn resolve_server_options(&self) -> Result<PeerOptions, cep_peer::Error> {
        self.resolve_options().map_err(|error| match error.kind() {
            cep_peer::ErrorKind::NotFound => cep_peer::Error::retry(error),
            _ => error,
        })
    }

    /// Returns the options, with those that are absent taken from the environment.
    pub fn resolve_options(&self) -> Result<PeerOptions, cep_peer::Error> {
        self.resolve_job_options(None)
    }

    /// Like [`Self::resolve_options`], for a command that has the argument `--job`.
    pub fn resolve_job_options(&self, job: Option<String>) -> Result<PeerOptions, cep_peer::Error> {
        let settings = PeerSettings {
            job,
            ..self.get_settings()
        };
        let options = settings.resolve()?;
        // A port in the environment is shared by every process of a job.
        let port_source = if options.listen.is_some() {
            &self.listen
        } else {
            &self.advertise
        };
        Ok(PeerOptions {
            requires_port: port_source.is_some(),
            ..options
        })
    }
}

/// Without the alias, clap would take `Option<Option<u64>>` for an option whose value may be omitted.
pub type OptionalSize = Option<u64>;

/// An empty environment variable counts as unset.
pub fn parse_optional_size(text: &str) -> Result<OptionalSize> {
    Ok((!text.is_empty())
        .then(|| cep_layout::parse_size(text))
        .transpose()?)
}

/// Parses a duration such as `30s`, `1.5h` or `2m 30s`. A bare number counts seconds.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    match cep_layout::parse_duration(text) {
        Ok(duration) if duration > MAX_DURATION => Err("the limit is 100 years".to_owned()),
        result => result.map_err(|error| error.to_string()),
    }
}

/// Reads the JSON or CSV selection file at `path`, where `-` stands for stdin.
pub fn read_selection_file(path: &Path) -> Result<SelectionFile> {
    let describe = |cause: &dyn std::fmt::Display| {
        build_invalid_error(format_args!("selection file {}: {cause}", path.display()))
    };
    let describe_io = |error: std::io::Error| {
        build_input_error(
            &error,
            format_args!("selection file {}: {error}", path.display()),
        )
    };
    let reader: Box<dyn Read> = if path == Path::new("-") {
        Box::new(std::io::stdin())
    } else {
        Box::new(std::fs::File::open(path).map_err(describe_io)?)
    };
    let mut content = Vec::new();
    // One byte more than the limit lets the parser report the excess.
    let mut reader = reader.take(MAX_SELECTION_FILE_BYTES as u64 + 1);
    reader.read_to_end(&mut content).map_err(describe_io)?;
    let file = cep_layout::parse_selection_file(&content).map_err(|error| describe(&error))?;
    // Further down, an empty list would stand for whole files.
    if file.patterns.is_empty() {
        return Err(describe(
            &"the selection is empty: no row has an offset and a length",
        ));
    }
    Ok(file)
}

/// Parses the ID of a request or a node.
pub fn parse_id(text: &str) -> Result<u64, &'static str> {
    u64::from_str_radix(text, 16).map_err(|_| "expected 16 hexadecimal digits")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_accept_suffixes_and_bare_seconds() {
        for (text, milliseconds) in [("0", 0), ("2.5", 2_500), ("250ms", 250), ("1.5m", 90_000)] {
            assert_eq!(
                parse_duration(text),
                Ok(Duration::from_millis(milliseconds))
            );
        }
        for text in ["", "-1", "nan", "inf", "1e18", "500000y", "soon"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
